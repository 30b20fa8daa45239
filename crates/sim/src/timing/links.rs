//! Trials in which the machines' links to the input are the limit, and what is measured of their round 1.

use std::fmt;
use std::sync::{Arc, MutexGuard};

use super::{Alarm, Course, WARM_UP};
use crate::agenda::{Micros, SECOND};
use crate::download::{Download, RateLimit};
use crate::host::Host;
use crate::watershed::Watershed;

/// The links of rented machines, in bytes a second for each core.
const LINKS: std::ops::RangeInclusive<u64> = 39_000_000 / 8..=398_000_000 / 8;
const THIN_LINK: u64 = 500_000;
/// After an outage one machine can read alone for this long, and the others follow within as long again.
const RETURN: Micros = 6 * SECOND;
/// So long after the last has returned, all should be at work.
const RECOVERY: Micros = 10 * SECOND;

// See journal/one-loop-for-balance.md for all of these.
/// The way from the machines to the input.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Links {
    /// Gives each machine a link of 39 to 398 MB/s for eight cores, over which it reads ahead.
    #[arg(long, requires = "watershed")]
    pub links: bool,
    /// So many of those bring only 0.5 MB/s for each core.
    #[arg(long, default_value_t = 0, requires = "links")]
    pub thin_links: usize,
    /// So many machines get one answer in round 1 that takes twenty minutes.
    #[arg(long, default_value_t = 0, requires = "links")]
    pub trickles: usize,
    /// The store serves no more requests for the input than this in a second.
    #[arg(long, requires = "links")]
    pub rate_limit: Option<u64>,
    /// In round 1 no machine can read the input for so many seconds. They then return one by one.
    #[arg(long, requires = "links")]
    pub outage: Option<u64>,
}

impl Links {
    /// Every request takes the same time, however many there are.
    pub const BOUNDLESS: Links = Links { links: false, thin_links: 0, trickles: 0, rate_limit: None, outage: None };
}

/// What a trial with links measured of round 1.
#[derive(Clone, Copy, Debug, Default)]
pub struct FirstRound {
    /// From the submission until it was saved.
    pub time: Micros,
    /// The same, were each machine's link or its cores always full, and no chunk read twice.
    pub ideal: Micros,
    /// From the start of an outage until the last machine had returned.
    pub outage: Micros,
    /// The mean time for which a machine had no task, but for an outage and the recovery from it.
    pub idle: Micros,
    /// The bytes that were read for it and for the later rounds, over those that are stored.
    pub read: [f64; 2],
    /// The part of those that no tile used on the machine that had fetched it.
    pub unused: f64,
    /// The requests for the input in all rounds.
    pub requests: u64,
    /// When the outage began.
    outage_at: Micros,
}

fn download(host: &Host) -> MutexGuard<'_, Option<Download>> {
    host.mount.download.lock().expect("one thread runs a trial")
}

impl Course<'_> {
    /// Gives the machines their links, and plans their troubles.
    pub(super) fn lay_links(&mut self, ground: &Watershed) {
        let (Links { thin_links, trickles, rate_limit, outage, .. }, threads) = (self.trial.links, self.trial.threads);
        let (hosts, limit) = (self.trial.nodes, RateLimit::new(rate_limit));
        let thin = Vec::from_iter((0..thin_links).map(|_| self.dice.below(hosts)));
        let (bytes, work) = (ground.stored_bytes() as f64, ground.first_work() as f64);
        let mut rounds_per_micro = 0.0;
        for (number, host) in self.cluster.hosts.iter().enumerate() {
            let rate = if thin.contains(&number) { THIN_LINK } else { self.dice.among(LINKS) } * u64::from(threads);
            *download(host) = Some(Download::new(rate, threads, Arc::clone(&limit)));
            let cores = f64::from(threads) * 100.0 / host.hardware.slowness_percent as f64;
            rounds_per_micro += (rate as f64 / SECOND as f64 / bytes).min(cores / work);
        }
        let mut first = FirstRound { ideal: (1.0 / rounds_per_micro) as Micros, ..FirstRound::default() };
        for _ in 0..trickles {
            let (host, at) = (self.dice.below(hosts), WARM_UP + self.dice.among(0..=first.ideal));
            download(&self.cluster.hosts[host]).iter_mut().for_each(|download| download.trickles_at = Some(at));
        }
        if let Some(seconds) = outage {
            first.outage_at = WARM_UP + self.dice.among(0..=first.ideal * 3 / 4);
            first.outage = seconds * SECOND + 2 * RETURN;
            let alone = self.dice.below(hosts);
            for host in 0..hosts {
                let late = if host == alone { 0 } else { self.dice.among(RETURN..=2 * RETURN) };
                self.cluster.alarm(first.outage_at, Alarm::Input { host, is_broken: true });
                self.cluster.alarm(first.outage_at + seconds * SECOND + late, Alarm::Input { host, is_broken: false });
            }
        }
        self.first_round = Some(first);
    }

    /// Once a second.
    pub(super) fn count_idle_machines(&mut self) {
        let (now, hosts) = (self.cluster.now(), &self.cluster.hosts);
        let Some(first) = self.first_round.as_mut().filter(|first| first.time == 0) else { return };
        if first.outage == 0 || !(first.outage_at..first.outage_at + first.outage + RECOVERY).contains(&now) {
            let idle = hosts.iter().flat_map(|host| &host.process).filter(|process| process.tasks == 0).count();
            first.idle += SECOND * idle as u64 / hosts.len() as u64;
        }
    }

    /// What has been measured, once the job has ended.
    pub(super) fn first_round(&self, ground: &Watershed) -> Option<FirstRound> {
        let total = |count: &dyn Fn(&Download) -> u64| -> u64 {
            self.cluster.hosts.iter().map(|host| download(host).as_ref().map_or(0, count)).sum()
        };
        let read = [0, 1].map(|at| total(&|download| download.bytes[at]) as f64 / ground.stored_bytes() as f64);
        let unused = read[0] + read[1] - total(&|download| download.used_bytes) as f64 / ground.stored_bytes() as f64;
        Some(FirstRound { read, unused, requests: total(&|download| download.requests), ..self.first_round? })
    }
}

impl fmt::Display for FirstRound {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [time, ideal, outage, idle] =
            [self.time, self.ideal, self.outage, self.idle].map(|time| time as f64 / SECOND as f64);
        let FirstRound { read: [first, later], unused, requests, .. } = self;
        write!(f, "round 1: {time:.1} s for an ideal of {ideal:.1} s and an outage of {outage:.0} s; ")?;
        write!(f, "{idle:.1} s idle; read {first:.3} times the input, and later {later:.3}; ")?;
        write!(f, "{unused:.3} unused; {requests} requests")
    }
}
