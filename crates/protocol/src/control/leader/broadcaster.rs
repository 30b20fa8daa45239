//! Telling each node all that it has not reported knowing: in answer to its report, or in a broadcast when much changes.

use std::collections::BTreeSet;
use std::time::Duration;

use super::commit::Committer;
use super::jobs::Jobs;
use super::nodes::{Board, Nodes, Peer};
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
    last_broadcast: Duration,
    /// The version of the view at the last broadcast, unless something else has been committed since.
    broadcast_version: Option<u64>,
}

/// What there is to tell, besides the view.
pub struct Situation<'a> {
    pub jobs: &'a Jobs,
    pub committer: &'a Committer,
    pub backlogs: &'a Backlogs,
    /// Until then the view is the last leader's, and is not passed on.
    pub is_leading: bool,
}

impl Broadcaster {
    pub fn new(cx: &Context) -> Broadcaster {
        Broadcaster {
            addressees: BTreeSet::new(),
            put_off: BTreeSet::new(),
            next_chance: cx.now,
            last_broadcast: cx.now,
            broadcast_version: Some(0),
        }
    }

    /// Has one node sent news at once.
    pub fn answer(&mut self, place: Place) {
        self.addressees.insert(place);
    }

    pub fn broadcast_soon(&mut self) {
        self.broadcast_version = None;
    }

    /// A job's ledger has grown.
    pub fn announce(&mut self, nodes: &mut Nodes, id: JobId) {
        for peer in nodes.up.values_mut() {
            peer.unequal.insert(id);
        }
        self.broadcast_soon();
    }

    /// When there is next something to send, if ever.
    pub fn due(&self, cx: &Context, nodes: &Nodes) -> Option<Duration> {
        let next_chance = (!self.put_off.is_empty()).then_some(self.next_chance);
        self.broadcast_due(cx, nodes).into_iter().chain(next_chance).min()
    }

    fn broadcast_due(&self, cx: &Context, nodes: &Nodes) -> Option<Duration> {
        let has_news = self.broadcast_version < Some(nodes.board.urgent_version);
        has_news.then(|| self.last_broadcast + gap(cx, nodes.up.len()))
    }

    pub fn send(&mut self, cx: &mut Context, nodes: &mut Nodes, situation: &Situation) {
        if self.broadcast_due(cx, nodes).is_some_and(|due| due <= cx.now) {
            self.broadcast_version = Some(nodes.board.version);
            self.last_broadcast = cx.now;
            self.addressees.extend(nodes.up.keys());
        }
        let has_chance = !self.put_off.is_empty() && self.next_chance <= cx.now;
        if self.addressees.is_empty() && !has_chance {
            return;
        }
        let on_the_way = nodes.up.values().filter_map(|peer| peer.update).map(|(bytes, _)| bytes).sum();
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
            send_news(cx, peer, &nodes.board.view.members[place as usize].profile.address, view, situation);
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

fn send_news(cx: &mut Context, peer: &mut Peer, to: &Address, view: Option<ViewNews>, situation: &Situation) {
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
    let news = News {
        ticket: peer.ticket,
        report: peer.report,
        serial: committer.confirmed_serial,
        watermark,
        is_recovering: committer.leadership.recovering,
        users_version: jobs.users.version(),
        replicas: committer.leadership.replicas,
        ledgers,
        knows_every_job,
        view,
        wall: cx.wall,
        lender,
        discard: std::mem::take(&mut peer.discard),
        rejected: peer.rejected.clone(),
        surplus: peer.surplus.clone().into_iter().collect(),
    };
    cx.send(to, Message::News(Box::new(news)));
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
            cx.send(to, Message::Parcel(peer.ticket, watermark, delta));
        }
    }
    deltas
}
