//! Which of two writers of a plain file began later.
//!
//! Such a writer leaves no marker while it works. But it makes its nameless file before any work, so the time of that
//! file's birth says when it began, by the file system's own clock. The folder notes the last beginning in an extended
//! attribute, and each comes after the one before, so the order does not depend on that clock (a Lamport clock).
//!
//! Not every folder can have an attribute. So a writer also shows its beginning to the others on its machine for as long
//! as it lives, by locking the byte of the folder that has this number.
//!
//! Where a file's birth says something else or is not known, the file carries its writer's beginning in the same
//! attribute. On a file system without attributes it carries it as the time of its last change.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use rustix::fs::{XattrFlags, fgetxattr, fsetxattr, getxattr, lgetxattr, setxattr};
use rustix::io::Errno;

/// A file system's clock moves in steps, and may lag on a busy machine.
const SETBACK_MIN: Duration = Duration::from_secs(1);

/// It holds nanoseconds since 1970.
const ATTRIBUTE: &str = "user.seamline.began";

#[cfg(target_os = "linux")]
const NO_SUCH_ATTRIBUTE: Errno = Errno::NODATA;
#[cfg(not(target_os = "linux"))]
const NO_SUCH_ATTRIBUTE: Errno = Errno::NOATTR;

/// When a writer began, and what was at its output then.
pub(super) struct Claim {
    /// A job that a cluster publishes began when it was submitted.
    pub began: SystemTime,
    /// The birth of the nameless file, by the file system's clock and by one that nobody can set.
    pub born: (SystemTime, Instant),
    found: Option<Identity>,
    /// It shows the beginning to the other writers on this machine.
    pub locked_folder: Option<File>,
}

/// A file's number, which may be used again, and when its writer began.
type Identity = (u64, SystemTime);

fn read_attribute(read: impl FnOnce(&mut [u8]) -> Result<usize, Errno>) -> Result<SystemTime, Errno> {
    let mut value = [0; 8];
    read(&mut value)?;
    Ok(UNIX_EPOCH + Duration::from_nanos(u64::from_le_bytes(value)))
}

fn nanoseconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64
}

fn attribute_for(began: SystemTime) -> [u8; 8] {
    nanoseconds(began).to_le_bytes()
}

/// Locks the first byte from `began` on that lies beyond those of all other writers. Gives it, and what holds the lock.
#[cfg(target_os = "linux")]
fn lock_after_others(folder: &Path, began: SystemTime) -> Option<(SystemTime, File)> {
    use libc::{F_OFD_GETLK, F_OFD_SETLK, F_RDLCK, F_UNLCK, F_WRLCK, SEEK_SET, flock};
    const TO_THE_END: i64 = 0;
    let folder = File::open(folder).ok()?;
    #[allow(unsafe_code, reason = "rustix locks only whole files, and only for a whole process")]
    let ask = |command, kind, l_start, l_len| {
        let mut lock = flock { l_type: kind as _, l_whence: SEEK_SET as _, l_start, l_len, l_pid: 0 };
        // SAFETY: the folder is open, and both commands take a pointer to one `flock`, which they do not keep.
        let outcome = unsafe { libc::fcntl(std::os::fd::AsRawFd::as_raw_fd(&folder), command, &raw mut lock) };
        (outcome == 0).then_some(lock)
    };
    let mut byte = i64::try_from(nanoseconds(began)).ok()?;
    loop {
        let other = ask(F_OFD_GETLK, F_WRLCK, byte, TO_THE_END)?;
        if i32::from(other.l_type) == F_UNLCK || other.l_len != 1 || other.l_start < byte {
            break;
        }
        byte = other.l_start.checked_add(1)?;
    }
    ask(F_OFD_SETLK, F_RDLCK, byte, 1)?;
    Some((UNIX_EPOCH + Duration::from_nanos(byte as u64), folder))
}

#[cfg(not(target_os = "linux"))]
fn lock_after_others(_: &Path, _: SystemTime) -> Option<(SystemTime, File)> {
    None
}

fn beginning_by(file: &Metadata, attribute: Result<SystemTime, Errno>) -> SystemTime {
    let changed = file.modified().expect("Unix tells that");
    match attribute {
        Ok(began) => began,
        Err(NO_SUCH_ATTRIBUTE) => file.created().unwrap_or(changed),
        Err(_) => changed,
    }
}

fn beginning_of_open(file: &File) -> io::Result<SystemTime> {
    Ok(beginning_by(&file.metadata()?, read_attribute(|value| fgetxattr(file, ATTRIBUTE, value))))
}

/// That of whatever has this name. It takes two calls, between which the file may be replaced.
pub(super) fn identity(file: &Path) -> io::Result<Option<Identity>> {
    let attribute = || read_attribute(|value| lgetxattr(file, ATTRIBUTE, value));
    loop {
        let before = attribute();
        let Some(found) = crate::access::look_at_name(file)? else { return Ok(None) };
        if attribute() == before {
            return Ok(Some((found.ino(), beginning_by(&found, before))));
        }
    }
}

/// When the writer of a file began.
pub(super) fn beginning(file: &Path) -> io::Result<Option<SystemTime>> {
    Ok(identity(file)?.map(|(_, began)| began))
}

impl Claim {
    /// The claim of the writer who has just made this file for that output.
    pub fn new(file: &File, output: &Path) -> io::Result<Claim> {
        let began = beginning_of_open(file)?;
        Ok(Claim { began, born: (began, Instant::now()), found: identity(output)?, locked_folder: None })
    }

    /// Puts it after all the claims that were queued in this folder before, whatever the clock said then.
    pub fn queue_in(&mut self, folder: &Path) {
        if let Ok(last) = read_attribute(|value| getxattr(folder, ATTRIBUTE, value)) {
            self.began = self.began.max(last + Duration::from_nanos(1));
        }
        if let Some((began, locked)) = lock_after_others(folder, self.began) {
            self.began = began;
            self.locked_folder = Some(locked);
        }
        // If the folder refuses, the clock decides between machines.
        let _ = setxattr(folder, ATTRIBUTE, &attribute_for(self.began), XattrFlags::empty());
    }

    /// Whether this is the file that was at the output from the start.
    pub fn has_found(&self, file: Identity) -> bool {
        self.found == Some(file)
    }

    /// Makes a complete file tell when its writer began.
    pub fn date(&self, file: &File) -> io::Result<()> {
        if beginning_of_open(file)? == self.began {
            return Ok(());
        }
        let noted = fsetxattr(file, ATTRIBUTE, &attribute_for(self.began), XattrFlags::empty());
        // A file system that refuses both leaves a later time, and the file then stays more often than it must.
        if noted.is_ok() || file.set_modified(self.began).is_ok() {
            file.sync_all()?;
        }
        Ok(())
    }

    /// How far the file system's clock has been set back since the claim. Other writers may have begun that much later
    /// than their files say.
    pub fn setback(&self, make_file: impl FnOnce() -> io::Result<File>) -> io::Result<Duration> {
        let expected = self.born.0 + self.born.1.elapsed();
        let setback = expected.duration_since(beginning_of_open(&make_file()?)?).unwrap_or_default();
        Ok(if setback < SETBACK_MIN { Duration::ZERO } else { setback })
    }

    /// Moves the beginning back with the clock, so that the writers which have begun since then know it as earlier.
    pub fn set_back(&mut self, setback: Duration) {
        self.began -= setback;
    }
}
