//! Installs a version by renames.
//!
//! An installer may freeze between any look and the call that follows, so a look alone protects nothing. Instead it
//! moves everything that enters or leaves OUT through a folder of its own, whose name is never used again. The next
//! installer takes over what is in that folder, and removes it. Every later move of the first then fails in the file
//! system itself.
//!
//! Nothing at OUT is ever overwritten. It is exchanged for the new map, and then kept. Where names cannot be exchanged it
//! is moved out first, and OUT is absent for that instant.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use seamline_io::{access, names};
use seamline_store::Place;

use super::permissions::{Permissions, narrow};
use super::{Disk, path_of};
use crate::files::{self, SIDECARS};
use crate::layout::{SHARED, number_in, suffixed};
use crate::state::{Area, KeptId, Version};
use crate::storage::{Detail, Installed, IsPending, Plan, Storage, unless_absent};
use crate::{nonce, random};

/// An installer that has been taken over from tries again so often, after up to twice as long each time.
const TRIES: u32 = 20;

/// How the names in an installer's folder begin. Then come a nonce and the file's suffix.
/// The first is the new map, or after an exchange the old one. The second has come from OUT. The third is a copy.
const PASSING: &str = "passing-";
const DISPLACED: &str = "displaced-";
const COPY: &str = "copy-";

struct Installer<'a> {
    disk: &'a Disk,
    version: &'a Version,
    out: &'a Place,
    staged: Place,
    own: Place,
}

pub(super) fn install(
    disk: &Disk,
    version: &Version,
    plan: &Plan,
    is_pending: IsPending,
) -> io::Result<Option<Installed>> {
    let layout = &disk.layout;
    let mut tries = 0;
    let is_whole = loop {
        let own = layout.installs().join(&format!("{}-{}", version.number, nonce()));
        let installer =
            Installer { disk, version, out: &layout.out, staged: layout.staged(version.draft, SHARED), own };
        let outcome = installer.run(plan, is_pending);
        // If anything is left in it, it stays for the next installer.
        let _ = fs::remove_dir(&*disk.pin(&installer.own)?);
        match outcome {
            Ok(Some(is_whole)) => break is_whole,
            Ok(None) => return Ok(None),
            Err(error) if is_takeover(&error) && tries < TRIES => tries += 1,
            Err(error) => return Err(error),
        }
        std::thread::sleep(Duration::from_micros(random() % (100 << tries)));
    };
    let kept = disk.map(&layout.kept(version.displaces()), Detail::Tags)?;
    Ok(Some(Installed { stamps: version.stamps.clone().filter(|_| is_whole), displaced: kept.clone(), kept }))
}

fn is_takeover(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle)
}

