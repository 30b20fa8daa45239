//! A node's requests to the cluster's object store: how many are out, when they are given up, and whether it works.
//!
//! The store has one object, its *id*, which tells it from any other. A node reads that before anything else, since the
//! same URL may lead elsewhere on another machine. A bucket that is away answers as if every object were missing, and may
//! be back a moment later. So an object counts as missing only if it is so both before and after a reading of the id.
//!
//! An id that has been lost is put back from its copy in an [arbiter](crate::job::attestation).
//!
//! The id also gives the format of all other objects. A bare one stands for disk format 5, and a later format adds its number.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::api::{Config, Consumption, JobId, StoreRequests};
use crate::job::attestation::{Attested, STORE_ID as ID, id_in, other_store};
use crate::job::objects::{LOGS, run_named};
use crate::job::plan::Plan;
use crate::runtime::driver::{Output, StoreOp, StoreReply};
use crate::runtime::patience::{Allowance, ArbiterPace, Patience};

const ARBITERS: &str = "arbiters";
const FULL: &str = "it is full; forget some jobs, or give it more room";
const ID_DIGITS: usize = 16;
const LATER_FORMAT: &[u8] = b" format ";

/// The most requests that are with the driver. Those that have been given up count until they end.
const OUT_MAX: usize = 64;

pub type StoreOutcome = Result<StoreReply, String>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Read(u64),
    Write(u64),
    /// The read with this number has found nothing, and the id is read to see whether that is so.
    ConfirmAbsence(u64),
    /// The steps of a probe. After a missing id come the next three. The last tries to write it again, which must be refused.
    ReadId,
    ListArbiters,
    ReadArbiter,
    CreateId,
    TestListing(u64),
    TestConditions(u64),
    GivenUp,
}

struct Request {
    purpose: Purpose,
    allowance: Allowance,
}

#[derive(Default)]
pub struct Store {
    /// Once the store has passed a probe.
    pub id: Option<u64>,
    /// The id of the cluster's store, if the node has been told of one.
    expected: Option<u64>,
    /// Outcomes that the node has yet to hand to whoever asked, by the number that [`Store::ask`] gave.
    pub outcomes: VecDeque<(u64, StoreOutcome)>,
    /// Writes go first, since rounds wait for them.
    writes: VecDeque<(Purpose, StoreOp)>,
    reads: VecDeque<(Purpose, StoreOp)>,
    out: BTreeMap<u64, Request>,
    /// The reads that are to be repeated if they find nothing.
    first_tries: BTreeMap<u64, StoreOp>,
    last_number: u64,
    /// Since when all reads, or all writes, have failed, and the last error.
    read_failure: Option<(Duration, String)>,
    write_failure: Option<(Duration, String)>,
    /// When a write last failed that was no part of a probe.
    write_failed_at: Option<Duration>,
    /// When it was last too busy for a request.
    pub refused_at: Option<Duration>,
    patience: Patience,
    /// What each job has taken on this node since the leader was last told.
    pub consumption: BTreeMap<JobId, Consumption>,
    pub arbiter_pace: ArbiterPace,
    /// It is probed as if it had failed, since something else has that may be its fault.
    is_suspected: bool,
    /// Whether it has passed a probe since then.
    has_passed_probe: bool,
    /// When any request last failed.
    failed_at: Option<Duration>,
    /// `None` while a probe is under way.
    next_probe: Option<Duration>,
    probe_began: Duration,
}

impl Store {
    pub fn new(config: &Config) -> Store {
        Store { next_probe: config.store.as_ref().map(|_| Duration::ZERO), ..Store::default() }
    }

    /// Queues an operation, which gets exactly one [outcome](Store::outcomes).
    pub fn ask(&mut self, op: StoreOp) -> u64 {
        let again = matches!(op, StoreOp::Get(..)).then(|| op.clone());
        let number = self.ask_once(op);
        self.first_tries.extend(again.map(|op| (number, op)));
        number
    }

