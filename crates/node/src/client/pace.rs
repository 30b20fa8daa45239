//! When one of many like tasks is overdue, and so worth a second try on another node.

use std::collections::VecDeque;
use std::time::Duration;

/// That is after so many times the median of the last so many, and never sooner than this.
const OVERDUE_FACTOR: f32 = 1.5;
const DURATIONS_KEPT: usize = 255;
const OVERDUE_MIN: Duration = Duration::from_secs(2);

/// How often it is worth looking for such tasks.
pub const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The durations of the last tasks, the newest last.
#[derive(Default)]
pub struct Pace(VecDeque<Duration>);

impl Pace {
    pub fn note(&mut self, duration: Duration) {
        if self.0.len() == DURATIONS_KEPT {
            self.0.pop_front();
        }
        self.0.push_back(duration);
    }

    /// No task is overdue before any has ended.
    pub fn overdue_after(&self) -> Duration {
        let mut durations = Vec::from(self.0.clone());
        let Some(last) = durations.len().checked_sub(1) else { return Duration::MAX };
        OVERDUE_MIN.max(durations.select_nth_unstable(last / 2).1.mul_f32(OVERDUE_FACTOR))
    }
}
