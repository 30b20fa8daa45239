//! How a node's disk is shared among jobs. Admission only estimates it, so any job may run out, and does so alone.
//!
//! A job that is beyond its estimate gets only what other jobs are not expected to take. The segments from before a
//! recovery count until the importer has deleted them, which keeps their room for the copies that are in them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::{Key, Step, Storage, epoch_of};
use crate::api::JobId;
use crate::job::plan::{SMALL_JOB_PART, ShardId};
use crate::job::room::{Purpose, Room};
use crate::runtime::context::Context;
use crate::runtime::driver::DiskOp;
use crate::transport::message::Overflow;

/// A share of shards that was lowered for want of disk is restored after so many failure timeouts at the latest. The tiles
/// may have shrunk since.
const LOWERED_SHARE_TIMEOUTS: u32 = 150;

/// The segments of other epochs, as they were last listed.
#[derive(Default)]
pub(super) struct Former {
    pub bytes: u64,
    /// The node may have written some since the disk was last listed.
    pub is_unknown: bool,
    measured: Duration,
    pause: Duration,
}

/// What a job has found no room for. It counts until there is, or the job has ended.
pub(super) struct Shortage {
    /// Entries, and their lengths.
    entries: BTreeMap<Key, u64>,
    /// The spills that it would need. A job that pauses gives them up, and would only fill that room again.
    spill_bytes: u64,
    last_refusal: Duration,
    report: Overflow,
}

impl Shortage {
    fn bytes(&self, cx: &Context) -> u64 {
        self.entries.values().sum::<u64>() + self.spill_bytes.saturating_sub(cx.spilled_bytes)
    }
}

impl Storage {
    /// Notes the disk that a job is expected to take on this node: none, once it has ended.
    pub fn expect(&mut self, job: JobId, bytes: u64) {
        if bytes == 0 {
            self.estimates.remove(&job);
        } else {
            self.estimates.insert(job, bytes);
        }
    }

    /// No longer waits for room for the entries of some of a job's shards, since others keep those now.
    pub fn forget_refused(&mut self, job: JobId, is_meant: impl Fn(ShardId) -> bool) {
        if let Some(Shortage { entries, .. }) = self.shortages.get_mut(&job).filter(|_| self.held_back.is_empty()) {
            entries.retain(|key, _| !matches!(*key, Key::Entry { of, .. } if is_meant(of)));
        }
    }

    /// The jobs that have run out of disk here.
    pub fn overflows(&self) -> impl ExactSizeIterator<Item = &Overflow> {
        self.shortages.values().map(|shortage| &shortage.report)
    }

    pub fn room(&self, cx: &Context) -> Room {
        cx.room(self.bytes())
    }

    pub fn room_to_work(&self, cx: &Context) -> u64 {
        self.room(cx).left_for(Purpose::Upkeep)
    }

    /// What is imported takes the place of the former segments.
    pub fn room_to_import(&self, cx: &Context) -> u64 {
        let room = self.room(cx);
        Room { used: room.used - self.former.bytes, ..room }.left_for(Purpose::Import)
    }

    /// Whether so little of the node's disk is left that it should go only to what is needed now.
    pub fn is_tight(&self, cx: &Context) -> bool {
        self.room(cx).used - cx.spilled_bytes > Purpose::WorkAhead.limit(cx.config.profile.disk)
    }

    /// A segment is emptied once more than one part in so many of it is unwanted. On a disk that is nearly full, what
    /// spare copies have left behind may be all the room that there is for jobs.
    pub(super) fn waste_part(&self, cx: &Context) -> u64 {
        let is_nearly_full = self.room(cx).left_for(Purpose::MovedLog) == 0;
        match self.is_tight(cx) {
            true if is_nearly_full && (self.estimates.is_empty() || !self.shortages.is_empty()) => 64,
            true => 8,
            false => 2,
        }
    }

    /// Lists the disk, ever less often while nothing changes, for as long as it has former segments.
    pub(super) fn measure_former(&mut self, cx: &mut Context) {
        let is_due =
            (self.former.bytes > 0 || self.former.is_unknown) && cx.since(self.former.measured) >= self.former.pause;
        if is_due && !self.steps.values().any(|step| matches!(step, Step::List)) {
            self.former.measured = cx.now;
            self.former.pause = (2 * self.former.pause).min(4 * cx.config.failure_timeout).max(cx.config.heartbeat);
            self.steps.insert(cx.disk(DiskOp::List), Step::List);
        }
    }

    pub(super) fn count_former(&mut self, files: &[(String, u64)]) {
        let former = files.iter().filter(|(name, _)| epoch_of(name).is_some_and(|epoch| epoch != self.epoch));
        let bytes = former.map(|(_, bytes)| bytes).sum();
        self.former.is_unknown = false;
        if std::mem::replace(&mut self.former.bytes, bytes) != bytes {
            self.former.pause = Duration::ZERO;
        }
    }

    /// The room that there is for a job which wants so many more bytes.
    fn room_for_entries(&self, cx: &Context, job: JobId, wanted: u64) -> u64 {
        let taken = |job: JobId| self.job_bytes.get(&job).copied().unwrap_or(0);
        let estimate = self.estimates.get(&job).copied().unwrap_or(0);
        let total = taken(job) + wanted;
        let (disk, room) = (cx.config.profile.disk, self.room(cx));
        if estimate <= disk / SMALL_JOB_PART && total <= disk / 32 {
            return room.left_for(Purpose::SmallJob);
        }
        if total <= estimate || estimate == 0 {
            return room.left_for(Purpose::Copy);
        }
        let others = self.estimates.iter().filter(|(other, _)| **other != job && !self.shortages.contains_key(other));
        let unused = others.map(|(&other, estimate)| estimate.saturating_sub(taken(other)));
        unused.fold(room.left_for(Purpose::Copy), u64::saturating_sub)
    }

