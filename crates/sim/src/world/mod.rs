//! A cluster with its faults, its clients and its checks, one step at a time.

mod drift;
mod faults;
mod operator;
mod scars;
mod turnover;

use std::collections::{BTreeMap, BTreeSet};

use seamline_protocol::{
    BlobId, JobId, JobState, Mode, Node, RESCUED_SHARD, Refusal, Reply, Request, shards_with_reports,
};

use self::drift::Drift;
use self::faults::Plots;
pub use self::faults::Remedy;
use self::operator::Operator;
use self::turnover::Turnover;
use crate::agenda::{MILLI, Micros, SECOND};
use crate::chronicle::Detail;
use crate::client::{Client, Role};
use crate::cluster::{Cluster, Deed, Notice, Tamper};
use crate::copies::Copies;
use crate::dice::Dice;
use crate::etcd::{ROUND_EVERY, Registry};
use crate::fault::Fault;
use crate::hardship::Hardship;
use crate::host::Host;
use crate::reasons::{Sights, Witness};
use crate::referee::{Known, Promise, Referee, Violation, require};
use crate::scenario::{EtcdKind, FAR_ETCD_SEEDS, FLEET_SEEDS, Scenario, TURNOVER_SEEDS};

/// How long a job may take to say that it has too few machines.
const PAUSE_WITHIN: Micros = 30 * SECOND;

/// How long a death may go unnoticed: three failure timeouts.
const NOTICE_WITHIN: Micros = 12 * SECOND;

/// How long a node that is awake may keep a client waiting for any answer at all.
const ANSWER_WITHIN: Micros = 60 * SECOND;

/// How long an owner waits for one node before it asks another.
const PATIENCE: Micros = 20 * SECOND;

/// The memory that a node may hold without a job, and so beyond its limit for jobs.
pub const IDLE_MEMORY_BYTES: u64 = 256 << 10;

/// Nodes that have more events in one period talk in circles. The usual run has a fiftieth of this, and ends within the
/// first. One in which a slow machine replays a shard for an hour would reach it by heartbeats alone.
const EVENTS_MAX: u64 = 1_000_000;
const EVENTS_PERIOD: Micros = 1_000 * SECOND;

/// One run under way.
pub struct World {
    pub scenario: Scenario,
    pub cluster: Cluster<Alarm>,
    pub dice: Dice,
    pub copies: Copies,
    pub plots: Plots,
    pub operator: Operator,
    /// For each job.
    pub known: Vec<Known>,
    /// The owners that have not finished.
    owners: usize,
    /// Whether faults strike and visitors come.
    pub storming: bool,
    /// When the last storm ended. While one lasts, this is the end of time.
    pub last_storm: Micros,
    /// When the files of all uploads were last removed.
    pub uploads_lost_at: Micros,
    questions: BTreeMap<u64, Question>,
    tickets: u64,
    sights: Sights,
    /// Clients who have last had an answer before this time ask no more.
    dismissed_at: Micros,
    /// The events before the present period.
    earlier_events: u64,
}

/// The world's own events.
pub enum Alarm {
    /// Once a second.
    Inspection,
    Fault,
    Remedy(Remedy),
    /// This host loses power.
    Ambush(usize),
    /// This host is stopped so many more times, and runs for a tenth of the time.
    Stutter {
        host: usize,
        stop: Micros,
        stops: u64,
    },
    /// The operator creates the cluster.
    Creation,
    /// The nodes look after their own etcd.
    Greetings,
    Drift(Drift),
    Turnover(Turnover),
    Visitor,
    Ask(Box<Client>),
    /// A client goes on from the answer that it had at this time.
    GoOn(Box<Client>, Micros),
    /// The client with this ticket stops waiting.
    Impatience(u64),
}

/// A request that a node has yet to answer.
struct Question {
    client: Client,
    host: usize,
    asked: Micros,
    before: Known,
    /// The answer is checked even if nobody waits for it any more.
    awaited: bool,
}

