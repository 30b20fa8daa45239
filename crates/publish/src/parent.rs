//! The current version of an output, for a writer who makes the next one out of it.

use std::collections::BTreeMap;
use std::io::{self, Read};

use bytes::Bytes;
use seamline_io::OutputError;
use seamline_store::{Place, Tagged};

use crate::draft::{Contents, Draft, Part};
use crate::files::{self, Files};
use crate::log::Log;
use crate::state::{Area, Folder, Version};
use crate::storage::{Detail, both, each};

/// So many files are carried over at once in a store. Each is held whole meanwhile.
const FILES_AT_ONCE: usize = 128;

/// A piece may be large, and passes through in parts.
const PIECES_AT_ONCE: usize = 16;

/// A version, with the parts that lie in its folders.
#[derive(Clone)]
pub struct Parent {
    /// That of its output.
    pub log: Log,
    /// What its commit has recorded.
    pub version: Version,
    /// For each area, by their names: the latest of the version's folders that has the part, and its size.
    parts: [BTreeMap<String, (usize, u64)>; 2],
}

impl Log {
    /// Its last version, once its install has ended. `None` if there is none. That OUT shows it is for the caller to check.
    pub fn parent(&self) -> Result<Option<Parent>, OutputError> {
        let log = self.finish_install()?;
        let Some(version) = log.current().cloned() else { return Ok(None) };
        let list = |folder: &&Folder| log.storage.files(&log.place_of(folder), Detail::Sizes);
        let listings = each(log.storage.width(), &version.folders, list).map_err(|cause| log.refused(cause))?;
        let mut parts = [BTreeMap::new(), BTreeMap::new()];
        for (number, (folder, found)) in version.folders.iter().zip(&listings).enumerate() {
            // An older part of the same name must not take the place of one that is lost.
            if files::essential(found).count() < folder.parts {
                let gone = format!("files have been removed from {}; leave out --update", log.place_of(folder));
                return Err(log.successor_of(&version).unwrap_or_else(|| log.unusable(gone)));
            }
            let named = files::essential(found).map(|(suffix, file)| (suffix[1..].to_owned(), (number, file.size)));
            parts[folder.area as usize].extend(named);
        }
        Ok(Some(Parent { log, version, parts }))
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

    /// Whether the files at OUT, and its pieces, have the very bytes that were published.
    pub fn is_as_written(&self) -> Result<bool, OutputError> {
        let Log { storage, tail, .. } = &self.log;
        let at_out = || {
            let found = storage.map(self.log.place(), Detail::Tags)?;
            let is_written = |found: &Files| {
                !self.version.is_foreign
                    && self.version.stamps.as_ref().is_some_and(|it| it.map == files::stamps(found).map)
            };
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
        let storage = &self.log.storage;
        let check = |folder: &&Folder| {
            Ok(files::stamps(&storage.files(&self.log.place_of(folder), Detail::Tags)?).map == folder.stamp)
        };
        let folders = self.version.folders.iter().filter(|folder| folder.area == area);
        Ok(!each(storage.width(), folders, check)?.contains(&false))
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

    /// Gives its successor copies of some pieces. If they were shared, an edit of one map would change the other.
    pub fn copy_pieces(&self, names: impl Iterator<Item = String>, draft: &Draft) -> Result<Vec<Part>, OutputError> {
        let (storage, failed) = (&self.log.storage, |cause| self.log.failed(cause));
        let with_source = |name: String| {
            let (source, size) = (self.find(Area::Pieces, &name)?, self.parts[Area::Pieces as usize][&name].1);
            Some((Part::InPlace(Area::Pieces, name), source, size))
        };
        let pieces = Vec::from_iter(names.filter_map(with_source));
        pieces.iter().take(1).try_for_each(|(part, ..)| draft.make_room_for(part))?;
        let unless_copied = |&piece @ (part, source, size): &&(Part, Place, u64)| {
            Ok((!storage.copy(source, &draft.place_of(part), *size)?).then(|| piece.clone()))
        };
        let left = each(storage.width().min(FILES_AT_ONCE), &pieces, unless_copied).map_err(failed)?;
        let relay =
            |(part, source, size): &(Part, Place, u64)| Ok(draft.put(part, &mut storage.open(source, *size)?, *size));
        let relayed = each(storage.width().min(PIECES_AT_ONCE), left.into_iter().flatten(), relay).map_err(failed)?;
        relayed.into_iter().collect::<Result<(), _>>()?;
        Ok(pieces.into_iter().map(|(part, ..)| part).collect())
    }

    /// Makes some contents those of its successor, which keeps each extra that they have no part for. Extras are
    /// copied out of a folder that is mostly outdated, so that it can go.
    pub fn bequeath(&self, draft: &Draft, contents: &mut Contents) -> Result<(), OutputError> {
        let own = std::collections::HashSet::<_>::from_iter(contents.parts.clone());
        let mut kept = vec![(Vec::new(), 0); self.version.folders.len()];
        for (name, &(folder, size)) in &self.parts[Area::Extras as usize] {
            if !own.contains(&Part::InPlace(Area::Extras, name.clone())) {
                kept[folder].0.push(name);
                kept[folder].1 += size;
            }
        }
        let mut copied = Vec::new();
        for (folder, (names, bytes)) in self.version.folders.iter().zip(kept) {
            if 4 * bytes < 3 * folder.bytes && bytes < folder.bytes.div_ceil(2).max(1 << 20) {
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
    /// Up to so many of the first bytes of each of some parts, as they are stored.
    pub fn read_heads(&self, parts: &[Part], bytes_max: u64) -> Result<Vec<Vec<u8>>, OutputError> {
        let (storage, failed) = (&self.log.storage, |cause| self.log.failed(cause));
        // Some stores refuse a range that reaches beyond an object's end.
        let found = self.find(parts, Detail::Sizes).map_err(failed)?;
        let read = |(part, file): &(&Part, Option<Tagged>)| {
            let place = self.place_of(part);
            let size = file.as_ref().ok_or_else(|| io::Error::other(format!("its part {place} is missing")))?.size;
            let mut head = vec![0; size.min(bytes_max) as usize];
            storage.open(&place, head.len() as u64)?.read_exact(&mut head).map(|()| head)
        };
        each(storage.width(), parts.iter().zip(found), read).map_err(failed)
    }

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
