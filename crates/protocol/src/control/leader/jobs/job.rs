//! A job as the leader has it. The leader holds two versions of its ledger, and a fact passes through both:
//!
//! 1. It enters the *draft*, which is only in the leader's memory. A round does so once a majority of every shard's
//!    replicas have it on disk, it has been decided, and any large part of the decision is on enough disks too.
//! 2. It is *committed* in etcd. Now runners act on it, and clients see it.
//!
//! A draft that dies with its leader is no loss, since the next leader decides the same from the same marks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use seamline_model::{Decision, InputError, Round};

use super::copies::{Copies, KnownCopy, STORE};
use super::standstill::Standstill;
use super::sums::Totals;
use crate::api::{Claim, JobId, JobState, Recomputed, Version, with_short_reason};
use crate::control::leader::nodes::Board;
use crate::job::ledger::{DecisionBody, Delta, Ledger};
use crate::job::plan::{Plan, RunId, Shard};
use crate::job::spending::Spending;
use crate::job::state::Outcome;
use crate::job::view::{Change, Slot, Standing, View};
use crate::runtime::context::Context;

/// Which of the jobs behind it a waiting job keeps from starting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hold {
    None,
    Long,
    All,
}

/// A round that has been decided.
pub struct Decided {
    /// As the ledger is to have it.
    pub decision: Decision,
    pub digest: u64,
    /// What the ledger will lack.
    pub body: Option<Arc<DecisionBody>>,
    pub at: Duration,
}

/// What the leader has found of a job's present run in the object store.
#[derive(Default)]
pub struct InStore {
    /// Until then nothing is known to be lost.
    pub is_index_read: bool,
    pub has_results: bool,
}

pub struct Job {
    pub draft: Ledger,
    pub committed: Ledger,

    pub state: JobState,
    /// The first round of the present run that is not saved.
    pub frontier: Round,
    /// The copies are known to hold what was committed: their digests of the last saved round add up to the ledger's. A
    /// new leader decides nothing until they do.
    pub verified: bool,
    /// The shards before this one were ready for the next step when last looked at.
    cursor: Shard,
    pub in_store: InStore,
    pub totals: Totals,
    /// The rounds after the draft's that are decided, and wait for their bodies to be durable.
    pub decided: VecDeque<Decided>,
    /// When the bodies of its decisions are next looked after, and since when one has been nowhere to be found.
    pub next_repair: Duration,
    pub decisions_lost_since: Option<Duration>,
    /// Shards whose logs have been made again since the copies were last verified.
    pub remade: BTreeSet<Shard>,
    /// Since when some shard has had no copy.
    pub missed_since: Option<Duration>,
    /// How far the lost shards had come in all, and since when.
    pub stuck: Option<(u64, Duration)>,
    /// When it last failed, or else when this leader came to know it.
    pub failed_at: Duration,
    /// Its place in the line for etcd. It goes to the back whenever a part of it is committed.
    pub turn: u64,
    /// The rounds that clients are fetching, and when they last said so.
    pub pins: BTreeMap<Round, Duration>,
    /// The job ended a while ago, and its logs are to be folded into results.
    pub retired: bool,
    /// The version of the view that last changed its replicas.
    pub replicas_version: u64,
    /// Some shard has too few replicas with room for its next entry.
    pub lacks_room: bool,
    /// When it last ran, or was being fetched.
    pub last_active: Duration,
    /// When it was last given runners, having had none.
    pub running_since: Duration,
    /// The leader's own node gets no time for it.
    pub spares_leader: bool,
    pub hold: Hold,
    /// The job for which it was paused.
    pub yielded_to: Option<JobId>,
    /// See [`Standing::progress`], and the work of a whole round, once that has been counted.
    pub progress: u32,
    pub(super) work_of_a_round: Option<u64>,
    /// How many tiles had done the frontier round when that was last looked at.
    last_tiles_done: u64,
    pub standstill: Standstill,
    /// What it has used beyond what the draft has, and when the draft was last brought up to date.
    pub unsaved_spending: Spending,
    pub spending_saved_at: Duration,
    pub throttle: super::Throttle,
}

impl Job {
    pub fn new(cx: &Context, job: JobId) -> Job {
        Job {
            draft: Ledger::new(job),
            committed: Ledger::new(job),
            state: JobState::Running,
            frontier: 0,
            verified: false,
            cursor: 0,
            in_store: InStore::default(),
            totals: Totals::default(),
            decided: VecDeque::new(),
            next_repair: Duration::ZERO,
            decisions_lost_since: None,
            remade: BTreeSet::new(),
            missed_since: None,
            stuck: None,
            failed_at: cx.now,
            turn: 0,
            pins: BTreeMap::new(),
            retired: false,
            replicas_version: 0,
            lacks_room: false,
            last_active: cx.now,
            running_since: cx.now,
            spares_leader: false,
            hold: Hold::None,
            yielded_to: None,
            progress: 0,
            work_of_a_round: None,
            last_tiles_done: 0,
            standstill: Standstill::default(),
            unsaved_spending: Spending::default(),
            spending_saved_at: cx.now,
            throttle: Default::default(),
        }
    }

