//! What the replicas have shown the leader of one run: how far each copy reaches, and each shard's marks.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use seamline_model::{Program, Round};

use crate::job::entry::Mark;
use crate::job::plan::Shard;
use crate::job::view::Place;
use crate::transport::message::CopyReport;

/// Partial sums are added by blocks of so many shards, so that those asleep cost next to nothing.
const BLOCK: usize = 64;

/// Stands for the object store where a node's place would. A copy there is durable by itself.
pub const STORE: Place = Place::MAX;

#[derive(Clone, Copy)]
pub struct KnownCopy {
    pub place: Place,
    pub folded: Round,
    pub next: Round,
    pub bytes: u64,
    /// Its replica has told us the marks from this round on.
    from: Round,
}

impl KnownCopy {
    /// Whether the copy has a round on disk, and its replica has told this leader that round's mark.
    pub fn vouches_for(&self, round: Round) -> bool {
        (self.from..self.next).contains(&round)
    }
}

#[derive(Default)]
struct Known {
    copies: Vec<KnownCopy>,
    /// In the order of their rounds. Each holds until the next, and there are seldom more than a few.
    marks: Vec<(Round, Mark)>,
}

impl Known {
    fn mark(&self, round: Round) -> Option<(Round, &Mark)> {
        self.marks.iter().rfind(|(since, _)| *since <= round).map(|(since, mark)| (*since, mark))
    }

    /// Adds a round's mark unless it has one, and says whether that one is the same.
    fn add_mark(&mut self, round: Round, mark: &Mark) -> bool {
        match self.marks.binary_search_by_key(&round, |(since, _)| *since) {
            Ok(at) => self.marks[at].1 == *mark,
            Err(at) => {
                self.marks.insert(at, (round, mark.clone()));
                true
            }
        }
    }
}

#[derive(Default)]
pub struct Copies {
    shards: Vec<Known>,
    /// The shards of which each node has spoken.
    shown: BTreeMap<Place, BTreeSet<Shard>>,
    /// The first round for which two replicas have shown different marks.
    dispute: Option<Round>,
    /// The sum of each block's partial sums, in the round that was last `summed`.
    blocks: Vec<Bytes>,
    summed: Option<Round>,
    pub have_holders_changed: bool,
}

impl Copies {
    pub fn of(&self, shard: Shard) -> &[KnownCopy] {
        self.shards.get(shard as usize).map_or(&[], |known| &known.copies)
    }

    /// How far the best copy of a shard reaches.
    pub fn reach(&self, shard: Shard) -> Round {
        self.of(shard).iter().map(|copy| copy.next).max().unwrap_or(0)
    }

    pub fn reach_at(&self, shard: Shard, place: Place) -> Round {
        self.of(shard).iter().find(|copy| copy.place == place).map_or(0, |copy| copy.next)
    }

    pub fn has_any_at(&self, place: Place) -> bool {
        self.shown.get(&place).is_some_and(|shards| shards.iter().any(|&shard| self.reach_at(shard, place) > 0))
    }

    /// The furthest that any copy is folded.
    pub fn most_folded(&self) -> Round {
        self.shards.iter().flat_map(|known| &known.copies).map(|copy| copy.folded).max().unwrap_or(0)
    }

    pub fn is_empty(&self) -> bool {
        self.shards.iter().all(|known| known.copies.is_empty())
    }

    /// Takes a replica's word. The error is a round for which another replica has a different mark.
    pub fn note(&mut self, place: Place, report: CopyReport) -> Result<(), Round> {
        let shard = report.of.shard as usize;
        if shard >= self.shards.len() {
            self.shards.resize_with(shard + 1, Known::default);
        }
        self.shown.entry(place).or_default().insert(report.of.shard);
        let known = &mut self.shards[shard];
        let old = known.copies.extract_if(.., |copy| copy.place == place).next();
        self.have_holders_changed |= old.is_none_or(|old| report.next < old.next);
        if report.next > 0 {
            let from = old.filter(|old| report.from <= old.next).map_or(report.from, |old| old.from.min(report.from));
            known.copies.push(KnownCopy { place, folded: report.folded, next: report.next, bytes: report.bytes, from });
        }
        let mut disputed = report.forked.then_some(report.next.saturating_sub(1));
        for (round, mark) in &report.marks {
            if !known.add_mark(*round, mark) {
                disputed = Some(*round);
                break;
            }
        }
        let Some(round) = disputed else { return Ok(()) };
        self.dispute = Some(self.dispute.map_or(round, |first| first.min(round)));
        Err(round)
    }

    /// Holds a report against the marks of an ended run that has been verified, which it may no longer change. Says
    /// whether it agrees. If it does not, it becomes the report of an empty copy.
    pub fn admit_to_verified(&self, report: &mut CopyReport, end: Round) -> bool {
        let known = self.shards.get(report.of.shard as usize);
        let last = known.and_then(|known| known.mark(end.saturating_sub(1)));
        let marks = std::mem::take(&mut report.marks);
        let differs = last.is_some_and(|(since, last)| marks.iter().any(|(at, mark)| *at >= since && mark != last));
        if differs || report.forked {
            report.next = 0;
            report.forked = false;
            return false;
        }
        true
    }

    pub fn renumber(&mut self, old: Place, new: Place) {
        let Some(shards) = self.shown.remove(&old) else { return };
        for &shard in &shards {
            for copy in self.shards[shard as usize].copies.iter_mut().filter(|copy| copy.place == old) {
                copy.place = new;
            }
        }
        self.shown.insert(new, shards);
    }

    pub fn disagree_by(&self, round: Round) -> bool {
        self.dispute.is_some_and(|first| first <= round)
    }

    pub fn forget(&mut self, place: Place) {
        for shard in self.shown.remove(&place).unwrap_or_default() {
            self.shards[shard as usize].copies.retain(|copy| copy.place != place);
        }
    }

    /// The sums of the digests and of the balances in a round.
    pub fn digest(&self, round: Round) -> (u64, u64) {
        let marks = self.shards.iter().filter_map(|known| known.mark(round));
        marks.fold((0, 0), |sum, (_, mark)| (sum.0.wrapping_add(mark.digest), sum.1.wrapping_add(mark.balance)))
    }

    /// The sum of a round's partial sums. Marks that no round from `oldest` on needs are dropped.
    pub fn partial_sums(&mut self, program: &dyn Program, round: Round, oldest: Round) -> Bytes {
        let follows = self.summed.replace(round).is_some_and(|summed| summed + 1 == round);
        self.blocks.resize(self.shards.len().div_ceil(BLOCK), Bytes::new());
        for (block, sum) in self.shards.chunks_mut(BLOCK).zip(&mut self.blocks) {
            if !follows || block.iter().any(|known| known.marks.iter().any(|(since, _)| *since == round)) {
                let marks = block.iter().filter_map(|known| known.mark(round));
                *sum = marks.fold(Bytes::new(), |sum, (_, mark)| program.merge(&sum, &mark.partial_sums));
                for known in block {
                    let since = known.mark(oldest).map_or(0, |(since, _)| since);
                    known.marks.retain(|(at, _)| *at >= since);
                }
            }
        }
        self.blocks.iter().fold(Bytes::new(), |total, sum| program.merge(&total, sum))
    }
}