impl World {
    /// The world of a seed, with its nodes started and the storm about to begin.
    pub fn new(seed: u64, detail: Detail, tamper: Option<Tamper>) -> World {
        let mut dice = Dice::new(seed);
        let scenario = Scenario::draw(seed, &mut dice);
        let mut cluster = Cluster::new(dice.fork(), detail);
        cluster.tamper = tamper;
        cluster.tell(format_args!("seed {seed}: {scenario}"));
        if let Some(hardship) = scenario.hardship {
            cluster.chronicle.reach(format!("hardship: {hardship:?}"));
        }
        (0..scenario.hosts).for_each(|number| cluster.join(scenario.host(&mut dice, number)));
        match scenario.etcd {
            _ if !matches!(scenario.config.mode, Mode::Cluster { .. }) => {}
            EtcdKind::Ours => {
                cluster.store.members = Some(Registry::default());
                cluster.create();
                cluster.alarm(0, Alarm::Greetings);
            }
            EtcdKind::Reliable | EtcdKind::Fallible => cluster.alarm(dice.scale(0..=SECOND), Alarm::Creation),
        }
        cluster.alarm(dice.among(0..=2 * scenario.gap), Alarm::Fault);
        cluster.alarm(0, Alarm::Visitor);
        if scenario.has_drift {
            cluster.alarm(dice.among(5 * SECOND..=25 * SECOND), Alarm::Drift(Drift::Begin));
        }
        if scenario.config.store.is_some() {
            cluster.bucket.latency = dice.scale(MILLI..=150 * MILLI);
        }
        if (FAR_ETCD_SEEDS..2 * FAR_ETCD_SEEDS).contains(&seed) {
            cluster.store.distance = dice.among(10 * MILLI..=100 * MILLI);
            cluster.chronicle.reach("etcd is far away");
        }
        if seed >= TURNOVER_SEEDS
            && (seed < FLEET_SEEDS || dice.percent(25))
            && Fault::Scrap.can_strike(scenario.config.mode)
            && !scenario.is_cramped()
            && scenario.hardship.is_none_or(|it| it.allows(Fault::Scrap))
        {
            cluster.alarm(dice.among(SECOND..=10 * SECOND), Alarm::Turnover(Turnover::Reclaim));
        }
        World::of(scenario, cluster, dice)
    }

    /// A world in which the scenario's jobs are about to be submitted.
    pub fn of(scenario: Scenario, mut cluster: Cluster<Alarm>, dice: Dice) -> World {
        for job in &scenario.jobs {
            cluster.tell(format_args!("{job}"));
            cluster.sources.insert(job.submission.spec.clone(), job.source.clone());
        }
        cluster.alarm(SECOND, Alarm::Inspection);
        let known = vec![Known::default(); scenario.jobs.len()];
        let (copies, plots, operator, questions) = Default::default();
        let (owners, storming, tickets) = (0, true, 0);
        let mut world = World {
            scenario,
            cluster,
            dice,
            copies,
            plots,
            operator,
            known,
            owners,
            storming,
            last_storm: Micros::MAX,
            uploads_lost_at: 0,
            questions,
            tickets,
            sights: Sights::default(),
            dismissed_at: 0,
            earlier_events: 0,
        };
        for number in 0..world.known.len() {
            let job = &world.scenario.jobs[number];
            world.employ(job.start, Client::owner(number, job));
        }
        world
    }

    /// Sends an owner on an errand.
    pub fn employ(&mut self, delay: Micros, client: Client) {
        self.owners += 1;
        self.cluster.alarm(delay, Alarm::Ask(Box::new(client)));
    }

    /// Has all clients give up.
    #[cfg(test)]
    pub fn dismiss_clients(&mut self) {
        self.questions.values_mut().for_each(|question| question.awaited = false);
        self.dismissed_at = self.cluster.now() + 1;
        self.owners = 0;
    }

    /// Whether an owner has not finished, or a request has not been answered.
    pub fn has_clients(&self) -> bool {
        self.owners > 0 || !self.questions.is_empty()
    }

