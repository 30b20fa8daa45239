//! The maps that releases up to 0.3.0 have published. No log says whose such a map is, or since when it is there.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use bytes::Bytes;
use seamline_io::{OutputError, access};
use seamline_model::InputError;
use seamline_protocol::{JobId, JobStatus};
use seamline_publish::{Author, Log};
use seamline_store::{Bucket, Cloud, Moment, Object, Place, Stamp};
use serde::{Deserialize, Serialize};

const READ_BYTES: u64 = 1 << 20;

/// What the cluster remembers of one name, as it concerns one user.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Ownership {
    /// Whether it has ever published there for this user, and another for whom it has.
    pub was_own: bool,
    other: Option<String>,
    /// The stamps of this user's files. A cluster that release 0.4.0 has converted knows none.
    stamps: Vec<u64>,
}

impl Ownership {
    /// By the hashes of the names. An upgrade leaves a row `stamped STAMP NAME USER` or `published NAME USER` among the
    /// users' for each file. It has no key to seal them with.
    pub fn in_rows<'a>(rows: impl Iterator<Item = &'a Bytes>, user: &str) -> BTreeMap<u64, Ownership> {
        let number = |text| u64::from_str_radix(text, 16).ok();
        let parse = |row: &'a Bytes| {
            let (stamp, rest) = match str::from_utf8(row).ok()?.split_once(' ')? {
                ("published", rest) => (None, rest),
                ("stamped", rest) => rest.split_once(' ').map(|(stamp, rest)| (number(stamp), rest))?,
                _ => return None,
            };
            let (name, owner) = rest.split_once(' ')?;
            Some((number(name)?, stamp, owner))
        };
        let mut names = BTreeMap::<u64, Ownership>::new();
        for (name, stamp, owner) in rows.filter_map(parse) {
            let (ownership, is_own) = (names.entry(name).or_default(), owner == user);
            ownership.was_own |= is_own;
            if !is_own {
                ownership.other = Some(owner.into());
            }
            ownership.stamps.extend(stamp.filter(|_| is_own));
        }
        names
    }

    /// The other user whose map a file of this output may be. Only one that `is_in_place` can be told by its stamp.
    pub fn rival(&self, output: &Path, is_in_place: bool) -> io::Result<Option<Author>> {
        let Some(other) = &self.other else { return Ok(None) };
        let map = || Log::read(output).and_then(|log| UnloggedMap::at(&log)).map_err(io::Error::other);
        let is_own = self.was_own && is_in_place && map()?.is_some_and(|map| map.is_own(self));
        Ok((!is_own).then(|| Author { user: Some(other.clone()), job: None }))
    }
}

/// What the cluster calls an output, given its path without links.
pub(crate) fn hashed_name(real: &Path) -> u64 {
    let hash = blake3::hash(real.as_os_str().as_encoded_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
}

/// What a job of such a release has seen at its output when it was submitted. It is read from the job's description.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Predecessors {
    predecessors: Vec<FileVersion>,
    /// Release 0.2.0 noted neither these nor the predecessors.
    real_names: Vec<u64>,
    submitted_at: Moment,
}

#[derive(Clone, Serialize, Deserialize)]
struct FileVersion {
    name: u64,
    stamp: u64,
}

impl Predecessors {
    pub fn of(job: &JobStatus) -> Predecessors {
        let submitted_at = job.submitted.as_nanos() as Moment;
        Predecessors { submitted_at, ..serde_json::from_slice(&job.description).unwrap_or_default() }
    }
}

/// A file or a map at an output whose log has no commit.
pub(crate) struct UnloggedMap {
    written: Moment,
    /// As 0.3.0 took it, but for edits to the chunks of a Zarr. There is none for a `.vrt`, where that took a normal
    /// form of the index and its CRS.
    stamp: Option<u64>,
    /// Whether it is a `.vrt` that a job has written.
    is_a_jobs_index: bool,
}

