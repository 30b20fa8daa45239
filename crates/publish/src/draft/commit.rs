//! A commit in three steps: propose a record, append it, and install its version. A [group](crate::group) comes in between.

use std::io::{self, Read, Seek};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::SystemTime;

use seamline_io::OutputError;

use super::{Contents, Draft, Objection, Part, Published, Rights};
use crate::files::{self, Files};
use crate::layout::SHARED;
use crate::log::{Event, Log, Standing};
use crate::state::{Area, Folder, Reference, State, Version};
use crate::storage::{Detail, Plan, Staging, Step, both};
use crate::upkeep::Installer;

/// The record of a commit, for the number after the last that was read.
pub(crate) struct Proposal {
    state: State,
    plan: Arc<Plan>,
}

impl Draft {
    /// Commits the version and installs it. It also succeeds if another process has committed under the same claim, or
    /// if a later writer has published the same answer.
    pub fn commit(&self, contents: &Contents, objection: Objection) -> Result<Published, OutputError> {
        while let Some(proposal) = self.propose(contents, objection, &mut || Ok(Vec::new()))? {
            if self.append(&proposal)?
                && let Some(published) = self.install(proposal)?
            {
                return Ok(published);
            }
        }
        Ok(Published::default())
    }

    /// Gives `None` if nothing is left to commit. It asks for its `companions` once all earlier commits are installed.
    pub(crate) fn propose(
        &self,
        contents: &Contents,
        objection: Objection,
        companions: &mut dyn FnMut() -> Result<Vec<Reference>, OutputError>,
    ) -> Result<Option<Proposal>, OutputError> {
        loop {
            let (standing, state) = self.trace()?;
            if state.is_pending && !matches!(standing, Standing::Published | Standing::Unseen | Standing::Withdrawn) {
                let is_anothers = standing != Standing::Committed && !self.is_companion;
                let by = if is_anothers { Installer::Another } else { self.installer() };
                self.log.settle(state, by).map_err(|cause| self.log.failed(cause))?;
                continue;
            }
            if self.has_same_answer(&standing, contents) || !self.judge(&standing)? {
                self.discard(&state);
                self.log.collect(&state);
                return Ok(None);
            }
            let prepared = companions().and_then(|named| Ok((named, self.prepare(&state, contents, objection)?)));
            let (companions, (version, plan)) = match prepared {
                // It may have looked at another writer's install, or lost its parts to that writer.
                Err(_) if self.trace()?.1.at != state.at => continue,
                prepared => prepared?,
            };
            let next = state.committed(self.claim.seen, version).expect("the claim is open, and nothing is pending");
            let answers = self.log.answers_with(&state, &contents.about).map_err(|cause| self.log.failed(cause))?;
            let awaits_companions = !companions.is_empty();
            let is_a_users_new_name = self.terms.writer.rights != Rights::Any && !files::has_map(&plan.replaced);
            let needs_a_free_name = awaits_companions && is_a_users_new_name;
            let state = State { answers, awaits_companions, needs_a_free_name, ..next };
            return Ok(Some(Proposal { state, plan: Plan { companions, ..plan }.into() }));
        }
    }

    /// Says whether its number was still free.
    pub(crate) fn append(&self, Proposal { state, plan }: &Proposal) -> Result<bool, OutputError> {
        self.may_be_committed.store(true, SeqCst);
        let appended = self.log.append(Event::Commit(plan.clone()), state.clone());
        Ok(appended.map_err(|cause| self.log.failed(cause))?.is_ok())
    }

    /// Installs what it has appended, after any companions. It gives `None` if that is lost, or has been replaced already.
    pub(crate) fn install(&self, Proposal { state, plan }: Proposal) -> Result<Option<Published>, OutputError> {
        let (number, kept) = state.current.as_ref().map(|own| (own.number, own.displaces())).expect("it is a commit");
        let state = self
            .log
            .install(State { awaits_companions: false, ..state }, Some(&plan), self.installer())
            .map_err(|cause| if self.is_companion { self.log.failed(cause) } else { self.log.uninstalled(cause) })?;
        if !state.current.as_ref().is_some_and(|version| version.number == number && version.stamps.is_some()) {
            return Ok(None);
        }
        self.log.collect(&state);
        let is_set_aside = state.retained.iter().any(|(id, _)| *id == kept);
        Ok(Some(Published { set_aside: is_set_aside.then(|| self.log.layout.kept(kept)) }))
    }

