//! A second storm, on the results of jobs that have ended.
//!
//! It begins at any time from the jobs' end until long after they were archived. Disks are wiped, corrupted or replaced
//! by copies from any earlier time, without waiting for repair, and a node that returns may hear some news late.

use seamline_protocol::Mode;

use crate::agenda::{MILLI, Micros, SECOND};
use crate::client::Client;
use crate::fault::Fault;
use crate::referee::Violation;
use crate::world::{Alarm, World};

/// How many seeds have an aftermath.
const PERCENT: u64 = 40;

/// A disk is copied once in so many seconds, so that it can be put back later.
const BACKUP_EVERY: u64 = 3;

const FAULTS: [Fault; 9] = [
    Fault::OldDisk,
    Fault::OldDisk,
    Fault::OldDisk,
    Fault::Wipe,
    Fault::Corrupt,
    Fault::Corrupt,
    Fault::Disaster,
    Fault::PowerCut,
    Fault::Blackout,
];

impl World {
    /// Copies one disk after another. It throws no dice, so it does not change the course of a run.
    pub(crate) fn back_up_a_disk(&mut self) {
        let second = self.cluster.now() / SECOND;
        if second.is_multiple_of(BACKUP_EVERY) && self.plots.backups.len() < 64 {
            let host = (second / BACKUP_EVERY) as usize % self.cluster.hosts.len();
            self.plots.backups.push((host, self.cluster.hosts[host].disk.clone()));
        }
    }

    /// Lets the second storm strike, in some seeds. Says whether it did.
    pub(crate) fn aftermath(&mut self) -> Result<bool, Violation> {
        if !matches!(self.scenario.config.mode, Mode::Cluster { .. }) || !self.dice.percent(PERCENT) {
            return Ok(false);
        }
        self.run_for_up_to(50)?;
        self.cluster.tell(format_args!("AFTERMATH"));
        self.last_storm = Micros::MAX;
        let mut last_visit = 0;
        for _ in 0..self.dice.among(1..=6) {
            let fault = self.dice.one_of(&FAULTS);
            if fault == Fault::OldDisk {
                let backups = self.plots.backups.iter().filter(|(host, _)| !self.cluster.hosts[*host].retired);
                self.plots.old_disk = self.dice.pick(backups).cloned();
            }
            self.strike(fault)?;
            self.cluster.chronicle.reach("a disk is damaged after the jobs have ended");
            if self.dice.percent(30) {
                let (host, until) = (self.dice.below(self.cluster.hosts.len()), self.dice.scale(MILLI..=5 * SECOND));
                self.cluster.network.jam(host, self.cluster.now() + until);
            }
            if self.dice.percent(50) {
                let number = self.dice.below(self.known.len());
                let visitor = Client::visitor(number, &self.scenario.jobs[number], &self.known[number], &mut self.dice);
                let delay = self.dice.scale(MILLI..=10 * SECOND);
                self.cluster.alarm(delay, Alarm::Ask(Box::new(visitor)));
                last_visit = last_visit.max(self.cluster.now() + delay);
            }
            self.run_for_up_to(8)?;
        }
        self.calm();
        // A visitor may submit a job that was refused before, and must not do so after the clean-up.
        while self.cluster.now() < last_visit {
            self.run_a_second()?;
        }
        Ok(true)
    }

    fn run_for_up_to(&mut self, seconds: u64) -> Result<(), Violation> {
        (0..self.dice.among(0..=seconds)).try_for_each(|_| self.run_a_second())
    }
}
