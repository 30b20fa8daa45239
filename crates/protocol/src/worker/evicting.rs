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
use crate::job::entry::Entry;
use crate::job::plan::{Shard, ShardId};
use crate::runtime::context::Context;
use crate::runtime::world::World;

/// So many shards for each thread are kept in memory, or are reloaded, ahead of their turns.
const SHARDS_AHEAD: usize = 2;
/// The logs that are being reloaded may take one part in so many of the room for tiles.
const RELOADING_PART: u64 = 4;

impl Worker {
    /// Evicts shards, of the job with the most in memory first. That leaves room for the logs that are loaded, and for a
    /// brief job's task of so many bytes.
    pub(super) fn evict(&mut self, world: &World, overtaking_bytes: u64) {
        let kept = (self.room - self.room / RELOADING_PART).saturating_sub(overtaking_bytes);
        let mut excess = self.bytes().saturating_sub(kept);
        let mut runs: Vec<&mut Run> =
            self.runs.values_mut().filter(|run| excess > 0 && run.header.plan.evicts()).collect();
        runs.sort_by_key(|run| Reverse(run.tile_bytes));
        for run in runs {
            for only_sleepers in [true, false] {
                if excess == 0 {
                    return;
                }
                let before = run.tile_bytes;
                run.evict(world, excess, only_sleepers, SHARDS_AHEAD * self.threads_max);
                excess = excess.saturating_sub(before.saturating_sub(run.tile_bytes));
            }
        }
    }

    /// Asks for the logs of the evicted shards whose turns are near.
    pub(super) fn reload_next(&mut self, cx: &mut Context, world: &World) {
        let (memory_is_short, share) = (self.memory_is_short(), self.room / self.runs.len().max(1) as u64);
        for run in self.runs.values_mut().filter(|run| run.evicted > 0) {
            let Some(standing) = world.view.standing(run.id).filter(|standing| standing.is_running()) else { continue };
            let horizon = horizon(cx, world, run, memory_is_short);
            let chores = run.chores_with_room(cx, standing.frontier);
            let round = run.queued.first().map(|&(round, _)| round).filter(|&round| round < horizon);
            let advances = round.into_iter().flat_map(|round| run.territory(round, None)).map(|stretch| stretch.shard);
            let count = (SHARDS_AHEAD * self.threads_max).min(run.logs_within(share / RELOADING_PART) as usize);
            for shard in chores.chain(advances).take(count).collect::<Vec<_>>() {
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
    pub fn note_durable(&mut self, cx: &mut Context, world: &World, of: ShardId, until: Round) {
        self.with(of, |runner| runner.note_durable(cx, world, until));
    }
}

impl Run {
    /// Evicts shards of about so many bytes, from the end of the line. Some at its head stay.
    fn evict(&mut self, world: &World, mut bytes: u64, only_sleepers: bool, staying: usize) {
        let soon: Vec<Shard> = self.next_in_line().take(staying).collect();
        let mut victims = Vec::new();
        for &(_, shard) in self.resident.iter().rev().filter(|(_, shard)| !soon.contains(shard)) {
            let size = self.tile_bytes_of(shard);
            let may_go = |runner: &Runner| (runner.is_asleep() || !only_sleepers) && runner.may_evict(world, size);
            if self.runner(shard).is_some_and(may_go) {
                victims.push(shard);
                bytes = bytes.saturating_sub(size);
                if bytes == 0 {
                    break;
                }
            }
        }
        for shard in victims {
            self.with(shard, Runner::evict);
        }
    }

    /// Starts to reload a shard if it is evicted, unless the job's `room` is taken by other logs.
    pub(super) fn reload(&mut self, cx: &mut Context, shard: Shard, room: u64) {
        let is_evicted = self.runner(shard).is_some_and(|runner| runner.residence == Residence::Evicted);
        if is_evicted && self.reloading < self.logs_within(room / RELOADING_PART) {
            if !std::mem::replace(&mut self.has_reloaded, true) {
                cx.log(format!("job {}: memory is short here, so shards are reloaded from the store", self.id.job));
            }
            self.with(shard, |runner| runner.begin_reload(cx));
        }
    }
}