    /// Runs until the next inspection.
    pub fn run_a_second(&mut self) -> Result<(), Violation> {
        loop {
            match self.cluster.advance() {
                Notice::Alarm(Alarm::Inspection) => return self.inspect(),
                Notice::Alarm(alarm) => self.ring(alarm)?,
                Notice::Reply(ticket, reply) => self.hear(ticket, &reply)?,
                Notice::Hangup(ticket) => {
                    self.give_up(ticket);
                    self.questions.remove(&ticket);
                }
                Notice::Did(host, deed) => self.watch(host, deed)?,
                Notice::DroppedBlob(blob) => self.check_dropped(blob)?,
                Notice::DeletedInStore => (0..self.known.len()).try_for_each(|job| self.check_durable(job))?,
                Notice::NotImported(how) => return Err(Violation { promise: Promise::Durability, how }),
                Notice::GivenToTwins(host, holdings) => self.copies.excuse(host, holdings),
                Notice::LostACommit(host) => {
                    return Err(Violation {
                        promise: Promise::Durability,
                        how: format!("n{host} leads etcd, and lacks a commit"),
                    });
                }
                Notice::Breach(how) => return Err(Violation { promise: Promise::Contract, how }),
            }
        }
    }

    /// Checks the memory of a node that has just been stopped, and gives it.
    pub fn weigh(&self, host: usize, node: Node) -> Result<u64, Violation> {
        let (bytes, limit) = (crate::heap::weigh(node), self.cluster.hosts[host].config.profile.memory);
        require!(
            bytes <= limit + IDLE_MEMORY_BYTES,
            Thrift,
            "n{host} held {bytes} bytes of memory, with a limit of {limit}"
        );
        Ok(bytes)
    }

    /// Whether so many disks were damaged that what cannot be recomputed may be gone.
    pub fn blobs_lost(&self) -> bool {
        self.copies.damaged().len() >= self.scenario.config.quorum()
    }

    fn ring(&mut self, alarm: Alarm) -> Result<(), Violation> {
        match alarm {
            Alarm::Fault if self.storming => {
                if let Some(fault) = self.dice.pick(self.scenario.faults.iter().copied()) {
                    self.strike(fault)?;
                    // Faults come in bursts, so that one strikes in the recovery from another.
                    let gap = if self.dice.percent(30) { self.scenario.gap / 20 } else { 2 * self.scenario.gap };
                    let truce = self.plots.truce_until.saturating_sub(self.cluster.now());
                    self.cluster.alarm(truce + self.dice.among(0..=gap), Alarm::Fault);
                }
            }
            Alarm::Ambush(host) if self.storming => {
                let length = self.dice.scale(10 * MILLI..=10 * SECOND);
                self.cut_power(host, length)?;
            }
            Alarm::Stutter { host, stop, stops } => {
                if self.storming && stops > 0 && self.cluster.freeze(host, stop) {
                    self.cluster.alarm(stop + stop / 9, Alarm::Stutter { host, stop, stops: stops - 1 });
                }
            }
            Alarm::Greetings => {
                if let Some(host) = self.cluster.tend_etcd() {
                    self.recover_unaided(host);
                }
                self.note_service();
                self.cluster.alarm(ROUND_EVERY, Alarm::Greetings);
            }
            Alarm::Creation => self.cluster.create(),
            Alarm::Drift(stage) if self.storming => self.drift(stage)?,
            Alarm::Visitor if self.storming => {
                let number = self.dice.below(self.known.len());
                let has_ended = self.known[number].ending.is_some();
                let forgets = self.suffers(Hardship::Forgetting) && has_ended && self.dice.percent(5);
                let client = match (&self.scenario.jobs[number], self.dice.percent(10)) {
                    (job, _) if forgets => {
                        Client { job: number, request: Request::Forget(job.id()), role: Role::Visitor }
                    }
                    (job, true) => Client::vandal(number, job, &mut self.dice),
                    (job, false) => Client::visitor(number, job, &self.known[number], &mut self.dice),
                };
                self.ask(client);
                self.cluster.alarm(self.dice.among(0..=self.scenario.visitor_gap()), Alarm::Visitor);
            }
            Alarm::Turnover(step) => self.turn_over(step)?,
            Alarm::Remedy(remedy) => self.apply(remedy),
            Alarm::Ask(client) => self.ask(*client),
            Alarm::GoOn(client, answered) if answered >= self.dismissed_at => self.ask(*client),
            Alarm::Impatience(ticket) => self.give_up(ticket),
            Alarm::Inspection
            | Alarm::Fault
            | Alarm::Ambush(_)
            | Alarm::Drift(_)
            | Alarm::Visitor
            | Alarm::GoOn(..) => {}
        }
        Ok(())
    }

