//! A round of one tile, and its part of the round's sums.
//!
//! The runtime makes two calls. `advance` takes the tile's last record and its *inbox*, which holds the latest border
//! from each neighbour, and returns a new record, or `None` if the tile sleeps. Once the neighbours' borders of that
//! same round have come, `partial_sums` evaluates the seams between the new records. It also works out the tile's
//! `Surroundings`, from which the next `advance` chooses its action.
//!
//! | Module | Purpose |
//! |---|---|
//! | `visit` | A round on the pixels. It reads the model, and makes new labels and a new term of the bound |
//! | `lift` | What a visit does with the cells of a flat area |
//! | `proving` | What a map keeps of a record, and what an update makes of that |

mod lift;
mod proving;
mod visit;

use std::sync::Arc;

use bytes::Bytes;
use seamline_model::report::Digest;
use seamline_model::{Grid, InputError, Isa, Label, Needs, Rect, Round, Side, TileId, Tiling};
use serde::{Deserialize, Serialize};

pub(crate) use self::proving::{Prover, Survey};
use self::visit::Visit;
use crate::cells::cell_side;
use crate::certificate::Certificate;
use crate::directive::Directive;
use crate::flats::Scale;
use crate::guesses::Guesses;
use crate::limits::Limits;
use crate::policy::{PartialSums, TileGap};
use crate::schedule::{Schedule, share};
use crate::seam::{Border, End, SeamSums, in_order};
use crate::seam_messages::{Detail, SeamMessages};
use crate::simd::{LANES, Lanes, Word};
use crate::subproblem::along;
use crate::units::{Units, Wavefront};
use crate::wake::{Action, Balance, Situation, Standing, Surroundings};
use crate::{LabelConfig, opening};

/// The part of a tile's record that its visits make. It has a border for each seam.
pub(crate) type Record = seamline_model::Record<Border, Note>;

/// The record of round 0.
pub(crate) fn blank_record(seams: usize) -> Record {
    Record { borders: vec![Border::default(); seams], ..Record::default() }
}

/// All that a round of a tile's pixels may depend on, besides the model.
pub(crate) struct Turn<'a> {
    pub tile: TileId,
    pub round: Round,
    pub directive: Directive,
    pub record: Record,
    /// The messages that its last visit kept.
    pub kept: &'a [u8],
    pub inbox: Vec<Border>,
    pub surroundings: Surroundings,
    pub advice: Option<Bytes>,
    /// In an update, the sides beyond which the tile is dormant, so that its end and its labels are given.
    pub held: [bool; 4],
    /// In an update, the terms of its labels if it must keep those, and only works on the bound.
    pub fixed: Option<crate::proof::Terms>,
}

/// What a round leaves, unless the tile sleeps.
pub(crate) struct Step {
    pub record: Record,
    pub kept: Bytes,
    /// That of its flat areas, for its parent in the tree.
    pub summary: Option<Bytes>,
    pub is_lift: bool,
}

impl Turn<'_> {
    /// The step that changes nothing.
    pub fn wait(&self) -> Step {
        Step { record: self.record.clone(), kept: Bytes::copy_from_slice(self.kept), summary: None, is_lift: false }
    }
}

/// [`TileSolver`] without its type parameter, the integer in which messages are held.
pub(crate) trait Solver: Prover + Send + Sync {
    /// The job's costs are in units of `2^-shift` of the model's.
    fn shift(&self) -> u32;
    fn needs(&self) -> Needs;
    fn scale(&self) -> &Scale;
    fn schedule(&self) -> &Schedule;
    fn action(&self, turn: &Turn<'_>) -> Action;
    /// Announces what a first visit reads of its neighbours. Those that have left their guess are done with their input.
    fn expect_strips(&self, tile: TileId);
    /// A tile that visits its pixels also writes its multipliers into `certificate`.
    fn advance(&self, turn: Turn<'_>, certificate: Option<&mut Certificate>) -> Result<Option<Step>, InputError>;
    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Border]) -> PartialSums;
}

/// The few numbers that a tile keeps in its record for itself: for its partial sums and its next round. Energies are in
/// the job's fixed-point units, and are those of the last visit.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Note {
    standing: Standing,
    input_hash: u64,
    ceiling: i64,
    /// See [`Grid::offset`].
    offset: i128,
    bound: i64,
    /// Inside the tile, without its seams.
    pub(crate) inside: Balance,
    /// What its labels may lose besides, through the rounding of the model. `inside` has only the [owed] part of it.
    remainder: i64,
    owed_remainder: i64,
    /// Sums over all rounds so far.
    border_bytes: u64,
    pixel_sweeps: u64,
    digest: Digest,
    /// See [`FlatBlocks::encode`](crate::flats::FlatBlocks::encode).
    flat_blocks: Bytes,
}

/// The part of a remainder that counts in a tile's debt. No work lessens a remainder, so it may take only some of what
/// the tolerance allows for this energy. If it is larger, the tile sleeps once it has done what it can.
fn owed(remainder: i64, tolerance: f64, energy: i64) -> i64 {
    remainder.min(share(0.75 * tolerance, energy))
}

