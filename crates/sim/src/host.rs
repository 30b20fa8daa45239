//! One node's hardware, and the process that runs on it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use seamline_protocol::{Config, DiskOp, Epoch, Input, JobId, Node, audit};

use crate::agenda::{Micros, SECOND};
use crate::disk::Disk;
use crate::importer::Importer;
use crate::input::Mount;
use crate::member::Running;

/// What a clock that was never moved shows when a run begins: some time in 2027.
const EPOCH: Micros = 1_800_000_000 * SECOND;

/// How fast a host is.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// Its time for a task, in percent of an ordinary machine's.
    pub slowness_percent: u64,
    /// The longest that a task takes beyond its tiles' rounds.
    pub task: Micros,
    /// The longest that a sync takes.
    pub sync: Micros,
    /// What its disk reads or writes in a second.
    pub disk_bytes_per_second: u64,
    /// The processor time that the driver spends on one input or packet. Tasks lose it, and inputs pile up meanwhile.
    pub overhead: Micros,
    /// What it spends besides on each 1,000 bytes of the control lane that it sends.
    pub control_overhead: Micros,
}

/// What outlives a node's process.
pub struct Host {
    /// The node's settings. Several hosts may name one machine, and then lose power together.
    pub config: Config,
    /// Its speed.
    pub hardware: Hardware,
    /// Its disk.
    pub disk: Disk,
    /// Its way to the jobs' inputs.
    pub mount: Arc<Mount>,
    /// How far its clock is ahead.
    pub clock_skew: i64,
    /// The node, unless it is down.
    pub process: Option<Process>,
    /// When the node last went down.
    pub down_since: Micros,
    /// Whether its machine refuses connections while the node is down. Otherwise it is silent.
    pub refuses: bool,
    /// Whether its node has been asked to leave.
    pub leaving: bool,
    /// Whether it has left for good.
    pub retired: bool,
    /// What it has done in all its lives.
    pub load: Load,
}

/// Running totals.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// Packets received on the control lane.
    pub control_packets: u64,
    /// Bytes sent and received on the control lane.
    pub control_bytes: u64,
    /// Packets sent on either lane.
    pub sent_packets: u64,
    /// Bytes sent on either lane.
    pub sent_bytes: u64,
    /// Time spent in tasks.
    pub computing: Micros,
    /// Syncs of its disk.
    pub syncs: u64,
    /// Real time spent in the protocol's own code. It is only ever shown to people.
    pub thinking: Duration,
}

/// One life of a node, and what its driver holds.
pub struct Process {
    /// The protocol.
    pub node: Node,
    /// Tells this life from all others. What was meant for an earlier one is dropped.
    pub life: u64,
    /// Inputs that the node has not been given yet.
    pub inbox: VecDeque<Input>,
    /// Whether a turn is on the agenda.
    pub turn_due: bool,
    /// When the node wants a tick.
    pub tick_at: Micros,
    /// When the earliest timer on the agenda rings.
    pub timer_at: Micros,
    /// The node takes no turn before this.
    pub busy_until: Micros,
    /// It has run without a freeze since this time, which is in the future during one.
    pub awake_since: Micros,
    /// All the time that freezes and the driver have taken from tasks.
    pub stolen: Micros,
    /// When the disk will have done all that it was asked.
    pub disk_free_at: Micros,
    /// The operations that wait for a disk that hangs.
    pub hung_ops: Vec<(u64, DiskOp)>,
    /// Tasks under way.
    pub tasks: u32,
    /// Its member of etcd, if that runs.
    pub member: Option<Running>,
    pub importer: Option<Importer>,
    pub import_due: Option<Epoch>,
    /// Clients' requests that it has not answered.
    pub tickets: BTreeSet<u64>,
    /// The jobs and shards whose results it was rightly ordered to remove, and has not written since.
    pub surplus: BTreeSet<(JobId, u32)>,
}

impl Host {
    /// A host with an empty disk, not started yet.
    pub fn new(config: Config, hardware: Hardware) -> Host {
        let (disk, mount, load) = Default::default();
        Host {
            config,
            hardware,
            disk,
            mount,
            clock_skew: 0,
            process: None,
            down_since: 0,
            refuses: false,
            leaving: false,
            retired: false,
            load,
        }
    }

    /// What its clock shows.
    pub fn clock(&self, now: Micros) -> Duration {
        Duration::from_micros((EPOCH + now).saturating_add_signed(self.clock_skew))
    }

    /// Whether its node is up, and not frozen.
    pub fn is_awake(&self, now: Micros) -> bool {
        self.process.as_ref().is_some_and(|process| process.awake_since <= now)
    }

    /// Whether it may vote, lead and keep copies.
    pub fn is_core(&self) -> bool {
        self.config.profile.role.is_core()
    }

    /// Its failure domain.
    pub fn machine(&self) -> &str {
        &self.config.profile.machine
    }

    /// Whether its node has been told that the leader knows this life of it.
    pub fn is_admitted(&self) -> bool {
        let is_in =
            |process: &Process| process.node.membership().members.iter().any(|one| one.incarnation == process.life);
        self.process.as_ref().is_some_and(is_in)
    }

    /// Whether what its disk holds is of any use now. A host that was scrapped may have been given an old disk since.
    pub fn has_usable_disk(&self) -> bool {
        !self.retired && self.disk.can_be_read() && self.is_core()
    }

    /// The shards of a job whose results are on its disk, and not from before a recovery.
    pub fn results(&self, job: JobId) -> impl Iterator<Item = u32> {
        let holdings = audit(self.disk.present()).into_iter();
        holdings.filter(move |held| held.job == job && held.has_result).map(|held| held.shard)
    }

    /// The same for the results of a round that it has yet to import.
    pub fn former_results(&self, job: JobId, round: u32) -> impl Iterator<Item = u32> {
        let holdings = audit(self.disk.durable().filter(|(name, _)| self.disk.is_former(name))).into_iter();
        holdings.filter(move |held| (held.job, held.through) == (job, round) && held.has_result).map(|held| held.shard)
    }

    /// Whether its node has removed a result, as it was rightly ordered to. The bytes may stay in a segment for long.
    /// The node's word alone excuses nothing. It only tells whether the order was carried out, or had become void.
    pub fn has_removed(&self, job: JobId, shard: u32) -> bool {
        self.process.as_ref().is_some_and(|it| it.surplus.contains(&(job, shard)) && !it.node.holds_result(job, shard))
    }

    /// Whether its node believes that it leads. Faults aim by this; no check rests on it.
    pub fn leads(&self) -> bool {
        self.process.as_ref().is_some_and(|process| {
            let membership = process.node.membership();
            membership
                .leader
                .is_some_and(|leader| membership.members[leader].profile.address == self.config.profile.address)
        })
    }
}

impl Process {
    /// A process that starts now.
    pub fn new(node: Node, life: u64, now: Micros) -> Process {
        Process {
            node,
            life,
            inbox: VecDeque::new(),
            turn_due: false,
            tick_at: now,
            timer_at: Micros::MAX,
            busy_until: now,
            awake_since: now,
            stolen: 0,
            disk_free_at: now,
            hung_ops: Vec::new(),
            tasks: 0,
            member: None,
            importer: None,
            import_due: None,
            tickets: BTreeSet::new(),
            surplus: BTreeSet::new(),
        }
    }
}
