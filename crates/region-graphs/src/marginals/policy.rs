//! What a round of marginals adds up to, and what is reported of it.
//!
//! A job has converged when no two neighbouring beliefs differ by more than the tolerance in any label, and the bound
//! has come to rest. The result of any other is its last round that was not far worse than the earlier ones.

use seamline_model::Round;
use seamline_model::controller::{Assessment, Policy, Standing, Sum, Yardstick};
use seamline_model::graph::{Lift, SPAN_MAX, Score};
use seamline_model::report::{Digest, Failure, Status};
use serde::{Deserialize, Serialize};

use super::MarginalsConfig;
use super::pace::Governor;
use crate::scores::{ERROR, clamped, is_forbidden};

/// A job has stalled when the disagreement has not fallen by a tenth in so many rounds.
const PATIENCE: Round = 200;

/// Rounding may raise a bound that is at rest by so many nats.
const RISE_MAX: f64 = 1e-3;

/// Beyond so many nats a variable, beliefs may agree with each other and still be far from the true marginals.
const LOOSENESS_MAX: f64 = 0.02;
const LOOSE_WARNING: &str = "the couplings are too strong for the relaxation, so these marginals may be far from the \
                             true ones; the bound on log Z still holds";

const SUMMED_WARNING: &str = "some robust regions are too large to write out, and count for less than they should, so \
                              these marginals may be far from the true ones; the bound on log Z still holds";

const NO_LABELING: &str = "no allowed labeling was found, though there may be one; without one there are no marginals, \
                           so replace some forbidden entries by low scores";

const TOO_DEEP: &str = "every labeling scores so far below the sum of the factors' best entries that the evidence along \
                        the forbidden entries may add up to more than marginals can carry; write -inf for what is \
                        forbidden, and smaller numbers for what is not";

const SEAMS_HINT: &str = "strong couplings agree only slowly across seams; a larger --tile is quicker and more exact";

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PartialSums {
    /// In the solver's units.
    pub dual: i128,
    /// The most that the dual can be without messages, if sums along forbidden entries may exceed a message's range.
    ///
    /// A message that is cut short still leaves a true bound. It changes a belief only if it stands against as much
    /// evidence from its other side, and then it lowers the dual by its whole range, which is twice [`SPAN_MAX`]. So a
    /// dual within [`SPAN_MAX`] of this shows that the long sums were only those of labels that are out of reach.
    pub ceiling: Option<i128>,
    /// How many exponentials went into it.
    pub terms: u64,
    pub is_infeasible: bool,
    /// Whether the search for an allowed labeling left that open.
    pub may_be_infeasible: bool,
    pub disagreement: f64,
    /// The worst tile's [looseness](super::tile::Tile::looseness).
    pub looseness: f64,
    /// The worst region's part of that, if it is a robust one that is summed over its common label.
    pub summed_looseness: f64,
    /// The tiles that have their exact answer, and sleep.
    pub exact_tiles: u64,
    pub links: u64,
    pub cut_regions: u64,
    /// Over all rounds so far.
    pub border_bytes: u64,
    pub digest: Digest,
}

impl PartialSums {
    /// Adds a term of the dual.
    pub fn count(&mut self, term: Score) {
        if is_forbidden(term) { self.is_infeasible = true } else { self.dual += i128::from(term) }
    }
}

