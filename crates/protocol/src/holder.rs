//! The copies of shards' logs that a node keeps: taking entries, catching up, serving them and folding them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use seamline_model::{Round, TileId};

use crate::context::{Context, Retry};
use crate::entry::{self, Head, Kind, Sealed};
use crate::message::{Absent, CopyReport, Message, Role};
use crate::plan::{Shard, ShardId};
use crate::storage::{Key, Storage};
use crate::world::World;
use crate::{Address, JobId};

/// One answer to a request for a log holds no more, beyond its first entry.
pub const LOG_ANSWER_BYTES: u64 = 2 << 20;
const READS_MAX: usize = 4096;

/// What is on disk of one shard.
#[derive(Default)]
pub struct Copy {
    /// Heads and lengths. Only the first can be a folded entry.
    entries: BTreeMap<Round, (Head, u64)>,
    /// The first round that is missing.
    pub next: Round,
    /// The first round whose mark the leader may not have from us, if it has any.
    reported: Option<Round>,
}

impl Copy {
    /// Adds an entry, and gives the keys that it makes unwanted.
    pub fn insert(&mut self, of: ShardId, head: Head, bytes: u64) -> Vec<Key> {
        let base = self.base().map(|base| (base.round, base.kind == Kind::Results));
        if base.is_some_and(|base| (head.round, head.kind == Kind::Results) <= base) {
            return vec![key(of, &head)];
        }
        let mut unwanted = Vec::new();
        if head.kind.is_folded() {
            let later = self.entries.split_off(&(head.round + 1));
            unwanted.extend(std::mem::replace(&mut self.entries, later).values().map(|(head, _)| key(of, head)));
            self.next = self.next.max(head.round + 1);
        }
        self.entries.insert(head.round, (head, bytes));
        while self.entries.contains_key(&self.next) && !self.is_forked() {
            self.next += 1;
        }
        unwanted
    }

    /// Whether the next entry is here, but follows other records than these. Only a changed input can do that.
    fn is_forked(&self) -> bool {
        let last = self.next.checked_sub(1).and_then(|last| self.entries.get(&last));
        last.zip(self.entries.get(&self.next)).is_some_and(|((last, _), (next, _))| next.parent != last.mark.digest)
    }

    fn base(&self) -> Option<&Head> {
        self.entries.values().next().map(|(head, _)| head).filter(|head| head.kind.is_folded())
    }

    fn folded(&self) -> Round {
        self.base().map_or(0, |base| base.round + 1)
    }

    /// The unbroken log from a round on, beginning with the base if that round is in it.
    fn log(&self, from: Round) -> impl Iterator<Item = &(Head, u64)> {
        self.entries.range(from.min(self.next)..self.next).map(|(_, entry)| entry)
    }
}

fn key(of: ShardId, head: &Head) -> Key {
    let folded = [Kind::Base, Kind::Results].iter().position(|&kind| kind == head.kind).map_or(0, |at| at as u8 + 1);
    Key::Entry { of, round: head.round, folded }
}

/// Why part of a log is being read.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    Log { to: Address, from: Round, asker: Role, more: bool },
    Borders { to: Address, shard: Shard },
    Outputs { to: Address, id: u64, round: Round, tiles: Vec<TileId> },
    Fold { best: Round, results: bool },
}

#[derive(Default)]
pub struct Holder {
    copies: BTreeMap<ShardId, Copy>,
    /// The shards that the view has us hold and that may still grow.
    duties: BTreeMap<ShardId, Retry>,
    /// Copies of which the leader has to be told.
    pub changed: BTreeSet<ShardId>,
    /// Copies that may have become foldable.
    grown: BTreeSet<ShardId>,
    reads: BTreeMap<u64, (ShardId, Purpose)>,
}

