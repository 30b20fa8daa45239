//! A job's stream of events.
//!
//! Rounds are facts, and come once each and in order. `queued`, `paused`, `resumed`, `recovered` and `progress` say how things stand
//! now. A reader that loses its stream tells the next node its [`Position`], and misses nothing and sees nothing twice.

use seamline_job::Destination;
use seamline_model::{InputError, Round};
use seamline_protocol::{Cursor, JobState, JobStatus, Publication, Update};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Error, ToldCauses};

/// How much of a job's stream a reader has seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Position {
    /// The first round that it wants.
    #[param(value_type = u32)]
    pub from: Round,
    /// The number of `recomputed` events that it has seen.
    pub recomputed: u32,
    /// Whether it was told of a pause, and not yet of its end.
    pub paused: bool,
}

impl Position {
    /// Moves past an event.
    pub fn pass(&mut self, event: &Value) {
        match event["event"].as_str() {
            Some("round" | "merging") => {
                self.from = event["round"].as_u64().map_or(self.from, |round| round as Round + 1)
            }
            Some("recomputed") => self.recomputed += 1,
            Some("paused") => self.paused = true,
            Some("resumed") => self.paused = false,
            _ => {}
        }
    }
}

fn publishing(percent: u8) -> Value {
    json!({"event": "publishing", "progress": f64::from(percent) / 100.0})
}

/// Turns the protocol's updates into events.
pub(crate) struct Narrator {
    cursor: Cursor,
    paused: bool,
    /// Whether the job is done, and its last event waits for its output.
    is_publishing: bool,
    percent_published: u8,
    /// As of the leader's last answer.
    publisher_waits_for: Option<String>,
    /// What it has been told in this stream of the present pause.
    causes: ToldCauses,
    /// The state that the reader was last told of in this stream.
    told: Option<JobState>,
    /// The recovery that it was last told of in this stream.
    recovered_at: Option<Round>,
}

impl Narrator {
    pub fn new(Position { from, recomputed, paused }: Position) -> Narrator {
        let cursor = Cursor { round: from.saturating_sub(1), recomputed, ..Cursor::default() };
        Narrator {
            cursor,
            paused,
            is_publishing: false,
            percent_published: 0,
            publisher_waits_for: None,
            causes: ToldCauses::default(),
            told: None,
            recovered_at: None,
        }
    }

    /// What to ask for next, unless the job's last event has been told.
    pub fn cursor(&self) -> Option<Cursor> {
        (!self.told.as_ref().is_some_and(JobState::has_ended)).then_some(self.cursor)
    }

    /// Never empty, so that a reader can tell a quiet job from a frozen node.
    pub fn tell(&mut self, Update { reports, recomputed, mut status, cursor }: Update) -> Vec<Value> {
        let standstill = status.waits_for.clone().filter(|_| status.state == JobState::Running);
        if let Some(reason) = &standstill {
            status.state = JobState::Paused(reason.clone());
        }
        let mut events = Vec::new();
        // Whether publishing has resumed is for `tell_publication` to say.
        let is_publishing = matches!(status.state, JobState::Done(_))
            && matches!(publication(&status), Some(Publication::Pending(_) | Publication::Abandoning(_)));
        let waits =
            is_publishing || matches!(status.state, JobState::Paused(_) | JobState::Cancelled | JobState::Failed(_));
        if self.paused && (!waits || !reports.is_empty()) {
            // A round that was decided just before a pause may be committed during it. The pause is then told again.
            if !matches!(status.state, JobState::Paused(_)) {
                events.push(json!({"event": "resumed"}));
            }
            (self.paused, self.told) = (false, None);
            self.causes.clear();
        }
        if let Some(round) = status.recovered_at.filter(|&round| self.recovered_at != Some(round)) {
            events.push(json!({"event": "recovered", "at_round": round}));
            self.recovered_at = Some(round);
        }
        events.extend(
            recomputed.iter().map(|it| json!({"event": "recomputed", "shards": it.shards, "through_round": it.round})),
        );
        events.extend(reports.iter().map(|report| parse(report)));

        let is_news = match &status.state {
            JobState::Paused(reason) => self.causes.is_news(reason),
            state => self.told.as_ref() != Some(state),
        };
        events.push(match &status.state {
            JobState::Queued(reason) if is_news => json!({"event": "queued", "reason": reason}),
            JobState::Paused(reason) if is_news && standstill.is_some() => {
                json!({"event": "paused", "reason": reason, "standstill": true})
            }
            JobState::Paused(reason) if is_news => json!({"event": "paused", "reason": reason}),
            JobState::Done(_) => self.tell_ending(&status),
            JobState::Cancelled => json!({"event": "cancelled"}),
            JobState::Failed(error) => {
                json!({"event": "failed", "reason": error.to_string(), "bad_input": matches!(error, InputError::Invalid(_))})
            }
            _ => json!({"event": "progress", "saved_round": status.saved_round, "progress": progress(&status)}),
        });
        self.paused = matches!(status.state, JobState::Paused(_)) || (self.paused && is_publishing);
        (self.cursor, self.told) = (cursor, Some(status.state));
        events
    }

