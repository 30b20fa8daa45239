//! What a round adds up to, what is reported of it, and what the tiles are told next.
//!
//! The controller in `seamline_model` calls this policy once in each round, with the total of all tiles'
//! [`PartialSums`]. The policy keeps the best labeling and the best bound so far, which may come from different rounds.
//! What it tells the tiles is a [`Directive`], which reaches them [`LAG`] rounds later.
//!
//! A job has *converged* when its gap is within the tolerance and no flat area is still owed its solution on
//! cells. It has *stalled* when no tile has any work left to do or, if the user has set a patience, when the gap has not
//! fallen by a twenty-fifth in that many rounds.

use seamline_model::controller::{Assessment, Policy, Standing, Sum};
use seamline_model::report::{self, Digest, Status};
use seamline_model::{Rect, Round, TileId, Tiling};
use serde::{Deserialize, Serialize};

use crate::LabelConfig;
use crate::directive::{Directive, LAG};
use crate::wake::Surroundings;

/// Tiles work by turns, so none has work left once this many rounds have passed without any.
const IDLE_ROUNDS: Round = 2;

/// For so many rounds a job waits for labels as good as its best, whose own round's bound meets the tolerance.
const PROVING_ROUNDS: Round = 4;

/// The tolerance of the tiles is halved at most this many times.
const HALVINGS_MAX: usize = 3;

const ROUNDING_HINT: &str = "the model's fractions cannot be rounded finely enough to prove this tolerance; \
                             give a larger one, or a model of whole numbers";

/// The sums of some tiles for one round. Energies are in the job's fixed-point units, which are `2^-shift` of the
/// model's.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PartialSums {
    /// The score that a labeling of energy 0 would have. This alone is in the model's units.
    pub ceiling: i128,
    /// See [`Grid::offset`](seamline_model::Grid::offset).
    pub offset: i128,
    pub energy: i128,
    /// A lower bound on the energy.
    pub bound: i128,
    /// The part of the energy that allows for the rounding of the model.
    pub remainder: i128,
    /// The tiles that have stopped making progress, and their part of the gap.
    pub retired_tiles: u64,
    pub retired_gap: i128,
    /// Whether a flat area is still owed its solution on cells.
    pub is_lift_owed: bool,
    /// The tile with the largest gap relative to its bound. In one tile's sums, that tile.
    pub worst: TileGap,
    /// This and the next two are sums over all rounds so far. A step is a visit, or the work of a node of the tree.
    pub steps: u64,
    pub border_bytes: u64,
    pub pixel_sweeps: u64,
    pub digest: Digest,
    /// For one tile's next round. A total has none.
    pub surroundings: Surroundings,
}

/// A tile's part of the gap and of the bound, with half of each of its seams.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TileGap {
    pub tile: TileId,
    pub local_gap: i64,
    pub bound: i64,
}

/// One tile's partial sums, with something more in their digest.
pub fn add_to_digest(sums: &[u8], more: Digest) -> bytes::Bytes {
    seamline_model::codec::amended(sums, |sums: &mut PartialSums| sums.digest = sums.digest.merge(more))
}

impl TileGap {
    fn ratio(self) -> f64 {
        self.local_gap as f64 / self.bound.max(1) as f64
    }
}

impl Sum for PartialSums {
    fn merge(self, other: PartialSums) -> PartialSums {
        let rank = |worst: TileGap| (worst.ratio(), worst.tile, worst.local_gap, worst.bound.abs());
        PartialSums {
            ceiling: self.ceiling + other.ceiling,
            offset: self.offset + other.offset,
            energy: self.energy + other.energy,
            bound: self.bound + other.bound,
            remainder: self.remainder + other.remainder,
            retired_tiles: self.retired_tiles + other.retired_tiles,
            retired_gap: self.retired_gap + other.retired_gap,
            is_lift_owed: self.is_lift_owed || other.is_lift_owed,
            steps: self.steps + other.steps,
            worst: if rank(self.worst) < rank(other.worst) { other.worst } else { self.worst },
            border_bytes: self.border_bytes + other.border_bytes,
            pixel_sweeps: self.pixel_sweeps + other.pixel_sweeps,
            digest: self.digest.merge(other.digest),
            surroundings: Surroundings::default(),
        }
    }
}

