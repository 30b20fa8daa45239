//! From winning the seat to leading: reading the store, and hearing enough nodes to know whether it can be trusted.

use super::job::Job;
use super::{Leader, Phase};
use crate::Address;
use crate::context::Context;
use crate::election::Seat;
use crate::follower::CROWD;
use crate::ledger::{Ledger, Version};
use crate::message::Message;
use crate::view::{Change, Place, View};

/// How many nodes a new leader should hear from, if anything says so.
pub fn expected_nodes(cx: &Context, last: Option<&Seat>, view: &View) -> Option<usize> {
    let nodes = match last {
        _ if cx.config.is_alone() => 1,
        None => view.members.len(),
        Some(last) if view.members.is_empty() => last.nodes as usize,
        Some(last) => {
            // The last leader is known to be silent, and most nodes witness whatever it did.
            let is_awaited = |address| address != &last.address || address == cx.address();
            let awaited = view.members.iter().filter(|member| member.up && is_awaited(&member.profile.address));
            // Our view may date from a time when we were cut off, so it can only add to what the store says.
            awaited.count().max((last.nodes as usize).saturating_sub(1))
        }
    };
    (nodes > 0).then_some(nodes)
}

impl Leader {
    pub(super) fn load(&mut self, cx: &mut Context, ledgers: Vec<Ledger>) {
        for ledger in ledgers {
            let job = self.jobs.entry(ledger.job).or_insert_with(|| Job::new(cx, ledger.job, ledger.nonce));
            if ledger.version().adds_to(&job.draft.version()) {
                job.draft = ledger.clone();
                job.is_inherited = true;
                self.committed(&ledger.since(&Version::default()));
            }
        }
        (self.phase, self.began) = (Phase::Gathering, cx.now);
        self.welcome_all(cx);
    }

    /// Whether enough nodes have shown what they have, and the store has been given whatever it had lost.
    pub(super) fn has_gathered(&self, cx: &Context) -> bool {
        let (view, up) = (&self.board.view, &self.peers.up);
        let absent = (0..).zip(&view.members).filter(|(place, member)| member.up && !up.contains_key(place));
        let all_came = self.expected.is_some_and(|nodes| up.len() >= nodes) && absent.count() <= 1;
        // A stranger has only the store's count to go by, so it gives every node that is awake the time to find it.
        let all_came = all_came && (!self.is_stranger || cx.since(self.began) >= 4 * cx.config.heartbeat);
        // What was shown is with most of the last leader's nodes, so only most of them can vouch for the store.
        let most_came = match self.expected {
            Some(nodes) => up.len() * 2 > nodes,
            None => self.peers.machines(view, |_| true) >= cx.config.replicas(),
        };
        let is_new_cluster = self.jobs.is_empty() && self.expected.is_none();
        let patience = match (most_came, is_new_cluster) {
            (true, true) => 3 * cx.config.heartbeat,
            (true, false) => cx.config.failure_timeout,
            (false, _) => 5 * cx.config.failure_timeout,
        };
        // A node that is knocking may be the only witness of a store that was lost.
        let is_outside = |address| self.peers.places.get(address).is_none_or(|place| !up.contains_key(place));
        let is_knocked = self.is_unsure(cx) && self.peers.offers.keys().any(is_outside);
        let patience = if is_knocked { patience.max(cx.config.failure_timeout) } else { patience };
        // Those that have not come yet may be standing in line behind the others.
        let are_coming = up.len() > CROWD && cx.since(self.last_turnover) < 2 * cx.config.heartbeat;
        let patience = if are_coming { 5 * cx.config.failure_timeout } else { patience };
        let waited = cx.since(self.began) >= patience && !up.is_empty();
        let is_restored = self.drafted.is_empty() && up.values().all(|peer| peer.lacking(&self.jobs).is_empty());
        (all_came || waited) && self.has_heard_the_roster(cx) && is_restored
    }

    /// Takes a leader that is leaving a step further: it names an heir in its seat, and once that is stored, resigns.
    pub fn abdicate(&mut self, cx: &mut Context) {
        if self.phase < Phase::Leading || !self.committer.is_idle() {
            return;
        }
        if let Some(heir) = &self.committer.seat.heir {
            cx.send(heir, Message::Hello);
            self.resignation = Some("it is leaving".into());
        } else if let Some(heir) = self.heir(cx) {
            self.committer.seat.heir = Some(heir.clone());
            self.committer.commit(cx, std::iter::empty());
        }
    }

    /// A node that could take over.
    pub fn heir(&self, cx: &Context) -> Option<&Address> {
        let staying = self.peers.up.iter().filter(|(_, peer)| !peer.leaving);
        let mut addresses = staying.map(|(&place, _)| &self.board.view.members[place as usize].profile.address);
        addresses.rfind(|&address| address != cx.address())
    }

    /// Whether jobs that the store has lost may yet turn up.
    pub(super) fn is_unsure(&self, cx: &Context) -> bool {
        self.is_stranger && cx.since(self.began) < 3 * cx.config.failure_timeout
    }

    /// Has every draft that may have changed bear this store's [ruling](crate::ruling).
    pub(super) fn affirm(&mut self, cx: &Context) {
        for &id in self.drafted.iter().filter(|_| self.phase == Phase::Leading) {
            self.jobs.entry(id).and_modify(|job| job.draft.affirm(cx.generation()));
        }
    }

    pub(super) fn begin_leading(&mut self, cx: &mut Context) {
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
                    job.retired |= view.standing.retired;
                    if job.committed.version().covers(&view.standing.shown) {
                        job.shown = view.standing.shown;
                    }
                }
                None => self.post(Change::Remove(id)),
            }
        }
        for (&id, job) in &mut self.jobs {
            // The memos of the rounds that were judged again have gone with the last leader.
            let starts_over = job.draft.is_rewound() && job.draft.drops_verdicts();
            job.draft.fate.rewinds += u32::from(starts_over);
            self.drafted.extend((starts_over || job.has_to_shed()).then_some(id));
        }
        self.reported.extend(self.jobs.keys());
        self.drafted.extend(self.jobs.keys());
        self.has_news = true;
    }
}
