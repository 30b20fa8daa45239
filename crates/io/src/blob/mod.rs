//! Bytes at an offset: all that the readers ask of the place where input is kept.

mod cache;
mod contents;
mod maps;
mod reads;
mod unhashed;
mod writes;

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use seamline_model::InputError;

use crate::{access, pulse};
use cache::Runs;
pub use contents::{ContentGuard, Contents};
pub use maps::Witness;
pub use reads::ReadLog;
pub use unhashed::Names;
use writes::Watch;

/// The most that is fetched ahead of its use. Much more might be evicted again before it is read.
const EXPECTED_BYTES_MAX: usize = 64 << 20;

/// A file, or anything else of fixed size that many threads can read at once.
pub trait Blob: Send + Sync {
    /// What to call it in messages.
    fn name(&self) -> &str;

    /// Its length in bytes.
    fn size(&self) -> u64;

    /// Fills `into` from `offset`. The range lies inside the blob.
    fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<(), InputError>;

    /// Fills `into` with runs of `run` bytes, the first from `offset` and each `stride` bytes after the one before.
    fn read_runs(&self, offset: u64, stride: u64, run: usize, into: &mut [u8]) -> Result<(), InputError> {
        (0..).zip(into.chunks_exact_mut(run)).try_for_each(|(i, into)| self.read_at(offset + i * stride, into))
    }

    /// Says that `runs` such runs will be read soon.
    fn expect_runs(&self, _offset: u64, _stride: u64, _run: usize, _runs: usize) {}

    /// When it was last written, in seconds and nanoseconds since 1970. `None` for what cannot change.
    fn modified(&self) -> Option<(i64, i64)> {
        None
    }

    /// When it was last written, linked or given other permissions, unless that is [when it was written](Blob::modified).
    fn change_time(&self) -> Option<(i64, i64)> {
        None
    }

    /// Makes every later write move that time, if that can be done. Call it before the time is taken for a version.
    fn settle(&self) -> Result<Witness, InputError> {
        Ok(Witness::Time)
    }

    /// Fails if anything read so far may differ from what was there when the blob was opened.
    fn check_unchanged(&self) -> Result<(), InputError> {
        Ok(())
    }
}

/// Blobs by name, such as `scores.npy`.
pub trait Files {
    /// Opens one, or gives `None` if there is none of that name.
    fn open(&self, name: &str) -> Result<Option<Arc<dyn Blob>>, InputError>;
}

/// The files of a folder on this machine.
#[derive(Clone, Debug)]
pub struct Directory(PathBuf);

impl Directory {
    /// Names a folder, without looking at it.
    pub fn new(path: impl Into<PathBuf>) -> Directory {
        Directory(path.into())
    }
}

/// The path, without links, of a folder that a user named.
pub fn full_path(folder: &str, fix: &str) -> Result<String, InputError> {
    let invalid = |why: &dyn std::fmt::Display| InputError::Invalid(format!("{folder}: {why}; {fix}"));
    let unfound = |error| access::or_refusal(folder, error, |why| invalid(&why));
    let path = access::to_read(folder).and_then(|path| path.canonicalize()).map_err(unfound)?;
    if !path.metadata().map_err(unfound)?.is_dir() {
        return Err(invalid(&"this is a file, not a folder"));
    }
    path.into_os_string().into_string().map_err(|_| invalid(&"its full path is not UTF-8"))
}

impl Files for Directory {
    fn open(&self, name: &str) -> Result<Option<Arc<dyn Blob>>, InputError> {
        let path = self.0.join(name);
        let name = path.display().to_string();
        let path = access::to_read(path).map_err(|error| unreadable(&name, &error))?;
        // Look before opening: to open a named pipe would wait for ever.
        match path.metadata() {
            Ok(found) if found.is_file() => {}
            Ok(_) => return Err(InputError::Invalid(format!("{name} is not a plain file; put one in its place"))),
            Err(error) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => return Ok(None),
            Err(error) => return Err(unreadable(&name, &error)),
        }
        let file = access::open(&path).map_err(|error| unreadable(&name, &error))?;
        let watch = Watch::new(&file);
        let opened = file.metadata().map_err(|error| unreadable(&name, &error))?;
        contents::note_opening(&name, &file, &opened).map_err(|error| unreadable(&name, &error))?;
        cache::forbid_readahead(&file);
        Ok(Some(Arc::new(OpenFile { name, path, file: file.into(), opened, watch, is_cold: false.into() })))
    }
}

struct OpenFile {
    name: String,
    path: PathBuf,
    file: Arc<File>,
    opened: Metadata,
    /// `None` where the system has none to give.
    watch: Option<Watch>,
    /// Whether a read has had to wait for the disk. Until then, hints would only cost time.
    is_cold: AtomicBool,
}

