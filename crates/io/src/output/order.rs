//! Which of two writers of a plain file began later.
//!
//! Such a writer leaves no marker while it works. But it makes its nameless file before any work, so the time of that
//! file's birth says when it began, by the file system's own clock. Where the birth says something else or is not known,
//! the file carries that moment as the time of its last change.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant, SystemTime};

/// A file system's clock moves in steps, and may lag on a busy machine.
const SETBACK_MIN: Duration = Duration::from_secs(1);

/// When a writer began, and what was at its output then.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    /// A job that a cluster publishes began when it was submitted.
    pub began: SystemTime,
    /// The birth of the nameless file, by the file system's clock and by one that nobody can set.
    pub born: (SystemTime, Instant),
    found: Option<Identity>,
}

/// A file's number, which may be used again, and when its writer began.
type Identity = (u64, SystemTime);

/// When the writer of a file began.
pub(super) fn beginning(file: &Metadata) -> SystemTime {
    let changed = file.modified().expect("Unix tells that");
    file.created().map_or(changed, |born| born.min(changed))
}

impl Claim {
    /// The claim of the writer who has just made this file, and has `found` another at its output.
    pub fn new(file: &File, found: Option<Metadata>) -> io::Result<Claim> {
        let began = beginning(&file.metadata()?);
        Ok(Claim { began, born: (began, Instant::now()), found: found.map(|it| (it.ino(), beginning(&it))) })
    }

    /// Whether this is the file that was at the output from the start.
    pub fn has_found(&self, file: &Metadata) -> bool {
        self.found == Some((file.ino(), beginning(file)))
    }

    /// Makes a complete file tell when its writer began.
    pub fn date(&self, file: &File) -> io::Result<()> {
        // A file system that refuses leaves a later time, and the file then stays more often than it must.
        if beginning(&file.metadata()?) != self.began && file.set_modified(self.began).is_ok() {
            file.sync_all()?;
        }
        Ok(())
    }

    /// How far the file system's clock has been set back since the claim. Other writers may have begun that much later
    /// than their files say.
    pub fn setback(&self, make_file: impl FnOnce() -> io::Result<File>) -> io::Result<Duration> {
        let expected = self.born.0 + self.born.1.elapsed();
        let setback = expected.duration_since(beginning(&make_file()?.metadata()?)).unwrap_or_default();
        Ok(if setback < SETBACK_MIN { Duration::ZERO } else { setback })
    }

    /// Moves the beginning back with the clock, so that the writers which have begun since then know it as earlier.
    pub fn set_back(&mut self, setback: Duration) {
        self.began -= setback;
    }
}
