//! Decides what is fetched, when, and in which requests. It is the same for all formats, and cannot change what is read.
//!
//! ```text
//! a tile's Intent --some seconds before its turn--> its blocks are due --room--> a run is started --> a reader takes it
//! ```
//!
//! Blocks that are due are fetched in the order in which they were announced. Each brings along a [run](runs) of the blocks
//! that are stored beside it and that some [intent](intents) wants. A request takes no thread: the planner keeps its handle,
//! and the block's reader waits on that. While no block that is due waits to be begun, the [scout] begins those of later tiles.
//!
//! What limits it is bytes: those that are on their way or wait for their readers may fill a part of the
//! [cache](crate::cache). A huge job always has that part full. So the first blocks of a raster that is opened beside it go
//! first, and have room of their own.

mod chunks;
mod intents;
mod runs;
mod scout;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Condvar, MutexGuard};
use std::time::{Duration, Instant};

use seamline_io::PerProcess;
use seamline_io::ahead;
use seamline_io::pulse::{self, Meter, Pulse};
use seamline_model::{InputError, Rect};

use crate::cache;
use chunks::bytes_of;
pub(super) use chunks::{Chunk, Packed, Started, fetch_chunks};
pub use intents::Intent;
use intents::Intents;
pub(super) use intents::foresee;
use runs::Located;
use scout::Scout;
pub(super) use scout::offer;

/// Each thread takes fresh memory, and most files on a disk are in the system's cache. So at first only so many of those
/// are read at once, and one more whenever a reader has had to wait.
const NEAR_AT_ONCE_AT_FIRST: usize = 2;

/// Beyond so many hints, the oldest are dropped.
const WAITING_MAX: usize = 1 << 14;

/// So many of a raster's blocks go first, if another has had several times as many announced.
const EARLY_BLOCKS: u64 = 128;
/// Their hints are numbered from 0, and all others from this.
const FIRST_ORDINARY_HINT: u64 = 1 << 62;

/// A block that was due before one which is missed, and has been so for this long, will probably never be read.
const STALE_AFTER: Duration = Duration::from_secs(2);
/// The same for one that a tile still means to read. A tile reads its blocks in its own order, but it may have been lent.
const STALE_AFTER_WITH_INTENT: Duration = Duration::from_secs(30);

/// A run brings no block that comes after so many bytes of its raster for each byte that is free for early blocks. With a
/// fixed reach, the far blocks of one run leave no room for the near ones of the next. See journal/one-planner-for-reading.md.
const REACH: u64 = 5;

/// Early blocks take no more than this and what has been read so far. When a fleet begins, they would else hold up those
/// that are due.
const EARLY_BYTES_AT_FIRST: u64 = 512 << 20;

/// A reader that waits for a disk passes on its signs of life so often.
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// About what the planner and the store keep for a chunk, besides its bytes.
const CHUNK_OVERHEAD_BYTES: u64 = 1 << 10;

static QUEUE: PerProcess<Queue> = PerProcess::new(Queue::new);
static STARTED: Condvar = Condvar::new();

/// An opened raster, a file or a mask of it, and the first row and column of a block.
pub(super) type Key = (u64, u64, [u64; 2]);

/// The blocks of one file, or of one Zarr.
pub(super) trait Stored: Send + Sync {
    fn key(&self, block: Rect) -> Key;

    /// The pixels of the whole raster that a block shows, if any.
    fn in_raster(&self, block: Rect) -> Option<Rect>;

    /// The blocks that touch some of its pixels.
    fn blocks(&self, rect: Rect) -> Vec<Rect>;

    /// The files that are read for each of those pixels.
    fn layers(&self) -> u64;

    /// Whether it lies on this machine, where nothing is gained by joining reads.
    fn is_near(&self) -> bool;

    /// It may have to wait for an index.
    fn locate(&self, block: Rect) -> Result<Vec<Chunk>, InputError>;

    /// The block that follows in the same objects, or the one that precedes.
    fn stored_beside(&self, block: Rect, is_forward: bool) -> Option<Rect>;

