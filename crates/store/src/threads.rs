//! Waiting for many files at once.

use std::convert::Infallible;
use std::sync::atomic::{AtomicUsize, Ordering};

use seamline_io::memory;
use seamline_io::pulse::Pulse;

use crate::{Held, Lookups};

/// What the threads that help with some work take over from the one that does it.
pub(crate) struct Context(Pulse, Held, Option<Lookups>);

impl Context {
    pub fn here() -> Context {
        Context(Pulse::current(), Held::here(), Lookups::current())
    }

    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        let Context(pulse, held, lookups) = self;
        let work = || pulse.during(|| held.during(work));
        match lookups {
            Some(lookups) => lookups.during(work),
            None => work(),
        }
    }
}

/// Does some work for each item, on several threads, and stops soon after the first failure.
pub fn side_by_side<T: Sync, R: Send, E: Send>(
    items: &[T],
    threads: usize,
    work: impl Fn(&T) -> Result<R, E> + Sync,
) -> Result<Vec<R>, E> {
    if threads.min(items.len()) == 1 {
        return items.iter().map(work).collect();
    }
    let next = AtomicUsize::new(0);
    let take = || Some(next.fetch_add(1, Ordering::Relaxed)).filter(|&i| i < items.len());
    let stop = |_: &E| next.store(items.len(), Ordering::Relaxed);
    let share = || std::iter::from_fn(take).map(|i| (i, work(&items[i]).inspect_err(stop))).collect::<Vec<_>>();
    let context = Context::here();
    let share = || (context.during(share), memory::Balance::of_this_thread());
    let mut results = Vec::new();
    std::thread::scope(|scope| {
        for thread in Vec::from_iter((0..threads.min(items.len())).map(|_| scope.spawn(share))) {
            let (done, balance) = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            balance.take_over();
            results.extend(done);
        }
    });
    results.sort_by_key(|&(i, _)| i);
    results.into_iter().map(|(_, result)| result).collect()
}

/// Does two kinds of work at once.
pub fn together<A: Send, B: Send>(first: impl Fn() -> A + Sync, second: impl Fn() -> B + Sync) -> (A, B) {
    let work =
        |&is_first: &bool| Ok::<_, Infallible>(if is_first { (Some(first()), None) } else { (None, Some(second())) });
    let Ok(mut done) = side_by_side(&[true, false], 2, work);
    done[0].0.take().zip(done[1].1.take()).expect("each has been done")
}
