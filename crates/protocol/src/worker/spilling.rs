//! Moving shards' [tiles](super::cargo) and unsaved entries to the disk when memory is short, and reading them back.

use std::cmp::Reverse;

use seamline_model::Round;

use super::Worker;
use super::run::Run;
use crate::api::Address;
use crate::job::plan::Shard;
use crate::runtime::context::Context;
use crate::runtime::driver::DiskReply;
use crate::runtime::world::World;
use crate::transport::message::{LogAnswer, LogRequest};

/// Entries that take less than this in all are not worth a file.
const SPILLED_ENTRY_BYTES_MIN: usize = 4 << 10;

#[derive(Clone, PartialEq)]
pub enum Move {
    Spill,
    Recall,
    SpillEntry(Round),
    /// A spilled entry is being read for a replica.
    Serve(Address, LogRequest),
}

impl Worker {
    /// Moves something to the disk, from whichever takes more memory: tiles or entries. Says whether memory is worth
    /// waiting for.
    pub(super) fn spill(&mut self, cx: &mut Context, lanes: usize) -> bool {
        let is_writing = self.moving.values().any(|(_, way)| matches!(way, Move::Spill | Move::SpillEntry(_)));
        if self.spill_error.is_some() || is_writing {
            return true;
        }
        let kept_bytes: u64 = self.runs.values().map(|run| run.kept_bytes).sum();
        let entries_go_first = 2 * kept_bytes > self.bytes();
        (entries_go_first && self.spill_entry(cx).is_some())
            || self.spill_tiles(cx, lanes)
            || self.spill_entry(cx).is_some()
    }

    /// Spills the shard that will be needed last, but none that the next tasks of so many `lanes` will.
    fn spill_tiles(&mut self, cx: &mut Context, lanes: usize) -> bool {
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

    /// Spills the oldest entry of the shard that keeps the most. It has been sent already, and is seldom read again.
    fn spill_entry(&mut self, cx: &mut Context) -> Option<()> {
        let runners = self.runs.values().flat_map(|run| run.runners().map(|(shard, it)| (run.id.shard(shard), it)));
        let sizes = runners.map(|(of, runner)| (runner.spillable_bytes(), of));
        let (_, of) = sizes.filter(|&(bytes, _)| bytes >= SPILLED_ENTRY_BYTES_MIN).max()?;
        let (op, round) = self.with(of, |runner| runner.spill_entry(cx))??;
        self.moving.insert(op, (of, Move::SpillEntry(round)));
        Some(())
    }

    /// Takes a replica's request for an entry that is spilled. They are read one at a time.
    pub(super) fn serve_spilled(&mut self, cx: &mut Context, replica: Address, request: LogRequest) {
        if !self.requests.contains(&(replica.clone(), request)) {
            self.requests.push_back((replica, request));
        }
        self.serve_next(cx);
    }

    fn serve_next(&mut self, cx: &mut Context) {
        while !self.moving.values().any(|(_, way)| matches!(way, Move::Serve(..)))
            && let Some((replica, request)) = self.requests.pop_front()
        {
            if let Some(read) = self.with(request.of, |runner| runner.read_entry(request.from)).flatten() {
                self.moving.insert(cx.disk(read), (request.of, Move::Serve(replica, request)));
            }
        }
    }

    /// Takes the outcome of a disk operation, if it was one of ours. A shard that has lost what it spilled starts from
    /// its log.
    pub fn disk_done(&mut self, cx: &mut Context, world: &World, op: u64, outcome: &Result<DiskReply, String>) {
        let Some((of, way)) = self.moving.remove(&op) else { return };
        if matches!(way, Move::Spill | Move::SpillEntry(_)) {
            self.spill_error = outcome.clone().err().map(|error| (error, cx.now));
        }
        let reply = outcome.as_ref().ok();
        let is_whole = self.with(of, |runner| match way {
            Move::Spill | Move::Recall => runner.cargo.disk_done(cx, op, reply),
            Move::SpillEntry(round) => {
                runner.entry_written(cx, round, reply.is_some());
                true
            }
            Move::Serve(replica, request) => {
                let Some(entry) = runner.entry_read(request.from, reply) else {
                    return !runner.has_spilled(request.from);
                };
                let more = request.from + 1 < runner.next;
                cx.send_log(&replica, LogAnswer { request, entries: vec![entry], more });
                true
            }
        });
        if is_whole == Some(false) {
            self.restart(cx, world, of);
        }
        self.serve_next(cx);
    }
}
