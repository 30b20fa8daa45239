//! The files that are in the place of a job's output.

use std::path::{Path, PathBuf};

use seamline_job::{Destination, has_digest, is_part_of_a_map, is_raster, real_name, sidecars_of, stamp_of};
use seamline_model::InputError;
use seamline_protocol::{FileVersion, JobStatus};
use serde::{Deserialize, Serialize};

use crate::api::Error;

/// A file that is in the place of an output.
#[derive(PartialEq)]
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
}

impl Predecessors {
    /// This waits for the storage.
    pub fn find(to: &Destination) -> Result<Predecessors, Error> {
        Ok(Predecessors { predecessors: maps(to)?.iter().map(|occupant| occupant.file).collect() })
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

fn unreadable(why: InputError) -> Error {
    Error::Unreadable(why.to_string())
}

pub(crate) fn refusal(path: &Path, why: &str) -> Error {
    let fix = "name another output, remove the file, or ask an operator to run the job";
    Error::Unreadable(format!("{} {why}; {fix}", path.display()))
}
