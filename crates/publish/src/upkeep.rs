//! What anybody may do for a log: finish its install.

use std::io::{self, ErrorKind};

use seamline_store::Place;

use crate::files;
use crate::log::{Event, Log};
use crate::state::{Displaced, Folder, State};
use crate::storage::{Detail, Installed, Plan, each};

/// Who installs a version.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Installer {
    ItsWriter,
    Another,
}

impl Log {
    /// Finishes the install that is pending in this state, if one is, and gives a later state.
    pub(crate) fn settle(&self, state: State, by: Installer) -> io::Result<State> {
        let Some(version) = state.current.as_ref().filter(|_| state.is_pending) else { return Ok(state) };
        let Some(Event::Commit(plan)) = self.record(version.commit)?.map(|record| record.event) else {
            return Err(io::Error::new(ErrorKind::InvalidData, "a record of its log is missing"));
        };
        // A commit counts only if all its parts are there, and its writer may have been dead for long.
        let is_whole = self.storage.has_parts(version, &plan)? && self.incomplete(&version.folders)?.is_none();
        let plan = is_whole.then(|| self.storage.catch_up(plan)).transpose()?;
        self.install(state, plan.as_deref(), by)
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
    pub(crate) fn install(&self, state: State, plan: Option<&Plan>, by: Installer) -> io::Result<State> {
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
        let late = || latest().inspect(|state| self.collect(state));
        let Installed { stamps, displaced, kept } = match install() {
            Ok(Some(installed)) => installed,
            Err(error) if is_pending()? => return Err(error),
            _ => return late(),
        };
        let own = state.replaced.as_ref().filter(|it| !it.is_foreign);
        let count = files::essential(&kept).count();
        let (found, mut kept) = (files::stamps(&displaced), files::stamps(&kept));
        let mut displaced = || match own.and_then(|it| Some((it.stamps.as_ref()?, it.has_foreign_sidecar))) {
            Some((written, has_foreign_sidecar)) if written.map == found.map && stamps.is_some() => {
                kept.sidecar.take_if(|_| has_foreign_sidecar || written.sidecar != found.sidecar);
                Displaced::Intact(kept.clone())
            }
            _ if files::has_map(&displaced) => Displaced::Unknown,
            _ => Displaced::Nothing,
        };
        let mut tail = state.clone();
        while is_this(&tail) {
            let next = tail.installed(stamps.clone(), displaced());
            let is_completed = by == Installer::ItsWriter && stamps.is_some();
            let (next, expired) = if is_completed { self.complete(&next) } else { (next, Vec::new()) };
            tail = self
                .append_expiring(Event::Install, next.with_kept_files(count), expired)?
                .unwrap_or_else(|other| other);
        }
        Ok(tail)
    }
}
