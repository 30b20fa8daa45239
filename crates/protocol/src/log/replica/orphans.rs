//! *Orphans* are logs under an id that has gone to another submission, or to the mark of a forgotten job.
//!
//! After a recovery they may be all that is left of a [displaced](Ledger::displaced) job whose input is gone. So they are
//! copied to that job's new id, where the leader checks them as it does any copy that returns.
//!
//! A [spare](Ledger::spare) gets the logs of its job in the same way. Those need not be orphans, since the longer ledger
//! may go on with them.

use super::serve::Purpose;
use super::{LogCopy, Replica, key, needs_log, was_recovered};
use crate::api::JobId;
use crate::job::ledger::Ledger;
use crate::job::plan::{RunId, Shard, ShardId};
use crate::runtime::context::Context;
use crate::runtime::storage::{Key, Storage};
use crate::runtime::world::World;
use crate::transport::message::LogAnswer;

/// Whether a run's logs may be those of another submission than this ledger's, or of an earlier stop.
pub fn may_be_orphaned(cx: &Context, ledger: &Ledger, run: RunId) -> bool {
    let may_have_a_spare = ledger.fate.cancelled || ledger.fate.failure.is_some();
    was_recovered(cx) && (ledger.fate.forgotten || may_have_a_spare || !ledger.has_had(run))
}

impl Replica {
    /// Starts to copy a part of one orphan. Each goes only once all of it is on disk under the new id.
    pub(super) fn rename_next_log(&mut self, cx: &mut Context, world: &World, storage: &mut Storage) {
        let is_renaming = self.reads.values().any(|purpose| matches!(purpose, Purpose::RenameLog(_)));
        if is_renaming || storage.is_congested(cx) || storage.error().is_some() {
            return;
        }
        for (old, heir) in self.logs_to_copy(world) {
            let new = RunId { job: heir.job, ..old.run }.shard(old.shard);
            let Some(orphan) = self.copies.get(&old) else { continue };
            if self.results.holds(new) || self.copies.get(&new).is_some_and(|copy| copy.covers(orphan)) {
                if heir.spare_of().is_some() {
                    self.given_to_spares.insert((old, heir.job));
                    self.grown.insert(old);
                } else if !self.is_owed_to_a_spare(world, old) {
                    self.discard_log(storage, old);
                }
                continue;
            }
            let missing = orphan.entries_from(self.reach(new)).filter(|(head, _)| !storage.is_known(&key(new, head)));
            let (entries, _) = LogAnswer::portion(missing, |(_, length)| *length);
            let keys: Vec<Key> = entries.iter().map(|(head, _)| key(old, head)).collect();
            let bytes: u64 = entries.iter().map(|(_, length)| *length).sum();
            if !keys.is_empty() && bytes <= storage.room_to_work(cx) {
                return self.read(cx, storage, keys, Purpose::RenameLog(new));
            }
        }
    }

    fn logs_to_copy<'a>(&self, world: &'a World) -> Vec<(ShardId, &'a Ledger)> {
        let mut due = Vec::new();
        for heir in self.displaced.iter().filter_map(|&job| world.ledger(job)) {
            let Some(former) = heir.former_run().filter(|_| !heir.is_at_rest()) else { continue };
            let runs = RunId::all_of(former.job);
            for (&old, _) in self.copies.range(runs.start().shard(0)..=runs.end().shard(Shard::MAX)) {
                let is_due = if heir.spare_of().is_some() { heir.has_ended() } else { self.orphans.contains(&old) };
                if is_due && self.may_need(heir, old) && heir.has_had(old.run) {
                    due.push((old, heir));
                }
            }
        }
        due
    }

    /// Whether an orphan has yet to be copied to this log.
    pub fn awaits_an_orphan(&self, world: &World, of: ShardId) -> bool {
        self.logs_to_copy(world).iter().any(|(old, heir)| RunId { job: heir.job, ..old.run }.shard(old.shard) == of)
    }

    /// A spare is made before its leader leads, but its ledger may come after the view and after the longer ledger.
    pub fn note_news(&mut self, cx: &Context, ticket: u64, knows_every_job: bool) {
        if knows_every_job {
            self.knew_every_job_in = Some(ticket);
        }
        self.may_lack_a_spare = was_recovered(cx) && self.knew_every_job_in != Some(ticket);
    }

    /// Such a log must be neither folded nor dropped yet.
    pub fn is_owed_to_a_spare(&self, world: &World, of: ShardId) -> bool {
        let mut heirs = self.displaced.iter().filter_map(|&job| world.ledger(job));
        self.may_lack_a_spare
            || heirs.any(|heir| heir.spare_of().is_some() && self.may_need(heir, of) && heir.has_had(of.run))
    }

    /// The heir's ledger may still be on its way, so any run under its former id may turn out to be its own.
    fn may_need(&self, heir: &Ledger, old: ShardId) -> bool {
        let new = RunId { job: heir.job, ..old.run };
        let is_own = heir.former_run().is_some_and(|former| former.job == old.run.job);
        let is_of_use = |log: &LogCopy| !log.is_result() && (!heir.has_ended() || log.folded() <= heir.len());
        let is_owed =
            || !self.given_to_spares.contains(&(old, heir.job)) && self.copies.get(&old).is_some_and(is_of_use);
        is_own && needs_log(heir, new) && !heir.has_replaced(new) && (heir.spare_of().is_none() || is_owed())
    }

    /// Drops the orphans that no displaced job or spare may need, and gives their jobs. The node must know every job.
    pub fn release_orphans(&mut self, world: &World, storage: &mut Storage, may_lack_a_job: bool) -> Vec<JobId> {
        if self.orphans.is_empty() {
            return Vec::new();
        }
        let heirs: Vec<&Ledger> = world.mirror.ledgers.values().filter(|it| it.former_run().is_some()).collect();
        let mut released = Vec::new();
        for of in self.orphans.clone() {
            let may_be_unknown = may_lack_a_job && !world.is_known_to_be_forgotten(of.run);
            if !may_be_unknown && !heirs.iter().any(|heir| self.may_need(heir, of)) {
                self.discard_log(storage, of);
                released.push(of.run.job);
            }
        }
        released
    }
}
