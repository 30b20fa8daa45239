//! Lists the versions of an output, and brings one back.

use std::collections::BTreeSet;
use std::io;

use seamline_io::OutputError;
use seamline_store::Place;
use serde::Serialize;

use crate::draft::{Contents, Draft, Original, Part, Published, Terms, Writer};
use crate::files::{self, AUXILIARY, Files};
use crate::group::Group;
use crate::layout::{number_in, suffixed};
use crate::log::Log;
use crate::patching::{self, PACK_PREFIX};
use crate::removal::Origin;
use crate::sharing::Salvage;
use crate::state::{Area, Author, DraftId, KeptId, Version};
use crate::storage::{Detail, each, unless_absent, unless_denied};
use crate::zarr;

/// So many files are brought back at once. A chunk is held whole meanwhile.
const FILES_AT_ONCE: usize = 16;

/// For how long a version is there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kept {
    /// It is at OUT.
    Current,
    /// Until it expires, most often with the next commit.
    Previous,
    /// Until somebody removes it, since it was edited or is not ours.
    SetAside,
    /// The map is gone, but sidecars that we did not write are left.
    OnlySidecars,
    /// The index of a `.vrt` is gone. Its pieces are left, since it may only have been moved.
    OnlyPieces,
}

/// One of an output's versions.
#[derive(Debug)]
pub struct Listed {
    /// By this it is [brought back](Log::restore).
    pub name: String,
    /// For how long it is there.
    pub kept: Kept,
    /// Where its files are.
    pub place: Place,
    /// Their size, with that of its pieces.
    pub bytes: u64,
    /// What was committed under its number, if anything was.
    pub version: Option<Version>,
}

impl Log {
    /// The versions that are there, the oldest first.
    pub fn versions(&self) -> io::Result<Vec<Listed>> {
        let Log { storage, layout, tail, .. } = self;
        let mut names = storage.entries(&layout.all_kept())?;
        names.sort_by_cached_key(|name| (number_in(name), name.clone()));
        let list = |name: &Option<String>| {
            let place = name.as_ref().map_or_else(|| layout.out.clone(), |name| layout.kept(name));
            let found =
                if name.is_some() { storage.map(&place, Detail::Sizes) } else { self.shown(tail, Detail::Sizes) };
            let found = match found {
                // Kept versions are only for the map's writers.
                Err(why) if why.kind() == io::ErrorKind::PermissionDenied && why.raw_os_error().is_some() => {
                    return Ok(None);
                }
                found => found?,
            };
            let is = |id: KeptId| name.as_ref() == Some(&id.to_string());
            let retained = tail.retained.iter().find(|(id, _)| is(*id));
            let spare = tail.spares().find(|(id, _)| is(*id)).map(|(_, version)| version.clone());
            let expiry = tail.expiries.iter().find(|(id, _)| is(*id));
            let number = name.as_deref().map_or(Some(tail.version()), number_in);
            let (kept, version) = match retained {
                _ if found.is_empty() => return Ok(None),
                _ if !files::has_map(&found) => (Kept::OnlySidecars, None),
                _ if name.is_none() => (Kept::Current, tail.current.clone()),
                _ if spare.is_some() => (Kept::Previous, spare),
                _ if expiry.map_or(Ok(None), |&it| self.remains(it))?.is_some() => return Ok(None),
                // A later install may be in the middle of keeping it.
                None if number >= Some(tail.version() - u64::from(tail.is_pending)) && self.has_moved_on()? => {
                    return Ok(None);
                }
                Some(&(_, Some(commit))) => (Kept::SetAside, self.record(commit)?.and_then(|it| it.state.current)),
                _ => (Kept::SetAside, None),
            };
            let pieces: u64 = version.iter().flat_map(|it| &it.folders).map(|folder| folder.bytes).sum();
            let has_number = retained.is_some() || kept != Kept::SetAside;
            let name =
                number.filter(|_| has_number).map_or_else(|| name.clone().unwrap_or_default(), |it| it.to_string());
            Ok(Some(Listed { name, kept, place, bytes: files::bytes(&found) + pieces, version }))
        };
        let listed = each(storage.width(), names.into_iter().map(Some).chain([None]), list)?;
        let listed: Vec<_> = listed.into_iter().flatten().collect();
        Ok(self.lone_pieces(&listed)?.into_iter().chain(listed).collect())
    }

