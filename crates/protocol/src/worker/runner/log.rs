//! A runner and its shard's log: getting it from the replicas to start from, and giving them what they have missed.

use seamline_model::Round;

use super::{Runner, Stage};
use crate::api::{Address, Bug};
use crate::compute::task::Work;
use crate::job::entry::{self, Entry, Kind};
use crate::runtime::context::Context;
use crate::runtime::world::World;
use crate::transport::message::{LogAnswer, LogRequest, Message, Role};

impl Runner {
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
        let (LogAnswer { request, entries, more }, horizon) = (answer, self.horizon(world));
        let Stage::Loading(retry, exhausted) = &mut self.stage else { return };
        if request.from != self.next {
            return;
        }
        let is_of_use = |entry: &Entry| match entry.head.kind {
            Kind::Plain | Kind::Snapshot => entry.head.round < horizon,
            Kind::Base => true,
            // A result has no records to go on from. Its job has ended, though this node may not have heard yet.
            Kind::Results => false,
        };
        for entry in entries.into_iter().filter(is_of_use) {
            if entry::follows(&entry.head, self.next) {
                if entry.head.kind.is_folded() {
                    self.kept.clear();
                }
                self.next = entry.head.round.saturating_add(1);
                self.kept.insert(entry.head.round, entry);
            }
        }
        let more = more && self.next < horizon;
        if more {
            retry.hurry();
        } else if exhausted.insert(replica) {
            retry.pass();
        }
        self.load(cx, world, more);
    }

    /// Answers a replica that has missed entries, and says whether that was possible.
    pub fn give_log(&self, cx: &mut Context, world: &World, replica: &Address, request: LogRequest) -> bool {
        let from = request.from;
        if self.layout.is_none() || from >= self.next {
            return true;
        }
        let mut rest = self.kept.range(from..).map(|(_, entry)| entry).peekable();
        if !rest.peek().is_some_and(|first| entry::follows(&first.head, from)) {
            return from < self.frontier(world) && !self.is_lost(world);
        }
        let (entries, more) = LogAnswer::portion(rest.cloned(), |entry| entry.bytes.len() as u64);
        cx.send_log(replica, LogAnswer { request, entries, more });
        true
    }

    /// A restore has to wait until the node has the directives of the rounds that it will replay.
    pub(super) fn restore(&mut self, cx: &Context, world: &World) -> Option<Work> {
        let replayed = self.kept.iter().rev().take_while(|(_, entry)| entry.head.kind == Kind::Plain);
        let directives = replayed.map(|(&round, _)| Some((round, world.directive(self.id.run, round)?)));
        let directives = directives.collect::<Option<_>>()?;
        let (log, stale) = (self.kept.values().cloned().collect(), cx.has_bug(Bug::StaleMultiplier));
        self.tasks += 1;
        Some(Work::Restore { plan: self.plan, shard: self.id.shard, log, directives, stale })
    }
}
