//! The marks of forgotten jobs, packed into pages.
//!
//! A forgotten job's id has to be kept for ever. Its key must never start a second job, and a disk of any age may
//! return with a copy of it. But a *loose* mark is a whole ledger, with an entry in every table that lists jobs. So the
//! leader packs loose marks into a *page*, where each takes 16 bytes.
//!
//! A page is itself the mark of a job that never was, and never changes. So it is committed, mirrored and recovered as
//! any mark is. Whoever has a page on disk drops the ledgers that it names, and lets the page stand in for them.
//! A page that names another page also names all that the other one does.

use crate::api::JobId;
use crate::codec::{encode, hash64};
use crate::job::ledger::Ledger;
use crate::job::state::{KeyHash, Outcome, Tombstone};

/// So many marks keep a page among etcd's small values.
pub const PAGE_MARKS_MAX: usize = 576;

impl Ledger {
    /// The page that stands for some marks, which may be pages themselves.
    pub fn page_of<'a>(marks: impl IntoIterator<Item = &'a Ledger>) -> Ledger {
        let mut packed: Vec<Tombstone> = marks.into_iter().flat_map(Ledger::tombstones).collect();
        packed.sort_by_key(|mark| mark.job);
        packed.dedup_by_key(|mark| mark.job);
        let job = JobId(hash64(&[b"page", &encode(&packed)]));
        Ledger::of_tombstone(Tombstone { job, key: KeyHash::default() }, packed.into())
    }

    /// The forgotten jobs that it stands for, if it is a page.
    pub fn packed(&self) -> &[Tombstone] {
        match &self.state().outcome {
            Outcome::Forgotten { packed, .. } => packed,
            _ => &[],
        }
    }

    /// The same, and its own if it is forgotten.
    pub fn tombstones(&self) -> impl Iterator<Item = Tombstone> {
        let own = match self.state().outcome {
            Outcome::Forgotten { key, .. } => Some(Tombstone { job: self.job, key }),
            _ => None,
        };
        own.into_iter().chain(self.packed().iter().copied())
    }

    pub fn is_page(&self) -> bool {
        !self.packed().is_empty()
    }

    /// Whether it is a page with this job's mark.
    pub fn has_mark_of(&self, job: JobId) -> bool {
        self.mark_of(job).is_some()
    }

    pub fn mark_of(&self, job: JobId) -> Option<Tombstone> {
        self.packed().binary_search_by_key(&job, |mark| mark.job).ok().map(|at| self.packed()[at])
    }
}
