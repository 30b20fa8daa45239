//! Moving things to the disk when memory is short, and reading them back.
//!
//! Whatever grows with a job's data can be spilled: shards' [tiles](super::tiles), and the borders that wait at a seam.
//! That is why admission need not count their worst sizes.

use std::cmp::Reverse;

use super::Worker;
use super::run::Run;
use super::runner::Runner;
use super::seams::Crossing;
use super::tiles::Transfer;
use crate::api::Address;
use crate::compute::shard::Tile;
use crate::job::plan::{Shard, ShardId};
use crate::runtime::context::Context;
use crate::runtime::driver::DiskReply;
use crate::runtime::world::World;
use crate::transport::message::{Message, SeamRound};

/// Less than this is not worth a file.
const SPILLED_BYTES_MIN: u64 = 1 << 10;

/// So many shards are looked at for one that cannot be evicted instead.
const CANDIDATES_MAX: usize = 256;

/// What a disk operation is for.
#[derive(Clone, PartialEq)]
pub enum Move {
    Spill(Spilled),
    /// The shard needs it, and waits.
    Recall(Spilled),
    /// Another node has asked for it. It is sent, and stays on the disk.
    Serve(Address, Spilled),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spilled {
    Tiles,
    Borders(Crossing),
}

impl Worker {
    pub(super) fn is_spilling(&self) -> bool {
        self.moving.values().any(|(_, way)| matches!(way, Move::Spill(_)))
    }

    /// Moves something to the disk, from whichever takes more memory: tiles, or what is kept for others. Says whether
    /// memory is worth waiting for. What the next tasks of so many threads will need stays.
    pub(super) fn spill(&mut self, cx: &mut Context, threads_max: usize, disk_left: u64) -> bool {
        if self.spill_error.is_some() || self.is_spilling() {
            return true;
        }
        let kept_bytes: u64 = self.runs.values().map(|run| run.kept_bytes).sum();
        let choice = if 2 * kept_bytes > self.bytes() {
            self.largest_kept(threads_max).or_else(|| self.last_needed_tiles(threads_max))
        } else {
            self.last_needed_tiles(threads_max).or_else(|| self.largest_kept(threads_max))
        };
        let Some((bytes, of, what)) = choice else { return false };
        if bytes > disk_left {
            self.refused_spill = Some((of.run.job, bytes, self.runs[&of.run.job].shard_count()));
            return true;
        }
        let op = self.with(of, |runner| match what {
            Spilled::Tiles => Some(runner.spill_tiles(cx)),
            Spilled::Borders(crossing) => runner.seams.spill(cx, crossing),
        });
        let Some(op) = op.flatten() else { return false };
        self.moving.insert(op, (of, Move::Spill(what)));
        self.tallies.note_spill(of.run.job, bytes);
        true
    }

    /// The tiles of the shard that will be needed last, in the job that has the most in memory.
    fn last_needed_tiles(&self, threads_max: usize) -> Option<(u64, ShardId, Spilled)> {
        let mut largest_first: Vec<&Run> = self.runs.values().collect();
        largest_first.sort_by_key(|run| Reverse(run.tile_bytes));
        largest_first.into_iter().find_map(|run| {
            let soon = needed_soon(run, threads_max);
            let resident = run.resident.iter().rev().filter(|(_, shard)| !soon.contains(shard));
            let runners = resident.filter_map(|&(_, shard)| Some((shard, run.runner(shard)?)));
            let mut idle = runners.filter(|(_, runner)| !runner.is_busy() && !runner.tiles.is_being_read());
            // The others will probably be evicted, once their entries are durable.
            let unlogged = idle.clone().take(CANDIDATES_MAX).find(|(_, runner)| !runner.is_as_logged());
            let (shard, runner) = unlogged.or_else(|| idle.next())?;
            Some((runner.tiles.in_memory.iter().map(Tile::bytes).sum(), run.id.shard(shard), Spilled::Tiles))
        })
    }