    /// Whether no reader has the block in some form, or is at it.
    fn is_missing(&self, block: Rect) -> bool;

    /// Takes a block of so many bytes that a run has brought along, though no tile wants it yet.
    fn spare(&self, _block: Rect, _started: Started, _bytes: u64) {}
}

/// The parts of the cache that the planner may fill.
#[derive(Clone, Copy)]
struct Budget {
    /// No block is begun while those that are due or scouted take this.
    due: u64,
    /// For the blocks that runs bring before they are due.
    early: u64,
    /// For all. A run may exceed the first part, so that runs stay long while memory is short.
    all: u64,
}

struct Queue {
    blocks: BTreeMap<Key, Entry>,
    /// Those that have yet to be begun, by the numbers of their hints.
    waiting: BTreeMap<u64, Key>,
    /// Those that go with an intent, unless another wants them then.
    tied: BTreeSet<(u64, Key)>,
    rasters: BTreeMap<u64, Raster>,
    /// Numbers hints, intents and entries.
    clock: u64,
    /// The bytes of all entries, and of those that are early.
    held_bytes: u64,
    early_bytes: u64,
    /// Those of the blocks that readers have taken since it last had no raster.
    taken_bytes: u64,
    /// The threads that are reading files on this machine.
    reading_near: usize,
    near_at_once: usize,
    /// A thread that has been called and has not come yet holds a copy. It will call the next.
    call: Arc<()>,
    scout: Scout,
}

#[derive(Default)]
struct Raster {
    hints: u64,
    intents: Intents,
    /// What the scout may fetch of it, each with the meter of the work that has offered it.
    offered: BTreeMap<u64, (Arc<dyn Stored>, Arc<Meter>)>,
}

struct Entry {
    /// Tells it from a later entry for the same block.
    id: u64,
    /// The number and the time of its hint, if it is due.
    due: Option<(u64, Instant)>,
    /// Whether the scout has come to it.
    is_scouted: bool,
    /// Its pixels in the raster, and the first intent that has any of them.
    tie: Option<(Rect, u64)>,
    bytes: u64,
    phase: Phase,
    /// That of the work which first wanted it.
    meter: Arc<Meter>,
}

enum Phase {
    Waiting {
        file: Arc<dyn Stored>,
        block: Rect,
        expected_bytes: u64,
    },
    /// It has room, and a thread is finding its chunks. Any run may still take it along.
    Locating,
    Starting(Pulse),
    Started(Started),
}

impl Entry {
    /// Whether it is here only because a run has brought it along.
    fn is_early(&self) -> bool {
        self.due.is_none() && !self.is_scouted
    }
}

impl Budget {
    fn now() -> Budget {
        let limit = cache::limit();
        Budget { due: limit / 3, early: limit / 4, all: limit / 5 * 3 }
    }
}

fn queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap()
}

/// Says that some blocks of about so many bytes each are due.
pub(super) fn announce(file: Arc<dyn Stored>, blocks: &[Rect], expected_bytes: u64) {
    if expected_bytes > Budget::now().due {
        return;
    }
    let (mut queue, mut dropped) = (queue(), Vec::new());
    for &block in blocks {
        let key = file.key(block);
        if queue.blocks.get(&key).is_some_and(|entry| entry.due.is_some()) {
            continue;
        }
        let hint = queue.number_hint(key.0);
        let entry = queue.remove(key).unwrap_or_else(|| {
            queue.new_entry(&*file, block, Phase::Waiting { file: file.clone(), block, expected_bytes })
        });
        queue.insert(key, Entry { due: Some((hint, Instant::now())), ..entry });
        let oldest = queue.waiting.range(FIRST_ORDINARY_HINT..).chain(&queue.waiting).next().map(|(_, &key)| key);
        dropped.extend(oldest.filter(|_| queue.waiting.len() > WAITING_MAX).map(|key| queue.remove(key)));
    }
    go_on(queue);
}