    /// Makes sure that all parts are there and that OUT may be replaced, and gives what the commit is to record.
    fn prepare(
        &self,
        state: &State,
        contents: &Contents,
        objection: Objection,
    ) -> Result<(Version, Plan), OutputError> {
        let Log { storage, layout, .. } = &self.log;
        let failed = |cause| self.log.failed(cause);
        let has_lost_its_base = contents.parent.is_some_and(|parent| parent != state.version())
            || contents.shared.iter().any(|folder| !state.needs(folder.area, folder.draft));
        if has_lost_its_base || self.log.has_outlived(state, self.claim.seen.number, &contents.about).map_err(failed)? {
            return Err(self.overtaken(&state.current.clone().unwrap_or_default().author));
        }
        if let Some(folder) = self.log.incomplete(&contents.shared).map_err(failed)? {
            return Err(self.log.lost_pieces(&folder));
        }
        // A late installer of the last version must have nothing left to move.
        let fence = || match state.current.as_ref().map(|last| storage.discard(&layout.draft(last.draft))) {
            Some(Err(error)) if error.kind() != io::ErrorKind::PermissionDenied => Err(error),
            _ => Ok(()),
        };
        let look = || both(storage.width(), || self.look_at_out(state), fence);
        let (stored, ((found, placed), ())) =
            both(storage.width(), || self.find(&contents.parts, Detail::Tags), look).map_err(failed)?;
        self.check_replaceable(state, &placed.hidden_from(found.clone()), &contents.metadata, objection)?;

        let mut moved = Step { source: SHARED.into(), ..Step::default() };
        let mut sidecars = Step { source: self.source.clone(), ..Step::default() };
        let mut in_place = [Area::Pieces, Area::Extras, Area::Originals].map(|area| (area, Files::new()));
        for (part, file) in contents.parts.iter().zip(stored) {
            let Some(file) = file.or_else(|| found.get(part.name_among(&placed)?).cloned()) else {
                let (folder, path) = self.locate(part);
                return Err(failed(io::Error::other(format!("its part {folder}{path} is missing"))));
            };
            match part {
                Part::File => {
                    moved.source.clone_from(&self.source);
                    moved.parts.insert(String::new(), file.size);
                }
                Part::Sidecar(suffix) => drop(sidecars.parts.insert(suffix.clone(), file.size)),
                Part::Inner(path) => drop(moved.parts.insert(format!("/{path}"), file.size)),
                Part::InPlace(area, path) => drop(in_place[*area as usize].1.insert(format!("/{path}"), file)),
            }
        }
        let original = contents.original.as_ref();
        let staging = Staging {
            draft: self.id(),
            parts: moved,
            metadata: &contents.metadata,
            found: &found,
            original: original.map(|it| &it.place),
            is_first: state.current.is_none(),
            placed,
            has_late_placers: state.placers.len() > usize::from(state.is_placer(self.id())),
        };
        let (mut plan, stamps) = storage.plan(staging).map_err(failed)?;
        plan.steps.extend((!sidecars.parts.is_empty()).then_some(sidecars));
        let mut folders = contents.shared.clone();
        for (area, parts) in in_place.into_iter().filter(|(_, parts)| !parts.is_empty()) {
            folders.push(Folder {
                area,
                draft: self.id(),
                stamp: files::stamps(&parts).map,
                parts: files::essential(&parts).count(),
                bytes: files::bytes(&parts),
            });
        }
        let version = Version {
            author: self.author(),
            time: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
            about: contents.about.clone(),
            folders,
            draft: self.id(),
            stamps,
            is_foreign: original.is_some_and(|it| it.is_foreign),
            has_foreign_sidecar: original.is_some_and(|it| it.has_foreign_sidecar),
            is_provisional: contents.is_provisional,
            mark: contents.mark.clone(),
            ..Version::default()
        };
        Ok((version, plan))
    }

    /// Lets a companion's earlier versions expire, once all the outputs of its run are in place.
    pub(crate) fn complete(&self) -> Result<(), OutputError> {
        loop {
            let (standing, state) = self.trace()?;
            let is_current = state.current.as_ref().is_some_and(|it| it.draft.claim == self.id().claim);
            if standing != Standing::Published || !is_current || state.uncompleted == 0 || state.spares().count() == 0 {
                return Ok(());
            }
            let (next, expired) = self.log.complete(&state.claimed());
            let appended = self.log.append_expiring(Event::Completion, next, expired);
            if let Ok(state) = appended.map_err(|cause| self.log.failed(cause))? {
                self.log.collect(&state);
                return Ok(());
            }
        }
    }

    /// Whether a later writer has put the same bytes at OUT. So it is with two clients of one job.
    fn has_same_answer(&self, standing: &Standing, contents: &Contents) -> bool {
        let (Standing::Overtaken(_), Some(mut own)) = (standing, contents.whole.as_ref()) else { return false };
        let hash =
            |content: &mut dyn Read| Ok::<_, io::Error>(blake3::Hasher::new().update_reader(content)?.finalize());
        let mut compare =
            || own.rewind().and(Ok(hash(&mut own)? == hash(&mut self.log.storage.open(self.log.place(), 0)?)?));
        compare().unwrap_or(false)
    }
}
