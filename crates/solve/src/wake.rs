//! What a tile does in a round. That depends on the tile, its neighbours and the round, and never on the model's size.
//!
//! The job's gap is within the tolerance if `sum of gaps <= tolerance * sum of bounds`. Each tile answers for half of
//! its own terms of those sums and for a share of its neighbours', and is *in debt* if its part breaks the inequality.
//! So the gap is met once no tile is in debt, a good tile makes up for a poor one beside it, and a very poor one wakes
//! the neighbours that it needs. Tiles in debt work by turns, as the squares of a chessboard, until they make no progress.

use std::ops::Add;

use serde::{Deserialize, Serialize};

use crate::schedule::{Schedule, share};

/// A part of the gap, and the energy of the same area.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Balance {
    pub gap: i64,
    pub energy: i64,
}

impl Balance {
    pub fn is_in_debt(self, tolerance: f64) -> bool {
        self.gap > share(tolerance, (self.energy - self.gap).max(1))
    }

    /// One of so many equal parts. The gap is rounded up, so that no debt is lost.
    pub fn part(self, parts: i64) -> Balance {
        Balance { gap: (self.gap + parts - 1).div_euclid(parts), energy: self.energy / parts }
    }
}

impl Add for Balance {
    type Output = Balance;

    fn add(self, other: Balance) -> Balance {
        Balance { gap: self.gap + other.gap, energy: self.energy + other.energy }
    }
}

/// How long a gap has stood still.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// The gap when it last moved.
    mark: i64,
    /// The gap when it last rose.
    highest: i64,
    /// The observations since.
    pub idle: u32,
}

impl Progress {
    /// A gap has moved if it has fallen by the part `fall`, or if news from elsewhere has doubled it.
    pub fn observe(self, gap: i64, fall: f64) -> Progress {
        if gap as f64 > crate::schedule::knob("RISE", 2.0) * self.highest as f64 {
            Progress { mark: gap, highest: gap, idle: 0 }
        } else if self.mark - gap > share(fall, self.mark) {
            Progress { mark: gap, idle: 0, ..self }
        } else {
            Progress { idle: self.idle + 1, ..self }
        }
    }
}

/// Where a tile stands in the schedule.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// The rounds in which it has worked on its pixels.
    pub visits: u32,
    /// Of its debt from visit to visit, or of its coarse gap from round to round.
    pub progress: Progress,
    /// Whether it keeps a pyramid, and so can join a neighbour's attempt.
    pub has_pyramid: bool,
    /// Whether it has a wide flat area that has not been solved from coarse to fine.
    pub is_untried: bool,
    /// During such an attempt, the rounds on cells that are left.
    pub countdown: Option<u32>,
    /// Whether it has finished an attempt.
    pub was_lifted: bool,
    /// The rounds that it has ever spent on cells.
    pub coarse_rounds: u32,
}

/// What a tile knows when a round begins.
#[derive(Clone, Copy)]
pub(crate) struct Situation {
    pub standing: Standing,
    pub tolerance: f64,
    pub wake_above: f64,
    /// With half of each seam.
    pub own: Balance,
    /// The part of the job's sums that it answers for.
    pub shared: Balance,
    /// The highest countdown that a neighbour has told, if any is in an attempt.
    pub heard: Option<u32>,
    /// Whether its square of the chessboard has this round.
    pub is_its_turn: bool,
}

pub(crate) enum Action {
    Sleep,
    /// It has work to do in the next round. A tile that slept might not be asked again.
    Wait,
    /// A round on cells, after which so many are left.
    Cells { countdown: u32 },
    /// A visit to its pixels.
    Pixels { progress: Progress },
}

impl Situation {
    /// Whether the job must go on for this tile's first attempt, even if its gap is met.
    pub fn is_owed_attempt(&self) -> bool {
        self.standing.is_untried && (self.standing.countdown.is_some() || self.own.is_in_debt(self.tolerance))
    }

    pub fn has_retired(&self, schedule: &Schedule) -> bool {
        self.standing.progress.observe(self.shared.gap, schedule.progress).idle > schedule.patience
    }

    pub fn action(&self, schedule: &Schedule) -> Action {
        let Standing { visits, progress, has_pyramid, countdown, .. } = self.standing;
        // Tiles join an attempt only on its coarsest level, and from then on count down together.
        let invitation = self.heard.filter(|&heard| has_pyramid && schedule.is_coarsest(heard));
        let fresh = || self.is_owed_attempt().then(|| schedule.attempt_rounds());
        match countdown.max(invitation).or_else(fresh) {
            _ if visits == 0 => Action::Pixels { progress },
            Some(0) if self.is_its_turn => Action::Pixels { progress: Progress::default() },
            Some(countdown) => Action::Cells { countdown: countdown.saturating_sub(1) },
            // A neighbour in an attempt is about to replace all that it has told.
            None if self.heard.is_some() => Action::Sleep,
            None if !self.shared.is_in_debt(self.wake_above) || self.has_retired(schedule) => Action::Sleep,
            None if self.is_its_turn => Action::Pixels { progress: progress.observe(self.shared.gap, schedule.progress) },
            None => Action::Wait,
        }
    }
}