    /// It has none until it may run, and so is neither placed nor in the view.
    pub fn plan(&self) -> Option<Plan> {
        self.committed.header.as_ref().filter(|_| !self.committed.is_importing()).map(|header| header.plan)
    }

    /// Whether it is unfinished and on the disks, though the cluster has a store now. It saves no round until it has moved.
    pub fn awaits_store(&self, cx: &Context) -> bool {
        cx.config.store.is_some() && !self.draft.has_ended() && self.plan().is_some_and(|plan| plan.store.is_none())
    }

    pub fn claim(&self) -> Option<&Claim> {
        self.draft.header.as_ref().map(|header| &header.submission.claim)
    }

    pub fn is_long(&self) -> bool {
        self.plan().is_some_and(|plan| plan.is_long)
    }

    /// Whether it has no logs any more, being archived or forgotten.
    pub fn is_over(&self) -> bool {
        self.committed.is_at_rest() || self.committed.is_forgotten()
    }

    /// Whether a shard with this slot needs a runner.
    pub fn needs_runner(&self, slot: &Slot) -> bool {
        !self.committed.has_ended() || slot.lost || self.committed.is_rewound()
    }

    /// The committed ledger has grown. Before that, this was its run.
    pub fn note_commit(&mut self, run: RunId) {
        let ledger = &self.committed;
        if ledger.run() != run {
            self.frontier = 0;
            self.verified = false;
            self.in_store = InStore::default();
            self.retired = false;
            self.stuck = None;
            self.decisions_lost_since = None;
            self.totals = Totals::default();
            self.decided.clear();
            self.remade.clear();
        }
        if !ledger.is_rewound() && self.frontier != ledger.len() {
            (self.frontier, self.progress) = (ledger.len(), 0);
        }
    }

    /// A job that has paused for its input has resumed once it saves a further round. A long job's round may take hours, so
    /// it has also resumed if it still finishes tiles when a vain attempt would have failed.
    pub fn end_trial_if_solving(&mut self, cx: &Context, tiles_done: u64) {
        let is_solving = std::mem::replace(&mut self.last_tiles_done, tiles_done) < tiles_done;
        let has_lasted = self.state == JobState::Running && cx.since(self.running_since) > cx.config.failure_timeout;
        let saved = self.committed.len();
        if self.is_long() && is_solving && has_lasted && self.draft.state().paused_until > saved {
            self.draft.update(|state| state.paused_until = saved);
        }
    }

    /// Stops deciding its rounds, since an importer has the rest of them.
    pub fn begin_import(&mut self) {
        self.draft.update(|state| state.outcome = Outcome::Importing(None));
        self.verified = false;
        self.in_store = InStore::default();
        self.totals = Totals::default();
        self.decided.clear();
    }

    /// Drops what only a job with logs needs.
    pub fn put_to_rest(&mut self) {
        self.state = JobState::Running;
        self.retired = true;
        self.stuck = None;
        self.hold = Hold::None;
        self.totals = Totals::default();
        self.decided.clear();
        self.remade.clear();
    }

    pub fn fail(&mut self, cx: &mut Context, error: InputError) {
        if self.draft.failure().is_none() && self.draft.header.is_some() {
            let error = with_short_reason(error);
            cx.log(format!("job {} fails: {error}", self.draft.job));
            self.draft.fail(error);
            self.failed_at = cx.now;
        }
    }

    pub fn diverged(&mut self, cx: &mut Context, round: Round) {
        let title = self.draft.header.as_ref().map_or("", |header| &header.submission.title);
        let message = format!("the input of {title} has changed: round {round} gave different records when run again");
        self.fail(cx, InputError::Changed(message));
    }

    /// Whether every shard passes a test. Asked after every report, so it resumes where it last failed.
    fn all(&mut self, shards: Shard, test: impl Fn(Shard) -> bool) -> bool {
        self.cursor = (self.cursor..shards).chain(0..self.cursor.min(shards)).find(|&at| !test(at)).unwrap_or(shards);
        self.cursor == shards
    }

