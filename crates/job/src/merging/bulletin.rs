//! What a tile tells a neighbour of the patches along their seam.
//!
//! A *piece* is a connected part of a patch within one tile. Each tile describes its own pieces, and passes on what it has
//! heard of the rest of their patches. Within a pass that knowledge only grows, so all of a patch's tiles end with the same.

use seamline_model::Label;
use serde::{Deserialize, Serialize};

use super::fragments::RULED_OUT;

/// The place of a piece's first pixel in the whole grid.
pub(super) type PieceId = u64;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Border {
    /// The lengths of the runs along the seam.
    pub runs: Vec<u32>,
    /// Whether the tile was solved in this job. In an update, one that is dormant begins with the parent's map.
    pub is_solved: bool,
    /// The labels that the tile began with.
    pub labels: Vec<Label>,
    /// Those of the tile's pass and of the one before, which its neighbour may still be in.
    pub bulletins: Vec<Bulletin>,
    /// Only while tiles are [restoring](super::restoring): the labels along the seam before that, and so far.
    pub first_rim: Vec<Label>,
    pub restored_rim: Vec<Label>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Bulletin {
    pub pass: u32,
    pub pieces: Vec<Piece>,
    /// The place among those of each run's piece.
    pub of_run: Vec<u32>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Piece {
    pub id: PieceId,
    pub label: Label,
    pub patch: Patch,
}

/// What is known of the patch that a piece belongs to.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Patch {
    /// It keeps its label for good.
    Settled,
    /// These pieces, in the order of their ids. Together they are too small.
    Open(Vec<Part>),
}

/// A piece, as the other tiles of its patch see it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Part {
    pub id: PieceId,
    pub size: u64,
    /// The pieces beyond a seam that continue it.
    pub links: Vec<PieceId>,
    /// The other labels that it touches.
    pub beside: Vec<Label>,
    pub vote: Option<Vote>,
    /// That of its patch in the pass before, if the patch was stuck then.
    pub dead_end: Option<Situation>,
}

