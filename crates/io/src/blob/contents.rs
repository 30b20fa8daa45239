//! Holds a job to the bytes that its files had when it was submitted.
//!
//! An edit may keep a file's size and put its modification time back. It cannot put the change time back, but `chmod`, a
//! hard link and a copy move that too. So a file that is opened with another change time is hashed, and the hash decides.
//! That needs a hash from before the edit, for which a submission reads its files once, if they are few and small enough.
//! Otherwise they stay [`Unhashed`].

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

use super::unhashed::{ChangeTimeGuard, Names, Unhashed};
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

/// What a job's files on disks were at its submission.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Contents {
    /// Their hashes, by their keys.
    Hashed(Vec<(Mark, Content)>),
    /// They were too many or too large.
    Unhashed(Unhashed),
}

impl Default for Contents {
    fn default() -> Contents {
        Contents::Hashed(Vec::new())
    }
}

/// A hash of 48 bits, which survive any reader of JSON.
pub(super) type Mark = u64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Content(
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
    unhashed: Option<ChangeTimeGuard>,
}

pub(super) fn mark(value: &impl Serialize) -> Mark {
    XxHash3_64::oneshot(&postcard::to_stdvec(value).expect("it is plain data")) >> 16
}

/// A file of another size or modification time has another key. Its own version shows that change.
pub(super) fn key(path: &Path, file: &Metadata) -> Mark {
    let path = PathBuf::from_iter(path.components());
    mark(&(path.as_os_str().as_encoded_bytes(), file.len(), file.mtime(), file.mtime_nsec()))
}

pub(super) fn change_time(file: &Metadata) -> Mark {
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

/// The plain files with these names and in these folders, unless they are too many.
fn find_files(mut names: Vec<PathBuf>) -> Result<Option<BTreeMap<PathBuf, Metadata>>, InputError> {
    let (mut files, mut looks) = (BTreeMap::new(), names.len());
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
                files.insert(name, found);
                if files.len() > FILES_MAX {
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
    /// There are no `names` if they are known to be too many.
    ///
    /// A request is opened several times before it is admitted. Its files are read only once, as long as they and the
    /// model's `description` stay the same.
    pub fn take(names: Option<Vec<PathBuf>>, bytes_max: u64, description: &[u8]) -> Result<Contents, InputError> {
        static LAST: PerProcess<Option<(Mark, Contents)>> = PerProcess::new(|| None);
        let files = names.map(find_files).transpose()?.flatten();
        let bytes = |files: &BTreeMap<_, Metadata>| files.values().map(Metadata::len).fold(0, u64::saturating_add);
        let is_hashed = files.as_ref().is_some_and(|files| bytes(files) <= bytes_max);
        let files = files.unwrap_or_default();
        let versions = Vec::from_iter(files.iter().map(|(name, file)| (key(name, file), change_time(file))));
        let request = mark(&(description, &versions, is_hashed));
        if let Some((_, contents)) = LAST.lock().unwrap().as_ref().filter(|(last, _)| *last == request) {
            return Ok(contents.clone());
        }
        let mut hashes = Vec::new();
        for (name, (key, change_time)) in files.keys().zip(versions).filter(|_| is_hashed) {
            let fault = |error| unreadable(&name.to_string_lossy(), &error);
            if let Some(file) = access::unless_absent(access::open(name)).map_err(fault)? {
                hashes.push((key, Content(change_time, hash_bytes(&file).map_err(fault)?)));
            }
        }
        let contents = if is_hashed { Contents::Hashed(hashes) } else { Contents::Unhashed(Unhashed::of(&files)) };
        *LAST.lock().unwrap() = Some((request, contents.clone()));
        Ok(contents)
    }

    /// Whether the job has no files on disks.
    pub fn is_empty(&self) -> bool {
        matches!(self, Contents::Hashed(hashes) if hashes.is_empty())
    }

    fn hashes(&self) -> &[(Mark, Content)] {
        if let Contents::Hashed(hashes) = self { hashes } else { &[] }
    }

    /// One hash of the files' names, versions and bytes, which their change times do not move.
    pub fn hash(&self) -> Option<u64> {
        let files = Vec::from_iter(self.hashes().iter().map(|(key, Content(_, bytes))| (key, bytes)));
        (!files.is_empty()).then(|| mark(&files))
    }

    /// Looks at every file that is opened from now on, for as long as the result is kept.
    pub fn guard(&self, names: impl FnOnce() -> Names) -> Arc<ContentGuard> {
        let contents = Mutex::new(self.hashes().iter().copied().collect());
        let unhashed = if let Contents::Unhashed(files) = self { Some(files.guard(names())) } else { None };
        let guard = Arc::new(ContentGuard { contents, edited: OnceLock::new(), unhashed });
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
        self.unhashed.iter().try_for_each(ChangeTimeGuard::check)?;
        self.edited.get().map_or(Ok(()), |name| Err(changed(name)))
    }

    fn note_opening(&self, name: &str, file: &File, opened: &Metadata) -> io::Result<()> {
        self.unhashed.iter().for_each(|guard| guard.note_opening(name.as_ref(), opened));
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

    fn no_names() -> Names {
        Box::new(|_| Ok(()))
    }

    #[test]
    fn an_edit_of_unhashed_files_fails_their_job_and_no_other() {
        for are_few in [true, false] {
            let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let tick = || std::thread::sleep(std::time::Duration::from_millis(20));
            let write = |folder: &Path, bytes: &[u8]| {
                tick();
                fs::write(folder.join("a"), bytes).unwrap();
                File::open(folder.join("a")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
                Directory::new(folder).open("a").unwrap();
                tick();
            };
            let guard = |folder: &Path| {
                let (name, description) = (folder.to_owned(), folder.as_os_str().as_encoded_bytes());
                let contents = Contents::take(are_few.then(|| vec![name.clone()]), 2, description).unwrap();
                let sent: Contents = serde_json::from_value(serde_json::to_value(contents).unwrap()).unwrap();
                sent.guard(|| {
                    Box::new(move |visit| {
                        visit(&name);
                        Ok(())
                    })
                })
            };
            folders.iter().for_each(|folder| write(folder.path(), b"old"));
            let guards = folders.each_ref().map(|folder| guard(folder.path()));
            folders.iter().for_each(|folder| drop(Directory::new(folder.path()).open("a")));
            assert!(guards.iter().all(|guard| guard.check().is_ok()));
            write(folders[0].path(), b"new");
            assert!(matches!(guards.map(|guard| guard.check()), [Err(InputError::Changed(_)), Ok(())]));
        }
    }

    #[test]
    fn an_edit_fails_only_the_job_that_was_submitted_before_it() {
        let folder = tempfile::tempdir().unwrap();
        let write = |bytes: &[u8]| {
            // Change times move only with the ticks of the kernel's clock.
            std::thread::sleep(std::time::Duration::from_millis(20));
            fs::write(folder.path().join("a"), bytes).unwrap();
            File::open(folder.path().join("a")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        };
        let take = |bytes_max| Contents::take(Some(vec![folder.path().into()]), bytes_max, b"").unwrap();
        let open = || Directory::new(folder.path()).open("a").unwrap().unwrap();
        write(b"old");
        let (old, earlier) = (take(3).hash(), take(3).guard(no_names));
        write(b"old");
        open();
        assert!(earlier.check().is_ok() && old.is_some() && take(3).hash() == old && take(2).hash().is_none());
        write(b"new");
        let later = take(3).guard(no_names);
        open();
        assert!(matches!(earlier.check(), Err(InputError::Changed(_))) && later.check().is_ok());
        assert_ne!(take(3).hash(), old);
    }
}
