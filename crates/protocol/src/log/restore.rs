//! Taking back the copies that a node held before a recovery, from its [importer](crate::ImportRequest).
//!
//! A copy goes to its job and to that job's twins, wherever it fits the rounds and the end that they have in the present
//! history. From then on it is like a copy on a disk that was away: the leader checks it, and keeps or discards it.

use seamline_model::Round;

use super::replica::{CopyState, Replica, key};
use crate::api::{Extent, FormerCopy, ImportReply, ImportRequest, JobId, Reply};
use crate::codec::tagged::decode;
use crate::job::entry::{Entry, Head, Kind};
use crate::job::ledger::{DecisionBody, Ledger};
use crate::job::plan::{RunId, ShardId};
use crate::job::result::{RESCUED_SHARD, ShardResult, rescued_reports};
use crate::runtime::context::Context;
use crate::runtime::storage::{Key, Storage};
use crate::runtime::world::World;

/// The importer's requests that wait for the disk.
#[derive(Default)]
pub struct Restorer {
    /// Each with all that was on its way to the disk once it had been acted on.
    waiting: Vec<(u64, ImportReply, Vec<Key>)>,
}

impl Restorer {
    /// See [`ImportRequest::Check`].
    pub fn check(&mut self, world: &mut World, storage: &mut Storage, client: u64, extents: &[Extent]) {
        world.mirror.tick(storage);
        let twins = twins(world);
        let is_claimed = |extent: Extent| {
            let (Extent::AtLeast(job, rounds) | Extent::Exactly(job, rounds)) = extent;
            let is_forgotten = [job, job.twin(rounds)].iter().any(|&it| world.mirror.version(it).is_forgotten());
            is_forgotten || claimants(world, &twins, job).any(|ledger| fits(ledger, extent))
        };
        let unclaimed = extents.iter().filter(|&&extent| !is_claimed(extent));
        let jobs = unclaimed.map(|&(Extent::AtLeast(job, _) | Extent::Exactly(job, _))| job);
        self.waiting.push((client, ImportReply::Unclaimed(jobs.collect()), storage.pending().collect()));
    }

    /// See [`ImportRequest::Copies`].
    pub fn restore(
        &mut self,
        cx: &mut Context,
        world: &mut World,
        storage: &mut Storage,
        replica: &Replica,
        client: u64,
        copies: Vec<FormerCopy>,
    ) {
        let (mut entries, mut bodies) = (Vec::new(), Vec::new());
        let twins = twins(world);
        for FormerCopy { job, digest, key, value } in copies {
            for ledger in claimants(world, &twins, job).filter(|ledger| !contradicts(ledger, digest)) {
                match decode(&key) {
                    Some(Key::Entry { of, .. } | Key::Result(of)) => {
                        entries.extend(Entry::try_from(value.clone()).ok().and_then(|it| entry_for(ledger, of, it)));
                    }
                    Some(Key::Decision { run, .. }) => {
                        bodies.extend(decode(&value).map(|body| DecisionBody { run: run_for(ledger, run), ..body }));
                    }
                    _ => {}
                }
            }
        }
        entries.retain(|(of, Entry { head, .. })| {
            let is_new = head.kind == Kind::Results || head.round >= replica.reach(*of);
            is_new && !storage.is_known(&key(*of, head))
        });
        if entries.iter().map(|(_, entry)| entry.bytes.len() as u64).sum::<u64>() > storage.room_to_import(cx) {
            return cx.reply(client, Ok(Reply::Import(ImportReply::Unwritable)));
        }
        for (of, Entry { head, bytes }) in entries {
            storage.put(key(of, &head), bytes);
        }
        for body in bodies {
            world.decisions.receive(cx, &world.view, &world.mirror, body.into(), None);
        }
        world.decisions.write(storage);
        self.waiting.push((client, ImportReply::Done, storage.pending().collect()));
    }

    /// Answers the requests whose writes have ended.
    pub fn flush(&mut self, cx: &mut Context, storage: &Storage) {
        let is_written = |key: &Key| storage.is_durable(key) || !storage.is_known(key);
        let has_failed = storage.error().is_some() || cx.disk_hangs();
        for (client, reply, _) in self.waiting.extract_if(.., |(.., keys)| has_failed || keys.iter().all(is_written)) {
            cx.reply(client, Ok(Reply::Import(if has_failed { ImportReply::Unwritable } else { reply })));
        }
    }

