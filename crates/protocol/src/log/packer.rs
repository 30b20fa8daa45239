//! Writing entries to the store, many to an object, as a disk takes many for one sync.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use seamline_model::Round;

use super::replica::key;
use crate::job::entry::Entry;
use crate::job::objects::{Indexed, Pack, Span};
use crate::job::plan::{RunId, Shard, ShardId};
use crate::runtime::context::Context;
use crate::runtime::driver::StoreOp;
use crate::runtime::storage::frame;
use crate::runtime::store::StoreOutcome;
use crate::runtime::world::World;

/// A pack takes no further entry once it has so many bytes.
const PACK_BYTES: usize = 32 << 20;
/// The most packs of one run that a node writes at a time.
const WRITES_MAX: usize = 4;
/// A node that has other work lets entries gather for this long for each node that writes. So all together write about
/// 500 packs a second, a tenth of what a bucket takes.
const PAUSE_PER_WRITER: Duration = Duration::from_millis(2);
/// A write costs as much as a core does for a second. So a job's entries gather until the node has finished their round,
/// or its threads have worked for this long together. That much is lost with the node.
const WORK_PER_PACK: Duration = Duration::from_secs(32);
/// A smaller node counts as having so many threads. A starved runner keeps its round open, and must not hold the others' entries for long.
const THREADS_MIN: u32 = 4;
/// A young job loses no more than one part in so many of its age, or a heartbeat.
const AGE_PART: u32 = 6;

#[derive(Default)]
struct Queue {
    /// Entries, by their shards and rounds, and their lengths.
    waiting: VecDeque<(Shard, Round, usize)>,
    waiting_bytes: usize,
    /// None of those is of an earlier round.
    oldest_round: Round,
    /// What each write that is out holds.
    writing: BTreeMap<u64, Vec<Indexed>>,
    last_write: Option<Duration>,
    /// After a failure nothing is written before this time.
    resume_at: Duration,
}

#[derive(Default)]
pub struct Packer {
    queues: BTreeMap<RunId, Queue>,
}

/// The pieces of a pack, and its lines in the index. Each entry is in a frame, which has its name and a checksum.
pub fn lay_out<'a>(pack: Pack, entries: impl IntoIterator<Item = (ShardId, &'a Entry)>) -> (Vec<Bytes>, Vec<Indexed>) {
    let (mut pieces, mut lines, mut offset) = (Vec::new(), Vec::new(), 0);
    for (of, Entry { head, bytes }) in entries {
        let prefix = frame::prefix(0, &key(of, head), bytes);
        let length = (prefix.len() + bytes.len()) as u64;
        lines.push(Indexed { shard: of.shard, head: head.clone(), span: Some(Span { pack, offset, length }) });
        pieces.extend([prefix, bytes.clone()]);
        offset += length;
    }
    (pieces, lines)
}

/// The entry in the bytes of a line's span, unless they are damaged.
pub fn unpack(run: RunId, line: &Indexed, bytes: &Bytes) -> Option<Entry> {
    let frame = frame::at(0, bytes, 0).filter(|frame| frame.key == key(run.shard(line.shard), &line.head))?;
    Entry::try_from(frame.value).ok().filter(|entry| entry.head == line.head)
}

impl Queue {
    fn push(&mut self, shard: Shard, round: Round, bytes: usize) {
        self.oldest_round = if self.waiting.is_empty() { round } else { self.oldest_round.min(round) };
        self.waiting.push_back((shard, round, bytes));
        self.waiting_bytes += bytes;
    }

    fn due(&self, cx: &Context, world: &World, run: RunId) -> Option<Duration> {
        let plan = world.plan(run.job).filter(|plan| cx.store.keeps(plan))?;
        if self.waiting.is_empty() || self.writing.len() >= WRITES_MAX {
            return None;
        }
        let writers = plan.shards.min(world.view.members.len() as u32);
        let pause = (PAUSE_PER_WRITER * writers).min(cx.config.heartbeat);
        let pause = if cx.is_busy { pause } else { pause / 4 };
        let is_round_open = cx.logs.open_rounds.get(&run).is_some_and(|&open| open <= self.oldest_round);
        let pause = if is_round_open {
            let age = world.ledger(run.job)?.header.as_ref().map(|header| cx.wall.saturating_sub(header.submitted))?;
            (WORK_PER_PACK / cx.config.profile.threads.max(THREADS_MIN))
                .min((age / AGE_PART).max(cx.config.heartbeat))
                .max(pause)
        } else {
            pause
        };
        let is_full = self.waiting_bytes >= PACK_BYTES || cx.logs.bytes > cx.logs.bytes_max / 2;
        Some(self.last_write.filter(|_| !is_full).map_or(Duration::ZERO, |last| last + pause).max(self.resume_at))
    }
}

impl Packer {
    pub fn add(&mut self, of: ShardId, round: Round, bytes: usize) {
        self.queues.entry(of.run).or_default().push(of.shard, round, bytes);
    }

    pub fn due(&self, cx: &Context, world: &World) -> Option<Duration> {
        self.queues.iter().filter_map(|(&run, queue)| queue.due(cx, world, run)).min()
    }

    /// Starts the writes that are due. `find` gives an entry, unless it is no longer wanted.
    pub fn flush<'a>(&mut self, cx: &mut Context, world: &World, find: impl Fn(ShardId, Round) -> Option<&'a Entry>) {
        self.queues.retain(|&run, _| world.view.run(run).is_some());
        for (&run, queue) in &mut self.queues {
            while queue.due(cx, world, run).is_some_and(|due| due <= cx.now) {
                let (mut entries, mut bytes) = (BTreeMap::new(), 0);
                while bytes < PACK_BYTES
                    && let Some((shard, round, length)) = queue.waiting.pop_front()
                {
                    queue.waiting_bytes -= length;
                    bytes += length;
                    entries.extend(find(run.shard(shard), round).map(|entry| ((run.shard(shard), round), entry)));
                }
                let Some(last_round) = entries.keys().map(|&(_, round)| round).max() else { continue };
                let pack = Pack::Entries { last_round, nonce: cx.new_nonce() };
                let (pieces, lines) = lay_out(pack, entries.into_iter().map(|((of, _), entry)| (of, entry)));
                queue.writing.insert(cx.store.ask(StoreOp::Put(pack.path(run), pieces)), lines);
                queue.last_write = Some(cx.now);
            }
        }
    }

    /// Takes the outcome of an operation on the store, and gives the lines of the pack that it has written.
    pub fn store_done(&mut self, cx: &Context, op: u64, outcome: &StoreOutcome) -> Option<(RunId, Vec<Indexed>)> {
        let (&run, queue) = self.queues.iter_mut().find(|(_, queue)| queue.writing.contains_key(&op))?;
        let lines = queue.writing.remove(&op)?;
        if outcome.is_ok() {
            return Some((run, lines));
        }
        queue.resume_at = cx.now + cx.config.heartbeat;
        for Indexed { shard, head, span } in lines {
            queue.push(shard, head.round, span.map_or(0, |span| span.length as usize));
        }
        None
    }
}