/// The two borders of one of a tile's seams.
struct Neighbour {
    side: Side,
    own: Border,
    other: Border,
}

pub(crate) struct TileSolver<W> {
    grid: Arc<dyn Grid>,
    tiling: Tiling,
    config: LabelConfig,
    schedule: Schedule,
    units: Units<W>,
    scale: Scale,
    /// The side of a cell, in pixels.
    cell: usize,
    guesses: Guesses,
}

/// All that a tile's round starts from.
struct Task<'a, W> {
    solver: &'a TileSolver<W>,
    turn: &'a Turn<'a>,
    rect: Rect,
    note: &'a Note,
    situation: Situation<'a>,
    neighbours: Vec<Neighbour>,
}

impl<W: Word> Solver for TileSolver<W> {
    fn shift(&self) -> u32 {
        self.units.shift
    }

    fn needs(&self) -> Needs {
        Limits::new(&self.units, self.tiling, self.grid.plane_bytes()).needs()
    }

    fn scale(&self) -> &Scale {
        &self.scale
    }

    fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    fn expect_strips(&self, tile: TileId) {
        let has_data = |tile| self.is_void(self.tiling.rect(tile)) == Ok(false);
        for (side, other) in self.tiling.neighbours(tile).filter(|&(_, other)| has_data(tile) && has_data(other)) {
            let (first, side) = if side.is_first() { (tile, side) } else { (other, side.opposite()) };
            if !self.guesses.has(first, side) {
                self.grid.expect(opening::strip(self.grid.shape(), self.tiling.rect(first), side, false).0);
            }
        }
    }

    fn action(&self, turn: &Turn<'_>) -> Action {
        let (row, column) = self.tiling.position(turn.tile);
        let is_its_turn = (row + column + u64::from(turn.round)).is_multiple_of(2) || self.tiling.tiles() == 1;
        let situation = self.situation(turn.record.note.standing, turn.surroundings);
        situation.action(
            turn.round,
            turn.directive.tolerance(self.config.tolerance),
            turn.advice.is_some(),
            is_its_turn,
        )
    }

    fn advance(&self, mut turn: Turn<'_>, certificate: Option<&mut Certificate>) -> Result<Option<Step>, InputError> {
        let mut is_void = false;
        let visit = match self.action(&turn) {
            Action::Sleep => return Ok(None),
            Action::Wait => return Ok(Some(turn.wait())),
            Action::Lift => Visit::Lift,
            Action::Visit if turn.record.note.standing.visits > 0 => Visit::Later,
            Action::Visit => {
                is_void = self.is_void(self.tiling.rect(turn.tile))?;
                if !is_void {
                    self.open(&mut turn)?;
                }
                Visit::First
            }
        };
        let task = Task {
            solver: self,
            turn: &turn,
            rect: self.tiling.rect(turn.tile),
            note: &turn.record.note,
            situation: self.situation(turn.record.note.standing, turn.surroundings),
            neighbours: self.neighbours(turn.tile, &turn.record, &turn.inbox),
        };
        if is_void {
            return task.skip().map(Some);
        }
        task.visit(visit, certificate).map(Some)
    }

    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Border]) -> PartialSums {
        let note = &record.note;
        if note.standing.visits == 0 {
            return PartialSums::default();
        }
        let unowed = note.remainder - note.owed_remainder;
        let mut energy = note.inside.energy + unowed;
        let mut bound = note.bound;
        let mut remainder = note.remainder;
        let mut seams = Balance::default();
        let mut neighbours = Balance::default();
        let mut progress_round = 0;
        let mut has_waiting_neighbour = false;
        let joined = self.neighbours(tile, record, inbox);
        let is_alone = joined.is_empty();
        for Neighbour { side, own, other } in joined {
            let (own_end, other_end) = (End::decode(&own.pixels), End::decode(&other.pixels));
            let ends = in_order(side, &own_end, &other_end);
            let (sums, seam_remainder) = (SeamSums::between(&self.units, ends), self.remainder_on(ends));
            // Both tiles evaluate the seam, but only the left or upper one adds it to the job's energy and bound.
            if side.is_first() {
                energy += sums.energy + seam_remainder;
                bound += sums.bound;
                remainder += seam_remainder;
            }
            let owed = owed(seam_remainder, self.config.tolerance, sums.energy);
            let (gap, energy) = (sums.local_gap + owed, sums.energy + owed);
            seams = seams + Balance { gap, energy };
            neighbours = neighbours + other.balance;
            progress_round = progress_round.max(other.progress_round);
            has_waiting_neighbour |= other.is_waiting;
        }
        let own = note.inside + seams.part(2);
        // A tile closes its own gap first, which would leave the last errors lined up along the seams. So under a tight
        // tolerance the seams' gap counts several times over.
        let seams = Balance { gap: seams.gap * self.schedule.seam_weight, ..seams };
        let shared = if is_alone { own } else { (note.inside + neighbours + seams).part(2) };
        let surroundings = Surroundings { own, shared, progress_round, has_waiting_neighbour };
        let situation = self.situation(note.standing, surroundings);
        let has_retired = situation.has_retired();
        PartialSums {
            ceiling: note.ceiling.into(),
            offset: note.offset,
            energy: energy.into(),
            bound: bound.into(),
            remainder: remainder.into(),
            retired_tiles: has_retired.into(),
            retired_gap: if has_retired { own.gap.into() } else { 0 },
            is_lift_owed: situation.is_owed_lift(),
            worst: TileGap { tile, local_gap: own.gap + unowed, bound: own.energy - own.gap },
            steps: note.standing.visits.into(),
            border_bytes: note.border_bytes,
            pixel_sweeps: note.pixel_sweeps,
            digest: note.digest,
            surroundings,
        }
    }
}

