//! The marks of forgotten jobs, packed into pages.
//!
//! A forgotten job's id has to be kept for ever. Its key must never start a second job, and a disk of any age may
//! return with a copy of it. But a *loose* mark is a whole ledger, with an entry in every table that lists jobs. So the
//! leader packs loose marks into a *page*, where each takes 24 bytes.
//!
//! A page is itself the mark of a job that never was, and never changes. So it is committed, mirrored and recovered as
//! any mark is. Whoever has a page on disk drops the ledgers that it names, and lets the page stand in for them.
//! A page that names another page also names all that the other one does.

use crate::api::JobId;
use crate::codec::{encode, hash64};
use crate::job::ledger::{Ledger, PackedMark};

/// So many marks keep a page among etcd's small values.
pub const PAGE_MARKS_MAX: usize = 320;

impl Ledger {
    /// The page that stands for some marks, which may be pages themselves.
    pub fn page_of<'a>(marks: impl IntoIterator<Item = &'a Ledger>) -> Ledger {
        let mut packed = Vec::new();
        for mark in marks {
            packed.push(PackedMark { job: mark.job, nonce: mark.nonce, fingerprint: mark.version().fingerprint });
            packed.extend_from_slice(&mark.fate.marks);
        }
        packed.sort_by_key(|mark| mark.job);
        packed.dedup_by_key(|mark| mark.job);
        // No key begins with this byte, which is not UTF-8.
        let mut page = Ledger::new(JobId(hash64(&[&[0xff], &encode(&packed)])), 0);
        page.fate.marks = packed.into();
        page.forget();
        page
    }

    pub fn is_page(&self) -> bool {
        !self.fate.marks.is_empty()
    }

    /// Whether it is a page with this job's mark.
    pub fn has_mark_of(&self, job: JobId) -> bool {
        self.mark_of(job).is_some()
    }

    pub fn mark_of(&self, job: JobId) -> Option<PackedMark> {
        self.fate.marks.binary_search_by_key(&job, |mark| mark.job).ok().map(|at| self.fate.marks[at])
    }
}