impl Installer<'_> {
    /// Says whether the version is at OUT, unless somebody else has finished the install.
    fn run(&self, plan: &Plan, is_pending: IsPending) -> io::Result<Option<bool>> {
        if !self.take_over(is_pending)? {
            return Ok(None);
        }
        let new = match self.sort_inheritance()? {
            Some(new) => Some(new),
            // Another process of the same job may have staged it again.
            None if self.may_be_in_place(plan)? && self.is_the_version(self.out)? => None,
            None => self.take_staged(plan)?,
        };
        if let Some(new) = &new {
            self.keep_private(new)?;
            self.remove_old_sidecars()?;
            self.put_at(new, "")?;
        }
        let is_whole = new.is_some() || self.is_the_version(self.out)?;
        if is_whole {
            self.add_sidecars()?;
            self.disk.sync_name(self.out)?;
        }
        // What it did not find may have been taken by another installer.
        if self.others()?.is_empty() { Ok(Some(is_whole)) } else { Err(ErrorKind::NotFound.into()) }
    }

    /// The folders of the other installers. It fails if its own is gone.
    fn others(&self) -> io::Result<Vec<String>> {
        let mut names = self.disk.entries(&self.own.parent())?;
        let own = names.iter().position(|name| *name == self.own.file_name()).ok_or(ErrorKind::NotFound)?;
        names.remove(own);
        names.retain(|name| number_in(name).is_some());
        Ok(names)
    }

    /// Stops all other installers, unless this one is late. Each makes its folder before it looks, so of any two, one
    /// sees the other.
    fn take_over(&self, is_pending: IsPending) -> io::Result<bool> {
        self.disk.make_shared(&self.own)?;
        loop {
            let others = self.others()?;
            if others.iter().any(|name| number_in(name) > Some(self.version.number)) || !is_pending()? {
                return Ok(false);
            }
            if others.is_empty() {
                return Ok(true);
            }
            for other in others.iter().map(|name| self.own.parent().join(name)) {
                for name in self.disk.entries(&other)? {
                    self.disk.rename(&other.join(&name), &self.own.join(&name))?;
                }
                match fs::remove_dir(&*self.disk.pin(&other)?) {
                    Err(error) if error.kind() != ErrorKind::DirectoryNotEmpty && !is_takeover(&error) => {
                        return Err(error);
                    }
                    _ => {}
                }
            }
        }
    }

    /// Keeps what other installers had taken from OUT, and gives the new map if one of them had that.
    fn sort_inheritance(&self) -> io::Result<Option<Place>> {
        let identity = |file: fs::Metadata| (file.is_file() && file.nlink() > 1).then(|| (file.dev(), file.ino()));
        let at_out = self.disk.look(self.out)?.and_then(identity);
        let mut new = None;
        for name in self.disk.entries(&self.own)? {
            let entry = self.own.join(&name);
            let is_at_out = at_out.is_some() && self.disk.look(&entry)?.and_then(identity) == at_out;
            if name.starts_with(DISPLACED) {
                self.keep(&entry, name.find('.').map_or("", |start| &name[start..]))?;
            } else if !name.starts_with(PASSING) || is_at_out {
                fs::remove_file(&*self.disk.pin(&entry)?)?;
            } else if new.is_none() && self.is_the_version(&entry)? {
                new = Some(entry);
            } else {
                self.keep(&entry, "")?;
            }
        }
        Ok(new)
    }

    /// Whether the map that was at OUT has left, so that the same bytes there would be the new one.
    fn may_be_in_place(&self, plan: &Plan) -> io::Result<bool> {
        Ok(plan.replaced.is_empty() || self.disk.look(&self.disk.layout.kept(self.version.displaces()))?.is_some())
    }

    fn is_the_version(&self, map: &Place) -> io::Result<bool> {
        let found = files::stamps(&self.disk.files(map, Detail::Tags)?);
        Ok(self.version.stamps.as_ref().is_some_and(|stamps| stamps.map == found.map))
    }

    /// Takes the new map out of its draft, if all its parts are there.
    fn take_staged(&self, plan: &Plan) -> io::Result<Option<Place>> {
        let found = self.disk.map(&self.staged, Detail::Sizes)?;
        let mut parts = plan.steps.iter().flat_map(|step| &step.parts);
        // Format 3 has versions without any files.
        if found.is_empty() || !parts.all(|(suffix, &size)| found.get(suffix).is_some_and(|file| file.size == size)) {
            return Ok(None);
        }
        let new = self.entry(PASSING, "");
        self.disk.rename(&self.staged, &new)?;
        Ok(Some(new))
    }

    /// The old map may have been made private since the commit.
    fn keep_private(&self, new: &Place) -> io::Result<()> {
        let Some(old) = Permissions::of(path_of(self.out))? else { return Ok(()) };
        for file in SIDECARS.map(|suffix| suffixed(&self.staged, suffix)).iter().chain([new]) {
            unless_absent(access::to_write(path_of(file)).and_then(|file| narrow(&file, path_of(self.out))))?;
        }
        for pieces in self.version.folders.iter().filter(|it| it.area == Area::Pieces) {
            old.restrict(&access::to_write(path_of(&self.disk.layout.folder(pieces.area, pieces.draft)))?, false)?;
        }
        Ok(())
    }

    fn entry(&self, kind: &str, suffix: &str) -> Place {
        self.own.join(&format!("{kind}{}{suffix}", nonce()))
    }

    /// Moves a file out of its own folder to OUT, or to the name of a sidecar, and keeps whatever is there.
    fn put_at(&self, new: &Place, suffix: &str) -> io::Result<()> {
        use ErrorKind::{AlreadyExists, DirectoryNotEmpty, Unsupported};
        let (disk, target) = (self.disk, suffixed(self.out, suffix));
        let source = disk.pin(new)?;
        loop {
            let renamed = match disk.system.rename_new(&source, &disk.pin(&target)?) {
                Err(error) if error.kind() == Unsupported => names::rename_if_free(&source, &disk.pin(&target)?),
                renamed => renamed,
            };
            match renamed {
                Ok(()) => return unless_absent(fs::remove_file(&*disk.pin(new)?)).map(drop),
                Err(error) if !matches!(error.kind(), AlreadyExists | DirectoryNotEmpty) => return Err(error),
                Err(_) if !suffix.is_empty() => self.displace(suffix)?,
                Err(_) => match disk.system.exchange(&source, &disk.pin(&target)?) {
                    Err(error) if error.kind() == Unsupported => {
                        let old = self.entry(DISPLACED, suffix);
                        disk.rename(&target, &old)?;
                        return self.put_at(new, suffix).and_then(|()| self.keep(&old, suffix));
                    }
                    exchanged => return exchanged.and_then(|()| self.keep(new, suffix)),
                },
            }
        }
    }

    fn displace(&self, suffix: &str) -> io::Result<()> {
        let old = self.entry(DISPLACED, suffix);
        let file = suffixed(self.out, suffix);
        self.disk
            .rename(&file, &old)
            .map_err(|why| io::Error::new(why.kind(), format!("{file} cannot be moved: {why}")))?;
        self.keep(&old, suffix)
    }

    /// Moves a file out of its own folder to the kept versions. No other installer can take the name meanwhile.
    fn keep(&self, entry: &Place, suffix: &str) -> io::Result<()> {
        let (disk, id) = (self.disk, self.version.displaces());
        let mut kept = suffixed(&disk.layout.kept(id), suffix);
        if disk.look(&kept)?.is_some() {
            kept = suffixed(&disk.layout.kept(KeptId { key: random() as u32, ..id }), suffix);
        }
        disk.make_shared(&kept.parent())?;
        if let Some(permissions) = Permissions::of(path_of(self.out))?.or(Permissions::of(path_of(entry))?) {
            permissions.restrict(&disk.pin(&kept.parent())?, true)?;
        }
        disk.rename(entry, &kept)?;
        disk.sync_name(&kept)
    }

    /// No map ever lies beside the sidecar of another. If the two have the same, as they do night after night, it stays.
    fn remove_old_sidecars(&self) -> io::Result<()> {
        // If one cannot be moved, the old map still has the names of its classes.
        for suffix in SIDECARS.into_iter().rev() {
            let sidecar = suffixed(self.out, suffix);
            if self.disk.look(&sidecar)?.is_none_or(|found| found.is_dir()) {
                continue;
            }
            let kept = suffixed(&self.disk.layout.kept(self.version.displaces()), suffix);
            if !self.has_sidecar(suffix)? {
                self.displace(suffix)?;
            } else if self.disk.look(self.out)?.is_some() && self.disk.look(&kept)?.is_none() {
                self.keep(&self.copy(&sidecar)?, suffix)?;
            }
        }
        // Those beside a link may be on another file system, so they are copied.
        for (link, suffix) in self.disk.layout.link.iter().flat_map(|link| SIDECARS.map(|suffix| (link, suffix))) {
            let sidecar = suffixed(link, suffix);
            match self.disk.look(&sidecar)? {
                Some(found) if found.is_file() => self.keep(&self.copy(&sidecar)?, suffix)?,
                Some(found) if found.is_symlink() && self.leads_to_a_sidecar(&sidecar, suffix)? => {}
                _ => continue,
            }
            fs::remove_file(&*self.disk.pin(&sidecar)?)?;
        }
        Ok(())
    }

    /// Whether a link leads to such a sidecar of any map. It would outlast a change of the link to OUT, and then give one
    /// map the class names of another.
    fn leads_to_a_sidecar(&self, link: &Place, suffix: &str) -> io::Result<bool> {
        Ok(fs::read_link(&*self.disk.pin(link)?)?.to_string_lossy().ends_with(suffix))
    }

    /// Whether the version has this sidecar, and it is in place.
    fn has_sidecar(&self, suffix: &str) -> io::Result<bool> {
        let own = self.disk.files(&suffixed(&self.staged, suffix), Detail::Tags)?;
        Ok(!own.is_empty() && own == self.disk.files(&suffixed(self.out, suffix), Detail::Tags)?)
    }

    fn add_sidecars(&self) -> io::Result<()> {
        for suffix in SIDECARS {
            let (staged, sidecar) = (suffixed(&self.staged, suffix), suffixed(self.out, suffix));
            let Some(permissions) = Permissions::of(path_of(&staged))? else { continue };
            if self.has_sidecar(suffix)? {
                permissions.give_to(&self.disk.pin(&sidecar)?)?;
            } else {
                self.put_at(&self.copy(&staged)?, suffix)?;
            }
        }
        Ok(())
    }

    /// Copies a file into its own folder.
    fn copy(&self, file: &Place) -> io::Result<Place> {
        let copy = self.entry(COPY, "");
        self.disk.put(self.version.draft, &copy, &mut self.disk.open_file(file)?, 0)?;
        Permissions::of(path_of(file))?.ok_or(ErrorKind::NotFound)?.give_to(&self.disk.pin(&copy)?)?;
        Ok(copy)
    }
}
