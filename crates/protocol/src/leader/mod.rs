//! The leader: it hears every node, judges and commits rounds, places shards and answers clients.
//!
//! It sees no model data, only a mark for each shard that changed in a round. All that it knows it can learn again from
//! the store and from the nodes' first reports, and it decides nothing until it has both.

mod admission;
mod balance;
mod commit;
mod copies;
mod job;
mod peers;
mod placement;
mod pool;
mod requests;
mod sessions;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use balance::Needy;
use commit::{Committer, Event};
use copies::Copies;
use job::Job;
use peers::{Board, Peers};
use requests::Waiter;
use seamline_model::Round;

use crate::context::Context;
use crate::election::Seat;
use crate::follower::gap;
use crate::ledger::{Delta, Ledger, Version};
use crate::message::Message;
use crate::plan::{RunId, Shard};
use crate::programs::Programs;
use crate::view::{Change, Place, Slot, View};
use crate::{Bug, JobId, JobState, StoreReply};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    /// Reading the store.
    Loading,
    /// Waiting for the nodes to show what they have.
    Gathering,
    Leading,
}

pub struct Leader {
    phase: Phase,
    began: Duration,
    /// How many nodes to wait for, if that is known.
    expected: Option<usize>,
    /// The store was empty, so it may have been lost, and jobs may yet turn up with their witnesses.
    founded: bool,
    /// It has heard as many machines as there are replicas. Until then it cannot vouch for the store.
    vouches: bool,
    committer: Committer,
    board: Board,
    peers: Peers,
    jobs: BTreeMap<JobId, Job>,
    copies: BTreeMap<RunId, Copies>,
    waiters: Vec<Waiter>,
    /// Jobs whose copies or witnesses have changed, and those whose drafts may have.
    reported: BTreeSet<JobId>,
    drafted: BTreeSet<JobId>,
    /// The nodes whose reports are to be answered.
    unanswered: BTreeSet<Place>,
    has_news: bool,
    last_broadcast: Duration,
    last_review: Duration,
    last_paced: Duration,
    needy: Needy,
    /// When a node last came or went.
    last_turnover: Duration,
    /// Since when this node has been unable to open a program that others can.
    blind_since: Option<Duration>,
    /// Why it has to step down.
    pub resignation: Option<String>,
}

/// Whether a shard needs a runner.
fn is_at_work(job: &Job, slot: &Slot) -> bool {
    !job.committed.has_ended() || slot.lost || job.committed.is_rewound()
}

impl Leader {
    /// Takes over from the `last` leader, with this node's own copy of its view.
    pub fn new(cx: &mut Context, seat: Seat, last: Option<Seat>, view: View) -> Leader {
        let mut peers = Peers::default();
        for (place, member) in (0..).zip(&view.members) {
            peers.places.insert(member.profile.address.clone(), place);
            cx.send(&member.profile.address, Message::Hello);
        }
        // The last leader is known to be silent, and most nodes witness whatever it did.
        let silent = last.as_ref().map(|last| &last.address).filter(|&address| address != cx.address());
        let awaited = view.members.iter().filter(|member| member.up && Some(&member.profile.address) != silent).count();
        let expected = match &last {
            _ if cx.config.is_alone() => Some(1),
            Some(last) if view.members.is_empty() => Some(last.nodes as usize).filter(|&nodes| nodes > 0),
            // Our view may date from a time when we were cut off, so it can only add to what the store says.
            Some(last) => Some(awaited.max((last.nodes as usize).saturating_sub(1))).filter(|&nodes| nodes > 0),
            None => Some(view.members.len()).filter(|&nodes| nodes > 0),
        };
        cx.log("this node leads".into());
        let (jobs, copies, waiters, reported, drafted, unanswered) = Default::default();
        Leader {
            phase: Phase::Loading,
            began: cx.now,
            expected,
            vouches: false,
            founded: last.is_none() && !cx.config.is_alone(),
            committer: Committer::new(cx, seat),
            board: Board::new(view),
            peers,
            jobs,
            copies,
            waiters,
            reported,
            drafted,
            unanswered,
            has_news: false,
            last_broadcast: cx.now,
            last_review: cx.now,
            last_paced: cx.now,
            needy: Needy::default(),
            last_turnover: cx.now,
            blind_since: None,
            resignation: None,
        }
    }

