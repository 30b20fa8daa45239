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
    /// The writers that may yet ask to place chunks, and those that have been allowed to.
    would_place: u8,
    placers: u8,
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
                let is_open = self.cancelled & bit == 0 && self.log.overtaker(seen).is_none();
                if is_open && self.would_place & bit != 0 {
                    let (would_place, placers) = (self.would_place & !bit, self.placers | bit);
                    let allowed = self.log.with_placer(draft.claim.number, &self.claims());
                    steps.extend(allowed.map(|log| Model { log, would_place, placers, ..self.clone() }));
                }
                let has_lost_its_chunks = self.placers & bit != 0 && !self.log.is_placer(draft);
                assert!(!(is_open && has_lost_its_chunks), "a commit has removed the chunks of a writer that goes on");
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

    fn claims(&self) -> Vec<u64> {
        let number = |phase: &Phase| if let Phase::HasClaimed(.., it) = phase { Some(it.claim.number) } else { None };
        self.writers.iter().filter_map(number).collect()
    }

    fn installs(&self) -> impl Iterator<Item = Model> {
        [false, true].into_iter().filter(|_| self.log.is_pending).map(|is_edited| {
            let displaced = if is_edited { Displaced::Unknown } else { Displaced::Intact(Stamps::default()) };
            let log = self.log.installed(Some(Stamps::default()), displaced).completed(|_, _| true);
            let mut next = Model { log, ..self.clone() };
            next.edited.extend(is_edited.then(|| self.log.version() - 1));
            next
        })
    }

    fn check_what_is_kept(&self) {
        let last = self.commits.len() as u64;
        let has_expired = |number| self.log.expiries.iter().any(|(id, _)| id.version == number);
        for &number in self.edited.iter().chain(&[last.saturating_sub(1), last]) {
            assert!(!has_expired(number), "a version has expired too soon");
            assert!(
                number == 0 || self.log.needs(Area::Pieces, self.commits[number as usize - 1].1),
                "a kept version loses its pieces"
            );
        }
        for number in (1..last.saturating_sub(1)).filter(|it| !self.edited.contains(it) && !self.log.is_pending) {
            assert!(
                has_expired(number) && !self.log.needs(Area::Pieces, self.commits[number as usize - 1].1),
                "a version stays"
            );
        }
    }
}

/// Gives the number of states.
fn explore(writers: usize, would_place: u8, seen: Seen) -> usize {
    let writers = vec![Phase::Idle; writers];
    let mut waiting = vec![Model {
        log: State::empty(1),
        writers,
        claimed: 0,
        cancelled: 0,
        commits: vec![],
        edited: vec![],
        would_place,
        placers: 0,
    }];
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
    let states = explore(4, 0, |read, _| read);
    println!("{states} states");
    assert!(states > 10_000);
}

#[test]
#[should_panic = "a writer has replaced what it had not seen"]
fn to_order_writers_by_their_claims_alone_would_lose_a_map() {
    explore(2, 0, |_, claim| claim);
}

#[test]
fn no_commit_comes_between_the_placing_of_a_writers_chunks_and_its_own() {
    let [with_placing, without] = [0b111, 0].map(|would_place| explore(3, would_place, |read, _| read));
    println!("{with_placing} states");
    assert!(with_placing > 2 * without);
}
