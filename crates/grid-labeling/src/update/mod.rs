//! Labels a grid again after an edit, starting from the map and the [proof](crate::proof) of its *parent*.
//!
//! The bound holds for any multipliers, so a tile whose input has not changed keeps its terms for as long as it is
//! *dormant*. Its neighbours see it through the split of their seam, as an end that is *held*. The job's sums are the
//! parent's, less the old terms of the tiles that have woken, plus their new ones.
//!
//! ```text
//! round 0    a suspect tile reads its input, and wakes if the hash of that is not its parent's
//! round 1    those tiles make a first visit, as in any labeling
//! later      they go on as in any labeling. One that is left in debt by a held seam calls the tile beyond it,
//!            which restores its record from the parent's proof and joins in
//! ```
//!
//! | Module | Purpose |
//! |---|---|
//! | `parent` | What a tile is given of the parent, and how far calls may go |
//! | `waking` | A tile's record when it wakes, and what each of its visits adds to that |
//! | `policy` | When the job ends, and what it says has changed |

mod parent;
mod policy;
mod waking;

use std::collections::BTreeSet;
use std::sync::Arc;

use seamline_model::algorithm::{Algorithm, RecordOf, Step, Turn};
use seamline_model::codec::Packed;
use seamline_model::{Effort, InputError, Needs, Record, Round, TileId, Tiling};
use serde::{Deserialize, Serialize};

pub use self::parent::{Cause, Inheritance, Origin, Parent, Reach, hull, within_reach};
pub use self::policy::{LISTED_MAX, add_to_digest};
use self::policy::{UpdatePolicy, UpdateSums};
use self::waking::Awake;
use crate::labeling::{self, Labeling};
use crate::tree::Tree;
use crate::wake::Balance;

/// All that a tile tells one neighbour.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Border {
    labeling: labeling::Border,
    is_awake: bool,
    /// It asks the neighbour to wake, with so much reach left.
    call: Option<Reach>,
    /// A change reaches the neighbour, with so much reach left. That is then free to take other labels.
    change: Option<Reach>,
}

/// What a tile keeps in its record for itself.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Note {
    labeling: labeling::Note,
    phase: Phase,
}

#[derive(Clone, Serialize, Deserialize)]
enum Phase {
    Dormant(Dormant),
    Awake(Box<Awake>),
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Dormant {
    /// The gap inside it, relative to its bound.
    gap: f32,
    /// Whether it wakes without a call.
    is_in_debt: bool,
}

impl Default for Phase {
    fn default() -> Phase {
        Phase::Dormant(Dormant::default())
    }
}

/// The update of a map, as a program over all tiles of its grid. Only its [members] need to be run.
pub struct Updating {
    labeling: Labeling,
    parent: Arc<dyn Parent>,
    policy: UpdatePolicy,
    /// A tile wakes only if all tiles within so many pixels of it are heirs.
    margin: u64,
    keeps_far_labels: bool,
}

/// The tiles that take part in an update in which these may wake: they, their neighbours, and the hosts above them.
pub fn members(tiling: Tiling, may_wake: impl Iterator<Item = TileId>) -> BTreeSet<TileId> {
    let tree = Tree::new(tiling);
    let mut members = BTreeSet::from([TileId(0)]);
    for tile in may_wake {
        members.extend(tiling.neighbours(tile).map(|(_, other)| other));
        let nodes = std::iter::successors(tree.hosted(tile).next(), |&node| tree.parent(node));
        for host in nodes.map(|node| tree.host(node)) {
            // A host's letters to itself travel in its first border.
            members.extend(tiling.neighbours(host).take(1).map(|(_, other)| other).chain([host]));
        }
    }
    members
}

impl Updating {
    /// The labeling is that of the new model, with the parent's config. The outermost heirs, in a `margin` of so many
    /// pixels, are only there for what follows the solver.
    pub fn new(mut labeling: Labeling, origin: Origin, parent: Arc<dyn Parent>, margin: u64) -> Updating {
        labeling.solver.hasten();
        Updating {
            policy: UpdatePolicy::new(labeling.policy(), origin),
            labeling,
            parent,
            margin,
            keeps_far_labels: false,
        }
    }

    /// For a parent that has converged, but whose proof misses the tolerance, since its job's best bound was of another
    /// round. Its debtors then only pass messages, and keep their labels unless a change reaches them.
    pub fn keeping_far_labels(self, keeps_far_labels: bool) -> Updating {
        Updating { keeps_far_labels, ..self }
    }

    /// The reach with which a dormant tile is asked to wake, if it is.
    fn call(&self, dormant: Dormant, inbox: &[Border]) -> Option<Reach> {
        inbox.iter().filter_map(|border| border.call).chain(dormant.is_in_debt.then_some(Reach::FULL)).max()
    }

    /// A round as the labeling sees it.
    fn inner_turn<'a>(&self, turn: &Turn<'a, Self>) -> Turn<'a, Labeling> {
        let (&Turn { tile, packed_state, .. }, round) = (turn, turn.round - turn.directive.start);
        let (record, inbox) = self.inner(tile, &turn.record, &turn.inbox);
        let (mut directive, partial_sums) = (turn.directive.labeling.clone(), turn.partial_sums.labeling);
        if let Phase::Awake(awake) = &turn.record.note.phase {
            directive.halvings.resize(directive.halvings.len().max(awake.halvings()), 0);
        }
        Turn { tile, round, directive, record, packed_state, inbox, partial_sums }
    }

    /// The labeling's record, and its inbox with the held end in the place of each dormant neighbour.
    fn inner(
        &self,
        tile: TileId,
        record: &RecordOf<Self>,
        inbox: &[Border],
    ) -> (RecordOf<Labeling>, Vec<labeling::Border>) {
        let inner = |borders: &[Border]| Vec::from_iter(borders.iter().map(|border| border.labeling.clone()));
        let (mut borders, mut others) = (inner(&record.borders), inner(inbox));
        if let Phase::Awake(awake) = &record.note.phase {
            for (i, (side, _)) in self.labeling.tiling().neighbours(tile).enumerate() {
                if !inbox[i].is_awake {
                    others[i].seam.pixels = awake.held_end(side);
                } else if !awake.has_visited {
                    // Both tiles have changed, so their seam starts from a guess.
                    borders[i].seam.pixels.clear();
                    others[i].seam.pixels.clear();
                }
            }
        }
        (Record { borders, note: record.note.labeling.clone(), output: record.output.clone() }, others)
    }
}

