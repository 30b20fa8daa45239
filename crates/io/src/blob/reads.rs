//! Remembers what a job has read, so that a later run can tell an edit from a `chmod`.
//!
//! An edit may keep a file's size and put its modification time back. It cannot put the change time back, but `chmod`, a
//! hard link and a copy move that too. So, as in git's index, the change time only raises doubt, and the content decides.
//! Only the segments that the job reads are hashed, at the moment when it reads them.

use std::collections::HashSet;
use std::fs::{File, Metadata, OpenOptions};
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::sync::{Arc, Mutex, Weak};

use seamline_model::InputError;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{Milliseconds, changed, now, unreadable};
use crate::{PerProcess, access};

const SEGMENT_BYTES: u64 = 256 << 10;

/// Each notes every file that this process reads. Another job's files do no harm there, unless they are edited in that way.
static OPEN_LOGS: PerProcess<Vec<Weak<ReadLog>>> = PerProcess::new(Vec::new);

/// Spares the readers a lock in a process that has never had a log.
static HAS_HAD_A_LOG: AtomicBool = AtomicBool::new(false);

/// A file with a line of JSON for each segment that was read while the log was open.
pub struct ReadLog {
    path: PathBuf,
    file: File,
    /// When the files last had the bytes that it has noted.
    checked_at: AtomicI64,
    /// A hash of the file's name, its change time and the number of each segment that has been noted.
    noted: Mutex<HashSet<u64>>,
    unwritten: Mutex<Vec<u8>>,
    is_unsynced: AtomicBool,
}

#[derive(Serialize, Deserialize)]
struct Segment {
    file: Version,
    number: u64,
    hash: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Version {
    name: String,
    size: u64,
    modified: (i64, i64),
    changed: (i64, i64),
}

impl Version {
    fn of(name: &str, file: &Metadata) -> Version {
        Version {
            name: name.into(),
            size: file.len(),
            modified: (file.mtime(), file.mtime_nsec()),
            changed: (file.ctime(), file.ctime_nsec()),
        }
    }

    /// The file, if only its change time differs by now. Any other difference shows in the job's description.
    fn open_if_in_doubt(&self) -> io::Result<Option<File>> {
        let path = access::to_read(&self.name)?;
        let now = access::look(&path)?.map(|file| Version::of(&self.name, &file));
        let is_in_doubt = now.is_some_and(|now| now != *self && (now.size, now.modified) == (self.size, self.modified));
        is_in_doubt.then(|| access::open(&path)).transpose()
    }

    fn hash_segment(&self, file: &File, number: u64) -> io::Result<u64> {
        let start = number.saturating_mul(SEGMENT_BYTES);
        let mut bytes = vec![0; self.size.saturating_sub(start).min(SEGMENT_BYTES) as usize];
        file.read_exact_at(&mut bytes, start)?;
        Ok(XxHash3_64::oneshot(&bytes))
    }
}

impl ReadLog {
    /// Notes all reads from now on, for as long as it is kept. It continues the log at `path` if there is one, which
    /// must have been [checked](ReadLog::check).
    pub fn open(path: &Path) -> io::Result<Arc<ReadLog>> {
        let file = OpenOptions::new().append(true).create(true).open(path)?;
        // A crash may have left half a line.
        let unwritten = Mutex::new(if file.metadata()?.len() > 0 { b"\n".into() } else { Vec::new() });
        let log = Arc::new(ReadLog {
            path: path.into(),
            file,
            checked_at: now().into(),
            noted: Mutex::default(),
            unwritten,
            is_unsynced: false.into(),
        });
        let mut logs = OPEN_LOGS.lock().unwrap();
        logs.retain(|log| log.strong_count() > 0);
        logs.push(Arc::downgrade(&log));
        HAS_HAD_A_LOG.store(true, Ordering::SeqCst);
        Ok(log)
    }

