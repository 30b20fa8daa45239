//! Agreement from etcd: the user's own, or three members that the nodes start, supervise and replace.
//!
//! | Module | Purpose |
//! |---|---|
//! | [`charter`] | which store is the cluster's, where its members sit, and whose backing it needs |
//! | [`view`] | what a node knows, and the fence that keeps two stores from both committing |
//! | [`ages`] | how an old disk gives itself away |
//! | [`duty`], [`seats`] | what a node does about its own member, and what the keeper does about all of them |
//! | [`steward`], [`supervisor`], [`keeper`] | the tasks that carry out those three |
//! | [`relay`] | how the nodes outside the roster read the leader's seat |
//! | [`client`], [`gateway`], [`process`], [`folder`] | etcd's sockets, program and files |
//!
//! The first five modules are free of I/O.

mod ages;
mod charter;
mod client;
mod duty;
mod folder;
mod gateway;
mod keeper;
mod process;
mod relay;
mod seats;
mod steward;
mod supervisor;
#[cfg(test)]
mod tests;
mod view;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::Path;
use axum::{Json, Router, routing};
use seamline_protocol::{Epoch, Input, Roster, SEAT_KEY, StoreOp, StoreReply};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

pub use self::charter::{Charter, ROSTER_MAX as SEEDS_MAX, SEATS};
use self::client::Client;
pub use self::process::find_program;
use self::relay::Relay;
use self::steward::Steward;
pub use self::steward::StoreReport;
use self::supervisor::Supervisor;
use self::view::View;
use crate::trust::Identity;
use crate::{NodeConfig, machine};

/// Where a node's agreement comes from.
#[derive(Clone, Debug)]
pub enum EtcdConfig {
    /// Members that the nodes run.
    Ours {
        /// The addresses of a few nodes, the same on every node, and at most [`SEEDS_MAX`].
        seeds: Vec<String>,
        /// The etcd program. A node without it never takes a seat.
        program: Option<PathBuf>,
    },
    /// An etcd that somebody else looks after.
    Theirs {
        /// Its client URLs.
        urls: Vec<String>,
        /// For those that are `https`.
        tls: Arc<rustls::ClientConfig>,
    },
}

/// The cluster's store, as one node uses it. Dropping it kills the node's member.
#[derive(Debug)]
pub struct Etcd {
    client: Client,
    members: Members,
    relay: Relay,
    runtime: Handle,
    _tasks: JoinSet<()>,
}

#[derive(Debug)]
enum Members {
    Ours(Arc<Steward>),
    Theirs(Vec<String>),
}

impl Etcd {
    /// Starts looking for the store, on the current runtime, where all calls to it will be made too.
    /// The caller holds the lock on the node's disk, and must serve [`Etcd::routes`].
    pub fn start(node: &NodeConfig, config: EtcdConfig, identity: &Identity) -> io::Result<Etcd> {
        let http = match &config {
            EtcdConfig::Ours { .. } => identity.http(),
            EtcdConfig::Theirs { tls, .. } => {
                reqwest::Client::builder().no_proxy().tls_backend_preconfigured((**tls).clone())
            }
        };
        let http = http.pool_idle_timeout(Duration::from_secs(10)).build().map_err(io::Error::other)?;
        let client = Client::new(http.clone(), format!("seamline/{}/", node.cluster), machine::random() as u16);
        let mut tasks = JoinSet::new();
        let members = match config {
            EtcdConfig::Theirs { urls, .. } => Members::Theirs(urls),
            EtcdConfig::Ours { seeds, program } => {
                let steward = Arc::new(Steward::new(node, seeds, program.is_some(), http)?);
                tasks.spawn(steward.clone().greet());
                tasks.spawn(steward.clone().grow_older());
                if let Some(program) = program {
                    tasks.spawn(Supervisor::new(steward.clone(), program, identity.clone()).run());
                }
                Members::Ours(steward)
            }
        };
        Ok(Etcd { client, members, relay: Relay::new(), runtime: Handle::current(), _tasks: tasks })
    }

