//! The files beside OUT that GDAL would take to belong to a new `.tif` or `.vrt`, though they were made for the old one.

use std::io;

use seamline_io::{access, leftovers};
use seamline_store::Place;

use super::{Output, attempt};
use crate::Format;
use crate::read::world_files;

pub(super) const AUXILIARY: &str = ".aux.xml";

/// A world file is named by the stem of OUT, so it may be another raster's, and is not ours to remove.
pub(super) fn check_no_world_file(output: &Output) -> Result<(), String> {
    if output.format != Format::Tiff || output.product.georef.transform.is_some() {
        return Ok(());
    }
    let mut files = std::iter::once(&output.place).chain(&output.link).flat_map(world_files);
    match files.find(|file| matches!(file.open_sidecar(), Ok(Some(_)))) {
        Some(file) => Err(format!("the map has no georeference, and {file} would give it one; remove that first")),
        None => Ok(()),
    }
}

/// Refuses to delete the old map's overviews or mask in a store where that could come late, and hit those of a later map.
pub(super) fn check_removable(output: &Output) -> io::Result<()> {
    if output.format == Format::Zarr {
        return Ok(());
    }
    for file in leftovers::DERIVED.map(|suffix| output.place.with_suffix(suffix)) {
        if file.version()?.is_some() && !attempt::heeds_versions(&output.folder())? {
            let why = "belongs to the old map, and this store cannot delete it safely; remove that first";
            return Err(io::Error::other(format!("{file} {why}")));
        }
    }
    Ok(())
}

/// Removes the old map's overviews and mask. It must come before the new map is in place.
pub(super) fn remove_stale(output: &Output) -> io::Result<()> {
    check_removable(output)?;
    for out in std::iter::once(&output.place).chain(&output.link) {
        leftovers::DERIVED.iter().try_for_each(|suffix| remove(output, &out.with_suffix(suffix)))?;
    }
    match output.link.as_ref().map(|link| link.with_suffix(AUXILIARY)) {
        Some(Place::Path(path)) if !path.is_symlink() => remove(output, &Place::Path(path)),
        _ => Ok(()),
    }
}

/// Removes a file, if it is there, in such a way that a writer which has been revoked cannot remove a later one.
pub(super) fn remove(output: &Output, file: &Place) -> io::Result<()> {
    let folder = output.folder();
    match file {
        Place::Url(_) => {
            let Some(version) = file.version()? else { return Ok(()) };
            output.marker().check()?;
            file.remove_version(version)
        }
        Place::Path(path) if access::look_at_name(path)?.is_none() || path.is_dir() => Ok(()),
        Place::Path(_) => {
            let discarded = folder.join("unfinished-discarded");
            match file.move_to(&discarded) {
                Ok(()) => discarded.remove(),
                // What lies beside a link may be on another file system.
                Err(_) => output.marker().check().and_then(|()| file.remove()),
            }
        }
    }
}

/// GDAL looks for the `.aux.xml` of a link beside the link, so there it finds a link to the real one.
pub(super) fn share_with_link(output: &Output) -> io::Result<()> {
    let beside_link = output.link.as_ref().map(|link| link.with_suffix(AUXILIARY));
    match (output.place.with_suffix(AUXILIARY), beside_link) {
        (Place::Path(real), Some(Place::Path(link))) if !link.is_symlink() => {
            std::os::unix::fs::symlink(real, &*access::to_write(link)?)
        }
        _ => Ok(()),
    }
}
