//! Which machines hold which shards, read from the synced bytes on their disks and from nothing else.

use std::collections::{BTreeMap, BTreeSet};

use seamline_model::Round;
use seamline_protocol::{Holding, JobId, audit};

use crate::host::Host;
use crate::scenario::Job;

/// The auditor of all disks.
#[derive(Default)]
pub struct Copies {
    /// What a disk held when it was last read, unless it has changed since. Its originals count.
    read: BTreeMap<usize, Vec<Holding>>,
    /// What disks held just before a fault destroyed it. It was durable, and its loss is not the protocol's doing.
    destroyed: Vec<(usize, Holding)>,
    /// The hosts of whose losses the leader may not know yet.
    unconfessed: BTreeSet<usize>,
    damaged: BTreeSet<String>,
}

impl Copies {
    /// Takes note that the synced content of a disk may have changed.
    pub fn touch(&mut self, host: usize) {
        self.read.remove(&host);
    }

    /// Takes note that a fault is about to destroy some or all of a disk's content.
    pub fn condemn(&mut self, hosts: &[Host], host: usize) {
        let holdings = self.holdings(hosts, host).to_vec();
        self.destroyed.extend(holdings.into_iter().map(|holding| (host, holding)));
        self.unconfessed.insert(host);
        self.damaged.extend(hosts[host].is_core().then(|| hosts[host].machine().into()));
        self.touch(host);
    }

    /// Takes note that these copies may now be under the ids of their jobs' twins.
    pub fn excuse(&mut self, host: usize, holdings: Vec<Holding>) {
        for holding in holdings {
            if !self.destroyed.contains(&(host, holding)) {
                self.destroyed.push((host, holding));
            }
        }
    }

    /// Takes note that a node has stopped. Its next life answers for what is really on the disk.
    pub fn end_life(&mut self, hosts: &mut [Host], host: usize) {
        if hosts[host].disk.originals().next().is_some() {
            self.condemn(hosts, host);
        }
        hosts[host].disk.forget_originals();
    }

    /// Once a node is back and the leader has let it in, what it lost no longer counts for rounds not decided yet.
    pub fn end_excuses(&mut self, hosts: &[Host], host: usize, jobs: &[Job]) {
        if self.unconfessed.contains(&host) && hosts[host].is_admitted() {
            self.unconfessed.remove(&host);
            for (_, holding) in self.destroyed.iter_mut().filter(|(loser, _)| *loser == host) {
                // A job whose submission has not been answered yet may be any of them.
                let is_unknown = jobs.iter().all(|job| job.id() != holding.job);
                let candidates = jobs.iter().filter(|job| is_unknown || job.id() == holding.job);
                let decided = candidates.map(|job| job.source.decided()).max().unwrap_or(0);
                holding.through = holding.through.min(decided);
            }
        }
    }

    /// The core machines on which a fault has ever damaged a disk.
    pub fn damaged(&self) -> &BTreeSet<String> {
        &self.damaged
    }

    /// For each shard of a job, the machines whose disks could resume it from a round, or could until a fault struck.
    pub fn saved<'a>(&mut self, hosts: &'a [Host], job: JobId, shards: u32, round: Round) -> Vec<BTreeSet<&'a str>> {
        (0..hosts.len()).for_each(|host| _ = self.holdings(hosts, host));
        let present = self.read.iter().flat_map(|(&host, holdings)| holdings.iter().map(move |&held| (host, held)));
        machines(hosts, present.chain(self.destroyed.iter().copied()), job, shards, round)
    }

    fn holdings(&mut self, hosts: &[Host], host: usize) -> &[Holding] {
        let disk = &hosts[host].disk;
        self.read.entry(host).or_insert_with(|| audit(disk.originals().chain(disk.durable())))
    }
}

/// For each shard of a job, the machines whose disks could resume it from a round now. Nothing is excused.
pub fn present(hosts: &[Host], job: JobId, shards: u32, round: Round) -> Vec<BTreeSet<&str>> {
    let on_disk = |host: usize| audit(hosts[host].disk.present()).into_iter().map(move |held| (host, held));
    let readable = (0..hosts.len()).filter(|&host| hosts[host].has_usable_disk());
    machines(hosts, readable.flat_map(on_disk), job, shards, round)
}

fn machines(
    hosts: &[Host],
    holdings: impl Iterator<Item = (usize, Holding)>,
    job: JobId,
    shards: u32,
    round: Round,
) -> Vec<BTreeSet<&str>> {
    let mut machines = vec![BTreeSet::new(); shards as usize];
    for (host, holding) in
        holdings.filter(|&(host, held)| hosts[host].is_core() && held.job == job && held.through >= round)
    {
        // A submission that was lost before it was confirmed may have had more shards.
        machines.get_mut(holding.shard as usize).map(|replicas| replicas.insert(hosts[host].machine()));
    }
    machines
}
