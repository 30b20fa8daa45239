//! What becomes of each thing that a node asks for: packets, tasks, and operations on its disk.

use std::collections::BTreeSet;

use bytes::Bytes;
use seamline_protocol::{Address, DiskOp, Input, Lane, Output, Packet, audit};

use super::importer::FIRST_TICKET;
use super::{Cluster, Deed, Event, Local, Notice};
use crate::agenda::{MILLI, Micros};
use crate::disk::Ailment;
use crate::host::Host;
use crate::importer::Answer;

impl<A> Cluster<A> {
    pub(super) fn perform(&mut self, host: usize, output: Output) {
        let now = self.now();
        match output {
            Output::Send { to, lane, packet } => self.send(host, &to, lane, packet),
            Output::Reply(ticket @ FIRST_TICKET.., reply) => {
                self.resume_importer(host, ticket, Some(Answer::Reply(Box::new(reply))))
            }
            Output::Reply(ticket, reply) => {
                if !self.process(host).tickets.remove(&ticket) {
                    return self.breach(host, format_args!("an answer that nobody waits for: {reply:?}"));
                }
                self.notices.extend([Notice::Reply(ticket, Box::new(reply)), Notice::Did(host, Deed::Answered)]);
            }
            Output::Open { job, spec, .. } => {
                let Some(source) = self.sources.get(&spec) else { return self.breach(host, "a spec was garbled") };
                let opened = Input::Opened(job, self.hosts[host].mount.open(source));
                let delay = self.dice.scale(100..=20 * MILLI);
                self.schedule(host, now + delay, Local::Input(opened));
            }
            Output::Close(_) => {}
            Output::Run(task) => {
                let (finished, waited) = self.hosts[host].mount.run(now, || task.run());
                if self.sources.values().any(|source| source.take_halfway()) {
                    self.notices.push_back(Notice::Did(host, Deed::Halfway));
                }
                let Host { mount, hardware, load, config, .. } = &mut self.hosts[host];
                let (length, threads) = (
                    self.dice.scale(1..=hardware.task) + mount.take_spent() * hardware.slowness_percent / 100,
                    config.profile.threads,
                );
                load.computing += length;
                self.trace(format_args!("n{host} runs a task of {length} us"));
                let process = self.process(host);
                process.tasks += 1;
                let (tasks, stolen) = (process.tasks, process.stolen);
                // One task of a brief job may start beyond the threads, beside a long job's. All then share the cores.
                let are_long: Vec<bool> = process.node.tasks_are_long().collect();
                let overtakes = tasks == threads + 1 && are_long.contains(&true) && are_long.last() == Some(&false);
                if overtakes {
                    process.stolen += length / Micros::from(threads);
                }
                self.schedule(host, now + length + waited, Local::Finish { finished, stolen });
                if tasks > threads && !overtakes {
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
            Output::Etcd(number, op) => self.use_etcd(host, number, op),
            Output::Attest(number, attestation) => self.attest(host, number, attestation),
            Output::Store(number, op) => self.use_bucket(host, number, op),
            Output::Met(identity) => self.meet(host, &identity),
            Output::TooSmall(reason) | Output::UnfitStore(reason) => self.breach(host, reason),
            Output::Log(line) => {
                self.chronicle.read_log(&line);
                self.tell(format_args!("n{host}: {line}"));
            }
        }
    }

    fn send(&mut self, from: usize, to: &Address, lane: Lane, packet: Bytes) {
        let (now, bytes) = (self.now(), packet.len() as u64);
        let Some(&to) = self.numbers.get(to).filter(|&&to| to != from && packet.len() <= Packet::BYTES_MAX) else {
            return self.breach(from, format_args!("a packet of {bytes} bytes for {to}"));
        };
        let load = &mut self.hosts[from].load;
        (load.sent_packets, load.sent_bytes) = (load.sent_packets + 1, load.sent_bytes + bytes);
        match lane {
            Lane::Control => load.control_bytes += bytes,
            Lane::Bulk => self.notices.push_back(Notice::Did(from, Deed::Sent)),
        }
        for time in self.network.send(now, from, to, lane, bytes).into_iter().flatten() {
            self.agenda.at(time, Event::Arrival { from, to, lane, packet: packet.clone() });
        }
    }

    pub(super) fn receive(&mut self, from: usize, to: usize, lane: Lane, packet: Bytes) {
        if self.hosts[to].process.is_none() || !self.network.carries(from, to) {
            let is_refused =
                if self.network.carries(from, to) { self.hosts[to].refuses } else { self.network.cuts_refuse };
            if is_refused && lane == Lane::Control {
                self.chronicle.reach("a connection is refused");
                self.give(from, Input::Refused(self.hosts[to].config.profile.address.clone()));
            }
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
                self.trace(format_args!("n{to} <- n{from} {packet:?}"));
                self.note_surplus(to, &packet);
                self.give(to, Input::Packet(packet));
            }
            Err(_) if garbled.is_some() => self.chronicle.reach("a garbled packet is refused"),
            Err(error) => self.breach(from, format_args!("a packet that its peer cannot read: {error}")),
        }
    }

    /// Takes note of the results that a packet has a node remove, if the other disks really have enough copies.
    fn note_surplus(&mut self, host: usize, packet: &Packet) {
        let surplus = packet.surplus();
        for job in surplus.iter().map(|&(job, _)| job).collect::<BTreeSet<_>>() {
            if self.hosts[host].results(job).next().is_none() {
                continue;
            }
            let others = self.hosts.iter().enumerate().filter(|&(other, it)| other != host && it.has_usable_disk());
            let copies: BTreeSet<(u32, &str)> =
                others.flat_map(|(_, other)| other.results(job).map(|shard| (shard, other.machine()))).collect();
            let replicas = self.hosts[host].config.replicas();
            let is_spare = |shard| copies.iter().filter(|copy| copy.0 == shard).count() >= replicas;
            let (spare, needed): (Vec<_>, Vec<_>) =
                surplus.iter().copied().filter(|&(of, _)| of == job).partition(|&(_, shard)| is_spare(shard));
            if self.hosts[host].results(job).any(|shard| needed.contains(&(job, shard))) {
                self.chronicle.reach("an order to drop a result comes when it is needed");
            }
            self.process(host).surplus.extend(spare);
        }
    }

    /// A result that is written again is no longer surplus.
    fn note_append(&mut self, host: usize, file: &str, pieces: &[Bytes]) {
        let surplus = &mut self.process(host).surplus;
        if !surplus.is_empty() {
            for held in audit([(file, &pieces.concat()[..])]).into_iter().filter(|held| held.has_result) {
                surplus.remove(&(held.job, held.shard));
            }
        }
    }

    pub(super) fn disk_time(&mut self, host: usize, op: &DiskOp) -> Micros {
        let hardware = self.hosts[host].hardware;
        let moving = |bytes: u64| 10 + bytes.saturating_mul(1_000_000) / hardware.disk_bytes_per_second;
        match op {
            DiskOp::Sync(_) => self.dice.among(hardware.sync / 4..=hardware.sync),
            DiskOp::Append(_, pieces) => moving(pieces.iter().map(|piece| piece.len() as u64).sum()),
            DiskOp::Read { file, length, .. } => moving((*length).min(self.hosts[host].disk.length_of(file))),
            DiskOp::List | DiskOp::Delete(_) => moving(0),
        }
    }

    /// Has a disk work again, beginning with the operations that have waited for it.
    pub fn mend_disk(&mut self, host: usize) {
        self.hosts[host].disk.ailment = None;
        let hung = self.hosts[host].process.as_mut().map(|process| std::mem::take(&mut process.hung_ops));
        for (number, op) in hung.into_iter().flatten() {
            self.use_disk(host, number, op);
        }
    }

    pub(super) fn use_disk(&mut self, host: usize, number: u64, op: DiskOp) {
        if self.hosts[host].disk.ailment == Some(Ailment::Hung) || !self.process(host).hung_ops.is_empty() {
            return self.process(host).hung_ops.push((number, op));
        }
        if let DiskOp::Append(file, pieces) = &op {
            self.note_append(host, file, pieces);
        }
        if let DiskOp::Delete(file) = &op
            && let Some(blob) = file.strip_prefix("blob-").and_then(|name| name.parse().ok())
            && self.hosts[host].disk.has_blob(blob)
        {
            self.notices.push_back(Notice::DroppedBlob(blob));
        }
        let deed = match &op {
            DiskOp::Append(file, _) => Some((Deed::Appended, file)),
            DiskOp::Sync(file) => Some((Deed::Synced, file)),
            DiskOp::Delete(file) => Some((Deed::Deleted, file)),
            DiskOp::List | DiskOp::Read { .. } => None,
        };
        match deed {
            Some((deed, file)) => {
                self.trace(format_args!("n{host} {deed:?} {file}"));
                if file.starts_with("spill") {
                    self.chronicle.reach("tiles are spilled");
                }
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
}
