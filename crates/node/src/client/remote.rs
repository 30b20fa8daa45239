//! Requests to a cluster, repeated on one node after another until one of them gives a verdict.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder};
use seamline_model::{Round, TileId};
use seamline_protocol::BlobId;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::time::{sleep, timeout};

use super::nodes::{Nodes, broken, json, send};
use crate::api::{Error, EstimateView, JobId, JobRequest, JobView, MemberView, State};
use crate::release::SUBMITTING_HEADER;
use crate::trust::Token;
use crate::{machine, overflow, tiles};

/// The wait before a request is repeated. It doubles, up to a limit.
pub(super) const RETRY_AFTER: Duration = Duration::from_millis(20);
pub(super) const RETRY_AFTER_MAX: Duration = Duration::from_millis(500);

/// How long a command waits for a cluster that it has never reached. Most likely that is not running.
const UNREACHED_MAX: Duration = Duration::from_secs(10);

/// How long a command waits for a cluster that is alive but cannot serve it, unless it has a job to see through.
pub(super) const UNAVAILABLE_MAX: Duration = Duration::from_secs(60);

/// How often a client that reads a result looks whether that is being made again.
const RECOMPUTING_LOOK_EVERY: Duration = Duration::from_secs(10);

/// A node holds a request for 12 s before it refuses it. So an attempt that begins this near the end of that wait is cut
/// off there, if several have failed before it. Any other runs its course, since it may be a long transfer.
const LAST_ATTEMPTS: Duration = Duration::from_secs(15);
const FAILURES_BEFORE_CUTOFF: u32 = 3;
/// What the very last attempt is allowed beyond the wait.
const CUTOFF_GRACE: Duration = Duration::from_secs(1);

/// How long to look for a status that etcd vouches for, before making do with one node's. It outlasts a change of
/// leader.
const UNCONFIRMED_MAX: Duration = Duration::from_secs(12);

/// How long a request waits before the user is told why, and before any further reason is passed on.
pub(super) const EXPLAIN_AFTER: Duration = Duration::from_secs(5);

/// The same for a request that a node has taken, and not answered.
const SLOW_AFTER: Duration = Duration::from_secs(22);

/// How long a node has to say whether it can read a model. One that is late is left to find out when the job runs.
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// A worker may well have vanished.
const WORKERS_CHECK_TIMEOUT: Duration = Duration::from_millis(500);
/// So many further nodes are asked about a model with paths, which each machine may see differently.
const CHECKS_OF_PATHS: usize = 8;

pub(super) struct Remote {
    pub nodes: Nodes,
    /// Whether to wait for the cluster for ever, once it has been reached.
    pub is_patient: bool,
    /// Is told why a request has to wait.
    pub explain: Box<dyn Fn(&str) + Send + Sync>,
    has_reached: Cell<bool>,
    /// When a lost result that it waits for was last seen to get further.
    recomputed_at: Cell<Instant>,
    /// The reasons that it has been told since a request was last met, and when it was last told one.
    explained: RefCell<(BTreeSet<String>, Option<Instant>)>,
}

impl Remote {
    pub fn new(cluster: &str, token: Option<Token>) -> Result<Remote, Error> {
        Ok(Remote {
            nodes: Nodes::new(cluster, token)?,
            is_patient: false,
            explain: Box::new(|_| ()),
            has_reached: false.into(),
            recomputed_at: Instant::now().into(),
            explained: RefCell::default(),
        })
    }

    /// A node to ask, if one answers. It is an error if none ever has, though the client has tried since `start`.
    pub async fn node(&self, start: Instant) -> Result<Option<String>, Error> {
        let node = self.nodes.choose().await?;
        self.has_reached.set(self.has_reached.get() || self.nodes.has_heard() || self.nodes.excuse().is_some());
        if !self.has_reached.get() && start.elapsed() > UNREACHED_MAX {
            return Err(Error::Unavailable(format!(
                "no node of {} answers; is the cluster up, and is the token from this one?",
                self.nodes.name
            )));
        }
        Ok(node)
    }

