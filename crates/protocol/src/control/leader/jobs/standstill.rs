//! How far a job has come in its round, and the words for what it waits for.
//!
//! Whether it has stood still for long is for [each node](crate::gateway) to say. This only informs. A node whose disk or input
//! hangs reports that by itself, and loses its work to the others. What is left is work that is merely slow, which must be
//! allowed to finish, and whatever nobody has foreseen.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_model::Round;

use super::copies::Copies;
use super::job::Job;
use crate::api::JobState;
use crate::control::leader::nodes::Nodes;
use crate::job::view::{Place, WHOLE_ROUND};
use crate::runtime::context::Context;
use crate::transport::message::Load;

/// To find the words takes a look at every shard. So a job has none until it has made no step for so many failure timeouts.
const WORDLESS_TIMEOUTS: u32 = 2;

/// A reason names no more nodes than this.
const NAMED_MAX: usize = 3;

/// What a job waits for that is paused, or has just been taken over.
const RESTART: &str = "its work to start again";

#[derive(Default)]
pub struct Standstill {
    /// The number of saved rounds and the progress of the next, when the job was last looked at.
    reached: Option<(Round, u32)>,
    /// When this leader last saw those rise.
    last_step: Option<Duration>,
    pub(super) awaited: Option<String>,
    /// When those words are next brought up to date.
    next_look: Duration,
}

impl Standstill {
    /// A job that this leader has not seen make a step may have stood still for any time.
    pub fn since_a_takeover(job: &Job) -> Standstill {
        Standstill { reached: Some(job.reach()), awaited: Some(RESTART.into()), ..Standstill::default() }
    }
}

impl Job {
    /// What the nodes have reported of the frontier round.
    fn loads<'a>(&self, nodes: &'a Nodes) -> impl Iterator<Item = &'a Load> {
        let loads = nodes.up.values().filter_map(|peer| peer.loads.get(&self.committed.run()));
        loads.filter(|load| load.frontier == self.frontier)
    }

    /// How many tiles have done that round.
    pub fn tiles_done(&self, nodes: &Nodes) -> u64 {
        self.loads(nodes).map(|load| u64::from(load.tiles_done)).sum()
    }

    /// See [`JobStatus::recomputing`](crate::JobStatus::recomputing).
    pub fn recomputing(&self, nodes: &Nodes) -> Option<u64> {
        let is_remade = self.committed.has_ended() && (self.stuck.is_some() || self.committed.is_rewound());
        let rounds = u64::from(self.frontier) + self.stuck.map_or(0, |(reach, _)| reach);
        self.plan().filter(|_| is_remade).map(|plan| rounds * u64::from(plan.outline.tiles) + self.tiles_done(nodes))
    }

    /// Brings its progress up to date, and the words for what it waits for.
    pub fn note_progress(&mut self, cx: &Context, nodes: &Nodes, copies: &Copies) {
        let Some(header) = self.committed.header.clone() else { return };
        let all =
            self.work_of_a_round.get_or_insert_with(|| (0..header.plan.shards).map(|it| header.work_in(it)).sum());
        let (all, done) = (u128::from(*all), self.loads(nodes).map(|load| u128::from(load.work_done)).sum::<u128>());
        self.progress = self.progress.max((done.min(all) * u128::from(WHOLE_ROUND) / all.max(1)) as u32);

        let reach = self.reach();
        if self.standstill.reached.replace(reach).is_some_and(|before| reach > before) {
            self.standstill.last_step = Some(cx.now);
        }
        let still_for = self.standstill.last_step.map_or(cx.wall.saturating_sub(header.submitted), |at| cx.since(at));
        if still_for < WORDLESS_TIMEOUTS * cx.config.failure_timeout {
            self.standstill.awaited = None;
        } else if cx.now >= self.standstill.next_look {
            self.standstill.next_look = cx.now + 2 * cx.config.heartbeat;
            let is_running = self.state == JobState::Running;
            self.standstill.awaited = Some(if is_running { self.awaited(cx, nodes, copies) } else { RESTART.into() });
        }
    }

    /// A rewound job gets no further, for its clients, until it has caught up.
    fn reach(&self) -> (Round, u32) {
        (self.committed.len(), if self.is_catching_up() { 0 } else { self.progress })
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

fn names(nodes: &Nodes, mut places: Vec<Place>) -> String {
    places.sort_unstable();
    places.dedup();
    let named: Vec<&str> = places.iter().take(NAMED_MAX).map(|&place| nodes.profile(place).name.as_str()).collect();
    match places.len() - named.len() {
        0 => named.join(", "),
        more => format!("{} and {more} more", named.join(", ")),
    }
}
