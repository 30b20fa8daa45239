//! Lets a new Zarr lie beside the old one in a store, which cannot rename a folder.
//!
//! Zarr has two ways to name a chunk, `1.2` and `1/2`. A new version takes the one that the map in its place does not,
//! and the metadata says which of them counts. Until that is written, the old map is whole.
//!
//! The metadata is several files, which no order keeps together. So the attributes that differ are [withheld] while the
//! arrays change over: at every moment a reader gets the pixels of one version, and nothing of the other. The old chunks
//! then become tombstones. A disk uses the two names only [for readers that stay open](crate::disk).

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use libdeflater::{CompressionLvl, Compressor, Decompressor};
use serde_json::{Value, json};

use crate::files::{self, COORDINATES, Files, Metadata};

/// A [tombstone](crate::storage::Leftover::Tombstone). GDAL would take an empty one for nodata.
pub(crate) const REPLACED: &str = "\0\0gone\0\0A later version has replaced this chunk: open the map anew.\n";

/// How gzip's header begins, and where it has a time that no reader heeds: RFC 1952, section 2.3.
pub(crate) const GZIP: [u8; 3] = [0x1f, 0x8b, 8];
pub(crate) const TIME: std::ops::Range<usize> = 4..8;

/// These say where a map lies. A coordinate's one chunk has only one name, so they must not change.
const GRID: [(&str, &str); 4] =
    [("/.zgroup", "zarr_format"), TRANSFORM, ("/x/.zarray", "shape"), ("/y/.zarray", "shape")];

const TRANSFORM: (&str, &str) = ("/spatial_ref/.zattrs", "GeoTransform");

/// Two grids are one if no pixel is further off than this share of its side. `gdalbuildvrt` changes a size's last bits.
const DRIFT_MAX: f64 = 0.01;

/// It begins like JSON in order to be signed.
const NOTICE: &str = "{This map is being replaced. If that lasts, run `seamline versions` on it.}\n";

/// The attribute that holds those which are withheld, so that OUT loses none if its log is removed meanwhile.
const BEING_REPLACED: &str = "being_replaced";

/// We write no array with more chunks, or with larger ones.
const CHUNKS_MAX: u64 = 1 << 26;
const CHUNK_BYTES_MAX: u64 = 64 << 20;

pub(crate) const CONSOLIDATED: &str = "/.zmetadata";
const SEPARATOR: &str = "dimension_separator";

/// Readers find the files of each rank by those of the next. So they come in this order, and go in the other.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Rank {
    Content,
    Array,
    Group,
}

pub(crate) const RANKS: [Rank; 3] = [Rank::Content, Rank::Array, Rank::Group];

pub(crate) fn rank(suffix: &str) -> Rank {
    match suffix {
        CONSOLIDATED | "/.zgroup" | "/zarr.json" => Rank::Group,
        _ if suffix.ends_with("/.zarray") => Rank::Array,
        _ => Rank::Content,
    }
}

/// Whether this file of the old map is needed below.
pub(crate) fn is_telling(suffix: &str, new: &Metadata) -> bool {
    GRID.iter().any(|(file, _)| *file == suffix)
        || suffix == CONSOLIDATED
        || ((files::is_json(suffix) || COORDINATES.contains(&suffix)) && new.contains_key(suffix))
}

fn json(metadata: &Metadata, suffix: &str) -> Option<Value> {
    serde_json::from_slice(metadata.get(suffix)?).ok().filter(Value::is_object)
}

/// Whether both are on one grid.
pub(crate) fn is_alike(old: &Metadata, new: &Metadata) -> bool {
    let is_near = || {
        let ([before, after], pixel) = ([corners(old, new)?, corners(new, new)?], pixel_side(new)?);
        Some(are_near(&before, &after, pixel))
    };
    let agree = |&field: &_| value(old, field) == value(new, field) || (field == TRANSFORM && is_near() == Some(true));
    new.contains_key("/.zgroup") && GRID.iter().all(agree)
}

fn transform(metadata: &Metadata) -> Option<[f64; 6]> {
    let text = value(metadata, TRANSFORM);
    text.as_str()?.split_whitespace().map(|it| it.parse().ok()).collect::<Option<Vec<_>>>()?.try_into().ok()
}

fn pixel_side(metadata: &Metadata) -> Option<f64> {
    transform(metadata).map(|[_, a, b, _, d, e]| a.hypot(d).min(b.hypot(e)))
}

