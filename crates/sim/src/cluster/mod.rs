//! Hosts, a network and etcd on one agenda: the simulated twin of the real driver.
//!
//! It carries out what nodes ask for, holds them to the driver's side of their contract, and leaves faults, clients
//! and the promises to whoever calls [`Cluster::advance`].

mod agreement;
mod arbiter;
pub mod bucket;
mod importer;
mod outputs;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use seamline_protocol::{
    Address, ClusterIdentity, DiskOp, EtcdOp, Finished, Holding, Input, JobId, Lane, Node, Output, Reply, Request,
};

use crate::agenda::{Agenda, Micros};
use crate::chronicle::{Chronicle, Detail};
use crate::dice::Dice;
use crate::host::{Host, Process};
use crate::importer::Answer;
use crate::input::Source;
use crate::network::Network;
use crate::store::Store;

/// Etcd's number on the network.
pub const ETCD: usize = usize::MAX;

/// A way for a test to plant a bug.
#[derive(Clone)]
pub enum Tamper {
    /// This is called on every node that starts.
    WithNodes(Arc<dyn Fn(&mut Node) + Send + Sync>),
    /// A voter that has stopped simply starts again on its data.
    SkipTheColdStart,
}

/// A simulated cluster. `A` is the type of the caller's own alarms.
pub struct Cluster<A> {
    /// Every host that there has been.
    pub hosts: Vec<Host>,
    /// The wires between them, and to the [`ETCD`].
    pub network: Network,
    /// Etcd.
    pub store: Store,
    /// The object store, if the nodes have one.
    pub bucket: bucket::Bucket,
    /// The arbiter, if the nodes have a store.
    pub arbiter: arbiter::Arbiter,
    /// The latest identity, once the cluster is created.
    pub identity: Option<ClusterIdentity>,
    /// The host whose swap last succeeded, and when.
    pub last_commit: (usize, Micros),
    /// The program that each spec names.
    pub sources: BTreeMap<Bytes, Arc<Source>>,
    /// Trace and counts.
    pub chronicle: Chronicle,
    /// The bug that is planted.
    pub tamper: Option<Tamper>,
    /// While there are fewer machines up than replicas, the time since when.
    pub last_enough: Micros,
    /// The jobs that any client has asked to forget.
    forgetting: BTreeSet<JobId>,
    import_tickets: u64,
    agenda: Agenda<Event<A>>,
    notices: VecDeque<Notice<A>>,
    numbers: BTreeMap<Address, usize>,
    dice: Dice,
}

/// What the caller hears, before anything else happens.
pub enum Notice<A> {
    /// One of its own alarms rings.
    Alarm(A),
    /// A node answers the request with this ticket.
    Reply(u64, Box<Reply>),
    /// The node that had the request with this ticket is down.
    Hangup(u64),
    /// A host has deleted an intact copy of an upload.
    DroppedBlob(seamline_protocol::BlobId),
    /// A host has done something.
    Did(usize, Deed),
    /// A node has deleted objects in the store.
    DeletedInStore,
    /// An importer deletes something that it has not imported.
    NotImported(String),
    /// A host's importer may have moved these copies to the twins of their jobs.
    GivenToTwins(usize, Vec<Holding>),
    /// This host's member leads etcd, and lacks an entry that was committed.
    LostACommit(usize),
    /// A node broke its contract with the driver.
    Breach(String),
}

/// Moments at which a promise may break, or a fault hurts most.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deed {
    /// It sent some of a turn's bulk packets.
    Sent,
    /// It has written to a file.
    Appended,
    /// It has synced a file.
    Synced,
    /// It has deleted a file.
    Deleted,
    /// It has asked etcd for a change.
    Proposed,
    /// Its member of etcd has proposed a change of membership.
    Reconfigured,
    /// It has answered a client.
    Answered,
    /// With its last task, half of a job's tiles have used new weights.
    Halfway,
}

#[allow(clippy::large_enum_variant, reason = "the agenda boxes every event")]
enum Event<A> {
    Alarm(A),
    Arrival {
        from: usize,
        to: usize,
        lane: Lane,
        packet: Bytes,
    },
    /// An operation takes effect in etcd. A life waits for the outcome, unless it was told of an error.
    Effect {
        op: EtcdOp,
        host: usize,
        waiting: Option<(u64, u64)>,
    },
    /// The same in the object store.
    StoreEffect {
        op: seamline_protocol::StoreOp,
        host: usize,
        waiting: Option<(u64, u64)>,
    },
    /// An attestation reaches the arbiter. A life waits for the ruling, unless it was told of an error.
    Attestation {
        attestation: seamline_protocol::Attestation,
        host: usize,
        waiting: Option<(u64, u64)>,
    },
    /// Something for one life of one host.
    Local {
        host: usize,
        life: u64,
        what: Local,
    },
}

