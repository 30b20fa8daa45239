//! The HTTP and JSON API that every node serves. `docs/http-api.md` describes it for users.

mod caller;
mod drain;
mod extract;
mod gate;
mod geotiff;
mod jobs;
mod metrics;
mod openapi;
mod page;
mod polygons;
mod queries;
mod recovery;
mod results;
mod users;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::extract::{DefaultBodyLimit, State};
use axum::routing::get;
use axum::{Json, Router, middleware};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::caller::Looking;
pub(crate) use self::drain::Drain;
use crate::NodeConfig;
use crate::activity::Observer;
use crate::api::{Error, MemberView, NodeView, UsageView};
use crate::driver::Driver;
use crate::etcd::{Etcd, EtcdReport};
use crate::net::{Links, Traffic};
use crate::painters::Painters;
use crate::peers::Peers;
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
    pub peers: Arc<Peers>,
    pub traffic: Arc<Traffic>,
    pub links: Arc<Links>,
    pub etcd: Arc<Etcd>,
    pub registry: Arc<Registry>,
    pub observer: Arc<Observer>,
    pub drain: Arc<Drain>,
}

type Hosted = State<Arc<Host>>;

pub(crate) fn routes(host: Host) -> Router {
    let host = Arc::new(host);
    let (router, operations) = OpenApiRouter::new()
        .routes(routes!(metrics::scrape))
        .routes(routes!(node))
        .routes(routes!(drain::drain))
        .routes(routes!(nodes))
        .routes(routes!(usage))
        .routes(routes!(page::resources))
        .routes(routes!(etcd))
        .routes(routes!(recovery::outcome, recovery::recover))
        .routes(routes!(caller::me, caller::log_in, caller::log_out))
        .routes(routes!(users::confirm_users))
        .routes(routes!(users::list_users, users::add_user))
        .routes(routes!(users::count_tokens, users::revoke_user))
        .routes(routes!(jobs::put_blob))
        .routes(routes!(jobs::renew_blobs))
        .routes(routes!(jobs::check))
        .routes(routes!(jobs::positions))
        .routes(routes!(jobs::estimate))
        .routes(routes!(jobs::list_jobs, jobs::submit))
        .routes(routes!(jobs::status, jobs::forget))
        .routes(routes!(jobs::cancel))
        .routes(routes!(jobs::share))
        .routes(routes!(jobs::events))
        .routes(routes!(jobs::log))
        .routes(routes!(results::best))
        .routes(routes!(results::labels))
        .routes(routes!(geotiff::geotiff))
        .routes(routes!(page::progress))
        .routes(routes!(page::guide))
        .routes(routes!(page::map))
        .routes(routes!(page::sketch))
        .routes(routes!(results::tiles))
        .routes(routes!(results::whereabouts))
        .routes(routes!(results::piece))
        .routes(routes!(results::measure))
        .routes(routes!(polygons::outline))
        .split_for_parts();
    let with_queries = queries::WithQueries::of(&operations);
    let description = Json(openapi::describe(operations));
    router
        .route_layer(middleware::map_request_with_state(with_queries, queries::check))
        .route("/openapi.json", get(description))
        .fallback(async || Error::NotFound("there is no such path; the API is under /v1".into()))
        .layer(DefaultBodyLimit::disable()) // The gate has limits of its own.
        .layer(middleware::from_fn_with_state(host.clone(), gate::pass))
        .layer(middleware::map_response(crate::release::name_in))
        .with_state(host)
        .merge(page::files())
}

impl Host {
    pub fn acting_for(&self, user: User) -> Service {
        Service {
            driver: self.driver.clone(),
            quotas: self.quotas.clone(),
            painters: self.painters.clone(),
            peers: Some(self.peers.clone()),
            registry: Some(self.registry.clone()),
            sees_all_jobs: user.role.sees_all_jobs(),
            remedies: Arc::default(),
            user,
            grant: None,
            line: None,
            is_dry_run: false,
        }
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
            peak_memory_bytes: crate::quarantine::peak_memory_bytes(),
        }
    }
}

/// What this node says of itself. It asks nobody, so it shows whether the node is alive.
#[utoipa::path(get, path = "/v1/node", responses((status = OK, body = NodeView)))]
async fn node(State(host): Hosted) -> Json<NodeView> {
    Json(host.describe().await)
}

/// What each node that is up is doing.
#[utoipa::path(get, path = "/v1/usage", responses((status = OK, body = Vec<UsageView>)))]
async fn usage(Looking(service): Looking) -> Result<Json<Vec<UsageView>>, Error> {
    service.usage().await.map(Json)
}

/// What this node knows of etcd and its voters.
#[utoipa::path(get, path = "/v1/etcd", responses((status = OK, body = EtcdReport)))]
async fn etcd(State(host): Hosted) -> Json<EtcdReport> {
    Json(host.etcd.report())
}

/// Every node, as the leader last described it.
#[utoipa::path(get, path = "/v1/nodes", responses((status = OK, body = Vec<MemberView>)))]
async fn nodes(State(host): Hosted) -> Json<Vec<MemberView>> {
    Json(MemberView::all(host.driver.membership().await))
}
