//! What the leader makes of a job that an importer offers from before a recovery.
//!
//! | The cluster's job with that id | What happens |
//! |---|---|
//! | There is none | It is copied, with all its rounds |
//! | The store has given all that was confirmed, and the offer is from a log of etcd's | Nothing |
//! | It has not ended, and is no further than the offer | It takes the further rounds, and the end |
//! | An upgrade has stranded it, and the offer has its true end | The same |
//! | An upgrade has stranded it, and the offer has further rounds | It takes those, and stays stranded |
//! | It has the same end, or is forgotten | Nothing |
//! | Any other | A cancel or a forgetting is repeated. Its rounds and its end stay as they are |
//!
//! In the last case the offer may have a result that the cluster would never have: it has ended otherwise, or it is
//! further than a job that was stopped here. That is copied too, as a separate job, its *twin*. The end of a job's
//! publication is part of its end. A twin has no output, and so shows that end as its own outcome.

use std::sync::Arc;
use std::time::Duration;

use seamline_model::{InputError, Round};
use serde::{Deserialize, Serialize};

use super::jobs::{Job, Jobs};
use crate::api::{
    ImportReply, ImportRequest, JobId, Publication, Receipt, Refusal, Sharing, SharingChange, Source, Submission,
    Version,
};
use crate::codec::tagged::decode;
use crate::job::ledger::{Delta, Header, Ledger, Origin, Part};
use crate::job::state::{Outcome, Recovered, State};
use crate::runtime::context::Context;

/// What is in an [`Offer`](crate::Offer).
#[derive(Serialize, Deserialize)]
pub struct JobOffer {
    /// The length of the ledger, and the digest of its last round.
    pub rounds: Round,
    pub digest: Option<u64>,
    pub state: State,
    /// Its header and its rounds, as far as they were asked for.
    pub delta: Delta,
}

impl JobOffer {
    /// That of a ledger, with the header and the rounds that one of some version lacks, if any are asked for.
    pub fn of(ledger: &Ledger, known: Option<Version>) -> JobOffer {
        let lacking = |known: Version| ledger.since(&Version { revision: u32::MAX, ..known });
        let delta = known.map_or(Delta { job: ledger.job, parts: Vec::new() }, lacking);
        let digest = ledger.last_round().map(|last| last.digest);
        JobOffer { rounds: ledger.len(), digest, state: ledger.state().clone(), delta }
    }
}

/// Drafts a whole ledger that a recovery has read by itself.
pub fn take_whole(cx: &mut Context, jobs: &mut Jobs, source: Source, ledger: &Ledger) {
    Import { source, offer: JobOffer::of(ledger, Some(Version::default())), is_recovering: true }.take(cx, jobs);
}

/// Drafts what an importer asks for.
pub fn serve(
    cx: &mut Context,
    jobs: &mut Jobs,
    request: &ImportRequest,
    is_recovering: bool,
) -> Result<ImportReply, Refusal> {
    let invalid = || Refusal::Invalid("the leader imports only jobs and users".into());
    match request {
        ImportRequest::Users(users) => {
            jobs.drafted_users.merge(users);
            Ok(ImportReply::Users(jobs.drafted_users.version()))
        }
        &ImportRequest::Jobs(source, ref offers) => {
            let mut receipts = Vec::new();
            for offer in offers {
                let offer = decode(&offer.0).ok_or_else(invalid)?;
                receipts.push(Import { source, offer, is_recovering }.take(cx, jobs));
            }
            // Other nodes may have brought these, and this one may have copies for them.
            let twins = jobs.ids(|job| job.draft.twin_of().is_some()).into_iter();
            receipts.extend(twins.map(|twin| final_receipt(jobs, twin)));
            Ok(ImportReply::Receipts(receipts))
        }
        ImportRequest::Cancels(ids) => {
            let cancel = |&id: &JobId| {
                jobs.edit(id).into_iter().for_each(|job| job.draft.cancel());
                final_receipt(jobs, id)
            };
            Ok(ImportReply::Receipts(ids.iter().map(cancel).collect()))
        }
        _ => Err(invalid()),
    }
}

/// Lets those jobs go on from the rounds that they have, which are being copied and pass a test.
pub fn resume(cx: &Context, jobs: &mut Jobs, test: impl Fn(&Job) -> bool) {
    for id in jobs.ids(|job| job.draft.is_importing() && test(job)) {
        let draft = &mut jobs.edit(id).expect("it was there just now").draft;
        let recovered = Some(recovered_with(cx, draft.len()));
        draft.update(|state| (state.outcome, state.recovered) = (Outcome::Running, recovered));
    }
}

