//! Moving shards' [tiles](super::cargo) to the disk and back when memory is short.

use std::cmp::Reverse;

use super::Worker;
use super::run::Run;
use crate::DiskReply;
use crate::context::Context;
use crate::plan::Shard;
use crate::world::World;

#[derive(Clone, Copy, PartialEq)]
pub enum Move {
    Spill,
    Recall,
}

impl Worker {
    /// Spills the shard that will be needed last, but none that the next tasks of so many `lanes` will. Says whether
    /// memory is worth waiting for.
    pub(super) fn spill(&mut self, cx: &mut Context, lanes: usize) -> bool {
        if self.spill_error.is_some() || self.moving.values().any(|&(_, way)| way == Move::Spill) {
            return true;
        }
        let mut largest_first: Vec<&mut Run> = self.runs.values_mut().collect();
        largest_first.sort_by_key(|run| Reverse(run.cargo_bytes));
        for run in largest_first {
            let soon: Vec<Shard> = run.wishes.iter().take(lanes).map(|&(.., shard)| shard).collect();
            let idle =
                |&shard: &Shard| !soon.contains(&shard) && run.runner(shard).is_some_and(|runner| !runner.is_busy());
            if let Some(shard) = run.resident.iter().rev().map(|&(_, shard)| shard).find(idle) {
                let op = run.with(shard, |runner| runner.cargo.spill(cx));
                self.moving.extend(op.map(|op| (op, (run.id.shard(shard), Move::Spill))));
                return true;
            }
        }
        false
    }

    /// Takes the outcome of a disk operation, if it was one of ours. A shard whose tiles are lost starts from its log.
    pub fn disk_done(&mut self, cx: &mut Context, world: &World, op: u64, outcome: &Result<DiskReply, String>) {
        let Some((of, way)) = self.moving.remove(&op) else { return };
        if way == Move::Spill {
            self.spill_error = outcome.clone().err().map(|error| (error, cx.now));
        }
        if self.with(of, |runner| runner.cargo.disk_done(cx, op, outcome.as_ref().ok())) == Some(false) {
            self.restart(cx, world, of);
        }
    }
}
