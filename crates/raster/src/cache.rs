//! What has been decoded, kept in memory for the tiles that will want it. Nothing here can change what is read.
//!
//! A file's blocks are seldom our tiles, and a tile also reads a strip of each neighbour. So a block is decoded for the
//! first tile that touches it, and must then wait for its own tiles. Tiles run in the order of their numbers, which
//! halve the map again and again, so what has waited longest is also what is needed last. Each entry has a [`Class`], which
//! says how soon it goes. Within a class, the one that was used least recently goes first, but for a [`Class::LaterCopy`].
//!
//! It never drops the few entries that a tile is [reading](Key::note_reading). A block that is decoded for one strip
//! would otherwise push out the other's, row after row.
//!
//! There is one cache to a process. While tiles run it may hold what the node has [granted](grant), and what admission
//! counted for reading on each of their threads.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, MutexGuard, Weak};

use seamline_io::pulse::ReadingLock;
use seamline_io::{PerProcess, memory};
use seamline_model::Rect;

/// The most that is kept for readers outside a job, such as an upload.
const OUTSIDE_BYTES_MAX: u64 = 1 << 30;

/// Even where memory is plentiful, no more is kept for each thread of what will probably never be read again.
const SPENT_BYTES_MAX: u64 = 8 << 20;

/// A rectangle that is no larger than an entry touches so many at most.
const BEING_READ_MAX: usize = 4;

/// Most blocks are wanted again soon or much later, so a few decoded ones do, and a copy is several times smaller.
const COPY_BYTES_PER_DECODED_BYTE: u64 = 2;

const HELD_SHARE: u64 = 4;

const SMALL_BYTES: u64 = 1 << 10;
const SMALL_SHARE: u64 = 16;

/// What an entry counts for besides its value.
pub const ENTRY_OVERHEAD_BYTES: u64 = 256;

/// A forked child may give back what only its parent has counted, so no sum goes below 0.
static CACHE: PerProcess<Cache> = PerProcess::new(Cache::new);

thread_local! {
    /// What this thread's tile has read whole, if the thread is in a [`Visit`].
    static READ_WHOLE: RefCell<Option<Vec<Key>>> = const { RefCell::new(None) };
    /// What it has read last, oldest first.
    static BEING_READ: RefCell<Vec<Key>> = const { RefCell::new(Vec::new()) };
    /// What admission counted for its reading.
    static READING_BYTES: Cell<u64> = const { Cell::new(0) };
}

/// What an entry holds.
pub(crate) trait Value: Any + Send + Sync {
    /// It is about to be dropped, although some tile may still want it.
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
pub(crate) struct Visit {
    _reader: Reader,
}

/// Lends the cache the memory that was counted for one reading thread. Without that, threads could push out each other's
/// blocks between two rows, and decode them again for each.
pub struct Reader(u64);

/// A tile that will soon run. While there is one, the cache keeps its size though no tile is running.
pub(crate) struct Awaited(());

/// Memory that counts as the cache's while something is being made for it.
pub(crate) struct Room(u64);

/// The memory of something that an open raster holds on to, such as a part of its list of files.
pub(crate) enum Held {
    Reserved { _reservation: memory::Reservation },
    InCache(u64),
}

/// Why an entry is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    /// It has been read whole, by tiles that will not read it again. It goes first.
    Spent,
    /// It may save a tile some work in a later round. It goes next, and is never spilled.
    Shortcut,
    /// It saves a tile a request in a later round. It goes before any other copy, since it can be spilled. The newest goes
    /// first: that round has the same order as this one, and would push out each of the last before it got to them.
    LaterCopy,
    /// It saves a tile a request. Copies get [more room](COPY_BYTES_PER_DECODED_BYTE) than the entries that wait.
    Copy,
    /// It waits for its tiles.
    Waiting,
    /// A little of a block that may be long gone. Such entries have a share of their own.
    Small,
}

/// The queue of the entries that are being read, after those of the classes.
const HELD: usize = Class::Small as usize + 1;

struct Entry {
    value: Arc<dyn Value>,
    bytes: u64,
    class: Class,
    is_being_read: bool,
    used: u64,
}

impl Entry {
    fn queue(&self) -> usize {
        if self.is_being_read { HELD } else { self.class as usize }
    }
}

/// The entries of one class, by when they were last used.
struct Queue {
    keys: BTreeMap<u64, Key>,
    bytes: u64,
}

struct Cache {
    entries: BTreeMap<Key, Entry>,
    queues: [Queue; HELD + 1],
    clock: u64,
    /// A lock for each entry that some thread is making.
    makers: BTreeMap<Key, Weak<ReadingLock>>,
    granted: u64,
    visits: usize,
    awaited: usize,
    lent: u64,
    in_the_making: u64,
    /// See [`Held`].
    held: u64,
    /// What the planner holds.
    fetched: u64,
    /// So much of what is spent has [turned out](regret) to be worth keeping.
    regretted: u64,
}