impl Sum for PartialSums {
    fn merge(self, other: PartialSums) -> PartialSums {
        PartialSums {
            dual: self.dual + other.dual,
            ceiling: self.ceiling.into_iter().chain(other.ceiling).reduce(|one, other| one + other),
            terms: self.terms + other.terms,
            is_infeasible: self.is_infeasible || other.is_infeasible,
            may_be_infeasible: self.may_be_infeasible || other.may_be_infeasible,
            disagreement: self.disagreement.max(other.disagreement),
            looseness: self.looseness.max(other.looseness),
            summed_looseness: self.summed_looseness.max(other.summed_looseness),
            exact_tiles: self.exact_tiles + other.exact_tiles,
            links: self.links + other.links,
            cut_regions: self.cut_regions + other.cut_regions,
            border_bytes: self.border_bytes + other.border_bytes,
            digest: self.digest.merge(other.digest),
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct State {
    /// The least bound so far.
    log_z_bound: Option<f64>,
    /// The last round's bound.
    last: f64,
    /// The disagreement when it last made progress, and that round.
    disagreement_mark: f64,
    progress_round: Round,
    /// The round whose beliefs are the result so far, and its sums.
    best_round: Round,
    best: PartialSums,
    yardstick: Yardstick,
    governor: Governor,
}

pub struct MarginalsPolicy {
    pub config: MarginalsConfig,
    /// In the solver's units.
    pub temperature: f64,
    pub tiles: u32,
    /// With counting numbers the looseness is not estimated.
    pub has_counts: bool,
    pub lift: Lift,
}

impl Policy for MarginalsPolicy {
    type Sums = PartialSums;
    type State = State;
    /// How often short steps are halved.
    type Directive = u32;
    type Report = Report;
    type Summary = Summary;

    /// Little is ever directed, so this mostly limits how far tiles run ahead.
    fn lag(&self) -> Round {
        if self.tiles == 1 { 1 } else { 8 }
    }

    fn max_rounds(&self) -> Round {
        self.config.max_rounds
    }

    fn assess(&self, round: Round, sums: &PartialSums, state: &mut State, _: &[State]) -> Assessment {
        let dual = sums.dual as f64 / self.temperature;
        // The dual is a sum of integers, so its size costs only the roundings of these two lines.
        let bound = dual + ERROR * sums.terms as f64 + 4.0 * f64::EPSILON * dual.abs();
        let fall = state.last - bound;
        state.last = bound;
        if round == 0 {
            return Assessment::default();
        }
        if sums.is_infeasible {
            state.log_z_bound = None;
            return Assessment { standing: Standing::Failed(Failure::infeasible()), ..Assessment::default() };
        }
        state.log_z_bound = Some(state.log_z_bound.map_or(bound, |least| least.min(bound)));
        if sums.may_be_infeasible {
            let failure = Failure { status: "no_labeling", reason: NO_LABELING.into() };
            return Assessment { standing: Standing::Failed(failure), ..Assessment::default() };
        }
        if self.lift.may_have_changed(bound * self.config.temperature) {
            return Assessment { standing: Standing::Failed(clamped()), ..Assessment::default() };
        }
        if sums.ceiling.is_some_and(|ceiling| ceiling - sums.dual > SPAN_MAX.into()) {
            let failure = Failure { status: "no_labeling", reason: TOO_DEEP.into() };
            return Assessment { standing: Standing::Failed(failure), ..Assessment::default() };
        }
        let has_slowed = sums.links > 0 && !self.has_counts && state.governor.observe(round, sums.disagreement);
        if round == 1 || has_slowed || sums.disagreement < 0.9 * state.disagreement_mark {
            state.disagreement_mark = sums.disagreement;
            state.progress_round = round;
        }
        // Copies hear of their final weights in round 2.
        let agrees = sums.disagreement <= self.config.tolerance && (round >= 2 || sums.links == 0);
        // Labels that nobody believes in can still hold the bound up.
        let slack = self.config.tolerance * (1.0 + bound.abs() / 100.0);
        // Tiles that swing can all believe in one label for a while. They agree then, but their bound is far from its least.
        let excess = bound - state.log_z_bound.unwrap_or(bound);
        let is_swinging = sums.links > 0 && (-fall > slack.max(RISE_MAX) || excess > 50.0 * slack.max(RISE_MAX));
        let is_at_rest = fall <= slack && !is_swinging;
        // Until copies have their final weights, a round's figures are not those of the same relaxation.
        if round < 2 || state.yardstick.admits(sums.disagreement, bound) || (agrees && is_at_rest) {
            (state.best_round, state.best) = (round, *sums);
        }
        Assessment {
            standing: if agrees && is_at_rest { Standing::Converged } else { Standing::Open },
            stalls_at: Some(state.progress_round.saturating_add(self.config.patience.unwrap_or(PATIENCE))),
            best_round: state.best_round,
            lacks_outputs: false,
        }
    }

    fn direct(&self, _: Round, state: &mut State, _: bool) -> u32 {
        state.governor.halvings
    }

    fn report(&self, sums: &PartialSums, state: &State) -> Report {
        let log_z_bound = state.log_z_bound.map(|bound| self.lift.undo(bound, self.config.temperature));
        Report { log_z_bound, disagreement: sums.disagreement, digest: sums.digest }
    }

    fn summarise(&self, status: Option<Status>, sums: &PartialSums, state: &State) -> Summary {
        let is_slow = status.is_some_and(|status| status != Status::Converged);
        let (stats, sums) = (
            Stats { cut_edges: sums.cut_regions, border_bytes: sums.border_bytes, links: sums.links },
            if status.is_some() { &state.best } else { sums },
        );
        let warnings =
            [(sums.summed_looseness > LOOSENESS_MAX, SUMMED_WARNING), (sums.looseness > LOOSENESS_MAX, LOOSE_WARNING)];
        Summary {
            report: self.report(sums, state),
            hint: (is_slow && sums.links > 0).then_some(SEAMS_HINT),
            looseness: (!self.has_counts).then_some(sums.looseness),
            warning: warnings.into_iter().find(|&(applies, _)| applies).map(|(_, warning)| warning),
            stats,
        }
    }
}

#[derive(Serialize)]
pub struct Report {
    log_z_bound: Option<f64>,
    disagreement: f64,
    digest: Digest,
}

#[derive(Serialize)]
pub struct Summary {
    #[serde(flatten)]
    report: Report,
    #[serde(skip_serializing_if = "Option::is_none")]
    hint: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    looseness: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    warning: Option<&'static str>,
    stats: Stats,
}

#[derive(Serialize)]
struct Stats {
    cut_edges: u64,
    border_bytes: u64,
    links: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_last_round_that_is_far_worse_than_an_earlier_one_is_not_the_result() {
        let (config, lift) = (MarginalsConfig::default(), Lift::default());
        let policy = MarginalsPolicy { config, temperature: 1.0, tiles: 4, has_counts: false, lift };
        let mut state = State::default();
        let mut best_after = |round, disagreement, dual| {
            let sums = PartialSums { disagreement, dual, links: 1, ..PartialSums::default() };
            let best = policy.assess(round, &sums, &mut state, &[]).best_round;
            (best, policy.summarise(Some(Status::Stalled), &sums, &state).report.disagreement)
        };
        assert_eq!(best_after(2, 0.01, 100), (2, 0.01));
        assert_eq!(best_after(3, 0.2, 99), (3, 0.2));
        assert_eq!(best_after(4, 0.9, 150), (3, 0.2));
        assert_eq!(best_after(5, 0.015, 101), (5, 0.015));
    }
}
