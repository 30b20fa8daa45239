//! A job that may run, and yet gets no further, says what it waits for.
//!
//! This only informs. A node whose disk or input hangs reports that by itself, and loses its work to the others. What is
//! left is work that is merely slow, which must be allowed to finish, and whatever nobody has foreseen.
//!
//! A job gets further only when its clients can see that. So it is no step to make lost tiles or lost rounds again.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_model::Round;

use super::copies::Copies;
use super::job::{Job, Standstill};
use crate::api::JobState;
use crate::control::leader::nodes::Nodes;
use crate::job::view::Place;
use crate::runtime::context::Context;
use crate::runtime::world::Clocks;

/// A job stands still after so many failure timeouts. That is long enough for a hung disk to be reported first.
const TIMEOUTS: u32 = 6;

/// A reason names no more nodes than this.
const NAMED_MAX: usize = 3;

/// What a job waits for that is paused, or has just been taken over.
const RESTART: &str = "its work to start again";

impl Job {
    /// How many tiles have done the frontier round.
    pub fn tiles_done(&self, nodes: &Nodes) -> u64 {
        let loads = nodes.up.values().filter_map(|peer| peer.loads.get(&self.committed.run()));
        loads.filter(|load| load.frontier == self.frontier).map(|load| u64::from(load.tiles_done)).sum()
    }

    /// See [`JobStatus::recomputing`](crate::JobStatus::recomputing).
    pub fn recomputing(&self, nodes: &Nodes) -> Option<u64> {
        let is_remade = self.committed.has_ended() && (self.stuck.is_some() || self.committed.is_rewound());
        let rounds = u64::from(self.frontier) + self.stuck.map_or(0, |(reach, _)| reach);
        self.plan().filter(|_| is_remade).map(|plan| rounds * u64::from(plan.outline.tiles) + self.tiles_done(nodes))
    }

    /// The most tiles that make so many thousandths of a round, rounded down.
    fn most_tiles_in(&self, thousandths: u16) -> u64 {
        let tiles = self.plan().map_or(0, |plan| u64::from(plan.outline.tiles));
        ((u64::from(thousandths) + 1) * tiles).saturating_sub(1) / 1000
    }

    /// Goes on counting from the step that the view records, or else from the job's last round or its submission.
    pub fn inherit_standstill(&mut self, cx: &Context, nodes: &Nodes, clocks: Clocks) {
        let submitted = self.committed.header.as_ref().map_or(cx.wall, |header| header.submitted);
        let mut moved_at = Some(submitted + self.committed.last_round().map_or(Duration::ZERO, |round| round.elapsed));
        let mut most_done = self.tiles_done(nodes);
        if let Some(standing) = nodes.view().standing(self.committed.run()).filter(|it| it.frontier == self.frontier) {
            self.progress = standing.progress;
            moved_at = standing.moved_at.map(|second| clocks.own_time(Duration::from_secs(second)));
            let done_before = self.most_tiles_in(standing.progress);
            if most_done > done_before && !self.is_catching_up() {
                // Tiles were finished while nobody led.
                moved_at = Some(cx.wall);
            }
            most_done = most_done.max(done_before);
        }
        let reached = (self.next_new_round(), if self.is_catching_up() { 0 } else { most_done });
        let reason = moved_at.filter(|&then| is_long_ago(cx, then)).map(|_| reason(cx, RESTART));
        self.standstill = Standstill { reached, moved_at, reason };
    }

