//! The `seamline` program. CONTRACT.md gives the part of its interface that others may rely on.

// `println!` panics when the reader of a pipe has gone. Use `terminal::print` and `terminal::note`.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod allocator;
mod commands;
mod failure;
mod report;
mod terminal;

use std::process::ExitCode;

use clap::Parser;

/// Inference on huge graphical models, with a proof, and the same bits on one core or a thousand machines.
#[derive(Parser)]
#[command(name = "seamline", version, max_term_width = 120)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    match std::panic::catch_unwind(|| Arguments::parse().command.run()) {
        Ok(Ok(())) => ExitCode::SUCCESS,
        Ok(Err(failure)) => {
            terminal::note(&failure);
            failure.exit_code()
        }
        // The panic has printed its message. To the caller, a bug is one more way to fail.
        Err(_) => ExitCode::FAILURE,
    }
}
