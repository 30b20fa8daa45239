//! The pieces of an uploaded model, as a node reads them.
//!
//! They wait in the process's one [cache](seamline_raster::cache), so any number of jobs keep no more of them than
//! admission has counted for the threads that are reading.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use seamline_model::InputError;
use seamline_raster::cache::{self, Owner};

use super::{BLOB_BYTES_MAX, Blobs};

/// How many pieces a node keeps for each thread that reads: those of one tile of the usual size.
const CACHED_PER_READER: u64 = 4;

pub(super) struct Shelf {
    /// The model's name.
    pub name: String,
    pieces: Vec<Vec<String>>,
    blobs: Arc<dyn Blobs>,
    cached: Owner,
    cells: Owner,
}

/// The memory that a thread takes to read pieces of this size.
pub(super) fn reading_bytes(piece_bytes: u64) -> u64 {
    CACHED_PER_READER * (piece_bytes + cache::ENTRY_OVERHEAD_BYTES)
}

impl Shelf {
    pub fn new(name: String, pieces: Vec<Vec<String>>, blobs: Arc<dyn Blobs>) -> Shelf {
        Shelf { name, pieces, blobs, cached: Owner::new(), cells: Owner::new() }
    }

    /// One that has only some of its pieces.
    pub fn part(&self, pieces: Range<usize>) -> Option<Shelf> {
        Some(Shelf::new(self.name.clone(), self.pieces.get(pieces)?.to_vec(), self.blobs.clone()))
    }

    pub fn pieces(&self) -> usize {
        self.pieces.len()
    }

    /// A piece that must have so many bytes.
    pub fn block(&self, piece: u32, bytes: usize) -> Result<Arc<Bytes>, InputError> {
        self.cached(piece, bytes as u64, || {
            let content = Some(self.fetch(piece, bytes as u64)?).filter(|content| content.len() == bytes);
            content.ok_or_else(|| self.invalid("a block has the wrong size"))
        })
    }

    /// A piece in the form that `read` gives it, in which it takes at most so many bytes.
    pub fn cached<T: Send + Sync + 'static>(
        &self,
        piece: u32,
        bytes: u64,
        read: impl FnOnce() -> Result<T, InputError>,
    ) -> Result<Arc<T>, InputError> {
        self.cached.get_or_read(piece.into(), bytes, read)
    }

    /// A part of a piece in the form that `read` gives it, with the memory that it takes.
    pub fn cached_cell<T: Send + Sync + 'static>(
        &self,
        number: u64,
        read: impl FnOnce() -> Result<(T, u64), InputError>,
    ) -> Result<Arc<T>, InputError> {
        self.cells.get_or_read_sized(number, read)
    }

    /// Some bytes of a piece, for which only the blobs that hold them are fetched.
    pub fn read(&self, piece: u32, range: Range<u64>) -> Result<Bytes, InputError> {
        let (size, mut parts) = (BLOB_BYTES_MAX as u64, Vec::new());
        for number in range.start / size..range.end.div_ceil(size) {
            let too_short = || self.invalid("a piece is shorter than it says");
            let name = self.pieces[piece as usize].get(number as usize).ok_or_else(too_short)?;
            let blob = self.cached.get_or_read_sized(number << u32::BITS | u64::from(piece), || {
                self.blobs.get(name).map(|blob| (blob.clone(), blob.len() as u64)).map_err(|why| self.unreadable(why))
            })?;
            let [start, end] = [range.start, range.end].map(|at| at.saturating_sub(number * size).min(size) as usize);
            parts.push((end <= blob.len()).then(|| blob.slice(start..end)).ok_or_else(too_short)?);
        }
        Ok(joined(&parts))
    }

    /// Joins a piece's blobs. A description can name any number of them, so this stops beyond `bytes_max`.
    pub fn fetch(&self, piece: u32, bytes_max: u64) -> Result<Bytes, InputError> {
        let unreadable = |why| self.unreadable(why);
        let too_large = || self.invalid("a piece is larger than its description says");
        let names = &self.pieces[piece as usize];
        if names.len() as u64 > bytes_max.div_ceil(BLOB_BYTES_MAX as u64) {
            return Err(too_large());
        }
        let blobs = names.iter().map(|name| self.blobs.get(name)).collect::<Result<Vec<_>, _>>().map_err(unreadable)?;
        if blobs.iter().map(|blob| blob.len() as u64).sum::<u64>() > bytes_max {
            return Err(too_large());
        }
        Ok(joined(&blobs))
    }

    fn unreadable(&self, why: String) -> InputError {
        InputError::Unreadable(format!("{}, as uploaded, cannot be read: {why}", self.name))
    }

    pub fn invalid(&self, why: &str) -> InputError {
        InputError::Invalid(format!("{}, as uploaded: {why}; upload it again", self.name))
    }
}

fn joined(parts: &[Bytes]) -> Bytes {
    match parts {
        [only] => only.clone(),
        several => several.concat().into(),
    }
}
