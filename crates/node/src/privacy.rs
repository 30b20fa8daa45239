//! Who sees a job: its owner, the users whom it is shared with, operators and viewers.
//!
//! Whatever the service tells of a job begins with that job's status, or with [`Service::check_visible`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use seamline_io::PerProcess;
use seamline_job::{Author, Authors};
use seamline_protocol::{JobId, JobStatus, Node, Sharing, SharingChange};
use tokio::sync::OnceCell;

use crate::api::{EVERYBODY, Error, JobView, ShareRequest};
use crate::quarantine::Subject;
use crate::service::Service;
use crate::storage::Reservation;
use crate::submission::Reader;
use crate::trust::{User, check_user_name};

/// Every list of jobs carries the names.
const SHARED_WITH_MAX: usize = 64;

/// For so long after its last use a node remembers whose results a job's files are.
const SURVEY_KEPT: Duration = Duration::from_secs(30);

fn not_shared(output: &str, author: &Author) -> String {
    let owner = author.user.as_deref().unwrap_or_default();
    format!("{output} is the result of a job of {owner}'s that is not shared with you")
}

impl Service {
    /// A share counts only if the leader has confirmed it, since a node may have missed its withdrawal.
    pub fn sees(&self, job: &JobStatus) -> bool {
        let (name, shared_with) = (&self.user.name, &job.sharing.users);
        let is_shared = job.confirmed && (shared_with.contains(name) || shared_with.contains(EVERYBODY));
        self.sees_all_jobs || job.claim.user == *name || is_shared
    }

    pub async fn check_sees(&self, status: &JobStatus) -> Result<(), Error> {
        if self.sees(status) {
            return Ok(());
        }
        if !status.confirmed {
            return Err(self.unconfirmed().await);
        }
        let (job, owner, name) = (status.job, &status.claim.user, &self.user.name);
        Err(Error::Forbidden(format!(
            "job {job} belongs to {owner}, who can show it with `seamline share {job} {name}`"
        )))
    }

    /// A job's owner never changes, so only others have to wait for the leader's word.
    pub async fn check_visible(&self, job: JobId) -> Result<(), Error> {
        let name = self.user.name.clone();
        if self.sees_all_jobs || self.driver.look(move |node| node.owner(job) == Some(&name)).await == Some(true) {
            return Ok(());
        }
        self.status_as_saved(job).await.map(drop)
    }

    /// The user, unless they may read every output.
    pub async fn reader(&self) -> Result<Option<Reader>, Error> {
        let Some(registry) = self.registry.as_ref().filter(|_| !self.sees_all_jobs) else { return Ok(None) };
        let jobs = self.driver.look(Node::published_jobs).await;
        let mut published = BTreeMap::new();
        for (job, user, description) in jobs.ok_or_else(|| Error::Unavailable("this node is stopping".into()))? {
            for name in Reservation::in_description(&description).real_names {
                published.insert(name, Author { user: Some(user.clone()), job: Some(job.to_string()) });
            }
        }
        published.retain(|_, author| author.user.as_ref() != Some(&self.user.name));
        Ok(Some(Reader { unlogged: registry.unlogged_outputs(&self.user.name), published }))
    }

    /// A map that the cluster has published for a user is as private as the job that made it.
    pub async fn check_sees_results(&self, results: &[(String, Author)]) -> Result<(), Error> {
        for (output, author) in results {
            if !self.sees_result(author).await? {
                return Err(Error::Unreadable(not_shared(output, author)));
            }
        }
        Ok(())
    }

    /// Refuses to have a job's model opened again, once one of its files is a result that neither the job's owner nor the
    /// user may see any longer. To share a job is to pass on what its owner may read.
    pub async fn check_may_open_model(&self, job: JobId) -> Result<(), Error> {
        let Some(registry) = self.registry.as_ref().filter(|_| !self.sees_all_jobs) else { return Ok(()) };
        self.check_visible(job).await?;
        let owner = self.driver.look(move |node| node.owner(job).cloned()).await.flatten();
        let owner = owner.ok_or_else(|| Error::Unavailable("this node has not heard of that job".into()))?;
        let as_owner = Service { user: User { name: owner.clone(), ..self.user.clone() }, ..self.clone() };
        for (output, author) in as_owner.results_read_by(job).await?.iter() {
            let is_unrestricted = |user: &User| user.name == owner && !user.revoked && user.role.sees_all_jobs();
            if !as_owner.sees_result(author).await?
                && !self.sees_result(author).await?
                && !registry.list().await?.iter().any(is_unrestricted)
            {
                return Err(Error::Forbidden(not_shared(output, author)));
            }
        }
        Ok(())
    }

    /// The same on behalf of a job's owner, for whom this node is about to open its model.
    pub async fn check_owner_may_open_model(&self, job: &JobStatus) -> Result<(), Error> {
        let user = User { name: job.claim.user.clone(), ..self.user.clone() };
        Service { user, sees_all_jobs: false, ..self.clone() }.check_may_open_model(job.job).await
    }

    /// The published outputs among a job's files. The job has pinned those, so the answer is kept while it is in use.
    async fn results_read_by(&self, job: JobId) -> Result<Authors, Error> {
        type Survey = Arc<OnceCell<Authors>>;
        static SURVEYS: PerProcess<BTreeMap<JobId, (Instant, Survey)>> = PerProcess::new(BTreeMap::new);
        let survey = {
            let mut surveys = SURVEYS.lock().unwrap();
            surveys.retain(|_, (used_at, _)| used_at.elapsed() < SURVEY_KEPT);
            let (used_at, survey) = surveys.entry(job).or_insert_with(|| (Instant::now(), Survey::default()));
            *used_at = Instant::now();
            survey.clone()
        };
        let look = async || {
            let (spec, reader) = (self.best_as_saved(job).await?.spec, self.reader().await?);
            let subject = Subject::new(spec, Arc::new(self.driver.clone()));
            subject.attend(move |subject| Ok(subject.survey_files(reader, true)?)).await
        };
        survey.get_or_try_init(look).await.cloned()
    }