    /// The largest borders. Those that have been sent are seldom read again.
    fn largest_kept(&self, threads_max: usize) -> Option<(u64, ShardId, Spilled)> {
        let mut largest = None;
        for run in self.runs.values() {
            let soon = needed_soon(run, threads_max);
            for (shard, runner) in run.runners() {
                let of = run.id.shard(shard);
                let borders = runner.seams.largest(soon.contains(&shard).then_some(runner.next));
                largest = largest.max(borders.map(|(bytes, it)| (bytes, of, Spilled::Borders(it))));
            }
        }
        largest.filter(|&(bytes, ..)| bytes >= SPILLED_BYTES_MIN)
    }

    /// Starts to read back something that a shard needs for its next task, unless all is here. Says whether it is.
    pub(super) fn recall(&mut self, cx: &mut Context, of: ShardId) -> Option<bool> {
        let (op, what) = self.with(of, |runner| match runner.borders_to_recall() {
            Some(crossing) => (runner.seams.read(crossing).map(|read| cx.disk(read)), Some(Spilled::Borders(crossing))),
            None if runner.tiles.is_here() => (None, None),
            None => (runner.tiles.recall(cx), Some(Spilled::Tiles)),
        })?;
        let Some(what) = what else { return Some(true) };
        self.moving.insert(op?, (of, Move::Recall(what)));
        Some(false)
    }

    /// Spilled borders that other nodes have asked for are read one at a time.
    pub(super) fn serve_next(&mut self, cx: &mut Context) {
        for run in self.runs.values_mut() {
            for (shard, asker, crossing) in std::mem::take(&mut run.owed_borders) {
                self.requests.insert((run.id.shard(shard), Spilled::Borders(crossing), asker));
            }
        }
        while !self.requests.is_empty()
            && !self.moving.values().any(|(_, way)| matches!(way, Move::Serve(..)))
            && let Some((of, what, asker)) = self.requests.pop_first()
        {
            let read = self.with(of, |runner| match what {
                Spilled::Borders(crossing) => runner.seams.read(crossing),
                Spilled::Tiles => None,
            });
            if let Some(read) = read.flatten() {
                self.moving.insert(cx.disk(read), (of, Move::Serve(asker, what)));
            }
        }
    }

    /// Takes the outcome of a disk operation, if it was one of ours. A shard that has lost what it spilled starts from
    /// its log.
    pub fn disk_done(&mut self, cx: &mut Context, world: &World, op: u64, outcome: &Result<DiskReply, String>) {
        let Some((of, way)) = self.moving.remove(&op) else { return };
        if matches!(way, Move::Spill(_)) {
            self.spill_error = outcome.clone().err().map(|error| (error, cx.now));
        }
        let reply = outcome.as_ref().ok();
        let over_if = |is_whole: bool| if is_whole { Transfer::Over } else { Transfer::Lost };
        let transfer = self.with(of, |runner| match &way {
            Move::Spill(Spilled::Tiles) | Move::Recall(Spilled::Tiles) => runner.tiles.disk_done(cx, op, reply),
            Move::Spill(Spilled::Borders(_)) => over_if(reply.is_some()),
            Move::Recall(Spilled::Borders(crossing)) => over_if(runner.seams.recall(cx, *crossing, reply)),
            Move::Serve(asker, Spilled::Borders(it)) => over_if(send_borders(cx, runner, of, asker, *it, reply)),
            Move::Serve(_, Spilled::Tiles) => Transfer::Over,
        });
        self.run(of.run).into_iter().for_each(|run| run.last_offer = None);
        match transfer {
            Some(Transfer::GoesOn(op)) => _ = self.moving.insert(op, (of, way)),
            Some(Transfer::Lost) => self.restart(cx, world, of),
            Some(Transfer::Over) | None => {}
        }
    }
}

fn needed_soon(run: &Run, threads_max: usize) -> Vec<Shard> {
    run.next_in_line().take(threads_max).collect()
}

/// Says whether the runner still has all that it should.
fn send_borders(
    cx: &mut Context,
    runner: &Runner,
    of: ShardId,
    to: &Address,
    crossing: Crossing,
    read: Option<&DiskReply>,
) -> bool {
    let Some(borders) = runner.seams.was_read(crossing, read) else { return runner.seams.read(crossing).is_none() };
    cx.send(to, Message::Borders(SeamRound { of, to: crossing.neighbour, round: crossing.round }, borders));
    true
}
