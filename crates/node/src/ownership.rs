//! Whose files a job may replace. A node writes with its own rights, so the file system cannot tell users apart.
//!
//! A file is a user's if the cluster has published it for them, and nobody has changed it since. An operator's job may
//! replace any file that was there when it was submitted, or that the cluster has published since.

use std::path::{Path, PathBuf};

use seamline_job::{Destination, has_digest, is_part_of_a_map, is_raster, real_name, sidecars_of, stamp_of};
use seamline_model::InputError;
use seamline_protocol::{FileVersion, JobId, JobState, JobStatus, Publication};
use serde::{Deserialize, Serialize};

use crate::api::{Error, JobView, OutputView, State, destination};
use crate::service::Service;

/// A file that is in the place of an output.
#[derive(PartialEq)]
pub(crate) struct Occupant {
    path: PathBuf,
    pub file: FileVersion,
}

/// What was in the place of a job's output when it was submitted. It is kept with the job's description, which a
/// repeated submission does not change.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Predecessors {
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    predecessors: Vec<FileVersion>,
}

impl Predecessors {
    /// This waits for the storage.
    pub fn find(to: &Destination) -> Result<Predecessors, Error> {
        Ok(Predecessors { predecessors: maps(to)?.iter().map(|occupant| occupant.file).collect() })
    }

    fn of(job: &JobStatus) -> Predecessors {
        serde_json::from_slice(&job.description).unwrap_or_default()
    }
}

/// What is at the outputs' own names, without sidecars. This waits for the storage.
pub(crate) fn maps(to: &Destination) -> Result<Vec<Occupant>, Error> {
    to.paths().filter_map(|path| Occupant::at(path).transpose()).collect()
}

/// What a result may replace only if it is the user's. Sidecars go with their map, since viewers rewrite them, so they
/// count only where the map has gone. This waits for the storage.
pub(crate) fn occupants(to: &Destination) -> Result<Vec<Occupant>, Error> {
    let mut found = Vec::new();
    for path in to.paths() {
        if is_part_of_a_map(&real_name(path)).map_err(unreadable)? {
            return Err(refusal(path, "would be part of a map"));
        }
        match Occupant::at(path)? {
            Some(map) => found.push(map),
            None => found.extend(sidecars(path)?),
        }
    }
    Ok(found)
}

/// The files of an output that has been published, sidecars included. This waits for the storage.
pub(crate) fn published(to: &Destination) -> Result<Vec<Occupant>, Error> {
    let mut found = Vec::new();
    for path in to.paths() {
        found.extend(Occupant::at(path)?);
        found.extend(sidecars(path)?);
    }
    Ok(found)
}

fn sidecars(output: &Path) -> Result<Vec<Occupant>, Error> {
    sidecars_of(&real_name(output)).filter_map(|path| Occupant::at(&path).transpose()).collect()
}

impl Occupant {
    /// Whether it could be the result with this digest. Only a raster says what it holds.
    pub fn may_hold(&self, digest: &str) -> Result<bool, Error> {
        if !is_raster(&self.path.to_string_lossy()) {
            return Ok(true);
        }
        has_digest(&real_name(&self.path), digest).map_err(unreadable)
    }

    fn at(path: &Path) -> Result<Option<Occupant>, Error> {
        let real = real_name(path);
        let hash = blake3::hash(real.as_os_str().as_encoded_bytes());
        let name = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"));
        let stamp = stamp_of(&real).map_err(unreadable)?;
        Ok(stamp.map(|stamp| Occupant { path: path.into(), file: FileVersion { name, stamp } }))
    }
}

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

fn unreadable(why: InputError) -> Error {
    Error::Unreadable(why.to_string())
}

fn refusal(path: &Path, why: &str) -> Error {
    let fix = "name another output, remove the file, or ask an operator to run the job";
    Error::Unreadable(format!("{} {why}; {fix}", path.display()))
}
