//! Whether a leader that cannot do its work makes way for another node.
//!
//! A change of leader costs every job a few seconds and every session a full report. So a leader stays unless another core
//! node has shown that it can do what this one cannot.

use std::time::Duration;

use super::attesting::Attester;
use super::jobs::{Job, Jobs};
use super::nodes::{Nodes, Peer};
use crate::api::{Address, JobId, JobState};
use crate::runtime::context::Context;
use crate::transport::message::Message;

#[derive(Default)]
pub struct Tenure {
    /// When another core node last said that the store answers it.
    store_shown_to_work: Option<Duration>,
    /// When the leader was last unable to attest, until the nodes have got over that.
    outage: Option<Duration>,
    /// Since when it has been unable to open a program that others run.
    blind_since: Option<Duration>,
    /// The node to which it is to hand over, since that can read what this one cannot.
    pub wanted_heir: Option<Address>,
}

impl Tenure {
    pub fn note_working_store(&mut self, cx: &Context) {
        self.store_shown_to_work = Some(cx.now);
    }

    /// Whether the store is, or has just been, out of reach. Nothing can be saved then, and the nodes' errors say nothing of
    /// the nodes, so no work is moved.
    pub fn is_in_outage(&self) -> bool {
        self.outage.is_some()
    }

    /// Whether a leader that has long been unable to attest had better resign.
    pub fn should_leave_the_store_to_another(&self, cx: &Context, nodes: &Nodes, attester: &Attester) -> bool {
        // It commits nothing meanwhile, so only the loss of its followers can tell it that it has been deposed.
        if !nodes.most_are_up() {
            return true;
        }
        let is_shown = self.store_shown_to_work.is_some_and(|then| cx.since(then) < cx.config.failure_timeout);
        // A store that answers this node too is probably just busy.
        is_shown && (!cx.store.has_passed_probe() || attester.is_long_stuck(cx))
    }

    pub fn tick(&mut self, cx: &mut Context, nodes: &Nodes, jobs: &Jobs, attester: &Attester) {
        if attester.is_stuck(cx) {
            self.outage = Some(cx.now);
        }
        // A node tries an input again after a failure timeout.
        let recovery = cx.config.failure_timeout + 2 * cx.config.heartbeat;
        self.outage.take_if(|last| {
            *last < cx.now && (cx.since(*last) > recovery || nodes.up.values().all(|it| it.input_errors.is_empty()))
        });
        self.seek_heir_if_blind(cx, nodes, jobs);
    }

    /// The controller is part of the program, so a leader that cannot open one makes way for a node that can.
    fn seek_heir_if_blind(&mut self, cx: &mut Context, nodes: &Nodes, jobs: &Jobs) {
        let decides = |job: &Job| job.state == JobState::Running && (!job.draft.has_ended() || job.draft.is_rewound());
        let unreadable = |peer: &Peer| -> Vec<JobId> {
            peer.input_errors.iter().map(|&(id, _)| id).filter(|&id| jobs.get(id).is_some_and(decides)).collect()
        };
        let own = nodes.at(cx.address()).map(unreadable).unwrap_or_default();
        self.wanted_heir = None;
        if own.is_empty() || self.is_in_outage() {
            self.blind_since = None;
            return;
        }
        let me = cx.address().clone();
        let others = || nodes.core().filter(|&(place, peer)| !peer.leaving && *nodes.address(place) != me);
        if self.blind_since.is_none() {
            // A node without shards has had no cause to open the jobs.
            for (place, _) in others() {
                own.iter().for_each(|&id| cx.send(nodes.address(place), Message::TryInput(jobs[id].draft.run(), None)));
            }
        }
        let since = *self.blind_since.get_or_insert(cx.now);
        // By then this node has tried once more, and the others have said whether they do any better.
        let trial = cx.config.failure_timeout * 3 / 2;
        let reads = |peer: &Peer, id| peer.input_error(id).is_none() && cx.since(peer.input_changed(id)) > trial;
        // If each node lacks the input of some job, they take longer turns.
        let is_due = |peer: &Peer| cx.since(since) > trial * if unreadable(peer).is_empty() { 1 } else { 2 };
        let able = others().filter(|(_, peer)| is_due(peer) && own.iter().any(|&id| reads(peer, id)));
        let heir = able.min_by_key(|&(place, peer)| (unreadable(peer).len(), nodes.stutters(place)));
        self.wanted_heir = heir.map(|(place, _)| nodes.address(place).clone());
    }
}