impl<W: Word> TileSolver<W> {
    pub fn new(grid: Arc<dyn Grid>, tiling: Tiling, config: LabelConfig, isa: Isa) -> Self {
        let mut units = Units::new(&*grid, isa);
        units.wavefront = Wavefront::choose(&*grid, &units, &config);
        let scale = Scale::new(&*grid, &units);
        let cell = cell_side(tiling.edge());
        TileSolver {
            grid,
            tiling,
            config,
            schedule: Schedule::new(&config, tiling),
            units,
            scale,
            cell,
            guesses: Guesses::default(),
        }
    }

    fn situation(&self, standing: Standing, surroundings: Surroundings) -> Situation<'_> {
        Situation { schedule: &self.schedule, tolerance: self.config.tolerance, standing, surroundings }
    }

    /// The most that a seam's edges charge beyond their rounded strengths.
    fn remainder_on(&self, [first, second]: [&End; 2]) -> i64 {
        let of_edge = self.grid.remainders().of_edges(&*self.grid);
        let edges = first.strengths.iter().zip(first.labels.iter().zip(&second.labels));
        self.in_units(edges.map(|(&strength, (&first, &second))| of_edge(strength, first, second)).sum())
    }

    /// A remainder in the job's units. One that is cut short still leaves a gap beyond any tolerance.
    fn in_units(&self, remainder: u64) -> i64 {
        (remainder.min(1 << (56 - self.units.shift)) as i64) << self.units.shift
    }

    /// Whether it is known, without a read, that a rectangle has no data, and so no edges.
    fn is_void(&self, rect: Rect) -> Result<bool, InputError> {
        Ok(!self.grid.remainders().in_zeros && self.grid.is_void(rect)?)
    }

    /// A seam without any edge has empty ends, and is left out.
    fn neighbours(&self, tile: TileId, record: &Record, inbox: &[Border]) -> Vec<Neighbour> {
        let seams = self.tiling.neighbours(tile).zip(record.borders.iter().zip(inbox));
        let joined = seams.filter(|(_, (own, other))| !own.pixels.is_empty() || !other.pixels.is_empty());
        joined.map(|((side, _), (own, other))| Neighbour { side, own: own.clone(), other: other.clone() }).collect()
    }

    /// Makes the borders that round 1 starts from: each seam's guess, as if its first tile had sent it.
    fn open(&self, turn: &mut Turn<'_>) -> Result<(), InputError> {
        let seams: Vec<_> = self.tiling.neighbours(turn.tile).enumerate().collect();
        // A seam's two tiles need the same guess, and share it if they can. Right and below come first, since another
        // thread may be making the guesses for the left and the top just now.
        for (i, (side, other)) in seams.into_iter().rev() {
            if turn.held[side as usize] || self.is_void(self.tiling.rect(other))? {
                continue;
            }
            let (first, side, border) = match side.is_first() {
                true => (turn.tile, side, &mut turn.record.borders[i]),
                false => (other, side.opposite(), &mut turn.inbox[i]),
            };
            border.pixels = self.guesses.take(first, side, || self.guess(first, side))?;
        }
        Ok(())
    }

    /// The first guess at an end, for the seam to the right of a tile or below it.
    fn guess(&self, tile: TileId, side: Side) -> Result<Bytes, InputError> {
        let (mut end, [highs, lows]) =
            opening::guess(&*self.grid, &self.units, &self.scale, self.tiling.rect(tile), side, &self.schedule)?;
        if !self.grid.remainders().in_zeros && end.strengths.iter().all(|&strength| strength == 0) {
            return Ok(Bytes::new());
        }
        end.messages = self.pack(highs, &end.strengths, Detail { bits: self.schedule.guess_bits, lows: &lows });
        Ok(end.encode())
    }

    fn pack(&self, mut messages: Vec<Lanes<W>>, strengths: &[u32], detail: Detail<'_, W>) -> SeamMessages {
        if !self.config.multipliers {
            messages.fill([W::ZERO; LANES]);
        }
        SeamMessages::new(&self.units, &messages, strengths, detail)
    }
}

fn labels_along(rect: Rect, labels: &[Label], side: Side) -> Vec<Label> {
    along(rect, side).map(|(y, x)| labels[y * rect.width + x]).collect()
}
