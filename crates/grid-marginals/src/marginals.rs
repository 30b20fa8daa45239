//! The marginals job as an [`Algorithm`].

use std::sync::Arc;

use bytemuck::cast_slice;
use seamline_model::algorithm::{Algorithm, Step, Turn};
use seamline_model::codec::Packed;
use seamline_model::{
    Grid, InputError, Isa, Needs, OFFSET_BITS, Patch, Record, Rect, Round, TileId, Tiling, power_of_two,
};
use twox_hash::XxHash3_64;

use crate::config::{MarginalsConfig, is_chain};
use crate::output::{self, Planes};
use crate::policy::{LAG, MarginalsPolicy, PartialSums};
use crate::{Inference, Outcome, Settings, Tile, Visit, fine};

/// The passes that a tile makes between two looks at its neighbours.
const PASSES: u32 = 6;

/// An `f64` cannot tell two beliefs apart beside more nats than this. A job that is colder still runs at the
/// temperature that gives so many, where one unit of score is already tens of thousands of nats.
const NATS_MAX: f64 = (1u64 << 36) as f64;

/// A score that has no weight at any temperature.
const RULED_OUT: f32 = f32::MIN / 2.0;

/// A grid and the config to find its marginals with.
pub struct Marginals {
    grid: Arc<dyn Grid>,
    penalty: Option<Vec<f32>>,
    /// The grid's units in a step of its scores.
    step: f32,
    has_holes: bool,
    /// Whether it reads the [fine] costs.
    is_fine: bool,
    inference: Inference,
    policy: MarginalsPolicy,
}

/// A tile's part of the model.
#[derive(Default)]
struct Part {
    patch: Patch,
    /// If the job reads [fine] costs: those, and the sum of the best scores that they count from.
    costs: Vec<f32>,
    best_scores: i128,
}

impl Marginals {
    /// Checks the config against the model, without reading any scores.
    pub fn new(grid: Arc<dyn Grid>, config: MarginalsConfig, isa: Isa) -> Result<Marginals, InputError> {
        config.check()?;
        if grid.remainders().is_curved {
            return Err(InputError::Invalid(format!("{} was not read for marginals; submit it again", grid.name())));
        }
        let (shape, tiling) = (grid.shape(), Tiling::of(&*grid, config.fitted(grid.shape()).tile)?);
        // Every strength and every penalty is at most 2^24, and so exact in an `f32`.
        let penalty = grid.penalty().map(|table| table.iter().map(|&penalty| penalty as f32).collect());
        let cost_max = fine::cost_max(&*grid);
        let is_fine = fine::needs_fine_costs(&*grid, config.temperature);
        let step = power_of_two(grid.score_shift() as i32);
        let temperature = config.temperature.max((cost_max + step * f64::from(u16::MAX)) / NATS_MAX);
        let settings = Settings {
            labels: shape.labels,
            temperature,
            cost_max,
            tolerance: config.tolerance,
            row_share: match (shape.height, shape.width) {
                (1, _) => 1.0,
                (_, 1) => 0.0,
                _ => config.row_share.unwrap_or(0.5),
            },
        };
        let offset_unit = step / power_of_two(OFFSET_BITS as i32);
        let policy = MarginalsPolicy { config, tiling, is_exact: is_chain(shape), temperature, offset_unit };
        let inference = Inference::new(settings, isa).with_momentum();
        Ok(Marginals { inference, grid, penalty, step: step as f32, has_holes: false, is_fine, policy })
    }

    /// If a grid has pixels without data, the least `i16` rules a label out at any temperature.
    pub fn with_holes(self, has_holes: bool) -> Marginals {
        Marginals { has_holes, ..self }
    }

    pub(crate) fn tiling(&self) -> Tiling {
        self.policy.tiling
    }

    /// Reads a tile's part of the model, and gives its hash, which must be that of the round before, if any.
    fn read(&self, rect: Rect, before: Option<u64>) -> Result<(Part, u64), InputError> {
        let mut part = Part::default();
        self.grid.read(rect, &mut part.patch)?;
        if self.is_fine {
            part.costs = fine::fine_costs(&*self.grid, rect)?;
            part.best_scores = fine::reconcile(&*self.grid, &part.patch.scores, &mut part.costs);
        }
        let Patch { scores, across, along } = &part.patch;
        let arrays = [cast_slice(scores), cast_slice(across), cast_slice(along), cast_slice(&part.costs)];
        let hash_on = |hash, array: &&[u8]| XxHash3_64::oneshot_with_seed(hash, array);
        let hash =
            if self.grid.can_change() { arrays[..3 + usize::from(self.is_fine)].iter().fold(0, hash_on) } else { 0 };
        if before.is_some_and(|before| before != hash) {
            return Err(InputError::changed_near(&*self.grid, rect));
        }
        Ok((part, hash))
    }

    /// Runs a tile, and puts its beliefs in `planes` if there are any.
    fn infer(&self, rect: Rect, part: &Part, visit: Visit<'_>, planes: &mut Option<Planes>) -> Outcome {
        let Part { patch, costs, .. } = part;
        let [across, along]: [Vec<f32>; 2] =
            [&patch.across, &patch.along].map(|strengths| strengths.iter().map(|&strength| strength as f32).collect());
        let (height, width, penalty) = (rect.height, rect.width, self.penalty.as_deref());
        let tile = Tile { height, width, across: &across, along: &along, penalty, skip: None };
        let mut read = |y: usize, row: &mut [f32]| {
            let first = y * row.len();
            for (i, (slot, &score)) in row.iter_mut().zip(&patch.scores[first..]).enumerate() {
                let steps = if self.is_fine { -costs[first + i] } else { f32::from(score) };
                *slot = if self.has_holes && score == i16::MIN { RULED_OUT } else { steps * self.step };
            }
        };
        let mut take = |y, row: &[f32]| planes.iter_mut().for_each(|planes| planes.put(y, row));
        self.inference.run(tile, visit, &mut read, &mut take)
    }

