//! Whose the files at OUT are. The log says for whom a name was last published, but anything may have taken that name since.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::SystemTime;

use seamline_io::OutputError;
use seamline_store::Place;

use crate::draft::{Draft, Occupant, Rights, Writer};
use crate::files;
use crate::log::Event;
use crate::state::{State, Version};
use crate::storage::{Detail, each};

/// An earlier version that has been copied back to OUT is looked for among so many records.
const RECORDS_MAX: usize = 300;

/// The [mark](crate::Contents::mark) of a file on a disk that carries none. A number alone is soon used again.
pub(crate) fn identity(file: &Place) -> Option<String> {
    let Place::Path(path) = file else { return None };
    let found = fs::symlink_metadata(path).ok()?;
    let birth = found.created().ok()?.duration_since(SystemTime::UNIX_EPOCH).ok()?;
    Some(format!("file {} of {}", found.ino(), birth.as_nanos()))
}

impl Draft {
    /// Refuses a name that was last published for somebody else.
    pub(crate) fn check_rights(&self, state: &State, has_map: bool) -> Result<(), OutputError> {
        let Writer { user, rights, .. } = &self.terms.writer;
        match (rights, state.current.as_ref().map(|it| &it.author.user)) {
            (Rights::Any, _) => Ok(()),
            (Rights::OwnOrUnlogged, None) if has_map => Ok(()),
            (_, Some(owner @ Some(_))) if owner == user => Ok(()),
            (_, Some(Some(owner))) => Err(self.denied(&format!("belongs to {owner}"))),
            _ => Err(self.unowned()),
        }
    }

    /// Refuses a map that is none of the user's versions, edited or not. `shows_any` says whether it has one of some
    /// [marks](crate::Contents::mark).
    pub fn check_owner(
        &self,
        occupant: &Occupant,
        shows_any: impl Fn(&[&str]) -> Result<bool, OutputError>,
    ) -> Result<(), OutputError> {
        let (log, Writer { user, rights, .. }) = (&self.log, &self.terms.writer);
        let Some(last) = occupant.version.filter(|_| *rights != Rights::Any && !occupant.is_pending) else {
            return Ok(());
        };
        let is_any_of = |versions: &[Version]| {
            let marks = Vec::from_iter(versions.iter().filter_map(|it| it.mark.as_deref()));
            Ok::<_, OutputError>(identity(log.place()).is_some_and(|it| marks.contains(&&*it)) || shows_any(&marks)?)
        };
        if is_any_of(std::slice::from_ref(last))? {
            return Ok(());
        }
        let failed = |cause| log.failed(cause);
        let tail = log.reread().map_err(failed)?.tail;
        let installed = |&number: &u64| {
            Ok(log.record(number)?.filter(|it| matches!(it.event, Event::Install)).and_then(|it| it.state.current))
        };
        let earlier = each(log.storage.width(), (1..last.commit).rev().take(RECORDS_MAX), installed).map_err(failed)?;
        let own =
            Vec::from_iter(earlier.into_iter().flatten().chain([last.clone()]).filter(|it| it.author.user == *user));
        let found = files::stamps(&log.shown(&tail, Detail::Tags).map_err(failed)?);
        let is_as_written = own.iter().flat_map(|it| &it.stamps).any(|written| written.map == found.map);
        if is_as_written || is_any_of(&own)? { Ok(()) } else { Err(self.unowned()) }
    }

    fn unowned(&self) -> OutputError {
        let user = self.terms.writer.user.as_deref().unwrap_or("you");
        self.denied(&format!("is there already, and the cluster has not published it for {user}"))
    }

    fn denied(&self, why: &str) -> OutputError {
        let fix = "name another output, remove the file, or ask an operator to run the job";
        OutputError::Unusable(format!("{} {why}; {fix}", self.log.place()))
    }
}
