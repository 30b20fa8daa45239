//! Adds up a round, reports it, and decides whether the job ends.
//!
//! A job has *converged* when its gap is within the tolerance and it has no *doubt* left. Doubt is the gap in places
//! where the global figure could hide a wrong area: in and around blanks, and in tiles that are far worse than the
//! tolerance. Where the relaxation is loose neither need ever close, so the job also ends once they stop closing.

use seamline_model::{Round, TileId, Tiling, Verdict};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{LabelConfig, codec};

/// Rounds from a verdict to the tiles, and so the furthest that any can run ahead.
pub(crate) const LAG: Round = 16;

/// A job has stalled after this many rounds without progress: time for a directive to arrive and to work.
const PATIENCE: Round = LAG + 24;

/// Within the tolerance, doubt has this long to fall by a quarter, and a quarter of the rounds so far besides.
const DOUBT_PATIENCE: Round = 12;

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
    /// The most that reaches a tile from its neighbours.
    pub unrest: u8,
    /// The worst tile. In one tile's tally, that tile.
    pub worst: TileGap,
    /// Sums over all rounds so far.
    pub border_bytes: u64,
    pub pixel_sweeps: u64,
    /// The sum of the tiles' hashes of their labels, which no order of addition changes.
    pub digest: [u128; 2],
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
            unrest: self.unrest.max(other.unrest),
            worst: if rank(self.worst) < rank(other.worst) { other.worst } else { self.worst },
            border_bytes: self.border_bytes + other.border_bytes,
            pixel_sweeps: self.pixel_sweeps + other.pixel_sweeps,
            digest: [0, 1].map(|i| self.digest[i].wrapping_add(other.digest[i])),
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
    pub(crate) bound_round: Round,
    /// The gap and the doubt when they last fell by 1% and by 25%, and the last round in which one did.
    marks: [Option<i128>; 2],
    progress_round: Round,
    pixel_sweeps: u64,
    directive: Directive,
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
        let excess = (memo.best.energy >> self.shift) - memo.bound;
        assert!(excess >= 0, "a bound is below a score");
        let is_within = self.gap(&memo, &memo.best).is_some_and(|gap| gap <= self.config.tolerance);

        let figures = [(if is_within { 0 } else { excess }, 99), (tally.doubt, 75)];
        for (mark, (now, percent)) in memo.marks.iter_mut().zip(figures) {
            if now > 0 && mark.is_none_or(|mark| 100 * now <= percent * mark) {
                (*mark, memo.progress_round) = (Some(now), round);
            }
        }
        let waited = round - memo.progress_round;
        let is_idle = std::mem::replace(&mut memo.pixel_sweeps, tally.pixel_sweeps) == tally.pixel_sweeps;
        if !is_within && (is_idle || waited >= ROUNDS_BEFORE_SQUEEZE) {
            memo.directive.squeeze = (memo.directive.squeeze + 1).min(8);
        }
        let is_sure = excess == 0 || is_idle || memo.best.doubt == 0;
        let is_last = round >= self.config.max_rounds;
        let patience = if is_within { DOUBT_PATIENCE + memo.progress_round / 4 } else { PATIENCE };
        let status = match (is_within, waited >= self.config.patience.unwrap_or(patience)) {
            (true, has_stalled) if is_sure || has_stalled || is_last => Some("converged"),
            (false, true) => Some("stalled"),
            _ => is_last.then_some("round_limit"),
        };

        let ending = status.map(|status| {
            let mut done = self.event(json!({"event": "done", "status": status}), round, &memo, &memo.best);
            done["best_round"] = json!(memo.best_round);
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
        let excess = (labeling.energy >> self.shift) - memo.bound;
        if excess == 0 { Some(0.0) } else { (memo.bound > 0).then(|| excess as f64 / memo.bound as f64) }
    }

    fn event(&self, mut event: Value, round: Round, memo: &Memo, labeling: &Tally) -> Value {
        let (worst, rect) = (labeling.worst, self.tiling.rect(labeling.worst.tile));
        let worst_gap = (worst.slack == 0 || worst.bound > 0).then(|| worst.ratio());
        event["round"] = json!(round);
        event["bound"] = json!((labeling.ceiling - memo.bound) as i64);
        event["score"] = json!((labeling.ceiling - (labeling.energy >> self.shift)) as i64);
        event["gap"] = json!(self.gap(memo, labeling));
        event["worst_tile"] = json!({"top": rect.top, "left": rect.left, "gap": worst_gap});
        event["digest"] = json!(format!("{:032x}{:032x}", labeling.digest[0], labeling.digest[1]));
        event
    }
}