    /// The same for an object that may well be missing, if it does no harm to be wrong about that.
    pub fn ask_once(&mut self, op: StoreOp) -> u64 {
        self.last_number += 1;
        self.count(&op);
        match op {
            StoreOp::Put(..) | StoreOp::Create(..) => self.writes.push_back((Purpose::Write(self.last_number), op)),
            _ => self.reads.push_back((Purpose::Read(self.last_number), op)),
        }
        self.last_number
    }

    /// Counts a request for a job's logs.
    fn count(&mut self, op: &StoreOp) -> Option<()> {
        let (path, requests) = match op {
            StoreOp::Get(path, _) => (path, StoreRequests { reads: 1, writes: 0 }),
            StoreOp::Put(path, _) | StoreOp::Create(path, _) | StoreOp::List(path) => {
                (path, StoreRequests { reads: 0, writes: 1 })
            }
            StoreOp::Folders(_) | StoreOp::Delete(..) => return None,
        };
        let run = run_named(path.strip_prefix(LOGS)?.split('/').nth(1)?)?;
        self.consumption.entry(run.job).or_default().requests += requests;
        Some(())
    }

    /// From now on no store with another id is used.
    pub fn expect(&mut self, now: Duration, id: Option<u64>) {
        self.expected = id;
        if self.id.take_if(|own| id.is_some_and(|id| id != *own)).is_some() {
            self.read_failure = Some((now, other_store(id)));
        }
    }

    /// Whether this is the store in which a job is kept.
    pub fn keeps(&self, plan: &Plan) -> bool {
        self.id.is_some() && self.id == plan.store
    }

    /// Whether a job's uploads belong here. Those of a job from before the cluster had a store do.
    pub fn keeps_uploads(&self, plan: &Plan) -> bool {
        self.id.is_some() && self.id == plan.store.or(self.id)
    }

    /// Whether the first probe has ended, or none is needed.
    pub fn has_been_tried(&self, config: &Config) -> bool {
        config.store.is_none() || self.id.is_some() || self.last_error().is_some()
    }

    fn last_error(&self) -> Option<&(Duration, String)> {
        [&self.read_failure, &self.write_failure].into_iter().flatten().min()
    }

    /// Whether it has just been too busy for a request, so that work for which nobody waits should rest.
    pub fn is_busy(&self, config: &Config, now: Duration) -> bool {
        self.refused_at.is_some_and(|at| now < at + config.heartbeat)
    }

    /// Whether that has been so between two orders of the leader.
    pub fn has_been_busy(&self, config: &Config, now: Duration) -> bool {
        self.refused_at.is_some_and(|at| now < at + config.failure_timeout / 2)
    }

    /// Whether the last read has failed.
    pub fn fails_to_read(&self) -> bool {
        self.read_failure.is_some()
    }

    /// Why the node cannot use its store, if it never could or has long been unable to.
    pub fn trouble(&self, config: &Config, now: Duration) -> Option<String> {
        let (since, _) = self.last_error()?;
        self.failure(config).filter(|_| self.id.is_none() || now > *since + 3 * config.failure_timeout)
    }

    /// The same, however briefly it has been so.
    pub fn failure(&self, config: &Config) -> Option<String> {
        let (_, error) = self.last_error()?;
        Some(format!("the store {} fails: {error}", config.store.as_deref().unwrap_or_default()))
    }

    /// While the store is suspected, it is probed although no request has failed.
    pub fn suspect(&mut self, is_suspected: bool) {
        if is_suspected && !self.is_suspected {
            self.next_probe = self.next_probe.map(|_| Duration::ZERO);
            self.has_passed_probe = false;
        }
        self.is_suspected = is_suspected;
    }

    /// Whether the store has passed a probe while it has been suspected.
    pub fn has_passed_probe(&self) -> bool {
        self.is_suspected && self.has_passed_probe
    }

