//! What half of the seeds suffer beyond a storm of short faults that all pass.

use std::collections::BTreeSet;

use clap::ValueEnum;
use seamline_protocol::{BlobId, Mode, Request};

use crate::agenda::MILLI;
use crate::client::{Client, Role};
use crate::dice::Dice;
use crate::disk::Ailment;
use crate::fault::Fault;
use crate::host::Host;
use crate::referee::Violation;
use crate::world::{Alarm, World};

/// A seed has at most one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Hardship {
    /// Faults last for minutes.
    LongFaults,
    /// So they do, and disks fail every operation meanwhile, or hang.
    LongOutages,
    /// Nodes leave often.
    Departures,
    /// Jobs are often cancelled, and forgotten in the storm.
    Forgetting,
    /// Inputs change often.
    ChangingInputs,
    /// No disk is harmed, and the inputs are removed once all jobs have ended.
    RemovedInputs,
    /// After the storm the files of the uploads vanish under running nodes, and are uploaded again.
    VanishedUploads,
    /// Cramped nodes stand beside ample ones.
    UnequalNodes,
    /// After the storm one node never reads the inputs again.
    BlindNode,
    /// After the storm one disk is full for good.
    FullDisk,
    /// After the storm one disk fails half of its operations for good.
    FlakyDisk,
    /// After the storm one disk fails every operation for good.
    DeadDisk,
    /// After the storm one disk hangs for good.
    HungDisk,
    /// After the storm every link takes 0.3 s.
    LongLinks,
    /// After the storm every link loses a tenth of its packets.
    LossyLinks,
    /// After the storm every link carries 200 kB a second.
    ThinLinks,
}

impl Hardship {
    /// Every kind.
    pub fn all() -> impl Iterator<Item = Hardship> {
        Hardship::value_variants().iter().copied()
    }

    /// That of a seed. It is drawn with dice of its own, so it shifts no other throw of a seed that has none.
    pub(crate) fn of(seed: u64, mode: Mode) -> Option<Hardship> {
        let mut dice = Dice::new(!seed);
        if let Ok(name) = std::env::var("HARDSHIP") {
            return Hardship::from_str(&name, true).ok().filter(|_| matches!(mode, Mode::Cluster { .. }));
        }
        let is_drawn = dice.percent(50) && matches!(mode, Mode::Cluster { .. });
        is_drawn.then(|| dice.one_of(Hardship::value_variants()))
    }

    /// The fault that is sure to be among the seed's, if it can strike at all.
    pub(crate) fn brings(self) -> Option<Fault> {
        match self {
            Hardship::LongOutages => Some(Fault::SickDisk),
            Hardship::Departures => Some(Fault::Leave),
            Hardship::ChangingInputs => Some(Fault::ChangedInput),
            _ => None,
        }
    }

    /// Whether the promises hold with this fault besides.
    pub(crate) fn allows(self, fault: Fault) -> bool {
        use Fault::*;
        let loses_data = matches!(fault, Wipe | OldDisk | Corrupt | Disaster | Scrap | LostEtcd | OldEtcd | Recover);
        self != Hardship::RemovedInputs || !(loses_data || fault == ChangedInput)
    }

    pub(crate) fn has_long_faults(self) -> bool {
        matches!(self, Hardship::LongFaults | Hardship::LongOutages)
    }
}

impl World {
    pub(crate) fn suffers(&self, hardship: Hardship) -> bool {
        self.scenario.hardship == Some(hardship)
    }

    /// Does the harm that outlasts a storm. It is done to the leader, and only if the other machines are enough.
    pub(crate) fn leave_scars(&mut self) {
        let Some(hardship) = self.scenario.hardship else { return };
        let hosts = &mut self.cluster.hosts;
        let leader = hosts.iter().position(Host::leads);
        let staying = hosts.iter().enumerate().filter(|&(at, it)| Some(at) != leader && !it.retired && !it.leaving);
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
            (Hardship::RemovedInputs, _) if self.known.iter().all(|known| known.ending.is_some()) => {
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
