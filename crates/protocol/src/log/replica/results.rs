//! The [results](crate::job::result) that a node keeps, and getting those that the leader wants it to have.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::api::{Address, JobId};
use crate::job::entry::Entry;
use crate::job::plan::{RunId, Shard, ShardId, queue_bytes};
use crate::job::result::{ShardResult, ShardSet};
use crate::runtime::context::Context;
use crate::runtime::storage::{Key, Storage};
use crate::transport::message::Message;

/// The most results that a node asks for at a time.
const ASKED_MAX: u64 = 16;

#[derive(Default)]
pub struct Results {
    /// Those on disk.
    held: BTreeMap<RunId, ShardSet>,
    /// How many have come of each of those runs, and their bytes.
    lengths: BTreeMap<RunId, (u64, u64)>,
    /// The runs of which the leader has to be told.
    pub changed: BTreeSet<RunId>,
    /// Those still to be asked for, by the node that has them. The leader repeats its order until they are here.
    wanted: BTreeMap<(RunId, Address), ShardSet>,
    /// Those that have been asked for, and when.
    asked: BTreeMap<ShardId, Duration>,
    /// The length of the last one that came, as a guess at the next.
    last_bytes: Option<u64>,
}

impl Results {
    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn holds(&self, of: ShardId) -> bool {
        self.held.get(&of.run).is_some_and(|shards| shards.contains(of.shard))
    }

    pub fn holds_in_any_run(&self, job: JobId, shard: Shard) -> bool {
        self.held.range(RunId::all_of(job)).any(|(_, shards)| shards.contains(shard))
    }

    pub fn has_any_of(&self, job: JobId) -> bool {
        self.held.range(RunId::all_of(job)).next().is_some()
    }

    pub fn of_run(&self, run: RunId) -> ShardSet {
        self.held.get(&run).cloned().unwrap_or_default()
    }

    /// A new leader knows of none of them.
    pub fn report_all(&mut self) {
        self.changed = self.held.keys().copied().collect();
    }

    pub fn mean_bytes(&self, run: RunId) -> u64 {
        self.lengths.get(&run).map_or(0, |(count, bytes)| bytes / count)
    }

    pub fn note_durable(&mut self, of: ShardId, length: u64) {
        let (count, bytes) = self.lengths.entry(of.run).or_default();
        (*count, *bytes) = (*count + 1, *bytes + length);
        self.held.entry(of.run).or_default().insert(of.shard);
        self.changed.insert(of.run);
    }

    pub fn remove(&mut self, storage: &mut Storage, of: ShardId) {
        storage.remove(&Key::Result(of));
        let Some(shards) = self.held.get_mut(&of.run) else { return };
        shards.remove(of.shard);
        if shards.is_empty() {
            self.held.remove(&of.run);
            self.lengths.remove(&of.run);
        }
        self.changed.insert(of.run);
    }

    /// Removes the results that the leader has found to be surplus. It waits to hear of the run, whatever was here.
    pub fn remove_surplus(&mut self, storage: &mut Storage, run: RunId, shards: &ShardSet) {
        for shard in shards.iter() {
            self.remove(storage, run.shard(shard));
        }
        self.changed.insert(run);
    }

    /// Removes all results of those runs of a job that pass a test.
    pub fn remove_runs(&mut self, storage: &mut Storage, job: JobId, is_unwanted: impl Fn(RunId) -> bool) {
        let unwanted = self.held.extract_if(RunId::all_of(job), |&run, _| is_unwanted(run));
        for (run, shards) in unwanted {
            self.lengths.remove(&run);
            for shard in shards.iter() {
                storage.remove(&Key::Result(run.shard(shard)));
            }
            self.changed.insert(run);
        }
    }

    /// Takes the leader's order to copy some results, in place of any earlier one for that run.
    pub fn want(&mut self, run: RunId, sources: Vec<(Address, ShardSet)>) {
        self.wanted.retain(|(other, _), _| *other != run);
        self.wanted.extend(sources.into_iter().map(|(source, shards)| ((run, source), shards)));
    }

    /// Asks for the next few results that are wanted.
    pub fn ask(&mut self, cx: &mut Context, storage: &Storage) {
        for (of, _) in self.asked.extract_if(.., |_, asked| cx.since(*asked) > cx.config.failure_timeout) {
            // Its source may be down. The leader's next order will name one that is up.
            self.wanted.retain(|(run, _), _| *run != of.run);
        }
        let fitting = self.last_bytes.map_or(1, |bytes| queue_bytes(cx.config.profile.memory) / 2 / bytes.max(1));
        while (self.asked.len() as u64) < fitting.clamp(1, ASKED_MAX)
            && !storage.is_congested(cx)
            && let Some(mut first) = self.wanted.first_entry()
        {
            let Some(shard) = first.get().iter().next() else {
                first.remove();
                continue;
            };
            first.get_mut().remove(shard);
            let (run, source) = first.key();
            let of = run.shard(shard);
            if !storage.is_known(&Key::Result(of)) && !self.asked.contains_key(&of) {
                self.asked.insert(of, cx.now);
                cx.send(source, Message::WantResult(of));
            }
        }
    }

    /// Takes a result that was asked for. On a slow link it may come long after that was given up.
    pub fn take(&mut self, cx: &Context, storage: &mut Storage, of: ShardId, entry: Entry) {
        self.asked.remove(&of);
        self.last_bytes = Some(entry.bytes.len() as u64);
        let has_room = !storage.is_known(&Key::Result(of)) && !storage.is_congested(cx);
        if has_room && ShardResult::open(of, &entry).is_some() {
            storage.put_result(cx, of, entry.bytes);
        }
    }
}
