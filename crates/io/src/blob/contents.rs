//! Holds a job to the bytes that its files had when it was submitted.
//!
//! An edit may keep a file's size and put its modification time back. It cannot put the change time back, but `chmod`, a
//! hard link and a copy move that too. So a file that is opened with another change time is hashed, and the hash decides.
//! That needs a hash from before the edit, for which a submission reads its files once, if they are few and small enough.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::hash::Hasher;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, Weak};

use seamline_model::InputError;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{changed, unreadable};
use crate::{PerProcess, access, pulse};

/// Their hashes travel in a job's spec.
const FILES_MAX: usize = 2048;
/// The names that are looked at, including those of folders and of files that turn out to be absent.
const LOOKS_MAX: usize = 4 * FILES_MAX;
const PART_BYTES: usize = 256 << 10;

/// Each is told of every file that this process opens.
static GUARDS: PerProcess<Vec<Weak<ContentGuard>>> = PerProcess::new(Vec::new);

/// Spares the readers a lock in a process that has never had a guard.
static HAS_HAD_A_GUARD: AtomicBool = AtomicBool::new(false);

/// Hashes of all of a job's files on disks, by their [keys](key). It is empty if those were too many or too large.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Contents(Vec<(Mark, Content)>);

/// A hash of 48 bits, which survive any reader of JSON.
type Mark = u64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Content(
    /// The change time at which the file is known to have these bytes.
    Mark,
    /// The bytes.
    Mark,
);

/// Notices when this process opens a file that no longer has its [`Contents`].
///
/// The opening itself succeeds, since it may be that of another job, which was submitted after the edit.
pub struct ContentGuard {
    contents: Mutex<BTreeMap<Mark, Content>>,
    /// The name of the first file that has differed.
    edited: OnceLock<String>,
}

fn mark(value: &impl Serialize) -> Mark {
    XxHash3_64::oneshot(&postcard::to_stdvec(value).expect("it is plain data")) >> 16
}

/// A file of another size or modification time has another key. Its own version shows that change.
fn key(path: &Path, file: &Metadata) -> Mark {
    let path = PathBuf::from_iter(path.components());
    mark(&(path.as_os_str().as_encoded_bytes(), file.len(), file.mtime(), file.mtime_nsec()))
}

fn change_time(file: &Metadata) -> Mark {
    mark(&(file.ctime(), file.ctime_nsec()))
}

