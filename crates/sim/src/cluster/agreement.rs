//! What a driver does about etcd and the cluster's identity: creating, joining, recovering, and each operation.

use seamline_protocol::{ClusterIdentity, EtcdHealth, EtcdOp, EtcdReply, Input, LEADER_KEY, Meeting, MemoryEtcd};

use super::{Cluster, Deed, ETCD, Event, Local, Notice, Tamper};
use crate::agenda::MILLI;
use crate::chronicle::Detail;
use crate::etcd::{Etcd, Happening};
use crate::host::Host;
use crate::store::{Health, value_of};

impl<A> Cluster<A> {
    /// The operator's `cluster create`. The nodes that are up are its seeds.
    pub fn create(&mut self) {
        let identity = ClusterIdentity::new(self.dice.among(1..=u64::MAX));
        let seeds: Vec<usize> = (0..self.hosts.len()).filter(|&host| self.hosts[host].process.is_some()).collect();
        self.tell(format_args!("the cluster is created"));
        self.found(identity, &seeds);
    }

    /// The operator's `cluster recover`, on the hosts that have answered.
    pub fn recover(&mut self, survivors: &[usize]) {
        let addresses = survivors.iter().map(|&host| self.hosts[host].config.profile.address.clone()).collect();
        let random = self.dice.among(1..=u64::MAX);
        let old = self.identity.as_ref().expect("the cluster was created");
        let identity = old.successor(random, addresses);
        self.tell(format_args!("RECOVER on {survivors:?}"));
        self.found(identity, survivors);
    }

    fn found(&mut self, identity: ClusterIdentity, founders: &[usize]) {
        self.identity = Some(identity.clone());
        self.store.stale = None;
        if self.store.members.is_none() {
            // The nodes find the identity in the user's etcd by themselves.
            let replaces = value_of(&self.store.content, LEADER_KEY);
            self.store.content.apply(identity.founding(replaces));
            return;
        }
        for &host in founders {
            self.meet(host, &identity);
        }
        let mut content = MemoryEtcd::default();
        content.apply(identity.founding(None));
        if let Some(mut etcd) = self.etcd() {
            etcd.bootstrap(identity.nonce, founders, content);
        }
    }

    /// A node learns of an identity, from etcd or from another node.
    pub(super) fn meet(&mut self, host: usize, other: &ClusterIdentity) {
        match ClusterIdentity::meet(self.hosts[host].disk.identity.as_ref(), other) {
            Meeting::Same | Meeting::Ignore => {}
            Meeting::Adopt => {
                self.tell(format_args!("n{host} adopts the identity {other}"));
                let Host { disk, config, .. } = &self.hosts[host];
                if disk.identity.is_some() && !other.survivors.contains(&config.profile.address) {
                    self.chronicle.reach("a node that a recovery has missed joins");
                }
                self.process(host).member = None;
                self.hosts[host].disk.directory = Default::default();
                self.hosts[host].disk.identity = Some(other.clone());
                let disk = &mut self.hosts[host].disk;
                disk.former_members.extend(disk.member.take());
                self.tell_identity(host);
            }
        }
    }

    /// Gives a node the identity on its disk, and an importer if that stems from a recovery.
    pub(super) fn tell_identity(&mut self, host: usize) {
        let Some(identity) = self.hosts[host].disk.identity.clone() else { return };
        let process = self.process(host);
        process.importer = None;
        process.import_due = (identity.recoveries > 0).then(|| identity.epoch());
        self.give(host, Input::Identity(identity));
    }