/// A small patch's size and its [choices](Patch::choices). While these stay, so does what it may join.
pub(super) type Situation = (u64, Vec<Label>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Vote {
    /// It touches a small patch of a lower rank.
    Wait,
    /// What it would cost to take each of the patch's [choices](Patch::choices).
    Costs(Vec<i128>),
}

/// What becomes of a patch in one pass.
pub(super) enum Verdict {
    Stay,
    /// It has had its turn, and all its choices are forbidden.
    Stuck,
    /// It takes the choice with this number.
    Join(usize),
}

impl Border {
    /// A bulletin in which all is settled holds for every later pass too.
    pub fn bulletin(&self, pass: u32) -> Option<&Bulletin> {
        self.bulletins.iter().rfind(|it| it.pass == pass || (it.pass < pass && it.is_final()))
    }

    /// The label that each pixel along the seam has had before any pass.
    pub fn first_labels(&self) -> Vec<Label> {
        let Bulletin { pieces, of_run, .. } = self.bulletin(0).expect("all tiles begin in the same round");
        let runs = self.runs.iter().zip(of_run);
        runs.flat_map(|(&length, &piece)| std::iter::repeat_n(pieces[piece as usize].label, length as usize)).collect()
    }

    pub fn has_left(&self, pass: u32) -> bool {
        self.bulletins.last().is_some_and(|bulletin| bulletin.pass > pass)
    }

    pub fn is_final(&self) -> bool {
        self.bulletins.last().is_some_and(Bulletin::is_final)
    }

    /// Puts a bulletin in the place of any earlier one of its pass.
    pub fn post(&mut self, bulletin: Bulletin) {
        if !self.is_final() {
            self.bulletins.retain(|earlier| earlier.pass + 1 == bulletin.pass);
            self.bulletins.push(bulletin);
        }
    }
}

impl Bulletin {
    fn is_final(&self) -> bool {
        self.pieces.iter().all(|piece| piece.patch == Patch::Settled)
    }
}

impl Patch {
    /// Adds what another of its tiles knows.
    pub fn learn(&mut self, other: &Patch) {
        let (Patch::Open(parts), Patch::Open(others)) = (&mut *self, other) else { return *self = Patch::Settled };
        for other in others {
            match parts.binary_search_by_key(&other.id, |part| part.id) {
                Ok(known) if parts[known].vote.is_none() => parts[known].vote.clone_from(&other.vote),
                Ok(_) => {}
                Err(place) => parts.insert(place, other.clone()),
            }
        }
    }

    /// Settles it if it is so large, or has nothing to join.
    pub fn judge(&mut self, min_size: u64) {
        let is_large = matches!(self, Patch::Open(parts) if size_of_all(parts) >= min_size);
        if is_large || self.whole().is_some_and(|parts| parts.iter().all(|part| part.beside.is_empty())) {
            *self = Patch::Settled;
        }
    }

    /// All its pieces, once it is known to be small.
    fn whole(&self) -> Option<&[Part]> {
        let Patch::Open(parts) = self else { return None };
        let is_known = |id| parts.binary_search_by_key(id, |part: &Part| part.id).is_ok();
        (!parts.is_empty() && parts.iter().flat_map(|part| &part.links).all(is_known)).then_some(parts)
    }

    /// Its place in the order of small patches: by size, and then by a hash, so that equal ones do not queue up in rows.
    pub fn rank(&self) -> Option<(u64, u64)> {
        self.whole().map(|parts| (size_of_all(parts), parts[0].id.wrapping_mul(0x9e37_79b9_7f4a_7c15)))
    }

    /// The labels beside a small patch, in ascending order.
    pub fn choices(&self) -> Vec<Label> {
        sorted(self.whole().into_iter().flatten().flat_map(|part| part.beside.iter().copied()).collect())
    }

    pub fn situation(&self) -> Option<Situation> {
        self.whole().map(|parts| (size_of_all(parts), self.choices()))
    }

    /// Its first piece, if it is known to have been stuck before in the same situation. It then takes no turn.
    pub fn stuck_at(&self) -> Option<PieceId> {
        let Patch::Open(parts) = self else { return None };
        parts.first().filter(|part| part.dead_end.is_some() && part.dead_end == self.situation()).map(|part| part.id)
    }

    /// Whether it is known to stay as it is, whatever its neighbours do in this pass.
    pub fn is_at_rest(&self) -> bool {
        *self == Patch::Settled || self.stuck_at().is_some()
    }

    /// `None` until enough is known.
    pub fn verdict(&self, are_kept_apart: impl Fn(Label, Label) -> bool) -> Option<Verdict> {
        if self.stuck_at().is_some() {
            return Some(Verdict::Stuck);
        }
        if *self == Patch::Settled || self.whole()?.iter().any(|part| part.vote == Some(Vote::Wait)) {
            return Some(Verdict::Stay);
        }
        let choices = self.choices();
        let mut totals = vec![0; choices.len()];
        for part in self.whole()? {
            let Some(Vote::Costs(costs)) = &part.vote else { return None };
            totals.iter_mut().zip(costs).for_each(|(total, cost)| *total += cost);
        }
        // The labels that it may take are also those that it will touch.
        let is_allowed = |&choice: &usize| {
            totals[choice] < RULED_OUT / 2 && !choices.iter().any(|&other| are_kept_apart(choices[choice], other))
        };
        let cheapest = (0..choices.len()).filter(is_allowed).min_by_key(|&choice| totals[choice]);
        Some(cheapest.map_or(Verdict::Stuck, Verdict::Join))
    }
}

impl Piece {
    /// Its own entry among the parts of its patch.
    pub fn part(&mut self) -> Option<&mut Part> {
        let Patch::Open(parts) = &mut self.patch else { return None };
        parts.iter_mut().find(|part| part.id == self.id)
    }
}

fn size_of_all(parts: &[Part]) -> u64 {
    parts.iter().map(|part| part.size).sum()
}

/// Each value once, in ascending order.
pub(super) fn sorted<T: Ord>(mut values: Vec<T>) -> Vec<T> {
    values.sort_unstable();
    values.dedup();
    values
}
