//! Publishes a file that one process writes on a disk: an array, a picture, weights or a certificate.

use std::path::Path;

use seamline_io::{Finished, OutputError};
use seamline_publish::{AUXILIARY, Contents, Draft, Log, Metadata, Position, Terms};
use seamline_raster::{check_outside_other_maps, check_plain_occupant, real_name};

use super::dated::DatedLogs;

/// The place of such a file that is no job's OUT.
pub struct PlainFile(Draft, Position);

/// The logs of the files that a writer may come to write, as they were when it began.
pub struct EarlierLogs(DatedLogs);

impl EarlierLogs {
    /// Reads that of one name, or with a `placeholder` those of all names that fit a pattern.
    pub fn now(name: &Path, placeholder: Option<&str>) -> Result<EarlierLogs, OutputError> {
        let matching = placeholder.and_then(|placeholder| DatedLogs::matching(name, placeholder));
        matching.unwrap_or_else(|| Ok(DatedLogs::of_one(name))).map(EarlierLogs)
    }
}

impl PlainFile {
    /// Reads its log. From now on it replaces no file of a writer that begins later.
    pub fn begin(path: &Path) -> Result<PlainFile, OutputError> {
        let log = Log::read(path)?;
        Ok(PlainFile(Draft::new(log.clone(), Terms::default()), log.position()))
    }

    /// The same for a writer that has had slow work to do since it began.
    pub fn begun_with(path: &Path, logs: &mut EarlierLogs) -> Result<PlainFile, OutputError> {
        let PlainFile(draft, _) = PlainFile::begin(path)?;
        let seen = logs.0.take(path)?.position();
        draft.check_in_time(seen).map(|()| PlainFile(draft, seen))
    }

    /// Makes sure that it may replace what is there, and takes its place in the order of writers.
    pub fn claim(&mut self, overwrite: bool) -> Result<(), OutputError> {
        self.0.terms.overwrite = overwrite;
        check_name(&self.0)?;
        self.0.check(&Metadata::new(), &|occupant| check_plain_occupant(&self.0, occupant))?;
        self.0.claim(self.1)
    }

    /// Puts the file in place, with what its `.aux.xml` is to hold.
    pub fn publish(self, file: &Finished, sidecar: Option<&[u8]>) -> Result<(), OutputError> {
        let PlainFile(draft, _) = &self;
        let metadata = sidecar.map(|content| (AUXILIARY.into(), content.to_vec().into())).into_iter().collect();
        let commit = |contents| draft.commit(&Contents { metadata, ..contents }, &|it| check_plain_occupant(draft, it));
        draft.adopt(file).and_then(commit).map(drop).inspect_err(|_| draft.abandon())
    }
}

/// Refuses any output whose name belongs to another.
pub(super) fn check_name(Draft { log, terms, .. }: &Draft) -> Result<(), OutputError> {
    let real = real_name(log.place().to_string().as_ref()).map_err(|cause| log.failed(cause))?;
    check_outside_other_maps(&real, terms.writer.rights)
}