    /// The folders of pieces that no index is known to show.
    fn lone_pieces(&self, listed: &[Listed]) -> io::Result<Vec<Listed>> {
        let Log { storage, layout, tail, .. } = self;
        let names =
            if layout.is_mosaic() { unless_denied(storage.entries(&layout.area(Area::Pieces)))? } else { Vec::new() };
        let mut lone = BTreeSet::from_iter(names.iter().filter_map(|name| DraftId::parse(name)));
        lone.retain(|draft| listed.iter().flat_map(|it| &it.version).all(|it| !it.has_folder(Area::Pieces, *draft)));
        if lone.is_empty() {
            return Ok(Vec::new());
        }
        let shown = match self.shown_by_copies(|_| true).and_then(|it| Ok(&it | &self.shown_by(&layout.out)?)) {
            Err(why) if why.kind() == io::ErrorKind::PermissionDenied => return Ok(Vec::new()),
            shown => shown?,
        };
        let list = |&&draft: &&DraftId| {
            if !tail.pinned.contains(&draft) && (!tail.has_ended(draft) || self.origin_of(draft)? != Origin::Committed)
            {
                return Ok(None);
            }
            let place = layout.folder(Area::Pieces, draft);
            let bytes = files::bytes(&storage.files(&place, Detail::Sizes)?);
            Ok((bytes > 0).then(|| Listed { name: "-".into(), kept: Kept::OnlyPieces, place, bytes, version: None }))
        };
        Ok(each(storage.width(), lone.difference(&shown), list)?.into_iter().flatten().collect())
    }

    /// Whether an install is under way, or may have begun since the log was read.
    fn has_moved_on(&self) -> io::Result<bool> {
        Ok(self.tail.is_pending || self.record(self.tail.at.number + 1)?.is_some())
    }

    /// Publishes a copy of a kept version as the next one. The output stays its user's.
    pub fn restore(&self, kept: &Listed) -> Result<Published, OutputError> {
        Ok(Log::restore_together(&[(self, kept)])?.remove(0))
    }

    /// The same for several outputs, by one commit in the log of the first.
    pub fn restore_together(all: &[(&Log, &Listed)]) -> Result<Vec<Published>, OutputError> {
        let (mut drafts, mut sources) = (Vec::new(), Vec::new());
        for &(log, kept) in all {
            if matches!(kept.kept, Kept::OnlySidecars | Kept::OnlyPieces) {
                return Err(log.unusable(format_args!("{} holds no whole map", kept.place)));
            }
            let version = log.as_it_was_kept(kept).map_err(|cause| log.failed(cause))?;
            let Author { user, job } = version.author.clone();
            let writer = Writer { user, job, ..Writer::default() };
            drafts.push(Draft::new(log.clone(), Terms { writer, overwrite: true }));
            let found = log.storage.map(&kept.place, Detail::Sizes).map_err(|cause| log.failed(cause))?;
            let salvage = log.salvage(&version).map_err(|cause| log.failed(cause))?;
            log.check_whole(&kept.place, &found, &salvage.spoilt)?;
            sources.push((log, &kept.place, found, salvage, version));
        }
        Group::claim(drafts.iter_mut().map(|draft| (draft.log.position(), draft)))?;
        let group = Group::new(drafts.iter().cloned());
        let publish = || {
            let copy = |(draft, (log, map, found, salvage, version)): (&Draft, (&Log, _, _, _, Version))| {
                log.copy_version(map, found, salvage, &version, draft)
            };
            let contents = drafts.iter().zip(sources).map(copy).collect::<Result<Vec<_>, _>>()?;
            group.commit(&Vec::from_iter(&contents), &|_, _| Ok(()))
        };
        publish().inspect_err(|_| group.abandon())
    }

