//! Finds the parts of a published map that somebody has corrected by hand.
//!
//! A `.zarr` or a `.vrt` is known by one file, which is written last. To edit a chunk or a piece leaves that file as it was.
//! A part that is younger than it may still be ours, after a step of the clock or from a writer that woke late. And one
//! that is older may have been moved there since. So each part that has been touched is asked who wrote it, and all are
//! counted, since `zarr` deletes a chunk that has become all nodata.

use std::io::{self, ErrorKind};
use std::path::Path;

use seamline_io::access;
use seamline_model::InputError;

use super::zarr::{self, VARIABLES};
use super::{vrt, zarr_in_store};
use crate::Format;
use crate::place::{DatedFile, Object, Place, Stamp};
use crate::published::main_file;

/// A number that changes whenever the file or the map of this name is replaced or edited, or `None` if there is none.
pub fn stamp_of(output: &Path) -> Result<Option<u64>, InputError> {
    let Some(main) = main_file(output)? else { return Ok(None) };
    let name = main.place.file_name();
    let correction = access::inspect_output(|| match Format::of(&name) {
        Some(Format::Vrt) => in_pieces(&main),
        _ if name == ".zmetadata" => in_chunks(&main),
        _ => Ok(None),
    });
    let stamp = match correction.map_err(|why| main.place.unreadable(why))? {
        Some(correction) => Stamp::of(&(main.dated_stamp(), correction)),
        None => main.dated_stamp(),
    };
    Ok(Some(stamp.into()))
}

/// A stamp of the corrections to the chunks of a group, if there are any.
pub(super) fn in_group(group: &Place) -> io::Result<Option<Stamp>> {
    access::inspect_output(|| match group.join(".zmetadata").open().map_err(io::Error::other)? {
        Some(index) => in_chunks(&index),
        None => Ok(None),
    })
}

fn in_chunks(index: &Object) -> io::Result<Option<Stamp>> {
    let group = index.place.parent();
    let metadata = zarr_in_store::published(&group)?;
    let array = VARIABLES.into_iter().find_map(|name| Some((name, metadata.get(&format!("{name}/.zarray"))?)));
    let (Some((array, layout)), Some(author)) = (array, zarr_in_store::author(&metadata)) else { return Ok(None) };
    let chunks = (0..).map_while(|axis| zarr_in_store::chunks_along(layout, axis)).fold(1, u64::saturating_mul);
    // In a store, the chunks of the next map lie among these before it is published.
    let is_chunk = |name: &str| zarr_in_store::is_chunk(&metadata, &format!("{array}/{name}"));
    in_parts(index, &group.join(array), chunks, is_chunk, |chunk| zarr::is_chunk_of(author, chunk))
}

fn in_pieces(index: &Object) -> io::Result<Option<Stamp>> {
    let Some((author, pieces)) = vrt::author_and_piece_count(&index.place)? else { return Ok(None) };
    let folder = vrt::folder(&index.place, author);
    // A backup by hard link touches every piece, and must not have them all read to their ends.
    let being_written = folder.created().map(|created| created..=index.written());
    let is_ours = |piece: &Object| {
        Ok(being_written.as_ref().is_some_and(|then| then.contains(&piece.written())) || vrt::has_its_checksum(piece)?)
    };
    in_parts(index, &folder, pieces, |name| name.ends_with(".tif"), is_ours)
}

/// A stamp of the parts in a folder, unless there are as many as `expected`, and all are ours.
fn in_parts(
    index: &Object,
    folder: &Place,
    expected: u64,
    is_part: impl Fn(&str) -> bool,
    is_ours: impl Fn(&Object) -> Result<bool, InputError>,
) -> io::Result<Option<Stamp>> {
    let mut parts = match folder.dated_files() {
        // Some users may write but not list.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => return Ok(None),
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        listed => listed?,
    };
    parts.retain(|part| is_part(&part.name));
    parts.sort_by(|one, other| (one.written, &one.name).cmp(&(other.written, &other.name)));
    let times: Vec<_> = parts.iter().map(|part| (&part.name, part.written)).collect();
    let was_touched = |part: &&DatedFile| part.written.max(part.touched) > index.written();
    for touched in parts.iter().rev().filter(was_touched) {
        if let Some(part) = folder.join(&touched.name).open().map_err(io::Error::other)?
            && !is_ours(&part).map_err(io::Error::other)?
        {
            return Ok(Some(Stamp::of(&(part.dated_stamp(), &times))));
        }
    }
    Ok(((parts.len() as u64) < expected).then(|| Stamp::of(&times)))
}
