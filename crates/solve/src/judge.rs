//! Adds up a round, reports it, and decides whether the job ends.
//!
//! A job has *converged* when its gap is within the tolerance and it has no *doubt* left. Doubt is the gap in places
//! where the global figure could hide a wrong area: in and around blanks, and in tiles that are far worse than the
//! tolerance. Where the relaxation is loose neither need ever close, so the job also ends once they stop closing.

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
pub(crate) struct Tally {
    /// In the model's units.
    pub ceiling: i128,
    pub energy: i128,
    /// A lower bound on the energy.
    pub bound: i128,
    pub doubt: i128,
    /// Whether some of that is a blank's.
    pub doubts_blank: bool,
    /// The most that reaches a tile from its neighbours.
    pub unrest: u8,
    /// The worst tile. In one tile's tally, that tile.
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
    pub slack: i64,
    pub bound: i64,
}

impl TileGap {
    fn ratio(self) -> f64 {
        self.slack as f64 / self.bound.max(1) as f64
    }
}

impl Tally {
    pub fn merge(self, other: Tally) -> Tally {
        let rank = |worst: TileGap| (worst.ratio(), worst.tile, worst.slack, worst.bound.abs());
        Tally {
            ceiling: self.ceiling + other.ceiling,
            energy: self.energy + other.energy,
            bound: self.bound + other.bound,
            doubt: self.doubt + other.doubt,
            doubts_blank: self.doubts_blank || other.doubts_blank,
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
pub(crate) struct Memo {
    /// The best labeling's round and sums.
    best_round: Round,
    best: Tally,
    /// The highest lower bound, in the model's units, and the last round that had it.
    bound: i128,
    bound_round: Round,
    /// The gap, the doubt and the bound when each last made progress, and the last round in which one did.
    marks: [Option<i128>; 2],
    bound_mark: i128,
    progress_round: Round,
    pixel_sweeps: u64,
    directive: Directive,
}

impl Memo {
    /// Progress is a fall of a quarter in the doubt or of 4% in the gap, or a bound that has closed 1% of the gap.
    /// Less from the labeling alone is luck, which a loose model has for hundreds of rounds.
    fn note_progress(&mut self, round: Round, excess: i128, doubt: i128) {
        if excess > 0 && 100 * (self.bound - self.bound_mark) >= excess {
            (self.bound_mark, self.progress_round) = (self.bound, round);
        }
        let figures = [(excess, 96), (doubt, 75)];
        for (mark, (now, percent)) in self.marks.iter_mut().zip(figures) {
            if now > 0 && mark.is_none_or(|mark| 100 * now <= percent * mark) {
                (*mark, self.progress_round) = (Some(now), round);
            }
        }
    }
}

pub(crate) struct Judge {
    pub config: LabelConfig,
    pub tiling: Tiling,
    pub shift: u32,
}

impl Judge {
    pub fn verdict(&self, round: Round, mut memo: Memo, tally: Tally) -> Verdict {
        if round == 0 {
            return Verdict::default();
        }
        // The optimum is a whole number, so a bound on it may be rounded up.
        let bound = -(-tally.bound >> self.shift);
        if round == 1 || bound >= memo.bound {
            (memo.bound, memo.bound_round) = (bound, round);
        }
        if round == 1 || tally.energy <= memo.best.energy {
            (memo.best, memo.best_round) = (tally, round);
        }
        if round == 1 {
            memo.bound_mark = bound;
        }
        let excess = (memo.best.energy >> self.shift) - memo.bound;
        assert!(excess >= 0, "a bound is below a score");
        let is_within = self.gap(&memo, &memo.best).is_some_and(|gap| gap <= self.config.tolerance);

        memo.note_progress(round, if is_within { 0 } else { excess }, tally.doubt);
        let waited = round - memo.progress_round;
        let is_idle = std::mem::replace(&mut memo.pixel_sweeps, tally.pixel_sweeps) == tally.pixel_sweeps;
        if !is_within && (is_idle || waited >= ROUNDS_BEFORE_SQUEEZE) {
            memo.directive.squeeze = (memo.directive.squeeze + 1).min(8);
        }
        let is_sure = excess == 0 || is_idle || memo.best.doubt == 0;
        let is_last = round >= self.config.max_rounds;
        let patience = match (is_within, tally.doubts_blank) {
            (true, false) => PATCH_PATIENCE,
            (false, true) if excess > memo.bound => WRONG_BLANK_PATIENCE,
            (_, true) => BLANK_PATIENCE,
            _ => PATIENCE,
        };
        let has_stalled = waited >= self.config.patience.unwrap_or(patience);
        let status = Status::of(is_within && (is_sure || has_stalled || is_last), has_stalled, is_last);

        let ending = status.map(|status| {
            let mut done = self.event(json!({"event": "done", "status": status}), round, &memo, &memo.best);
            done["best_round"] = json!(memo.best_round);
            done["bound_round"] = json!(memo.bound_round);
            done["tile"] = json!(self.tiling.edge());
            done["stats"] = json!({
                "cut_edges": self.tiling.cut_edges(),
                "border_bytes": tally.border_bytes,
                "sweeps": tally.pixel_sweeps as f64 / self.tiling.shape().pixels() as f64,
            });
            done.to_string()
        });
        Verdict {
            report: Some(self.event(json!({"event": "round"}), round, &memo, &tally).to_string()),
            directive: if memo.directive.squeeze == 0 { Default::default() } else { codec::encode(&memo.directive) },
            best_round: memo.best_round,
            memo: codec::encode(&memo),
            ending,
        }
    }

    /// `(bound - score) / (ceiling - bound)` for a labeling against the best bound.
    fn gap(&self, memo: &Memo, labeling: &Tally) -> Option<f64> {
        report::gap((labeling.energy >> self.shift) - memo.bound, memo.bound)
    }

    fn event(&self, mut event: Value, round: Round, memo: &Memo, labeling: &Tally) -> Value {
        let (worst, rect) = (labeling.worst, self.tiling.rect(labeling.worst.tile));
        let worst_gap = (worst.slack == 0 || worst.bound > 0).then(|| worst.ratio());
        event["round"] = json!(round);
        event["bound"] = json!((labeling.ceiling - memo.bound) as i64);
        event["score"] = json!((labeling.ceiling - (labeling.energy >> self.shift)) as i64);
        event["gap"] = json!(self.gap(memo, labeling));
        event["worst_tile"] = json!({"top": rect.top, "left": rect.left, "gap": worst_gap});
        event["digest"] = json!(labeling.digest.to_string());
        event
    }
}
