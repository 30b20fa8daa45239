//! Decoded blocks that are too long for the [cache](crate::cache), kept in nameless temporary files.
//!
//! A compressed strip may be 40 tiles wide, and a picture is all one block. Such a block is decoded once, and from then on
//! read like a `.npy` file. The system keeps as much of it in memory as there is room for, and takes that back when it must.
//! Some of what the cache has no room for comes here too, if it is sure to be wanted and dear to get again.
//!
//! There is one scratch space to a process, for as long as any raster is open. It is a queue of segments: blocks are
//! appended to the newest, and the oldest is dropped when the space is full. Long blocks
//! have [segments of their own](Term), or they would flush out all else. Each page has a checksum, and a
//! block with a bad one is made again, so nothing here can change what is read.
//!
//! Nor can it fail a job. Its [limit](Limit) is found anew all the time, from what the node can spare and what is free
//! just then, so it shrinks as anybody else fills the disk. A reader that is refused room does without.

use std::collections::{HashMap, HashSet, VecDeque};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use seamline_io::PerProcess;
use seamline_io::{Size, spare_disk};
use seamline_model::{InputError, Rect};
use twox_hash::XxHash3_64;

use super::planner::{self, Packed};
use crate::cache::{self, Owner};

/// The most that is kept unless `SEAMLINE_SCRATCH` gives a size.
const BYTES_MAX: u64 = 16 << 30;
/// A process holds one byte for so many that are free, so no number of processes can fill a disk.
const FREE_PER_BYTE: u64 = 8;
/// So much of a disk, or an eighth of a small one, does not count as free.
const UNTOUCHED_BYTES: u64 = 1 << 30;
/// So often it gives back what is beyond its limit, even while nothing is read.
const LOOK_EVERY: Duration = Duration::from_millis(100);
const SEGMENTS: u64 = 16;
const LONG_TERM_PART: u64 = 3;
/// A block is *huge* if the space holds fewer than so many like it.
const HUGE_BLOCKS: u64 = 8;

/// The least room that a block takes, which bounds how many blocks there are to keep track of.
const ROOM_BYTES_MIN: usize = 256 << 10;

/// A page has a checksum, and then so many bytes of its block. The last one may have fewer.
const PAGE_BYTES: usize = 2048;
const IN_PAGE: usize = PAGE_BYTES - size_of::<u64>();
/// So many pages are written or read at a time.
const PAGES_AT_ONCE: usize = 128;

/// An opened raster, a file or a mask of it, and a block of that.
type Key = (u64, u64, u64);
type Slot = Arc<OnceLock<Result<Option<ScratchBlock>, InputError>>>;

/// One file's part of the scratch space, and of the cache.
#[derive(Clone)]
pub(crate) struct BlockStore {
    scratch: Arc<Mutex<Scratch>>,
    raster: u64,
    /// The planner's own copies have none, or they would keep the raster open.
    _open: Option<Arc<Number>>,
    owner: Arc<Owner>,
    room_at_first: Arc<OnceLock<u64>>,
    part: u64,
    /// `None` if the file is the whole raster.
    placement: Option<Placement>,
}

/// Where a file lies in a mosaic.
#[derive(Clone, Copy)]
pub(super) struct Placement {
    /// The pixels of the file that are shown, and where their corner is in the mosaic.
    pub window: Rect,
    pub corner: [u64; 2],
    /// The files that are stacked there.
    pub layers: u64,
}

/// That of an opened raster, whose fetched blocks go when it does.
struct Number(u64);

impl Drop for Number {
    fn drop(&mut self) {
        planner::forget(self.0);
    }
}

/// A block, which stays readable while this is held.
#[derive(Clone)]
pub(crate) struct ScratchBlock {
    file: Arc<File>,
    offset: u64,
    bytes: usize,
}

/// Writes a block from its first byte to its last.
pub(crate) struct Writer<'a> {
    block: &'a ScratchBlock,
    written_pages: usize,
    waiting: Vec<u8>,
    has_failed: bool,
}

/// How much may be kept.
#[derive(Clone, Copy)]
struct Limit {
    bytes_max: u64,
    free_bytes: fn() -> u64,
}