    /// A listed version, with the stamps of its kept files if it was found to be as written. In a store they are not those of
    /// its commit, which is all that a state knows of one that is retained.
    fn as_it_was_kept(&self, kept: &Listed) -> io::Result<Version> {
        let version = kept.version.clone().unwrap_or_default();
        let retained = self.tail.retained.iter().find(|(id, _)| self.layout.kept(id) == kept.place);
        let Some(&(id, Some(commit))) = retained else { return Ok(version) };
        for number in commit.. {
            match self.record(number)?.map(|record| record.state) {
                Some(state) if state.retained.iter().all(|(other, _)| *other != id) => {
                    if let Some((_, spare)) = state.spares().find(|(other, _)| *other == id) {
                        return Ok(spare.clone());
                    }
                }
                _ => break,
            }
        }
        Ok(version)
    }

    /// Fills a draft with a version that is kept at `map`, where these files have been `found`. It is to replace only the
    /// version that this reading of the log knows, since a later one may let those files expire.
    fn copy_version(
        &self,
        map: &Place,
        mut found: Files,
        Salvage { shared, spoilt }: Salvage,
        version: &Version,
        draft: &Draft,
    ) -> Result<Contents, OutputError> {
        let contents = Contents {
            shared,
            parent: Some(self.tail.version()),
            about: version.about.clone(),
            is_provisional: version.is_provisional,
            mark: version.mark.clone(),
            ..Contents::default()
        };
        let (mut rebuilt, mut has_edits) = (Vec::new(), false);
        if !spoilt.is_empty() {
            (rebuilt, has_edits) = draft.rebuild(map, version, &spoilt)?;
            found.remove("");
        }
        let was_patched = patching::was_patched(&found);
        let mut contents = self.copy(map, found, draft, contents)?;
        if was_patched {
            self.add_originals(map, version, draft, &mut contents)?;
        }
        contents.parts.extend(rebuilt);
        // Only now, since it may have been edited while it was copied.
        let found = self.storage.map(map, Detail::Tags).map_err(|cause| self.failed(cause))?;
        let (found, written) = (files::stamps(&found), version.stamps.clone().unwrap_or_default());
        let original = Original {
            place: map.clone(),
            is_foreign: version.is_foreign || has_edits || found.map != written.map,
            has_foreign_sidecar: version.has_foreign_sidecar || found.sidecar != written.sidecar,
        };
        Ok(Contents { original: Some(original), ..contents })
    }

    /// Refuses a kept map that has lost any of its files or pieces, but for those that are `rebuilt`.
    fn check_whole(&self, map: &Place, found: &Files, rebuilt: &[DraftId]) -> Result<(), OutputError> {
        let Log { storage, layout, tail, .. } = self;
        let failed = |cause| self.failed(cause);
        // Of a Zarr in a store, a few files may have been set aside by themselves.
        let has_top = ["/.zgroup", "/.zarray", "/zarr.json"].iter().any(|top| found.contains_key(*top));
        let is_a_fragment =
            matches!(map, Place::Url(_)) && layout.is_zarr() && !has_top && !patching::was_patched(found);
        if is_a_fragment || files::essential(found).all(|(suffix, _)| files::is_json(suffix)) {
            return Err(self.unusable(format_args!("{map} holds no whole map")));
        }
        let count = files::essential(found).count();
        if let Some((_, all)) = tail.file_counts.iter().find(|(id, all)| layout.kept(id) == *map && count < *all) {
            let fix = "if that is meant, copy it back by hand";
            return Err(self.unusable(format_args!("{map} has only {count} of its {all} files; {fix}")));
        }
        let drafts = if layout.is_mosaic() { self.shown_by(map).map_err(failed)? } else { Default::default() };
        for pieces in drafts
            .into_iter()
            .filter(|it| it.claim.is_in_log_of(tail.at) && !rebuilt.contains(it))
            .map(|it| layout.folder(Area::Pieces, it))
        {
            if !files::has_map(&storage.files(&pieces, Detail::Sizes).map_err(failed)?) {
                return Err(self.lost_pieces(&pieces));
            }
        }
        Ok(())
    }

    pub(crate) fn lost_pieces(&self, folder: &Place) -> OutputError {
        self.unusable(format_args!("that version's pieces have been removed from {folder}"))
    }

