//! The leader's sessions with the nodes, and the view that it publishes to them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use seamline_model::InputError;

use super::balance::Needy;
use super::commit::Committer;
use super::job::Job;
use crate::codec::encode;
use crate::context::Context;
use crate::ledger::{Delta, Version};
use crate::message::{Appetite, Load, Message, News, ViewNews};
use crate::plan::{RunId, ShardId};
use crate::result::ShardSet;
use crate::view::{Change, Place, View};
use crate::{Address, JobId, Users};

/// A node that is further behind gets the whole view.
const CHANGES_KEPT: usize = 1 << 14;
/// The bytes of ledgers that may come with the news. Whatever is larger goes in a parcel.
const NEWS_BYTES_MAX: usize = 32 << 10;

/// The view, and its latest changes.
pub struct Board {
    pub view: View,
    pub version: u64,
    changes: VecDeque<Change>,
    /// What has been sent of this version, by the version that its receivers had.
    updates: BTreeMap<Option<u64>, ViewNews>,
}

impl Board {
    pub fn new(view: View) -> Board {
        Board { view, version: 0, changes: VecDeque::new(), updates: BTreeMap::new() }
    }

    pub fn post(&mut self, change: Change) {
        self.view.apply(&change);
        self.version += 1;
        self.updates.clear();
        self.changes.push_back(change);
        if self.changes.len() > CHANGES_KEPT {
            self.changes.pop_front();
        }
    }

    /// Drops the changes that every node has seen.
    pub fn trim(&mut self, peers: &Peers) {
        let seen = peers.up.values().filter_map(|peer| peer.view).min().unwrap_or(self.version);
        let unseen = self.version.saturating_sub(seen) as usize;
        self.changes.drain(..self.changes.len().saturating_sub(unseen));
        self.changes.shrink_to_fit();
        self.updates.clear();
    }

    fn since(&mut self, version: Option<u64>) -> Option<ViewNews> {
        let unseen = version.and_then(|version| self.version.checked_sub(version));
        let first = unseen.and_then(|unseen| self.changes.len().checked_sub(unseen as usize));
        let update = || {
            let changes = match first {
                Some(first) => encode(&self.changes.range(first..).collect::<Vec<_>>()),
                None => encode(&self.view.changes()),
            };
            ViewNews { whole: first.is_none(), changes, version: self.version }
        };
        (unseen != Some(0)).then(|| self.updates.entry(first.and(version)).or_insert_with(update).clone())
    }
}

/// A node that is up, and what it last said.
#[derive(Default)]
pub struct Peer {
    pub ticket: u64,
    pub report: u64,
    pub last_heard: Duration,
    pub view: Option<u64>,
    /// A large update of its view that it has not confirmed: its length, and when it was sent.
    pub update: Option<(usize, Duration)>,
    pub ledgers: BTreeMap<JobId, Version>,
    pub users_version: u64,
    /// The jobs whose ledgers may differ from ours.
    pub unequal: BTreeSet<JobId>,
    /// What it knew of a ledger when it was last sent a parcel of it, and when that was.
    pub parcels: BTreeMap<JobId, (Version, Duration)>,
    pub loads: BTreeMap<RunId, Load>,
    /// The version that last changed its shards. Loads from before it are out of date.
    pub reassigned: u64,
    pub input_errors: Vec<(JobId, InputError)>,
    pub disk_error: Option<String>,
    pub disk_used: u64,
    pub leaving: bool,
    pub appetite: Appetite,
    /// It has been told whom to help since its last report.
    pub has_lender: bool,
    pub discard: Vec<ShardId>,
    /// The copies in its last report that contradict what was committed.
    pub rejected: Vec<ShardId>,
    /// The results that it holds, and those that it is to drop. An order stands until it reports on that run.
    pub results: BTreeMap<RunId, ShardSet>,
    pub surplus: BTreeMap<RunId, ShardSet>,
}

impl Peer {
    pub fn is_fit(&self) -> bool {
        self.disk_error.is_none() && !self.leaving
    }

    /// Whether it may be given a job's shards.
    pub fn can_run(&self, job: JobId) -> bool {
        self.is_fit() && self.input_error(job).is_none()
    }