struct Scratch {
    limit: Limit,
    /// The sum of its segments.
    bytes: Arc<AtomicU64>,
    /// The thread that holds it to its limit ends when this is dropped.
    watcher: Option<mpsc::Sender<()>>,
    room_bytes_min: usize,
    slots: HashMap<Key, Slot>,
    segments: VecDeque<Segment>,
    /// The huge blocks that were let in when they last asked.
    huge: HashSet<Key>,
}

/// For how long a block will probably be wanted.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Term {
    /// A long block, until its tiles have run.
    Short,
    /// What is kept for a later round. It goes last while it takes no more than a [part](LONG_TERM_PART) of the space.
    Long,
}

struct Segment {
    file: Arc<File>,
    term: Term,
    /// The process that made it. Only that one appends: a forked worker would choose the same offsets.
    process: u32,
    bytes: u64,
    keys: Vec<Key>,
}

impl BlockStore {
    pub fn new() -> BlockStore {
        static SHARED: PerProcess<Weak<Mutex<Scratch>>> = PerProcess::new(Weak::new);
        static RASTERS: AtomicU64 = AtomicU64::new(0);
        let mut shared = SHARED.lock().unwrap();
        let scratch = shared.upgrade().unwrap_or_else(|| Arc::new(Mutex::new(Scratch::new())));
        *shared = Arc::downgrade(&scratch);
        let raster = RASTERS.fetch_add(1, Ordering::Relaxed);
        let _open = Some(Number(raster).into());
        let (owner, room_at_first) = (Owner::new().into(), Arc::default());
        BlockStore { scratch, raster, _open, owner, room_at_first, part: 0, placement: None }
    }

    /// This file's part of the limit as it was when its raster first asked. Blocks are cut by it, so it never changes.
    pub(super) fn room_at_first(&self) -> u64 {
        self.room_at_first.get_or_init(|| limit_of(&self.scratch)) / self.layers()
    }

    /// That of one file of a mosaic.
    pub fn file(&self, index: usize) -> BlockStore {
        BlockStore { part: 2 * index as u64, ..self.clone() }
    }

    /// The same for a file that is to be read ahead.
    pub(super) fn placed(self, placement: Placement) -> BlockStore {
        BlockStore { placement: Some(placement), ..self }
    }

    /// A copy that does not keep the raster open.
    pub(super) fn detached(&self) -> BlockStore {
        BlockStore { _open: None, ..self.clone() }
    }

    /// The pixels of the raster that show some of this file's.
    pub(super) fn in_raster(&self, rect: Rect) -> Option<Rect> {
        let Some(Placement { window, corner: [top, left], .. }) = self.placement else { return Some(rect) };
        let shown = window.intersection(rect)?;
        Some(Rect { top: top + shown.top - window.top, left: left + shown.left - window.left, ..shown })
    }

    pub(super) fn layers(&self) -> u64 {
        self.placement.map_or(1, |placement| placement.layers)
    }

    /// Adds some pixels of the raster to the intent that this thread is making.
    pub(super) fn foresee(&self, rect: Rect) {
        planner::foresee(self.raster, rect);
    }

    /// That of this file's mask.
    pub fn mask(&self) -> BlockStore {
        BlockStore { part: self.part + 1, ..self.clone() }
    }

    /// The name of one of this file's blocks in the cache.
    pub fn key(&self, block: Rect) -> cache::Key {
        self.owner.key(self.part, block)
    }

    /// That of its outermost pixels.
    pub(super) fn frame_key(&self, block: Rect) -> cache::Key {
        self.owner.key(self.part | 1 << 62, block)
    }

    /// That of its [copy](super::copies).
    pub(super) fn copy_key(&self, block: Rect) -> cache::Key {
        self.owner.key(self.part | 1 << 63, block)
    }

    pub(super) fn forget_decoded(&self) {
        self.owner.clear();
    }

    /// The name of the same block while it is fetched ahead.
    pub(super) fn packed_key(&self, block: Rect) -> planner::Key {
        (self.raster, self.part, [block.top, block.left])
    }

    /// Keeps a rectangle's bytes, unless the scratch space is too small to hold many such, or cannot be written.
    pub fn spill(&self, rect: Rect, bytes: &[u8]) {
        if bytes.len() as u64 <= limit_of(&self.scratch) / 4 {
            keep_parts(&self.scratch, self.spill_key(rect), &[bytes]);
        }
    }

