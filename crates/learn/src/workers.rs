//! The threads that a survey may use. This crate starts none itself, and no result depends on how many there are.

use std::sync::Mutex;

/// Whatever can run independent tasks.
pub trait Workers: Sync {
    /// Calls `task` once with each number below `count`, in any order, and returns when all are done.
    fn run(&self, count: usize, task: &(dyn Fn(usize) + Sync));
}

/// The calling thread alone.
pub struct OneThread;

impl Workers for OneThread {
    fn run(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
        (0..count).for_each(task);
    }
}

/// The result of `task` for each item, in their order.
pub(crate) fn map<I: Sync, T: Send>(workers: &dyn Workers, items: &[I], task: impl Fn(&I) -> T + Sync) -> Vec<T> {
    let results: Vec<Mutex<Option<T>>> = items.iter().map(|_| Mutex::new(None)).collect();
    workers.run(items.len(), &|at| {
        let result = task(&items[at]);
        *results[at].lock().expect("each task has its own lock") = Some(result);
    });
    results.into_iter().map(|result| result.into_inner().ok().flatten().expect("every task has run")).collect()
}

/// So many tasks' results are held at once.
const BATCH: usize = 128;

/// The same for tasks that read, and whose results are too many to hold. It ends at the first that fails.
pub(crate) fn for_each<I: Sync, T: Send, E: Send>(
    workers: &dyn Workers,
    items: &[I],
    task: impl Fn(&I) -> Result<T, E> + Sync,
    mut take: impl FnMut(&I, T),
) -> Result<(), E> {
    for batch in items.chunks(BATCH) {
        for (item, result) in batch.iter().zip(map(workers, batch, &task)) {
            take(item, result?);
        }
    }
    Ok(())
}
