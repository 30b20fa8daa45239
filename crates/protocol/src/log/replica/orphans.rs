//! *Orphans* are logs under an id that has gone to another submission, or to the mark of a forgotten job.
//!
//! After a recovery they may be all that is left of a [displaced](Ledger::displaced) job whose input is gone. So they are
//! copied to that job's new id, where the leader checks them as it does any copy that returns.

use super::serve::Purpose;
use super::{Replica, key, needs_log, was_recovered};
use crate::api::JobId;
use crate::job::ledger::Ledger;
use crate::job::plan::{RunId, ShardId};
use crate::runtime::context::Context;
use crate::runtime::storage::{Key, Storage};
use crate::runtime::world::World;
use crate::transport::message::LogAnswer;

/// Whether a run's logs may be those of another submission than this ledger's.
pub fn may_be_orphaned(cx: &Context, ledger: &Ledger, run: RunId) -> bool {
    was_recovered(cx) && (ledger.fate.forgotten || !ledger.has_had(run))
}

impl Replica {
    /// Starts to copy a part of one orphan. Each goes only once all of it is on disk under the new id.
    pub(super) fn rename_next_log(&mut self, cx: &mut Context, world: &World, storage: &mut Storage) {
        let is_renaming = self.reads.values().any(|purpose| matches!(purpose, Purpose::RenameLog(_)));
        if is_renaming || storage.is_congested(cx) || storage.error().is_some() {
            return;
        }
        for old in self.orphans.clone() {
            let Some(new) = self.new_name(world, old) else { continue };
            let Some(orphan) = self.copies.get(&old) else { continue };
            if self.results.holds(new) || self.copies.get(&new).is_some_and(|copy| copy.covers(orphan)) {
                self.discard_log(storage, old);
                continue;
            }
            let missing = orphan.entries_from(self.reach(new)).filter(|(head, _)| !storage.is_known(&key(new, head)));
            let (entries, _) = LogAnswer::portion(missing, |(_, length)| *length);
            let keys: Vec<Key> = entries.iter().map(|(head, _)| key(old, head)).collect();
            if !keys.is_empty() {
                return self.read(cx, storage, keys, Purpose::RenameLog(new));
            }
        }
    }

    fn new_name(&self, world: &World, old: ShardId) -> Option<ShardId> {
        let mut heirs = self.displaced.iter().filter_map(|&job| world.ledger(job));
        let heir = heirs.find(|heir| may_need(heir, old.run) && heir.has_had(old.run))?;
        Some(RunId { job: heir.job, ..old.run }.shard(old.shard))
    }

    /// Drops the orphans that no displaced job may need, and gives their jobs. The node must know every job.
    pub fn release_orphans(&mut self, world: &World, storage: &mut Storage, may_lack_a_job: bool) -> Vec<JobId> {
        if self.orphans.is_empty() {
            return Vec::new();
        }
        let heirs: Vec<&Ledger> = world.mirror.ledgers.values().filter(|it| it.displaced_from().is_some()).collect();
        let mut released = Vec::new();
        for of in self.orphans.clone() {
            let may_be_unknown = may_lack_a_job && !world.is_known_to_be_forgotten(of.run);
            if !may_be_unknown && !heirs.iter().any(|heir| may_need(heir, of.run)) {
                self.discard_log(storage, of);
                released.push(of.run.job);
            }
        }
        released
    }
}

/// The heir's ledger may still be on its way, so any run under its former id may turn out to be its own.
fn may_need(heir: &Ledger, old: RunId) -> bool {
    let new = RunId { job: heir.job, ..old };
    heir.displaced_from() == Some(old.job) && needs_log(heir, new) && !heir.has_replaced(new)
}