/// The block, if it has been started and that has worked. Otherwise its reader must [`fetch`] it.
pub(super) fn take(key: Key) -> Option<Packed> {
    let mut queue = queue();
    if let Some(Entry { phase: Phase::Waiting { .. } | Phase::Locating | Phase::Starting(_), .. }) =
        queue.blocks.get(&key)
    {
        queue.near_at_once += 1;
    }
    while let Some(Entry { phase: Phase::Starting(signs), .. }) = queue.blocks.get(&key) {
        if signs.take() {
            pulse::beat();
        }
        queue = STARTED.wait_timeout(queue, LOOK_EVERY).unwrap().0;
    }
    queue.rasters.get_mut(&key.0)?.intents.note_served(key);
    let Entry { due, phase, bytes, .. } = queue.remove(key)?;
    queue.taken_bytes = queue.taken_bytes.saturating_add(bytes);
    let _dropped = match (&phase, due) {
        (Phase::Waiting { expected_bytes, .. }, Some((hint, _)))
            if queue.due_bytes().saturating_add(*expected_bytes) > Budget::now().due =>
        {
            queue.remove_stale(hint)
        }
        _ => Vec::new(),
    };
    go_on(queue);
    let Phase::Started(started) = phase else { return None };
    let began = Instant::now();
    let packed = started.wait().ok();
    scout::note_wait(began.elapsed(), bytes);
    packed
}

/// Whether a tile will soon want a block, and it has been asked for.
pub(super) fn is_due_and_started(key: Key) -> bool {
    matches!(queue().blocks.get(&key), Some(Entry { due: Some(_), phase: Phase::Started(_), .. }))
}

/// Fetches a block for its reader, who could not [`take`] it, and with it a run.
pub(super) fn fetch(file: &dyn Stored, block: Rect) -> Result<Packed, InputError> {
    let mut run = run_around(file, block)?.into_iter();
    let Located { chunks: own, bridge, .. } = run.next().expect("a run begins with its block");
    if run.len() == 0 {
        return fetch_chunks(own);
    }
    // Other readers will wait for these requests, so their signs of life are not this reader's alone.
    start(queue(), file, Some(Located { block, chunks: own, bridge }), run, Pulse::default())
        .expect("it was given")
        .wait()
}

/// Drops the blocks of a raster that is closed.
pub(super) fn forget(raster: u64) {
    let mut queue = queue();
    let _closed = queue.rasters.remove(&raster);
    if queue.rasters.is_empty() {
        queue.taken_bytes = 0;
        queue.scout.rest();
    }
    let own = queue.blocks.range((raster, 0, [0; 2])..(raster + 1, 0, [0; 2]));
    let keys: Vec<_> = own.map(|(&key, _)| key).collect();
    let _dropped: Vec<_> = keys.into_iter().map(|key| queue.remove(key)).collect();
    go_on(queue);
}

/// Gives its number.
fn add_intent(parts: &[(u64, Rect)]) -> u64 {
    let mut queue = queue();
    let number = queue.tick();
    parts.iter().for_each(|&(raster, rect)| queue.rasters.entry(raster).or_default().intents.add(number, rect));
    number
}

fn note_due(intent: u64, parts: &[(u64, Rect)]) {
    let mut queue = queue();
    for (raster, _) in parts {
        queue.rasters.get_mut(raster).into_iter().for_each(|raster| raster.intents.note_due(intent));
    }
}

fn remove_intent(intent: u64, parts: &[(u64, Rect)]) {
    if parts.is_empty() {
        return;
    }
    let (mut queue, mut dropped) = (queue(), Vec::new());
    for &(raster, rect) in parts {
        queue.rasters.get_mut(&raster).into_iter().for_each(|raster| raster.intents.remove(intent, rect));
    }
    for (_, key) in Vec::from_iter(queue.tied.range((intent, Key::default())..(intent + 1, Key::default())).copied()) {
        let entry = queue.remove(key).expect("only entries are tied");
        match entry.tie.and_then(|(rect, _)| queue.tie(key.0, rect)) {
            tie @ Some(_) => queue.insert(key, Entry { tie, ..entry }),
            None => dropped.push(entry),
        }
    }
    go_on(queue);
    STARTED.notify_all();
}

