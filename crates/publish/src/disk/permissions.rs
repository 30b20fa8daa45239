//! Who may read a file: its owner, its group, its mode and its access control list.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use rustix::fs::{Access, Mode, OFlags, XattrFlags};
use seamline_io::access;

use crate::storage::unless_absent;

const ACL: &str = "system.posix_acl_access";
const ACL_BYTES_MAX: usize = 4096;

const OWNER: u32 = 0o700;
const GROUP: u32 = 0o070;
const OTHERS: u32 = 0o007;
const READ: u32 = 0o444;
const WRITE: u32 = 0o222;
const ENTER: u32 = 0o111;

pub(super) struct Permissions {
    pub is_folder: bool,
    owner: u32,
    group: u32,
    mode: u32,
    acl: Option<Vec<u8>>,
}

impl Permissions {
    /// Those of a file or a folder, if it is there.
    pub fn of(path: &Path) -> io::Result<Option<Permissions>> {
        let Some(found) = access::unless_absent(path.metadata())? else { return Ok(None) };
        let mut acl = [0; ACL_BYTES_MAX];
        let acl = rustix::fs::getxattr(path, ACL, &mut acl).ok().map(|length| acl[..length].to_vec());
        let (owner, group, mode) =
            (found.uid(), found.gid(), found.mode() & if found.is_dir() { 0o3777 } else { 0o777 });
        Ok(Some(Permissions { is_folder: found.is_dir(), owner, group, mode, acl }))
    }

    /// Those for a folder of ours in this one.
    pub fn of_folder(path: &Path) -> io::Result<Permissions> {
        let found = Permissions::of(path)?.ok_or(io::ErrorKind::NotFound)?;
        Ok(Permissions { mode: found.mode | OWNER, ..found })
    }

    /// Lets those read and enter whom the umask has let into this new folder.
    pub fn add_readers_of(&mut self, folder: &Path) -> io::Result<()> {
        self.mode |= Permissions::of(folder)?.map_or(0, |made| made.mode & (READ | ENTER));
        Ok(())
    }

    /// Whoever may read a folder may read a record in it, and only its owner may write that.
    pub fn for_record(self) -> Permissions {
        Permissions { is_folder: false, mode: self.mode & 0o644, ..self }
    }

    /// Gives them to a file of ours, as far as we may. Some file systems have no permissions, and refuse all of this.
    pub fn give_to(&self, path: &Path) -> io::Result<()> {
        let Some(file) = open(path)? else { return Ok(()) };
        let _ = fchown(&file, Some(self.owner), Some(self.group)).or_else(|_| fchown(&file, None, Some(self.group)));
        let has_acl = match &self.acl {
            Some(acl) => rustix::fs::fsetxattr(&file, ACL, acl, XattrFlags::empty()).is_ok(),
            None => {
                // It may have inherited one from its folder.
                let _ = rustix::fs::fremovexattr(&file, ACL);
                true
            }
        };
        // The rights of one group must not go to another.
        let is_same_group = has_acl && file.metadata()?.gid() == self.group;
        set_mode(&file, if is_same_group { self.mode } else { self.mode & (!GROUP | (self.mode & OTHERS) << 3) })
    }

    /// Closes a folder to the group and to the others, if they may not read this map. One that `is_hidden` is only for
    /// the map's writers, since a later `chmod` of the map would not reach it.
    pub fn restrict(&self, folder: &Path, is_hidden: bool) -> io::Result<()> {
        let needed = if is_hidden { READ | WRITE } else { READ };
        let closed: u32 = [GROUP, OTHERS].into_iter().filter(|class| !self.mode & class & needed != 0).sum();
        let Some(folder) = (if closed == 0 { None } else { open(folder)? }) else { return Ok(()) };
        let _ =
            fchown(&folder, Some(self.owner), Some(self.group)).or_else(|_| fchown(&folder, None, Some(self.group)));
        set_mode(&folder, folder.metadata()?.mode() & !closed)
    }
}

/// Takes from a file of ours what its group and the others may not do with another file.
pub(super) fn narrow(file: &Path, other: &Path) -> io::Result<()> {
    let Some((own, limit)) = Permissions::of(file)?.zip(Permissions::of(other)?) else { return Ok(()) };
    let mut allowed = limit.mode;
    if own.is_folder && !limit.is_folder {
        allowed |= (allowed & READ) >> 2;
    }
    // The rights of one group must not go to another.
    if (own.group, own.acl.is_some()) != (limit.group, limit.acl.is_some()) {
        allowed &= !GROUP | (allowed & OTHERS) << 3;
    }
    let excess = own.mode & !allowed & (GROUP | OTHERS);
    let Some(file) = (if excess == 0 { None } else { open(file)? }) else { return Ok(()) };
    set_mode(&file, own.mode & !excess)
}

/// Whether this process must leave a map alone.
pub(super) fn is_protected(map: &Path) -> io::Result<bool> {
    let Some(own) = Permissions::of(map)? else { return Ok(false) };
    Ok(is_anothers(map, own.owner)? || is_read_only(map))
}

/// Whether it can take a file out of its folder.
pub(super) fn may_move(path: &Path, file: &fs::Metadata) -> io::Result<bool> {
    Ok(!is_anothers(path, file.uid())? && !is_read_only(&path.with_file_name(".")))
}

fn is_anothers(file: &Path, owner: u32) -> io::Result<bool> {
    const STICKY: u32 = 0o1000;
    let (folder, user) = (Permissions::of_folder(&file.with_file_name("."))?, rustix::process::geteuid().as_raw());
    Ok(folder.mode & STICKY != 0 && ![0, owner, folder.owner].contains(&user))
}

fn is_read_only(path: &Path) -> bool {
    rustix::fs::access(path, Access::WRITE_OK) == Err(rustix::io::Errno::ACCESS)
}

/// A link that has been put in its place is not followed.
fn open(path: &Path) -> io::Result<Option<File>> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    unless_absent(rustix::fs::open(path, flags, Mode::empty()).map(File::from).map_err(io::Error::from))
}

fn set_mode(file: &File, mode: u32) -> io::Result<()> {
    match file.set_permissions(fs::Permissions::from_mode(mode)) {
        Err(error) if matches!(error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::Unsupported) => Ok(()),
        changed => changed,
    }
}
