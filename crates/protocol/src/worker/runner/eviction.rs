//! A shard whose tiles have left memory, because its log in the store has them.
//!
//! ```text
//! Resident -> Evicted -> Loading -> Loaded -> Reloaded
//!     ^__________________________________________|
//! ```
//!
//! This is independent of the stage of its round. An evicted shard still begins rounds, exchanges empty borders and seals
//! quiet entries, none of which needs its tiles. It keeps only the states that its log lacks, so a reload solves nothing.

use seamline_model::Round;

use super::{Runner, Stage};
use crate::compute::shard::Tile;
use crate::compute::task::Work;
use crate::job::entry::Entry;
use crate::runtime::context::Context;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Residence {
    /// The tiles are in memory, or are spilled.
    Resident,
    Evicted,
    /// The log has been asked for.
    Loading,
    /// The log is here, and a thread is to rebuild the tiles from it.
    Loaded,
    /// The tiles are back, and are not evicted again before they have been used.
    Reloaded,
}

impl Runner {
    pub fn is_evicted(&self) -> bool {
        !matches!(self.residence, Residence::Resident | Residence::Reloaded)
    }

    pub fn has_tiles(&self) -> bool {
        !self.is_evicted() && self.tiles.is_here()
    }

    /// The memory that its tiles would take, if they are evicted or spilled.
    pub fn absent_bytes(&self) -> u64 {
        if self.is_evicted() { self.evicted_bytes } else { self.tiles.spilled_bytes() }
    }

    /// The most memory that its reload takes, from the request until the tiles are used.
    pub fn reload_bytes(&self) -> u64 {
        if self.residence == Residence::Resident { 0 } else { self.evicted_bytes + self.logged_bytes }
    }

    /// Whether no tile has changed since its last entry, or is about to.
    pub fn is_as_logged(&self) -> bool {
        let is_between_steps =
            matches!(self.stage, Stage::Resting | Stage::Surveying | Stage::Advancing(_) | Stage::Listening);
        let has_entries = self.plan.evicts() && self.log_state.end() > 0;
        has_entries
            && is_between_steps
            && self.residence == Residence::Resident
            && self.awake.is_empty()
            && !self.is_busy()
    }

    fn is_durable(&self) -> bool {
        self.log_state.end() <= self.durable_until
    }

    /// Whether its tiles of so many bytes could leave memory, and most of those bytes with them.
    pub fn may_evict(&self, bytes: u64) -> bool {
        self.is_as_logged()
            && self.is_durable()
            && self.tiles.is_only_in_memory()
            && 2 * self.log_state.unsaved_bytes() < bytes
    }

    /// Whether, as far as is known, no tile has anything to do.
    pub fn is_asleep(&self) -> bool {
        match (&self.stage, &self.foreseen) {
            (Stage::Resting, Some(survey)) => survey.due.is_empty(),
            (Stage::Resting | Stage::Listening, _) => self.log_state.active.is_empty(),
            _ => false,
        }
    }

    pub fn evict(&mut self) {
        self.evicted_bytes = self.tiles.bytes();
        self.tiles.in_memory = self.log_state.unsaved_states(&self.tiles.in_memory).map(Tile::of_state).collect();
        self.tiles.changes += 1;
        self.residence = Residence::Evicted;
    }

    /// The store has its log up to a round. Tiles that were spilled while they waited for that need no file any more.
    pub fn note_durable(&mut self, cx: &mut Context, until: Round) {
        self.durable_until = self.durable_until.max(until);
        if self.is_as_logged() && self.is_durable() && self.log_state.has_all_states() && self.tiles.is_away() {
            self.evicted_bytes = self.tiles.spilled_bytes();
            self.tiles.discard_file(cx);
            self.residence = Residence::Evicted;
        }
    }

    pub fn begin_reload(&mut self, cx: &mut Context) {
        assert!(self.residence == Residence::Evicted, "a shard is reloaded that was not evicted");
        self.residence = Residence::Loading;
        cx.logs.reload(self.id, self.log_state.end());
    }

    /// Says whether the runner is still of use. The log may be another runner's, or be folded beyond this one's round.
    pub fn take_log_to_reload(&mut self, log: Vec<Entry>) -> bool {
        if self.residence != Residence::Loading {
            return true;
        }
        let is_ours = log.last().is_some_and(|last| self.log_state.follows(&last.head));
        self.logged_bytes = log.iter().map(|entry| entry.bytes.len() as u64).sum();
        (self.log, self.residence) = (log, Residence::Loaded);
        is_ours
    }

    pub(super) fn reload(&mut self, cx: &mut Context) -> Option<Work> {
        let layout = self.layout.clone()?;
        self.tasks += 1;
        self.tiles.discard_file(cx);
        let (log, kept) = (std::mem::take(&mut self.log), std::mem::take(&mut self.tiles.in_memory));
        Some(Work::Reload { layout, log, log_state: self.log_state.clone(), kept })
    }
}
