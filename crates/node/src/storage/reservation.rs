//! Claims an output for a job. A node writes with its own rights, so only the log can tell users apart.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use seamline_io::{OutputError, access};
use seamline_job::{
    About, Claims, Destination, Positions, Rights, Task, Writer, is_raster, is_url, may_have_a_recorded_owner,
    real_name,
};
use seamline_protocol::{JobStatus, Submission};
use seamline_publish::{Author, Log};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::Fault;
use crate::unlogged::{Ownership, Predecessors, UnloggedMap, hashed_name};

/// A job's wish to write somewhere.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Order {
    pub to: Destination,
    pub applicant: Applicant,
    pub task: Task,
    pub model: About,
}

/// Whose job it is.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Applicant {
    pub user: String,
    /// It has no id until it is submitted.
    pub job: Option<String>,
    pub is_operator: bool,
    /// The [names](name_of) that this cluster published before there were logs, and whether it did so for this user.
    pub unlogged: BTreeMap<u64, Ownership>,
}

/// What a job has been given at its output. It is kept in the job's description, of which clients are not shown this part.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Reservation {
    /// A job of an earlier release has none.
    pub claims: Option<Claims>,
    /// Whether two machines saw the folders in which they were made.
    pub is_shared: bool,
    /// Where those folders' file systems were mounted.
    pub mount_points: Vec<PathBuf>,
    /// The [names](name_of) of its paths.
    pub real_names: Vec<u64>,
    /// Those to which its user had no right, but that they were free.
    pub new_names: Vec<u64>,
    /// Whether its user was an operator then. A job outlasts its token, and the name may get another role.
    pub is_of_operator: Option<bool>,
}

impl Reservation {
    pub fn of(job: &JobStatus) -> Reservation {
        Reservation::in_description(&job.description)
    }

    pub fn in_description(description: &[u8]) -> Reservation {
        serde_json::from_slice(description).unwrap_or_default()
    }

    pub fn note_in(&self, submission: &mut Submission) {
        #[derive(Serialize)]
        struct Both<'a> {
            #[serde(flatten)]
            description: Map<String, Value>,
            #[serde(flatten)]
            reservation: &'a Reservation,
        }
        let both = Both {
            description: serde_json::from_slice(&submission.description).unwrap_or_default(),
            reservation: self,
        };
        submission.description = serde_json::to_vec(&both).expect("it is JSON").into();
    }
}

impl Order {
    /// A map of an earlier release has no log to say whose it is. A user may replace it if the cluster remembers it as
    /// theirs, or if it is a raster from before there were owners. It is then kept until somebody removes it.
    pub fn writer(&self) -> Result<Writer, OutputError> {
        let Applicant { user, job, is_operator, unlogged } = &self.applicant;
        let mut rights = if *is_operator { Rights::Any } else { Rights::OwnOrUnlogged };
        for path in self.to.paths().filter(|_| !is_operator) {
            let is_a_map = self.model.shape().is_some() && is_raster(&path.to_string_lossy());
            let is_allowed = match unlogged.get(&name_of(path)?) {
                Some(known) => known.was_own && UnloggedMap::at(&Log::read(path)?)?.is_none_or(|map| map.is_own(known)),
                None => is_a_map && !may_have_a_recorded_owner(Log::read(path)?.place()),
            };
            if !is_allowed {
                rights = Rights::Own;
            }
        }
        Ok(Writer { user: Some(user.clone()), job: job.clone(), rights })
    }

    pub(super) fn claim(&self, seen: &Positions, is_shared: bool) -> Result<Reservation, OutputError> {
        let Order { to, applicant, task, model } = self;
        let claims = to.claim(seen, &self.writer()?, task, model)?;
        let mut reservation =
            Reservation { claims: Some(claims), is_shared, mount_points: mount_points(to), ..Reservation::default() };
        reservation.is_of_operator = Some(applicant.is_operator);
        for path in to.paths() {
            let name = name_of(path)?;
            reservation.real_names.push(name);
            if !applicant.is_operator && last_author(path)?.and_then(|it| it.user).as_ref() != Some(&applicant.user) {
                reservation.new_names.push(name);
            }
        }
        Ok(reservation)
    }

    /// A job of a release without logs has no claim to keep it from replacing what that release has written since.
    pub(super) fn check_not_overtaken(&self, seen: &Predecessors) -> Result<(), Fault> {
        for path in self.to.paths() {
            let name = name_of(path)?;
            if UnloggedMap::at(&Log::read(path)?)?.is_some_and(|map| !map.is_among(name, seen)) {
                return Err(Fault::Final(format!(
                    "{} has been written since the job was submitted, and was not replaced; \
                     `seamline fetch` gives the job's answer",
                    path.display()
                )));
            }
        }
        Ok(())
    }

    /// The job has seen nothing of a log that was begun after its submission, but what it has written there itself.
    pub(super) fn claim_again(&self, is_shared: bool, earlier_mount_points: &[PathBuf]) -> Result<Reservation, Fault> {
        // The probe of a broken link lies beside the link, and says nothing about the storage of its target.
        let is_witnessed = is_shared && !has_broken_link(&self.to)?;
        if !is_witnessed && !earlier_mount_points.is_empty() && mount_points(&self.to) != earlier_mount_points {
            return Err(Fault::Unseen);
        }
        let mut seen = self.to.positions()?;
        for path in self.to.paths() {
            if last_author(path)?.is_some_and(|author| author.job != self.applicant.job) {
                seen = Positions::default();
            }
        }
        Ok(self.claim(&seen, is_shared)?)
    }
}

/// It looks only into folders under the roots.
fn has_broken_link(to: &Destination) -> Result<bool, OutputError> {
    let is_broken = |path: &Path| {
        Ok(access::real(&path.with_file_name("."))?.is_some()
            && access::look_at_name(path)?.is_some_and(|it| it.is_symlink())
            && access::real(path)?.is_none())
    };
    to.paths().filter(|path| !is_url(path)).try_fold(false, |any, path| {
        Ok(any || is_broken(path).map_err(|cause| OutputError::Failed { path: path.display().to_string(), cause })?)
    })
}

fn last_author(path: &Path) -> Result<Option<Author>, OutputError> {
    Ok(Log::read(path)?.current().map(|version| version.author.clone()))
}

/// It is the same however a path is spelled.
fn name_of(path: &Path) -> Result<u64, OutputError> {
    let real = real_name(path).map_err(|cause| OutputError::Failed { path: path.display().to_string(), cause })?;
    Ok(hashed_name(&real))
}

/// A machine that has no other to ask can tell only by these that a share is gone. There are none but on Linux.
fn mount_points(to: &Destination) -> Vec<PathBuf> {
    let table = String::from_utf8_lossy(&std::fs::read("/proc/self/mounts").unwrap_or_default()).into_owned();
    let all =
        || table.lines().filter_map(|line| line.split(' ').nth(1)).map(|it| PathBuf::from(it.replace("\\040", " ")));
    let paths = to.paths().filter(|path| !is_url(path)).filter_map(|path| real_name(path).ok());
    paths.filter_map(|path| all().filter(|mount| path.starts_with(mount)).max()).collect()
}
