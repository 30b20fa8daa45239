//! A new leader reads all jobs and users from etcd, in pages of a bounded size.
//!
//! That may take any time, since the [`Committer`](super::commit::Committer) gives signs of life meanwhile. Each page
//! is read from a state in which [`TERM_KEY`] names this leader's term. Only such a state is sure to have all that
//! earlier leaders committed, and nothing in it changes before this leader has loaded it.
//! Somebody else may have changed it, so all that was read must also fit the [digest](super::inventory).

use std::time::Duration;

use bytes::Bytes;

use super::commit::Snapshot;
use super::inventory::{Inventory, LARGE_PREFIX, STATE_PREFIX};
use crate::api::Bug;
use crate::codec::tagged::encode;
use crate::control::leadership::{Leadership, TERM_KEY};
use crate::runtime::context::Context;
use crate::runtime::driver::{EtcdOp, EtcdReply};

/// What is read, and how many keys at a time. etcd limits an answer only by its keys, and these make at most 2 MiB.
const SECTIONS: [(&str, usize); 2] = [(LARGE_PREFIX, 2), (STATE_PREFIX, 128)];

/// After so many failure timeouts without a page, another node may well do better.
const PATIENCE_MAX: u32 = 32;

/// A member of the nodes' own etcd that has lost a key is found and replaced within so many failure timeouts.
const REPLACEMENT_TIMEOUTS: u32 = 10;

pub enum Event {
    Loaded(Snapshot, Inventory),
    /// The records are not those that were committed.
    Altered,
    /// etcd names another term.
    Deposed,
}

pub struct Loader {
    term: u64,
    digest: Option<u64>,
    /// For how long records that do not fit it are read again, and when they first did not.
    grace: Duration,
    altered_since: Option<Duration>,
    values: Vec<(String, Bytes)>,
    value_bytes: u64,
    /// The section that is being read, and the last key that it gave.
    section: usize,
    after: Option<String>,
    /// How often pages have failed or come too late. Each time halves them, and doubles the wait for one.
    setbacks: u32,
    /// The read that is out, and when it was sent.
    op: Option<u64>,
    sent: Duration,
    last_page: Duration,
    /// Why the last read failed, if it did.
    pub error: Option<String>,
}

impl Loader {
    pub fn new(cx: &mut Context, leadership: &Leadership, is_own_etcd: bool) -> Loader {
        let (sent, last_page) = (cx.now, cx.now);
        let mut loader = Loader {
            term: leadership.term,
            digest: leadership.records_digest,
            grace: if is_own_etcd { REPLACEMENT_TIMEOUTS * cx.config.failure_timeout } else { Duration::ZERO },
            altered_since: None,
            values: Vec::new(),
            value_bytes: 0,
            section: 0,
            after: None,
            setbacks: 0,
            op: None,
            sent,
            last_page,
            error: None,
        };
        loader.send(cx);
        loader
    }

    pub fn is_stuck(&self, cx: &Context) -> bool {
        cx.since(self.last_page) > PATIENCE_MAX * cx.config.failure_timeout
    }

    fn limit(&self) -> usize {
        (SECTIONS[self.section].1 >> self.setbacks).max(1)
    }

    fn send(&mut self, cx: &mut Context) {
        let (prefix, after, limit) = (SECTIONS[self.section].0.into(), self.after.clone(), self.limit());
        let op = if cx.has_bug(Bug::TrustAStaleRead) {
            EtcdOp::Read(prefix)
        } else {
            EtcdOp::ReadIf { key: TERM_KEY.into(), expect: encode(&self.term), prefix, after, limit }
        };
        self.op = Some(cx.etcd(op));
        self.sent = cx.now;
    }

    /// Repeats a read that failed or was never answered.
    pub fn tick(&mut self, cx: &mut Context) {
        let timeout = cx.config.failure_timeout * (1 << self.setbacks);
        if cx.since(self.sent) >= if self.op.is_some() { timeout } else { cx.config.heartbeat / 2 } {
            if self.op.is_some() {
                self.setbacks = (self.setbacks + 1).min(PATIENCE_MAX.ilog2() - 1);
            }
            self.send(cx);
        }
    }

    pub fn etcd_done(&mut self, cx: &mut Context, id: u64, outcome: &Result<EtcdReply, String>) -> Option<Event> {
        self.op.take_if(|op| *op == id)?;
        self.error = outcome.as_ref().err().cloned();
        let EtcdReply::Values(page) = outcome.as_ref().ok()? else { return Some(Event::Deposed) };
        self.last_page = cx.now;
        self.values.extend_from_slice(page);
        self.value_bytes += page.iter().map(|(_, value)| value.len() as u64).sum::<u64>();
        // They are held twice while they are decoded.
        cx.require_memory_for_records(2 * self.value_bytes);
        if page.len() < self.limit() || cx.has_bug(Bug::TrustAStaleRead) {
            self.section += 1;
            self.after = None;
        } else {
            self.after = page.last().map(|(key, _)| key.clone());
        }
        if self.section == SECTIONS.len() {
            return self.finish(cx);
        }
        self.send(cx);
        None
    }

    fn finish(&mut self, cx: &Context) -> Option<Event> {
        let (values, mut inventory) = (std::mem::take(&mut self.values), Inventory::default());
        inventory.apply(&values, &[]);
        let is_trusting = cx.has_bug(Bug::TrustAStaleRead) || cx.has_bug(Bug::TrustAnOldEtcd);
        if is_trusting || self.digest.is_none_or(|digest| digest == inventory.digest()) {
            return Some(Event::Loaded(Snapshot::decode(&values), inventory));
        }
        (self.section, self.value_bytes, self.sent) = (0, 0, cx.now);
        self.error = Some("a member of etcd shows other records than were committed".into());
        (cx.since(*self.altered_since.get_or_insert(cx.now)) >= self.grace).then_some(Event::Altered)
    }
}
