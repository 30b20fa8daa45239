//! A few threads that wait for disks and stores, so that the solver's threads need not. They only fetch, and never decode.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, LazyLock, Mutex};

const THREADS: usize = 8;

/// More than this many waiting fetches would come too late, and are dropped.
const WAITING_MAX: usize = 32;

type Fetch = Box<dyn FnOnce() + Send>;

pub(super) fn soon(fetch: impl FnOnce() + Send + 'static) {
    static WAITING: LazyLock<SyncSender<Fetch>> = LazyLock::new(|| {
        let (sender, waiting) = sync_channel::<Fetch>(WAITING_MAX);
        let waiting = Arc::new(Mutex::new(waiting));
        for waiting in std::iter::repeat_n(waiting, THREADS) {
            let next = move || waiting.lock().unwrap().recv().ok();
            // Without the threads, every read fetches for itself.
            let _ = std::thread::Builder::new().name("fetch-ahead".into()).spawn(move || {
                while let Some(fetch) = next() {
                    fetch();
                }
            });
        }
        sender
    });
    let _ = WAITING.try_send(Box::new(fetch));
}
