//! Takes an output to its end, or gives its lease back.
//!
//! The log beside the output is all that one holder leaves to the next, which goes on with the pieces that are there.
//!
//! Anybody may install a commit, at any time. So once writing has begun, a job fails or is cancelled only when the log
//! has recorded that it never will commit. Until the storage allows that, or the install, the job is `publishing`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use seamline_job::{Destination, Standing};
use seamline_protocol::{JobId, JobState, JobStatus, Lease, LeaseReport, Publication, ReleaseCause};
use tokio::sync::{Semaphore, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};

use super::witness::Testimony;
use crate::api::{Error, destination};
use crate::quarantine::OutputChild;
use crate::service::Service;
use crate::storage::{Call, Fault, Note, Order, Reservation, Writing};
use crate::trust::Token;
use crate::unlogged::Predecessors;

/// Each report of progress is a commit. They are this far apart at least, and a smaller step than this waits its turn.
const REPORT_EVERY: Duration = Duration::from_secs(1);
const REPORT_PERCENT: u8 = 5;
const SMALL_STEPS_EVERY: Duration = Duration::from_secs(4);

/// An output that has got no further for this long says what has gone wrong, if anything has.
const STANDSTILL: Duration = Duration::from_secs(20);

/// A node writes so many outputs at once, not counting those that have [stalled](STALL), which must hold up no others.
const MOVING_MAX: usize = 4;
const STALL: Duration = Duration::from_secs(3);

/// With those, it has one process for so much of its memory.
const MEMORY_BYTES_PER_OUTPUT: u64 = 32 << 20;

/// An output is given up once it has failed on every node, and within these limits.
const FAILURES_MIN: usize = 3;
const FAILURES_MAX: usize = Lease::FAILURES_MAX;

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The same while no node sees the storage.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// By then a killed child's last requests have landed.
const SWEEP_AFTER: Duration = Duration::from_secs(2);

/// What all of a node's outputs share.
struct Publisher {
    service: Service,
    token: Token,
    moving: Semaphore,
    processes: Semaphore,
}

/// One lease, in the hands of this node.
struct Attempt<'a> {
    service: &'a Service,
    token: &'a Token,
    lease: &'a Lease,
    status: JobStatus,
    to: Destination,
    reservation: Reservation,
    child: OutputChild,
    progress: watch::Sender<Progress>,
}

#[derive(Clone, Default)]
struct Progress {
    percent: u8,
    moved_at: Option<Instant>,
    /// What has gone wrong since.
    complaint: Option<String>,
}

/// Keeps a task running for each lease that this node holds. To end one is to kill its child.
pub(crate) async fn hold_leases(service: Service, token: Token, memory_bytes: u64) {
    let mut leases = service.driver.leases();
    let processes = Semaphore::new(((memory_bytes / MEMORY_BYTES_PER_OUTPUT) as usize).clamp(MOVING_MAX, 64));
    let publisher = Arc::new(Publisher { service, token, moving: Semaphore::new(MOVING_MAX), processes });
    let (mut tasks, mut running) = (JoinSet::new(), BTreeMap::<(JobId, u32), AbortHandle>::new());
    loop {
        let held = leases.borrow_and_update().clone();
        let is_over = |&(job, attempt): &(JobId, u32)| held.get(&job).is_none_or(|lease| lease.attempt != attempt);
        running.extract_if(.., |key, _| is_over(key)).for_each(|(_, task)| task.abort());
        for (job, lease) in held {
            running.entry((job, lease.attempt)).or_insert_with(|| tasks.spawn(publisher.clone().hold(job, lease)));
        }
        while tasks.try_join_next().is_some() {}
        if leases.changed().await.is_err() {
            return;
        }
    }
}

/// Logs when this node begins and stops to work on a job's output, however it comes to stop.
struct Logged(JobId);

impl Logged {
    fn begin(job: JobId) -> Logged {
        tracing::info!(%job, "this node is publishing");
        Logged(job)
    }
}

impl Drop for Logged {
    fn drop(&mut self) {
        tracing::info!(job = %self.0, "this node has stopped publishing");
    }
}

/// A child that is killed for the loss of its lease cannot remove the parts that it has just sent to a store.
struct SweepIfInterrupted(Option<Call>);

impl Drop for SweepIfInterrupted {
    fn drop(&mut self) {
        if let (Some(sweep), Ok(runtime)) = (self.0.take(), tokio::runtime::Handle::try_current()) {
            runtime.spawn(async {
                sleep(SWEEP_AFTER).await;
                // What is left costs only room, until the next commit.
                let _ = OutputChild::default().call::<()>(sweep).await;
            });
        }
    }
}