/// The coordinates that one version's transform gives the corners of a map.
fn corners(version: &Metadata, map: &Metadata) -> Option<Vec<f64>> {
    let shape = value(map, (map.keys().find(|it| is_map(map, it))?, "shape"));
    let [height, width] = *serde_json::from_value::<Vec<f64>>(shape).ok()?.last_chunk()?;
    let [x, a, b, y, d, e] = transform(version)?;
    let place = |(row, column): (f64, f64)| [x + column * a + row * b, y + column * d + row * e];
    Some([(0.0, 0.0), (0.0, width), (height, 0.0), (height, width)].map(place).concat())
}

fn are_near(before: &[f64], after: &[f64], pixel: f64) -> bool {
    before.len() == after.len() && before.iter().zip(after).all(|(a, b)| (a - b).abs() <= DRIFT_MAX * pixel)
}

fn value(metadata: &Metadata, (suffix, key): (&str, &str)) -> Value {
    json(metadata, suffix).map_or(Value::Null, |mut file| file[key].take())
}

/// For each file of attributes that changes, what is true of both versions.
pub(crate) fn withheld(old: &Metadata, new: &Metadata) -> Metadata {
    fn common(old: &Value, new: &Value) -> Option<Value> {
        let Some(old) = old.as_object().filter(|_| new.is_object()) else { return (old == new).then(|| old.clone()) };
        Some(Value::from_iter(old.iter().filter_map(|(key, it)| Some((key, common(it, new.get(key)?)?)))))
    }
    let interim = |suffix: &String| {
        let (mut before, after) = json(old, suffix).zip(json(new, suffix)).filter(|(before, after)| before != after)?;
        before.as_object_mut()?.remove(BEING_REPLACED);
        let mut both = common(&before, &after)?;
        both[BEING_REPLACED] = json!({"remedy": "If this lasts, run `seamline versions` on the map, or publish it again.", "old": before, "new": after});
        Some((suffix.clone(), format!("{both:#}\n").into()))
    };
    old.keys().filter(|suffix| suffix.ends_with("/.zattrs")).filter_map(interim).collect()
}

/// What keeps all readers out while the coordinates change, if another program has given those another type or codec.
pub(crate) fn notices(old: &Metadata, new: &Metadata) -> Metadata {
    let values = |chunk: &Bytes| {
        let length = u64::from(u32::from_le_bytes(*chunk.last_chunk()?));
        let mut values = vec![0; Some(length).filter(|&it| it <= CHUNK_BYTES_MAX)? as usize];
        Decompressor::new().gzip_decompress(chunk, &mut values).ok().map(|_| Bytes::from(values))
    };
    let is_unchanged = |chunk: &&str| {
        let array = chunk.replace("/0", "/.zarray");
        let [before, after] = [old, new].map(|it| {
            let codec = value(it, (&array, "compressor"))["id"].clone();
            let content = it.get(*chunk).map(|it| values(it).unwrap_or_else(|| it.clone()));
            (content, (codec, ["dtype", "chunks"].map(|key| value(it, (&array, key)))))
        });
        let is_near = || {
            let floats = |it: &Bytes| Vec::from_iter(it.as_chunks().0.iter().map(|&it| f64::from_le_bytes(it)));
            let pixel = pixel_side(new).filter(|_| value(new, (&array, "dtype")) == "<f8" && after.1.0 == "gzip")?;
            Some(are_near(&floats(before.0.as_ref()?), &floats(after.0.as_ref()?), pixel))
        };
        before == after || (before.1 == after.1 && is_near() == Some(true))
    };
    let is_entry = |suffix: &&String| *suffix == CONSOLIDATED || is_map(new, suffix);
    let entries = old.keys().filter(is_entry).map(|suffix| (suffix.clone(), NOTICE.into()));
    if COORDINATES.iter().all(is_unchanged) {
        Metadata::new()
    } else {
        entries.filter(|it| new.contains_key(&it.0)).collect()
    }
}

/// Whether a file is the metadata of an array with several dimensions.
pub(crate) fn is_map(metadata: &Metadata, suffix: &str) -> bool {
    rank(suffix) == Rank::Array && !value(metadata, (suffix, "shape"))[1].is_null()
}

pub(crate) fn has_slash(metadata: &Metadata, array: &str) -> bool {
    value(metadata, (array, SEPARATOR)) == "/"
}

/// A notice for the old consolidated metadata, if that leads to the names of the new chunks. An install that was never
/// finished may have left it with another separator than its array's.
pub(crate) fn early_notice(old: &Metadata, new: &Metadata) -> Metadata {
    let index = value(old, (CONSOLIDATED, "metadata"));
    let is_shared = |it: &String| {
        is_map(new, it) && index.get(&it[1..]).is_some_and(|old| (old[SEPARATOR] == "/") == has_slash(new, it))
    };
    Metadata::from_iter(
        (new.contains_key(CONSOLIDATED) && new.keys().any(is_shared)).then(|| (CONSOLIDATED.into(), NOTICE.into())),
    )
}