    pub(super) async fn persist<T>(&self, attempt: impl AsyncFn(&str) -> Result<T, Error>) -> Result<T, Error> {
        let (start, mut wait) = (Instant::now(), RETRY_AFTER);
        let mut failures = 0;
        let mut last_refusal = String::new();
        loop {
            let mut why = self.nodes.excuse().unwrap_or_else(|| "no node answers".into());
            if let Some(node) = self.node(start).await? {
                let answer = self.nodes.while_in_touch(&node, self.aloud(&node, attempt(&node)));
                let left = self.patience_left(start);
                let is_cut_off = !self.is_patient && failures >= FAILURES_BEFORE_CUTOFF && left < LAST_ATTEMPTS;
                let limit = if is_cut_off { left + CUTOFF_GRACE } else { Duration::MAX };
                match timeout(limit, answer).await.unwrap_or(Err(Error::Unavailable(last_refusal))) {
                    Err(Error::Unavailable(reason)) => {
                        failures += 1;
                        last_refusal = reason.clone();
                        why = reason;
                    }
                    verdict => {
                        self.explained.take();
                        return verdict;
                    }
                }
                self.nodes.leave(&node);
            }
            if !self.is_patient && self.patience_left(start).is_zero() {
                return Err(Error::Unavailable(format!("{} is unavailable: {why}", self.nodes.name)));
            }
            if start.elapsed() > EXPLAIN_AFTER && self.has_reached.get() {
                self.explain_once(why);
            }
            sleep(wait).await;
            wait = (wait * 2).min(RETRY_AFTER_MAX);
        }
    }

    /// How much longer a command waits for something of which nothing has come `since`.
    pub fn patience_left(&self, since: Instant) -> Duration {
        UNAVAILABLE_MAX.saturating_sub(since.max(self.recomputed_at.get()).elapsed())
    }

    /// Renews that patience for as long as a job's lost results get nearer to being made again.
    pub async fn watch_recomputing(&self, job: JobId) -> ! {
        let (path, mut seen) = (format!("jobs/{job}"), BTreeSet::new());
        loop {
            sleep(RECOMPUTING_LOOK_EVERY).await;
            let Ok(Some(node)) = self.nodes.choose().await else { continue };
            let status = self.nodes.while_alive(&node, json(self.nodes.request(&node, Method::GET, &path))).await;
            if status.is_ok_and(|job: JobView| job.recomputing.is_some_and(|step| seen.insert(step))) {
                self.recomputed_at.set(Instant::now());
            }
        }
    }

    /// Waits for a node's answer, and says so if that takes long.
    async fn aloud<T>(&self, node: &str, answer: impl Future<Output = T>) -> T {
        let mut answer = std::pin::pin!(answer);
        if let Ok(answer) = timeout(SLOW_AFTER, &mut answer).await {
            return answer;
        }
        self.explain_once(format!("{node} is up, and is still working on the request"));
        answer.await
    }

    pub(super) fn explain_once(&self, why: String) {
        let (reasons, last) = &mut *self.explained.borrow_mut();
        if !reasons.contains(&why) && last.is_none_or(|last| last.elapsed() > EXPLAIN_AFTER) {
            (self.explain)(&why);
            reasons.insert(why);
            *last = Some(Instant::now());
        }
    }

    pub async fn call<T: DeserializeOwned>(&self, method: Method, path: &str) -> Result<T, Error> {
        self.persist(async |node| json(self.nodes.request(node, method.clone(), path)).await).await
    }

    pub async fn post<T: DeserializeOwned>(&self, path: &str, request: &impl Serialize) -> Result<T, Error> {
        self.persist(async |node| json(self.nodes.request(node, Method::POST, path).json(request)).await).await
    }

    pub async fn estimate_before_upload(&self, request: &JobRequest) -> Result<EstimateView, Error> {
        let body = self.body_of(request).await?;
        self.persist(async |node| json(self.posting(node, "estimate", &body).header(SUBMITTING_HEADER, "true")).await)
            .await
    }

