//! The leader's dealings with each node: letting it join, taking its reports, sending it news, giving it up.

use seamline_model::InputError;

use super::balance::Needy;
use super::job::Job;
use super::peers::Peer;
use super::{Leader, Phase};
use crate::context::Context;
use crate::message::{CopyReport, Join, Message, Report, Subject};
use crate::plan::{RunId, SHARDS_MAX};
use crate::result::ShardSet;
use crate::view::{Change, Place, slot_changes};
use crate::{Address, Bug, JobState, Lane, Member, Profile};

/// The bytes of large views that may be on their way to all nodes together. Only a small part of that
/// is sent at a time, so that the leader is never deaf for long.
const UPDATE_BYTES_MAX: usize = 16 << 20;
/// More nodes than this, and than a sixteenth of all, seldom die at once.
const FEW_NODES: usize = 8;

impl Leader {
    pub fn join(&mut self, cx: &mut Context, from: Address, join: Join) {
        let Join { term, incarnation } = join;
        if term != self.committer.seat.term {
            return;
        }
        let standing = self.peers.offers.get(&from).filter(|offer| offer.0 == incarnation).map(|offer| offer.1);
        let ticket = standing.unwrap_or_else(|| cx.new_nonce());
        if self.phase > Phase::Loading {
            cx.send(&from, Message::Welcome(join, ticket));
        }
        self.peers.offers.insert(from, (incarnation, ticket, cx.now));
    }

    pub(super) fn welcome_all(&mut self, cx: &mut Context) {
        for (address, &(incarnation, ticket, _)) in &self.peers.offers {
            cx.send(address, Message::Welcome(Join { term: self.committer.seat.term, incarnation }, ticket));
        }
    }

    /// Begins a session. What the node showed in any earlier one is forgotten.
    fn admit(&mut self, cx: &mut Context, profile: Profile, incarnation: u64, ticket: u64) -> Place {
        let next = self.board.view.members.len() as Place;
        let place = *self.peers.places.entry(profile.address.clone()).or_insert(next);
        self.peers.down_since.remove(&profile.address);
        self.turn_over(cx, place);
        cx.log(format!("{} has joined", profile.name));
        if self.board.view.members.get(place as usize).is_some_and(|known| known.incarnation != incarnation) {
            self.suspect_shards_of(place);
        }
        let member = Member { profile, incarnation, up: true };
        if self.board.view.members.get(place as usize) != Some(&member) {
            self.post(Change::Member(place, member));
        }
        let unequal = self.jobs.keys().copied().collect();
        self.peers.up.insert(place, Peer { ticket, unequal, ..Peer::default() });
        place
    }

    pub(super) fn bury(&mut self, cx: &mut Context, place: Place) {
        let member = self.board.view.members[place as usize].clone();
        self.peers.down_since.insert(member.profile.address.clone(), cx.now);
        if member.up {
            cx.log(format!("{} is down", member.profile.name));
            self.peers.up.remove(&place);
            self.suspect_shards_of(place);
            self.turn_over(cx, place);
            self.post(Change::Member(place, Member { up: false, ..member }));
        }
    }

    /// A node has died, and for all we know one of its tiles has killed it.
    fn suspect_shards_of(&mut self, place: Place) {
        let mut changes = Vec::new();
        for (&id, view) in &self.board.view.jobs {
            let Some(suspect_until) = self.jobs.get(&id).map(Job::horizon) else { continue };
            let mut slots = view.slots.clone();
            for slot in slots.iter_mut().filter(|slot| slot.runner == Some(place)) {
                slot.suspect_until = suspect_until;
            }
            changes.extend(slot_changes(id, &view.slots, &slots));
        }
        changes.into_iter().for_each(|change| self.post(change));
    }

    fn turn_over(&mut self, cx: &Context, place: Place) {
        if !cx.has_bug(Bug::CountWipedReplica) {
            self.copies.values_mut().for_each(|copies| copies.forget(place));
        }
        self.unsettle();
        self.last_turnover = cx.now;
    }

    pub(super) fn unsettle(&mut self) {
        self.jobs.values_mut().for_each(|job| job.unsettled = true);
        self.reported.extend(self.jobs.iter().filter(|(_, job)| !job.retired).map(|(&id, _)| id));
    }

