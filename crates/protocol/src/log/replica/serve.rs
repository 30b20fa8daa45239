//! Reading a copy back: for a node that lacks the log, a neighbour's borders or a client's outputs, or to fold it.

use std::collections::BTreeMap;

use bytes::Bytes;
use seamline_model::{Round, TileId};

use super::{LogCopy, Replica, key};
use crate::api::{Address, Update};
use crate::job::entry::{self, Entry, Head, Kind};
use crate::job::plan::{RunId, ShardId};
use crate::job::result::{ShardResult, ShardSet, shards_with_reports};
use crate::runtime::context::Context;
use crate::runtime::storage::{Key, Storage};
use crate::runtime::world::World;
use crate::transport::message::{
    Absent, LogAnswer, LogRequest, Message, OutputsRequest, ReportsRequest, Role, SeamRound,
};

const READS_MAX: usize = 4096;
/// So few copies are read at a time for the leader, so that clients' reads do not wait behind them.
const CHECKS_MAX: usize = 4;
const BORDER_ROUNDS_MAX: Round = 16;

/// Why part of a log is being read.
#[derive(PartialEq, Eq)]
pub enum Purpose {
    /// And whether there is more than is being read.
    Log(Address, LogRequest, bool),
    /// And the last round to give.
    Borders(Address, SeamRound, Round),
    Outputs(Address, OutputsRequest),
    /// The same, from a result.
    OutputsOfResult(Address, OutputsRequest),
    Reports(Address, ReportsRequest),
    Result(Address, ShardId),
    Check(Address, ShardId),
    Fold {
        of: ShardId,
        round: Round,
        best: Round,
        kind: Kind,
    },
}

impl Replica {
    /// A runner is answered even with nothing, so that it knows to try the next replica.
    pub fn want_log(&mut self, cx: &mut Context, storage: &mut Storage, to: Address, request: LogRequest) {
        let log = self.copies.get(&request.of).into_iter().flat_map(|copy| copy.log(request.from));
        let (entries, more) = LogAnswer::portion(log, |(_, length)| *length);
        let keys: Vec<Key> = entries.iter().map(|(head, _)| key(request.of, head)).collect();
        if request.asker == Role::Runner || !keys.is_empty() {
            self.read(cx, storage, keys, Purpose::Log(to, request, more));
        }
    }

    /// Gives a neighbour that is being made again the borders of one saved round after another.
    pub fn want_borders(&mut self, cx: &mut Context, storage: &mut Storage, to: Address, seam: SeamRound) {
        let has_round = |copy: &&LogCopy| (copy.folded()..copy.next).contains(&seam.round);
        let Some(copy) = self.copies.get(&seam.of).filter(has_round) else { return };
        let last = seam.round.saturating_add(BORDER_ROUNDS_MAX).min(copy.next) - 1;
        self.read(cx, storage, copy.keys_through(seam.of, last), Purpose::Borders(to, seam, last));
    }

    /// A log may have been made again, so it is not served before the leader has checked its marks. A result always is.
    pub fn want_outputs(
        &mut self,
        cx: &mut Context,
        world: &World,
        storage: &mut Storage,
        to: Address,
        request: OutputsRequest,
    ) {
        let OutputsRequest { id, of, round, .. } = request;
        if self.results.holds(of) {
            return self.read(cx, storage, vec![Key::Result(of)], Purpose::OutputsOfResult(to, request));
        }
        let needed = world.view.frontier(of.run).max(round.saturating_add(1));
        let is_checked = |copy: &&LogCopy| world.is_verified(of.run) && copy.is_checked(needed);
        match self.copies.get(&of).filter(is_checked) {
            Some(copy) => self.read(cx, storage, copy.keys_through(of, round), Purpose::Outputs(to, request)),
            None => cx.send(&to, Message::Outputs(id, of.shard, Err(Absent::NotYet))),
        }
    }

    pub fn want_reports(&mut self, cx: &mut Context, storage: &mut Storage, to: Address, request: ReportsRequest) {
        self.read(cx, storage, vec![Key::Result(request.of)], Purpose::Reports(to, request));
    }

    pub fn want_result(&mut self, cx: &mut Context, storage: &mut Storage, to: Address, of: ShardId) {
        self.read(cx, storage, vec![Key::Result(of)], Purpose::Result(to, of));
    }

    /// Takes the leader's order to read some logs or results, in place of any earlier one for that run.
    pub fn check_copies(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        leader: Address,
        run: RunId,
        shards: ShardSet,
    ) {
        self.unchecked.insert(run, (leader, shards));
        self.check_next(cx, storage);
    }

    pub(super) fn check_next(&mut self, cx: &mut Context, storage: &mut Storage) {
        while let Some(mut first) = self.unchecked.first_entry()
            && self.reads.values().filter(|purpose| matches!(purpose, Purpose::Check(..))).count() < CHECKS_MAX
        {
            let run = *first.key();
            let (leader, shards) = first.get_mut();
            let Some(shard) = shards.iter().next() else {
                first.remove();
                continue;
            };
            shards.remove(shard);
            let of = run.shard(shard);
            let purpose = Purpose::Check(leader.clone(), of);
            match self.copies.get(&of).filter(|_| !self.results.holds(of)) {
                // The leader may take it for longer than it is.
                Some(log) if log.reported.is_none() => {}
                Some(log) => self.read(cx, storage, log.keys_through(of, Round::MAX), purpose),
                None => self.read(cx, storage, vec![Key::Result(of)], purpose),
            }
        }
    }

