//! Makes writes through a memory map show.
//!
//! Linux moves a file's times only when a clean page of a map is written. A page stays dirty for about half a minute, and
//! further writes to it move nothing. A file system that lives in memory never has a clean page, and need move nothing at all.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use rustix::io::Errno;

/// No page stays dirty for so many seconds.
const DIRTY_SECONDS_MAX: i64 = 3600;
/// The numbers of tmpfs, ramfs and hugetlbfs.
const IN_MEMORY: [u32; 3] = [0x0102_1994, 0x8584_58f6, 0x9584_58f6];

/// What will show that a file has been written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Witness {
    /// Its modification time.
    Time,
    /// Nothing but its bytes.
    Content,
}

/// Writes a file's dirty pages back, so that the next write to any of them moves its time.
pub(super) fn settle(file: &File) -> io::Result<Witness> {
    if IN_MEMORY.contains(&(rustix::fs::fstatfs(file)?.f_type as u32)) {
        return Ok(Witness::Content);
    }
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
    if now.saturating_sub(file.metadata()?.ctime()) < DIRTY_SECONDS_MAX {
        match rustix::fs::fdatasync(file) {
            // These say that the file system has nothing to write for a reader.
            Ok(()) | Err(Errno::INVAL | Errno::ROFS | Errno::NOSYS | Errno::NOTSUP) => {}
            Err(Errno::BADF | Errno::ACCESS | Errno::PERM) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(Witness::Time)
}
