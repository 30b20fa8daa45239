//! What has been decoded, kept in memory for the tiles that will want it. Nothing here can change what is read.
//!
//! A file's blocks are seldom our tiles, and a tile also reads a strip of each neighbour. So a block is decoded for the
//! first tile that touches it, and must then wait for its own tiles. Tiles run in the order of their numbers, which
//! halve the map again and again, so what has waited longest is also what is needed last. Hence the cache drops
//!
//! 1. what is *spent*: read whole by a tile that does not expect to run again;
//! 2. what was used least recently, except that small entries have a share of their own. If it was dear to make, it is
//!    first [spilled](Value::spill) to the scratch space.
//!
//! There is one cache to a process. While tiles run it may hold what the node has [granted](grant), and what admission
//! counted for reading on each of their threads.

use std::any::Any;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use seamline_io::memory;
use seamline_model::Rect;

/// The most that is kept for readers outside a job, such as an upload.
const OUTSIDE_BYTES_MAX: u64 = 1 << 30;

/// Even where memory is plentiful, no more is kept of what will probably never be read again.
const SPENT_BYTES_MAX: u64 = 64 << 20;

const SMALL_BYTES: u64 = 1 << 10;
const SMALL_SHARE: u64 = 16;

/// What an entry counts for besides its value.
pub const ENTRY_OVERHEAD_BYTES: u64 = 256;

static CACHE: Mutex<Cache> = Mutex::new(Cache::new());

thread_local! {
    /// What this thread's tile has read whole, if the thread is in a [`Visit`].
    static READ_WHOLE: RefCell<Option<Vec<Key>>> = const { RefCell::new(None) };
}

/// What an entry holds.
pub(crate) trait Value: Any + Send + Sync {
    /// It is about to be dropped, although some tile will probably still want it.
    fn spill(&self) {}
}

/// One opened input's entries, which go when it does.
pub struct Owner(u64);

/// A value that is cheap to read again.
struct Plain<T>(Arc<T>);

impl<T: Send + Sync + 'static> Value for Plain<T> {}

/// An owner, one of its kinds of entry, and a rectangle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(u64, u64, [u64; 4]);

/// One round of one tile, on this thread.
pub struct Visit {
    _reader: Reader,
}

/// Lends the cache the memory that was counted for one reading thread. Without that, threads could push out each other's
/// blocks between two rows, and decode them again for each.
pub struct Reader(u64);

/// Memory that counts as the cache's while something is being made for it.
pub(crate) struct Room(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Class {
    Spent,
    Large,
    Small,
}

struct Entry {
    value: Arc<dyn Value>,
    bytes: u64,
    class: Class,
    used: u64,
}

/// The entries of one class, by when they were last used.
struct Queue {
    keys: BTreeMap<u64, Key>,
    bytes: u64,
}

struct Cache {
    entries: BTreeMap<Key, Entry>,
    queues: [Queue; 3],
    clock: u64,
    /// A lock for each entry that some thread is making.
    makers: BTreeMap<Key, Weak<Mutex<()>>>,
    granted: u64,
    visits: usize,
    lent: u64,
    in_the_making: u64,
}

fn cache() -> MutexGuard<'static, Cache> {
    CACHE.lock().unwrap()
}

/// Writing takes time, so other threads are let in first.
fn spill(cache: MutexGuard<Cache>, pushed_out: Vec<Arc<dyn Value>>) {
    drop(cache);
    for value in pushed_out {
        value.spill();
    }
}

/// Says how much the node can spare for decoded input, beyond what each tile's thread was admitted with.
pub fn grant(bytes: u64) {
    cache().granted = bytes;
}

impl Owner {
    /// One that has no entries yet.
    #[expect(clippy::new_without_default, reason = "no two are alike")]
    pub fn new() -> Owner {
        static OWNERS: AtomicU64 = AtomicU64::new(0);
        Owner(OWNERS.fetch_add(1, Ordering::Relaxed))
    }

