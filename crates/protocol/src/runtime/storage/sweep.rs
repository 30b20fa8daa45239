//! Going through whole segments: to learn what they hold, to find damage, and to empty those that are mostly unwanted.

use std::collections::VecDeque;

use bytes::Bytes;

use super::{Key, Location, PROBE_FILE, Segment, Step, Storage, file_name, frame};
use crate::runtime::context::Context;
use crate::runtime::driver::DiskOp;

impl Storage {
    /// Cleans up, looks for damage at a slow pace, and tries a failed disk again.
    pub fn tick(&mut self, cx: &mut Context) {
        self.sweeping &= !std::mem::take(&mut self.sweep_failed);
        // A burst must not keep its memory for good.
        self.events.shrink_to(64);
        self.queue.shrink_to(64);
        self.waiting_reads.shrink_to(64);
        if !self.is_ready() {
            return;
        }
        let resting = cx.since(self.last_write) > cx.config.failure_timeout && self.batch.is_none();
        self.index_peak = self.index_peak.max(self.index.len());
        if resting && self.index.len() < self.index_peak / 4 * 3 {
            // Its nodes are half empty, and lie scattered among those that were freed.
            self.index = std::mem::take(&mut self.index).into_iter().collect();
            self.index_peak = self.index.len();
        }
        self.open = self.open.filter(|&open| !(resting && self.is_sparse(cx, open)));
        let busy = [self.open, self.batch.as_ref().map(|batch| batch.segment)];
        self.segments.retain(|&number, segment| {
            let is_wanted = segment.wanted_bytes > 0 || busy.contains(&Some(number));
            if !is_wanted {
                cx.disk(DiskOp::Delete(file_name(number)));
            }
            is_wanted
        });
        if let Some((_, bytes)) = self.failure {
            if resting && !self.steps.values().any(|step| matches!(step, Step::Probe)) {
                let zeros = Bytes::from(vec![0; bytes.min(cx.config.segment_bytes) as usize]);
                self.steps.insert(cx.disk(DiskOp::Append(PROBE_FILE.into(), vec![zeros])), Step::Probe);
                cx.disk(DiskOp::Delete(PROBE_FILE.into()));
                self.last_write = cx.now;
            }
        } else if !self.sweeping && !self.is_congested(cx) {
            self.sweep_next(cx, &busy);
        }
    }

    fn sweep_next(&mut self, cx: &mut Context, busy: &[Option<u64>]) {
        let closed = self.segments.iter().filter(|(number, _)| !busy.contains(&Some(**number)));
        let emptiest = closed.min_by_key(|(_, segment)| segment.wanted_bytes * 1024 / segment.bytes.max(1));
        if let Some((&segment, _)) = emptiest.filter(|(segment, _)| self.is_sparse(cx, **segment)) {
            self.sweep(cx, segment);
        } else if cx.since(self.last_scrub.0) > 2 * cx.config.failure_timeout && self.batch.is_none() {
            let next = self.segments.range(self.last_scrub.1 + 1..).chain(&self.segments).next();
            if let Some((&segment, _)) = next {
                self.last_scrub = (cx.now, segment);
                self.sweep(cx, segment);
            }
        }
    }

    pub(super) fn sweep(&mut self, cx: &mut Context, segment: u64) {
        let op = DiskOp::Read { file: file_name(segment), offset: 0, length: self.segments[&segment].bytes };
        self.steps.insert(cx.disk(op), Step::Sweep(segment));
        self.sweeping = true;
    }

    pub(super) fn swept(&mut self, cx: &mut Context, segment: u64, data: &Bytes) {
        self.sweeping = false;
        let location = |frame: &frame::Frame| Location { segment, offset: frame.offset, length: frame.length };
        let frames = frame::all(data);
        if self.unread.as_mut().and_then(VecDeque::pop_front).is_some() {
            return frames.iter().for_each(|frame| self.found(frame.key, frame.value.clone(), location(frame)));
        }
        let wanted: Vec<_> =
            frames.iter().filter(|frame| self.index.get(&frame.key) == Some(&location(frame))).collect();
        let Some(&Segment { wanted_bytes, .. }) = self.segments.get(&segment) else { return };
        if wanted.iter().map(|frame| frame.length).sum::<u64>() < wanted_bytes {
            let is_missing = |key: &Key| !wanted.iter().any(|frame| frame.key == *key);
            let here = self.index.iter().filter(|(key, location)| location.segment == segment && is_missing(key));
            for (key, location) in here.map(|(key, location)| (*key, *location)).collect::<Vec<_>>() {
                self.damaged(cx, key, location);
            }
        }
        if self.is_sparse(cx, segment) {
            wanted.into_iter().for_each(|frame| self.put(frame.key, frame.value.clone()));
        }
    }

    fn is_sparse(&self, cx: &Context, segment: u64) -> bool {
        let Segment { bytes, wanted_bytes, .. } = self.segments[&segment];
        bytes - wanted_bytes.min(bytes) > if self.is_tight(cx) { bytes / 8 } else { bytes / 2 }
    }
}