fn cache() -> MutexGuard<'static, Cache> {
    CACHE.lock().unwrap()
}

/// Writing takes time, so other threads are let in first. A value may also take the lock as it goes.
fn spill(cache: MutexGuard<Cache>, pushed_out: Vec<Entry>) {
    drop(cache);
    for Entry { value, class, .. } in pushed_out {
        if matches!(class, Class::Waiting | Class::LaterCopy) {
            value.spill();
        }
    }
}

/// Says how much the node can spare for decoded input, beyond what each tile's thread was admitted with.
pub fn grant(bytes: u64) {
    cache().granted = bytes;
}

/// How much it may hold. Between two tiles that is no more than during one.
pub(crate) fn limit() -> u64 {
    let cache = cache();
    if cache.granted > 0 { cache.granted + cache.lent } else { cache.limit() }
}

/// Says how many bytes are on their way from files, or wait for their readers. They count as the cache's.
pub(crate) fn note_fetched(bytes: u64) {
    cache().fetched = bytes;
}

/// Pushes out what those bytes leave no room for.
pub(crate) fn make_room() {
    let mut cache = cache();
    let pushed_out = cache.trim(0);
    spill(cache, pushed_out);
}

/// Says that so many bytes had to be decoded again for a neighbour, as they are where tiles read far beyond their edges.
/// More of what is spent is then kept.
pub(crate) fn regret(bytes: u64) {
    cache().regretted += 4 * bytes;
}

/// Its [limit] for each tile that is running.
pub(crate) fn limit_of_a_thread() -> u64 {
    let visits = cache().visits.max(1);
    limit() / visits as u64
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
        self.get_or_read_sized(number, || {
            let _room = Room::make(bytes);
            read().map(|value| (value, bytes))
        })
    }

    /// The same if only `read` can say how many bytes it takes.
    pub fn get_or_read_sized<T: Send + Sync + 'static, E>(
        &self,
        number: u64,
        read: impl FnOnce() -> Result<(T, u64), E>,
    ) -> Result<Arc<T>, E> {
        let key = Key(self.0, number, [0; 4]);
        let entry = key.get_or_make(key, || {
            let (value, bytes) = read()?;
            let entry = Arc::new(Plain(Arc::new(value)));
            key.put(entry.clone(), bytes);
            Ok(entry)
        })?;
        Ok(entry.0.clone())
    }

    pub(crate) fn key(&self, kind: u64, Rect { top, left, height, width }: Rect) -> Key {
        Key(self.0, kind, [top, left, height as u64, width as u64])
    }

    /// Drops all its entries.
    pub(crate) fn clear(&self) {
        let mut cache = cache();
        let own = cache.entries.range(Key(self.0, 0, [0; 4])..Key(self.0 + 1, 0, [0; 4]));
        let keys: Vec<_> = own.map(|(&key, _)| key).collect();
        let removed: Vec<_> = keys.into_iter().map(|key| cache.remove(key)).collect();
        if cache.entries.is_empty() {
            cache.regretted = 0;
        }
        // A value may hold another owner, which takes the lock as it goes.
        drop(cache);
        drop(removed);
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.clear();
    }
}

impl Key {
    pub fn get<T: Value>(self) -> Option<Arc<T>> {
        let value: Arc<dyn Any + Send + Sync> = cache().note_use(self)?.value.clone();
        value.downcast().ok()
    }

    /// The entry, or else what `make` gives, which is to [put](Key::put) it. Of the threads that name the same `work`,
    /// one makes and the others wait.
    pub fn get_or_make<T: Value, E>(self, work: Key, make: impl FnOnce() -> Result<Arc<T>, E>) -> Result<Arc<T>, E> {
        if let Some(value) = self.get() {
            return Ok(value);
        }
        let maker = cache().maker(work);
        let _alone = maker.lock();
        self.get().map_or_else(make, Ok)
    }

    /// Runs `make` unless the entry is there, or another thread is at that `work`.
    pub fn make_if_missing(self, work: Key, make: impl FnOnce()) {
        let maker = cache().maker(work);
        if let Some(_alone) = maker.try_lock()
            && !self.is_there()
        {
            make();
        }
    }

    /// Whoever asks will soon want it, so this counts as a use.
    pub fn is_there(self) -> bool {
        cache().note_use(self).is_some()
    }

    /// Whether some thread is at the work of this name.
    pub fn is_coming(self) -> bool {
        cache().makers.get(&self).is_some_and(|maker| maker.strong_count() > 0)
    }

    /// It [is coming](Key::is_coming) until what this gives is dropped.
    pub fn promise(self) -> impl Sized {
        cache().maker(self)
    }

