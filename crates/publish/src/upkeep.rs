//! What anybody may do for a log: finish its install, and delete what it no longer needs.

use std::io::{self, ErrorKind};

use seamline_store::Place;

use crate::files::{self, AUXILIARY};
use crate::log::{Event, Log};
use crate::state::{Area, Displaced, DraftId, State, Version};
use crate::storage::{Detail, Installed, Plan, both, each};

/// So many expired versions are looked for, in case those who were to delete them were killed.
const EXPIRED_MAX: u64 = 4;

/// A file with one of these in its name may be a copy of an index.
const IN_NAMES_OF_COPIES: [&str; 6] = [".vrt", ".bak", ".backup", ".old", ".orig", ".copy"];

impl Log {
    /// Finishes the install that is pending in this state, if one is, and gives a later state.
    pub(crate) fn settle(&self, state: State) -> io::Result<State> {
        let Some(version) = state.current.as_ref().filter(|_| state.is_pending) else { return Ok(state) };
        let Some(Event::Commit(plan)) = self.record(version.commit)?.map(|record| record.event) else {
            return Err(io::Error::new(ErrorKind::InvalidData, "a record of its log is missing"));
        };
        // A commit counts only if all its parts are there, and its writer may have been dead for long.
        let mut is_whole = self.storage.has_parts(version, &plan)?;
        for folder in &version.folders {
            let found = self.storage.files(&self.place_of(folder), Detail::Sizes)?;
            is_whole &= files::bytes(&found) >= folder.bytes;
        }
        self.install(state, is_whole.then_some(&plan))
    }

    /// The same for one who has the commit's plan. Without one, it only records that the version is lost.
    pub(crate) fn install(&self, state: State, plan: Option<&Plan>) -> io::Result<State> {
        let version = state.current.clone().expect("there is a commit");
        let is_this = |state: &State| state.is_pending && state.version() == version.number;
        let latest = || Ok(self.follow(state.at.number + 1, |_| {})?.unwrap_or_else(|| state.clone()));
        let is_pending = || latest().map(|state| is_this(&state));
        let install = || match plan {
            Some(plan) => self.storage.install(&version, plan, &is_pending),
            None => {
                let kept = self.storage.map(&self.layout.kept(version.number - 1), Detail::Tags)?;
                Ok(Some(Installed { stamps: None, displaced: kept.clone(), kept }))
            }
        };
        // What cannot be read, such as another user's, is kept.
        let is_intact = || Ok(state.previous.as_ref().is_some_and(|it| self.is_intact(it).unwrap_or(false)));
        let (Installed { stamps, displaced, kept }, is_intact) = match both(self.storage.width(), install, is_intact) {
            Ok((Some(installed), is_intact)) => (installed, is_intact),
            Err(error) if is_pending()? => return Err(error),
            _ => return latest(),
        };
        let written = state.replaced.as_ref().and_then(|it| it.stamps.as_ref());
        let (found, mut kept) = (files::stamps(&displaced), files::stamps(&kept));
        let mut displaced = || match written {
            Some(written) if written.map == found.map && stamps.is_some() => {
                kept.sidecar.take_if(|_| written.sidecar != found.sidecar);
                Displaced::Intact(kept.clone())
            }
            _ if files::has_map(&displaced) => Displaced::Unknown,
            _ => Displaced::Nothing,
        };
        let is_unknown = matches!(displaced(), Displaced::Unknown);
        let is_unused = is_intact && !self.has_copy_of_index(&state, is_unknown).unwrap_or(true);
        let mut tail = state.clone();
        while is_this(&tail) {
            let next = tail.installed(stamps.clone(), displaced(), is_unused);
            tail = self.append(Event::Install, next)?.unwrap_or_else(|other| other);
        }
        Ok(tail)
    }

    /// Whether the previous version is as it was written, or has been removed.
    fn is_intact(&self, version: &Version) -> io::Result<bool> {
        let kept = self.storage.map(&self.layout.kept(version.number), Detail::Tags)?;
        let mut is_intact =
            !files::has_map(&kept) || version.stamps.as_ref().is_some_and(|it| it.map == files::stamps(&kept).map);
        for folder in &version.folders {
            is_intact &= files::stamps(&self.storage.files(&self.place_of(folder), Detail::Tags)?).map == folder.stamp;
        }
        Ok(is_intact)
    }

    /// Whether a `.vrt` that is none of our versions shows the pieces of the previous one. A copy of an index finds them
    /// only from OUT's own folder. It may have been put back at OUT, and then has just been set aside.
    fn has_copy_of_index(&self, state: &State, is_any_set_aside: bool) -> io::Result<bool> {
        let folders = state.previous.iter().flat_map(|it| &it.folders).filter(|it| it.area == Area::Pieces);
        let paths: Vec<_> = folders.map(|folder| format!(".pieces/{}/", folder.draft)).collect();
        if paths.is_empty() {
            return Ok(false);
        }
        let Log { storage, layout, .. } = self;
        let parent = layout.out.parent();
        let mut names = storage.entries(&parent)?;
        names.retain(|name| IN_NAMES_OF_COPIES.iter().any(|part| name.to_ascii_lowercase().contains(part)));
        names.retain(|name| {
            *name != layout.out.file_name() && !name.ends_with(".pieces") && !files::is_incidental(name)
        });
        let set_aside = is_any_set_aside.then(|| layout.kept(state.version() - 1));
        let shows_them = |index: &Place| {
            if !index.file_name().ends_with(".vrt") && !storage.begins_with(index, b'<')? {
                return Ok(false);
            }
            let text = storage.read(index)?.unwrap_or_default();
            Ok(paths.iter().any(|path| String::from_utf8_lossy(&text).contains(path)))
        };
        let indexes = names.iter().map(|name| parent.join(name)).chain(set_aside);
        Ok(each(storage.width(), indexes, shows_them)?.contains(&true))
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
                if DraftId::parse(&name).is_some_and(|draft| is_meant(draft) && !is_needed(draft)) {
                    outcome = outcome.and(storage.discard(&top.join(&name)));
                }
            }
            Ok(outcome)
        };
        each(storage.width(), layout.areas().iter().copied().map(Some).chain([None]), clear)?.into_iter().collect()
    }

    /// Sidecars that are not ours stay behind, since a mask may have been painted by hand.
    fn remove_expired(&self, state: &State) -> io::Result<()> {
        let remove = |&number: &u64| {
            let map = self.layout.kept(number);
            let found = self.storage.map(&map, Detail::Sizes)?;
            let expired = state.expired.as_ref().filter(|it| it.number == number);
            let own_sidecar = expired.and_then(|it| it.stamps.as_ref()?.sidecar.as_ref());
            let mut doomed: Vec<_> = found.keys().filter(|suffix| !files::is_incidental(suffix)).collect();
            if let Some((own, (suffix, listed))) = own_sidecar.zip(found.get_key_value(AUXILIARY)) {
                let closer = || self.storage.files(&crate::layout::suffixed(&map, AUXILIARY), Detail::Tags);
                if listed.tag == *own || closer()?.values().any(|file| file.tag == *own) {
                    doomed.push(suffix);
                }
            }
            self.storage.remove(&map, &doomed)
        };
        let recent = state.version().saturating_sub(EXPIRED_MAX + 1)..state.version();
        each(self.storage.width(), recent.filter(|&number| state.has_expired(number)), remove).map(drop)
    }
}
