//! What a tile does in a round. That depends on the tile, its neighbours and the round, and never on the model's size.
//!
//! The job's gap is within the tolerance if `sum of gaps <= tolerance * sum of bounds`. Those sums are divided among
//! the tiles. Each tile answers for half of the terms inside it and half of those on its seams, and the other half of
//! its inside is divided equally among its neighbours. A tile is *in debt* if its part breaks the inequality.
//!
//! So the gap is met once no tile is in debt, a good tile makes up for a poor one beside it, and a very poor one wakes
//! the neighbours that it needs. Tiles in debt work by turns, as the squares of a chessboard, until they stop making
//! progress and *retire*, which means that they sleep in spite of their debt.

use std::ops::Add;

use seamline_model::Round;
use serde::{Deserialize, Serialize};

use crate::schedule::{Schedule, share};

/// An area's part of the gap, and what decides how much of that it may keep.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Balance {
    pub gap: i64,
    pub energy: i64,
    /// The pixels of its tiles that have a flat area.
    pub flat_pixels: i64,
}

/// How much gap an area may keep.
#[derive(Clone, Copy)]
pub(crate) struct Allowance {
    /// As a part of its bound.
    pub tolerance: f64,
    /// The further gap that is allowed for each pixel of a tile with a flat area. See
    /// [`Directive`](crate::directive::Directive).
    pub for_flat_pixel: f64,
}

impl Allowance {
    pub fn plain(tolerance: f64) -> Allowance {
        Allowance { tolerance, for_flat_pixel: 0.0 }
    }
}

impl Balance {
    /// The gap beyond what is allowed. Below 0, it is a surplus.
    pub(crate) fn debt(self, allowance: Allowance) -> i64 {
        let bound = self.energy - self.gap;
        self.gap - share(allowance.tolerance, bound) - share(allowance.for_flat_pixel, self.flat_pixels)
    }

    /// One of so many equal parts. The gap is rounded up, so that no debt is lost.
    pub fn part(self, parts: i64) -> Balance {
        Balance {
            gap: (self.gap + parts - 1).div_euclid(parts),
            energy: self.energy / parts,
            flat_pixels: self.flat_pixels / parts,
        }
    }
}

impl Add for Balance {
    type Output = Balance;

    fn add(self, other: Balance) -> Balance {
        Balance {
            gap: self.gap + other.gap,
            energy: self.energy + other.energy,
            flat_pixels: self.flat_pixels + other.flat_pixels,
        }
    }
}

/// How long a gap has stood still.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// The gap when it last moved, and when it last moved up.
    mark: i64,
    peak: i64,
    /// The observations since it last moved.
    pub idle: u32,
}

impl Progress {
    /// A gap has moved if it has fallen by the part `fall`, or if news from elsewhere has taken it to twice its peak.
    /// Neither can go on for ever, so every tile comes to rest.
    pub fn observe(self, gap: i64, fall: f64) -> Progress {
        if gap > 2 * self.peak {
            Progress { mark: gap, peak: gap, idle: 0 }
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
    /// Its visits so far, the round of the last, and the progress of its debt from one to the next.
    pub visits: u32,
    pub visit_round: Round,
    pub progress: Progress,
    /// The last round in which its area made progress, as far as it has heard.
    pub progress_round: Round,
    /// Whether it keeps a *pyramid*, which is its model on each size of cell, and so can join an attempt.
    pub has_pyramid: bool,
    /// Whether it has a flat area that is wide enough to start one.
    pub is_wide: bool,
    /// During an attempt, the rounds on cells that are left.
    pub countdown: Option<u32>,
    /// Its rounds on cells so far, and the progress of those on the coarsest level.
    pub coarse_rounds: u32,
    pub coarse_progress: Progress,
    /// Which of its visits ended its last attempt.
    pub lifted_at: Option<u32>,
}

/// What follows from a tile's record and its neighbours' borders.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Surroundings {
    /// The tile's own gap and energy, with half of each seam's.
    pub own: Balance,
    /// The part of the job's sums that it answers for.
    pub shared: Balance,
    /// The latest [`Standing::progress_round`] of a neighbour.
    pub progress_round: Round,
    /// The highest countdown that a neighbour has told, if any is in an attempt.
    pub countdown: Option<u32>,
}

pub(crate) enum Action {
    Sleep,
    /// It has a visit to make in the next round. A tile that slept might not be asked again.
    Wait,
    /// A round on cells, after which so many are left.
    SolveCells {
        countdown: u32,
    },
    Visit,
}

/// What a tile knows when a round begins.
#[derive(Clone, Copy)]
pub(crate) struct Situation<'a> {
    pub schedule: &'a Schedule,
    pub tolerance: f64,
    pub standing: Standing,
    pub surroundings: Surroundings,
}

