//! Replaces only what has been seen at an output, and nothing that has come since.
//!
//! No rename names the file that it replaces. But one can be told to replace nothing, and one can exchange two names, so
//! that what came out can be looked at and put back.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::SystemTime;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use super::staged::sync_folder_of;
use crate::access::{look_at_name, to_write};

/// What had a name at some moment: nothing, or a file of this length and time of modification. A rename keeps both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seen(Option<(u64, SystemTime)>);

impl Seen {
    /// What has this name now. A link is not followed.
    pub fn at(path: &Path) -> io::Result<Seen> {
        Ok(Seen(look_at_name(path)?.map(|found| (found.len(), found.modified().expect("Unix tells that")))))
    }

    fn is_at(self, path: &Path) -> bool {
        Seen::at(path).is_ok_and(|now| now == self)
    }

    /// Puts a file in the place of the output at which this was seen, in one step and durably, unless something else is
    /// there by now. The file must lie in a folder of its writer's own, since the old one passes through its name.
    pub fn replace(self, file: &Path, output: &Path) -> io::Result<()> {
        let new = to_write(file)?;
        let old = to_write(output)?;
        if !self.is_at(&old) {
            return Err(written_meanwhile());
        }
        let replaced = match self.0 {
            None => rename_to_free_name(&new, &old),
            Some(_) => exchange_if(&new, &old, |found| self.is_at(found)),
        };
        match replaced {
            Err(error) if error.kind() == ErrorKind::Unsupported && self.is_at(&old) => fs::rename(&*new, &*old)?,
            Err(error) if matches!(error.kind(), ErrorKind::Unsupported | ErrorKind::AlreadyExists) => {
                return Err(written_meanwhile());
            }
            replaced => replaced?,
        }
        sync_folder_of(&old)?;
        // It costs only room.
        let _ = fs::remove_file(&*new);
        Ok(())
    }
}

/// It may leave the file its old name too. A file system that has no way to do it gives `Unsupported`.
fn rename_to_free_name(file: &Path, name: &Path) -> io::Result<()> {
    let is_final = |error: &io::Error| matches!(error.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound);
    match renameat_with(CWD, file, CWD, name, RenameFlags::NOREPLACE).map_err(io::Error::from) {
        Err(error) if !is_final(&error) => {}
        renamed => return renamed,
    }
    fs::hard_link(file, name).map_err(|error| if is_final(&error) { error } else { ErrorKind::Unsupported.into() })
}

/// Exchanges two names, and undoes that unless what came out of `old` may go. A file system that cannot exchange them
/// gives `Unsupported`.
pub(super) fn exchange_if(new: &Path, old: &Path, may_go: impl Fn(&Path) -> bool) -> io::Result<()> {
    let exchange = || renameat_with(CWD, new, CWD, old, RenameFlags::EXCHANGE);
    let own = Seen::at(new)?;
    exchange().map_err(|error| if error == Errno::NOENT { ErrorKind::NotFound } else { ErrorKind::Unsupported })?;
    if may_go(new) {
        return Ok(());
    }
    match exchange() {
        // A later writer has cleared it away, so the exchange stands.
        Err(Errno::NOENT) if old.exists() => return Ok(()),
        Err(_) => fs::rename(new, old)?,
        // The output has been written once more, and that is the file which its writer wants there.
        Ok(()) if new.is_file() && !own.is_at(new) => exchange()?,
        Ok(()) => {}
    }
    sync_folder_of(old)?;
    Err(written_meanwhile())
}

pub(super) fn written_meanwhile() -> io::Error {
    io::Error::other("it has just been written by something else")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// S33.
    #[test]
    fn a_file_that_comes_just_before_the_last_call_stays() {
        let folder = tempfile::tempdir().unwrap();
        let [new, old] = ["new", "old"].map(|name| folder.path().join(name));
        fs::write(&new, "new").unwrap();
        fs::write(&old, "old").unwrap();
        let seen = Seen::at(&old).unwrap();
        fs::write(&old, "by hand").unwrap();
        assert!(rename_to_free_name(&new, &old).is_err());
        assert!(exchange_if(&new, &old, |found| seen.is_at(found)).is_err());
        assert_eq!(fs::read(&old).unwrap(), b"by hand");

        let overwrite = |_: &Path| fs::write(&old, "by hand again").is_err();
        if exchange_if(&new, &old, overwrite).unwrap_err().kind() != ErrorKind::Unsupported {
            assert_eq!(fs::read(&old).unwrap(), b"by hand again");
        }

        fs::write(&new, "new").unwrap();
        Seen::at(&old).unwrap().replace(&new, &old).unwrap();
        assert!(fs::read(&old).unwrap() == b"new" && !new.exists());
    }
}
