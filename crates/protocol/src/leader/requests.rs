//! The clients' requests that only the leader can answer.
//!
//! An answer waits for two things: a transaction begun after the request came, which proves that no other leader has
//! shown anything, and for all that was drafted by then to be shown. So no answer is behind an earlier one.

use std::sync::Arc;
use std::time::Duration;

use seamline_model::Needs;

use super::Leader;
use super::admission::{estimate, shortage, sum};
use super::job::Job;
use crate::codec::encoded_len;
use crate::context::Context;
use crate::ledger::{Header, Version};
use crate::message::Message;
use crate::plan::{Plan, job_memory};
use crate::ruling::Cause;
use crate::{Address, Best, JobId, JobStatus, Profile, Refusal, Reply, Request, Submission};

const WAITING_MAX: usize = 4096;
const UNFINISHED_JOBS_MAX: usize = 1000;
/// Each user may have so many even then, so that nobody can fill the queue against the others.
const UNFINISHED_JOBS_EACH: usize = 8;
/// No node has this much memory, and below it a plan's sums cannot overflow.
const TILE_BYTES_MAX: u64 = 1 << 44;

pub struct Waiter {
    from: Address,
    id: u64,
    request: Request,
    since: Duration,
    /// The beat to be confirmed and the versions to be shown; `None` until the request has been acted on.
    needs: Option<(u64, Vec<(JobId, Version)>)>,
    /// A final refusal waits for the beat too: a leader that has been replaced unawares would judge by an old state.
    refusal: Option<Refusal>,
}

impl Leader {
    pub fn ask(&mut self, cx: &Context, from: Address, id: u64, request: Request) {
        if self.waiters.len() < WAITING_MAX
            && !self.waiters.iter().any(|waiter| (waiter.id, &waiter.from) == (id, &from))
        {
            self.waiters.push(Waiter { from, id, request, since: cx.now, needs: None, refusal: None });
        }
    }

    pub(super) fn awaits_beat(&self) -> bool {
        self.waiters.iter().filter_map(|waiter| waiter.needs.as_ref()).any(|(beat, _)| *beat > self.committer.seat.beat)
    }

    pub(super) fn serve(&mut self, cx: &mut Context) {
        for mut waiter in std::mem::take(&mut self.waiters) {
            let reply = match &waiter.needs {
                None => self.begin(cx, &mut waiter).map(|()| None),
                Some((beat, versions)) => {
                    let is_shown = |(id, version): &(JobId, Version)| self.jobs[id].shown.covers(version);
                    let ready = self.committer.confirmed_beat >= *beat && versions.iter().all(is_shown);
                    match &waiter.refusal {
                        _ if !ready => Ok(None),
                        Some(refusal) => Err(refusal.clone()),
                        None => self.answer(cx, &waiter.request).map(Some),
                    }
                }
            };
            // A refusal may be put off until the job turns up, and the answer then has more to wait for.
            waiter.needs.take_if(|_| reply.is_err() && waiter.refusal.is_none());
            match reply.unwrap_or_else(|refusal| self.hedge(cx, refusal).map(Reply::Refused)) {
                Some(reply) => cx.send(&waiter.from, Message::Answer(waiter.id, Box::new(reply))),
                None if cx.since(waiter.since) < 2 * cx.config.failure_timeout => self.waiters.push(waiter),
                None => {}
            }
        }
    }

    /// Acts on a request, and notes what its answer has to wait for.
    fn begin(&mut self, cx: &mut Context, waiter: &mut Waiter) -> Result<(), Refusal> {
        let mut unshown = Vec::new();
        match self.act(cx, &waiter.request) {
            Ok(concerned) => {
                let jobs = self.jobs.iter().filter(|(id, _)| concerned.is_none_or(|concerned| concerned == **id));
                let behind = jobs.filter(|(_, job)| !job.shown.covers(&job.draft.version()));
                unshown.extend(behind.map(|(&id, job)| (id, job.draft.version())));
            }
            Err(passing @ Refusal::Unavailable(_)) => return Err(passing),
            Err(refusal) => waiter.refusal = Some(refusal),
        }
        waiter.needs = Some((self.committer.seat.beat + 1, unshown));
        Ok(())
    }

