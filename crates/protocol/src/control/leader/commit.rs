//! The leader's side of etcd: one transaction at a time, each carrying all that has been drafted since the last.
//!
//! Every transaction is a compare-and-swap on [`LEADER_KEY`]. It expects the value that this leader wrote last, and
//! writes one with the next serial number. That fences a deposed leader, whose comparison fails. It also makes a
//! transaction safe to repeat: if the repeat fails, the leader reads the key, and finds its own new value there if the
//! first try went through.
//!
//! A transaction that only has to prove the leadership writes nothing, so that readers cannot fill etcd's history.

use std::time::Duration;

use bytes::Bytes;

use super::inventory::{Inventory, LARGE_PREFIX};
use crate::api::{JobId, Users, Version};
use crate::codec::tagged::{decode, encode, encoded_len};
use crate::control::leadership::{LEADER_KEY, Leadership, TERMS_KEY};
use crate::job::ledger::{Delta, Ledger, Part, assemble};
use crate::job::result::{report_key, reports_prefix};
use crate::job::watermark::{Terms, Watermark};
use crate::runtime::context::Context;
use crate::runtime::driver::{EtcdOp, EtcdReply};

/// A larger header goes under [`LARGE_PREFIX`].
pub const SMALL_BYTES_MAX: usize = 16 << 10;
const JOBS_PREFIX: &str = "state/job";
pub const USERS_KEY: &str = "state/users";
/// To delete it changes nothing. But that goes through etcd's log, which a read does not.
const UNUSED_PREFIX: &str = "never set";
const CHANGES_MAX: usize = 100;
const BYTES_MAX: usize = 256 << 10;

/// The jobs and users that etcd holds.
#[derive(Clone, Default)]
pub struct Snapshot {
    pub ledgers: Vec<Ledger>,
    pub users: Users,
    pub terms: Terms,
}

impl Snapshot {
    pub fn decode(values: &[(String, Bytes)]) -> Snapshot {
        let parts = values.iter().filter(|(key, _)| key.starts_with(JOBS_PREFIX) || key.starts_with(LARGE_PREFIX));
        let mut ledgers = assemble(parts.filter_map(|(_, value)| decode(value)));
        // A value may have been left out for damage.
        ledgers.retain(|ledger| ledger.version() != Version::default());
        let value = |wanted| values.iter().find(|(key, _)| key == wanted).map(|(_, value)| &value[..]);
        let (users, terms) = (value(USERS_KEY).and_then(decode), value(TERMS_KEY).and_then(decode));
        Snapshot { ledgers, users: users.unwrap_or_default(), terms: terms.unwrap_or_default() }
    }
}

/// What one transaction changes.
#[derive(Clone, Default)]
pub struct Changes {
    pub deltas: Vec<Delta>,
    pub users: Option<Users>,
    /// The loose marks that it deletes, since they are in a [page](crate::job::marks).
    pub needless_marks: Vec<JobId>,
}

pub enum Event {
    Committed(Changes),
    /// The leadership is no longer what we made it.
    Deposed,
}

#[derive(Clone)]
struct Transaction {
    leadership: Bytes,
    put: Vec<(String, Bytes)>,
    delete: Vec<String>,
    changes: Changes,
}

enum Step {
    Swap(Transaction),
    /// The comparison failed. If the leadership is the one that we meant to write, an earlier try had succeeded unheard.
    Check(Transaction),
    /// A comparison that changes nothing.
    Proof,
    /// A process alone writes to its own mirror instead.
    Save {
        changes: Changes,
        is_begun: bool,
    },
}

pub struct Committer {
    pub leadership: Leadership,
    /// The leadership's value in etcd, and the serial and the watermark that it holds.
    stored: Bytes,
    pub confirmed_serial: u64,
    pub confirmed_watermark: Watermark,
    pub terms: Terms,
    /// The records as the last transaction that was begun leaves them, once etcd has been read.
    pub inventory: Option<Inventory>,
    step: Option<Step>,
    /// The operation that is out for the step, and when it was sent.
    op: Option<u64>,
    sent: Duration,
    step_began: Duration,
    /// The further time that its size calls for, until it has been answered.
    transfer_time: Duration,
    /// When the last transaction that writes began, by the node's clock and by the driver's.
    began: (Duration, Duration),
    pub error: Option<String>,
}