impl OpenFile {
    /// A read may have failed because the file has changed.
    fn explain(&self, outcome: io::Result<()>) -> Result<(), InputError> {
        outcome.or_else(|error| {
            self.check_unchanged()?;
            Err(unreadable(&self.name, &error))
        })
    }
}

impl Blob for OpenFile {
    fn name(&self) -> &str {
        &self.name
    }

    fn size(&self) -> u64 {
        self.opened.len()
    }

    fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<(), InputError> {
        pulse::beat();
        self.explain(self.file.read_exact_at(into, offset))?;
        let range = std::iter::once(offset..offset + into.len() as u64);
        self.explain(reads::note(&self.name, (&self.file, &self.opened), range))
    }

    /// Takes runs from the page cache while it has them. At the first miss it asks the disk for all the rest at once,
    /// so that a cold patch waits for one batch of requests and not for each row in turn.
    fn read_runs(&self, offset: u64, stride: u64, run: usize, into: &mut [u8]) -> Result<(), InputError> {
        let start = |i: usize| offset + i as u64 * stride;
        let runs = into.len() / run;
        let mut chunks = into.chunks_exact_mut(run).enumerate();
        let hits = chunks.position(|(i, into)| !cache::read(&self.file, start(i), into)).unwrap_or(runs);
        if hits < runs {
            self.is_cold.store(true, Ordering::Relaxed);
            Runs { file: self.file.clone(), offset: start(hits), stride, run, runs: runs - hits }.request();
        }
        into.chunks_exact_mut(run).enumerate().skip(hits).try_for_each(|(i, into)| self.read_at(start(i), into))?;
        let cached = (0..hits).map(|i| start(i)..start(i) + run as u64);
        self.explain(reads::note(&self.name, (&self.file, &self.opened), cached))
    }

    fn expect_runs(&self, offset: u64, stride: u64, run: usize, runs: usize) {
        if self.is_cold.load(Ordering::Relaxed) && !crate::ahead::is_foreseeing() {
            let runs = runs.min(EXPECTED_BYTES_MAX / run);
            Runs { file: self.file.clone(), offset, stride, run, runs }.request_soon();
        }
    }

    fn modified(&self) -> Option<(i64, i64)> {
        Some((self.opened.mtime(), self.opened.mtime_nsec()))
    }

    fn change_time(&self) -> Option<(i64, i64)> {
        Some((self.opened.ctime(), self.opened.ctime_nsec())).filter(|&time| Some(time) != self.modified())
    }

    fn settle(&self) -> Result<Witness, InputError> {
        maps::settle(&self.file).map_err(|error| unreadable(&self.name, &error))
    }

    /// The change time moves at every write, replacement and removal, and unlike the other times it cannot be set back.
    /// But `chmod`, `chown` and `ln` move it too, so it only says when to look closer.
    fn check_unchanged(&self) -> Result<(), InputError> {
        let content = |file: &Metadata| (file.dev(), file.ino(), file.len(), file.mtime(), file.mtime_nsec());
        let change_time = |file: &Metadata| (file.ctime(), file.ctime_nsec());
        let attributes = |file: &Metadata| (file.mode(), file.uid(), file.gid(), file.nlink());
        let now = self.file.metadata().map_err(|error| unreadable(&self.name, &error))?;
        if content(&now) == content(&self.opened) && change_time(&now) == change_time(&self.opened) {
            return Ok(());
        }
        let is_still_there = self.path.metadata().is_ok_and(|named| content(&named) == content(&self.opened));
        let was_written = match &self.watch {
            Some(watch) => watch.saw_a_write(),
            // Nothing else would explain the change time.
            None => attributes(&now) == attributes(&self.opened),
        };
        if is_still_there && !was_written { Ok(()) } else { Err(changed(&self.name)) }
    }
}

/// Allows this process as many open files as the system will. The usual 1,024 are too few for a leader's sockets,
/// or for the chunks around a hub.
pub fn allow_many_files() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Since 1970. Unlike nanoseconds, they survive any reader of JSON.
type Milliseconds = i64;

fn milliseconds(seconds: i64, nanoseconds: i64) -> Milliseconds {
    seconds.saturating_mul(1000).saturating_add(nanoseconds / 1_000_000)
}

fn now() -> Milliseconds {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as Milliseconds)
}

fn unreadable(name: &str, error: &io::Error) -> InputError {
    InputError::Unreadable(format!("{name} cannot be read: {error}; check the path and its permissions"))
}

/// The error for an input that is no longer what the job began on.
pub fn changed(name: &str) -> InputError {
    InputError::Changed(format!("{name} has changed since the job began; start a new job, and leave its input alone"))
}