/// Has one more thread begin blocks, if there is room for the next.
fn go_on(queue: MutexGuard<Queue>) {
    cache::note_fetched(queue.held_bytes);
    if Arc::strong_count(&queue.call) == 1 && queue.may_begin_next() {
        let call = queue.call.clone();
        drop(queue);
        ahead::soon(move || {
            drop(call);
            while begin_next().is_some() {}
        });
    } else {
        scout::send_out(queue);
    }
}

fn begin_next() -> Option<()> {
    let mut queue = Some(queue()).filter(|queue| queue.may_begin_next())?;
    let (hint, key) = queue.waiting.first_key_value().map(|(&hint, &key)| (hint, key))?;
    let entry = queue.remove(key)?;
    let (id, meter) = (entry.id, entry.meter.clone());
    let Phase::Waiting { file, block, expected_bytes } = entry.phase else {
        unreachable!("only those that wait are in line")
    };
    queue.insert(key, Entry { bytes: expected_bytes, phase: Phase::Locating, ..entry });
    queue.reading_near += usize::from(file.is_near());
    go_on(queue);

    let signs = if hint < FIRST_ORDINARY_HINT { Pulse::metered(meter) } else { Pulse::of_work_ahead(meter) };
    begin(&*file, block, id, signs);
    self::queue().reading_near -= usize::from(file.is_near());
    Some(())
}

/// Starts a block whose entry has this id and is being located, and with it a run.
fn begin(file: &dyn Stored, block: Rect, id: u64, signs: Pulse) {
    // Its reader may have begun on it since the hint. If it cannot be located, that reader will see why.
    let run = file.is_missing(block).then(|| signs.during(|| run_around(file, block)).ok()).flatten();
    let run = run.filter(|run| bytes_of(&run[0].chunks) > 0);
    let (key, mut queue) = (file.key(block), queue());
    let is_still_ours = queue.blocks.get(&key).is_some_and(|it| it.id == id && matches!(it.phase, Phase::Locating));
    match run {
        Some(run) if is_still_ours => drop(start(queue, file, None, run.into_iter(), signs)),
        _ => {
            let _dropped = is_still_ours.then(|| queue.remove(key));
            go_on(queue);
        }
    }
}

fn run_around(file: &dyn Stored, block: Rect) -> Result<Vec<Located>, InputError> {
    let first = Located { block, chunks: file.locate(block)?, bridge: Vec::new() };
    if file.is_near() {
        return Ok(vec![first]);
    }
    let (budget, held) = (Budget::now(), queue());
    let early = budget.early.min(EARLY_BYTES_AT_FIRST.saturating_add(held.taken_bytes));
    // The files of a stack begin their runs at the same time, and so all see the same free room.
    let share = if file.layers() > 1 { early / file.layers() } else { u64::MAX };
    let limits =
        [budget.all.saturating_sub(held.held_bytes).min(share), REACH * early.saturating_sub(held.early_bytes)];
    let sure_pixels = held.rasters.get(&file.key(block).0).map_or(0, |raster| raster.intents.sure_pixels());
    drop(held);
    Ok(runs::around(file, first, limits, sure_pixels, |block| queue().distance_to(file, block)))
}

