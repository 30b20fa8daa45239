//! A series as an [`Algorithm`]. Its policy, and the rules by which its tiles wake, are those of a single date.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use seamline_grid_labeling::guesses::Guesses;
use seamline_grid_labeling::policy::{LabelPolicy, PartialSums, TileGap};
use seamline_grid_labeling::schedule::Schedule;
use seamline_grid_labeling::wake::{Action, Balance, Situation, Standing, Surroundings};
use seamline_grid_labeling::{Certificate, LabelConfig};
use seamline_model::algorithm::{Algorithm, RecordOf, Step, Turn};
use seamline_model::controller::check_limits;
use seamline_model::{Effort, Grid, InputError, Isa, Label, Lockstep, Needs, OFFSET_BITS, Planes, Record, Rect, Round};
use seamline_model::{Shape, TileId, Tiling, Wrapped, Wrapper};

use crate::model::{Changes, DATES_MAX, Model};
use crate::palette::Palettes;
use crate::seam::{self, End};
use crate::series::{Border, Note, Series};
use crate::visit::STRIP_DEPTH;
use crate::{output, tile};

/// A tile retires after at least so many rounds without progress in or near it.
const PATIENCE_MIN: Round = 8;

/// The most pixels in one tile, times its dates.
const TILE_PIXELS_MAX: u64 = 1 << 30;

/// The memory of a visit to a tile of this size, if a pixel's planes take so many bytes on all dates together.
fn workspace_bytes(Rect { height, width, .. }: Rect, dates: usize, labels: usize, plane_bytes: u64) -> u64 {
    // Pins, the best labels, the last and the new ones, and the output.
    const LABEL_BYTES: usize = 8;
    // Only the strips of round 1 can be larger than a tile.
    let [height, width] = [height, width].map(|own| own.max(2 * STRIP_DEPTH as usize));
    let ends = 8 * End::bytes_max(2 * (height + width), dates, labels);
    (tile::bytes_max(height, width, dates, labels) + ends + height * width * dates * LABEL_BYTES) as u64
        + (height.next_multiple_of(16) * width.next_multiple_of(16)) as u64 * plane_bytes
}

/// The side of a series' tiles, unless the user gives one: the largest of a few whose visit cannot need more than 1.5 GiB.
pub fn tile_for(shape: Shape, dates: usize) -> u64 {
    const BYTES_MAX: u64 = 3 << 29;
    let plane_bytes = dates as u64 * Planes::pixel_bytes_max::<f32>(shape.labels);
    let fits = |&side: &u64| {
        let (height, width) = (side.min(shape.height) as usize, side.min(shape.width) as usize);
        workspace_bytes(Rect { top: 0, left: 0, height, width }, dates, shape.labels, plane_bytes) <= BYTES_MAX
    };
    [256, 128, 64].into_iter().find(fits).unwrap_or(32)
}

impl Series {
    /// Checks the dates, oldest first, against each other and the config, without reading any scores. They must have the
    /// same shape and the same unit.
    pub fn new(dates: Vec<Arc<dyn Grid>>, changes: Changes, config: LabelConfig) -> Result<Series, InputError> {
        check_limits(config.tolerance, config.max_rounds)?;
        let invalid = |why: String| Err(InputError::Invalid(why));
        if config.tile == 0 {
            return invalid("the tile size must be at least 1".into());
        } else if !(1..=DATES_MAX).contains(&dates.len()) {
            return invalid(format!("the series has {} dates; give it from 1 to {DATES_MAX}", dates.len()));
        } else if !config.multipliers {
            return invalid("the tiles of a series cannot be left unconnected; keep the multipliers".into());
        }
        let tiling = Tiling::of(&*dates[0], config.tile)?;
        let pixels = tiling.rect(TileId(0)).area() as u64;
        if pixels.saturating_mul(dates.len() as u64) > TILE_PIXELS_MAX {
            return invalid(format!("a tile of {pixels} pixels is too large for a series; choose smaller tiles"));
        }
        let model = Model::new(dates, &changes)?;
        let policy = LabelPolicy {
            config,
            tiling,
            shift: model.unit.up,
            lenient_rounds: 0,
            offset_shift: OFFSET_BITS - model.dates[0].score_shift(),
            unseen: model.dates.iter().map(|grid| i128::from(grid.remainders().unseen)).sum(),
        };
        // News crosses one tile in a round, so small tiles need more rounds. Those of large ones are dear.
        let patience = config.patience.unwrap_or(PATIENCE_MIN.max((512 / config.tile.max(8)) as Round));
        let schedule = Schedule { lenient_rounds: 0, patience, ..Schedule::new(&config, tiling) };
        Ok(Series { model, policy, schedule, guesses: Guesses::default() })
    }

