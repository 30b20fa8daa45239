//! The marginals job as an [`Algorithm`].

use std::sync::Arc;

use seamline_model::algorithm::{Algorithm, Step, Turn};
use seamline_model::codec::Packed;
use seamline_model::{Grid, InputError, Isa, Needs, OFFSET_BITS, Record, Rect, Round, TileId, Tiling, power_of_two};

use crate::config::{MarginalsConfig, is_chain};
use crate::output::{self, Planes};
use crate::pace::Pace;
use crate::part::Part;
use crate::policy::{Directive, LAG, MarginalsPolicy, PartialSums};
use crate::{Inference, ReadRow, Settings, Tile, Visit, fine};

/// The passes that a tile makes between two looks at its neighbours.
pub(crate) const PASSES: u32 = 6;

/// An `f64` cannot tell two beliefs apart beside more nats than this. A job that is colder still runs at the
/// temperature that gives so many, where one unit of score is already tens of thousands of nats.
const NATS_MAX: f64 = (1u64 << 36) as f64;

/// A score that has no weight at any temperature.
const RULED_OUT: f32 = f32::MIN / 2.0;

/// A grid and the config to find its marginals with.
pub struct Marginals {
    pub(crate) grid: Arc<dyn Grid>,
    pub(crate) penalty: Option<Vec<f32>>,
    /// The grid's units in a step of its scores.
    step: f32,
    has_holes: bool,
    /// Whether it reads the [fine] costs.
    is_fine: bool,
    pub(crate) inference: Inference,
    pub(crate) policy: MarginalsPolicy,
}

impl Marginals {
    /// Checks the config against the model, without reading any scores.
    pub fn new(grid: Arc<dyn Grid>, config: MarginalsConfig, isa: Isa) -> Result<Marginals, InputError> {
        config.check()?;
        config.check_top(grid.shape().labels)?;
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
        let inference = Inference::new(settings, isa).at_pace(Pace::default());
        Ok(Marginals { inference, grid, penalty, step: step as f32, has_holes: false, is_fine, policy })
    }

    /// If a grid has pixels without data, the least `i16` rules a label out at any temperature.
    pub fn with_holes(self, has_holes: bool) -> Marginals {
        Marginals { has_holes, ..self }
    }

    pub(crate) fn tiling(&self) -> Tiling {
        self.policy.tiling
    }

    pub(crate) fn read(&self, rect: Rect) -> Result<Part, InputError> {
        let mut part = Part { rect, ..Part::default() };
        self.grid.read(rect, &mut part.patch)?;
        if self.is_fine {
            part.costs = fine::fine_costs(&*self.grid, rect)?;
            fine::reconcile(&*self.grid, &part.patch.scores, &mut part.costs);
        }
        Ok(part)
    }

    /// The memory that reading a rectangle takes.
    pub(crate) fn part_bytes(&self, rect: Rect) -> u64 {
        let each = 2 + if self.is_fine { fine::BYTES_PER_SCORE } else { 0 };
        each * (rect.area() * self.tiling().shape().labels) as u64
            + 16 * (rect.area() + rect.height + rect.width) as u64
    }

    /// Gives a tile's hash, which must be that of the round before, if any.
    pub(crate) fn check_unchanged(&self, part: &Part, before: Option<u64>) -> Result<u64, InputError> {
        let hash = if self.grid.can_change() { part.hash() } else { 0 };
        if before.is_some_and(|before| before != hash) {
            return Err(InputError::changed_near(&*self.grid, part.rect));
        }
        Ok(hash)
    }

    /// What the scores that inference sees of a part lack. See [`Grid::offset`].
    pub(crate) fn offset(&self, part: &Part) -> Result<i128, InputError> {
        let best_scores = if self.is_fine { fine::best_scores(&*self.grid, &part.patch.scores) } else { 0 };
        Ok(self.grid.offset(part.rect)? + (best_scores << OFFSET_BITS))
    }

