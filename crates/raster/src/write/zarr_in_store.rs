//! Replaces a Zarr result in a store, which cannot rename a folder.
//!
//! Zarr has two ways to name a chunk, `1.2` and `1/2`. A new result takes the one that the result in its place does not,
//! so the two lie side by side, and the metadata says which of them counts. Until that is written the old one is whole.
//!
//! All attempts of one writer take the same way, write the same bytes, and remove only what the published metadata does
//! not name. So a publisher that was frozen may wake at any point, and repeat a step that its successor has taken.

use std::io;

use serde_json::{Map, Value, json};

use super::zarr::{Metadata, check_replaceable, variable};
use super::{Attempt, Commit, MARKER_PREFIX, Output, Provenance, marker_name};
use crate::place::Place;

/// The attribute of the group that names the attempt which published it.
pub(super) const ATTEMPT: &str = "seamline_attempt";

/// By an attempt's variant.
const SEPARATORS: [&str; 2] = [".", "/"];

pub(super) fn separator(output: &Output) -> &'static str {
    match output.place {
        Place::Url(_) => SEPARATORS[output.attempt.variant as usize % 2],
        Place::Path(_) => SEPARATORS[0],
    }
}

/// The metadata of the result that is there, by file.
fn published(store: &Place) -> io::Result<Option<Map<String, Value>>> {
    Ok(read_json(&store.join(".zmetadata"))?.and_then(|all| all.get("metadata")?.as_object().cloned()))
}

fn read_json(file: &Place) -> io::Result<Option<Value>> {
    Ok(file.text().map_err(io::Error::other)?.and_then(|text| serde_json::from_slice(&text.bytes).ok()))
}

fn own_attempts(output: &Output) -> [Attempt; 2] {
    [0, 1].map(|variant| Attempt { variant, ..output.attempt })
}

/// Chooses the names of the chunks, and stops any other writer by taking its marker.
pub(super) fn begin(output: &mut Output) -> io::Result<()> {
    let store = output.place.clone();
    check_replaceable(&store).map_err(io::Error::other)?;
    let mut markers = store.files()?;
    markers.retain(|file| file.starts_with(MARKER_PREFIX));
    let old = published(&store)?;
    let old_entry = |file: &str, key: &str| old.as_ref().and_then(|old| old.get(file)?.get(key));

    let was_begun = |attempt: &Attempt| {
        markers.contains(&marker_name(*attempt)) || old_entry(".zattrs", ATTEMPT) == Some(&json!(attempt))
    };
    let old_separator = old_entry(&format!("{}/.zarray", variable(output.product.content)), "dimension_separator");
    let unused = own_attempts(output)[usize::from(old_separator.is_some_and(|it| it == SEPARATORS[0]))];
    output.attempt = own_attempts(output).into_iter().find(was_begun).unwrap_or(unused);

    markers.retain(|marker| *marker != marker_name(output.attempt));
    store.remove_files(&markers)?;
    output.put_marker()
}

pub(super) fn prepare(output: &Output, provenance: &Provenance) -> io::Result<Commit> {
    let metadata = Metadata::new(output, provenance)?;
    let output = output.clone();
    Ok(Box::new(move || {
        let store = &output.place;
        output.check_marker()?;
        // Coordinates have only one name. Where they change, the old result must cease to be one first.
        let is_moved = |old: &Map<String, Value>| {
            let files = ["spatial_ref/.zattrs", "x/.zarray", "y/.zarray"];
            files.iter().any(|name| old.get(*name) != metadata.files.get(*name))
        };
        if let Some(old) = published(store)?.filter(is_moved) {
            let arrays = old.keys().map(String::as_str).filter(|name| name.ends_with("/.zarray"));
            [".zmetadata", ".zgroup"].into_iter().chain(arrays).try_for_each(|name| store.join(name).remove())?;
        }
        metadata.write(store)?;
        // The result is in place, and what is left of the old one costs only room.
        let _ = sweep(&output);
        let _ = output.marker().remove();
        Ok(())
    }))
}

pub(super) fn abandon(output: &Output) -> io::Result<()> {
    let store = &output.place;
    if check_replaceable(store).is_err() {
        return Ok(());
    }
    store.remove_files(&own_attempts(output).map(marker_name))?;
    output.await_late_writes();
    let old = published(store)?.unwrap_or_default();
    // A commit that broke off has replaced some of the files of which `.zmetadata` has a copy.
    for (name, content) in &old {
        if read_json(&store.join(name))?.as_ref() != Some(content) && !has_other_writer(output, &store.files()?) {
            store.join(name).put(&mut format!("{content:#}").as_bytes())?;
        }
    }
    sweep(output)
}

fn has_other_writer(output: &Output, files: &[String]) -> bool {
    files.iter().any(|file| file.starts_with(MARKER_PREFIX) && *file != marker_name(output.attempt))
}

/// Removes all that is no part of the published result. If another writer has begun, that is left to it.
fn sweep(output: &Output) -> io::Result<()> {
    let mut files = output.place.files()?;
    if has_other_writer(output, &files) {
        return Ok(());
    }
    let metadata = &published(&output.place)?.unwrap_or_default();
    let is_kept = |file: &str| {
        let is_index = file == ".zmetadata" && !metadata.is_empty();
        is_index || file.starts_with(MARKER_PREFIX) || metadata.contains_key(file) || is_chunk(metadata, file)
    };
    files.retain(|file| !is_kept(file));
    // By `.zattrs` the next writer knows the rest as ours, so it goes last.
    let (attributes, rest): (Vec<_>, Vec<_>) = files.into_iter().partition(|file| file == ".zattrs");
    output.place.remove_files(&rest)?;
    output.place.remove_files(&attributes)
}

/// Whether a file is a chunk of one of the arrays that the metadata describes.
fn is_chunk(metadata: &Map<String, Value>, file: &str) -> bool {
    let check = || {
        let (name, key) = file.split_once('/')?;
        let array = metadata.get(&format!("{name}/.zarray"))?;
        let indices: Vec<&str> = key.split(array["dimension_separator"].as_str().unwrap_or(SEPARATORS[0])).collect();
        // An array without dimensions has the one chunk `0`.
        let chunks_along = |axis: usize| Some(array["shape"][axis].as_u64()?.div_ceil(array["chunks"][axis].as_u64()?));
        let is_inside = |(axis, index): (usize, &&str)| {
            index.parse::<u64>().is_ok_and(|index| index < chunks_along(axis).unwrap_or(1))
        };
        Some(indices.len() == array["shape"].as_array()?.len().max(1) && indices.iter().enumerate().all(is_inside))
    };
    check().unwrap_or(false)
}

/// Whether these files are only what a writer of ours leaves before it has written any metadata.
pub(super) fn are_leftovers(files: &[String]) -> bool {
    let is_bare_chunk = |file: &str| {
        file.split_once('/').is_some_and(|(name, key)| {
            super::zarr::VARIABLES.contains(&name) && key.split(['.', '/']).all(|index| index.parse::<u64>().is_ok())
        })
    };
    files.iter().all(|file| file.starts_with(MARKER_PREFIX) || is_bare_chunk(file))
}
