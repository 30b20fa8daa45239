//! Hosts, a network and a store on one agenda: the simulated twin of the real driver.
//!
//! It carries out what nodes ask for, holds them to the driver's side of their contract, and leaves faults, clients
//! and the promises to whoever calls [`Cluster::advance`].

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use seamline_protocol::{
    Address, DiskOp, Finished, Input, Lane, Node, Output, Packet, Reply, Request, StoreOp, StoreReply,
};

use crate::agenda::{Agenda, MILLI, Micros};
use crate::chronicle::{Chronicle, Detail};
use crate::dice::Dice;
use crate::host::{Host, Process};
use crate::input::Source;
use crate::network::Network;
use crate::store::{Health, Store};

/// The store's number on the network.
pub const STORE: usize = usize::MAX;

/// Called on every node that starts. Tests plant bugs with it.
pub type Tamper = Arc<dyn Fn(&mut Node) + Send + Sync>;

/// A simulated cluster. `A` is the type of the caller's own alarms.
pub struct Cluster<A> {
    /// Every host that there has been.
    pub hosts: Vec<Host>,
    /// The wires between them, and to the [`STORE`].
    pub network: Network,
    /// The store.
    pub store: Store,
    /// The program that each spec names.
    pub sources: BTreeMap<Bytes, Arc<Source>>,
    /// Trace and counts.
    pub chronicle: Chronicle,
    /// What is done to a node that starts.
    pub tamper: Option<Tamper>,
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
    /// A host has done something.
    Did(usize, Deed),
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
    /// It has asked the store for a change.
    Proposed,
    /// It has answered a client.
    Answered,
}

enum Event<A> {
    Alarm(A),
    Arrival {
        from: usize,
        to: usize,
        lane: Lane,
        packet: Bytes,
    },
    /// An operation takes effect in the store. A life waits for the outcome, unless it was told of an error.
    Effect {
        op: StoreOp,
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
            sources: BTreeMap::new(),
            chronicle: Chronicle { detail, ..Chronicle::default() },
            tamper: None,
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
        self.tamper.iter().for_each(|tamper| tamper(&mut node));
        *process = Some(Process::new(node, life, now));
        self.tell(format_args!("n{host} starts"));
        self.give(host, Input::Tick);
    }

    /// Ends a node's process, and returns the node. What it wrote stays, synced or not.
    pub fn kill(&mut self, host: usize) -> Option<Node> {
        let process = self.hosts[host].process.take()?;
        self.notices.extend(process.tickets.into_iter().map(Notice::Hangup));
        Some(process.node)
    }

    /// Stops a node and its tasks for a while. Its clock runs on.
    pub fn freeze(&mut self, host: usize, length: Micros) {
        let now = self.now();
        let Some(process) = &mut self.hosts[host].process else { return };
        process.busy_until = process.busy_until.max(now) + length;
        process.awake_since = process.busy_until;
        process.stolen += length;
    }

