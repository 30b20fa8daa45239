//! The one place that deletes kept versions and pieces.
//!
//! A version expires only if we wrote it, it is as we wrote it, and no other index shows its pieces. Whatever could not be
//! read or listed proves none of that. The install records the verdict, and anybody may then carry it out. Sidecars that
//! are not ours always stay, since a mask may have been painted by hand.

use std::io;

use seamline_store::Place;

use crate::files::{self, AUXILIARY};
use crate::layout::number_in;
use crate::log::{Event, Log};
use crate::state::{Area, DraftId, Folder, KeptId, State, Version};
use crate::storage::{Detail, both, each};

impl Log {
    /// Whether the pending install may let the previous version expire, unless that [is shown](Log::is_previous_shown).
    pub(crate) fn is_previous_spare(&self, state: &State) -> bool {
        let has_worthy_successor = [&state.current, &state.replaced].into_iter().flatten().any(|it| !it.is_provisional);
        state.previous.as_ref().zip(state.previous_id()).is_some_and(|(it, id)| {
            !it.is_foreign && (it.is_provisional || has_worthy_successor) && self.is_intact(it, id).unwrap_or(false)
        })
    }

    /// Whether the previous version is as it was written, or has been removed.
    fn is_intact(&self, version: &Version, id: KeptId) -> io::Result<bool> {
        let kept = self.storage.map(&self.layout.kept(id), Detail::Tags)?;
        let is_intact =
            !files::has_map(&kept) || version.stamps.as_ref().is_some_and(|it| it.map == files::stamps(&kept).map);
        let check =
            |it: &&Folder| Ok(files::stamps(&self.storage.files(&self.place_of(it), Detail::Tags)?).map == it.stamp);
        Ok(is_intact && !each(self.storage.width(), &version.folders, check)?.contains(&false))
    }

    /// Whether a `.vrt` that is none of our versions may show the pieces of the previous one. It may have been put at OUT,
    /// and then has been set aside. `is_replaced_intact` says that the pending install has found our own index there.
    pub(crate) fn is_previous_shown(&self, state: &State, is_replaced_intact: bool) -> bool {
        let Some((previous, id)) = state.previous.as_ref().zip(state.previous_id()) else { return false };
        let mut doomed =
            previous.folders.iter().filter(|it| it.area == Area::Pieces && !state.pinned.contains(&it.draft));
        let replaced = state.current.iter().filter(|_| is_replaced_intact).map(Version::displaces);
        let own = Vec::from_iter(replaced.chain([id]).map(|id| id.to_string()));
        let is_meant = |name: &String| number_in(name) >= Some(id.version) && !own.contains(name);
        doomed.clone().next().is_some()
            && self.shown_by_copies(is_meant).ok().is_none_or(|shown| doomed.any(|it| shown.contains(&it.draft)))
    }

    /// Deletes what this state does not need, and so no later one. What is left costs only room, until the next try.
    pub(crate) fn collect(&self, state: &State) {
        let drafts = || Ok(self.discard_drafts(state, |draft| state.has_ended(draft)));
        let _ = both(self.storage.width(), drafts, || Ok(self.remove_expired(state)));
    }

    /// Removes the folders of some drafts that have ended, but for those that a version needs.
    pub(crate) fn discard_drafts(&self, state: &State, is_meant: impl Fn(DraftId) -> bool + Sync) -> io::Result<()> {
        let Log { storage, layout, .. } = self;
        let pending = state.current.as_ref().filter(|_| state.is_pending).map(|it| it.draft);
        let clear = |area: &Option<Area>| {
            let top = area.map_or_else(|| layout.drafts(), |area| layout.area(area));
            let is_needed = |draft| Some(draft) == pending || (area.is_some() && state.needs(draft));
            let mut outcome = Ok(());
            for name in storage.entries(&top)? {
                if let Some(draft) = DraftId::parse(&name).filter(|&draft| is_meant(draft) && !is_needed(draft))
                    && (area.is_none() || self.has_claimed(draft)?)
                {
                    let folder = top.join(&name);
                    let has_pieces = *area == Some(Area::Pieces);
                    outcome =
                        outcome.and(if has_pieces { self.remove_pieces(&folder) } else { storage.discard(&folder) });
                }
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

    /// A late installer may have made its copy again, of a later map. That goes too.
    fn remove_expired(&self, state: &State) -> io::Result<()> {
        let remove = |(id, own_sidecar): &&(KeptId, Option<String>)| {
            let map = self.layout.kept(id);
            let mut found = self.storage.map(&map, Detail::Sizes)?;
            found.retain(|suffix, file| {
                !files::is_incidental(suffix) || (suffix == AUXILIARY && Some(&file.tag) == own_sidecar.as_ref())
            });
            self.storage.remove(&map, &Vec::from_iter(found.into_keys()), &map.parent())
        };
        each(self.storage.width(), &state.expired, remove).map(drop)
    }
}