    /// Looks whether the job has got further, given how many tiles have done its frontier round.
    pub fn note_standstill(&mut self, cx: &Context, nodes: &Nodes, copies: &Copies, tiles_done: u64) {
        let (round, most_done) = self.standstill.reached;
        let tiles_done = if self.is_catching_up() { 0 } else { tiles_done };
        let is_queued = matches!(self.state, JobState::Queued(_));
        if self.next_new_round() != round || tiles_done > most_done || is_queued {
            let moved_at = (!is_queued).then_some(cx.wall);
            self.standstill = Standstill { reached: (self.next_new_round(), tiles_done), moved_at, reason: None };
            return;
        }
        // A pause has a reason of its own. But the job may be resumed in vain, over and over, so its time counts.
        let is_paused = self.state != JobState::Running;
        if is_long_ago(cx, *self.standstill.moved_at.get_or_insert(cx.wall)) {
            let awaited = if is_paused { RESTART.into() } else { self.awaited(cx, nodes, copies) };
            self.standstill.reason = Some(reason(cx, &awaited));
        }
    }

    /// The round that clients wait for. A rewound job gets no further, for them, until it has caught up.
    pub fn next_new_round(&self) -> Round {
        self.frontier.max(self.committed.len())
    }

    fn is_catching_up(&self) -> bool {
        self.frontier < self.committed.len()
    }

    fn awaited(&self, cx: &Context, nodes: &Nodes, copies: &Copies) -> String {
        if self.is_catching_up() {
            return "its lost rounds to be recomputed".into();
        }
        if self.awaits_store(cx) {
            return "its logs to move into the store".into();
        }
        if let Some(error) = nodes.at(cx.address()).and_then(|own| own.input_error(self.committed.job)) {
            return format!("a core node that can read its input, since one of those decides its rounds: {error}");
        }
        let (run, round) = (self.committed.run(), self.frontier);
        let slots = nodes.view().slots(run);
        let lost = (0..).zip(slots).filter(|&(shard, _)| copies.reach(shard) < round).count();
        if lost > 0 {
            return format!("the lost copies of {lost} shards to come back, or to be recomputed");
        }

        let mut tiles_to_do: BTreeMap<Place, usize> = BTreeMap::new();
        for (shard, slot) in (0..).zip(slots) {
            if let Some((runner, plan)) = slot.runner.zip(self.plan()) {
                *tiles_to_do.entry(runner).or_default() += plan.tiles(shard).len();
            }
        }
        tiles_to_do.retain(|place, tiles| {
            let load = nodes.up.get(place).and_then(|peer| peer.loads.get(&run));
            load.is_none_or(|load| load.frontier != round || (load.tiles_done as usize) < *tiles)
        });
        if !tiles_to_do.is_empty() {
            return format!(
                "{} to read and solve tiles in round {round}",
                names(nodes, tiles_to_do.into_keys().collect())
            );
        }

        if self.in_store.is_index_read && (0..slots.len()).any(|shard| copies.reach(shard as u32) <= round) {
            return format!("the store to take round {round}");
        }
        let mut lagging = Vec::new();
        for shard in 0..slots.len() as u32 {
            let has_round = |place: Place| copies.of(shard).iter().any(|copy| copy.place == place && copy.next > round);
            lagging.extend(nodes.view().replica_places(run.shard(shard)).iter().filter(|&&place| !has_round(place)));
        }
        if lagging.is_empty() || cx.config.is_alone() {
            return format!("round {round} to be decided and saved");
        }
        format!("{} to get round {round} and write it to disk", names(nodes, lagging))
    }
}

fn limit(cx: &Context) -> Duration {
    TIMEOUTS * cx.config.failure_timeout
}

pub fn is_long_ago(cx: &Context, time: Duration) -> bool {
    cx.wall.saturating_sub(time) > limit(cx)
}

pub fn reason(cx: &Context, awaited: &str) -> String {
    format!("it has made no progress for {} s, and waits for {awaited}", limit(cx).as_secs())
}

fn names(nodes: &Nodes, mut places: Vec<Place>) -> String {
    places.sort_unstable();
    places.dedup();
    let named: Vec<&str> = places.iter().take(NAMED_MAX).map(|&place| nodes.profile(place).name.as_str()).collect();
    match places.len() - named.len() {
        0 => named.join(", "),
        more => format!("{} and {more} more", named.join(", ")),
    }
}