    /// The store may have been lost or rolled back, and then a job's witnesses may be among the nodes not heard yet.
    /// `None` means that the request had better wait for them.
    fn hedge(&self, cx: &Context, refusal: Refusal) -> Option<Refusal> {
        match refusal {
            Refusal::NoSuchJob(_) | Refusal::NothingSaved(_) if !self.vouches => {
                Some(Refusal::Unavailable(format!("too few machines are up to be sure, but those say: {refusal}")))
            }
            Refusal::NoSuchJob(_) if self.is_unsure(cx) => None,
            refusal => Some(refusal),
        }
    }

    /// The nodes that are up.
    pub(super) fn profiles(&self) -> Vec<&Profile> {
        self.peers.up.keys().map(|&place| &self.board.view.members[place as usize].profile).collect()
    }

    fn plan(&self, cx: &Context, submission: &Submission) -> Result<(Plan, crate::Estimate), Refusal> {
        let (outline, needs) = (submission.outline, submission.outline.needs);
        if outline.tiles == 0 || outline.lag == 0 {
            return Err(Refusal::Invalid("the job's outline makes no sense".into()));
        }
        if encoded_len(submission) > Submission::BYTES_MAX {
            return Err(Refusal::Invalid(format!("a submission may have at most {} bytes", Submission::BYTES_MAX)));
        }
        if needs.verdict_bytes > Needs::VERDICT_BYTES_MAX {
            let (needed, most) = (needs.verdict_bytes, Needs::VERDICT_BYTES_MAX);
            return Err(Refusal::TooLarge(shortage("room in the store for each round's weights", needed, most)));
        }
        // While too few are up to run anything, a job is measured against the cluster that may come back.
        let mut nodes = self.profiles();
        if self.peers.machines(&self.board.view, |_| true) < cx.config.replicas() {
            nodes = self.board.view.members.iter().map(|member| &member.profile).collect();
        }
        let Needs { workspace_bytes, state_bytes, border_bytes, output_bytes, sums_bytes, .. } = needs;
        let tile = sum([workspace_bytes, state_bytes, border_bytes, output_bytes, sums_bytes].into_iter());
        if tile > TILE_BYTES_MAX {
            let most = nodes.iter().map(|node| job_memory(node.memory)).max().unwrap_or(0);
            return Err(Refusal::TooLarge(shortage("memory for one tile", tile, most)));
        }
        let plan = Plan::new(submission, &cx.config, &nodes);
        Ok((plan, estimate(&plan, &nodes)))
    }

    /// Drafts what a request changes, and gives the job that it concerns, if it is only one.
    fn act(&mut self, cx: &mut Context, request: &Request) -> Result<Option<JobId>, Refusal> {
        let id = match request {
            Request::Submit(submission) => return self.submit(cx, submission).map(Some),
            Request::Status(id) | Request::Cancel(id) | Request::Forget(id) | Request::Fetch(id) => *id,
            _ => return Ok(None),
        };
        match (request, self.jobs.get_mut(&id).map(|job| &mut job.draft)) {
            (Request::Cancel(_), Some(draft)) => draft.stop(cx.generation(), Cause::Cancelled),
            (Request::Forget(_), Some(draft)) if draft.has_ended() => draft.forget(),
            (Request::Forget(_), Some(_)) => {
                return Err(Refusal::Invalid(format!("job {id} has not ended; cancel it first")));
            }
            _ => {}
        }
        self.drafted.extend(self.jobs.contains_key(&id).then_some(id));
        Ok(Some(id))
    }

