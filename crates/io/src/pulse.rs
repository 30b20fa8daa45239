//! Signs that some work is still reading its input. They tell a slow disk or server from one that hangs.

use std::cell::RefCell;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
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
    excused_threads: AtomicUsize,
    account: Arc<Account>,
}

/// What one piece of work has of the memory for opening files, on all its threads.
#[derive(Debug, Default)]
pub(crate) struct Account {
    pub reserved: AtomicU64,
    /// Whether a reservation has failed while others held much.
    pub was_kept_out: AtomicBool,
}

impl Pulse {
    /// That of the work on this thread, for any threads that help with it.
    pub fn current() -> Pulse {
        CURRENT.with_borrow(Clone::clone).unwrap_or_default()
    }

    /// Does some work whose [beats](beat) go to this pulse.
    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        let outer = CURRENT.replace(Some(self.clone()));
        let outcome = work();
        CURRENT.set(outer);
        outcome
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
    CURRENT.with_borrow(|pulse| pulse.iter().for_each(|pulse| pulse.0.has_beaten.store(true, Ordering::Relaxed)));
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
    let pulse = Pulse(Arc::new(Signs { account: account().unwrap_or_default(), ..Signs::default() }));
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
