//! A node's requests to the cluster's object store: how many are out, when they are given up, and whether it works.
//!
//! The store has one object, its *id*, which tells it from any other. A node reads that before anything else, since the
//! same URL may lead elsewhere on another machine. A bucket that is away answers as if every object were missing, and may
//! be back a moment later. So an object counts as missing only if it is so both before and after a reading of the id.
//!
//! The id also gives the format of all other objects. A bare one stands for disk format 5, and a later format adds its number.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::api::Config;
use crate::job::plan::Plan;
use crate::runtime::driver::{Output, StoreOp, StoreReply};

const ID: &str = "id";
const ID_DIGITS: usize = 16;
const LATER_FORMAT: &[u8] = b" format ";

/// The most requests that are with the driver. Those that have been given up count until they end.
const OUT_MAX: usize = 64;
/// A request may take a second longer for every so many bytes.
const SLOWEST_BYTES_PER_SECOND: u64 = 1 << 20;
/// The patience doubles with each request in a row that is given up, so many times at most.
const DOUBLINGS_MAX: u32 = 5;

pub type StoreOutcome = Result<StoreReply, String>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Read(u64),
    Write(u64),
    /// The read with this number has found nothing, and the id is read to see whether that is so.
    ConfirmAbsence(u64),
    /// The three steps of a probe. The last tries to write the id again, which must be refused.
    ReadId,
    CreateId,
    TestConditions(u64),
    GivenUp,
}

struct Request {
    purpose: Purpose,
    deadline: Duration,
}

#[derive(Default)]
pub struct Store {
    /// Once the store has passed a probe.
    pub id: Option<u64>,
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
    given_up_in_a_row: u32,
    /// `None` while a probe is under way.
    next_probe: Option<Duration>,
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
        match op {
            StoreOp::Put(..) | StoreOp::Create(..) => self.writes.push_back((Purpose::Write(self.last_number), op)),
            _ => self.reads.push_back((Purpose::Read(self.last_number), op)),
        }
        self.last_number
    }

    /// Whether this is the store in which a job is kept.
    pub fn keeps(&self, plan: &Plan) -> bool {
        self.id.is_some() && self.id == plan.store
    }

    /// Whether the first probe has ended, or none is needed.
    pub fn has_been_tried(&self, config: &Config) -> bool {
        config.store.is_none() || self.id.is_some() || self.last_error().is_some()
    }

    fn last_error(&self) -> Option<&(Duration, String)> {
        [&self.read_failure, &self.write_failure].into_iter().flatten().min()
    }

    /// Why the node cannot use its store, if it never could or has long been unable to.
    pub fn trouble(&self, config: &Config, now: Duration) -> Option<String> {
        let (since, error) = self.last_error()?;
        (self.id.is_none() || now > *since + 3 * config.failure_timeout)
            .then(|| format!("the store {} fails: {error}", config.store.as_deref().unwrap_or_default()))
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
        let overdue = self.out.values_mut().filter(|it| it.deadline <= now && it.purpose != Purpose::GivenUp);
        for purpose in overdue.map(|it| std::mem::replace(&mut it.purpose, Purpose::GivenUp)).collect::<Vec<_>>() {
            self.given_up_in_a_row += 1;
            self.fail(config, now, purpose, "it does not answer".into());
        }
        if self.id.is_none() || self.last_error().is_some() {
            if self.next_probe.take_if(|due| *due <= now).is_some() {
                self.writes.push_front((Purpose::ReadId, StoreOp::Get(ID.into(), None)));
            }
        } else {
            self.next_probe = self.next_probe.map(|_| now + config.failure_timeout);
        }
        while self.out.len() < OUT_MAX
            && let Some((purpose, op)) = self.writes.pop_front().or_else(|| self.reads.pop_front())
        {
            self.last_number += 1;
            self.out.insert(self.last_number, Request { purpose, deadline: now + self.patience(config, &op) });
            outputs.push_back(Output::Store(self.last_number, op));
        }
    }

    /// A few of a store's answers are very late, and a second request is then the quicker way.
    fn patience(&self, config: &Config, op: &StoreOp) -> Duration {
        let bytes = match op {
            StoreOp::Get(_, range) => range.as_ref().map_or(0, |range| range.end - range.start),
            StoreOp::Put(_, pieces) => pieces.iter().map(|piece| piece.len() as u64).sum(),
            StoreOp::Create(_, content) => content.len() as u64,
            // These take any number of requests.
            StoreOp::List(_) | StoreOp::Folders(_) | StoreOp::Delete(..) => return 150 * config.failure_timeout,
        };
        let usual = config.failure_timeout + Duration::from_secs(bytes / SLOWEST_BYTES_PER_SECOND);
        usual * (1 << self.given_up_in_a_row.min(DOUBLINGS_MAX))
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
        let Some(Request { purpose, .. }) = self.out.remove(&number) else { return };
        let reply = match outcome {
            Ok(reply) => reply,
            Err(error) => return self.fail(config, now, purpose, error),
        };
        let create = |id: u64| StoreOp::Create(ID.into(), format!("{id:016x}").into());
        let found = match &reply {
            StoreReply::Data(text) if text.len() == ID_DIGITS => {
                str::from_utf8(text).ok().and_then(|text| u64::from_str_radix(text, 16).ok())
            }
            _ => None,
        };
        match (purpose, reply) {
            (Purpose::GivenUp, _) => {}
            (Purpose::Read(asker), StoreReply::Missing) if self.first_tries.contains_key(&asker) => {
                self.reads.push_front((Purpose::ConfirmAbsence(asker), StoreOp::Get(ID.into(), None)));
            }
            (Purpose::Read(asker), reply) => {
                self.first_tries.remove(&asker);
                if reply != StoreReply::Missing {
                    (self.read_failure, self.given_up_in_a_row) = (None, 0);
                }
                self.outcomes.push_back((asker, Ok(reply)));
            }
            (Purpose::Write(asker), reply) => {
                (self.write_failure, self.given_up_in_a_row) = (None, 0);
                self.outcomes.push_back((asker, Ok(reply)));
            }
            (Purpose::ConfirmAbsence(asker), _) if found.is_some() && found == self.id => {
                let again = self.first_tries.remove(&asker).expect("only a first try is doubted");
                self.reads.push_front((Purpose::Read(asker), again));
            }
            (Purpose::ReadId, StoreReply::Missing) if self.id.is_none() => {
                self.writes.push_front((Purpose::CreateId, create(nonce)));
            }
            (Purpose::ReadId, _) if found.is_some() && found == self.id.or(found) => {
                self.writes.extend(found.map(|id| (Purpose::TestConditions(id), create(id))));
            }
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
            (Purpose::ReadId | Purpose::ConfirmAbsence(_), _) => {
                self.fail(config, now, purpose, "it no longer has the objects of this cluster".into());
            }
            (Purpose::CreateId, _) => self.writes.push_front((Purpose::ReadId, StoreOp::Get(ID.into(), None))),
            (Purpose::TestConditions(id), StoreReply::Exists) => {
                (self.id, self.read_failure, self.write_failure) = (Some(id), None, None);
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
        let failure = match purpose {
            Purpose::GivenUp => return,
            Purpose::Read(_) | Purpose::ConfirmAbsence(_) | Purpose::ReadId => &mut self.read_failure,
            Purpose::Write(_) | Purpose::CreateId | Purpose::TestConditions(_) => &mut self.write_failure,
        };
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
