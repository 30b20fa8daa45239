//! The threads on which scenes are surveyed.

use std::sync::atomic::{AtomicUsize, Ordering};

use seamline_learn::Workers;

use crate::Reading;

/// What one thread of a survey may hold: blocks of a raster, or a classifier's copy of the sample.
const THREAD_BYTES: u64 = 256 << 20;

pub(super) struct Threads(usize);

impl Threads {
    /// As many as the reader allows, and has the memory for if each also needs `reading_bytes`.
    pub fn of(reading: &Reading, reading_bytes: u64) -> Threads {
        let room = reading.memory_bytes.map_or(u64::MAX, |bytes| bytes / THREAD_BYTES.saturating_add(reading_bytes));
        Threads((reading.threads as u64).min(room).max(1) as usize)
    }
}

impl Workers for Threads {
    fn run(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
        let next = AtomicUsize::new(0);
        let work = || {
            std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed)).take_while(|&at| at < count).for_each(task)
        };
        std::thread::scope(|scope| {
            // If the system has no more threads, the others do the work.
            (1..self.0.min(count)).for_each(|_| drop(std::thread::Builder::new().spawn_scoped(scope, work)));
            work();
        });
    }
}
