//! What a node is told when it starts.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Where a node's peers reach it, and so its identity among them. The protocol only compares these.
pub type Address = Arc<str>;

/// What a cluster may count on a node for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// It computes, votes, leads, and keeps what is saved.
    #[default]
    Core,
    /// It only computes. All workers may vanish at once.
    Worker,
}

impl Role {
    /// Whether it is [`Role::Core`].
    pub fn is_core(self) -> bool {
        self == Role::Core
    }
}

/// A node, as it introduces itself to the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// What people call it.
    pub name: String,
    /// Its failure domain. No two copies of anything are placed on one machine.
    pub machine: String,
    /// Where its peers reach it.
    pub address: Address,
    /// The fingerprint of its build of the solvers, for clients to see. It can open only that engine's jobs.
    pub engine: String,
    /// How many tasks it runs at once, at least 1.
    pub threads: u32,
    /// The bytes of memory that jobs may use. The driver keeps back what the process itself needs.
    pub memory: u64,
    /// The bytes of disk that jobs may use.
    pub disk: u64,
    /// What the cluster may count on it for.
    pub role: Role,
}

/// How a node's work is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// One process whose disk dies with it: nothing is written that only a restart would read.
    Scratch,
    /// One process that can be started again on the same disk. That disk takes the place of etcd.
    Alone,
    /// One of many.
    Cluster {
        /// How many machines should hold each shard. A majority of them saves a round.
        replicas: u32,
    },
}

/// A node's settings. None of them changes a bit of any answer.
#[derive(Clone, Debug)]
pub struct Config {
    /// The node itself.
    pub profile: Profile,
    /// Whether it has peers.
    pub mode: Mode,
    /// The URL of the object store that keeps what is saved, if there is one. It is the same on all nodes that work together.
    pub store: Option<String>,
    /// The number of replicas that the cluster goes by, once a leader has said so. It overrules the mode's.
    pub agreed_replicas: Option<u32>,
    /// The node asks for more replicas than its mode's, up to so many, once there are core machines for them.
    pub replicas_when_grown: u32,
    /// A random number, new at every start. What a node said in one life counts for nothing in the next.
    pub incarnation: u64,
    /// The longest that a node and the leader stay silent. Retries and housekeeping are paced by it too.
    pub heartbeat: Duration,
    /// The silence after which a node, or the leader, is taken for dead. At least four heartbeats.
    pub failure_timeout: Duration,
    /// How many shards a job gets for each thread of the cluster, unless its submission says otherwise.
    pub shards_per_thread: u32,
    /// A node has room for several shards of the worst data only as long as that makes no more shards than this.
    pub cautious_shards_max: u32,
    /// For how many rounds a shard works before it logs its states, in a small cluster. That is about the longest replay.
    pub replay_rounds: u32,
    /// Tiles are only lent if a second of work on them takes no more bytes than this to send.
    pub loan_bytes_per_second: u64,
    /// How many children a node has in the trees that carry sums and decisions.
    pub fan_out: usize,
    /// The size at which a log file is closed and the next begun.
    pub segment_bytes: u64,
    /// With so many ended jobs, new ones are refused until some are forgotten. Every node keeps each in memory.
    pub ended_jobs_max: usize,
    /// The marks of forgotten jobs are packed into a page once there are so many.
    pub loose_marks_max: usize,
    /// How long a core node that is down stays among the members.
    pub absence_kept: Duration,
    /// A core node may leave only if so many other core machines stay, even if fewer would do for the replicas.
    pub staying_machines_min: usize,
    /// Tiles beyond this many bytes are spilled though there is memory for them, if the disk could take them all.
    pub resident_bytes: u64,
    /// So much of the memory for tiles is left unused, up to two thirds of it. Tiles that come and go leave the
    /// allocator's pages half empty.
    pub fragmentation_bytes: u64,
}

impl Config {
    /// The default settings.
    pub fn new(profile: Profile, mode: Mode, incarnation: u64) -> Config {
        Config {
            profile,
            mode,
            store: None,
            agreed_replicas: None,
            replicas_when_grown: 0,
            incarnation,
            heartbeat: Duration::from_millis(500),
            failure_timeout: Duration::from_secs(4),
            shards_per_thread: 32,
            cautious_shards_max: 1 << 15,
            replay_rounds: 32,
            loan_bytes_per_second: 12 << 20,
            fan_out: 8,
            segment_bytes: 8 << 20,
            ended_jobs_max: 10_000,
            loose_marks_max: 32,
            absence_kept: Duration::from_secs(3600),
            staying_machines_min: 1,
            resident_bytes: u64::MAX,
            fragmentation_bytes: 0,
        }
    }

    /// How many machines hold each shard.
    pub fn replicas(&self) -> usize {
        self.agreed_replicas.unwrap_or(self.own_replicas()) as usize
    }

    /// How many this node was told.
    pub(crate) fn own_replicas(&self) -> u32 {
        match self.mode {
            Mode::Scratch | Mode::Alone => 1,
            Mode::Cluster { replicas } => replicas.max(1),
        }
    }

    /// How many of them must have a round on disk before it is saved.
    pub fn quorum(&self) -> usize {
        self.replicas() / 2 + 1
    }

    /// How many core machines a job needs. With a store they keep only uploads and decisions, for which a majority will do.
    pub fn machines_needed(&self, is_in_store: bool) -> usize {
        if is_in_store { self.quorum() } else { self.replicas() }
    }

    pub(crate) fn is_alone(&self) -> bool {
        !matches!(self.mode, Mode::Cluster { .. })
    }
}

/// A mistake that the simulator plants in a node, to show that it would be caught.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A replica counts an entry as durable once it is written.
    AcknowledgeBeforeSync,
    /// The leader shows a round to clients as soon as it is decided.
    ReportBeforeCommit,
    /// The leader goes on counting the copies that a node had in an earlier life.
    CountWipedReplica,
    /// A restored shard overlooks the last borders in its log, and goes on from those before.
    StaleMultiplier,
    /// A node that finds etcd empty starts the cluster afresh.
    FoundAnEmptyEtcd,
    /// Nobody halts an etcd that has gone backwards.
    TrustAnOldEtcd,
    /// A new leader believes a read of etcd, though it may be stale.
    TrustAStaleRead,
    /// A recovery does not wait for all of its survivors.
    RecoverWithoutWaiting,
    /// A segment that has long failed to be read is taken for empty, and deleted.
    DeleteUnreadableFiles,
    /// A node whose disk fails still counts as a keeper of results and uploads.
    CountSickReplica,
    /// A node confirms an upload that it remembers having, without reading it.
    ConfirmUnreadBlob,
    /// A process that logs no states tries to restore a shard from its log.
    RestoreWithoutStates,
}
