//! The current version of an output, for a writer who makes the next one out of it.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::path::Path;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use seamline_io::OutputError;
use seamline_store::Place;

use crate::draft::{Contents, Draft, Part};
use crate::files::{self, AUXILIARY, Files};
use crate::log::Log;
use crate::patching::PACK_PREFIX;
use crate::state::{Area, Version};
use crate::storage::{Detail, both, each};

/// So many files are carried over at once in a store. Each is held whole meanwhile.
pub(crate) const FILES_AT_ONCE: usize = 128;

/// So many extras are worth copying out of a folder, even if they are most of its files.
const FEW_EXTRAS: usize = 8;

/// A version, with the parts that lie in its folders.
#[derive(Clone)]
pub struct Parent {
    /// That of its output.
    pub log: Log,
    /// What its commit has recorded.
    pub version: Version,
    /// For pieces and for extras, by their names: the latest of the version's folders that has the part, and its size.
    pub(crate) parts: Arc<[BTreeMap<String, (usize, u64)>; 2]>,
    /// For the same, whether all their folders have been found as they were written.
    are_intact: Arc<[OnceLock<bool>; 2]>,
    /// Whether any piece had a mask or another sidecar.
    has_sidecars: bool,
}

impl Log {
    /// Its last version, once its install has ended. `None` if there is none. That OUT shows it is for the caller to check.
    pub fn parent(&self) -> Result<Option<Parent>, OutputError> {
        let log = self.finish_install()?;
        log.current().cloned().map(|version| log.with_parts(version)).transpose()
    }

    /// Lists the folders of one of its versions.
    pub(crate) fn with_parts(&self, version: Version) -> Result<Parent, OutputError> {
        let log = self.clone();
        let folders = Vec::from_iter(version.folders.iter().enumerate().filter(|(_, it)| it.area != Area::Originals));
        let listings = log.list(&Vec::from_iter(folders.iter().map(|it| it.1)), Detail::Sizes);
        let (mut parts, mut are_intact, mut has_sidecars) = ([BTreeMap::new(), BTreeMap::new()], [true; 2], false);
        for (&(number, folder), found) in folders.iter().zip(listings.map_err(|cause| log.refused(cause))?) {
            // An older part of the same name must not take the place of one that is lost.
            if files::essential(&found).count() < folder.parts {
                let gone = format!("files have been removed from {}; leave out --update", log.place_of(folder));
                return Err(log.successor_of(&version).unwrap_or_else(|| log.unusable(gone)));
            }
            let named = files::essential(&found).map(|(suffix, file)| (suffix[1..].to_owned(), (number, file.size)));
            parts[folder.area as usize].extend(named);
            are_intact[folder.area as usize] &= folder.is_intact(&found);
            has_sidecars |= found.keys().any(|suffix| files::is_sidecar(suffix));
        }
        // Only a store gives tags with the sizes, so a difference calls for a closer look.
        let are_intact = are_intact.map(|is_intact| if is_intact { OnceLock::from(true) } else { OnceLock::new() });
        Ok(Parent { log, version, parts: parts.into(), are_intact: are_intact.into(), has_sidecars })
    }

    /// The same for a reader of a map at any path or URL. It writes nothing, and gives `None` if an install is under way.
    pub fn version_at(map: &Path) -> Result<Option<Parent>, OutputError> {
        let log = Log::unread(map)?;
        let log = log.reread().map_err(|cause| log.unusable(cause))?;
        if log.tail.is_pending { Ok(None) } else { log.parent() }
    }

    /// The error for a writer who wants to start from a version, if another has been committed since.
    fn successor_of(&self, version: &Version) -> Option<OutputError> {
        let by = self.reread().ok()?.current().filter(|now| now.commit != version.commit)?.author.to_string();
        Some(OutputError::Overtaken { path: self.place().to_string(), by, since: "this update began" })
    }
}

impl Parent {
    /// What went wrong while it was read, unless the reason is that another version has taken its place.
    pub fn unless_replaced(&self, error: OutputError) -> OutputError {
        self.log.successor_of(&self.version).unwrap_or(error)
    }

    /// Whether its parts were gone before its install was recorded. OUT may show it all the same.
    pub fn is_lost(&self) -> bool {
        self.version.stamps.is_none()
    }

    /// The same version, which has forgotten what it has found out about its pieces and extras.
    pub fn afresh(&self) -> Parent {
        Parent { are_intact: Arc::default(), ..self.clone() }
    }

    /// Whether it [is as written](Parent::is_as_written), and has been given no sidecar that could hide any pixel.
    pub fn is_shown_as_written(&self) -> Result<bool, OutputError> {
        let found = self.log.storage.map(self.log.place(), Detail::Sizes).map_err(|cause| self.log.failed(cause))?;
        let has_own_sidecar = !self.version.has_foreign_sidecar
            && self.version.stamps.as_ref().is_some_and(|it| it.sidecar == files::stamps(&found).sidecar);
        let has_others = found.keys().any(|suffix| suffix != AUXILIARY && files::is_sidecar(suffix));
        Ok(has_own_sidecar && !has_others && !self.has_sidecars && self.is_as_written()?)
    }