    /// Fails if a file no longer has the bytes that the log at `path` has noted. It reads only files that are in doubt.
    pub fn check(path: &Path) -> Result<(), InputError> {
        let unreadable_log = |error| unreadable(&path.to_string_lossy(), &error);
        let log = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            log => BufReader::new(log.map_err(unreadable_log)?),
        };
        let mut last: Option<(Version, Option<File>)> = None;
        for line in log.split(b'\n') {
            // No saved result rests on a line that a crash has torn.
            let Ok(segment) = serde_json::from_slice::<Segment>(&line.map_err(unreadable_log)?) else { continue };
            let unreadable_file = |error| unreadable(&segment.file.name, &error);
            if last.as_ref().is_none_or(|(version, _)| *version != segment.file) {
                last = Some((segment.file.clone(), segment.file.open_if_in_doubt().map_err(unreadable_file)?));
            }
            if let Some((version, Some(file))) = &last
                && version.hash_segment(file, segment.number).map_err(unreadable_file)? != segment.hash
            {
                return Err(changed(&version.name));
            }
        }
        Ok(())
    }

    /// Checks this log, unless that has been done since a file changed.
    pub(super) fn check_since(&self, changed_at: Milliseconds) -> Result<(), InputError> {
        let began_at = now();
        if changed_at >= self.checked_at.load(Ordering::SeqCst) {
            ReadLog::write_all().map_err(|error| unreadable(&self.path.to_string_lossy(), &error))?;
            ReadLog::check(&self.path)?;
            self.checked_at.store(began_at, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Writes what the open logs have noted. Call it before anything is written that may rest on those reads.
    pub fn write_all() -> io::Result<()> {
        for log in open_logs() {
            let mut unwritten = log.unwritten.lock().unwrap();
            if !unwritten.is_empty() {
                log.is_unsynced.store(true, Ordering::SeqCst);
                (&log.file).write_all(&unwritten).inspect_err(|_| unwritten.insert(0, b'\n'))?;
                unwritten.clear();
            }
        }
        Ok(())
    }

    /// Makes what they have written durable. Call it before the same is done for anything that may rest on it.
    pub fn sync_all() -> io::Result<()> {
        for log in open_logs().iter().filter(|log| log.is_unsynced.swap(false, Ordering::SeqCst)) {
            log.file.sync_data().inspect_err(|_| log.is_unsynced.store(true, Ordering::SeqCst))?;
        }
        Ok(())
    }

    fn note(&self, version: &Version, file: &File, ranges: impl Iterator<Item = Range<u64>>) -> io::Result<()> {
        let seed = XxHash3_64::oneshot_with_seed(
            (version.changed.0 ^ version.changed.1 << 32) as u64,
            version.name.as_bytes(),
        );
        let mut new = Vec::new();
        let noted = self.noted.lock().unwrap();
        for number in ranges.flat_map(|range| range.start / SEGMENT_BYTES..range.end.div_ceil(SEGMENT_BYTES)) {
            if new.last() != Some(&number) && !noted.contains(&seed.wrapping_add(number)) {
                new.push(number);
            }
        }
        drop(noted);
        for number in new {
            let segment = Segment { file: version.clone(), number, hash: version.hash_segment(file, number)? };
            let line = serde_json::to_string(&segment)? + "\n";
            let mut unwritten = self.unwritten.lock().unwrap();
            if self.noted.lock().unwrap().insert(seed.wrapping_add(number)) {
                unwritten.extend(line.as_bytes());
            }
        }
        Ok(())
    }
}

pub(super) fn open_logs() -> Vec<Arc<ReadLog>> {
    if !HAS_HAD_A_LOG.load(Ordering::SeqCst) {
        return Vec::new();
    }
    OPEN_LOGS.lock().unwrap().iter().filter_map(Weak::upgrade).collect()
}

/// Tells the open logs that these ranges of a file have been read, in rising order.
pub(super) fn note(
    name: &str,
    (file, opened): (&File, &Metadata),
    ranges: impl Iterator<Item = Range<u64>> + Clone,
) -> io::Result<()> {
    open_logs().iter().try_for_each(|log| log.note(&Version::of(name, opened), file, ranges.clone()))
}
