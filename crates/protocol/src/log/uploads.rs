//! Copying the [blobs](super::blobs) of a job into its store, so that it can go on without any node that it began on.
//!
//! They are kept by job. A name of the content alone could be put again while a late deletion of it is on its way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;

use super::blobs::keepers;
use crate::api::{BlobId, JobId};
use crate::job::ledger::Ledger;
use crate::job::objects::{keeper_of_results, upload_path, uploads_folder};
use crate::runtime::context::{Context, Retry};
use crate::runtime::driver::{StoreOp, StoreReply};
use crate::runtime::store::StoreOutcome;
use crate::runtime::world::World;
use crate::transport::message::Message;

/// So many nodes are asked for a blob before the next has its turn.
const TRIES_MAX: u32 = 4;

enum Step {
    Listing(u64),
    Reading(BlobId, Retry, u32),
    Putting(u64),
}

/// A job of whose blobs the store may lack some.
struct Pending {
    /// How many it lacked at the last listing, and since when that has been so.
    lacking: (usize, Duration),
    /// Those that this node is to copy before it lists them again, last first.
    queue: Vec<BlobId>,
    /// Whether it also copies those of which another node is the first keeper.
    steps_in: bool,
    last_listing: Option<Duration>,
    last_turn: Duration,
    /// When a client of this node last waited for it.
    last_awaited: Option<Duration>,
    /// Whether no node has sent the last blob that this one asked for.
    is_out_of_reach: bool,
}

impl Pending {
    fn new(cx: &Context) -> Pending {
        Pending {
            lacking: (0, cx.now),
            queue: Vec::new(),
            steps_in: false,
            last_listing: None,
            last_turn: cx.now,
            last_awaited: None,
            is_out_of_reach: false,
        }
    }

    fn is_awaited(&self, cx: &Context) -> bool {
        self.last_awaited.is_some_and(|last| cx.since(last) < cx.config.failure_timeout)
    }

    /// A blob may be lost for good, so the listings become rare while nothing moves.
    fn is_listing_due(&self, cx: &Context) -> bool {
        let stillness = if self.is_awaited(cx) { Duration::ZERO } else { cx.since(self.lacking.1) };
        let pause = (stillness / 4).min(15 * cx.config.failure_timeout).max(2 * cx.config.heartbeat);
        self.last_listing.is_none_or(|last| cx.since(last) >= pause)
    }

    fn note_lacking(&mut self, cx: &mut Context, world: &World, mut blobs: Vec<BlobId>) {
        if self.lacking.0 != blobs.len() {
            self.lacking = (blobs.len(), cx.now);
        }
        // Nodes that step in do not all begin at the same blob, and a lost one does not keep the rest from their turns.
        let first = cx.new_nonce() as usize % blobs.len();
        blobs.rotate_left(first);
        self.steps_in |= self.is_awaited(cx) || cx.since(self.lacking.1) > cx.config.failure_timeout;
        let (ours, others): (Vec<_>, Vec<_>) =
            blobs.into_iter().partition(|&blob| keepers(world, blob).first() == Some(&cx.address()));
        self.queue = others.into_iter().filter(|_| self.steps_in).chain(ours).collect();
    }
}

/// Each core node copies the blobs of which it is the first keeper, one at a time. A node copies the others too if its
/// own client waits for them, or if nobody else does.
#[derive(Default)]
pub struct Uploads {
    pending: BTreeMap<JobId, Pending>,
    /// The jobs of which the store has been seen to have every blob.
    stored: BTreeSet<JobId>,
    step: Option<(JobId, Step)>,
    last_review: Duration,
}

fn blobs_of<'a>(cx: &Context, ledger: Option<&'a Ledger>) -> &'a [BlobId] {
    let header = ledger.and_then(|ledger| ledger.header.as_ref()).filter(|it| cx.store.keeps_uploads(&it.plan));
    header.map_or(&[], |header| &header.submission.blobs)
}

impl Uploads {
    /// Whether a job is known to have nothing that the store must keep.
    pub fn has_none(cx: &Context, world: &World, job: JobId) -> bool {
        world.ledger(job).is_some_and(|ledger| blobs_of(cx, world.ledger(keeper_of_results(ledger))).is_empty())
    }

    /// Whether the store has all the blobs of a job. If not, this node sees to that before anything else.
    pub fn demand(&mut self, cx: &mut Context, world: &World, job: JobId) -> bool {
        let job = world.ledger(job).map_or(job, keeper_of_results);
        if !self.stored.contains(&job) && !blobs_of(cx, world.ledger(job)).is_empty() {
            self.pending.entry(job).or_insert_with(|| Pending::new(cx)).last_awaited = Some(cx.now);
            self.go_on(cx, world);
        }
        self.stored.contains(&job)
    }

