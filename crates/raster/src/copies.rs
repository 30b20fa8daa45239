//! Copies of far files, for libraries that are to read only from a disk.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use seamline_model::InputError;
use seamline_store::{Object, Place};

/// So much of a file is in memory at a time.
const PART_BYTES: u64 = 16 << 20;

/// Copies a file to `stem` in a folder, with its own `ending`, and those of its sidecars that exist. Their names have
/// one of the `sidecars` in the place of that ending. There was a moment when each file had the version of its copy.
pub fn copy_with_sidecars(name: &str, ending: &str, sidecars: &[String], stem: &Path) -> Result<(), InputError> {
    let place = Place::parse(name).map_err(InputError::Invalid)?;
    let file_name = place.file_name();
    let own_stem = file_name.strip_suffix(ending).unwrap_or(&file_name);
    let open_all = || -> Result<Vec<(&str, Object)>, InputError> {
        let mut files = vec![(ending, place.open()?.ok_or_else(|| place.invalid("there is no such file"))?)];
        for ending in sidecars {
            let sidecar = place.parent().join(&format!("{own_stem}{ending}")).open_sidecar()?;
            files.extend(sidecar.map(|file| (ending.as_str(), file)));
        }
        Ok(files)
    };
    let versions = |files: &[(&str, Object)]| -> Result<Vec<_>, InputError> {
        files.iter().map(|(ending, file)| Ok((ending.to_string(), file.stamp()?))).collect()
    };
    let files = open_all()?;
    for (ending, file) in &files {
        let mut path = stem.as_os_str().to_owned();
        path.push(ending);
        copy(file, Path::new(&path))?;
    }
    if !sidecars.is_empty() && versions(&files)? != versions(&open_all()?)? {
        return Err(place.changed());
    }
    Ok(())
}

fn copy(file: &Object, path: &Path) -> Result<(), InputError> {
    let failed = |why| file.place.unreadable(format!("it cannot be copied to {}: {why}", path.display()));
    let mut copy = File::create_new(path).map_err(failed)?;
    for start in (0..file.size()).step_by(PART_BYTES as usize) {
        copy.write_all(&file.read(start..file.size().min(start + PART_BYTES))?).map_err(failed)?;
    }
    Ok(())
}