    pub fn store_error(&self) -> Option<&String> {
        self.committer.error.as_ref()
    }

    pub fn store_done(&mut self, cx: &mut Context, id: u64, outcome: &Result<StoreReply, String>) {
        match self.committer.store_done(cx, id, outcome) {
            Some(Event::Loaded(ledgers)) => self.load(cx, ledgers),
            Some(Event::Committed(deltas)) => deltas.iter().for_each(|delta| self.committed(delta)),
            Some(Event::Deposed) => {
                self.resignation = Some("the store names another leader, or has lost its memory".into())
            }
            None => {}
        }
    }

    fn load(&mut self, cx: &mut Context, ledgers: Vec<Ledger>) {
        for ledger in ledgers {
            let job = self.jobs.entry(ledger.job).or_insert_with(|| Job::new(cx, ledger.job, ledger.nonce));
            if ledger.version().adds_to(&job.draft.version()) {
                job.draft = ledger.clone();
                self.committed(&ledger.since(&Version::default()));
            }
        }
        (self.phase, self.began) = (Phase::Gathering, cx.now);
        self.welcome_all(cx);
    }

    fn committed(&mut self, delta: &Delta) {
        let Some(job) = self.jobs.get_mut(&delta.job) else { return };
        let before = (job.committed.version(), job.committed.run());
        job.committed.apply(delta);
        job.note_commit(before);
        if job.committed.has_ended() {
            self.jobs.values_mut().for_each(|job| job.unsettled |= job.state != JobState::Running);
        }
        for peer in self.peers.up.values_mut() {
            peer.unequal.insert(delta.job);
        }
        self.reported.insert(delta.job);
        self.has_news = true;
    }

    /// Whether enough nodes have shown what they have, and the store has been given whatever it had lost.
    fn has_gathered(&self, cx: &Context) -> bool {
        let is_new = self.jobs.is_empty() && self.expected.is_none();
        let patience = if is_new { 3 * cx.config.heartbeat } else { cx.config.failure_timeout };
        let all_came = self.expected.is_some_and(|nodes| self.peers.up.len() >= nodes)
            && self
                .board
                .view
                .members
                .iter()
                .zip(0..)
                .filter(|(member, place)| member.up && !self.peers.up.contains_key(place))
                .count()
                <= 1;
        // What was shown is with most of the last leader's nodes, so only most of them can vouch for the store.
        let enough = match self.expected {
            Some(nodes) => self.peers.up.len() * 2 > nodes,
            None => self.peers.machines(&self.board.view, |_| true) >= cx.config.replicas(),
        };
        let patience = if enough { patience } else { 5 * cx.config.failure_timeout };
        let waited = cx.since(self.began) >= patience && !self.peers.up.is_empty();
        (all_came || waited)
            && self.drafted.is_empty()
            && self.peers.up.values().all(|peer| peer.lacking(&self.jobs).is_empty())
    }

    fn begin_leading(&mut self, cx: &mut Context) {
        self.phase = Phase::Leading;
        for place in 0..self.board.view.members.len() as Place {
            if !self.peers.up.contains_key(&place) {
                self.bury(cx, place);
            }
        }
        for (id, view) in self.board.view.jobs.clone() {
            match self.jobs.get_mut(&id).filter(|job| job.committed.run() == view.standing.run && job.plan().is_some())
            {
                Some(job) => {
                    job.frontier = job.frontier.max(view.standing.frontier.min(job.committed.len()));
                    job.retired = view.standing.retired;
                    if job.committed.version().covers(&view.standing.shown) {
                        job.shown = view.standing.shown;
                    }
                }
                None => self.post(Change::Remove(id)),
            }
        }
        self.reported.extend(self.jobs.keys());
        self.has_news = true;
    }

