//! Nodes, as clients see them.

use seamline_protocol::{Membership, Role, Usage};
use serde::{Deserialize, Serialize};

/// What a node says of itself. It asks nobody, so it answers whenever it is alive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct NodeView {
    /// Its name.
    pub name: String,
    /// Its failure domain.
    pub machine: String,
    /// Its cluster's id.
    pub cluster: String,
    /// Its process.
    pub pid: u32,
    /// Whether it leads.
    pub leader: bool,
    /// Whether it leads, or has lately heard from a node that does.
    pub has_leader: bool,
    /// Whether that leader takes jobs.
    pub ready: bool,
    /// How many nodes that leader hears from.
    pub nodes_up: usize,
    /// The bytes that it has written to peers and clients since it started, with the framing of HTTP and gRPC.
    pub sent_bytes: u64,
    /// The bytes that it has read from them.
    pub received_bytes: u64,
    /// The bytes that wait to be sent.
    pub queued_bytes: u64,
    /// The packets that found their queue full or their peer unreachable.
    pub dropped_packets: u64,
    /// The most memory that its process has held since it started, if the system says.
    pub peak_memory_bytes: Option<u64>,
}

/// A node, as the leader last described it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct MemberView {
    /// Its name.
    pub name: String,
    /// Its failure domain.
    pub machine: String,
    /// Its `host:port`.
    pub address: String,
    /// `core`, or `worker` for one that only computes.
    #[schema(value_type = String)]
    pub role: Role,
    /// The fingerprint of its engine. It runs only the jobs of that engine.
    pub engine: String,
    /// Whether the leader hears from it.
    pub up: bool,
    /// Whether it leads.
    pub leader: bool,
    /// Its threads for the solver.
    pub threads: u32,
    /// The memory that jobs may use on it.
    pub memory_bytes: u64,
    /// The disk space that jobs may use on it.
    pub disk_bytes: u64,
}

/// What a node that is up is doing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct UsageView {
    /// Its `host:port`.
    pub address: String,
    /// The shards that it runs.
    pub shards: u64,
    /// The shards of which it holds a copy.
    pub copies: u64,
    /// The memory that is set aside for those that it runs.
    pub memory_bytes: u64,
    /// The disk space that it has filled.
    pub disk_bytes: u64,
    /// Its time for one round of each of its jobs.
    pub round_seconds: f64,
    /// Whether it has fallen silent, or is much slower than most.
    pub straggling: bool,
}

impl From<Usage> for UsageView {
    fn from(Usage { node, shards, copies, memory, disk, pace, is_straggling }: Usage) -> UsageView {
        let (address, round_seconds) = (node.to_string(), pace.as_secs_f64());
        UsageView {
            address,
            shards,
            copies,
            memory_bytes: memory,
            disk_bytes: disk,
            round_seconds,
            straggling: is_straggling,
        }
    }
}

impl MemberView {
    pub(crate) fn all(membership: Membership) -> Vec<MemberView> {
        let view = |(place, member): (usize, seamline_protocol::Member)| MemberView {
            name: member.profile.name,
            machine: member.profile.machine,
            address: member.profile.address.to_string(),
            role: member.profile.role,
            engine: member.profile.engine,
            up: member.up,
            leader: membership.leader == Some(place),
            threads: member.profile.threads,
            memory_bytes: member.profile.memory,
            disk_bytes: member.profile.disk,
        };
        membership.members.into_iter().enumerate().map(view).collect()
    }
}