/// Starts those blocks of a run that are still wanted and have room, together with a reader's own chunks.
fn start(
    mut queue: MutexGuard<Queue>,
    file: &dyn Stored,
    own: Option<Located>,
    run: impl Iterator<Item = Located>,
    signs: Pulse,
) -> Option<Started> {
    let (budget, mut claimed, mut blocks, mut replaced) = (Budget::now(), Vec::new(), Vec::new(), Vec::new());
    let (own, bridges) = own.map(|own| (own.chunks, own.bridge)).unzip();
    let mut bridges = bridges.unwrap_or_default();
    for Located { block, chunks, bridge } in run {
        let (key, bytes) = (file.key(block), bytes_of(&chunks) + CHUNK_OVERHEAD_BYTES * chunks.len() as u64);
        let has_room = match queue.blocks.get(&key).map(|entry| &entry.phase) {
            Some(Phase::Locating) => true,
            Some(_) => queue.held_bytes + bytes <= budget.all,
            None => queue.held_bytes + bytes <= budget.all && queue.early_bytes + bytes <= budget.early,
        };
        if !has_room {
            break;
        } else if queue.distance_to(file, block).is_some() {
            let entry = queue.remove(key).unwrap_or_else(|| queue.new_entry(file, block, Phase::Locating));
            replaced.push(entry.phase);
            claimed.push((key, entry.id));
            blocks.push(chunks);
            bridges.extend(bridge);
            queue.insert(key, Entry { bytes, phase: Phase::Starting(signs.clone()), ..entry });
        }
    }
    let spare = |(block, chunks): &(Rect, Vec<Chunk>)| {
        let bytes = bytes_of(chunks) + CHUNK_OVERHEAD_BYTES * chunks.len() as u64;
        (!queue.blocks.contains_key(&file.key(*block))).then_some((*block, bytes))
    };
    let spares = Vec::from_iter(bridges.iter().map(spare));
    go_on(queue);
    cache::make_room();

    let (claimed, has_own) = (Arc::<[(Key, u64)]>::from(claimed), own.is_some());
    blocks.extend(bridges.into_iter().map(|(_, chunks)| chunks));
    blocks.extend(own);
    let entries = claimed.clone();
    let on_arrival = move |block: usize, spare: u64| entries.get(block).into_iter().for_each(|&it| shrink(it, spare));
    let mut started = signs.during(|| chunks::start(blocks, on_arrival));
    let own = started.pop_if(|_| has_own);
    for (spare, started) in spares.into_iter().zip(started.split_off(claimed.len())) {
        if let Some((block, bytes)) = spare {
            file.spare(block, started, bytes);
        }
    }

    let (mut queue, mut unwanted) = (self::queue(), Vec::new());
    for ((key, id), started) in claimed.iter().zip(started) {
        match queue.blocks.get_mut(key).filter(|entry| entry.id == *id) {
            Some(entry) => entry.phase = Phase::Started(started),
            None => unwanted.push(started),
        }
    }
    drop(queue);
    STARTED.notify_all();
    own
}

/// Notes that an entry takes so many bytes less than it could have.
fn shrink((key, id): (Key, u64), spare_bytes: u64) {
    let mut queue = queue();
    if queue.blocks.get(&key).is_some_and(|entry| entry.id == id)
        && let Some(entry) = queue.remove(key)
    {
        queue.insert(key, Entry { bytes: entry.bytes.saturating_sub(spare_bytes), ..entry });
        go_on(queue);
    }
}

impl Queue {
    fn new() -> Queue {
        Queue {
            blocks: BTreeMap::new(),
            waiting: BTreeMap::new(),
            tied: BTreeSet::new(),
            rasters: BTreeMap::new(),
            clock: 0,
            held_bytes: 0,
            early_bytes: 0,
            taken_bytes: 0,
            reading_near: 0,
            near_at_once: NEAR_AT_ONCE_AT_FIRST,
            call: Arc::default(),
            scout: Scout::default(),
        }
    }

