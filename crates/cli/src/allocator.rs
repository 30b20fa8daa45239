//! The program's memory allocator.

use std::time::Duration;

use mimalloc::sys::mi_option_purge_delay as PURGE_DELAY;

/// The solver frees and allocates megabytes a tile, which glibc would hand back to the system and fault in again.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Under this limit, what the allocator keeps for reuse would be too large a part of it.
const TIGHT_BYTES: u64 = 512 << 20;

/// Too short a time for freed memory to fill a quarter of a limit that is not tight.
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// Suits the allocator to a limit on the process's memory. To give freed memory back at once costs a tenth more time
/// or far worse, so under a wide limit that lasts only while the process is near it.
pub fn keep_within(memory_bytes: u64) {
    if memory_bytes < TIGHT_BYTES {
        return stop_keeping();
    }
    // Otherwise a raster's block, which is often over 32 MiB, would be given back and faulted in again each time.
    const NO_BLOCK_IS_LARGER_KIB: std::ffi::c_long = 4 << 20;
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_immediate_size, NO_BLOCK_IS_LARGER_KIB);
    std::thread::spawn(move || {
        let usual_delay = mimalloc::option_get(PURGE_DELAY);
        let mut is_keeping = true;
        while let Some(bytes) = resident_bytes() {
            if is_keeping && bytes > memory_bytes / 4 * 3 {
                is_keeping = false;
                stop_keeping();
            } else if !is_keeping && bytes < memory_bytes / 8 * 5 {
                is_keeping = true;
                mimalloc::option_set(PURGE_DELAY, usual_delay);
            }
            std::thread::sleep(LOOK_EVERY);
        }
    });
}

fn stop_keeping() {
    mimalloc::option_set(PURGE_DELAY, 0);
    mimalloc::collect(true);
}

fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let amount = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(amount.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
}
