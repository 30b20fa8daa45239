//! The copies of shards' logs that a node keeps: taking entries, catching up, and folding (compacting) them.
//!
//! On the commit path, [`Replica::take`] queues an entry for the disk, and [`Replica::durable`] adds it to the node's
//! copy once it is there. [`Replica::report`] then makes what the leader is told. Entries may come in any order and
//! from any node, but a copy counts only as far as it reaches without a hole. A replica that lacks a round asks for it.

mod copy;
mod orphans;
mod results;
mod serve;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
pub use copy::LogCopy;
use copy::key;
use orphans::may_be_orphaned;
pub use results::Results;
use seamline_model::Round;
use serve::Purpose;

use crate::api::{Address, JobId};
use crate::job::entry::{Entry, Head, Kind};
use crate::job::ledger::{Ledger, spare_id};
use crate::job::plan::{RunId, Shard, ShardId};
use crate::job::result::{RESCUED_SHARD, ShardSet, rescued_reports};
use crate::runtime::context::{Context, Retry};
use crate::runtime::storage::{Form, Key, Storage};
use crate::runtime::world::World;
use crate::transport::message::{CopyReport, LogAnswer, LogRequest, Message, Role};

const RENAMED_AT_ONCE: usize = 16;

/// A shard whose log this node has to keep up with.
#[derive(Default)]
struct Duty {
    retry: Retry,
    /// The round of the last entry that brought the log further. It may still be on its way to the disk.
    last_taken: Option<Round>,
}

#[derive(Default)]
pub struct Replica {
    copies: BTreeMap<ShardId, LogCopy>,
    /// The shards of which this node is a replica, according to the leader's view, and whose logs may still grow.
    duties: BTreeMap<ShardId, Duty>,
    /// Copies of which the leader has to be told.
    pub changed: BTreeSet<ShardId>,
    /// Copies that may have become foldable.
    grown: BTreeSet<ShardId>,
    /// When to look again at the logs that should have become results.
    next_review: Duration,
    reads: BTreeMap<u64, Purpose>,
    /// The copies that a leader wants to be read, and that leader.
    unchecked: BTreeMap<RunId, (Address, ShardSet)>,
    /// A result is a copy like any other too, until its job is archived.
    pub results: Results,
    /// The [displaced](Ledger::displaced) jobs. Results under their former ids may turn up at any time.
    displaced: BTreeSet<JobId>,
    /// The forgotten jobs under whose ids there are results that a displaced job may need.
    forgotten: BTreeSet<JobId>,
    /// The copies that are [orphans].
    orphans: BTreeSet<ShardId>,
    /// The logs that were kept against an order to discard them, since a segment may yet show that they go further.
    surplus: BTreeSet<ShardId>,
    /// The logs that a [spare](Ledger::spare) has been given, and that spare.
    given_to_spares: BTreeSet<(ShardId, JobId)>,
    /// Whether a merge may have made a spare that the node has not heard of, and the last session in which that ended.
    may_lack_a_spare: bool,
    knew_every_job_in: Option<u64>,
    /// The heads and lengths of the results found at the start, until it is known which jobs are archived.
    found: BTreeMap<ShardId, (Head, u64)>,
}