    /// Whether all that is left to tell comes from [`Narrator::tell_publication`].
    pub fn awaits_publication(&self) -> bool {
        self.is_publishing
    }

    /// The events of a job that is publishing. There may be no `status` for a while, if the leader is slow or gone.
    /// `stranded` says why this node has long had no leader. Never empty.
    pub fn tell_publication(&mut self, status: Option<&JobStatus>, stranded: Option<String>) -> Vec<Value> {
        let event = match status {
            Some(status) => self.tell_ending(status),
            None => publishing(self.percent_published),
        };
        if let Some(status) = status {
            self.publisher_waits_for = delay(status);
        }
        let pause = stranded.or(self.publisher_waits_for.clone()).filter(|_| self.is_publishing);
        // Only the leader can say that a pause has ended.
        if status.is_none() && pause.is_none() {
            return vec![event];
        }
        let mut events = Vec::new();
        match &pause {
            Some(reason) if self.causes.is_news(reason) => events.push(json!({"event": "paused", "reason": reason})),
            None if self.paused => events.push(json!({"event": "resumed"})),
            _ => {}
        }
        self.paused = pause.is_some();
        if !self.paused {
            self.causes.clear();
        }
        events.push(event);
        events
    }

    /// The last event of a job that is done, or how far its output has been written.
    fn tell_ending(&mut self, status: &JobStatus) -> Value {
        let event = match (done(status), publication(status)) {
            // A node without a leader may be behind.
            (None, _) | (_, Some(Publication::Abandoning(_))) => publishing(0),
            (_, Some(Publication::Pending(percent))) => {
                self.percent_published = *percent;
                publishing(*percent)
            }
            (_, Some(Publication::Abandoned(None))) => json!({"event": "cancelled"}),
            (_, Some(Publication::Abandoned(Some(why)))) => {
                json!({"event": "failed", "reason": unpublished(why), "bad_input": false})
            }
            (Some(mut done), Some(Publication::Published(files))) => {
                done["stats"]["published"] = files.as_str().into();
                done
            }
            (Some(done), None) => done,
        };
        self.is_publishing = event["event"] == "publishing";
        event
    }

    /// How the job ended, if this is its last event.
    pub fn ending(event: &Value) -> Option<Result<(), Error>> {
        let reason = || super::printable(event["reason"].as_str().unwrap_or_default());
        match event["event"].as_str()? {
            "done" => Some(Ok(())),
            "cancelled" => Some(Err(Error::Stopped("the job was cancelled".into()))),
            "failed" if event["bad_input"] == true => Some(Err(Error::Invalid(reason()))),
            "failed" => Some(Err(Error::Stopped(reason()))),
            _ => None,
        }
    }
}

/// Without the digits that widening the protocol's figure would make up.
pub(super) fn progress(status: &JobStatus) -> f64 {
    (f64::from(status.progress) * 1e6).round() / 1e6
}

pub(super) fn parse(report: &str) -> Value {
    serde_json::from_str(report).expect("the controller writes JSON")
}

/// The controller's `done` event, with what only the runtime knows.
pub(crate) fn done(status: &JobStatus) -> Option<Value> {
    let JobState::Done(ending) = &status.state else { return None };
    let mut event = parse(ending);
    event["stats"]["seconds"] = json!(status.elapsed.as_micros() as f64 / 1e6);
    event["stats"]["shards"] = json!(status.shards);
    event["stats"]["wire_bytes"] = json!(status.wire_bytes);
    if !status.core_time.is_zero() {
        event["stats"]["core_seconds"] = json!(status.core_time.as_micros() as f64 / 1e6);
    }
    if status.requests != Default::default() {
        event["stats"]["requests"] = json!(status.requests);
    }
    Some(event)
}

/// How the publication stands, if the job has an output of its own and an answer to put there.
pub(super) fn publication(status: &JobStatus) -> Option<&Publication> {
    let (_, publication) = status.output.as_ref()?;
    (done(status)?["event"] == "done").then_some(publication)
}

/// Where the cluster is to write a job's result, if anywhere.
pub(crate) fn destination(status: &JobStatus) -> Option<Destination> {
    serde_json::from_slice(&status.output.as_ref()?.0).ok()
}

/// Why a job that is publishing gets no further, if it does not.
pub(super) fn delay(status: &JobStatus) -> Option<String> {
    let why = status.waits_for.as_ref()?;
    Some(format!("{} is not published yet: {why}", destination(status)?.path.display()))
}

/// The reason why a job has failed though it has its answer.
pub(super) fn unpublished(why: &str) -> String {
    format!("its output was not published: {why}. The answer is safe, and `seamline fetch` can still write it")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn publishing_does_not_resume_merely_because_the_leader_is_slow_to_answer() {
        let mut narrator =
            Narrator { is_publishing: true, ..Narrator::new(Position { paused: true, ..Position::default() }) };
        assert_eq!(narrator.tell_publication(None, None), [publishing(0)]);
        assert!(narrator.paused);
    }
}
