//! Waiting for many files at once.

use std::sync::atomic::{AtomicUsize, Ordering};

/// Does some work for each item, on several threads, and stops soon after the first failure.
pub fn side_by_side<T: Sync, R: Send, E: Send>(
    items: &[T],
    threads: usize,
    work: impl Fn(&T) -> Result<R, E> + Sync,
) -> Result<Vec<R>, E> {
    let next = AtomicUsize::new(0);
    let take = || Some(next.fetch_add(1, Ordering::Relaxed)).filter(|&i| i < items.len());
    let stop = |_: &E| next.store(items.len(), Ordering::Relaxed);
    let share = || std::iter::from_fn(take).map(|i| (i, work(&items[i]).inspect_err(stop))).collect::<Vec<_>>();
    let (pulse, held) = (seamline_io::pulse::Pulse::current(), crate::Held::here());
    let share = || held.during(share);
    let mut results: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads.min(items.len())).map(|_| scope.spawn(|| pulse.during(share))).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("the work does not panic")).collect()
    });
    results.sort_by_key(|&(i, _)| i);
    results.into_iter().map(|(_, result)| result).collect()
}
