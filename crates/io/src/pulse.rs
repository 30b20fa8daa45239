//! Signs that some work is still reading its input. They tell a slow disk or server from one that hangs.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Condvar, Mutex};
use std::thread;
use std::time::Duration;

/// A watcher counts such waits and reads no clock, so that time in which the whole machine was frozen does not count.
const WAIT: Duration = Duration::from_millis(250);

thread_local! {
    static CURRENT: RefCell<Option<Pulse>> = const { RefCell::new(None) };
}

/// The signs of one piece of work, on any number of threads.
#[derive(Clone, Default)]
pub struct Pulse(Arc<Signs>);

#[derive(Default)]
struct Signs {
    has_beaten: AtomicBool,
    beats: AtomicU64,
    has_advanced: AtomicBool,
    steps_expected: AtomicUsize,
    steps_done: AtomicUsize,
    excused_threads: AtomicUsize,
    account: Arc<Account>,
    /// The files that it has opened, while somebody [wants to know](noting_files).
    opened: Arc<Mutex<Option<BTreeSet<PathBuf>>>>,
    can_wait: bool,
    meter: Arc<Meter>,
}

/// The requests to stores that some work has made, repeats included, since they were last taken.
#[derive(Debug, Default)]
pub struct Meter {
    /// Those for an object.
    pub reads: AtomicU64,
    /// The dearer ones, among which are listings.
    pub writes: AtomicU64,
    /// Those of either kind that the store was too busy for.
    pub refusals: AtomicU64,
    /// The bytes that their answers have brought. Nobody takes these.
    pub received_bytes: AtomicU64,
}

/// What one piece of work has of the memory for opening files, on all its threads.
#[derive(Debug, Default)]
pub(crate) struct Account {
    pub reserved: AtomicU64,
    /// Whether a reservation that would fit by itself has failed, and whether others held much then.
    pub was_refused: AtomicBool,
    pub was_kept_out: AtomicBool,
}

impl Pulse {
    /// That of the work on this thread, for any threads that help with it.
    pub fn current() -> Pulse {
        CURRENT.with_borrow(Clone::clone).unwrap_or_default()
    }

    /// That of work whose requests are counted by a meter.
    pub fn metered(meter: Arc<Meter>) -> Pulse {
        Pulse(Arc::new(Signs { meter, ..Signs::default() }))
    }

    /// The same for work which nobody waits for yet, so that its requests may let others go first.
    pub fn of_work_ahead(meter: Arc<Meter>) -> Pulse {
        Pulse(Arc::new(Signs { can_wait: true, meter, ..Signs::default() }))
    }

    /// What counts its requests.
    pub fn meter(&self) -> Arc<Meter> {
        self.0.meter.clone()
    }

    /// Whether it is that [of work ahead](Pulse::of_work_ahead).
    pub fn can_wait(&self) -> bool {
        self.0.can_wait
    }

    /// Tells it from every other pulse that exists at the same time.
    pub fn id(&self) -> usize {
        Arc::as_ptr(&self.0).addr()
    }

    /// Does some work whose [beats](beat) go to this pulse.
    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        let outer = CURRENT.replace(Some(self.clone()));
        let outcome = work();
        CURRENT.set(outer);
        outcome
    }

    /// The share of its [expected](expect) steps that are done, if it has [advanced](advance) since the last call.
    pub fn take_advance(&self) -> Option<f32> {
        self.0.has_advanced.swap(false, Ordering::Acquire).then(|| {
            let done = self.0.steps_done.load(Ordering::Relaxed);
            done as f32 / self.0.steps_expected.load(Ordering::Relaxed).max(done) as f32
        })
    }

    /// Whether the work has shown a sign of life since the last call.
    pub fn take(&self) -> bool {
        self.0.has_beaten.swap(false, Ordering::Relaxed) || self.0.excused_threads.load(Ordering::Relaxed) > 0
    }
}

/// That of the work on this thread, if it has a pulse.
pub(crate) fn account() -> Option<Arc<Account>> {
    CURRENT.with_borrow(|pulse| Some(pulse.as_ref()?.0.account.clone()))
}

/// Says that this thread is about to ask a disk or a server for something, and so has had what it last asked for.
pub fn beat() {
    CURRENT.with_borrow(|pulse| {
        if let Some(Pulse(signs)) = pulse {
            signs.has_beaten.store(true, Ordering::Relaxed);
            signs.beats.fetch_add(1, Ordering::Relaxed);
        }
    });
}

/// A lock that is held while reading. Those who wait for it share its holder's signs of life, so that they are not taken for
/// hung behind a read that is only slow.
#[derive(Default)]
pub struct ReadingLock {
    holder: Mutex<Option<Pulse>>,
    released: Condvar,
}

