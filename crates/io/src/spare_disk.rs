//! How much of its `--disk` this process can spare for what only saves time. It shrinks as saved data grows.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

static SHARES: AtomicU64 = AtomicU64::new(0);
static BYTES: AtomicU64 = AtomicU64::new(0);

/// No sum of so much overflows.
const SHARE_BYTES_MAX: u64 = 1 << 50;

/// What one node spares, until this is dropped. Those of several in one process, as in Python, add up.
pub struct Share(u64);

impl Share {
    /// One of so many bytes.
    pub fn new(bytes: u64) -> Share {
        let mut share = Share(0);
        share.set(bytes);
        SHARES.fetch_add(1, Relaxed);
        share
    }

    /// Whoever holds more than there then is gives the rest back.
    pub fn set(&mut self, bytes: u64) {
        let before = std::mem::replace(&mut self.0, bytes.min(SHARE_BYTES_MAX));
        BYTES.fetch_add(self.0.wrapping_sub(before), Relaxed);
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        SHARES.fetch_sub(1, Relaxed);
        self.set(0);
    }
}

/// The sum of the shares. A process that runs no node has no limit.
pub fn bytes() -> u64 {
    if SHARES.load(Relaxed) == 0 { u64::MAX } else { BYTES.load(Relaxed) }
}
