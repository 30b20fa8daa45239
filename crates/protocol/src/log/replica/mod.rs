//! The copies of shards' logs that a node keeps: taking entries, catching up, and folding (compacting) them.
//!
//! On the commit path, [`Replica::take`] queues an entry for the disk, and [`Replica::durable`] adds it to the node's
//! copy once it is there. [`Replica::report`] then makes what the leader is told. Entries may come in any order and
//! from any node, but a copy counts only as far as it reaches without a hole. A replica asks for a round only
//! when it knows that it has missed one: the round is saved, or its runner has [offered](super::outbox) it.

mod copy;
mod results;
mod serve;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
pub use copy::{CopyState, LogCopy, key};
pub use results::Results;
use seamline_model::Round;
use serve::Purpose;
pub use serve::{make_result, send_borders, send_outputs, send_reports};

use crate::api::{Address, JobId};
use crate::job::entry::{Entry, Head, Kind};
use crate::job::ledger::Ledger;
use crate::job::plan::{RunId, Shard, ShardId};
use crate::job::result::{RESCUED_SHARD, ShardSet};
use crate::runtime::context::{Context, Retry};
use crate::runtime::storage::{Form, Key, Storage};
use crate::runtime::world::World;
use crate::transport::message::{CopyReport, LogAnswer, LogRequest, Message, Offered, Reach, Role};

/// A shard whose log this node has to keep up with.
#[derive(Default)]
struct Duty {
    retry: Retry,
    /// The round of the last entry that brought the log further. It may still be on its way to the disk.
    last_taken: Option<Round>,
}

/// The end of a log that a node has lately said that it has.
struct Offer {
    source: Address,
    rounds: Range<Round>,
    made: Duration,
}

#[derive(Default)]
pub struct Replica {
    copies: BTreeMap<ShardId, LogCopy>,
    /// The shards of which this node is a replica, according to the leader's view, and whose logs may still grow.
    duties: BTreeMap<ShardId, Duty>,
    offers: BTreeMap<ShardId, Offer>,
    /// The copies that may lack a round which is saved or on offer.
    behind: BTreeSet<ShardId>,
    /// Copies of which the leader has to be told.
    pub changed: BTreeSet<ShardId>,
    /// Copies that may have become foldable.
    grown: BTreeSet<ShardId>,
    /// Those take turns, and this one has had the last.
    last_folded: Option<ShardId>,
    /// When to look again at the logs that should have become results.
    next_review: Duration,
    reads: BTreeMap<u64, Purpose>,
    /// The copies that a leader wants to be read, and that leader.
    unchecked: BTreeMap<RunId, (Address, ShardSet)>,
    /// A result is a copy like any other too, until its job is archived.
    pub results: Results,
    /// The heads and lengths of the results found at the start, until it is known which jobs are archived.
    found: BTreeMap<ShardId, (Head, u64)>,
}

