//! What anybody may do for a log: finish its install, and delete what it no longer needs.

use std::io::{self, ErrorKind};

use seamline_store::Place;

use crate::files::{self, AUXILIARY};
use crate::layout::Layout;
use crate::log::{Event, Log};
use crate::state::{Area, Displaced, DraftId, Folder, KeptId, State, Version};
use crate::storage::{Detail, Installed, Plan, both, each};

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
        let is_whole = self.storage.has_parts(version, &plan)? && self.incomplete(&version.folders)?.is_none();
        self.install(state, is_whole.then_some(&plan))
    }

    /// One of these folders that has lost parts, if any has.
    pub(crate) fn incomplete(&self, folders: &[Folder]) -> io::Result<Option<Place>> {
        let check = |folder: &&Folder| {
            let place = self.place_of(folder);
            Ok((files::essential(&self.storage.files(&place, Detail::Sizes)?).count() < folder.parts).then_some(place))
        };
        Ok(each(self.storage.width(), folders, check)?.into_iter().flatten().next())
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
                let kept = self.storage.map(&self.layout.kept(version.displaces()), Detail::Tags)?;
                Ok(Some(Installed { stamps: None, displaced: kept.clone(), kept }))
            }
        };
        // What cannot be read, such as another user's, is kept.
        let is_intact = || {
            Ok(state
                .previous
                .as_ref()
                .zip(state.previous_id())
                .is_some_and(|(it, id)| self.is_intact(it, id).unwrap_or(false)))
        };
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
    fn is_intact(&self, version: &Version, id: KeptId) -> io::Result<bool> {
        let kept = self.storage.map(&self.layout.kept(id), Detail::Tags)?;
        let is_intact =
            !files::has_map(&kept) || version.stamps.as_ref().is_some_and(|it| it.map == files::stamps(&kept).map);
        let check =
            |it: &&Folder| Ok(files::stamps(&self.storage.files(&self.place_of(it), Detail::Tags)?).map == it.stamp);
        Ok(is_intact && !each(self.storage.width(), &version.folders, check)?.contains(&false))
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
        let set_aside = state.current.as_ref().filter(|_| is_any_set_aside).map(|it| layout.kept(it.displaces()));
        let shows_them = |index: &Place| {
            if !index.file_name().ends_with(".vrt") && !storage.begins_with(index, b'<')? {
                return Ok(false);
            }
            let text = storage.read(index)?.unwrap_or_default();
            Ok(paths.iter().any(|path| String::from_utf8_lossy(&text).contains(path)))
        };
        // A copy may itself have been replaced, and be kept.
        let with_its_versions = |name: &&String| {
            let other = Layout { out: parent.join(name), link: None };
            let versions = storage.entries(&other.all_kept())?.into_iter().map(|version| other.kept(version));
            Ok(versions.chain([other.out.clone()]).collect::<Vec<_>>())
        };
        let indexes = each(storage.width(), &names, with_its_versions)?.concat().into_iter().chain(set_aside);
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
                if let Some(draft) = DraftId::parse(&name).filter(|&draft| is_meant(draft) && !is_needed(draft))
                    && (area.is_none() || self.has_claimed(draft)?)
                {
                    outcome = outcome.and(storage.discard(&top.join(&name)));
                }
            }
            Ok(outcome)
        };
        each(storage.width(), layout.areas().iter().copied().map(Some).chain([None]), clear)?.into_iter().collect()
    }

    /// Whether a draft is one of this log's, and not of a copy's.
    fn has_claimed(&self, draft: DraftId) -> io::Result<bool> {
        let event = self.record(draft.claim.number)?.map(|record| record.event);
        Ok(matches!(event, Some(Event::Claim { key, .. }) if key.starts_with(&format!("{:08x}", draft.key))))
    }

    /// A late installer may have made its copy again, of a later map. That goes too. Sidecars that are not ours stay
    /// behind, since a mask may have been painted by hand.
    fn remove_expired(&self, state: &State) -> io::Result<()> {
        let remove = |(id, own_sidecar): &&(KeptId, Option<String>)| {
            let map = self.layout.kept(id);
            let mut found = self.storage.map(&map, Detail::Sizes)?;
            found.retain(|suffix, file| {
                !files::is_incidental(suffix) || (suffix == AUXILIARY && Some(&file.tag) == own_sidecar.as_ref())
            });
            self.storage.remove(&map, &Vec::from_iter(found.into_keys()))
        };
        each(self.storage.width(), &state.expired, remove).map(drop)
    }
}
