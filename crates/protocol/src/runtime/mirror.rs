//! A node's own copy of what etcd has committed: every ledger, and the users.
//!
//! It tells runners their directives and watchers their reports. It is written to disk in the node's own time: nobody
//! waits for that, and it has no vote. It serves to notice an etcd that has gone backwards, and to recover from.
//! It belongs to one identity: after a recovery the node begins another.
//!
//! One process alone has no etcd. There the mirror's disk is the authority, and a commit is a write to it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use seamline_model::Round;

use crate::api::{JobId, Users, UsersVersion, Version};
use crate::codec::tagged::{decode, encode};
use crate::job::ledger::{Delta, Ledger, Part, PartName};
use crate::job::watermark::Watermark;
use crate::runtime::storage::{Key, Storage};

type Parts = BTreeMap<PartName, Part>;

#[derive(Default)]
pub struct Mirror {
    pub ledgers: BTreeMap<JobId, Ledger>,
    /// The ledgers that are [pages of marks](crate::job::marks), and those that a page has made needless.
    pages: BTreeSet<JobId>,
    packed: BTreeSet<JobId>,
    durable: BTreeMap<JobId, Version>,
    pub users: Users,
    /// The latest version of the users that the node has heard of. Its rows may not have come yet.
    pub latest_users: UsersVersion,
    /// Whether a leader has said, in this life of the node, that these users are the latest.
    pub has_checked_users: bool,
    /// Etcd had reached each of these, and had committed all that the mirror has. There is one, unless some have come from
    /// the disk or from another node, and no leader has checked them yet.
    pub watermarks: Vec<Watermark>,
    /// Whether it has been brought up to date in this life of the node.
    pub has_caught_up: bool,
    /// Ledgers that are not all on disk.
    unsaved: BTreeSet<JobId>,
    /// Ledgers of which the leader has to be told.
    pub changed: BTreeSet<JobId>,
    /// What has been found on disk and is in no ledger yet. It may follow on from a segment that cannot be read now.
    found: BTreeMap<JobId, Parts>,
}

impl Mirror {
    pub fn found(&mut self, job: JobId, value: &[u8]) {
        self.found.entry(job).or_default().extend(decode::<Part>(value).map(|part| (part.name(), part)));
    }

    /// Puts together what was found, at the start or in a segment that has returned. Gives the jobs that it adds to.
    pub fn assemble(&mut self, storage: &mut Storage) -> Vec<JobId> {
        let mut grown = Vec::new();
        for (job, mut parts) in std::mem::take(&mut self.found) {
            let mut ledger = self.ledgers.get(&job).cloned().unwrap_or_else(|| Ledger::new(job));
            ledger.apply(&Delta { job, parts: parts.values().cloned().collect() });
            grown.extend(self.merge(storage, &ledger).then_some(job));
            for &part in parts.keys().filter(|&&part| self.is_needless(storage, job, part)).collect::<Vec<_>>() {
                storage.remove(&Key::Ledger { job, part });
            }
            parts.retain(|&part, _| !ledger.has(part));
            if !parts.is_empty() && storage.is_incomplete() && !self.version(job).is_forgotten() {
                self.found.insert(job, parts);
            }
        }
        grown
    }

    /// Whether a part on disk is of no more use, since its job is forgotten, its summary is on disk, or its header is
    /// gone for good.
    fn is_needless(&self, storage: &Storage, job: JobId, part: PartName) -> bool {
        match (self.ledgers.get(&job), part) {
            (None, _) => !storage.is_incomplete() || self.version(job).is_forgotten(),
            (Some(ledger), _) if ledger.is_forgotten() => part != PartName::State(Version::FORGOTTEN),
            (Some(ledger), PartName::Round(_)) => ledger.is_archived() && !self.unsaved.contains(&job),
            (Some(_), PartName::Header | PartName::State(_)) => false,
        }
    }

    /// Takes what another copy of a ledger adds to this one, and says whether there was anything.
    pub fn merge(&mut self, storage: &mut Storage, ledger: &Ledger) -> bool {
        let known = self.version(ledger.job);
        let adds = !known.covers(&ledger.version());
        if adds {
            self.apply(storage, &ledger.since(&known));
        }
        adds
    }

