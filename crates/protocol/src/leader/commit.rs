//! The leader's side of the store: one transaction at a time, each carrying all that has been drafted since the last.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use crate::codec::{decode, encode};
use crate::context::Context;
use crate::election::{SEAT_KEY, Seat};
use crate::ledger::{Delta, Ledger, Part};
use crate::result::{report_key, reports_prefix};
use crate::{Epoch, JobId, StoreOp, StoreReply};

const JOBS_PREFIX: &str = "job";
const CHANGES_MAX: usize = 100;
const BYTES_MAX: usize = 256 << 10;
/// A part of any size may follow this much. So a large round and the shedding of an old one share a transaction.
const SMALL_BYTES: usize = 16 << 10;

pub enum Event {
    /// All that the store holds.
    Loaded(Vec<Ledger>),
    Committed(Vec<Delta>),
    /// The seat is no longer what we made it.
    Deposed,
}

#[derive(Clone)]
struct Transaction {
    seat: Bytes,
    put: Vec<(String, Bytes)>,
    delete: Vec<String>,
    deltas: Vec<Delta>,
}

enum Step {
    Load,
    Swap(Transaction),
    /// The comparison failed. If the seat is the one that we meant to write, an earlier try had succeeded unheard.
    Check(Transaction),
}

pub struct Committer {
    pub seat: Seat,
    /// The seat's value in the store, and the beat and epoch that it holds.
    stored: Bytes,
    pub confirmed_beat: u64,
    pub confirmed_epoch: Epoch,
    step: Option<Step>,
    /// The operation that is out for the step, and when it was sent.
    op: Option<u64>,
    sent: Duration,
    /// When the last transaction began, by the node's clock and by the driver's.
    began: (Duration, Duration),
    pub error: Option<String>,
}

impl Committer {
    pub fn new(cx: &mut Context, seat: Seat) -> Committer {
        let (stored, step) = (encode(&seat), Some(Step::Load));
        let mut committer = Committer {
            confirmed_beat: 0,
            confirmed_epoch: seat.epoch,
            seat,
            stored,
            step,
            op: None,
            sent: cx.now,
            began: (cx.now, cx.wall),
            error: None,
        };
        committer.send(cx);
        committer
    }

    pub fn is_idle(&self) -> bool {
        self.step.is_none()
    }

    /// The time since the last transaction began. Rivals count it even while this node is too busy to.
    pub fn age(&self, cx: &Context) -> Duration {
        cx.since(self.began.0).max(cx.wall.saturating_sub(self.began.1))
    }

    /// Whether one step has gone on for so long that another node may well do better.
    pub fn is_stuck(&self, cx: &Context) -> bool {
        self.step.is_some() && cx.since(self.began.0) > 2 * cx.config.failure_timeout
    }

    /// Starts a transaction with as many of these parts as fit.
    pub fn commit(&mut self, cx: &mut Context, deltas: impl Iterator<Item = Delta>) {
        (self.seat.beat, self.began) = (self.seat.beat + 1, (cx.now, cx.wall));
        let seat = encode(&self.seat);
        let put = vec![(SEAT_KEY.to_owned(), seat.clone())];
        let mut transaction = Transaction { seat, put, delete: Vec::new(), deltas: Vec::new() };
        let mut bytes = 0;
        'fill: for Delta { job, nonce, parts } in deltas {
            for part in parts {
                let key = key(job, nonce, &part);
                let dropped = match &part {
                    Part::Fate(fate) if fate.forgotten => vec![format!("{JOBS_PREFIX}/{job}/"), reports_prefix(job)],
                    Part::Fate(fate) if fate.summary.is_some() => {
                        vec![format!("{JOBS_PREFIX}/{job}/{nonce:08x}/round/")]
                    }
                    _ => Vec::new(),
                };
                let report = match &part {
                    Part::Round(round, saved) => {
                        saved.verdict.report.clone().map(|it| (report_key(job, nonce, *round), it.into()))
                    }
                    _ => None,
                };
                let delta = Delta { job, nonce, parts: vec![part] };
                let value = encode(&delta);
                let full = transaction.put.len() + transaction.delete.len() >= CHANGES_MAX;
                if full || (bytes > SMALL_BYTES && bytes + value.len() > BYTES_MAX) {
                    break 'fill;
                }
                bytes += value.len();
                transaction.delete.extend(dropped);
                transaction.put.push((key, value));
                transaction.put.extend(report);
                transaction.deltas.push(delta);
            }
        }
        self.step = Some(Step::Swap(transaction));
        self.send(cx);
    }

    fn send(&mut self, cx: &mut Context) {
        let op = match &self.step {
            None => return,
            Some(Step::Load) => StoreOp::Read(JOBS_PREFIX.into()),
            Some(Step::Check(_)) => StoreOp::Read(SEAT_KEY.into()),
            Some(Step::Swap(transaction)) => {
                let Transaction { put, delete, .. } = transaction.clone();
                StoreOp::Swap { key: SEAT_KEY.into(), expect: Some(self.stored.clone()), put, delete }
            }
        };
        (self.op, self.sent) = (Some(cx.store(op)), cx.now);
    }

    /// Repeats a step that failed or was never answered.
    pub fn tick(&mut self, cx: &mut Context) {
        let patience = if self.op.is_some() { cx.config.failure_timeout } else { cx.config.heartbeat / 2 };
        if cx.since(self.sent) >= patience {
            self.send(cx);
        }
    }

    pub fn store_done(&mut self, cx: &mut Context, id: u64, outcome: &Result<StoreReply, String>) -> Option<Event> {
        self.op.take_if(|op| *op == id)?;
        self.error = outcome.as_ref().err().cloned();
        let transaction = match (outcome.as_ref().ok()?, self.step.take()?) {
            (StoreReply::Values(values), Step::Load) => return Some(Event::Loaded(assemble(values))),
            (StoreReply::Swapped(true), Step::Swap(transaction)) => transaction,
            (StoreReply::Swapped(false), Step::Swap(transaction)) => {
                self.step = Some(Step::Check(transaction));
                self.send(cx);
                return None;
            }
            (StoreReply::Values(values), Step::Check(tried)) if values.iter().any(|found| found.1 == tried.seat) => {
                tried
            }
            _ => return Some(Event::Deposed),
        };
        (self.stored, self.confirmed_beat, self.confirmed_epoch) = (transaction.seat, self.seat.beat, self.seat.epoch);
        Some(Event::Committed(transaction.deltas))
    }
}

/// Keys sort in the order in which their parts apply.
fn key(job: JobId, nonce: u32, part: &Part) -> String {
    match part {
        Part::Header(_) => format!("{JOBS_PREFIX}/{job}/{nonce:08x}/header"),
        Part::Ruling(_) => format!("{JOBS_PREFIX}/{job}/{nonce:08x}/limit"),
        Part::Round(round, _) => format!("{JOBS_PREFIX}/{job}/{nonce:08x}/round/{round:010}"),
        Part::Fate(fate) if fate.forgotten => format!("{JOBS_PREFIX}-forgotten/{job}"),
        Part::Fate(_) => format!("{JOBS_PREFIX}/{job}/{nonce:08x}/state"),
    }
}

fn assemble(values: &[(String, Bytes)]) -> Vec<Ledger> {
    let mut ledgers = BTreeMap::new();
    for delta in values.iter().filter_map(|(_, value)| decode::<Delta>(value)) {
        ledgers.entry((delta.job, delta.nonce)).or_insert_with(|| Ledger::new(delta.job, delta.nonce)).apply(&delta);
    }
    ledgers.into_values().collect()
}
