//! Telling a node that stutters from one that is merely busy.
//!
//! A node that is stopped again and again, by a quota or a crowded host, holds up every round while it keeps its shards.
//! From outside it looks like a node with hard tiles. But it can tell the difference itself, since its timers ring late
//! whatever its tiles cost. This is the *local health* of Lifeguard (Dadgar, Phillips and Currey, 2018).
//!
//! Each node pours its stalls into a leaky bucket, and reports the level. The leader holds that against the other nodes'
//! levels, since nothing is gained by moving work when all are stalled alike. A node that *stutters* stays a member and
//! keeps its copies, but it borrows no tiles, does not lead, gives up its vote in etcd, and soon runs no shards.

use std::time::Duration;

/// A shorter delay is the ordinary noise of a scheduler.
const STALL_MIN: Duration = Duration::from_millis(20);
/// One stall counts for no more than this. A single freeze is cheaper to sit out, so it takes two to stutter.
const STALL_MAX: Duration = Duration::from_millis(250);
/// The bucket leaks one second in so many.
const LEAK: u32 = 8;
/// A full bucket takes 8 s to drain.
const LEVEL_MAX: Duration = Duration::from_secs(1);
/// A node begins to stutter when its level exceeds this, plus so many times the usual level.
const LEVEL_OF_STUTTER: Duration = Duration::from_millis(350);
const TIMES_THE_USUAL: u32 = 3;
/// If more nodes than this, or than a quarter, are stalled, then the cause is one that they share.
const STUTTERERS_MAX: usize = 8;

/// A node's own recent stalls.
#[derive(Default)]
pub struct Stalls {
    level: Duration,
    /// The time of that level.
    measured: Duration,
}

impl Stalls {
    pub fn add(&mut self, now: Duration, stall: Duration) {
        if stall >= STALL_MIN {
            self.level = (self.level(now) + stall.min(STALL_MAX)).min(LEVEL_MAX);
            self.measured = now;
        }
    }

    pub fn level(&self, now: Duration) -> Duration {
        self.level.saturating_sub(now.saturating_sub(self.measured) / LEAK)
    }
}

/// A node's level as the leader estimates it. A report that is `overdue` is most likely a stall that is not over yet.
pub fn estimate(reported: Duration, overdue: Duration) -> Duration {
    reported + overdue.min(STALL_MAX)
}

/// The highest of all nodes' levels, once the few worst are set aside. Only those few can be said to stutter.
pub fn usual_level(mut levels: Vec<Duration>) -> Duration {
    levels.sort_unstable();
    let few = (levels.len() / 4).clamp(1, STUTTERERS_MAX);
    levels.iter().rev().nth(few).copied().unwrap_or(LEVEL_MAX)
}

/// Whether a node with this level stutters. One that did before does until its level is no more than the `usual` one.
pub fn stutters(level: Duration, usual: Duration, did_before: bool) -> bool {
    if did_before { level > usual } else { level > LEVEL_OF_STUTTER + usual * TIMES_THE_USUAL }
}
