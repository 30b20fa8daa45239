//! The controller states and directives that are not in a job's ledger, such as the weights in learning.
//!
//! The leader sends each down a [tree](Tree) of all nodes, and every node writes it to its disk. The round is committed
//! once as many machines have done so as it takes to save a shard's round. A node keeps those of the last rounds, as
//! many as a replay or the controller can need, and asks for any that it lacks.
//!
//! With a store, the leader also [keeps them there](super::stored_decisions) before it commits their rounds.
//!
//! They are a pure function of the job, so any copy will do. If no copy is left, the job is rewound and decided again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use seamline_model::Round;

use crate::api::{Address, JobId};
use crate::codec::mix;
use crate::codec::tagged::{decode, encode};
use crate::job::ledger::DecisionBody;
use crate::job::plan::{Plan, RunId};
use crate::job::tree::Tree;
use crate::job::view::{Place, View};
use crate::runtime::context::{Context, Retry};
use crate::runtime::mirror::Mirror;
use crate::runtime::storage::{Key, Storage};
use crate::runtime::store::StoreOutcome;
use crate::runtime::stored_decisions::{News, StoredDecisions};
use crate::transport::message::Message;

#[derive(Default)]
pub struct Decisions {
    bodies: BTreeMap<(RunId, Round), Arc<DecisionBody>>,
    /// Those that the disk has not been given, or has lost.
    unwritten: BTreeSet<(RunId, Round)>,
    /// The keys of those that have been dropped, until the disk has been told.
    dropped: Vec<Key>,
    /// For each run of which some are missing.
    retries: BTreeMap<RunId, Retry>,
    /// Whether the leader has to be told of one that is newly on disk.
    pub changed: bool,
    pub in_store: StoredDecisions,
}

fn key(body: &DecisionBody) -> Key {
    Key::Decision { run: body.run, round: body.round, digest: body.digest }
}

/// The tree of all nodes that are up, with the leader at its root.
fn tree(cx: &Context, view: &View, leader: Place) -> Tree {
    let others = (0..).zip(&view.members).filter(|&(place, member)| member.up && place != leader);
    Tree::new(others.map(|(place, _)| place), cx.config.fan_out)
}

fn push(cx: &mut Context, view: &View, children: &[Place], body: &Arc<DecisionBody>, leader: Place) {
    for &child in children {
        cx.send(&view.members[child as usize].profile.address, Message::Decision(body.clone(), Some(leader)));
    }
}

impl Decisions {
    pub fn get(&self, run: RunId, round: Round) -> Option<&Arc<DecisionBody>> {
        self.bodies.get(&(run, round))
    }

    /// The rounds of a run that may be needed at this frontier and are not here.
    pub fn missing(&self, run: RunId, plan: &Plan, frontier: Round) -> Vec<Round> {
        plan.decisions_needed(frontier).filter(|&round| self.get(run, round).is_none()).collect()
    }

    /// The rounds of each run that are on disk, in order.
    pub fn durable(&self, storage: &Storage) -> Vec<(RunId, Range<Round>)> {
        let mut ranges: Vec<(RunId, Range<Round>)> = Vec::new();
        for body in self.bodies.values().filter(|body| storage.is_durable(&key(body))) {
            match ranges.last_mut() {
                Some((run, rounds)) if (*run, rounds.end) == (body.run, body.round) => rounds.end += 1,
                _ => ranges.push((body.run, body.round..body.round.saturating_add(1))),
            }
        }
        ranges
    }

    /// Keeps a body, and says whether it is new. One that follows from other records gives way to it.
    pub fn insert(&mut self, body: Arc<DecisionBody>) -> bool {
        let name = (body.run, body.round);
        if self.bodies.get(&name).is_some_and(|known| known.digest == body.digest) {
            return false;
        }
        if let Some(rival) = self.bodies.insert(name, body) {
            self.dropped.push(key(&rival));
        }
        self.unwritten.insert(name);
        true
    }

    /// Keeps what this node has just decided as the leader, and sends it down the tree.
    pub fn publish(&mut self, cx: &mut Context, view: &View, body: &Arc<DecisionBody>) {
        self.insert(body.clone());
        if let Some(me) = view.place_of(cx.address()) {
            push(cx, view, tree(cx, view, me).children_of_root(), body, me);
        }
    }

