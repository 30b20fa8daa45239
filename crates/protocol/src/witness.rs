//! A node's own copy of every ledger. It tells runners their directives and watchers their reports, and on disk it is
//! the witness against a store that has lost its memory.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use seamline_model::Round;

use crate::codec::{decode, encode};
use crate::context::Context;
use crate::ledger::{Delta, FateVersion, Ledger, Part, PartName, Version};
use crate::message::LedgerReport;
use crate::storage::{Key, Storage};
use crate::{Bug, Epoch, JobId, Output};

#[derive(Default)]
pub struct Witness {
    pub ledgers: BTreeMap<JobId, Ledger>,
    durable: BTreeMap<JobId, Version>,
    /// What this node last knew clients to have been shown, and its number on disk. A ledger may hold more than that,
    /// and a later store may yet make the rest void.
    shown: BTreeMap<JobId, (u64, Version)>,
    /// Ledgers that are not all on disk.
    unsaved: BTreeSet<JobId>,
    /// Ledgers of which the leader has to be told.
    pub changed: BTreeSet<JobId>,
    has_caught_up: bool,
    /// Its disk was found to be an old one.
    is_outdated: bool,
    /// What has been found on disk while starting.
    found: BTreeMap<(JobId, u32), BTreeMap<PartName, Part>>,
}

impl Witness {
    pub fn found(&mut self, job: JobId, nonce: u32, value: &[u8]) {
        self.found.entry((job, nonce)).or_default().extend(decode::<Part>(value).map(|part| (part.name(), part)));
    }

    pub fn found_shown(&mut self, job: JobId, number: u64, value: &[u8]) {
        let is_later = self.shown.get(&job).is_none_or(|(known, _)| *known < number);
        self.shown.extend(decode(value).filter(|_| is_later).map(|version| (job, (number, version))));
    }

    pub fn shown(&self, job: JobId) -> Option<Version> {
        self.shown.get(&job).map(|(_, version)| *version)
    }

    /// Notes what the leader says is shown, if it says anything, and drops the earlier notes.
    pub fn note_shown(&mut self, storage: &mut Storage, job: JobId, shown: Option<Version>) {
        let (mut number, known) = self.shown.get(&job).copied().unwrap_or_default();
        if self.version(job).is_forgotten() {
            self.shown.remove(&job);
            number = u64::MAX;
        } else if let Some(shown) = shown.filter(|shown| !known.covers(shown)) {
            number += 1;
            self.shown.insert(job, (number, shown));
            storage.put(Key::Shown { job, number }, encode(&shown));
        }
        storage.remove_all(Key::Shown { job, number: 0 }, Key::Shown { job, number: number.saturating_sub(1) });
    }

    /// Puts together what was found.
    pub fn start(&mut self, cx: &mut Context, storage: &mut Storage) {
        if self.is_outdated {
            storage.remove(&Key::CaughtUp);
        }
        if storage.is_durable(&Key::CaughtUp) || cx.has_bug(Bug::TrustABlankNode) {
            self.catch_up(cx, storage, 0);
        }
        for ((job, nonce), parts) in std::mem::take(&mut self.found) {
            let delta = Delta { job, nonce, parts: parts.into_values().collect() };
            let mut ledger = Ledger::new(job, nonce);
            ledger.apply(&delta);
            if ledger.version().adds_to(&self.version(job)) {
                self.apply(storage, &delta);
            }
        }
    }

    pub fn is_blank(&self) -> bool {
        !self.has_caught_up
    }

    /// Takes the leader's word that nothing from before a roster is missing here.
    pub fn catch_up(&mut self, cx: &mut Context, storage: &mut Storage, epoch: Epoch) {
        if !storage.is_known(&Key::CaughtUp) {
            storage.put(Key::CaughtUp, Bytes::new());
        }
        self.has_caught_up = true;
        cx.outputs.push_back(Output::CaughtUp(Some(epoch)));
    }

    /// Takes back the claim to have caught up, which the disk may have made in good faith.
    pub fn outdate(&mut self, cx: &mut Context, storage: &mut Storage) {
        (self.has_caught_up, self.is_outdated) = (false, true);
        storage.remove(&Key::CaughtUp);
        cx.outputs.push_back(Output::CaughtUp(None));
    }

