//! Adds up a round, reports it, and decides whether the job ends.
//!
//! A job has *converged* when its gap is within the tolerance and it has no *suspect gap* left. That is the gap in
//! places where the global figure could hide a wrong area: in and around blanks, and in tiles that are far worse than
//! the tolerance. Where the relaxation is loose neither need ever close, so the job also ends once they stop closing.

use seamline_model::report::{self, Digest, Status};
use seamline_model::{Round, TileId, Tiling, Verdict};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{LabelConfig, codec};

/// Rounds from a verdict to the tiles, and so the furthest that any can run ahead.
pub(crate) const LAG: Round = 16;

/// A job has stalled after this many rounds without progress: time for a directive to arrive and to work.
const PATIENCE: Round = LAG + 24;

/// Within the tolerance, a bad patch has less time to mend: a whole large job may be waiting for it.
const PATCH_PATIENCE: Round = 12;

/// A blank has more: its label may have to wait for a stale scent to fade, which shows as no progress.
const BLANK_PATIENCE: Round = 64;

/// A labeling that costs twice the bound has a whole blank wrong, and shows no progress while its label is on the way.
const WRONG_BLANK_PATIENCE: Round = 5 * PATIENCE;

/// After this many rounds without progress, tiles that sleep within the tolerance are asked for more.
const ROUNDS_BEFORE_SQUEEZE: Round = 3;

/// The sums of some tiles for one round. Energies are in the job's units.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PartialSums {
    /// In the model's units.
    pub ceiling: i128,
    pub energy: i128,
    /// A lower bound on the energy.
    pub bound: i128,
    pub suspect_gap: i128,
    /// Whether some of that is a blank's.
    pub is_blank_suspect: bool,
    /// The most that reaches a tile from its neighbours.
    pub unrest: u8,
    /// The worst tile. In one tile's sums, that tile.
    pub worst: TileGap,
    /// Sums over all rounds so far.
    pub border_bytes: u64,
    pub pixel_sweeps: u64,
    pub digest: Digest,
}

/// A tile's part of the gap and of the bound, with half of each of its seams.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TileGap {
    pub tile: TileId,
    pub local_gap: i64,
    pub bound: i64,
}

impl TileGap {
    fn ratio(self) -> f64 {
        self.local_gap as f64 / self.bound.max(1) as f64
    }
}

impl PartialSums {
    pub fn merge(self, other: PartialSums) -> PartialSums {
        let rank = |worst: TileGap| (worst.ratio(), worst.tile, worst.local_gap, worst.bound.abs());
        PartialSums {
            ceiling: self.ceiling + other.ceiling,
            energy: self.energy + other.energy,
            bound: self.bound + other.bound,
            suspect_gap: self.suspect_gap + other.suspect_gap,
            is_blank_suspect: self.is_blank_suspect || other.is_blank_suspect,
            unrest: self.unrest.max(other.unrest),
            worst: if rank(self.worst) < rank(other.worst) { other.worst } else { self.worst },
            border_bytes: self.border_bytes + other.border_bytes,
            pixel_sweeps: self.pixel_sweeps + other.pixel_sweeps,
            digest: self.digest.merge(other.digest),
        }
    }
}

/// What the tiles are told.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Directive {
    /// How often to halve the tolerance. Some tiles cannot reach it, and the others must make up for them.
    pub squeeze: u8,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ControllerState {
    /// The best labeling's round and sums.
    best_round: Round,
    best: PartialSums,
    /// The highest lower bound, in the model's units, and the last round that had it.
    bound: i128,
    bound_round: Round,
    /// The gap, the suspect gap and the bound when each last made progress, and the last round in which one did.
    marks: [Option<i128>; 2],
    bound_mark: i128,
    progress_round: Round,
    pixel_sweeps: u64,
    directive: Directive,
}

impl ControllerState {
    /// Progress is a fall of a quarter in the suspect gap or of 4% in the gap, or a bound that has closed 1% of the gap.
    /// Less from the labeling alone is luck, which a loose model has for hundreds of rounds.
    fn note_progress(&mut self, round: Round, excess: i128, suspect_gap: i128) {
        if excess > 0 && 100 * (self.bound - self.bound_mark) >= excess {
            (self.bound_mark, self.progress_round) = (self.bound, round);
        }
        let figures = [(excess, 96), (suspect_gap, 75)];
        for (mark, (now, percent)) in self.marks.iter_mut().zip(figures) {
            if now > 0 && mark.is_none_or(|mark| 100 * now <= percent * mark) {
                (*mark, self.progress_round) = (Some(now), round);
            }
        }
    }
}