impl Publisher {
    /// It goes on until it is ended, since the leader may have missed its last word.
    async fn hold(self: Arc<Self>, job: JobId, lease: Lease) {
        let _logged = Logged::begin(job);
        let (mut published, mut was_silent) = (None, false);
        loop {
            if let Err(error) = self.attempt(job, &lease, (&mut published, &mut was_silent)).await {
                tracing::info!(%job, %error, "publishing is put off");
            }
            sleep(RETRY_AFTER).await;
        }
    }

    /// It fails only if the cluster does not answer. Once it has `published` the files, it needs their storage no more.
    /// Nor does it try one again that `was_silent`, but only repeats that it gives the lease back.
    async fn attempt(
        &self,
        job: JobId,
        lease: &Lease,
        (published, was_silent): (&mut Option<Publication>, &mut bool),
    ) -> Result<(), Error> {
        let Publisher { service, token, .. } = self;
        if let Some(published) = published {
            return service.record(job, published.clone()).await.map(drop);
        }
        let status = service.status_as_saved(job).await?;
        let (Some(to), Some((_, publication)), true) = (destination(&status), status.output.clone(), status.confirmed)
        else {
            return Err(service.unconfirmed().await);
        };
        let (reservation, child) = (
            Reservation::of(&status),
            OutputChild::after_silences(lease.silences, Arc::new(self.service.driver.clone())),
        );
        let attempt = Attempt { service, token, lease, status, to, reservation, child, progress: Default::default() };
        let outcome = tokio::select! {
            outcome = self.in_turn(&attempt, &publication), if !*was_silent => outcome,
            () = async {}, if *was_silent => Err(Fault::Silent),
            never = attempt.keep_reporting() => never,
        };
        *published = outcome.as_ref().ok().filter(|it| matches!(it, Publication::Published(_))).cloned();
        *was_silent = matches!(outcome, Err(Fault::Silent));
        attempt.conclude(outcome, &publication).await.inspect(|()| *was_silent = false)
    }

    async fn in_turn(&self, attempt: &Attempt<'_>, publication: &Publication) -> Result<Publication, Fault> {
        attempt.complain(Some("the outputs of other jobs come first".into()));
        let (_process, moving) = (self.processes.acquire().await, self.moving.acquire().await);
        attempt.complain(None);
        let make_way_once_stalled = async {
            let mut progress = attempt.progress.subscribe();
            while tokio::time::timeout(STALL, progress.changed()).await.is_ok() {}
            drop(moving);
            std::future::pending().await
        };
        tokio::select! {
            outcome = attempt.advance(publication) => outcome,
            never = make_way_once_stalled => never,
        }
    }
}