    /// Notes a watermark that is on disk already.
    pub fn found_watermark(&mut self, watermark: Watermark) {
        match self.watermarks.iter_mut().find(|known| known.term == watermark.term) {
            Some(known) => *known = watermark.max(*known),
            None => self.watermarks.push(watermark),
        }
    }

    /// Takes the watermark of a leader, who has checked all earlier ones. It goes to disk ahead of what comes with it.
    pub fn raise_watermark(&mut self, storage: &mut Storage, watermark: Watermark) {
        self.watermarks.retain(|known| *known > watermark);
        self.found_watermark(watermark);
        self.save_watermarks(storage);
    }

    /// Writes the watermarks that the disk lacks, and drops earlier ones once it has them all.
    pub fn save_watermarks(&self, storage: &mut Storage) {
        let keys = self.watermarks.iter().copied().map(Key::Watermark);
        for key in keys.clone() {
            if !storage.is_known(&key) {
                storage.put(key, Bytes::new());
            }
        }
        let before = self.watermarks.iter().min().and_then(|least| least.serial.checked_sub(1));
        if let Some(serial) = before.filter(|_| keys.clone().all(|key| storage.is_durable(&key))) {
            let last = Watermark { serial, term: u64::MAX };
            storage.remove_all(Key::Watermark(Watermark::default()), Key::Watermark(last));
        }
    }

    pub fn hear_of_users(&mut self, version: UsersVersion) {
        if version.exceeds(&self.latest_users) {
            self.latest_users = version;
        }
    }

    pub fn merge_users(&mut self, storage: &mut Storage, users: &Users) {
        if self.users.merge(users) {
            self.hear_of_users(self.users.version());
            self.save_users(storage);
        }
    }

    /// Writes the users if the disk lacks them, and else drops their earlier versions.
    pub fn save_users(&self, storage: &mut Storage) {
        let Some(earlier) = self.users.version().rows.checked_sub(1) else { return };
        let key = self.users_key();
        if storage.is_durable(&key) {
            storage.remove_all(Key::Users(0, 0), Key::Users(earlier, u64::MAX));
        } else if !storage.is_known(&key) {
            storage.put(key, encode(&self.users));
        }
    }

    fn users_key(&self) -> Key {
        let version = self.users.version();
        Key::Users(version.rows, version.digest)
    }

    /// Whether all of it is on disk.
    pub fn is_saved(&self, storage: &Storage) -> bool {
        let rows = self.users.version().rows;
        self.unsaved.is_empty() && (rows == 0 || storage.is_durable(&self.users_key()))
    }

    /// How much of a ledger is on disk.
    pub fn saved_version(&self, job: JobId) -> Version {
        self.durable.get(&job).copied().unwrap_or_default()
    }

    pub fn version(&self, job: JobId) -> Version {
        self.ledger(job).map(Ledger::version).unwrap_or_default()
    }

    /// A job's ledger, or the page of marks that stands in for it.
    pub fn ledger(&self, job: JobId) -> Option<&Ledger> {
        self.ledgers.get(&job).or_else(|| self.pages_with(job).next())
    }

    fn pages_with(&self, job: JobId) -> impl Iterator<Item = &Ledger> {
        self.pages.iter().map(|page| &self.ledgers[page]).filter(move |page| page.has_mark_of(job))
    }

