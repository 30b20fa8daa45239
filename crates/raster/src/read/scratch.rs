//! Decoded blocks that are too long for the [cache](crate::cache), kept in nameless temporary files.
//!
//! A compressed strip may be 40 tiles wide, and a picture is all one block. Such a block is decoded once, and from then on
//! read like a `.npy` file. The system keeps as much of it in memory as there is room for, and takes that back when it must.
//! Scores of floats that the cache has no room for come here too, since to read them back is far cheaper than to decode them.
//!
//! There is one scratch space to a process, for as long as any raster is open. It is a queue of segments: blocks are
//! appended to the newest, and the oldest is dropped when the space is full. Nothing here can change what is read.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock, Weak};

use seamline_io::Size;
use seamline_model::{InputError, Rect};

use crate::cache::{self, Owner};

/// The most that is kept unless `SEAMLINE_SCRATCH` gives a size, and then no more than a quarter of what is free.
const BYTES_MAX: u64 = 16 << 30;
const SEGMENTS: u64 = 16;

/// The least room that callers ask for, which bounds how many blocks there are to keep track of.
pub(super) const ROOM_BYTES_MIN: usize = 256 << 10;

/// An opened raster, a file or a mask of it, and a block of that.
type Key = (u64, u64, u64);
type Slot = Arc<OnceLock<Result<ScratchBlock, InputError>>>;

/// One file's part of the scratch space, and of the cache.
#[derive(Clone)]
pub(crate) struct BlockStore {
    scratch: Arc<Mutex<Scratch>>,
    raster: u64,
    owner: Arc<Owner>,
    part: u64,
}

/// A block, which stays readable while this is held.
#[derive(Clone)]
pub(crate) struct ScratchBlock {
    file: Arc<File>,
    offset: u64,
}

struct Scratch {
    bytes_max: u64,
    slots: HashMap<Key, Slot>,
    segments: VecDeque<Segment>,
}

struct Segment {
    file: Arc<File>,
    /// The process that made it. Only that one appends: a forked worker would choose the same offsets.
    process: u32,
    bytes: u64,
    keys: Vec<Key>,
}

impl BlockStore {
    pub fn new() -> BlockStore {
        /// By process, since a forked worker inherits this, and its parent's files with it.
        static SHARED: Mutex<BTreeMap<u32, Weak<Mutex<Scratch>>>> = Mutex::new(BTreeMap::new());
        static RASTERS: AtomicU64 = AtomicU64::new(0);
        let mut spaces = SHARED.lock().unwrap();
        let shared = spaces.entry(std::process::id()).or_default();
        let scratch = shared.upgrade().unwrap_or_else(|| Arc::new(Mutex::new(Scratch::new())));
        *shared = Arc::downgrade(&scratch);
        BlockStore { scratch, raster: RASTERS.fetch_add(1, Ordering::Relaxed), owner: Owner::new().into(), part: 0 }
    }

    /// That of one file of a mosaic.
    pub fn file(&self, index: usize) -> BlockStore {
        BlockStore { part: 2 * index as u64, ..self.clone() }
    }

    /// That of this file's mask.
    pub fn mask(&self) -> BlockStore {
        BlockStore { part: self.part + 1, ..self.clone() }
    }

    /// The name of one of this file's blocks in the cache.
    pub fn key(&self, block: Rect) -> cache::Key {
        self.owner.key(2 * self.part, block)
    }

    /// The name of the same block before it is decoded.
    pub fn packed_key(&self, block: Rect) -> cache::Key {
        self.owner.key(2 * self.part + 1, block)
    }

    /// Keeps a rectangle's bytes, unless the scratch space is too small to hold many such, or cannot be written.
    pub fn spill(&self, rect: Rect, bytes: &[u8]) {
        let bytes_max = self.scratch.lock().unwrap().bytes_max;
        if bytes.len() as u64 <= bytes_max / 4 {
            let _ = self.keep(self.spill_key(rect), bytes.len().max(ROOM_BYTES_MIN), |kept| kept.write_at(0, bytes));
        }
    }

    /// What [`BlockStore::spill`] kept, if it is still there.
    pub fn spilled(&self, rect: Rect) -> Option<ScratchBlock> {
        let slot = self.scratch.lock().unwrap().slots.get(&self.spill_key(rect))?.clone();
        slot.get()?.clone().ok()
    }

    fn spill_key(&self, Rect { top, left, height, width }: Rect) -> Key {
        (self.raster, top << 32 | left, (height as u64) << 32 | width as u64)
    }