impl Attempt<'_> {
    /// Does what a publication is waiting for, and gives where it stands then.
    async fn advance(&self, publication: &Publication) -> Result<Publication, Fault> {
        let (files, reservation) = match publication {
            Publication::Pending(_) => match self.publish().await? {
                Some(published) => published,
                None => return Ok(publication.clone()),
            },
            Publication::Abandoning(why) => match self.withdraw().await? {
                Some(files) => (files, self.reservation.clone()),
                None => return Ok(Publication::Abandoned(why.clone())),
            },
            ended => return Ok(ended.clone()),
        };
        self.await_witness(&reservation).await?;
        tracing::info!(job = %self.status.job, files, "published");
        Ok(Publication::Published(files))
    }

    /// Gives the names of the files, and the reservation that they were committed under, unless it is no longer wanted.
    async fn publish(&self) -> Result<Option<(String, Reservation)>, Fault> {
        let Attempt { service, status, to, .. } = self;
        let best = service.best(status.job).await.map_err(|error| match error {
            Error::NothingSaved(why) | Error::Unreadable(why) => Fault::Final(why),
            error => Fault::Failed(error),
        })?;
        let report = best.status.done.filter(|ending| ending["event"] == "done");
        let report = report.ok_or_else(|| Fault::Final("the job has failed".into()))?;
        to.check_ending(&report).map_err(Fault::Final)?;
        self.check_first_in_line().await?;
        let mut applicant = service.applicant(&status.claim.user, Some(status.job.to_string())).await?;
        applicant.is_operator = self.reservation.is_of_operator.unwrap_or(applicant.is_operator);
        if !applicant.is_operator && (to.confidence.is_some() || to.trust_map.is_some()) {
            service.check_owner_may_open_model(status).await.map_err(|error| match error {
                Error::Forbidden(why) => Fault::Final(format!("{why}, so only its result can be fetched")),
                error => Fault::Failed(error),
            })?;
        }
        let order = Order { to: to.clone(), applicant, task: best.task, model: best.model };
        let reservation = self.reservation_in_force(&order).await?;
        if !matches!(service.record(status.job, Publication::Pending(1)).await?, Some(Publication::Pending(_))) {
            return Ok(None);
        }

        let members = service.driver.membership().await.members;
        let writing = Writing {
            order,
            claims: reservation.claims.clone().expect("a reservation that is in force has claims"),
            job: status.job,
            spec: String::from_utf8_lossy(&service.best_as_saved(status.job).await?.spec).into(),
            report,
            nodes: members.iter().filter(|it| it.up).map(|it| format!("https://{}", it.profile.address)).collect(),
            token: self.token.reveal(),
        };
        let progress = self.progress.clone();
        let take_note = move |note| {
            progress.send_modify(|progress| match note {
                Note::Written(percent) => {
                    let percent = percent.max(progress.percent);
                    *progress = Progress { percent, moved_at: Some(Instant::now()), complaint: None }
                }
                Note::Waits(why) => progress.complaint = Some(why),
            })
        };
        let mut sweep = SweepIfInterrupted(Some(Call::Sweep(to.clone(), writing.claims.clone())));
        let files = self.child.call_with_notes(Call::Write(writing.into()), take_note).await;
        sweep.0.take();
        Ok(Some((files?, reservation)))
    }

    /// That of the submission, if this node sees its claims. If no machine does, the folder has been emptied or replaced,
    /// or the job is of an earlier release. It then gets new claims, unless the storage is missing here.
    async fn reservation_in_force(&self, order: &Order) -> Result<Reservation, Fault> {
        let Attempt { service, to, reservation, child, .. } = self;
        if let Some(claims) = &reservation.claims {
            if child.call::<Standing>(Call::Standing(to.clone(), claims.clone())).await? != Standing::Unseen {
                return Ok(reservation.clone());
            }
            if self.node_that_sees_the_claims().await?.is_some() {
                return Err(Fault::Unseen);
            }
        }
        let is_shared = service.check_shared(child, to).await?;
        if reservation.claims.is_none() {
            child
                .call::<()>(Call::TakeOverOldJob(order.clone().into(), self.status.job, Predecessors::of(&self.status)))
                .await?;
        }
        let mount_points = reservation.mount_points.clone();
        child.call(Call::ClaimAgain { order: order.clone().into(), is_shared, mount_points }).await
    }

    async fn node_that_sees_the_claims(&self) -> Result<Option<seamline_protocol::Address>, Fault> {
        let Some(claims) = &self.reservation.claims else { return Ok(None) };
        Ok(match self.service.testimony_on(&self.to, claims, |standing| *standing != Standing::Unseen).await? {
            Testimony::Confirmed(node) => Some(node),
            _ => None,
        })
    }

    /// A name that is free goes to the job that has asked for it first, and not to the quicker job of another user.
    async fn check_first_in_line(&self) -> Result<(), Fault> {
        let Attempt { status, reservation: Reservation { new_names, .. }, .. } = self;
        if new_names.is_empty() {
            return Ok(());
        }
        let is_before = |other: &JobStatus| {
            other.submitted < status.submitted
                && other.claim.user != status.claim.user
                && matches!(other.output, Some((_, Publication::Pending(_))))
                && !matches!(other.state, JobState::Cancelled | JobState::Failed(_))
                && Reservation::of(other).real_names.iter().any(|name| new_names.contains(name))
        };
        let Some(first) = self.service.statuses().await?.into_iter().find(is_before) else { return Ok(()) };
        Err(Fault::Final(format!("its name is kept for an earlier job of {}; name another output", first.claim.user)))
    }

    /// Gives the names of the files, if they had been committed already.
    async fn withdraw(&self) -> Result<Option<String>, Fault> {
        if let Some(claims) = self.reservation.claims.clone() {
            match self.child.call(Call::Withdraw(self.to.clone(), claims)).await {
                Err(Fault::Unseen) if self.node_that_sees_the_claims().await?.is_none() => {}
                outcome => return outcome,
            }
        }
        self.child.call(Call::WithdrawRenewed(self.to.clone(), self.status.job)).await
    }

    /// Waits until another machine sees the commit. If none can read the log any longer, it has to do that one saw the
    /// folder when the claim was made there. All machines see the same object store, which needs no witness.
    async fn await_witness(&self, reservation: &Reservation) -> Result<(), Fault> {
        let is_in_a_store = self.to.paths().all(seamline_job::is_url);
        let Some(claims) = reservation.claims.as_ref().filter(|_| !is_in_a_store) else { return Ok(()) };
        loop {
            let testimony = self.service.testimony_on(&self.to, claims, |standing| *standing == Standing::Published);
            let Testimony::Unconfirmed(answers) = testimony.await? else { return Ok(()) };
            if reservation.is_shared && answers.iter().all(|standing| *standing == Standing::Unseen) {
                return Ok(());
            }
            self.complain(Some("no other machine sees its commit".into()));
            sleep(RETRY_AFTER).await;
        }
    }

    /// Records where the publication has got to, or leaves it to another node.
    async fn conclude(&self, outcome: Result<Publication, Fault>, before: &Publication) -> Result<(), Error> {
        let job = self.status.job;
        let (cause, why) = match outcome {
            Ok(next) => return self.service.record(job, next).await.map(drop),
            Err(Fault::Final(why)) => return self.give_up(why).await,
            Err(Fault::Failed(Error::Unavailable(why))) if self.service.other_machines().await.is_err() => {
                return Err(Error::Unavailable(why));
            }
            Err(Fault::Failed(Error::Unavailable(why))) => (ReleaseCause::Unseen, why),
            Err(fault @ Fault::Failed(_)) => (ReleaseCause::Failure, fault.to_string()),
            Err(fault @ Fault::Silent) => (ReleaseCause::Silence, fault.to_string()),
            Err(fault @ Fault::Unseen) => (ReleaseCause::Unseen, fault.to_string()),
        };
        let mut successor = None;
        if cause == ReleaseCause::Failure {
            let nodes = self.service.driver.membership().await.members.iter().filter(|member| member.up).count();
            let is_last = self.lease.failures as usize + 1 >= nodes.clamp(FAILURES_MIN, FAILURES_MAX);
            if is_last && self.report_wait(Some(&why)).await? {
                if self.may_give_up(before).await {
                    return self.give_up(why).await;
                }
                sleep(LOOK_AGAIN_AFTER).await;
            }
            sleep(RETRY_AFTER).await;
        } else {
            if cause == ReleaseCause::Silence {
                self.report_wait(Some(&why)).await?;
            }
            // If all the others' storage hangs too, any of them will do.
            let search = tokio::time::timeout(LOOK_AGAIN_AFTER, self.node_that_sees_the_claims()).await;
            successor = search.ok().and_then(Result::ok).flatten();
            if successor.is_none() && cause == ReleaseCause::Unseen {
                self.report_wait(Some(&why)).await?;
                sleep(LOOK_AGAIN_AFTER).await;
            }
        }
        tracing::info!(%job, why, "this node gives its lease back");
        self.report(LeaseReport::Release { cause, successor }).await.map(drop)
    }

    /// A commit cannot be taken back, so if there is one for any of its files, or may be, the rest must follow.
    async fn may_give_up(&self, publication: &Publication) -> bool {
        match (publication, self.reservation.claims.clone()) {
            (Publication::Pending(0), _) | (Publication::Pending(_), None) => true,
            (Publication::Pending(_), Some(claims)) => {
                matches!(self.child.call(Call::AwaitsInstall(self.to.clone(), claims)).await, Ok(false))
            }
            _ => false,
        }
    }

    async fn give_up(&self, why: String) -> Result<(), Error> {
        tracing::info!(job = %self.status.job, why, "publishing has failed");
        self.service.record(self.status.job, Publication::Abandoning(Some(why))).await.map(drop)
    }

    async fn keep_reporting(&self) -> ! {
        let (began, mut shown_percent, mut shown_at) = (Instant::now(), 1, Instant::now());
        loop {
            sleep(REPORT_EVERY).await;
            let Progress { percent, moved_at, complaint } = self.progress.borrow().clone();
            let is_still = moved_at.unwrap_or(began).elapsed() > STANDSTILL;
            let why = complaint.filter(|_| is_still);
            let shown = self.service.driver.leases().borrow().get(&self.status.job).and_then(|it| it.waits_for.clone());
            // An earlier holder's reason stands until the output moves.
            if (is_still || moved_at.is_some()) && why.as_deref().map(seamline_protocol::shortened) != shown {
                let _ = self.report_wait(why.as_deref()).await;
            }
            let step = if shown_at.elapsed() < SMALL_STEPS_EVERY { REPORT_PERCENT } else { 1 };
            if percent >= shown_percent + step
                && self.service.record(self.status.job, Publication::Pending(percent)).await.is_ok()
            {
                (shown_percent, shown_at) = (percent, Instant::now());
            }
        }
    }

    fn complain(&self, complaint: Option<String>) {
        self.progress.send_modify(|progress| progress.complaint = complaint);
    }

    async fn report_wait(&self, why: Option<&str>) -> Result<bool, Error> {
        self.report(LeaseReport::Waits(why.map(seamline_protocol::shortened))).await
    }

    /// Says whether this node still held the lease.
    async fn report(&self, report: LeaseReport) -> Result<bool, Error> {
        self.service.report_on_lease(self.status.job, self.lease.attempt, report).await
    }
}
