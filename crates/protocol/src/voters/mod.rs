//! Who votes in the etcd that a cluster runs for itself. These are pure rules, which `node::etcd` carries out.
//!
//! Raft assumes that a voter never forgets, and etcd cannot tell a disk that was restored from a copy from one that
//! was merely restarted. So a voter that has stopped is never trusted while there is a choice:
//!
//! | When | Rule | What happens to a voter that has stopped |
//! |---|---|---|
//! | etcd has a leader | [`next_change`] | It is removed. Its node joins as a learner, and votes once it has caught up |
//! | etcd has none | [`cold_start()`] | It starts on its own data, if old disks could then undo no commit |

mod cold_start;
mod replacement;

pub use cold_start::{Log, Position, Report, Voters, Wait, cold_start, complete_log, recoverable_log};
pub use replacement::{Candidate, Change, Health, Member, SILENCE_MAX, VOTERS_MAX, VOTERS_MIN, next_change};

/// etcd's number for a member. A node that joins again gets a new one.
pub type MemberId = u64;