pub(crate) struct Controller {
    pub config: LabelConfig,
    pub tiling: Tiling,
    pub shift: u32,
}

impl Controller {
    pub fn verdict(&self, round: Round, mut state: ControllerState, sums: PartialSums) -> Verdict {
        if round == 0 {
            return Verdict::default();
        }
        // The optimum is a whole number, so a bound on it may be rounded up.
        let bound = -(-sums.bound >> self.shift);
        if round == 1 || bound >= state.bound {
            (state.bound, state.bound_round) = (bound, round);
        }
        if round == 1 || sums.energy <= state.best.energy {
            (state.best, state.best_round) = (sums, round);
        }
        if round == 1 {
            state.bound_mark = bound;
        }
        let excess = (state.best.energy >> self.shift) - state.bound;
        assert!(excess >= 0, "a bound is below a score");
        let is_within = self.gap(&state, &state.best).is_some_and(|gap| gap <= self.config.tolerance);

        state.note_progress(round, if is_within { 0 } else { excess }, sums.suspect_gap);
        let waited = round - state.progress_round;
        let is_idle = std::mem::replace(&mut state.pixel_sweeps, sums.pixel_sweeps) == sums.pixel_sweeps;
        if !is_within && (is_idle || waited >= ROUNDS_BEFORE_SQUEEZE) {
            state.directive.squeeze = (state.directive.squeeze + 1).min(8);
        }
        let is_sure = excess == 0 || is_idle || state.best.suspect_gap == 0;
        let is_last = round >= self.config.max_rounds;
        let patience = match (is_within, sums.is_blank_suspect) {
            (true, false) => PATCH_PATIENCE,
            (false, true) if excess > state.bound => WRONG_BLANK_PATIENCE,
            (_, true) => BLANK_PATIENCE,
            _ => PATIENCE,
        };
        let has_stalled = waited >= self.config.patience.unwrap_or(patience);
        let status = Status::of(is_within && (is_sure || has_stalled || is_last), has_stalled, is_last);

        let ending = status.map(|status| {
            let mut done = self.event(json!({"event": "done", "status": status}), round, &state, &state.best);
            done["best_round"] = json!(state.best_round);
            done["bound_round"] = json!(state.bound_round);
            done["tile"] = json!(self.tiling.edge());
            done["stats"] = json!({
                "cut_edges": self.tiling.cut_edges(),
                "border_bytes": sums.border_bytes,
                "sweeps": sums.pixel_sweeps as f64 / self.tiling.shape().pixels() as f64,
            });
            done.to_string()
        });
        Verdict {
            report: Some(self.event(json!({"event": "round"}), round, &state, &sums).to_string()),
            directive: if state.directive.squeeze == 0 { Default::default() } else { codec::encode(&state.directive) },
            best_round: state.best_round,
            memo: codec::encode(&state),
            ending,
        }
    }

    /// `(bound - score) / (ceiling - bound)` for a labeling against the best bound.
    fn gap(&self, state: &ControllerState, labeling: &PartialSums) -> Option<f64> {
        report::gap((labeling.energy >> self.shift) - state.bound, state.bound)
    }

    fn event(&self, mut event: Value, round: Round, state: &ControllerState, labeling: &PartialSums) -> Value {
        let (worst, rect) = (labeling.worst, self.tiling.rect(labeling.worst.tile));
        let worst_gap = (worst.local_gap == 0 || worst.bound > 0).then(|| worst.ratio());
        event["round"] = json!(round);
        event["bound"] = json!((labeling.ceiling - state.bound) as i64);
        event["score"] = json!((labeling.ceiling - (labeling.energy >> self.shift)) as i64);
        event["gap"] = json!(self.gap(state, labeling));
        event["worst_tile"] = json!({"top": rect.top, "left": rect.left, "gap": worst_gap});
        event["digest"] = json!(labeling.digest.to_string());
        event
    }
}
