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

    /// Drafts pages if enough marks are loose. The first takes the place of the smallest page, if all that fits in one.
    pub fn pack_marks(&mut self, cx: &Context) {
        let is_packing = self.uncommitted().any(|job| job.draft.is_page() && !job.is_committed());
        if is_packing || cx.config.is_alone() {
            return;
        }
        let ledgers = self.jobs.values().map(|job| &job.committed);
        let marks = ledgers.filter(|ledger| ledger.is_forgotten() && !self.packed.contains(&ledger.job));
        let (pages, mut loose): (Vec<&Ledger>, Vec<&Ledger>) = marks.partition(|mark| mark.is_page());
        if loose.len() < cx.config.loose_marks_max {
            return;
        }
        let smallest = pages.into_iter().min_by_key(|page| page.packed().len());
        loose.extend(smallest.filter(|page| page.packed().len() + loose.len() < PAGE_MARKS_MAX));
        let new_pages: Vec<Ledger> =
            loose.chunks(PAGE_MARKS_MAX).map(|it| Ledger::page_of(it.iter().copied())).collect();
        for page in new_pages {
            if self.get(page.job).is_none() {
                let job = self.add(cx, page.job);
                job.draft = page;
            }
        }
    }

    /// Etcd has a page. If that was imported, it may name jobs that had not been forgotten here.
    pub fn note_page(&mut self, page: JobId) {
        self.pages.insert(page);
        for id in self.jobs[&page].committed.packed().iter().map(|mark| mark.job).collect::<Vec<_>>() {
            if let Some(job) = self.edit(id) {
                job.draft.forget();
                self.packed.insert(id);
            }
        }
    }

    /// Some of the loose marks that etcd also has in a page. Their jobs have left the view.
    pub fn needless_marks(&self, view: &View) -> Vec<JobId> {
        let is_needless = |id: &JobId| self.jobs[id].committed.is_forgotten() && !view.jobs.contains_key(id);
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
