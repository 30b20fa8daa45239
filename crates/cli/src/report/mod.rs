//! Shows a job's events: as lines of JSON for programs, or as a progress bar and a summary for people.

pub mod listing;
mod progress;
mod summary;

use std::time::{Duration, Instant};

use seamline_job::Destination;
use seamline_node::Interrupt;
use serde_json::Value;

use crate::failure::Failure;
use crate::frontend::Frontend;
use crate::{signals, terminal};
use progress::Progress;

const PROGRESS_EVENT_PERIOD: Duration = Duration::from_millis(900);

/// A job whose rounds come faster than this needs no `progress` events, and without them two runs print the same lines.
const SILENCE_MAX: Duration = Duration::from_secs(3);

/// The program's frontend, for one job.
pub struct Reporter {
    json: bool,
    progress: Progress,
    /// Whether `progress` events are printed even between rounds that come quickly.
    is_prompt: bool,
    /// When the next `progress` event may be printed, and the last that was.
    progress_due: Instant,
    last_progress: Value,
}

impl Reporter {
    pub fn new(json: bool) -> Reporter {
        Reporter {
            json,
            progress: Progress::new(!json),
            is_prompt: false,
            progress_due: Instant::now() + SILENCE_MAX,
            last_progress: Value::Null,
        }
    }

    /// Lets `--json` print about one `progress` event a second, and not only while a round keeps it waiting.
    pub fn with_prompt_progress(self) -> Reporter {
        Reporter { is_prompt: true, progress_due: Instant::now() + PROGRESS_EVENT_PERIOD, ..self }
    }

    fn progress(&mut self, event: &Value) -> Result<(), Failure> {
        let round = event["saved_round"].as_u64().unwrap_or(0) + 1;
        self.step(&format!("round {round}"), event["progress"].as_f64().unwrap_or(0.0) as f32);
        if !self.json || Instant::now() < self.progress_due || self.last_progress == *event {
            return Ok(());
        }
        self.progress_due = Instant::now() + PROGRESS_EVENT_PERIOD;
        self.last_progress = event.clone();
        let mut event = event.clone();
        event["seconds_left"] = self.progress.time_left().map(|left| left.as_secs()).into();
        self.progress.aside(|| terminal::print(event))
    }

    /// Adds a line to the summary, such as the name of a file that was written. With `--json` there is no summary.
    pub fn remark(&self, line: impl std::fmt::Display) -> Result<(), Failure> {
        if self.json { Ok(()) } else { self.progress.aside(|| terminal::print(line)) }
    }
}

impl Frontend for Reporter {
    fn step(&mut self, name: &str, done: f32) {
        self.progress.show(name, done);
    }

    fn event(&mut self, event: &Value) -> Result<(), Failure> {
        match event["event"].as_str() {
            Some("round" | "merging") => {
                self.progress.set_standing(summary::standing(event));
                if !self.is_prompt {
                    self.progress_due = Instant::now() + SILENCE_MAX;
                }
            }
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

    fn warn(&mut self, warning: &str) {
        terminal::note(format_args!("warning: {warning}"));
    }

    fn notes(&self) -> impl Fn(&str) + Send + Sync + 'static {
        |line: &str| terminal::note(line)
    }

    fn interrupt(&self) -> Interrupt {
        signals::interrupt()
    }

    fn shows_a_summary(&self) -> bool {
        !self.json
    }

    fn say_if_interrupted(&self, words: String) {
        signals::say_if_interrupted(words);
    }

    fn while_writing<T>(&mut self, to: &Destination, work: impl FnOnce(&mut Self) -> T) -> T {
        signals::while_writing(to, || work(self))
    }
}