    fn tick(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    fn due_bytes(&self) -> u64 {
        self.held_bytes - self.early_bytes
    }

    fn number_hint(&mut self, raster: u64) -> u64 {
        let hints = &mut self.rasters.entry(raster).or_default().hints;
        *hints += 1;
        let own = *hints;
        let goes_first = own <= EARLY_BLOCKS && self.rasters.values().any(|it| it.hints > EARLY_BLOCKS.max(4 * own));
        self.tick() + if goes_first { 0 } else { FIRST_ORDINARY_HINT }
    }

    /// For a block that goes first, a fifth of the bytes do not count.
    fn may_begin_next(&self) -> bool {
        let Some((&hint, key)) = self.waiting.first_key_value() else { return false };
        let Phase::Waiting { file, expected_bytes, .. } = &self.blocks[key].phase else {
            unreachable!("only those that wait are in line")
        };
        let bytes = self.due_bytes().saturating_add(*expected_bytes);
        let counted = if hint < FIRST_ORDINARY_HINT { bytes - bytes / 5 } else { bytes };
        (!file.is_near() || self.reading_near < self.near_at_once) && counted <= Budget::now().due
    }

    /// The pixels that will be read before a block, if it is wanted and has not been started.
    fn distance_to(&self, file: &dyn Stored, block: Rect) -> Option<u64> {
        let key = file.key(block);
        match self.blocks.get(&key).map(|entry| &entry.phase) {
            Some(Phase::Waiting { .. } | Phase::Locating) => Some(0),
            Some(Phase::Starting(_) | Phase::Started(_)) => None,
            None => self.rasters.get(&key.0)?.intents.distance_to(key, file.in_raster(block)?),
        }
    }

    fn tie(&self, raster: u64, rect: Rect) -> Option<(Rect, u64)> {
        Some((rect, self.rasters.get(&raster)?.intents.first_in(rect, 0)?))
    }

    fn new_entry(&mut self, file: &dyn Stored, block: Rect, phase: Phase) -> Entry {
        let tie = file.in_raster(block).and_then(|rect| self.tie(file.key(block).0, rect));
        Entry { id: self.tick(), due: None, is_scouted: false, tie, bytes: 0, phase, meter: Pulse::current().meter() }
    }

    fn insert(&mut self, key: Key, entry: Entry) {
        if let (Phase::Waiting { .. }, Some((hint, _))) = (&entry.phase, entry.due) {
            self.waiting.insert(hint, key);
        }
        self.tied.extend(entry.tie.map(|(_, intent)| (intent, key)));
        self.held_bytes += entry.bytes;
        self.early_bytes += if entry.is_early() { entry.bytes } else { 0 };
        assert!(self.blocks.insert(key, entry).is_none(), "a block has two entries");
    }

    /// What it gives must be dropped outside the lock.
    fn remove(&mut self, key: Key) -> Option<Entry> {
        let entry = self.blocks.remove(&key)?;
        entry.due.inspect(|(hint, _)| _ = self.waiting.remove(hint));
        entry.tie.inspect(|&(_, intent)| _ = self.tied.remove(&(intent, key)));
        self.held_bytes -= entry.bytes;
        self.early_bytes -= if entry.is_early() { entry.bytes } else { 0 };
        Some(entry)
    }

    /// Takes out the [stale](STALE_AFTER) blocks before one that has had no room.
    fn remove_stale(&mut self, missed: u64) -> Vec<Entry> {
        let now = Instant::now();
        let is_stale = |entry: &Entry| {
            let age_max = if entry.tie.is_some() { STALE_AFTER_WITH_INTENT } else { STALE_AFTER };
            matches!(entry.phase, Phase::Started(_))
                && entry.due.is_some_and(|(hint, since)| hint < missed && now - since > age_max)
        };
        let stale = Vec::from_iter(self.blocks.iter().filter(|(_, entry)| is_stale(entry)).map(|(&key, _)| key));
        stale.into_iter().filter_map(|key| self.remove(key)).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use seamline_store::{Object, Place};

    use super::*;

    const BLOCK_BYTES: u64 = 40 << 10;

    /// A raster that is a row of blocks of one pixel, each of which repeats its number, and those that it was spared.
    #[derive(Clone)]
    struct Row(u64, Arc<Object>, Arc<Mutex<Vec<(u64, Started)>>>);

    impl Row {
        fn new(raster: u64, file: &tempfile::NamedTempFile) -> Row {
            std::fs::write(file, Vec::from_iter((0..15 * BLOCK_BYTES).map(|i| (i / BLOCK_BYTES) as u8))).unwrap();
            Row(raster, Place::Path(file.path().into()).open().unwrap().unwrap().into(), Arc::default())
        }
    }

    fn block(left: u64) -> Rect {
        Rect { top: 0, left, height: 1, width: 1 }
    }

    impl Stored for Row {
        fn key(&self, block: Rect) -> Key {
            (self.0, 0, [0, block.left])
        }

        fn in_raster(&self, block: Rect) -> Option<Rect> {
            Some(block)
        }

        fn blocks(&self, rect: Rect) -> Vec<Rect> {
            (rect.left..rect.right()).map(block).collect()
        }

        fn layers(&self) -> u64 {
            1
        }

        fn is_near(&self) -> bool {
            false
        }

        fn locate(&self, Rect { left, .. }: Rect) -> Result<Vec<Chunk>, InputError> {
            Ok(vec![Chunk::Part(self.1.clone(), left * BLOCK_BYTES..(left + 1) * BLOCK_BYTES)])
        }

        fn stored_beside(&self, Rect { left, .. }: Rect, is_forward: bool) -> Option<Rect> {
            left.checked_add_signed(if is_forward { 1 } else { -1 }).filter(|&left| left < 15).map(block)
        }

        fn is_missing(&self, block: Rect) -> bool {
            block.left > 0
        }

        fn spare(&self, block: Rect, started: Started, _: u64) {
            self.2.lock().unwrap().push((block.left, started));
        }
    }

    #[test]
    fn a_block_brings_the_neighbours_that_tiles_still_mean_to_read() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let row = Row::new(u64::MAX - 1, &file);
        let first_byte = |packed: Packed| packed[0].as_ref().unwrap()[0];
        let taken = |left| take(row.key(block(left))).map(first_byte);
        let intent = |left| Some(Intent::new(|| foresee(row.key(block(left)).0, block(left))));
        let mut intents = [0, 1, 2, 3, 4, 5, 7, 10, 14].map(intent);

        assert_eq!([taken(0), taken(2)], [None, None]);
        assert_eq!(fetch(&row, block(2)).map(first_byte), Ok(2));
        intents[4] = None;
        // 0 had been read, and the tile of 4 has gone. The run steps over 6, and over 8 and 9, but 11 to 13 together end it.
        assert_eq!(Vec::from_iter((0..15).filter_map(taken)), [1, 3, 5, 7, 10]);
        let spared = std::mem::take(&mut *row.2.lock().unwrap()).into_iter();
        let spared = spared.map(|(left, started)| (left, first_byte(started.wait().unwrap())));
        assert_eq!(Vec::from_iter(spared), [6, 8, 9, 11].map(|left| (left, left as u8)));
    }

    #[test]
    fn once_a_block_has_been_late_those_of_later_tiles_are_fetched_before_they_are_due() {
        let (file, _room) = (tempfile::NamedTempFile::new().unwrap(), cache::Reader::new(1 << 30));
        let row = Row::new(u64::MAX - 2, &file);
        let key = |left| row.key(block(left));
        offer(key(0), || Arc::new(row.clone()));
        // They lie too far apart for a run.
        let mut intents = [0, 4, 8, 12].map(|left| Some(Intent::new(|| foresee(row.0, block(left)))));
        intents[0].as_ref().unwrap().note_due();
        scout::note_wait(Duration::from_secs(1), 1 << 30);
        let began = Instant::now();
        while !queue().blocks.get(&key(12)).is_some_and(|entry| matches!(entry.phase, Phase::Started(_))) {
            assert!(began.elapsed() < Duration::from_secs(300), "the scout does not come");
            go_on(queue());
            std::thread::sleep(Duration::from_millis(1));
        }
        intents[2] = None;
        let taken = |left| take(key(left)).map(|packed| packed[0].as_ref().unwrap()[0]);
        assert_eq!([0, 4, 5, 8, 12].map(taken), [None, Some(4), None, None, Some(12)]);
    }

    #[test]
    fn a_newcomers_blocks_go_first_but_not_for_ever() {
        let mut queue = Queue::new();
        let [of_huge, of_newcomer] = [0, 1].map(|raster| Vec::from_iter((0..1000).map(|_| queue.number_hint(raster))));
        assert!(of_huge.is_sorted() && of_newcomer.is_sorted());
        assert_eq!(of_newcomer.iter().filter(|&&number| number < of_huge[0]).count() as u64, EARLY_BLOCKS);
    }
}