    /// Checks that the copies of the last saved round are those that were committed, and owns up to any that had to
    /// be made again.
    pub fn verify(&mut self, cx: &mut Context, copies: &Copies, slots: &[Slot]) {
        let (shards, rewound) = (slots.len() as Shard, self.draft.is_rewound());
        if self.verified || (rewound && self.frontier < self.draft.len()) {
            return;
        }
        // With no round to reach, it would take the place of the run before it though it cannot even read the input.
        if rewound && self.draft.len() == 0 && (self.draft.has_ended() || !self.has_begun(copies)) {
            if self.draft.has_ended() {
                self.draft.update(|state| state.given_up = state.rewinds);
            }
            return;
        }
        if let Some(round) = self.draft.len().checked_sub(1) {
            if !self.all(shards, |shard| copies.of(shard).iter().any(|copy| copy.vouches_for(round))) {
                return;
            }
            if copies.disagree_by(round)
                || Some(copies.digest(round).0) != self.draft.last_round().map(|last| last.digest)
            {
                return self.diverged(cx, round);
            }
            if self.draft.is_archived() {
                // This run counts only once it is archived in its turn, and there is no reason to wait with that.
                self.verified = true;
                self.retired = true;
                return;
            }
            let shards = if rewound { shards } else { std::mem::take(&mut self.remade).len() as u32 };
            if shards > 0 {
                cx.log(format!("job {}: {shards} shards were recomputed, and match the digest", self.draft.job));
                self.draft.update(|state| state.recomputed.push(Recomputed { shards, round }));
            }
        }
        if rewound {
            self.draft.update(|state| state.caught_up = state.rewinds);
        }
        self.verified = true;
    }

    /// Whether every shard has its first round on some disk.
    fn has_begun(&self, copies: &Copies) -> bool {
        self.plan().is_some_and(|plan| (0..plan.shards).all(|shard| copies.reach(shard) > 0))
    }

    /// Whether the store, or a quorum of its replicas, has a copy of every shard that passes a test.
    pub fn is_durable(
        &mut self,
        quorum: usize,
        copies: &Copies,
        view: &View,
        test: impl Fn(&KnownCopy) -> bool,
    ) -> bool {
        let run = self.committed.run();
        self.all(view.slots(run).len() as Shard, |shard| {
            let mut holders = copies.of(shard).iter().filter(|copy| test(copy)).map(|copy| copy.place);
            let replicas = holders.clone().filter(|place| view.replica_places(run.shard(shard)).contains(place));
            replicas.count() >= quorum || holders.any(|place| place == STORE)
        })
    }

    /// The rounds before this one may be folded: they are saved, and no fetch needs an older best.
    pub fn foldable(&self) -> Round {
        let saved = self.committed.len().min(self.frontier);
        let best = self.committed.best_at(saved.saturating_sub(1));
        // An archived job has given up its earlier rounds, so a wish for one does not hold up the run that remakes it.
        let pins = self.pins.keys().filter(|&&pin| Some(pin) != best && !self.committed.is_archived());
        pins.map(|pin| pin.saturating_add(1)).fold(saved, Round::min)
    }

    /// Whether etcd has all of the draft.
    pub fn is_committed(&self) -> bool {
        self.committed.version().covers(&self.draft.version())
    }

    /// Whether etcd lacks more of the draft than some further rounds of a running job, for which no answer has to wait.
    pub fn has_awaited_draft(&self) -> bool {
        let (drafted, committed) = (self.draft.version(), self.committed.version());
        !committed.covers(&Version { rounds: committed.rounds.min(drafted.rounds), ..drafted })
            || self.draft.has_ended() != self.committed.has_ended()
    }

    /// What etcd lacks of the draft.
    pub fn uncommitted(&self) -> Delta {
        self.draft.since(&self.committed.version())
    }

    /// Brings what the view says of the job up to date.
    pub fn publish(&self, board: &mut Board) {
        let id = self.committed.job;
        let old = board.view.jobs.get(&id).map(|view| &view.standing);
        if self.plan().is_none() || self.committed.is_at_rest() {
            if old.is_some() {
                board.post(Change::Remove(id));
            }
            return;
        }
        let new = self.standing();
        match old {
            Some(old) if *old == new => {}
            Some(old)
                if *old == (Standing { progress: old.progress, waits_for: old.waits_for.clone(), ..new.clone() }) =>
            {
                board.post_quietly(Change::Standing(new))
            }
            _ => board.post(Change::Standing(new)),
        }
    }

    pub fn standing(&self) -> Standing {
        Standing {
            run: self.committed.run(),
            state: self.state.clone(),
            // A process alone ends at a pause, so it must not begin with one.
            is_on_trial: self.committed.len() < self.committed.state().paused_until
                && !self.plan().is_some_and(|plan| plan.alone),
            frontier: self.frontier,
            verified: self.verified,
            saved: self.committed.len(),
            foldable: self.foldable(),

            retired: self.retired,
            progress: self.progress,
            waits_for: self.standstill.awaited.clone().filter(|_| !self.committed.has_ended()),
        }
    }
}
