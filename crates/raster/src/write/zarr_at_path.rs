//! Replaces a Zarr result at a path. An attempt's folder is hidden beside OUT, and is moved as a whole.
//!
//! Earlier attempts are revoked along with all other [hidden neighbours](leftovers) of OUT.

use std::io;
use std::path::{Path, PathBuf};

use seamline_io::{Seen, leftovers};
use seamline_store::Place;

use super::attempt::{self, MARKER};
use super::zarr::{self, Separator, check_replaceable, variable};
use super::{Attempt, Commit, Output, Provenance, corrections};
use crate::Proof;

pub(super) fn folder(store: &Path, attempt: Attempt) -> PathBuf {
    leftovers::hidden_beside(store, &attempt.to_string())
}

/// Chunks make no folders, so one that comes late cannot bring back a folder that was removed.
pub(super) fn make_folders(output: &Output) -> io::Result<()> {
    output.folder().join(variable(output.product.content)).join(".zarray").make_folders()
}

pub(super) fn prepare(output: &Output, store: &Path, provenance: &Provenance) -> io::Result<(Proof, Commit)> {
    let hidden = folder(store, output.attempt);
    output.marker().check()?;
    // A node that was killed may have left a chunk on its way to its name.
    leftovers::clear_folder(&hidden.join(variable(output.product.content)))?;
    let metadata = zarr::Metadata::new(output, provenance, Separator::Dot, None);
    metadata.write(&output.folder())?;
    let sealed = metadata.write_index(&output.folder(), &output.folder());
    sealed.map_err(|error| attempt::explain_in(&output.folder(), error))?;
    let proof = Proof::of_staged(&hidden.join(".zmetadata")).map_err(attempt::explain)?;
    let look = |group: &Path| -> io::Result<_> {
        Ok((Seen::at(&group.join(".zattrs"))?, corrections::in_group(&Place::Path(group.into()))?))
    };
    let seen_by_job = (!output.attempt.is_a_commands()).then(|| look(store)).transpose()?;
    let may_go = move |old: &Path| {
        seen_by_job.is_none_or(|seen| look(old).is_ok_and(|now| now == seen))
            && check_replaceable(&Place::Path(old.into())).is_ok()
    };
    let output = output.clone();
    let store = store.to_owned();
    let commit = move || {
        // If the folder was taken away meanwhile, the metadata has made a new one, which has no marker.
        output.marker().check()?;
        let checked = Seen::at(&store)?;
        check_replaceable(&output.place).map_err(io::Error::other)?;
        // Whoever clears up after this writer removes what it has checked, so that must have passed every check.
        if seen_by_job.is_some() && store.try_exists()? && !may_go(&store) {
            return Err(io::Error::other("it has just been written by something else"));
        }
        output.folder().join(MARKER).remove()?;
        leftovers::replace_folder(&hidden, &store, checked, may_go).map_err(attempt::explain)
    };
    Ok((proof, Box::new(commit)))
}
