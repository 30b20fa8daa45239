//! The leader: it hears every node, judges and commits rounds, places shards and answers clients.
//!
//! It sees no model data, only a mark for each shard that changed in a round, and any sums by node. All that it knows it can learn again from
//! etcd and from the nodes' first reports, and it decides nothing until it has both.

mod admission;
mod archive;
mod balance;
mod commit;
mod copies;
mod job;
mod judging;
mod line;
mod loss;
mod peers;
mod placement;
mod pool;
mod recovery;
mod requests;
mod review;
mod sessions;
mod sums;
mod takeover;
mod usage;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use balance::Needy;
pub use commit::Snapshot;
use commit::{Changes, Committer, Event};
use copies::Copies;
use job::Job;
use peers::{Board, Peer, Peers};
use requests::Waiter;

use crate::context::Context;
use crate::election::{Election, Seat};
use crate::follower::gap;
use crate::ledger::{Delta, Part};
use crate::message::Message;
use crate::plan::RunId;
use crate::programs::Programs;
use crate::view::{Change, Place, Slot, Standing, View};
use crate::{Address, Bug, JobId, JobState, StoreReply, Users};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    /// Reading etcd.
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
    /// The last leader, which is not waited for.
    predecessor: Address,
    committer: Committer,
    board: Board,
    peers: Peers,
    jobs: BTreeMap<JobId, Job>,
    /// The users as they are committed, and as they are to be.
    users: Users,
    drafted_users: Users,
    copies: BTreeMap<RunId, Copies>,
    /// The archived jobs whose results are to be looked at, and when.
    archive_checks: BTreeMap<JobId, Duration>,
    waiters: Vec<Waiter>,
    /// Jobs whose copies have changed, and those whose drafts may have.
    reported: BTreeSet<JobId>,
    drafted: BTreeSet<JobId>,
    /// The nodes whose reports are to be answered.
    unanswered: BTreeSet<Place>,
    has_news: bool,
    last_broadcast: Duration,
    last_review: Duration,
    last_paced: Duration,
    last_placed: Duration,
    needy: Needy,
    /// When a node last came or went.
    last_turnover: Duration,
    /// Since when this node has been unable to open a program that others can.
    blind_since: Option<Duration>,
    /// What a node has seen confirmed and this leader did not find in etcd.
    loss: Option<String>,
    /// Why it has to step down.
    pub resignation: Option<String>,
}

/// Whether a shard needs a runner.
fn is_at_work(job: &Job, slot: &Slot) -> bool {
    !job.committed.has_ended() || slot.lost || job.committed.is_rewound()
}

impl Leader {
    /// Takes over from the `last` leader, with this node's own copy of its view.
    pub fn new(cx: &mut Context, seat: Seat, last: &Seat, view: View) -> Leader {
        let mut peers = Peers::default();
        for (place, member) in (0..).zip(&view.members) {
            peers.places.insert(member.profile.address.clone(), place);
            cx.send(&member.profile.address, Message::Hello);
        }
        let expected = takeover::expected_nodes(cx, last, &view);
        cx.log("this node leads".into());
        let (jobs, copies, waiters, reported, drafted, unanswered) = Default::default();
        Leader {
            phase: Phase::Loading,
            began: cx.now,
            expected,
            predecessor: last.address.clone(),
            committer: Committer::new(cx, seat),
            board: Board::new(view),
            peers,
            jobs,
            users: Users::default(),
            drafted_users: Users::default(),
            copies,
            archive_checks: BTreeMap::new(),
            waiters,
            reported,
            drafted,
            unanswered,
            has_news: false,
            last_broadcast: cx.now,
            last_review: cx.now,
            last_paced: cx.now,
            last_placed: Duration::ZERO,
            needy: Needy::default(),
            last_turnover: cx.now,
            blind_since: None,
            loss: None,
            resignation: None,
        }
    }

    pub fn store_error(&self) -> Option<&String> {
        self.committer.error.as_ref()
    }

    /// Tells the election what this leader has learned of etcd.
    pub fn inform(&self, election: &mut Election) {
        election.note_serial(self.committer.confirmed_serial);
        if let Some(loss) = &self.loss {
            election.note_loss(self.committer.seat.term, loss.clone());
        }
    }

    /// All that it knows to be committed.
    pub fn into_snapshot(self) -> Snapshot {
        Snapshot { ledgers: self.jobs.into_values().map(|job| job.committed).collect(), users: self.users }
    }

    pub fn store_done(&mut self, cx: &mut Context, id: u64, outcome: &Result<StoreReply, String>) {
        match self.committer.store_done(cx, id, outcome) {
            Some(Event::Loaded(snapshot)) => self.load(cx, snapshot),
            Some(Event::Committed(changes)) => self.apply(changes),
            Some(Event::Deposed) => self.resignation = Some("etcd no longer names it as the leader".into()),
            None => {}
        }
    }

    /// What a process alone has to write to its mirror.
    pub fn take_own_transaction(&mut self) -> Changes {
        self.committer.take_own_transaction()
    }

    /// The mirror has all that on disk. Says whether a transaction was waiting for it.
    pub fn finish_own_transaction(&mut self) -> bool {
        let Some(changes) = self.committer.finish_own_transaction() else { return false };
        self.apply(changes);
        true
    }

    fn apply(&mut self, Changes { deltas, users }: Changes) {
        for delta in &deltas {
            self.committed(delta);
        }
        if let Some(users) = users {
            self.users = users;
            self.has_news = true;
        }
    }

