//! Shows a job's events: as lines of JSON for programs, or as a progress bar and a summary for people.

pub mod listing;
mod progress;
mod summary;

use std::time::{Duration, Instant};

use serde_json::Value;

use crate::failure::Failure;
use crate::terminal::{self, Line};
use progress::Progress;

const PROGRESS_EVENT_PERIOD: Duration = Duration::from_millis(900);

/// Follows one job.
pub struct Reporter {
    json: bool,
    progress: Progress,
    /// When a `progress` event was last printed, and that event, if `--json` is to print them at all.
    printed: Option<(Instant, Value)>,
}

impl Reporter {
    pub fn new(json: bool) -> Reporter {
        Reporter { json, progress: Progress::new(!json), printed: None }
    }

    /// Lets `--json` print about one `progress` event a second. Without them two runs of a job print the same lines.
    pub fn with_progress_events(self) -> Reporter {
        Reporter { printed: self.json.then(|| (Instant::now(), Value::Null)), ..self }
    }

    /// Tells how much of a long step, such as `writing`, is done, from 0 to 1. Cheap enough to call for every tile.
    pub fn step(&mut self, name: &str, done: f32) {
        if !terminal::tell_host(|| Line::Step(name.to_owned(), done)) {
            self.progress.show(name, done);
        }
    }

    /// Takes the next event, a JSON object. Give `done` only once the output is in place.
    pub fn event(&mut self, event: &Value) -> Result<(), Failure> {
        match event["event"].as_str() {
            Some("round") => self.progress.set_standing(summary::standing(event)),
            Some("progress") => return self.progress(event),
            Some("publishing") => self.step("publishing", event["progress"].as_f64().unwrap_or(0.0) as f32),
            Some("done") => self.progress.clear(),
            _ => {}
        }
        self.progress.aside(|| match (self.json, event["event"].as_str()) {
            (true, _) => terminal::print(event),
            (false, Some("done")) => terminal::print(summary::of_ending(event)),
            (false, _) => {
                summary::of_news(event).into_iter().for_each(terminal::note);
                Ok(())
            }
        })
    }

    fn progress(&mut self, event: &Value) -> Result<(), Failure> {
        let round = event["saved_round"].as_u64().unwrap_or(0) + 1;
        self.step(&format!("round {round}"), event["progress"].as_f64().unwrap_or(0.0) as f32);
        match &mut self.printed {
            Some((when, last)) if when.elapsed() >= PROGRESS_EVENT_PERIOD && last != event => {
                (*when, *last) = (Instant::now(), event.clone());
                self.progress.aside(|| terminal::print(event))
            }
            _ => Ok(()),
        }
    }

    /// Adds a line to the summary, such as the name of a file that was written. With `--json` there is no summary.
    pub fn remark(&self, line: impl std::fmt::Display) -> Result<(), Failure> {
        if self.json { Ok(()) } else { self.progress.aside(|| terminal::print(line)) }
    }
}
