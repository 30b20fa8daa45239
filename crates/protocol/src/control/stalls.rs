//! Telling a node that stutters from one that is merely busy.
//!
//! A node that is stopped again and again, by a quota or a crowded host, holds up every round while it keeps its shards.
//! From outside it looks like a node with hard tiles. But it can tell the difference itself, since its timers ring late
//! whatever its tiles cost. This is the *local health* of Lifeguard (Dadgar, Phillips and Currey, 2018).
//!
//! Each node pours its stalls into a leaky bucket, and reports the level. The leader holds that against the other nodes'
//! levels, since nothing is gained by moving work when all are stalled alike. A node that *stutters* stays a member and
//! keeps its copies, but it runs no shards, borrows no tiles, does not lead, and gives up its vote in etcd.

use std::time::Duration;

/// A shorter delay is the ordinary noise of a scheduler.
const STALL_MIN: Duration = Duration::from_millis(20);
/// One stall counts for no more than this. A single freeze is cheaper to sit out, so it takes two to stutter.
const STALL_MAX: Duration = Duration::from_millis(250);
/// The bucket leaks one second in so many.
const LEAK: u32 = 8;
/// A full bucket takes 8 s to drain.
const LEVEL_MAX: Duration = Duration::from_secs(1);
/// A node begins to stutter when its level exceeds this, plus so many times the median level.
const LEVEL_OF_STUTTER: Duration = Duration::from_millis(350);
const TIMES_THE_MEDIAN: u32 = 3;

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

/// Whether a node with this level stutters. One that did before does until it is no worse than the median.
pub fn stutters(level: Duration, median: Duration, did_before: bool) -> bool {
    if did_before { level > median } else { level > LEVEL_OF_STUTTER + median * TIMES_THE_MEDIAN }
}
