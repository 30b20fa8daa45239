//! What anybody may do for a log: finish its install.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use seamline_io::OutputError;
use seamline_store::Place;

use crate::log::{Event, Log};
use crate::state::{Area, Displaced, Folder, State, Version};
use crate::storage::{Detail, Installed, Plan};
use crate::{files, zarr};

/// Who installs a version.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Installer {
    /// The only one who lets earlier versions expire.
    ItsWriter,
    /// One who has come only to finish it.
    Mender,
    /// One who wants to replace it, or to read it.
    Another,
    /// One who commits a [companion](crate::group) there. It follows no other commit's companions, which could lead in a circle.
    Companion,
}

impl Installer {
    /// Whether it installs a map although one of its companions has failed like this.
    fn goes_on_after(self, error: &OutputError) -> bool {
        match self {
            Installer::ItsWriter => matches!(error, OutputError::Unusable(_)),
            Installer::Mender => matches!(error, OutputError::Unusable(_) | OutputError::Unseen(_)),
            Installer::Another | Installer::Companion => true,
        }
    }
}

impl Log {
    /// Finishes the install that a killed writer has left, if there is one.
    pub fn finish_install(&self) -> Result<Log, OutputError> {
        self.finish_as(Installer::Another)
    }

    pub(crate) fn finish_as(&self, by: Installer) -> Result<Log, OutputError> {
        let mut tail = (*self.tail).clone();
        while tail.is_pending {
            tail = self.settle(tail, by).map_err(|cause| self.failed(cause))?;
        }
        if self.tail.is_pending {
            self.collect(&tail);
        }
        Ok(Log { tail: tail.into(), ..self.clone() })
    }

    pub(crate) fn plan_of(&self, version: &Version) -> io::Result<Arc<Plan>> {
        match self.record(version.commit)?.map(|record| record.event) {
            Some(Event::Commit(plan)) => Ok(plan),
            _ => Err(io::Error::new(ErrorKind::InvalidData, "a record of its log is missing")),
        }
    }

    /// Finishes the install that is pending in this state, if one is, and gives a later state.
    pub(crate) fn settle(&self, mut state: State, by: Installer) -> io::Result<State> {
        let Some(version) = state.current.as_ref().filter(|_| state.is_pending) else { return Ok(state) };
        let plan = self.plan_of(version)?;
        // A commit counts only if all its parts are there, and its writer may have been dead for long.
        let is_whole = self.storage.has_parts(version, &plan)? && self.incomplete(&version.folders)?.is_none();
        // On a disk, parts that have left their draft are either lost, or on their way after the companions.
        let is_staged = || {
            self.storage.files(&self.layout.draft(version.draft), Detail::Sizes).map(|found| plan.is_staged_in(&found))
        };
        if state.awaits_companions && by != Installer::Companion && is_whole && is_staged()? {
            let errors = self.commit_companions(&plan);
            state.awaits_companions = !errors.is_empty();
            if let Some(error) = errors.into_iter().find(|error| !by.goes_on_after(error)) {
                return Err(io::Error::other(error));
            }
        }
        let plan = is_whole.then(|| self.storage.catch_up(plan)).transpose()?;
        self.install(state, plan.as_deref(), by)
    }

    /// One of these folders that has lost parts, if any has. A map is whole without its originals.
    pub(crate) fn incomplete(&self, folders: &[Folder]) -> io::Result<Option<Place>> {
        let folders = Vec::from_iter(folders.iter().filter(|folder| folder.area != Area::Originals));
        let mut listed = folders.iter().zip(self.list(&folders, Detail::Sizes)?);
        let short = listed.find(|(folder, found)| files::essential(found).count() < folder.parts);
        Ok(short.map(|(folder, _)| self.place_of(folder)))
    }

    /// Records that OUT is still free, or else that the pending version is lost. It gives the state after that number.
    fn record_vacancy(&self, state: &State) -> io::Result<State> {
        let found = self.storage.map(self.place(), Detail::Sizes)?;
        // Chunks may have been placed there, by this writer or by a late one.
        let appended = if files::essential(&found).any(|(suffix, _)| zarr::array_of(suffix).is_none()) {
            self.append(Event::Install, State { awaits_companions: false, ..state.installed(None, Displaced::Nothing) })
        } else {
            self.append(Event::Vacancy, State { needs_a_free_name: false, ..state.claimed() })
        };
        Ok(appended?.unwrap_or_else(|other| other))
    }

    /// The same for one who has the commit's plan, and has seen to its companions. Without a plan, it only records that
    /// the version is lost.
    pub(crate) fn install(&self, state: State, plan: Option<&Plan>, by: Installer) -> io::Result<State> {
        let version = state.current.clone().expect("there is a commit");
        let is_this = |state: &State| state.is_pending && state.version() == version.number;
        let mut tail = state.clone();
        while plan.is_some() && tail.needs_a_free_name && is_this(&tail) {
            tail = self.record_vacancy(&tail)?;
        }
        if !is_this(&tail) {
            return Ok(tail);
        }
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
        while is_this(&tail) {
            let awaits_companions = state.awaits_companions && stamps.is_some();
            let next = State { awaits_companions, ..tail.installed(stamps.clone(), displaced()) };
            let is_completed = by == Installer::ItsWriter && stamps.is_some();
            let (next, expired) = if is_completed { self.complete(&next) } else { (next, Vec::new()) };
            tail = self
                .append_expiring(Event::Install, next.with_kept_files(count), expired)?
                .unwrap_or_else(|other| other);
        }
        Ok(tail)
    }
}
