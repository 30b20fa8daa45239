//! A few threads that wait for disks and stores, so that the solver's threads need not. They only fetch, and never
//! decode.
//!
//! A thread ends as soon as there is nothing to fetch, so that none outlives a job in a host such as Python.

use std::collections::VecDeque;
use std::sync::Mutex;

const THREADS_MAX: usize = 8;

/// More than this many waiting fetches would come too late, and are dropped.
const WAITING_MAX: usize = 32;

static FETCHES: Mutex<Fetches> = Mutex::new(Fetches { process: 0, waiting: VecDeque::new(), threads: 0 });

struct Fetches {
    /// Whose they are. A forked worker has none of its parent's threads, and must not use its parent's open files.
    process: u32,
    waiting: VecDeque<Box<dyn FnOnce() + Send>>,
    threads: usize,
}

/// Runs `fetch` on another thread, or not at all. Whoever needs the bytes must be able to fetch them too.
pub fn soon(fetch: impl FnOnce() + Send + 'static) {
    let mut fetches = FETCHES.lock().unwrap();
    let process = std::process::id();
    if fetches.process != process {
        let inherited = std::mem::replace(&mut *fetches, Fetches { process, waiting: VecDeque::new(), threads: 0 });
        std::mem::forget(inherited);
    }
    if fetches.waiting.len() >= WAITING_MAX {
        return;
    }
    fetches.waiting.push_back(Box::new(fetch));
    if fetches.threads < THREADS_MAX && std::thread::Builder::new().name("read-ahead".into()).spawn(work).is_ok() {
        fetches.threads += 1;
    }
}

fn work() {
    loop {
        let mut fetches = FETCHES.lock().unwrap();
        let Some(fetch) = fetches.waiting.pop_front() else {
            fetches.threads -= 1;
            return;
        };
        drop(fetches);
        fetch();
    }
}
