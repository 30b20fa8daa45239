//! Copying logs from this node's disk into a store that the cluster has been given since, one portion at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_model::Round;

use super::packer::lay_out;
use crate::api::{Address, JobId};
use crate::job::entry::Kind;
use crate::job::objects::{Indexed, Pack};
use crate::job::plan::Shard;
use crate::job::result::ShardSet;
use crate::runtime::context::Context;
use crate::runtime::driver::StoreOp;
use crate::transport::message::{LogAnswer, LogMove, LogRequest, Message, Role};

enum Step {
    /// From a round on, and since when.
    Reading(Round, Duration),
    /// The store's operation, the pack's lines, and the round with which the next portion begins if there is one.
    Putting(u64, Vec<Indexed>, Option<Round>),
}

/// One shard's log on its way.
struct Transfer {
    leader: Address,
    order: LogMove,
    shard: Shard,
    step: Step,
}

impl Transfer {
    fn request(&self, from: Round) -> LogRequest {
        LogRequest { of: self.order.from.shard(self.shard), from, asker: Role::Mover }
    }

    fn read(&mut self, cx: &mut Context, from: Round) {
        let me = cx.address().clone();
        cx.send(&me, Message::WantLog(self.request(from)));
        self.step = Step::Reading(from, cx.now);
    }
}

/// What fails is dropped. The leader repeats its order until the store has everything.
#[derive(Default)]
pub struct LogMover {
    ordered: BTreeMap<JobId, (Address, LogMove, ShardSet)>,
    transfer: Option<Transfer>,
}

impl LogMover {
    /// Takes the leader's order, in place of any earlier one for that job.
    pub fn take_order(&mut self, cx: &mut Context, leader: Address, order: LogMove, mut shards: ShardSet) {
        if let Some(transfer) = self.transfer.as_mut().filter(|transfer| transfer.order == order) {
            shards.remove(transfer.shard);
        }
        self.ordered.insert(order.from.job, (leader, order, shards));
        self.go_on(cx);
    }

    pub fn go_on(&mut self, cx: &mut Context) {
        let is_overdue = |since| cx.since(since) > 4 * cx.config.failure_timeout;
        self.transfer.take_if(|transfer| matches!(transfer.step, Step::Reading(_, since) if is_overdue(since)));
        while self.transfer.is_none()
            && cx.store.id.is_some()
            && let Some(mut first) = self.ordered.first_entry()
        {
            let (leader, order, shards) = first.get_mut();
            let Some(shard) = shards.iter().next() else {
                first.remove();
                continue;
            };
            shards.remove(shard);
            let transfer = Transfer { leader: leader.clone(), order: *order, shard, step: Step::Reading(0, cx.now) };
            self.transfer.insert(transfer).read(cx, 0);
        }
    }

    /// Takes a portion that this node has read.
    pub fn take(&mut self, cx: &mut Context, LogAnswer { request, mut entries, more }: LogAnswer) {
        let is_awaited = |it: &&mut Transfer| matches!(it.step, Step::Reading(from, _) if it.request(from) == request);
        let Some(transfer) = self.transfer.as_mut().filter(is_awaited) else { return };
        let LogMove { to, rounds, .. } = transfer.order;
        entries.retain(|entry| entry.head.since < rounds);
        let Some(last_round) = entries.last().map(|entry| entry.head.round) else {
            self.transfer = None;
            return self.go_on(cx);
        };
        let (of, pack) = (to.shard(transfer.shard), Pack::Entries { last_round, nonce: cx.new_nonce() });
        let (quiet, others): (Vec<_>, Vec<_>) = entries.iter().partition(|entry| entry.head.kind == Kind::Quiet);
        let (pieces, mut lines) = lay_out(pack, others.into_iter().map(|entry| (of, entry)));
        lines.extend(quiet.into_iter().map(|entry| Indexed { shard: of.shard, head: entry.head.clone(), span: None }));
        let next = Some(last_round + 1).filter(|&next| more && next < rounds);
        transfer.step = Step::Putting(cx.store.ask(StoreOp::Put(pack.path(to), pieces)), lines, next);
    }

    /// Takes the outcome of an operation on the store, if it was ours.
    pub fn store_done(&mut self, cx: &mut Context, op: u64, has_succeeded: bool) {
        let Some(transfer) = &mut self.transfer else { return };
        let Step::Putting(ours, lines, next) = &mut transfer.step else { return };
        if *ours != op {
            return;
        }
        if has_succeeded {
            cx.send(&transfer.leader, Message::Stored(transfer.order.to, std::mem::take(lines)));
        } else {
            self.ordered.clear();
        }
        match next.filter(|_| has_succeeded) {
            Some(next) => transfer.read(cx, next),
            None => self.transfer = None,
        }
        self.go_on(cx);
    }
}
