//! A node's own copy of what etcd has committed: every ledger, and the users.
//!
//! It tells runners their directives and watchers their reports. It is written to disk in the node's own time: nobody
//! waits for that, and it has no vote. It serves to notice an etcd that has gone backwards, and to recover from.
//!
//! One process alone has no etcd. There the mirror's disk is the authority, and a commit is a write to it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::api::{ClusterIdentity, JobId, Users};
use crate::codec::tagged::{decode, encode};
use crate::job::ledger::{Delta, FateVersion, Ledger, Part, PartName, Version, displaced_id};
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
    /// Whether a leader has said, in this life of the node, that these users are the latest.
    pub has_checked_users: bool,
    /// The [rank](ClusterIdentity::rank) of the identity whose leader last found that etcd has all that this mirror has.
    pub checked_under: Option<(u32, u64)>,
    /// Whether it has been brought up to date in this life of the node, and under the node's present identity.
    pub has_caught_up: bool,
    /// Ledgers that are not all on disk.
    unsaved: BTreeSet<JobId>,
    /// Ledgers of which the leader has to be told.
    pub changed: BTreeSet<JobId>,
    /// What has been found on disk and is in no ledger yet. It may follow on from a segment that cannot be read now.
    found: BTreeMap<(JobId, u32), Parts>,
}

impl Mirror {
    pub fn found(&mut self, job: JobId, nonce: u32, value: &[u8]) {
        self.found.entry((job, nonce)).or_default().extend(decode::<Part>(value).map(|part| (part.name(), part)));
    }

    /// Puts together what was found, at the start or in a segment that has returned. Gives the jobs that it adds to.
    pub fn assemble(&mut self, storage: &mut Storage) -> Vec<JobId> {
        let (mut grown, mut losers) = (Vec::new(), Vec::new());
        let mut headless_rivals = Vec::new();
        // Whatever takes the place of a rival comes before it: a mark, or a later submission.
        let mut found: Vec<_> = std::mem::take(&mut self.found).into_iter().collect();
        let is_mark = |part: &Part| matches!(part, Part::Fate(_, fate) if fate.forgotten);
        found.sort_by_cached_key(|((_, nonce), parts)| Reverse((parts.values().any(is_mark), *nonce)));
        for ((job, nonce), mut parts) in found {
            let known = self.ledgers.get(&job).filter(|known| known.nonce == nonce);
            let mut ledger = known.cloned().unwrap_or_else(|| Ledger::new(job, nonce));
            ledger.apply(&Delta { job, nonce, parts: parts.values().cloned().collect() });
            grown.extend(ledger.version().adds_to(&self.version(job)).then_some(job));
            let rival = self.ledgers.get(&job).filter(|known| known.nonce != nonce).cloned();
            self.merge(storage, &ledger);
            losers.extend(rival.filter(|rival| self.is_unseen_rival(storage, rival)));
            if self.is_unseen_rival(storage, &ledger) {
                losers.push(ledger);
                self.found.insert((job, nonce), parts);
                continue;
            }
            let is_rival = |it: &Ledger| it.mark_of(job).map_or(it.nonce, |mark| mark.nonce) != nonce;
            if ledger.header.is_none() && !ledger.fate.forgotten && self.ledger(job).is_some_and(is_rival) {
                headless_rivals.push((job, nonce, parts));
                continue;
            }
            let kept = self.ledgers.get(&job);
            let is_needless = || !storage.is_incomplete() || self.version(job).is_forgotten();
            if kept.map_or_else(is_needless, |kept| kept.nonce != nonce) {
                // Its header was damaged, its mark is in a page, or it is of a rival submission.
                remove_parts(storage, job, nonce);
                continue;
            }
            let keeps_rounds = kept.is_some_and(|kept| may_go_further(storage, kept));
            for &part in parts.keys().filter(|&&part| !keeps_rounds && self.has_replaced(job, part)) {
                storage.remove(&Key::Ledger { job, nonce, part });
            }
            // Without a header the mirror has taken nothing, not even a summary.
            let is_needed_again = |part| keeps_rounds && matches!(part, PartName::Round(_));
            parts.retain(|&part, _| kept.is_none() || !ledger.has(part) || is_needed_again(part));
            if !parts.is_empty() && storage.is_incomplete() {
                self.found.insert((job, nonce), parts);
            }
        }
        for loser in losers {
            let Some(displaced) = loser.displaced() else { continue };
            let adds = displaced.version().adds_to(&self.version(displaced.job));
            self.merge(storage, &displaced);
            // What lies beyond a hole may follow on from what the displaced job has already.
            let parts = self.found.get(&(loser.job, loser.nonce)).cloned().unwrap_or_default();
            if self.give_to_displaced(storage, loser.job, loser.nonce, &parts) || adds {
                grown.push(displaced.job);
            }
        }
        // Their header may be in a segment that cannot be read yet, or their job may have been displaced without them.
        for (job, nonce, parts) in headless_rivals {
            let has_grown = self.give_to_displaced(storage, job, nonce, &parts);
            if has_grown {
                grown.push(displaced_id(job, nonce));
            }
            if has_grown || storage.is_incomplete() {
                self.found.insert((job, nonce), parts);
            } else {
                remove_parts(storage, job, nonce);
            }
        }
        grown
    }