    /// Puts an entry or a result of a job, if there is room.
    pub fn put_entry(&mut self, cx: &Context, job: JobId, key: Key, value: Bytes) {
        let length = value.len() as u64;
        if length <= self.room_for_entries(cx, job, length) {
            if let Some(shortage) = self.shortages.get_mut(&job) {
                shortage.entries.remove(&key);
            }
            return self.put(key, value);
        }
        if cx.config.is_alone() {
            self.held_back.insert(key, value);
        }
        self.note_shortage(cx, job, Some((key, length)), 0);
    }

    /// Puts a further copy of an archived job's result, if that leaves room for small jobs.
    pub fn put_result(&mut self, cx: &Context, of: ShardId, value: Bytes) {
        let (key, length) = (Key::Result(of), value.len() as u64);
        if length <= self.room(cx).left_for(Purpose::Copy) {
            self.put_entry(cx, of.run.job, key, value);
        } else {
            self.note_shortage(cx, of.run.job, Some((key, length)), 0);
        }
    }

    /// A job's tiles of so many bytes fit neither in memory nor in the [room to work](Storage::room_to_work), while the node
    /// runs so many of its shards. It then asks for half of those. A process alone has nobody to give the rest to.
    pub fn refuse_spill(&mut self, cx: &Context, job: JobId, bytes: u64, shards: u64) {
        let earlier = self.shortages.get(&job).and_then(|shortage| shortage.report.shards_max);
        self.note_shortage(cx, job, None, bytes);
        if let Some(shortage) = self.shortages.get_mut(&job).filter(|it| it.entries.is_empty() && !cx.config.is_alone())
        {
            shortage.report.shards_max = Some(earlier.unwrap_or(u64::MAX).min(shards / 2));
        }
    }

    fn note_shortage(&mut self, cx: &Context, job: JobId, entry: Option<(Key, u64)>, unspilled_bytes: u64) {
        let (mut entries, earlier_spills) =
            self.shortages.remove(&job).map(|old| (old.entries, old.spill_bytes)).unwrap_or_default();
        entries.extend(entry);
        let wanted = entries.values().sum::<u64>() + unspilled_bytes;
        let reason = format!(
            "the job needs at least {} more bytes of disk than the {} that --disk allows it; forget ended jobs, \
             add machines, or raise --disk",
            wanted.saturating_sub(self.room_for_entries(cx, job, wanted)),
            cx.config.profile.disk
        );
        let spill_bytes = earlier_spills.max(cx.spilled_bytes + unspilled_bytes);
        let report = Overflow { job, reason, has_spills: spill_bytes > 0, shards_max: None };
        self.shortages.insert(job, Shortage { entries, spill_bytes, last_refusal: cx.now, report });
    }

    /// Takes a job's entries again once there is room for all that it lacked, unless it has ended since.
    pub fn review_overflows(&mut self, cx: &Context, has_ended: impl Fn(JobId) -> bool) {
        let due = self.shortages.iter().filter(|(_, it)| cx.since(it.last_refusal) > cx.config.failure_timeout);
        let has_lapsed = |shortage: &Shortage| {
            let age = cx.since(shortage.last_refusal);
            shortage.report.shards_max.is_some() && age > LOWERED_SHARE_TIMEOUTS * cx.config.failure_timeout
        };
        let due: Vec<_> = due.map(|(&job, shortage)| (job, shortage.bytes(cx), has_lapsed(shortage))).collect();
        for (job, wanted, has_lapsed) in due {
            if !has_ended(job) && !has_lapsed && wanted > self.room_for_entries(cx, job, wanted) {
                continue;
            }
            for key in self.shortages.remove(&job).into_iter().flat_map(|shortage| shortage.entries.into_keys()) {
                if let Some(value) = self.held_back.remove(&key).filter(|_| !has_ended(job)) {
                    self.put(key, value);
                }
            }
        }
    }

    /// Keeps count of each job's entries and results, as one of so many bytes comes or goes.
    pub(super) fn count_entry(&mut self, key: &Key, change: i64) {
        let (Key::Entry { of, .. } | Key::Result(of)) = key else { return };
        if matches!(key, Key::Result(_)) {
            self.result_bytes = self.result_bytes.saturating_add_signed(change);
        }
        let bytes = self.job_bytes.entry(of.run.job).or_default();
        *bytes = bytes.saturating_add_signed(change);
        if *bytes == 0 {
            self.job_bytes.remove(&of.run.job);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::{Config, Mode, Profile};

    /// K16.
    #[test]
    fn no_copy_is_taken_at_seven_eighths_of_the_disk_and_the_last_ones_are_those_of_small_jobs() {
        let (name, machine, address, engine) = Default::default();
        let profile = Profile {
            name,
            machine,
            address,
            engine,
            threads: 1,
            memory: 1 << 30,
            disk: 3200,
            role: Default::default(),
        };
        let mut cx = Context::new(Config::new(profile, Mode::Cluster { replicas: 3 }, 1));
        let (small, large) = (JobId(1), JobId(2));
        let mut storage = Storage::default();
        storage.expect(small, 10);
        storage.expect(large, 3000);
        for (used, room) in [(2700, [100, 0]), (2800, [0, 0])] {
            cx.blob_bytes = used;
            assert_eq!([small, large].map(|job| storage.room_for_entries(&cx, job, 1)), room);
        }
    }
}
