//! Whose files a job may replace. A node writes with its own rights, so the file system cannot tell users apart.
//!
//! A file is a user's if the cluster has published it for them, and nobody has changed it since. An operator's job may
//! replace any file that was there when it was submitted, or that the cluster has published since.

use seamline_job::{Destination, real_name};
use seamline_protocol::{JobId, JobState, Publication};

use crate::api::{Error, JobView, OutputView, State, destination};
use crate::occupants::{Occupant, Predecessors, occupants, refusal};
use crate::service::Service;

impl Service {
    /// Refuses a job at its submission, if it could not publish its output as things stand.
    pub async fn check_own_output(&self, job: JobId, to: &Destination) -> Result<(), Error> {
        let check = async || {
            let (to, turn) = (to.clone(), self.quotas.checks.take(&self.user.name, 1).await);
            let found = tokio::task::spawn_blocking(move || {
                let _turn = turn;
                occupants(&to)
            });
            let found = found.await.map_err(|why| Error::Unavailable(why.to_string()))??;
            self.check_owned(&self.user.name, &found).await
        };
        if check().await.is_ok() {
            return Ok(());
        }
        // The request may be a repeated one, or another job of the user's may be between its commit and the record of that.
        let excuses = |other: JobView| {
            let is_publishing = other.user == self.user.name && other.state == State::Publishing;
            let is_here = |output: OutputView| to.paths().any(|path| path == output.path);
            other.job == job.to_string() || (is_publishing && other.output.is_some_and(is_here))
        };
        let is_excused = self.jobs(excuses).await?.contains(&true);
        if is_excused { Ok(()) } else { check().await }
    }

    /// A name that is free goes to the job that has asked for it first, and not to the quicker job of another user.
    pub async fn check_first_in_line(&self, job: JobId, to: &Destination, own: &[Occupant]) -> Result<(), Error> {
        let free: Vec<_> = to.paths().filter(|path| own.iter().all(|file| file.path != *path)).collect();
        if free.is_empty() {
            return Ok(());
        }
        let jobs = self.statuses().await?;
        let Some(later) = jobs.iter().find(|status| status.job == job) else { return Ok(()) };
        for earlier in jobs.iter().filter(|it| it.submitted < later.submitted && it.claim.user != later.claim.user) {
            let is_wanted = matches!(earlier.output, Some((_, Publication::Pending(_))))
                && !matches!(earlier.state, JobState::Cancelled | JobState::Failed(_));
            let Some(theirs) = destination(earlier).filter(|_| is_wanted) else { continue };
            if let Some(path) = free.iter().find(|path| theirs.paths().any(|it| real_name(it) == real_name(path))) {
                return Err(refusal(path, &format!("is kept for job {} of {}", earlier.job, earlier.claim.user)));
            }
        }
        Ok(())
    }

    /// Fails if anybody but the cluster has written one of these files since the job was submitted. That may have been a
    /// command which began later, and whose result must stay.
    pub async fn check_not_overtaken(&self, job: JobId, occupants: &[Occupant]) -> Result<(), Error> {
        let Predecessors { predecessors } = Predecessors::of(&self.status_as_saved(job).await?);
        for Occupant { path, file } in occupants.iter().filter(|it| !predecessors.contains(&it.file)) {
            if self.owners(*file).await?.is_empty() {
                let why = "has been written by something else since the job was submitted";
                return Err(Error::Unreadable(format!("{} {why}", path.display())));
            }
        }
        Ok(())
    }

    /// Fails unless all these files are the user's.
    pub async fn check_owned(&self, user: &str, occupants: &[Occupant]) -> Result<(), Error> {
        for Occupant { path, file } in occupants {
            let owners = self.owners(*file).await?;
            match owners.first() {
                _ if owners.iter().any(|owner| owner == user) => {}
                Some(owner) => return Err(refusal(path, &format!("belongs to {owner}"))),
                None => {
                    let why = format!("is there already, and is not as the cluster has published it for {user}");
                    return Err(refusal(path, &why));
                }
            }
        }
        Ok(())
    }
}
