//! Lets a new Zarr lie beside the old one in a store, which cannot rename a folder.
//!
//! Zarr has two ways to name a chunk, `1.2` and `1/2`. A new version takes the one that the map in its place does not,
//! and the metadata says which of them counts. Until that is written, the old map is whole.

use serde_json::Value;

use crate::files::Metadata;

/// These say where a map lies. A coordinate's one chunk has only one name, so they must not change.
const GRID: [&str; 4] = ["/.zgroup", "/spatial_ref/.zattrs", "/x/.zarray", "/y/.zarray"];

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

/// Whether a file of the old map is named with the separator that its array does not use.
pub(super) fn is_unread(suffix: &str, old: &Metadata) -> bool {
    let Some((array, key)) = suffix.strip_prefix('/').and_then(|path| path.split_once('/')) else { return false };
    let is_chunk = key.starts_with(|it: char| it.is_ascii_digit()) && key.contains(['.', '/']);
    is_chunk && json(old, &format!("/{array}/.zarray")).is_some_and(|it| (it[SEPARATOR] == "/") != key.contains('/'))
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