impl Committer {
    pub fn new(cx: &Context, leadership: Leadership) -> Committer {
        Committer {
            confirmed_serial: leadership.serial,
            confirmed_watermark: leadership.watermark,
            terms: Terms::default(),
            inventory: None,
            stored: encode(&leadership),
            leadership,
            step: None,
            op: None,
            sent: cx.now,
            step_began: cx.now,
            transfer_time: Duration::ZERO,
            began: (cx.now, cx.wall),
            error: None,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.step.is_none()
    }

    /// The time since the last write began. Rivals count it even while this node is too busy to.
    pub fn age(&self, cx: &Context) -> Duration {
        cx.since(self.began.0).max(cx.wall.saturating_sub(self.began.1))
    }

    /// What the cluster's clock shows now.
    pub fn clock(&self, cx: &Context) -> Duration {
        self.leadership.clock + cx.since(self.began.0)
    }

    /// Whether one step has gone on for so long that another node may well do better.
    pub fn is_stuck(&self, cx: &Context) -> bool {
        let patience = 2 * cx.config.failure_timeout + self.transfer_time;
        self.step.is_some() && !cx.config.is_alone() && cx.since(self.step_began) > patience
    }

    /// Whether etcd has all that the leadership says, such as the end of a recovery.
    pub fn has_stored_leadership(&self) -> bool {
        let stored: Option<Leadership> = decode(&self.stored);
        stored.is_some_and(|it| encode(&Leadership { serial: it.serial, ..self.leadership.clone() }) == self.stored)
    }

    /// Starts a transaction that shows only that no other node has led meanwhile.
    pub fn prove(&mut self, cx: &mut Context) {
        self.leadership.serial += 1;
        (self.step, self.step_began) = (Some(Step::Proof), cx.now);
        self.send(cx);
    }

    /// Starts a transaction with the users, if they have changed, any restored reports, and as many parts as fit.
    /// It also deletes some marks.
    pub fn commit(
        &mut self,
        cx: &mut Context,
        users: Option<Users>,
        reports: Vec<(String, Bytes)>,
        needless_marks: Vec<JobId>,
        deltas: impl Iterator<Item = Delta>,
    ) {
        self.leadership.serial += 1;
        self.leadership.clock = self.clock(cx);
        self.leadership.log_bytes = cx.etcd_log_bytes;
        (self.began, self.step_began) = ((cx.now, cx.wall), cx.now);
        if cx.config.is_alone() {
            let changes = Changes { deltas: deltas.collect(), users, needless_marks };
            self.step = Some(Step::Save { changes, is_begun: false });
            return;
        }
        let mut deltas = deltas.filter(|delta| !delta.parts.is_empty()).peekable();
        let mut put = Vec::new();
        if users.is_some() || deltas.peek().is_some() {
            put.extend(self.raise_watermark());
        }
        put.extend(users.as_ref().map(|users| (USERS_KEY.to_owned(), encode(users))));
        let mut bytes = users.as_ref().map_or(0, encoded_len);
        bytes += reports.iter().map(|(_, report)| report.len()).sum::<usize>();
        put.extend(reports);
        let delete = needless_marks.iter().copied().map(mark_key).collect();
        let changes = Changes { deltas: Vec::new(), users, needless_marks };
        let mut transaction = Transaction { leadership: Bytes::new(), put, delete, changes };
        'fill: for Delta { job, parts } in deltas {
            for part in parts {
                let key = key(job, &part);
                let dropped = match &part {
                    Part::State(_, state) if state.revision == Version::FORGOTTEN => {
                        vec![format!("{JOBS_PREFIX}/{job}/"), format!("{LARGE_PREFIX}{job}/"), reports_prefix(job)]
                    }
                    Part::State(_, state) if state.summary.is_some() => {
                        vec![format!("{JOBS_PREFIX}/{job}/round/")]
                    }
                    _ => Vec::new(),
                };
                let report = match &part {
                    Part::Round(round, saved) => {
                        saved.decision.report.clone().map(|it| (report_key(job, *round), it.into()))
                    }
                    _ => None,
                };
                let delta = Delta { job, parts: vec![part] };
                let value = encode(&delta);
                let full = 1 + transaction.put.len() + transaction.delete.len() >= CHANGES_MAX;
                if full || (bytes > 0 && bytes + value.len() > BYTES_MAX) {
                    break 'fill;
                }
                bytes += value.len();
                transaction.delete.extend(dropped);
                transaction.put.push((key, value));
                transaction.put.extend(report);
                transaction.changes.deltas.push(delta);
            }
        }
        if let Some(inventory) = &mut self.inventory {
            inventory.apply(&transaction.put, &transaction.delete);
            self.leadership.records_digest = Some(inventory.digest());
        }
        transaction.leadership = encode(&self.leadership);
        transaction.put.push((LEADER_KEY.to_owned(), transaction.leadership.clone()));
        self.step = Some(Step::Swap(transaction));
        self.send(cx);
    }

