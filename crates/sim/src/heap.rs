//! Weighs a value by the memory that dropping it gives back, so that no node is taken at its word.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    static FREED: Cell<u64> = const { Cell::new(0) };
}

/// The system's allocator, with a count of the bytes that each thread frees.
struct Scales;

#[global_allocator]
static SCALES: Scales = Scales;

// SAFETY: every call is passed on to `System` as it is, and the count neither allocates nor has a destructor.
unsafe impl GlobalAlloc for Scales {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller keeps the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller keeps the same contract, and `block` came from `System`.
        unsafe { System.realloc(block, layout, size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        FREED.set(FREED.get().wrapping_add(layout.size() as u64));
        // SAFETY: the caller keeps the same contract, and `block` came from `System`.
        unsafe { System.dealloc(block, layout) }
    }
}

/// Drops a value, and gives the bytes of heap that it alone held.
pub fn weigh<T>(value: T) -> u64 {
    let before = FREED.get();
    drop(value);
    FREED.get().wrapping_sub(before)
}
