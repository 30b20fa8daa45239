//! Calls to the storage of a job's output, which may never return.
//!
//! A thread cannot be taken out of such a call. So the call gets a thread of its own, and whoever needs it waits only for
//! as long as that makes sense. The node remembers the calls that were left behind, until they return.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, LazyLock, Mutex, Weak, mpsc};
use std::time::Duration;

use seamline_protocol::JobId;

use crate::pool::Pool;

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Each call that was left behind may hold a block of a raster.
const LEFT_BEHIND_MAX: usize = 4;

static THREADS: LazyLock<Pool> = LazyLock::new(|| Pool::new("storage", usize::MAX, 0));
static LEFT_BEHIND: Mutex<Vec<Weak<JobId>>> = Mutex::new(Vec::new());

/// What `work` gives, unless it stops being wanted first.
pub(crate) fn run<T: Send + 'static>(
    job: JobId,
    work: impl FnOnce() -> T + Send + 'static,
    is_wanted: impl Fn() -> bool,
) -> Option<T> {
    let (sender, outcome) = mpsc::channel();
    let under_way = Arc::new(job);
    let call = Arc::downgrade(&under_way);
    THREADS.spawn(move || {
        let _ = sender.send(catch_unwind(AssertUnwindSafe(work)));
        drop(under_way);
    });
    loop {
        if let Ok(outcome) = outcome.recv_timeout(LOOK_EVERY) {
            return Some(outcome.unwrap_or_else(|panic| resume_unwind(panic)));
        }
        if !is_wanted() {
            LEFT_BEHIND.lock().unwrap().push(call);
            return None;
        }
    }
}

/// Whether a call for this job was left behind, and has yet to return.
pub(crate) fn hangs(job: JobId) -> bool {
    left_behind().contains(&job)
}

/// Whether one for any job was.
pub(crate) fn any_hangs() -> bool {
    !left_behind().is_empty()
}

/// Whether so many were that no more should be risked without need.
pub(crate) fn are_too_many() -> bool {
    left_behind().len() >= LEFT_BEHIND_MAX
}

fn left_behind() -> Vec<JobId> {
    let mut calls = LEFT_BEHIND.lock().unwrap();
    calls.retain(|call| call.strong_count() > 0);
    calls.iter().filter_map(|call| call.upgrade().map(|job| *job)).collect()
}
