//! The operator, who recovers a cluster that has lost its etcd, and what clients may count on afterwards.
//!
//! A recovery may lose what no survivor had on disk, and nothing else. So at that moment the checks read the survivors'
//! disks, and hold every later answer to what they find there, even where no client had seen as much. With a store
//! it may lose nothing at all.

use std::collections::BTreeSet;

use seamline_protocol::voters::MemberId;
use seamline_protocol::{Epoch, EtcdHealth, JobState, JobStatus, Mode, Records};

use crate::agenda::{Micros, SECOND};
use crate::member::Data;
use crate::referee::{Known, Violation, require};
use crate::store::pairs;
use crate::world::World;

/// How long the operator watches a cluster without an etcd, once faults have stopped. Clients are owed a reason by then.
const PATIENCE: Micros = 40 * SECOND;

/// What the operator knows.
#[derive(Default)]
pub struct Operator {
    /// When the cluster last had an etcd that it could use.
    pub last_usable: Micros,
    /// The same, but not in the middle of a recovery.
    last_served: Micros,
    /// A fault has emptied the user's etcd or put it back, since the last recovery.
    pub etcd_was_harmed: bool,
    /// When the last fault struck, or the last recovery began.
    last_turmoil: Micros,
    /// The survivors of a recovery that is not over.
    survivors: Vec<usize>,
    /// Those of them that have got another disk since it began. The leader may have heard them before that.
    pub with_another_disk: Vec<usize>,
}

impl World {
    /// Looks at the cluster, once a second.
    pub(crate) fn operate(&mut self) -> Result<(), Violation> {
        let (now, health) = (self.cluster.now(), self.cluster.etcd_health());
        if self.storming {
            self.operator.last_turmoil = now;
        }
        if health == EtcdHealth::Serving {
            self.operator.survivors.clear();
        }
        if let EtcdHealth::Halted(evidence) = &health {
            self.cluster.chronicle.reach("an etcd that has gone backwards is halted");
            require!(self.operator.etcd_was_harmed, Durability, "a sound etcd was halted: {evidence}");
        }
        self.note_service();
        if now < self.operator.last_served.max(self.operator.last_turmoil) + PATIENCE {
            return Ok(());
        }
        let has_lost_a_survivor = self.operator.survivors.iter().any(|&host| self.cluster.hosts[host].retired);
        if health == EtcdHealth::Recovering && !has_lost_a_survivor && self.cluster.has_quorum() {
            return Ok(());
        }
        let is_needed = self.operator.etcd_was_harmed || has_lost_a_survivor || self.has_lost_its_voters();
        // Etcd has as long to come back after the second storm as after the first.
        if !is_needed && now < self.last_storm.saturating_add(PATIENCE) {
            return Ok(());
        }
        let logs =
            || self.cluster.hosts.iter().map(|host| host.disk.member.as_ref().map(Data::log)).collect::<Vec<_>>();
        require!(is_needed, Progress, "etcd is not back by itself, though its members have {:?}", logs());
        // The second storm may have just cut the power everywhere, and the command needs one node to be given to.
        if !self.cluster.hosts.iter().any(|host| host.is_core() && host.is_awake(now)) {
            return Ok(());
        }
        require!(self.recover(), Progress, "the cluster cannot be recovered");
        Ok(())
    }

    /// Takes note if etcd serves.
    pub(crate) fn note_service(&mut self) {
        let is_alone = !matches!(self.scenario.config.mode, Mode::Cluster { .. });
        let health = if self.cluster.has_quorum() { self.cluster.etcd_health() } else { EtcdHealth::Empty };
        if is_alone || matches!(health, EtcdHealth::Serving | EtcdHealth::Recovering) || self.cluster.has_fallen_back()
        {
            self.operator.last_usable = self.cluster.now();
        }
        if is_alone || health == EtcdHealth::Serving {
            self.operator.last_served = self.cluster.now();
        }
    }

    /// Whether etcd does not owe it to come back by itself. It does if every voter still has a log, however old, and
    /// if enough have never stopped.
    fn has_lost_its_voters(&self) -> bool {
        let (Some(members), Some(identity)) = (&self.cluster.store.members, &self.cluster.identity) else {
            return false;
        };
        let hosts = &self.cluster.hosts;
        let memberships = members.memberships(hosts, identity.nonce);
        let is_settled = memberships.iter().all(|voters| *voters == memberships[0]);
        let can_go_on = |voters: &BTreeSet<MemberId>| {
            let (steady, with_logs) = members.count_logs(hosts, voters);
            let has_steady_half = is_settled && 2 * steady == voters.len() && with_logs > steady;
            with_logs == voters.len() || (is_settled && 2 * steady > voters.len()) || has_steady_half
        };
        hosts.iter().all(|host| host.disk.member.is_none()) || !memberships.iter().all(can_go_on)
    }

