//! What one node has on disk of one shard's log.

use std::collections::BTreeMap;

use seamline_model::Round;

use crate::job::entry::{Head, Kind};
use crate::job::plan::{Plan, ShardId};
use crate::job::view::Standing;
use crate::runtime::storage::{Form, Key};
use crate::transport::message::CopyReport;

#[derive(Default)]
pub struct LogCopy {
    /// Heads and lengths. Only the first can be a folded entry.
    entries: BTreeMap<Round, (Head, u64)>,
    /// The first round that is missing.
    pub next: Round,
    /// The first round whose mark the leader may not have from us, if it has any.
    pub reported: Option<Round>,
}

pub fn key(of: ShardId, head: &Head) -> Key {
    match head.kind {
        Kind::Plain | Kind::Snapshot => Key::Entry { of, round: head.round, form: Form::Single },
        Kind::Base => Key::Entry { of, round: head.round, form: Form::Base },
        Kind::Results => Key::Result(of),
    }
}

impl LogCopy {
    /// Adds an entry, and gives the keys that it makes unwanted.
    pub fn insert(&mut self, of: ShardId, head: Head, bytes: u64) -> Vec<Key> {
        let base = self.base().map(|base| (base.round, base.kind == Kind::Results));
        if base.is_some_and(|base| (head.round, head.kind == Kind::Results) <= base) {
            return vec![key(of, &head)];
        }
        let mut unwanted = Vec::new();
        if head.kind.is_folded() {
            let later = self.entries.split_off(&(head.round + 1));
            unwanted.extend(std::mem::replace(&mut self.entries, later).values().map(|(head, _)| key(of, head)));
            self.next = self.next.max(head.round + 1);
        }
        self.entries.insert(head.round, (head, bytes));
        while self.entries.contains_key(&self.next) && !self.is_forked() {
            self.next += 1;
        }
        unwanted
    }

    /// Whether the next entry is here, but follows other records than these. Only a changed input can do that.
    fn is_forked(&self) -> bool {
        let last = self.next.checked_sub(1).and_then(|last| self.entries.get(&last));
        last.zip(self.entries.get(&self.next)).is_some_and(|((last, _), (next, _))| next.parent != last.mark.digest)
    }

    fn base(&self) -> Option<&Head> {
        self.entries.values().next().map(|(head, _)| head).filter(|head| head.kind.is_folded())
    }

    /// The rounds before this one are in a folded entry.
    pub fn folded(&self) -> Round {
        self.base().map_or(0, |base| base.round + 1)
    }

    /// The unbroken log from a round on, beginning with the base if that round is in it.
    pub fn log(&self, from: Round) -> impl Iterator<Item = &(Head, u64)> {
        self.entries.range(from.min(self.next)..self.next).map(|(_, entry)| entry)
    }

    /// The keys of the entries that are needed to know a round.
    pub fn keys_through(&self, of: ShardId, round: Round) -> Vec<Key> {
        let needed = self.log(0).take_while(|(head, _)| head.round <= round || head.kind.is_folded());
        needed.map(|(head, _)| key(of, head)).collect()
    }

    /// Drops a damaged entry, and says whether it was part of the copy.
    pub fn lose(&mut self, of: ShardId, lost: Key) -> bool {
        let Some((&round, (head, _))) = self.entries.iter().find(|(_, (head, _))| key(of, head) == lost) else {
            return false;
        };
        self.next = if head.kind.is_folded() { 0 } else { self.next.min(round) };
        self.reported = None;
        self.entries.remove(&round);
        true
    }

    /// Drops the entries after a round that the copy has, and gives their keys.
    pub fn cut_after(&mut self, of: ShardId, round: Round) -> Vec<Key> {
        self.next = round + 1;
        self.entries.split_off(&self.next).values().map(|(head, _)| key(of, head)).collect()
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
            return self.base().is_none_or(|base| base.kind != Kind::Results).then_some((last, Kind::Results));
        }
        let (mut bytes, mut point) = (0, None);
        for (rounds, (head, length)) in (1..).zip(self.log(self.folded())) {
            bytes += length;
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
        let (from, mut last) = match self.reported.filter(|&reported| reported > first) {
            Some(reported) => (reported, self.entries.get(&(reported - 1)).map(|(head, _)| &head.mark)),
            None => (first, None),
        };
        let changes = self.log(from).filter(|(head, _)| last.replace(&head.mark) != Some(&head.mark));
        let marks = changes.map(|(head, _)| (head.round, head.mark.clone())).collect();
        CopyReport { of, folded: self.folded(), next: self.next, from, marks, forked: self.is_forked() }
    }
}
