//! The threads on which the libraries for JPEG and Zarr decode.

use std::sync::Arc;

use rayon::{ThreadPool, ThreadPoolBuilder};
use seamline_io::pulse::Pulse;
use seamline_io::{PerProcess, is_forked};

/// Calls a library that hands work to `rayon`. The global pool of a forked process may have no threads, and would never
/// do that work, so such a process has another.
pub(super) fn with_pool<T: Send>(decode: impl FnOnce() -> T + Send) -> T {
    static POOL: PerProcess<Option<Arc<ThreadPool>>> = PerProcess::new(|| None);
    if !is_forked() {
        return decode();
    }
    let mut kept = POOL.lock().unwrap();
    *kept = kept.take().or_else(|| ThreadPoolBuilder::new().build().ok().map(Arc::new));
    let (pool, pulse) = (kept.clone(), Pulse::current());
    drop(kept);
    pool.expect("threads can be started").install(|| pulse.during(decode))
}
