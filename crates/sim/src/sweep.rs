//! Many seeds, on all cores.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Mutex;
use std::thread;

use crate::chronicle::Detail;
use crate::cluster::Tamper;
use crate::referee::Violation;
use crate::run::{Passed, run};
use crate::timing::Trial;

/// How many failures are spelt out.
const FAILURES_SHOWN: usize = 30;

/// What came of a range of seeds.
#[derive(Default)]
pub struct Sweep {
    /// How many passed.
    pub passed: u64,
    /// The events in those.
    pub events: u64,
    /// Those that did not pass.
    pub failures: BTreeMap<u64, Violation>,
    /// How many of those that passed reached each fault and each way of recovering.
    pub reached: BTreeMap<String, u64>,
}

impl Sweep {
    /// Runs the seeds in order, and starts no more once this many have failed.
    pub fn of(seeds: Range<u64>, failures_max: usize, tamper: Option<Tamper>) -> Sweep {
        Sweep::with(seeds, failures_max, |seed| run(seed, Detail::Silent, tamper.clone()))
    }

    /// The same for [drawn fleets](Trial::drawn).
    pub fn of_fleets(seeds: Range<u64>) -> Sweep {
        Sweep::with(seeds, usize::MAX, |seed| Trial::drawn(seed).check_balance())
    }

    fn with(seeds: Range<u64>, failures_max: usize, run: impl Fn(u64) -> Result<Passed, Violation> + Sync) -> Sweep {
        let shared = Mutex::new((seeds, Sweep::default()));
        let lock = || shared.lock().expect("a run's panic is caught");
        let next = || {
            let (seeds, sweep) = &mut *lock();
            seeds.next().filter(|_| sweep.failures.len() < failures_max)
        };
        let work = || {
            while let Some(seed) = next() {
                let outcome = run(seed);
                let sweep = &mut lock().1;
                match outcome {
                    Ok(Passed { reached, events }) => {
                        sweep.events += events;
                        sweep.passed += 1;
                        reached.into_iter().for_each(|what| *sweep.reached.entry(what).or_default() += 1);
                    }
                    Err(violation) => _ = sweep.failures.insert(seed, violation),
                }
            }
        };
        let threads = thread::available_parallelism().map_or(1, usize::from);
        thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
        std::mem::take(&mut lock().1)
    }
}

impl fmt::Display for Sweep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.reached.iter().try_for_each(|(what, seeds)| writeln!(f, "{seeds:7} {what}"))?;
        for (seed, violation) in self.failures.iter().take(FAILURES_SHOWN) {
            writeln!(f, "seed {seed}: {:.300}", violation.to_string())?;
        }
        if let Some(seed) = self.failures.keys().next() {
            writeln!(f, "Replay one with: cargo run -p seamline-sim -- replay {seed}, and --fleet if it is one")?;
        }
        write!(
            f,
            "{} seeds kept every promise through {} events, and {} did not",
            self.passed,
            self.events,
            self.failures.len()
        )
    }
}