    pub fn report(&mut self, cx: &mut Context, from: Address, mut report: Report) {
        let known = self.peers.places.get(&from).copied();
        let current = known.filter(|place| self.peers.up.get(place).is_some_and(|peer| peer.ticket == report.ticket));
        let offer = self.peers.offers.get(&from).filter(|offer| offer.1 == report.ticket).copied();
        let is_first = report.profile.is_some();
        if (current.is_some() || offer.is_some()) && !self.accept_mirror(cx, &from, &report) {
            return;
        }
        let place = match (current, offer, report.profile.take().filter(|profile| profile.address == from)) {
            (Some(place), ..) => place,
            (None, Some((incarnation, ticket, _)), Some(profile)) => {
                self.peers.offers.remove(&from);
                self.admit(cx, profile, incarnation, ticket)
            }
            _ => return cx.send(&from, Message::Expired(report.ticket)),
        };
        let Some(peer) = self.peers.up.get_mut(&place).filter(|peer| report.number > peer.report) else { return };
        peer.rejected.clear();
        peer.update.take_if(|_| report.view != peer.view);
        (peer.report, peer.last_heard, peer.view, peer.disk_used) =
            (report.number, cx.now, report.view, report.disk_used);
        (peer.loads, peer.appetite) = (std::mem::take(&mut report.loads).into_iter().collect(), report.appetite);
        peer.users_version = report.users_version;
        for &(job, version) in &report.ledgers {
            peer.ledgers.insert(job, version);
            peer.unequal.insert(job);
        }
        self.unanswered.insert(place);
        if self.is_recovering() {
            self.take_offers(cx, place, &report.offers);
        }
        self.take_troubles(cx, place, &report);
        self.take_results(cx, place, report.results);
        report.copies.into_iter().for_each(|copy| self.take_copy(cx, place, copy, is_first));
        report.pins.into_iter().for_each(|(job, round)| self.pin(cx, job, round));
        for (id, bytes) in report.wire_bytes {
            self.jobs.entry(id).and_modify(|job| job.wire_bytes = job.wire_bytes.saturating_add(bytes));
        }
    }

    /// Says whether a node can take part. It cannot if its mirror has more than this leader, since mirrors hold only
    /// what was committed. Either a recovery has lost that, or etcd has, or this leader has been replaced.
    fn accept_mirror(&mut self, cx: &mut Context, from: &Address, report: &Report) -> bool {
        if self.is_recovering() || cx.has_bug(Bug::TrustAnOldEtcd) {
            return true;
        }
        let Some(loss) = self.find_loss(report) else { return true };
        if report.recoveries < cx.recoveries() {
            cx.log(format!("{from} has a disk from before the recovery, with {loss}"));
            cx.send(from, Message::Superseded(report.ticket));
        } else {
            self.loss = Some(format!("{from} has seen it confirm {loss}"));
            self.resignation = Some("a node knows more than etcd had when this one took over".into());
        }
        false
    }

    /// What a node's mirror has and this leader has not.
    fn find_loss(&self, report: &Report) -> Option<String> {
        let ours = |id| self.jobs.get(id).map(|job| job.draft.version()).unwrap_or_default();
        match report.ledgers.iter().find(|(id, theirs)| theirs.adds_to(&ours(id))) {
            Some((id, _)) => Some(format!("more of job {id}")),
            None => (report.users_version > self.drafted_users.version).then(|| "a later change of the users".into()),
        }
    }

    fn take_troubles(&mut self, cx: &mut Context, place: Place, report: &Report) {
        for (id, error) in report.input_errors.iter().filter(|(_, error)| !matches!(error, InputError::Unreadable(_))) {
            // Work done ahead of a job's end does not count against it.
            if let Some(job) = self
                .jobs
                .get_mut(id)
                .filter(|job| !job.draft.has_ended() || job.stuck.is_some() || job.draft.is_rewound())
            {
                job.fail(cx, error.clone());
                self.drafted.insert(*id);
            }
        }
        let Some(peer) = self.peers.up.get_mut(&place) else { return };
        if (&peer.input_errors, &peer.disk_error, peer.leaving)
            != (&report.input_errors, &report.disk_error, report.leaving)
        {
            (peer.input_errors, peer.disk_error, peer.leaving) =
                (report.input_errors.clone(), report.disk_error.clone(), report.leaving);
            self.unsettle();
        }
    }

    fn take_results(&mut self, cx: &Context, place: Place, results: Vec<(RunId, ShardSet)>) {
        for (run, shards) in results {
            let Some(peer) = self.peers.up.get_mut(&place) else { return };
            peer.surplus.remove(&run);
            if shards.is_empty() {
                peer.results.remove(&run);
            } else {
                peer.results.insert(run, shards);
            }
            self.check_results_soon(cx, run.job);
        }
    }