    fn submit(&mut self, cx: &mut Context, submission: &Submission) -> Result<JobId, Refusal> {
        let id = JobId::of(&submission.key);
        if let Some(draft) = self
            .jobs
            .get(&id)
            .map(|job| &job.draft)
            .filter(|draft| draft.version() != Version { nonce: draft.nonce, ..Version::default() })
        {
            let same = draft.header.as_ref().is_some_and(|header| header.submission.spec == submission.spec);
            return same.then_some(id).ok_or_else(|| {
                Refusal::Invalid(format!(
                    "that key belongs to job {id}, which has another model, settings or engine, or has been forgotten"
                ))
            });
        }
        // It could not be confirmed, and might be the rival of one that the store has lost.
        let (machines, quorum) = (self.peers.machines(&self.board.view, |_| true), cx.config.quorum());
        if machines < quorum {
            return Err(Refusal::Unavailable(format!(
                "too few machines are up: {machines}, and a job needs {quorum} to be saved"
            )));
        }
        let (plan, estimate) = self.plan(cx, submission)?;
        if let Some(reason) = estimate.refusal {
            return Err(Refusal::TooLarge(reason));
        }
        let unfinished = || self.jobs.values().filter(|job| !job.draft.has_ended()).filter_map(Job::claim);
        let own = unfinished().filter(|claim| claim.user == submission.claim.user).count();
        if unfinished().count() >= UNFINISHED_JOBS_MAX && own >= UNFINISHED_JOBS_EACH {
            return Err(Refusal::Unavailable(format!("{UNFINISHED_JOBS_MAX} jobs are waiting already")));
        }
        let nonce = cx.new_nonce() as u32;
        let mut job = Job::new(cx, id, nonce);
        job.draft.header = Some(Arc::new(Header { submission: submission.clone(), plan, submitted: cx.wall }));
        self.jobs.insert(id, job);
        self.drafted.insert(id);
        Ok(id)
    }

    fn status(&self, id: JobId) -> Result<JobStatus, Refusal> {
        let status =
            |job: &Job| job.committed.status(&job.shown, job.state.clone(), job.standing().progress_to_report());
        let status =
            self.jobs.get(&id).filter(|job| job.shown.header).and_then(status).ok_or(Refusal::NoSuchJob(id))?;
        Ok(JobStatus { confirmed: self.vouches, ..status })
    }

    fn answer(&mut self, cx: &Context, request: &Request) -> Result<Reply, Refusal> {
        let has_ended = |job: &Job| job.draft.has_ended() && job.shown.covers(&job.draft.version());
        match request {
            // The job was submitted while the request waited, having found nothing to act on.
            Request::Cancel(id) | Request::Forget(id) if self.jobs.get(id).is_some_and(|job| !has_ended(job)) => {
                Err(Refusal::Unavailable(format!("job {id} has only just been submitted; ask again")))
            }
            Request::Submit(submission) => self.status(JobId::of(&submission.key)).map(Reply::Status),
            Request::DryRun(submission) => Ok(Reply::Estimate(self.plan(cx, submission)?.1)),
            Request::Status(id) | Request::Cancel(id) => self.status(*id).map(Reply::Status),
            Request::Forget(id) => self.jobs.get(id).map(|_| Reply::Forgotten).ok_or(Refusal::NoSuchJob(*id)),
            Request::Fetch(id) => self.best(cx, *id).map(Reply::Best),
            Request::Usage => Ok(Reply::Usage(self.usage(cx))),
            Request::Jobs => {
                let mut jobs: Vec<JobStatus> = self.jobs.keys().filter_map(|&id| self.status(id).ok()).collect();
                jobs.sort_by_key(|status| status.submitted);
                Ok(Reply::Jobs(jobs))
            }
            _ => Err(Refusal::Invalid("any node answers that by itself".into())),
        }
    }

    fn best(&mut self, cx: &Context, id: JobId) -> Result<Best, Refusal> {
        let status = self.status(id)?;
        let ledger = &self.jobs[&id].committed;
        let round = ledger.best_at(status.saved_round).filter(|&round| round > 0).ok_or(Refusal::NothingSaved(id))?;
        let report = ledger.rounds[round as usize].verdict.report.clone().unwrap_or_default();
        let spec = ledger.header.as_ref().map(|header| header.submission.spec.clone()).unwrap_or_default();
        let output_bytes = ledger.header.as_ref().map_or(0, |header| header.plan.outline.needs.output_bytes);
        self.pin(cx, id, round);
        Ok(Best { round, report, spec, output_bytes, status })
    }
}