impl Replica {
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.copies.keys().copied()
    }

    /// Whether it has nothing to hand over. A log that lacks its beginning is of no use, and nobody takes the orphans
    /// and the results that [stay](Replica::release_rivals) beside an unreadable segment.
    pub fn is_empty(&self, world: &World, storage: &Storage) -> bool {
        let stays = |run: RunId| {
            let is_ownerless = || self.forgotten.contains(&run.job) && !self.is_inherited(world, run);
            storage.has_unreadable_copies() && (self.has_lost(world, run) || is_ownerless())
        };
        let is_left = |of| storage.has_unreadable_copies() && (self.orphans.contains(of) || self.surplus.contains(of));
        self.copies.iter().all(|(of, copy)| copy.next == 0 || is_left(of)) && self.results.has_only(stays)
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
        for run in self.results.runs_of(job) {
            if ledger.has_outgrown(run, self.results.rounds(run)) {
                self.set_short_results_aside(storage, run, ledger.len());
            }
        }
        if ledger.former_run().is_some() {
            self.displaced.insert(job);
        } else {
            self.displaced.remove(&job);
            self.given_to_spares.retain(|&(_, spare)| spare != job);
        }
        let (first, last) = (runs.start().shard(0), runs.end().shard(Shard::MAX));
        for id in self.copies.range(first..=last).map(|(&id, _)| id).collect::<Vec<_>>() {
            // Only a view vouches that our ledger is the present one.
            let is_outlived = ledger.has_outlived(id.run) && world.view.run(run).is_some();
            if !is_outlived && needs_log(ledger, id.run) {
                self.orphans.remove(&id);
                self.grown.insert(id);
            } else if may_be_orphaned(cx, ledger, id.run) && !self.copies[&id].is_result() {
                self.orphans.insert(id);
            } else {
                self.discard_log(storage, id);
            }
        }
        if may_hide_a_rival(cx, ledger) {
            self.forgotten.insert(job);
        } else {
            self.remove_replaced_results(world, storage, job);
        }
        let has_logs = needs_log(ledger, run);
        if !has_logs && self.orphans.range(first..=last).next().is_none() {
            // A shard whose first entries are still on their way to the disk has no copy yet.
            let entry = |of, round, form| Key::Entry { of, round, form };
            storage.remove_all(entry(first, 0, Form::Single), entry(last, Round::MAX, Form::Base));
        }
        if has_logs {
            // A merge may have undone the job's archiving, and then its results count only as copies.
            for of in self.results.of_run(run).iter().map(|shard| run.shard(shard)) {
                if self.is_unlisted(of) {
                    self.read(cx, storage, vec![Key::Result(of)], Purpose::Relist(of));
                }
            }
        }
        let is_mine = |id: ShardId| has_logs && world.view.slot(id).is_some_and(|slot| world.is_replica(slot));
        self.duties.retain(|&id, _| id.run.job != job || is_mine(id));
        let slots = if has_logs { world.view.slots(run) } else { &[] };
        for id in (0..).zip(slots).filter(|(_, slot)| world.is_replica(slot)).map(|(shard, _)| run.shard(shard)) {
            self.surplus.remove(&id);
            self.duties.entry(id).or_default();
            self.ask(cx, world, storage, id);
        }
    }

    /// Whether a shard's result is on disk, and goes further than its copy.
    fn is_unlisted(&self, of: ShardId) -> bool {
        of.shard != RESCUED_SHARD && self.results.holds(of) && self.reach(of) < self.results.rounds(of.run)
    }

    fn remove_replaced_results(&mut self, world: &World, storage: &mut Storage, job: JobId) {
        let Some(ledger) = world.ledger(job) else { return };
        let mut inherited = self.results.runs_of(job);
        inherited.retain(|&run| ledger.has_replaced(run) && world.has_heir(run, self.results.rounds(run)));
        self.results.remove_runs(storage, job, |run| ledger.has_replaced(run) && !inherited.contains(&run));
    }

    /// One side of a recovery may have stopped a job, and made its results, at an earlier round than the other.
    fn set_short_results_aside(&mut self, storage: &mut Storage, run: RunId, rounds: Round) {
        let held = self.results.rounds(run);
        if held < rounds {
            for shard in self.results.of_run(run).iter() {
                let of = run.shard(shard);
                self.results.outgrown.insert(of, held);
                // The result may have been copied here beside a log that goes further.
                if self.copies.get(&of).is_none_or(LogCopy::is_result) {
                    self.discard_log(storage, of);
                }
                self.results.remove(storage, of);
            }
        }
    }

    /// Gives a few of those to their [spare](Ledger::spare). Each goes only once its copy is on disk.
    fn fill_spares(&mut self, cx: &mut Context, world: &World, storage: &mut Storage) {
        let outgrown = self.results.outgrown.iter().map(|(&old, &rounds)| (old, spare_id(old.run, rounds)));
        let due: Vec<_> = outgrown.filter(|(_, job)| world.ledger(*job).is_some()).take(RENAMED_AT_ONCE).collect();
        for (old, job) in due {
            let new = RunId { job, ..old.run }.shard(old.shard);
            if self.results.holds(new) || world.mirror.version(job).is_forgotten() {
                self.results.remove_outgrown(storage, old);
            } else if !storage.is_known(&Key::Result(new)) && !storage.is_congested(cx) {
                self.read(cx, storage, vec![Key::Result(old)], Purpose::Rename { old, new });
            }
        }
    }

    /// Drops those for which there is no spare, or none any more. The node must know every job.
    pub fn release_outgrown(&mut self, world: &World, storage: &mut Storage) {
        for (of, rounds) in self.results.outgrown.clone() {
            if !world.mirror.version(spare_id(of.run, rounds)).header {
                self.results.remove_outgrown(storage, of);
            }
        }
    }

    /// Gives a few results of a [displaced](Ledger::displaced) job its new id. Each goes only once its copy is on disk.
    fn rename_results(&mut self, cx: &mut Context, world: &World, storage: &mut Storage) {
        let renaming = |&job: &JobId| {
            let ledger = world.ledger(job).filter(|ledger| ledger.has_ended() && ledger.len() > 0)?;
            let run = ledger.former_run().filter(|&run| self.results.rounds(run) == ledger.len())?;
            Some((run, job))
        };
        let Some((run, job)) = self.displaced.iter().find_map(renaming) else { return };
        for shard in self.results.of_run(run).iter().take(RENAMED_AT_ONCE) {
            let (old, new) = (run.shard(shard), RunId { job, ..run }.shard(shard));
            if self.results.holds(new) {
                self.discard(storage, old);
            } else if !storage.is_known(&Key::Result(new)) && !storage.is_congested(cx) {
                self.read(cx, storage, vec![Key::Result(old)], Purpose::Rename { old, new });
            }
        }
    }

    /// Drops the results of submissions that have lost to a rival under their key, unless a displaced job is to have
    /// them. Nobody would take them over from a node that leaves. The node must know every job.
    ///
    /// They stay while a segment cannot be read, since that may have the only copy of their ledger.
    pub fn release_rivals(&mut self, world: &World, storage: &mut Storage) {
        for run in self.results.runs() {
            if self.has_lost(world, run) && !storage.has_unreadable_copies() {
                self.results.remove_runs(storage, run.job, |other| other == run);
            }
        }
    }

    fn has_lost(&self, world: &World, run: RunId) -> bool {
        let Some(ledger) = world.ledger(run.job).filter(|ledger| ledger.header.is_some()) else { return false };
        ledger.has_outlived(run) && run != rescued_reports(ledger).run && !self.is_inherited(world, run)
    }

    /// Drops the results under the ids of forgotten jobs, unless a displaced job is to have them. The node must know
    /// every job that the leader does.
    pub fn release_forgotten(&mut self, world: &World, storage: &mut Storage, may_lack_a_job: bool) {
        for job in std::mem::take(&mut self.forgotten) {
            let mut inherited = self.results.runs_of(job);
            let may_be_unknown = |run| may_lack_a_job && !world.is_known_to_be_forgotten(run);
            inherited.retain(|&run| may_be_unknown(run) || self.is_inherited(world, run));
            self.results.remove_runs(storage, job, |run| !inherited.contains(&run));
            if !inherited.is_empty() {
                self.forgotten.insert(job);
            }
        }
    }

    /// Whether a displaced job may need the results of a run. Until the node has heard of its end, it may need any.
    fn is_inherited(&self, world: &World, run: RunId) -> bool {
        world.mirror.ledgers.values().any(|heir| {
            let Some(former) = heir.former_run().filter(|former| former.job == run.job) else { return false };
            !heir.has_ended() || (former == run && heir.len() == self.results.rounds(run))
        })
    }

    /// The leader has no use for this log, so a node that leaves need not wait to hand it over.
    pub fn note_surplus(&mut self, of: ShardId) {
        if self.copies.contains_key(&of) {
            self.surplus.insert(of);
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
            // The duty ended if the log was whole. If the shard is marked as lost already, no new view will renew it.
            if world.view.slot(of).is_some_and(|slot| world.is_replica(slot)) {
                self.duties.entry(of).or_default();
            }
        }
    }

    fn discard_log(&mut self, storage: &mut Storage, of: ShardId) {
        let first = Key::Entry { of, round: 0, form: Form::Single };
        storage.remove_all(first, Key::Entry { of, round: Round::MAX, form: Form::Base });
        self.copies.remove(&of);
        self.orphans.remove(&of);
        self.surplus.remove(&of);
        self.changed.insert(of);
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

    /// Asks for the first missing round, if it is time. The runner is asked for a round that is not saved yet, and the
    /// other replicas for one that is.
    fn ask(&mut self, cx: &mut Context, world: &World, storage: &Storage, of: ShardId) {
        if !self.duties.get(&of).is_some_and(|duty| duty.retry.is_due(cx)) || storage.error().is_some() {
            return;
        }
        let from = self.wanted(storage, of);
        let Some(slot) = world.view.slot(of) else { return };
        if world.end(of.run.job).is_some_and(|end| self.reach(of) >= end) {
            self.duties.remove(&of);
            return;
        }
        let frontier = world.view.frontier(of.run);
        // A runner says nothing of a sleeping shard until the frontier comes near.
        if from > frontier && self.copies.get(&of).is_some_and(LogCopy::is_asleep) {
            return self.duties.entry(of).or_default().retry.rest(cx);
        }
        if !has_room(cx, world, storage, of, from) {
            return;
        }
        let unsaved = from >= frontier;
        let runner = world.view.runner(of).map(|runner| &runner.profile.address).filter(|_| unsaved || slot.lost);
        let others = world.view.replicas(of, cx.address()).into_iter().filter(|&other| other != cx.address());
        let sources: Vec<&Address> = runner.into_iter().chain(others.filter(|_| !unsaved)).collect();
        if let Some(source) = self.duties.get_mut(&of).and_then(|duty| duty.retry.source(cx, &sources)) {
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
        // A folded entry would take the place of the log, just as folding it here would.
        let would_replace_log = self.reach(of) > 0 && entries.iter().any(|entry| entry.head.kind.is_folded());
        if would_replace_log && self.is_owed_to_a_spare(world, of) {
            return false;
        }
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
    pub fn start(&mut self, cx: &Context, world: &World, storage: &mut Storage) {
        for (of, (head, bytes)) in std::mem::take(&mut self.found) {
            self.add(cx, world, storage, of, head, bytes);
        }
    }

    /// Adds an entry that has reached the disk to its copy. Only from now on is the leader told of it.
    pub fn durable(&mut self, cx: &Context, world: &World, storage: &mut Storage, of: ShardId, value: Bytes) {
        if let Ok(Entry { head, bytes }) = Entry::try_from(value) {
            self.add(cx, world, storage, of, head, bytes.len() as u64);
        }
    }

    fn add(&mut self, cx: &Context, world: &World, storage: &mut Storage, of: ShardId, head: Head, bytes: u64) {
        let ledger = world.ledger(of.run.job);
        let is_in_doubt = ledger.is_some_and(|ledger| may_hide_a_rival(cx, ledger));
        if is_in_doubt {
            self.forgotten.insert(of.run.job);
        }
        let rounds = head.round.saturating_add(1);
        let is_replaced =
            || !is_in_doubt && ledger.is_some_and(|it| it.has_replaced(of.run)) && !world.has_heir(of.run, rounds);
        let is_result = head.kind == Kind::Results && !is_replaced();
        if is_result && of.shard == RESCUED_SHARD {
            return self.results.note_durable(of, Round::MAX);
        }
        if head.kind == Kind::Results && of.shard != RESCUED_SHARD {
            if rounds < self.results.rounds(of.run) || ledger.is_some_and(|it| it.has_outgrown(of.run, rounds)) {
                self.results.outgrown.insert(of, rounds);
                return;
            }
            self.results.outgrown.remove(&of);
        }
        if is_result {
            self.set_short_results_aside(storage, of.run, rounds);
            self.results.note_durable(of, rounds);
        }
        if ledger.is_none_or(|ledger| needs_log(ledger, of.run)) && (is_result || head.kind != Kind::Results) {
            self.add_to_copy(storage, of, head, bytes);
        } else if head.kind != Kind::Results && ledger.is_some_and(|ledger| may_be_orphaned(cx, ledger, of.run)) {
            self.orphans.insert(of);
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
            self.results.outgrown.remove(&of);
            self.results.remove(storage, of);
        }
        if self.copies.get_mut(&of).is_some_and(|copy| copy.lose(of, key)) {
            self.changed.insert(of);
            self.duties.entry(of).or_default().retry.hurry();
        }
    }

    pub fn tick(&mut self, cx: &mut Context, world: &World, storage: &mut Storage) {
        let due: Vec<ShardId> =
            self.duties.iter().filter(|(_, duty)| duty.retry.is_due(cx)).map(|(id, _)| *id).collect();
        for id in due {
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
        self.rename_results(cx, world, storage);
        self.rename_next_log(cx, world, storage);
        self.fill_spares(cx, world, storage);
        self.check_next(cx, storage);
        self.results.save_rescued(storage);
        self.results.ask(cx, storage);
    }

    /// Starts to fold one log, if any is worth it.
    fn fold_next(&mut self, cx: &mut Context, world: &World, storage: &mut Storage) {
        let folding = self.reads.values().any(|purpose| matches!(purpose, Purpose::Fold { .. }));
        if folding || self.may_lack_a_spare || storage.is_congested(cx) || storage.error().is_some() {
            return;
        }
        while let Some(of) = self.grown.pop_first() {
            if self.fold(cx, world, storage, of).is_some() {
                return;
            }
        }
    }

    fn fold(&mut self, cx: &mut Context, world: &World, storage: &mut Storage, of: ShardId) -> Option<()> {
        let copy = self.copies.get(&of).filter(|_| !self.is_owed_to_a_spare(world, of))?;
        let standing = world.view.standing(of.run)?;
        let (round, kind) = copy.fold_point(world.plan(of.run.job)?, standing, world.end(of.run.job))?;
        let best = world.ledger(of.run.job)?.best_at(round)?;
        // A result keeps no later round.
        let may_go_further = world.may_have_stopped_early(cx, storage, of.run.job);
        let is_checked = standing.verified && copy.is_checked(round + 1);
        if kind == Kind::Results && (!is_checked || may_go_further || storage.is_known(&Key::Result(of))) {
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

/// Whether a job is forgotten, and results under its id may be those of another submission. That takes a recovery.
fn may_hide_a_rival(cx: &Context, ledger: &Ledger) -> bool {
    ledger.fate.forgotten && was_recovered(cx)
}

/// A node that does not know its cluster yet must assume so.
fn was_recovered(cx: &Context) -> bool {
    !cx.config.is_alone() && cx.identity.as_ref().is_none_or(|it| it.recoveries > 0)
}

/// Whether a run's logs may still be needed, as far as archiving and forgetting go.
fn needs_log(ledger: &Ledger, run: RunId) -> bool {
    let is_being_remade = ledger.is_rewound() && run == ledger.run();
    !ledger.fate.forgotten && (!ledger.is_archived() || is_being_remade)
}
