//! Holds a job to files that were too many or too large to [hash](super::contents) at its submission.
//!
//! Nothing says what bytes they had then. So a file whose change time has moved since counts as edited, unless a
//! [`ReadLog`] shows that all that the job has read is still the same.

use std::collections::{BTreeMap, HashSet};
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use seamline_model::InputError;
use serde::{Deserialize, Serialize};

use super::contents::{Mark, change_time, key, mark};
use super::reads::{self, ReadLog};
use super::{Milliseconds, milliseconds, now};

/// What is known of such files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unhashed {
    submitted_at: Milliseconds,
    /// By each file's [identity], if they are few. These need no clock, so a file server's may be wrong.
    change_times: Vec<(Mark, Mark)>,
}

/// Visits the names of a job's files, and of the folders that hold its other files.
pub type Names = Box<dyn Fn(&mut dyn FnMut(&Path)) -> Result<(), InputError> + Send + Sync>;

pub(super) struct ChangeTimeGuard {
    submitted_at: Milliseconds,
    change_times: BTreeMap<Mark, Mark>,
    logs: Vec<Arc<ReadLog>>,
    names: Names,
    /// The files in doubt that have yet to be judged, with their change times. They may be those of other jobs.
    doubted: Mutex<BTreeMap<PathBuf, Milliseconds>>,
    judge: Mutex<Judge>,
}

#[derive(Default)]
struct Judge {
    /// The marks of the job's names, once a file has been in doubt.
    names: Option<HashSet<u64>>,
    refusal: Option<InputError>,
}

/// A node's own copy has another identity.
fn identity(path: &Path, file: &Metadata) -> Mark {
    mark(&(key(path, file), file.ino()))
}

fn mark_of_name(path: &Path) -> u64 {
    twox_hash::XxHash3_64::oneshot(PathBuf::from_iter(path.components()).as_os_str().as_encoded_bytes())
}

impl Unhashed {
    pub(super) fn of(files: &BTreeMap<PathBuf, Metadata>) -> Unhashed {
        let change_times = files.iter().map(|(name, file)| (identity(name, file), change_time(file))).collect();
        Unhashed { submitted_at: now(), change_times }
    }

    pub(super) fn guard(&self, names: Names) -> ChangeTimeGuard {
        ChangeTimeGuard {
            submitted_at: self.submitted_at,
            change_times: self.change_times.iter().copied().collect(),
            logs: reads::open_logs(),
            names,
            doubted: Mutex::default(),
            judge: Mutex::default(),
        }
    }
}

impl ChangeTimeGuard {
    pub fn note_opening(&self, name: &Path, opened: &Metadata) {
        let changed_at = milliseconds(opened.ctime(), opened.ctime_nsec());
        let written_at = milliseconds(opened.mtime(), opened.mtime_nsec());
        let is_in_doubt = match self.change_times.get(&identity(name, opened)) {
            Some(&known) => known != change_time(opened),
            // An ordinary write shows in the file's version.
            None => changed_at > self.submitted_at && !(self.submitted_at + 1..=changed_at).contains(&written_at),
        };
        if is_in_doubt {
            self.doubted.lock().unwrap().insert(name.into(), changed_at);
        }
    }

    /// Nobody passes while another thread judges a file, since that may be the one which they have read.
    pub fn check(&self) -> Result<(), InputError> {
        let mut judge = self.judge.lock().unwrap();
        let doubted = std::mem::take(&mut *self.doubted.lock().unwrap());
        if judge.refusal.is_none() && !doubted.is_empty() {
            match self.first_edit(&doubted, &mut judge.names) {
                Ok(edit) => judge.refusal = edit,
                Err(error) => {
                    self.doubted.lock().unwrap().extend(doubted);
                    return Err(error);
                }
            }
        }
        judge.refusal.clone().map_or(Ok(()), Err)
    }

    fn first_edit(
        &self,
        doubted: &BTreeMap<PathBuf, Milliseconds>,
        own: &mut Option<HashSet<u64>>,
    ) -> Result<Option<InputError>, InputError> {
        if own.is_none() {
            let mut marks = HashSet::new();
            (self.names)(&mut |name| _ = marks.insert(mark_of_name(name)))?;
            *own = Some(marks);
        }
        let is_own = |name: &Path| own.iter().any(|own| name.ancestors().any(|path| own.contains(&mark_of_name(path))));
        let latest = doubted.iter().filter(|(name, _)| is_own(name)).max_by_key(|(_, changed_at)| **changed_at);
        let Some((name, &changed_at)) = latest else { return Ok(None) };
        if self.logs.is_empty() {
            return Ok(Some(InputError::Changed(format!(
                "{} has changed since the job began, or has been given other permissions or links, and the input is too \
                 large to tell which; start a new job, and leave its input alone",
                name.display()
            ))));
        }
        match self.logs.iter().try_for_each(|log| log.check_since(changed_at)) {
            Err(edit @ InputError::Changed(_)) => Ok(Some(edit)),
            outcome => outcome.map(|()| None),
        }
    }
}
