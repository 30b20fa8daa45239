//! Follows a job's events on a cluster, from node to node, for as long as it takes.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::nodes::{broken, send};
use super::remote::{RETRY_AFTER, RETRY_AFTER_MAX, Remote};
use crate::api::{Error, JobId, Narrator, Position, ToldCauses};

/// A node says something at least once a second. After this much silence the client tries another.
const SILENCE_MAX: Duration = Duration::from_millis(2500);

/// After this long without a word from any node, the client reports a pause by itself.
const PAUSE_AFTER: Duration = Duration::from_secs(8);

/// How often the client makes sure that its node is not cut off, and so merely has nothing new to say.
const SECOND_OPINION_EVERY: Duration = Duration::from_secs(2);

struct Follower<'a, Sink> {
    remote: &'a Remote,
    job: JobId,
    position: Position,
    sink: Sink,
    /// The `queued` event that still holds, and the causes of the present pause. Each new stream begins by repeating those.
    queued: Option<Value>,
    causes: ToldCauses,
    /// The last `recovered` event, which each new stream repeats too.
    recovered: Option<Value>,
    /// The most of the next round that any node has said is done. A new leader may begin by knowing of none.
    progress: f64,
    /// The same for the job's own output.
    published: Option<f64>,
    /// When the first of the attempts that have failed since the last event did.
    failing: Option<Instant>,
    /// The reasons for those failures that the sink has been given.
    excuses: BTreeSet<String>,
}

/// Gives `sink` the events from `position` on, and returns the last.
pub(super) async fn follow<E: From<Error>>(
    remote: &Remote,
    job: JobId,
    position: Position,
    sink: impl FnMut(&Value) -> Result<(), E>,
) -> Result<Value, E> {
    let start = Instant::now();
    let mut follower = Follower {
        remote,
        job,
        position,
        sink,
        queued: None,
        causes: ToldCauses::default(),
        recovered: None,
        progress: 0.0,
        published: None,
        failing: None,
        excuses: BTreeSet::new(),
    };
    loop {
        let mut why = remote.nodes.excuse().unwrap_or_else(|| "no node of the cluster answers".into());
        if let Some(node) = remote.node(start).await? {
            match follower.listen(&node).await? {
                Ok(last) => return Ok(last),
                Err(Error::Unavailable(reason)) => why = reason,
                Err(error) => return Err(error.into()),
            }
            remote.nodes.leave(&node);
        }
        let silence = follower.failing.get_or_insert_with(Instant::now).elapsed();
        // Nodes that have just started come to know the cause only later.
        if silence > PAUSE_AFTER && follower.excuses.insert(why.clone()) {
            follower.tell(&json!({"event": "paused", "reason": why}))?;
        }
        sleep((silence / 10).clamp(RETRY_AFTER, RETRY_AFTER_MAX)).await;
    }
}

impl<E, Sink: FnMut(&Value) -> Result<(), E>> Follower<'_, Sink> {
    /// Listens to one node until the job's last event, or until there is reason to leave. The outer error is the sink's.
    async fn listen(&mut self, node: &str) -> Result<Result<Value, Error>, E> {
        let nodes = &self.remote.nodes;
        let request = nodes.request(node, Method::GET, &format!("jobs/{}/events", self.job)).query(&self.position);
        let mut lines = match nodes.while_in_touch(node, send(request)).await {
            Ok(response) => Lines { response, buffer: Vec::new(), start: 0 },
            Err(error) => return Ok(Err(error)),
        };
        let cut_off = || Error::Unavailable(format!("{node} is cut off from the leader"));
        let mut doubted = Instant::now();
        loop {
            let event = match lines.next().await {
                Ok(event) => event,
                Err(error) => return Ok(Err(error)),
            };
            match event["event"].as_str() {
                // A timer sends these, so they go on though all else in the node has stopped.
                Some("waiting") => match nodes.ping(node).await {
                    Some(view) if view.has_leader || !nodes.leave_if_cut_off(node, false).await => continue,
                    Some(_) => return Ok(Err(cut_off())),
                    None => return Ok(Err(Error::Unavailable(format!("{node} has stopped answering")))),
                },
                Some("broken") => return Ok(Err(Error::deserialize(&event["cause"]).unwrap_or_else(garbled))),
                _ => self.failing = None,
            }
            self.excuses.clear();
            let says_paused = event["event"] == "paused" || (self.position.paused && event["event"] == "progress");
            if says_paused || doubted.elapsed() > SECOND_OPINION_EVERY {
                if nodes.leave_if_cut_off(node, says_paused).await {
                    return Ok(Err(cut_off()));
                }
                doubted = Instant::now();
            }
            self.tell(&event)?;
            if Narrator::ending(&event).is_some() {
                return Ok(Ok(event));
            }
            nodes.keep_up(node).await;
        }
    }

    fn tell(&mut self, event: &Value) -> Result<(), E> {
        match event["event"].as_str() {
            Some("paused") if !self.causes.is_news(event["reason"].as_str().unwrap_or_default()) => return Ok(()),
            Some("paused") => self.queued = None,
            Some("queued") if self.queued.as_ref() == Some(event) => return Ok(()),
            Some("queued") => (self.queued, self.causes) = (Some(event.clone()), ToldCauses::default()),
            Some("recovered") if self.recovered.as_ref() == Some(event) => return Ok(()),
            Some("recovered") => self.recovered = Some(event.clone()),
            Some("resumed") => (self.queued, self.causes) = Default::default(),
            Some("round" | "merging") => (self.queued, self.causes, self.progress) = Default::default(),
            Some("progress") if event["progress"].as_f64() < Some(self.progress) => return Ok(()),
            Some("publishing") if event["progress"].as_f64() <= self.published => return Ok(()),
            Some("publishing") => self.published = event["progress"].as_f64(),
            Some("progress") => self.progress = event["progress"].as_f64().unwrap_or_default(),
            _ => {}
        }
        self.position.pass(event);
        (self.sink)(event)
    }
}

fn garbled(error: serde_json::Error) -> Error {
    Error::Unavailable(format!("a node's error makes no sense: {error}"))
}

/// A response, read as one JSON object a line.
struct Lines {
    response: reqwest::Response,
    buffer: Vec<u8>,
    start: usize,
}

impl Lines {
    async fn next(&mut self) -> Result<Value, Error> {
        let unavailable = |why: &str| Error::Unavailable(why.to_owned());
        loop {
            let unread = &self.buffer[self.start..];
            if let Some(end) = unread.iter().position(|&byte| byte == b'\n') {
                self.start += end + 1;
                return serde_json::from_slice(&unread[..end])
                    .map_err(|_| unavailable("an event was garbled on the way"));
            }
            self.buffer.drain(..std::mem::take(&mut self.start));
            let piece =
                timeout(SILENCE_MAX, self.response.chunk()).await.map_err(|_| unavailable("a node fell silent"))?;
            self.buffer
                .extend_from_slice(&piece.map_err(broken)?.ok_or_else(|| unavailable("a node lost sight of the job"))?);
        }
    }
}
