//! What a guess at some work takes on this node.

use std::time::Duration;

use crate::compute::loan::{Cost, Repayment};

/// A task stops taking further tiles after about this long.
const TASK_TIME: Duration = Duration::from_millis(25);

/// A forecast goes by all work so far, the later the more, but by no less and no more than about this.
const FORECAST_BASIS: Duration = Duration::from_secs(4);
const FORECAST_BASIS_MAX: Duration = Duration::from_secs(1200);

/// Recent advancing. Older tasks count for less and less.
#[derive(Clone, Copy, Default)]
pub struct Speed {
    micros: f64,
    cost: f64,
    /// The tiles that turned out to be awake.
    awake: f64,
    /// The first two again, fading more slowly.
    lasting_micros: f64,
    lasting_cost: f64,
    /// The time of all tasks, and the guess at the last tile that read.
    measured: Duration,
    tile_cost: Option<Cost>,
}

impl Speed {
    pub fn note(&mut self, took: Duration, paid: &Repayment) {
        let keep = 7.0 / 8.0;
        // However quick the trifling tiles are, the next task must not take a great many dear ones for that.
        let trifling = paid.steps.iter().filter(|(due, _)| paid.round > 0 && due.is_trifling());
        let micros = (took.as_secs_f64() * 1e6).max(trifling.map(|(due, _)| due.cost as f64).sum()).max(1.0);
        let cost = paid.steps.iter().map(|(due, _)| due.cost as f64).sum::<f64>();
        self.measured += took;
        self.tile_cost =
            paid.steps.iter().filter(|(due, _)| due.reads).map(|(due, _)| due.cost).max().or(self.tile_cost);
        let basis = self.measured.clamp(FORECAST_BASIS, FORECAST_BASIS_MAX);
        let lasting = (1.0 - took.div_duration_f64(basis)).max(keep);
        self.lasting_micros = self.lasting_micros * lasting + micros;
        self.lasting_cost = self.lasting_cost * lasting + cost;
        self.micros = self.micros * keep + micros;
        self.cost = self.cost * keep + cost;
        self.awake = self.awake * keep + paid.steps.iter().filter(|(_, step)| step.is_some()).count() as f64;
    }

    pub fn is_known(&self) -> bool {
        self.cost > 0.0
    }

    /// Until anything has been measured, a guess is taken at its word.
    fn ratio(&self) -> f64 {
        if self.is_known() { (self.micros / self.cost).clamp(1e-9, 1e6) } else { 1.0 }
    }

    pub fn time(&self, cost: Cost) -> Duration {
        Duration::from_micros((cost as f64 * self.ratio()).min(1e13).ceil() as u64)
    }

    /// The speed for work that lies further ahead. Until much has been measured, the guess counts too.
    fn lasting(&self) -> Speed {
        let guessed = (FORECAST_BASIS.as_secs_f64() * 1e6 / 2.0 - self.lasting_micros).max(0.0);
        Speed { micros: self.lasting_micros + guessed, cost: self.lasting_cost + guessed, ..*self }
    }

    pub fn forecast(&self, cost: Cost) -> Duration {
        self.lasting().time(cost)
    }

    /// A forecast over its guess.
    pub fn slowness(&self) -> f64 {
        self.lasting().ratio()
    }

    /// The same speed, with some time in which threads got nothing done.
    pub fn held_up_for(self, time: Duration) -> Speed {
        let (micros, cost) = (self.lasting().micros + time.as_secs_f64() * 1e6, self.lasting().cost);
        Speed { lasting_micros: micros, lasting_cost: cost, measured: self.measured + time, ..self }
    }

    pub fn measured(&self) -> Duration {
        self.measured
    }

    pub fn tile_cost(&self) -> Option<Cost> {
        self.tile_cost
    }

    pub fn cost(&self, time: Duration) -> Cost {
        (time.as_secs_f64() * 1e6 / self.ratio()) as Cost
    }

    /// The cost that makes a task.
    pub fn task_cost(&self) -> Cost {
        if self.is_known() { self.cost(TASK_TIME) } else { 0 }
    }

    /// How many tiles that are awake make one.
    pub fn task_tiles(&self) -> usize {
        ((TASK_TIME.as_secs_f64() * 1e6 * self.awake / self.micros.max(1.0)) as usize).max(1)
    }

    /// The time for one tile that is awake.
    pub fn tile_time(&self) -> Option<Duration> {
        (self.awake >= 1.0).then(|| Duration::from_secs_f64(self.micros / self.awake / 1e6))
    }
}