    /// Whether the store lacks a blob of a job that no node has sent either, so that waiting may never help.
    pub fn is_out_of_reach(&self, world: &World, job: JobId) -> bool {
        let job = world.ledger(job).map_or(job, keeper_of_results);
        self.pending.get(&job).is_some_and(|pending| pending.is_out_of_reach)
    }

    pub fn tick(&mut self, cx: &mut Context, world: &World) {
        if cx.store.id.is_some() && cx.since(self.last_review) >= 2 * cx.config.heartbeat {
            self.review(cx, world);
        }
        self.go_on(cx, world);
    }

    fn review(&mut self, cx: &Context, world: &World) {
        self.last_review = cx.now;
        let is_core = cx.config.profile.role.is_core();
        let has_blobs = |job: JobId| !blobs_of(cx, world.ledger(job)).is_empty();
        self.stored.retain(|&job| has_blobs(job));
        self.pending.retain(|&job, pending| has_blobs(job) && (is_core || pending.is_awaited(cx)));
        for (&job, ledger) in world.mirror.ledgers.iter().take_while(|_| is_core) {
            if !blobs_of(cx, Some(ledger)).is_empty() && keeper_of_results(ledger) == job && !self.stored.contains(&job)
            {
                self.pending.entry(job).or_insert_with(|| Pending::new(cx));
            }
        }
    }

    fn go_on(&mut self, cx: &mut Context, world: &World) {
        let is_in_vain = |step: &Step| matches!(step, Step::Reading(_, retry, TRIES_MAX) if retry.is_due(cx));
        if let Some((job, _)) = self.step.take_if(|(_, step)| is_in_vain(step)) {
            self.pending.entry(job).and_modify(|pending| pending.is_out_of_reach = true);
        }
        if self.step.is_none() && cx.store.id.is_some() {
            self.step = self.next_step(cx);
        }
        if let Some((_, Step::Reading(blob, retry, tries))) = &mut self.step
            && retry.is_due(cx)
        {
            *tries += 1;
            retry.source(cx, &keepers(world, *blob)).inspect(|keeper| cx.send(keeper, Message::WantBlob(*blob)));
        }
    }

    fn next_step(&mut self, cx: &mut Context) -> Option<(JobId, Step)> {
        let ready = self.pending.iter_mut().filter(|(_, it)| it.is_listing_due(cx) || !it.queue.is_empty());
        let (&job, pending) = ready.min_by_key(|(_, it)| (!it.is_awaited(cx), it.last_turn))?;
        pending.last_turn = cx.now;
        if pending.is_listing_due(cx) {
            return Some((job, Step::Listing(cx.store.ask(StoreOp::List(uploads_folder(job))))));
        }
        Some((job, Step::Reading(pending.queue.pop()?, Retry::default(), 0)))
    }

    /// Takes a blob that a node has sent, if it is the one that is being read.
    pub fn take(&mut self, cx: &mut Context, id: BlobId, content: &Bytes) {
        if let Some((job, step)) = &mut self.step
            && matches!(step, Step::Reading(blob, ..) if *blob == id && BlobId::of(content) == id)
        {
            self.pending.entry(*job).and_modify(|pending| pending.is_out_of_reach = false);
            *step = Step::Putting(cx.store.ask(StoreOp::Put(upload_path(*job, id), vec![content.clone()])));
        }
    }

    /// Takes the outcome of an operation on the store, if it was one of ours. What fails is queued by the next listing.
    pub fn store_done(&mut self, cx: &mut Context, world: &World, op: u64, outcome: &StoreOutcome) {
        let is_ours = |step: &Step| matches!(step, Step::Listing(ours) | Step::Putting(ours) if *ours == op);
        let Some((job, step)) = self.step.take_if(|(_, step)| is_ours(step)) else { return };
        let pending = self.pending.entry(job).or_insert_with(|| Pending::new(cx));
        let wanted = blobs_of(cx, world.ledger(job));
        match (step, outcome) {
            (Step::Listing(_), Ok(StoreReply::Names(names))) if !wanted.is_empty() => {
                let stored: BTreeSet<BlobId> = names.iter().filter_map(|name| name.parse().ok()).collect();
                let lacking: BTreeSet<BlobId> = wanted.iter().copied().filter(|blob| !stored.contains(blob)).collect();
                if lacking.is_empty() {
                    self.pending.remove(&job);
                    self.stored.insert(job);
                } else {
                    pending.last_listing = Some(cx.now);
                    pending.note_lacking(cx, world, lacking.into_iter().collect());
                }
            }
            (Step::Putting(..), Ok(_)) => _ = pending.last_listing.take_if(|_| pending.queue.is_empty()),
            _ => (pending.queue, pending.last_listing) = (Vec::new(), Some(cx.now)),
        }
        self.go_on(cx, world);
    }
}
