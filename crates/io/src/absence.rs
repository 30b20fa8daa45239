//! Tells a file that is not there from storage that fails.

use std::fs::Metadata;
use std::io;
use std::path::Path;

use rustix::io::Errno;

/// What is at a path, following links. It is `None` if there is nothing that this process may see. A fault of the storage
/// is an error, since to take it for absence would leave out part of an input.
pub fn look(path: impl AsRef<Path>) -> io::Result<Option<Metadata>> {
    unless_absent(path.as_ref().metadata())
}

/// The same, without following a link at the end.
pub fn look_at_name(path: impl AsRef<Path>) -> io::Result<Option<Metadata>> {
    unless_absent(path.as_ref().symlink_metadata())
}

/// Turns an error about the path itself into `None`, and passes on a fault of the storage.
pub fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if is_fault(&error) => Err(error),
        found => Ok(found.ok()),
    }
}

/// Whether an error comes from this machine or its storage, and says nothing about the path.
pub(crate) fn is_fault(error: &io::Error) -> bool {
    let of_the_path =
        [Errno::NOENT, Errno::NOTDIR, Errno::ACCESS, Errno::PERM, Errno::LOOP, Errno::NAMETOOLONG, Errno::INVAL];
    Errno::from_io_error(error).is_some_and(|number| !of_the_path.contains(&number))
}