/// Refuses to speak of a job that is being copied.
pub fn check_not_importing(ledger: &Ledger) -> Result<(), Refusal> {
    if ledger.is_importing() {
        return Err(Refusal::Unavailable(format!("job {} is being imported from before a recovery", ledger.job)));
    }
    Ok(())
}

fn final_receipt(jobs: &Jobs, job: JobId) -> Receipt {
    Receipt { job, version: jobs.version(job), wants_more: false }
}

fn recovered_with(cx: &Context, rounds: Round) -> Recovered {
    Recovered { recoveries: cx.recoveries(), round: rounds.saturating_sub(1) }
}

struct Import {
    source: Source,
    offer: JobOffer,
    /// Other survivors may yet have more of the job, so one that is unfinished is not resumed.
    is_recovering: bool,
}

impl Import {
    fn take(&self, cx: &mut Context, jobs: &mut Jobs) -> Receipt {
        let mut id = self.offer.delta.job;
        if self.is_superseded(cx)
            && jobs.get(id).is_some_and(|job| job.draft.state().outcome != Outcome::Importing(None))
        {
            return final_receipt(jobs, id);
        }
        let sharing = |jobs: &Jobs| jobs.get(self.offer.delta.job).map(|job| job.draft.state().sharing.clone());
        let shared_before = sharing(jobs);
        let wants_more = if self.offer.state.revision == Version::FORGOTTEN {
            self.forget(cx, jobs);
            false
        } else {
            if jobs.get(id).is_some_and(|job| !self.continues(&job.draft)) {
                self.repeat_requests(cx, jobs);
            }
            while jobs.get(id).is_some_and(|job| self.needs_twin_of(jobs, &job.draft)) {
                id = id.twin(self.offer.rounds);
            }
            self.copy(cx, jobs, id)
        };
        if shared_before.is_some() && shared_before != sharing(jobs) {
            self.withdraw_from_twins(cx, jobs);
        }
        Receipt { wants_more, ..final_receipt(jobs, id) }
    }

    /// A twin may have come from a disk that had missed a withdrawal, or that the job was forgotten.
    fn withdraw_from_twins(&self, cx: &Context, jobs: &mut Jobs) {
        let is_forgotten = self.offer.state.revision == Version::FORGOTTEN;
        for twin in jobs.ids(|job| job.draft.twin_of() == Some(self.offer.delta.job)) {
            jobs.edit(twin).expect("it was there just now").draft.update(|state| {
                let allowed = self.sharing_beside(cx, &state.sharing).users;
                let users = state.sharing.users.intersection(&allowed).filter(|_| !is_forgotten).cloned().collect();
                if users != state.sharing.users {
                    let revision = state.sharing.revision + 1;
                    state.sharing.change(cx.epoch(), &SharingChange { revision, users, ..SharingChange::default() });
                }
            });
        }
    }

    /// Whether the source is a log of etcd's whose epoch a backup has restored. What it has beyond that was never confirmed.
    fn is_superseded(&self, cx: &Context) -> bool {
        !self.source.is_mirror && cx.identity.as_ref().is_some_and(|it| it.restored_epochs.contains(&self.source.epoch))
    }

    fn forget(&self, cx: &Context, jobs: &mut Jobs) {
        let job = self.offer.delta.job;
        if jobs.get(job).is_none() {
            jobs.add(cx, job);
        }
        if let Some(known) = jobs.edit(job) {
            known.draft.apply(&Delta { job, parts: vec![Part::State(0, self.offer.state.clone())] });
        }
    }

    /// Does to the cluster's job what its owner and its publisher have done on the other side.
    fn repeat_requests(&self, cx: &Context, jobs: &mut Jobs) {
        let Some(job) = jobs.edit(self.offer.delta.job) else { return };
        job.draft.update(|state| {
            // Its end is the job's end.
            if !state.publication.has_ended() {
                state.merge_publication(&self.offer.state);
            }
            state.sharing = self.sharing_beside(cx, &state.sharing);
        });
        // The disks have dropped the results that the other side has moved.
        let end = (job.draft.len(), job.draft.last_round().map(|last| last.digest));
        let has_same_end = job.draft.has_ended() && end == (self.offer.rounds, self.offer.digest);
        if has_same_end && self.offer.state.moved_to.is_some_and(|store| Some(store) == cx.store.id) {
            job.draft.update(|state| {
                state.summary = state.summary.take().or_else(|| self.offer.state.summary.clone());
                state.moved_to = self.offer.state.moved_to;
            });
        }
        if self.offer.state.outcome == Outcome::Cancelled {
            job.draft.cancel();
        }
    }

