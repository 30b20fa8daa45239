//! Moving the logs of unfinished jobs from before a cluster had its store into that store.
//!
//! Such a job saves no further round until it has moved. The holders of its logs [copy](crate::log::mover) them into the
//! folder of its next run, and the leader writes that run's index. Once the index has the saved rounds with their digest, one
//! commit makes that run the job's, as one that has caught up, and the store its place. The nodes then drop the old run as
//! they do after any rewind. Only the index counts, so a new leader needs to know nothing of how far the last one came.

use std::collections::BTreeMap;
use std::time::Duration;

use super::index::Index;
use crate::api::{Address, JobId};
use crate::control::leader::jobs::{Copies, Job, Jobs};
use crate::control::leader::nodes::Nodes;
use crate::job::objects::Indexed;
use crate::job::plan::{RunId, Shard};
use crate::job::result::ShardSet;
use crate::runtime::context::Context;
use crate::runtime::store::StoreOutcome;
use crate::transport::message::{LogMove, Message};

struct Move {
    order: LogMove,
    shards: Shard,
    index: Index,
    /// Whether any line has come since the last order.
    has_advanced: bool,
    /// A shard's holders take turns, in case one cannot read its disk or reach the store.
    turn: usize,
    next_order: Duration,
}

#[derive(Default)]
pub struct Moves {
    jobs: BTreeMap<JobId, Move>,
}

/// How a job's logs are to move, if they are ready to. Those of a rewound run have to catch up first.
fn order_for(cx: &Context, job: &Job) -> Option<LogMove> {
    let ledger = &job.committed;
    let to = RunId { job: ledger.job, attempt: ledger.state().rewinds + 1 };
    (job.awaits_store(cx) && !ledger.is_rewound()).then(|| LogMove { from: ledger.run(), to, rounds: ledger.len() })
}

impl Moves {
    pub fn note_stored(&mut self, run: RunId, lines: Vec<Indexed>) {
        if let Some(moving) = self.jobs.get_mut(&run.job).filter(|moving| moving.order.to == run) {
            moving.has_advanced = true;
            lines.into_iter().for_each(|line| moving.index.add(line));
        }
    }

    /// Takes the outcome of an operation on the store, if it was one of ours.
    pub fn store_done(&mut self, cx: &mut Context, op: u64, outcome: &StoreOutcome) {
        self.jobs.values_mut().for_each(|moving| moving.index.store_done(cx, op, outcome));
    }

    pub fn tick(&mut self, cx: &mut Context, nodes: &Nodes, jobs: &mut Jobs) {
        let Some(store) = cx.store.id else { return };
        let mut before = std::mem::take(&mut self.jobs);
        for id in jobs.ids(|job| order_for(cx, job).is_some()) {
            let Some((job, copies)) = jobs.edit_with_copies(id) else { continue };
            let Some((order, plan)) = order_for(cx, job).zip(job.plan()) else { continue };
            let begun = before.remove(&id).filter(|moving| moving.order == order);
            let moving = self.jobs.entry(id).or_insert(begun.unwrap_or_else(|| Move::new(order, plan.shards)));
            moving.index.flush(cx);
            if !moving.index.is_open() {
                continue;
            }
            let missing = moving.missing();
            if !missing.is_empty() {
                moving.order_copies(cx, nodes, copies, missing.iter().filter(|_| job.verified));
            } else if job.committed.last_round().is_some_and(|last| Some(last.digest) != moving.digest()) {
                (0..moving.shards).for_each(|shard| moving.index.discard(shard));
            } else if job.is_committed() {
                cx.log(format!("job {id}: its logs have moved to the store"));
                job.draft.update(|state| {
                    (state.rewinds, state.caught_up, state.moved_to) =
                        (order.to.attempt, order.to.attempt, Some(store));
                });
            }
        }
    }
}

impl Move {
    fn new(order: LogMove, shards: Shard) -> Move {
        let index = Index::new(order.to, shards, None, Duration::ZERO);
        Move { order, shards, index, has_advanced: false, turn: 0, next_order: Duration::ZERO }
    }

    /// The shards of which the index lacks some saved round.
    fn missing(&self) -> ShardSet {
        let lacks =
            |&shard: &Shard| self.index.log(self.order.to.shard(shard)).is_none_or(|log| log.next < self.order.rounds);
        let mut missing = ShardSet::default();
        (0..self.shards).filter(lacks).for_each(|shard| missing.insert(shard));
        missing
    }

    /// That of the last saved round, as the index has it.
    fn digest(&self) -> Option<u64> {
        let round = self.order.rounds.checked_sub(1)?;
        (0..self.shards).try_fold(0, |sum: u64, shard| {
            let (head, _) = self.index.log(self.order.to.shard(shard))?.log(round).next()?;
            Some(sum.wrapping_add(if head.round == round { head.mark.digest } else { head.parent }))
        })
    }

    fn order_copies(&mut self, cx: &mut Context, nodes: &Nodes, copies: &Copies, shards: impl Iterator<Item = Shard>) {
        if cx.now < self.next_order {
            return;
        }
        let mut orders: BTreeMap<&Address, ShardSet> = BTreeMap::new();
        self.turn += usize::from(!std::mem::take(&mut self.has_advanced));
        for shard in shards {
            let holders = copies.of(shard).iter().filter(|copy| copy.vouches_for(self.order.rounds - 1));
            let holders = Vec::from_iter(holders.map(|copy| copy.place).filter(|place| nodes.up.contains_key(place)));
            if let Some(chosen) = (shard as usize + self.turn).checked_rem(holders.len()) {
                orders.entry(nodes.address(holders[chosen])).or_default().insert(shard);
            }
        }
        for (holder, shards) in orders {
            cx.send(holder, Message::StoreLogs(self.order, shards));
            self.next_order = cx.now + cx.config.failure_timeout;
        }
    }
}
