//! Figures for Prometheus. Each node tells its own, and the leader adds the cluster's, so that a sum counts them once.

use std::time::Duration;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tokio::time::timeout;

use super::Hosted;
use super::caller::Looking;
use crate::api::{JobView, NodeView, State as JobState, UsageView};
use crate::thread_times::ThreadTimes;

/// A leader that has lost etcd still tells what it can.
const STORE_WAIT: Duration = Duration::from_secs(3);

type Labels = Vec<(&'static str, String)>;

/// Figures for Prometheus.
#[utoipa::path(
    get, path = "/metrics",
    responses((status = OK, body = String, content_type = "application/openmetrics-text"))
)]
pub(super) async fn scrape(State(host): Hosted, Looking(service): Looking) -> impl IntoResponse {
    let (node, mut registry) = (host.describe().await, Registry::with_prefix("seamline"));
    add_node(&mut registry, &node);
    add_thread_times(&mut registry, &service.driver.thread_times);
    if node.leader
        && let Ok((Ok(jobs), Ok(usage))) =
            timeout(STORE_WAIT, async { tokio::join!(service.jobs(JobFigures::from), service.usage()) }).await
    {
        add_jobs(&mut registry, &jobs);
        add_usage(&mut registry, &usage);
    }
    if let Some(wanted) = service.driver.look(seamline_protocol::Node::workers_wanted).await.flatten() {
        registry.register(
            "workers_wanted",
            "How many workers the unfinished jobs could use",
            ConstGauge::new(i64::from(wanted)),
        );
    }
    let mut text = String::new();
    encode(&mut text, &registry).expect("a string takes any text");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

fn add_node(registry: &mut Registry, node: &NodeView) {
    for (name, help, value) in [
        ("leader", "Whether this node leads", node.leader.into()),
        ("ready", "Whether it hears from a leader that takes jobs", node.ready.into()),
        ("nodes_up", "The nodes that the leader hears from", node.nodes_up as u64),
        ("queued_bytes", "What waits to be sent to peers", node.queued_bytes),
        ("peak_memory_bytes", "The most memory that the process has had", node.peak_memory_bytes.unwrap_or(0)),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    for (name, help, value) in [
        ("sent_bytes", "To peers and clients", node.sent_bytes),
        ("received_bytes", "From peers and clients", node.received_bytes),
        ("dropped_packets", "Those that found their queue full or their peer unreachable", node.dropped_packets),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
}

fn add_thread_times(registry: &mut Registry, times: &ThreadTimes) {
    let family = Family::<Labels, Counter<f64, std::sync::atomic::AtomicU64>>::default();
    for (state, seconds) in times.seconds() {
        family.get_or_create(&vec![("state", state.into())]).inc_by(seconds);
    }
    let help = "What the solving threads have done: computing on tiles, or chores such as sealing a round. Or what they \
                have waited for: a processor, input, the handover of a task, the disk, the limits on memory or cores, \
                logs that are saved or loaded, borders, or the end of a round. Or they have had no work";
    registry.register("thread_seconds", help, family);
}

/// All that is shown of a job.
struct JobFigures {
    job: String,
    user: String,
    state: JobState,
    saved_round: u32,
    gap: Option<f64>,
}

impl From<JobView> for JobFigures {
    fn from(view: JobView) -> JobFigures {
        let gap = view.report.and_then(|report| report.get("written_gap").unwrap_or(&report["gap"]).as_f64());
        JobFigures { job: view.job, user: view.user, state: view.state, saved_round: view.saved_round, gap }
    }
}

fn add_jobs(registry: &mut Registry, jobs: &[JobFigures]) {
    use JobState::*;
    let counts = [Queued, Running, Paused, Done, Cancelled, Failed].map(|state| {
        let count = jobs.iter().filter(|job| job.state == state).count();
        (vec![("state", format!("{state:?}").to_lowercase())], count as f64)
    });
    add(registry, "jobs", "The jobs that are remembered", counts);

    // Jobs that have ended are left out, or the series would grow without end.
    let live = || jobs.iter().filter(|job| matches!(job.state, Running | Paused));
    let labels = |job: &JobFigures| vec![("id", job.job.clone()), ("user", job.user.clone())];
    let gap = |job: &JobFigures| Some((labels(job), job.gap?));
    add(
        registry,
        "job_saved_round",
        "A job's last saved round",
        live().map(|job| (labels(job), job.saved_round.into())),
    );
    add(registry, "job_gap", "The gap that it has proven", live().filter_map(gap));
}

fn add_usage(registry: &mut Registry, usage: &[UsageView]) {
    let mut each = |name, help, figure: fn(&UsageView) -> f64| {
        add(registry, name, help, usage.iter().map(|node| (vec![("node", node.address.clone())], figure(node))));
    };
    each("node_shards", "The shards that a node runs", |node| node.shards as f64);
    each("node_reserved_bytes", "The memory that is set aside for them", |node| node.memory_bytes as f64);
    each("node_disk_bytes", "The disk space that its copies take", |node| node.disk_bytes as f64);
    each("node_round_seconds", "Its time for a round of each of its jobs", |node| node.round_seconds);
    each("node_straggling", "Whether it is silent, or much slower than most", |node| u8::from(node.straggling).into());
}

fn add(registry: &mut Registry, name: &str, help: &str, series: impl IntoIterator<Item = (Labels, f64)>) {
    let family = Family::<Labels, Gauge<f64, std::sync::atomic::AtomicU64>>::default();
    for (labels, value) in series {
        family.get_or_create(&labels).set(value);
    }
    registry.register(name, help, family);
}
