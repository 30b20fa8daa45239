//! Getting a shard's log for a runner to start from: from its replicas, or from the store through this node's reader.

use std::collections::{BTreeMap, BTreeSet};

use seamline_model::Round;

use crate::api::Address;
use crate::job::entry::{Draft, Entry, Kind};
use crate::job::objects::draft_path;
use crate::job::plan::ShardId;
use crate::runtime::context::{Context, Retry};
use crate::runtime::driver::{StoreOp, StoreReply};
use crate::runtime::store::StoreOutcome;
use crate::runtime::world::World;
use crate::transport::message::{LogAnswer, LogRequest, Message, Role};

#[derive(Default)]
struct Loading {
    /// If the log is wanted to reload an evicted shard, the round before which it is to end.
    end: Option<Round>,
    /// What has come so far, without a gap.
    log: Vec<Entry>,
    retry: Retry,
    /// The sources that have given all that they have.
    exhausted: BTreeSet<Address>,
    /// The last one to answer has further entries.
    has_more: bool,
    /// The request for the shard's draft, while it is out.
    draft_op: Option<u64>,
    draft: Option<Draft>,
}

#[derive(Default)]
pub struct Loader {
    loadings: BTreeMap<ShardId, Loading>,
    /// The logs that are complete, until their runners are given them.
    pub loaded: Vec<(ShardId, Vec<Entry>, Option<Draft>)>,
    pub reloaded: Vec<(ShardId, Vec<Entry>)>,
}

/// The first round that is to be run rather than loaded. A log has neither sums nor directives.
fn horizon(world: &World, of: ShardId) -> Round {
    let ledger = world.ledger(of.run.job).filter(|ledger| !ledger.drops_decisions());
    let window = world.plan(of.run.job).map_or(0, |plan| plan.window);
    world.view.frontier(of.run).max(ledger.map_or(0, |ledger| ledger.len().saturating_add(window)))
}

/// The first round that a log lacks.
pub fn end_of(log: &[Entry]) -> Round {
    log.last().map_or(0, |last| last.head.round.saturating_add(1))
}

impl Loading {
    /// Adds what an entry adds to the log, short of the horizon.
    fn add(&mut self, entry: Entry, horizon: Round) {
        let next = end_of(&self.log);
        let usable = match entry.head.kind {
            _ if !entry.head.covers(next) => return,
            // A result has no records to go on from. Its job has ended, though this node may not have heard yet.
            Kind::Results => return,
            Kind::Base => entry,
            _ if entry.head.round < horizon => entry,
            _ => match self.log.last() {
                Some(last) if next < horizon && entry.head.parent == last.head.mark.digest => {
                    Entry::quiet(&last.head, horizon - 1)
                }
                _ => return,
            },
        };
        self.log.retain(|earlier| earlier.head.round < usable.head.since);
        self.log.push(usable);
    }
}

impl Loader {
    pub fn begin(&mut self, cx: &mut Context, world: &World, of: ShardId) {
        self.abandon(of);
        let may_have_draft = world.plan(of.run.job).is_some_and(|plan| plan.has_drafts() && cx.store.keeps(plan));
        let draft_op = may_have_draft.then(|| cx.store.ask_once(StoreOp::Get(draft_path(of), None)));
        self.loadings.insert(of, Loading { draft_op, ..Loading::default() });
        self.pursue(cx, world, of);
    }

    pub fn begin_reload(&mut self, cx: &mut Context, world: &World, of: ShardId, end: Round) {
        self.abandon(of);
        self.loadings.insert(of, Loading { end: Some(end), ..Loading::default() });
        self.pursue(cx, world, of);
    }

    pub fn abandon(&mut self, of: ShardId) {
        self.reloaded.retain(|(other, _)| *other != of);
        self.loadings.remove(&of);
        self.loaded.retain(|(other, ..)| *other != of);
    }

    pub fn take(&mut self, cx: &mut Context, world: &World, source: Address, answer: LogAnswer) {
        let LogAnswer { request: LogRequest { of, from, .. }, entries, more } = answer;
        let Some(loading) = self.loadings.get_mut(&of).filter(|loading| from == end_of(&loading.log)) else { return };
        let horizon = loading.end.unwrap_or_else(|| horizon(world, of));
        entries.into_iter().for_each(|entry| loading.add(entry, horizon));
        loading.has_more = more && (from + 1..horizon).contains(&end_of(&loading.log));
        if loading.has_more {
            loading.retry.hurry();
        } else if loading.exhausted.insert(source) {
            loading.retry.pass();
        }
        self.pursue(cx, world, of);
    }

    /// Takes the outcome of an operation on the store, if it was one of ours.
    pub fn store_done(&mut self, cx: &mut Context, world: &World, op: u64, outcome: &StoreOutcome) {
        let Some((&of, loading)) = self.loadings.iter_mut().find(|(_, it)| it.draft_op == Some(op)) else { return };
        loading.draft_op = None;
        if let Ok(StoreReply::Data(bytes)) = outcome {
            loading.draft = Draft::open(bytes);
        }
        self.pursue(cx, world, of);
    }

    /// Looks at every log that is wanted, after a change in the view or with time.
    pub fn review(&mut self, cx: &mut Context, world: &World) {
        for of in self.loadings.keys().copied().collect::<Vec<_>>() {
            // A source that has fallen silent is not waited for, once enough has come.
            self.loadings.entry(of).and_modify(|loading| loading.has_more &= !loading.retry.is_due(cx));
            self.pursue(cx, world, of);
        }
    }

    /// Asks for more of a log, until it reaches the last saved round or it is known that no copy does. A reload waits
    /// for its own end. If the store has lost an entry before that, the outbox has the runner start again.
    fn pursue(&mut self, cx: &mut Context, world: &World, of: ShardId) {
        let Some(loading) = self.loadings.get_mut(&of) else { return };
        let me = cx.address().clone();
        let sources = if world.is_in_store(of.run.job) { vec![&me] } else { world.view.replicas(of, &me) };
        let untried: Vec<&Address> = sources.iter().copied().filter(|&it| !loading.exhausted.contains(it)).collect();
        let is_lost = world.view.slot(of).is_some_and(|slot| slot.lost);
        let from = end_of(&loading.log);
        if loading.end.is_some_and(|end| from >= end) {
            self.reloaded.extend(self.loadings.remove(&of).map(|loading| (of, loading.log)));
        } else if loading.end.is_none()
            && !loading.has_more
            && (from >= world.view.frontier(of.run) || (is_lost && untried.is_empty()))
        {
            let complete = self.loadings.extract_if(of..=of, |_, loading| loading.draft_op.is_none());
            self.loaded.extend(complete.map(|(_, loading)| (of, loading.log, loading.draft)));
        } else if loading.retry.is_due(cx)
            && let Some(source) = loading.retry.source(cx, if untried.is_empty() { &sources } else { &untried })
        {
            cx.send(&source, Message::WantLog(LogRequest { of, from, asker: Role::Runner }));
        }
    }
}
