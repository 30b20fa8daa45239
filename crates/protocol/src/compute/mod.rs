//! Advancing a shard's tiles by one round: pure functions, which any thread of any node may run.

pub mod hints;
pub mod loan;
pub mod ordered;
#[cfg(feature = "planted-bugs")]
pub mod replay_check;
pub mod shard;
pub mod task;
