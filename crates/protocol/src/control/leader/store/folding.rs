//! Having the logs in the store folded: long ones into bases, and at the job's end all into results.
//!
//! No client waits for that, since outputs are read from the logs meanwhile. Each shard goes to the node that reads it
//! for clients, which may still have its outputs, and to another if that one does not answer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use seamline_model::Round;

use super::index::Index;
use crate::api::Address;
use crate::control::leader::jobs::Job;
use crate::control::leader::nodes::Nodes;
use crate::job::entry::Kind;
use crate::job::plan::Shard;
use crate::runtime::context::Context;
use crate::transport::message::Message;

/// So many of a job's logs are folded at a time for each node, up to a limit that leaves most of the store to others.
const ORDERS_PER_NODE: usize = 2;
const ORDERS_MAX: usize = 128;

#[derive(Default)]
pub struct Folding {
    /// The shards that may want folding, each with the number of orders for it that have come to nothing.
    queue: VecDeque<(Shard, usize)>,
    /// The same for those that have been ordered, when that was, and of whom.
    ordered: BTreeMap<Shard, (usize, Duration, Address)>,
    next_search: Duration,
}

fn fold_point(job: &Job, index: &Index, shard: Shard) -> Option<(Round, Kind)> {
    let (log, ledger) = (index.log(index.run.shard(shard))?, &job.committed);
    let (round, kind) = log.fold_point(&job.plan()?, &job.standing(), ledger.has_ended().then(|| ledger.len()))?;
    // While shards are lost, they may need the borders of any round.
    let may_fold =
        if kind == Kind::Base { job.stuck.is_none() } else { job.verified && !index.results.contains(shard) };
    may_fold.then_some((round, kind))
}

impl Folding {
    pub fn note_done(&mut self, shard: Shard) {
        self.ordered.remove(&shard);
    }

    /// Takes back the orders that are overdue, or looks for new work. Says whether any is waiting.
    pub fn review(&mut self, cx: &Context, job: &Job, index: &Index) -> bool {
        let overdue = self.ordered.extract_if(.., |_, (_, at, _)| cx.since(*at) > 2 * cx.config.failure_timeout);
        self.queue.extend(overdue.map(|(shard, (failures, ..))| (shard, failures + 1)));
        if self.queue.is_empty() && cx.now >= self.next_search {
            let shards = job.plan().map_or(0, |plan| plan.shards);
            // The search takes a small part of the leader's time, however many shards there are.
            self.next_search = cx.now + (2 * cx.config.heartbeat).max(Duration::from_micros(500) * shards);
            let is_wanted =
                |shard: &Shard| !self.ordered.contains_key(shard) && fold_point(job, index, *shard).is_some();
            self.queue = (0..shards).filter(is_wanted).map(|shard| (shard, 0)).collect();
            // Neighbouring shards have the same reader.
            self.queue.make_contiguous().sort_unstable_by_key(|(shard, _)| shard.reverse_bits());
        }
        !self.queue.is_empty()
    }

    pub fn order_next(&mut self, cx: &mut Context, nodes: &Nodes, job: &Job, index: &Index) {
        while self.ordered.len() < ORDERS_MAX.min(ORDERS_PER_NODE * nodes.up.len())
            && let Some((shard, failures)) = self.queue.pop_front()
        {
            let of = index.run.shard(shard);
            if let Some(((round, kind), node)) = fold_point(job, index, shard).zip(nodes.view().reader(of, failures)) {
                if self.ordered.values().filter(|(.., other)| other == node).count() >= ORDERS_PER_NODE {
                    return self.queue.push_back((shard, failures));
                }
                cx.send(node, Message::Fold(of, round, kind));
                self.ordered.insert(shard, (failures, cx.now, node.clone()));
            }
        }
    }
}
