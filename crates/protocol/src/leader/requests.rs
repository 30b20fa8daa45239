//! The clients' requests that only the leader can answer.
//!
//! An answer waits for two things: a transaction begun after the request came, which proves that no other leader has
//! committed anything, and for all that was drafted by then to be committed. So no answer is behind an earlier one.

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
use crate::publication::Publication;
use crate::{Address, Best, JobId, JobStatus, Profile, Recovery, Refusal, Reply, Request, Submission, Users};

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
    /// `None` until the request has been acted on.
    needs: Option<Commits>,
    /// A final refusal waits for the transaction too: a leader that has been replaced unawares would judge by an old state.
    refusal: Option<Refusal>,
}

/// What has to be committed before an answer.
struct Commits {
    serial: u64,
    jobs: Vec<(JobId, Version)>,
    users_version: u64,
}

impl Leader {
    pub fn ask(&mut self, cx: &Context, from: Address, id: u64, request: Request) {
        if self.waiters.len() < WAITING_MAX
            && !self.waiters.iter().any(|waiter| (waiter.id, &waiter.from) == (id, &from))
        {
            self.waiters.push(Waiter { from, id, request, since: cx.now, needs: None, refusal: None });
        }
    }

    pub(super) fn awaits_transaction(&self) -> bool {
        self.waiters
            .iter()
            .filter_map(|waiter| waiter.needs.as_ref())
            .any(|needs| needs.serial > self.committer.seat.serial)
    }

    pub(super) fn serve(&mut self, cx: &mut Context) {
        for mut waiter in std::mem::take(&mut self.waiters) {
            let reply = match &waiter.needs {
                None => self.begin(cx, &mut waiter).map(|()| None),
                Some(needs) => {
                    let is_committed =
                        |(id, version): &(JobId, Version)| self.jobs[id].committed.version().covers(version);
                    let ready = self.committer.confirmed_serial >= needs.serial
                        && self.users.version >= needs.users_version
                        && needs.jobs.iter().all(is_committed);
                    match &waiter.refusal {
                        _ if !ready => Ok(None),
                        Some(refusal) => Err(refusal.clone()),
                        None => self.answer(cx, &waiter.request).map(Some),
                    }
                }
            };
            match reply.unwrap_or_else(|refusal| Some(Reply::Refused(refusal))) {
                Some(reply) => cx.send(&waiter.from, Message::Answer(waiter.id, Box::new(reply))),
                None if cx.since(waiter.since) < 2 * cx.config.failure_timeout => self.waiters.push(waiter),
                None => {}
            }
        }
    }

    /// Tells every client that waits why it cannot be served yet.
    pub(super) fn refuse_all(&mut self, cx: &mut Context, refusal: &Refusal) {
        for waiter in std::mem::take(&mut self.waiters) {
            cx.send(&waiter.from, Message::Answer(waiter.id, Box::new(Reply::Refused(refusal.clone()))));
        }
    }

