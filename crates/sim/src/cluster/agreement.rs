//! What becomes of a node's operations on the store, and of a store that the nodes keep themselves.

use seamline_protocol::{Input, MemoryStore, StoreOp, StoreReply};

use super::{Cluster, Deed, Event, Local, Notice, STORE};
use crate::agenda::MILLI;
use crate::chronicle::Detail;
use crate::keeper::{self, Scene};
use crate::store::Health;

impl<A> Cluster<A> {
    /// Lets the store's keeper, if it has one, look around and act.
    pub fn keep_store(&mut self) {
        let scene = Scene { now: self.now(), hosts: &self.hosts, network: &self.network };
        let Some(keeper) = &mut self.store.keeper else { return };
        let Some(event) = keeper.greet(&scene) else { return };
        let roster = keeper.roster(&self.hosts);
        self.tell(format_args!("the store: {event:?}, {roster:?}"));
        self.chronicle.reach(format!("the store's keeper: {event:?}"));
        if event == keeper::Event::Founded {
            self.store.content = MemoryStore::default();
            let processes = self.hosts.iter_mut().filter_map(|host| host.process.as_mut());
            processes.for_each(|process| process.caught_up = process.caught_up.map(|_| 0));
        }
    }

    fn store_is_backed(&self, host: usize) -> bool {
        if let Some(keeper) = &self.store.keeper {
            return keeper.is_leased(host, self.now());
        }
        let roster = || self.hosts.iter().filter(|host| host.enrolled && !host.retired);
        let (up, all) = (roster().filter(|host| host.process.is_some()).count(), roster().count());
        !self.store.fenced || up * 2 > all || all == 0
    }

    pub(super) fn use_store(&mut self, host: usize, number: u64, op: StoreOp) {
        if let Err(excess) = self.store.admit(&op) {
            return self.breach(host, excess);
        }
        if matches!(op, StoreOp::Swap { .. }) {
            self.notices.push_back(Notice::Did(host, Deed::Proposed));
        }
        let (now, life) = (self.now(), self.process(host).life);
        let site = self.store.keeper.as_ref().map_or(STORE, |keeper| keeper.site);
        let fate = self.store.fate(
            self.store_is_backed(host) && self.network.carries(host, site),
            self.network.carries(site, host),
            &mut self.dice,
        );
        if let Some(delay) = fate.error {
            self.schedule(host, now + delay, Local::Input(unavailable(number)));
        }
        if let Some(delay) = fate.effect {
            let (waiting, generation) = (fate.error.is_none().then_some((life, number)), self.store.generation());
            self.agenda.after(delay, Event::Effect { op, host, waiting, generation });
        }
    }

    pub(super) fn take_effect(&mut self, op: StoreOp, host: usize, waiting: Option<(u64, u64)>, generation: u64) {
        if let StoreOp::Swap { put, delete, .. } = &op
            && self.chronicle.detail == Detail::Everything
        {
            let put: Vec<_> = put.iter().map(|(key, _)| key).collect();
            self.trace(format_args!("the store weighs n{host}'s put {put:?}, delete {delete:?}"));
        }
        // A claim to the lead, or the leader's sign of life, changes one key.
        let commits = matches!(&op, StoreOp::Swap { put, .. } if put.len() > 1);
        self.hosts[host].enrolled = true;
        let is_there = self.store.health != Health::Down && self.store.generation() == generation;
        let outcome = is_there.then(|| self.store.content.apply(op));
        match (&outcome, waiting) {
            _ if !commits => {}
            (Some(StoreReply::Swapped(true)), None) => self.chronicle.reach("a commit succeeds unheard"),
            (Some(StoreReply::Swapped(false)), _) => self.chronicle.reach("a commit is fenced off"),
            _ => {}
        }
        if let Some((life, number)) = waiting {
            let input = outcome.map_or_else(|| unavailable(number), |reply| Input::Store(number, Ok(reply)));
            let delay = self.dice.scale(100..=MILLI);
            let roster = self.store.keeper.as_ref().map(|keeper| Input::Roster(keeper.roster(&self.hosts)));
            for input in roster.into_iter().chain([input]) {
                self.agenda.after(delay, Event::Local { host, life, what: Local::Input(input) });
            }
        }
    }
}

fn unavailable(number: u64) -> Input {
    Input::Store(number, Err("1 of the 3 machines that keep the store answers; it needs 2".into()))
}