    fn pin(&mut self, cx: &Context, id: JobId, round: Round) {
        if let Some(job) = self.jobs.get_mut(&id).filter(|job| job.committed.best_at(round) == Some(round)) {
            job.unsettled |= job.pins.insert(round, cx.now).is_none() && job.retired;
            job.last_active = cx.now;
        }
    }

    /// Takes a job as far as its copies and witnesses allow.
    fn advance(&mut self, cx: &mut Context, programs: &mut Programs, id: JobId) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        let (run, was) = (job.committed.run(), job.draft.version());
        let slots = self.board.view.run(run).map_or(&[][..], |view| &view.slots);

        if let Some(header) = job.draft.header.clone().filter(|_| job.draft.run() == run && !slots.is_empty()) {
            let copies = self.copies.entry(run).or_default();
            job.catch_up(cx, copies, slots);
            job.verify(cx, copies, slots);
            if !job.draft.has_ended()
                && job.state == JobState::Running
                && let Some(program) = programs.get(cx, id, &header)
                && job.verified
            {
                job.judge(cx, &*program, copies, slots);
            }
        }
        self.drafted.extend((job.draft.version() != was).then_some(id));
        if cx.has_bug(Bug::ReportBeforeCommit) && job.draft.len() > job.committed.len() {
            job.shown = job.draft.version();
            let delta = job.draft.since(&job.committed.version());
            self.committed(&delta);
        }
        self.show(cx, id);
        self.publish(id);
    }

    /// Shows the latest committed version that most nodes, on enough machines, have on disk.
    fn show(&mut self, cx: &Context, id: JobId) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        while let Some(version) = job.unshown.front() {
            let has_it =
                |peer: &peers::Peer| peer.ledgers.get(&id).is_some_and(|report| report.durable.covers(version));
            let able = self.peers.up.values().filter(|peer| peer.disk_error.is_none()).count();
            let witnesses = self.peers.up.values().filter(|peer| has_it(peer)).count();
            if witnesses * 2 <= able || self.peers.machines(&self.board.view, has_it) < cx.config.quorum() {
                return;
            }
            job.shown = if job.shown.covers(version) { job.shown } else { *version };
            job.unshown.pop_front();
        }
    }

    fn publish(&mut self, id: JobId) {
        let Some(job) = self.jobs.get(&id) else { return };
        let (new, old) = (job.standing(), self.board.view.jobs.get(&id).map(|view| &view.standing));
        if job.plan().is_none() {
            if old.is_some() {
                self.post(Change::Remove(id));
            }
        } else if old != Some(&new) {
            // Mere progress can ride on the answers to heartbeats.
            self.has_news |=
                old.is_none_or(|old| *old != crate::view::Standing { progress: old.progress, ..new.clone() });
            self.board.post(Change::Standing(new));
        }
    }

    /// The program of a job has been opened.
    pub fn opened(&mut self, id: JobId) {
        self.reported.insert(id);
    }

    /// When there is news to be sent.
    pub fn due(&self, cx: &Context) -> Option<Duration> {
        self.has_news.then(|| self.last_broadcast + gap(cx, self.peers.up.len()))
    }

    /// Does all that follows from what has been heard.
    pub fn flush(&mut self, cx: &mut Context, programs: &mut Programs) {
        if self.phase == Phase::Gathering && self.has_gathered(cx) {
            self.begin_leading(cx);
        }
        if self.phase == Phase::Leading {
            self.place(cx);
            while let Some(id) = self.reported.pop_first() {
                self.advance(cx, programs, id);
            }
            self.place(cx);
            self.vouches = self.vouches || self.peers.machines(&self.board.view, |_| true) >= cx.config.replicas();
            self.serve(cx);
        }
        self.commit(cx);
        self.send_news(cx);
    }

    fn commit(&mut self, cx: &mut Context) {
        self.drafted
            .retain(|id| self.jobs.get(id).is_some_and(|job| !job.committed.version().covers(&job.draft.version())));
        let beat_is_due = !cx.config.is_alone() && cx.since(self.committer.began) >= 2 * cx.config.heartbeat;
        if self.committer.is_idle() && (beat_is_due || !self.drafted.is_empty() || self.awaits_beat()) {
            if self.phase == Phase::Leading {
                let (nodes, view) = (self.peers.up.len(), &self.board.view);
                self.committer.seat.nodes = nodes as u32;
                self.committer.seat.weak =
                    nodes * 2 <= view.members.len() || self.peers.machines(view, |_| true) < cx.config.replicas();
            }
            let jobs = self.drafted.iter().map(|id| &self.jobs[id]);
            self.committer.commit(cx, jobs.map(|job| job.draft.since(&job.committed.version())));
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.committer.tick(cx);
        if self.committer.is_stuck(cx) {
            self.resignation = Some("the store does not answer".into());
        }
        self.check_sessions(cx);
        if self.phase < Phase::Leading {
            return;
        }
        self.balance(cx);
        let review = cx.since(self.last_review) >= cx.config.heartbeat;
        let unretired: Vec<JobId> = self
            .jobs
            .iter()
            .filter(|(_, job)| job.plan().is_some() && (!job.retired || review))
            .map(|(&id, _)| id)
            .collect();
        for id in unretired {
            self.review(cx, id, review);
        }
        if review {
            self.last_review = cx.now;
            self.copies.retain(|_, copies| !copies.is_empty());
            self.board.trim(&self.peers);
            self.forget_oldest(cx);
        }
    }

    /// Brings a job's progress up to date, and now and then all else that merely changes with time.
    fn review(&mut self, cx: &mut Context, id: JobId, thorough: bool) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        let (Some(plan), run, timeout) = (job.plan(), job.committed.run(), cx.config.failure_timeout) else { return };
        if !job.committed.has_ended() {
            let loads = self.peers.up.values().filter_map(|peer| peer.loads.get(&run));
            let done: u64 =
                loads.filter(|load| load.frontier == job.frontier).map(|load| u64::from(load.tiles_done)).sum();
            job.progress = job.progress.max((done * 1000 / u64::from(plan.outline.tiles)).min(1000) as u16);
            job.last_active = cx.now;
        }
        if thorough {
            job.pins.retain(|_, renewed| cx.now < *renewed + 15 * timeout);
            job.unsettled |= job.stirred || job.stuck.is_some() || job.state != JobState::Running;
            if !job.retired && cx.since(job.last_active) > 5 * timeout && job.foldable() == job.committed.len() {
                let reaches =
                    |shard: Shard| self.copies.get(&run).map_or(0, |copies| copies.reach(shard)) >= job.frontier;
                job.retired = job.committed.fate.failure.is_some()
                    || (!job.committed.is_rewound() && job.stuck.is_none() && (0..plan.shards).all(reaches));
            }
        }
        self.publish(id);
    }

    fn forget_oldest(&mut self, cx: &Context) {
        let ended = || self.jobs.iter().filter(|(_, job)| job.draft.has_ended() && job.draft.header.is_some());
        let idle = ended().filter(|(_, job)| job.retired && job.pins.is_empty());
        let oldest = idle.min_by_key(|(_, job)| job.draft.header.as_ref().map(|header| header.submitted));
        if let Some((&id, _)) = oldest.filter(|_| ended().count() > cx.config.ended_jobs_kept) {
            self.jobs.entry(id).and_modify(|job| job.draft.forget());
            self.drafted.insert(id);
        }
    }
}
