//! What a node is told when it starts, and what a client is told about a cluster.

use std::ffi::OsStr;
use std::fs;
use std::net::SocketAddr;
use std::num::NonZero;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use seamline_protocol::Role;
use serde::{Deserialize, Serialize};

/// etcd lets a voter go only while three are left.
pub(crate) const VOTERS_LEFT_MIN: usize = 3;

/// One node's settings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeConfig {
    /// The cluster's id. A node refuses peers and clients that name another.
    pub cluster: String,
    /// The node's name, unique in the cluster.
    pub name: String,
    /// The failure domain. Replicas of a shard go to distinct machines.
    pub machine: String,
    /// What the cluster may count on it for.
    pub role: Role,
    /// The URL of the cluster's object store, if it has one.
    pub store: Option<String>,
    /// Where it listens. One port serves both peers (gRPC) and clients (HTTP).
    pub listen: SocketAddr,
    /// The `host:port` at which the others reach it.
    pub address: String,
    /// The node's whole disk.
    pub data: PathBuf,
    /// How many machines hold each shard. Every node of a cluster must name the same number.
    pub replicas: u32,
    /// The number rises with that of the core machines, up to this one.
    pub replicas_when_grown: u32,
    /// Threads for the solver.
    pub threads: usize,
    /// How far they give way to the threads that keep the node in its cluster, and to etcd.
    pub niceness: u8,
    /// The memory that it may use.
    pub memory_bytes: u64,
    /// The disk space that its jobs may count on, if not what is free under `data`.
    pub disk_bytes: Option<u64>,
    /// How many nodes share what is free there, this one included.
    pub nodes_on_disk: NonZero<u64>,
    /// The lifetime of the jobs that are submitted to it without one.
    pub forget_after_seconds: Option<NonZero<u64>>,
}

/// What a client reads from `DIR/cluster.json`. The file may hold more.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFile {
    /// The cluster's id.
    pub id: String,
    /// Its nodes, up or not.
    pub nodes: Vec<Member>,
}

impl ClusterFile {
    /// The file's name in a cluster's folder.
    pub const NAME: &str = "cluster.json";

    /// If `folder` is a copy of a local cluster's, disks and all, and the process `pid` is a node of that `cluster` which runs
    /// in the other one, that other folder. Both have the same id, addresses and credentials, so only the process can tell.
    pub fn twin_of(folder: &Path, cluster: &str, pid: u32) -> Option<PathBuf> {
        let id = |path: &Path| fs::metadata(path).ok().map(|found| (found.dev(), found.ino()));
        let process = PathBuf::from(format!("/proc/{pid}"));
        let line = fs::read(process.join("cmdline")).ok()?;
        let words: Vec<&OsStr> = line.split(|&byte| byte == 0).map(OsStr::from_bytes).collect();
        let value = |flag: &str| words.windows(2).find(|pair| pair[0] == flag).map(|pair| pair[1]);
        value("--cluster-id").filter(|&id| id == cluster)?;
        // Only the folder of `cluster up` has this. One with just the addresses and the credentials is a client's.
        id(&folder.join("pids"))?;
        // A node works in its cluster's folder, and follows it if it is moved.
        let home = process.join("cwd");
        id(&home.join("pids").join(value("--name")?))?;
        let own_data = id(&folder.join(value("--name")?));
        let is_on_own_data = own_data.is_some() && own_data == id(&home.join(value("--data")?));
        let is_twin = id(&home)? != id(folder)? && !is_on_own_data;
        fs::read_link(home).ok().filter(|_| is_twin)
    }
}

/// A node, as a client knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The node's name.
    pub name: String,
    /// Its `host:port`.
    pub address: String,
    /// What the cluster may count on it for.
    #[serde(default)]
    pub role: Role,
}