    /// Gives a submission's parts to the job that it has become, if it was displaced. Says whether they add to that.
    fn give_to_displaced(&mut self, storage: &mut Storage, job: JobId, nonce: u32, parts: &Parts) -> bool {
        let Some(mut displaced) = self.ledgers.get(&displaced_id(job, nonce)).cloned() else { return false };
        let parts = parts.values().filter(|part| part.name() != PartName::Header).cloned().collect();
        displaced.apply(&Delta { job: displaced.job, nonce, parts });
        let adds = displaced.version().adds_to(&self.version(displaced.job));
        self.merge(storage, &displaced);
        adds
    }

    /// Whether a ledger from the disk has lost its key to other work, and no leader may have seen it. That is so if its
    /// segment could not be read when the node joined. It is then displaced here, and its parts stay until a later start.
    fn is_unseen_rival(&self, storage: &Storage, ledger: &Ledger) -> bool {
        let Some(winner) = self.ledger(ledger.job) else { return false };
        let winner = winner.mark_of(ledger.job).map_or_else(|| winner.clone(), Ledger::of_mark);
        let (ours, theirs) = (ledger.version(), winner.version());
        let was_checked = self.checked_under.is_some_and(|(recoveries, nonce)| {
            recoveries >= winner.recoveries_before() && storage.is_known(&Key::Checked(recoveries, nonce))
        });
        ours.header && ours.is_rival_of(&theirs) && ours.fingerprint != theirs.fingerprint && !was_checked
    }

    /// Whether a part is of no more use, since its job is forgotten or its summary is on disk.
    fn has_replaced(&self, job: JobId, part: PartName) -> bool {
        let version = self.version(job);
        match part {
            _ if version.is_forgotten() => part != PartName::Fate(version.fate),
            PartName::Round(round) => {
                round < version.rounds && self.saved_version(job).is_archived() && version.is_archived()
            }
            PartName::Header | PartName::Fate(_) => false,
        }
    }

    /// The mirror has gained something from its own disk, which a leader's check in this life cannot have seen.
    pub fn revoke_check(&mut self, storage: &Storage) {
        self.checked_under.take_if(|&mut (recoveries, nonce)| !storage.is_known(&Key::Checked(recoveries, nonce)));
    }

    /// Takes what another copy of a ledger adds to this one.
    pub fn merge(&mut self, storage: &mut Storage, ledger: &Ledger) {
        let known = self.version(ledger.job);
        if ledger.version().adds_to(&known) {
            self.apply(storage, &ledger.since(&known));
        }
    }

    /// Whether a ledger, or a mark that it holds, would take the place of a rival in this mirror.
    pub fn has_rival_of(&self, ledger: &Ledger) -> bool {
        let is_rival = |it: &Ledger| it.version().is_rival_of(&self.version(it.job));
        is_rival(ledger) || ledger.fate.marks.iter().any(|&mark| is_rival(&Ledger::of_mark(mark)))
    }

