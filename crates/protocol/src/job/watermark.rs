//! How a node tells that etcd has lost commits, without comparing any content.
//!
//! Every transaction that changes a job or the users raises etcd's *watermark*, and nodes note it beside whatever they
//! mirror. Etcd keeps the last watermark of each term. A node's watermark that lies beyond those halts the cluster.

use serde::{Deserialize, Serialize};

/// So many terms fit in one of etcd's small values.
const TERMS_MAX: usize = 512;

/// The last transaction that has changed the records, and the term of the leader who made it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Watermark {
    pub serial: u64,
    pub term: u64,
}

/// The releases without watermarks had no terms either. A term with these bits counts their progress in the others.
const CONVERTED: u64 = u64::MAX << u32::BITS;

impl Watermark {
    /// That of records from a release without watermarks. Its `events` are never taken back, and between two of them its
    /// `progress` only grows.
    pub fn converted(events: u64, progress: u64) -> Watermark {
        Watermark { serial: events, term: CONVERTED | progress.min(!CONVERTED) }
    }

    /// Whether all that was `seen` lies within the term that this one ends. Release 0.4.0 converted to the term 0.
    fn covers(self, seen: Watermark) -> bool {
        let is_converted = |term| term == 0 || term >= CONVERTED;
        if self.term >= CONVERTED && seen.term >= CONVERTED {
            return seen <= self;
        }
        (self.term == seen.term || (is_converted(self.term) && is_converted(seen.term))) && seen.serial <= self.serial
    }
}

/// Each earlier term that has changed the records, with the serial of its last watermark, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Terms(Vec<(u64, u64)>);

impl Terms {
    pub fn push(&mut self, last: Watermark) {
        self.0.drain(..self.0.len().saturating_sub(TERMS_MAX - 1));
        self.0.push((last.term, last.serial));
    }

    /// Whether an etcd with these terms and the `present` watermark has committed the transaction that was `seen`.
    pub fn include(&self, present: Watermark, seen: Watermark) -> bool {
        let is_too_old_to_tell = self.0.len() == TERMS_MAX && seen.serial < self.0[0].1;
        let mut terms = self.0.iter().copied().chain([(present.term, present.serial)]).rev();
        is_too_old_to_tell || terms.any(|(term, serial)| Watermark { serial, term }.covers(seen))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_transaction_shows_although_etcd_has_counted_past_it() {
        let at = |term, serial| Watermark { serial, term };
        let mut terms = Terms::default();
        terms.push(at(7, 10));
        let included = [at(7, 10), at(8, 50), at(7, 11), at(9, 20), at(8, 51)].map(|it| terms.include(at(8, 50), it));
        assert_eq!(included, [true, true, false, false, false]);
    }

    #[test]
    fn converted_records_are_compared_by_their_progress_if_both_have_counted_it() {
        let (at, uncounted) = (Watermark::converted, |serial| Watermark { serial, term: 0 });
        let seen = [at(4, 900), at(5, 9), at(5, 10), at(6, 0), uncounted(5), uncounted(6)];
        let included_in = |present| seen.map(|it| Terms::default().include(present, it));
        assert_eq!(included_in(at(5, 9)), [true, true, false, false, true, false]);
        assert_eq!(included_in(uncounted(5)), [true, true, true, false, true, false]);
    }
}
