//! Whose files a job may replace. A node writes with its own rights, so the file system cannot tell users apart.
//!
//! A file is a user's if the cluster has published it for them, and nobody has changed it since. An operator's job may
//! replace any file that was there when it was submitted, or that the cluster has published since.

use seamline_io::pulse::Pulse;
use seamline_job::{Destination, Proof};
use seamline_protocol::{Deed, JobId, JobState, Ownership, Publication};

use crate::api::{Error, JobView, OutputView, State};
use crate::occupants::{Occupant, Predecessors, name_of, names_of_other, occupants, refusal, sidecars};
use crate::service::Service;
use crate::trust::Role;

impl Service {
    /// Refuses a job at its submission, if it could not publish its output as things stand.
    pub async fn check_own_output(&self, key: &str, to: &Destination) -> Result<(), Error> {
        let check = async || {
            let to = to.clone();
            let found = self.look(move || occupants(&to)).await?;
            self.check_owned(&self.user.name, &found).await
        };
        if check().await.is_ok() {
            return Ok(());
        }
        // The request may be a repeated one, or another job of the user's may be between its commit and the record of that.
        let excuses = |other: JobView| {
            let is_publishing = other.state == State::Publishing;
            let is_here = |output: OutputView| to.paths().any(|path| path == output.path);
            // After a recovery, a job's id need not follow from its key.
            other.user == self.user.name
                && (other.description.key == key || (is_publishing && other.output.is_some_and(is_here)))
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
            let theirs = if is_wanted { names_of_other(earlier) } else { continue };
            for path in &free {
                if theirs.contains(&name_of(path)?) {
                    return Err(refusal(path, &format!("is kept for job {} of {}", earlier.job, earlier.claim.user)));
                }
            }
        }
        Ok(())
    }

    /// Fails if anybody but the cluster has written one of these files since the job was submitted. That may have been a
    /// command which began later, and whose result must stay.
    pub async fn check_not_overtaken(&self, job: JobId, occupants: &[Occupant]) -> Result<(), Error> {
        let Predecessors { predecessors, .. } = Predecessors::of(&self.status_as_saved(job).await?);
        for occupant @ Occupant { path, .. } in occupants.iter().filter(|it| !predecessors.contains(&it.file)) {
            if self.owners_of(occupant).await?.is_empty() {
                let why = "has been written by something else since the job was submitted";
                return Err(Error::Unreadable(format!("{} {why}", path.display())));
            }
        }
        Ok(())
    }

    /// Fails unless all these files are the user's.
    pub async fn check_owned(&self, user: &str, occupants: &[Occupant]) -> Result<(), Error> {
        for occupant @ Occupant { path, .. } in occupants {
            let owners = self.owners_of(occupant).await?;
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

    /// The users for whom the cluster has published a file, though it may have got only as far as to announce that.
    async fn owners_of(&self, occupant: &Occupant) -> Result<Vec<String>, Error> {
        let ownership = self.owners(occupant.file).await?;
        if ownership.users.is_empty() { self.proven_owners(occupant, ownership).await } else { Ok(ownership.users) }
    }

    async fn proven_owners(&self, occupant: &Occupant, ownership: Ownership) -> Result<Vec<String>, Error> {
        if ownership.announced.is_empty() {
            return Ok(Vec::new());
        }
        let occupant = occupant.clone();
        let found = self.look(move || occupant.proof()).await?;
        let proven = ownership.announced.into_iter().filter(|&(_, proof)| found == Some(Proof(proof)));
        Ok(proven.map(|(user, _)| user).collect())
    }

    /// Whether a file is the one that this job has announced.
    pub async fn is_work_of(&self, job: u64, occupant: &Occupant) -> Result<bool, Error> {
        let Some((_, proof)) = self.owners(occupant.file).await?.jobs.into_iter().find(|&(it, _)| it == job) else {
            return Ok(false);
        };
        let occupant = occupant.clone();
        Ok(proof.is_none() || self.look(move || occupant.proof()).await? == proof.map(Proof))
    }

    /// What is left to record, and for whom, of a map that was only announced: its sidecars' stamps, and its own.
    pub async fn unsettled_deeds(&self, map: &Occupant) -> Result<Vec<(String, Deed)>, Error> {
        let mut deeds = Vec::new();
        for user in self.proven_owners(map, self.owners(map.file).await?).await? {
            let path = map.path.clone();
            for occupant in self.look(move || sidecars(&path)).await?.iter().chain([map]) {
                deeds.push((user.clone(), Deed::Published(occupant.file)));
            }
        }
        Ok(deeds)
    }

    /// Waits for the storage, on a thread that may.
    async fn look<T: Send + 'static>(
        &self,
        look: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        // The publisher is nobody's client, and a disk that hangs for one of its jobs must not hold up the others.
        let mut turn = None;
        if self.user.role < Role::Operator {
            turn = Some(self.quotas.take_check(self.taker()).await);
        }
        let found = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            Pulse::default().during(|| look().map_err(Error::unless_busy))
        });
        found.await.map_err(|why| Error::Unavailable(why.to_string()))?
    }
}