    pub fn merge_users(&mut self, storage: &mut Storage, users: &Users) {
        if self.users.merge(users) {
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

    /// A leader has found that the etcd of this identity has all that the mirror has.
    pub fn note_check(&mut self, storage: &mut Storage, identity: &ClusterIdentity) {
        let (recoveries, nonce) = identity.rank();
        self.checked_under = Some((recoveries, nonce));
        self.has_caught_up = true;
        // The check has not seen what is in a segment that cannot be read, so it must not outlast this life.
        if !storage.is_known(&Key::Checked(recoveries, nonce)) && !storage.is_incomplete() {
            storage.remove_all(Key::Checked(0, 0), Key::Checked(recoveries, nonce));
            storage.put(Key::Checked(recoveries, nonce), bytes::Bytes::new());
        }
    }

    /// Whether a leader of this identity has ever checked it.
    pub fn is_checked_under(&self, identity: Option<&ClusterIdentity>) -> bool {
        identity.is_some_and(|identity| self.checked_under == Some(identity.rank()))
    }

    /// Whether it may hold what the last recovery has not seen.
    pub fn predates(&self, identity: Option<&ClusterIdentity>) -> bool {
        identity.is_some_and(|identity| identity.recoveries > 0) && !self.is_checked_under(identity)
    }

    /// Whether a segment that cannot be read may hold a job that the last recovery has missed.
    pub fn may_lack_a_job(&self, storage: &Storage, identity: Option<&ClusterIdentity>) -> bool {
        let Some((recoveries, nonce)) = identity.map(ClusterIdentity::rank) else { return false };
        recoveries > 0 && !storage.is_known(&Key::Checked(recoveries, nonce)) && storage.has_unread_segment()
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

    /// The same, but where a page stands in for the job, that of the job's own mark.
    pub fn version_or_mark(&self, job: JobId) -> Version {
        let mark = self.ledger(job).and_then(|page| page.mark_of(job));
        mark.map_or_else(|| self.version(job), |mark| Ledger::of_mark(mark).version())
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
        let ledger = self.ledgers.entry(job).or_insert_with(|| Ledger::new(job, delta.nonce));
        let before = ledger.version();
        match mark {
            // The page says which submission was forgotten. The ledger or the delta may be that of a rival, which was not.
            Some(mark) if !ledger.fate.forgotten => *ledger = Ledger::of_mark(mark),
            _ => ledger.apply(delta),
        }
        let after = ledger.version();
        let new_page = (ledger.is_page() && self.pages.insert(job)).then(|| ledger.fate.marks.clone());
        if after.nonce != before.nonce || after.is_forgotten() != before.is_forgotten() {
            // The job that a rival displaces has yet to get the parts that wait for a segment to return.
            let has_waiting_parts = after.nonce != before.nonce && self.found.contains_key(&(job, before.nonce));
            if !has_waiting_parts {
                remove_parts(storage, job, before.nonce);
            }
            self.durable.remove(&job);
        }
        // Even with nothing new, the leader evidently does not know what we have.
        self.changed.insert(job);
        self.save(storage, job);
        for job in new_page.iter().flat_map(|marks| marks.iter()).map(|mark| mark.job) {
            if let Some(nonce) = self.ledgers.get(&job).map(|ledger| ledger.nonce) {
                self.packed.insert(job);
                self.apply(storage, &Delta { job, nonce, parts: Vec::new() });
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
            if let Some(mark) = self.ledgers.remove(&job) {
                remove_parts(storage, job, mark.nonce);
            }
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
        let durable = self.durable.entry(job).or_insert(Version { nonce: ledger.nonce, ..Version::default() });
        let (before, mut unbroken) = (*durable, true);
        durable.rounds = durable.rounds.min(ledger.len());
        for part in ledger.since(&before).parts {
            let key = Key::Ledger { job, nonce: ledger.nonce, part: part.name() };
            if !storage.is_known(&key) {
                storage.put(key, encode(&part));
            }
            unbroken &= storage.is_durable(&key);
            match part.name() {
                _ if !unbroken => {}
                PartName::Header => durable.header = true,
                PartName::Round(round) if durable.is_archived() && round < durable.rounds => {
                    durable.refilled = round + 1
                }
                PartName::Round(round) => (durable.rounds, durable.refilled) = (round + 1, round + 1),
                PartName::Fate(fate) => durable.fate = fate,
            }
        }
        if ledger.is_archived() && durable.fate == ledger.version().fate && durable.fate != before.fate {
            let key = |round| Key::Ledger { job, nonce: ledger.nonce, part: PartName::Round(round) };
            // Later rounds can only be some that wait for a segment to return.
            if let Some(last) = ledger.len().checked_sub(1).filter(|_| !may_go_further(storage, ledger)) {
                storage.remove_all(key(0), key(last));
            }
            (durable.rounds, durable.refilled) = (ledger.len(), 0);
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
            self.unsaved.clone().into_iter().for_each(|job| self.save(storage, job));
            self.save_users(storage);
            self.drop_packed_marks(storage);
        }
    }
}

/// Whether a segment that has not been read may have later rounds of a job, which has perhaps been stopped for want of them.
/// They can only follow on from the earlier rounds, so no summary replaces those until the segment returns.
fn may_go_further(storage: &Storage, ledger: &Ledger) -> bool {
    let is_open = ledger.fate.failure.is_some() || ledger.is_stopped() || !ledger.has_ended();
    is_open && storage.has_unread_segment()
}

fn remove_parts(storage: &mut Storage, job: JobId, nonce: u32) {
    let key = |part| Key::Ledger { job, nonce, part };
    storage.remove_all(key(PartName::Header), key(PartName::Fate(FateVersion::MAX)));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::job::ledger::Fate;

    /// Seed 1001012404 of the simulator. No ledger had these parts, so not even forgetting the job removed them.
    #[test]
    fn parts_whose_header_was_damaged_are_removed_at_the_start() {
        let (job, nonce) = (JobId(1), 2);
        let part = Part::Fate(3, Fate::default());
        let key = Key::Ledger { job, nonce, part: part.name() };
        let mut storage = Storage::default();
        storage.put(key, encode(&part));

        let mut mirror = Mirror::default();
        mirror.found(job, nonce, &encode(&part));
        mirror.assemble(&mut storage);
        assert!(!storage.is_known(&key));
    }
}
