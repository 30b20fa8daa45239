//! The commands of the `seamline` program. CONTRACT.md gives the part of their interface that others may rely on.
//!
//! They are a library so that Python can run the very same ones, and so give the same bits.

// `println!` panics when the reader of a pipe has gone. Use `terminal::print` and `terminal::note`.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod allocator;
mod commands;
mod failure;
mod report;
mod signals;
mod terminal;

use std::ffi::OsString;
use std::sync::OnceLock;

use clap::{CommandFactory, FromArgMatches, Parser};

pub use failure::Failure;
pub use seamline_node::Interrupt;
pub use terminal::{Host, Line};

/// Inference on huge graphical models, with a proof, and the same bits on one core or a thousand machines.
#[derive(Parser)]
#[command(name = "seamline", bin_name = "seamline", version = version(), max_term_width = 120)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

/// Every command and flag, with its help.
fn interface() -> clap::Command {
    commands::examples::add_to_subcommands(Arguments::command(), "")
}

/// What `--version` prints after the program's name.
fn version() -> &'static str {
    static VERSION: OnceLock<String> = OnceLock::new();
    VERSION.get_or_init(|| format!("{} (engine {})", env!("CARGO_PKG_VERSION"), seamline_job::engine()))
}

/// The words that start this program again, where it is not an executable of its own.
static RELAUNCH: OnceLock<Vec<OsString>> = OnceLock::new();

/// Runs the program as the whole process, and gives its exit code. `relaunch` is how to start another like it, if
/// not by this process's executable.
pub fn main(arguments: impl Iterator<Item = OsString>, relaunch: Option<Vec<OsString>>) -> u8 {
    relaunch.map(|words| RELAUNCH.set(words));
    let arguments: Vec<_> = arguments.collect();
    let parse = || Arguments::from_arg_matches(&interface().get_matches_from(arguments));
    match std::panic::catch_unwind(|| parse().unwrap_or_else(|error| error.exit()).command.run()) {
        Ok(Ok(())) => 0,
        Ok(Err(failure)) => {
            terminal::note(&failure);
            failure.exit_code()
        }
        // The panic has printed its message. To the caller, a bug is one more way to fail.
        Err(_) => 1,
    }
}

/// Runs one command on this thread, as a guest of another program, which gets all that it would print.
pub fn run_hosted(command: Vec<OsString>, host: Host) -> Result<(), Failure> {
    let arguments = Arguments::try_parse_from([OsString::from("seamline")].into_iter().chain(command));
    let arguments = arguments.map_err(|error| Failure::BadInput(without_usage(&error)))?;
    host.around(|| arguments.command.run())
}

/// What is wrong with a command, on one line, for a host that has no use for the program's usage.
fn without_usage(error: &clap::Error) -> String {
    let text = error.to_string();
    let words: Vec<_> =
        text.trim_start_matches("error: ").split("\n\n").take(1).flat_map(str::split_whitespace).collect();
    match error.get(clap::error::ContextKind::SuggestedArg) {
        Some(similar) => format!("{}; did you mean {similar}?", words.join(" ")),
        None => words.join(" "),
    }
}

/// A command that starts this program.
fn relaunch() -> std::io::Result<std::process::Command> {
    let Some([program, words @ ..]) = RELAUNCH.get().map(Vec::as_slice) else {
        return std::env::current_exe().map(std::process::Command::new);
    };
    let mut command = std::process::Command::new(program);
    command.args(words);
    Ok(command)
}