    fn copy(&self, map: &Place, found: Files, draft: &Draft, mut contents: Contents) -> Result<Contents, OutputError> {
        let failed = |cause| self.failed(cause);
        let missing = |file: &Place| {
            let why = format!("{file} is a link, or is gone; copy that version back by hand");
            io::Error::new(io::ErrorKind::Unsupported, why)
        };
        let read = |file: &Place| self.storage.read(file)?.ok_or_else(|| missing(file));
        let mut large = Vec::new();
        draft.make_room_for(&if found.contains_key("") || self.layout.is_mosaic() {
            Part::File
        } else {
            Part::Inner(String::new())
        })?;
        // In a store, an empty object is the marker of a folder.
        let may_be_empty = |suffix: &str| matches!(map, Place::Path(_)) && zarr::array_of(suffix).is_none();
        for (suffix, file) in found.into_iter().filter(|(suffix, file)| file.size > 0 || may_be_empty(suffix)) {
            let (source, suffix) = (suffixed(map, &suffix), patching::suffix_at_out(&suffix).to_owned());
            if files::is_json(&suffix) || suffix == AUXILIARY || files::COORDINATES.contains(&&*suffix) {
                contents.metadata.insert(suffix, read(&source).map_err(failed)?);
                continue;
            }
            let part = match suffix.strip_prefix('/') {
                Some(path) => Part::Inner(path.into()),
                None if suffix.is_empty() => Part::File,
                None => Part::Sidecar(suffix),
            };
            draft.make_room_for(&part)?;
            large.push((part, source, file.size));
        }
        let is_gzip = |path: &str| {
            let array = contents.metadata.get(&format!("/{}/.zarray", path.split('/').next()?))?;
            Some(serde_json::from_slice::<serde_json::Value>(array).ok()?["compressor"]["id"] == "gzip")
        };
        let copy = |(part, source, size): &&(Part, Place, u64)| {
            Ok(match part {
                Part::Inner(path) if is_gzip(path) == Some(true) && !files::is_incidental(path) => {
                    draft.put_chunk(path.clone(), read(source)?)
                }
                _ => draft.put(
                    part,
                    &mut unless_absent(self.storage.open(source, *size))?.ok_or_else(|| missing(source))?,
                    *size,
                ),
            })
        };
        let copied = each(self.storage.width().min(FILES_AT_ONCE), &large, copy).map_err(failed)?;
        copied.into_iter().collect::<Result<(), _>>()?;
        contents.parts = large.into_iter().map(|(part, ..)| part).collect();
        Ok(contents)
    }

    /// Adds to the copy of a [patched](patching) version, which is kept at `map`, the chunks that had stayed at OUT.
    fn add_originals(
        &self,
        map: &Place,
        version: &Version,
        draft: &Draft,
        contents: &mut Contents,
    ) -> Result<(), OutputError> {
        let lost = || {
            self.unusable(format_args!(
                "{map} has only the files that an update has replaced, and the copies of the others are lost"
            ))
        };
        let failed = |cause| self.failed(cause);
        if self.incomplete(&version.folders).map_err(failed)?.is_some() {
            return Err(lost());
        }
        let whole = self.with_parts(version.clone())?;
        let packs = Vec::from_iter(whole.names(Area::Extras).filter(|name| name.starts_with(PACK_PREFIX)));
        let with_slashes = contents.metadata.keys().filter(|array| zarr::has_slash(&contents.metadata, array));
        let renamed = Vec::from_iter(with_slashes.map(|array| array.trim_end_matches(".zarray").to_owned()));
        let restore = |name: &str| {
            let content = whole.read_extras(&[name], u64::MAX)?.remove(0);
            let mut parts = Vec::new();
            for (path, chunk) in content.and_then(|content| patching::unpack(&content)).ok_or_else(lost)? {
                let path = zarr::name_at_out(&format!("/{path}"), &renamed).split_off(1);
                let part = Part::Inner(path.clone());
                if !contents.parts.contains(&part) {
                    draft.make_room_for(&part)?;
                    draft.put_chunk(path, chunk)?;
                    parts.push(part);
                }
            }
            Ok(parts)
        };
        let restored =
            each(self.storage.width().min(FILES_AT_ONCE), &packs, |name| Ok(restore(name))).map_err(failed)?;
        let restored = restored.into_iter().collect::<Result<Vec<_>, OutputError>>()?;
        if restored.is_empty() {
            return Err(lost());
        }
        contents.parts.extend(restored.concat());
        Ok(())
    }
}