    /// The members of the cluster's own etcd, if it has one.
    fn etcd(&mut self) -> Option<Etcd<'_>> {
        Some(Etcd {
            now: self.agenda.now(),
            hosts: &mut self.hosts,
            network: &self.network,
            registry: self.store.members.as_mut()?,
            dice: &mut self.dice,
            skips_cold_start: matches!(self.tamper, Some(Tamper::SkipTheColdStart)),
        })
    }

    /// Lets each node greet another, and look after its member of the cluster's own etcd. Gives a host that would now
    /// recover the cluster by itself.
    pub fn tend_etcd(&mut self) -> Option<usize> {
        let mut stuck = None;
        for host in 0..self.hosts.len() {
            let other = self.dice.below(self.hosts.len());
            if let Some(identity) = self.hosts[other].disk.identity.clone().filter(|_| self.can_call(host, other)) {
                self.meet(host, &identity);
            }
        }
        for happening in self.etcd().map(|mut etcd| etcd.round()).unwrap_or_default() {
            self.tell(format_args!("etcd: {happening:?}"));
            match happening {
                Happening::ColdStart(host) if self.hosts[host].disk.member.as_ref().is_some_and(|data| data.is_old) => {
                    self.chronicle.reach("a voter starts on an old disk")
                }
                Happening::ColdStart(_) => self.chronicle.reach("a cold start"),
                Happening::Elected(_host) => {}
                Happening::Stuck(host) => stuck = Some(host),
                Happening::Proposed(host, _change) => self.notices.push_back(Notice::Did(host, Deed::Reconfigured)),
                Happening::LostACommit(host) => self.notices.push_back(Notice::LostACommit(host)),
            }
        }
        self.tell_of_voters();
        stuck
    }

    /// A node needs to know the voters only while it has no leader.
    fn tell_of_voters(&mut self) {
        let (Some(members), Some(identity)) = (&self.store.members, &self.identity) else { return };
        let address = |(host, _): (usize, _)| self.hosts[host].config.profile.address.clone();
        let voters: Vec<_> = members.voters(identity.nonce).into_iter().map(address).collect();
        for host in 0..self.hosts.len() {
            let is_stranded = self.hosts[host].process.as_ref().is_some_and(|it| it.node.stranded().is_some());
            if is_stranded && self.can_call(host, host) {
                self.give(host, Input::Voters(voters.clone()));
            }
        }
    }

    /// Whether two nodes are awake, and hear each other.
    pub fn can_call(&self, a: usize, b: usize) -> bool {
        let is_awake = |host: usize| self.hosts[host].is_awake(self.now());
        is_awake(a) && is_awake(b) && self.network.carries(a, b) && self.network.carries(b, a)
    }

    /// What the etcd of the latest identity has committed.
    pub fn committed(&self) -> Option<&MemoryEtcd> {
        match &self.store.members {
            Some(members) => members.content(self.identity.as_ref()?.nonce),
            None => Some(&self.store.content),
        }
    }

    /// What that says of the cluster, whether or not it can be reached.
    pub fn etcd_health(&self) -> EtcdHealth {
        EtcdHealth::of(
            self.committed().and_then(|content| value_of(content, LEADER_KEY)).as_deref(),
            self.identity.as_ref(),
        )
    }

    /// Whether some node of the latest identity could reach its etcd, but for the weather.
    pub fn has_quorum(&mut self) -> bool {
        self.has_quorum_under(self.identity.clone().as_ref())
    }

    fn has_quorum_under(&mut self, identity: Option<&ClusterIdentity>) -> bool {
        let current: Vec<usize> =
            (0..self.hosts.len()).filter(|&it| self.hosts[it].disk.identity.as_ref() == identity).collect();
        self.etcd().is_none_or(|etcd| current.into_iter().any(|host| etcd.leader_for(host).is_some()))
    }

    /// If no disk has the latest identity any more, no node can know of it. This says whether the nodes then have a
    /// usable etcd of their own, under the latest identity that is left.
    pub fn has_fallen_back(&mut self) -> bool {
        let identities = self.hosts.iter().filter_map(|host| host.disk.identity.as_ref());
        let left = identities.max_by_key(|identity| identity.recoveries).cloned();
        let Some(left) = left.filter(|left| Some(left) != self.identity.as_ref()) else { return false };
        let Some(content) = self.store.members.as_ref().and_then(|it| it.content(left.nonce)) else { return false };
        let health = EtcdHealth::of(value_of(content, LEADER_KEY).as_deref(), Some(&left));
        matches!(health, EtcdHealth::Serving | EtcdHealth::Recovering) && self.has_quorum_under(Some(&left))
    }

    pub(super) fn use_etcd(&mut self, host: usize, number: u64, op: EtcdOp) {
        if let Err(excess) = self.store.admit(&op) {
            return self.breach(host, excess);
        }
        if matches!(op, EtcdOp::Swap { .. }) {
            self.notices.push_back(Notice::Did(host, Deed::Proposed));
        }
        let (now, life) = (self.now(), self.process(host).life);
        let is_ours = self.store.members.is_some();
        let (heard, hears) = (self.network.carries(host, ETCD), self.network.carries(ETCD, host));
        let fate = self.store.fate(&op, heard || is_ours, hears || is_ours, &mut self.dice);
        if let Some(delay) = fate.error {
            self.schedule(host, now + delay, Local::Input(unavailable(number)));
        }
        if let Some(delay) = fate.effect {
            let waiting = fate.error.is_none().then_some((life, number));
            self.agenda.after(delay, Event::Effect { op, host, waiting });
        }
    }

    pub(super) fn take_effect(&mut self, op: EtcdOp, host: usize, waiting: Option<(u64, u64)>) {
        if let EtcdOp::Swap { put, delete, .. } = &op
            && self.chronicle.detail == Detail::Everything
        {
            let put: Vec<_> = put.iter().map(|(key, _)| key).collect();
            self.trace(format_args!("etcd weighs n{host}'s put {put:?}, delete {delete:?}"));
        }
        // A claim to the lead, or the leader's sign of life, changes no job or user.
        let commits = matches!(&op, EtcdOp::Swap { put, .. } if put.iter().any(|(key, _)| key.contains('/')));
        let outcome = if self.store.health == Health::Down { None } else { self.apply(host, op) };
        if outcome == Some(EtcdReply::Swapped(true)) {
            self.last_commit = (host, self.now());
        }
        match (&outcome, waiting) {
            _ if !commits => {}
            (Some(EtcdReply::Swapped(true)), None) => self.chronicle.reach("a commit succeeds unheard"),
            (Some(EtcdReply::Swapped(false)), _) => self.chronicle.reach("a commit is fenced off"),
            _ => {}
        }
        if let Some((life, number)) = waiting {
            let input = outcome.map_or_else(|| unavailable(number), |reply| Input::Etcd(number, Ok(reply)));
            let delay = self.dice.scale(100..=MILLI);
            self.agenda.after(delay, Event::Local { host, life, what: Local::Input(input) });
        }
    }

    fn apply(&mut self, host: usize, op: EtcdOp) -> Option<EtcdReply> {
        let is_read = !matches!(op, EtcdOp::Swap { .. });
        if is_read && let Some(stale) = self.store.stale.as_ref().filter(|_| self.dice.percent(30)) {
            self.chronicle.reach("a read is stale");
            return Some(stale.read(op));
        }
        match self.etcd() {
            Some(mut etcd) => etcd.apply(host, op),
            None => Some(self.store.content.apply(op)),
        }
    }
}

fn unavailable(number: u64) -> Input {
    Input::Etcd(number, Err("etcd has no quorum".into()))
}
