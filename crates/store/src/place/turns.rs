//! A limit on the requests to one site, which pieces of work share by turns.
//!
//! In a single queue, one request would wait behind thousands of another job's, for so long that it passed for a hang.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};

use seamline_io::pulse::Pulse;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Where the requests of one piece of work wait. Only the first of them stands in the site's queue.
type Line = tokio::sync::Mutex<()>;

pub(super) struct Turns {
    requests: Semaphore,
    lines: Mutex<HashMap<usize, Weak<Line>>>,
}

impl Turns {
    pub fn new(requests: usize) -> Turns {
        Turns { requests: Semaphore::new(requests), lines: Mutex::default() }
    }

    pub fn line_of(&self, work: &Pulse) -> Arc<Line> {
        let mut lines = self.lines.lock().unwrap();
        lines.get(&work.id()).and_then(Weak::upgrade).unwrap_or_else(|| {
            let line = Arc::default();
            lines.retain(|_, line| line.strong_count() > 0);
            lines.insert(work.id(), Arc::downgrade(&line));
            line
        })
    }

    pub async fn take(&self, line: &Line) -> SemaphorePermit<'_> {
        let _is_first = line.lock().await;
        self.requests.acquire().await.expect("it is never closed")
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_request_waits_behind_only_one_of_another_jobs_backlog() {
        let (turns, works) = (Turns::new(1), [Pulse::default(), Pulse::default()]);
        let [hog, other] = works.each_ref().map(|work| turns.line_of(work));
        let held = turns.take(&hog).now_or_never();
        let mut waiting = [&hog, &hog, &hog, &other].map(|line| Box::pin(turns.take(line)));
        assert!(waiting.iter_mut().all(|request| request.now_or_never().is_none()));
        drop(held);
        assert_eq!(waiting.each_mut().map(|request| request.now_or_never().is_some()), [true, false, false, true]);
    }
}
