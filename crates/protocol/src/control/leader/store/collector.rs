//! The only part of the cluster that deletes anything in the store.
//!
//! | What goes | When |
//! |---|---|
//! | A run's logs | Its job is forgotten or archived, or the run has been replaced |
//! | A job's results and uploads | It is forgotten, and so are its twins |
//! | A backup | The arbiter names only later ones |
//! | Pages and packs of a run that goes on | Its [index](super::index) no longer needs them, and this leader has committed since |
//!
//! The first three rest on facts that are committed and never change, so even a deposed leader is right about
//! them. The last waits for a change to be confirmed, which proves that any later leader has yet to read the index.
//! What is in a folder of no known job stays, since an importer may yet bring that job.

use std::collections::VecDeque;
use std::time::Duration;

use crate::api::JobId;
use crate::control::leader::commit::Committer;
use crate::control::leader::jobs::{Job, Jobs};
use crate::job::backup::{BackupName, backups_folder};
use crate::job::objects::{LOGS, RESULTS, UPLOADS, run_named};
use crate::runtime::context::Context;
use crate::runtime::driver::{StoreOp, StoreReply};
use crate::runtime::store::StoreOutcome;

/// The most operations at a time.
const OUT_MAX: usize = 8;
/// A node that was frozen may write to a folder long after it was emptied, so all are looked at every so many failure timeouts.
const SWEEP_TIMEOUTS: u32 = 15;

#[derive(Default)]
pub struct Collector {
    /// Deletions that wait for a confirmed change with a greater serial.
    unproven: VecDeque<(u64, StoreOp)>,
    queue: VecDeque<StoreOp>,
    out: Vec<(u64, StoreOp)>,
    last_sweep: Option<Duration>,
    is_hurried: bool,
    /// The folder of the backups, and the oldest that is needed.
    backups: Option<(String, BackupName)>,
}

fn is_garbage(jobs: &Jobs, top: &str, folder: &str) -> Option<bool> {
    if top == LOGS {
        let run = run_named(folder)?;
        return Some(jobs.get(run.job)?.committed.releases_logs(run));
    }
    let id: JobId = folder.parse().ok()?;
    let is_twin = |(_, job): (JobId, &Job)| job.draft.twin_of() == Some(id);
    Some(jobs.get(id)?.committed.is_forgotten() && !jobs.iter().any(is_twin))
}

impl Collector {
    /// Some job has left garbage.
    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    pub fn delete_after_a_commit(&mut self, committer: &Committer, folder: String, names: Vec<String>) {
        if !names.is_empty() {
            self.unproven.push_back((committer.leadership.serial, StoreOp::Delete(folder, names)));
        }
    }

    pub fn tick(&mut self, cx: &mut Context, committer: &Committer, oldest_backup: Option<BackupName>) {
        let proven = self.unproven.partition_point(|(serial, _)| *serial < committer.confirmed_watermark.serial);
        self.queue.extend(self.unproven.drain(..proven).map(|(_, op)| op));
        let pause = cx.config.failure_timeout * if self.is_hurried { 1 } else { SWEEP_TIMEOUTS };
        if self.queue.is_empty() && self.out.is_empty() && self.last_sweep.is_none_or(|last| cx.since(last) >= pause) {
            (self.last_sweep, self.is_hurried) = (Some(cx.now), false);
            self.queue.extend([LOGS, RESULTS, UPLOADS].map(|top| StoreOp::Folders(top.into())));
            self.backups = oldest_backup.map(|oldest| (backups_folder(&committer.leadership.cluster), oldest));
            self.queue.extend(self.backups.iter().map(|(folder, _)| StoreOp::List(folder.clone())));
        }
        self.start_next(cx);
    }

    fn start_next(&mut self, cx: &mut Context) {
        while self.out.len() < OUT_MAX
            && let Some(op) = self.queue.pop_front()
        {
            self.out.push((cx.store.ask(op.clone()), op));
        }
    }

    /// Takes the outcome of an operation on the store, if it was one of ours. What fails is found by a later sweep.
    pub fn store_done(&mut self, cx: &mut Context, jobs: &Jobs, number: u64, outcome: &StoreOutcome) {
        let Some((_, op)) = self.out.extract_if(.., |(other, _)| *other == number).next() else { return };
        match (op, outcome) {
            (StoreOp::Folders(top), Ok(StoreReply::Names(folders))) => {
                let garbage = folders.iter().filter(|folder| is_garbage(jobs, &top, folder) == Some(true));
                self.queue.extend(garbage.map(|folder| StoreOp::List(format!("{top}/{folder}"))));
            }
            (StoreOp::List(folder), Ok(StoreReply::Names(names))) => {
                let mut names = names.clone();
                if let Some((_, oldest)) = self.backups.as_ref().filter(|(backups, _)| *backups == folder) {
                    names.retain(|name| BackupName::of_chunk(name).is_some_and(|backup| backup < *oldest));
                }
                if !names.is_empty() {
                    self.queue.push_front(StoreOp::Delete(folder, names));
                }
            }
            _ => {}
        }
        self.start_next(cx);
    }
}