    fn inspect(&mut self) -> Result<(), Violation> {
        self.cluster.alarm(SECOND, Alarm::Inspection);
        require!(self.cluster.events() - self.earlier_events <= EVENTS_MAX, Thrift, "the nodes never stop talking");
        if self.cluster.now().is_multiple_of(EVENTS_PERIOD) {
            self.earlier_events = self.cluster.events();
        }
        for Question { client, host, asked, .. } in self.questions.values() {
            let waited = self.awake_for(*host, *asked);
            require!(waited <= ANSWER_WITHIN, Contract, "n{host} never answers {:?}", client.request);
        }
        self.back_up_a_disk();
        self.operate()?;
        self.see_off()
    }

    /// For how much of the time from `since` until now a node has run without a break.
    fn awake_for(&self, host: usize, since: Micros) -> Micros {
        let process = self.cluster.hosts[host].process.as_ref();
        process.map_or(0, |process| self.cluster.now().saturating_sub(since.max(process.awake_since)))
    }

    /// Whether a node has been awake, and too few machines have been up or etcd has not served, since 30 seconds
    /// before a request. Where machines take turns, a node cannot know at once that one has gone.
    fn must_pause(&self, host: usize, asked: Micros) -> bool {
        let Some(since) = asked.checked_sub(PAUSE_WITHIN) else { return false };
        let seems_up =
            |host: &&Host| host.is_core() && (host.process.is_some() || host.down_since + NOTICE_WITHIN > asked);
        let machines: BTreeSet<_> = self.cluster.hosts.iter().filter(seems_up).map(Host::machine).collect();
        let needed = self.scenario.config.machines_needed(self.scenario.config.store.is_some());
        let has_too_few = machines.len() < needed && self.cluster.last_enough <= since;
        let has_no_etcd = self.operator.last_usable + SECOND <= since;
        (has_too_few || has_no_etcd) && self.awake_for(host, since) == self.cluster.now() - since
    }

    fn watch(&mut self, host: usize, deed: Deed) -> Result<(), Violation> {
        if self.plots.ambush.take_if(|awaited| *awaited == deed).is_some() {
            self.cluster.tell(format_args!("n{host} is ambushed: {deed:?}"));
            self.cluster.alarm(self.dice.scale(0..=10 * MILLI), Alarm::Ambush(host));
        }
        match deed {
            Deed::Appended => {
                self.copies.end_excuses(&self.cluster.hosts, host, &self.scenario.jobs);
                let (used, limit) =
                    (self.cluster.hosts[host].disk.used(), self.cluster.hosts[host].config.profile.disk);
                require!(used <= limit, Thrift, "n{host} uses {used} bytes of disk, with a limit of {limit}");
            }
            Deed::Synced => self.copies.touch(host),
            Deed::Deleted if self.cluster.hosts[host].disk.has_deleted_a_spill() => {}
            Deed::Deleted => {
                self.copies.touch(host);
                (0..self.known.len()).try_for_each(|job| self.check_durable(job))?;
            }
            Deed::Halfway => self.cut_power_halfway(host)?,
            Deed::Reconfigured => self.cut_power_in_a_change()?,
            Deed::Sent | Deed::Proposed | Deed::Answered => {}
        }
        Ok(())
    }

