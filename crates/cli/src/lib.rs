//! The commands of the `seamline` program. CONTRACT.md gives the part of their interface that others may rely on.
//!
//! The Python package calls the same functions as the commands do, and so gives the same bits. Both fill in
//! [`JobOptions`], run it for a [`Frontend`] of their own, and get an [`Outcome`] or a [`Failure`].

// `println!` panics when the reader of a pipe has gone. Use `terminal::print` and `terminal::note`.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod allocator;
mod commands;
mod failure;
mod frontend;
mod keywords;
mod package;
mod reading;
mod reminder;
mod report;
mod signals;
mod spelling;
mod terminal;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::sync::OnceLock;

use clap::{CommandFactory, FromArgMatches, Parser};

pub use commands::jobs::Filter;
pub use commands::login::Login;
pub use commands::results::{Answer, fetch};
pub use commands::run::{JobOptions, Outcome, Places};
pub use commands::users::create_credentials;
pub use failure::Failure;
pub use frontend::Frontend;
pub use reading::{reading_in_keywords, reading_in_words};
pub use spelling::with_keywords;

/// Inference on huge graphical models, with a proof, and the same bits on one core or a thousand machines.
#[derive(Parser)]
#[command(name = "seamline", bin_name = "seamline", version = version(), max_term_width = 120)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

/// Every command and flag, with its help.
fn interface() -> clap::Command {
    commands::examples::add_to_subcommands(Arguments::command(), "").after_help(package::help())
}

/// A command's operands, and the last value of each of its flags, as far as these words can be read.
pub fn arguments_of(words: Vec<OsString>) -> (Vec<OsString>, BTreeMap<String, OsString>) {
    let (mut operands, mut values) = (Vec::new(), BTreeMap::new());
    let interface = interface().no_binary_name(true).ignore_errors(true);
    let Ok(matches) = interface.clone().try_get_matches_from(words) else { return (operands, values) };
    let Some((name, given)) = matches.subcommand() else { return (operands, values) };
    for argument in interface.find_subcommand(name).into_iter().flat_map(clap::Command::get_arguments) {
        let words = given.try_get_raw(argument.get_id().as_str()).ok().flatten().into_iter().flatten();
        match argument.get_long() {
            _ if argument.is_positional() => operands.extend(words.map(OsString::from)),
            Some(flag) => values.extend(words.map(|word| (flag.to_owned(), word.into()))),
            None => {}
        }
    }
    (operands, values)
}

/// What `--version` prints after the program's name.
fn version() -> &'static str {
    static VERSION: OnceLock<String> = OnceLock::new();
    VERSION.get_or_init(|| {
        // A job reports what is wrong with `SEAMLINE_ISA`.
        let isa = seamline_io::chosen_isa().map_or_else(|_| "unknown".to_owned(), |isa| isa.to_string());
        format!("{} (engine {}) with instruction set {isa}", env!("CARGO_PKG_VERSION"), seamline_job::engine())
    })
}

/// The words that start this program again, where it is not an executable of its own.
static RELAUNCH: OnceLock<Vec<OsString>> = OnceLock::new();

/// Runs the program as the whole process, and gives its exit code. `relaunch` is how to start another like it, if
/// not by this process's executable.
pub fn main(arguments: impl Iterator<Item = OsString>, relaunch: Option<Vec<OsString>>) -> u8 {
    if let Some(words) = relaunch {
        RELAUNCH.get_or_init(|| words);
    }
    let arguments: Vec<_> = arguments.collect();
    if RELAUNCH.get().is_none() && package::has_command(&arguments) {
        let failure = package::hand_over(&arguments[1..]);
        terminal::note(&failure);
        return failure.exit_code();
    }
    let parse = || Arguments::from_arg_matches(&interface().try_get_matches_from(arguments)?);
    match std::panic::catch_unwind(|| parse().map(|arguments| arguments.command.run())) {
        Ok(Ok(Ok(()))) => 0,
        // The Python package adds to the help.
        Ok(Err(usage)) => {
            let _ = usage.print();
            usage.exit_code() as u8
        }
        Ok(Ok(Err(failure))) => {
            terminal::note(&failure);
            failure.exit_code()
        }
        // The panic has printed its message. To the caller, a bug is one more way to fail.
        Err(_) => 1,
    }
}

/// Takes the place of a job's command among the writers of its outputs, for a [`main`] that comes after some slow work.
/// The words are without the program's name. It gives an exit code, which is 0 if the command is to go on.
pub fn begin(words: Vec<OsString>) -> u8 {
    let matches = interface().no_binary_name(true).try_get_matches_from(words);
    // The program says what is wrong with the words.
    let Ok(arguments) = matches.and_then(|matches| Arguments::from_arg_matches(&matches)) else { return 0 };
    arguments
        .command
        .begin()
        .inspect_err(|failure| terminal::note(failure))
        .map_or_else(|failure| failure.exit_code(), |()| 0)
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
