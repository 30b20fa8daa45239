//! State that a whole process shares, and that a forked child does not inherit.
//!
//! Python may fork at any moment. The child has none of the other threads, so a lock that one of them held would stay
//! locked, and whatever they had reserved or queued would stay so. Nor may it use its parent's files and connections.

#![allow(unsafe_code)]

use std::ptr::null_mut;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use std::sync::atomic::{AtomicPtr, AtomicU64};
use std::sync::{LockResult, Mutex, MutexGuard};

/// Greater in a child than in its parent. To ask for the process's id instead would take a system call for each lock.
static GENERATION: AtomicU64 = AtomicU64::new(0);

extern "C" fn note_fork() {
    GENERATION.fetch_add(1, Relaxed);
}

/// Whether this process was forked from one that had begun to use the engine.
pub fn is_forked() -> bool {
    GENERATION.load(Relaxed) > 0
}

/// Takes the place of a `Mutex` in a `static`. A child begins with a new value, and never touches or drops its parent's.
pub struct PerProcess<T> {
    make: fn() -> T,
    /// The value, and the generation that has made it.
    latest: AtomicPtr<(Mutex<T>, u64)>,
}

impl<T: Send> PerProcess<T> {
    /// Each process's value begins as what `make` gives.
    pub const fn new(make: fn() -> T) -> PerProcess<T> {
        PerProcess { make, latest: AtomicPtr::new(null_mut()) }
    }

    /// Locks this process's value.
    pub fn lock(&'static self) -> LockResult<MutexGuard<'static, T>> {
        loop {
            let latest = self.latest.load(Acquire);
            // SAFETY: it is null, or a box that is never freed.
            match unsafe { latest.as_ref() } {
                Some((value, generation)) if *generation == GENERATION.load(Relaxed) => return value.lock(),
                Some(_) => {}
                // SAFETY: the handler only adds to an atomic, which is allowed after a fork. It may be there many times.
                None => assert_eq!(unsafe { libc::pthread_atfork(None, None, Some(note_fork)) }, 0, "out of memory"),
            }
            let new = Box::into_raw(Box::new((Mutex::new((self.make)()), GENERATION.load(Relaxed))));
            if self.latest.compare_exchange(latest, new, AcqRel, Acquire).is_err() {
                // SAFETY: another thread was first, and none has seen this box.
                drop(unsafe { Box::from_raw(new) });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_child_has_a_new_value_though_its_parents_is_locked() {
        static NUMBER: PerProcess<i32> = PerProcess::new(|| 7);
        let mut held = NUMBER.lock().unwrap();
        *held = 8;
        let mut status = 0;
        // SAFETY: the child only allocates, which the C library allows, and ends without returning.
        unsafe {
            let child = libc::fork();
            if child == 0 {
                libc::alarm(60);
                libc::_exit(*NUMBER.lock().unwrap());
            }
            assert_eq!(libc::waitpid(child, &mut status, 0), child);
        }
        drop(held);
        assert_eq!((libc::WEXITSTATUS(status), *NUMBER.lock().unwrap()), (7, 8));
    }
}