    /// What [`BlockStore::spill`] kept, if it is still there.
    pub fn spilled(&self, rect: Rect) -> Option<ScratchBlock> {
        self.find(self.spill_key(rect))
    }

    /// Its bytes, unless they are damaged.
    pub fn read_spilled(&self, rect: Rect) -> Option<Vec<u8>> {
        self.read_whole(self.spill_key(rect))
    }

    /// What keeps the chunks of a block that comes from afar, as they were fetched, if the disk can spare the room. It does
    /// not keep the raster open.
    pub(super) fn keeper_of_packed(&self, block: Rect) -> impl Fn(&Packed) + Send + Sync + use<> {
        let (scratch, key) = (self.scratch.clone(), self.spilled_copy_key(block));
        move |packed| {
            let sizes: Vec<_> = packed.iter().map(|chunk| chunk.as_ref().map(Bytes::len)).collect();
            let bytes: usize = sizes.iter().flatten().sum();
            if bytes > 0 && bytes as u64 <= limit_of(&scratch) / SEGMENTS && !is_in_memory() {
                let head = postcard::to_stdvec(&sizes).expect("sizes can be encoded");
                let parts = [&head[..]].into_iter().chain(packed.iter().flatten().map(|chunk| &chunk[..]));
                keep_parts(&scratch, key, &parts.collect::<Vec<_>>());
            }
        }
    }

    pub(super) fn has_packed(&self, block: Rect) -> bool {
        self.find(self.spilled_copy_key(block)).is_some()
    }

    /// What its [keeper](BlockStore::keeper_of_packed) kept, if it is still there and sound.
    pub(super) fn read_packed(&self, block: Rect) -> Option<Packed> {
        let all = Bytes::from(self.read_whole(self.spilled_copy_key(block))?);
        let (sizes, rest) = postcard::take_from_bytes::<Vec<Option<usize>>>(&all).ok()?;
        let mut rest = all.slice_ref(rest);
        Some(sizes.into_iter().map(|size| size.map(|size| rest.split_to(size))).collect())
    }

    fn spilled_copy_key(&self, block: Rect) -> Key {
        (self.raster, !self.part, block.top << 32 | block.left)
    }

    fn find(&self, key: Key) -> Option<ScratchBlock> {
        let slot = self.scratch.lock().unwrap().slots.get(&key)?.clone();
        slot.get()?.clone().ok()?
    }

    fn read_whole(&self, key: Key) -> Option<Vec<u8>> {
        let kept = self.find(key)?;
        let mut bytes = vec![0; kept.bytes];
        kept.read_at(0, &mut bytes).inspect_err(|_| self.forget(key)).ok().map(|()| bytes)
    }

    fn spill_key(&self, Rect { top, left, height, width }: Rect) -> Key {
        (self.raster, top << 32 | left, (height as u64) << 32 | width as u64)
    }

    /// Whether that block is here, or is being decoded.
    pub(super) fn has_block(&self, block: u64) -> bool {
        self.scratch.lock().unwrap().slots.contains_key(&(self.raster, self.part, block))
    }

    /// Whether some thread is at that block.
    pub(super) fn is_decoding(&self, block: u64) -> bool {
        self.scratch
            .lock()
            .unwrap()
            .slots
            .get(&(self.raster, self.part, block))
            .is_some_and(|slot| slot.get().is_none())
    }

