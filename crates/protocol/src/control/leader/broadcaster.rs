//! Telling each node all that it has not reported knowing: in answer to its report, or in a broadcast when much changes.

use std::collections::BTreeSet;
use std::time::Duration;

use super::commit::Committer;
use super::jobs::Jobs;
use super::nodes::{Board, Nodes, Peer, Urgent};
use super::scheduler::Backlogs;
use crate::api::{Address, JobId};
use crate::control::follower::gap;
use crate::job::ledger::Delta;
use crate::job::view::Place;
use crate::job::watermark::Watermark;
use crate::runtime::context::Context;
use crate::transport::message::{Message, News, ViewNews};

/// The bytes of large views that may be on their way to all nodes together. Only a small part of that
/// is sent at a time, so that the leader is never deaf for long.
const UPDATE_BYTES_MAX: usize = 16 << 20;
/// The time between two such parts.
const UPDATE_PAUSE: Duration = Duration::from_millis(1);
/// The most parts that are sent together.
const PARTS_AT_ONCE_MAX: usize = 16;
/// The bytes of ledgers that may come with the news. Whatever is larger goes in a parcel.
const NEWS_BYTES_MAX: usize = 32 << 10;

pub struct Broadcaster {
    /// The nodes that are to be sent news.
    addressees: BTreeSet<Place>,
    /// Those whose large views had to be put off, and when they get their next chance.
    put_off: BTreeSet<Place>,
    next_chance: Duration,
    may_have_updates_out: bool,
    /// The earliest time for the next broadcast.
    next_broadcast: Duration,
    /// Core nodes serve clients and run small jobs, so they do not wait for that. This is the version of the view that they
    /// were last sent, unless a ledger has grown since, and the earliest time for their next news.
    told_to_core: Option<u64>,
    next_for_core: Duration,
    /// As of the last tick.
    pub crowd: usize,
    pub core: usize,
}

/// What there is to tell, besides the view.
pub struct Situation<'a> {
    pub jobs: &'a Jobs,
    pub committer: &'a Committer,
    pub backlogs: &'a Backlogs,
    /// Until then the view is the last leader's, and is not passed on.
    pub is_leading: bool,
    /// See [`is_merging`](super::recovery::is_merging).
    pub is_merging: bool,
    pub store_error: Option<String>,
}

impl Broadcaster {
    pub fn new(cx: &Context) -> Broadcaster {
        Broadcaster {
            addressees: BTreeSet::new(),
            put_off: BTreeSet::new(),
            next_chance: cx.now,
            may_have_updates_out: false,
            next_broadcast: cx.now,
            told_to_core: None,
            next_for_core: cx.now,
            crowd: 0,
            core: 0,
        }
    }

    /// Has one node sent news at once.
    pub fn answer(&mut self, place: Place) {
        self.addressees.insert(place);
    }

    /// Has every node sent news soon.
    pub fn broadcast_soon(&mut self, nodes: &mut Nodes) {
        (nodes.board.urgent.is_due, nodes.board.urgent.is_for_all) = (true, true);
    }

    /// A job's ledger has grown.
    pub fn announce(&mut self, nodes: &mut Nodes, id: JobId) {
        for peer in nodes.up.values_mut() {
            peer.unequal.insert(id);
        }
        self.told_to_core = None;
        nodes.board.urgent.is_due = true;
        nodes.board.urgent.jobs.insert(id);
    }

    /// When there is next something to send, if ever.
    pub fn due(&self, nodes: &Nodes) -> Option<Duration> {
        let next_chance = (!self.put_off.is_empty()).then_some(self.next_chance);
        let broadcast = nodes.board.urgent.is_due.then_some(self.next_broadcast);
        [next_chance, broadcast, self.due_for_core(nodes)].into_iter().flatten().min()
    }

    fn due_for_core(&self, nodes: &Nodes) -> Option<Duration> {
        (nodes.board.urgent.is_due && self.told_to_core != Some(nodes.board.version)).then_some(self.next_for_core)
    }

