//! A round of one tile, and its part of the round's sums.
//!
//! The runtime makes two calls. `advance` takes the tile's last record and its *inbox*, which holds the latest border
//! from each neighbour, and returns a new record, or `None` if the tile sleeps. Once the neighbours' borders of that
//! same round have come, `partial_sums` evaluates the seams between the new records. It also works out the tile's
//! `Surroundings`, from which the next `advance` chooses its action. A tile that works does so in one of two ways:
//!
//! | Module | The round |
//! |---|---|
//! | `visit` | On the pixels. It reads the model, and makes new labels and a new term of the bound |
//! | `attempt` | On cells, in a flat area. It reads no scores, and changes neither the labels nor the bound |

pub(crate) mod attempt;
mod visit;

use std::sync::Arc;

use bytes::Bytes;
use seamline_model::report::Digest;
use seamline_model::{Grid, InputError, Isa, Label, Needs, Rect, Side, TileId, Tiling, algorithm};
use serde::{Deserialize, Serialize};

use crate::certificate::Certificate;
use crate::guesses::Guesses;
use crate::limits::Limits;
use crate::policy::{PartialSums, TileGap};
use crate::pyramid::Scale;
use crate::schedule::{Schedule, share};
use crate::seam::{Border, End, Seam};
use crate::seam_messages::{Detail, SeamMessages};
use crate::simd::{LANES, Lanes, Word};
use crate::subproblem::Subproblem;
use crate::units::Units;
use crate::wake::{Action, Allowance, Balance, Situation, Standing, Surroundings};
use crate::{LabelConfig, Labeling, opening};

pub(crate) type Turn<'a> = algorithm::Turn<'a, Labeling>;
pub(crate) type Record = algorithm::RecordOf<Labeling>;
pub(crate) type Step = algorithm::Step<Labeling>;

/// [`TileSolver`] without its type parameter, the integer in which messages are held.
pub(crate) trait Solver: Send + Sync {
    /// The job's costs are in units of `2^-shift` of the model's.
    fn shift(&self) -> u32;
    fn needs(&self) -> Needs;
    /// A tile that visits its pixels also writes its multipliers into `certificate`.
    fn advance(&self, turn: Turn<'_>, certificate: Option<&mut Certificate>) -> Result<Option<Step>, InputError>;
    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Border]) -> PartialSums;
}

/// The few numbers that a tile keeps in its record for itself: for its partial sums and its next round. Energies are in
/// the job's fixed-point units, and are those of the last visit.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Note {
    standing: Standing,
    input_hash: u64,
    ceiling: i64,
    /// See [`Grid::offset`].
    offset: i128,
    bound: i64,
    /// Inside the tile, without its seams.
    inside: Balance,
    /// What its labels may lose besides, through the rounding of the model. `inside` has only the [owed] part of it.
    remainder: i64,
    owed_remainder: i64,
    /// Sums over all rounds so far.
    border_bytes: u64,
    pixel_sweeps: u64,
    digest: Digest,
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

impl Neighbour {
    /// The end of the seam that belongs to its left or upper tile. Only that one has the edges' strengths, and the
    /// labels that the first guess suggests.
    fn first_end(&self) -> End {
        End::decode(if self.side.is_first() { &self.own.pixels } else { &self.other.pixels })
    }
}

pub(crate) struct TileSolver<W> {
    grid: Arc<dyn Grid>,
    tiling: Tiling,
    config: LabelConfig,
    schedule: Schedule,
    units: Units<W>,
    scale: Scale,
    guesses: Guesses,
}

/// All that a tile's round starts from.
struct Task<'a, W> {
    solver: &'a TileSolver<W>,
    turn: &'a Turn<'a>,
    rect: Rect,
    note: Note,
    situation: Situation<'a>,
    neighbours: Vec<Neighbour>,
    /// Whether its square of the chessboard has this round.
    is_its_turn: bool,
}

impl<W: Word> Solver for TileSolver<W> {
    fn shift(&self) -> u32 {
        self.units.shift
    }

    fn needs(&self) -> Needs {
        Limits::new(&self.units, self.tiling).needs()
    }

