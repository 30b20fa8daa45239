//! The entries that replicas may still need from a runner, when they have been moved to the disk for want of memory.

use std::collections::BTreeMap;

use seamline_model::Round;

use super::Runner;
use crate::job::entry::Entry;
use crate::runtime::context::Context;
use crate::runtime::driver::{DiskOp, DiskReply};
use crate::worker::tiles::SpillFile;

/// By round. They are older than all the entries that are in memory.
pub type SpilledEntries = BTreeMap<Round, SpillFile>;

impl Runner {
    /// The length of all entries in memory, and the round of the oldest. A log that is being loaded has to stay.
    pub fn entry_to_spill(&self) -> Option<(u64, Round)> {
        let (&oldest, _) = self.kept.first_key_value().filter(|_| self.layout.is_some())?;
        Some((self.kept.values().map(|entry| entry.bytes.len() as u64).sum(), oldest))
    }

    /// Starts to write an entry out, and gives the disk operation.
    pub fn spill_entry(&mut self, cx: &mut Context, round: Round) -> Option<u64> {
        let (op, file) = SpillFile::write(cx, self.kept.get(&round)?.bytes.clone());
        self.spilled.insert(round, file);
        Some(op)
    }

    /// The entry stays in memory until the disk has it.
    pub fn entry_written(&mut self, cx: &mut Context, round: Round, succeeded: bool) {
        if succeeded && self.spilled.contains_key(&round) {
            self.kept.remove(&round);
        } else if let Some(file) = self.spilled.remove(&round) {
            file.delete(cx);
        }
    }

    pub fn has_spilled(&self, round: Round) -> bool {
        self.spilled.contains_key(&round) && !self.kept.contains_key(&round)
    }

    pub fn read_entry(&self, round: Round) -> Option<DiskOp> {
        self.spilled.get(&round).map(SpillFile::read)
    }

    /// The entry that a read has given, unless it is damaged.
    pub fn entry_read(&self, round: Round, reply: Option<&DiskReply>) -> Option<Entry> {
        Entry::try_from(self.spilled.get(&round)?.check(reply)?.clone()).ok()
    }

    /// Drops the entries of the rounds before one.
    pub fn forget_entries(&mut self, cx: &mut Context, before: Round) {
        self.kept = self.kept.split_off(&before);
        for (_, file) in self.spilled.extract_if(..before, |_, _| true) {
            file.delete(cx);
        }
    }
}
