//! Visits every state that some writers can bring a log into. A writer that is never chosen again is a killed one.

use std::collections::HashSet;

use crate::state::{Area, Displaced, DraftId, Folder, Position, Stamps, State, Version};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Phase {
    Idle,
    /// With the writers that had claimed by then, as bits. The rule knows nothing of those.
    HasRead(Position, u8),
    HasClaimed(Position, u8, DraftId),
    Committed,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Model {
    log: State,
    writers: Vec<Phase>,
    claimed: u8,
    cancelled: u8,
    /// The writer and the draft of each commit.
    commits: Vec<(usize, DraftId)>,
    /// The versions that were found edited.
    edited: Vec<u64>,
}

/// What a writer takes for the number that it has read, given that and its claim.
type Seen = fn(Position, Position) -> Position;

impl Model {
    fn steps_of(&self, writer: usize, seen: Seen) -> Vec<Model> {
        let (bit, mut next) = (1 << writer, self.clone());
        let mut steps = Vec::new();
        next.writers[writer] = match self.writers[writer] {
            // Writers are alike, so they begin in the order of their numbers.
            Phase::Idle if self.writers[..writer].contains(&Phase::Idle) => return steps,
            Phase::Idle => Phase::HasRead(self.log.at, self.claimed),
            Phase::HasRead(read, known) => {
                (next.log, next.claimed) = (self.log.claimed(), self.claimed | bit);
                Phase::HasClaimed(seen(read, next.log.at), known, DraftId { claim: next.log.at, key: 0, start: 0 })
            }
            Phase::HasClaimed(seen, known, draft) => {
                if self.cancelled & bit == 0 && self.log.overtaker(seen).is_none() {
                    steps.push(Model {
                        log: self.log.without(draft.claim),
                        cancelled: self.cancelled | bit,
                        ..self.clone()
                    });
                }
                let folders = vec![Folder { area: Area::Pieces, draft, stamp: String::new(), parts: 0, bytes: 0 }];
                let committed = self.log.committed(seen, Version { draft, folders, ..Version::default() });
                let has_seen_all = self.commits.iter().all(|(earlier, _)| known >> earlier & 1 == 1);
                let is_entitled = has_seen_all && self.cancelled & bit == 0 && !self.log.is_pending;
                assert!(is_entitled || committed.is_none(), "a writer has replaced what it had not seen");
                assert!(!is_entitled || committed.is_some(), "a writer is refused without a reason");
                let Some(committed) = committed else { return steps };
                assert!(!self.log.has_ended(draft), "its parts may have been deleted");
                next.log = committed;
                next.commits.push((writer, draft));
                Phase::Committed
            }
            Phase::Committed => return steps,
        };
        steps.push(next);
        steps
    }

    fn installs(&self) -> impl Iterator<Item = Model> {
        [false, true].into_iter().filter(|_| self.log.is_pending).map(|is_edited| {
            let displaced = if is_edited { Displaced::Unknown } else { Displaced::Intact(Stamps::default()) };
            let mut next = Model { log: self.log.installed(Some(Stamps::default()), displaced, true), ..self.clone() };
            next.edited.extend(is_edited.then(|| self.log.version() - 1));
            next
        })
    }

    fn check_what_is_kept(&self) {
        let last = self.commits.len() as u64;
        let has_expired = |number| self.log.expired.iter().any(|(id, _)| id.version == number);
        for &number in self.edited.iter().chain(&[last.saturating_sub(1), last]) {
            assert!(!has_expired(number), "a version has expired too soon");
            assert!(
                number == 0 || self.log.needs(self.commits[number as usize - 1].1),
                "a kept version loses its pieces"
            );
        }
        for number in (1..last.saturating_sub(1)).filter(|it| !self.edited.contains(it) && !self.log.is_pending) {
            assert!(has_expired(number) && !self.log.needs(self.commits[number as usize - 1].1), "a version stays");
        }
    }
}

/// Gives the number of states.
fn explore(writers: usize, seen: Seen) -> usize {
    let writers = vec![Phase::Idle; writers];
    let mut waiting =
        vec![Model { log: State::empty(1), writers, claimed: 0, cancelled: 0, commits: vec![], edited: vec![] }];
    let mut visited = HashSet::new();
    while let Some(model) = waiting.pop() {
        model.check_what_is_kept();
        let steps = (0..model.writers.len()).flat_map(|writer| model.steps_of(writer, seen)).chain(model.installs());
        waiting.extend(steps.filter(|next| visited.insert(next.clone())));
    }
    visited.len()
}

#[test]
fn a_commit_is_allowed_just_when_its_writer_has_seen_every_version_before_it() {
    let states = explore(4, |read, _| read);
    println!("{states} states");
    assert!(states > 10_000);
}

#[test]
#[should_panic = "a writer has replaced what it had not seen"]
fn to_order_writers_by_their_claims_alone_would_lose_a_map() {
    explore(2, |_, claim| claim);
}