    pub(super) fn read(&mut self, cx: &mut Context, storage: &mut Storage, keys: Vec<Key>, purpose: Purpose) {
        if self.reads.len() < READS_MAX && !self.reads.values().any(|other| *other == purpose) {
            let id = cx.new_id();
            self.reads.insert(id, purpose);
            storage.read(id, keys);
        }
    }

    pub fn was_read(
        &mut self,
        cx: &mut Context,
        world: &World,
        storage: &mut Storage,
        id: u64,
        values: Option<Vec<Bytes>>,
    ) {
        let log: Option<Vec<Entry>> =
            values.and_then(|values| values.into_iter().map(|value| Entry::try_from(value).ok()).collect());
        let (Some(purpose), Some(log)) = (self.reads.remove(&id), log) else { return };
        match purpose {
            Purpose::Log(to, request, more) => cx.send_log(&to, LogAnswer { request, entries: log, more }),
            Purpose::Borders(to, seam, last) => send_borders(cx, world, &to, seam, last, &log),
            Purpose::Outputs(to, request) => {
                send_outputs(cx, &to, &request, entry::outputs(&log, request.round).as_ref())
            }
            Purpose::OutputsOfResult(to, request) => {
                let Some(result) = self.open_result(cx, storage, request.of, &log[0]) else { return };
                send_outputs(cx, &to, &request, (result.best_round == request.round).then_some(&result.outputs));
            }
            Purpose::Reports(to, request) => {
                let Some(result) = self.open_result(cx, storage, request.of, &log[0]) else { return };
                send_reports(cx, &to, request, &result);
            }
            Purpose::Result(to, of) => {
                if self.open_result(cx, storage, of, &log[0]).is_some() {
                    cx.send(&to, Message::Result(of, log[0].clone()));
                }
            }
            Purpose::Check(leader, of) => {
                let result = log.first().filter(|entry| entry.head.kind == Kind::Results);
                if result.is_none_or(|result| self.open_result(cx, storage, of, result).is_some()) {
                    cx.send(&leader, Message::SoundCopy(of));
                }
                self.check_next(cx, storage);
            }
            Purpose::Fold { of, round, best, kind } => {
                let folded = match kind {
                    Kind::Results => entry::outputs(&log, best).and_then(|outputs| {
                        Some(
                            make_result(world, of, best, outputs)?.seal(of, Head { round, ..log.last()?.head.clone() }),
                        )
                    }),
                    _ => entry::fold(&log, best),
                };
                if let Some(folded) = folded.filter(|_| self.copies.contains_key(&of)) {
                    if folded.bytes.len() as u64 > storage.room_to_work(cx) {
                        // The logs that were folded before it have yet to be cleaned up.
                        self.grown.insert(of);
                        return;
                    }
                    storage.put(key(of, &folded.head), folded.bytes);
                }
                self.fold_next(cx, world, storage);
            }
        }
    }

    /// A result that fails its checksum is dropped, so that the leader has it copied from another node.
    fn open_result(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        of: ShardId,
        entry: &Entry,
    ) -> Option<ShardResult> {
        let result = ShardResult::open(of, entry);
        if result.is_none() {
            cx.log(format!("job {}: the result of shard {} is damaged", of.run.job, of.shard));
            self.lost(storage, of, Key::Result(of));
        }
        result
    }
}

/// `all` has every tile's output as of the round asked for, unless that round has been folded away.
pub fn send_outputs(cx: &mut Context, to: &Address, request: &OutputsRequest, all: Option<&BTreeMap<TileId, Bytes>>) {
    let outputs = all.and_then(|all| request.tiles.iter().map(|tile| all.get(tile).cloned()).collect());
    cx.send(to, Message::Outputs(request.id, request.of.shard, outputs.ok_or(Absent::Folded)));
}

pub fn send_reports(
    cx: &mut Context,
    to: &Address,
    ReportsRequest { id, of, after }: ReportsRequest,
    result: &ShardResult,
) {
    let reports = result.reports.iter().skip(after as usize + 1).take(Update::REPORTS_MAX as usize);
    cx.send(to, Message::Outputs(id, of.shard, Ok(reports.cloned().map(Bytes::from).collect())));
}

/// Tells a neighbour what an unbroken log says that it was sent, in a few rounds up to the `last`.
pub fn send_borders(cx: &mut Context, world: &World, to: &Address, seam: SeamRound, last: Round, log: &[Entry]) {
    let Some((plan, mut sent)) = world.plan(seam.of.run.job).zip(entry::sent_borders(log)) else { return };
    for round in (seam.round..=last).take(BORDER_ROUNDS_MAX as usize) {
        let mut borders = sent.remove(&round).unwrap_or_default();
        borders.retain(|border| plan.shard_of(border.to) == seam.to);
        cx.send(to, Message::Borders(SeamRound { round, ..seam }, borders));
    }
}

/// `None` if the shard is to have the job's reports, and this node lacks some.
pub fn make_result(
    world: &World,
    of: ShardId,
    best_round: Round,
    outputs: BTreeMap<TileId, Bytes>,
) -> Option<ShardResult> {
    let has_reports = shards_with_reports(world.plan(of.run.job)?.shards).any(|shard| shard == of.shard);
    let reports = if has_reports { world.all_reports(of.run)? } else { Vec::new() };
    Some(ShardResult { best_round, outputs, reports })
}