    pub fn is_there_or_coming(self) -> bool {
        self.is_coming() || self.is_there()
    }

    /// Keeps a value of so many bytes, unless there is one already.
    pub fn put<T: Value>(self, value: Arc<T>, bytes: u64) {
        self.put_as(if bytes <= SMALL_BYTES { Class::Small } else { Class::Waiting }, value, bytes);
    }

    pub fn put_as<T: Value>(self, class: Class, value: Arc<T>, bytes: u64) {
        let mut cache = cache();
        if !cache.entries.contains_key(&self) {
            let pushed_out = cache.trim(bytes);
            cache.insert(
                self,
                Entry { value, bytes: bytes + ENTRY_OVERHEAD_BYTES, class, is_being_read: false, used: 0 },
            );
            spill(cache, pushed_out);
        }
    }

    pub fn set_class(self, class: Class) {
        cache().change(self, |entry| entry.class = class);
    }

    pub fn remove(self) {
        let _removed = cache().remove(self);
    }

    /// Notes that the thread's tile, if it has one, is reading the entry.
    pub fn note_reading(self) {
        if READ_WHOLE.with_borrow(Option::is_none) {
            return;
        }
        BEING_READ.with_borrow_mut(|keys| {
            let mut cache = cache();
            keys.retain(|&key| key != self);
            keys.push(self);
            cache.change(self, |entry| entry.is_being_read = true);
            keys.drain(..keys.len().saturating_sub(BEING_READ_MAX)).for_each(|key| cache.stop_reading(key));
        });
    }

    /// The same for an entry that is cheap to get back. The tile holds on to no more than was counted for its reading.
    pub fn note_reading_if_it_fits(self) {
        self.note_reading();
        BEING_READ.with_borrow_mut(|keys| {
            let mut cache = cache();
            let bytes = |cache: &Cache, key: &Key| cache.entries.get(key).map_or(0, |entry| entry.bytes);
            while keys.len() > 1 && keys.iter().map(|key| bytes(&cache, key)).sum::<u64>() > READING_BYTES.get() {
                cache.stop_reading(keys.remove(0));
            }
        });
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
        READING_BYTES.set(reading_bytes);
        let reader = Reader::new(reading_bytes);
        let mut cache = cache();
        cache.visits += 1;
        // What was kept outside any job gives way.
        if cache.visits == 1 && reading_bytes == 0 {
            let pushed_out = cache.trim(0);
            spill(cache, pushed_out);
        }
        Visit { _reader: reader }
    }

    /// Ends it. What a tile has read is kept for it if it will probably run again.
    pub fn end(&self, will_return: bool) {
        let mut cache = cache();
        for key in READ_WHOLE.take().unwrap_or_default() {
            cache.change(key, |entry| entry.class = if will_return { Class::Waiting } else { Class::Spent });
        }
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        READ_WHOLE.set(None);
        let mut cache = cache();
        BEING_READ.take().into_iter().for_each(|key| cache.stop_reading(key));
        cache.visits -= 1;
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
        let mut cache = cache();
        cache.lent = cache.lent.saturating_sub(self.0);
    }
}

impl Awaited {
    pub fn new() -> Awaited {
        cache().awaited += 1;
        Awaited(())
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        let mut cache = cache();
        cache.awaited = cache.awaited.saturating_sub(1);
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
}

impl Drop for Room {
    fn drop(&mut self) {
        let mut cache = cache();
        cache.in_the_making = cache.in_the_making.saturating_sub(self.0);
    }
}

impl Held {
    /// A running job's comes out of the cache as far as that can spare it. It would keep other jobs from being opened.
    pub fn of(reservation: memory::Reservation) -> Held {
        let (mut cache, bytes) = (cache(), reservation.bytes());
        if cache.held + bytes > cache.granted / HELD_SHARE {
            return Held::Reserved { _reservation: reservation };
        }
        cache.held += bytes;
        Held::InCache(bytes)
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        if let Held::InCache(bytes) = *self {
            let mut cache = cache();
            cache.held = cache.held.saturating_sub(bytes);
        }
    }
}

impl Cache {
    const fn new() -> Cache {
        Cache {
            entries: BTreeMap::new(),
            queues: [const { Queue { keys: BTreeMap::new(), bytes: 0 } }; HELD + 1],
            clock: 0,
            makers: BTreeMap::new(),
            granted: 0,
            visits: 0,
            awaited: 0,
            lent: 0,
            in_the_making: 0,
            held: 0,
            fetched: 0,
            regretted: 0,
        }
    }

    fn limit(&self) -> u64 {
        let is_in_a_job = self.visits > 0 || (self.awaited > 0 && self.granted > OUTSIDE_BYTES_MAX);
        let shared = if is_in_a_job { self.granted } else { memory::allowance().min(OUTSIDE_BYTES_MAX) };
        shared + self.lent
    }

