//! A store that the nodes run themselves, in outline: where it is, who may use it, and when it is replaced.
//!
//! It sits at one host's place in the network. It answers those who have lately been in touch with a majority of the
//! roster, and a majority that has long been without it founds an empty one. The roster follows the hosts that answer.
//! The real keeper has its own tests, in `seamline-node`; this one is there to show the protocol what that does.

use std::collections::{BTreeMap, BTreeSet};

use seamline_protocol::{Epoch, Generation, Roster, Voice, is_majority, vouch};

use crate::agenda::{MILLI, Micros, SECOND};
use crate::host::Host;
use crate::network::Network;

/// How often nodes greet each other.
pub const GREET_EVERY: Micros = 500 * MILLI;

const LEASE: Micros = 4 * SECOND;
const SILENCE: Micros = 3 * SECOND;
const PATIENCE: Micros = 10 * SECOND;

/// The roster keeps hosts that are gone, to be no smaller than this.
const SEATS: usize = 3;

/// Hosts are known by their numbers.
pub struct Keeper {
    /// Whose place in the network the store shares.
    pub site: usize,
    /// How many stores there have been before this one.
    pub generation: u64,
    epoch: Epoch,
    members: Vec<usize>,
    former: Vec<usize>,
    /// When each host was last in touch with a majority that backs the store.
    backed: BTreeMap<usize, Micros>,
    /// When each last answered the keeper.
    heard: BTreeMap<usize, Micros>,
}

/// What a round of greetings has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// There is a new store, and it is empty.
    Founded,
    /// There is a new roster.
    Amended,
    /// The former one no longer counts.
    HandedOver,
}

/// Who can greet whom at one moment.
pub struct Scene<'a> {
    /// The time.
    pub now: Micros,
    /// All hosts.
    pub hosts: &'a [Host],
    /// The wires between them.
    pub network: &'a Network,
}

impl Scene<'_> {
    fn is_linked(&self, a: usize, b: usize) -> bool {
        self.network.carries(a, b) && self.network.carries(b, a)
    }

    fn is_awake(&self, host: usize) -> bool {
        self.hosts[host].process.as_ref().is_some_and(|process| process.awake_since <= self.now)
    }

    /// What the host `from` hears of another.
    fn voice(&self, from: usize, host: usize) -> Voice {
        match self.caught_up(host) {
            _ if !self.is_awake(from) || !self.is_awake(host) || !self.is_linked(from, host) => Voice::Silent,
            None => Voice::Blank,
            Some(_) => Voice::Remembers,
        }
    }

    fn caught_up(&self, host: usize) -> Option<Epoch> {
        self.hosts[host].process.as_ref()?.caught_up
    }
}

impl Keeper {
    /// The first store, whose roster is the first three hosts.
    pub fn new() -> Keeper {
        let (former, backed, heard) = Default::default();
        Keeper { site: 0, generation: 0, epoch: 0, members: (0..SEATS).collect(), former, backed, heard }
    }

    /// The roster, as the protocol is told it.
    pub fn roster(&self, hosts: &[Host]) -> Roster {
        let addresses = |list: &[usize]| list.iter().map(|&host| hosts[host].config.profile.address.clone()).collect();
        let store = Generation { number: self.generation + 1, founder: 0 };
        Roster { store, epoch: self.epoch, members: addresses(&self.members), former: addresses(&self.former) }
    }

    /// Whether either roster has this host.
    pub fn names(&self, host: usize) -> bool {
        self.lists().any(|list| list.contains(&host))
    }

    /// Whether a host may use the store.
    pub fn is_leased(&self, host: usize, now: Micros) -> bool {
        self.backed.get(&host).is_some_and(|&at| now < at + LEASE)
    }

    /// Lets everybody greet everybody, and takes the step that follows.
    pub fn greet(&mut self, scene: &Scene) -> Option<Event> {
        let (now, all) = (scene.now, 0..scene.hosts.len());
        let pledge =
            |from, host| if scene.is_linked(host, self.site) { scene.voice(from, host) } else { Voice::Silent };
        let backed: Vec<usize> = all.clone().filter(|&from| self.is_vouched(|host| pledge(from, host))).collect();
        self.backed.extend(backed.iter().map(|&host| (host, now)));
        if let Some(&keeper) = backed.first() {
            self.heard.extend(all.filter(|&host| scene.voice(keeper, host) != Voice::Silent).map(|host| (host, now)));
            return self.tend(scene, keeper);
        }
        let is_given_up = now >= self.backed.values().copied().max().unwrap_or(0) + PATIENCE;
        self.site = all.clone().find(|&from| is_given_up && self.is_vouched(|host| scene.voice(from, host)))?;
        self.generation += 1;
        self.backed = BTreeMap::from([(self.site, now)]);
        Some(Event::Founded)
    }

    fn lists(&self) -> impl Iterator<Item = &Vec<usize>> {
        [&self.members, &self.former].into_iter().filter(|list| !list.is_empty())
    }

    fn is_vouched(&self, voice: impl Fn(usize) -> Voice) -> bool {
        self.lists().all(|list| vouch(list, |&host| voice(host)))
    }

    fn tend(&mut self, scene: &Scene, keeper: usize) -> Option<Event> {
        let remembers = |host| scene.voice(keeper, host) == Voice::Remembers;
        if !is_majority(&self.members, |&host| remembers(host) && scene.caught_up(host) >= Some(self.epoch)) {
            return None;
        }
        if !std::mem::take(&mut self.former).is_empty() {
            return Some(Event::HandedOver);
        }
        let is_gone = |host: usize| {
            let has_left = scene.hosts[host].process.as_ref().is_some_and(|process| process.node.has_left());
            has_left || self.heard.get(&host).is_none_or(|&at| scene.now >= at + SILENCE)
        };
        let newcomers = (0..scene.hosts.len()).filter(|&host| remembers(host));
        let staying = self.members.iter().copied().chain(newcomers).filter(|&host| !is_gone(host));
        let (mut best, mut machines) = (Vec::new(), BTreeSet::new());
        best.extend(staying.filter(|&host| machines.insert(scene.hosts[host].machine())));
        let fillers = self.members.iter().filter(|&&host| machines.insert(scene.hosts[host].machine()));
        best.extend(fillers.take(SEATS.saturating_sub(best.len())));
        if BTreeSet::from_iter(&best) == BTreeSet::from_iter(&self.members) {
            return None;
        }
        (self.former, self.epoch) = (std::mem::replace(&mut self.members, best), self.epoch + 1);
        Some(Event::Amended)
    }
}
