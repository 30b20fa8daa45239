//! Advancing a shard's tiles by one round: pure functions, which any thread of any node may run.

pub mod loan;
#[cfg(feature = "planted-bugs")]
pub mod replay_check;
pub mod shard;
pub mod task;