    /// The same, if nothing has failed for so long that an outage would have ended for all other nodes too.
    pub fn is_shown_to_work(&self, config: &Config, now: Duration) -> bool {
        self.has_passed_probe() && self.failed_at.is_none_or(|at| now > at + 2 * config.failure_timeout)
    }

    /// Why the node can do nothing for a job, if its store is the reason.
    pub fn trouble_for(&self, config: &Config, now: Duration, plan: &Plan) -> Option<String> {
        plan.store?;
        match &config.store {
            None => Some("the job is kept in an object store, and the node was started without --store".into()),
            Some(url) if self.id.is_some() && !self.keeps(plan) => {
                Some(format!("the job is kept in another store than the one that the node finds at {url}"))
            }
            Some(_) => self.trouble(config, now),
        }
    }

    /// Gives up what is overdue, and starts what there is room for.
    pub fn flush(&mut self, config: &Config, now: Duration, outputs: &mut VecDeque<Output>) {
        let overdue = self.out.values_mut().filter(|it| it.allowance.deadline <= now && it.purpose != Purpose::GivenUp);
        let give_up = |request: &mut Request| {
            self.patience.note_given_up(config, now, &request.allowance);
            std::mem::replace(&mut request.purpose, Purpose::GivenUp)
        };
        for purpose in overdue.map(give_up).collect::<Vec<_>>() {
            self.fail(config, now, purpose, "it does not answer".into());
        }
        if self.id.is_none() || self.last_error().is_some() || self.is_suspected {
            // One that was sent into an outage may hang for long after its end, so another goes beside it.
            let hangs =
                self.id.is_some() && self.next_probe.is_none() && now > self.probe_began + 2 * config.failure_timeout;
            if self.next_probe.take_if(|due| *due <= now).is_some() || (hangs && config.store.is_some()) {
                self.probe_began = now;
                self.writes.push_front((Purpose::ReadId, StoreOp::Get(ID.into(), None)));
            }
        } else {
            self.next_probe = self.next_probe.map(|_| now + config.failure_timeout);
        }
        while self.out.len() < OUT_MAX
            && let Some((purpose, op)) = self.writes.pop_front().or_else(|| self.reads.pop_front())
        {
            self.last_number += 1;
            let allowance = match purpose {
                // They are few, and a node does not start before its probe has ended.
                Purpose::ListArbiters | Purpose::TestListing(_) => {
                    self.patience.allow(config, now, &StoreOp::Get(ARBITERS.into(), None))
                }
                _ => self.patience.allow(config, now, &op),
            };
            self.out.insert(self.last_number, Request { purpose, allowance });
            outputs.push_back(Output::Store(self.last_number, op));
        }
    }