    /// Gives a node a client's request.
    pub fn ask(&mut self, host: usize, ticket: u64, request: Request) {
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
        let (clock, overhead) = (self.hosts[host].clock(now), self.hosts[host].hardware.overhead);
        let process = self.process(host);
        let mut chores = process.inbox.len() as u64;
        process.turn_due = false;
        let began = Instant::now();
        process.inbox.drain(..).for_each(|input| process.node.handle(clock, input));
        let outputs: Vec<_> = std::iter::from_fn(|| process.node.poll()).collect();
        self.hosts[host].load.thinking += began.elapsed();
        for output in outputs {
            chores += u64::from(matches!(output, Output::Send { .. }));
            self.perform(host, output);
        }
        let process = self.process(host);
        process.busy_until = now + chores * overhead;
        process.stolen += chores * overhead;
        process.tick_at = now + (process.node.wake_after().as_micros() as Micros).max(1);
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

    fn perform(&mut self, host: usize, output: Output) {
        let now = self.now();
        match output {
            Output::Send { to, lane, packet } => self.send(host, &to, lane, packet),
            Output::Reply(ticket, reply) => {
                if !self.process(host).tickets.remove(&ticket) {
                    return self.breach(host, format_args!("an answer that nobody waits for: {reply:?}"));
                }
                self.notices.extend([Notice::Reply(ticket, Box::new(reply)), Notice::Did(host, Deed::Answered)]);
            }
            Output::Open(job, spec) => {
                let Some(source) = self.sources.get(&spec) else { return self.breach(host, "a spec was garbled") };
                let opened = Input::Opened(job, self.hosts[host].mount.open(source));
                let delay = self.dice.scale(100..=20 * MILLI);
                self.schedule(host, now + delay, Local::Input(opened));
            }
            Output::Run(task) => {
                let finished = task.run();
                let Host { mount, hardware, load, config, .. } = &mut self.hosts[host];
                let (length, threads) =
                    (1 + mount.take_spent() * hardware.slowness_percent / 100, config.profile.threads);
                load.computing += length;
                self.trace(format_args!("n{host} runs a task of {length} us"));
                let process = self.process(host);
                process.tasks += 1;
                let (tasks, stolen) = (process.tasks, process.stolen);
                self.schedule(host, now + length, Local::Finish { finished, stolen });
                if tasks > threads {
                    self.breach(host, format_args!("{tasks} tasks on {threads} threads"));
                }
            }
            Output::Disk(number, op) => {
                let length = self.disk_time(host, &op);
                let process = self.process(host);
                process.disk_free_at = process.disk_free_at.max(now) + length;
                let time = process.disk_free_at;
                self.schedule(host, time, Local::Disk(number, op));
            }
            Output::Store(number, op) => self.use_store(host, number, op),
            Output::Log(line) => self.tell(format_args!("n{host}: {line}")),
        }
    }

    fn send(&mut self, from: usize, to: &Address, lane: Lane, packet: Bytes) {
        let (now, bytes) = (self.now(), packet.len() as u64);
        let Some(&to) = self.numbers.get(to).filter(|&&to| to != from && packet.len() <= Packet::BYTES_MAX) else {
            return self.breach(from, format_args!("a packet of {bytes} bytes for {to}"));
        };
        let load = &mut self.hosts[from].load;
        load.sent_bytes += bytes;
        match lane {
            Lane::Control => load.control_bytes += bytes,
            Lane::Bulk => self.notices.push_back(Notice::Did(from, Deed::Sent)),
        }
        for time in self.network.send(now, from, to, lane, bytes).into_iter().flatten() {
            self.agenda.at(time, Event::Arrival { from, to, lane, packet: packet.clone() });
        }
    }

    fn receive(&mut self, from: usize, to: usize, lane: Lane, packet: Bytes) {
        if self.hosts[to].process.is_none() || !self.network.carries(from, to) {
            return;
        }
        if lane == Lane::Control {
            let load = &mut self.hosts[to].load;
            load.control_packets += 1;
            load.control_bytes += packet.len() as u64;
        }
        let garbled = self.network.garble(&packet);
        match Packet::decode(garbled.clone().unwrap_or(packet)) {
            Ok(packet) => {
                self.trace(format_args!("n{to} <- n{from}"));
                self.give(to, Input::Packet(packet));
            }
            Err(_) if garbled.is_some() => self.chronicle.reach("a garbled packet is refused"),
            Err(error) => self.breach(from, format_args!("a packet that its peer cannot read: {error}")),
        }
    }

    fn disk_time(&mut self, host: usize, op: &DiskOp) -> Micros {
        let hardware = self.hosts[host].hardware;
        let moving = |bytes: u64| 10 + bytes.saturating_mul(1_000_000) / hardware.disk_bytes_per_second;
        match op {
            DiskOp::Sync(_) => self.dice.among(hardware.sync / 4..=hardware.sync),
            DiskOp::Append(_, pieces) => moving(pieces.iter().map(|piece| piece.len() as u64).sum()),
            DiskOp::Read { length, .. } => moving((*length).min(self.hosts[host].disk.used())),
            DiskOp::List | DiskOp::Delete(_) => moving(0),
        }
    }

    fn use_disk(&mut self, host: usize, number: u64, op: DiskOp) {
        let deed = match &op {
            DiskOp::Append(file, _) => Some((Deed::Appended, file)),
            DiskOp::Sync(file) => Some((Deed::Synced, file)),
            DiskOp::Delete(file) => Some((Deed::Deleted, file)),
            DiskOp::List | DiskOp::Read { .. } => None,
        };
        match deed {
            Some((deed, file)) => {
                self.trace(format_args!("n{host} {deed:?} {file}"));
                self.hosts[host].load.syncs += u64::from(deed == Deed::Synced);
                self.notices.push_back(Notice::Did(host, deed));
            }
            None => self.trace(format_args!("n{host} {op:?}")),
        }
        let outcome = self.hosts[host].disk.apply(op, &mut self.dice);
        if outcome.is_err() {
            self.chronicle.reach("a disk operation fails");
        }
        self.give(host, Input::Disk(number, outcome));
    }

    fn use_store(&mut self, host: usize, number: u64, op: StoreOp) {
        if let Err(excess) = self.store.admit(&op) {
            return self.breach(host, excess);
        }
        if matches!(op, StoreOp::Swap { .. }) {
            self.notices.push_back(Notice::Did(host, Deed::Proposed));
        }
        let (now, life) = (self.now(), self.process(host).life);
        let fate =
            self.store.fate(self.network.carries(host, STORE), self.network.carries(STORE, host), &mut self.dice);
        if let Some(delay) = fate.error {
            self.schedule(host, now + delay, Local::Input(unavailable(number)));
        }
        if let Some(delay) = fate.effect {
            self.agenda
                .after(delay, Event::Effect { op, host, waiting: fate.error.is_none().then_some((life, number)) });
        }
    }

    fn take_effect(&mut self, op: StoreOp, host: usize, waiting: Option<(u64, u64)>) {
        if let StoreOp::Swap { put, delete, .. } = &op
            && self.chronicle.detail == Detail::Everything
        {
            let put: Vec<_> = put.iter().map(|(key, _)| key).collect();
            self.trace(format_args!("the store weighs n{host}'s put {put:?}, delete {delete:?}"));
        }
        let outcome = (self.store.health != Health::Down).then(|| self.store.content.apply(op));
        match (&outcome, waiting) {
            (Some(StoreReply::Swapped(true)), None) => self.chronicle.reach("a commit succeeds unheard"),
            (Some(StoreReply::Swapped(false)), _) => self.chronicle.reach("a commit is fenced off"),
            _ => {}
        }
        if let Some((life, number)) = waiting {
            let input = outcome.map_or_else(|| unavailable(number), |reply| Input::Store(number, Ok(reply)));
            let delay = self.dice.scale(100..=MILLI);
            self.agenda.after(delay, Event::Local { host, life, what: Local::Input(input) });
        }
    }
}

fn unavailable(number: u64) -> Input {
    Input::Store(number, Err("1 of the 3 machines that keep the store answers; it needs 2".into()))
}
