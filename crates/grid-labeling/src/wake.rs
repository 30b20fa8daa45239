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
}

impl Balance {
    /// The gap beyond what is allowed. Below 0, it is a surplus.
    pub fn debt(self, tolerance: f64) -> i64 {
        self.gap - share(tolerance, self.energy - self.gap)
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
pub struct Progress {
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
pub struct Standing {
    /// Its visits so far, the round of the last, and the progress of its debt from one to the next.
    pub visits: u32,
    pub visit_round: Round,
    pub progress: Progress,
    /// The last round in which its area made progress, as far as it has heard.
    pub progress_round: Round,
    pub flat: Flat,
    /// Which of its visits was its lift.
    pub lifted_at: Option<u32>,
}

/// What a tile has of flat areas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flat {
    #[default]
    None,
    Some,
    /// A wide one goes on across a seam, and the tile does nothing until it has advice. It is *owed* that if its first
    /// visit missed its aim.
    Waiting {
        is_owed: bool,
    },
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
    /// Whether a neighbour waits for advice.
    pub has_waiting_neighbour: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Action {
    Sleep,
    /// It has a visit to make in a later round. A tile that slept might not be asked again.
    Wait,
    Visit,
    /// The visit that follows advice.
    Lift,
}

/// What a tile knows when a round begins.
#[derive(Clone, Copy)]
pub struct Situation<'a> {
    pub schedule: &'a Schedule,
    pub tolerance: f64,
    pub standing: Standing,
    pub surroundings: Surroundings,
}

impl Situation<'_> {
    /// Whether the job must go on for this tile's lift, even if its gap is met. A label that wins a flat area by a
    /// little changes the energy by that little, however many pixels it covers.
    pub fn is_owed_lift(&self) -> bool {
        let is_in_debt = self.surroundings.own.debt(self.tolerance) > 0;
        matches!(self.standing.flat, Flat::Waiting { is_owed } if is_owed || is_in_debt)
    }

    /// The progress that a visit would begin with.
    ///
    /// Close to its aim, a small gain is a large part of what is left, so what counts is the gap above the aim. But a
    /// tile that hovers about its aim must not keep a whole area at work, so a quarter of its gap always counts.
    pub fn progress(&self) -> Progress {
        let Situation { schedule, standing, surroundings: Surroundings { shared, .. }, .. } = self;
        let above_aim = shared.debt(schedule.later_visit.aim * self.tolerance);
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

    /// See [`Schedule::lenient_rounds`].
    fn leniency(&self, round: Round) -> f64 {
        let Schedule { lenient_rounds, leniency, .. } = *self.schedule;
        let is_lifted = self.standing.lifted_at.is_some() && lenient_rounds > 0;
        match round.saturating_sub(lenient_rounds) {
            0 if is_lifted => leniency * leniency,
            0 => leniency,
            1..=2 if is_lifted => leniency,
            _ => 1.0,
        }
    }

    /// `tolerance` is the one that the tiles have been told.
    pub fn action(&self, round: Round, tolerance: f64, has_advice: bool, is_its_turn: bool) -> Action {
        let Situation { standing, surroundings, .. } = self;
        // A tile that waits for advice is about to replace all that it has told.
        let is_waiting = matches!(standing.flat, Flat::Waiting { .. }) || surroundings.has_waiting_neighbour;
        // In a large grid, a tile that only touches a flat area and has no debt gains too little from a second visit.
        let is_content = self.schedule.lenient_rounds > 0 && !is_waiting && surroundings.own.debt(tolerance) <= 0;
        let action = if standing.visits == 0 {
            return Action::Visit;
        } else if has_advice && standing.lifted_at.is_none() && !is_content {
            Action::Lift
        } else if is_waiting || surroundings.shared.debt(tolerance) <= 0 || self.has_retired() {
            return Action::Sleep;
        } else if surroundings.shared.debt(self.leniency(round) * tolerance) <= 0 {
            Action::Wait
        } else {
            Action::Visit
        };
        if is_its_turn { action } else { Action::Wait }
    }
}
