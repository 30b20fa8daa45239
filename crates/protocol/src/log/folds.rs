//! A node's side of [folding](crate::control::leader): how fast it reads for that, and the writes of what it has folded.
//!
//! Nobody waits for a fold. So when the store is too busy for any of this node's requests, folds rest for a moment, and then
//! begin again with one request at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_model::Round;

use crate::api::Address;
use crate::job::entry::Kind;
use crate::job::plan::ShardId;
use crate::runtime::context::Context;
use crate::runtime::driver::StoreOp;
use crate::runtime::store::StoreOutcome;
use crate::transport::message::Message;

const READS_MAX: usize = 24;

/// The write of a folded log. One that fails is kept, since its log may have taken many requests to read.
struct Write {
    fold: (Round, Kind),
    op: StoreOp,
    /// The request, while it is out.
    number: Option<u64>,
    /// What the leader is told once it is done.
    news: Message,
    leader: Address,
    ordered: Duration,
}

#[derive(Default)]
pub struct Folds {
    writes: BTreeMap<ShardId, Write>,
    /// So many reads fewer than the most may be out.
    reads_withheld: usize,
}

impl Folds {
    /// How many reads may be out for folds.
    pub fn reads_max(&mut self, cx: &Context) -> usize {
        if cx.store.is_busy(&cx.config, cx.now) {
            self.reads_withheld = READS_MAX - 1;
            return 0;
        }
        READS_MAX - self.reads_withheld
    }

    pub fn note_read(&mut self) {
        self.reads_withheld = self.reads_withheld.saturating_sub(1);
    }

    pub fn writes_out(&self) -> usize {
        self.writes.values().filter(|write| write.number.is_some()).count()
    }

    pub fn write(
        &mut self,
        cx: &mut Context,
        leader: &Address,
        of: ShardId,
        fold: (Round, Kind),
        op: StoreOp,
        news: Message,
    ) {
        let number = Some(cx.store.ask(op.clone()));
        self.writes.insert(of, Write { fold, op, number, news, leader: leader.clone(), ordered: cx.now });
    }

    /// Takes an order for a log that has been folded already, and says whether it was one.
    pub fn take_repeat(&mut self, cx: &mut Context, leader: &Address, of: ShardId, fold: (Round, Kind)) -> bool {
        let Some(write) = self.writes.get_mut(&of).filter(|write| write.fold == fold) else { return false };
        (write.leader, write.ordered) = (leader.clone(), cx.now);
        write.number.get_or_insert_with(|| cx.store.ask(write.op.clone()));
        confirm_order(cx, leader, of);
        true
    }

    /// Takes the outcome of an operation on the store, if it was one of ours.
    pub fn store_done(&mut self, cx: &mut Context, op: u64, outcome: &StoreOutcome) -> Option<()> {
        let (&of, write) = self.writes.iter_mut().find(|(_, write)| write.number == Some(op))?;
        write.number = None;
        outcome.as_ref().ok()?;
        let Write { leader, news, .. } = self.writes.remove(&of)?;
        if cx.store.is_busy(&cx.config, cx.now) {
            confirm_order(cx, &leader, of);
        }
        cx.send(&leader, news);
        Some(())
    }

    /// Drops what the leader no longer wants.
    pub fn tick(&mut self, cx: &Context) {
        self.writes.retain(|_, write| write.number.is_some() || is_still_wanted(cx, write.ordered));
    }
}

/// Whoever wants something of the store asks again and again.
pub fn is_still_wanted(cx: &Context, last_asked: Duration) -> bool {
    cx.since(last_asked) < 3 * cx.config.failure_timeout
}

/// Keeps the leader from giving an order to another node, unless this one has long been unable to use the store.
pub fn confirm_order(cx: &mut Context, leader: &Address, of: ShardId) {
    if cx.store.trouble(&cx.config, cx.now).is_none() {
        cx.send(leader, Message::Folding(of, cx.store.has_been_busy(&cx.config, cx.now)));
    }
}
