//! A runner and its shard's log: getting it from the replicas to start from, and giving them what they have missed.

use seamline_model::Round;

use super::{Runner, Stage};
use crate::api::{Address, Bug};
use crate::compute::task::Work;
use crate::job::entry::{Entry, Kind};
use crate::runtime::context::Context;
use crate::runtime::world::World;
use crate::transport::message::{LogAnswer, LogRequest, Message, Role};

/// A sleeping shard's replicas are brought up to date once the frontier is within `window / NOTICE_PART` rounds of the
/// end of what they have been sent.
const NOTICE_PART: Round = 4;

impl Runner {
    /// Has the round that was just sealed replicated: at once, unless nothing happened in it.
    pub(super) fn append(&mut self, cx: &mut Context, world: &World, entry: Entry) {
        self.unsent = Some(entry);
        self.replicate_if_due(cx, world);
    }

    /// Sends the last sealed entry to the replicas. The runner gets no acknowledgement: a replica that misses it asks.
    ///
    /// A *quiet* entry, which says only that nothing has happened, waits until the frontier needs it. By then a later
    /// one has taken its place, so a shard that sleeps ahead of the frontier is heard of about once in a window of
    /// rounds.
    pub(super) fn replicate_if_due(&mut self, cx: &mut Context, world: &World) {
        let is_needed = self.sent_until <= self.frontier(world).saturating_add(self.plan.window / NOTICE_PART);
        let Some(entry) = self.unsent.take_if(|entry| is_needed || entry.head.kind != Kind::Quiet) else { return };
        for replica in world.view.replicas(self.id, cx.address()) {
            cx.send(replica, Message::Entry(self.id, entry.clone()));
        }
        self.sent_until = entry.head.round + 1;
        // A node that is alone hands the entry to itself, which cannot fail short of the disk's failing. But the news
        // that releases a quiet one also makes the replica ask for it, and that request comes first.
        if !self.plan.alone || entry.head.kind == Kind::Quiet {
            self.keep(entry);
        }
    }

    /// Adds the next entry to those in memory, in place of any that it also stands for.
    fn keep(&mut self, entry: Entry) {
        self.kept.split_off(&entry.head.since);
        self.kept.insert(entry.head.round, entry);
    }
    /// The first round that is to be run rather than loaded. A log has neither sums nor directives.
    fn horizon(&self, world: &World) -> Round {
        let ledger = world.ledger(self.id.run.job).filter(|ledger| !ledger.drops_decisions());
        self.frontier(world).max(ledger.map_or(0, |ledger| ledger.len().saturating_add(self.plan.window)))
    }

    /// Asks for more of the log, until it reaches the last saved round or it is known that no copy does.
    pub(super) fn load(&mut self, cx: &mut Context, world: &World, more: bool) {
        let (frontier, lost) = (self.frontier(world), self.is_lost(world));
        let Stage::Loading(retry, exhausted) = &mut self.stage else { return };
        let replicas = world.view.replicas(self.id, cx.address());
        let untried: Vec<&Address> = replicas.iter().copied().filter(|&replica| !exhausted.contains(replica)).collect();
        if !more && (self.next >= frontier || (lost && untried.is_empty())) {
            self.stage = Stage::Restoring;
        } else if retry.is_due(cx)
            && let Some(source) = retry.source(cx, if untried.is_empty() { &replicas } else { &untried })
        {
            cx.send(&source, Message::WantLog(LogRequest { of: self.id, from: self.next, asker: Role::Runner }));
        }
    }

    pub fn take_log(&mut self, cx: &mut Context, world: &World, replica: Address, answer: LogAnswer) {
        let LogAnswer { request, entries, more } = answer;
        let horizon = self.horizon(world);
        if !matches!(self.stage, Stage::Loading(..)) || request.from != self.next {
            return;
        }
        for entry in entries {
            if let Some(entry) = self.usable_part(entry, horizon) {
                self.next = entry.head.round.saturating_add(1);
                self.keep(entry);
            }
        }
        let Stage::Loading(retry, exhausted) = &mut self.stage else { return };
        let more = more && self.next < horizon;
        if more {
            retry.hurry();
        } else if exhausted.insert(replica) {
            retry.pass();
        }
        self.load(cx, world, more);
    }

    /// What an entry adds to the log that is being loaded, short of the horizon.
    fn usable_part(&self, entry: Entry, horizon: Round) -> Option<Entry> {
        match entry.head.kind {
            _ if !entry.head.covers(self.next) => None,
            // A result has no records to go on from. Its job has ended, though this node may not have heard yet.
            Kind::Results => None,
            Kind::Base => Some(entry),
            _ if entry.head.round < horizon => Some(entry),
            _ => {
                let last = &self.kept.values().next_back()?.head;
                (self.next < horizon && entry.head.parent == last.mark.digest).then(|| Entry::quiet(last, horizon - 1))
            }
        }
    }

    /// Answers a replica that has missed entries, and says whether that was possible.
    pub fn give_log(&self, cx: &mut Context, world: &World, replica: &Address, request: LogRequest) -> bool {
        let from = request.from;
        if self.layout.is_none() || from >= self.sent_until {
            return true;
        }
        let mut rest = self.kept.range(from..).map(|(_, entry)| entry).peekable();
        if !rest.peek().is_some_and(|first| first.head.covers(from)) {
            return from < self.frontier(world) && !self.is_lost(world);
        }
        let (entries, more) = LogAnswer::portion(rest.cloned(), |entry| entry.bytes.len() as u64);
        cx.send_log(replica, LogAnswer { request, entries, more });
        true
    }

    /// A restore has to wait until the node has the directives of the rounds that it will replay.
    pub(super) fn restore(&mut self, cx: &Context, world: &World) -> Option<Work> {
        let logged = self.kept.iter().rev().filter(|(_, entry)| entry.head.kind != Kind::Quiet);
        let replayed = logged.take_while(|(_, entry)| entry.head.kind == Kind::Plain);
        let directives = replayed.map(|(&round, _)| Some((round, world.directive(self.id.run, round)?)));
        let directives = directives.collect::<Option<_>>()?;
        let log = self.kept.values().cloned().collect();
        let bug = [Bug::StaleMultiplier, Bug::RestoreWithoutStates].into_iter().find(|&bug| cx.has_bug(bug));
        self.tasks += 1;
        Some(Work::Restore { plan: self.plan, shard: self.id.shard, log, directives, bug })
    }
}
