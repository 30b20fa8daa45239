//! Keeps the corners of unfinished patches on a disk. A country has gigabytes of them along the pieces that are yet to come.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustix::fs::{FallocateFlags, fallocate};

use crate::corners::Corner;

/// A file without a name, to which corners are added.
pub(crate) struct Spill {
    file: File,
    end: AtomicU64,
}

/// Some corners in that file.
pub(crate) struct Spilled {
    offset: u64,
    count: usize,
}

impl Spill {
    pub fn new(folder: &std::path::Path) -> io::Result<Spill> {
        Ok(Spill { file: tempfile::tempfile_in(folder)?, end: AtomicU64::new(0) })
    }

    pub fn put(&self, corners: &[Corner]) -> io::Result<Spilled> {
        let offset = self.end.fetch_add(size_of_val(corners) as u64, Relaxed);
        self.file.write_all_at(bytemuck::cast_slice(corners), offset)?;
        Ok(Spilled { offset, count: corners.len() })
    }

    /// Moves them to the end of `corners`.
    pub fn take(&self, Spilled { offset, count }: Spilled, corners: &mut Vec<Corner>) -> io::Result<()> {
        let start = corners.len();
        corners.resize(start + count, Corner::default());
        let bytes: &mut [u8] = bytemuck::cast_slice_mut(&mut corners[start..]);
        self.file.read_exact_at(bytes, offset)?;
        // A file system that cannot free their room now does so when the file is closed.
        let _ =
            fallocate(&self.file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, bytes.len() as u64);
        Ok(())
    }
}
