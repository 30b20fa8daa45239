//! The program's memory allocator.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use mimalloc::sys::mi_option_purge_delay as PURGE_DELAY;

/// The solver frees and allocates megabytes a tile, which glibc would hand back to the system and fault in again.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Under this limit, what the allocator keeps for reuse would be too large a part of it.
const TIGHT_BYTES: u64 = 512 << 20;

/// How near to a limit the process may come before freed memory is given back, but from an eighth to a quarter of it.
const MARGIN_BYTES: u64 = 256 << 20;

/// Too short a time for freed memory to fill the margin.
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// How long freed memory is kept for reuse, far from the limit. The allocator's own second had the kernel clear a
/// raster's blocks again and again, which took up to a seventh of a job's time.
const KEEP_MILLISECONDS: std::ffi::c_long = 15_000;

const GIVE_BACK_EVERY: Duration = Duration::from_secs(1);

/// Whether the node has nothing to solve.
static IS_IDLE: AtomicBool = AtomicBool::new(false);

static HAS_ROOM_FOR_HUGE_PAGES: AtomicBool = AtomicBool::new(false);

/// Suits the allocator to a limit on the process's memory. To give freed memory back at once costs a tenth more time
/// or far worse, so under a wide limit that lasts only while the process is near it.
pub fn keep_within(memory_bytes: u64) {
    if memory_bytes < TIGHT_BYTES {
        // Every thread would hold a few huge pages, however little it has in them.
        let _ = rustix::thread::disable_transparent_huge_pages(true);
        return stop_keeping();
    }
    // Otherwise a raster's block, which is often over 32 MiB, would be given back and faulted in again each time.
    const NO_BLOCK_IS_LARGER_KIB: std::ffi::c_long = 4 << 20;
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_immediate_size, NO_BLOCK_IS_LARGER_KIB);
    std::thread::spawn(move || {
        mimalloc::option_set(PURGE_DELAY, KEEP_MILLISECONDS);
        let margin = (memory_bytes / 4).min(MARGIN_BYTES).max(memory_bytes / 8);
        let mut is_keeping = true;
        while let Some(bytes) = seamline_node::node_memory_bytes() {
            if is_keeping && bytes > memory_bytes - margin {
                is_keeping = false;
                stop_keeping();
            } else if !is_keeping && bytes < memory_bytes - margin - margin / 4 {
                is_keeping = true;
                mimalloc::option_set(PURGE_DELAY, KEEP_MILLISECONDS);
            }
            // Looking is much of an idle node's work, so it waits as long as its room allows.
            let margins_left = (memory_bytes.saturating_sub(bytes) / margin).clamp(1, 8);
            std::thread::sleep(LOOK_EVERY * margins_left as u32);
        }
    });
}

/// The same for the child of a node with so much memory.
pub fn suit_child_to(memory_bytes: u64) {
    HAS_ROOM_FOR_HUGE_PAGES.store(memory_bytes >= TIGHT_BYTES, Ordering::Relaxed);
    keep_within(memory_bytes);
}

/// The same for a job in another program's process, such as Python's. That process's size says nothing about the job, so
/// only the limit counts.
pub fn keep_hosted_job_within(memory_bytes: u64) {
    const ALLOCATORS_OWN_MILLISECONDS: std::ffi::c_long = 1000;
    if memory_bytes < TIGHT_BYTES {
        stop_keeping();
    } else {
        mimalloc::option_set(PURGE_DELAY, ALLOCATORS_OWN_MILLISECONDS);
    }
}

/// Keeps a node, or its child, from staying as large as it was at its busiest.
///
/// Huge pages make the solver up to a quarter faster. But one small object that lives on keeps a whole huge page, and
/// the kernel fills in again whatever is given back of one. So they are used only [in a child](suit_child_to), and only
/// while there is something to solve.
pub fn give_back_when_idle() {
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    // In KiB. By default nothing less than a whole huge page is given back.
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, 64);
    seamline_node::watch_idleness(|is_idle| {
        IS_IDLE.store(is_idle, Ordering::Relaxed);
        let _ =
            rustix::thread::disable_transparent_huge_pages(is_idle || !HAS_ROOM_FOR_HUGE_PAGES.load(Ordering::Relaxed));
    });
    seamline_node::watch_waiting(give_back_if_idle);
}

/// Gives back what the calling thread has no more use for, now and then, while the node is idle.
///
/// Each thread has pages of its own. What others have freed in them comes back only when that thread looks.
pub fn give_back_if_idle() {
    thread_local! {
        static LAST_TIME: Cell<Instant> = Cell::new(Instant::now());
    }
    if IS_IDLE.load(Ordering::Relaxed) && LAST_TIME.get().elapsed() >= GIVE_BACK_EVERY {
        LAST_TIME.set(Instant::now());
        mimalloc::collect(true);
    }
}

fn stop_keeping() {
    mimalloc::option_set(PURGE_DELAY, 0);
    mimalloc::collect(true);
}