    pub fn apply(&mut self, storage: &mut Storage, delta: &Delta) {
        let job = delta.job;
        if !self.ledgers.contains_key(&job) && self.pages_with(job).next().is_some() {
            self.packed.insert(job);
        }
        let mark = self.packed.get(&job).and_then(|_| self.pages_with(job).find_map(|page| page.mark_of(job)));
        let ledger = self.ledgers.entry(job).or_insert_with(|| Ledger::new(job));
        let was_forgotten = ledger.is_forgotten();
        match mark {
            Some(mark) if !was_forgotten => *ledger = Ledger::of_tombstone(mark, Default::default()),
            _ => ledger.apply(delta),
        }
        let is_new_page = ledger.is_page() && self.pages.insert(job);
        let newly_packed = if is_new_page { ledger.packed().to_vec() } else { Vec::new() };
        if ledger.is_forgotten() && !was_forgotten {
            let key = |part| Key::Ledger { job, part };
            storage.remove_all(key(PartName::Header), key(PartName::State(Version::FORGOTTEN - 1)));
            self.durable.remove(&job);
            self.found.remove(&job);
        }
        // Even with nothing new, the leader evidently does not know what we have.
        self.changed.insert(job);
        self.save(storage, job);
        for job in newly_packed.into_iter().map(|mark| mark.job) {
            if self.ledgers.contains_key(&job) {
                self.packed.insert(job);
                self.apply(storage, &Delta { job, parts: Vec::new() });
            }
        }
    }

    /// Drops the marks that are in a page on disk. While the node [catches up](crate::control::catch_up) it needs them,
    /// to tell a voter that lacks the page not to send those jobs again.
    fn drop_packed_marks(&mut self, storage: &mut Storage) {
        if !self.has_caught_up {
            return;
        }
        for job in self.packed.clone() {
            if !self.pages_with(job).any(|page| self.saved_version(page.job).is_forgotten()) {
                continue;
            }
            storage.remove(&Key::Ledger { job, part: PartName::State(Version::FORGOTTEN) });
            self.ledgers.remove(&job);
            self.packed.remove(&job);
            self.pages.remove(&job);
            self.durable.remove(&job);
            self.unsaved.remove(&job);
        }
    }

    pub fn lost(&mut self, job: JobId) {
        self.durable.remove(&job);
        if self.ledgers.contains_key(&job) {
            self.unsaved.insert(job);
        }
    }

    /// Writes what the disk lacks of a ledger, and notes how much it has.
    pub fn save(&mut self, storage: &mut Storage, job: JobId) {
        let Some(ledger) = self.ledgers.get(&job) else { return };
        let durable = self.durable.entry(job).or_default();
        let key = |part| Key::Ledger { job, part };
        let mut unbroken = true;
        for part in ledger.since(durable).parts {
            if !storage.is_known(&key(part.name())) {
                storage.put(key(part.name()), encode(&part));
            }
            unbroken &= storage.is_durable(&key(part.name()));
            match part.name() {
                _ if !unbroken => {}
                PartName::Header => durable.header = true,
                PartName::Round(round) => durable.rounds = round + 1,
                PartName::State(_) => *durable = ledger.version(),
            }
        }
        if unbroken && ledger.is_archived() {
            storage.remove_all(key(PartName::Round(0)), key(PartName::Round(Round::MAX)));
        }
        if unbroken {
            self.unsaved.remove(&job)
        } else {
            self.unsaved.insert(job)
        };
    }

    /// See [`Ledger::repacked`].
    pub fn repack(&mut self) {
        self.ledgers = self.ledgers.iter().map(|(&job, ledger)| (job, ledger.repacked())).collect();
        self.durable = self.durable.iter().map(|(&job, &version)| (job, version)).collect();
    }

    pub fn tick(&mut self, storage: &mut Storage) {
        if storage.error().is_none() {
            self.save_watermarks(storage);
            self.unsaved.clone().into_iter().for_each(|job| self.save(storage, job));
            self.save_users(storage);
            self.drop_packed_marks(storage);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::job::state::State;

    /// Seed 1001012404 of the simulator. No ledger had these parts, so not even forgetting the job removed them.
    #[test]
    fn parts_whose_header_was_damaged_are_removed_at_the_start() {
        let job = JobId(1);
        let part = Part::State(3, State { revision: 1, ..State::default() });
        let key = Key::Ledger { job, part: part.name() };
        let mut storage = Storage::default();
        storage.put(key, encode(&part));

        let mut mirror = Mirror::default();
        mirror.found(job, &encode(&part));
        mirror.assemble(&mut storage);
        assert!(!storage.is_known(&key));
    }
}
