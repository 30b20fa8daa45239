//! Keeping a job's totals in its ledger, so that no change of leader forgets them.
//!
//! Every saved round has the totals so far. Within a round they are saved whenever they have grown by a part. So a leader
//! takes no more than that part with it, and the commits grow only with the logarithm of a round's length.

use super::{Job, Jobs};
use crate::job::spending::Spending;
use crate::job::view::View;
use crate::runtime::context::Context;

const UNSAVED_PART: u32 = 64;

impl Job {
    /// All that it has used, which the caller puts in the draft.
    pub(super) fn total_spending(&mut self, cx: &Context) -> Spending {
        self.spending_saved_at = cx.now;
        self.draft.spent() + std::mem::take(&mut self.unsaved_spending)
    }

    fn has_spending_to_save(&self, cx: &Context) -> bool {
        let is_at_work = self.plan().is_some() && !self.draft.has_ended() && !self.draft.is_importing();
        is_at_work
            && cx.since(self.spending_saved_at) >= cx.config.heartbeat
            && self.unsaved_spending.core_time > (self.draft.spent().core_time / UNSAVED_PART).max(cx.config.heartbeat)
    }
}

impl Jobs {
    /// A process alone has no successor.
    pub fn save_spending(&mut self, cx: &Context, view: &View) {
        for &id in view.jobs.keys().filter(|_| !cx.config.is_alone()) {
            if self.get(id).is_some_and(|job| job.has_spending_to_save(cx))
                && let Some(job) = self.edit(id)
            {
                let spent = job.total_spending(cx);
                job.draft.update(|state| state.spent = spent);
            }
        }
    }
}
