//! Lets the writers of a large Zarr in a store *place* its chunks: write them straight to OUT, where no reader looks yet.
//!
//! The install then has only the metadata to move. Three rules keep that as safe as a folder of one's own.
//!
//! 1. A record of the log allows it, and only to a claim that no open one precedes. So whoever else commits has overtaken
//!    that writer, and may treat its chunks as litter.
//! 2. A chunk is placed only where nothing is. Otherwise it is staged like any other part, unless another try has placed it.
//! 3. It counts only with its claim's signature, or with the tag that its writer was given.
//!
//! Those of a writer who never commits may land at any time. So the next version leaves out no chunk.

use std::io;

use crate::files::{Files, Metadata};
use crate::log::{Claim, Event, Log, Standing};
use crate::state::{DraftId, Position, State};
use crate::storage::{Detail, FreeNames, Leftover, Placed, both};

/// Placed chunks have the names of the last version but one, if there was one.
fn leftover(state: &State) -> Leftover {
    if state.version() > 1 || !state.retained.is_empty() { Leftover::Tombstone } else { Leftover::Nothing }
}

impl Log {
    /// Gives the names under which a claim may place chunks like this one, if there are any, and records that.
    pub(crate) fn grant_names(&self, claim: &Claim, chunk: &str, metadata: &Metadata) -> io::Result<Option<FreeNames>> {
        // A signature does not tell two starts under one claim apart.
        let Some(store) = self.storage.placing().filter(|_| claim.draft.start == 0) else { return Ok(None) };
        let own = claim.draft.claim.number;
        loop {
            let (Standing::Open, state) = self.trace(claim)? else { return Ok(None) };
            if state.placers.contains(&own) {
                return store.free_names(&self.shown(&state, Detail::Sizes)?, chunk, metadata);
            }
            let claims = || {
                let mut claims = Vec::new();
                self.follow(state.last_claim() + 1, |record| {
                    claims.extend(matches!(record.event, Event::Claim { .. }).then_some(record.state.at.number));
                })?;
                Ok(claims)
            };
            let (claims, shown) = both(self.storage.width(), claims, || self.shown(&state, Detail::Sizes))?;
            let Some(next) = state.with_placer(own, &claims) else { return Ok(None) };
            let names = store.free_names(&shown, chunk, metadata)?;
            if names.is_none() || self.append(Event::Placing, next)?.is_ok() {
                return Ok(names);
            }
        }
    }

    /// Finds the placed chunks among the files at OUT. Those of `writer` are told from the others.
    pub(crate) fn placed(&self, state: &State, found: &Files, writer: Option<(DraftId, &Files)>) -> io::Result<Placed> {
        match self.storage.placing().filter(|_| !state.placers.is_empty()) {
            Some(store) => {
                let writer = writer.filter(|&(draft, _)| state.is_placer(draft));
                store.placed(found, state, writer.map(|(draft, receipts)| (draft.claim.number, receipts)))
            }
            None => Ok(Placed::default()),
        }
    }

    /// The files at OUT, without those that have been placed for a version to come.
    pub(crate) fn shown(&self, state: &State, detail: Detail) -> io::Result<Files> {
        let found = self.storage.map(&self.layout.out, detail)?;
        Ok(self.placed(state, &found, None)?.hidden_from(found))
    }

    /// Removes what has been placed under a claim that can never commit. What is left goes with the next commit.
    pub(crate) fn unplace(&self, state: &State, claim: Position) {
        let _ = self.storage.placing().map(|store| store.unplace(claim, leftover(state)));
    }

    /// The same for the chunks of one painter, of which hundreds may be late together.
    pub(crate) fn take_back(&self, state: &State, claim: &Claim, chunks: Files) {
        let placing = self.storage.placing().zip(claim.free_names.as_ref());
        let _ = placing.map(|(store, names)| store.take_back(claim.draft.claim, names, &chunks, leftover(state)));
    }
}