    fn committed(&mut self, delta: &Delta) {
        let Some(job) = self.jobs.get_mut(&delta.job) else { return };
        let before = (job.committed.version(), job.committed.run());
        job.committed.apply(delta);
        job.note_commit(before);
        let shed = delta.parts.iter().filter(|part| matches!(part, Part::Round(_, saved) if saved.is_shed));
        job.draft.apply(&Delta { parts: shed.cloned().collect(), ..*delta });
        if job.committed.is_at_rest() || job.committed.fate.forgotten {
            job.put_to_rest();
            self.copies.extract_if(RunId::all_of(delta.job), |_, _| true).for_each(drop);
        } else if job.committed.has_ended() {
            self.jobs.values_mut().for_each(|job| job.unsettled |= job.state != JobState::Running);
        }
        for peer in self.peers.up.values_mut() {
            peer.unequal.insert(delta.job);
        }
        self.reported.insert(delta.job);
        self.has_news = true;
    }

    /// Takes a job as far as its copies allow.
    fn advance(&mut self, cx: &mut Context, programs: &mut Programs, id: JobId) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        let (run, was) = (job.committed.run(), job.draft.version());
        let has_started = self.board.view.run(run).is_some_and(|view| !view.slots.is_empty());
        let is_active = job.draft.run() == run && has_started && !job.draft.is_at_rest();
        if let Some(header) = job.draft.header.clone().filter(|_| is_active) {
            let judges = job.state == JobState::Running && (!job.draft.has_ended() || job.draft.is_rewound());
            let program = judges.then(|| programs.get(cx, id, &header)).flatten();
            let copies = self.copies.entry(run).or_default();
            job.catch_up(cx, program.as_deref(), copies, &mut self.board);
            job.verify(cx, copies, &self.board.view.jobs[&id].slots);
            if let Some(program) = program.filter(|_| job.verified) {
                job.judge(cx, &*program, copies, &self.board.view);
            }
        }
        self.drafted.extend((job.draft.version() != was).then_some(id));
        if cx.has_bug(Bug::ReportBeforeCommit) && job.draft.len() > job.committed.len() {
            let delta = job.draft.since(&job.committed.version());
            self.committed(&delta);
        }
        self.publish(id);
    }

    fn publish(&mut self, id: JobId) {
        let Some(job) = self.jobs.get(&id) else { return };
        let (new, old) = (job.standing(), self.board.view.jobs.get(&id).map(|view| &view.standing));
        if job.plan().is_none() || job.committed.is_at_rest() {
            if old.is_some() {
                self.post(Change::Remove(id));
            }
        } else if old != Some(&new) {
            // Mere progress can ride on the answers to heartbeats.
            self.has_news |= old.is_none_or(|old| *old != Standing { progress: old.progress, ..new.clone() });
            self.board.post(Change::Standing(new));
        }
    }

    /// The program of a job has been opened.
    pub fn opened(&mut self, id: JobId) {
        self.reported.insert(id);
    }

    /// When it next has something to do, besides its ticks.
    pub fn due(&self, cx: &Context) -> Option<Duration> {
        self.news_due(cx).into_iter().chain(self.placement_due(cx)).min()
    }

    fn news_due(&self, cx: &Context) -> Option<Duration> {
        self.has_news.then(|| self.last_broadcast + gap(cx, self.peers.up.len()))
    }

    /// Does all that follows from what has been heard.
    pub fn flush(&mut self, cx: &mut Context, programs: &mut Programs) {
        if self.phase == Phase::Gathering {
            let is_ready = if self.is_recovering() { self.recover(cx) } else { self.has_gathered(cx) };
            if is_ready {
                self.begin_leading(cx);
            } else if self.is_recovering() {
                self.refuse_all(cx, &self.recovery_refusal(cx));
            }
        }
        if self.phase == Phase::Leading {
            self.place(cx);
            while let Some(id) = self.reported.pop_first() {
                self.advance(cx, programs, id);
            }
            self.place(cx);
            self.serve(cx);
        }
        self.commit(cx);
        self.send_news(cx);
    }

    fn commit(&mut self, cx: &mut Context) {
        let is_behind = |job: &Job| !job.is_committed() || job.has_to_shed();
        self.drafted.retain(|id| self.jobs.get(id).is_some_and(is_behind));
        let beat_is_due = !cx.config.is_alone() && self.committer.age(cx) >= 2 * cx.config.heartbeat;
        let has_new_users = self.drafted_users.version > self.users.version;
        let has_news = !self.drafted.is_empty() || has_new_users;
        if self.committer.is_idle() && (beat_is_due || has_news || self.awaits_transaction()) {
            let (nodes, view) = (self.peers.up.len(), &self.board.view);
            if self.phase == Phase::Leading {
                self.committer.seat.nodes = nodes as u32;
            }
            // The winner of an election may be the very node that is cut off, so this cannot wait until it leads.
            if self.phase == Phase::Leading || cx.since(self.began) >= 2 * cx.config.heartbeat {
                self.committer.seat.weak =
                    nodes * 2 <= view.members.len() || self.peers.machines(view, |_| true) < cx.config.replicas();
            }
            let jobs = self.drafted.iter().map(|id| &self.jobs[id]);
            let users = has_new_users.then(|| self.drafted_users.clone());
            self.committer.commit(cx, users, jobs.map(Job::uncommitted));
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.committer.tick(cx);
        if self.committer.is_stuck(cx) {
            self.resignation = Some("etcd does not answer".into());
        }
        self.check_sessions(cx);
        if self.phase < Phase::Leading {
            return;
        }
        self.balance(cx);
        self.review_all(cx);
        self.check_results(cx);
        self.drop_absent_members(cx);
    }
}
