//! The calls that give a file its name, on any file system.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use crate::access::{self, to_write};

/// Gives a file a name that is free, or fails with `AlreadyExists`. The file may keep its old name too. A file system
/// that has neither such a rename nor hard links gives `Unsupported`.
pub fn rename_new(file: &Path, name: &Path) -> io::Result<()> {
    match rename_with(file, name, RenameFlags::NOREPLACE) {
        Err(error) if error.kind() == ErrorKind::Unsupported => fs::hard_link(file, name).map_err(or_unsupported),
        renamed => renamed,
    }
}

/// The nearest that such a file system comes to it. A file that takes the name between the look and the rename is lost.
pub fn rename_if_free(file: &Path, name: &Path) -> io::Result<()> {
    if access::look_at_name(name)?.is_some() { Err(ErrorKind::AlreadyExists.into()) } else { fs::rename(file, name) }
}

/// Exchanges two names in one step. NFS cannot, and gives `Unsupported`.
pub fn exchange(one: &Path, other: &Path) -> io::Result<()> {
    rename_with(one, other, RenameFlags::EXCHANGE)
}

fn rename_with(file: &Path, name: &Path, flags: RenameFlags) -> io::Result<()> {
    renameat_with(CWD, file, CWD, name, flags).map_err(|error| or_unsupported(error.into()))
}

/// File systems have many ways to say that they lack a call.
fn or_unsupported(error: io::Error) -> io::Error {
    let ways = [Errno::INVAL, Errno::NOSYS, Errno::PERM, Errno::NOTSUP, Errno::OPNOTSUPP];
    if Errno::from_io_error(&error).is_some_and(|it| ways.contains(&it)) {
        ErrorKind::Unsupported.into()
    } else {
        error
    }
}

/// Makes a name durable. A folder that may not be read, or whose file system has no such call, cannot be helped.
pub fn sync_folder_of(file: &Path) -> io::Result<()> {
    use ErrorKind::{InvalidInput, PermissionDenied, Unsupported};
    match File::open(folder_of(file)).and_then(|folder| folder.sync_all()) {
        Err(error) if matches!(error.kind(), InvalidInput | PermissionDenied | Unsupported) => Ok(()),
        synced => synced,
    }
}

/// Makes the folders that a file needs, durably.
pub fn make_folders_for(file: &Path) -> io::Result<()> {
    let file = &std::path::absolute(file)?;
    let missing: Vec<_> = file.ancestors().skip(1).take_while(|folder| !folder.exists()).collect();
    access::make_folders_for(file)?;
    missing.into_iter().try_for_each(|folder| sync_folder_of(&to_write(folder)?))
}

pub(super) fn folder_of(file: &Path) -> &Path {
    file.parent().expect("the path is absolute and names a file")
}