/// What the policy remembers from one round to the next.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct State {
    /// The best labeling's round and sums.
    best_round: Round,
    best: PartialSums,
    /// The highest lower bound, in the model's units, and the last round that had it.
    bound: i128,
    bound_round: Round,
    /// The tiles' steps so far, and the last round in which one made any or a directive is due.
    steps: u64,
    busy_round: Round,
    /// The gap when it last fell by a twenty-fifth, and that round.
    gap_mark: i128,
    progress_round: Round,
    directive: Directive,
}

impl State {
    /// If all tiles have gone to sleep, each tile's tolerance is halved. That wakes tiles that can still
    /// improve, to make up for those that retired in debt. It is not tried if the retired tiles' gap alone breaks the
    /// tolerance, or the rounding of the model does.
    fn direct(&mut self, round: Round, sums: &PartialSums, tolerance: f64) {
        let is_idle = round >= self.busy_round + IDLE_ROUNDS;
        let can_make_up = (sums.retired_gap.max(sums.remainder) as f64) < tolerance * sums.bound as f64;
        if is_idle && can_make_up && self.directive.halvings.len() < HALVINGS_MAX {
            self.directive.halvings.push(round);
            self.busy_round = round + LAG;
        }
    }
}

/// From a controller's state: how far the bound lies below the ceiling, in the grid's units. A gap is a share of that.
pub fn depth(controller_state: &[u8]) -> i128 {
    seamline_model::codec::decode::<State>(controller_state).bound
}

pub struct LabelPolicy {
    pub config: LabelConfig,
    pub tiling: Tiling,
    pub shift: u32,
    /// See [`Schedule::lenient_rounds`](crate::schedule::Schedule::lenient_rounds).
    pub lenient_rounds: Round,
    /// An offset is in `2^-offset_shift` of the grid's units.
    pub offset_shift: u32,
    /// See [`Remainders::unseen`](seamline_model::Remainders::unseen).
    pub unseen: i128,
}

impl Policy for LabelPolicy {
    type Sums = PartialSums;
    type State = State;
    type Directive = Directive;
    type Report = Report;
    type Summary = Summary;

    fn lag(&self) -> Round {
        LAG
    }

    fn max_rounds(&self) -> Round {
        self.config.max_rounds
    }

    fn assess(&self, round: Round, sums: &PartialSums, state: &mut State, _: &[State]) -> Assessment {
        if round == 0 {
            return Assessment::default();
        }
        // The model's costs are integers, and so is its least energy. So a lower bound on that may be rounded up.
        let bound = -(-sums.bound >> self.shift);
        if round == 1 || bound >= state.bound {
            (state.bound, state.bound_round) = (bound, round);
        }
        if round == 1 || sums.energy <= state.best.energy {
            (state.best, state.best_round) = (*sums, round);
        }
        // This is the absolute duality gap. The assertion's message speaks of scores, as clients do.
        let excess = self.energy(state) - state.bound;
        assert!(excess >= 0, "a bound is below a score");
        let is_within = self.gap(state).is_some_and(|gap| gap <= self.config.tolerance);

        if std::mem::replace(&mut state.steps, sums.steps) != sums.steps {
            state.busy_round = state
                .busy_round
                .max(round)
                .max(self.lenient_rounds + if self.lenient_rounds > 0 { IDLE_ROUNDS } else { 0 });
        }
        if round == 1 || 25 * excess <= 24 * state.gap_mark {
            (state.gap_mark, state.progress_round) = (excess, round);
        }
        state.direct(round, sums, self.config.tolerance);
        let stalls_at = match self.config.patience {
            // The rounded model has been solved exactly.
            _ if excess > 0 && excess == self.remainder(state) => round,
            Some(patience) => state.progress_round.saturating_add(patience),
            None => state.busy_round + IDLE_ROUNDS,
        };
        let standing = match is_within {
            true if excess > 0 && sums.is_lift_owed => Standing::Provisional,
            true if round < state.best_round + PROVING_ROUNDS && !self.is_proved_by_its_own_round(state) => {
                Standing::Provisional
            }
            true => Standing::Converged,
            false => Standing::Open,
        };
        Assessment { standing, stalls_at: Some(stalls_at), best_round: state.best_round, lacks_outputs: false }
    }

