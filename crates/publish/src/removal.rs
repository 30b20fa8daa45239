//! The one place that deletes kept versions and pieces.
//!
//! [`State::completed`] says when a version's time is over. It then expires if it is as we wrote it, and no other index shows
//! its pieces. The record lists its files. Anybody may delete those, straight after a look that finds the same again.
//! Whatever could not be read or listed proves nothing. Sidecars that are not ours always stay, since a mask may have been
//! painted by hand.

use std::io;

use seamline_store::{Place, Tagged};

use crate::files::{self, AUXILIARY, Files};
use crate::log::{Event, Inventory, Log};
use crate::state::{Area, DraftId, Folder, KeptId, State, Version};
use crate::storage::{Detail, both, each};

/// What a log says of a draft.
#[derive(PartialEq)]
pub(crate) enum Origin {
    /// It is a copy's of this log.
    Unknown,
    Uncommitted,
    Committed,
}

impl Log {
    /// [Completes](State::completed) an install, and gives the files of the versions that expire.
    pub(crate) fn complete(&self, installed: &State) -> (State, Vec<Inventory>) {
        let mut expired = Vec::new();
        let state = installed.clone().completed(|id, version| {
            self.inventory(installed, id, version).ok().flatten().map(|it| expired.push(it)).is_some()
        });
        expired.iter_mut().for_each(|it| it.pieces.retain(|&(draft, _)| !state.needs(Area::Pieces, draft)));
        (state, expired)
    }

    /// `None` unless the version is as it was written or has been removed, and no copy of its index needs its pieces.
    fn inventory(&self, state: &State, id: KeptId, version: &Version) -> io::Result<Option<Inventory>> {
        let Log { storage, layout, .. } = self;
        // What a later version shares is not deleted with this one. But an edit of its pieces may have been meant for either.
        let later = || state.spares().map(|it| it.1).chain(&state.current).filter(|it| it.number > version.number);
        let is_handed_on = |folder: &Folder| later().any(|later| later.has_folder(folder.area, folder.draft));
        let is_checked = |it: &&Folder| it.area == Area::Pieces || (it.area == Area::Extras && !is_handed_on(it));
        let folders = Vec::from_iter(version.folders.iter().filter(is_checked));
        let kept = || storage.map(&layout.kept(id), Detail::Tags);
        let (mut files, listings) = both(storage.width(), kept, || self.list(&folders, Detail::Tags))?;
        let (found, written) = (files::stamps(&files), version.stamps.clone().unwrap_or_default());
        let are_intact = folders.iter().zip(&listings).all(|(folder, found)| folder.is_intact(found));
        if !are_intact || (files::has_map(&files) && found.map != written.map) {
            return Ok(None);
        }
        files.retain(|it, _| !files::is_incidental(it) || (it == AUXILIARY && found.sidecar == written.sidecar));
        let pieces =
            folders.iter().zip(listings).filter(|(folder, _)| folder.area == Area::Pieces && !is_handed_on(folder));
        let pieces = Vec::from_iter(pieces.map(|(folder, found)| (folder.draft, found)));
        let unpinned = Vec::from_iter(pieces.iter().map(|it| it.0).filter(|it| !state.pinned.contains(it)));
        let own = Vec::from_iter(state.spares().map(|it| it.0).chain(state.expiries.iter().map(|it| it.0)));
        Ok((!self.is_any_shown(&unpinned, &own)?).then_some(Inventory { id, files, pieces }))
    }

    /// Whether a copy of an index shows the pieces of any of these drafts, or a kept one that is not among those `exempt`.
    fn is_any_shown(&self, drafts: &[DraftId], exempt: &[KeptId]) -> io::Result<bool> {
        let is_meant = |name: &String| exempt.iter().all(|id| id.to_string() != *name);
        Ok(!drafts.is_empty() && self.shown_by_copies(is_meant)?.iter().any(|it| drafts.contains(it)))
    }

    /// Deletes what this state does not need, and so no later one. What is left costs only room, until the next try.
    pub(crate) fn collect(&self, state: &State) {
        let drafts = || Ok(self.discard_drafts(state, |draft| state.has_ended(draft)));
        let _ = both(self.storage.width(), drafts, || Ok(self.remove_expired(state)));
    }

    /// Removes the folders of some drafts that have ended, but for those that a version needs, and all pieces of versions.
    pub(crate) fn discard_drafts(&self, state: &State, is_meant: impl Fn(DraftId) -> bool + Sync) -> io::Result<()> {
        let Log { storage, layout, .. } = self;
        let pending = state.current.as_ref().filter(|_| state.is_pending).map(|it| it.draft);
        let clear = |area: &Option<Area>| {
            let top = area.map_or_else(|| layout.drafts(), |area| layout.area(area));
            let is_needed = |draft| Some(draft) == pending || area.is_some_and(|area| state.needs(area, draft));
            let mut outcome = Ok(());
            for name in storage.entries(&top)? {
                let Some(draft) = DraftId::parse(&name).filter(|&it| is_meant(it) && !is_needed(it)) else { continue };
                outcome = outcome.and(match area {
                    Some(Area::Pieces) if self.origin_of(draft)? == Origin::Uncommitted => {
                        self.remove_pieces(&top.join(&name))
                    }
                    Some(Area::Extras | Area::Originals) if self.has_claimed(draft)? => {
                        storage.discard(&top.join(&name))
                    }
                    Some(_) => Ok(()),
                    None => storage.discard(&top.join(&name)),
                });
            }
            Ok(outcome)
        };
        each(storage.width(), layout.areas().iter().copied().map(Some).chain([None]), clear)?.into_iter().collect()
    }