    /// Takes the driver's answer. `nonce` becomes the id of a store that has none.
    pub fn done(
        &mut self,
        config: &Config,
        now: Duration,
        (number, outcome): (u64, StoreOutcome),
        nonce: u64,
        outputs: &mut VecDeque<Output>,
    ) {
        let Some(Request { purpose, allowance }) = self.out.remove(&number) else { return };
        let reply = match outcome {
            Ok(reply) => reply,
            Err(error) => return self.fail(config, now, purpose, error),
        };
        let create = |id: u64| StoreOp::Create(ID.into(), format!("{id:016x}").into());
        let found = match &reply {
            StoreReply::Data(object) => id_in(object),
            _ => None,
        };
        let known = self.id.or(self.expected);
        let arbiter = match &reply {
            StoreReply::Names(names) => names.iter().find(|name| name.len() == ID_DIGITS).cloned(),
            _ => None,
        };
        match (purpose, reply) {
            (Purpose::GivenUp, _) => {}
            (_, StoreReply::Full) => {
                // The cluster's own store has passed this test before, and can still be read.
                if self.expected.is_some_and(|id| purpose == Purpose::TestConditions(id)) {
                    (self.id, self.read_failure) = (self.expected, None);
                }
                self.fail(config, now, purpose, FULL.into());
            }
            (Purpose::Read(asker), StoreReply::Missing) if self.first_tries.contains_key(&asker) => {
                self.reads.push_front((Purpose::ConfirmAbsence(asker), StoreOp::Get(ID.into(), None)));
            }
            (Purpose::Read(asker), reply) => {
                self.first_tries.remove(&asker);
                if reply != StoreReply::Missing {
                    self.read_failure = None;
                    self.patience.note_success(now, &allowance);
                }
                self.outcomes.push_back((asker, Ok(reply)));
            }
            (Purpose::Write(asker), reply) => {
                self.write_failure = None;
                self.patience.note_success(now, &allowance);
                self.outcomes.push_back((asker, Ok(reply)));
            }
            (Purpose::ConfirmAbsence(asker), _) if found.is_some() && found == self.id => {
                let again = self.first_tries.remove(&asker).expect("only a first try is doubted");
                self.reads.push_front((Purpose::Read(asker), again));
            }
            (Purpose::ReadId, StoreReply::Missing) => {
                self.writes.push_front((Purpose::ListArbiters, StoreOp::List(ARBITERS.into())));
            }
            (Purpose::ListArbiters, _) if arbiter.is_some() => {
                let read = arbiter.map(|name| StoreOp::Get(format!("{ARBITERS}/{name}"), None));
                self.writes.extend(read.map(|op| (Purpose::ReadArbiter, op)));
            }
            (Purpose::ListArbiters, _) if known.is_none() => {
                self.writes.push_front((Purpose::CreateId, create(nonce)));
            }
            (Purpose::ReadArbiter, StoreReply::Data(object)) => match Attested::open(&object) {
                Some(Attested { store, .. }) => {
                    self.writes.push_front((Purpose::CreateId, create(store.or(known).unwrap_or(nonce))));
                }
                None => self.fail(config, now, purpose, "it has lost its id, and the copy is damaged".into()),
            },
            (Purpose::ReadId, _) if found.is_some() && found == known.or(found) => {
                self.writes.extend(found.map(|id| (Purpose::TestListing(id), StoreOp::List(ARBITERS.into()))));
            }
            (Purpose::TestListing(id), _) => self.writes.push_back((Purpose::TestConditions(id), create(id))),
            (Purpose::ReadId, StoreReply::Data(text))
                if text.get(ID_DIGITS..).is_some_and(|it| it.starts_with(LATER_FORMAT)) =>
            {
                self.fail(
                    config,
                    now,
                    purpose,
                    "a later release of Seamline has converted it; upgrade this node".into(),
                );
            }
            (Purpose::ReadId | Purpose::ListArbiters | Purpose::ReadArbiter | Purpose::ConfirmAbsence(_), _) => {
                self.fail(config, now, purpose, other_store(known));
            }
            (Purpose::CreateId, _) => self.writes.push_front((Purpose::ReadId, StoreOp::Get(ID.into(), None))),
            (Purpose::TestConditions(id), StoreReply::Exists) => {
                (self.id, self.read_failure, self.has_passed_probe) = (Some(id), None, true);
                // A store may look at the condition first, and only then for room.
                self.write_failure
                    .take_if(|_| self.write_failed_at.is_none_or(|at| now > at + 2 * config.failure_timeout));
                self.next_probe = Some(now + config.failure_timeout);
            }
            (Purpose::TestConditions(_), _) => outputs.push_front(Output::UnfitStore(format!(
                "the store {} ignores the conditions of writes, so two nodes could overwrite what each has saved; use \
                 one that heeds If-None-Match, or leave out --store",
                config.store.as_deref().unwrap_or_default()
            ))),
        }
    }