    fn maker(&mut self, work: Key) -> Arc<ReadingLock> {
        self.makers.retain(|_, maker| maker.strong_count() > 0);
        let maker = self.makers.get(&work).and_then(Weak::upgrade).unwrap_or_default();
        self.makers.insert(work, Arc::downgrade(&maker));
        maker
    }

    fn insert(&mut self, key: Key, entry: Entry) {
        self.clock += 1;
        let queue = &mut self.queues[entry.queue()];
        queue.keys.insert(self.clock, key);
        queue.bytes += entry.bytes;
        self.entries.insert(key, Entry { used: self.clock, ..entry });
    }

    fn remove(&mut self, key: Key) -> Option<Entry> {
        let entry = self.entries.remove(&key)?;
        let queue = &mut self.queues[entry.queue()];
        queue.keys.remove(&entry.used);
        queue.bytes -= entry.bytes;
        Some(entry)
    }

    /// Changes an entry, and makes it the newest of its queue.
    fn change(&mut self, key: Key, change: impl FnOnce(&mut Entry)) -> Option<&Entry> {
        let mut entry = self.remove(key)?;
        change(&mut entry);
        self.insert(key, entry);
        self.entries.get(&key)
    }

    /// A copy for a later round keeps its place, since the newest of those go first.
    fn note_use(&mut self, key: Key) -> Option<&Entry> {
        if self.entries.get(&key)?.class == Class::LaterCopy {
            self.entries.get(&key)
        } else {
            self.change(key, |_| ())
        }
    }

    fn stop_reading(&mut self, key: Key) {
        self.change(key, |entry| entry.is_being_read = false);
    }

    /// Takes entries out until so many more bytes fit, or none is left.
    fn trim(&mut self, wanted: u64) -> Vec<Entry> {
        let limit = self.limit();
        let mut pushed_out = Vec::new();
        loop {
            let all @ [spent, shortcuts, later, copies, waiting, small, _] =
                self.queues.each_ref().map(|queue| queue.bytes);
            let is_full = all.iter().sum::<u64>() + self.in_the_making + self.held + self.fetched + wanted > limit;
            let with_room = self.regretted + SPENT_BYTES_MAX * self.visits.max(1) as u64;
            let class = if spent > if is_full { self.regretted.min(waiting) } else { with_room } {
                Class::Spent
            } else if small > limit / SMALL_SHARE {
                Class::Small
            } else if is_full && shortcuts > 0 {
                Class::Shortcut
            } else if is_full && later + copies > COPY_BYTES_PER_DECODED_BYTE * waiting {
                if later > 0 { Class::LaterCopy } else { Class::Copy }
            } else if is_full && waiting > 0 {
                Class::Waiting
            } else {
                return pushed_out;
            };
            let mut keys = self.queues[class as usize].keys.values();
            let &first = if class == Class::LaterCopy { keys.next_back() } else { keys.next() }.expect("it has bytes");
            pushed_out.extend(self.remove(first));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Class::*;
    use super::{Arc, Cache, Entry, Key, Value};

    impl Value for () {}

    #[test]
    fn what_is_spent_goes_first_then_whichever_exceeds_its_share_and_small_entries_stay() {
        let mut cache = Cache { visits: 1, granted: 6100, ..Cache::new() };
        let key = |number| Key(0, number, [0; 4]);
        for (number, class) in (0..).zip([Small, Waiting, Waiting, Copy, LaterCopy, Shortcut, Spent]) {
            let bytes = if class == Small { 100 } else { 1000 };
            cache.insert(key(number), Entry { value: Arc::new(()), bytes, class, is_being_read: false, used: 0 });
        }
        cache.change(key(1), |_| ());
        let steps = [
            (1, &[0, 1, 2, 3, 4, 5][..]),
            (1001, &[0, 1, 2, 3, 4]),
            (2001, &[0, 1, 3, 4]),
            (4001, &[0, 3]),
            (9999, &[0]),
        ];
        for (wanted, left) in steps {
            cache.trim(wanted);
            assert_eq!(cache.entries.keys().map(|key| key.1).collect::<Vec<_>>(), left);
        }
    }

    #[test]
    fn of_more_copies_than_fit_a_later_round_finds_the_first() {
        let mut cache = Cache { visits: 1, granted: 4000, ..Cache::new() };
        for number in 0..20 {
            let entry = Entry { value: Arc::new(()), bytes: 1000, class: LaterCopy, is_being_read: false, used: 0 };
            cache.note_use(Key(0, 0, [0; 4]));
            cache.trim(entry.bytes);
            cache.insert(Key(0, number, [0; 4]), entry);
        }
        assert_eq!(cache.entries.keys().map(|key| key.1).collect::<Vec<_>>(), [0, 1, 2, 19]);
    }
}
