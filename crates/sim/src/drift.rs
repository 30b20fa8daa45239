//! A long cut that opens a host at a time. It is what tempts a leader to confirm what only its own side knows.

use crate::agenda::{MILLI, Micros, SECOND};
use crate::faults::{Fault, Remedy};
use crate::referee::Violation;
use crate::world::{Alarm, World};

/// Most hosts of the far side go at once, and the others within this time.
const OPENING: Micros = 8 * SECOND;

impl World {
    /// Cuts the cluster in two for long enough that a store may be founded, and later does it again.
    pub(crate) fn drift(&mut self) {
        let length = self.dice.among(15 * SECOND..=40 * SECOND);
        for host in 0..self.cluster.hosts.len() {
            if self.dice.percent(if self.cluster.hosts[host].leads() { 10 } else { 65 }) {
                let delay = if self.dice.percent(65) { 0 } else { self.dice.scale(500 * MILLI..=OPENING) };
                let is_wiped = delay > 0 && self.dice.percent(40);
                self.cluster.alarm(delay, Alarm::Cross { host, is_wiped });
            }
        }
        self.cluster.alarm(length, Alarm::Remedy(Remedy::MendLinks));
        self.cluster.alarm(length + self.dice.among(0..=15 * SECOND), Alarm::Drift);
    }

    /// Takes a host to the other side. It may lose its disk on the way, and with it what only it could have told them.
    pub(crate) fn cross(&mut self, host: usize, is_wiped: bool) -> Result<(), Violation> {
        self.cluster.tell(format_args!("n{host} crosses the cut"));
        self.cluster.network.cross(host);
        if is_wiped && self.damage(Fault::Wipe, host, 100 * MILLI)? {
            self.cluster.chronicle.reach("a host loses its disk and changes sides");
        }
        Ok(())
    }
}