    pub fn input_error(&self, job: JobId) -> Option<&InputError> {
        self.input_errors.iter().find(|(of, _)| *of == job).map(|(_, error)| error)
    }

    pub fn known(&self, job: JobId) -> Version {
        self.ledgers.get(&job).copied().unwrap_or_default()
    }

    /// The ledgers of which it has more than we do, and our versions.
    pub fn lacking(&self, jobs: &BTreeMap<JobId, Job>) -> Vec<(JobId, Option<Version>)> {
        let ours = self.unequal.iter().map(|&id| (id, jobs.get(&id).map(|job| job.draft.version())));
        ours.filter(|&(id, ours)| self.known(id).adds_to(&ours.unwrap_or_default())).collect()
    }

    /// The changes of the view that it lacks. A large update is not repeated while it may be on its way, and is put off
    /// if it takes more than the `room` that other nodes' have left.
    pub fn view_news(&mut self, cx: &Context, board: &mut Board, room: &mut usize) -> Option<ViewNews> {
        if self.update.is_some() {
            return None;
        }
        let update = board.since(self.view)?;
        if update.is_large() {
            if *room == 0 {
                return None;
            }
            (*room, self.update) = (room.saturating_sub(update.changes.len()), Some((update.changes.len(), cx.now)));
        }
        Some(update)
    }

    /// Sends it all that it has not reported knowing.
    pub fn send_news(
        &mut self,
        cx: &mut Context,
        to: &Address,
        jobs: &BTreeMap<JobId, Job>,
        view: Option<ViewNews>,
        needy: &Needy,
        (committer, users): (&Committer, &Users),
    ) {
        let lender = needy.lender_for(self);
        self.has_lender = lender.is_some();
        let lacking = self.lacking(jobs);
        self.parcels.retain(|_, (_, sent)| cx.since(*sent) < 2 * cx.config.heartbeat);
        let (mut ledgers, mut room) = (Vec::new(), NEWS_BYTES_MAX);
        for id in std::mem::take(&mut self.unequal) {
            let known = self.known(id);
            let ours = jobs.get(&id).map(|job| &job.committed).filter(|ours| !known.covers(&ours.version()));
            let is_ahead = lacking.iter().any(|(job, _)| *job == id);
            if is_ahead || ours.is_some() {
                self.unequal.insert(id);
            }
            let is_on_its_way = self.parcels.get(&id).is_some_and(|(then, _)| *then == known);
            let Some(ours) = ours.filter(|_| !is_ahead && !is_on_its_way) else { continue };
            let mut delta = ours.since(&known);
            if let Some(left) = room.checked_sub(delta.truncate(Delta::BYTES)) {
                ledgers.push(delta);
                room = left;
            } else {
                self.parcels.insert(id, (known, cx.now));
                cx.send(to, Message::Parcel(self.ticket, delta));
            }
        }
        let discard = std::mem::take(&mut self.discard);
        if self.users_version < users.version {
            cx.send(to, Message::Users(self.ticket, users.clone()));
        }
        let (ticket, report, users_version) = (self.ticket, self.report, users.version);
        let (serial, is_recovering) = (committer.confirmed_serial, committer.seat.recovering);
        let news = News {
            ticket,
            report,
            serial,
            is_recovering,
            users_version,
            ledgers,
            lacking,
            view,
            lender,
            discard,
            rejected: self.rejected.clone(),
            surplus: self.surplus.clone().into_iter().collect(),
        };
        cx.send(to, Message::News(Box::new(news)));
    }
}

#[derive(Default)]
pub struct Peers {
    pub up: BTreeMap<Place, Peer>,
    pub places: BTreeMap<Address, Place>,
    /// The sessions on offer: an incarnation, a ticket, and when it was asked for.
    pub offers: BTreeMap<Address, (u64, u64, Duration)>,
    /// Since when each member that is down has been known to be.
    pub down_since: BTreeMap<Address, Duration>,
}

impl Peers {
    /// The number of machines with a node that is up and passes a test.
    pub fn machines(&self, view: &View, test: impl Fn(&Peer) -> bool) -> usize {
        let passing = self.up.iter().filter(|(_, peer)| test(peer));
        passing.map(|(&place, _)| &view.members[place as usize].profile.machine).collect::<BTreeSet<_>>().len()
    }
}