    /// Has `read` read a block of so many bytes, which `decode` writes if it is missing or damaged. Other threads that
    /// want it meanwhile wait, rather than do the same work. False if it cannot be kept here.
    pub fn read_block(
        &self,
        block: u64,
        bytes: usize,
        mut decode: impl FnMut(&mut Writer<'_>) -> Result<(), InputError>,
        mut read: impl FnMut(&ScratchBlock) -> Result<(), InputError>,
    ) -> Result<bool, InputError> {
        const ATTEMPTS: usize = 2;
        let key = (self.raster, self.part, block);
        for _ in 0..ATTEMPTS {
            match keep(&self.scratch, (key, Term::Short), bytes, &mut decode)? {
                Some(kept) if read(&kept).is_ok() => return Ok(true),
                Some(_) => self.forget(key),
                None => break,
            }
        }
        Ok(false)
    }

    fn forget(&self, key: Key) {
        self.scratch.lock().unwrap().slots.remove(&key);
    }
}

fn limit_of(scratch: &Mutex<Scratch>) -> u64 {
    let limit = scratch.lock().unwrap().limit;
    limit.now()
}

/// Finds a block, or has `decode` write it. `None` if there is no room, or the disk fails.
fn keep(
    scratch: &Arc<Mutex<Scratch>>,
    (key, term): (Key, Term),
    bytes: usize,
    decode: impl FnOnce(&mut Writer<'_>) -> Result<(), InputError>,
) -> Result<Option<ScratchBlock>, InputError> {
    let slot = scratch.lock().unwrap().slots.entry(key).or_default().clone();
    let kept = slot.get_or_init(|| {
        let limit = limit_of(scratch);
        let Some(block) = scratch.lock().unwrap().reserve((key, term), bytes, limit) else { return Ok(None) };
        watch(scratch);
        let mut writer = Writer { block: &block, written_pages: 0, waiting: Vec::new(), has_failed: false };
        decode(&mut writer)?;
        writer.flush();
        Ok((!writer.has_failed).then_some(block))
    });
    if !matches!(kept, Ok(Some(_))) {
        scratch.lock().unwrap().slots.remove(&key);
    }
    kept.clone()
}

fn keep_parts(scratch: &Arc<Mutex<Scratch>>, key: Key, parts: &[&[u8]]) {
    let _ = keep(scratch, (key, Term::Long), parts.iter().map(|part| part.len()).sum(), |kept| {
        parts.iter().for_each(|part| kept.append(part));
        Ok(())
    });
}

/// Has a thread hold the space to its limit from now on. It takes no lock while there is room, since the process may fork.
fn watch(shared: &Arc<Mutex<Scratch>>) {
    let mut scratch = shared.lock().unwrap();
    if scratch.watcher.is_some() {
        return;
    }
    let (shared, limit, bytes) = (Arc::downgrade(shared), scratch.limit, scratch.bytes.clone());
    let (watcher, closed) = mpsc::channel();
    let look = move || {
        while closed.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Timeout) {
            let limit = limit.now();
            if bytes.load(Ordering::Relaxed) > limit
                && let Some(scratch) = shared.upgrade()
            {
                scratch.lock().unwrap().shrink_to(limit);
            }
        }
    };
    scratch.watcher = std::thread::Builder::new().name("scratch".into()).spawn(look).ok().map(|_| watcher);
}

impl Writer<'_> {
    /// Whatever goes beyond the block's size is left out.
    pub fn append(&mut self, bytes: &[u8]) {
        let room = self.block.bytes.saturating_sub(self.written_pages * IN_PAGE + self.waiting.len());
        let mut bytes = &bytes[..bytes.len().min(room)];
        while !bytes.is_empty() {
            let count = bytes.len().min(PAGES_AT_ONCE * IN_PAGE - self.waiting.len());
            self.waiting.extend_from_slice(bytes.split_off(..count).expect("there are so many"));
            if self.waiting.len() == PAGES_AT_ONCE * IN_PAGE {
                self.flush();
            }
        }
    }

    fn flush(&mut self) {
        let (start, mut pages) = (self.block.place_of(self.written_pages), Vec::with_capacity(self.waiting.len() * 2));
        for content in self.waiting.chunks(IN_PAGE) {
            pages.extend(self.block.checksum(self.written_pages, content));
            pages.extend_from_slice(content);
            self.written_pages += 1;
        }
        self.waiting.clear();
        self.has_failed = self.has_failed || self.block.file.write_all_at(&pages, start).is_err();
    }
}

impl ScratchBlock {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn read_at(&self, offset: u64, mut into: &mut [u8]) -> Result<(), InputError> {
        let (mut page, mut skipped, mut pages) = (offset as usize / IN_PAGE, offset as usize % IN_PAGE, Vec::new());
        while !into.is_empty() {
            let count = (skipped + into.len()).div_ceil(IN_PAGE).min(PAGES_AT_ONCE);
            pages.resize((count * PAGE_BYTES).min(stored_bytes(self.bytes) - page * PAGE_BYTES), 0);
            self.file.read_exact_at(&mut pages, self.place_of(page)).map_err(|_| damaged())?;
            for (checksum, content) in pages.chunks(PAGE_BYTES).map(|page| page.split_at(PAGE_BYTES - IN_PAGE)) {
                if *checksum != self.checksum(page, content) {
                    return Err(damaged());
                }
                let part = into.split_off_mut(..into.len().min(content.len() - skipped)).expect("it is no longer");
                part.copy_from_slice(&content[skipped..][..part.len()]);
                (page, skipped) = (page + 1, 0);
            }
        }
        Ok(())
    }

