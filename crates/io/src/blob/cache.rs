//! Hints to the page cache. None of them can change what is read, so their errors are ignored.

use std::fs::File;
use std::sync::Arc;

pub use system::{forbid_readahead, read};

/// Parts of a file that the page cache should fetch.
pub struct Runs {
    pub file: Arc<File>,
    pub offset: u64,
    pub stride: u64,
    pub run: usize,
    pub runs: usize,
}

impl Runs {
    /// Returns once the disk has taken the last run, which for a whole tile is when it has read nearly all.
    pub fn request(self) {
        (0..self.runs as u64).for_each(|i| system::request(&self.file, self.offset + i * self.stride, self.run));
    }

    /// Leaves that wait to another thread, so that reading overlaps with solving even on one core.
    pub fn request_soon(self) {
        crate::ahead::soon(|| self.request());
    }
}

#[cfg(target_os = "linux")]
mod system {
    use std::fs::File;
    use std::io::IoSliceMut;
    use std::num::NonZero;

    use rustix::fs::{Advice, fadvise};
    use rustix::io::{ReadWriteFlags, preadv2};

    /// What follows a row of a patch in the file belongs to other tiles, often on other machines.
    pub fn forbid_readahead(file: &File) {
        let _ = fadvise(file, 0, None, Advice::Random);
    }

    /// Fills `into` if that needs no wait for the disk.
    pub fn read(file: &File, offset: u64, into: &mut [u8]) -> bool {
        let wanted = into.len();
        preadv2(file, &mut [IoSliceMut::new(into)], offset, ReadWriteFlags::NOWAIT) == Ok(wanted)
    }

    pub fn request(file: &File, offset: u64, bytes: usize) {
        let _ = fadvise(file, offset, NonZero::new(bytes as u64), Advice::WillNeed);
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::fs::File;

    pub fn forbid_readahead(_: &File) {}

    pub fn read(_: &File, _: u64, _: &mut [u8]) -> bool {
        false
    }

    pub fn request(_: &File, _: u64, _: usize) {}
}
