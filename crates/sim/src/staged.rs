//! Scenarios that are written out by hand, so that they keep their meaning when the seeds' draws change.
//!
//! Each sets up a cluster, lets chosen faults strike at chosen moments, and then ends as a seed does: with a calm in
//! which every promise is checked.

mod admission;
mod archiving;
mod authority;
mod budget;
mod decisions;
mod far_etcd;
mod fleet;
mod imports;
mod lost_input;
mod marks;
mod old_seeds;
mod outages;
mod poison;
mod refusals;
mod repairs;
mod replay;
mod replica_count;
mod reports;
mod results;
mod room;
mod sick_disks;
mod sources;
mod standstills;
mod store;
mod tenure;
mod unequal_nodes;
mod verdicts;
mod voters;

use std::sync::Arc;

use seamline_model::Program;
use seamline_protocol::{Claim, Config, JobId, Mode, Outline, Profile, Role, Submission};

use crate::agenda::{MILLI, Micros, SECOND};
use crate::chronicle::Detail;
use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::etcd::Registry;
use crate::host::{Hardware, Host};
use crate::input::Source;
use crate::referee::Violation;
use crate::scenario::{EtcdKind, Job, Scenario, ample_profile};
use crate::truth::Truth;
use crate::world::{Alarm, World};

/// No step of a scenario waits longer than this.
const PATIENCE: Micros = 600 * SECOND;

/// How long a node stays down that only the calm brings back.
const FOR_GOOD: Micros = 10_000 * SECOND;

const HARDWARE: Hardware = Hardware {
    slowness_percent: 100,
    task: 100,
    sync: MILLI,
    disk_bytes_per_second: 100 << 20,
    overhead: 10,
    control_overhead: 0,
};

/// The settings of nodes with one thread, and ample memory and disk.
fn config(replicas: u32) -> Config {
    Config::new(ample_profile(), Mode::Cluster { replicas }, 0)
}

/// A job that is submitted at once, and in which a round of a tile takes `cost`.
fn job(key: &str, program: impl Program + 'static, cost: Micros) -> Job {
    let (truth, outline) = (Truth::of(&program), Outline::of(&program));
    let submission = Submission {
        output: None,
        readers: Default::default(),
        voids: Default::default(),
        cores_max: None,
        key: key.into(),
        claim: Claim::default(),
        title: key.into(),
        description: Default::default(),
        spec: key.to_owned().into(),
        outline,
        blobs: Vec::new(),
        shards: None,
        window: None,
    };
    Job {
        submission,
        id: JobId(0),
        blobs: Vec::new(),
        source: Source::new(Arc::new(program), Box::new(move |_, _| cost)),
        work: cost * u64::from(outline.tiles * (truth.last_round() + 1)),
        truth,
        start: 0,
        doomed: false,
        too_large: false,
        heavy: false,
    }
}

/// Only a node that is stopped can be weighed, so the scenario is played once for each of its first seconds.
fn keeps_to_its_memory(seconds: u64, scenario: impl Fn() -> World) -> Result<(), Violation> {
    for second in 1..=seconds {
        let mut world = scenario();
        world.run_for(second)?;
        for host in 0..world.cluster.hosts.len() {
            world.kill(host, SECOND)?;
        }
    }
    scenario().conclude()
}

impl World {
    /// So many like hosts with these jobs, and no faults or visitors. Set `STORY` to have the run printed.
    fn staged(config: Config, hosts: usize, jobs: Vec<Job>) -> World {
        World::staged_with(EtcdKind::Reliable, config, hosts, jobs)
    }

    fn staged_with(etcd: EtcdKind, config: Config, hosts: usize, jobs: Vec<Job>) -> World {
        let scenario = Scenario {
            config,
            hosts,
            workers: 0..0,
            jobs,
            storm: 0,
            gap: 0,
            faults: Vec::new(),
            halfway_percent: 0,
            etcd,
            has_drift: false,
            hardship: None,
        };
        // Off by default for its bulk. Set it to see why a staged test fails. No journal entry covers it.
        let detail = if std::env::var_os("STORY").is_some() { Detail::Story } else { Detail::Silent };
        let mut world = World::of(scenario, Cluster::new(Dice::new(0), detail), Dice::new(1));
        for _ in 0..hosts {
            world.add_host();
        }
        if etcd == EtcdKind::Ours {
            world.cluster.store.members = Some(Registry::default());
            world.cluster.alarm(0, Alarm::Greetings);
        }
        world.cluster.create();
        world
    }

    /// Starts a node on a machine of its own.
    fn add_host(&mut self) {
        let name = format!("n{}", self.cluster.hosts.len());
        let mut config = self.scenario.config.clone();
        config.profile = Profile { machine: name.clone(), address: name.as_str().into(), name, ..config.profile };
        if self.scenario.workers.contains(&self.cluster.hosts.len()) {
            config.profile.role = Role::Worker;
        }
        self.cluster.join(Host::new(config, HARDWARE));
    }

    fn run_for(&mut self, seconds: u64) -> Result<(), Violation> {
        (0..seconds).try_for_each(|_| self.run_a_second())
    }

    fn run_until(&mut self, has_happened: impl Fn(&World) -> bool) -> Result<(), Violation> {
        let deadline = self.cluster.now() + PATIENCE;
        while !has_happened(self) {
            assert!(self.cluster.now() < deadline, "the scenario waits in vain");
            self.run_a_second()?;
        }
        Ok(())
    }

    fn conclude(&mut self) -> Result<(), Violation> {
        self.settle()?;
        self.clean_up()
    }

    fn has_reached(&self, what: &str) -> bool {
        self.cluster.chronicle.reached.contains(what)
    }

    fn leader(&self) -> usize {
        self.cluster.hosts.iter().position(Host::leads).expect("a node leads")
    }
}