    fn place_of(&self, page: usize) -> u64 {
        self.offset + (page * PAGE_BYTES) as u64
    }

    /// It also tells a page that lies in the wrong place.
    fn checksum(&self, page: usize, content: &[u8]) -> [u8; 8] {
        (XxHash3_64::oneshot(content) ^ self.place_of(page)).to_le_bytes()
    }
}

/// What a block of so many bytes takes with its checksums.
fn stored_bytes(bytes: usize) -> usize {
    bytes + bytes.div_ceil(IN_PAGE) * (PAGE_BYTES - IN_PAGE)
}

impl Limit {
    fn now(self) -> u64 {
        self.bytes_max.min(spare_disk::bytes()).min((self.free_bytes)() / FREE_PER_BYTE)
    }
}

impl Scratch {
    fn new() -> Scratch {
        // Unset by default, since too little room is a cliff: strips that took 6.8 core-seconds were stopped after 193
        // with 256 MiB. What more room gains was not measured. Raise it for very wide strips.
        // See journal/reading-rasters.md and journal/decoding-each-block-once.md.
        let chosen = std::env::var("SEAMLINE_SCRATCH").ok().and_then(|size| size.parse::<Size>().ok());
        Scratch {
            limit: Limit { bytes_max: chosen.map_or(BYTES_MAX, |size| size.0), free_bytes },
            bytes: Arc::default(),
            watcher: None,
            room_bytes_min: ROOM_BYTES_MIN,
            slots: HashMap::new(),
            segments: VecDeque::new(),
            huge: HashSet::new(),
        }
    }

    fn shrink_to(&mut self, bytes: u64) {
        while self.bytes.load(Ordering::Relaxed) > bytes
            && let Some(oldest) = self.segments.remove(self.next_to_drop(bytes))
        {
            self.bytes.fetch_sub(oldest.bytes, Ordering::Relaxed);
            oldest.keys.iter().for_each(|key| drop(self.slots.remove(key)));
        }
    }

    fn next_to_drop(&self, limit: u64) -> usize {
        let long_term = self.segments.iter().filter(|segment| segment.term == Term::Long);
        let is_within_part = long_term.map(|segment| segment.bytes).sum::<u64>() <= limit / LONG_TERM_PART;
        self.segments.iter().position(|segment| is_within_part && segment.term == Term::Short).unwrap_or(0)
    }

    fn reserve(&mut self, (key, term): (Key, Term), own_bytes: usize, limit: u64) -> Option<ScratchBlock> {
        let bytes = stored_bytes(own_bytes).max(self.room_bytes_min) as u64;
        // A tile's huge blocks could push each other out for each of its rows. So one that is back tries the memory next.
        if term == Term::Short && bytes > limit / HUGE_BLOCKS && !self.huge.insert(key) {
            self.huge.remove(&key);
            return None;
        }
        self.shrink_to(limit.checked_sub(bytes)?);
        let process = std::process::id();
        let newest = self.segments.iter().rfind(|segment| segment.term == term);
        if newest.is_none_or(|newest| newest.process != process || newest.bytes >= limit / SEGMENTS) {
            let file = tempfile::tempfile().ok()?.into();
            self.segments.push_back(Segment { file, term, process, bytes: 0, keys: Vec::new() });
        }
        let newest = self.segments.iter_mut().rfind(|segment| segment.term == term).expect("there is one now");
        newest.keys.push(key);
        newest.bytes += bytes;
        self.bytes.fetch_add(bytes, Ordering::Relaxed);
        Some(ScratchBlock { file: newest.file.clone(), offset: newest.bytes - bytes, bytes: own_bytes })
    }
}

fn free_bytes() -> u64 {
    rustix::fs::statvfs(std::env::temp_dir()).map_or(0, |disk| {
        let [free, all] = [disk.f_bavail, disk.f_blocks].map(|blocks| blocks.saturating_mul(disk.f_frsize));
        free.saturating_sub(UNTOUCHED_BYTES.min(all / 8))
    })
}

