//! What all the nodes are doing now: which tiles they have advanced, and the processor time and memory that they use.
//!
//! The node that serves the page asks the others directly, and at most once a second however many people watch. None of
//! this passes through the leader or rides on a heartbeat, so it costs nothing while nobody looks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::Path;
use axum::routing::get;
use axum::{Json, Router};
use futures_util::{StreamExt, stream};
use seamline_model::{Order, Round, Tiling};
use seamline_protocol::{JobId, TileProgress};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::api::LogLine;
use crate::driver::Driver;
use crate::{NodeConfig, machine, recent_log};

/// For how long one survey of the nodes serves everybody.
const SURVEY_KEPT: Duration = Duration::from_millis(900);

/// A node that takes longer to answer is left out of a survey.
const ANSWER_LIMIT: Duration = Duration::from_secs(1);

const ASKED_AT_ONCE: usize = 64;

/// The most cells along a side of a picture of the tiles. Where there are more tiles, a cell shows one of several.
const CELLS_MAX: u64 = 256;

/// What one node says of itself.
#[derive(Serialize, Deserialize)]
struct Activity {
    resources: ResourcesView,
    jobs: Vec<(JobId, TileProgress)>,
}

/// What a node's process really uses. Two of these give its load: the change in `cpu_seconds` over that in `up_seconds`.
#[derive(Clone, Serialize, Deserialize, utoipa::ToSchema)]
pub(crate) struct ResourcesView {
    address: String,
    up_seconds: f64,
    cpu_seconds: f64,
    resident_bytes: Option<u64>,
    /// What its solving threads have done so far, as in the metric `seamline_thread_seconds_total`.
    #[serde(default)]
    thread_seconds: BTreeMap<String, f64>,
}

/// How far a job's tiles have come in the first round that is not saved.
#[derive(Serialize, utoipa::ToSchema)]
pub(crate) struct ProgressView {
    #[schema(value_type = u32)]
    round: Round,
    done: usize,
    working: usize,
    /// For a grid, a string for each row of cells, with a letter for each cell: `d` done, `w` working, `.` waiting.
    picture: Option<Vec<String>>,
}

/// Answers other nodes' surveys, and makes this node's.
pub(crate) struct Observer {
    name: String,
    address: String,
    /// The start of the paths by which nodes ask each other.
    path: String,
    driver: Driver,
    to_peers: reqwest::Client,
    started: Instant,
    last_survey: Mutex<Option<(Instant, Arc<Vec<Activity>>)>>,
}

impl Observer {
    pub fn new(config: &NodeConfig, driver: Driver, to_peers: reqwest::Client) -> Arc<Observer> {
        Arc::new(Observer {
            name: config.name.clone(),
            address: config.address.clone(),
            path: format!("/v1/peer/{}", config.cluster),
            driver,
            to_peers,
            started: Instant::now(),
            last_survey: Mutex::new(None),
        })
    }

    pub fn routes(self: &Arc<Self>) -> Router {
        let observer = self.clone();
        let name = self.name.clone();
        let log = async move |Path(job)| Json(recent_log::about(JobId(job), &name));
        Router::new()
            .route(&format!("{}/activity", self.path), get(async move || Json(observer.own_activity().await)))
            .route(&format!("{}/log/{{job}}", self.path), get(log))
    }

    /// What the nodes that are up remember having logged about a job, oldest first.
    pub async fn log(&self, job: JobId) -> Vec<LogLine> {
        let mut lines = self.ask_all::<Vec<LogLine>>(&format!("log/{}", job.0)).await.concat();
        lines.sort_by(|first, second| first.time.total_cmp(&second.time));
        lines
    }

    pub async fn resources(&self) -> Vec<ResourcesView> {
        self.survey().await.iter().map(|node| node.resources.clone()).collect()
    }

    /// `None` if no node runs any shard of the job.
    pub async fn progress(&self, job: JobId, grid: Option<Tiling>) -> Option<ProgressView> {
        let survey = self.survey().await;
        let parts = survey.iter().flat_map(|node| &node.jobs).filter(|(id, _)| *id == job).map(|(_, part)| part);
        // A node that has not heard of the last commit yet tells of the round before.
        let round = parts.clone().map(|part| part.round).max()?;
        let parts = parts.filter(|part| part.round == round);
        let order = parts.clone().next()?.order;
        let done = TileSet::new(parts.clone().flat_map(|part| &part.done));
        let working = TileSet::new(parts.flat_map(|part| &part.working));
        let picture = grid.map(|grid| picture(grid, order, &done, &working));
        Some(ProgressView { round, done: done.len(), working: working.len(), picture })
    }