impl Replica {
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.copies.keys().copied()
    }

    /// Whether it has nothing to hand over. A log that lacks its beginning is of no use.
    pub fn is_empty(&self) -> bool {
        self.copies.values().all(|copy| copy.next == 0) && self.results.is_empty()
    }

    /// Whether it has a log or a result of a job.
    pub fn has_any_of(&self, job: JobId) -> bool {
        let runs = RunId::all_of(job);
        let mut logs = self.copies.range(runs.start().shard(0)..=runs.end().shard(Shard::MAX));
        logs.next().is_some() || self.results.has_any_of(job)
    }

    /// The first round that is not on disk.
    pub fn reach(&self, of: ShardId) -> Round {
        self.copies.get(&of).map_or(0, |copy| copy.next)
    }

    /// Follows a change in a job's slots or ledger.
    pub fn reconcile(&mut self, cx: &mut Context, world: &World, storage: &mut Storage, job: JobId) {
        let Some(ledger) = world.ledger(job) else { return };
        let run = ledger.run();
        let runs = RunId::all_of(job);
        let (first, last) = (runs.start().shard(0), runs.end().shard(Shard::MAX));
        for id in self.copies.range(first..=last).map(|(&id, _)| id).collect::<Vec<_>>() {
            // Only a view vouches that our ledger is the present one.
            let is_outlived = ledger.has_outlived(id.run) && world.view.run(run).is_some();
            if !is_outlived && needs_log(ledger, id.run) {
                self.grown.insert(id);
            } else {
                self.discard_log(storage, id);
            }
        }
        self.results.remove_runs(storage, job, |run| ledger.releases_results(run));
        let has_logs = needs_log(ledger, run);
        if !has_logs {
            // A shard whose first entries are still on their way to the disk has no copy yet.
            let entry = |of, round, form| Key::Entry { of, round, form };
            storage.remove_all(entry(first, 0, Form::Single), entry(last, Round::MAX, Form::Base));
        }
        let is_mine = |id: ShardId| has_logs && world.is_replica(id);
        self.duties.retain(|&id, _| id.run.job != job || is_mine(id));
        storage.forget_refused(job, |of| !is_mine(of));
        let shards = world.view.run(run).map_or(0, |view| view.replicas.len() as Shard);
        for id in (0..shards).map(|shard| run.shard(shard)).filter(|&id| is_mine(id)) {
            self.duties.entry(id).or_default();
            self.ask(cx, world, storage, id);
        }
    }

    pub fn discard(&mut self, storage: &mut Storage, of: ShardId) {
        self.discard_log(storage, of);
        self.results.remove(storage, of);
    }

    /// Where no states are logged, a log cannot restore its shard. Without the log the shard counts as lost, and is made
    /// again from round 0.
    pub fn discard_stateless_log(&mut self, world: &World, storage: &mut Storage, of: ShardId) {
        if self.copies.contains_key(&of) && !self.results.holds(of) {
            self.discard_log(storage, of);
            self.renew_duty(world, of);
        }
    }

    /// Discards a copy that the leader has rejected. A replica then asks for the right one.
    pub fn discard_rejected(&mut self, world: &World, storage: &mut Storage, of: ShardId) {
        self.discard(storage, of);
        self.renew_duty(world, of);
    }

    /// The duty ended if the discarded log was whole, and there may be no new view to renew it.
    fn renew_duty(&mut self, world: &World, of: ShardId) {
        if world.is_replica(of) {
            self.duties.entry(of).or_default();
        }
    }

    fn discard_log(&mut self, storage: &mut Storage, of: ShardId) {
        let first = Key::Entry { of, round: 0, form: Form::Single };
        storage.remove_all(first, Key::Entry { of, round: Round::MAX, form: Form::Base });
        self.copies.remove(&of);
        self.changed.insert(of);
        self.behind.insert(of);
    }

    /// The first round that is neither on disk nor on its way there.
    pub fn wanted(&self, storage: &Storage, of: ShardId) -> Round {
        let is_being_written = |&round: &Round| {
            let key = Key::Entry { of, round, form: Form::Single };
            storage.is_known(&key) && !storage.is_durable(&key)
        };
        let last_taken = self.duties.get(&of).and_then(|duty| duty.last_taken).filter(is_being_written);
        self.reach(of).max(last_taken.map_or(0, |round| round.saturating_add(1)))
    }

    /// Takes note of the rounds that a node has of a shard, and says how far the copy here reaches.
    pub fn note_offer(
        &mut self,
        cx: &Context,
        storage: &Storage,
        source: &Address,
        run: RunId,
        offered: Offered,
    ) -> Reach {
        let of = run.shard(offered.shard);
        if offered.end > self.reach(of) {
            self.offers.insert(of, Offer { source: source.clone(), rounds: offered.first..offered.end, made: cx.now });
            self.behind.insert(of);
        }
        Reach { durable: self.reach(of), taken: self.wanted(storage, of) }
    }

    /// Asks for the first missing round, if it is known to exist and it is time.
    fn ask(&mut self, cx: &mut Context, world: &World, storage: &Storage, of: ShardId) {
        let (reach, from, frontier) = (self.reach(of), self.wanted(storage, of), world.view.frontier(of.run));
        if world.end(of.run.job).is_some_and(|end| reach >= end) {
            self.duties.remove(&of);
        }
        let offer = self.offers.get(&of);
        let end = offer.map_or(frontier, |offer| offer.rounds.end.max(frontier));
        let Some(duty) = self.duties.get_mut(&of).filter(|_| reach < end) else { return };
        self.behind.insert(of);
        if from >= end || !duty.retry.is_due(cx) || storage.error().is_some() || !has_room(cx, world, storage, of, from)
        {
            return;
        }
        let offerer = offer.filter(|offer| offer.rounds.contains(&from)).map(|offer| &offer.source);
        let others = world.view.replicas(of, cx.address()).into_iter().filter(|&other| other != cx.address());
        let sources: Vec<&Address> =
            offerer.into_iter().chain(others.filter(|_| from < frontier || offerer.is_none())).collect();
        if let Some(source) = duty.retry.source(cx, &sources) {
            cx.send(&source, Message::WantLog(LogRequest { of, from, asker: Role::Replica }));
        }
    }

    pub fn expect(&mut self, source: Address, of: ShardId) {
        self.duties.entry(of).and_modify(|duty| duty.retry.expect(source));
    }

    /// Takes entries that were pushed or asked for, and says whether they bring the copy further.
    pub fn take(
        &mut self,
        cx: &Context,
        world: &World,
        storage: &mut Storage,
        from: &Address,
        of: ShardId,
        entries: Vec<Entry>,
    ) -> bool {
        let had = self.wanted(storage, of);
        let Some(duty) = self.duties.get_mut(&of) else { return false };
        if from != cx.address() && storage.is_congested(cx) {
            return false;
        }
        let mut wanted = had;
        for Entry { head, bytes } in entries.into_iter().filter(|entry| entry.head.round >= had) {
            if !has_room(cx, world, storage, of, head.since) {
                duty.retry.hurry();
                return false;
            }
            let key = key(of, &head);
            if !storage.is_known(&key) {
                storage.put_entry(cx, of.run.job, key, bytes);
                if head.covers(wanted) {
                    wanted = head.round.saturating_add(1);
                    duty.last_taken = Some(head.round);
                    duty.retry.rest(cx);
                }
            }
        }
        wanted > had
    }

    pub fn take_log(
        &mut self,
        cx: &mut Context,
        world: &World,
        storage: &mut Storage,
        from: &Address,
        answer: LogAnswer,
    ) {
        let LogAnswer { request, entries, more } = answer;
        let next = entries.last().map_or(0, |last| last.head.round.saturating_add(1));
        if self.take(cx, world, storage, from, request.of, entries) && more {
            cx.send(from, Message::WantLog(LogRequest { from: next, ..request }));
        }
    }

    /// Takes an entry that was on the disk at the start, before the ledgers are known.
    pub fn found(&mut self, storage: &mut Storage, of: ShardId, value: Bytes) {
        let Ok(Entry { head, bytes }) = Entry::try_from(value) else { return };
        match head.kind {
            Kind::Results => _ = self.found.insert(of, (head, bytes.len() as u64)),
            _ => self.add_to_copy(storage, of, head, bytes.len() as u64),
        }
    }

    /// The ledgers are known now.
    pub fn start(&mut self, world: &World, storage: &mut Storage) {
        for (of, (head, bytes)) in std::mem::take(&mut self.found) {
            self.add(world, storage, of, head, bytes);
        }
    }

    /// Adds an entry that has reached the disk to its copy. Only from now on is the leader told of it.
    pub fn durable(&mut self, world: &World, storage: &mut Storage, of: ShardId, value: Bytes) {
        if let Ok(Entry { head, bytes }) = Entry::try_from(value) {
            self.add(world, storage, of, head, bytes.len() as u64);
        }
    }

    fn add(&mut self, world: &World, storage: &mut Storage, of: ShardId, head: Head, bytes: u64) {
        let ledger = world.ledger(of.run.job);
        let is_result = head.kind == Kind::Results && !ledger.is_some_and(|it| it.releases_results(of.run));
        if is_result {
            self.results.note_durable(of, bytes);
        }
        let is_copy = of.shard != RESCUED_SHARD && (is_result || head.kind != Kind::Results);
        if is_copy && ledger.is_none_or(|ledger| needs_log(ledger, of.run)) {
            self.add_to_copy(storage, of, head, bytes);
        } else if !is_result {
            storage.remove(&key(of, &head));
        }
    }

    fn add_to_copy(&mut self, storage: &mut Storage, of: ShardId, head: Head, bytes: u64) {
        for unwanted in self.copies.entry(of).or_default().insert(of, head, bytes) {
            storage.remove(&unwanted);
        }
        self.changed.insert(of);
        self.grown.insert(of);
    }

    pub fn lost(&mut self, storage: &mut Storage, of: ShardId, key: Key) {
        if key == Key::Result(of) {
            self.results.remove(storage, of);
        }
        if self.copies.get_mut(&of).is_some_and(|copy| copy.lose(of, key)) {
            self.changed.insert(of);
            self.duties.entry(of).or_default().retry.hurry();
            self.behind.insert(of);
        }
    }

    pub fn tick(&mut self, cx: &mut Context, world: &World, storage: &mut Storage) {
        self.offers.retain(|_, offer| cx.since(offer.made) < 2 * cx.config.failure_timeout);
        for id in std::mem::take(&mut self.behind) {
            self.ask(cx, world, storage, id);
        }
        if cx.now >= self.next_review {
            // A log may have waited for the leader's check, or a read or a write may have failed.
            self.next_review = cx.now + cx.config.heartbeat;
            for job in world.view.jobs.values().filter(|job| job.standing.retired && job.standing.verified) {
                let shards = job.standing.run.shard(0)..=job.standing.run.shard(Shard::MAX);
                self.grown.extend(self.copies.range(shards).map(|(&of, _)| of));
            }
        }
        self.fold_next(cx, world, storage);
        self.check_next(cx, storage);
        self.results.ask(cx, storage);
    }

    /// Starts to fold one log, if any is worth it.
    fn fold_next(&mut self, cx: &mut Context, world: &World, storage: &mut Storage) {
        let folding = self.reads.values().any(|purpose| matches!(purpose, Purpose::Fold { .. }));
        if folding || storage.is_congested(cx) || storage.error().is_some() {
            return;
        }
        while let Some(&of) =
            self.last_folded.and_then(|last| self.grown.range(last..).find(|&&of| of > last)).or(self.grown.first())
        {
            self.grown.remove(&of);
            self.last_folded = Some(of);
            if self.fold(cx, world, storage, of).is_some() {
                return;
            }
        }
    }

    fn fold(&mut self, cx: &mut Context, world: &World, storage: &mut Storage, of: ShardId) -> Option<()> {
        let copy = self.copies.get(&of)?;
        let standing = world.view.standing(of.run)?;
        let (round, kind) = copy.fold_point(world.plan(of.run.job)?, standing, world.end(of.run.job))?;
        let best = world.ledger(of.run.job)?.best_at(round)?;
        let is_checked = standing.verified && copy.is_checked(round + 1);
        if kind == Kind::Results && (!is_checked || storage.is_known(&Key::Result(of))) {
            return None;
        }
        let keys = copy.keys_through(of, round);
        self.read(cx, storage, keys, Purpose::Fold { of, round, best, kind });
        Some(())
    }

    /// What the leader is to be told of a copy: how far it reaches, and the marks that the leader may not have.
    pub fn report(&self, world: &World, of: ShardId) -> CopyReport {
        let saved = match world.ledger(of.run.job) {
            // Its rounds may have to be decided again.
            Some(ledger) if ledger.is_rewound() => world.view.frontier(of.run),
            ledger => ledger.map_or(0, |ledger| ledger.len()),
        };
        self.copies.get(&of).unwrap_or(&LogCopy::default()).report(of, saved)
    }

    /// The report with this number tells of a copy.
    pub fn note_report(&mut self, of: ShardId, number: u64) {
        if let Some(copy) = self.copies.get_mut(&of) {
            copy.last_report = number;
        }
    }

    /// Whether a leader that has had the report with this number knows the copy as it is now.
    pub fn is_known_as_of(&self, of: ShardId, report: u64) -> bool {
        !self.changed.contains(&of) && self.copies.get(&of).is_none_or(|copy| copy.last_report <= report)
    }

    /// The leader has the marks of a copy's rounds before `next`, or with `None` has none.
    pub fn reported(&mut self, of: ShardId, next: Option<Round>) {
        if let Some(copy) = self.copies.get_mut(&of) {
            copy.reported = next.filter(|&next| next <= copy.next);
        }
    }
}

