//! The entries that replicas may still need from a runner, when they have been moved to the disk for want of memory.

use std::collections::BTreeMap;

use seamline_model::Round;

use super::Runner;
use crate::job::entry::Entry;
use crate::runtime::context::Context;
use crate::runtime::driver::{DiskOp, DiskReply};
use crate::worker::tiles::SpillFile;

/// By round, each with the first round that it stands for. They are older than all the entries that are in memory.
pub type SpilledEntries = BTreeMap<Round, (Round, SpillFile)>;

impl Runner {
    /// The length of all entries in memory, and the round of the oldest. A log that is being loaded has to stay.
    pub fn entry_to_spill(&self) -> Option<(u64, Round)> {
        let (&oldest, _) = self.kept.first_key_value().filter(|_| self.layout.is_some())?;
        Some((self.kept.values().map(|entry| entry.bytes.len() as u64).sum(), oldest))
    }

    /// Starts to write an entry out, and gives the disk operation.
    pub fn spill_entry(&mut self, cx: &mut Context, round: Round) -> Option<u64> {
        let entry = self.kept.get(&round)?;
        let (op, file) = SpillFile::write(cx, entry.bytes.clone());
        self.spilled.insert(round, (entry.head.since, file));
        Some(op)
    }

    /// The entry stays in memory until the disk has it.
    pub fn entry_written(&mut self, cx: &mut Context, round: Round, succeeded: bool) {
        if succeeded && self.spilled.contains_key(&round) {
            self.kept.remove(&round);
        } else if let Some((_, file)) = self.spilled.remove(&round) {
            file.delete(cx);
        }
    }

    /// The round of the entry that stands for `round`, if it is only on the disk.
    pub fn spilled_entry(&self, round: Round) -> Option<Round> {
        let (&last, &(since, _)) = self.spilled.range(round..).next()?;
        (since <= round && !self.kept.contains_key(&last)).then_some(last)
    }

    pub fn read_entry(&self, round: Round) -> Option<DiskOp> {
        self.spilled.get(&round).map(|(_, file)| file.read())
    }

    /// The entry that a read has given, unless it is damaged.
    pub fn entry_read(&self, round: Round, reply: Option<&DiskReply>) -> Option<Entry> {
        let (_, file) = self.spilled.get(&round)?;
        Entry::try_from(file.check(reply)?.clone()).ok()
    }

    /// Drops the entries of the rounds before one.
    pub fn forget_entries(&mut self, cx: &mut Context, before: Round) {
        self.kept = self.kept.split_off(&before);
        for (_, (_, file)) in self.spilled.extract_if(..before, |_, _| true) {
            file.delete(cx);
        }
    }
}
