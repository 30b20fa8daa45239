//! What a command does first of all: it takes its place among the writers of its outputs.
//!
//! The Python package draws vector files before it runs the program, and so has that done [in advance](begin).

use std::sync::Mutex;

use seamline_job::{Goal, Inputs, Positions, is_vector};
use serde::Serialize;

use super::files::Files;
use super::{Arguments, JobOptions, Places};
use crate::failure::Failure;
use crate::frontend::Frontend;
use crate::reminder::Reminder;
use crate::report::Reporter;

/// The logs of a command's outputs, as they were when it began.
#[derive(Default)]
pub struct Start {
    /// Of a command that writes its outputs itself.
    pub places: Option<Places>,
    /// Of one that leaves that to the cluster.
    pub seen: Option<Positions>,
}

/// A process runs one command.
static IN_ADVANCE: Mutex<Option<Start>> = Mutex::new(None);

impl Start {
    /// The one that [`begin`] has left for this process's command, if it was called.
    pub fn made_in_advance() -> Start {
        IN_ADVANCE.lock().unwrap().take().unwrap_or_default()
    }
}

/// Starts the command that this process is going to run with other names for its inputs.
pub fn begin<GoalFiles: clap::Args + Into<Files>, GoalSettings: clap::Args + Serialize>(
    goal: Goal,
    arguments: Arguments<GoalFiles, GoalSettings>,
) -> Result<(), Failure> {
    let reporter = Reporter::new(arguments.json);
    let options = arguments.into_options(goal)?;
    let _reminder = Reminder::new(reporter.notes(), "looking at the output".into());
    let start = options.start(None, &reporter)?;
    let JobOptions { files, reading, .. } = &options;
    let named = [&reading.annotations, &files.validate].into_iter().flatten();
    options.check_outputs_apart_from(Inputs::named(named.filter(|name| is_vector(name))))?;
    *IN_ADVANCE.lock().unwrap() = Some(start);
    Ok(())
}

impl JobOptions {
    /// Checks the options, and reads those logs that its caller has not.
    pub(super) fn start(&self, places: Option<Places>, frontend: &impl Frontend) -> Result<Start, Failure> {
        let JobOptions { files, on, .. } = self;
        self.check()?;
        if on.detach {
            seamline_publish::hedge_requests();
        }
        let Some(to) = files.destination().filter(|_| !self.dry_run) else { return Ok(Start::default()) };
        if !on.detach {
            let places = places.unwrap_or_else(|| Places::take(&to, files.certificate.as_deref()));
            return Ok(Start { places: Some(places), seen: None });
        }
        let seen = match &on.seen {
            None => self.client(frontend)?.read_positions(&to.absolute())?,
            seen => seen.clone(),
        };
        Ok(Start { places: None, seen })
    }
}
