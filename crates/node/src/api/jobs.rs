//! Jobs, as clients ask for them and see them.

use std::num::NonZero;
use std::path::PathBuf;

use seamline_job::{About, Destination, Goal, Model, Positions, Reading, Settings, Source, Spec, Task, Upload};
use seamline_model::{InputError, Round};
use seamline_protocol::{Estimate, JobState, JobStatus, Priority, Publication};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::Description;
use super::events::{delay, destination, publication, unpublished};
use crate::error::Remedies;

/// A job to run.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct JobRequest {
    /// One user's requests with the same key are one job, so a request is safe to repeat.
    pub key: String,
    /// What to call it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    // Off by default, since it deletes a result. It frees disk and memory, so set it for jobs that recur. See
    // journal/what-ended-jobs-cost.md, where 2,000 ended jobs took 78 MiB.
    /// How long after it has ended the cluster is to forget it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub forget_after_seconds: Option<NonZero<u64>>,
    // Empty by default, so that no other user sees the job. It gains no time. See journal/private-results.md.
    /// The users who may see it too, or `*` for all.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub share: Vec<String>,
    /// What is wanted of the model: `label`, `marginals` or `learn`.
    #[serde(default)]
    #[schema(value_type = String)]
    pub goal: Goal,
    /// The model, named as on the command line.
    #[schema(value_type = String)]
    pub model: Input,
    /// How to read it, if it is only named. Otherwise how the client read it, to be shown among the job's settings.
    #[serde(default)]
    #[schema(value_type = Object)]
    pub reading: Reading,
    /// With the model, all that decides the answer.
    #[serde(default, deserialize_with = "seamline_job::read_settings")]
    #[schema(value_type = Object)]
    pub config: Settings,
    /// How many shards carry the tiles.
    #[schema(value_type = Option<u32>)]
    pub shards: Option<NonZero<u32>>,
    // A barrier is off by default: with freezes it took 3.0 times the undisturbed time against 1.24, and no gain was
    // measured. It is only for that comparison. See journal/the-first-figures.md.
    /// How many rounds beyond the last saved one a shard may run. 1 is a barrier.
    #[schema(value_type = Option<u32>)]
    pub rounds_ahead: Option<NonZero<Round>>,
    /// How much it counts when there is not enough for all, if not as much as its user's jobs usually do.
    #[schema(value_type = Option<String>)]
    pub priority: Option<Priority>,
    // Off by default, since a job then takes longer. It bounds what an autoscaler rents for the job, so set it on a
    // cluster that grows by itself. See journal/capping-the-bill.md.
    /// The most cores that may solve it at a time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u32>)]
    pub max_cores: Option<NonZero<u32>>,
    /// The fingerprint of the engine that must run it. By default, that of the node which takes the request.
    pub engine: Option<String>,
    // Off by default, since the nodes must be allowed to write there. Set it if no client will wait for the job. No
    // gain in time was measured. See journal/publishing-without-a-client.md.
    /// Where the cluster is to publish the result, with no client's help.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub output: Option<Destination>,
    /// The output's positions when the client began. The job replaces nothing that was begun later. By default, the
    /// node that takes the request reads them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Object>>)]
    pub seen: Option<Positions>,
}

/// The key of a request whose user has given none begins so.
pub(crate) const UNKEYED: &str = "unkeyed-";

impl JobRequest {
    /// A request with a new key, for this build's engine: the answer is then the one that this process would give.
    pub fn new(goal: Goal, model: Input, config: Settings) -> JobRequest {
        JobRequest {
            key: format!("{UNKEYED}{}", crate::machine::random_key()),
            name: None,
            share: Vec::new(),
            forget_after_seconds: None,
            goal,
            model,
            reading: Reading::default(),
            config,
            shards: None,
            rounds_ahead: None,
            priority: None,
            max_cores: None,
            output: None,
            seen: None,
            engine: Some(seamline_job::engine().into()),
        }
    }

    /// Pins the input as it is now. That may take a pass over its files.
    pub(crate) fn spec(&self) -> Result<Spec, InputError> {
        let source = match self.model.clone() {
            Input::Named(name) => {
                Source::Shared(Model::describe(&name, &self.reading, self.goal, &self.config)?.into())
            }
            Input::Described(model) => Source::Shared(model),
            Input::Uploaded(mut upload) => {
                upload.described_as = None;
                Source::Uploaded(upload)
            }
        };
        Spec::new(source, self.goal, &self.config)
    }
}

