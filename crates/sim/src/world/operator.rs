//! The operator, who recovers a cluster that has lost its etcd, and what clients may count on afterwards.
//!
//! A recovery may lose what no survivor had on disk, and nothing else. So at that moment the checks read the survivors'
//! disks, and hold every later answer to what they find there, even where no client had seen as much.

use seamline_protocol::voters::needed_for_cold_start;
use seamline_protocol::{EtcdHealth, JobState, JobStatus, Mode, audit_mirror};

use crate::agenda::{Micros, SECOND};
use crate::fault::Fault;
use crate::member::Data;
use crate::referee::{Known, Violation, require};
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
        let logs =
            || self.cluster.hosts.iter().map(|host| host.disk.member.as_ref().map(Data::log)).collect::<Vec<_>>();
        require!(is_needed, Progress, "etcd is not back by itself, though its members have {:?}", logs());
        // The second storm may have just cut the power everywhere, and the command needs one node to be given to.
        if !self.cluster.hosts.iter().any(|host| host.is_awake(now)) {
            return Ok(());
        }
        require!(self.recover(), Progress, "the cluster cannot be recovered");
        Ok(())
    }

    /// Takes note if etcd serves.
    pub(crate) fn note_service(&mut self) {
        let is_alone = !matches!(self.scenario.config.mode, Mode::Cluster { .. });
        let health = if self.cluster.has_quorum() { self.cluster.etcd_health() } else { EtcdHealth::Empty };
        if is_alone || matches!(health, EtcdHealth::Serving | EtcdHealth::Recovering) {
            self.operator.last_usable = self.cluster.now();
        }
        if is_alone || health == EtcdHealth::Serving {
            self.operator.last_served = self.cluster.now();
        }
    }

    /// Whether a cold start is not owed. It is if no voter has forgotten. It also is if few have, and the others agree on
    /// who the voters are. Otherwise the rule may be in doubt, and then it has to pause.
    fn has_lost_its_voters(&self) -> bool {
        let (Some(members), Some(identity)) = (&self.cluster.store.members, &self.cluster.identity) else {
            return false;
        };
        let hosts = &self.cluster.hosts;
        let memberships = members.memberships(hosts, identity.nonce);
        if memberships.iter().all(|voters| members.forgetful(hosts, voters).is_empty()) {
            return false;
        }
        let voters = &memberships[0];
        let data = hosts.iter().filter_map(|host| host.disk.member.as_ref());
        let logs = data.filter(|data| !data.is_old).map(Data::log).filter(|log| voters.contains(&log.member));
        let is_settled =
            logs.flat_map(|log| log.former.into_iter().chain([log.voters]).chain(log.pending)).all(|it| it == *voters);
        let forgetful = members.forgetful(hosts, voters);
        let is_one_of_three = voters.len() == 3 && matches!(forgetful[..], [host] if !hosts[host].retired);
        let are_few = voters.len() - forgetful.len() >= needed_for_cold_start(voters.len()) || is_one_of_three;
        !(is_settled && are_few)
    }

    /// Runs `cluster recover` on some node, and says whether that made a new identity.
    ///
    /// Those that do not answer may only be down or cut off. But the operator keeps to the stated limit, and does not
    /// recover while they could still form a quorum.
    pub(crate) fn recover(&mut self) -> bool {
        let cluster = &mut self.cluster;
        let is_served = cluster.has_quorum() && cluster.etcd_health() == EtcdHealth::Serving;
        let all = 0..cluster.hosts.len();
        let Some(at) = self.dice.pick(all.clone().filter(|&host| cluster.can_call(host, host))) else { return false };
        let identities = cluster.hosts.iter().map(|host| &host.disk.identity);
        let newest = identities.flatten().max_by_key(|identity| identity.recoveries);
        let belongs = |host: usize| [None, newest].contains(&cluster.hosts[host].disk.identity.as_ref());
        let (survivors, absent): (Vec<usize>, Vec<usize>) =
            all.partition(|&it| cluster.can_call(at, it) && belongs(it));
        let could_go_on = cluster.store.members.as_ref().is_some_and(|it| it.could_elect(&cluster.hosts, &absent));
        if is_served || cluster.identity.is_none() || survivors.is_empty() || (could_go_on && self.storming) {
            return false;
        }
        cluster.chronicle.reach("the cluster is recovered");
        cluster.recover(&survivors);
        self.operator.survivors = survivors;
        self.operator.with_another_disk.clear();
        self.operator.last_turmoil = cluster.now();
        self.operator.etcd_was_harmed = false;
        self.expect_what_survivors_hold();
        true
    }

    /// Whether a recovery has begun and is not over.
    pub(crate) fn is_recovering(&self) -> bool {
        !self.operator.survivors.is_empty() && self.cluster.etcd_health() != EtcdHealth::Serving
    }

    /// Holds later answers to what is on the survivors' disks now.
    pub(crate) fn expect_what_survivors_hold(&mut self) {
        let (mut held, mut users_version) = (Vec::<JobStatus>::new(), 0);
        for &host in self.operator.survivors.iter().filter(|host| !self.operator.with_another_disk.contains(host)) {
            let (jobs, version) = audit_mirror(self.cluster.hosts[host].disk.durable());
            held.extend(jobs);
            users_version = users_version.max(version);
        }
        for (job, known) in self.scenario.jobs.iter().zip(&mut self.known) {
            let copies = held.iter().filter(|status| status.job == job.id());
            let best = copies.max_by_key(|status| (status.saved_round, status.state.has_ended()));
            let round = best.map_or(0, |status| status.saved_round);
            if round < known.round {
                self.cluster.chronicle.reach("a recovery loses rounds that were shown");
            }
            *known = Known {
                shards: best.map(|status| status.shards),
                round,
                ending: best.map(|status| status.state.clone()).filter(JobState::has_ended),
                users_version,
                // A job that is lost altogether may be submitted anew.
                round_before_recovery: best.map_or(0, |_| known.round_before_recovery.max(known.round)),
                was_recovered: true,
                is_making_room: false,
                ..known.clone()
            };
        }
        self.lower_open_questions();
    }

    /// A node has stopped, since the cluster was recovered without it. The operator reads its report, and wipes it.
    pub(crate) fn replace_superseded(&mut self, host: usize) -> Result<(), Violation> {
        let Some(process) = &self.cluster.hosts[host].process else { return Ok(()) };
        let has_recovered = self.cluster.identity.as_ref().is_some_and(|identity| identity.recoveries > 0);
        require!(has_recovered, Contract, "n{host} stops, though the cluster was never recovered");
        for status in process.node.confirmed() {
            let job = self.scenario.jobs.iter().find(|job| job.id() == status.job);
            let truth = job.and_then(|job| job.truth.decision(status.saved_round));
            require!(truth.is_some_and(|it| it.report == status.report), SameBits, "n{host} reports {status:?}");
        }
        self.cluster.tell(format_args!("n{host} is superseded"));
        self.cluster.chronicle.reach("a node of an old identity stops");
        let length = self.dice.scale(1..=5 * SECOND);
        self.replace_disk(Fault::Wipe, host, Default::default(), length)
    }
}
