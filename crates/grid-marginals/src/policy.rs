//! What a round adds up to, what is reported of it, and when the tiles are asked for their beliefs.
//!
//! Beliefs are as large as the model, so records carry them only when asked: once the beliefs agree, in the last round
//! allowed, and at rare checkpoints for those who fetch a running job. A job ends only with a round that has them all.
//! If that round is far worse than an earlier such round, the earlier one is the result.

use seamline_model::controller::{Assessment, Policy, Standing, Sum, Yardstick};
use seamline_model::report::{Digest, Status};
use seamline_model::{Round, Tiling};
use serde::{Deserialize, Serialize};

use crate::config::MarginalsConfig;
use crate::pace::{Governor, Pace};

/// Rounds from a decision to the tiles.
pub(crate) const LAG: Round = 4;

/// The rounds whose beliefs are saved in any case.
const CHECKPOINTS: [Round; 5] = [16, 64, 256, 1024, 4096];

/// A job has stalled after this many rounds without progress.
const PATIENCE: Round = 100;

/// Two tiles that [overlap](crate::overlap) have solved their seam independently, so their difference is that of two
/// whole errors, and not of one step. It may be so many tolerances.
pub(crate) const OVERLAP_ALLOWANCE: f64 = 5.0;

/// The nats in a unit of the partial sums' bounds.
const UNIT: f64 = 1.0 / (1u64 << 40) as f64;

/// The sums of some tiles for one round.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PartialSums {
    /// On log Z, in [`UNIT`]s.
    pub bound: i128,
    /// See [`Grid::offset`](seamline_model::Grid::offset).
    pub offset: i128,
    pub disagreement: f64,
    /// The same on the seams of tiles that have solved themselves with a margin.
    pub overlap: f64,
    /// Whether some tile is still improving its multipliers.
    pub is_balancing: bool,
    /// Whether some border is not empty.
    pub is_sending: bool,
    /// Whether some record has no output.
    pub lacks_beliefs: bool,
    /// Sums over all rounds so far.
    pub border_bytes: u64,
    pub pixel_passes: u64,
    pub digest: Digest,
    /// In one tile's partial sums, a hash of its part of the model, if that could change.
    pub input: u64,
}

/// One tile's partial sums, with something more in their digest.
pub fn add_to_digest(sums: &[u8], more: Digest) -> bytes::Bytes {
    seamline_model::codec::amended(sums, |sums: &mut PartialSums| sums.digest = sums.digest.merge(more))
}

impl PartialSums {
    /// A tile's part of the bound, rounded up.
    pub fn bound_of(dual: f64, slack: f64) -> i128 {
        assert!(dual.is_finite() && slack.is_finite(), "a tile's bound is {dual} + {slack}");
        ((dual + slack).next_up() / UNIT).ceil() as i128
    }
}

impl Sum for PartialSums {
    fn merge(self, other: PartialSums) -> PartialSums {
        PartialSums {
            bound: self.bound + other.bound,
            offset: self.offset + other.offset,
            disagreement: self.disagreement.max(other.disagreement),
            overlap: self.overlap.max(other.overlap),
            is_balancing: self.is_balancing || other.is_balancing,
            is_sending: self.is_sending || other.is_sending,
            lacks_beliefs: self.lacks_beliefs || other.lacks_beliefs,
            border_bytes: self.border_bytes + other.border_bytes,
            pixel_passes: self.pixel_passes + other.pixel_passes,
            digest: self.digest.merge(other.digest),
            input: 0,
        }
    }
}

/// What the tiles are told.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Directive {
    /// The round whose records must carry beliefs.
    pub asked_round: Round,
    pub pace: Pace,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct State {
    /// The least so far.
    bound: i128,
    /// The last round that had all beliefs and was not far worse than the earlier such rounds, with its sums.
    best_round: Round,
    best: PartialSums,
    yardstick: Yardstick,
    governor: Governor,
    /// The last round that beliefs were asked for.
    asked_round: Round,
    /// The bound and the disagreement when each last made progress, and the last round in which one did.
    bound_mark: i128,
    disagreement_mark: f64,
    progress_round: Round,
}

pub struct MarginalsPolicy {
    pub config: MarginalsConfig,
    pub tiling: Tiling,
    /// Whether the model is a chain. Its job runs until no message changes at all, which makes the answer exact.
    pub is_exact: bool,
    /// The temperature of the tiles, which may be above that of the config.
    pub temperature: f64,
    /// The grid's units in one of an offset.
    pub offset_unit: f64,
}

impl Policy for MarginalsPolicy {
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