    /// Gives `work` a part's edges and its scores, as inference takes them.
    pub(crate) fn with_tile<T>(&self, part: &Part, work: impl FnOnce(Tile<'_>, ReadRow<'_>) -> T) -> T {
        let Part { rect, patch, costs } = part;
        let [across, along]: [Vec<f32>; 2] =
            [&patch.across, &patch.along].map(|strengths| strengths.iter().map(|&strength| strength as f32).collect());
        let (height, width, penalty) = (rect.height, rect.width, self.penalty.as_deref());
        let tile = Tile { height, width, across: &across, along: &along, penalty, skip: None, palettes: &[] };
        let (step, has_holes) = (self.step, self.has_holes);
        let value = |score: i16, steps: f32| if has_holes && score == i16::MIN { RULED_OUT } else { steps * step };
        work(tile, &mut |y, row| {
            let first = y * row.len();
            let slots = row.iter_mut().zip(&patch.scores[first..]);
            match self.is_fine {
                true => slots.zip(&costs[first..]).for_each(|((slot, &score), cost)| *slot = value(score, -cost)),
                false => slots.for_each(|(slot, &score)| *slot = value(score, score.into())),
            }
        })
    }

    /// Whether the records of a round must carry beliefs.
    pub(crate) fn is_wanted(&self, round: Round, directive: Directive) -> bool {
        round > 0 && [directive.asked_round, self.policy.config.max_rounds].contains(&round)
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
        let output = output::bytes_max(rect.area() * self.policy.config.depth(labels as usize)) as u64;
        // The beliefs are compressed once the passes have freed their weights.
        let own = self.part_bytes(rect) + output;
        Needs {
            workspace_bytes: needs.workspace_bytes.max(needs.state_bytes + output) + own,
            output_bytes: output + size_of::<PartialSums>() as u64 * 2,
            tile_micros: scores / 2,
            ..needs
        }
    }

    fn advance(&self, turn: Turn<'_, Self>) -> Result<Option<Step<Self>>, InputError> {
        let last = turn.record.note;
        let is_wanted = self.is_wanted(turn.round, turn.directive);
        let passes = self.passes(turn.round, &last);
        if self.is_at_rest(&turn, passes) && !(is_wanted && turn.record.output.is_empty()) {
            return Ok(None);
        }
        let (rect, mut inbox) = (self.tiling().rect(turn.tile), [None; 4]);
        let sides = || self.tiling().neighbours(turn.tile).map(|(side, _)| side as usize);
        for (place, side) in sides().enumerate() {
            inbox[side] = Some(turn.inbox.get(place).map_or(&[][..], |border| &border.0));
        }
        let part = self.read(rect)?;
        let input = self.check_unchanged(&part, (turn.round > 0).then_some(last.input))?;
        let visit = Visit { state: turn.packed_state, inbox, passes, statistics: false };
        let mut planes = is_wanted.then(|| Planes::new(rect, self.tiling().shape().labels, self.policy.config.top));
        let mut take = |y, row: &[f32]| planes.iter_mut().for_each(|planes| planes.put(y, row));
        let inference = self.inference.clone().at_pace(turn.directive.pace);
        let outcome = self.with_tile(&part, |tile, scores| inference.run(tile, visit, scores, &mut take));

        let is_sending = outcome.borders.iter().any(|border| !border.is_empty());
        // Nobody would read those of the last round.
        let borders = if turn.round < self.policy.config.max_rounds { outcome.borders } else { Default::default() };
        let borders: Vec<Packed> = sides().map(|side| Packed(borders[side].clone())).collect();
        let border_bytes = borders.iter().map(|border| border.0.len() as u64).sum::<u64>();
        let (output, digest) = planes.map(|planes| planes.finish(turn.tile)).unwrap_or_default();
        let note = PartialSums {
            bound: PartialSums::bound_of(outcome.dual, outcome.slack),
            offset: if turn.round == 0 { self.offset(&part)? } else { last.offset },
            disagreement: outcome.disagreement,
            overlap: 0.0,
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
            self.grid.expect(self.tiling().rect(tile).grown(1, self.grid.shape().rect()));
        }
    }

    fn partial_sums(&self, _: TileId, record: Record<Packed, PartialSums>, _: Vec<Packed>) -> PartialSums {
        record.note
    }
}