    async fn sees_result(&self, author: &Author) -> Result<bool, Error> {
        if author.user.as_ref().is_none_or(|owner| *owner == self.user.name) {
            return Ok(true);
        }
        let Some(job) = author.job.as_ref().and_then(|job| job.parse().ok()) else { return Ok(false) };
        match self.check_visible(job).await {
            Err(Error::Forbidden(_) | Error::NotFound(_)) => Ok(false),
            verdict => verdict.map(|()| true),
        }
    }

    /// Changes whom a job is shared with.
    pub async fn share(&self, job: JobId, change: &ShareRequest) -> Result<JobView, Error> {
        let status = self.status_as_saved(job).await?;
        self.check_is_own(job, &status.claim.user)?;
        change.applied_to(&status.sharing.users)?;
        // Whoever the job has been shared with may have been revoked since.
        let added = change.add.iter().filter(|name| !status.sharing.users.contains(*name));
        let removed = change.remove.iter().filter(|name| !status.sharing.has_named(name));
        self.check_users_exist(&added.chain(removed).cloned().collect::<Vec<_>>()).await?;
        self.change_sharing(status, change).await
    }

    /// Refuses the names that a submission is to be shared with, before anything is changed. Its key may have a job already.
    pub async fn check_first_share(&self, key: String, names: &[String]) -> Result<(), Error> {
        if names.is_empty() {
            return Ok(());
        }
        let sharing = self.job_with_key(key).await?.map(|job| job.sharing).unwrap_or_default();
        let change = ShareRequest::of_submission(names, &sharing);
        change.applied_to(&sharing.users)?;
        self.check_users_exist(&change.add).await
    }

    /// Makes a change, unless the job's sharing is no longer as in this status.
    pub async fn change_sharing(&self, status: JobStatus, change: &ShareRequest) -> Result<JobView, Error> {
        let job = status.job;
        let users = change.applied_to(&status.sharing.users)?;
        if status.confirmed && users == status.sharing.users && change.remove.is_empty() {
            return Ok(status.into());
        }
        let withdrawn = change.remove.iter().filter(|name| *name == EVERYBODY || check_user_name(name).is_ok());
        let wanted =
            SharingChange { revision: status.sharing.revision + 1, users, withdrawn: withdrawn.cloned().collect() };
        if change.revision.is_some_and(|known| known != status.sharing.revision) {
            return match (status.confirmed, status.sharing.reflects(&wanted)) {
                (false, _) => Err(self.unconfirmed().await),
                (true, true) => Ok(status.into()),
                (true, false) => Err(Error::Superseded(format!(
                    "the sharing of job {job} has changed since this request began, and was left as it is"
                ))),
            };
        }
        let status = self.set_sharing(job, wanted.clone()).await?;
        if !status.sharing.reflects(&wanted) {
            return Err(Error::Unavailable(format!("the sharing of job {job} was changed meanwhile; ask again")));
        }
        tracing::info!(%job, user = self.user.name, with = Vec::from_iter(wanted.users.iter().cloned()).join(", "), "shared");
        Ok(status.into())
    }

    /// A misspelled name would show the job to whoever gets that name one day, or leave it shown to the one who was meant.
    async fn check_users_exist(&self, names: &[String]) -> Result<(), Error> {
        let names: Vec<_> = names.iter().filter(|name| *name != EVERYBODY).collect();
        let Some(registry) = self.registry.as_ref().filter(|_| !names.is_empty()) else { return Ok(()) };
        let users = registry.list().await?;
        match names.into_iter().find(|name| users.iter().all(|user| user.name != **name)) {
            Some(name) => Err(Error::Invalid(format!("there is no user {name:?}; check the name"))),
            None => Ok(()),
        }
    }
}

impl ShareRequest {
    /// What is left to do for a submission that names these users. It may be a late repeat, so it undoes no withdrawal.
    pub(crate) fn of_submission(names: &[String], sharing: &Sharing) -> ShareRequest {
        let is_new = |name: &&String| !sharing.users.contains(*name) && !sharing.may_have_withdrawn(name);
        ShareRequest { add: names.iter().filter(is_new).cloned().collect(), ..ShareRequest::default() }
    }

    pub(crate) fn applied_to(&self, users: &BTreeSet<String>) -> Result<BTreeSet<String>, Error> {
        self.add.iter().filter(|name| *name != EVERYBODY).try_for_each(|name| check_user_name(name))?;
        let removes_all = self.remove.iter().any(|name| name == EVERYBODY);
        let kept = users.iter().filter(|name| !removes_all && !self.remove.contains(name));
        let users: BTreeSet<String> = kept.chain(&self.add).cloned().collect();
        if users.contains(EVERYBODY) && !removes_all && !self.remove.is_empty() {
            let advice = "unshare it altogether, and then share it with those who may see it";
            return Err(Error::Invalid(format!("the job is shared with everybody; {advice}")));
        }
        if users.len() > SHARED_WITH_MAX && !self.add.is_empty() {
            return Err(Error::Invalid(format!("a job can be shared with {SHARED_WITH_MAX} users, or with everybody")));
        }
        Ok(users)
    }
}
