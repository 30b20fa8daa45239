//! Which machines hold which shards, read from the synced bytes on their disks and from nothing else.

use std::collections::BTreeSet;

use seamline_model::Round;
use seamline_protocol::{Holding, JobId, audit};

use crate::host::Host;

/// The auditor of all disks.
#[derive(Default)]
pub struct Copies {
    /// What each disk held when it was last read, unless it has changed since.
    read: Vec<Option<Vec<Holding>>>,
    /// What disks held just before a fault damaged them. It was durable, and its loss is not the protocol's doing.
    destroyed: Vec<(usize, Holding)>,
    damaged: BTreeSet<String>,
}

impl Copies {
    /// Takes note that the synced content of a disk may have changed.
    pub fn touch(&mut self, host: usize) {
        self.read.get_mut(host).into_iter().for_each(|read| *read = None);
    }

    /// Takes note that a fault is about to destroy some or all of a disk's content.
    pub fn condemn(&mut self, hosts: &[Host], host: usize) {
        self.refresh(hosts);
        self.destroyed.extend(self.read[host].take().into_iter().flatten().map(|holding| (host, holding)));
        self.damaged.insert(hosts[host].machine().into());
    }

    /// The machines on which a fault has ever damaged a disk.
    pub fn damaged(&self) -> &BTreeSet<String> {
        &self.damaged
    }

    /// For each shard of a job, the machines whose disks could resume it from a round now.
    pub fn present<'a>(&mut self, hosts: &'a [Host], job: JobId, shards: u32, round: Round) -> Vec<BTreeSet<&'a str>> {
        self.refresh(hosts);
        let mut machines = vec![BTreeSet::new(); shards as usize];
        for (host, read) in hosts.iter().zip(&self.read) {
            for holding in read.iter().flatten().filter(|holding| holding.job == job && holding.through >= round) {
                machines[holding.shard as usize].insert(host.machine());
            }
        }
        machines
    }

    /// The same, with the machines that could until a fault struck them.
    pub fn saved<'a>(&mut self, hosts: &'a [Host], job: JobId, shards: u32, round: Round) -> Vec<BTreeSet<&'a str>> {
        let mut machines = self.present(hosts, job, shards, round);
        for (host, holding) in self.destroyed.iter().filter(|(_, held)| held.job == job && held.through >= round) {
            machines[holding.shard as usize].insert(hosts[*host].machine());
        }
        machines
    }

    fn refresh(&mut self, hosts: &[Host]) {
        self.read.resize(hosts.len(), None);
        for (host, read) in hosts.iter().zip(&mut self.read) {
            read.get_or_insert_with(|| audit(host.disk.durable()));
        }
    }
}
