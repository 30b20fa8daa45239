//! The leader's side of the [arbiter](crate::job::attestation).

use std::time::Duration;

use super::backups::{BackupReader, BackupWriter};
use super::commit::{Changes, Committer, Snapshot};
use super::jobs::Jobs;
use super::scrubbing::Scrubber;
use crate::api::{Refusal, Version, shortened};
use crate::control::leadership::Leadership;
use crate::job::attestation::{Attestation, Attested, Ruling};
use crate::job::backup::{BackupName, backups_folder};
use crate::job::watermark::{Terms, Watermark};
use crate::runtime::context::Context;
use crate::runtime::driver::Output;
use crate::runtime::store::StoreOutcome;

/// Every write of the arbiter carries them.
const FOUNDERS_MAX: usize = 5;

/// Keeps the arbiter at the watermark that etcd has, with one request at a time. Without a store it does nothing.
///
/// An accepted request is also a lease, for one failure timeout from when it was sent. A recovery outwaits the old
/// side's. Without a lease, a leader confirms a transaction only by a request that was sent after it, even if it changed nothing.
#[derive(Default)]
pub struct Attester {
    /// What etcd has committed, once that is known.
    due: Option<(Leadership, Terms)>,
    writer: BackupWriter,
    scrubber: Scrubber,
    /// The request that is out, with its watermark, and when the last was sent, by the node's clock and by the driver's.
    op: Option<(u64, Watermark)>,
    sent: (Duration, Duration),
    /// Whether that was after the last transaction.
    is_request_fresh: bool,
    /// When the last accepted request was sent.
    leased: (Duration, Duration),
    /// When the first was accepted, and what earlier identities had left in the arbiter.
    inherited: Option<(Duration, BackupReader)>,
    /// The oldest backup that the arbiter was last seen to name.
    pub oldest_backup: Option<BackupName>,
    /// Since when the arbiter has been behind, and has come no closer.
    behind_since: Option<Duration>,
    /// Why the last request failed, if it did.
    pub error: Option<String>,
}

fn backup_name(leadership: &Leadership) -> BackupName {
    BackupName { epoch: leadership.cluster.epoch(), serial: leadership.watermark.serial }
}

impl Attester {
    /// A new leader has read etcd.
    pub fn begin(&mut self, cx: &mut Context, leadership: &Leadership, snapshot: &Snapshot) {
        if cx.config.store.is_some() {
            let deltas = snapshot.ledgers.iter().map(|ledger| ledger.since(&Version::default()));
            let folder = backups_folder(&leadership.cluster);
            self.writer = BackupWriter::new(folder, backup_name(leadership), deltas, &snapshot.users);
            self.attest(cx, leadership, &snapshot.terms);
        }
    }

    /// Etcd has committed a transaction, whose changes the `jobs` do not have yet.
    pub fn note_commit(&mut self, cx: &mut Context, committer: &Committer, jobs: &Jobs, changes: &Changes) {
        let (Some((due, _)), leadership) = (&self.due, &committer.leadership) else { return };
        if due.watermark != leadership.watermark {
            if self.writer.is_overgrown() || self.needs_new_backup() {
                let deltas = jobs.iter().map(|(_, job)| job.committed.since(&Version::default()));
                let folder = backups_folder(&leadership.cluster);
                self.writer = BackupWriter::new(folder, backup_name(leadership), deltas, &jobs.users);
            }
            self.writer.append(changes.deltas.iter().cloned(), changes.users.as_ref());
        } else if self.has_lease(cx) {
            return;
        }
        self.attest(cx, leadership, &committer.terms);
    }

    fn attest(&mut self, cx: &mut Context, leadership: &Leadership, terms: &Terms) {
        self.due = Some((leadership.clone(), terms.clone()));
        self.behind_since.get_or_insert(cx.now);
        self.is_request_fresh = false;
        self.writer.put_chunks(cx);
        if self.op.is_none() {
            self.send(cx);
        }
    }

    fn has_lease(&self, cx: &Context) -> bool {
        cx.since(self.leased.0).max(cx.wall.saturating_sub(self.leased.1)) < cx.config.failure_timeout
    }

    /// Whether the backup is damaged. The arbiter takes another only with a new watermark.
    pub fn needs_new_backup(&self) -> bool {
        self.scrubber.has_found_damage
    }

    /// Whether something that etcd has committed may not be confirmed yet.
    pub fn is_behind(&self) -> bool {
        self.behind_since.is_some()
    }

    /// Whether that has lasted so long that another node may well do better.
    pub fn is_stuck(&self, cx: &Context) -> bool {
        self.has_been_behind(cx, 2)
    }

    pub fn is_long_stuck(&self, cx: &Context) -> bool {
        self.has_been_behind(cx, 4)
    }

    fn has_been_behind(&self, cx: &Context, requests: u32) -> bool {
        self.behind_since.is_some_and(|since| cx.since(since) > requests * cx.store.arbiter_pace.patience(&cx.config))
    }