    /// A node recovers the cluster by itself. That may lose nothing, unless a survivor loses its disk before it is over.
    pub(crate) fn recover_unaided(&mut self, at: usize) {
        let cluster = &mut self.cluster;
        if cluster.hosts[at].disk.identity != cluster.identity || !cluster.hosts[at].is_core() {
            return;
        }
        let belongs = |host: usize| [&None, &cluster.identity].contains(&&cluster.hosts[host].disk.identity);
        let survivors: Vec<usize> =
            (0..cluster.hosts.len()).filter(|&it| cluster.can_call(at, it) && belongs(it)).collect();
        cluster.chronicle.reach("the nodes recover the cluster by themselves");
        self.begin_recovery(survivors);
        self.known.iter_mut().for_each(|known| known.was_recovered = true);
    }

    /// Runs `cluster recover` on some node, and says whether that made a new identity.
    ///
    /// Those that do not answer may only be down or cut off. But the operator keeps to the stated limit, and does not
    /// recover while they could still form a quorum.
    pub(crate) fn recover(&mut self) -> bool {
        let cluster = &mut self.cluster;
        let is_served = cluster.has_quorum() && cluster.etcd_health() == EtcdHealth::Serving;
        let all = 0..cluster.hosts.len();
        let Some(at) =
            self.dice.pick(all.clone().filter(|&host| cluster.hosts[host].is_core() && cluster.can_call(host, host)))
        else {
            return false;
        };
        // Nobody can see what a fault has put on the disk of a machine that is gone for good.
        let identities = cluster.hosts.iter().filter(|host| !host.retired).map(|host| &host.disk.identity);
        let newest = identities.flatten().max_by_key(|identity| identity.recoveries);
        let belongs = |host: usize| [None, newest].contains(&cluster.hosts[host].disk.identity.as_ref());
        let (survivors, absent): (Vec<usize>, Vec<usize>) =
            all.partition(|&it| cluster.can_call(at, it) && belongs(it));
        let could_go_on = cluster.store.members.as_ref().is_some_and(|it| it.could_elect(&cluster.hosts, &absent));
        if is_served || cluster.identity.is_none() || survivors.is_empty() || (could_go_on && self.storming) {
            return false;
        }
        cluster.chronicle.reach("the cluster is recovered");
        self.begin_recovery(survivors);
        self.expect_what_survivors_hold();
        true
    }

    fn begin_recovery(&mut self, survivors: Vec<usize>) {
        self.cluster.recover(&survivors);
        self.operator.survivors = survivors;
        self.operator.with_another_disk.clear();
        self.operator.last_turmoil = self.cluster.now();
        self.operator.etcd_was_harmed = false;
    }

    /// Whether a recovery has begun and is not over.
    pub(crate) fn is_recovering(&self) -> bool {
        !self.operator.survivors.is_empty() && self.cluster.etcd_health() != EtcdHealth::Serving
    }

    /// Holds later answers to what is in the survivors' mirrors now. Of a job's histories, the latest that any survivor
    /// knows of counts. An end in an earlier one is kept by a twin, which the check of the importers sees to.
    pub(crate) fn expect_what_survivors_hold(&mut self) {
        if self.scenario.config.store.is_some() && !self.cluster.bucket.has_damaged_backup {
            return self.known.iter_mut().for_each(|known| known.was_recovered = true);
        }
        let (mut held, mut users_version) = (Vec::<(Epoch, JobStatus)>::new(), 0);
        let mut others = Vec::new();
        for &host in self.operator.survivors.iter().filter(|host| !self.operator.with_another_disk.contains(host)) {
            let disk = &self.cluster.hosts[host].disk;
            for (epoch, (jobs, version)) in disk.mirrors() {
                held.extend(jobs.into_iter().map(|status| (epoch, status)));
                users_version = users_version.max(version);
            }
            let logs = disk.member.iter().chain(&disk.former_members);
            others.extend(logs.map(|data| Records::of_etcd(&pairs(data.content()))));
        }
        for (job, known) in self.scenario.jobs.iter().zip(&mut self.known) {
            let copies = held.iter().filter(|(_, status)| status.job == job.id());
            let logged = others.iter().filter(|it| it.jobs().any(|id| id == job.id())).map(|it| it.source.epoch).max();
            let best = copies.max_by_key(|(epoch, status)| (epoch, status.saved_round, status.state.has_ended()));
            let best = best.filter(|(epoch, _)| Some(*epoch) >= logged).map(|(_, status)| status);
            let ending = best.map(|status| status.state.clone());
            let round = best.map_or(0, |status| status.saved_round);
            if round < known.round {
                self.cluster.chronicle.reach("a recovery loses rounds that were shown");
            }
            *known = Known {
                shards: best.map(|status| status.shards),
                round,
                ending: ending.filter(JobState::has_ended),
                users_version,
                // A job that is lost altogether may be submitted anew.
                round_before_recovery: best.map_or(0, |_| known.round_before_recovery.max(known.round)),
                was_recovered: true,
                may_have_lost: true,
                is_making_room: false,
                ..known.clone()
            };
        }
        self.lower_open_questions();
    }
}