    fn tell_core(&mut self, cx: &Context, nodes: &Nodes) {
        self.addressees.extend(nodes.core().map(|(place, _)| place));
        self.told_to_core = Some(nodes.board.version);
        self.next_for_core = cx.now + gap(cx, self.core);
    }

    fn broadcast(&mut self, cx: &Context, nodes: &mut Nodes) {
        let Urgent { is_for_all, jobs, nodes: named, .. } = std::mem::take(&mut nodes.board.urgent);
        let view = nodes.view();
        let mut runs = vec![false; view.members.len()];
        let slots = jobs.iter().filter_map(|job| view.jobs.get(job)).flat_map(|job| &job.slots);
        slots.filter_map(|slot| slot.runner).for_each(|runner| runs[runner as usize] = true);
        let is_concerned = |&(&place, peer): &(&Place, &Peer)| {
            let profile = nodes.profile(place);
            let has_work = runs[place as usize] || peer.loads.keys().any(|run| jobs.contains(&run.job));
            is_for_all || profile.role.is_core() || peer.has_clients || has_work || named.contains(&profile.address)
        };
        let concerned: Vec<Place> = nodes.up.iter().filter(is_concerned).map(|(&place, _)| place).collect();
        self.next_broadcast = cx.now + gap(cx, concerned.len());
        self.addressees.extend(concerned);
    }

    pub fn send(&mut self, cx: &mut Context, nodes: &mut Nodes, situation: &Situation) {
        if nodes.board.urgent.is_due && self.next_broadcast <= cx.now {
            self.broadcast(cx, nodes);
            self.tell_core(cx, nodes);
        } else if self.due_for_core(nodes).is_some_and(|due| due <= cx.now) {
            self.tell_core(cx, nodes);
        }
        let has_chance = !self.put_off.is_empty() && self.next_chance <= cx.now;
        if self.addressees.is_empty() && !has_chance {
            return;
        }
        // Every report is answered here, and must not cost a look at every node.
        let peers = nodes.up.values().take_while(|_| self.may_have_updates_out);
        let on_the_way: usize = peers.filter_map(|peer| peer.update).map(|(bytes, _)| bytes).sum();
        self.may_have_updates_out = on_the_way > 0;
        // A leader that is behind gets few chances, and makes up for some of those that it has missed.
        let missed = if has_chance { cx.since(self.next_chance).div_duration_f64(UPDATE_PAUSE) as usize } else { 0 };
        let parts = (1 + missed).min(PARTS_AT_ONCE_MAX);
        let mut room = UPDATE_BYTES_MAX.saturating_sub(on_the_way).min(parts * (UPDATE_BYTES_MAX / 64));
        if has_chance {
            self.next_chance = cx.now + UPDATE_PAUSE;
        }
        loop {
            let may_resume = has_chance && room > 0;
            let Some(place) =
                self.addressees.pop_first().or_else(|| self.put_off.first().copied().filter(|_| may_resume))
            else {
                return;
            };
            self.put_off.remove(&place);
            let Some(peer) = nodes.up.get_mut(&place) else { continue };
            let view = if situation.is_leading { view_news(cx, peer, &mut nodes.board, &mut room) } else { None };
            if situation.is_leading && view.is_none() && peer.update.is_none() && nodes.board.since(peer.view).is_some()
            {
                self.put_off.insert(place);
            }
            self.may_have_updates_out |= peer.update.is_some();
            let profile = &nodes.board.view.members[place as usize].profile;
            let crowd = if profile.role.is_core() { self.core } else { self.crowd };
            send_news(cx, peer, &profile.address, view, situation, crowd);
        }
    }
}

/// The changes of the view that a node lacks. A large update is not repeated while it may be on its way, and is put off
/// if it takes more than the `room` that other nodes' have left.
fn view_news(cx: &Context, peer: &mut Peer, board: &mut Board, room: &mut usize) -> Option<ViewNews> {
    if peer.update.is_some() {
        return None;
    }
    let update = board.since(peer.view)?;
    if update.is_large() {
        if *room == 0 {
            return None;
        }
        *room = room.saturating_sub(update.changes.len());
        peer.update = Some((update.changes.len(), cx.now));
    }
    Some(update)
}

