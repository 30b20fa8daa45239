//! The [hardships](Hardship) that come after the storm, and are never mended.

use std::collections::BTreeSet;

use seamline_protocol::{BlobId, Request};

use crate::agenda::MILLI;
use crate::client::{Client, Role};
use crate::disk::Ailment;
use crate::hardship::Hardship;
use crate::host::Host;
use crate::referee::Violation;
use crate::world::{Alarm, World};

impl World {
    pub(crate) fn suffers(&self, hardship: Hardship) -> bool {
        self.scenario.hardship == Some(hardship)
    }

    /// Does the harm that outlasts a storm. It is done to the leader, and only if the other machines are enough.
    pub(crate) fn leave_scars(&mut self) {
        let Some(hardship) = self.scenario.hardship else { return };
        // A cut that opens a host at a time wipes disks too, and what they had can only be made again from the inputs.
        let may_remove_inputs = self.known.iter().all(|known| known.ending.is_some()) && !self.blobs_lost();
        let hosts = &mut self.cluster.hosts;
        let leader = hosts.iter().position(Host::leads);
        let staying = hosts
            .iter()
            .enumerate()
            .filter(|&(at, it)| Some(at) != leader && it.is_core() && !it.retired && !it.leaving);
        let others: BTreeSet<&str> = staying.map(|(_, host)| host.machine()).collect();
        let can_be_spared = others.len() >= self.scenario.config.replicas() && !self.scenario.is_cramped();
        let weather = &mut self.cluster.network.weather;
        match (hardship, leader.filter(|_| can_be_spared)) {
            (Hardship::BlindNode, Some(victim)) => hosts[victim].mount.set_broken(true),
            (Hardship::FullDisk, Some(victim)) => hosts[victim].disk.ailment = Some(Ailment::Full),
            (Hardship::FlakyDisk, Some(victim)) => hosts[victim].disk.ailment = Some(Ailment::Flaky),
            (Hardship::DeadDisk, Some(victim)) => hosts[victim].disk.ailment = Some(Ailment::Dead),
            (Hardship::HungDisk, Some(victim)) => hosts[victim].disk.ailment = Some(Ailment::Hung),
            (Hardship::LongLinks, _) => weather.latency = 300 * MILLI,
            (Hardship::LossyLinks, _) => weather.loss_percent = 10,
            (Hardship::ThinLinks, _) => weather.bytes_per_second = 200_000,
            (Hardship::RemovedInputs, _) if may_remove_inputs => {
                hosts.iter().for_each(|host| host.mount.set_broken(true));
            }
            _ => return,
        }
        if let Some(victim) = leader.filter(|&victim| !self.cluster.hosts[victim].disk.can_be_read()) {
            self.copies.condemn(&self.cluster.hosts, victim);
        }
        self.cluster.tell(format_args!("SCAR {hardship:?}, with the leader at {leader:?}"));
        self.cluster.chronicle.reach("a fault outlasts the storm");
    }

    /// Removes the files of all uploads, and has each blob put again, and renewed before or after that.
    pub(crate) fn lose_and_repeat_uploads(&mut self) -> Result<(), Violation> {
        self.cluster.tell(format_args!("the uploads vanish"));
        self.cluster.hosts.iter_mut().for_each(|host| host.disk.lose_uploads());
        self.uploads_lost_at = self.cluster.now();
        for job in 0..self.known.len() {
            for blob in self.scenario.jobs[job].blobs.clone() {
                self.cluster.chronicle.reach("an upload vanishes, and is repeated");
                let renewal = Client { job, request: Request::RenewBlob(BlobId::of(&blob)), role: Role::Visitor };
                self.cluster.alarm(self.dice.scale(1..=500 * MILLI), Alarm::Ask(Box::new(renewal)));
                self.employ(
                    100 * MILLI,
                    Client { job, request: Request::PutBlob(blob, Default::default()), role: Role::Owner },
                );
            }
        }
        self.run_a_second()
    }
}
