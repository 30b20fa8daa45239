//! What one node has on disk of one shard's log, or what the index has of it in the store.

use seamline_model::Round;

use crate::job::entry::{Head, Kind};
use crate::job::objects::Span;
use crate::job::plan::{Plan, ShardId};
use crate::job::view::Standing;
use crate::runtime::storage::{Form, Key};
use crate::transport::message::CopyReport;

/// How far a copy has been compacted. It goes back only when its first entry is [lost](LogCopy::lose).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyState {
    /// Each of its entries is as the runner made it.
    Unfolded,
    /// So many rounds are in one entry.
    Folded(Round),
    /// The job has ended with so many rounds, and only its result is left.
    Result(Round),
}

impl CopyState {
    /// That of a copy which begins with this entry.
    pub fn of(first: &Head) -> CopyState {
        match first.kind {
            Kind::Quiet | Kind::Plain | Kind::Snapshot => CopyState::Unfolded,
            Kind::Base => CopyState::Folded(first.round.saturating_add(1)),
            Kind::Results => CopyState::Result(first.round.saturating_add(1)),
        }
    }

    fn may_become(self, next: CopyState) -> bool {
        match (self, next) {
            (CopyState::Result(_), _) | (_, CopyState::Unfolded) => false,
            (CopyState::Unfolded, _) => true,
            (CopyState::Folded(rounds), CopyState::Folded(more)) => more > rounds,
            (CopyState::Folded(rounds), CopyState::Result(end)) => end >= rounds,
        }
    }
}

/// What a copy knows of an entry beside its head.
pub trait Length {
    fn length(&self) -> u64;
}

impl Length for u64 {
    fn length(&self) -> u64 {
        *self
    }
}

impl Length for Option<Span> {
    fn length(&self) -> u64 {
        self.map_or(0, |span| span.length)
    }
}

#[derive(Clone, Default)]
pub struct LogCopy<L = u64> {
    /// Heads, and lengths or places, in the order of their rounds. Only the first can be a folded entry.
    entries: Vec<(Head, L)>,
    /// The first round that is missing. `folded() <= next`.
    pub next: Round,
    /// The first round whose mark the leader may not have from us, if it has any.
    pub reported: Option<Round>,
    /// The number of the last report that has told of it.
    pub last_report: u64,
}

pub fn key(of: ShardId, head: &Head) -> Key {
    match head.kind {
        Kind::Quiet | Kind::Plain | Kind::Snapshot => Key::Entry { of, round: head.round, form: Form::Single },
        Kind::Base => Key::Entry { of, round: head.round, form: Form::Base },
        Kind::Results => Key::Result(of),
    }
}

impl<L: Length> LogCopy<L> {
    /// The place of the first entry of a round or a later one.
    fn place_of(&self, round: Round) -> usize {
        self.entries.partition_point(|(head, _)| head.round < round)
    }

    fn head_of(&self, round: Round) -> Option<&Head> {
        self.entries.get(self.place_of(round)).map(|(head, _)| head).filter(|head| head.round == round)
    }

    /// About the memory that it takes, with the allocator's own for each mark.
    pub fn memory_bytes(&self) -> u64 {
        let mark = self.entries.last().map_or(0, |(head, _)| head.mark.partial_sums.len() + 64);
        (self.entries.capacity() * size_of::<(Head, L)>() + self.entries.len() * mark) as u64
    }

    fn has_room_for(&self, head: &Head) -> bool {
        match (self.state(), CopyState::of(head)) {
            (CopyState::Unfolded | CopyState::Folded(_), CopyState::Unfolded) => head.round >= self.folded(),
            (state, next) => state.may_become(next),
        }
    }

    /// Whether an entry would add anything.
    pub fn lacks(&self, head: &Head) -> bool {
        let is_new = head.round >= self.next && self.head_of(head.round) != Some(head);
        self.has_room_for(head) && (head.kind.is_folded() || is_new)
    }

    /// All its entries, also those beyond a hole.
    pub fn entries(&self) -> impl ExactSizeIterator<Item = &(Head, L)> {
        self.entries.iter()
    }