    /// The routes through which nodes talk about the store. Nobody else may reach them.
    pub fn routes(self: &Arc<Self>) -> Router {
        let Members::Ours(steward) = &self.members else { return Router::new() };
        let (store, ours) = (self.clone(), steward.cluster.clone());
        let seat = async move |Path(cluster): Path<String>| {
            Json(match cluster == ours {
                true => store.relay.answer(store.perform(StoreOp::Read(SEAT_KEY.into()), false)).await,
                false => Err("a node of the roster now belongs to another cluster".into()),
            })
        };
        steward.clone().routes().route(&format!("{}/{{cluster}}", relay::PATH), routing::get(seat))
    }

    /// What this node knows of the store, if the cluster runs its own.
    pub fn report(&self) -> Option<StoreReport> {
        match &self.members {
            Members::Ours(steward) => Some(steward.report()),
            Members::Theirs(_) => None,
        }
    }

    /// The nodes whose majority could replace the store, if the cluster runs its own.
    pub fn roster(&self) -> Option<Roster> {
        let Members::Ours(steward) = &self.members else { return None };
        steward.view().charter().map(Charter::to_roster)
    }

    /// Tells the protocol of each new roster, and of a disk that turns out to be an old one.
    pub async fn inform(self: Arc<Self>, tell: impl Fn(Input)) {
        let Members::Ours(steward) = &self.members else { return };
        let mut known = None;
        loop {
            let roster = |view: &View| view.charter().map(Charter::to_roster);
            let is_news = |view: &View| view.is_outdated || roster(view) != known;
            let (is_outdated, latest) =
                steward.watch(|view| is_news(view).then(|| (view.is_outdated, roster(view)))).await;
            known = latest;
            known.clone().into_iter().for_each(|roster| tell(Input::Roster(roster)));
            if is_outdated {
                tracing::warn!(
                    "this node's disk is older than the others remember, so it must catch up before it counts"
                );
                tell(Input::Outdated);
                // It may be found out a second time before this task sees that the first was taken in.
                steward.wait_for(Duration::from_millis(200), |view| (!view.is_outdated).then_some(())).await;
            }
        }
    }

    /// Takes the protocol's word on how far this node has caught up.
    pub fn catch_up(&self, epoch: Option<Epoch>) {
        let Members::Ours(steward) = &self.members else { return };
        let mut view = steward.view();
        if view.me.caught_up != epoch || view.is_outdated {
            view.catch_up(epoch);
            steward.changed.send_replace(());
        }
    }

    /// Does an operation. After an error, which is a message for people, a swap may still take effect.
    pub async fn apply(self: &Arc<Self>, op: &StoreOp) -> Result<StoreReply, String> {
        let is_bystander = matches!(&self.members, Members::Ours(steward) if !steward.view().is_insider());
        self.perform(op.clone(), is_bystander && matches!(op, StoreOp::Read(key) if key == SEAT_KEY)).await
    }

    async fn perform(self: &Arc<Self>, op: StoreOp, by_relay: bool) -> Result<StoreReply, String> {
        let store = self.clone();
        let call = self.runtime.spawn(async move { store.call(&op, by_relay).await });
        call.await.unwrap_or_else(|_| Err("the node is stopping".into()))
    }

    async fn call(&self, op: &StoreOp, by_relay: bool) -> Result<StoreReply, String> {
        let steward = match &self.members {
            Members::Theirs(urls) => return self.client.apply(urls, op).await.map_err(|error| error.to_string()),
            Members::Ours(steward) => steward,
        };
        let (store, urls) = steward.open().await?;
        let reply = match by_relay {
            true => self.relay.ask(steward).await,
            false => self.client.apply(&urls, op).await.map_err(|error| error.to_string()),
        };
        // The fence. A lease that holds now shows that no later store had been used when this one answered.
        if steward.leased()?.0 != store {
            return Err("the store has been replaced".into());
        }
        reply
    }

    /// Hands over this node's seat, if it has one and another machine can take it. Waits for that at most `limit`.
    pub async fn leave(&self, limit: Duration) {
        if let Members::Ours(steward) = &self.members {
            steward.leave(limit).await;
        }
    }
}