impl UnloggedMap {
    /// This reads a single file on a disk to its end.
    pub fn at(log: &Log) -> Result<Option<UnloggedMap>, OutputError> {
        if log.current().is_some() {
            return Ok(None);
        }
        let (place, name) = (log.place(), log.place().file_name().to_ascii_lowercase());
        let read = || {
            let file = if name.ends_with(".zarr") {
                place.join(".zmetadata").open()?.or(place.join(".zattrs").open()?)
            } else {
                place.open()?
            };
            let Some(file) = file else { return Ok(None) };
            let stamp = if name.ends_with(".vrt") { None } else { Some(stamp_of(&file)?.into()) };
            let is_a_jobs_index = stamp.is_none() && is_a_jobs_index(&file)?;
            Ok::<_, InputError>(Some(UnloggedMap { written: file.written(), stamp, is_a_jobs_index }))
        };
        access::inspect_output(read).map_err(|error| log.failed(io::Error::other(error)))
    }

    /// Whether the cluster has published it for the user. Without a stamp to go by, nobody else may have had its name.
    pub fn is_own(&self, ownership: &Ownership) -> bool {
        let is_undisputed = ownership.was_own && ownership.other.is_none();
        match self.stamp {
            _ if ownership.stamps.is_empty() => is_undisputed,
            Some(stamp) => ownership.stamps.contains(&stamp),
            None => is_undisputed && self.is_a_jobs_index,
        }
    }

    /// Whether it was at the output of this `name` when a job was submitted.
    pub fn is_among(&self, name: u64, seen: &Predecessors) -> bool {
        let is_older = self.written < seen.submitted_at;
        match (seen.predecessors.iter().find(|file| file.name == name), self.stamp) {
            (Some(file), Some(stamp)) => file.stamp == stamp,
            (Some(_), None) => is_older,
            (None, _) => seen.real_names.is_empty() && is_older,
        }
    }
}

/// Removes what a job had written for an output under such a release. None of it may have been put in place.
pub(crate) fn remove_pieces(output: &Place, job: JobId) -> io::Result<()> {
    let (name, writer) = (output.file_name(), format!("{:08x}", job.0 as u32));
    let (folder, start) = match output {
        _ if name.to_ascii_lowercase().ends_with(".vrt") => (output.with_suffix(".pieces"), writer),
        Place::Path(_) => {
            (output.parent(), format!(".seamline-{:.8}-{writer}", blake3::hash(name.as_bytes()).to_hex()))
        }
        Place::Url(_) => (output.clone(), format!("unfinished-{writer}")),
    };
    for entry in access::inspect_output(|| folder.entries())?.iter().filter(|entry| entry.starts_with(&start)) {
        match folder.join(entry) {
            // The map that it was to replace may have been moved in there.
            Place::Path(path) if path.is_dir() && path.join(".seamline-old").try_exists()? => {}
            Place::Path(path) => {
                let path = access::to_write(path)?;
                std::fs::remove_file(&*path).or_else(|_| std::fs::remove_dir_all(&*path))?;
            }
            pieces => Cloud.delete_all(&pieces, &Vec::from_iter(Cloud.list(&pieces)?.into_iter().map(|it| it.0)))?,
        }
    }
    Ok(())
}

fn stamp_of(file: &Object) -> Result<Stamp, InputError> {
    if file.near().is_none() {
        return Ok(Stamp::of(&(file.listed_stamp(), file.written())));
    }
    let mut hasher = blake3::Hasher::new();
    for start in (0..file.size()).step_by(READ_BYTES as usize) {
        hasher.update(&file.read(start..file.size().min(start + READ_BYTES))?);
    }
    let content = u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash is longer"));
    Ok(Stamp::of(&(file.listed_stamp(), content)))
}

/// The folder of the pieces is named by a number, which is odd for a job and even for a command.
fn is_a_jobs_index(index: &Object) -> Result<bool, InputError> {
    let head = index.read(0..index.size().min(READ_BYTES))?;
    let head = String::from_utf8_lossy(&head);
    let number = head.split_once(".pieces/").and_then(|(_, rest)| u64::from_str_radix(rest.get(..16)?, 16).ok());
    Ok(number.is_some_and(|number| number % 2 == 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    // known_bug("O3")
    #[test]
    #[should_panic(expected = "a command's map")]
    fn a_commands_map_is_not_given_to_a_user_whose_stamps_an_earlier_conversion_has_dropped() {
        let ownership = |row| Ownership::in_rows([Bytes::from(row)].iter(), "ada").remove(&9).unwrap();
        let commands = UnloggedMap { written: 0, stamp: Some(2), is_a_jobs_index: false };
        assert!(!commands.is_own(&ownership("stamped 1 9 ada")));
        assert!(!commands.is_own(&ownership("published 9 ada")), "a command's map is taken for hers");
    }
}
