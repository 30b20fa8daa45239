//! Copying results from this node's disk into a store that the cluster has been given since, one at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::job::entry::Entry;
use crate::job::objects::result_path;
use crate::job::plan::{RunId, ShardId};
use crate::job::result::{ShardResult, ShardSet};
use crate::runtime::context::Context;
use crate::runtime::driver::StoreOp;
use crate::runtime::world::World;
use crate::transport::message::Message;

enum Step {
    Reading(ShardId, Duration),
    Putting(u64),
}

/// What fails is dropped. The leader repeats its order until the store has everything.
#[derive(Default)]
pub struct Migrator {
    ordered: BTreeMap<RunId, ShardSet>,
    step: Option<Step>,
}

impl Migrator {
    /// Takes the leader's order, in place of any earlier one for that run.
    pub fn take_order(&mut self, cx: &mut Context, world: &World, run: RunId, shards: ShardSet) {
        self.ordered.insert(run, shards);
        self.go_on(cx, world);
    }

    pub fn go_on(&mut self, cx: &mut Context, world: &World) {
        self.step.take_if(|it| matches!(*it, Step::Reading(_, since) if cx.since(since) > cx.config.failure_timeout));
        while self.step.is_none()
            && cx.store.id.is_some()
            && let Some(mut first) = self.ordered.first_entry()
        {
            let is_on_disks = world.plan(first.key().job).is_some_and(|plan| plan.store.is_none());
            let Some(shard) = first.get().iter().next().filter(|_| is_on_disks) else {
                first.remove();
                continue;
            };
            first.get_mut().remove(shard);
            let (of, me) = (first.key().shard(shard), cx.address().clone());
            cx.send(&me, Message::WantResult(of));
            self.step = Some(Step::Reading(of, cx.now));
        }
    }

    /// Takes a result that this node has read. From a slow disk it may come long after that was given up.
    pub fn take(&mut self, cx: &mut Context, world: &World, of: ShardId, entry: Entry) -> Option<()> {
        self.step.take_if(|step| matches!(*step, Step::Reading(read, _) if read == of));
        cx.store.id?;
        let (path, sealed_as) = result_path(world.ledger(of.run.job)?, of.shard)?;
        let result = ShardResult::open(of, &entry)?.seal(sealed_as, entry.head);
        self.step = Some(Step::Putting(cx.store.ask(StoreOp::Put(path, vec![result.bytes]))));
        Some(())
    }

    /// Takes the outcome of an operation on the store, if it was ours.
    pub fn store_done(&mut self, cx: &mut Context, world: &World, op: u64, has_succeeded: bool) {
        if self.step.take_if(|step| matches!(*step, Step::Putting(ours) if ours == op)).is_some() {
            self.ordered.retain(|_, _| has_succeeded);
            self.go_on(cx, world);
        }
    }
}
