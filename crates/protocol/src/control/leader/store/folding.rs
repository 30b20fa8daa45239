//! Having the logs in the store folded: long ones into bases, and at the job's end all into results.
//!
//! No client waits for that, since outputs are read from the logs meanwhile. So it gives way to all else: a job has only a
//! *window* of orders out, which is halved whenever the store is too busy for one, as in TCP.
//!
//! Each shard goes to the node that reads it for clients, which may still have its outputs. An order is repeated until it is
//! done, and goes to another node only if the first does not say that it is at work on it.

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
const ORDERS_AT_FIRST: usize = 8;

/// A node that has not carried out an order gets no other for so many failure timeouts, if one of the next few readers will do.
const AVOIDED_TIMEOUTS: u32 = 15;
const READERS_TRIED: usize = 3;

/// Once an index takes one part in so many of the leader's memory, its logs are folded at every snapshot, however short they are.
const INDEX_PART: u64 = 16;

struct Order {
    node: Address,
    fold: (Round, Kind),
    /// How many orders for the shard have come to nothing.
    failures: usize,
    sent: Duration,
    /// When it was given, or its node last said that it is at work on it.
    confirmed: Duration,
}

/// How many orders may be out. It doubles with each windowful that is done, and once it has been halved it grows by one.
#[derive(Default)]
struct Window {
    size: usize,
    done_since_growth: usize,
    last_halved: Option<Duration>,
}

pub struct Folding {
    /// The shards that may want folding, each with the number of orders for it that have come to nothing.
    queue: VecDeque<(Shard, usize)>,
    ordered: BTreeMap<Shard, Order>,
    window: Window,
    /// When each node last lost an order.
    avoided: BTreeMap<Address, Duration>,
    next_search: Duration,
}

fn fold_point(cx: &Context, job: &Job, index: &Index, shard: Shard) -> Option<(Round, Kind)> {
    let (log, ledger) = (index.log(index.run.shard(shard))?, &job.committed);
    let mut plan = job.plan()?;
    if index.memory_bytes > cx.config.profile.memory / INDEX_PART {
        plan.replay_rounds = 1;
    }
    let (round, kind) = log.fold_point(&plan, &job.standing(), ledger.has_ended().then(|| ledger.len()))?;
    // While shards are lost, they may need the borders of any round.
    let may_fold = match kind {
        Kind::Base => job.stuck.is_none(),
        _ => job.verified && !index.results.contains(shard) && ledger.has_results_to_store(),
    };
    may_fold.then_some((round, kind))
}

impl Window {
    /// So many orders were out, and one of them is done.
    fn grow(&mut self, out: usize) {
        self.done_since_growth += 1;
        if out >= self.size && (self.last_halved.is_none() || self.done_since_growth >= self.size) {
            (self.size, self.done_since_growth) = (ORDERS_MAX.min(self.size + 1), 0);
        }
    }

    /// The signs of one moment count once.
    fn halve(&mut self, cx: &Context) {
        if self.last_halved.is_none_or(|last| cx.since(last) >= cx.config.heartbeat) {
            *self = Window { size: self.size.div_ceil(2), done_since_growth: 0, last_halved: Some(cx.now) };
        }
    }
}

impl Folding {
    pub fn new() -> Folding {
        Folding {
            queue: VecDeque::new(),
            ordered: BTreeMap::new(),
            window: Window { size: ORDERS_AT_FIRST, ..Window::default() },
            avoided: BTreeMap::new(),
            next_search: Duration::ZERO,
        }
    }

    pub fn note_done(&mut self, shard: Shard) {
        if self.ordered.remove(&shard).is_some() {
            self.window.grow(self.ordered.len() + 1);
        }
    }

    /// A node is at work on an order, and may have found the store too busy.
    pub fn note_under_way(&mut self, cx: &Context, node: &Address, shard: Shard, is_store_busy: bool) {
        if let Some(order) = self.ordered.get_mut(&shard).filter(|order| order.node == *node) {
            order.confirmed = cx.now;
        }
        if is_store_busy {
            self.window.halve(cx);
        }
    }

    /// Repeats the orders or takes them back, and looks for new work. Says whether any is waiting.
    pub fn review(&mut self, cx: &mut Context, job: &Job, index: &Index) -> bool {
        let timeout = cx.config.failure_timeout;
        for (shard, order) in self.ordered.extract_if(.., |_, order| cx.since(order.confirmed) > 2 * timeout) {
            self.queue.push_back((shard, order.failures + 1));
            self.avoided.insert(order.node, cx.now);
            self.window.halve(cx);
        }
        self.avoided.retain(|_, since| cx.since(*since) < AVOIDED_TIMEOUTS * timeout);
        // The leader's own requests are the commits.
        if cx.store.is_busy(&cx.config, cx.now) && !self.ordered.is_empty() {
            self.window.halve(cx);
        }
        self.ordered.retain(|&shard, Order { node, fold: (round, kind), sent, .. }| {
            if cx.since(*sent) < timeout / 2 {
                return true;
            }
            let is_wanted = fold_point(cx, job, index, shard).is_some_and(|(_, wanted)| wanted == *kind);
            if is_wanted {
                *sent = cx.now;
                cx.send(node, Message::Fold(index.run.shard(shard), *round, *kind));
            }
            is_wanted
        });
        if self.queue.is_empty() && cx.now >= self.next_search {
            let shards = job.plan().map_or(0, |plan| plan.shards);
            // The search takes a small part of the leader's time, however many shards there are.
            self.next_search = cx.now + (2 * cx.config.heartbeat).max(Duration::from_micros(500) * shards);
            let is_wanted =
                |shard: &Shard| !self.ordered.contains_key(shard) && fold_point(cx, job, index, *shard).is_some();
            self.queue = (0..shards).filter(is_wanted).map(|shard| (shard, 0)).collect();
            // Neighbouring shards have the same reader.
            self.queue.make_contiguous().sort_unstable_by_key(|(shard, _)| shard.reverse_bits());
        }
        !self.queue.is_empty()
    }

    pub fn order_next(&mut self, cx: &mut Context, nodes: &Nodes, job: &Job, index: &Index) {
        while self.ordered.len() < self.window.size.min(ORDERS_PER_NODE * nodes.up.len())
            && let Some((shard, failures)) = self.queue.pop_front()
        {
            let of = index.run.shard(shard);
            let mut readers = (failures..failures + READERS_TRIED).filter_map(|turn| nodes.view().reader(of, turn));
            let node = readers.find(|&node| !self.avoided.contains_key(node)).or(nodes.view().reader(of, failures));
            if let Some((fold @ (round, kind), node)) = fold_point(cx, job, index, shard).zip(node) {
                if self.ordered.values().filter(|order| order.node == *node).count() >= ORDERS_PER_NODE {
                    return self.queue.push_back((shard, failures));
                }
                cx.send(node, Message::Fold(of, round, kind));
                let order = Order { node: node.clone(), fold, failures, sent: cx.now, confirmed: cx.now };
                self.ordered.insert(shard, order);
            }
        }
    }
}
