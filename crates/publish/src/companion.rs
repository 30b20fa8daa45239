//! A run that publishes no map leaves its other outputs as it found them.
//!
//! Such a *companion*, as a confidence is, is committed before its map, and its version names the map's claim. Once that claim
//! has been withdrawn, the companion is an *orphan*, and anybody may undo it: commit a copy of what it has replaced, or a
//! version without files if that was nothing. An undo takes the orphan's rank in the order of writers, so it overtakes nobody.

use std::io::{self, ErrorKind};

use seamline_io::OutputError;

use crate::draft::{Contents, Draft, Terms, Writer};
use crate::files;
use crate::log::{Claim, Event, Log, Standing};
use crate::state::{KeptId, Position, State, Version};
use crate::storage::Detail;

impl Draft {
    /// Undoes what its run has committed at its own output, if that run's map can never be.
    pub fn undo_without(&self, map: &Draft) -> Result<(), OutputError> {
        self.log.undo_orphans(&map.log, Some(map.ticket().draft.claim))
    }

    /// Whether its output still has its version after that, or an empty file where a store could not delete that safely.
    pub fn is_left_without(&self, map: &Draft) -> Result<bool, OutputError> {
        let look = || {
            if !map.log.never_comes(map.ticket(), Some(map.ticket().draft.claim))? {
                return Ok(false);
            }
            let (_, state) = self.log.trace(self.ticket())?;
            let found = self.log.shown(&state, Detail::Sizes)?;
            let is_undone = state.current.as_ref().is_some_and(|it| it.undoes.is_some() || it.stamps.is_none());
            let is_left = if is_undone { found.get("").is_some_and(|it| it.size == 0) } else { files::has_map(&found) };
            Ok(is_left && state.last_claim() == self.ticket().draft.claim.number)
        };
        look().map_err(|cause| self.log.failed(cause))
    }
}

impl Log {
    /// Undoes its current version if that is an orphan of this map's, is as it was written, and can be replaced at all.
    ///
    /// A run that was overtaken may still have succeeded, by the same answer. So that counts only for a claim that has `failed`.
    pub fn undo_orphans(&self, map: &Log, failed: Option<Position>) -> Result<(), OutputError> {
        match self.try_to_undo(map, failed) {
            // No later try would do better, and a job must be able to end.
            Err(OutputError::Unusable(_)) => Ok(()),
            Err(OutputError::Failed { cause, .. }) if cause.kind() == ErrorKind::Unsupported => Ok(()),
            outcome => outcome,
        }
    }

    /// Whether the map of a claim has not come to OUT, and never will.
    fn never_comes(&self, claim: &Claim, failed: Option<Position>) -> io::Result<bool> {
        Ok(match self.trace(claim)? {
            (Standing::Overtaken(_), _) => failed == Some(claim.draft.claim),
            (Standing::Withdrawn, state) => !self.may_show_an_edit_of(claim, &state)?,
            _ => false,
        })
    }

    /// A map that is edited before its install is recorded counts as lost. It may be what OUT shows, unless that is the old map.
    fn may_show_an_edit_of(&self, claim: &Claim, state: &State) -> io::Result<bool> {
        let Some(lost) = state.current.as_ref().filter(|it| it.draft.claim == claim.draft.claim) else {
            return Ok(false);
        };
        let commit = self.record(lost.commit)?.map(|record| record.event);
        let was_free = matches!(commit, Some(Event::Commit(plan)) if plan.replaced.is_empty());
        let has_displaced = state.retained.iter().any(|(id, _)| *id == lost.displaces());
        Ok((was_free || has_displaced) && files::has_map(&self.shown(state, Detail::Sizes)?))
    }

    fn try_to_undo(&self, map: &Log, failed: Option<Position>) -> Result<(), OutputError> {
        let is_orphan = |version: &Version| {
            let Some(claim) = version.companion_of.as_ref().map(|it| it.claim()) else { return Ok(false) };
            map.never_comes(&claim, failed).map_err(|cause| map.failed(cause))
        };
        loop {
            let log = self.reread().map_err(|cause| self.failed(cause))?;
            if log.tail.is_pending && log.current().is_some_and(|it| it.undoes.is_some()) {
                log.finish_install()?;
                continue;
            }
            if log.tail.has_open_placer() || !log.current().map_or(Ok::<_, OutputError>(false), is_orphan)? {
                return Ok(());
            }
            let Some(orphan) = log.parent()? else { return Ok(()) };
            if orphan.version.number != log.tail.version() {
                continue;
            }
            if !orphan.is_as_written()? {
                return Ok(());
            }
            let mut before = orphan.version.displaces();
            while let Some((_, spare)) = orphan.log.tail.spares().find(|(id, _)| *id == before)
                && is_orphan(spare)?
            {
                before = spare.displaces();
            }
            match orphan.log.go_back_to(before) {
                Ok(()) | Err(OutputError::Overtaken { .. }) => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// The same for one who does not know its map. Whoever cannot read that one's log leaves it alone.
    pub(crate) fn without_orphan(self) -> Result<Log, OutputError> {
        let Some(own) = self.current().and_then(|it| it.companion_of.as_ref()) else { return Ok(self) };
        let is_withdrawn = |map: &Log| matches!(map.never_comes(&own.claim(), None), Ok(true));
        let Some(map) = own.log().filter(is_withdrawn) else { return Ok(self) };
        self.undo_orphans(&map, None)?;
        self.reread().map_err(|cause| self.failed(cause))
    }

    /// Undoes its current version by what is kept there.
    pub(crate) fn go_back_to(&self, kept: KeptId) -> Result<(), OutputError> {
        let (place, failed) = (self.layout.kept(kept), |cause| self.refused(cause));
        if !files::has_map(&self.storage.map(&place, Detail::Sizes).map_err(failed)?) {
            return self.vacate();
        }
        let listed = self.versions().map_err(failed)?.into_iter().find(|it| it.place == place);
        let has_gone = || self.failed(io::Error::other(format!("{place} has just been removed")));
        self.bring_back(&listed.ok_or_else(has_gone)?, true).map(drop)
    }

    fn vacate(&self) -> Result<(), OutputError> {
        let writer = Writer { user: self.current().and_then(|it| it.author.user.clone()), ..Writer::default() };
        let mut draft = Draft::new(self.clone(), Terms { writer, overwrite: true });
        draft.is_undo = true;
        draft.claim(self.position())?;
        let nothing = Contents { parent: Some(self.tail.version()), is_provisional: true, ..Contents::default() };
        draft.commit(&nothing, &|_| Ok(())).map(drop).inspect_err(|_| drop(draft.withdraw()))
    }
}
