//! Finds the parts of a published map that somebody has corrected by hand.
//!
//! A `.zarr` or a `.vrt` is known by one file, which is written last. To edit a chunk or a piece leaves that file as it was.
//! A part that is younger than it may still be ours, after a step of the clock or from a writer that woke late. So each
//! such part is asked who wrote it.

use std::io::{self, ErrorKind};
use std::path::Path;

use seamline_io::access;
use seamline_model::InputError;

use super::zarr::{self, VARIABLES};
use super::{vrt, zarr_in_store};
use crate::Format;
use crate::place::{Object, Place, Stamp};
use crate::published::main_file;

/// A number that changes whenever the file or the map of this name is replaced or edited, or `None` if there is none.
pub fn stamp_of(output: &Path) -> Result<Option<u64>, InputError> {
    let Some(main) = main_file(output)? else { return Ok(None) };
    let name = main.place.file_name();
    let correction = access::inspect_output(|| match Format::of(&name) {
        Some(Format::Vrt) => latest_in_pieces(&main),
        _ if name == ".zmetadata" => latest_in_chunks(&main),
        _ => Ok(None),
    });
    let stamp = match correction.map_err(|why| main.place.unreadable(why))? {
        Some(correction) => Stamp::of(&(main.dated_stamp(), correction)),
        None => main.dated_stamp(),
    };
    Ok(Some(stamp.into()))
}

/// The stamp of the chunk of a group that was corrected last.
pub(super) fn latest_in_group(group: &Place) -> io::Result<Option<Stamp>> {
    access::inspect_output(|| match group.join(".zmetadata").open().map_err(io::Error::other)? {
        Some(index) => latest_in_chunks(&index),
        None => Ok(None),
    })
}

fn latest_in_chunks(index: &Object) -> io::Result<Option<Stamp>> {
    let group = index.place.parent();
    let metadata = zarr_in_store::published(&group)?;
    let Some(array) = VARIABLES.into_iter().find(|name| metadata.contains_key(&format!("{name}/.zarray"))) else {
        return Ok(None);
    };
    // In a store, the chunks of the next map lie among these before it is published.
    let is_chunk = |name: &str| zarr_in_store::is_chunk(&metadata, &format!("{array}/{name}"));
    latest(index, &group.join(array), is_chunk, zarr::is_signed_chunk)
}

fn latest_in_pieces(index: &Object) -> io::Result<Option<Stamp>> {
    let Some(attempt) = vrt::named_by(&index.place)? else { return Ok(None) };
    latest(index, &vrt::folder(&index.place, attempt), |name| name.ends_with(".tif"), vrt::has_its_checksum)
}

fn latest(
    index: &Object,
    folder: &Place,
    is_part: impl Fn(&str) -> bool,
    is_ours: fn(&Object) -> Result<bool, InputError>,
) -> io::Result<Option<Stamp>> {
    let mut younger = match folder.files_written_after(index.written()) {
        // Some users may write but not list.
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => return Ok(None),
        listed => listed?,
    };
    younger.retain(|(_, name)| is_part(name));
    younger.sort();
    for (_, name) in younger.iter().rev() {
        if let Some(part) = folder.join(name).open().map_err(io::Error::other)?
            && !is_ours(&part).map_err(io::Error::other)?
        {
            return Ok(Some(part.dated_stamp()));
        }
    }
    Ok(None)
}
