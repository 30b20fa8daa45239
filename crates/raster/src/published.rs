//! What is in the place of an output already, for whoever must decide whether it may be replaced.

use std::path::{Path, PathBuf};

use seamline_io::{access, leftovers};
use seamline_model::InputError;

use crate::Format;
use crate::place::{Object, Place};

/// The endings of the folders that hold a map's parts, and of the files beside a map that change how it is read.
const FOLDERS: [&str; 3] = [".vrt.pieces", ".tif.unfinished", ".tiff.unfinished"];
const SIDECARS: [&str; 7] = [".aux.xml", ".ovr", ".msk", ".tfw", ".tifw", ".tiffw", ".wld"];

/// A number that changes whenever the file or the map of this name is replaced, or `None` if there is none.
pub fn stamp_of(output: &Path) -> Result<Option<u64>, InputError> {
    Ok(main_file(output)?.map(|file| file.listed_stamp().into()))
}

/// Whether the provenance of the map of this name has a digest. Another map is read to its end.
pub fn has_digest(output: &Path, digest: &str) -> Result<bool, InputError> {
    const PART_BYTES: u64 = 1 << 20;
    let Some(file) = main_file(output)?.filter(|_| !digest.is_empty()) else { return Ok(false) };
    for start in (0..file.size()).step_by(PART_BYTES as usize) {
        let part = file.read(start..file.size().min(start + PART_BYTES + digest.len() as u64))?;
        if part.windows(digest.len()).any(|text| text == digest.as_bytes()) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The file that is published last, and has the provenance.
fn main_file(output: &Path) -> Result<Option<Object>, InputError> {
    // A link can lead to such a name, and to spell it otherwise would be to look at another file.
    let name = output.to_str().ok_or_else(|| InputError::Invalid(format!("{output:?} is not UTF-8")))?;
    let place = Place::parse(name).map_err(InputError::Invalid)?;
    let files = match Format::of(&place.file_name()) {
        // A group with neither is no result of ours, and its writer refuses to replace it.
        Some(Format::Zarr) => vec![place.join(".zmetadata"), place.join(".zattrs")],
        _ => vec![place],
    };
    for file in files {
        if let Some(object) = file.open()? {
            return Ok(Some(object));
        }
    }
    Ok(None)
}

/// The files beside an output that publishing it may replace or remove.
pub fn sidecars_of(output: &Path) -> impl Iterator<Item = PathBuf> {
    leftovers::DERIVED.into_iter().chain([".aux.xml"]).map(|suffix| {
        let mut name = output.as_os_str().to_owned();
        name.push(suffix);
        name.into()
    })
}

/// Whether a file of this name would belong to a map of another name. A folder is no map merely for ending in `.zarr`.
pub fn is_part_of_a_map(output: &Path) -> Result<bool, InputError> {
    let name = output.to_string_lossy().to_ascii_lowercase();
    let is_in_a_folder = FOLDERS.iter().any(|ending| name.contains(&format!("{ending}/")));
    let is_unfinished = name.contains(".seamline-") || name.contains(".zarr/unfinished-");
    if is_in_a_folder || is_unfinished || FOLDERS.iter().chain(&SIDECARS).any(|ending| name.ends_with(ending)) {
        return Ok(true);
    }
    for folder in output.ancestors().skip(1) {
        let name = folder.to_string_lossy();
        let is_allowed = || access::to_read(folder).is_ok() || access::url_to_read(&name).is_ok();
        if name.to_ascii_lowercase().ends_with(".zarr") && is_allowed() && stamp_of(folder)?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}
