//! Threads that wait for disks, and for the headers and indexes of files in stores, so that the solver's threads need not.
//! They never decode.
//!
//! A thread ends soon after there is nothing to fetch, so that none outlives a job in a host such as Python.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Condvar;
use std::time::Duration;

use crate::PerProcess;

/// There is a thread for so many bytes of the process's [allowance](crate::memory::allowance), within these limits.
const BYTES_PER_THREAD: u64 = 2 << 20;
const THREADS_MIN: u64 = 8;
const THREADS_MAX: u64 = 128;

/// More than this many waiting fetches would come too late, and are dropped.
const WAITING_MAX: usize = 1024;

/// To start a thread costs more than a fetch, so one waits so long for the next.
const IDLE_MAX: Duration = Duration::from_millis(500);

static WANTED: Condvar = Condvar::new();
static FETCHES: PerProcess<Fetches> = PerProcess::new(Fetches::default);

thread_local!(static IS_FORESEEING: Cell<bool> = const { Cell::new(false) });

#[derive(Default)]
struct Fetches {
    waiting: VecDeque<Box<dyn FnOnce() + Send>>,
    threads: usize,
    idle: usize,
}

/// Runs `fetch` on another thread, or not at all. Whoever needs the bytes must be able to fetch them too.
pub fn soon(fetch: impl FnOnce() + Send + 'static) {
    let threads_max = (crate::memory::allowance() / BYTES_PER_THREAD).clamp(THREADS_MIN, THREADS_MAX) as usize;
    let mut fetches = FETCHES.lock().unwrap();
    if fetches.waiting.len() >= WAITING_MAX {
        return;
    }
    fetches.waiting.push_back(Box::new(fetch));
    if fetches.waiting.len() <= fetches.idle {
        WANTED.notify_one();
    } else if fetches.threads < threads_max && std::thread::Builder::new().name("read-ahead".into()).spawn(work).is_ok()
    {
        fetches.threads += 1;
    }
}

/// Gives hints so early that they are only to be noted. The same ones follow when it is time to fetch.
pub fn foreseeing(hint: impl FnOnce()) {
    struct Reset;
    impl Drop for Reset {
        fn drop(&mut self) {
            IS_FORESEEING.set(false);
        }
    }
    IS_FORESEEING.set(true);
    let _reset = Reset;
    hint();
}

/// Whether this thread's hints are [that early](foreseeing).
pub fn is_foreseeing() -> bool {
    IS_FORESEEING.get()
}

fn work() {
    loop {
        let mut fetches = FETCHES.lock().unwrap();
        fetches.idle += 1;
        (fetches, _) = WANTED.wait_timeout_while(fetches, IDLE_MAX, |fetches| fetches.waiting.is_empty()).unwrap();
        fetches.idle -= 1;
        let Some(fetch) = fetches.waiting.pop_front() else {
            fetches.threads -= 1;
            return;
        };
        drop(fetches);
        fetch();
    }
}
