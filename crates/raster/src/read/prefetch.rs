//! Fetches the blocks that readers have announced, in that order, so that they need not wait for a store.
//!
//! What limits it is bytes: those that are on their way or wait for their readers may fill a part of the
//! [cache](crate::cache). So it runs as far ahead as the hints and the memory allow, whatever a block's size, a store's
//! delay or the solver's speed. Nothing here can change what is read.
//!
//! A huge job always has that part full. So the first blocks of a raster that is opened beside it go first, and have room of
//! their own.

use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use seamline_io::PerProcess;
use seamline_io::ahead;
use seamline_io::pulse::{self, Pulse};

use crate::cache::{self, Room};

/// A block's chunks as they are stored, each if the file has it.
pub(super) type Packed = Vec<Option<Bytes>>;

/// The part of the cache is one in so many.
const SHARE: u64 = 3;

/// Each thread takes fresh memory, and most files on a disk are in the system's cache. So at first only so many of those
/// are read at once, and one more whenever a reader has had to wait.
const NEAR_AT_ONCE_AT_FIRST: usize = 2;

/// Beyond so many hints, the oldest are dropped.
const WAITING_MAX: usize = 1 << 14;

/// So many of a raster's blocks go first, if another has had several times as many announced.
const EARLY_BLOCKS: u64 = 128;
/// Their hints are numbered from 0, and all others from this.
const FIRST_ORDINARY_HINT: u64 = 1 << 62;

/// A block that was announced before one which is missed, and has lain for this long, will probably never be read.
const STALE_AFTER: Duration = Duration::from_secs(2);

/// What takes less has asked no store.
const REQUEST_MIN: Duration = Duration::from_millis(5);

/// A reader that waits for a fetch passes on its signs of life so often.
const LOOK_EVERY: Duration = Duration::from_millis(200);

static QUEUE: PerProcess<Queue> = PerProcess::new(Queue::new);
static FETCHED: Condvar = Condvar::new();

/// An opened raster, a file or a mask of it, and the first row and column of a block.
pub(super) type Key = (u64, u64, [u64; 2]);

/// Gives nothing if it fails. The block's reader will see why.
type Fetch = Box<dyn FnOnce() -> Option<Packed> + Send>;

struct Queue {
    /// Each with the number of its hint.
    blocks: BTreeMap<Key, (u64, Phase)>,
    /// Those that have yet to be fetched, by that number.
    waiting: BTreeMap<u64, Key>,
    hints: u64,
    hints_by_raster: BTreeMap<u64, u64>,
    /// The bytes of the others.
    held_bytes: u64,
    fetching: usize,
    near_at_once: usize,
    /// A thread that has been called and has not come yet holds a copy. It will call the next.
    call: Arc<()>,
}

enum Phase {
    Waiting { expected_bytes: u64, is_near: bool, fetch: Fetch },
    Fetching(Pulse),
    Here { packed: Packed, bytes: u64, since: Instant, _room: Room },
}

fn queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap()
}

/// Has a block of about so many bytes fetched, unless it has been announced already.
pub(super) fn announce(
    key: Key,
    expected_bytes: u64,
    is_near: bool,
    fetch: impl FnOnce() -> Option<Packed> + Send + 'static,
) {
    let mut queue = queue();
    if queue.blocks.contains_key(&key) {
        return;
    }
    let number = queue.number_hint(key.0);
    queue.blocks.insert(key, (number, Phase::Waiting { expected_bytes, is_near, fetch: Box::new(fetch) }));
    queue.waiting.insert(number, key);
    let oldest = queue.waiting.range(FIRST_ORDINARY_HINT..).chain(&queue.waiting).next().map(|(_, &key)| key);
    let oldest = oldest.filter(|_| queue.waiting.len() > WAITING_MAX);
    let _dropped = oldest.map(|key| queue.remove(key));
    go_on(queue);
}

/// The block, if it has been fetched or is being so. Otherwise its reader must fetch it.
pub(super) fn take(key: Key) -> Option<Packed> {
    let mut queue = queue();
    if let Some((_, Phase::Waiting { .. } | Phase::Fetching(_))) = queue.blocks.get(&key) {
        queue.near_at_once += 1;
    }
    while let Some((_, Phase::Fetching(signs))) = queue.blocks.get(&key) {
        if signs.take() {
            pulse::beat();
        }
        queue = FETCHED.wait_timeout(queue, LOOK_EVERY).unwrap().0;
    }
    let (number, phase) = queue.remove(key)?;
    let is_stale = |(&key, (earlier, phase)): (&Key, &(u64, Phase))| {
        matches!(phase, Phase::Here { since, .. } if *earlier < number && since.elapsed() > STALE_AFTER).then_some(key)
    };
    let is_missed = matches!(phase, Phase::Waiting { .. });
    let stale: Vec<_> = if is_missed { queue.blocks.iter().filter_map(is_stale).collect() } else { Vec::new() };
    let _dropped: Vec<_> = stale.into_iter().map(|key| queue.remove(key)).collect();
    go_on(queue);
    if let Phase::Here { packed, .. } = phase { Some(packed) } else { None }
}

