//! The time that a shard takes, from which the leader learns which shards to move and what a move would cost.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_model::Round;

use crate::job::entry::Kind;

#[derive(Default)]
pub struct Timesheet {
    /// Spent on the round under way.
    pub present: Duration,
    /// Spent on the last rounds, the latest first.
    past: [Option<Duration>; 4],
    /// For the last saved round and each later one.
    rounds: BTreeMap<Round, Cost>,
}

struct Cost {
    /// The time for this round alone.
    own: Duration,
    /// The time for all since the last snapshot, this one included.
    replay: Duration,
}

impl Timesheet {
    /// Restoring the shard as of a round took this long.
    pub fn restored(&mut self, round: Round, took: Duration) {
        self.rounds.insert(round, Cost { own: Duration::ZERO, replay: took });
    }

    pub fn spend(&mut self, time: Duration) {
        self.present += time;
    }

    /// The round under way has ended with an entry of this kind.
    pub fn sealed(&mut self, round: Round, kind: Kind) {
        let own = std::mem::take(&mut self.present);
        let before = self.rounds.values().next_back().map_or(Duration::ZERO, |cost| cost.replay);
        let replay = if kind == Kind::Snapshot { Duration::ZERO } else { before + own };
        self.rounds.insert(round, Cost { own, replay });
        self.past.rotate_right(1);
        self.past[0] = Some(own);
    }

    pub fn forget_before(&mut self, round: Round) {
        self.rounds = self.rounds.split_off(&round);
    }

    /// The time that a round takes. Rounds count in pairs, since a tile may rest in every other one. Of two pairs the
    /// lesser counts, so that a freeze does not pass for slowness.
    pub fn pace(&self) -> Option<Duration> {
        self.past.chunks(2).filter_map(|pair| Some((pair[0]? + pair[1]?) / 2)).min()
    }

    /// The time that a new runner would take to get as far, if it loads every round or has to run the unsaved ones.
    pub fn replay(&self, runs_unsaved: bool) -> Duration {
        let mut costs = self.rounds.values();
        let loaded = if runs_unsaved { costs.next() } else { costs.by_ref().last() };
        loaded.map_or(Duration::ZERO, |cost| cost.replay) + costs.map(|cost| cost.own).sum()
    }
}
