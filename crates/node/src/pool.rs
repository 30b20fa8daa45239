//! Threads for work that blocks: the solver's, and the disk's.
//!
//! A pool has no limit on its queue, because the protocol limits how much it asks for at once.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, OnceLock};
use std::time::Duration;

/// A thread that has had no work for this long ends, which also lets the allocator give its memory back.
const IDLE_MAX: Duration = Duration::from_secs(10);

static IDLE_HOOK: OnceLock<fn(bool)> = OnceLock::new();

/// Has `hook` told `false` before a node's first solver thread starts, and `true` when its last has ended.
pub fn watch_idleness(hook: fn(bool)) {
    IDLE_HOOK.get_or_init(|| hook);
}

static WAIT_HOOK: OnceLock<fn()> = OnceLock::new();

/// Has each of a node's lasting threads call `hook` whenever it is about to wait for work.
pub fn watch_waiting(hook: fn()) {
    WAIT_HOOK.get_or_init(|| hook);
}

/// Calls [that hook](watch_waiting).
pub(crate) fn before_waiting() {
    if let Some(hook) = WAIT_HOOK.get() {
        hook();
    }
}

type Work = Box<dyn FnOnce() + Send>;

/// Runs work in the order given. A thread starts only when work would otherwise wait, so a small job starts few.
pub(crate) struct Pool {
    name: &'static str,
    threads_max: usize,
    niceness: u8,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    wake: Condvar,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Work>,
    threads: usize,
    idle: usize,
    closed: bool,
    idle_hook: Option<fn(bool)>,
}

impl Pool {
    /// Its threads are so much nicer than the process.
    pub fn new(name: &'static str, threads_max: usize, niceness: u8) -> Pool {
        Pool { name, threads_max: threads_max.max(1), niceness, shared: Arc::default() }
    }

    /// Makes this the pool whose idleness is [watched](watch_idleness).
    pub fn watched(self) -> Pool {
        self.shared.state.lock().unwrap().idle_hook = IDLE_HOOK.get().copied();
        self
    }

    /// No thread starts from now on while there are so many.
    pub fn limit_threads(&mut self, threads_max: usize) {
        self.threads_max = threads_max.max(1);
    }

    pub fn spawn(&self, work: impl FnOnce() + Send + 'static) {
        let mut state = self.shared.state.lock().unwrap();
        state.queue.push_back(Box::new(work));
        if state.queue.len() > state.idle && state.threads < self.threads_max {
            if let Some(hook) = state.idle_hook.filter(|_| state.threads == 0) {
                hook(false);
            }
            let (shared, niceness) = (self.shared.clone(), self.niceness);
            match std::thread::Builder::new().name(self.name.into()).spawn(move || shared.serve(niceness)) {
                Ok(_) => state.threads += 1,
                Err(error) => assert!(state.threads > 0, "cannot start a {} thread: {error}", self.name),
            }
        }
        drop(state);
        self.shared.wake.notify_one();
    }
}

/// Work that has not begun is dropped, and nobody waits for work that has.
impl Drop for Pool {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock().unwrap();
        state.closed = true;
        state.queue.clear();
        self.shared.wake.notify_all();
    }
}

impl Shared {
    fn serve(&self, niceness: u8) {
        lower_priority(niceness);
        while let Some(work) = self.next() {
            // A node that lost work but still answered would hold up its jobs for ever. A dead one is replaced.
            if catch_unwind(AssertUnwindSafe(work)).is_err() {
                std::process::exit(1);
            }
        }
    }

    fn next(&self) -> Option<Work> {
        before_waiting();
        let mut state = self.state.lock().unwrap();
        state.idle += 1;
        state =
            self.wake.wait_timeout_while(state, IDLE_MAX, |state| state.queue.is_empty() && !state.closed).unwrap().0;
        let work = state.queue.pop_front();
        state.idle -= 1;
        state.threads -= usize::from(work.is_none());
        if let Some(hook) = state.idle_hook.filter(|_| state.threads == 0) {
            hook(true);
        }
        work
    }
}

/// Only on Linux is niceness a thread's own; elsewhere it would slow the whole node.
fn lower_priority(niceness: u8) {
    if cfg!(target_os = "linux")
        && niceness > 0
        && let Err(error) = rustix::process::nice(niceness.into())
    {
        tracing::warn!(%error, "the solver runs at normal priority");
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn work_runs_on_as_many_threads_as_allowed_and_no_more() {
        let (pool, together) = (Pool::new("test", 3, 0), Arc::new(Barrier::new(3)));
        let (done, threads) = mpsc::channel();
        for _ in 0..30 {
            let (done, together) = (done.clone(), together.clone());
            pool.spawn(move || done.send((together.wait(), std::thread::current().id()).1).unwrap());
        }
        assert_eq!(threads.iter().take(30).collect::<std::collections::HashSet<_>>().len(), 3);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn only_the_pools_threads_are_nicer() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let (before, pool) = (niceness(), Pool::new("test", 1, 10));
        let (done, result) = mpsc::channel();
        pool.spawn(move || done.send(niceness()).unwrap());
        assert_eq!(result.recv().unwrap(), (before + 10).min(19));
        assert_eq!(niceness(), before);
    }
}