    fn advance(&self, mut turn: Turn<'_>, certificate: Option<&mut Certificate>) -> Result<Option<Step>, InputError> {
        if turn.round == 0 {
            let borders = self.tiling.neighbours(turn.tile).map(|_| Border::default()).collect();
            return Ok(Some(Step { record: Record { borders, ..Record::default() }, ..Step::default() }));
        }
        if turn.round == 1 {
            self.open(&mut turn)?;
        }
        let note = turn.record.note;
        let situation = self.situation(note.standing, turn.partial_sums.surroundings);
        let (row, column) = self.tiling.position(turn.tile);
        let is_its_turn = (row + column + u64::from(turn.round)).is_multiple_of(2) || self.tiling.tiles() == 1;
        let task = || Task {
            solver: self,
            turn: &turn,
            rect: self.tiling.rect(turn.tile),
            note,
            situation,
            neighbours: self.neighbours(turn.tile, &turn.record, &turn.inbox),
            is_its_turn,
        };
        let step = match situation.action(turn.directive.allowance(self.config.tolerance), is_its_turn) {
            Action::Sleep => return Ok(None),
            Action::Wait => Step { record: turn.record.clone(), state: turn.state(), ..Step::default() },
            Action::SolveCells { countdown } => task().solve_cells(countdown)?,
            Action::Visit => task().visit(certificate)?,
        };
        Ok(Some(step))
    }

    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Border]) -> PartialSums {
        let note = record.note;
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
        let mut countdown = None;
        for Neighbour { side, own, other } in self.neighbours(tile, record, inbox) {
            let seam = Seam::new(&self.units, side, &End::decode(&own.pixels), &End::decode(&other.pixels));
            let (sums, seam_remainder) = (seam.sums(), self.remainder_on(&seam));
            // Both tiles evaluate the seam, but only the left or upper one adds it to the job's energy and bound.
            if side.is_first() {
                energy += sums.energy + seam_remainder;
                bound += sums.bound;
                remainder += seam_remainder;
            }
            let owed = owed(seam_remainder, self.config.tolerance, sums.energy);
            let (gap, energy) = (sums.local_gap + owed, sums.energy + owed);
            seams = seams + Balance { gap, energy, flat_pixels: 0 };
            neighbours = neighbours + other.balance;
            progress_round = progress_round.max(other.progress_round);
            countdown = countdown.max(other.coarse.map(|coarse| coarse.countdown));
        }
        let own = note.inside + seams.part(2);
        // A tile closes its own gap first, which would leave the last errors lined up along the seams. So under a tight
        // tolerance the seams' gap counts several times over.
        let seams = Balance { gap: seams.gap * self.schedule.seam_weight, ..seams };
        let shared = if inbox.is_empty() { own } else { (note.inside + neighbours + seams).part(2) };
        let surroundings = Surroundings { own, shared, progress_round, countdown };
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
            is_attempt_owed: situation.is_owed_attempt(),
            flat_pixels: note.inside.flat_pixels as u64,
            surplus: if shared.flat_pixels > 0 {
                0
            } else {
                (-shared.debt(Allowance::plain(self.config.tolerance))).into()
            },
            worst: TileGap { tile, local_gap: own.gap + unowed, bound: own.energy - own.gap },
            steps: u64::from(note.standing.visits + note.standing.coarse_rounds),
            border_bytes: note.border_bytes,
            pixel_sweeps: note.pixel_sweeps,
            digest: note.digest,
            surroundings,
        }
    }
}

impl<W: Word> TileSolver<W> {
    pub fn new(grid: Arc<dyn Grid>, tiling: Tiling, config: LabelConfig, isa: Isa) -> Self {
        let units = Units::new(&*grid, isa);
        let scale = Scale::new(&*grid, isa);
        TileSolver { grid, tiling, config, schedule: Schedule::new(&config), units, scale, guesses: Guesses::default() }
    }

    fn situation(&self, standing: Standing, surroundings: Surroundings) -> Situation<'_> {
        Situation { schedule: &self.schedule, tolerance: self.config.tolerance, standing, surroundings }
    }

    /// The most that a seam's edges charge beyond their rounded strengths.
    fn remainder_on(&self, seam: &Seam<'_, W>) -> i64 {
        let of_edge = self.grid.remainders().of_edges(&*self.grid);
        let (first, second) = if seam.side.is_first() { (&seam.own, &seam.other) } else { (&seam.other, &seam.own) };
        let edges = seam.strengths.iter().zip(first.labels.iter().zip(&second.labels));
        self.in_units(edges.map(|(&strength, (&first, &second))| of_edge(strength, first, second)).sum())
    }

    /// A remainder in the job's units. One that is cut short still leaves a gap beyond any tolerance.
    fn in_units(&self, remainder: u64) -> i64 {
        (remainder.min(1 << (56 - self.units.shift)) as i64) << self.units.shift
    }

    fn neighbours(&self, tile: TileId, record: &Record, inbox: &[Border]) -> Vec<Neighbour> {
        let mut neighbours = Vec::new();
        for ((side, _), (own, other)) in self.tiling.neighbours(tile).zip(record.borders.iter().zip(inbox)) {
            neighbours.push(Neighbour { side, own: own.clone(), other: other.clone() });
        }
        neighbours
    }

    /// Makes the borders that round 1 starts from: each seam's guess, as if its first tile had sent it.
    fn open(&self, turn: &mut Turn<'_>) -> Result<(), InputError> {
        let seams: Vec<_> = self.tiling.neighbours(turn.tile).enumerate().collect();
        // A seam's two tiles need the same guess, and share it if they can. Right and below come first, since another
        // thread may be making the guesses for the left and the top just now.
        for (i, (side, other)) in seams.into_iter().rev() {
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
            opening::guess(&*self.grid, &self.units, self.tiling.rect(tile), side, &self.schedule)?;
        end.messages =
            self.pack(&self.units, highs, &end.strengths, Detail { bits: self.schedule.guess_bits, lows: &lows });
        Ok(end.encode())
    }

    fn pack<V: Word>(
        &self,
        units: &Units<V>,
        mut messages: Vec<Lanes<V>>,
        strengths: &[u32],
        detail: Detail<'_, V>,
    ) -> SeamMessages {
        if !self.config.multipliers {
            messages.fill([V::ZERO; LANES]);
        }
        SeamMessages::new(units, &messages, strengths, detail)
    }
}

fn labels_along<V: Word>(subproblem: &Subproblem<'_, V>, labels: &[Label], side: Side) -> Vec<Label> {
    subproblem.along(side).map(|(y, x)| labels[y * subproblem.rect.width + x]).collect()
}