    /// Adds an entry, and gives the keys that it makes unwanted.
    pub fn insert(&mut self, of: ShardId, head: Head, bytes: L) -> Vec<Key> {
        if !self.has_room_for(&head) {
            return vec![key(of, &head)];
        }
        let mut unwanted = Vec::new();
        if head.kind.is_folded() {
            // Rounds that were run ahead of a job's end count for nothing.
            let is_last = head.kind == Kind::Results;
            let replaced = self.entries.extract_if(.., |(other, _)| other.round <= head.round || is_last);
            unwanted.extend(replaced.map(|(head, _)| key(of, &head)));
            self.entries.shrink_to(self.entries.len() + 1);
            self.next = if is_last { head.round + 1 } else { self.next.max(head.round + 1) };
        } else if head.round < self.next {
            return if self.head_of(head.round).is_some() { Vec::new() } else { vec![key(of, &head)] };
        }
        let (place, is_known) = (self.place_of(head.round), self.head_of(head.round).is_some());
        if is_known {
            self.entries[place] = (head, bytes);
        } else {
            // The leader has one for each shard, and would otherwise keep up to twice what it needs.
            if self.entries.len() == self.entries.capacity() {
                self.entries.reserve_exact(self.entries.len() / 8 + 2);
            }
            self.entries.insert(place, (head, bytes));
        }
        while let Some(round) = self.successor().filter(|_| !self.is_forked()).map(|head| head.round) {
            if let Some(quiet) = self.last_before(self.next).filter(|last| last.kind == Kind::Quiet).cloned() {
                unwanted.push(key(of, &quiet));
                self.entries.remove(self.place_of(quiet.round));
            }
            self.next = round + 1;
        }
        assert!(self.folded() <= self.next, "a copy of {of:?} is folded beyond its end");
        unwanted
    }

    fn last_before(&self, round: Round) -> Option<&Head> {
        self.entries[..self.place_of(round)].last().map(|(head, _)| head)
    }

    /// The entry for the first round that is missing, if it is here.
    fn successor(&self) -> Option<&Head> {
        self.entries.get(self.place_of(self.next)).map(|(head, _)| head).filter(|head| head.covers(self.next))
    }

    /// Whether the next entry is here, but follows other records than these. Only a changed input can do that.
    fn is_forked(&self) -> bool {
        let Some((last, next)) = self.last_before(self.next).zip(self.successor()) else { return false };
        next.parent != last.mark.digest
    }

    pub fn state(&self) -> CopyState {
        self.entries.first().map_or(CopyState::Unfolded, |(first, _)| CopyState::of(first))
    }

    /// The rounds before this one are in a folded entry.
    pub fn folded(&self) -> Round {
        match self.state() {
            CopyState::Unfolded => 0,
            CopyState::Folded(rounds) | CopyState::Result(rounds) => rounds,
        }
    }

    /// The unbroken log from a round on, beginning with the base if that round is in it.
    pub fn log(&self, from: Round) -> impl Iterator<Item = &(Head, L)> {
        self.entries[self.place_of(from.min(self.next))..self.place_of(self.next)].iter()
    }

    /// The keys of the entries that are needed to know a round.
    pub fn keys_through(&self, of: ShardId, round: Round) -> Vec<Key> {
        let needed = self.log(0).take_while(|(head, _)| head.round <= round || head.kind.is_folded());
        needed.filter(|(head, _)| head.kind != Kind::Quiet).map(|(head, _)| key(of, head)).collect()
    }

    /// Drops a damaged entry, and says whether it was part of the copy.
    pub fn lose(&mut self, of: ShardId, lost: Key) -> bool {
        let Some(place) = self.entries.iter().position(|(head, _)| key(of, head) == lost) else { return false };
        let (head, _) = self.entries.remove(place);
        if head.round < self.next {
            self.next = head.since;
        }
        self.reported = None;
        true
    }

    /// Whether the leader has had the marks of all rounds before `end`, and so has checked them.
    pub fn is_checked(&self, end: Round) -> bool {
        self.reported >= Some(end)
    }