fn hash_bytes(file: &File) -> io::Result<Mark> {
    let (mut hasher, mut part, mut offset) = (XxHash3_64::new(), vec![0; PART_BYTES], 0);
    loop {
        pulse::beat();
        match file.read_at(&mut part, offset) {
            Ok(0) => return Ok(hasher.finish() >> 16),
            Ok(length) => {
                hasher.write(&part[..length]);
                offset += length as u64;
            }
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
}

/// The plain files with these names and in these folders, unless they are too many or too large.
fn find_files(mut names: Vec<PathBuf>, bytes_max: u64) -> Result<Option<BTreeMap<PathBuf, Metadata>>, InputError> {
    let (mut files, mut bytes, mut looks) = (BTreeMap::new(), 0u64, names.len());
    while let Some(name) = names.pop() {
        if looks > LOOKS_MAX {
            return Ok(None);
        }
        pulse::beat();
        let fault = |error| unreadable(&name.to_string_lossy(), &error);
        // What this process may not see, no reader in it can open.
        let Some(path) = access::unless_absent(access::to_read(&name)).map_err(fault)? else { continue };
        match access::look(&path).map_err(fault)? {
            Some(found) if found.is_dir() => {
                let entries = access::unless_absent(fs::read_dir(path)).map_err(fault)?;
                for entry in entries.into_iter().flatten().take(LOOKS_MAX + 1 - looks) {
                    names.push(name.join(entry.map_err(fault)?.file_name()));
                    looks += 1;
                }
            }
            Some(found) if found.is_file() && !files.contains_key(&name) => {
                bytes = bytes.saturating_add(found.len());
                files.insert(name, found);
                if bytes > bytes_max || files.len() > FILES_MAX {
                    return Ok(None);
                }
            }
            _ => {}
        }
    }
    Ok(Some(files))
}

impl Contents {
    /// More names than this need not be collected for [`Contents::take`], which would give up.
    pub const NAMES_MAX: usize = LOOKS_MAX;

    /// Reads the files with these names and in these folders, unless they have more than `bytes_max` in all.
    ///
    /// A request is opened several times before it is admitted. Its files are read only once, as long as they and the
    /// model's `description` stay the same.
    pub fn take(names: Vec<PathBuf>, bytes_max: u64, description: &[u8]) -> Result<Contents, InputError> {
        static LAST: PerProcess<Option<(Mark, Contents)>> = PerProcess::new(|| None);
        let Some(files) = find_files(names, bytes_max)? else { return Ok(Contents::default()) };
        let versions = Vec::from_iter(files.iter().map(|(name, file)| (key(name, file), change_time(file))));
        let request = mark(&(description, &versions));
        if let Some((_, contents)) = LAST.lock().unwrap().as_ref().filter(|(last, _)| *last == request) {
            return Ok(contents.clone());
        }
        let mut contents = Contents::default();
        for (name, (key, change_time)) in files.keys().zip(versions) {
            let fault = |error| unreadable(&name.to_string_lossy(), &error);
            if let Some(file) = access::unless_absent(access::open(name)).map_err(fault)? {
                contents.0.push((key, Content(change_time, hash_bytes(&file).map_err(fault)?)));
            }
        }
        *LAST.lock().unwrap() = Some((request, contents.clone()));
        Ok(contents)
    }

    /// Whether no file is held to its bytes.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// One hash of the files' names, versions and bytes, which their change times do not move.
    pub fn hash(&self) -> Option<u64> {
        let files = Vec::from_iter(self.0.iter().map(|(key, Content(_, bytes))| (key, bytes)));
        (!self.is_empty()).then(|| mark(&files))
    }

    /// Looks at every file that is opened from now on, for as long as the result is kept.
    pub fn guard(&self) -> Arc<ContentGuard> {
        let contents = Mutex::new(self.0.iter().copied().collect());
        let guard = Arc::new(ContentGuard { contents, edited: OnceLock::new() });
        if !self.is_empty() {
            let mut guards = GUARDS.lock().unwrap();
            guards.retain(|guard| guard.strong_count() > 0);
            guards.push(Arc::downgrade(&guard));
            HAS_HAD_A_GUARD.store(true, Ordering::SeqCst);
        }
        guard
    }
}

impl ContentGuard {
    /// Fails if a file has been opened with other bytes. Call it after reading, and before the result is used.
    pub fn check(&self) -> Result<(), InputError> {
        self.edited.get().map_or(Ok(()), |name| Err(changed(name)))
    }

    fn note_opening(&self, name: &str, file: &File, opened: &Metadata) -> io::Result<()> {
        let key = key(name.as_ref(), opened);
        let Some(Content(known_time, bytes)) = self.contents.lock().unwrap().get(&key).copied() else { return Ok(()) };
        if change_time(opened) == known_time {
            return Ok(());
        }
        if hash_bytes(file)? == bytes {
            self.contents.lock().unwrap().insert(key, Content(change_time(opened), bytes));
        } else {
            self.edited.get_or_init(|| name.into());
        }
        Ok(())
    }
}

/// Tells the guards that a file has been opened. From then on the open file itself notices writes.
pub(super) fn note_opening(name: &str, file: &File, opened: &Metadata) -> io::Result<()> {
    if !HAS_HAD_A_GUARD.load(Ordering::SeqCst) {
        return Ok(());
    }
    let guards = Vec::from_iter(GUARDS.lock().unwrap().iter().filter_map(Weak::upgrade));
    guards.iter().try_for_each(|guard| guard.note_opening(name, file, opened))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Directory, Files};

    #[test]
    fn an_edit_fails_only_the_job_that_was_submitted_before_it() {
        let folder = tempfile::tempdir().unwrap();
        let write = |bytes: &[u8]| {
            // Change times move only with the ticks of the kernel's clock.
            std::thread::sleep(std::time::Duration::from_millis(20));
            fs::write(folder.path().join("a"), bytes).unwrap();
            File::open(folder.path().join("a")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        };
        let take = |bytes_max| Contents::take(vec![folder.path().into()], bytes_max, b"").unwrap();
        let open = || Directory::new(folder.path()).open("a").unwrap().unwrap();
        write(b"old");
        let (old, earlier) = (take(3).hash(), take(3).guard());
        write(b"old");
        open();
        assert!(earlier.check().is_ok() && old.is_some() && take(3).hash() == old && take(2).is_empty());
        write(b"new");
        let later = take(3).guard();
        open();
        assert!(matches!(earlier.check(), Err(InputError::Changed(_))) && later.check().is_ok());
        assert_ne!(take(3).hash(), old);
    }
}