    /// Finds a block of so many bytes, or has `decode` write it. Other threads that want it meanwhile wait, rather than
    /// do the same work.
    pub fn block(
        &self,
        block: u64,
        bytes: usize,
        decode: impl FnOnce(&ScratchBlock) -> Result<(), InputError>,
    ) -> Result<ScratchBlock, InputError> {
        self.keep((self.raster, self.part, block), bytes, decode)
    }

    fn keep(
        &self,
        key: Key,
        bytes: usize,
        decode: impl FnOnce(&ScratchBlock) -> Result<(), InputError>,
    ) -> Result<ScratchBlock, InputError> {
        let slot = self.scratch.lock().unwrap().slots.entry(key).or_default().clone();
        let kept = slot.get_or_init(|| {
            let kept = self.scratch.lock().unwrap().reserve(key, bytes as u64).map_err(no_room)?;
            decode(&kept).map(|()| kept)
        });
        kept.clone().inspect_err(|_| drop(self.scratch.lock().unwrap().slots.remove(&key)))
    }
}

impl ScratchBlock {
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<(), InputError> {
        self.file.write_all_at(bytes, self.offset + offset).map_err(no_room)
    }

    pub fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<(), InputError> {
        self.file.read_exact_at(into, self.offset + offset).map_err(no_room)
    }
}

impl Scratch {
    fn new() -> Scratch {
        // Unset by default, since too little room is a cliff: strips that took 6.8 core-seconds were stopped after 193
        // with 256 MiB. What more room gains was not measured. Lower it if TMPDIR is scarce, and raise it for very wide
        // strips. See journal/reading-rasters.md and journal/decoding-each-block-once.md.
        let chosen = std::env::var("SEAMLINE_SCRATCH").ok().and_then(|size| size.parse::<Size>().ok());
        let free =
            rustix::fs::statvfs(std::env::temp_dir()).map_or(0, |disk| disk.f_bavail.saturating_mul(disk.f_frsize));
        let bytes_max = chosen.map_or(BYTES_MAX.min(free / 4), |size| size.0);
        Scratch { bytes_max, slots: HashMap::new(), segments: VecDeque::new() }
    }

    fn reserve(&mut self, key: Key, bytes: u64) -> io::Result<ScratchBlock> {
        let mut total = bytes + self.segments.iter().map(|segment| segment.bytes).sum::<u64>();
        while total > self.bytes_max
            && let Some(oldest) = self.segments.pop_front()
        {
            total -= oldest.bytes;
            oldest.keys.iter().for_each(|key| drop(self.slots.remove(key)));
        }
        let process = std::process::id();
        if self
            .segments
            .back()
            .is_none_or(|newest| newest.process != process || newest.bytes >= self.bytes_max / SEGMENTS)
        {
            self.segments.push_back(Segment {
                file: tempfile::tempfile()?.into(),
                process,
                bytes: 0,
                keys: Vec::new(),
            });
        }
        let newest = self.segments.back_mut().expect("there is one now");
        newest.keys.push(key);
        newest.bytes += bytes;
        Ok(ScratchBlock { file: newest.file.clone(), offset: newest.bytes - bytes })
    }
}

fn no_room(error: io::Error) -> InputError {
    let fix = "set TMPDIR to a folder with room, or SEAMLINE_SCRATCH to a smaller size";
    InputError::Unreadable(format!(
        "decoded blocks cannot be kept in {}: {error}; {fix}",
        std::env::temp_dir().display()
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_decoded_again_only_when_it_has_been_pushed_out() {
        let scratch = Arc::new(Mutex::new(Scratch { bytes_max: 3200, ..Scratch::new() }));
        let (block_store, mut decoded) =
            (BlockStore { scratch, raster: 0, owner: Owner::new().into(), part: 0 }, Vec::new());
        let first = block_store.block(0, 100, |kept| kept.write_at(0, &[0; 100])).unwrap();
        for block in (1..40).chain([39, 10, 1]) {
            let decode = |kept: &ScratchBlock| kept.write_at(0, &[block as u8; 100]).inspect(|_| decoded.push(block));
            let kept = block_store.block(block, 100, decode).unwrap();
            let mut byte = [0];
            kept.read_at(99, &mut byte).unwrap();
            assert_eq!(byte, [block as u8]);
            assert!(block_store.scratch.lock().unwrap().slots.len() <= 32);
        }
        assert_eq!(decoded, (1..40).chain([1]).collect::<Vec<_>>());
        first.read_at(0, &mut [0; 100]).unwrap();
    }
}