impl Situation<'_> {
    /// Whether the job must go on for this tile's first attempt, even if its gap is met. A label that wins a flat area
    /// by a little changes the energy by that little, however many pixels it covers.
    pub fn is_owed_attempt(&self) -> bool {
        let Standing { is_wide, countdown, lifted_at, .. } = self.standing;
        lifted_at.is_none()
            && (countdown.is_some() || (is_wide && self.surroundings.own.debt(Allowance::plain(self.tolerance)) > 0))
    }

    /// The progress that a visit would begin with.
    ///
    /// Close to its aim, a small gain is a large part of what is left, so what counts is the gap above the aim. But a
    /// tile that hovers about its aim must not keep a whole area at work, so a quarter of its gap always counts.
    pub fn progress(&self) -> Progress {
        let Situation { schedule, standing, surroundings: Surroundings { shared, .. }, .. } = self;
        let above_aim = shared.debt(Allowance::plain(schedule.later_visit.aim * self.tolerance));
        let [least, most] = schedule.progress_limits;
        let fall = (schedule.progress_factor * shared.gap as f64 / shared.energy.max(1) as f64).clamp(least, most);
        standing.progress.observe(above_aim.max(shared.gap / 4), fall)
    }

    /// The last round in which its area has made progress, for a visit in `round`. Tiles need their neighbours, so they
    /// count each other's progress too, though for a round less across each seam.
    pub fn progress_round(&self, round: Round) -> Round {
        if self.progress().idle == 0 {
            return round;
        }
        self.standing.progress_round.max(self.surroundings.progress_round.saturating_sub(1))
    }

    pub fn has_retired(&self) -> bool {
        let last = self.standing.visit_round;
        last.saturating_sub(self.progress_round(last)) >= self.schedule.patience
    }

    pub fn action(&self, allowance: Allowance, is_its_turn: bool) -> Action {
        let Situation { schedule, standing, surroundings, .. } = self;
        if standing.visits == 0 {
            return Action::Visit;
        }

        // Tiles join an attempt only on its coarsest level, and from then on they count down together.
        let is_open = |&countdown: &u32| countdown > 0 && schedule.level(countdown - 1) == 0;
        let invitation = surroundings.countdown.filter(is_open).filter(|_| standing.has_pyramid);
        match standing.countdown.max(invitation) {
            Some(0) if is_its_turn => return Action::Visit,
            Some(0) => return Action::Wait,
            Some(countdown) => return Action::SolveCells { countdown: countdown - 1 },
            None if self.is_owed_attempt() => return Action::SolveCells { countdown: schedule.attempt_rounds() - 1 },
            None => {}
        }

        // A neighbour that is in an attempt is about to replace all that it has told.
        let is_waiting = surroundings.countdown.is_some();
        let is_in_debt = surroundings.shared.debt(allowance) > 0;
        if is_waiting || !is_in_debt || self.has_retired() {
            Action::Sleep
        } else if is_its_turn {
            Action::Visit
        } else {
            Action::Wait
        }
    }
}