/// Whether a reader with the old metadata of an array would understand the new chunks.
pub(crate) fn has_same_meaning(old: &Metadata, new: &Metadata, array: &str) -> bool {
    let attributes = array.replace("/.zarray", "/.zattrs");
    let of_array = ["shape", "chunks", "dtype", "fill_value", "order"].map(|key| (array, key));
    let of_classes = ["class_names", "class_values", "_CRS"].map(|key| (&*attributes, key));
    is_alike(old, new) && of_array.into_iter().chain(of_classes).all(|field| value(old, field) == value(new, field))
}

/// Consolidated metadata with one entry replaced. Python writes `NaN` and `Infinity` there, which JSON lacks.
fn with_entry(index: &[u8], key: &str, entry: Value) -> Option<String> {
    let text = std::str::from_utf8(index).ok()?;
    // Unused numbers stand in for those words meanwhile. Each has a single 8, so no digits beside it make another.
    let numbers = (800_000_000_000_000_001u64..900_000_000_000_000_000).map(|it| it.to_string());
    let mut unused = numbers.filter(|it| !it[1..].contains('8') && !text.contains(it));
    let (nan, infinity) = (unused.next()?, unused.next()?);
    let mut index: Value = serde_json::from_str(&text.replace("NaN", &nan).replace("Infinity", &infinity)).ok()?;
    index.get_mut("metadata")?.as_object_mut()?.insert(key.into(), entry);
    Some(format!("{index:#}\n").replace(&nan, "NaN").replace(&infinity, "Infinity"))
}

/// Gives an array the other separator, and says in which folder it lies.
pub(crate) fn switch_names(metadata: &mut Metadata, suffix: &str) -> String {
    let mut array = json(metadata, suffix).expect("it is an array");
    array[SEPARATOR] = if has_slash(metadata, suffix) { "." } else { "/" }.into();
    metadata.insert(suffix.into(), format!("{array:#}\n").into());
    if let Some(index) = metadata.get(CONSOLIDATED).and_then(|index| with_entry(index, &suffix[1..], array)) {
        metadata.insert(CONSOLIDATED.into(), index.into());
    }
    suffix.trim_end_matches(".zarray").into()
}

/// Gives each array whose chunks would have the names of the old ones the other separator, and says which those are.
pub(crate) fn take_free_names(old: &Metadata, new: &mut Metadata) -> Vec<String> {
    let is_taken =
        |it: &&String| is_map(new, it) && json(old, it).is_some() && has_slash(old, it) == has_slash(new, it);
    Vec::from_iter(old.keys().filter(is_taken)).into_iter().map(|array| switch_names(new, array)).collect()
}

/// For each array, the chunks that a new version leaves out but must have all the same, and a blank chunk.
///
/// A late write of an earlier version could land on a free name, where readers would find it. So no name that any has
/// used stays free: none that the old map has, and none at all if that does not tell, as it does not of chunks
/// that were placed and never committed.
pub(crate) fn gaps_to_fill(
    parts: &BTreeMap<String, u64>,
    new: &Metadata,
    (found, old): (&Files, &Metadata),
    [is_first, has_late_placers]: [bool; 2],
) -> Vec<(Vec<String>, Bytes)> {
    let of_array = |suffix: &String| {
        let (folder, array) = (suffix.strip_suffix(".zarray")?, json(new, suffix)?);
        let (grid, sides) = chunking(&array)?;
        let count =
            grid.iter().try_fold(1u64, |count, &along| count.checked_mul(along)).filter(|&it| it <= CHUNKS_MAX)?;
        let is_told =
            is_first || json(old, suffix).is_some_and(|it| ["shape", "chunks"].iter().all(|key| it[key] == array[key]));
        let used: BTreeSet<_> =
            found.keys().filter_map(|it| Some(it.strip_prefix(folder)?.replace('/', "."))).collect();
        let key = |number: u64| {
            let index = |axis: usize| (number / grid[axis + 1..].iter().product::<u64>() % grid[axis]).to_string();
            Vec::from_iter((0..grid.len()).map(index)).join(".")
        };
        let name = |key: String| folder.to_owned() + &key.replace('.', array[SEPARATOR].as_str().unwrap_or("."));
        let names = (0..count).map(key).filter(|key| !is_told || has_late_placers || used.contains(key)).map(name);
        let gaps: Vec<_> = names.filter(|name| !parts.contains_key(name)).collect();
        if gaps.is_empty() { None } else { Some((gaps, blank_chunk(&array, &sides)?)) }
    };
    new.keys().filter_map(of_array).collect()
}