    fn fail(&mut self, config: &Config, now: Duration, purpose: Purpose, error: String) {
        if let Purpose::Write(_) = purpose {
            self.write_failed_at = Some(now);
        }
        let failure = match purpose {
            Purpose::GivenUp => return,
            Purpose::Read(_) | Purpose::ConfirmAbsence(_) | Purpose::ReadId => &mut self.read_failure,
            Purpose::ListArbiters | Purpose::ReadArbiter | Purpose::TestListing(_) => &mut self.read_failure,
            Purpose::Write(_) | Purpose::CreateId | Purpose::TestConditions(_) => &mut self.write_failure,
        };
        self.failed_at = Some(now);
        *failure = Some((failure.as_ref().map_or(now, |(since, _)| *since), error.clone()));
        match purpose {
            Purpose::Read(asker) | Purpose::Write(asker) | Purpose::ConfirmAbsence(asker) => {
                self.first_tries.remove(&asker);
                self.outcomes.push_back((asker, Err(error)));
            }
            _ => self.next_probe = Some(now + 2 * config.heartbeat),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::{Mode, Profile};

    #[test]
    fn a_store_of_a_later_format_is_not_used() {
        let config = Config {
            store: Some("s3://a".into()),
            ..Config::new(Profile::default(), Mode::Cluster { replicas: 3 }, 1)
        };
        let (mut store, mut outputs) = (Store::new(&config), VecDeque::new());
        store.flush(&config, Duration::ZERO, &mut outputs);
        let Some(Output::Store(number, _)) = outputs.pop_front() else { panic!("it does not read the id") };
        let reply = StoreReply::Data("0000000000000007 format 6".into());
        store.done(&config, Duration::ZERO, (number, Ok(reply)), 0, &mut outputs);
        assert!(store.id.is_none() && store.trouble(&config, Duration::ZERO).unwrap().contains("later release"));
    }

    #[test]
    fn a_slow_transfer_gets_through_while_small_ones_succeed_beside_it() {
        let config = Config::new(Profile::default(), Mode::Cluster { replicas: 3 }, 1);
        let small = StoreOp::Put("small".into(), vec!["few bytes".into()]);
        let large = StoreOp::Put("large".into(), vec![vec![0; 200_000].into()]);
        for slow in [large, StoreOp::Get("large".into(), None), StoreOp::Get("large".into(), Some(0..200_000))] {
            let (mut store, mut outputs) = (Store { id: Some(7), ..Store::default() }, VecDeque::new());
            let (mut asked, mut answers) = (store.ask(slow.clone()), Vec::new());
            let gets_through = (0..200).map(Duration::from_secs).any(|now| {
                store.ask(small.clone());
                store.flush(&config, now, &mut outputs);
                while let Some(Output::Store(number, op)) = outputs.pop_front() {
                    let is_small = matches!(op, StoreOp::Put(name, _) if name == "small");
                    answers.push((now + Duration::from_secs(if is_small { 0 } else { 30 }), number));
                }
                for (_, number) in answers.extract_if(.., |(due, _)| *due <= now) {
                    store.done(&config, now, (number, Ok(StoreReply::Done)), 0, &mut outputs);
                }
                let outcome = store.outcomes.drain(..).find(|(number, _)| *number == asked);
                if matches!(outcome, Some((_, Err(_)))) {
                    asked = store.ask(slow.clone());
                }
                matches!(outcome, Some((_, Ok(_))))
            });
            assert!(gets_through);
        }
    }

    #[test]
    fn an_object_is_not_missing_because_its_bucket_was_away_for_a_moment() {
        let config = Config::new(Profile::default(), Mode::Cluster { replicas: 3 }, 1);
        for last in [StoreReply::Data("saved".into()), StoreReply::Missing] {
            let (mut store, mut outputs) = (Store { id: Some(7), ..Store::default() }, VecDeque::new());
            let asked = store.ask(StoreOp::Get("pack".into(), None));
            for reply in [StoreReply::Missing, StoreReply::Data("0000000000000007".into()), last.clone()] {
                store.flush(&config, Duration::ZERO, &mut outputs);
                let Some(Output::Store(number, _)) = outputs.pop_front() else { panic!("it has given up") };
                store.done(&config, Duration::ZERO, (number, Ok(reply)), 0, &mut outputs);
            }
            assert_eq!(store.outcomes, [(asked, Ok(last))]);
        }
    }
}
