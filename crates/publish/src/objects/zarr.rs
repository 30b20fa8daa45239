//! Lets a new Zarr lie beside the old one in a store, which cannot rename a folder.
//!
//! Zarr has two ways to name a chunk, `1.2` and `1/2`. A new version takes the one that the map in its place does not,
//! and the metadata says which of them counts. Until that is written, the old map is whole.
//!
//! A reader gets one whole version or an error. The metadata is several files, so those by which readers find an array
//! first give way to [notices], and get their new content last. The old chunks then become tombstones.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use libdeflater::{CompressionLvl, Compressor};
use serde_json::Value;

use super::TIME;
use crate::files::{COORDINATES, Files, Metadata};

/// These say where a map lies. A coordinate's one chunk has only one name, so they must not change.
const GRID: [(&str, &str); 4] = [
    ("/.zgroup", "zarr_format"),
    ("/spatial_ref/.zattrs", "GeoTransform"),
    ("/x/.zarray", "shape"),
    ("/y/.zarray", "shape"),
];

/// It begins like JSON in order to be signed.
const NOTICE: &str = "{This map is being replaced. If that lasts, run `seamline versions` on it.}\n";

/// We write no array with more chunks, or with larger ones.
const CHUNKS_MAX: u64 = 1 << 26;
const CHUNK_BYTES_MAX: u64 = 64 << 20;

pub(super) const CONSOLIDATED: &str = "/.zmetadata";
const SEPARATOR: &str = "dimension_separator";

/// Readers find the files of each rank by those of the next. So they come in this order, and go in the other.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Rank {
    Content,
    Array,
    Group,
}

pub(super) const RANKS: [Rank; 3] = [Rank::Content, Rank::Array, Rank::Group];

pub(super) fn rank(suffix: &str) -> Rank {
    match suffix {
        CONSOLIDATED | "/.zgroup" | "/zarr.json" => Rank::Group,
        _ if suffix.ends_with("/.zarray") => Rank::Array,
        _ => Rank::Content,
    }
}

/// Whether this file of the old map is needed below.
pub(super) fn is_telling(suffix: &str, new: &Metadata) -> bool {
    GRID.iter().any(|(file, _)| *file == suffix)
        || ((rank(suffix) == Rank::Array || COORDINATES.contains(&suffix)) && new.contains_key(suffix))
}

fn json(metadata: &Metadata, suffix: &str) -> Option<Value> {
    serde_json::from_slice(metadata.get(suffix)?).ok().filter(Value::is_object)
}

/// Whether both are on one grid.
pub(super) fn is_alike(old: &Metadata, new: &Metadata) -> bool {
    new.contains_key("/.zgroup") && GRID.iter().all(|&field| value(old, field) == value(new, field))
}

fn value(metadata: &Metadata, (suffix, key): (&str, &str)) -> Value {
    json(metadata, suffix).map_or(Value::Null, |mut file| file[key].take())
}

/// What stands in for some files of the old map while the others change.
///
/// GDAL reads only the consolidated metadata, and so can have the new map at once. zarr adds the group's own attributes to
/// that, but refuses an entry of an unknown kind.
pub(super) fn notices(found: &Files, old: &Metadata, new: &Metadata) -> Metadata {
    let is_unchanged = |chunk: &&str| {
        let array = chunk.replace("/0", "/.zarray");
        let [before, after] = [old, new].map(|it| it.get(*chunk).and_then(|it| it.get(TIME.end..)));
        before == after && ["dtype", "chunks"].iter().all(|key| value(old, (&array, key)) == value(new, (&array, key)))
    };
    let has_same_coordinates = COORDINATES.iter().all(is_unchanged);
    let is_map = |suffix: &&String| rank(suffix) == Rank::Array && !value(new, (suffix, "shape"))[1].is_null();
    let mut notices = Metadata::from_iter(old.keys().filter(is_map).map(|suffix| (suffix.clone(), NOTICE.into())));
    if found.contains_key(CONSOLIDATED) && new.contains_key(CONSOLIDATED) {
        let index = json(new, CONSOLIDATED).filter(|index| has_same_coordinates && index["metadata"].is_object());
        let with_notice = |mut index: Value| {
            index["metadata"]["this map/.is being replaced"] = serde_json::json!({});
            format!("{index:#}\n").into()
        };
        notices.insert(CONSOLIDATED.into(), index.map_or(NOTICE.into(), with_notice));
    }
    notices
}

