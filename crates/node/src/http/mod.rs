//! The HTTP and JSON API that every node serves. `docs/http-api.md` describes it for users.

mod caller;
mod drain;
mod extract;
mod gate;
mod jobs;
mod metrics;
mod page;
mod recovery;
mod results;
mod users;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::extract::{DefaultBodyLimit, State};
use axum::routing::{delete, get, post};
use axum::{Json, Router, middleware};
use tokio::sync::Notify;

use self::caller::Looking;
use crate::NodeConfig;
use crate::activity::Observer;
use crate::api::{Error, MemberView, NodeView, UsageView};
use crate::driver::Driver;
use crate::etcd::{Etcd, EtcdReport};
use crate::net::{Links, Traffic};
use crate::painters::Painters;
use crate::quota::Quotas;
use crate::service::Service;
use crate::trust::{Registry, User};

const BLOBS_PATH: &str = "/v1/blobs";

/// The node that serves.
pub(crate) struct Host {
    pub config: NodeConfig,
    pub driver: Driver,
    pub quotas: Arc<Quotas>,
    pub painters: Arc<Painters>,
    pub traffic: Arc<Traffic>,
    pub links: Arc<Links>,
    pub etcd: Arc<Etcd>,
    pub registry: Arc<Registry>,
    pub observer: Arc<Observer>,
    pub asked_to_drain: Arc<Notify>,
}

type Hosted = State<Arc<Host>>;

pub(crate) fn routes(host: Host) -> Router {
    let host = Arc::new(host);
    Router::new()
        .route("/metrics", get(metrics::scrape))
        .route("/v1/node", get(node))
        .route("/v1/node/drain", post(drain::drain))
        .route("/v1/nodes", get(nodes))
        .route("/v1/usage", get(usage))
        .route("/v1/resources", get(page::resources))
        .route("/v1/etcd", get(etcd))
        .route("/v1/recovery", get(recovery::outcome).post(recovery::recover))
        .route("/v1/session", get(caller::me).post(caller::log_in).delete(caller::log_out))
        .route("/v1/users", get(users::list).post(users::add))
        .route("/v1/users/{name}", delete(users::revoke))
        .route(BLOBS_PATH, post(jobs::put_blob))
        .route("/v1/check", post(jobs::check))
        .route("/v1/estimate", post(jobs::estimate))
        .route("/v1/jobs", get(jobs::list).post(jobs::submit))
        .route("/v1/jobs/{job}", get(jobs::status).delete(jobs::forget))
        .route("/v1/jobs/{job}/cancel", post(jobs::cancel))
        .route("/v1/jobs/{job}/events", get(jobs::events))
        .route("/v1/jobs/{job}/log", get(jobs::log))
        .route("/v1/jobs/{job}/best", get(results::best))
        .route("/v1/jobs/{job}/labels", get(results::labels))
        .route("/v1/jobs/{job}/progress", get(page::progress))
        .route("/v1/jobs/{job}/map", get(page::map))
        .route("/v1/jobs/{job}/rounds/{round}/sketch", get(page::sketch))
        .route("/v1/jobs/{job}/rounds/{round}/tiles", post(results::tiles))
        .route("/v1/jobs/{job}/rounds/{round}/pieces", post(results::piece))
        .fallback(async || Error::NotFound("there is no such path; the API is under /v1".into()))
        .layer(DefaultBodyLimit::disable()) // The gate has limits of its own.
        .layer(middleware::from_fn_with_state(host.clone(), gate::pass))
        .with_state(host)
        .merge(page::files())
}

impl Host {
    pub fn acting_for(&self, user: User) -> Service {
        Service { driver: self.driver.clone(), quotas: self.quotas.clone(), painters: self.painters.clone(), user }
    }

    async fn describe(&self) -> NodeView {
        let (config, membership) = (&self.config, self.driver.membership().await);
        NodeView {
            name: config.name.clone(),
            machine: config.machine.clone(),
            cluster: config.cluster.clone(),
            pid: std::process::id(),
            leader: membership.leader.is_some_and(|place| *membership.members[place].profile.address == config.address),
            has_leader: membership.leader.is_some(),
            ready: membership.ready,
            nodes_up: membership.members.iter().filter(|member| member.up).count(),
            sent_bytes: self.traffic.sent_bytes.load(Relaxed),
            received_bytes: self.traffic.received_bytes.load(Relaxed),
            queued_bytes: self.links.queued_bytes() as u64,
            dropped_packets: self.traffic.dropped_packets.load(Relaxed),
            peak_memory_bytes: crate::machine::peak_memory_bytes(),
        }
    }
}

async fn node(State(host): Hosted) -> Json<NodeView> {
    Json(host.describe().await)
}

async fn usage(Looking(service): Looking) -> Result<Json<Vec<UsageView>>, Error> {
    service.usage().await.map(Json)
}

async fn etcd(State(host): Hosted) -> Json<EtcdReport> {
    Json(host.etcd.report())
}

async fn nodes(State(host): Hosted) -> Json<Vec<MemberView>> {
    Json(MemberView::all(host.driver.membership().await))
}
