//! What a job needs of whoever started it. The program and the Python package are the two frontends.

use seamline_job::Destination;
use seamline_node::Interrupt;
use serde_json::Value;

use crate::failure::Failure;

/// Is told how a job goes, and may interrupt it.
pub trait Frontend {
    /// Takes the job's next event, a JSON object. `done` comes only once the output is in place.
    fn event(&mut self, event: &Value) -> Result<(), Failure>;

    /// Takes how much of a long step, such as `writing`, is done, from 0 to 1. It may be called for every tile.
    fn step(&mut self, name: &str, done: f32);

    /// Takes a reason to think that the user has made a mistake.
    fn warn(&mut self, warning: &str);

    /// Where lines for a person go, from any thread.
    fn notes(&self) -> impl Fn(&str) + Send + Sync + 'static;

    /// What ends the waiting early, with nothing written.
    fn interrupt(&self) -> Interrupt;

    /// Waits until it has dealt with all that it was told, since any of that may make it interrupt.
    fn catch_up(&self) {}

    /// Whether it puts `done` into words. That event then also has the classes' `shares`.
    fn shows_a_summary(&self) -> bool {
        false
    }

    /// Takes what the user should be told if the process is ended from now on.
    fn say_if_interrupted(&self, _words: String) {}

    /// Does the work of writing to a destination, which leaves pieces behind if the process ends in the middle of it.
    fn while_writing<T>(&mut self, _to: &Destination, work: impl FnOnce(&mut Self) -> T) -> T {
        work(self)
    }
}
