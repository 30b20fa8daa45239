//! How long a request to the store may take.
//!
//! A few of a store's answers are very late, and a second request is then the quicker way. But on a thin link every large
//! transfer is late. So each kind of transfer gets twice the time whenever one is given up, however well the others go.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::api::Config;
use crate::runtime::driver::StoreOp;

/// A request may take a second longer for every so many bytes.
const SLOWEST_BYTES_PER_SECOND: u64 = 1 << 20;
/// The patience with all requests doubles with each in a row that is given up, so many times at most.
const DOUBLINGS_MAX: u32 = 5;
/// No request is given more failure timeouts than this, unless its size calls for them.
const TIMEOUTS_MAX: u32 = 150;

/// Transfers that should take about equally long.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// Reads of the whole of this object, whose size is not known.
    Object(String),
    /// By the number of binary digits in their sizes.
    Read(Option<u32>),
    Write(Option<u32>),
    /// Listings and deletions, which take any number of requests.
    Many,
}

/// The time that one request was given.
pub struct Allowance {
    kind: Kind,
    sent: Duration,
    usual: Duration,
    pub deadline: Duration,
}

#[derive(Default)]
pub struct Patience {
    given_up_in_a_row: u32,
    /// What each slow kind is given, and when one was last given up.
    slow: BTreeMap<Kind, (Duration, Duration)>,
}

impl Patience {
    pub fn allow(&self, config: &Config, now: Duration, op: &StoreOp) -> Allowance {
        let sized = |kind: fn(Option<u32>) -> Kind, bytes: u64| {
            (
                kind(bytes.checked_ilog2()),
                config.failure_timeout + Duration::from_secs(bytes / SLOWEST_BYTES_PER_SECOND),
            )
        };
        let (kind, usual) = match op {
            StoreOp::Get(name, None) => (Kind::Object(name.clone()), config.failure_timeout),
            StoreOp::Get(_, Some(range)) => sized(Kind::Read, range.end - range.start),
            StoreOp::Put(_, pieces) => sized(Kind::Write, pieces.iter().map(|piece| piece.len() as u64).sum()),
            StoreOp::Create(_, content) => sized(Kind::Write, content.len() as u64),
            StoreOp::List(_) | StoreOp::Folders(_) | StoreOp::Delete(..) => {
                (Kind::Many, TIMEOUTS_MAX * config.failure_timeout)
            }
        };
        let for_any = usual * (1 << self.given_up_in_a_row.min(DOUBLINGS_MAX));
        let for_kind = self.slow.get(&kind).map_or(Duration::ZERO, |&(time, _)| time);
        Allowance { kind, sent: now, usual, deadline: now + for_any.max(for_kind) }
    }

    pub fn note_given_up(&mut self, config: &Config, now: Duration, allowance: &Allowance) {
        let longest = TIMEOUTS_MAX * config.failure_timeout;
        self.given_up_in_a_row += 1;
        self.slow.retain(|_, (_, last)| now < *last + 2 * longest);
        // Those that were out together count once.
        let (time, last) = self.slow.entry(allowance.kind.clone()).or_insert((allowance.usual, allowance.sent));
        if *last <= allowance.sent {
            (*time, *last) = (longest.min(2 * *time), now);
        }
    }

    pub fn note_success(&mut self, now: Duration, allowance: &Allowance) {
        self.given_up_in_a_row = 0;
        // Another of its kind may be twice as large.
        if now < allowance.sent + allowance.usual / 2 {
            self.slow.remove(&allowance.kind);
        }
    }
}

/// How long the arbiter has lately taken to answer this node. An answer counts even if its leader has given up by then.
#[derive(Default)]
pub struct ArbiterPace {
    /// When each of the latest requests was sent.
    sent: BTreeMap<u64, Duration>,
    last: Duration,
}

impl ArbiterPace {
    const REQUESTS_MAX: usize = 64;

    pub fn note_request(&mut self, now: Duration, id: u64) {
        self.sent.insert(id, now);
        if self.sent.len() > Self::REQUESTS_MAX {
            self.sent.pop_first();
        }
    }

    pub fn note_answer(&mut self, now: Duration, id: u64) {
        self.last = self.sent.remove(&id).map_or(self.last, |sent| now - sent);
    }

    /// The time that a request is given. It may take the store several exchanges where the last took one.
    pub fn patience(&self, config: &Config) -> Duration {
        (3 * self.last).clamp(config.failure_timeout, 16 * config.failure_timeout)
    }
}
