//! The simulator's command line.

use std::process::ExitCode;

use clap::Parser;
use seamline_sim::timing::Trial;
use seamline_sim::{Detail, Sweep, run};

/// Drives Seamline's protocol from a seed, with faults, and checks its promises.
#[derive(Parser)]
enum Command {
    /// Runs many seeds on all cores, and counts what they reach.
    Sweep {
        /// How many.
        count: u64,
        /// The first.
        #[arg(long, default_value_t = 0)]
        from: u64,
        // Off by default, since such a seed takes a hundred times as long. See journal/one-loop-for-balance.md.
        /// Draws fleets of 40 to 128 machines with unequal links, and checks their balance.
        #[arg(long)]
        fleets: bool,
    },
    /// Runs one seed, and tells its story.
    Replay {
        seed: u64,
        // Off by default for its bulk. Turn it on if the story does not explain a failure. No journal entry covers it.
        /// Also prints every packet, task, and operation on a disk or etcd.
        #[arg(long)]
        everything: bool,
        /// The seed is of a sweep with `--fleets`.
        #[arg(long, conflicts_with = "everything")]
        fleet: bool,
    },
    /// Times a job on a large cluster, in simulated seconds.
    Time(Box<Trial>),
}

fn main() -> ExitCode {
    let passed = match Command::parse() {
        Command::Sweep { count, from, fleets } => {
            let seeds = from..from + count;
            let sweep = if fleets { Sweep::of_fleets(seeds) } else { Sweep::of(seeds, usize::MAX, None) };
            println!("{sweep}");
            sweep.failures.is_empty()
        }
        Command::Replay { seed, everything, fleet } => {
            let detail = if everything { Detail::Everything } else { Detail::Story };
            let outcome = if fleet {
                Trial { story: true, ..Trial::drawn(seed) }.check_balance()
            } else {
                run(seed, detail, None)
            };
            outcome.inspect_err(|violation| eprintln!("{violation}")).is_ok()
        }
        Command::Time(trial) => {
            let outcome = trial.run().inspect(|timing| println!("{timing}"));
            outcome.inspect_err(|violation| println!("{violation}")).is_ok()
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