    /// The entry with this number, or else what `read` gives, which is kept as one of so many bytes.
    pub fn get_or_read<T: Send + Sync + 'static, E>(
        &self,
        number: u64,
        bytes: u64,
        read: impl FnOnce() -> Result<T, E>,
    ) -> Result<Arc<T>, E> {
        let key = Key(self.0, number, [0; 4]);
        let entry = key.get_or_make(key, || {
            let room = Room::make(bytes);
            let entry = Arc::new(Plain(Arc::new(read()?)));
            drop(room);
            key.put(entry.clone(), bytes);
            Ok(entry)
        })?;
        Ok(entry.0.clone())
    }

    pub(crate) fn key(&self, kind: u64, Rect { top, left, height, width }: Rect) -> Key {
        Key(self.0, kind, [top, left, height as u64, width as u64])
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        let mut cache = cache();
        let own = cache.entries.range(Key(self.0, 0, [0; 4])..Key(self.0 + 1, 0, [0; 4]));
        let keys: Vec<_> = own.map(|(&key, _)| key).collect();
        let removed: Vec<_> = keys.into_iter().map(|key| cache.remove(key)).collect();
        // A value may hold another owner, which takes the lock as it goes.
        drop(cache);
        drop(removed);
    }
}

impl Key {
    pub fn get<T: Value>(self) -> Option<Arc<T>> {
        let value: Arc<dyn Any + Send + Sync> = cache().touch(self, None)?;
        value.downcast().ok()
    }

    /// The entry, or else what `make` gives, which is to [put](Key::put) it. Of the threads that name the same `work`,
    /// one makes and the others wait.
    pub fn get_or_make<T: Value, E>(self, work: Key, make: impl FnOnce() -> Result<Arc<T>, E>) -> Result<Arc<T>, E> {
        if let Some(value) = self.get() {
            return Ok(value);
        }
        let maker = cache().maker(work);
        let _alone = maker.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
        self.get().map_or_else(make, Ok)
    }

    /// Runs `make` unless the entry is there, or another thread is at that `work`.
    pub fn make_if_missing(self, work: Key, make: impl FnOnce()) {
        let maker = cache().maker(work);
        if let Ok(_alone) = maker.try_lock()
            && !self.is_there()
        {
            make();
        }
    }

    pub fn is_there(self) -> bool {
        cache().entries.contains_key(&self)
    }

    /// Whether some thread is at the work of this name.
    pub fn is_coming(self) -> bool {
        cache().makers.get(&self).is_some_and(|maker| maker.strong_count() > 0)
    }

    pub fn is_there_or_coming(self) -> bool {
        self.is_coming() || self.is_there()
    }

    /// Keeps a value of so many bytes, unless there is one already.
    pub fn put<T: Value>(self, value: Arc<T>, bytes: u64) {
        let mut cache = cache();
        if !cache.entries.contains_key(&self) {
            let pushed_out = cache.trim(bytes);
            let class = if bytes <= SMALL_BYTES { Class::Small } else { Class::Large };
            cache.insert(self, Entry { value, bytes: bytes + ENTRY_OVERHEAD_BYTES, class, used: 0 });
            spill(cache, pushed_out);
        }
    }

    pub fn remove(self) {
        cache().remove(self);
    }

    /// Notes that all of the entry has now been read. It stays at least until the thread's tile is done.
    pub fn was_read_whole(self) {
        READ_WHOLE.with_borrow_mut(|keys| keys.iter_mut().for_each(|keys| keys.push(self)));
    }
}

impl Visit {
    /// `reading_bytes` is what admission counted for reading on this thread.
    pub fn begin(reading_bytes: u64) -> Visit {
        READ_WHOLE.set(Some(Vec::new()));
        let reader = Reader::new(reading_bytes);
        let mut cache = cache();
        cache.visits += 1;
        // What was kept outside any job gives way.
        if cache.visits == 1 && reading_bytes == 0 {
            cache.trim(0);
        }
        Visit { _reader: reader }
    }

    /// Ends it. What a tile has read is kept for it if it will probably run again.
    pub fn end(self, will_return: bool) {
        let mut cache = cache();
        for key in READ_WHOLE.take().unwrap_or_default() {
            cache.touch(key, Some(if will_return { Class::Large } else { Class::Spent }));
        }
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        READ_WHOLE.set(None);
        cache().visits -= 1;
    }
}

impl Reader {
    /// For as long as it is held.
    pub fn new(reading_bytes: u64) -> Reader {
        cache().lent += reading_bytes;
        Reader(reading_bytes)
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        cache().lent -= self.0;
    }
}

impl Room {
    pub fn make(bytes: u64) -> Room {
        let mut room = Room(0);
        room.grow_to(bytes);
        room
    }