    async fn own_activity(&self) -> Activity {
        let resources = ResourcesView {
            address: self.address.clone(),
            up_seconds: self.started.elapsed().as_secs_f64(),
            cpu_seconds: (machine::cpu_time() + crate::quarantine::children_cpu_time()).as_secs_f64(),
            resident_bytes: crate::node_memory_bytes(),
            thread_seconds: self.driver.thread_times.seconds().map(|(part, seconds)| (part.into(), seconds)).collect(),
        };
        Activity { resources, jobs: self.driver.look(|node| node.tile_progress()).await.unwrap_or_default() }
    }

    async fn survey(&self) -> Arc<Vec<Activity>> {
        let mut last = self.last_survey.lock().await;
        if let Some((_, survey)) = last.as_ref().filter(|(ended, _)| ended.elapsed() < SURVEY_KEPT) {
            return survey.clone();
        }
        let survey = Arc::new(self.ask_all("activity").await);
        *last = Some((Instant::now(), survey.clone()));
        survey
    }

    async fn ask_all<T: DeserializeOwned>(&self, question: &str) -> Vec<T> {
        // Without a leader, only asking can tell which nodes are up.
        let membership = self.driver.membership().await;
        let up = membership.members.into_iter().filter(|member| member.up || !membership.ready);
        let urls: Vec<_> =
            up.map(|member| format!("https://{}{}/{question}", member.profile.address, self.path)).collect();
        let answers: Vec<_> =
            stream::iter(urls).map(|url| self.ask(url)).buffer_unordered(ASKED_AT_ONCE).collect().await;
        answers.into_iter().flatten().collect()
    }

    async fn ask<T: DeserializeOwned>(&self, url: String) -> reqwest::Result<T> {
        self.to_peers.get(url).timeout(ANSWER_LIMIT).send().await?.error_for_status()?.json().await
    }
}

/// Ranges of tiles that do not overlap, as the end of each by its start.
struct TileSet(BTreeMap<u32, u32>);

impl TileSet {
    /// The ranges may overlap, since for a moment two nodes can run the same shard.
    fn new<'a>(ranges: impl Iterator<Item = &'a Range<u32>>) -> TileSet {
        let mut ranges: Vec<_> = ranges.collect();
        ranges.sort_unstable_by_key(|range| range.start);
        let mut ends = BTreeMap::new();
        let mut covered = 0;
        for range in ranges {
            if range.end > covered {
                ends.insert(range.start.max(covered), range.end);
                covered = range.end;
            }
        }
        TileSet(ends)
    }

    fn len(&self) -> usize {
        self.0.iter().map(|(&start, &end)| (start..end).len()).sum()
    }

    fn contains(&self, tile: u32) -> bool {
        self.0.range(..=tile).next_back().is_some_and(|(_, &end)| tile < end)
    }
}

fn picture(grid: Tiling, order: Order, done: &TileSet, working: &TileSet) -> Vec<String> {
    let samples = |tiles: u64| {
        let cells = tiles.min(CELLS_MAX);
        (0..cells).map(move |cell| cell * tiles / cells)
    };
    let letter = |tile| match (done.contains(tile), working.contains(tile)) {
        (true, _) => 'd',
        (false, true) => 'w',
        (false, false) => '.',
    };
    samples(grid.rows())
        .map(|row| samples(grid.columns()).map(|column| letter(order.position(grid.at(row, column)))).collect())
        .collect()
}

#[cfg(test)]
mod tests {
    use seamline_model::Shape;

    use super::*;

    #[test]
    fn tiles_that_two_nodes_report_count_once_and_show_where_they_lie() {
        let grid = Tiling::new(Shape { height: 20, width: 40, labels: 2 }, 10).unwrap();
        let done = TileSet::new([1..2, 0..4, 2..3].iter());
        let working = TileSet::new([7..8, 3..4].iter());
        assert_eq!(done.len(), 4);
        assert_eq!(picture(grid, Order::ByNumber, &done, &working), ["dd..", "dd.w"]);
        assert_eq!(picture(grid, Order::by_rows(grid, 4), &done, &working), ["dddd", "...w"]);
    }
}