    /// The round at which to fold the log, and into what. A short log is left alone, since a neighbour that loses
    /// every copy can be made again from it.
    pub fn fold_point(&self, plan: &Plan, standing: &Standing, end: Option<Round>) -> Option<(Round, Kind)> {
        if standing.retired {
            // A fetch of an older best round holds `foldable` back, and then the results must wait.
            let end = end.filter(|&end| end == standing.foldable && (self.folded()..=self.next).contains(&end))?;
            let last = end.checked_sub(1)?;
            return self.state().may_become(CopyState::Result(end)).then_some((last, Kind::Results));
        }
        let mut bytes = 0;
        let mut point = None;
        for (rounds, (head, length)) in (1..).zip(self.log(self.folded())) {
            bytes += length.length();
            let is_long = bytes >= plan.log_bytes() || rounds >= 2 * plan.replay_rounds;
            if is_long && head.kind == Kind::Snapshot && head.round < standing.foldable {
                point = Some((head.round, Kind::Base));
            }
        }
        point
    }

    /// What the leader has to know, given the number of saved rounds. Marks begin at the last of those.
    pub fn report(&self, of: ShardId, saved: Round) -> CopyReport {
        let first = saved.max(self.folded()).saturating_sub(1);
        let reported = self.reported.filter(|&reported| reported > first);
        let from = reported.unwrap_or(first);
        let unreported = reported.unwrap_or(first + 1);
        let mut last = self.last_before(unreported.min(self.next)).map(|head| &head.mark);
        let mut marks = Vec::new();
        if reported.is_none() && first < self.next {
            marks.extend(last.map(|mark| (first, mark.clone())));
        }
        for (head, _) in self.log(unreported) {
            if last != Some(&head.mark) {
                marks.push((head.round, head.mark.clone()));
            }
            last = Some(&head.mark);
        }
        let bytes = self.entries.iter().map(|(_, length)| length.length()).sum();
        CopyReport { of, folded: self.folded(), next: self.next, bytes, from, marks, forked: self.is_forked() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::JobId;
    use crate::job::entry::Mark;
    use crate::job::plan::RunId;

    const OF: ShardId = ShardId { run: RunId { job: JobId(1), attempt: 0 }, shard: 0 };

    fn head(kind: Kind, since: Round, round: Round, parent: u64, digest: u64) -> Head {
        Head { since, round, kind, parent, mark: Mark { digest, ..Mark::default() } }
    }

    /// A shard that works in rounds 0 and 9, and of whose sleep in between a replica hears twice.
    fn heads() -> [Head; 4] {
        [
            head(Kind::Plain, 0, 0, 0, 1),
            head(Kind::Quiet, 1, 3, 1, 1),
            head(Kind::Quiet, 1, 7, 1, 1),
            head(Kind::Plain, 1, 9, 1, 2),
        ]
    }

    #[test]
    fn a_sleep_leaves_no_entry_behind_in_whatever_order_they_come() {
        let heads = heads();
        for order in [[0, 1, 2, 3], [3, 2, 1, 0], [0, 3, 1, 2], [2, 0, 1, 3]] {
            let mut copy = LogCopy::<u64>::default();
            let mut unwanted: Vec<Key> = order.iter().flat_map(|&at| copy.insert(OF, heads[at].clone(), 1)).collect();
            unwanted.sort();
            assert_eq!(unwanted, [key(OF, &heads[1]), key(OF, &heads[2])]);
            assert_eq!((copy.next, copy.log(0).count()), (10, 2));
        }
    }

    #[test]
    fn a_round_in_a_gap_has_the_mark_of_the_entry_before_and_is_lost_with_the_entry_after() {
        let mut copy = LogCopy::<u64>::default();
        for head in heads() {
            copy.insert(OF, head, 1);
        }
        let marks: Vec<_> = copy.report(OF, 5).marks.iter().map(|(round, mark)| (*round, mark.digest)).collect();
        assert_eq!(marks, [(4, 1), (9, 2)]);
        assert!(copy.lose(OF, key(OF, &heads()[3])));
        assert_eq!(copy.next, 1);
    }

    #[test]
    fn a_sleep_that_another_run_worked_through_is_a_fork() {
        let mut copy = LogCopy::<u64>::default();
        for head in [head(Kind::Plain, 0, 0, 0, 1), head(Kind::Plain, 1, 2, 1, 5), head(Kind::Quiet, 1, 7, 1, 1)] {
            copy.insert(OF, head, 1);
        }
        assert!(copy.next == 3 && copy.report(OF, 0).forked);
    }
}