/// A change of who may see a job, besides its owner, operators and viewers.
#[derive(Clone, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ShareRequest {
    /// The users who may see it from now on, or `*` for all.
    pub add: Vec<String>,
    /// Those who may not any longer, or `*` for all. They are removed first.
    pub remove: Vec<String>,
    // Absent by default, since it takes a request of its own to learn. Give it if the request may be repeated. There is
    // no gain in time to measure. See journal/bugs/U203-a-late-share.md.
    /// Change nothing unless this is still the job's `share_revision`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub revision: Option<u32>,
}

/// Where a job's model is.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged, expecting = "a model is a string, as on the command line")]
pub enum Input {
    /// As on the command line. The node that takes the request checks it and pins it.
    Named(String),
    /// Checked and pinned by the client.
    Described(Box<Model>),
    /// Kept by the cluster.
    Uploaded(Box<Upload>),
}

/// Where a job stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// It waits for room.
    Queued,
    /// It runs.
    Running,
    /// It cannot go on, or has long made no progress. It will resume by itself.
    Paused,
    /// It has its answer, and the cluster is writing that to the job's output.
    Publishing,
    /// It has its answer, and its output is in place if it has one.
    Done,
    /// A client stopped it.
    Cancelled,
    /// Its input is bad or has changed, or its output cannot be written.
    Failed,
}

impl State {
    /// Whether the state is final.
    pub fn has_ended(self) -> bool {
        matches!(self, State::Done | State::Cancelled | State::Failed)
    }
}

/// A job at one moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct JobView {
    /// Its id.
    pub job: String,
    /// Its name and its settings.
    #[serde(flatten)]
    pub description: Description,
    /// Who submitted it.
    pub user: String,
    /// The users whom it is shared with, or `*` for all.
    #[serde(default)]
    pub shared_with: Vec<String>,
    /// It rises with every change of those.
    #[serde(default)]
    pub share_revision: Option<u32>,
    /// Its priority: `low`, `normal` or `high`.
    #[schema(value_type = String)]
    pub priority: Priority,
    /// Its model's name.
    pub model: String,
    /// Its state.
    pub state: State,
    /// Why it is queued, paused or failed.
    pub reason: Option<String>,
    /// The last saved round; 0 before round 1.
    #[schema(value_type = u32)]
    pub saved_round: Round,
    /// The part of the next round that is done, from 0 to 1.
    pub progress: f64,
    /// It is there while lost results are being made again, and changes as that goes on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recomputing: Option<u64>,
    /// Whether etcd vouched for this. If not, it is what one node knows: true, but perhaps behind.
    pub confirmed: bool,
    /// The round that it went on from when the cluster was recovered. Clients may have been shown more before that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u32>)]
    pub recovered_at: Option<Round>,
    /// It is the job with this id, as the other side of a recovery left it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub twin_of: Option<String>,
    /// The `round` event of the last saved round.
    pub report: Option<Value>,
    /// The `done` event.
    pub done: Option<Value>,
    /// The number of tiles.
    pub tiles: u32,
    /// The number of shards.
    pub shards: u32,
    /// When it was submitted, in seconds since 1970.
    pub submitted: f64,
    /// The time from then until the last saved round.
    pub seconds: f64,
    /// The time from then until it ended, with the writing of its output, if the cluster has seen it end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ended_after_seconds: Option<f64>,
    /// The output that the cluster writes for it, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub output: Option<OutputView>,
}

/// What a node has logged about a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct LogLine {
    /// When, in seconds since 1970, by that node's clock.
    pub time: f64,
    /// The node's name.
    pub node: String,
    /// The line.
    pub text: String,
}

/// A job's own output.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct OutputView {
    /// OUT.
    #[schema(value_type = String)]
    pub path: PathBuf,
    /// The map of confidence.
    #[schema(value_type = Option<String>)]
    pub confidence: Option<PathBuf>,
    /// The part that has been written, from 0 to 1.
    pub progress: f64,
    /// Whether the files are in place.
    pub published: bool,
}

impl OutputView {
    fn of(status: &JobStatus) -> Option<OutputView> {
        let Destination { path, confidence, .. } = destination(status)?;
        let (progress, published) = match status.output.as_ref()?.1 {
            Publication::Pending(percent) => (f64::from(percent) / 100.0, false),
            Publication::Abandoning(_) | Publication::Abandoned(_) => (0.0, false),
            Publication::Published(_) => (1.0, true),
        };
        Some(OutputView { path, confidence, progress, published })
    }
}