enum Local {
    Turn,
    Timer,
    Input(Input),
    Disk(u64, DiskOp),
    /// The disk has done all that was asked of it under an earlier identity.
    StartImporter(seamline_protocol::Epoch),
    Import(u64, Answer),
    /// A task would be finished, had no time been stolen since it began.
    Finish {
        finished: Finished,
        stolen: Micros,
    },
}

impl<A> Cluster<A> {
    /// A cluster with no hosts.
    pub fn new(mut dice: Dice, detail: Detail) -> Self {
        Cluster {
            hosts: Vec::new(),
            network: Network::new(dice.fork()),
            store: Store::default(),
            bucket: Default::default(),
            arbiter: Default::default(),
            identity: None,
            last_commit: (0, 0),
            sources: BTreeMap::new(),
            chronicle: Chronicle { detail, ..Chronicle::default() },
            tamper: None,
            last_enough: 0,
            forgetting: BTreeSet::new(),
            import_tickets: 0,
            agenda: Agenda::new(),
            notices: VecDeque::new(),
            numbers: BTreeMap::new(),
            dice,
        }
    }

    /// The time.
    pub fn now(&self) -> Micros {
        self.agenda.now()
    }

    /// How many events there have been, or are due.
    pub fn events(&self) -> u64 {
        self.agenda.events()
    }

    /// Adds a line to the story.
    pub fn tell(&self, line: fmt::Arguments<'_>) {
        self.chronicle.tell(Detail::Story, self.now(), line);
    }

    /// Sets an alarm.
    pub fn alarm(&mut self, delay: Micros, alarm: A) {
        self.agenda.after(delay, Event::Alarm(alarm));
    }

    /// Adds a host, and starts its node.
    pub fn join(&mut self, host: Host) {
        self.numbers.insert(host.config.profile.address.clone(), self.hosts.len());
        self.hosts.push(host);
        self.start(self.hosts.len() - 1);
    }

    /// Starts a node on whatever its disk holds, unless it is up or has retired.
    pub fn start(&mut self, host: usize) {
        let (life, now) = (self.dice.among(1..=u64::MAX), self.now());
        let Host { process: process @ None, retired: false, config, .. } = &mut self.hosts[host] else { return };
        config.incarnation = life;
        let mut node = Node::new(config.clone());
        if let Some(Tamper::WithNodes(tamper)) = &self.tamper {
            tamper(&mut node);
        }
        *process = Some(Process::new(node, life, now));
        self.hosts[host].refuses = false;
        self.tell(format_args!("n{host} starts"));
        self.tell_identity(host);
        self.give(host, if self.hosts[host].leaving { Input::Leave } else { Input::Tick });
    }

    /// Ends a node's process, and returns the node. What it wrote stays, synced or not.
    pub fn kill(&mut self, host: usize) -> Option<Node> {
        let config = &self.hosts[host].config;
        let up = self.hosts.iter().filter(|host| host.process.is_some() && host.is_core());
        if up.map(Host::machine).collect::<BTreeSet<_>>().len() >= config.machines_needed(config.store.is_some()) {
            self.last_enough = self.now();
        }
        let process = self.hosts[host].process.take()?;
        self.hosts[host].down_since = self.now();
        self.notices.extend(process.tickets.into_iter().map(Notice::Hangup));
        Some(process.node)
    }

    /// Stops a node and its tasks for a while, and says whether it was up. Its clock runs on.
    pub fn freeze(&mut self, host: usize, length: Micros) -> bool {
        let now = self.now();
        let Some(process) = &mut self.hosts[host].process else { return false };
        process.stolen += (now + length).saturating_sub(process.busy_until.max(now));
        self.stall(host, length)
    }

    /// The same, except that its tasks go on.
    pub fn stall(&mut self, host: usize, length: Micros) -> bool {
        let now = self.now();
        let Some(process) = &mut self.hosts[host].process else { return false };
        process.busy_until = process.busy_until.max(now + length);
        process.awake_since = process.busy_until;
        true
    }

    /// Asks a node to hand over what it runs and holds.
    pub fn ask_to_leave(&mut self, host: usize) {
        self.hosts[host].leaving = true;
        self.give(host, Input::Leave);
    }

    /// Gives a node a client's request.
    pub fn ask(&mut self, host: usize, ticket: u64, request: Request) {
        if let Request::Forget(job) = request {
            self.forgetting.insert(job);
        }
        match &mut self.hosts[host].process {
            Some(process) => _ = process.tickets.insert(ticket),
            None => self.notices.push_back(Notice::Hangup(ticket)),
        }
        self.give(host, Input::Request(ticket, request));
    }

