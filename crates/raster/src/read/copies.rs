//! The chunks that came from a store, as they were fetched, for the tiles that will want them again.
//!
//! No form of the input is more compact, and yet a node has room for only a part of what it reads. So a copy stays in the
//! [cache](crate::cache) only as long as something that was decoded from it holds its [`Origin`]. It stays longer if that
//! is pushed out unread, or if a tile expects to return. Only for such a tile is it ever written to the scratch space.
//!
//! A tile that wakes on another node than before has no copy there. Its [run](super::planner) brings the blocks between
//! those of this round too, and they wait as [spares](spare) for the next.

use std::cell::{Cell, RefCell};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use seamline_model::Rect;

use super::BlockStore;
use super::fetching::MANY_REQUESTS;
use super::planner::{Packed, Started};
use crate::cache::{Class, Key, Value};

thread_local!(static USED: RefCell<Option<Origins>> = const { RefCell::new(None) });
thread_local!(static HAS_USED_STRIPS: Cell<bool> = const { Cell::new(false) });

pub(crate) type Origins = Vec<Arc<Origin>>;

/// A hold on the copy of one block.
pub(crate) struct Origin {
    key: Key,
    pixels: usize,
    is_kept: AtomicBool,
    /// Whether its tile takes so many requests that the copy stays in any memory that is spare.
    is_dear: bool,
}

struct Copy {
    packed: Packed,
    /// By a tile that expects to return.
    is_wanted: AtomicBool,
    spill: Box<dyn Fn(&Packed) + Send + Sync>,
}

/// In the place of a copy, a block that no reader has had yet. It may still be on its way, so it is never spilled.
struct Spare(Mutex<Option<Started>>);

/// The copy of a block, from memory or from the scratch space.
pub(super) fn find(store: &BlockStore, block: Rect) -> Option<Packed> {
    let key = store.copy_key(block);
    let spared = || {
        let started = key.get::<Spare>()?.0.lock().unwrap().take()?;
        // If it has failed, its reader fetches it again and will see why.
        let packed = started.wait().ok();
        key.remove();
        packed
    };
    key.get::<Copy>().map(|copy| copy.packed.clone()).or_else(spared).or_else(|| store.read_packed(block))
}

/// Keeps a block that will take so many bytes, for a tile that will probably wake in the next round.
pub(super) fn spare(store: &BlockStore, block: Rect, started: Started, bytes: u64) {
    store.copy_key(block).put_as(Class::LaterCopy, Arc::new(Spare(Some(started).into())), bytes);
}

pub(super) fn exists(store: &BlockStore, block: Rect) -> bool {
    store.copy_key(block).is_there() || store.has_packed(block)
}

/// Holds a block that is about to be decoded, if anybody [collects](collect) its origin.
pub(super) fn hold(store: &BlockStore, block: Rect, packed: &Packed) {
    let (key, bytes) = (store.copy_key(block), packed.iter().flatten().map(Bytes::len).sum::<usize>());
    if bytes > 0 && USED.with_borrow(Option::is_some) {
        let origin = Arc::new(Origin {
            key,
            pixels: block.area(),
            is_dear: store.layers() >= MANY_REQUESTS,
            is_kept: key.get::<Copy>().is_some_and(|copy| copy.is_wanted.load(Ordering::Relaxed)).into(),
        });
        let spill = Box::new(store.keeper_of_packed(block));
        key.put_as(
            Class::Copy,
            Arc::new(Copy { packed: packed.clone(), is_wanted: false.into(), spill }),
            bytes as u64,
        );
        note(&[origin]);
    }
}

/// Does some reading, and gives the origins of what that has used.
pub(crate) fn collect<T>(read: impl FnOnce() -> T) -> (T, Origins) {
    let outer = swap(Some(Vec::new()));
    let outcome = read();
    (outcome, swap(outer).unwrap_or_default())
}

/// Begins or ends the collecting on this thread. Gives what has been collected so far.
pub(crate) fn swap(origins: Option<Origins>) -> Option<Origins> {
    USED.replace(origins)
}

/// Says that something is being used which was decoded from these.
pub(crate) fn note(origins: &[Arc<Origin>]) {
    USED.with_borrow_mut(|used| {
        let Some(used) = used else { return };
        for origin in origins {
            if !used.iter().any(|known| Arc::ptr_eq(known, origin)) {
                used.push(origin.clone());
            }
        }
    });
}

/// Says that strips from a store are being read. They are far too long to keep a copy for one tile.
pub(super) fn note_strips() {
    HAS_USED_STRIPS.set(true);
}

/// Whether this thread has read any since it last asked.
pub(crate) fn has_used_strips() -> bool {
    HAS_USED_STRIPS.take()
}

impl Origin {
    /// Leaves the copy in memory while there is room.
    pub fn leave(&self) {
        self.is_kept.store(self.key.is_there(), Ordering::Relaxed);
    }

    /// The same once a tile of so many pixels has returned, and does not expect to again. Unless the block is larger, and so
    /// has other tiles, it then gives way to the copies that are wanted.
    pub fn release(&self, tile_pixels: usize) {
        self.leave();
        if self.pixels <= tile_pixels {
            self.key.get::<Copy>().inspect(|copy| copy.is_wanted.store(false, Ordering::Relaxed));
            self.key.set_class(Class::Shortcut);
        }
    }

    /// Leaves it in memory, and then in the scratch space.
    pub fn keep(&self) {
        self.leave();
        self.key.get::<Copy>().inspect(|copy| copy.is_wanted.store(true, Ordering::Relaxed));
        self.key.set_class(Class::LaterCopy);
    }
}

impl Drop for Origin {
    fn drop(&mut self) {
        match (*self.is_kept.get_mut(), self.is_dear) {
            (true, _) => {}
            (false, true) => self.key.set_class(Class::Shortcut),
            (false, false) => self.key.remove(),
        }
    }
}

impl Value for Spare {}

impl Value for Copy {
    fn spill(&self) {
        (self.spill)(&self.packed);
    }
}
