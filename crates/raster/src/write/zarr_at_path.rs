//! Replaces a Zarr result at a path. Each attempt has a hidden folder of its own, which is renamed when it is whole.

use std::io;
use std::path::{Path, PathBuf};

use seamline_io::leftovers;

use super::zarr::{Metadata, check_replaceable, variable};
use super::{Attempt, Commit, Output, Provenance, random};

pub(super) fn folder(store: &Path, Attempt { writer, variant }: Attempt) -> PathBuf {
    leftovers::hidden_beside(store, &format!("{writer:08x}-{variant:08x}"))
}

/// Chunks make no folders, so one that comes late cannot bring back a folder that was removed.
pub(super) fn begin(output: &mut Output) -> io::Result<()> {
    output.attempt.variant = random();
    output.folder().join(variable(output.product.content)).join(".zarray").make_folders()?;
    output.put_marker()
}

pub(super) fn prepare(output: &Output, store: &Path, provenance: &Provenance) -> io::Result<Commit> {
    let hidden = folder(store, output.attempt);
    output.check_marker()?;
    // A node that was killed may have left a chunk on its way to its name.
    leftovers::clear_folder(&hidden.join(variable(output.product.content)))?;
    Metadata::new(output, provenance)?.write(&output.folder())?;
    let output = output.clone();
    let store = store.to_owned();
    Ok(Box::new(move || {
        // If the folder was taken away meanwhile, the metadata has made a new one, which has no marker.
        output.check_marker()?;
        check_replaceable(&output.place).map_err(io::Error::other)?;
        output.marker().remove()?;
        leftovers::replace_folder(&hidden, &store)
    }))
}

pub(super) fn abandon(store: &Path, attempt: Attempt) -> io::Result<()> {
    leftovers::clear(store, &format!("{:08x}-", attempt.writer))
}