impl Holder {
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.copies.keys().copied()
    }

    pub fn has(&self, of: ShardId, round: Round) -> bool {
        self.copies.get(&of).is_some_and(|copy| copy.next > round)
    }

    /// Follows a change in a job's slots or ledger.
    pub fn reconcile(&mut self, cx: &mut Context, world: &World, storage: &mut Storage, job: JobId) {
        let Some(ledger) = world.ledger(job) else { return };
        let (run, forgotten) = (ledger.run(), ledger.fate.forgotten);
        let first = crate::plan::RunId { job, attempt: 0 }.shard(0);
        let held: Vec<ShardId> =
            self.copies.range(first..).map(|(id, _)| *id).take_while(|id| id.run.job == job).collect();
        for id in held {
            // Only a view vouches that our ledger is the present one.
            if ledger.has_outlived(id.run) && (forgotten || world.view.run(run).is_some()) {
                self.discard(storage, id);
            } else {
                self.grown.insert(id);
            }
        }
        if forgotten {
            // Entries that are still on their way to the disk belong to no copy yet.
            let last = crate::plan::RunId { job, attempt: u32::MAX }.shard(Shard::MAX);
            storage.remove_all(
                Key::Entry { of: first, round: 0, folded: 0 },
                Key::Entry { of: last, round: 0, folded: 0 },
            );
        }
        let is_mine = |id: ShardId| !forgotten && world.view.slot(id).is_some_and(|slot| world.is_holder(slot));
        self.duties.retain(|&id, _| id.run.job != job || is_mine(id));
        let slots = world.view.run(run).map_or(&[][..], |view| &view.slots);
        for id in (0..).zip(slots).filter(|(_, slot)| world.is_holder(slot)).map(|(shard, _)| run.shard(shard)) {
            self.duties.entry(id).or_default();
            self.ask(cx, world, storage, id);
        }
    }

    pub fn discard(&mut self, storage: &mut Storage, of: ShardId) {
        storage.remove_all(Key::Entry { of, round: 0, folded: 0 }, Key::Entry { of, round: Round::MAX, folded: 2 });
        self.copies.remove(&of);
        self.changed.insert(of);
    }

    /// The first round that is neither on disk nor on its way there.
    pub fn wanted(&self, storage: &Storage, of: ShardId) -> Round {
        let next = self.copies.get(&of).map_or(0, |copy| copy.next);
        (next..).find(|&round| !storage.is_known(&Key::Entry { of, round, folded: 0 })).unwrap_or(next)
    }

    /// Asks for what is missing, if it is time: of the runner while it is unsaved, and else of the other holders.
    fn ask(&mut self, cx: &mut Context, world: &World, storage: &Storage, of: ShardId) {
        if !self.duties.get(&of).is_some_and(|retry| retry.is_due(cx)) || storage.error().is_some() {
            return;
        }
        let from = self.wanted(storage, of);
        let (Some(view), Some(slot)) = (world.view.run(of.run), world.view.slot(of)) else { return };
        if world.end(of.run.job).is_some_and(|end| self.copies.get(&of).map_or(0, |copy| copy.next) >= end) {
            return drop(self.duties.remove(&of));
        }
        let unsaved = from >= view.standing.frontier;
        let runner = world.view.runner(of).map(|runner| &runner.profile.address).filter(|_| unsaved || slot.lost);
        let others = world.view.holders(of, cx.address()).into_iter().filter(|&other| other != cx.address());
        let sources: Vec<&Address> = runner.into_iter().chain(others.filter(|_| !unsaved)).collect();
        if let Some(source) = self.duties.get_mut(&of).and_then(|retry| retry.source(cx, &sources)) {
            cx.send(&source, Message::WantLog { of, from, asker: Role::Holder });
        }
    }

    /// Takes entries that were pushed or asked for. `more` says that their sender has further ones.
    pub fn take(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        from: &Address,
        of: ShardId,
        entries: Vec<Sealed>,
        more: bool,
    ) {
        let Some(last) = entries.last().map(|entry| entry.head.round).filter(|_| self.duties.contains_key(&of)) else {
            return;
        };
        if from != cx.address() && storage.is_congested(cx) {
            return;
        }
        let (wanted, mut helped) = (self.wanted(storage, of), false);
        for entry in entries.into_iter().filter(|entry| entry.head.round >= wanted) {
            let key = key(of, &entry.head);
            if !storage.is_known(&key) {
                helped |= entry::follows(&entry.head, wanted);
                storage.put(key, entry.bytes);
            }
        }
        if helped {
            self.duties.entry(of).or_default().rest(cx);
            if more {
                cx.send(from, Message::WantLog { of, from: last.saturating_add(1), asker: Role::Holder });
            }
        }
    }

    pub fn durable(&mut self, storage: &mut Storage, of: ShardId, value: Bytes) {
        let Ok(Sealed { head, bytes }) = Sealed::try_from(value) else { return };
        let unwanted = self.copies.entry(of).or_default().insert(of, head, bytes.len() as u64);
        unwanted.iter().for_each(|key| storage.remove(key));
        self.changed.insert(of);
        self.grown.insert(of);
    }

    pub fn lost(&mut self, of: ShardId, lost: Key) {
        let Key::Entry { round, .. } = lost else { return };
        let Some(copy) = self.copies.get_mut(&of) else { return };
        if let Some((head, _)) = copy.entries.get(&round).filter(|(head, _)| key(of, head) == lost) {
            copy.next = if head.kind.is_folded() { 0 } else { copy.next.min(round) };
            copy.reported = None;
            copy.entries.remove(&round);
            self.changed.insert(of);
            self.duties.entry(of).or_default().hurry();
        }
    }

    pub fn want_log(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        to: Address,
        of: ShardId,
        from: Round,
        asker: Role,
    ) {
        let (mut keys, mut bytes, mut more) = (Vec::new(), 0, false);
        for (head, length) in self.copies.get(&of).into_iter().flat_map(|copy| copy.log(from)) {
            more = bytes > 0 && bytes + length > LOG_ANSWER_BYTES;
            if more {
                break;
            }
            keys.push(key(of, head));
            bytes += length;
        }
        if asker == Role::Runner || !keys.is_empty() {
            self.read(cx, storage, of, keys, Purpose::Log { to, from, asker, more });
        }
    }

    /// Gives a neighbour that is being made again the borders of one saved round after another.
    pub fn want_borders(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        to: Address,
        of: ShardId,
        shard: Shard,
        from: Round,
    ) {
        let Some(copy) = self.copies.get(&of).filter(|copy| copy.folded() <= from) else { return };
        let keys = copy.log(from).take(16).map(|(head, _)| key(of, head)).collect();
        self.read(cx, storage, of, keys, Purpose::Borders { to, shard });
    }

    pub fn want_outputs(
        &mut self,
        cx: &mut Context,
        world: &World,
        storage: &mut Storage,
        to: Address,
        request: (u64, ShardId, Round),
        tiles: Vec<TileId>,
    ) {
        let (id, of, round) = request;
        // What has been made again is not served before it has been checked.
        let saved = world.view.run(of.run).map_or(0, |view| view.standing.frontier);
        let is_checked =
            |copy: &&Copy| world.is_verified(of.run) && copy.reported >= Some(saved.max(round.saturating_add(1)));
        let Some(copy) = self.copies.get(&of).filter(is_checked) else {
            return cx.send(&to, Message::Outputs { id, shard: of.shard, outputs: Err(Absent::NotYet) });
        };
        let needed = copy.log(0).take_while(|(head, _)| head.round <= round || head.kind.is_folded());
        let keys = needed.map(|(head, _)| key(of, head)).collect();
        self.read(cx, storage, of, keys, Purpose::Outputs { to, id, round, tiles });
    }

    fn read(&mut self, cx: &mut Context, storage: &mut Storage, of: ShardId, keys: Vec<Key>, purpose: Purpose) {
        let read = (of, purpose);
        if self.reads.len() < READS_MAX && !self.reads.values().any(|other| *other == read) {
            let id = cx.new_id();
            self.reads.insert(id, read);
            storage.read(id, keys);
        }
    }

    pub fn was_read(
        &mut self,
        cx: &mut Context,
        world: &World,
        storage: &mut Storage,
        id: u64,
        values: Option<Vec<Bytes>>,
    ) {
        let Some((of, purpose)) = self.reads.remove(&id) else { return };
        let log = values.and_then(|values| values.into_iter().map(|value| Sealed::try_from(value).ok()).collect());
        let Some(log): Option<Vec<Sealed>> = log else { return };
        match purpose {
            Purpose::Log { to, from, asker, more } => {
                cx.send(&to, Message::Log { of, from, asker, entries: log, more })
            }
            Purpose::Borders { to, shard } => {
                let Some(plan) = world.plan(of.run.job) else { return };
                for (round, body) in log.iter().filter_map(|entry| Some((entry.head.round, entry.body()?))) {
                    let told = body.written.iter().flat_map(|written| written.told());
                    let borders = told.filter(|border| plan.shard_of(border.to) == shard).collect();
                    cx.send(&to, Message::Borders { of, to: shard, round, borders });
                }
            }
            Purpose::Outputs { to, id, round, tiles } => {
                let all = entry::outputs(&log, round);
                let outputs = all.and_then(|all| tiles.iter().map(|tile| all.get(tile).cloned()).collect());
                cx.send(&to, Message::Outputs { id, shard: of.shard, outputs: outputs.ok_or(Absent::Folded) });
            }
            Purpose::Fold { best, results } => {
                let folded = entry::fold(&log, best, if results { Kind::Results } else { Kind::Base });
                if let Some(folded) = folded.filter(|_| self.copies.contains_key(&of)) {
                    storage.put(key(of, &folded.head), folded.bytes);
                }
                self.fold_next(cx, world, storage);
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Context, world: &World, storage: &mut Storage) {
        let due: Vec<ShardId> = self.duties.iter().filter(|(_, retry)| retry.is_due(cx)).map(|(id, _)| *id).collect();
        due.into_iter().for_each(|id| self.ask(cx, world, storage, id));
        self.fold_next(cx, world, storage);
    }

    /// Starts to fold one log, if any is worth it.
    fn fold_next(&mut self, cx: &mut Context, world: &World, storage: &mut Storage) {
        let folding = self.reads.values().any(|(_, purpose)| matches!(purpose, Purpose::Fold { .. }));
        if folding || storage.is_congested(cx) || storage.error().is_some() {
            return;
        }
        while let Some(of) = self.grown.pop_first() {
            let Some((round, results)) = self.fold_point(world, of) else { continue };
            let Some(best) = world.ledger(of.run.job).and_then(|ledger| ledger.best_at(round)) else { continue };
            let copy = self.copies.get_mut(&of).expect("it has a fold point");
            if results {
                let ahead = copy.entries.split_off(&(round + 1));
                ahead.values().for_each(|(head, _)| storage.remove(&key(of, head)));
                copy.next = round + 1;
            }
            let keys = copy.log(0).take_while(|(head, _)| head.round <= round).map(|(head, _)| key(of, head)).collect();
            return self.read(cx, storage, of, keys, Purpose::Fold { best, results });
        }
    }

    /// The round at which to fold a log, and whether down to its results. A short log is left alone, since a
    /// neighbour that loses every copy can be made again from it.
    fn fold_point(&self, world: &World, of: ShardId) -> Option<(Round, bool)> {
        let (copy, standing, plan) =
            (self.copies.get(&of)?, &world.view.run(of.run)?.standing, world.plan(of.run.job)?);
        if standing.retired {
            let last =
                standing.foldable.checked_sub(1).filter(|&last| last < copy.next && last + 1 >= copy.folded())?;
            return copy.base().is_none_or(|base| base.kind != Kind::Results).then_some((last, true));
        }
        let (mut bytes, mut point) = (0, None);
        for (rounds, (head, length)) in (1..).zip(copy.log(copy.folded())) {
            bytes += length;
            let long = bytes >= plan.log_bytes() || rounds >= 2 * plan.replay_rounds;
            if long && head.kind == Kind::Snapshot && head.round < standing.foldable {
                point = Some((head.round, false));
            }
        }
        point
    }

    /// What the leader has to know of a copy. Marks begin at the last saved round.
    pub fn report(&self, world: &World, of: ShardId) -> CopyReport {
        let Some(copy) = self.copies.get(&of) else {
            return CopyReport { of, folded: 0, next: 0, from: 0, marks: Vec::new(), forked: false };
        };
        let saved = world.ledger(of.run.job).map_or(0, |ledger| ledger.len());
        let first = saved.saturating_sub(1).max(copy.folded().saturating_sub(1));
        let (from, mut last) = match copy.reported.filter(|&reported| reported > first) {
            Some(reported) => (reported, copy.entries.get(&(reported - 1)).map(|(head, _)| &head.mark)),
            None => (first, None),
        };
        let changes = copy.log(from).filter(|(head, _)| last.replace(&head.mark) != Some(&head.mark));
        let marks = changes.map(|(head, _)| (head.round, head.mark.clone())).collect();
        CopyReport { of, folded: copy.folded(), next: copy.next, from, marks, forked: copy.is_forked() }
    }

    /// The leader has the marks of a copy's rounds before `next`, or with `None` has none.
    pub fn reported(&mut self, of: ShardId, next: Option<Round>) {
        if let Some(copy) = self.copies.get_mut(&of) {
            copy.reported = next.filter(|&next| next <= copy.next);
        }
    }
}