    /// Who may see the job, after all that both sides have shared and withdrawn.
    fn sharing_beside(&self, cx: &Context, ours: &Sharing) -> Sharing {
        let mut sharing = ours.as_of(cx.epoch());
        sharing.merge(&self.offer.state.sharing.as_of(self.source.epoch));
        sharing
    }

    fn is_from_the_last_epoch(&self, cx: &Context) -> bool {
        self.source.epoch.recoveries + 1 == cx.recoveries()
    }

    /// Whether a ledger is to take the rest of the offer.
    fn continues(&self, ledger: &Ledger) -> bool {
        let giver = match (&ledger.state().outcome, self.offer.state.outcome.has_ended()) {
            (Outcome::Running, true) | (Outcome::Importing(_), true) | (Outcome::Importing(None), false) => {
                return self.offer.rounds >= ledger.len();
            }
            (Outcome::Running, false) => return self.source.is_mirror && self.offer.rounds > ledger.len(),
            (&Outcome::Importing(Some(giver)), false) => giver,
            (Outcome::Failed(_), has_ended) if ledger.takes_rounds() => {
                let has_true_end = has_ended && !self.offer.state.is_stranded;
                return self.offer.rounds > ledger.len() || (has_true_end && self.offer.rounds == ledger.len());
            }
            _ => return false,
        };
        if self.source.is_mirror || self.source.epoch != giver.epoch {
            return self.offer.rounds > ledger.len();
        }
        // What a log has beyond a newer log of the same etcd was never committed.
        self.offer.rounds >= ledger.len() && (giver.is_mirror || giver.serial <= self.source.serial)
    }

    /// Whether the offer has a result that a job with this ledger does not give.
    fn needs_twin_of(&self, jobs: &Jobs, ledger: &Ledger) -> bool {
        let JobOffer { rounds, digest, ref state, .. } = self.offer;
        // Round 0 has no answer.
        if rounds < 2 || ledger.is_forgotten() || self.continues(ledger) {
            return false;
        }
        if state.is_stranded && rounds <= ledger.len() {
            return false;
        }
        if state.outcome.has_ended() {
            let has_same_rounds = (ledger.len(), ledger.last_round().map(|it| it.digest)) == (rounds, digest);
            let is_published_otherwise = state.outcome == Outcome::Done
                && state.publication.has_ended()
                && !state.publication.ends_like(&ledger.state().publication);
            return !ledger.has_ended() || !has_same_rounds || is_published_otherwise;
        }
        let has_as_many = |(_, job): (JobId, &Job)| {
            job.draft.twin_of() == Some(ledger.job) && job.draft.has_ended() && job.draft.len() >= rounds
        };
        ledger.has_ended() && rounds > ledger.len() && self.source.is_mirror && !jobs.iter().any(has_as_many)
    }

    /// Copies what there is to copy into the job with this id. Says whether that takes further parts.
    fn copy(&self, cx: &mut Context, jobs: &mut Jobs, id: JobId) -> bool {
        let JobOffer { rounds, state, delta, .. } = &self.offer;
        if jobs.get(id).is_none() {
            let Some(Part::Header(header)) = delta.parts.first() else { return true };
            // This submission may never have been committed, and then its client has repeated it.
            if !self.source.is_mirror && *rounds == 0 && jobs.owner_of(&header.submission.key).is_some() {
                return false;
            }
            cx.log(format!("job {id}: restoring it from a survivor"));
            let header = Part::Header(Arc::new(self.header_for(id, header)));
            jobs.add(cx, id).draft.apply(&Delta { job: id, parts: vec![header] });
        }
        // Whoever may no longer see a job may not see its twin either.
        let sharing = self.sharing_beside(cx, &jobs[delta.job].draft.state().sharing);
        let Some(job) = jobs.edit(id).filter(|job| self.continues(&job.draft)) else { return false };
        if !job.draft.is_importing() {
            let stranded_by = job.draft.failure().cloned();
            job.begin_import();
            job.draft.update(|state| state.unrepeatable = stranded_by);
        }
        job.last_active = cx.now;
        job.draft.apply(delta);
        if state.summary.is_none() && job.draft.len() < *rounds {
            return true;
        }
        let last = self.state_for(cx, id);
        job.draft.update(|state| {
            let known = std::mem::replace(state, last);
            state.merge_publication(&known);
            state.moved_to = state.moved_to.or(known.moved_to);
            state.sharing = sharing;
            if let Some(error) = known.unrepeatable.filter(|_| known.is_stranded && !state.outcome.has_ended()) {
                (state.outcome, state.is_stranded) = (Outcome::Failed(error), true);
            }
            // Nodes drop a run that has been replaced, so no number of a run may go back.
            state.rewinds = state.rewinds.max(known.rewinds);
            state.caught_up = state.caught_up.max(known.caught_up);
            state.given_up = state.rewinds;
        });
        false
    }

