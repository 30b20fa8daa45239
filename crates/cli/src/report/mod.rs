//! Shows a job's events: as lines of JSON for programs, or as a progress bar and a summary for people.

mod progress;
mod summary;

use serde_json::Value;

use crate::failure::Failure;
use crate::terminal;
use progress::Progress;

/// Follows one job.
pub struct Reporter {
    json: bool,
    fraction_bits: Option<u32>,
    progress: Progress,
}

impl Reporter {
    /// `fraction_bits` is [the model's](seamline_io::Model::fraction_bits).
    pub fn new(json: bool, fraction_bits: Option<u32>) -> Reporter {
        Reporter { json, fraction_bits, progress: Progress::new(!json) }
    }

    /// Tells how much of a round is done, from 0 to 1. Cheap enough to call for every tile.
    pub fn progress(&mut self, round: u32, done: f32) {
        self.progress.show(&format!("round {round}"), done);
    }

    /// Tells the same of any other long step, such as `writing`.
    pub fn step(&mut self, name: &str, done: f32) {
        self.progress.show(name, done);
    }

    /// Takes the next event, a JSON object. Give `done` only once the output is in place.
    pub fn event(&mut self, event: &Value) -> Result<(), Failure> {
        let mut event = event.clone();
        if let Some(bits) = self.fraction_bits {
            restore_units(&mut event, bits);
        }
        match event["event"].as_str() {
            Some("round") => self.progress.set_standing(format!("gap {}", summary::percent(&event["gap"]))),
            Some("done") => self.progress.clear(),
            _ => {}
        }
        self.progress.aside(|| match (self.json, event["event"].as_str()) {
            (true, _) => terminal::print(&event),
            (false, Some("done")) => terminal::print(summary::of_ending(&event)),
            (false, _) => {
                summary::of_news(&event).into_iter().for_each(terminal::note);
                Ok(())
            }
        })
    }

    /// Adds a line to the summary, such as the name of a file that was written. With `--json` there is no summary.
    pub fn remark(&self, line: impl std::fmt::Display) -> Result<(), Failure> {
        if self.json { Ok(()) } else { self.progress.aside(|| terminal::print(line)) }
    }
}

/// The solver saw a model with fractions as integers. Its figures go back into the user's units, beside the step.
fn restore_units(event: &mut Value, fraction_bits: u32) {
    let quantum = 1.0 / (1u64 << fraction_bits) as f64;
    for key in ["bound", "score"] {
        if let Some(value) = event[key].as_f64() {
            event[key] = (value * quantum).into();
            event["quantum"] = quantum.into();
        }
    }
}