    fn direct(&self, _: Round, state: &mut State, _: bool) -> Directive {
        state.directive.clone()
    }

    fn report(&self, _: &PartialSums, state: &State) -> Report {
        let (best, worst) = (&state.best, state.best.worst);
        let Rect { top, left, .. } = self.tiling.rect(worst.tile);
        Report {
            bound: best.ceiling - (-best.offset >> self.offset_shift) - state.bound,
            score: best.ceiling + (best.offset >> self.offset_shift) - self.energy(state),
            gap: self.gap(state),
            worst_tile: WorstTile { top, left, gap: (worst.local_gap == 0 || worst.bound > 0).then(|| worst.ratio()) },
            digest: best.digest,
        }
    }

    fn summarise(&self, status: Option<Status>, sums: &PartialSums, state: &State) -> Summary {
        let sweeps = sums.pixel_sweeps as f64 / self.tiling.shape().pixels() as f64;
        let (allowed, remainder) = (self.config.tolerance * state.bound as f64, self.remainder(state));
        let is_too_coarse = remainder as f64 > allowed
            || (status == Some(Status::Stalled) && (self.energy(state) - state.bound - remainder) as f64 <= allowed);
        Summary {
            report: self.report(sums, state),
            hint: (status != Some(Status::Converged) && is_too_coarse).then_some(ROUNDING_HINT),
            best_round: state.best_round,
            bound_round: state.bound_round,
            tile: self.tiling.edge(),
            retired: (sums.retired_tiles > 0).then(|| Retired {
                tiles: sums.retired_tiles,
                gap: report::gap(sums.retired_gap >> self.shift, state.bound),
            }),
            stats: Stats { cut_edges: self.tiling.cut_edges(), border_bytes: sums.border_bytes, sweeps },
        }
    }
}

impl LabelPolicy {
    /// `(bound - score) / (ceiling - bound)` for the best labeling against the best bound.
    fn gap(&self, state: &State) -> Option<f64> {
        report::gap(self.energy(state) - state.bound, state.bound)
    }

    /// Whether the best labeling's own round has a bound within the tolerance. That is the proof which its map keeps.
    pub(crate) fn is_proved_by_its_own_round(&self, state: &State) -> bool {
        let bound = -(-state.best.bound >> self.shift);
        report::gap(self.energy(state) - bound, bound).is_some_and(|gap| gap <= self.config.tolerance)
    }

    /// By how much the gap of a round's own sums exceeds that of the best labeling and the best bound.
    pub(crate) fn setback(&self, sums: &PartialSums, state: &State) -> i128 {
        sums.energy - state.best.energy + (state.bound << self.shift) - sums.bound
    }

    /// The most that the best labeling's energy can be in the model as it was given, in whole units of the grid.
    fn energy(&self, state: &State) -> i128 {
        (state.best.energy >> self.shift) + self.unseen
    }

    /// The part of that which allows for the rounding of the model.
    fn remainder(&self, state: &State) -> i128 {
        (state.best.remainder >> self.shift) + self.unseen
    }
}

#[derive(Serialize)]
pub struct Report {
    bound: i128,
    score: i128,
    gap: Option<f64>,
    worst_tile: WorstTile,
    digest: Digest,
}

#[derive(Serialize)]
struct WorstTile {
    top: u64,
    left: u64,
    gap: Option<f64>,
}

#[derive(Serialize)]
pub struct Summary {
    #[serde(flatten)]
    report: Report,
    #[serde(skip_serializing_if = "Option::is_none")]
    hint: Option<&'static str>,
    best_round: Round,
    bound_round: Round,
    tile: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    retired: Option<Retired>,
    stats: Stats,
}

/// The tiles that had stopped making progress by the last round.
#[derive(Serialize)]
struct Retired {
    tiles: u64,
    /// Their part of the job's gap.
    gap: Option<f64>,
}

#[derive(Serialize)]
struct Stats {
    cut_edges: u64,
    border_bytes: u64,
    sweeps: f64,
}
