//! The copies of shards' logs that a node keeps: taking entries, catching up and folding.

mod copy;
mod serve;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
pub use copy::Copy;
use copy::key;
use seamline_model::Round;
use serve::Purpose;

use crate::context::{Context, Retry};
use crate::entry::{self, Kind, Sealed};
use crate::message::{CopyReport, LogAnswer, LogRequest, Message, Role};
use crate::plan::{RunId, Shard, ShardId};
use crate::storage::{Form, Key, Storage};
use crate::world::World;
use crate::{Address, JobId};

#[derive(Default)]
pub struct Holder {
    copies: BTreeMap<ShardId, Copy>,
    /// The shards that the view has us hold and that may still grow.
    duties: BTreeMap<ShardId, Retry>,
    /// Copies of which the leader has to be told.
    pub changed: BTreeSet<ShardId>,
    /// Copies that may have become foldable.
    grown: BTreeSet<ShardId>,
    reads: BTreeMap<u64, Purpose>,
}

impl Holder {
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.copies.keys().copied()
    }

    /// The first round that is not on disk.
    pub fn reach(&self, of: ShardId) -> Round {
        self.copies.get(&of).map_or(0, |copy| copy.next)
    }

    /// Follows a change in a job's slots or ledger.
    pub fn reconcile(&mut self, cx: &mut Context, world: &World, storage: &mut Storage, job: JobId) {
        let Some(ledger) = world.ledger(job) else { return };
        let (run, forgotten) = (ledger.run(), ledger.fate.forgotten);
        let all = RunId { job, attempt: 0 }.shard(0)..=RunId { job, attempt: u32::MAX }.shard(Shard::MAX);
        for id in self.copies.range(all.clone()).map(|(&id, _)| id).collect::<Vec<_>>() {
            // Only a view vouches that our ledger is the present one.
            if ledger.has_outlived(id.run) && (forgotten || world.view.run(run).is_some()) {
                self.discard(storage, id);
            } else {
                self.grown.insert(id);
            }
        }
        if forgotten {
            // Entries that are still on their way to the disk belong to no copy yet.
            remove_entries(storage, *all.start(), *all.end());
        }
        let is_mine = |id: ShardId| !forgotten && world.view.slot(id).is_some_and(|slot| world.is_holder(slot));
        self.duties.retain(|&id, _| id.run.job != job || is_mine(id));
        let slots = if forgotten { &[] } else { world.view.slots(run) };
        for id in (0..).zip(slots).filter(|(_, slot)| world.is_holder(slot)).map(|(shard, _)| run.shard(shard)) {
            self.duties.entry(id).or_default();
            self.ask(cx, world, storage, id);
        }
    }

    pub fn discard(&mut self, storage: &mut Storage, of: ShardId) {
        remove_entries(storage, of, of);
        self.copies.remove(&of);
        self.changed.insert(of);
    }

    /// The first round that is neither on disk nor on its way there.
    pub fn wanted(&self, storage: &Storage, of: ShardId) -> Round {
        let next = self.reach(of);
        (next..).find(|&round| !storage.is_known(&Key::Entry { of, round, form: Form::Single })).unwrap_or(next)
    }

    /// Asks for what is missing, if it is time: of the runner while it is unsaved, and else of the other holders.
    fn ask(&mut self, cx: &mut Context, world: &World, storage: &Storage, of: ShardId) {
        if !self.duties.get(&of).is_some_and(|retry| retry.is_due(cx)) || storage.error().is_some() {
            return;
        }
        let from = self.wanted(storage, of);
        let Some(slot) = world.view.slot(of) else { return };
        if world.end(of.run.job).is_some_and(|end| self.reach(of) >= end) {
            self.duties.remove(&of);
            return;
        }
        if !has_room(cx, world, storage, of, from) {
            return;
        }
        let unsaved = from >= world.view.frontier(of.run);
        let runner = world.view.runner(of).map(|runner| &runner.profile.address).filter(|_| unsaved || slot.lost);
        let others = world.view.holders(of, cx.address()).into_iter().filter(|&other| other != cx.address());
        let sources: Vec<&Address> = runner.into_iter().chain(others.filter(|_| !unsaved)).collect();
        if let Some(source) = self.duties.get_mut(&of).and_then(|retry| retry.source(cx, &sources)) {
            cx.send(&source, Message::WantLog(LogRequest { of, from, asker: Role::Holder }));
        }
    }

    pub fn expect(&mut self, source: Address, of: ShardId) {
        self.duties.entry(of).and_modify(|retry| retry.expect(source));
    }

    /// Takes entries that were pushed or asked for, and says whether they bring the copy further.
    pub fn take(
        &mut self,
        cx: &Context,
        world: &World,
        storage: &mut Storage,
        from: &Address,
        of: ShardId,
        entries: Vec<Sealed>,
    ) -> bool {
        if !self.duties.contains_key(&of) || (from != cx.address() && storage.is_congested(cx)) {
            return false;
        }
        let (wanted, mut helped) = (self.wanted(storage, of), false);
        for entry in entries.into_iter().filter(|entry| entry.head.round >= wanted) {
            let key = key(of, &entry.head);
            if !has_room(cx, world, storage, of, entry.head.round) {
                self.duties.entry(of).or_default().hurry();
                return false;
            }
            if !storage.is_known(&key) {
                helped |= entry::follows(&entry.head, wanted);
                storage.put_entry(cx, key, entry.bytes);
            }
        }
        if helped {
            self.duties.entry(of).or_default().rest(cx);
        }
        helped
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

    pub fn durable(&mut self, storage: &mut Storage, of: ShardId, value: Bytes) {
        let Ok(Sealed { head, bytes }) = Sealed::try_from(value) else { return };
        let unwanted = self.copies.entry(of).or_default().insert(of, head, bytes.len() as u64);
        unwanted.iter().for_each(|key| storage.remove(key));
        self.changed.insert(of);
        self.grown.insert(of);
    }

    pub fn lost(&mut self, of: ShardId, key: Key) {
        if self.copies.get_mut(&of).is_some_and(|copy| copy.lose(key)) {
            self.changed.insert(of);
            self.duties.entry(of).or_default().hurry();
        }
    }

    pub fn tick(&mut self, cx: &mut Context, world: &World, storage: &mut Storage) {
        let due: Vec<ShardId> = self.duties.iter().filter(|(_, retry)| retry.is_due(cx)).map(|(id, _)| *id).collect();
        due.into_iter().for_each(|id| self.ask(cx, world, storage, id));
        self.fold_next(cx, world, storage);
    }

    /// Starts to fold one log, if any is worth it.
    fn fold_next(&mut self, cx: &mut Context, world: &World, storage: &mut Storage) {
        let folding = self.reads.values().any(|purpose| matches!(purpose, Purpose::Fold { .. }));
        if folding || storage.is_congested(cx) || storage.error().is_some() {
            return;
        }
        while let Some(of) = self.grown.pop_first() {
            if self.fold(cx, world, storage, of).is_some() {
                return;
            }
        }
    }

    fn fold(&mut self, cx: &mut Context, world: &World, storage: &mut Storage, of: ShardId) -> Option<()> {
        let copy = self.copies.get_mut(&of)?;
        let standing = world.view.standing(of.run)?;
        let (round, kind) = copy.fold_point(world.plan(of.run.job)?, standing, world.end(of.run.job))?;
        let best = world.ledger(of.run.job)?.best_at(round)?;
        if kind == Kind::Results {
            copy.cut_after(of, round).iter().for_each(|key| storage.remove(key));
        }
        let keys = copy.keys_through(of, round);
        self.read(cx, storage, keys, Purpose::Fold { of, best, kind });
        Some(())
    }

    pub fn report(&self, world: &World, of: ShardId) -> CopyReport {
        let saved = match world.ledger(of.run.job) {
            // Its rounds may have to be judged again.
            Some(ledger) if ledger.is_rewound() => world.view.frontier(of.run),
            ledger => ledger.map_or(0, |ledger| ledger.len()),
        };
        self.copies.get(&of).unwrap_or(&Copy::default()).report(of, saved)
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

fn remove_entries(storage: &mut Storage, first: ShardId, last: ShardId) {
    let first = Key::Entry { of: first, round: 0, form: Form::Single };
    storage.remove_all(first, Key::Entry { of: last, round: Round::MAX, form: Form::Results });
}
