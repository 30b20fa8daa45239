//! One module a command. Each has its `Arguments` and a `run`.

mod audit;
mod cluster;
mod export;
mod jobs;
mod label;
mod node;

use std::num::NonZero;

use clap::Subcommand;
use seamline_io::Model;

use crate::failure::Failure;

#[derive(Subcommand)]
pub enum Command {
    /// Find the best labeling of a grid, and prove how good it is
    Label(label::Arguments),
    /// Start, inspect and stop a cluster on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Run one node of a cluster
    Node(node::Arguments),
    #[command(flatten)]
    Jobs(jobs::Command),
    /// Replay one tile of a job, and write multipliers that prove its part of the bound to tools/audit.py
    Audit(audit::Arguments),
    /// Write a model as a folder of int16 arrays
    Export(export::Arguments),
}

impl Command {
    pub fn run(self) -> Result<(), Failure> {
        match self {
            Command::Label(arguments) => label::run(arguments),
            Command::Cluster(command) => cluster::run(command),
            Command::Node(arguments) => node::run(arguments),
            Command::Jobs(command) => command.run(),
            Command::Audit(arguments) => audit::run(arguments),
            Command::Export(arguments) => export::run(arguments),
        }
    }
}

/// Checks a MODEL argument. Before a job begins, a file that cannot be read is bad input too.
fn describe(model: &str) -> Result<Model, Failure> {
    Model::describe(model).map_err(|error| Failure::BadInput(error.to_string()))
}

/// The value of `--threads`, which by default is all the cores that this process may use.
fn threads_or_all(threads: Option<NonZero<usize>>) -> usize {
    threads.map_or_else(seamline_node::default_threads, NonZero::get)
}