    /// Posts a job's request, of any size.
    pub async fn post_job<T: DeserializeOwned>(&self, path: &str, request: &JobRequest) -> Result<T, Error> {
        let body = self.body_of(request).await?;
        self.persist(async |node| json(self.posting(node, path, &body)).await).await
    }

    /// Sends the blobs of a request that is too long for a body.
    async fn body_of(&self, request: &JobRequest) -> Result<Bytes, Error> {
        let text = serde_json::to_vec(request).map_err(|why| Error::Invalid(format!("the job cannot be sent: {why}")));
        let (body, blobs) = overflow::of_request(text?.into());
        for blob in blobs {
            self.put_blob(blob).await?;
        }
        Ok(body)
    }

    fn posting(&self, node: &str, path: &str, body: &Bytes) -> RequestBuilder {
        self.nodes.request(node, Method::POST, path).header(CONTENT_TYPE, "application/json").body(body.clone())
    }

    /// A job that is gone after an attempt without an answer was forgotten by that attempt, for all that the client can know.
    pub async fn forget(&self, job: JobId) -> Result<(), Error> {
        let (path, has_tried) = (format!("jobs/{job}"), Cell::new(false));
        self.persist(async |node| {
            let is_repeat = has_tried.replace(true);
            match json::<Value>(self.nodes.request(node, Method::DELETE, &path)).await {
                Err(Error::NotFound(_)) if is_repeat => Ok(()),
                answer => answer.map(drop),
            }
        })
        .await
    }

    /// Reads something about jobs. Failing an answer that etcd vouches for, it gives the one that is furthest on.
    pub async fn read<T: DeserializeOwned>(&self, path: &str, jobs_in: fn(&T) -> &[JobView]) -> Result<T, Error> {
        let (start, furthest) = (Instant::now(), Cell::new(None));
        let rounds = |answer: &T| jobs_in(answer).iter().map(|job| u64::from(job.saved_round) + 1).sum::<u64>();
        self.persist(async |node| {
            let answer = json(self.nodes.request(node, Method::GET, path)).await?;
            if jobs_in(&answer).iter().all(|job| job.confirmed) {
                return Ok(answer);
            }
            let answer = furthest.take().filter(|other| rounds(other) > rounds(&answer)).unwrap_or(answer);
            if start.elapsed() > UNCONFIRMED_MAX {
                return Ok(answer);
            }
            let reason =
                jobs_in(&answer).iter().find(|job| job.state == State::Paused).and_then(|job| job.reason.clone());
            furthest.set(Some(answer));
            Err(Error::Unavailable(reason.unwrap_or_else(|| "there is no leader".into())))
        })
        .await
    }

    /// The list of jobs, once etcd vouches for it.
    pub async fn confirmed_jobs(&self, older_than: Option<Duration>) -> Result<Vec<JobView>, Error> {
        let path =
            older_than.map_or("jobs".into(), |age| format!("jobs?older_than={}", age.as_secs_f64().ceil() as u64));
        self.persist(async |node| {
            let answer = send(self.nodes.request(node, Method::GET, &path)).await?;
            if older_than.is_some() && !answer.headers().contains_key(crate::release::AGE_HEADER) {
                return Err(Error::Refused(format!(
                    "the cluster runs Seamline 0.4.0 or earlier, which cannot tell Seamline {} the age of a job; upgrade it first",
                    crate::release::RELEASE
                )));
            }
            let jobs: Vec<JobView> = answer.json().await.map_err(broken)?;
            if jobs.iter().all(|job| job.confirmed) {
                return Ok(jobs);
            }
            let reason = jobs.iter().find(|job| job.state == State::Paused).and_then(|job| job.reason.as_deref());
            let reason = reason.unwrap_or("there is no leader");
            Err(Error::Unavailable(format!("no node can confirm which jobs there are: {reason}")))
        })
        .await
    }

    pub async fn outputs(&self, job: JobId, round: Round, wanted: Vec<TileId>) -> Result<Vec<Bytes>, Error> {
        let path = format!("jobs/{job}/rounds/{round}/tiles");
        self.persist(async |node| {
            let packed = send(self.nodes.request(node, Method::POST, &path).json(&wanted)).await?.bytes().await;
            tiles::unpack(packed.map_err(broken)?)
                .ok_or_else(|| Error::Unavailable("labels were garbled on the way".into()))
        })
        .await
    }