    /// The same job on other instructions.
    pub fn with_isa(self, isa: Isa) -> Series {
        Series { model: Model { isa, ..self.model }, ..self }
    }

    /// Its tiles.
    pub fn tiling(&self) -> Tiling {
        self.policy.tiling
    }

    /// All labels of one date, row by row, from every tile's output. For grids that fit in memory.
    pub fn assemble(&self, outputs: &[Bytes], date: usize) -> Vec<Label> {
        let labels = |tile: TileId, rect| output::decode_labels(&outputs[tile.0 as usize], rect, date);
        self.tiling().assemble(1, |tile, rect| labels(tile, rect).expect("an output of this job"))
    }

    pub(crate) fn situation(&self, standing: Standing, surroundings: Surroundings) -> Situation<'_> {
        Situation { schedule: &self.schedule, tolerance: self.policy.config.tolerance, standing, surroundings }
    }

    /// After round 1, tiles work by turns, as the squares of a chessboard.
    fn action(&self, turn: &Turn<'_, Self>) -> Action {
        let (row, column) = self.tiling().position(turn.tile);
        let is_its_turn = (row + column + u64::from(turn.round)).is_multiple_of(2) || self.tiling().tiles() == 1;
        let tolerance = turn.directive.tolerance(self.policy.config.tolerance);
        let situation = self.situation(turn.record.note.standing, turn.partial_sums.surroundings);
        situation.action(turn.round, tolerance, false, is_its_turn)
    }

    pub(crate) fn step_with(
        &self,
        turn: Turn<'_, Self>,
        is_held: bool,
        certificates: Option<&mut [Certificate]>,
    ) -> Result<Option<Step<Self>>, InputError> {
        let record = if turn.round == 0 {
            let note = Note { is_void: self.model.is_void(self.tiling().rect(turn.tile))?, ..Note::default() };
            let borders = vec![Border::default(); self.tiling().neighbours(turn.tile).count()];
            Record { borders, note, output: Bytes::new() }
        } else {
            match self.action(&turn) {
                Action::Sleep => return Ok(None),
                Action::Wait => turn.record,
                Action::Visit | Action::Lift => self.visit(&turn, is_held, certificates)?,
            }
        };
        Ok(Some(Step::<Self> { record, ..Default::default() }))
    }
}

impl Algorithm for Series {
    type Border = Border;
    type Note = Note;
    type State = ();
    type Policy = LabelPolicy;

    fn policy(&self) -> &LabelPolicy {
        &self.policy
    }

    fn tiles(&self) -> u32 {
        self.tiling().tiles()
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.tiling().neighbours(tile).map(|(_, other)| other).collect()
    }

    fn needs(&self) -> Needs {
        const NOTE_BYTES: usize = 256;
        let (rect, dates, labels) = (self.tiling().rect(TileId(0)), self.model.dates.len(), self.model.labels);
        let plane_bytes = self.model.dates.iter().map(|grid| grid.plane_bytes()).sum();
        let borders = [rect.height, rect.width].map(|edges| End::bytes_max(edges, dates, labels) + NOTE_BYTES);
        let pin_bytes = seamline_grid_labeling::codec::compressed_max((dates * rect.area()).div_ceil(8));
        Needs {
            workspace_bytes: workspace_bytes(rect, dates, labels, plane_bytes),
            border_bytes: 2 * (borders[0] + borders[1]) as u64,
            output_bytes: (dates * (seamline_grid_labeling::output::bytes_max(rect.area()) + 8)
                + pin_bytes
                + NOTE_BYTES) as u64,
            usual_record_bytes: (dates * (rect.area() / 16 + 24 * (rect.height + rect.width)) + 512) as u64,
            tile_micros: (dates * rect.area()) as u64,
            ..Needs::default()
        }
    }

    fn advance(&self, turn: Turn<'_, Self>) -> Result<Option<Step<Self>>, InputError> {
        self.step(turn, None)
    }

    fn effort(&self, turn: Turn<'_, Self>) -> Effort {
        const PIXELS_A_MICRO: usize = 2;
        if turn.round == 0 || turn.record.note.is_void {
            return Effort::Awake { micros: 1, reads: false };
        }
        let pixels = self.tiling().rect(turn.tile).area() * self.model.dates.len();
        match self.action(&turn) {
            Action::Sleep => Effort::Asleep,
            Action::Wait => Effort::Waiting,
            Action::Visit | Action::Lift => Effort::Awake { micros: (1 + pixels / PIXELS_A_MICRO) as u32, reads: true },
        }
    }