    /// How many passes should improve a tile's multipliers, given its last round.
    ///
    /// None, once its beliefs agree well, and for as long as they still agree. The multipliers of labels that are out
    /// of play would go on drifting, and keep the seams loose and the neighbours awake.
    fn passes(&self, round: Round, last: &PartialSums) -> u32 {
        let enough = self.policy.config.tolerance * if last.is_balancing { 1.0 / 16.0 } else { 0.75 };
        match () {
            _ if self.policy.is_exact => 1,
            _ if round > 0 && last.disagreement <= enough => 0,
            _ => PASSES,
        }
    }

    /// Whether another round would change nothing.
    fn is_at_rest(&self, turn: &Turn<'_, Self>, passes: u32) -> bool {
        let is_quiet = turn.inbox.iter().chain(&turn.record.borders).all(|border| border.0.is_empty());
        // Before the first directive nothing could wake a tile for a last round.
        turn.round > LAG && is_quiet && (passes == 0 || self.policy.is_exact)
    }
}

impl Algorithm for Marginals {
    type Border = Packed;
    type Note = PartialSums;
    type State = Packed;
    type Policy = MarginalsPolicy;

    fn policy(&self) -> &MarginalsPolicy {
        &self.policy
    }

    fn tiles(&self) -> u32 {
        self.tiling().tiles()
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.tiling().neighbours(tile).map(|(_, other)| other).collect()
    }

    fn needs(&self) -> Needs {
        let (rect, labels) = (self.tiling().rect(TileId(0)), self.tiling().shape().labels as u64);
        let (needs, scores) = (self.inference.needs(rect.height, rect.width), rect.area() as u64 * labels);
        let output = output::bytes_max(scores as usize) as u64;
        // The patch and its strengths, and the beliefs before and after compression.
        let own = 2 * scores + 16 * (rect.area() + rect.height + rect.width) as u64 + 2 * output;
        let own = own + if self.is_fine { fine::BYTES_PER_SCORE * scores } else { 0 };
        Needs {
            workspace_bytes: needs.workspace_bytes + own,
            output_bytes: output + size_of::<PartialSums>() as u64 * 2,
            tile_micros: scores / 2,
            ..needs
        }
    }

    fn advance(&self, turn: Turn<'_, Self>) -> Result<Option<Step<Self>>, InputError> {
        let last = turn.record.note;
        let is_wanted = turn.round > 0 && [turn.directive, self.policy.config.max_rounds].contains(&turn.round);
        let passes = self.passes(turn.round, &last);
        if self.is_at_rest(&turn, passes) && !(is_wanted && turn.record.output.is_empty()) {
            return Ok(None);
        }
        let (rect, mut inbox) = (self.tiling().rect(turn.tile), [None; 4]);
        let sides = || self.tiling().neighbours(turn.tile).map(|(side, _)| side as usize);
        for (place, side) in sides().enumerate() {
            inbox[side] = Some(turn.inbox.get(place).map_or(&[][..], |border| &border.0));
        }
        let (part, input) = self.read(rect, (turn.round > 0).then_some(last.input))?;
        let visit = Visit { state: turn.packed_state, inbox, passes, statistics: false };
        let mut planes = is_wanted.then(|| Planes::new(part.patch.scores.len()));
        let outcome = self.infer(rect, &part, visit, &mut planes);

        let is_sending = outcome.borders.iter().any(|border| !border.is_empty());
        // Nobody would read those of the last round.
        let borders = if turn.round < self.policy.config.max_rounds { outcome.borders } else { Default::default() };
        let borders: Vec<Packed> = sides().map(|side| Packed(borders[side].clone())).collect();
        let border_bytes = borders.iter().map(|border| border.0.len() as u64).sum::<u64>();
        let (output, digest) = planes.map(|planes| planes.finish(turn.tile)).unwrap_or_default();
        let note = PartialSums {
            bound: PartialSums::bound_of(outcome.dual, outcome.slack),
            offset: if turn.round == 0 {
                self.grid.offset(rect)? + (part.best_scores << OFFSET_BITS)
            } else {
                last.offset
            },
            disagreement: outcome.disagreement,
            is_balancing: passes > 0,
            is_sending,
            lacks_beliefs: !is_wanted,
            border_bytes: last.border_bytes + border_bytes,
            pixel_passes: last.pixel_passes + rect.area() as u64 * u64::from(passes + 2),
            digest,
            input,
        };
        Ok(Some(Step::<Self> {
            record: Record { borders, note, output },
            state: Packed(outcome.state),
            transient_sums: Default::default(),
        }))
    }

    /// Until the first directive no tile rests.
    fn expect(&self, tile: TileId, round: Round) {
        if round <= LAG {
            self.grid.expect(self.tiling().rect(tile));
        }
    }

    fn partial_sums(&self, _: TileId, record: Record<Packed, PartialSums>, _: Vec<Packed>) -> PartialSums {
        record.note
    }
}