/// Drops the blocks of a raster that is closed.
pub(super) fn forget(raster: u64) {
    let mut queue = queue();
    queue.hints_by_raster.remove(&raster);
    let own = queue.blocks.range((raster, 0, [0; 2])..(raster + 1, 0, [0; 2]));
    let keys: Vec<_> = own.map(|(&key, _)| key).collect();
    let _dropped: Vec<_> = keys.into_iter().map(|key| queue.remove(key)).collect();
    go_on(queue);
}

/// Has one more thread fetch, if there is room for the next block.
fn go_on(queue: MutexGuard<Queue>) {
    let Some(needed) = queue.bytes_with_next().filter(|_| Arc::strong_count(&queue.call) == 1) else { return };
    let call = queue.call.clone();
    drop(queue);
    if needed <= cache::limit() / SHARE {
        ahead::soon(move || {
            drop(call);
            while fetch_next().is_some() {}
        });
    }
}

fn fetch_next() -> Option<()> {
    let budget = cache::limit() / SHARE;
    let mut queue = queue();
    queue.bytes_with_next().filter(|&bytes| bytes <= budget)?;
    let (number, key) = queue.waiting.pop_first()?;
    let signs = if number < FIRST_ORDINARY_HINT { Pulse::default() } else { Pulse::of_work_ahead() };
    let Some((_, Phase::Waiting { expected_bytes: expected, fetch, .. })) =
        queue.blocks.insert(key, (number, Phase::Fetching(signs.clone())))
    else {
        unreachable!("only those that wait are in line")
    };
    queue.held_bytes += expected;
    queue.fetching += 1;
    go_on(queue);

    let (room, began) = (Room::make(expected), Instant::now());
    // A block that is known to be left out costs its reader nothing, and may never be asked for.
    let is_worth_keeping =
        |packed: &Packed| began.elapsed() > REQUEST_MIN || packed.iter().flatten().any(|chunk| !chunk.is_empty());
    let packed = signs.during(fetch).filter(is_worth_keeping);
    drop(room);
    let bytes =
        packed.as_ref().map_or(0, |it| it.iter().flatten().map(Bytes::len).sum::<usize>() + size_of_val(&it[..]))
            as u64;
    let mut here = packed.map(|packed| Phase::Here { packed, bytes, since: Instant::now(), _room: Room::make(bytes) });

    let mut queue = self::queue();
    queue.held_bytes -= expected;
    queue.fetching -= 1;
    if queue.blocks.remove(&key).is_some()
        && let Some(here) = here.take()
    {
        queue.blocks.insert(key, (number, here));
        queue.held_bytes += bytes;
    }
    drop(queue);
    FETCHED.notify_all();
    Some(())
}

impl Queue {
    fn new() -> Queue {
        Queue {
            blocks: BTreeMap::new(),
            waiting: BTreeMap::new(),
            hints: 0,
            hints_by_raster: BTreeMap::new(),
            held_bytes: 0,
            fetching: 0,
            near_at_once: NEAR_AT_ONCE_AT_FIRST,
            call: Arc::default(),
        }
    }

    fn number_hint(&mut self, raster: u64) -> u64 {
        self.hints += 1;
        let own = *self.hints_by_raster.entry(raster).and_modify(|hints| *hints += 1).or_insert(1);
        let goes_first =
            own <= EARLY_BLOCKS && self.hints_by_raster.values().any(|&hints| hints > EARLY_BLOCKS.max(4 * own));
        self.hints + if goes_first { 0 } else { FIRST_ORDINARY_HINT }
    }

    /// What counts against the limit. For a block that goes first, that is a fifth less.
    fn bytes_with_next(&self) -> Option<u64> {
        let (number, Phase::Waiting { expected_bytes, is_near, .. }) = &self.blocks[self.waiting.values().next()?]
        else {
            return None;
        };
        let bytes = self.held_bytes.saturating_add(*expected_bytes);
        let counted = if *number < FIRST_ORDINARY_HINT { bytes - bytes / 5 } else { bytes };
        (!is_near || self.fetching < self.near_at_once).then_some(counted)
    }

    /// What it gives must be dropped outside the lock.
    fn remove(&mut self, key: Key) -> Option<(u64, Phase)> {
        let (number, phase) = self.blocks.remove(&key)?;
        self.waiting.remove(&number);
        if let Phase::Here { bytes, .. } = phase {
            self.held_bytes -= bytes;
        }
        Some((number, phase))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newcomers_blocks_go_first_but_not_for_ever() {
        let mut queue = Queue::new();
        let [of_huge, of_newcomer] = [0, 1].map(|raster| Vec::from_iter((0..1000).map(|_| queue.number_hint(raster))));
        assert!(of_huge.is_sorted() && of_newcomer.is_sorted());
        assert_eq!(of_newcomer.iter().filter(|&&number| number < of_huge[0]).count() as u64, EARLY_BLOCKS);
    }
}