    fn expect(&self, tile: TileId, round: Round) {
        let (tiling, expect) = (self.tiling(), |rect| self.model.dates.iter().for_each(|grid| grid.expect(rect)));
        expect(tiling.rect(tile));
        let has_data = |tile| self.model.is_void(tiling.rect(tile)) == Ok(false);
        for (side, other) in
            tiling.neighbours(tile).filter(|&(_, other)| round == 1 && has_data(tile) && has_data(other))
        {
            let (first, side) = if side.is_first() { (tile, side) } else { (other, side.opposite()) };
            if !self.guesses.has(first, side) {
                expect(self.strip(first, side, STRIP_DEPTH, 0).rect);
            }
        }
    }

    fn partial_sums(&self, tile: TileId, record: RecordOf<Self>, inbox: Vec<Border>) -> PartialSums {
        let Note { standing, inside, mut bound, mut remainder, .. } = record.note;
        if standing.visits == 0 {
            return PartialSums::default();
        }
        let (mut palettes, mut energy, mut progress_round) = (Palettes::new(&self.model), inside.energy, 0);
        let (mut seams, mut neighbours, mut is_alone) = (Balance::default(), Balance::default(), true);
        for ((side, _), (own, other)) in self.tiling().neighbours(tile).zip(record.borders.iter().zip(&inbox)) {
            let Some(sums) = seam::sums(&mut palettes, side, [&own.end, &other.end]) else { continue };
            // Both tiles evaluate the seam, but only the left or upper one adds it to the job's sums.
            if side.is_first() {
                (energy, bound, remainder) = (energy + sums.energy, bound + sums.bound, remainder + sums.remainder);
            }
            seams = seams + Balance { gap: sums.local_gap, energy: sums.energy };
            (neighbours, is_alone) = (neighbours + other.balance, false);
            progress_round = progress_round.max(other.progress_round);
        }
        let own = inside + seams.part(2);
        let shared = if is_alone { own } else { (inside + neighbours + seams).part(2) };
        let surroundings = Surroundings { own, shared, progress_round, has_waiting_neighbour: false };
        let has_retired = self.situation(standing, surroundings).has_retired();
        PartialSums {
            ceiling: record.note.ceiling.into(),
            offset: record.note.offset,
            energy: energy.into(),
            bound: bound.into(),
            remainder: remainder.into(),
            retired_tiles: has_retired.into(),
            retired_gap: if has_retired { own.gap.into() } else { 0 },
            worst: TileGap { tile, local_gap: own.gap, bound: own.energy - own.gap },
            steps: standing.visits.into(),
            border_bytes: record.note.border_bytes,
            pixel_sweeps: record.note.pixel_sweeps,
            digest: record.note.digest,
            surroundings,
            ..PartialSums::default()
        }
    }
}

/// A job whose visits can write down their multipliers.
pub trait Certifiable: Algorithm {
    /// What it labels.
    fn series(&self) -> &Series;

    /// [`Algorithm::advance`], with the certificates to write into, if any.
    fn step(
        &self,
        turn: Turn<'_, Self>,
        certificates: Option<&mut [Certificate]>,
    ) -> Result<Option<Step<Self>>, InputError>;
}

impl Certifiable for Series {
    fn series(&self) -> &Series {
        self
    }

    fn step(
        &self,
        turn: Turn<'_, Self>,
        certificates: Option<&mut [Certificate]>,
    ) -> Result<Option<Step<Self>>, InputError> {
        self.step_with(turn, false, certificates)
    }
}

/// Runs the job again in this thread, up to the `bound_round` of its `done` event, and gives a certificate for each date.
///
/// No multiplier between dates is needed: a checker finds each pixel's best history by the Viterbi algorithm.
pub fn certify(job: &impl Certifiable, bound_round: Round) -> Result<Vec<Certificate>, InputError> {
    let (model, window) = (&job.series().model, job.series().tiling().shape().rect());
    let certificates =
        Vec::from_iter(model.dates.iter().map(|_| Certificate::new(model.unit.up, model.labels, window)));
    let recorder = Wrapped(Recorder { job, certificates: certificates.into() });
    let mut replay = Lockstep::new(&recorder);
    for _ in 0..=bound_round {
        replay.step()?;
    }
    Ok(recorder.0.certificates.into_inner().expect("no round panicked"))
}

struct Recorder<'a, J> {
    job: &'a J,
    certificates: Mutex<Vec<Certificate>>,
}

impl<J: Certifiable> Wrapper for Recorder<'_, J> {
    fn inner(&self) -> &dyn seamline_model::Program {
        self.job
    }

    fn advance(&self, turn: seamline_model::Turn<'_>) -> Result<Option<seamline_model::Step>, InputError> {
        let mut certificates = self.certificates.lock().expect("no round panicked");
        Ok(self.job.step(Turn::decode(turn), Some(&mut certificates))?.map(Step::<J>::encode))
    }
}