/// Entries from beyond the frontier cannot be folded, and admission leaves no room for them. On a tight disk they stay
/// with their runner, and are asked for when their turn comes.
fn has_room(cx: &Context, world: &World, storage: &Storage, of: ShardId, round: Round) -> bool {
    let is_ahead = world.view.standing(of.run).is_some_and(|standing| round > standing.frontier);
    !is_ahead || cx.config.is_alone() || !storage.is_tight(cx)
}

/// Whether a run's logs may still be needed, as far as archiving and forgetting go.
fn needs_log(ledger: &Ledger, run: RunId) -> bool {
    let is_being_remade = ledger.is_rewound() && run == ledger.run();
    !ledger.is_forgotten() && (!ledger.is_archived() || is_being_remade)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::JobState;
    use crate::job::view::{Change, Standing};

    #[test]
    fn only_a_replica_wants_a_rejected_log_again() {
        let run = RunId { job: JobId(1), attempt: 0 };
        let mut world = World { me: Some(0), ..World::default() };
        world.view.apply(&Change::Standing(Standing {
            run,
            state: JobState::Running,
            is_on_trial: false,
            frontier: 3,
            verified: true,
            saved: 3,
            foldable: 3,
            retired: true,
            progress: 0,
            waits_for: None,
        }));
        world.view.apply(&Change::Replicas { job: run.job, first: 0, count: 1, replicas: vec![0, 1] });
        let mut replica = Replica::default();
        (0..2).for_each(|shard| replica.discard_rejected(&world, &mut Storage::default(), run.shard(shard)));
        assert!(replica.duties.keys().eq([&run.shard(0)]) && replica.behind.contains(&run.shard(0)));
    }
}