    /// Runs until there is something to tell. The caller must always have an alarm set.
    pub fn advance(&mut self) -> Notice<A> {
        loop {
            if let Some(notice) = self.notices.pop_front() {
                return notice;
            }
            match self.agenda.take().expect("an alarm is always set") {
                Event::Alarm(alarm) => return Notice::Alarm(alarm),
                Event::Arrival { from, to, lane, packet } => self.receive(from, to, lane, packet),
                Event::Effect { op, host, waiting } => self.take_effect(op, host, waiting),
                Event::StoreEffect { op, host, waiting } => self.affect_bucket(op, host, waiting),
                Event::Attestation { attestation, host, waiting } => self.rule(&attestation, host, waiting),
                Event::Local { host, life, what } => {
                    if self.hosts[host].process.as_ref().is_some_and(|process| process.life == life) {
                        self.happen(host, what);
                    }
                }
            }
        }
    }

    fn trace(&self, line: fmt::Arguments<'_>) {
        self.chronicle.tell(Detail::Everything, self.now(), line);
    }

    fn breach(&mut self, host: usize, what: impl fmt::Display) {
        self.notices.push_back(Notice::Breach(format!("n{host}: {what}")));
    }

    fn process(&mut self, host: usize) -> &mut Process {
        self.hosts[host].process.as_mut().expect("the node is up")
    }

    fn schedule(&mut self, host: usize, time: Micros, what: Local) {
        let life = self.process(host).life;
        self.agenda.at(time, Event::Local { host, life, what });
    }

    fn give(&mut self, host: usize, input: Input) {
        let Some(process) = &mut self.hosts[host].process else { return };
        process.inbox.push_back(input);
        if !std::mem::replace(&mut process.turn_due, true) {
            let time = process.busy_until;
            self.schedule(host, time, Local::Turn);
        }
    }

    fn happen(&mut self, host: usize, what: Local) {
        let now = self.now();
        let process = self.process(host);
        let (busy_until, stolen_now) = (process.busy_until, process.stolen);
        match what {
            Local::Turn if now < busy_until => self.schedule(host, busy_until, Local::Turn),
            Local::Turn => self.take_turn(host),
            Local::Timer if now < process.timer_at => {}
            Local::Timer => {
                process.timer_at = Micros::MAX;
                if now < process.tick_at { self.set_timer(host) } else { self.give(host, Input::Tick) }
            }
            Local::Input(input) => self.give(host, input),
            Local::StartImporter(epoch) => self.start_importer(host, epoch),
            Local::Import(ticket, answer) => self.resume_importer(host, ticket, Some(answer)),
            Local::Disk(number, op) => self.use_disk(host, number, op),
            Local::Finish { finished, stolen } if stolen < stolen_now => {
                self.schedule(host, now + stolen_now - stolen, Local::Finish { finished, stolen: stolen_now });
            }
            Local::Finish { finished, .. } => {
                process.tasks -= 1;
                self.give(host, Input::Finished(finished));
            }
        }
    }

    /// Gives the node all that waits, and starts all that it asks for.
    fn take_turn(&mut self, host: usize) {
        let now = self.now();
        let (clock, hardware) = (self.hosts[host].clock(now), self.hosts[host].hardware);
        let process = self.process(host);
        let mut chores = process.inbox.len() as u64;
        process.turn_due = false;
        let began = Instant::now();
        if process.awake_since == now && process.tick_at < now {
            process.node.handle(clock, Input::Overslept(Duration::from_micros(now - process.tick_at)));
        }
        process.inbox.drain(..).for_each(|input| process.node.handle(clock, input));
        // An output may lead to another identity, which the node takes in only at its next turn.
        let import_due = process.import_due.take();
        let outputs: Vec<_> = std::iter::from_fn(|| process.node.poll()).collect();
        self.hosts[host].load.thinking += began.elapsed();
        let control_bytes = self.hosts[host].load.control_bytes;
        for output in outputs {
            chores += u64::from(matches!(output, Output::Send { .. }));
            self.perform(host, output);
        }
        let control_bytes = self.hosts[host].load.control_bytes - control_bytes;
        let spent = chores * hardware.overhead + control_bytes * hardware.control_overhead / 1000;
        let process = self.process(host);
        process.busy_until = now + spent;
        process.stolen += spent;
        process.tick_at = now + (process.node.wake_after().as_micros() as Micros).max(1);
        if let Some(epoch) = import_due {
            let time = process.disk_free_at.max(now) + 1;
            self.schedule(host, time, Local::StartImporter(epoch));
        }
        self.set_timer(host);
    }

    fn set_timer(&mut self, host: usize) {
        let process = self.process(host);
        if process.tick_at < process.timer_at {
            process.timer_at = process.tick_at;
            let time = process.timer_at;
            self.schedule(host, time, Local::Timer);
        }
    }
}