/// It releases its [`ReadingLock`] when it is dropped.
pub struct ReadingGuard<'a>(&'a ReadingLock);

impl ReadingLock {
    /// Waits until it is free.
    pub fn lock(&self) -> ReadingGuard<'_> {
        let mut holder = self.holder.lock().unwrap();
        while let Some(Pulse(signs)) = holder.clone() {
            let beats = signs.beats.load(Ordering::Relaxed);
            holder = self.released.wait_timeout(holder, WAIT).unwrap().0;
            if signs.beats.load(Ordering::Relaxed) != beats && Arc::as_ptr(&signs).addr() != Pulse::current().id() {
                beat();
            }
        }
        *holder = Some(Pulse::current());
        ReadingGuard(self)
    }

    /// Takes it only if it is free.
    pub fn try_lock(&self) -> Option<ReadingGuard<'_>> {
        let mut holder = Some(self.holder.lock().unwrap()).filter(|holder| holder.is_none())?;
        *holder = Some(Pulse::current());
        Some(ReadingGuard(self))
    }
}

impl Drop for ReadingGuard<'_> {
    fn drop(&mut self) {
        *self.0.holder.lock().unwrap() = None;
        self.0.released.notify_one();
    }
}

/// What `work` gives, and the path or URL of every file that it has opened.
pub fn noting_files<T>(work: impl FnOnce() -> T) -> (T, BTreeSet<PathBuf>) {
    let pulse = Pulse::current();
    *pulse.0.opened.lock().unwrap() = Some(BTreeSet::new());
    let outcome = pulse.during(work);
    (outcome, pulse.0.opened.lock().unwrap().take().unwrap_or_default())
}

pub(crate) fn note_file(name: &Path) {
    CURRENT.with_borrow(|pulse| Some(pulse.as_ref()?.0.opened.lock().unwrap().as_mut()?.insert(name.into())));
}

/// Says that the work will [`advance`] so many more times.
pub fn expect(steps: usize) {
    Pulse::current().0.steps_expected.fetch_add(steps, Ordering::Relaxed);
}

/// Says that a part of the work is done. Unlike a [`beat`], that is never said of a try that has failed.
pub fn advance() {
    let Pulse(signs) = Pulse::current();
    signs.steps_done.fetch_add(1, Ordering::Relaxed);
    signs.has_advanced.store(true, Ordering::Release);
}

/// Waits for something that is watched elsewhere. Meanwhile the work counts as alive.
pub fn excused<T>(wait: impl FnOnce() -> T) -> T {
    let Pulse(signs) = Pulse::current();
    signs.excused_threads.fetch_add(1, Ordering::Relaxed);
    let outcome = wait();
    signs.excused_threads.fetch_sub(1, Ordering::Relaxed);
    outcome
}

/// What `work` gives, unless it shows no sign of life for longer than `is_wanted` allows. It is then left on its thread.
pub fn unless_it_hangs<T: Send + 'static>(
    work: impl FnOnce() -> T + Clone + Send + 'static,
    is_wanted: impl Fn(Duration) -> bool,
) -> Option<T> {
    let Pulse(outer) = Pulse::current();
    let pulse =
        Pulse(Arc::new(Signs { account: outer.account.clone(), opened: outer.opened.clone(), ..Signs::default() }));
    let (under_way, end) = mpsc::channel::<()>();
    let (its_pulse, its_work) = (pulse.clone(), work.clone());
    let spawned = thread::Builder::new().name("look".into()).spawn(move || {
        let _under_way = under_way;
        its_pulse.during(its_work)
    });
    let Ok(thread) = spawned else { return Some(work()) };
    let mut silence = Duration::ZERO;
    while end.recv_timeout(WAIT) == Err(RecvTimeoutError::Timeout) {
        silence += WAIT;
        if pulse.take() {
            beat();
            silence = Duration::ZERO;
        }
        if !is_wanted(silence) {
            return None;
        }
    }
    beat();
    Some(thread.join().unwrap_or_else(|panic| resume_unwind(panic)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn who_waits_for_a_lock_is_alive_only_while_its_holder_is() {
        let (lock, holder, waiter) = (ReadingLock::default(), Pulse::default(), Pulse::default());
        let guard = holder.during(|| lock.lock());
        thread::scope(|scope| {
            scope.spawn(|| waiter.during(|| drop(lock.lock())));
            thread::sleep(2 * WAIT);
            assert!(!waiter.take() && lock.try_lock().is_none());
            while !waiter.take() {
                holder.during(beat);
                thread::sleep(WAIT / 10);
            }
            drop(guard);
        });
        assert!(lock.try_lock().is_some());
    }
}