    pub fn grow_to(&mut self, bytes: u64) {
        if let Some(more @ 1..) = bytes.checked_sub(self.0) {
            let mut cache = cache();
            let pushed_out = cache.trim(more);
            cache.in_the_making += more;
            self.0 = bytes;
            spill(cache, pushed_out);
        }
    }

    /// Room for what no tile has asked for yet, unless it is so large that it would push out what they have.
    pub fn if_spare(bytes: u64) -> Option<Room> {
        let cache = cache();
        let spare = cache.limit().saturating_sub(cache.in_the_making);
        drop(cache);
        (bytes <= spare / 8).then(|| Room::make(bytes))
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        cache().in_the_making -= self.0;
    }
}

impl Cache {
    const fn new() -> Cache {
        Cache {
            entries: BTreeMap::new(),
            queues: [const { Queue { keys: BTreeMap::new(), bytes: 0 } }; 3],
            clock: 0,
            makers: BTreeMap::new(),
            granted: 0,
            visits: 0,
            lent: 0,
            in_the_making: 0,
        }
    }

    fn limit(&self) -> u64 {
        let shared = if self.visits > 0 { self.granted } else { memory::allowance().min(OUTSIDE_BYTES_MAX) };
        shared + self.lent
    }

    fn maker(&mut self, work: Key) -> Arc<Mutex<()>> {
        self.makers.retain(|_, maker| maker.strong_count() > 0);
        let maker = self.makers.get(&work).and_then(Weak::upgrade).unwrap_or_default();
        self.makers.insert(work, Arc::downgrade(&maker));
        maker
    }

    fn insert(&mut self, key: Key, entry: Entry) {
        self.clock += 1;
        let queue = &mut self.queues[entry.class as usize];
        queue.keys.insert(self.clock, key);
        queue.bytes += entry.bytes;
        self.entries.insert(key, Entry { used: self.clock, ..entry });
    }

    fn remove(&mut self, key: Key) -> Option<Entry> {
        let entry = self.entries.remove(&key)?;
        let queue = &mut self.queues[entry.class as usize];
        queue.keys.remove(&entry.used);
        queue.bytes -= entry.bytes;
        Some(entry)
    }

    /// Makes an entry the newest of its class, or of another.
    fn touch(&mut self, key: Key, class: Option<Class>) -> Option<Arc<dyn Value>> {
        let entry = self.remove(key)?;
        let value = entry.value.clone();
        self.insert(key, Entry { class: class.unwrap_or(entry.class), ..entry });
        Some(value)
    }

    /// Drops entries until so many more bytes fit, or none is left. Returns those that may be worth spilling.
    fn trim(&mut self, wanted: u64) -> Vec<Arc<dyn Value>> {
        let limit = self.limit();
        let mut pushed_out = Vec::new();
        loop {
            let [spent, large, small] = self.queues.each_ref().map(|queue| queue.bytes);
            let is_full = spent + large + small + self.in_the_making + wanted > limit;
            let class = if spent > SPENT_BYTES_MAX || (is_full && spent > 0) {
                Class::Spent
            } else if small > limit / SMALL_SHARE {
                Class::Small
            } else if is_full && large > 0 {
                Class::Large
            } else {
                return pushed_out;
            };
            let (_, &oldest) = self.queues[class as usize].keys.first_key_value().expect("it has bytes");
            pushed_out.extend(self.remove(oldest).filter(|_| class == Class::Large).map(|entry| entry.value));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Value for () {}

    #[test]
    fn what_is_spent_goes_first_then_what_waited_longest_and_small_entries_stay() {
        let mut cache = Cache { visits: 1, granted: 4100, ..Cache::new() };
        let key = |number| Key(0, number, [0; 4]);
        for (number, class) in (0..).zip([Class::Small, Class::Large, Class::Large, Class::Large, Class::Large]) {
            let bytes = if class == Class::Small { 100 } else { 1000 };
            cache.insert(key(number), Entry { value: Arc::new(()), bytes, class, used: 0 });
        }
        cache.touch(key(1), None);
        cache.touch(key(4), Some(Class::Spent));
        for (wanted, left) in [(0, &[0, 1, 2, 3, 4][..]), (1, &[0, 1, 2, 3]), (1001, &[0, 1, 3]), (9999, &[0])] {
            cache.trim(wanted);
            assert_eq!(cache.entries.keys().map(|key| key.1).collect::<Vec<_>>(), left);
        }
    }
}
