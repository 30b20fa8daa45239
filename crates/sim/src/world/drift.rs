//! A long cut that opens a host at a time. It tempts a leader to confirm what only its own side knows, and moves the
//! voters of etcd while it does.

use seamline_protocol::Request;

use crate::agenda::{MILLI, Micros, SECOND};
use crate::client::{Client, Role};
use crate::fault::Fault;
use crate::referee::Violation;
use crate::world::Remedy;
use crate::world::{Alarm, World};

/// Most hosts of the far side go at once, and the others within this time.
const OPENING: Micros = 3 * SECOND;

/// One stage of such a cut.
#[derive(Clone, Copy)]
pub enum Drift {
    Begin,
    /// A host goes to the other side. It may lose its disk on the way, and with it what only it could have told them.
    Cross {
        host: usize,
        is_wiped: bool,
    },
    /// The leaders die as the cut heals, so that their successor hears the nodes of both sides at once.
    Behead,
}

impl World {
    pub(crate) fn drift(&mut self, stage: Drift) -> Result<(), Violation> {
        match stage {
            Drift::Begin => self.plan_cut(),
            Drift::Cross { host, is_wiped } => {
                self.cluster.tell(format_args!("n{host} crosses the cut"));
                self.cluster.network.cross(host);
                if is_wiped && self.damage(Fault::Wipe, host, 100 * MILLI)? {
                    self.cluster.chronicle.reach("a host loses its disk and changes sides");
                }
            }
            Drift::Behead => {
                for host in 0..self.cluster.hosts.len() {
                    if self.cluster.hosts[host].leads() {
                        self.kill(host, SECOND)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// The leader stays behind, with about half of the hosts at first, and fewer in the end.
    fn plan_cut(&mut self) {
        let length = self.dice.among(20 * SECOND..=40 * SECOND);
        let mut hosts: Vec<usize> =
            (0..self.cluster.hosts.len()).filter(|&it| !self.cluster.hosts[it].leads()).collect();
        let first = (self.cluster.hosts.len() - 1) / 2;
        for turn in 0..first + 1 + self.dice.below(2) {
            let Some(at) = self.dice.pick(0..hosts.len()) else { break };
            let delay = if turn < first { 0 } else { self.dice.among(0..=OPENING) };
            let is_wiped = turn >= first && self.dice.percent(40);
            self.cluster.alarm(delay, Alarm::Drift(Drift::Cross { host: hosts.swap_remove(at), is_wiped }));
        }
        if self.dice.percent(50) {
            let job = self.dice.below(self.known.len());
            let cancel = Client { job, request: Request::Cancel(self.scenario.jobs[job].id()), role: Role::Visitor };
            let delay = self.dice.one_of(&[OPENING, 4 * OPENING]) + self.dice.among(0..=SECOND);
            self.cluster.alarm(delay, Alarm::Ask(Box::new(cancel)));
        }
        self.cluster.alarm(length, Alarm::Remedy(Remedy::MendLinks));
        if self.dice.percent(50) {
            self.cluster.alarm(length, Alarm::Drift(Drift::Behead));
        }
        self.cluster.alarm(length + self.dice.among(0..=15 * SECOND), Alarm::Drift(Drift::Begin));
    }
}
