//! How far the present step has come: a bar on a terminal, and a line now and then in a log.

use std::time::{Duration, Instant};

use indicatif::{HumanDuration, ProgressBar};

use crate::terminal;

const BAR_STEPS: u64 = 1000;
const LOG_PERIOD: Duration = Duration::from_secs(10);
/// An estimate from less time than this would only flicker.
const ESTIMATE_AFTER: Duration = Duration::from_millis(500);

pub struct Progress {
    bar: ProgressBar,
    /// When the last line went to the log, if such lines are wanted.
    logged: Option<Instant>,
    step: String,
    /// When this step was first seen, and how far it had come by then.
    since: (Instant, f32),
    left: Option<Duration>,
    standing: Option<String>,
}

impl Progress {
    /// `log` asks for lines where there is no terminal for a bar.
    pub fn new(log: bool) -> Progress {
        let (bar, now) = (terminal::progress_bar(BAR_STEPS), Instant::now());
        Progress {
            logged: (log && bar.is_hidden()).then_some(now),
            bar,
            step: String::new(),
            since: (now, 0.0),
            left: None,
            standing: None,
        }
    }

    pub fn show(&mut self, step: &str, done: f32) {
        let now = Instant::now();
        // Work that is lost with a machine moves a step backwards, and then the old pace says nothing.
        if step != self.step || done < self.since.1 {
            (self.step, self.since) = (step.to_owned(), (now, done));
        }
        self.left = time_left(now - self.since.0, self.since.1, done);
        let scope = if step.starts_with("round") { " in this round" } else { "" };
        let left = self.left.map(|left| format!("about {} left{scope}", HumanDuration(left)));
        let message = left.into_iter().chain(self.standing.clone()).collect::<Vec<_>>().join(", ");
        if self.logged.is_some_and(|logged| now - logged >= LOG_PERIOD) {
            terminal::note(format!("{step}: {:.0}%  {message}", 100.0 * done).trim_end());
            self.logged = Some(now);
        }
        self.bar.set_prefix(self.step.clone());
        self.bar.set_position((done * BAR_STEPS as f32) as u64);
        self.bar.set_message(message);
    }

    /// The estimate for the present step.
    pub fn time_left(&self) -> Option<Duration> {
        self.left
    }

    /// Sets what is shown after the estimate.
    pub fn set_standing(&mut self, standing: String) {
        self.standing = Some(standing);
    }

    /// Takes the bar off the screen while `print` runs.
    pub fn aside<T>(&self, print: impl FnOnce() -> T) -> T {
        if self.step.is_empty() { print() } else { self.bar.suspend(print) }
    }

    pub fn clear(&mut self) {
        self.bar.finish_and_clear();
    }
}

/// Supposes that the rest goes at the pace seen since the step stood at `from`.
fn time_left(elapsed: Duration, from: f32, done: f32) -> Option<Duration> {
    let seconds = elapsed.as_secs_f32() * (1.0 - done) / (done - from);
    Duration::try_from_secs_f32(seconds).ok().filter(|_| elapsed >= ESTIMATE_AFTER)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimate_counts_only_the_progress_that_was_watched() {
        let ten = Duration::from_secs(10);
        assert_eq!(time_left(ten, 0.0, 0.25), Some(3 * ten));
        assert_eq!(time_left(ten, 0.5, 0.75), Some(ten));
        assert_eq!(time_left(ten, 0.5, 0.5), None);
    }
}