    /// Takes a body from a peer. If it is on its way down from a `leader`, this node's children get it too.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        view: &View,
        mirror: &Mirror,
        body: Arc<DecisionBody>,
        leader: Option<Place>,
    ) {
        if !is_worth_keeping(view, mirror, &body) || !self.insert(body.clone()) {
            return;
        }
        self.retries.remove(&body.run);
        if let Some((leader, me)) = leader.zip(view.place_of(cx.address())) {
            push(cx, view, tree(cx, view, leader).children(me), &body, leader);
        }
    }

    /// Answers a node that lacks some rounds. It needs the latest most urgently.
    pub fn serve(&self, cx: &mut Context, to: &Address, run: RunId, rounds: &[Round]) {
        for body in rounds.iter().rev().filter_map(|&round| self.get(run, round)) {
            cx.send(to, Message::Decision(body.clone(), None));
        }
    }

    /// Takes a body that was on the disk at the start.
    pub fn found(&mut self, value: &[u8]) {
        if let Some(body) = decode(value) {
            self.insert(body);
        }
    }

    /// Takes the outcome of an operation on the store, if it was one of ours, and names the job that may go on now.
    pub fn store_done(&mut self, mirror: &Mirror, op: u64, outcome: &StoreOutcome) -> Option<JobId> {
        let is_true = |body: &DecisionBody| {
            let saved = mirror.ledgers.get(&body.run.job).and_then(|ledger| ledger.round(body.round));
            saved.is_none_or(|saved| saved.digest == body.digest)
        };
        match self.in_store.store_done(op, outcome, is_true)? {
            News::Stored(run) => Some(run.job),
            News::Found(body) => self.insert(body.clone()).then_some(body.run.job),
        }
    }

    /// Drops the bodies that are of no more use.
    pub fn prune(&mut self, view: &View, mirror: &Mirror) {
        let useless = self.bodies.extract_if(.., |_, body| !is_worth_keeping(view, mirror, body));
        self.dropped.extend(useless.map(|(_, body)| key(&body)));
        self.in_store.prune(|run| mirror.ledger(run.job).is_some_and(|ledger| ledger.releases_logs(run)));
    }

    /// Brings the disk up to date.
    pub fn write(&mut self, storage: &mut Storage) {
        for key in self.dropped.drain(..) {
            storage.remove(&key);
        }
        for name in std::mem::take(&mut self.unwritten) {
            if let Some(body) = self.bodies.get(&name).filter(|body| !storage.is_known(&key(body))) {
                storage.put(key(body), encode(body));
            }
        }
    }

    /// Writes again what the disk has lost, and asks for what is missing.
    pub fn tick(
        &mut self,
        cx: &mut Context,
        view: &View,
        mirror: &Mirror,
        storage: &Storage,
        leader: Option<&Address>,
    ) {
        self.prune(view, mirror);
        self.in_store.put_again(cx);
        if storage.error().is_none() {
            let lost = self.bodies.iter().filter(|(_, body)| !storage.is_known(&key(body)));
            self.unwritten.extend(lost.map(|(&name, _)| name));
        }
        let mut retries = std::mem::take(&mut self.retries);
        for standing in view.jobs.values().map(|job| &job.standing).filter(|standing| !standing.retired) {
            let run = standing.run;
            let ledger = mirror.ledgers.get(&run.job).filter(|ledger| ledger.drops_decisions());
            let Some(header) = ledger.and_then(|ledger| ledger.header.as_ref()) else { continue };
            let missing = self.missing(run, &header.plan, standing.frontier);
            if missing.is_empty() {
                continue;
            }
            // At first they are probably just on their way down the tree.
            let Some(mut retry) = retries.remove(&run) else {
                self.retries.insert(run, Retry::default());
                continue;
            };
            if retry.is_due(cx) {
                // Nearly every node has them. The leader makes sure that it does, but should not be asked by all.
                let anybody = view.relay([cx.address(); 2], None, mix(cx.config.incarnation, cx.now.as_nanos() as u64));
                let sources: Vec<&Address> = anybody.iter().chain(leader).collect();
                if let Some(source) = retry.source(cx, &sources) {
                    cx.send(&source, Message::WantDecisions(run, missing));
                }
            }
            self.retries.insert(run, retry);
        }
    }
}

fn is_worth_keeping(view: &View, mirror: &Mirror, body: &DecisionBody) -> bool {
    let Some(ledger) = mirror.ledgers.get(&body.run.job) else { return false };
    let Some(header) = ledger.header.as_ref().filter(|_| ledger.run() == body.run && !ledger.is_at_rest()) else {
        return false;
    };
    // After a recovery the job goes on from the mirrors, which may be a little behind the frontier.
    let oldest = |frontier: Round| header.plan.decisions_needed(frontier.saturating_sub(header.plan.window)).start;
    let is_recent =
        view.standing(body.run).is_none_or(|standing| !standing.retired && body.round >= oldest(standing.frontier));
    is_recent && ledger.round(body.round).is_none_or(|saved| saved.digest == body.digest)
}
