//! Moves files out of an [attempt's folder](super::attempt) in an object store, so that no late request can land.
//!
//! A copy fails once its source is gone, but the upload of that source may arrive again too. So a copy names the version
//! that it is to replace. Where the store would ignore that, each file goes to its name as a multipart upload instead,
//! whose id can be used only once. The ids are noted in the attempt's folder, and to revoke the attempt is to abort them.

use std::io::{self, ErrorKind};

use super::Attempt;
use super::attempt::{self, MARKER, Marker};
use seamline_store::{Place, Versions};

const PROBE: &str = "unfinished-probe";

/// The folder of the notes. Each has a name of its own, so that no late request can touch another.
const UPLOADS: &str = "unfinished-uploads";

/// So many uploads share a note.
const BATCH: usize = 1024;

/// Moves the files of one attempt into one folder.
pub(super) struct Mover {
    marker: Marker,
    target: Place,
    can_copy: bool,
}

impl Mover {
    pub fn new(marker: Marker, target: Place) -> io::Result<Mover> {
        let probed = marker.folder.join(MARKER).heeds_conditions_of_copies(&marker.folder.join(PROBE));
        Ok(Mover { can_copy: probed.map_err(attempt::explain)?, marker, target })
    }

    /// Each file is given by its old and its new relative path. The `versions` are those that were at the new ones.
    pub fn move_all(&self, files: &[[String; 2]], versions: &Versions) -> io::Result<()> {
        files.chunks(BATCH).try_for_each(|batch| self.move_batch(batch, versions, BATCH))
    }

    /// The same, one after the other.
    pub fn move_in_order(&self, files: &[[String; 2]], versions: &Versions) -> io::Result<()> {
        self.move_batch(files, versions, 1)
    }

    fn move_batch(&self, files: &[[String; 2]], versions: &Versions, at_once: usize) -> io::Result<()> {
        let Mover { marker, target, .. } = self;
        if self.can_copy {
            marker.check()?;
            let copy = |files| marker.folder.copy_files(target, files, versions);
            return files.chunks(at_once).try_for_each(copy).map_err(attempt::explain);
        }
        let ids = target.begin_uploads(files.iter().map(|[_, new]| new.as_str()))?;
        let uploads: Vec<_> = files.iter().map(|[_, new]| new.clone()).zip(ids.clone()).collect();
        let note = marker.folder.join(UPLOADS).join(&Attempt::new(None).to_string());
        let relay = || {
            note.put(&mut &serde_json::to_vec(&uploads)?[..])?;
            marker.check()?;
            let mut steps = files.chunks(at_once).zip(ids.chunks(at_once));
            steps.try_for_each(|(files, ids)| marker.folder.relay_files(target, files, ids))
        };
        let moved = relay().map_err(attempt::explain);
        // A note that stays costs the attempt's revoker some requests.
        if moved.is_ok() || target.abort_uploads(uploads).is_ok() {
            let _ = note.remove();
        }
        moved
    }
}

/// Stops the moves into `target` that an attempt has under way. Its marker must be gone.
pub(super) fn revoke(folder: &Place, target: &Place) -> io::Result<()> {
    let Place::Url(_) = folder else { return Ok(()) };
    let notes = folder.join(UPLOADS);
    for file in notes.files()? {
        let note = notes.join(&file.name);
        let Some(text) = note.text().map_err(io::Error::other)? else { continue };
        target.abort_uploads(serde_json::from_slice(&text.bytes).map_err(|_| ErrorKind::InvalidData)?)?;
        note.remove()?;
    }
    Ok(())
}