    pub async fn put_blob(&self, content: Bytes) -> Result<String, Error> {
        let name = BlobId::of(&content).to_string();
        self.persist(async |node| {
            let stored: String = json(self.nodes.request(node, Method::POST, "blobs").body(content.clone())).await?;
            if stored == name { Ok(stored) } else { Err(Error::Unavailable("input was garbled on the way".into())) }
        })
        .await
    }

    /// Asks a few nodes to open a job's model. The error is that of the first which cannot. Any other that turns out to be
    /// unable is given none of the job's work.
    pub async fn check_readable(&self, request: &JobRequest, has_paths: bool) -> Result<(), Error> {
        let body = self.body_of(request).await?;
        // One answer is waited for, so that a path which the operator has not allowed is found out on a slow day too.
        // The client has opened the model itself, so what is invalid there is not what it sees here.
        let mut first = pin!(async {
            match self.persist(async |node| json::<Value>(self.posting(node, "check", &body)).await).await {
                Err(Error::Unreadable(why) | Error::Invalid(why)) => Err(Error::Unreadable(why)),
                _ => Ok(()),
            }
        });
        let mut others = pin!(self.check_on_others(&body, if has_paths { CHECKS_OF_PATHS } else { 1 }));
        tokio::select! {
            verdict = &mut first => verdict?,
            verdict = &mut others => return first.await.and(verdict),
        }
        // A URL means the same everywhere, and a node that may not read it has said so by now.
        if has_paths { others.await } else { Ok(()) }
    }

    /// Moves to one of a few nodes that can open a job's model, and says whether any can.
    pub async fn turn_to_a_reader(&self, request: &JobRequest) -> Result<bool, Error> {
        let body = self.body_of(request).await?;
        let mut members = self.persist(async |node| self.nodes.members(node).await).await?;
        members.retain(|member| member.up);
        let checks = stream::iter(varied_sample(members, CHECKS_OF_PATHS)).map(async |member| {
            let check = json::<Value>(self.posting(&member.address, "check", &body));
            self.nodes.while_alive(&member.address, check).await.is_ok().then(|| member.address.clone())
        });
        let reader = pin!(checks.buffer_unordered(CHECKS_OF_PATHS).filter_map(std::future::ready)).next().await;
        Ok(reader.inspect(|node| self.nodes.turn_to(node)).is_some())
    }

    async fn check_on_others(&self, body: &Bytes, count: usize) -> Result<(), Error> {
        let others = async |node: &str| {
            let members = self.nodes.members(node).await?.into_iter();
            Ok(members.filter(|member| member.up && member.address != node).collect())
        };
        let checks = stream::iter(varied_sample(self.persist(others).await?, count)).map(async |member| {
            let check = json::<Value>(self.posting(&member.address, "check", body));
            match timeout(if member.role.is_core() { CHECK_TIMEOUT } else { WORKERS_CHECK_TIMEOUT }, check).await {
                Ok(Err(Error::Unreadable(why))) => Err(Error::Unreadable(format!("on {}, {why}", member.name))),
                _ => Ok(()),
            }
        });
        checks.buffer_unordered(count).try_collect().await
    }
}

/// So many nodes, of as many machines as possible, and workers and core nodes by turns.
fn varied_sample(mut members: Vec<MemberView>, count: usize) -> Vec<MemberView> {
    members.sort_by_cached_key(|member| (!member.leader, machine::random()));
    let (mut machines, mut by_role) = (BTreeSet::new(), [0, 0]);
    let mut ranked = Vec::new();
    for member in members {
        let (is_repeat, role) = (!machines.insert(member.machine.clone()), usize::from(member.role.is_core()));
        by_role[role] += usize::from(!is_repeat);
        ranked.push(((is_repeat, by_role[role], role), member));
    }
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().take(count).map(|(_, member)| member).collect()
}