fn is_in_memory() -> bool {
    const TMPFS: i128 = 0x0102_1994;
    rustix::fs::statfs(std::env::temp_dir()).is_ok_and(|system| i128::from(system.f_type) == TMPFS)
}

fn damaged() -> InputError {
    InputError::Unreadable("a block in the scratch space is damaged".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn store_within(bytes_max: u64, free_bytes: fn() -> u64) -> BlockStore {
        let scratch = Scratch { limit: Limit { bytes_max, free_bytes }, room_bytes_min: 0, ..Scratch::new() };
        BlockStore { scratch: Arc::new(Mutex::new(scratch)), ..BlockStore::new() }
    }

    #[test]
    fn a_block_is_decoded_again_only_when_it_has_been_pushed_out() {
        let (block_store, mut decoded) = (store_within(3200, || u64::MAX), Vec::new());
        keep_parts(&block_store.scratch, (0, 0, 0), &[&[0; 92]]);
        let first = block_store.find((0, 0, 0)).unwrap();
        for block in (1..40).chain([39, 10, 1]) {
            let decode = |kept: &mut Writer| {
                kept.append(&[block as u8; 92]);
                decoded.push(block);
                Ok(())
            };
            let mut byte = [0];
            assert!(block_store.read_block(block, 92, decode, |kept| kept.read_at(91, &mut byte)).unwrap());
            assert_eq!(byte, [block as u8]);
            assert!(block_store.scratch.lock().unwrap().slots.len() <= 32);
        }
        assert_eq!(decoded, (1..40).chain([1]).collect::<Vec<_>>());
        first.read_at(0, &mut [0; 92]).unwrap();
    }

    #[test]
    fn long_blocks_do_not_flush_out_what_is_kept_for_later_rounds() {
        let (store, rect) = (store_within(3200, || u64::MAX), |top| Rect { top, ..Rect::default() });
        for block in 0..500 {
            if block % 10 == 0 {
                store.spill(rect(block / 10), &[1; 92]);
            }
            assert_eq!(store.read_block(block, 92, |_| Ok(()), |_| Ok(())), Ok(true));
        }
        let kept = (0..50).filter(|&top| store.spilled(rect(top)).is_some()).count();
        assert!((8..=11).contains(&kept) && (480..500).all(|block| store.has_block(block)), "{kept}");
    }

    #[test]
    fn an_idle_process_gives_its_room_back_when_others_fill_the_disk() {
        static FREE: AtomicU64 = AtomicU64::new(1 << 30);
        let (store, rect) = (store_within(u64::MAX, || FREE.load(Ordering::Relaxed)), Rect::default());
        store.spill(rect, &[1; 1000]);
        let file = Arc::downgrade(&store.spilled(rect).unwrap().file);
        FREE.store(4000, Ordering::Relaxed);
        let mut looks = (0..600).inspect(|_| std::thread::sleep(LOOK_EVERY));
        assert!(looks.any(|_| file.strong_count() == 0));
        assert_eq!(store.read_block(0, 1000, |_| unreachable!(), |_| unreachable!()), Ok(false));
    }

    #[test]
    fn what_the_disk_has_damaged_is_made_again() {
        let (store, rect) = (BlockStore::new(), Rect { top: 0, left: 0, height: 1, width: 1 });
        let content: Vec<u8> = (0..600_000u32).map(|i| (i % 251) as u8).collect();
        let damage = |kept: &ScratchBlock| kept.file.write_all_at(&[255], kept.offset + 300_000).unwrap();
        store.spill(rect, &content);
        assert_eq!(store.read_spilled(rect).as_ref(), Some(&content));
        damage(&store.spilled(rect).unwrap());
        assert!(store.read_spilled(rect).is_none() && store.spilled(rect).is_none());

        // The block is given more than it has room for, as a chunk at a raster's edge has.
        let (mut part, mut decodes, mut reads) = (vec![0; 299_000], 0, 0);
        let decode = |kept: &mut Writer| {
            content.chunks(7001).for_each(|it| kept.append(it));
            decodes += 1;
            Ok(())
        };
        let read = |kept: &ScratchBlock| {
            reads += 1;
            if reads == 1 {
                damage(kept);
            }
            kept.read_at(201_000, &mut part)
        };
        store.read_block(7, 500_000, decode, read).unwrap();
        assert!(part == content[201_000..500_000] && decodes == 2);
    }
}