    /// The latest round shown is in the store, or on a majority of core machines. Only showing a round or deleting a file can change that.
    pub fn check_durable(&mut self, number: usize) -> Result<(), Violation> {
        let (Known { shards: Some(shards), round, forgetting: false, .. }, true) =
            (&self.known[number], self.known[number].round > 0 && self.scenario.config.mode != Mode::Scratch)
        else {
            return Ok(());
        };
        let job = self.scenario.jobs[number].id();
        let saved = self.cluster.bucket.saved(job, *round);
        let lacking = (0..*shards).find(|shard| !saved.contains(shard));
        // A store that has been added takes the disks' place once it has every shard.
        if self.scenario.config.store.is_some() || lacking.is_none() {
            require!(
                lacking.is_none(),
                Durability,
                "round {round} of {job} was shown, but the store lacks shard {lacking:?}"
            );
            return Ok(());
        }
        for (shard, machines) in self.copies.saved(&self.cluster.hosts, job, *shards, *round).iter().enumerate() {
            let enough = machines.len() >= self.scenario.config.quorum();
            require!(enough, Durability, "round {round} of {job} was shown, but shard {shard} is only on {machines:?}");
        }
        Ok(())
    }

    /// When a copy of a job's upload goes, it is still on most of its replicas, but for the disks that faults have
    /// harmed. Only a node that leaves, or that replaces a file which it cannot read, may settle for fewer than all.
    fn check_dropped(&mut self, blob: BlobId) -> Result<(), Violation> {
        let mut jobs = self.scenario.jobs.iter().zip(&self.known);
        if !jobs.any(|(job, known)| known.shards.is_some() && !known.forgetting && job.submission.blobs.contains(&blob))
        {
            return Ok(());
        }
        self.cluster.chronicle.reach("a copy of an upload is dropped");
        let keepers = self.cluster.hosts.iter().filter(|host| host.disk.has_blob(blob)).map(Host::machine);
        let machines: BTreeSet<_> = keepers.chain(self.copies.damaged().iter().map(String::as_str)).collect();
        if machines.len() < self.scenario.config.replicas() {
            self.cluster.chronicle.reach("a copy of an upload goes that is not spare");
        }
        let enough = machines.len() >= self.scenario.config.quorum();
        require!(enough, Durability, "a copy of blob {blob} is dropped, which leaves it only on {machines:?}");
        Ok(())
    }

    /// A blob that has been confirmed is on most of its replicas, unless a fault may have struck since it was asked for.
    fn check_stored(&self, blob: BlobId, asked: Micros) -> Result<(), Violation> {
        let keepers = self.cluster.hosts.iter().filter(|host| host.has_usable_disk() && host.disk.has_blob(blob));
        let machines: BTreeSet<_> = keepers.map(Host::machine).collect();
        let is_one_leaving = self.cluster.hosts.iter().any(|it| it.leaving && !it.retired);
        let is_excused = asked < self.last_storm.max(self.uploads_lost_at) || is_one_leaving;
        let enough = machines.len() >= self.scenario.config.quorum();
        require!(enough || is_excused, Durability, "blob {blob} is confirmed, and only on {machines:?}");
        Ok(())
    }

    /// A client has been told that outputs or reports are lost. Etcd must lack the report that it wanted. And unless a
    /// fault may have hidden some node from the leader, no node that is up may have what was asked for. A result
    /// that was rightly removed does not count, though its bytes may be left. Nor does one on a dead or hung disk.
    pub(crate) fn check_lost(&mut self, client: &Client, asked: Micros) -> Result<(), Violation> {
        let (job, known) = (self.scenario.jobs[client.job].id(), &self.known[client.job]);
        let can_serve = |host: &&Host| host.is_admitted() && host.disk.can_be_read();
        let hosts = self.cluster.hosts.iter().filter(|host| can_serve(host) && asked >= self.last_storm);
        let held: BTreeSet<u32> = hosts
            .flat_map(|host| {
                host.results(job)
                    .chain(host.former_results(job, known.round))
                    .filter(|&shard| !host.has_removed(job, shard))
            })
            .collect();
        let is_in_store =
            self.scenario.config.store.is_some() && !self.cluster.bucket.is_damaged() && !known.was_recovered;
        require!(!is_in_store, Durability, "something is said to be lost, and the store has lost nothing");
        let has_result = |shard| held.contains(&shard);
        let shards = known.shards.unwrap_or(0);
        if let Request::Watch(_, cursor) = client.request {
            let in_etcd = self.reports_in_etcd(client.job);
            require!(in_etcd <= cursor.round, Durability, "reports are said to be lost, and etcd has {in_etcd}");
            let is_held = shards_with_reports(shards).chain([RESCUED_SHARD]).any(has_result);
            require!(!is_held, Durability, "reports are said to be lost, and a node has them");
            self.cluster.chronicle.reach("a client is told that reports are lost");
        } else {
            let is_held = shards > 0 && (0..shards).all(has_result);
            require!(!is_held, Durability, "outputs are said to be lost, and nodes have them all");
            self.cluster.chronicle.reach("a client is told that outputs are lost");
        }
        Ok(())
    }

