//! What the leader remembers so that nodes which keep coming and going hold nothing up for ever.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::job::plan::ShardId;
use crate::runtime::context::Context;

/// A node that restarts so often, each time within [`STEADY_AFTER`], may never live to the end of a shard's round.
const RESTARTS_BORNE: u32 = 3;
const STEADY_AFTER: Duration = Duration::from_secs(3600);

/// The recent restarts of one node.
pub struct Restarts {
    incarnation: u64,
    latest: Duration,
    count: u32,
    longest_life: Duration,
}

impl Restarts {
    pub fn new(cx: &Context, incarnation: u64) -> Restarts {
        Restarts { incarnation, latest: cx.now, count: 0, longest_life: Duration::ZERO }
    }

    /// One life of the node has begun a session.
    pub fn note(&mut self, cx: &Context, incarnation: u64) {
        let life = cx.since(self.latest);
        if life > STEADY_AFTER {
            *self = Restarts::new(cx, incarnation);
        } else if incarnation != self.incarnation {
            // Earlier lives count for less and less.
            let longest_life = life.max(self.longest_life / 2);
            *self = Restarts { incarnation, latest: cx.now, count: self.count + 1, longest_life };
        }
    }

    /// Whether the node keeps restarting, and has not yet lived much longer than it used to.
    pub fn go_on(&self, cx: &Context) -> bool {
        self.count >= RESTARTS_BORNE && cx.since(self.latest) < 3 * self.longest_life
    }
}

/// The shards that clients keep asking for, and no node has.
#[derive(Default)]
pub struct Missed(BTreeMap<ShardId, Search>);

struct Search {
    began: Duration,
    last_asked: Duration,
}

impl Missed {
    /// Notes one more such question, and gives the time since which it has been asked in vain.
    pub fn note(&mut self, cx: &Context, shard: ShardId) -> Duration {
        self.0.retain(|_, search| cx.since(search.last_asked) < 3 * cx.config.failure_timeout);
        let search = self.0.entry(shard).or_insert(Search { began: cx.now, last_asked: cx.now });
        search.last_asked = cx.now;
        search.began
    }

    pub fn forget(&mut self, is_found: impl Fn(ShardId) -> bool) {
        self.0.retain(|&shard, _| !is_found(shard));
    }
}