    fn header_for(&self, id: JobId, header: &Header) -> Header {
        let (original, submission) = (self.offer.delta.job, header.submission.clone());
        if id == original {
            let origin = if header.origin == Origin::Submitted { Origin::Imported } else { header.origin };
            return Header { submission, origin, ..*header };
        }
        let title = format!("{} (job {original} as the other side of a recovery left it)", submission.title);
        let submission = Submission { key: format!("twin {id}"), title, output: None, ..submission };
        // A name stands for the latest job that has it, and must go on meaning the original.
        let submitted = header.submitted.saturating_sub(Duration::from_millis(1));
        Header { submission, submitted, origin: Origin::TwinOf(original), ..*header }
    }

    fn state_for(&self, cx: &Context, id: JobId) -> State {
        let JobOffer { rounds, state, .. } = &self.offer;
        let is_twin = id != self.offer.delta.job;
        let outcome = match &state.outcome {
            Outcome::Done if is_twin => match state.publication.clone() {
                Publication::Abandoned(None) => Outcome::Cancelled,
                Publication::Abandoned(Some(why)) => Outcome::Failed(InputError::Invalid(why)),
                _ => Outcome::Done,
            },
            ended if ended.has_ended() => ended.clone(),
            _ if is_twin => Outcome::Cancelled,
            _ if self.is_recovering => Outcome::Importing(Some(self.source)),
            _ => Outcome::Running,
        };
        // A stop at the end of a log may never have been committed, and a recovery in between may have lost any stop.
        let is_stop_in_doubt = (!self.source.is_mirror && state.summary.is_none()) || !self.is_from_the_last_epoch(cx);
        let may_have_gone_further = !state.outcome.has_ended() || (state.outcome.is_stopped() && is_stop_in_doubt);
        let recovered = may_have_gone_further.then(|| recovered_with(cx, *rounds)).or(state.recovered);
        // Each history has a clock of its own, so the job's lifetime starts again.
        State { outcome, recovered, ended_at: None, ..state.clone() }
    }
}

#[cfg(test)]
mod tests {
    use seamline_model::Decision;

    use super::*;
    use crate::api::{Config, Mode, Outline, Profile};
    use crate::job::ledger::SavedRound;
    use crate::job::plan::Plan;

    const JOB: JobId = JobId(7);

    fn ledger(cx: &Context, rounds: Round, is_done: bool) -> Ledger {
        let (key, claim, title, description, spec, blobs) = Default::default();
        let outline = Outline { tiles: 1, lag: 1, needs: Default::default(), sample: None };
        let (shards, window, output, voids, readers, cores_max) = Default::default();
        let submission = Submission {
            key,
            claim,
            title,
            description,
            spec,
            outline,
            blobs,
            shards,
            window,
            output,
            voids,
            readers,
            cores_max,
        };
        let plan = Plan::new(&submission, &cx.config, None, &[&cx.config.profile]);
        let mut ledger = Ledger::new(JOB);
        ledger.apply(&Delta { job: JOB, parts: vec![Part::Header(Header::new(submission, plan, cx.now).into())] });
        for round in 0..rounds {
            let ending = (is_done && round + 1 == rounds).then(String::new);
            let decision = Decision { ending, ..Decision::default() };
            ledger.push(Arc::new(SavedRound {
                decision,
                digest: round.into(),
                elapsed: cx.now,
                wire_bytes: 0,
                core_time: cx.now,
                requests: Default::default(),
            }));
        }
        if !is_done {
            let failed = Outcome::Failed(InputError::Invalid("its engine is gone".into()));
            ledger.update(|state| (state.outcome, state.is_stranded) = (failed, true));
        }
        ledger
    }

