//! What etcd holds and is about to: every job, with the copies of its shards, and the users.
//!
//! A job can only be changed through [`Jobs::edit`], which puts it in two queues: to be advanced, and to be committed.
//! So whoever changes a job need not know what follows from the change.

mod copies;
mod deciding;
mod job;
mod loss;
mod pages;
mod spending;
mod standstill;
mod sums;
mod throttle;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;

pub use copies::{Copies, KnownCopy, STORE};
pub use job::{Hold, Job};
pub use loss::Rewind;
use seamline_model::Round;
pub use standstill::Standstill;
use throttle::Throttle;

use super::budget::Budget;
use super::nodes::Nodes;
use crate::api::{JobId, JobState, Users, Version};
use crate::job::ledger::{Delta, Header, Ledger};
use crate::job::plan::{RunId, SHARDS_MAX};
use crate::job::state::KeyHash;
use crate::job::view::{Place, View};
use crate::runtime::context::Context;
use crate::runtime::decisions::Decisions;
use crate::runtime::programs::Programs;
use crate::transport::message::CopyReport;

#[derive(Default)]
pub struct Jobs {
    jobs: BTreeMap<JobId, Job>,
    /// By run, and not in the job: nodes may show copies before the leader knows which run counts.
    copies: BTreeMap<RunId, Copies>,
    to_advance: BTreeSet<JobId>,
    to_commit: BTreeSet<JobId>,
    /// The last [turn](Job::turn) that was given out.
    turns: u64,
    /// The committed [pages of marks](crate::job::marks), and the jobs that they name and that are still listed too.
    pages: BTreeSet<JobId>,
    packed: BTreeSet<JobId>,
    /// The users as they are committed, and as they are to be.
    pub users: Users,
    pub drafted_users: Users,
    /// As of the last [count](Jobs::recount).
    pub budget: Budget,
}

impl Index<JobId> for Jobs {
    type Output = Job;

    fn index(&self, id: JobId) -> &Job {
        self.get(id).expect("a job leaves only for a page of marks")
    }
}

impl Jobs {
    /// A job, or the page of marks that stands in for it. That cannot be edited.
    pub fn get(&self, id: JobId) -> Option<&Job> {
        self.jobs.get(&id).or_else(|| self.page_with(id))
    }

    /// The earliest job with a key whose header passes a test. Each side of a recovery may have taken one.
    pub fn with_key(&self, key: &str, test: impl Fn(&Header) -> bool) -> Option<JobId> {
        let headers = self.iter().filter_map(|(id, job)| Some((id, job.draft.header.as_deref()?)));
        let found = headers.filter(|(_, header)| header.submission.key == key && test(header));
        found.min_by_key(|(_, header)| header.submitted).map(|(id, _)| id)
    }

    /// A job that has a key, or had it until it was forgotten.
    pub fn owner_of(&self, key: &str) -> Option<JobId> {
        let hash = KeyHash::of(key);
        let mut tombstones = self.jobs.values().flat_map(|job| job.draft.tombstones());
        self.with_key(key, |_| true).or_else(|| tombstones.find(|it| it.key == hash).map(|it| it.job))
    }

