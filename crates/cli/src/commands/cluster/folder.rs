//! A local cluster's folder:
//!
//! ```text
//! cluster.json     its id, its nodes and their options
//! credentials/     its key, and the operator's token
//! NAME/            a node's whole disk
//! logs/NAME.log    its messages
//! pids/NAME        the process group that it was last started in
//! ```

use std::fs::{self, File, OpenOptions};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::num::NonZero;
use std::path::{Path, PathBuf};

use seamline_node::api::NodeView;
use seamline_node::trust::{Credentials, Token};
use seamline_node::{ClusterFile, Member, Role, check_format, create_private_folder};
use serde::{Deserialize, Serialize};

use super::processes::Group;
use crate::commands::node::{Options, USUAL_REPLICAS};
use crate::failure::Failure;

/// More nodes than this on one host are a crowd.
const FEW_NODES: usize = 32;

/// The first so many core nodes are every node's seeds.
const SEEDS_MAX: usize = 21;

/// Above the ports that services usually take, and below those that the system hands out.
const PORTS: std::ops::Range<u16> = 10000..16384;
const PORTS_PER_NODE: u16 = 3;

/// The content of `cluster.json`. Clients read only the part that is a [`ClusterFile`].
#[derive(Serialize, Deserialize)]
pub struct Plan {
    #[serde(flatten)]
    pub cluster: ClusterFile,
    #[serde(rename = "settings")]
    pub options: Options,
    /// Whether the nodes have yet to come up with the store in those. Until then it may be corrected.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_store_untried: bool,
    /// Whether nobody chose the number of replicas, and it began below the usual one for want of nodes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_replicas: bool,
    /// Where the next node may listen. Neither names nor ports are used twice.
    next_address: SocketAddr,
    next_number: usize,
}

/// A cluster on this machine.
pub struct Folder {
    path: PathBuf,
    pub plan: Plan,
}

impl Folder {
    pub fn open(path: &Path) -> Result<Folder, Failure> {
        let read = || -> io::Result<Folder> {
            let plan = serde_json::from_slice(&fs::read(path.join(ClusterFile::NAME))?)?;
            Ok(Folder { path: path.canonicalize()?, plan })
        };
        let path = path.display();
        read().map_err(|why| {
            Failure::BadInput(format!("{path} holds no cluster ({why}); make one with `seamline cluster up {path}`"))
        })
    }

    /// A cluster without nodes, which is not yet saved.
    ///
    /// It gets a loopback address of its own, one of 16 million. So it collides with no other, though that be started
    /// at the same moment or have all its nodes down, and no register of ports is needed.
    pub fn create(path: &Path, options: Options) -> Result<Folder, Failure> {
        let random = || RandomState::new().hash_one(0);
        let ip = Ipv4Addr::new(127, 1 + (random() % 254) as u8, random() as u8, 1 + (random() % 254) as u8);
        let cluster = ClusterFile { id: format!("{:016x}", random()), nodes: Vec::new() };
        let plan = Plan {
            cluster,
            options,
            is_store_untried: false,
            lacks_replicas: false,
            next_address: (ip, PORTS.start).into(),
            next_number: 1,
        };
        Ok(Folder { path: path.canonicalize().map_err(|why| unusable(path, why))?, plan })
    }

    /// Keeps other commands from changing the cluster until the file is dropped.
    pub fn lock(path: &Path) -> Result<File, Failure> {
        File::open(path).and_then(|folder| folder.lock().map(|()| folder)).map_err(|why| unusable(path, why))
    }

    /// Refuses a cluster that another version of Seamline made, before anything in its folder is changed.
    pub fn check_format(&self) -> Result<(), Failure> {
        let check = |node| check_format(&self.data(node)).map_err(|why| unusable(&self.data(node), why));
        self.nodes().iter().try_for_each(check)
    }

    pub fn save(&self) -> Result<(), Failure> {
        let json = serde_json::to_string_pretty(&self.plan).map_err(|why| unusable(&self.path, why.into()))?;
        replace(&self.path.join(ClusterFile::NAME), &json).map_err(|why| unusable(&self.path, why))
    }

    pub fn nodes(&self) -> &[Member] {
        &self.plan.cluster.nodes
    }

    pub fn nodes_of(&self, role: Role) -> impl Iterator<Item = &Member> {
        self.nodes().iter().filter(move |node| node.role == role)
    }

    pub fn node(&self, name: &str) -> Result<&Member, Failure> {
        self.nodes().iter().find(|node| node.name == name).ok_or_else(|| {
            let names: Vec<&str> = self.nodes().iter().map(|node| node.name.as_str()).collect();
            Failure::BadInput(format!("{} has no node {name}; its nodes are {}", self.path.display(), names.join(", ")))
        })
    }