    /// Progress is a fall of 4% in the disagreement, or of a thousandth of a nat in the bound. On a chain it is any
    /// message that is still on its way.
    fn assess(&self, round: Round, sums: &PartialSums, state: &mut State, _: &[State]) -> Assessment {
        if round == 0 {
            *state = State { bound: sums.bound, bound_mark: sums.bound, disagreement_mark: 1.0, ..State::default() };
        }
        state.bound = state.bound.min(sums.bound);
        if (state.bound_mark - state.bound) as f64 * UNIT > 1e-3 {
            state.bound_mark = state.bound;
            state.progress_round = round;
        }
        let disagreement = sums.disagreement.max(sums.overlap / OVERLAP_ALLOWANCE);
        if disagreement < 0.96 * state.disagreement_mark {
            state.disagreement_mark = disagreement;
            state.progress_round = round;
        }
        let is_propagating = self.is_exact && sums.is_sending;
        if is_propagating {
            state.progress_round = round;
        }
        let (agrees, bound) = (disagreement <= self.config.tolerance && !is_propagating, sums.bound as f64 * UNIT);
        let has_loops_through_seams = !self.is_exact && self.tiling.tiles() > 1;
        if has_loops_through_seams && state.governor.observe(round, disagreement, bound, state.progress_round) {
            (state.disagreement_mark, state.progress_round) = (disagreement, round);
        }
        if !sums.lacks_beliefs && (round == 0 || state.yardstick.admits(disagreement, bound) || agrees || self.is_exact)
        {
            (state.best_round, state.best) = (round, *sums);
        }
        Assessment {
            standing: if agrees { Standing::Converged } else { Standing::Open },
            stalls_at: Some(state.progress_round + PATIENCE),
            best_round: state.best_round,
            lacks_outputs: sums.lacks_beliefs || round == 0,
        }
    }

    fn direct(&self, round: Round, state: &mut State, is_ending: bool) -> Directive {
        let due = round.saturating_add(LAG);
        if (is_ending && state.asked_round <= round) || due == self.config.max_rounds || CHECKPOINTS.contains(&due) {
            state.asked_round = due;
        }
        Directive { asked_round: state.asked_round, pace: state.governor.pace }
    }

    fn report(&self, sums: &PartialSums, state: &State) -> Report {
        // T log Z grows with T, so a bound at a higher temperature holds at a lower one.
        let bound = state.bound as f64 * UNIT * (self.temperature / self.config.temperature);
        let offset = sums.offset as f64 * self.offset_unit / self.config.temperature;
        Report {
            log_z_bound: bound + offset + (bound.abs() + offset.abs()) * 4.0 * f64::EPSILON,
            disagreement: sums.disagreement,
            top: self.config.top,
            overlap: (sums.overlap > 0.0).then_some(sums.overlap),
            digest: (!sums.lacks_beliefs).then_some(sums.digest),
        }
    }

    fn summarise(&self, _: Option<Status>, sums: &PartialSums, state: &State) -> Summary {
        let passes = sums.pixel_passes as f64 / self.tiling.shape().pixels() as f64;
        let stats = Stats { cut_edges: self.tiling.cut_edges(), border_bytes: sums.border_bytes, passes };
        Summary { report: self.report(&state.best, state), tile: self.tiling.edge(), stats }
    }
}

#[derive(Serialize)]
pub struct Report {
    log_z_bound: f64,
    disagreement: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    overlap: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    top: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    digest: Option<Digest>,
}

#[derive(Serialize)]
pub struct Summary {
    #[serde(flatten)]
    report: Report,
    tile: u64,
    stats: Stats,
}

#[derive(Serialize)]
struct Stats {
    cut_edges: u64,
    border_bytes: u64,
    passes: f64,
}

#[cfg(test)]
mod tests {
    use seamline_model::Shape;

    use super::*;

    #[test]
    fn a_last_round_that_is_far_worse_than_an_earlier_one_is_not_the_result() {
        let tiling = Tiling::new(Shape { height: 64, width: 64, labels: 3 }, 32).unwrap();
        let config = MarginalsConfig::default();
        let policy = MarginalsPolicy { config, tiling, is_exact: false, temperature: 1.0, offset_unit: 1.0 };
        let mut state = State::default();
        let mut best_after = |round, disagreement, nats: i128| {
            let sums = PartialSums { disagreement, bound: nats << 40, ..PartialSums::default() };
            let best = policy.assess(round, &sums, &mut state, &[]).best_round;
            (best, policy.summarise(Some(Status::Stalled), &sums, &state).report.disagreement)
        };
        best_after(0, 0.001_1, 200);
        assert_eq!(best_after(16, 0.01, 100), (16, 0.01));
        assert_eq!(best_after(64, 0.2, 99), (64, 0.2));
        assert_eq!(best_after(70, 0.9, 150), (64, 0.2));
        assert_eq!(best_after(80, 0.015, 101), (80, 0.015));
    }
}
