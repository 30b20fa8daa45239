//! Keeps the tiles that a program expects the same as those that it will get.
//!
//! A program fetches the input of the tiles that are [announced](super::territory), and has room for only so much. If tiles
//! came in another order or not at all, their input would fill that room, and each tile that did come would wait for its own.
//! So tiles that go to another node are *withdrawn*. See journal/what-a-nodes-threads-wait-for.md.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use seamline_model::{Round, TileId};

use super::run::Run;
use super::{Owner, Worker};
use crate::api::{Address, JobId};
use crate::compute::hints::{Hint, Hints};
use crate::compute::loan::Loan;
use crate::compute::task::Work;
use crate::job::plan::Shard;
use crate::runtime::context::Context;
use crate::runtime::world::World;

/// The name under which tiles are announced to the node's own threads.
pub const OWN_NAME: u64 = 0;

/// The tiles that each lender has announced here, and has not lent yet.
#[derive(Default)]
pub struct Promises(BTreeMap<(JobId, Address), Promise>);

#[derive(Default)]
struct Promise {
    tiles: BTreeSet<(TileId, Round)>,
    /// When a loan last came, or was repaid.
    renewed: Duration,
}

impl Promises {
    /// `first` is the first tile of the loan's shard.
    pub fn note(&mut self, cx: &Context, lender: &Address, loan: &Loan, first: u32) {
        let promise = self.0.entry((loan.of.run.job, lender.clone())).or_default();
        promise.tiles.extend(&loan.upcoming);
        for (due, _) in &loan.tiles {
            promise.tiles.remove(&(TileId(first + due.index), loan.round));
        }
        promise.renewed = cx.now;
    }

    pub fn renew(&mut self, cx: &Context, job: JobId, lender: &Address) {
        self.0.entry((job, lender.clone())).and_modify(|promise| promise.renewed = cx.now);
    }
}

impl Worker {
    /// Those of a job, with all that is new before some work on it.
    pub(super) fn hints_for(&mut self, cx: &Context, job: JobId, work: &Work) -> Arc<Hints> {
        let hints = self.hints.entry(job).or_default().clone();
        if let Work::Advance { loan, .. } = work {
            hints.add(self.take_withdrawn(cx, job).into_iter().map(|(tile, round)| Hint::Withdraw(tile, round)));
            hints.add(loan.upcoming.iter().map(|&(tile, round)| Hint::Expect(tile, round)));
        }
        hints
    }

    pub(super) fn forget_hints_of_ended_jobs(&mut self, world: &World) {
        let goes_on = |job: JobId| world.plan(job).is_some() && world.end(job).is_none();
        self.promises.0.retain(|&(job, _), _| goes_on(job));
        self.hints.retain(|&job, _| goes_on(job));
    }

    /// Gives the tiles that a job's program is no longer to expect: the node's own that have gone, and those of the lenders
    /// for which it has not worked for a heartbeat.
    fn take_withdrawn(&mut self, cx: &Context, job: JobId) -> Vec<(TileId, Round)> {
        let works_for = |lender: &Address| {
            self.helper.has_loan_from(lender)
                || self.tasks.values().any(|task| matches!(&task.owner, Owner::Lender(other, _) if other == lender))
        };
        let has_lapsed = |(of, lender): &(JobId, Address), promise: &mut Promise| {
            *of == job && cx.since(promise.renewed) > cx.config.heartbeat && !works_for(lender)
        };
        let mut withdrawn =
            Vec::from_iter(self.promises.0.extract_if(.., has_lapsed).flat_map(|(_, lapsed)| lapsed.tiles));
        if let Some(run) = self.runs.get_mut(&job) {
            // A lender's shard may have been handed to this node since.
            withdrawn.retain(|&(tile, _)| run.runner(run.header.plan.shard_of(tile)).is_none());
            withdrawn.append(&mut run.withdrawn);
        }
        withdrawn
    }
}

impl Run {
    /// Takes back what the node's own threads were told of some tiles.
    pub fn withdraw(&mut self, tiles: Range<u32>) {
        let plan = self.header.plan;
        let [first, last] =
            [tiles.start, tiles.end - 1].map(|tile| plan.shard_of(TileId(tile.min(plan.outline.tiles - 1))));
        for (shard, round) in
            Vec::from_iter(self.runners_among(first..last + 1).map(|(shard, runner)| (shard, runner.next)))
        {
            let own = plan.tiles(shard);
            let place = |tile: u32| tile.clamp(own.start, own.end) - own.start;
            let Some(queue) = self.queue_mut(shard) else { continue };
            let indices = queue.withdraw(place(tiles.start)..place(tiles.end), OWN_NAME);
            self.withdrawn.extend(indices.into_iter().map(|index| (TileId(own.start + index), round)));
        }
    }

    /// Whether a shard that is about to begin round 1 comes after one of these and before the other. It shares its input with
    /// both, and would pass the tiles that were announced without it.
    pub fn has_latecomer_between(&self, before: Option<Shard>, after: Shard) -> bool {
        let first = before.filter(|&before| before < after).map_or(0, |before| before + 1);
        self.runners_among(first..after).any(|(_, runner)| runner.is_starting(1))
    }
}