    pub fn version(&self, job: JobId) -> Version {
        self.ledgers.get(&job).map(Ledger::version).unwrap_or_default()
    }

    pub fn apply(&mut self, storage: &mut Storage, delta: &Delta) {
        let job = delta.job;
        let ledger = self.ledgers.entry(job).or_insert_with(|| Ledger::new(job, delta.nonce));
        let before = ledger.version();
        ledger.apply(delta);
        let after = ledger.version();
        if after.nonce != before.nonce || after.is_forgotten() != before.is_forgotten() {
            let key = |part| Key::Ledger { job, nonce: before.nonce, part };
            storage.remove_all(key(PartName::Header), key(PartName::Fate(FateVersion::MAX)));
            self.durable.remove(&job);
        }
        // Even with nothing new, the leader evidently does not know what we have.
        self.changed.insert(job);
        self.save(storage, job);
    }

    /// Sheds the rounds before `end`. On disk, each stays whole until its shed form is [durable](Witness::durable).
    pub fn shed(&mut self, storage: &mut Storage, job: JobId, end: Round) {
        let Some(ledger) = self.ledgers.get_mut(&job) else { return };
        let delta = ledger.shedding(end);
        ledger.apply(&delta);
        for part in delta.parts {
            storage.put(Key::Ledger { job, nonce: ledger.nonce, part: part.name() }, encode(&part));
        }
    }

    /// A part has been written, or found. A round that is there in both forms needs only the smaller.
    pub fn durable(storage: &mut Storage, key: Key) {
        if let Key::Ledger { job, nonce, part: PartName::Round(round, _) } = key {
            let [whole, shed] =
                [false, true].map(|is_shed| Key::Ledger { job, nonce, part: PartName::Round(round, is_shed) });
            if storage.is_durable(&shed) {
                storage.remove(&whole);
            }
        }
    }

    pub fn lost(&mut self, job: JobId) {
        self.durable.remove(&job);
        self.unsaved.insert(job);
        self.changed.insert(job);
    }

    /// Writes what the disk lacks of a ledger, and notes how much it has.
    pub fn save(&mut self, storage: &mut Storage, job: JobId) {
        let Some(ledger) = self.ledgers.get(&job) else { return };
        let durable = self.durable.entry(job).or_insert(Version { nonce: ledger.nonce, ..Version::default() });
        let (before, mut unbroken) = (*durable, true);
        durable.rounds = durable.rounds.min(ledger.len());
        for part in ledger.since(&before).parts {
            let key = |part| Key::Ledger { job, nonce: ledger.nonce, part };
            let key = match part.name() {
                // After damage a round may come again whole. The disk would only drop it for its shed form.
                PartName::Round(round, _) if storage.is_durable(&key(PartName::Round(round, true))) => {
                    key(PartName::Round(round, true))
                }
                name => key(name),
            };
            if !storage.is_known(&key) {
                storage.put(key, encode(&part));
            }
            unbroken &= storage.is_durable(&key);
            match part.name() {
                _ if !unbroken => {}
                PartName::Header => durable.header = true,
                PartName::Ruling(ruling) => durable.ruling = ruling,
                PartName::Round(round, _) => durable.rounds = round + 1,
                PartName::Fate(fate) => durable.fate = fate,
            }
        }
        if durable.fate.archived && !before.fate.archived {
            let key = |round| Key::Ledger { job, nonce: ledger.nonce, part: PartName::Round(round, round > 0) };
            storage.remove_all(key(0), key(Round::MAX));
            durable.rounds = ledger.len();
        }
        if *durable != before {
            self.changed.insert(job);
        }
        if unbroken {
            self.unsaved.remove(&job)
        } else {
            self.unsaved.insert(job)
        };
    }

    pub fn tick(&mut self, storage: &mut Storage) {
        if storage.error().is_none() {
            self.unsaved.clone().into_iter().for_each(|job| self.save(storage, job));
        }
    }

    pub fn report(&self, job: JobId) -> LedgerReport {
        LedgerReport { job, known: self.version(job), durable: self.durable.get(&job).copied().unwrap_or_default() }
    }
}
