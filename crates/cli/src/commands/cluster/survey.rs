//! Asks all the nodes of a local cluster how they are, at once, so that frozen ones cost one wait between them.

use std::path::PathBuf;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use seamline_node::api::NodeView;
use seamline_node::etcd::{EtcdReport, VOTERS_MAX};
use seamline_node::{Member, Role};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::folder::Folder;
use crate::failure::Failure;

const ANSWER_LIMIT: Duration = Duration::from_millis(1500);

/// One thread makes all the handshakes, and the last must be over well within the limit.
const CONNECTIONS_MAX: usize = 64;

/// A node, as `cluster status` shows it.
#[derive(Serialize)]
pub struct Status {
    pub name: String,
    /// Of its present process, or its last.
    pub pid: Option<u32>,
    pub data: PathBuf,
    /// It answers.
    pub up: bool,
    pub leader: bool,
    /// Its process exists, though it may be frozen.
    pub running: bool,
    pub address: String,
    pub role: Role,
    /// It runs a voter of etcd.
    pub voter: bool,
    /// The cluster's identity, as far as it knows. Each recovery makes a new one.
    pub identity: Option<String>,
    /// Why it would not take a job now.
    pub trouble: Option<String>,
    /// The nodes that are up, as far as it has heard from the leader.
    pub nodes_up: usize,
}

/// Sends the questions.
pub struct Surveyor {
    runtime: tokio::runtime::Runtime,
    http: reqwest::Client,
}

impl Surveyor {
    pub fn new(folder: &Folder) -> Result<Surveyor, Failure> {
        let failed = |why: &dyn std::error::Error| Failure::Failed(format!("the nodes cannot be asked: {why}"));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(|why| failed(&why))?;
        let http = folder.token()?.http().timeout(ANSWER_LIMIT).pool_max_idle_per_host(0).build();
        Ok(Surveyor { runtime, http: http.map_err(|why| failed(&why))? })
    }

    pub fn survey(&self, folder: &Folder, nodes: &[Member]) -> Vec<Status> {
        let statuses = stream::iter(nodes).map(|node| self.status(folder, node));
        self.runtime.block_on(statuses.buffered(CONNECTIONS_MAX).collect())
    }

    async fn status(&self, folder: &Folder, node: &Member) -> Status {
        let mut view = self.get::<NodeView>(node, "node").await;
        // Among many on one host, some node is always waiting for a core.
        if view.is_none() && folder.nodes().len() > CONNECTIONS_MAX {
            view = self.get(node, "node").await;
        }
        let view = view.filter(|view| view.cluster == folder.plan.cluster.id && !folder.is_twins(view));
        let etcd = if view.is_some() { self.get::<EtcdReport>(node, "etcd").await } else { None };
        let trouble = match &view {
            None => Some("it does not answer".into()),
            Some(view) => {
                let leaderless = (!view.ready).then(|| "there is no leader that takes jobs".into());
                etcd.as_ref().and_then(|etcd| etcd.trouble.clone()).or(leaderless)
            }
        };
        let group = folder.group(node);
        Status {
            name: node.name.clone(),
            pid: group.as_ref().map(|group| group.pid),
            data: folder.data(node),
            up: view.is_some(),
            leader: view.as_ref().is_some_and(|view| view.leader),
            running: group.is_some_and(|group| group.is_running()),
            address: node.address.clone(),
            role: node.role,
            voter: etcd.as_ref().is_some_and(|etcd| etcd.is_voter),
            identity: etcd.and_then(|etcd| etcd.identity),
            nodes_up: view.map_or(0, |view| view.nodes_up),
            trouble,
        }
    }

    async fn get<T: DeserializeOwned>(&self, node: &Member, what: &str) -> Option<T> {
        self.http.get(format!("https://{}/v1/{what}", node.address)).send().await.ok()?.json().await.ok()
    }
}

/// What a cluster whose nodes have all been started still lacks, to take jobs and to outlast the loss of any node.
pub fn lack(nodes: &[Status], has_own_etcd: bool) -> Option<String> {
    if let Some((node, trouble)) = nodes.iter().find_map(|node| Some((node, node.trouble.as_ref()?))) {
        return Some(format!("{}: {trouble}", node.name));
    }
    if nodes.iter().all(|node| !node.leader || node.nodes_up < nodes.len()) {
        return Some("the leader has not heard from every node".into());
    }
    let voters = nodes.iter().filter(|node| node.voter).count();
    let core = nodes.iter().filter(|node| node.role.is_core()).count();
    (has_own_etcd && voters < core.min(VOTERS_MAX)).then(|| format!("etcd has only {voters} voters"))
}