impl From<JobStatus> for JobView {
    fn from(status: JobStatus) -> JobView {
        let (state, reason) = match &status.state {
            JobState::Queued(reason) => (State::Queued, Some(reason.clone())),
            JobState::Running if status.waits_for.is_some() => (State::Paused, status.waits_for.clone()),
            JobState::Running => (State::Running, None),
            JobState::Paused(reason) => (State::Paused, Some(reason.clone())),
            JobState::Done(_) => match publication(&status) {
                None | Some(Publication::Published(_)) => (State::Done, None),
                Some(Publication::Pending(_) | Publication::Abandoning(_)) => (State::Publishing, delay(&status)),
                Some(Publication::Abandoned(None)) => (State::Cancelled, None),
                Some(Publication::Abandoned(Some(why))) => (State::Failed, Some(unpublished(why))),
            },
            JobState::Cancelled => (State::Cancelled, None),
            JobState::Failed(error) => (State::Failed, Some(error.to_string())),
        };
        JobView {
            job: status.job.to_string(),
            description: serde_json::from_slice(&status.description).unwrap_or_default(),
            user: status.claim.user.clone(),
            shared_with: status.sharing.users.iter().cloned().collect(),
            share_revision: Some(status.sharing.revision),
            priority: status.claim.priority,
            state,
            reason,
            saved_round: status.saved_round,
            progress: super::events::progress(&status),
            recomputing: status.recomputing,
            confirmed: status.confirmed,
            recovered_at: status.recovered_at,
            twin_of: status.twin_of.map(|job| job.to_string()),
            report: status.report.as_deref().map(super::events::parse),
            done: super::events::done(&status),
            tiles: status.tiles,
            shards: status.shards,
            submitted: status.submitted.as_secs_f64(),
            seconds: status.elapsed.as_secs_f64(),
            ended_after_seconds: status.lasted.map(|time| time.as_secs_f64()),
            output: OutputView::of(&status),
            model: status.title,
        }
    }
}

/// What a job needs over all nodes, beside what they have. The memory is enough for any data; the disk is an estimate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
#[allow(missing_docs)]
pub struct EstimateView {
    /// Always `estimate`, so that it can be printed among events.
    pub event: String,
    pub tiles: u32,
    pub shards: u32,
    pub memory_needed_bytes: u64,
    pub memory_available_bytes: u64,
    pub disk_needed_bytes: u64,
    pub disk_available_bytes: u64,
    /// The most disk that any data could take.
    pub disk_worst_bytes: u64,
    /// About how many bytes one pass over the input reads, unless the input is uploaded.
    pub input_bytes: Option<u64>,
    /// About how many requests to stores that takes.
    #[serde(default)]
    pub input_requests: Option<u64>,
    /// How many nodes like the smallest of these it would take, if any number would do.
    pub fewest_nodes: Option<u32>,
    /// A guess at an ordinary job's time.
    pub seconds: f64,
    /// The same for the processor time of all nodes together.
    #[serde(default)]
    pub core_hours: f64,
    /// Why a submission would be refused, if it would.
    pub refusal: Option<String>,
}

impl EstimateView {
    pub(crate) fn new(
        tiles: u32,
        traffic: Option<seamline_job::Traffic>,
        core_time: std::time::Duration,
        estimate: Estimate,
        remedies: &Remedies,
    ) -> EstimateView {
        EstimateView {
            event: "estimate".into(),
            tiles,
            shards: estimate.shards,
            memory_needed_bytes: estimate.memory_needed,
            memory_available_bytes: estimate.memory_available,
            disk_needed_bytes: estimate.disk_needed,
            disk_available_bytes: estimate.disk_available,
            disk_worst_bytes: estimate.disk_worst,
            input_bytes: traffic.map(|traffic| traffic.bytes),
            input_requests: traffic.map(|traffic| traffic.requests),
            fewest_nodes: estimate.fewest_nodes,
            seconds: estimate.time.as_secs_f64(),
            core_hours: core_time.as_secs_f64() / 3600.0,
            refusal: estimate.refusal.map(|shortage| remedies.explain(&shortage)),
        }
    }
}

/// The best answer that a job has saved so far.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct BestView {
    /// The round that it belongs to.
    #[schema(value_type = u32)]
    pub round: Round,
    /// That round's event.
    pub report: Value,
    /// The most bytes in one tile's output, which limits how many may be asked for at once.
    pub output_bytes: u64,
    /// What is known of the model.
    #[schema(value_type = Object)]
    pub model: About,
    /// With the model, all that decided it.
    #[schema(value_type = Object)]
    pub task: Task,
    /// The job.
    pub status: JobView,
}

impl BestView {
    /// All that names its answer.
    pub fn answer(&self) -> (&Task, &About, &Value) {
        (&self.task, &self.model, self.report_for_files())
    }

    /// The event that its files quote. That of a job which is done says how it ended, as no round's event does.
    pub fn report_for_files(&self) -> &Value {
        self.status.done.as_ref().filter(|done| done["event"] == "done").unwrap_or(&self.report)
    }
}
