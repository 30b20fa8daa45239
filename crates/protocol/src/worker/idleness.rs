//! Why a node has fewer tasks than threads.

use super::Worker;
use super::run::Run;
use crate::api::Idleness;
use crate::runtime::context::Context;
use crate::runtime::programs::Programs;
use crate::runtime::world::World;

impl Worker {
    pub fn idleness(&self, cx: &Context, world: &World, programs: &Programs, is_disk_congested: bool) -> Idleness {
        if self.tasks.len() >= cx.config.profile.threads as usize {
            return Idleness::Handover;
        }
        let of_run = |run: &Run| {
            let frontier = world.view.standing(run.id).filter(|standing| standing.is_running())?.frontier;
            let tasks = self.jobs_of_tasks().filter(|&job| job == run.id.job).count();
            let is_held_back = |&(round, _): &_| !cx.logs.may_make(run.id, round, frontier);
            Some(if is_disk_congested || !self.moving.is_empty() {
                Idleness::Disk
            } else if tasks >= self.threads_max.min(run.tasks_max as usize) {
                Idleness::Limits
            } else if programs.is_opening(run.id.job) {
                Idleness::Input
            } else if run.awaits_logs() || !run.chores.is_empty() || run.resting.first().is_some_and(is_held_back) {
                Idleness::Logs
            } else if run.oldest_round() <= Some(frontier) {
                Idleness::Borders
            } else {
                Idleness::Round
            })
        };
        self.runs.values().filter_map(of_run).min().unwrap_or(Idleness::Work)
    }
}