    /// That of a job's draft.
    pub fn version(&self, id: JobId) -> Version {
        self.get(id).map(|job| job.draft.version()).unwrap_or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = (JobId, &Job)> {
        self.jobs.iter().map(|(&id, job)| (id, job))
    }

    /// The names of the jobs that pass a test.
    pub fn ids(&self, test: impl Fn(&Job) -> bool) -> Vec<JobId> {
        self.iter().filter(|(_, job)| test(job)).map(|(id, _)| id).collect()
    }

    pub fn copies(&self, run: RunId) -> Option<&Copies> {
        self.copies.get(&run)
    }

    /// Whether a node has gained or lost a copy of a run since this was last asked.
    pub fn have_holders_changed(&mut self, run: RunId) -> bool {
        self.copies.get_mut(&run).is_some_and(|copies| std::mem::take(&mut copies.have_holders_changed))
    }

    /// Brings the budget up to date with the drafts. A mark that is being packed counts once.
    pub fn recount(&mut self, cx: &Context, nodes: &Nodes) {
        let is_counted = |job: &&Job| {
            let is_drafted_page = job.draft.is_page() && !job.committed.is_page();
            !is_drafted_page && !self.packed.contains(&job.draft.job)
        };
        self.budget = Budget::count(cx, nodes, self.jobs.values().filter(is_counted).map(|job| &job.draft));
    }

    /// Has a job advanced, and its draft committed.
    pub fn enqueue(&mut self, id: JobId) {
        if self.jobs.contains_key(&id) {
            self.to_advance.insert(id);
            self.to_commit.insert(id);
        }
    }

    pub fn edit(&mut self, id: JobId) -> Option<&mut Job> {
        self.enqueue(id);
        self.jobs.get_mut(&id)
    }

    /// The same, with the copies of the job's present run.
    pub fn edit_with_copies(&mut self, id: JobId) -> Option<(&mut Job, &Copies)> {
        self.enqueue(id);
        let job = self.jobs.get_mut(&id)?;
        let copies = self.copies.entry(job.committed.run()).or_default();
        Some((job, copies))
    }

    /// Adds a job with an empty ledger.
    pub fn add(&mut self, cx: &Context, id: JobId) -> &mut Job {
        self.jobs.insert(id, Job::new(cx, id));
        self.send_to_back(id).expect("it has just been added")
    }

    /// Starts from what etcd holds.
    pub fn load(&mut self, cx: &Context, ledgers: Vec<Ledger>, users: Users) {
        self.drafted_users = users.clone();
        self.users = users;
        for ledger in ledgers {
            let all = ledger.since(&Version::default());
            self.add(cx, all.job).draft = ledger;
            self.note_commit(&all);
        }
        for page in self.ids(|job| job.committed.is_page()) {
            self.note_page(page);
        }
    }

    /// See [`Ledger::repacked`].
    pub fn repack(&mut self) {
        for job in self.jobs.values_mut().filter(|job| job.is_over() && job.is_committed()) {
            job.committed = job.committed.repacked();
            job.draft = job.committed.clone();
            job.pins = std::mem::take(&mut job.pins).into_iter().collect();
        }
        self.jobs = std::mem::take(&mut self.jobs).into_iter().collect();
    }

    /// All that is committed.
    pub fn into_ledgers(self) -> Vec<Ledger> {
        self.jobs.into_values().map(|job| job.committed).collect()
    }

    /// Whether etcd has every draft.
    pub fn is_committed(&mut self) -> bool {
        self.to_commit.retain(|id| !self.jobs[id].is_committed());
        self.to_commit.is_empty() && self.users.version() == self.drafted_users.version()
    }

    /// The jobs whose drafts etcd may lack.
    pub fn uncommitted(&self) -> impl Iterator<Item = &Job> {
        self.to_commit.iter().map(|id| &self.jobs[id])
    }

    /// The same, beginning with those that have gone longest without a commit, or with those that answers may wait for.
    pub fn in_line(&self, are_awaited_first: bool) -> Vec<&Job> {
        let mut line: Vec<&Job> = self.uncommitted().collect();
        line.sort_by_key(|job| (are_awaited_first && !job.has_awaited_draft(), job.turn));
        line
    }

    fn send_to_back(&mut self, id: JobId) -> Option<&mut Job> {
        self.turns += 1;
        self.jobs.get_mut(&id)?.turn = self.turns;
        self.edit(id)
    }

    pub fn uncommitted_users(&self) -> Option<Users> {
        (self.drafted_users.version() != self.users.version()).then(|| self.drafted_users.clone())
    }

    /// Etcd has committed some parts of a ledger.
    pub fn note_commit(&mut self, delta: &Delta) {
        let Some(job) = self.send_to_back(delta.job) else { return };
        let run = job.committed.run();
        let was_over = job.is_over();
        job.committed.apply(delta);
        job.note_commit(run);
        if was_over && !job.is_over() {
            job.retired = false;
        }
        if job.is_over() {
            job.put_to_rest();
            self.copies.extract_if(RunId::all_of(delta.job), |_, _| true).for_each(drop);
        }
    }

    /// Takes the next job in the queue as far as its copies allow, posts where it stands, and names it.
    pub fn advance_next(
        &mut self,
        cx: &mut Context,
        programs: &mut Programs,
        nodes: &mut Nodes,
        decisions: &mut Decisions,
    ) -> Option<JobId> {
        let id = self.to_advance.pop_first()?;
        let job = self.jobs.get_mut(&id).expect("a job that is removed leaves the queues");
        let run = job.committed.run();
        let is_active = job.draft.run() == run
            && !nodes.view().slots(run).is_empty()
            && !job.draft.is_at_rest()
            && !job.draft.is_importing();
        if let Some(header) = job.draft.header.clone().filter(|_| is_active) {
            let decides = job.state == JobState::Running && (!job.draft.has_ended() || job.draft.is_rewound());
            let program = decides.then(|| programs.get(cx, id, &header)).flatten();
            let copies = self.copies.entry(run).or_default();
            job.catch_up(cx, program.as_deref(), copies, &mut nodes.board, decisions);
            job.verify(cx, copies, nodes.view().slots(run));
            if let Some(program) = program.filter(|_| job.verified) {
                job.decide(cx, &*program, copies, nodes, decisions);
            }
            job.repair_decisions(cx, nodes, decisions);
            self.to_commit.insert(id);
        }
        job.publish(&mut nodes.board);
        Some(id)
    }

    /// Takes a replica's word on a copy, and says whether the copy may stay. `is_new` if it was made in this session.
    pub fn take_copy(
        &mut self,
        cx: &mut Context,
        view: &View,
        place: Place,
        mut copy: CopyReport,
        is_new: bool,
    ) -> bool {
        let of = copy.of;
        if self.get(of.run.job).is_some_and(Job::is_over) {
            return true;
        }
        self.enqueue(of.run.job);
        let job = self.jobs.get_mut(&of.run.job).filter(|job| job.draft.run() == of.run);
        if of.shard >= job.as_ref().and_then(|job| job.plan()).map_or(SHARDS_MAX, |plan| plan.shards) {
            return true;
        }
        let copies = self.copies.entry(of.run).or_default();
        let Some(job) = job else {
            // The run may yet turn out to be the job's, and then `copies` remembers any dispute.
            let _ = copies.note(place, copy);
            return true;
        };
        let mut may_stay = true;
        if job.plan().is_some() && job.committed.has_ended() {
            let end = job.committed.len();
            // Work that was done ahead of the end counts for nothing.
            copy.marks.retain(|(round, _)| *round < end);
            copy.forked &= copy.next < end;
            // Once the job's records are known, a copy that differs is at fault, and not the job.
            if job.verified && !copies.admit_to_verified(&mut copy, end) {
                cx.log(format!("job {}: a copy of shard {} is not what was committed", of.run.job, of.shard));
                may_stay = false;
            }
        }
        let closes_a_gap = copies.reach(of.shard) < job.frontier && copy.next >= job.frontier;
        if is_new && closes_a_gap && view.slot(of).is_some_and(|slot| slot.lost) {
            job.remade.insert(of.shard);
        }
        if let Err(round) = copies.note(place, copy) {
            job.verified &= round >= job.draft.len();
            job.diverged(cx, round);
        }
        may_stay
    }

    /// The jobs of which a node has shown logs.
    pub fn with_logs_at(&self, place: Place) -> impl Iterator<Item = JobId> {
        self.copies.iter().filter(move |(_, copies)| copies.has_any_at(place)).map(|(run, _)| run.job)
    }

    /// What a node has shown counts no more.
    pub fn forget_copies_of(&mut self, place: Place) {
        for copies in self.copies.values_mut() {
            copies.forget(place);
        }
    }

    /// A node has another place in the view.
    pub fn renumber(&mut self, old: Place, new: Place) {
        for copies in self.copies.values_mut() {
            copies.renumber(old, new);
        }
    }

    /// Drops the runs of which there is no copy. One that has been verified keeps its marks, against which copies that
    /// return are checked.
    pub fn drop_empty_runs(&mut self, view: &View) {
        self.copies.retain(|&run, copies| !copies.is_empty() || view.standing(run).is_some_and(|it| it.verified));
    }

    /// Keeps a round's outputs from being folded away for a while.
    pub fn pin(&mut self, cx: &Context, id: JobId, round: Round) {
        if let Some(job) = self.edit(id).filter(|job| job.committed.best_at(round) == Some(round)) {
            job.pins.insert(round, cx.now);
            job.last_active = cx.now;
        }
    }
}