    fn ask(&mut self, client: Client) {
        let hosts = &self.cluster.hosts;
        let host = self.dice.pick((0..hosts.len()).filter(|&host| hosts[host].process.is_some())).unwrap_or(0);
        let known = &mut self.known[client.job];
        known.cancelling |= matches!(client.request, Request::Cancel(_)) && client.role != Role::Vandal;
        known.forgetting |= matches!(client.request, Request::Forget(_)) && client.role != Role::Vandal;
        self.tickets += 1;
        self.cluster.ask(host, self.tickets, client.request.clone());
        self.cluster.alarm(PATIENCE, Alarm::Impatience(self.tickets));
        let question = Question { client, host, asked: self.cluster.now(), before: known.clone(), awaited: true };
        self.questions.insert(self.tickets, question);
    }

    /// A recovery excuses the requests that are out as much as those to come.
    pub fn lower_open_questions(&mut self) {
        for question in self.questions.values_mut() {
            question.before = self.known[question.client.job].clone();
        }
    }

    fn give_up(&mut self, ticket: u64) {
        if let Some(question) = self.questions.get_mut(&ticket)
            && std::mem::take(&mut question.awaited)
        {
            let client = question.client.clone();
            self.go_on(client, None);
        }
    }

    fn hear(&mut self, ticket: u64, reply: &Reply) -> Result<(), Violation> {
        let Question { client, host, asked, before, awaited } = self.questions.remove(&ticket).expect("a ticket");
        self.cluster.tell(format_args!("n{host} answers {}", crate::gist::Exchange(&client.request, reply)));
        if client.role == Role::Vandal {
            return Ok(());
        }
        if self.operator.last_usable + PAUSE_WITHIN < self.cluster.now() {
            self.note_service();
        }
        if let Some(witness) = Witness::of(&self.cluster.hosts[host]) {
            self.sights.judge(witness, asked, self.cluster.now(), reply)?;
        }
        let must_pause = self.must_pause(host, asked);
        let (blobs_lost, shown) = (self.blobs_lost(), self.known[client.job].round);
        let is_bygone = self.is_recovering() || self.cluster.hosts[host].disk.identity != self.cluster.identity;
        let id = self.identify(&client, reply, is_bygone)?;
        let (job, known) = (&self.scenario.jobs[client.job], &mut self.known[client.job]);
        if id != job.id() || (is_bygone && known.may_have_lost) {
            // What a node says of the cluster as it was, or of a submission that was lost, must be true, but binds nobody.
            let mut aside = Known {
                round: 0,
                ending: None,
                shards: None,
                users_version: 0,
                round_before_recovery: 0,
                ..known.clone()
            };
            Referee { job, before: &aside.clone(), known: &mut aside, id, must_pause, blobs_lost }
                .judge(&client.request, reply)?;
            known.blobs = aside.blobs;
        } else {
            Referee { job, before: &before, known, id, must_pause, blobs_lost }.judge(&client.request, reply)?;
        }
        if self.known[client.job].round > shown {
            self.check_durable(client.job)?;
        }
        if matches!(reply, Reply::Refused(Refusal::Lost(_)))
            && id == self.scenario.jobs[client.job].id()
            && !matches!(client.request, Request::RenewBlob(_))
        {
            self.check_lost(&client, asked)?;
        }
        if let Reply::Stored(blob) = *reply {
            self.check_stored(blob, asked)?;
        }
        self.count(reply, must_pause);
        if awaited {
            self.go_on(client, Some(reply));
        }
        Ok(())
    }