fn send_news(
    cx: &mut Context,
    peer: &mut Peer,
    to: &Address,
    view: Option<ViewNews>,
    situation: &Situation,
    crowd: usize,
) {
    let Situation { jobs, committer, backlogs, .. } = situation;
    let lender = backlogs.lender_for(peer);
    peer.has_lender = lender.is_some();
    let watermark = committer.confirmed_watermark;
    let ledgers = ledger_news(cx, peer, to, jobs, watermark);
    if peer.users_version != jobs.users.version() && jobs.users.version().rows > 0 {
        cx.send(to, Message::Users(peer.ticket, watermark, jobs.users.clone()));
    }
    let is_known = |&id: &JobId| jobs.get(id).is_none_or(|job| peer.known(id).header || job.draft.header.is_none());
    let knows_every_job = situation.is_leading && peer.unequal.iter().all(is_known);
    let ends_arrears = settle_arrears(peer, jobs, &ledgers);
    let news = News {
        ticket: peer.ticket,
        report: peer.report,
        serial: committer.confirmed_serial,
        watermark,
        is_recovering: committer.leadership.recovering || situation.is_merging,
        store_error: situation.store_error.clone(),
        users_version: jobs.users.version(),
        replicas: committer.leadership.replicas,
        ledgers,
        knows_every_job,
        ends_arrears,
        view,
        crowd: crowd as u32,
        lender,
        discard: std::mem::take(&mut peer.discard),
        rejected: peer.rejected.clone(),
        surplus: peer.surplus.clone().into_iter().collect(),
    };
    cx.send(to, Message::News(Box::new(news)));
}

/// Says whether, with these deltas, a node has all that was committed before its session began.
fn settle_arrears(peer: &mut Peer, jobs: &Jobs, deltas: &[Delta]) -> bool {
    let owed = |&id: &JobId| Some((id, jobs.get(id)?.committed.version()));
    let mut arrears = peer.arrears.take().unwrap_or_else(|| peer.unequal.iter().filter_map(owed).collect());
    arrears.retain(|(id, version)| peer.unequal.contains(id) && !peer.known(*id).covers(version));
    arrears.shrink_to_fit();
    peer.arrears.insert(arrears).iter().all(|(id, _)| deltas.iter().any(|delta| delta.job == *id))
}

/// Gives the parts of ledgers that a node lacks, as far as they fit in the news, and sends the others as parcels.
fn ledger_news(cx: &mut Context, peer: &mut Peer, to: &Address, jobs: &Jobs, watermark: Watermark) -> Vec<Delta> {
    peer.parcels.retain(|_, (_, sent)| cx.since(*sent) < 2 * cx.config.heartbeat);
    let mut deltas = Vec::new();
    let mut room = NEWS_BYTES_MAX;
    for id in std::mem::take(&mut peer.unequal) {
        let known = peer.known(id);
        let Some(job) = jobs.get(id) else { continue };
        // A page of marks that stands in for the job is sent under its own name.
        if known.covers(&job.committed.version()) || job.committed.job != id {
            // The leader would otherwise keep a version for every node and every job that there has been. If the ledger
            // changes after all, the node is sent the whole of it, which is short by now.
            if job.is_over() && !job.committed.is_publishing() {
                peer.ledgers.remove(&id);
            }
            continue;
        }
        peer.unequal.insert(id);
        if peer.parcels.get(&id).is_some_and(|(then, _)| *then == known) {
            continue;
        }
        let mut delta = job.committed.since(&known);
        if let Some(left) = room.checked_sub(delta.truncate(Delta::BYTES)) {
            deltas.push(delta);
            room = left;
        } else {
            peer.parcels.insert(id, (known, cx.now));
            cx.send(to, Message::Parcel(peer.ticket, watermark, jobs.users.version(), delta));
        }
    }
    deltas
}
