//! Hidden files and folders beside an output, which are on their way to its name.
//!
//! A writer that is killed cannot remove them. So their names say which output they are for, and the next writer of
//! that output does it.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::access::{to_read, to_write};

const HIDDEN: &str = ".seamline-";

/// The tag of a published folder that has been moved out of the way of its successor.
const ASIDE: &str = "old";

/// A writer that was under way when its folder was taken from it may add one more file to it.
const REMOVAL_TRIES: usize = 3;

/// How the hidden names for an output begin. The output's own name may be as long as any can be, so it is hashed.
pub(super) fn hidden_prefix(output: &Path) -> String {
    let name = output.file_name().unwrap_or_default().as_encoded_bytes();
    format!("{HIDDEN}{:.8}-", blake3::hash(name).to_hex())
}

/// A hidden neighbour of an output. The tag tells it from the others.
pub fn hidden_beside(output: &Path, tag: &str) -> PathBuf {
    output.with_file_name(hidden_prefix(output) + tag)
}

/// Removes those hidden neighbours of an output whose tags begin with `tag`.
pub fn clear(output: &Path, tag: &str) -> io::Result<()> {
    let output = std::path::absolute(output)?;
    let aside = hidden_beside(&output, ASIDE);
    if aside.exists() && !output.exists() {
        fs::rename(&*to_write(aside)?, &*to_write(&output)?)?;
    }
    remove_named(output.parent().unwrap_or(&output), &(hidden_prefix(&output) + tag))
}

/// Removes what is hidden in a folder that is ours alone, whichever output it was for.
pub fn clear_folder(folder: &Path) -> io::Result<()> {
    remove_named(folder, HIDDEN)
}

fn remove_named(folder: &Path, prefix: &str) -> io::Result<()> {
    let entries = fs::read_dir(to_read(folder)?)?.collect::<io::Result<Vec<_>>>()?;
    for entry in entries {
        let Some(name) = entry.file_name().into_string().ok().filter(|name| name.starts_with(prefix)) else { continue };
        // Its writer may be alive. Once it is renamed, that writer cannot publish it half removed.
        let doomed = to_write(folder.join(format!("{name}~")))?;
        match fs::rename(&*to_write(folder.join(name))?, &*doomed) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error),
            Ok(()) => remove(&doomed),
        }
    }
    Ok(())
}

/// What cannot be removed costs only room.
fn remove(path: &Path) {
    for _ in 0..REMOVAL_TRIES {
        if fs::remove_file(path).or_else(|_| fs::remove_dir_all(path)).is_ok() {
            return;
        }
    }
}

/// Puts a [hidden](hidden_beside) folder in the place of an output, and removes what was there.
///
/// That is one step where the file system can exchange two names. Elsewhere it is two, and if the writer is killed
/// between them, [`clear`] puts the old folder back.
pub fn replace_folder(hidden: &Path, output: &Path) -> io::Result<()> {
    let new = to_write(hidden)?;
    let aside = to_write(hidden_beside(output, ASIDE))?;
    let old = to_write(output)?;
    if renameat_with(CWD, &*new, CWD, &*old, RenameFlags::EXCHANGE).is_err() {
        fs::metadata(&*new)?;
        if old.exists() {
            fs::rename(&*old, &*aside)?;
        }
        if let Err(error) = fs::rename(&*new, &*old) {
            let _ = fs::rename(&*aside, &*old);
            return Err(error);
        }
    }
    let _ = File::open(old.parent().unwrap_or(&old)).and_then(|folder| folder.sync_all());
    remove(&new);
    remove(&aside);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn folder_with(path: PathBuf, content: &str) -> PathBuf {
        fs::create_dir(&path).unwrap();
        fs::write(path.join("file"), content).unwrap();
        path
    }

    #[test]
    fn a_writer_whose_folder_was_cleared_cannot_harm_the_result() {
        let top = tempfile::tempdir().unwrap();
        let output = folder_with(top.path().join("a.zarr"), "published");
        let stale = folder_with(hidden_beside(&output, "1"), "stale");
        let unrelated = folder_with(hidden_beside(&top.path().join("b.zarr"), "1"), "unrelated");
        clear(&output, "").unwrap();
        assert!(replace_folder(&stale, &output).is_err());
        assert_eq!(fs::read(output.join("file")).unwrap(), b"published");

        replace_folder(&folder_with(hidden_beside(&output, "2"), "new"), &output).unwrap();
        assert_eq!(fs::read(output.join("file")).unwrap(), b"new");
        assert!(unrelated.exists() && top.path().read_dir().unwrap().count() == 2);
    }

    #[test]
    fn a_result_that_was_only_moved_aside_comes_back() {
        let top = tempfile::tempdir().unwrap();
        let output = top.path().join("a.zarr");
        folder_with(hidden_beside(&output, ASIDE), "published");
        folder_with(hidden_beside(&output, "1"), "unpublished");
        clear(&output, "").unwrap();
        assert_eq!(fs::read(output.join("file")).unwrap(), b"published");
        assert_eq!(top.path().read_dir().unwrap().count(), 1);
    }
}
