//! The program's memory allocator.

/// The solver frees and allocates megabytes a tile, which glibc would hand back to the system and fault in again.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Under this limit, what the allocator keeps for reuse would be too large a part of it.
const TIGHT_BYTES: u64 = 512 << 20;

/// Suits the allocator to a limit on the process's memory. To give freed memory back at once costs a tenth more time.
pub fn keep_within(memory_bytes: u64) {
    if memory_bytes < TIGHT_BYTES {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
    }
}