    /// Makes the transaction that is being begun the watermark. Gives what else it has to put, if it is the term's first.
    fn raise_watermark(&mut self) -> Option<(String, Bytes)> {
        let Leadership { serial, term, .. } = self.leadership;
        let last = std::mem::replace(&mut self.leadership.watermark, Watermark { serial, term });
        (last.term != term).then(|| {
            self.terms.push(last);
            (TERMS_KEY.to_owned(), encode(&self.terms))
        })
    }

    fn send(&mut self, cx: &mut Context) {
        let swap =
            |put, delete| EtcdOp::Swap { key: LEADER_KEY.into(), expect: Some(self.stored.clone()), put, delete };
        let op = match &self.step {
            None | Some(Step::Save { .. }) => return,
            Some(Step::Check(_)) => EtcdOp::Read(LEADER_KEY.into()),
            Some(Step::Proof) => swap(Vec::new(), vec![UNUSED_PREFIX.into()]),
            Some(Step::Swap(transaction)) => {
                let Transaction { put, delete, .. } = transaction.clone();
                swap(put, delete)
            }
        };
        self.transfer_time = op.transfer_time();
        self.op = Some(cx.etcd(op));
        self.sent = cx.now;
    }

    /// Repeats a step that failed or was never answered.
    pub fn tick(&mut self, cx: &mut Context) {
        let patience =
            if self.op.is_some() { cx.config.failure_timeout + self.transfer_time } else { cx.config.heartbeat / 2 };
        if cx.since(self.sent) >= patience {
            self.send(cx);
        }
    }

    pub fn etcd_done(&mut self, cx: &mut Context, id: u64, outcome: &Result<EtcdReply, String>) -> Option<Event> {
        self.op.take_if(|op| *op == id)?;
        self.transfer_time = Duration::ZERO;
        self.error = outcome.as_ref().err().cloned();
        let transaction = match (outcome.as_ref().ok()?, self.step.take()?) {
            (EtcdReply::Swapped(true), Step::Proof) => return Some(Event::Committed(Changes::default())),
            (EtcdReply::Swapped(true), Step::Swap(transaction)) => transaction,
            (EtcdReply::Swapped(false), Step::Swap(transaction)) => {
                self.step = Some(Step::Check(transaction));
                self.send(cx);
                return None;
            }
            (EtcdReply::Values(values), Step::Check(tried))
                if values.iter().any(|found| found.1 == tried.leadership) =>
            {
                tried
            }
            _ => return Some(Event::Deposed),
        };
        self.stored = transaction.leadership;
        Some(Event::Committed(transaction.changes))
    }

    /// Others may now hear of the transaction that has been committed.
    pub fn confirm(&mut self) {
        self.confirmed_watermark = self.leadership.watermark;
        self.confirmed_serial = self.leadership.serial;
    }

    /// What a process alone has to write to its mirror. It is given once.
    pub fn take_own_transaction(&mut self) -> Changes {
        match &mut self.step {
            Some(Step::Save { changes, is_begun: is_begun @ false }) => {
                *is_begun = true;
                changes.clone()
            }
            _ => Changes::default(),
        }
    }

    /// All that was taken is on disk.
    pub fn finish_own_transaction(&mut self) -> Option<Changes> {
        let Some(Step::Save { changes, .. }) = self.step.take() else { return None };
        self.confirmed_serial = self.leadership.serial;
        Some(changes)
    }
}

fn mark_key(job: JobId) -> String {
    format!("{JOBS_PREFIX}-forgotten/{job}")
}

/// Keys sort in the order in which their parts apply.
pub fn key(job: JobId, part: &Part) -> String {
    match part {
        Part::Header(_) if encoded_len(part) > SMALL_BYTES_MAX => format!("{LARGE_PREFIX}{job}/header"),
        Part::Header(_) => format!("{JOBS_PREFIX}/{job}/header"),
        Part::Round(round, _) => format!("{JOBS_PREFIX}/{job}/round/{round:010}"),
        Part::State(_, state) if state.revision == Version::FORGOTTEN => mark_key(job),
        Part::State(..) => format!("{JOBS_PREFIX}/{job}/state"),
    }
}