/// Gives each array whose chunks would have the names of the old ones the other separator, and says which those are.
pub(super) fn take_free_names(old: &Metadata, new: &mut Metadata) -> Vec<String> {
    let mut renamed = Vec::new();
    for (suffix, folder) in old.keys().filter_map(|suffix| Some((suffix, suffix.strip_suffix(".zarray")?))) {
        let Some((before, mut array)) = json(old, suffix).zip(json(new, suffix)) else { continue };
        let has_slash = array[SEPARATOR] == "/";
        if array["shape"][1].is_null() || has_slash != (before[SEPARATOR] == "/") {
            continue;
        }
        array[SEPARATOR] = if has_slash { "." } else { "/" }.into();
        new.insert(suffix.clone(), format!("{array:#}\n").into());
        if let Some(mut index) = json(new, CONSOLIDATED).filter(|index| index["metadata"].is_object()) {
            index["metadata"][&suffix[1..]] = array;
            new.insert(CONSOLIDATED.into(), format!("{index:#}\n").into());
        }
        renamed.push(folder.to_owned());
    }
    renamed
}

/// For each array, the chunks that a new version leaves out but must have all the same, and a blank chunk.
///
/// A late write of an earlier version could land on a free name, where readers would find it. So no name that any has
/// used stays free: none that the old map has, and none at all if that does not tell, as it does not of chunks
/// that were placed and never committed.
pub(super) fn gaps_to_fill(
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
pub(super) fn read_among<'a>(suffixes: impl Iterator<Item = &'a String>, metadata: &Metadata) -> Vec<&'a String> {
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
pub(super) fn is_unread(suffix: &str, old: &Metadata) -> bool {
    let array = array_of(suffix).and_then(|array| json(old, &array));
    array.is_some_and(|it| (it[SEPARATOR] == "/") == (dotted(suffix) == suffix))
}

/// The name of a chunk's array and its key there, if this is a chunk of one with several dimensions.
fn chunk_of(suffix: &str) -> Option<(&str, &str)> {
    let is_key = |key: &str| key.contains(['.', '/']) && key.split(['.', '/']).all(|it| it.parse::<u64>().is_ok());
    suffix.strip_prefix('/')?.split_once('/').filter(|(_, key)| is_key(key))
}

/// The suffix of that array's metadata.
pub(super) fn array_of(suffix: &str) -> Option<String> {
    chunk_of(suffix).map(|(array, _)| format!("/{array}/.zarray"))
}

/// The suffix that such a chunk has with dots in its key.
pub(super) fn dotted(suffix: &str) -> String {
    chunk_of(suffix).map_or_else(|| suffix.into(), |(array, key)| format!("/{array}/{}", key.replace('/', ".")))
}

/// The suffix that a part has at OUT, if the chunks of these arrays get the other separator.
pub(super) fn name_at_out(suffix: &str, renamed: &[String]) -> String {
    let is_key = |key: &&str| key.bytes().all(|it| it.is_ascii_digit() || b"./".contains(&it));
    match renamed.iter().find_map(|folder| Some((folder, suffix.strip_prefix(folder).filter(is_key)?))) {
        Some((folder, key)) if key.contains('/') => format!("{folder}{}", key.replace('/', ".")),
        Some((folder, key)) => format!("{folder}{}", key.replace('.', "/")),
        None => suffix.into(),
    }
}
