//! The files that are in the place of a job's output.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use seamline_job::{Destination, Proof, Turn, is_blank, is_part_of_a_map, sidecars_of, stamp_of};
use seamline_model::InputError;
use seamline_protocol::{FileVersion, JobStatus};
use serde::{Deserialize, Serialize};

use crate::api::{Error, destination};
use crate::errands;

/// How long one job waits for the storage of another's output.
const OTHERS_WAIT: Duration = Duration::from_secs(1);

/// A file that is in the place of an output.
#[derive(Clone, PartialEq)]
pub(crate) struct Occupant {
    pub path: PathBuf,
    pub file: FileVersion,
}

/// What was in the place of a job's output when it was submitted. It is kept with the job's description, which a
/// repeated submission does not change.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Predecessors {
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub predecessors: Vec<FileVersion>,
    #[serde(default)]
    pub turn: Turn,
    /// The [names](name_of) that its paths had.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub real_names: Vec<u64>,
}

impl Predecessors {
    /// This waits for the storage.
    pub fn find(to: &Destination, turn: Turn) -> Result<Predecessors, Error> {
        let predecessors = maps(to)?.iter().map(|occupant| occupant.file).collect();
        Ok(Predecessors { predecessors, turn, real_names: names_of(to)? })
    }

    pub fn of(job: &JobStatus) -> Predecessors {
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
        if is_part_of_a_map(&real_name(path)?).map_err(unreadable)? {
            return Err(refusal(path, "would be part of a map"));
        }
        match Occupant::at(path)? {
            Some(map) => found.push(map),
            None => found.extend(sidecars(path)?),
        }
    }
    Ok(found)
}

/// This waits for the storage.
pub(crate) fn sidecars(output: &Path) -> Result<Vec<Occupant>, Error> {
    let mut found = Vec::new();
    for path in sidecars_of(&real_name(output)?) {
        if let Some(sidecar) = Occupant::at(&path)?
            && !is_blank(&path).map_err(unreadable)?
        {
            found.push(sidecar);
        }
    }
    Ok(found)
}

fn real_name(path: &Path) -> Result<PathBuf, Error> {
    seamline_job::real_name(path).map_err(|why| Error::Unreadable(format!("{} cannot be read: {why}", path.display())))
}

/// What the records of owners call a path.
pub(crate) fn name_of(path: &Path) -> Result<u64, Error> {
    let hash = blake3::hash(real_name(path)?.as_os_str().as_encoded_bytes());
    Ok(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")))
}

/// The [names](name_of) of a job's outputs.
pub(crate) fn names_of(to: &Destination) -> Result<Vec<u64>, Error> {
    to.paths().map(name_of).collect()
}

/// The [names](name_of) of another job's outputs. While their storage hangs or fails, those at its submission have to do.
pub(crate) fn names_of_other(job: &JobStatus) -> Vec<u64> {
    let began = Instant::now();
    let to = destination(job).filter(|_| !errands::hangs(job.job) && !errands::are_too_many());
    let look = |to: Destination| errands::run(job.job, move || names_of(&to), || began.elapsed() < OTHERS_WAIT)?.ok();
    to.and_then(look).unwrap_or_else(|| Predecessors::of(job).real_names)
}

impl Occupant {
    /// It has none once it has been replaced. This waits for the storage, and reads an object to its end.
    pub fn proof(&self) -> Result<Option<Proof>, Error> {
        Proof::of_published(&real_name(&self.path)?, self.file.stamp).map_err(unreadable)
    }

    fn at(path: &Path) -> Result<Option<Occupant>, Error> {
        let name = name_of(path)?;
        let stamp = stamp_of(&real_name(path)?).map_err(unreadable)?;
        Ok(stamp.map(|stamp| Occupant { path: path.into(), file: FileVersion { name, stamp } }))
    }
}

fn unreadable(why: InputError) -> Error {
    Error::Unreadable(why.to_string())
}

pub(crate) fn refusal(path: &Path, why: &str) -> Error {
    let fix = "name another output, remove the file, or ask an operator to run the job";
    Error::Unreadable(format!("{} {why}; {fix}", path.display()))
}
