//! Fleets that are drawn from a seed, and must stay in balance whatever is wrong with their links and their input.

use clap::{Args, Command, FromArgMatches};

use super::{FirstRound, Links, Trial};
use crate::agenda::{Micros, SECOND};
use crate::dice::Dice;
use crate::referee::{Violation, require};
use crate::run::Passed;
use crate::watershed::TILE;

/// About how many tiles there are for each machine, voids included.
const TILES_EACH: u64 = 400;
/// The limits on requests that are drawn, for each machine.
const REQUESTS_A_SECOND_EACH: std::ops::RangeInclusive<u64> = 4..=12;
/// Shares this small have long rims, and these are not read for nothing.
const READ_MAX: f64 = 1.9;
/// What the start, the waits for a trickle or a thin link, and the end of the round may take.
const SLACK: Micros = 25 * SECOND;
/// The same for all later rounds, and the mean time for which a machine may lack work.
const LATER_ROUNDS_MAX: Micros = 45 * SECOND;
const IDLE_MAX: Micros = 15 * SECOND;

impl Trial {
    /// The watershed on 40 to 128 unequal machines. Each kind of trouble strikes half of the seeds.
    pub fn drawn(seed: u64) -> Trial {
        let (mut dice, plain) = (Dice::new(seed), Trial::augment_args(Command::new("trial")).get_matches_from([""]));
        let nodes = dice.scale(40..=128);
        let mut perhaps = |range| dice.percent(50).then(|| dice.among(range));
        let links = Links {
            links: true,
            thin_links: perhaps(1..=4).unwrap_or(0) as usize,
            trickles: perhaps(1..=2).unwrap_or(0) as usize,
            rate_limit: perhaps(REQUESTS_A_SECOND_EACH).map(|each| each * nodes),
            outage: perhaps(5..=60),
        };
        Trial {
            nodes: nodes as usize,
            side: (nodes * TILES_EACH).isqrt() * TILE,
            tile_micros: 60_000,
            watershed: true,
            links,
            core: Some(3),
            store: true,
            uneven: true,
            seed,
            ..Trial::from_arg_matches(&plain).expect("every flag has a default")
        }
    }

    /// Runs a trial with links. No machine may idle for long, and the job must end soon after the hardware allows it.
    pub fn check_balance(&self) -> Result<Passed, Violation> {
        let timing = self.run()?;
        let first @ FirstRound { time, ideal, outage, idle, read: [read, _], requests, .. } =
            timing.first_round.expect("the machines have links");
        let for_requests = self.links.rate_limit.map_or(0, |limit| requests * SECOND / limit);
        let most = ((ideal as f64 * read) as Micros).max(for_requests) + outage + SLACK;
        require!(idle <= IDLE_MAX, Progress, "machines lacked work: {first}");
        require!(time <= most, Progress, "it should have taken at most {} s: {first}", most / SECOND);
        require!(read <= READ_MAX, Thrift, "too much was read twice: {first}");
        require!(timing.work_percent <= 110, Thrift, "{}% of the work was done: {first}", timing.work_percent);
        let later = timing.time - time;
        require!(later <= LATER_ROUNDS_MAX, Progress, "the later rounds took {} s", later / SECOND);
        Ok(Passed { reached: timing.reached, events: timing.events })
    }
}
