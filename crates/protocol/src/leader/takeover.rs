//! From winning the seat to leading: reading etcd, and hearing which copies the nodes have.

use super::commit::Snapshot;
use super::job::Job;
use super::{Leader, Phase};
use crate::Address;
use crate::context::Context;
use crate::election::Seat;
use crate::follower::CROWD;
use crate::ledger::Version;
use crate::message::Message;
use crate::view::{Change, Place, View};

/// How many nodes a new leader should hear from, if anything says so.
pub fn expected_nodes(cx: &Context, last: &Seat, view: &View) -> Option<usize> {
    if cx.config.is_alone() {
        return Some(1);
    }
    // The last leader is known to be silent.
    let is_awaited = |address| address != &last.address || address == cx.address();
    let awaited = view.members.iter().filter(|member| member.up && is_awaited(&member.profile.address)).count();
    // Our view may date from a time when we were cut off, so it can only add to what etcd says.
    let nodes = if view.members.is_empty() {
        last.nodes as usize
    } else {
        awaited.max((last.nodes as usize).saturating_sub(1))
    };
    (nodes > 0).then_some(nodes)
}

impl Leader {
    pub fn load(&mut self, cx: &mut Context, Snapshot { ledgers, users }: Snapshot) {
        self.drafted_users = users.clone();
        self.users = users;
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

    /// Whether enough nodes have shown what they have. To lead sooner would be safe, but would take
    /// the copies of those that are late for lost.
    pub(super) fn has_gathered(&self, cx: &Context) -> bool {
        let (view, up) = (&self.board.view, &self.peers.up);
        let mut absent = (0..).zip(&view.members).filter(|(place, member)| member.up && !up.contains_key(place));
        let is_only_the_last_leader = absent.all(|(_, member)| member.profile.address == self.predecessor);
        let all_came = self.expected.is_some_and(|nodes| up.len() >= nodes) && is_only_the_last_leader;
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
        // Those that have not come yet may be standing in line behind the others.
        let are_coming = up.len() > CROWD && cx.since(self.last_turnover) < 2 * cx.config.heartbeat;
        let patience = if are_coming { 5 * cx.config.failure_timeout } else { patience };
        let waited = cx.since(self.began) >= patience && !up.is_empty();
        all_came || waited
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
            self.committer.commit(cx, None, std::iter::empty());
        }
    }

    /// A node that could take over.
    pub fn heir(&self, cx: &Context) -> Option<&Address> {
        let staying = self.peers.up.iter().filter(|(_, peer)| !peer.leaving);
        let mut addresses = staying.map(|(&place, _)| &self.board.view.members[place as usize].profile.address);
        addresses.rfind(|&address| address != cx.address())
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
                }
                None => self.post(Change::Remove(id)),
            }
        }
        for (&id, job) in &mut self.jobs {
            // The memos of the rounds that were judged again have gone with the last leader.
            let lacks_memos = job.draft.is_rewound() && job.draft.drops_verdicts();
            // A survivor's ledger may be shorter than its logs are folded, and then nothing joins the two.
            let folded = self.copies.get(&job.draft.run()).map_or(0, |copies| copies.most_folded());
            let is_short = !job.draft.has_ended() && folded > job.draft.len();
            let starts_over = lacks_memos || is_short || job.draft.lacks_verdicts();
            job.draft.fate.rewinds += u32::from(starts_over);
            self.drafted.extend((starts_over || job.has_to_shed()).then_some(id));
        }
        self.reported.extend(self.jobs.keys());
        self.has_news = true;
    }
}