    fn remove_pieces(&self, folder: &Place) -> io::Result<()> {
        let found = self.storage.files(folder, Detail::Sizes)?;
        let (sidecars, pieces): (Vec<_>, Vec<_>) = found.into_keys().partition(|path| files::is_sidecar(path));
        if sidecars.is_empty() { self.storage.discard(folder) } else { self.storage.remove(folder, &pieces, folder) }
    }

    /// Whether a draft is one of this log's, and not of a copy's.
    fn has_claimed(&self, draft: DraftId) -> io::Result<bool> {
        let event = self.record(draft.claim.number)?.map(|record| record.event);
        Ok(matches!(event, Some(Event::Claim { key, .. }) if draft.has_key(&key)))
    }

    pub(crate) fn origin_of(&self, draft: DraftId) -> io::Result<Origin> {
        if !self.has_claimed(draft)? {
            return Ok(Origin::Unknown);
        }
        for number in draft.claim.number + 1.. {
            match self.record(number)?.map(|record| record.state) {
                Some(state) if state.current.as_ref().is_some_and(|it| it.draft == draft) => {
                    return Ok(Origin::Committed);
                }
                Some(state) if !state.has_ended(draft) => {}
                _ => break,
            }
        }
        Ok(Origin::Uncommitted)
    }

    /// What is left to delete of an expired version, unless somebody has written there since.
    pub(crate) fn remains(&self, (id, record): (KeptId, u64)) -> io::Result<Option<Inventory>> {
        let (storage, map) = (&self.storage, self.layout.kept(id));
        let Some(listed) = self.listed_at((id, record))? else { return Ok(None) };
        let own_pieces = |(draft, listed): &&(DraftId, Files)| {
            let found = storage.files(&self.layout.folder(Area::Pieces, *draft), Detail::Tags)?;
            Ok(if_all_own(found, |path, file| !files::is_sidecar(path) && listed.get(path) == Some(file))
                .map(|it| (*draft, it)))
        };
        let pieces = || each(storage.width(), &listed.pieces, own_pieces);
        let (found, pieces) = both(storage.width(), || storage.map(&map, Detail::Tags), pieces)?;
        let files = if_all_own(found, |suffix, file| listed.files.get(suffix) == Some(file));
        Ok(files.zip(Option::from_iter(pieces)).map(|(files, pieces)| Inventory { id, files, pieces }))
    }

    /// Removes what this process has copied into a kept version after that had expired. It cannot wait for
    /// [the rest](Log::remains) to be ours: another late installer would be waiting for the same.
    fn remove_late_copies(&self, expiry: (KeptId, u64)) -> io::Result<()> {
        let (storage, map) = (&self.storage, self.layout.kept(expiry.0));
        let own = storage.own_copies(&map);
        let Some(listed) = (if own.is_empty() { None } else { self.listed_at(expiry)? }) else { return Ok(()) };
        // The size that it has noted is that of the object which it meant to copy.
        let is_late = |&(suffix, file): &(&String, &Tagged)| {
            listed.files.get(suffix) != Some(file) && own.get(suffix).is_some_and(|it| it.tag == file.tag)
        };
        let found = storage.map(&map, Detail::Sizes)?;
        let late = Vec::from_iter(files::essential(&found).filter(is_late).map(|it| it.0.clone()));
        if late.is_empty() { Ok(()) } else { storage.remove(&map, &late, &map.parent()) }
    }

    fn listed_at(&self, (id, record): (KeptId, u64)) -> io::Result<Option<Inventory>> {
        Ok(self.record(record)?.into_iter().flat_map(|it| it.expired).find(|it| it.id == id))
    }

    fn remove_expired(&self, state: &State) -> io::Result<()> {
        let Log { storage, layout, .. } = self;
        state.expiries.iter().try_for_each(|&expiry| self.remove_late_copies(expiry))?;
        let remains = each(storage.width(), &state.expiries, |&&expiry| Ok(self.remains(expiry).ok().flatten()))?;
        let unchanged = Vec::from_iter(remains.iter().flatten().map(|it| it.id));
        let remove = |Inventory { id, files, pieces }: &&Inventory| {
            let drafts = Vec::from_iter(pieces.iter().filter(|it| !it.1.is_empty()).map(|it| it.0));
            let is_at_out =
                || Ok(!drafts.is_empty() && self.shown_by(&layout.out)?.iter().any(|it| drafts.contains(it)));
            if both(storage.width(), is_at_out, || self.is_any_shown(&drafts, &unchanged))? != (false, false) {
                return Ok(());
            }
            let map = layout.kept(id);
            storage.remove(&map, &Vec::from_iter(files.keys().cloned()), &map.parent())?;
            pieces.iter().try_for_each(|&(draft, _)| self.remove_pieces(&layout.folder(Area::Pieces, draft)))
        };
        each(storage.width(), remains.iter().flatten(), remove).map(drop)
    }
}

/// Those of some files that are ours, unless any other one is more than incidental.
fn if_all_own(mut found: Files, is_own: impl Fn(&str, &Tagged) -> bool) -> Option<Files> {
    let is_unchanged = files::essential(&found).all(|(suffix, file)| is_own(suffix, file));
    found.retain(|suffix, file| is_own(suffix, file));
    is_unchanged.then_some(found)
}