    /// Acts on a request, and notes what its answer has to wait for.
    fn begin(&mut self, cx: &mut Context, waiter: &mut Waiter) -> Result<(), Refusal> {
        let mut uncommitted = Vec::new();
        match self.act(cx, &waiter.request) {
            Ok(concerned) => {
                let jobs = self.jobs.iter().filter(|(id, _)| concerned.is_none_or(|concerned| concerned == **id));
                let behind = jobs.filter(|(_, job)| !job.is_committed());
                uncommitted.extend(behind.map(|(&id, job)| (id, job.draft.version())));
            }
            Err(passing @ Refusal::Unavailable(_)) => return Err(passing),
            Err(refusal) => waiter.refusal = Some(refusal),
        }
        waiter.needs = Some(Commits {
            serial: self.committer.seat.serial + 1,
            jobs: uncommitted,
            users_version: self.drafted_users.version,
        });
        Ok(())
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
            return Err(Refusal::TooLarge(shortage("room in etcd for each round's weights", needed, most)));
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
            Request::Submit(submission) => {
                self.check_rebuilt(Some(JobId::of(&submission.key)))?;
                return self.submit(cx, submission).map(Some);
            }
            Request::Status(id) | Request::Cancel(id) | Request::Forget(id) | Request::Fetch(id) => *id,
            Request::Publish(id, _) => *id,
            Request::Jobs | Request::Recovery => return self.check_rebuilt(None).map(|()| None),
            Request::SetUsers(users) => return self.set_users(users).map(|()| None),
            _ => return Ok(None),
        };
        self.check_rebuilt(Some(id))?;
        match (request, self.jobs.get_mut(&id).map(|job| &mut job.draft)) {
            (Request::Publish(_, next), Some(draft)) if draft.is_publishing() => draft.fate.publication.merge(next),
            (Request::Cancel(_), Some(draft)) if draft.is_publishing() => {
                draft.fate.publication.merge(&Publication::Abandoning(None));
            }
            (Request::Forget(_), Some(draft)) if draft.is_publishing() => {
                return Err(Refusal::Invalid(format!(
                    "job {id} is still writing its output; wait, or cancel it first"
                )));
            }
            (Request::Cancel(_), Some(draft)) => draft.cancel(),
            (Request::Forget(_), Some(draft)) if draft.has_ended() => draft.forget(),
            (Request::Forget(_), Some(_)) => {
                return Err(Refusal::Invalid(format!("job {id} has not ended; cancel it first")));
            }
            _ => {}
        }
        self.drafted.extend(self.jobs.contains_key(&id).then_some(id));
        Ok(Some(id))
    }

    fn set_users(&mut self, users: &Users) -> Result<(), Refusal> {
        if users.version == self.drafted_users.version + 1 {
            self.drafted_users = users.clone();
        }
        if *users != self.drafted_users {
            return Err(Refusal::Unavailable("the users were changed meanwhile; ask again".into()));
        }
        Ok(())
    }

    fn submit(&mut self, cx: &mut Context, submission: &Submission) -> Result<JobId, Refusal> {
        let id = JobId::of(&submission.key);
        if let Some(draft) = self
            .jobs
            .get(&id)
            .map(|job| &job.draft)
            .filter(|draft| draft.version() != Version { nonce: draft.nonce, ..Version::default() })
        {
            let same = draft.header.as_ref().is_some_and(|header| header.submission.is_repeated_by(submission));
            return same.then_some(id).ok_or_else(|| {
                Refusal::Invalid(format!(
                    "that key belongs to job {id}, which has another model, settings, engine or output, or has been forgotten"
                ))
            });
        }
        // So few machines say nothing of what the cluster can run.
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
        let job = self.jobs.get(&id).ok_or(Refusal::NoSuchJob(id))?;
        let standing = job.standing();
        let status =
            job.committed.status(&job.committed.version(), standing.state_to_report(), standing.progress_to_report());
        Ok(JobStatus { confirmed: true, ..status.ok_or(Refusal::NoSuchJob(id))? })
    }

    /// Oldest first.
    fn statuses(&self) -> Vec<JobStatus> {
        let mut jobs: Vec<JobStatus> = self.jobs.keys().filter_map(|&id| self.status(id).ok()).collect();
        jobs.sort_by_key(|status| status.submitted);
        jobs
    }

    fn answer(&mut self, cx: &Context, request: &Request) -> Result<Reply, Refusal> {
        let has_ended = |job: &Job| job.draft.has_ended() && job.is_committed();
        match request {
            // The job was submitted while the request waited, having found nothing to act on.
            Request::Cancel(id) | Request::Forget(id) if self.jobs.get(id).is_some_and(|job| !has_ended(job)) => {
                Err(Refusal::Unavailable(format!("job {id} has only just been submitted; ask again")))
            }
            Request::Submit(submission) => self.status(JobId::of(&submission.key)).map(Reply::Status),
            Request::DryRun(submission) => Ok(Reply::Estimate(self.plan(cx, submission)?.1)),
            Request::Status(id) | Request::Cancel(id) => self.status(*id).map(Reply::Status),
            Request::Forget(id) => self.jobs.get(id).map(|_| Reply::Forgotten).ok_or(Refusal::NoSuchJob(*id)),
            Request::Publish(id, _) => self.status(*id).map(Reply::Status),
            Request::Fetch(id) => self.best(cx, *id).map(Reply::Best),
            Request::Usage => Ok(Reply::Usage(self.usage(cx))),
            Request::Jobs => Ok(Reply::Jobs(self.statuses())),
            Request::Users | Request::SetUsers(_) => Ok(Reply::Users(self.users.clone())),
            Request::Recovery => {
                Ok(Reply::Recovery(Recovery { jobs: self.statuses(), users_version: self.users.version }))
            }
            _ => Err(Refusal::Invalid("any node answers that by itself".into())),
        }
    }

    /// The jobs that are [publishing](crate::ledger::Ledger::is_publishing), oldest first.
    pub fn unpublished(&self) -> Vec<JobStatus> {
        let publishing = self.jobs.iter().filter(|(_, job)| job.committed.is_publishing());
        let mut jobs: Vec<JobStatus> = publishing.filter_map(|(&id, _)| self.status(id).ok()).collect();
        jobs.sort_by_key(|status| status.submitted);
        jobs
    }

    fn best(&mut self, cx: &Context, id: JobId) -> Result<Best, Refusal> {
        let status = self.status(id)?;
        let ledger = &self.jobs[&id].committed;
        let round = ledger.best_at(status.saved_round).filter(|&round| round > 0).ok_or(Refusal::NothingSaved(id))?;
        let report = ledger.report_of_best(round).unwrap_or_default();
        let spec = ledger.header.as_ref().map(|header| header.submission.spec.clone()).unwrap_or_default();
        let output_bytes = ledger.header.as_ref().map_or(0, |header| header.plan.outline.needs.output_bytes);
        self.pin(cx, id, round);
        Ok(Best { round, report, spec, output_bytes, status })
    }
}