    /// The node has another identity.
    pub fn abandon(&mut self, cx: &mut Context) {
        for (client, ..) in self.waiting.drain(..) {
            cx.reply(client, Ok(Reply::Import(ImportReply::Overtaken)));
        }
    }
}

/// Whether the mirror has all that a request rests on. It is not known yet what a job that is being copied can use.
pub fn has_caught_up(world: &World, request: &ImportRequest) -> bool {
    match request {
        ImportRequest::Check(users, receipts, _) => {
            let has_jobs = receipts.iter().all(|receipt| {
                world.mirror.version(receipt.job).covers(&receipt.version)
                    && !world.ledger(receipt.job).is_some_and(Ledger::is_importing)
            });
            has_jobs && world.mirror.users.version().rows >= users.rows
        }
        ImportRequest::Copies(copies) => {
            let twins = twins(world);
            !copies.iter().any(|copy| claimants(world, &twins, copy.job).any(Ledger::is_importing))
        }
        ImportRequest::Announce(_) | ImportRequest::Users(_) | ImportRequest::Jobs(..) | ImportRequest::Cancels(_) => {
            true
        }
    }
}

/// What an entry proves about its job.
pub fn extent_of(job: JobId, head: &Head) -> Extent {
    match CopyState::of(head) {
        CopyState::Unfolded => Extent::AtLeast(job, 0),
        CopyState::Folded(rounds) => Extent::AtLeast(job, rounds),
        CopyState::Result(rounds) => Extent::Exactly(job, rounds),
    }
}

fn twins(world: &World) -> Vec<&Ledger> {
    world.mirror.ledgers.values().filter(|ledger| ledger.twin_of().is_some()).collect()
}

/// The ledgers to which a former copy of a job may go.
fn claimants<'a>(world: &'a World, twins: &[&'a Ledger], job: JobId) -> impl Iterator<Item = &'a Ledger> {
    let twins = twins.iter().copied().filter(move |twin| twin.twin_of() == Some(job));
    world.ledger(job).into_iter().chain(twins).filter(|ledger| ledger.header.is_some())
}

fn fits(ledger: &Ledger, extent: Extent) -> bool {
    match extent {
        Extent::AtLeast(_, rounds) => ledger.len() >= rounds,
        Extent::Exactly(_, rounds) => ledger.len() == rounds && ledger.has_ended(),
    }
}

/// Whether a round has come out differently on the two sides, since the input has changed.
fn contradicts(ledger: &Ledger, digest: Option<(Round, u64)>) -> bool {
    digest.is_some_and(|(round, digest)| ledger.round(round).is_some_and(|saved| saved.digest != digest))
}

/// The run of a ledger that takes the logs of a former one. Each side has rewound the job by itself, so the numbers
/// only keep a run that has not been checked against the saved rounds apart from those that have.
fn run_for(ledger: &Ledger, RunId { attempt, .. }: RunId) -> RunId {
    let is_unchecked = ledger.state().caught_up < attempt && attempt <= ledger.state().rewinds;
    if is_unchecked { RunId { job: ledger.job, attempt } } else { ledger.run_with_results() }
}

/// A former entry as a ledger's job is to have it, unless that has no use for it.
fn entry_for(ledger: &Ledger, former: ShardId, entry: Entry) -> Option<(ShardId, Entry)> {
    if !fits(ledger, extent_of(ledger.job, &entry.head)) {
        return None;
    }
    if entry.head.kind != Kind::Results {
        let is_of_use = !ledger.is_archived() && (!ledger.has_ended() || entry.head.since < ledger.len());
        return is_of_use.then(|| (run_for(ledger, former.run).shard(former.shard), entry));
    }
    let of = match former.shard {
        // Until a job is archived, its reports are committed with its rounds.
        RESCUED_SHARD => ledger.is_archived().then(|| rescued_reports(ledger))?,
        shard => ledger.run_with_results().shard(shard),
    };
    Some((of, ShardResult::open(former, &entry)?.seal(of, entry.head)))
}
