//! Adds up a round of marginals, reports it, and decides whether the job ends.
//!
//! A job has converged when no two neighbouring beliefs differ by more than the tolerance in any label, and the bound
//! has come to rest.

use seamline_model::graph::Score;
use seamline_model::report::{Digest, Status};
use seamline_model::{Decision, Round, codec};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{MarginalsConfig, Scale};
use crate::ending;
use crate::scores::{ERROR, is_forbidden};

/// A job has stalled when the disagreement has not fallen by a tenth in so many rounds.
const PATIENCE: Round = 200;

/// Beyond so many nats a variable, beliefs may agree with each other and still be far from the true marginals.
const LOOSENESS_MAX: f64 = 0.02;
const LOOSE_WARNING: &str = "the couplings are too strong for the relaxation, so these marginals may be far from the \
                             true ones; the bound on log Z still holds";

const SEAMS_HINT: &str = "strong couplings agree only slowly across seams; a larger --tile is quicker and more exact";

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct PartialSums {
    /// In the solver's units.
    pub dual: i128,
    /// How many exponentials went into it.
    pub terms: u64,
    pub is_infeasible: bool,
    pub disagreement: f64,
    /// The worst tile's [looseness](super::tile::Tile::looseness).
    pub looseness: f64,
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

    pub fn merge(self, other: PartialSums) -> PartialSums {
        PartialSums {
            dual: self.dual + other.dual,
            terms: self.terms + other.terms,
            is_infeasible: self.is_infeasible || other.is_infeasible,
            disagreement: self.disagreement.max(other.disagreement),
            looseness: self.looseness.max(other.looseness),
            exact_tiles: self.exact_tiles + other.exact_tiles,
            links: self.links + other.links,
            cut_regions: self.cut_regions + other.cut_regions,
            border_bytes: self.border_bytes + other.border_bytes,
            digest: self.digest.merge(other.digest),
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ControllerState {
    /// The least bound so far.
    log_z_bound: Option<f64>,
    /// The last round's bound.
    last: f64,
    /// The disagreement when it last made progress, and that round.
    mark: Option<(f64, Round)>,
}

pub(super) fn decision(
    config: MarginalsConfig,
    scale: Scale,
    round: Round,
    mut controller_state: ControllerState,
    partial_sums: PartialSums,
) -> Decision {
    let bound = partial_sums.dual as f64 / scale.temperature;
    let bound = bound + ERROR * (partial_sums.terms as f64 + bound.abs());
    let fall = std::mem::replace(&mut controller_state.last, bound) - bound;
    if round == 0 {
        return Decision { controller_state: codec::encode(&controller_state), ..Decision::default() };
    }
    controller_state.log_z_bound = Some(controller_state.log_z_bound.map_or(bound, |least| least.min(bound)))
        .filter(|_| !partial_sums.is_infeasible);
    if controller_state.mark.is_none_or(|(mark, _)| partial_sums.disagreement < 0.9 * mark) {
        controller_state.mark = Some((partial_sums.disagreement, round));
    }
    // Copies hear of their final weights in round 2.
    let agrees = partial_sums.disagreement <= config.tolerance && (round >= 2 || partial_sums.links == 0);
    // Labels that nobody believes in can still hold the bound up.
    let agrees = agrees && fall <= config.tolerance * (1.0 + bound.abs() / 100.0);
    let has_stalled =
        controller_state.mark.is_some_and(|(_, since)| round - since >= config.patience.unwrap_or(PATIENCE));
    let event = |mut event: Value| {
        event["round"] = json!(round);
        event["log_z_bound"] = json!(controller_state.log_z_bound);
        event["disagreement"] = json!(partial_sums.disagreement);
        event["digest"] = json!(partial_sums.digest.to_string());
        event
    };
    let ending = Status::of(agrees, has_stalled || partial_sums.is_infeasible, round >= config.max_rounds).map(|status| {
        let mut done = event(json!({"event": "done", "status": status}));
        if partial_sums.is_infeasible {
            ending::fail_as_infeasible(&mut done);
        } else if status != Status::Converged && partial_sums.links > 0 {
            done["hint"] = json!(SEAMS_HINT);
        }
        done["looseness"] = json!(partial_sums.looseness);
        if partial_sums.looseness > LOOSENESS_MAX {
            done["warning"] = json!(LOOSE_WARNING);
        }
        done["stats"] =
            json!({"cut_edges": partial_sums.cut_regions, "border_bytes": partial_sums.border_bytes, "links": partial_sums.links});
        done.to_string()
    });
    Decision {
        report: Some(event(json!({"event": "round"})).to_string()),
        best_round: if partial_sums.is_infeasible { 0 } else { round },
        controller_state: codec::encode(&controller_state),
        directive: Default::default(),
        ending,
    }
}