    /// The id that an answer is about. Clients learn a job's id from the answer to its submission, and may be given another
    /// only if a recovery has lost the job.
    fn identify(&mut self, client: &Client, reply: &Reply, is_bygone: bool) -> Result<JobId, Violation> {
        use Request::{Cancel, Fetch, Forget, Outputs, Status, Watch};
        let (keys, known) = (self.known.len(), &self.known[client.job]);
        let job = &mut self.scenario.jobs[client.job];
        match (&client.request, reply) {
            (Status(id) | Cancel(id) | Forget(id) | Fetch(id) | Watch(id, _) | Outputs(id, ..), _) => return Ok(*id),
            (Request::Submit(_), Reply::Status(status)) => {
                if known.shards.is_none() && !(is_bygone && known.may_have_lost) {
                    job.id = status.job;
                }
                require!(status.job == job.id || known.may_have_lost, Durability, "one key has made two jobs");
                return Ok(status.job);
            }
            (_, Reply::Jobs(jobs)) => {
                let count = jobs.iter().filter(|status| status.twin_of.is_none()).count();
                require!(count <= keys || known.may_have_lost, Durability, "{keys} keys have made {count} jobs");
            }
            _ => {}
        }
        Ok(job.id)
    }

    fn go_on(&mut self, client: Client, reply: Option<&Reply>) {
        let Some(request) =
            client.next(reply, &self.scenario.jobs[client.job], &self.known[client.job], &mut self.dice)
        else {
            self.owners -= usize::from(client.role == Role::Owner);
            return;
        };
        let delay = match reply {
            None | Some(Reply::Refused(_)) => self.dice.among(100 * MILLI..=SECOND),
            Some(Reply::Best(_)) if client.role == Role::Visitor => self.dice.scale(100..=20 * SECOND),
            Some(_) => self.dice.scale(100..=20 * MILLI),
        };
        self.cluster.alarm(delay, Alarm::GoOn(Box::new(Client { request, ..client }), self.cluster.now()));
    }

    fn count(&mut self, reply: &Reply, must_pause: bool) {
        let what = match reply {
            Reply::Update(update) if !update.recomputed.is_empty() => "lost records are recomputed",
            Reply::Update(update) => match update.status.state {
                JobState::Paused(_) if must_pause => "a job has paused for want of machines",
                JobState::Queued(_) => "a job is queued",
                JobState::Cancelled => "a job is cancelled",
                JobState::Failed(_) => "a job stops on a changed input",
                JobState::Done(_) if self.storming => "a job ends in the storm",
                _ => return,
            },
            Reply::Status(status) if status.recovered_at.is_some() => "a status tells of a recovery",
            Reply::Users(users) if users.version().rows > 1 => "the users are changed",
            Reply::Status(status) if !status.confirmed => "a node answers without etcd",
            Reply::Best(best) if ["grid ", "graph "].iter().any(|kind| best.status.title.starts_with(kind)) => {
                return self.cluster.chronicle.reach(format!("the result of {} is fetched", best.status.title));
            }
            Reply::Best(best) if best.round < best.status.saved_round => "the best round is not the last",
            Reply::Best(best) if best.status.title == "labeling" => "the real solver's labels are fetched",
            Reply::Outputs(_) if self.storming => "outputs are fetched in the storm",
            Reply::Blob(_) if !self.copies.damaged().is_empty() => "a blob is read after a disk was lost",
            Reply::Refused(Refusal::TooLarge(_)) => "a job is refused",
            _ => return,
        };
        self.cluster.chronicle.reach(what);
    }
}