    #[test]
    fn a_stranded_job_takes_the_further_rounds_of_a_mirror_and_stays_failed() {
        let mut cx = context();
        let (stale, mut further) = (ledger(&cx, 3, false), ledger(&cx, 6, false));
        further.update(|state| (state.outcome, state.is_stranded) = (Outcome::Running, false));
        let mut jobs = Jobs::default();
        take_whole(&mut cx, &mut jobs, Source::default(), &stale);
        take_whole(&mut cx, &mut jobs, Source { is_mirror: true, ..Source::default() }, &further);
        assert_eq!(jobs.ids(|_| true), [JOB]);
        assert_eq!((jobs[JOB].draft.len(), &jobs[JOB].draft.state().outcome), (6, &stale.state().outcome));
    }

    /// The publication of the job and the outcomes of its twins, once two sides that have solved it have met.
    fn meet(ours: &[Publication], theirs: &[Publication]) -> (Publication, Vec<Outcome>) {
        let (mut cx, mut jobs) = (context(), Jobs::default());
        for steps in [ours, theirs, theirs] {
            let mut side = ledger(&cx, 3, true);
            steps.iter().for_each(|step| side.update(|state| state.record_publication(step)));
            take_whole(&mut cx, &mut jobs, Source::default(), &side);
        }
        let twins = jobs.iter().filter(|(id, _)| *id != JOB).map(|(_, twin)| twin.draft.state().outcome.clone());
        (jobs[JOB].draft.state().publication.clone(), twins.collect())
    }

    #[test]
    fn only_the_log_ends_a_publication_that_has_begun_and_another_end_gets_a_twin() {
        use Publication::*;
        let (why, files) = (|| Some("why".to_owned()), || Published("map.tif".into()));
        let (begun, published) = ([Pending(1)], [Pending(1), files()]);
        let (cancelled, failed) = ([Abandoning(None)], [Abandoning(why())]);
        let withdrawn = [Pending(1), Abandoning(None), Abandoned(None)];
        let failure = || Outcome::Failed(InputError::Invalid("why".into()));

        assert_eq!(meet(&begun, &cancelled), (Abandoning(None), vec![Outcome::Cancelled]));
        assert_eq!(meet(&begun, &failed), (Abandoning(why()), vec![failure()]));
        assert_eq!(meet(&begun, &withdrawn), (Abandoned(None), vec![]));
        assert_eq!(meet(&[], &cancelled), (Abandoned(None), vec![]));
        assert_eq!(meet(&[], &withdrawn[..2]), (Abandoning(None), vec![]));
        assert_eq!(meet(&begun, &published), (files(), vec![]));
        assert_eq!(meet(&published, &begun), (files(), vec![]));
        assert_eq!(meet(&published, &cancelled), (files(), vec![Outcome::Cancelled]));
        assert_eq!(meet(&cancelled, &published), (Abandoned(None), vec![Outcome::Done]));
        assert_eq!(meet(&failed, &cancelled), (Abandoned(why()), vec![Outcome::Cancelled]));
    }

    fn context() -> Context {
        let profile = Profile { threads: 1, memory: 1 << 30, disk: 1 << 30, ..Profile::default() };
        Context::new(Config::new(profile, Mode::Cluster { replicas: 3 }, 1))
    }

    #[test]
    fn a_job_that_was_done_before_an_upgrade_is_done_and_has_no_twin_whichever_records_come_first() {
        let mut cx = context();
        let (stale, done) = (ledger(&cx, 3, false), ledger(&cx, 6, true));
        for (order, is_recovering) in
            [[&stale, &done], [&done, &stale]].into_iter().flat_map(|it| [(it, true), (it, false)])
        {
            let (mut jobs, mut mirror) = (Jobs::default(), Ledger::new(JOB));
            for ledger in order {
                let (rounds, digest) = (ledger.len(), ledger.last_round().map(|last| last.digest));
                let (state, delta) = (ledger.state().clone(), ledger.since(&Version::default()));
                let offer = JobOffer { rounds, digest, state, delta };
                Import { source: Source::default(), offer, is_recovering }.take(&mut cx, &mut jobs);
                mirror.apply(&jobs[JOB].draft.since(&mirror.version()));
            }
            assert_eq!(jobs.ids(|_| true), [JOB]);
            for copy in [&jobs[JOB].draft, &mirror] {
                assert_eq!((copy.len(), &copy.state().outcome), (6, &Outcome::Done));
            }
        }
    }
}
