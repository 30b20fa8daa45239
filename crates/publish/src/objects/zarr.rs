//! Lets a new Zarr lie beside the old one in a store, which cannot rename a folder.
//!
//! Zarr has two ways to name a chunk, `1.2` and `1/2`. A new version takes the one that the map in its place does not,
//! and the metadata says which of them counts. Until that is written, the old map is whole.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use libdeflater::{CompressionLvl, Compressor};
use serde_json::Value;

use crate::files::{Files, Metadata};

/// These say where a map lies. A coordinate's one chunk has only one name, so they must not change.
const GRID: [&str; 4] = ["/.zgroup", "/spatial_ref/.zattrs", "/x/.zarray", "/y/.zarray"];

/// We write no array with more chunks, or with larger ones.
const CHUNKS_MAX: u64 = 1 << 26;
const CHUNK_BYTES_MAX: u64 = 64 << 20;

const CONSOLIDATED: &str = "/.zmetadata";
const SEPARATOR: &str = "dimension_separator";

/// Whether readers look for this file first, so that it must come last.
pub(super) fn is_index(suffix: &str) -> bool {
    [CONSOLIDATED, "/.zgroup", "/zarr.json"].contains(&suffix)
}

/// Whether this file of the old map is needed below.
pub(super) fn is_telling(suffix: &str, new: &Metadata) -> bool {
    GRID.contains(&suffix) || (suffix.ends_with("/.zarray") && new.contains_key(suffix))
}

fn json(metadata: &Metadata, suffix: &str) -> Option<Value> {
    serde_json::from_slice(metadata.get(suffix)?).ok().filter(Value::is_object)
}

/// Whether both are on one grid.
pub(super) fn is_alike(old: &Metadata, new: &Metadata) -> bool {
    new.contains_key("/.zgroup") && GRID.iter().all(|suffix| json(old, suffix) == json(new, suffix))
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
        let [shape, sides] = ["shape", "chunks"].map(|key| serde_json::from_value::<Vec<u64>>(array[key].clone()).ok());
        let grid = shape?.into_iter().zip(sides.clone()?).map(|(all, side)| (side > 0).then(|| all.div_ceil(side)));
        let grid: Vec<u64> = grid.collect::<Option<_>>().filter(|grid: &Vec<_>| grid.len() > 1)?;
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
        if gaps.is_empty() { None } else { Some((gaps, blank_chunk(&array, &sides?)?)) }
    };
    new.keys().filter_map(of_array).collect()
}

/// If the array is of a kind that we write.
fn blank_chunk(array: &Value, sides: &[u64]) -> Option<Bytes> {
    let value = match (array["compressor"]["id"].as_str()?, array["dtype"].as_str()?, &array["fill_value"]) {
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
    let is_key = |key: &str| key.starts_with(|it: char| it.is_ascii_digit()) && key.contains(['.', '/']);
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