/// How many chunks an array of several dimensions has along each, and their sides.
fn chunking(array: &Value) -> Option<(Vec<u64>, Vec<u64>)> {
    let [shape, sides] = ["shape", "chunks"].map(|key| serde_json::from_value::<Vec<u64>>(array[key].clone()).ok());
    let grid = shape?.into_iter().zip(sides.clone()?).map(|(all, side)| (side > 0).then(|| all.div_ceil(side)));
    grid.collect::<Option<Vec<_>>>().filter(|grid| grid.len() > 1).zip(sides)
}

/// Those of some files that the readers of a map with this metadata would take for its chunks.
pub(crate) fn read_among<'a>(suffixes: impl Iterator<Item = &'a String>, metadata: &Metadata) -> Vec<&'a String> {
    let is_read = |suffix: &str| {
        let (grid, _) = chunking(&json(metadata, &array_of(suffix)?)?)?;
        let indices: Vec<u64> =
            chunk_of(suffix)?.1.split(['.', '/']).map(|it| it.parse().ok()).collect::<Option<_>>()?;
        Some(indices.len() == grid.len() && indices.iter().zip(&grid).all(|(index, count)| index < count))
    };
    suffixes.filter(|suffix| !is_unread(suffix, metadata) && is_read(suffix) == Some(true)).collect()
}

/// If the array is of a kind that we write.
fn blank_chunk(array: &Value, sides: &[u64]) -> Option<Bytes> {
    let value = match (array["compressor"]["id"].as_str()?, array["dtype"].as_str()?, &array["fill_value"]) {
        ("gzip", "|u1", Value::Null) => vec![0],
        ("gzip", "<u2", Value::Null) => vec![0; 2],
        ("gzip", "|u1", fill) => vec![fill.as_u64()? as u8],
        ("gzip", "<u2", fill) => (fill.as_u64()? as u16).to_le_bytes().into(),
        ("gzip", "<f4", fill) if fill == "NaN" => f32::NAN.to_le_bytes().into(),
        _ => return None,
    };
    let bytes = sides.iter().try_fold(value.len() as u64, |bytes, &side| bytes.checked_mul(side));
    let values = value.repeat(bytes.filter(|&bytes| bytes <= CHUNK_BYTES_MAX)? as usize / value.len());
    let mut compressor = Compressor::new(CompressionLvl::default());
    let mut packed = vec![0; compressor.gzip_compress_bound(values.len())];
    let length = compressor.gzip_compress(&values, &mut packed).ok()?;
    Some(Bytes::copy_from_slice(&packed[..length]))
}

/// Whether a file of the old map is named with the separator that its array does not use.
pub(crate) fn is_unread(suffix: &str, old: &Metadata) -> bool {
    let array = array_of(suffix).and_then(|array| json(old, &array));
    array.is_some_and(|it| (it[SEPARATOR] == "/") == (dotted(suffix) == suffix))
}

/// The name of a chunk's array and its key there, if this is a chunk of one with several dimensions.
fn chunk_of(suffix: &str) -> Option<(&str, &str)> {
    let is_key = |key: &str| key.contains(['.', '/']) && key.split(['.', '/']).all(|it| it.parse::<u64>().is_ok());
    suffix.strip_prefix('/')?.split_once('/').filter(|(_, key)| is_key(key))
}

/// The suffix of that array's metadata.
pub(crate) fn array_of(suffix: &str) -> Option<String> {
    chunk_of(suffix).map(|(array, _)| format!("/{array}/.zarray"))
}

/// The suffix that such a chunk has with dots in its key.
pub(crate) fn dotted(suffix: &str) -> String {
    chunk_of(suffix).map_or_else(|| suffix.into(), |(array, key)| format!("/{array}/{}", key.replace('/', ".")))
}

/// The suffix that a part has at OUT, if the chunks of these arrays get the other separator.
pub(crate) fn name_at_out(suffix: &str, renamed: &[String]) -> String {
    let is_key = |key: &&str| key.bytes().all(|it| it.is_ascii_digit() || b"./".contains(&it));
    match renamed.iter().find_map(|folder| Some((folder, suffix.strip_prefix(folder).filter(is_key)?))) {
        Some((folder, key)) if key.contains('/') => format!("{folder}{}", key.replace('/', ".")),
        Some((folder, key)) => format!("{folder}{}", key.replace('.', "/")),
        None => suffix.into(),
    }
}
