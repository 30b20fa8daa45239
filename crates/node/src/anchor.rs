//! Tells whether a path still leads to the data folder that this process has opened.
//!
//! A node reaches its files by their paths. If its folder is moved or deleted and another is made in its place, those
//! paths lead to another node's files.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::sync::oneshot;

/// The file in a data folder that its user keeps locked.
pub(crate) const LOCK_FILE: &str = "lock";

const LOOK_EVERY: Duration = Duration::from_millis(200);

/// A data folder, and its lock file.
#[derive(Debug)]
pub(crate) struct Anchor {
    path: PathBuf,
    folder: Held,
    lock: Option<Held>,
}

/// A file that is kept open, so that no other can get its inode's number.
#[derive(Debug)]
struct Held {
    id: (u64, u64),
    _file: File,
}

enum Found {
    Ours,
    /// A folder that no node has used, such as the bare mount point of a volume that is away.
    Unused,
    Taken,
}

impl Held {
    fn open(path: &Path) -> io::Result<Held> {
        let file = File::open(path)?;
        Ok(Held { id: id_of(&file.metadata()?), _file: file })
    }
}

fn id_of(file: &fs::Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

impl Anchor {
    pub fn new(data: &Path) -> io::Result<Anchor> {
        let lock = match Held::open(&data.join(LOCK_FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            lock => Some(lock?),
        };
        Ok(Anchor { path: std::path::absolute(data)?, folder: Held::open(data)?, lock })
    }

    /// Fails unless the path leads to the same folder, and no other process has taken that.
    pub fn check(&self) -> io::Result<()> {
        match self.look() {
            Ok(Found::Ours) => Ok(()),
            Ok(Found::Unused | Found::Taken) => Err(self.replaced()),
            // To a caller, `NotFound` would mean that one file is missing.
            Err(error) => Err(io::Error::other(error)),
        }
    }

    /// Gives the reason once another node's folder is at the path. It looks from a thread, since a disk may hang.
    pub fn watch(self) -> io::Result<oneshot::Receiver<io::Error>> {
        let (found, reason) = oneshot::channel();
        std::thread::Builder::new().name("anchor".into()).spawn(move || {
            while !found.is_closed() && !matches!(self.look(), Ok(Found::Taken)) {
                std::thread::sleep(LOOK_EVERY);
            }
            let _ = found.send(self.replaced());
        })?;
        Ok(reason)
    }

    fn look(&self) -> io::Result<Found> {
        if let Some(lock) = &self.lock {
            match fs::metadata(self.path.join(LOCK_FILE)) {
                Ok(there) => return Ok(if id_of(&there) == lock.id { Found::Ours } else { Found::Taken }),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        Ok(if id_of(&fs::metadata(&self.path)?) == self.folder.id { Found::Ours } else { Found::Unused })
    }

    fn replaced(&self) -> io::Error {
        io::Error::other(format!(
            "{} is no longer the folder that this process has opened: that was moved or deleted, and another is in its place",
            self.path.display()
        ))
    }
}
