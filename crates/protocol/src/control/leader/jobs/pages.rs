//! How the leader packs [marks](crate::job::marks): it commits a page, and then deletes the loose marks that it names.

use super::{Job, Jobs};
use crate::api::JobId;
use crate::job::ledger::Ledger;
use crate::job::marks::PAGE_MARKS_MAX;
use crate::job::plan::RunId;
use crate::job::view::View;
use crate::runtime::context::Context;

/// One transaction deletes at most so many loose marks.
const DELETIONS_MAX: usize = 48;

impl Jobs {
    pub(super) fn page_with(&self, id: JobId) -> Option<&Job> {
        self.pages.iter().map(|page| &self.jobs[page]).find(|page| page.committed.has_mark_of(id))
    }

    /// Whether any page has the mark of this work under this id. Those of a recovery's two sides may differ.
    pub fn has_packed(&self, id: JobId, fingerprint: u64) -> bool {
        let mut marks = self.pages.iter().filter_map(|page| self.jobs[page].committed.mark_of(id));
        marks.any(|mark| mark.fingerprint == fingerprint)
    }

    /// Drafts pages if enough marks are loose. The first takes the place of the smallest page, if all that fits in one.
    pub fn pack_marks(&mut self, cx: &Context) {
        let is_packing = self.uncommitted().any(|job| job.draft.is_page() && !job.is_committed());
        if is_packing || cx.config.is_alone() {
            return;
        }
        let ledgers = self.jobs.values().map(|job| &job.committed);
        let marks = ledgers.filter(|ledger| ledger.fate.forgotten && !self.packed.contains(&ledger.job));
        let (pages, mut loose): (Vec<&Ledger>, Vec<&Ledger>) = marks.partition(|mark| mark.is_page());
        if loose.len() < cx.config.loose_marks_max {
            return;
        }
        let smallest = pages.into_iter().min_by_key(|page| page.fate.marks.len());
        loose.extend(smallest.filter(|page| page.fate.marks.len() + loose.len() < PAGE_MARKS_MAX));
        let new_pages: Vec<Ledger> =
            loose.chunks(PAGE_MARKS_MAX).map(|it| Ledger::page_of(it.iter().copied())).collect();
        for page in new_pages {
            if self.get(page.job).is_none() {
                let job = self.add(cx, page.job, page.nonce);
                job.draft = page;
            }
        }
    }

    /// Etcd has a page. After a recovery it may also have a job that the page names, from a survivor with an old disk.
    /// Or it has a rival of that job, which is treated as the rival of a loose mark is.
    pub fn note_page(&mut self, cx: &Context, page: JobId) {
        self.pages.insert(page);
        for &mark in self.jobs[&page].committed.fate.marks.clone().iter() {
            if cx.recoveries() > 0 {
                self.forget_displaced(mark);
            }
            let Some(ours) = self.jobs.get(&mark.job).map(|job| job.draft.version()) else { continue };
            let loose = Ledger::of_mark(mark);
            if loose.version().is_rival_of(&ours) {
                self.settle_rivalry(cx, loose);
            }
            self.edit(mark.job).expect("it was there just now").draft.forget();
            self.packed.insert(mark.job);
        }
    }

    /// Some of the loose marks that etcd also has in a page. Their jobs have left the view.
    pub fn needless_marks(&self, view: &View) -> Vec<JobId> {
        let is_needless = |id: &JobId| self.jobs[id].committed.fate.forgotten && !view.jobs.contains_key(id);
        self.packed.iter().copied().filter(is_needless).take(DELETIONS_MAX).collect()
    }

    /// Etcd has deleted one of those.
    pub fn note_deletion(&mut self, id: JobId) {
        self.jobs.remove(&id);
        self.copies.extract_if(RunId::all_of(id), |_, _| true).for_each(drop);
        for listed in [&mut self.to_advance, &mut self.to_commit, &mut self.pages, &mut self.packed] {
            listed.remove(&id);
        }
    }
}
