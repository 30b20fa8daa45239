//! Replaces a Zarr result in a store, which cannot rename a folder.
//!
//! Zarr has two ways to name a chunk, `1.2` and `1/2`. A new result takes the one that the result in its place does not,
//! so the two lie side by side, and the metadata says which of them counts. Until that is written the old one is whole.

use std::collections::HashSet;
use std::io;

use serde_json::{Map, Value, json};

use super::Output;
use super::zarr::{PROVENANCE, check_replaceable, variable};

/// The lowest bit of the attempt tells the machines that join it.
pub(super) fn separator(output: &Output) -> &'static str {
    if output.is_in_place() && output.attempt & 1 == 1 { "/" } else { "." }
}

/// Whether a path within the group is that of one of this attempt's chunks.
fn own_chunks(output: &Output) -> impl Fn(&str) -> bool + use<> {
    let (folder, separator) = (format!("{}/", variable(output.product.content)), separator(output));
    move |path| path.strip_prefix(&folder).is_some_and(|name| !name.starts_with('.') && name.contains(separator))
}

/// The metadata of the result that is there, by file.
fn published(output: &Output) -> io::Result<Option<Value>> {
    let text = output.place.join(".zmetadata").text().map_err(io::Error::other)?;
    Ok(text.and_then(|text| serde_json::from_slice::<Value>(&text.bytes).ok()?.get("metadata").cloned()))
}

/// Chooses the names of the chunks, and stops any earlier attempt by taking its marker.
pub(super) fn begin(output: &mut Output) -> io::Result<()> {
    check_replaceable(&output.place).map_err(io::Error::other)?;
    let old = published(output)?;
    let array = old.as_ref().and_then(|old| old.get(format!("{}/.zarray", variable(output.product.content))));
    output.attempt = output.attempt & !1 | u32::from(array.is_some_and(|array| array["dimension_separator"] != "/"));
    if old.is_none() {
        // What is left of this attempt, should it fail, must be recognisable as ours.
        output.place.join(".zattrs").put(&mut json!({PROVENANCE: "unfinished"}).to_string().as_bytes())?;
    }
    clear(output)
}

fn clear(output: &Output) -> io::Result<()> {
    let is_own_chunk = own_chunks(output);
    output.place.remove_where(move |path| is_own_chunk(path) || path.starts_with("unfinished-"))
}

pub(super) fn abandon(output: &Output) -> io::Result<()> {
    if published(output)?.is_some() { clear(output) } else { output.place.remove_all() }
}

/// `write` puts the coordinates and then the metadata, which is `files`.
pub(super) fn publish(
    output: &Output,
    files: &Map<String, Value>,
    write: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    // From here on the metadata may name our chunks, so they must not be abandoned.
    let _ = output.marker().remove();
    // Coordinates have only one name. Where they change, the old result must cease to be one first.
    let is_moved = |old: &Value| {
        ["spatial_ref/.zattrs", "x/.zarray", "y/.zarray"].iter().any(|name| old.get(name) != files.get(*name))
    };
    if let Some(Value::Object(old)) = published(output)?.filter(is_moved) {
        let arrays = old.keys().map(String::as_str).filter(|name| name.ends_with("/.zarray"));
        [".zmetadata", ".zgroup"].into_iter().chain(arrays).try_for_each(|name| output.place.join(name).remove())?;
    }
    write()?;
    // The result is in place, and what is left of the old one costs only room.
    let coordinates = files.keys().filter_map(|name| Some(format!("{}/0", name.strip_suffix("/.zarray")?)));
    let (kept, is_own_chunk) = (files.keys().cloned().chain(coordinates).collect::<HashSet<_>>(), own_chunks(output));
    let _ = output.place.remove_where(move |path| !kept.contains(path) && !is_own_chunk(path));
    Ok(())
}