    /// Whether the files at OUT have the very bytes that were published, and its pieces had when it first looked.
    pub fn is_as_written(&self) -> Result<bool, OutputError> {
        let Log { storage, tail, .. } = &self.log;
        let at_out = || {
            let found = storage.map(self.log.place(), Detail::Tags)?;
            let is_written = |found: &Files| files::are_as_written(found, &self.version);
            if is_written(&found) {
                return Ok(true);
            }
            // The log is read after the listing, so that it knows each writer whose placed chunks are in that.
            let latest = self.log.follow(tail.at.number + 1, |_| {})?;
            Ok(is_written(&self.log.placed(latest.as_ref().unwrap_or(tail), &found, None)?.hidden_from(found)))
        };
        let checked = both(storage.width(), at_out, || self.has_unchanged(Area::Pieces));
        Ok(checked.map_err(|cause| self.log.failed(cause))? == (true, true))
    }

    /// The same for its extras.
    pub fn has_its_extras_as_written(&self) -> Result<bool, OutputError> {
        self.has_unchanged(Area::Extras).map_err(|cause| self.log.failed(cause))
    }

    fn has_unchanged(&self, area: Area) -> io::Result<bool> {
        let known = &self.are_intact[area as usize];
        if let Some(&is_intact) = known.get() {
            return Ok(is_intact);
        }
        let folders = Vec::from_iter(self.version.folders.iter().filter(|folder| folder.area == area));
        let listings = self.log.list(&folders, Detail::Tags)?;
        Ok(*known.get_or_init(|| folders.iter().zip(&listings).all(|(folder, found)| folder.is_intact(found))))
    }

    /// The paths of the files in OUT, if that is a folder.
    pub fn inner_files(&self) -> Result<Vec<String>, OutputError> {
        let found = self.log.storage.map(self.log.place(), Detail::Sizes).map_err(|cause| self.log.failed(cause))?;
        Ok(files::essential(&found).filter_map(|(suffix, _)| Some(suffix.strip_prefix('/')?.to_owned())).collect())
    }

    /// The names of its parts in an area.
    pub fn names(&self, area: Area) -> impl Iterator<Item = &str> {
        self.parts[area as usize].keys().map(String::as_str)
    }

    /// Where one of those lies.
    pub fn find(&self, area: Area, name: &str) -> Option<Place> {
        let &(folder, _) = self.parts[area as usize].get(name)?;
        Some(self.log.place_of(&self.version.folders[folder]).join(name))
    }

    /// The content of each of some extras, or so many of its first bytes. One that it does not have is `None`.
    pub fn read_extras(&self, names: &[&str], bytes_max: u64) -> Result<Vec<Option<Bytes>>, OutputError> {
        let read = |&&name: &&&str| {
            let Some(place) = self.find(Area::Extras, name) else { return Ok(None) };
            let mut content = vec![0; self.parts[Area::Extras as usize][name].1.min(bytes_max) as usize];
            self.log.storage.open(&place, content.len() as u64)?.read_exact(&mut content)?;
            Ok(Some(content.into()))
        };
        each(self.log.storage.width(), names, read).map_err(|cause| self.unless_replaced(self.log.refused(cause)))
    }

    /// Makes some contents those of its successor, which keeps each extra that they have no part for. Extras are
    /// copied out of a folder that is mostly outdated, so that it can go.
    pub fn bequeath(&self, draft: &Draft, contents: &mut Contents) -> Result<(), OutputError> {
        let own = std::collections::HashSet::<_>::from_iter(contents.parts.clone());
        let mut kept = vec![(Vec::new(), 0); self.version.folders.len()];
        for (name, &(folder, size)) in &self.parts[Area::Extras as usize] {
            if !own.contains(&Part::InPlace(Area::Extras, name.clone())) && !name.starts_with(PACK_PREFIX) {
                kept[folder].0.push(name);
                kept[folder].1 += size;
            }
        }
        // Release 0.6.0 would take the packs in a shared folder for copies of the successor's chunks.
        let has_packs = self.names(Area::Extras).any(|name| name.starts_with(PACK_PREFIX));
        let mut copied = Vec::new();
        for (folder, (names, bytes)) in self.version.folders.iter().zip(kept) {
            let is_mostly_outdated = 4 * bytes < 3 * folder.bytes && bytes < folder.bytes.div_ceil(2).max(1 << 20);
            if has_packs || (is_mostly_outdated && names.len() <= FEW_EXTRAS.max(folder.parts / 2)) {
                let place = self.log.place_of(folder);
                copied.extend(
                    names.into_iter().map(|name| (Part::InPlace(Area::Extras, name.clone()), place.join(name))),
                );
            } else if !names.is_empty() {
                contents.shared.push(folder.clone());
            }
        }
        draft.carry_over(&copied)?;
        contents.parts.extend(copied.into_iter().map(|(part, _)| part));
        contents.parent = Some(self.version.number);
        Ok(())
    }
}

impl Draft {
    /// Gives some parts of one folder the content of files that an earlier version has. On a disk they become links, if
    /// they can. Those in OUT never do: a program that edits one in place would edit the earlier version too.
    pub fn carry_over(&self, parts: &[(Part, Place)]) -> Result<(), OutputError> {
        let storage = &self.log.storage;
        let carry = |(part, source): &&(Part, Place)| {
            if !matches!(part, Part::Inner(_)) && storage.link(source, &self.place_of(part)) {
                return Ok(Ok(()));
            }
            let content = storage.read(source)?.ok_or(io::ErrorKind::NotFound)?;
            Ok(match part {
                Part::Inner(path) => self.put_chunk(path.clone(), content),
                _ => self.put(part, &mut &*content, content.len() as u64),
            })
        };
        let sync = || parts.first().map_or(Ok(()), |(part, _)| storage.sync_links(&self.place_of(part)));
        let carried = each(storage.width().min(FILES_AT_ONCE), parts, carry).and_then(|it| sync().map(|()| it));
        carried.map_err(|cause| self.log.failed(cause))?.into_iter().collect()
    }
}