    /// Why nothing is confirmed, if the store is the reason.
    pub fn obstacle(&self, cx: &Context) -> Option<String> {
        let error = || cx.store.failure(&cx.config).or(self.error.clone());
        self.has_been_behind(cx, 1).then(|| error().map_or("the store does not answer".into(), |it| shortened(&it)))
    }

    /// The first step of a recovery: drafts all that earlier identities have confirmed. It fails until that is done.
    pub fn restore_backups(&mut self, cx: &mut Context, jobs: &mut Jobs) -> Result<(), Refusal> {
        let Some((_, reader)) = &mut self.inherited else { return Ok(()) };
        if reader.restore(cx, jobs) {
            return Ok(());
        }
        let cause = reader.error.as_ref().map(|error| format!(", which fails: {error}")).unwrap_or_default();
        Err(Refusal::Unavailable(format!("the cluster is being recovered from its store{cause}")))
    }

    /// Whether a leader of an earlier identity may still have a lease, even if its clock is a third slower.
    pub fn may_have_rival(&self, cx: &Context) -> bool {
        self.inherited.as_ref().is_some_and(|(since, _)| cx.since(*since) < cx.config.failure_timeout * 3 / 2)
    }

    fn send(&mut self, cx: &mut Context) {
        let Some((leadership, terms)) = &self.due else { return };
        let (cluster, watermark) = (leadership.cluster.clone(), leadership.watermark);
        let Some(backup) = self.writer.backup(watermark.serial, leadership.recovering) else { return };
        let founders = cx.identity.iter().flat_map(|it| &it.survivors).take(FOUNDERS_MAX).cloned().collect();
        let attested =
            Attested { cluster, watermark, backups: vec![backup], store: cx.store.id, owner: None, founders };
        let attestation = Attestation {
            attested,
            terms: terms.clone(),
            is_recovering: leadership.recovering,
            backup_bytes: self.writer.bytes,
        };
        let id = cx.new_id();
        cx.outputs.push_back(Output::Attest(id, attestation));
        cx.store.arbiter_pace.note_request(cx.now, id);
        self.is_request_fresh = true;
        (self.op, self.sent) = (Some((id, watermark)), (cx.now, cx.wall));
    }

    /// Repeats a request that failed. An idle leader repeats its last too, which renews its lease.
    pub fn tick(&mut self, cx: &mut Context) {
        self.writer.put_chunks(cx);
        self.scrubber.tick(cx);
        let pause = match self.op {
            Some(_) => cx.store.arbiter_pace.patience(&cx.config),
            None if self.is_behind() || self.error.is_some() => cx.config.heartbeat / 2,
            // The next transaction asks, and would only have to wait for this request.
            None if !self.has_lease(cx) => return,
            None => cx.config.failure_timeout / 2,
        };
        if cx.since(self.sent.0) >= pause {
            if self.op.is_some() {
                self.error.get_or_insert_with(|| "the store does not answer".into());
            }
            self.send(cx);
        }
    }

    /// Takes an answer. After a refusal, which it gives back, this leader may confirm nothing more.
    pub fn done(&mut self, cx: &mut Context, id: u64, outcome: Result<Ruling, String>) -> Option<String> {
        let (_, watermark) = self.op.take_if(|(op, _)| *op == id)?;
        self.error = outcome.as_ref().err().cloned();
        let Attested { cluster, mut backups, .. } = match outcome.ok()? {
            Ruling::Accepted(attested) => attested,
            Ruling::Refused(evidence) => return Some(evidence),
        };
        (self.leased, self.oldest_backup) = (self.sent, backups.first().map(|backup| backup.name));
        backups.pop().inspect(|own| self.scrubber.follow(backups_folder(&cluster), own));
        // An arbiter that was missing may have been put back.
        self.inherited.take_if(|(_, reader)| !reader.has_whole && backups.iter().any(|backup| !backup.is_partial));
        self.inherited.get_or_insert_with(|| (cx.now, BackupReader::new(backups_folder(&cluster), backups)));
        let is_timely = self.is_request_fresh || self.has_lease(cx);
        if self.due.as_ref().is_some_and(|(due, _)| due.watermark == watermark) && is_timely {
            self.behind_since = None;
        } else {
            self.send(cx);
        }
        None
    }

    /// Takes the outcome of an operation on the store, if it was one of ours.
    pub fn store_done(&mut self, cx: &mut Context, op: u64, outcome: &StoreOutcome) {
        self.inherited.iter_mut().for_each(|(_, reader)| reader.store_done(cx, op, outcome));
        self.scrubber.store_done(cx, op, outcome);
        if self.writer.store_done(cx, op, outcome) && self.is_behind() && self.op.is_none() {
            self.error = outcome.as_ref().err().cloned();
            if outcome.is_ok() {
                self.behind_since = Some(cx.now);
                self.send(cx);
            }
        }
    }
}
