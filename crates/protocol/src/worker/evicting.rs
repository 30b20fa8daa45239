//! Which shards [leave memory](super::runner::Residence) when it is short, and when they are reloaded.
//!
//! With a store, the tiles in memory are a cache of the shards' logs. A node evicts the shards that sleep, and then those
//! whose turn comes last. It reloads a shard when a step that needs its tiles is near the head of the line. No thread waits
//! for that. Only what the logs do not have yet is [spilled](super::spilling).

use std::cmp::Reverse;

use seamline_model::Round;

use super::Worker;
use super::run::Run;
use super::runner::{Residence, Runner};
use super::schedule::horizon;
use crate::compute::loan::within;
use crate::job::entry::Entry;
use crate::job::plan::{Shard, ShardId};
use crate::runtime::context::Context;
use crate::runtime::world::World;

/// So many shards for each thread are kept in memory ahead of their turns.
const SHARDS_AHEAD: usize = 2;
/// Beyond those, so many at the head of the line are reloaded if there is room, since the store takes long to answer.
const RELOADS_AHEAD: usize = 32;
/// The shards that are being reloaded may take one part in so many of the room for tiles.
const RELOADING_PART: u64 = 4;

impl Worker {
    /// How far down the line shards are reloaded, and so how far a thread looks for one that has its tiles.
    pub(super) fn shards_in_sight(&self) -> usize {
        SHARDS_AHEAD * self.threads_max + RELOADS_AHEAD
    }

    /// Evicts shards, of the job with the most in memory first. That leaves room for the logs that are loaded, and for a
    /// brief job's task of so many bytes.
    pub(super) fn evict(&mut self, overtaking_bytes: u64) {
        let kept = (self.room - self.room / RELOADING_PART).saturating_sub(overtaking_bytes);
        let mut excess = self.bytes().saturating_sub(kept);
        let mut runs: Vec<&mut Run> =
            self.runs.values_mut().filter(|run| excess > 0 && !run.evictable.is_empty()).collect();
        runs.sort_by_key(|run| Reverse(run.tile_bytes));
        for run in runs {
            let soon: Vec<Shard> = run.next_in_line().take(SHARDS_AHEAD * self.threads_max).collect();
            while excess > 0
                && let Some(&(.., shard)) = run.evictable.iter().rfind(|(.., shard)| !soon.contains(shard))
            {
                let before = run.tile_bytes;
                run.with(shard, Runner::evict);
                excess = excess.saturating_sub(before.saturating_sub(run.tile_bytes));
            }
        }
    }

    /// Asks for the logs of the evicted shards whose turns are near.
    pub(super) fn reload_next(&mut self, cx: &mut Context, world: &World) {
        let (memory_is_short, share) = (self.memory_is_short(), self.room / self.runs.len().max(1) as u64);
        let in_sight = self.shards_in_sight();
        for run in self.runs.values_mut().filter(|run| run.evicted > 0) {
            let Some(standing) = world.view.standing(run.id).filter(|standing| standing.is_running()) else { continue };
            let horizon = horizon(cx, world, run, memory_is_short);
            let chores = run.chores_with_room(cx, standing.frontier);
            let round = run.queued.first().map(|&(round, _)| round).filter(|&round| round < horizon);
            let advances = round.into_iter().flat_map(|round| run.territory(round, None)).map(|stretch| stretch.shard);
            let line: Vec<Shard> = chores.chain(advances).take(in_sight).collect();
            let sizes = line.iter().map(|&shard| run.runner(shard).map_or(0, Runner::reload_bytes));
            for &shard in &line[..within(sizes, share / RELOADING_PART)] {
                run.reload(cx, shard, share);
            }
        }
    }

    /// Takes the log that an evicted shard has asked for.
    pub fn log_reloaded(&mut self, cx: &mut Context, world: &World, of: ShardId, log: Vec<Entry>) {
        if self.with(of, |runner| runner.take_log_to_reload(log)) == Some(false) {
            self.restart(cx, world, of);
        }
    }

    /// The store has a shard's log up to a round.
    pub fn note_durable(&mut self, cx: &mut Context, of: ShardId, until: Round) {
        self.with(of, |runner| runner.note_durable(cx, until));
    }
}

impl Run {
    /// Starts to reload a shard if it is evicted, unless the job's `room` is taken by other logs.
    pub(super) fn reload(&mut self, cx: &mut Context, shard: Shard, room: u64) {
        let evicted = self.runner(shard).filter(|runner| runner.residence == Residence::Evicted);
        let fits = |runner: &Runner| self.reloading_bytes + runner.reload_bytes() <= room / RELOADING_PART;
        if evicted.is_some_and(|runner| self.reloading_bytes == 0 || fits(runner)) {
            if !std::mem::replace(&mut self.has_reloaded, true) {
                cx.log(format!("job {}: memory is short here, so shards are reloaded from the store", self.id.job));
            }
            self.with(shard, |runner| runner.begin_reload(cx));
        }
    }
}