impl Algorithm for Updating {
    type Border = Border;
    type Note = Note;
    type State = Packed;
    type Policy = UpdatePolicy;

    fn policy(&self) -> &UpdatePolicy {
        &self.policy
    }

    fn tiles(&self) -> u32 {
        self.labeling.tiles()
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.labeling.neighbours(tile)
    }

    fn needs(&self) -> Needs {
        const CALLS_BYTES: u64 = 4096;
        let needs = self.labeling.needs();
        // A note has the held ends and their splits, and an output the splits again. A split is at most twice as long.
        let held_bytes = 5 * self.labeling.solver.ends_bytes_max() + CALLS_BYTES;
        Needs {
            workspace_bytes: needs.workspace_bytes + 2 * held_bytes,
            border_bytes: needs.border_bytes + CALLS_BYTES,
            output_bytes: needs.output_bytes + held_bytes,
            ..needs
        }
    }

    fn advance(&self, mut turn: Turn<'_, Self>) -> Result<Option<Step<Self>>, InputError> {
        let (tile, round) = (turn.tile, turn.round - turn.directive.start);
        if round == 0 {
            let record = if turn.round == 0 {
                self.examine(tile)?
            } else {
                self.restart(tile, turn.record.note.phase, turn.directive.restarts_all)?
            };
            return Ok(Some(Step::<Self> { record, ..Default::default() }));
        }
        let mut must_return = false;
        if let Phase::Dormant(dormant) = turn.record.note.phase
            && let Some(reach) = self.call(dormant, &turn.inbox)
        {
            let (row, column) = self.labeling.tiling().position(tile);
            must_return = round == 1 || !(row + column + u64::from(round)).is_multiple_of(2);
            if !must_return {
                self.wake(tile, &mut turn.record, reach)?;
                turn.partial_sums.labeling.surroundings.shared = Balance { gap: 1, energy: 0 };
            }
        }
        let mut held = [false; 4];
        for ((side, _), border) in self.labeling.tiling().neighbours(tile).zip(&turn.inbox) {
            held[side as usize] = !border.is_awake;
        }
        let role = match &mut turn.record.note.phase {
            Phase::Awake(awake) => {
                labeling::Role::Beside(held, awake.untouched_terms(&turn.inbox).filter(|_| self.keeps_far_labels))
            }
            Phase::Dormant(_) => labeling::Role::Host,
        };
        let Some(step) = self.labeling.step_as(role, self.inner_turn(&turn), None)? else {
            // A tile that slept might not be asked again.
            return Ok(must_return.then(|| Step::<Self> { record: turn.record, ..Default::default() }));
        };
        let (mut record, Record { borders, note, output }) = (turn.record, step.record);
        record.borders.iter_mut().zip(borders).for_each(|(border, inner)| border.labeling = inner);
        record.note.labeling = note;
        if output != std::mem::replace(&mut record.output, output.clone()) {
            self.conclude_visit(tile, &mut record, held, &turn.directive.labeling)?;
        }
        Ok(Some(Step::<Self> { record, state: step.state, ..Default::default() }))
    }

    fn effort(&self, turn: Turn<'_, Self>) -> Effort {
        let reading = Effort::Awake { micros: (self.labeling.tiling().rect(turn.tile).area() / 4) as u32, reads: true };
        let effort = match turn.record.note.phase {
            _ if turn.round == 0 && self.parent.is_read_first(turn.tile) => reading,
            _ if turn.round == turn.directive.start => Effort::Awake { micros: 1, reads: false },
            Phase::Dormant(dormant) if self.call(dormant, &turn.inbox).is_some() => reading,
            Phase::Dormant(_) => self.labeling.effort_as(labeling::Role::Host, self.inner_turn(&turn)),
            Phase::Awake(_) => self.labeling.effort(self.inner_turn(&turn)),
        };
        // The update's own part of the record may still change.
        if effort == Effort::Waiting { Effort::Awake { micros: 1, reads: false } } else { effort }
    }

    fn expect(&self, tile: TileId, round: Round) {
        if round > 0 || self.parent.is_read_first(tile) {
            self.labeling.expect(tile, round);
        }
    }

    fn partial_sums(&self, tile: TileId, record: RecordOf<Self>, inbox: Vec<Border>) -> UpdateSums {
        match &record.note.phase {
            Phase::Dormant(dormant) => UpdateSums::of_dormant(tile, *dormant, self.call(*dormant, &inbox).is_some()),
            Phase::Awake(awake) if awake.has_visited => self.sums_of_awake(tile, awake, &record, &inbox),
            Phase::Awake(_) => UpdateSums::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use seamline_model::Shape;

    use super::*;

    #[test]
    fn a_far_host_keeps_the_border_that_carries_its_own_letters() {
        let tiling = Tiling::new(Shape { height: 8, width: 800, labels: 2 }, 8).unwrap();
        assert!(members(tiling, [TileId(70)].into_iter()).contains(&TileId(1)));
    }
}
