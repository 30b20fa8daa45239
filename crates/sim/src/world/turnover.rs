//! Rented machines: they fall silent for good one after another, others come, and the cluster is never calm.

use crate::agenda::{MILLI, SECOND};
use crate::fault::Fault;
use crate::referee::Violation;
use crate::world::{Alarm, World};

/// The most hosts that such a run has had, by its end.
const HOSTS_MAX: usize = 24;

#[derive(Clone, Copy)]
pub enum Turnover {
    /// In the storm, a machine is taken back with its disk, and a new one joins.
    Reclaim,
    /// After the storm, this host keeps restarting for as long as clients wait.
    Restart(usize),
}

impl World {
    pub(crate) fn turn_over(&mut self, step: Turnover) -> Result<(), Violation> {
        let (number, gap) = (self.cluster.hosts.len(), self.dice.among(5 * SECOND..=10 * SECOND));
        let next = match step {
            Turnover::Reclaim if !self.storming => {
                self.cluster.join(self.scenario.host(&mut self.dice, number));
                Turnover::Restart(number)
            }
            Turnover::Reclaim => {
                let (victim, is_truce) = (self.victim(), self.cluster.now() < self.plots.truce_until);
                if number < HOSTS_MAX && !is_truce && self.damage(Fault::Scrap, victim, 0)? {
                    self.cluster.hosts[victim].refuses = false;
                    self.cluster.join(self.scenario.host(&mut self.dice, number));
                    self.cluster.chronicle.reach("fault: a machine falls silent for good, and another comes");
                }
                step
            }
            Turnover::Restart(_) if !self.has_clients() => return Ok(()),
            Turnover::Restart(host) => {
                self.cluster.hosts[host].refuses = self.dice.percent(50);
                let length = self.dice.scale(10 * MILLI..=2 * SECOND);
                self.kill(host, length)?;
                self.cluster.chronicle.reach("fault: a node keeps restarting after the storm");
                step
            }
        };
        self.cluster.alarm(gap, Alarm::Turnover(next));
        Ok(())
    }
}
