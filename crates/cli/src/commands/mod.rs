//! One module a command. Each has its `Arguments` and a `run`.

mod audit;
mod cluster;
mod evaluate;
pub mod examples;
mod export;
pub mod jobs;
pub mod login;
mod node;
pub mod results;
pub mod run;
pub mod users;
mod versions;

use std::num::NonZero;
use std::str::FromStr;
use std::sync::Arc;

use clap::Subcommand;
use seamline_job::{Goal, Model, Reading, Settings};
use seamline_model::{Grid, InputError};
use serde::{Deserialize, Serialize};

use crate::failure::Failure;
use crate::reminder::Reminder;
use run::{files, settings};

#[derive(Subcommand)]
pub enum Command {
    /// Find the best labeling of a model, and prove how good it is
    #[command(after_help = files::MODELS, mut_args = files::for_label)]
    Label(run::Arguments<files::Label, settings::Label>),
    /// Find each variable's probabilities, and a bound on log Z
    #[command(after_help = files::MODELS, mut_args = files::for_marginals)]
    Marginals(run::Arguments<files::Marginals, settings::Marginals>),
    /// Learn a model's weights from annotated scenes
    #[command(after_help = files::SCENES, mut_args = files::for_scenes)]
    Learn(run::Arguments<files::Learn, settings::Learn>),
    /// Score a map against annotations: accuracy, IoU, the quality of borders, and speckle
    Evaluate(evaluate::Arguments),
    /// List the versions that are kept of an output, or bring one back
    Versions(versions::Arguments),
    /// Start, inspect and stop a cluster on this machine; create or recover any cluster
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Run one node of a cluster
    Node(node::Arguments),
    /// Make the credentials of a cluster whose nodes you start yourself, unless FOLDER has some already
    Credentials {
        /// Where they go
        folder: std::path::PathBuf,
    },
    /// Add, list and revoke a cluster's users
    #[command(subcommand)]
    User(users::Command),
    #[command(flatten)]
    Jobs(jobs::Command),
    /// Replay one tile of a job, and write multipliers that prove its part of the bound to tools/audit.py
    Audit(audit::Arguments),
    /// Write a grid as a folder of int16 arrays, or a region graph as chunks
    Export(export::Arguments),
    /// Print a script that makes a shell complete commands and flags. In ~/.bashrc: eval "$(seamline completions bash)"
    Completions {
        /// The shell that is to read it
        shell: clap_complete::Shell,
    },
    /// Read input and run tiles for a node, which starts this by itself
    #[command(hide = true)]
    Quarantine,
}

impl Command {
    /// What can keep the command waiting, unless it has reminders of its own.
    fn waits_for(&self) -> Option<&'static str> {
        match self {
            Command::Label(_) | Command::Marginals(_) | Command::Learn(_) => None,
            Command::Evaluate(_) | Command::Export(_) | Command::Node(_) | Command::Quarantine => None,
            Command::Cluster(command) => Some(command.waits_for()),
            Command::Jobs(command) => command.waits_for(),
            Command::User(_) => Some(login::AWAITED),
            Command::Credentials { .. } => Some("the disk of the credentials"),
            Command::Audit(_) => Some("the cluster, the model or the disk of the output"),
            Command::Versions(_) => Some("the storage of the output"),
            Command::Completions { .. } => Some("the reader of the script"),
        }
    }

    /// See [`crate::begin`].
    pub fn begin(self) -> Result<(), Failure> {
        match self {
            Command::Label(arguments) => run::begin(Goal::Label, arguments),
            Command::Marginals(arguments) => run::begin(Goal::Marginals, arguments),
            Command::Learn(arguments) => run::begin(Goal::Learn, arguments),
            _ => Ok(()),
        }
    }

    pub fn run(self) -> Result<(), Failure> {
        let _reminder = self.waits_for().map(|what| Reminder::on_terminal(format!("waiting for {what}")));
        match self {
            Command::Label(arguments) => run::command(Goal::Label, arguments),
            Command::Marginals(arguments) => run::command(Goal::Marginals, arguments),
            Command::Learn(arguments) => run::command(Goal::Learn, arguments),
            Command::Evaluate(arguments) => evaluate::run(arguments),
            Command::Versions(arguments) => versions::run(arguments),
            Command::Cluster(command) => cluster::run(command),
            Command::Node(arguments) => node::run(arguments),
            Command::Credentials { folder } => users::make_credentials(&folder),
            Command::User(command) => users::run(command),
            Command::Jobs(command) => command.run(),
            Command::Audit(arguments) => audit::run(arguments),
            Command::Export(arguments) => export::run(arguments),
            Command::Completions { shell } => print_completions(shell),
            Command::Quarantine => node::run_quarantine(),
        }
    }
}

fn print_completions(shell: clap_complete::Shell) -> Result<(), Failure> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut crate::interface(), "seamline", &mut script);
    crate::terminal::print(String::from_utf8_lossy(&script))
}

/// Checks a MODEL argument. Before a job begins, a file that cannot be read is bad input too.
fn describe(model: &str, reading: &Reading, goal: Goal, settings: &Settings) -> Result<Model, Failure> {
    Model::describe(model, reading, goal, settings).map_err(|error| match error {
        InputError::TooLarge(why) => Failure::Refused(why),
        error => Failure::BadInput(error.to_string()),
    })
}

/// Opens a model for what only grids can do.
fn open_grid(model: &Model, purpose: &str) -> Result<Arc<dyn Grid>, Failure> {
    let no_grid = || Failure::BadInput(format!("{purpose} is for grids, and {} is not one", model.about().name));
    model.open()?.grid().cloned().ok_or_else(no_grid)
}

/// A length of time, written such as `12h` or `30d`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Age {
    seconds: NonZero<u64>,
}

impl FromStr for Age {
    type Err = String;

    fn from_str(text: &str) -> Result<Age, String> {
        let duration = humantime::parse_duration(text).map_err(|error| error.to_string())?;
        Ok(Age { seconds: NonZero::new(duration.as_secs()).ok_or("give at least a second")? })
    }
}

/// The value of `--threads`, which by default is all the cores that this process may use.
fn threads_or_all(threads: Option<NonZero<usize>>) -> usize {
    threads.map_or_else(seamline_node::default_threads, NonZero::get)
}

/// Refuses a URL for a folder that is to be made, which would become a local one called `s3:`.
fn check_is_no_url(folder: &std::path::Path) -> Result<(), Failure> {
    if seamline_job::is_url(folder) {
        return Err(Failure::BadInput(format!("{} is a URL; name a folder on a disk", folder.display())));
    }
    Ok(())
}
