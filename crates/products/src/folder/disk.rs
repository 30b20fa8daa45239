//! On a disk, the folder is written under a hidden name beside its place, and then renamed. Its writer holds a lock on a file in it, by
//! which a later writer tells what a killed one has left.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use seamline_io::{OutputError, names};
use tempfile::TempDir;

use super::{is_part_name, part_name};
use crate::error::Error;

const DRAFT_PREFIX: &str = ".seamline-parquet-";
/// The names in a draft: of the lock, of the new folder, and of the old one where the two cannot be exchanged.
const LOCK: &str = "lock";
const NEW: &str = "new";
const OLD: &str = "old";

pub(crate) struct OnDisk {
    /// As the user has named it.
    pub name: PathBuf,
    target: PathBuf,
    overwrite: bool,
    draft: TempDir,
    _lock: File,
}

impl OnDisk {
    pub fn begin(name: &Path, overwrite: bool) -> Result<OnDisk, Error> {
        let unusable =
            |error: io::Error| OutputError::Unusable(format!("{} cannot be written: {error}", name.display()));
        // A link is written through.
        let target = match name.canonicalize() {
            Err(error) if error.kind() == ErrorKind::NotFound => std::path::absolute(name.components().as_path()),
            target => target,
        };
        let target = target.map_err(unusable)?;
        check_occupant(name, &target, overwrite)?;
        let begin = || {
            names::make_folders_for(&target)?;
            let parent = target.parent().ok_or(ErrorKind::InvalidInput)?;
            remove_abandoned(parent);
            let draft = tempfile::Builder::new().prefix(DRAFT_PREFIX).tempdir_in(parent)?;
            // It gets its name only once it is held. Without locks it gets none, and nobody removes the draft.
            let lock = tempfile::NamedTempFile::new_in(draft.path())?;
            let lock =
                if lock.as_file().lock().is_ok() { lock.persist(draft.path().join(LOCK))? } else { lock.into_file() };
            fs::create_dir(draft.path().join(NEW))?;
            Ok((draft, lock))
        };
        let (draft, lock) = begin().map_err(unusable)?;
        Ok(OnDisk { name: name.into(), target, overwrite, draft, _lock: lock })
    }

    /// A folder on the same disk, for files that are not published.
    pub fn scratch(&self) -> &Path {
        self.draft.path()
    }

    /// The caller makes its content durable.
    pub fn create_part(&self, number: usize) -> io::Result<File> {
        File::create_new(self.draft.path().join(NEW).join(part_name(number)))
    }

    pub fn publish(self) -> Result<(), Error> {
        let is_taken = check_occupant(&self.name, &self.target, self.overwrite)?;
        let (new, old) = (self.draft.path().join(NEW), self.draft.path().join(OLD));
        let publish = || {
            names::sync_folder_of(&new.join(part_name(0)))?;
            if !is_taken {
                // A folder can take the place of nothing but an empty one.
                fs::rename(&new, &self.target)?;
                return names::sync_folder_of(&self.target);
            }
            fs::set_permissions(&new, fs::metadata(&self.target)?.permissions())?;
            match names::exchange(&new, &self.target) {
                Err(error) if error.kind() == ErrorKind::Unsupported => {
                    fs::rename(&self.target, &old)?;
                    fs::rename(&new, &self.target).or_else(|error| fs::rename(&old, &self.target).and(Err(error)))?;
                }
                exchanged => exchanged?,
            }
            names::sync_folder_of(&self.target)
        };
        publish().map_err(Error::writing(&self.name))
    }
}

/// Says whether something is there, and refuses what may not be replaced.
fn check_occupant(name: &Path, target: &Path, overwrite: bool) -> Result<bool, OutputError> {
    let refusal = |why: String| OutputError::Unusable(format!("{} {why}", name.display()));
    let unseen = |error: io::Error| refusal(format!("cannot be written: {error}"));
    let occupant = match fs::symlink_metadata(target) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        occupant => occupant.map_err(unseen)?,
    };
    if !occupant.is_dir() {
        return Err(refusal("exists, and is no folder of polygons; name another, or remove it".into()));
    }
    let mut is_empty = true;
    for entry in fs::read_dir(target).map_err(unseen)? {
        let entry = entry.map_err(unseen)?;
        if !entry.file_name().to_str().is_some_and(is_part_name) || !entry.file_type().map_err(unseen)?.is_file() {
            let foreign = entry.file_name();
            return Err(refusal(format!(
                "holds {foreign:?}, which Seamline has not written; name another folder, or move that"
            )));
        }
        is_empty = false;
    }
    if !is_empty && !overwrite {
        return Err(refusal("exists, and may have been edited; name another folder, or say overwrite=True".into()));
    }
    Ok(true)
}

/// Removes the drafts of writers that were killed. One that cannot be removed stays, and does no harm.
fn remove_abandoned(folder: &Path) {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    for draft in entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(DRAFT_PREFIX)) {
        let draft = draft.path();
        let is_unlocked = File::options().write(true).open(draft.join(LOCK)).is_ok_and(|lock| lock.try_lock().is_ok());
        // With both of these, it was killed between two renames, and holds the only copy of the old folder.
        let is_halfway = [OLD, NEW].iter().all(|name| draft.join(name).try_exists().unwrap_or(true));
        if is_unlocked && !is_halfway {
            let _ = fs::remove_dir_all(draft);
        }
    }
}