    /// Plans one more node, on the next three ports that nothing else on this machine listens on.
    pub fn add_node(&mut self, role: Role) -> Result<Member, Failure> {
        let ip = self.plan.next_address.ip();
        let is_free = |&first: &u16| (first..first + PORTS_PER_NODE).all(|port| TcpListener::bind((ip, port)).is_ok());
        let port = (self.plan.next_address.port()..PORTS.end - PORTS_PER_NODE).find(is_free);
        let port = port.ok_or_else(|| Failure::Failed(format!("no ports in {PORTS:?} are free on {ip}")))?;
        let node = Member { name: format!("n{}", self.plan.next_number), address: format!("{ip}:{port}"), role };
        self.plan.next_address.set_port(port + PORTS_PER_NODE);
        self.plan.next_number += 1;
        self.plan.cluster.nodes.push(node.clone());
        if self.plan.lacks_replicas {
            let core = (self.nodes_of(Role::Core).count() as u32).min(USUAL_REPLICAS);
            self.plan.options.replicas = self.plan.options.replicas.max(NonZero::new(core));
        }
        Ok(node)
    }

    /// Whether a node runs in a copy of this folder, or in its original.
    pub fn is_twins(&self, node: &NodeView) -> bool {
        ClusterFile::twin_of(&self.path, &node.cluster, node.pid).is_some()
    }

    /// Refuses while any node runs in a copy of this folder, or in its original. A node from here would join that cluster.
    pub fn check_no_twin_runs(&self) -> Result<(), Failure> {
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        // Reading a command line waits for that process's memory, which a starved one can hold for a minute. A link does not.
        let mut pids =
            pids.filter(|pid| fs::read_link(format!("/proc/{pid}/fd/1")).is_ok_and(|to| is_a_nodes_log(&to)));
        match pids.find_map(|pid| ClusterFile::twin_of(&self.path, &self.plan.cluster.id, pid)) {
            None => Ok(()),
            Some(twin) => Err(Failure::Failed(format!(
                "{} and {} are copies of one cluster, and only one of them can run; stop the second with `seamline cluster down`",
                self.path.display(),
                twin.display()
            ))),
        }
    }

    pub fn credentials(&self) -> PathBuf {
        self.path.join(Credentials::FOLDER)
    }

    pub fn token(&self) -> Result<Token, Failure> {
        Token::read(&self.credentials().join(Credentials::TOKEN_FILE)).map_err(Failure::BadInput)
    }

    pub fn data(&self, node: &Member) -> PathBuf {
        self.path.join(&node.name)
    }

    pub fn log(&self, node: &Member) -> PathBuf {
        self.path.join("logs").join(format!("{}.log", node.name))
    }

    /// The group that the node was last started in, which may be long gone.
    pub fn group(&self, node: &Member) -> Option<Group> {
        let pid = fs::read_to_string(self.path.join("pids").join(&node.name)).ok()?.trim().parse().ok()?;
        Some(Group::new(pid, &self.data(node)))
    }

    /// Starts a node of which no process is left.
    pub fn spawn(&self, node: &Member) -> Result<(), Failure> {
        let spawn = || -> io::Result<()> {
            let mut command = crate::relaunch()?;
            command.current_dir(&self.path).arg("node").arg("--data").arg(self.data(node));
            command.args(["--listen", &node.address, "--name", &node.name, "--machine", &node.name]);
            command.arg("--credentials").arg(self.credentials()).env_remove(Token::VARIABLE);
            // The other nodes' disks are no more a job's business than this one's.
            command.arg("--deny").arg(&self.path);
            command.args(["--cluster-id", &self.plan.cluster.id]).args(self.plan.options.as_arguments());
            command.args(self.plan.lacks_replicas.then(|| format!("--replicas-when-grown={USUAL_REPLICAS}")));
            command.args((node.role == Role::Worker).then_some("--worker"));
            if self.plan.options.etcd.is_empty() {
                let seeds = self.nodes_of(Role::Core).take(SEEDS_MAX);
                command.args(seeds.map(|seed| format!("--join={}", seed.address)));
            }
            command.arg(format!("--nodes-on-disk={}", self.nodes().len()));
            let in_a_crowd = self.nodes().len() > FEW_NODES;
            // Every round waits for every solver, and on a full host one that gives way hardly runs at all.
            command.args(in_a_crowd.then_some("--niceness=0"));
            ["logs", "pids"].iter().try_for_each(|name| create_private_folder(&self.path.join(name)))?;
            let log = OpenOptions::new().create(true).append(true).open(self.log(node))?;
            Group::spawn(command, log, File::create(self.path.join("pids").join(&node.name))?, in_a_crowd)
        };
        spawn().map_err(|why| Failure::Failed(format!("{} cannot be started: {why}", node.name)))
    }
}

/// Writes a line to a file, so that a reader sees either the old content or the new.
fn replace(path: &Path, line: &str) -> io::Result<()> {
    let draft = path.with_extension("new");
    fs::write(&draft, format!("{line}\n"))?;
    File::open(&draft)?.sync_all()?;
    fs::rename(draft, path)
}

pub fn unusable(path: &Path, why: io::Error) -> Failure {
    Failure::BadInput(format!("{} cannot be used as a cluster's folder: {why}", path.display()))
}

/// Whether a file is named as [`Folder::log`] names them, even if it has been rotated or deleted since.
fn is_a_nodes_log(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    name.split_once(".log")
        .and_then(|(node, _)| node.strip_prefix('n'))
        .is_some_and(|number| number.parse::<u64>().is_ok())
}
