//! Adds up a round of marginals, reports it, and decides whether the job ends.
//!
//! A job has converged when no two neighbouring beliefs differ by more than the tolerance in any label, and the bound
//! has come to rest.

use seamline_model::graph::Score;
use seamline_model::report::{Digest, Status};
use seamline_model::{Round, Verdict, codec};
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
pub(super) struct Tally {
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

impl Tally {
    /// Adds a term of the dual.
    pub fn count(&mut self, term: Score) {
        if is_forbidden(term) { self.is_infeasible = true } else { self.dual += i128::from(term) }
    }

    pub fn merge(self, other: Tally) -> Tally {
        Tally {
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
pub(super) struct Memo {
    /// The least bound so far.
    log_z_bound: Option<f64>,
    /// The last round's bound.
    last: f64,
    /// The disagreement when it last made progress, and that round.
    mark: Option<(f64, Round)>,
}

pub(super) fn verdict(config: MarginalsConfig, scale: Scale, round: Round, mut memo: Memo, tally: Tally) -> Verdict {
    let bound = tally.dual as f64 / scale.temperature;
    let bound = bound + ERROR * (tally.terms as f64 + bound.abs());
    let fall = std::mem::replace(&mut memo.last, bound) - bound;
    if round == 0 {
        return Verdict { memo: codec::encode(&memo), ..Verdict::default() };
    }
    memo.log_z_bound = Some(memo.log_z_bound.map_or(bound, |least| least.min(bound))).filter(|_| !tally.is_infeasible);
    if memo.mark.is_none_or(|(mark, _)| tally.disagreement < 0.9 * mark) {
        memo.mark = Some((tally.disagreement, round));
    }
    // Copies hear of their final weights in round 2.
    let agrees = tally.disagreement <= config.tolerance && (round >= 2 || tally.links == 0);
    // Labels that nobody believes in can still hold the bound up.
    let agrees = agrees && fall <= config.tolerance * (1.0 + bound.abs() / 100.0);
    let has_stalled = memo.mark.is_some_and(|(_, since)| round - since >= config.patience.unwrap_or(PATIENCE));
    let event = |mut event: Value| {
        event["round"] = json!(round);
        event["log_z_bound"] = json!(memo.log_z_bound);
        event["disagreement"] = json!(tally.disagreement);
        event["digest"] = json!(tally.digest.to_string());
        event
    };
    let ending = Status::of(agrees, has_stalled || tally.is_infeasible, round >= config.max_rounds).map(|status| {
        let mut done = event(json!({"event": "done", "status": status}));
        if tally.is_infeasible {
            ending::fail_as_infeasible(&mut done);
        } else if status != Status::Converged && tally.links > 0 {
            done["hint"] = json!(SEAMS_HINT);
        }
        done["looseness"] = json!(tally.looseness);
        if tally.looseness > LOOSENESS_MAX {
            done["warning"] = json!(LOOSE_WARNING);
        }
        done["stats"] =
            json!({"cut_edges": tally.cut_regions, "border_bytes": tally.border_bytes, "links": tally.links});
        done.to_string()
    });
    Verdict {
        report: Some(event(json!({"event": "round"})).to_string()),
        best_round: if tally.is_infeasible { 0 } else { round },
        memo: codec::encode(&memo),
        directive: Default::default(),
        ending,
    }
}