    fn take_copy(&mut self, cx: &mut Context, place: Place, mut copy: CopyReport, is_first: bool) {
        let of = copy.of;
        let is_over = |job: &Job| job.committed.is_at_rest() || job.committed.fate.forgotten;
        if self.jobs.get(&of.run.job).is_some_and(is_over) {
            return;
        }
        let job = self.jobs.get_mut(&of.run.job).filter(|job| job.draft.run() == of.run);
        if of.shard >= job.as_ref().and_then(|job| job.plan()).map_or(SHARDS_MAX, |plan| plan.shards) {
            return;
        }
        let copies = self.copies.entry(of.run).or_default();
        let (reach, own_reach) = (copies.reach(of.shard), copies.reach_at(of.shard, place));
        if let Some(job) = job.as_ref().filter(|job| job.plan().is_some() && job.committed.has_ended()) {
            let end = job.committed.len();
            // Work that was done ahead of the end counts for nothing.
            copy.marks.retain(|(round, _)| *round < end);
            copy.forked &= copy.next < end;
            // Once the job's records are known, a copy that differs is at fault, and not the job.
            if job.verified && !copies.admit_to_verified(&mut copy, end) {
                cx.log(format!("job {}: a copy of shard {} is not what was committed", of.run.job, of.shard));
                self.peers.up.entry(place).and_modify(|peer| peer.rejected.push(of));
            }
        }
        let next = copy.next;
        let outcome = copies.note(place, copy);
        let Some(job) = job else { return };
        if let Err(round) = outcome {
            job.verified &= round >= job.draft.len();
            job.diverged(cx, round);
            self.drafted.insert(of.run.job);
        }
        if !is_first
            && reach < job.frontier
            && next >= job.frontier
            && self.board.view.slot(of).is_some_and(|slot| slot.lost)
        {
            job.remade.insert(of.shard);
        }
        job.unsettled |= next < own_reach.min(job.frontier) && copies.reach(of.shard) < job.frontier;
        job.stirred = true;
        self.reported.insert(of.run.job);
    }

    pub(super) fn check_sessions(&mut self, cx: &mut Context) {
        let timeout = cx.config.failure_timeout;
        self.peers.offers.retain(|_, (.., asked)| cx.now < *asked + timeout);
        // When many are late, it is likely this node that is behind, and to bury them would only add to its work.
        let late = self.peers.up.values().filter(|peer| cx.since(peer.last_heard) > timeout / 2).count();
        let patience = if late > FEW_NODES.max(self.peers.up.len() / 16) { 3 * timeout } else { timeout };
        for (&place, peer) in &mut self.peers.up {
            let to = &self.board.view.members[place as usize].profile.address;
            let is_overdue = |sent| cx.since(sent) > 3 * cx.config.heartbeat;
            peer.update
                .take_if(|(_, sent)| is_overdue(*sent) && !cx.links.is_sending(to, Lane::Control, Subject::News));
        }
        let silent = self.peers.up.iter().filter(|(_, peer)| cx.since(peer.last_heard) > patience);
        for place in silent.map(|(&place, _)| place).collect::<Vec<_>>() {
            self.bury(cx, place);
        }
        // The judge is part of the program, so a leader that cannot open one makes way for a node that can.
        let me = self.peers.places.get(cx.address()).and_then(|place| self.peers.up.get(place));
        let runs = |id| self.jobs.get(id).is_some_and(|job| job.state == JobState::Running && !job.draft.has_ended());
        let is_blind = me.is_some_and(|me| me.input_errors.iter().any(|(id, _)| runs(id)));
        self.blind_since = is_blind.then(|| self.blind_since.unwrap_or(cx.now));
        if self.blind_since.is_some_and(|since| cx.since(since) > 3 * timeout) {
            self.resignation = Some("it cannot read the input of a job".into());
        }
    }

    /// Drops a member that has long been down, so that the view does not grow with every node that there has been.
    pub(super) fn drop_absent_members(&mut self, cx: &mut Context) {
        let overdue = self.peers.down_since.iter().find(|(_, since)| cx.since(**since) > cx.config.absence_kept);
        let Some(address) = overdue.map(|(address, _)| address.clone()) else { return };
        self.peers.down_since.remove(&address);
        let Some(place) = self.peers.places.remove(&address) else { return };
        self.post(Change::Depart(place));
        let old_place = self.board.view.members.len() as Place;
        if let Some(moved) = self.board.view.members.get(place as usize) {
            self.peers.places.insert(moved.profile.address.clone(), place);
        }
        if let Some(peer) = self.peers.up.remove(&old_place) {
            self.peers.up.insert(place, peer);
            self.copies.values_mut().for_each(|copies| copies.renumber(old_place, place));
        }
        self.needy = Needy::default();
    }

    pub(super) fn send_news(&mut self, cx: &mut Context) {
        if self.news_due(cx).is_some_and(|due| due <= cx.now) {
            (self.has_news, self.last_broadcast) = (false, cx.now);
            self.unanswered.extend(self.peers.up.keys());
        }
        if self.unanswered.is_empty() {
            return;
        }
        let on_the_way = self.peers.up.values().filter_map(|peer| peer.update).map(|(bytes, _)| bytes).sum();
        let mut room = UPDATE_BYTES_MAX.saturating_sub(on_the_way).min(UPDATE_BYTES_MAX / 64);
        while let Some(place) = self.unanswered.pop_first() {
            let Some(peer) = self.peers.up.get_mut(&place) else { continue };
            let view = (self.phase == Phase::Leading).then(|| peer.view_news(cx, &mut self.board, &mut room)).flatten();
            let address = &self.board.view.members[place as usize].profile.address;
            peer.send_news(cx, address, &self.jobs, view, &self.needy, (&self.committer, &self.users));
        }
    }
}
