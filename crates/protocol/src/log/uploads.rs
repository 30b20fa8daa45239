//! Copying the [blobs](super::blobs) of a job into its store, so that it can go on without any node that it began on.
//!
//! They are kept by job. A name of the content alone could be put again while a late deletion of it is on its way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;

use super::blobs::keepers;
use crate::api::{BlobId, JobId};
use crate::job::objects::{upload_path, uploads_folder};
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
    Putting(BlobId, u64),
}

/// Each core node copies the blobs of which it is the first keeper, one at a time.
#[derive(Default)]
pub struct Uploads {
    /// The blobs that the store lacks of each job that has been in the view, once that is known.
    lacking: BTreeMap<JobId, Option<BTreeSet<BlobId>>>,
    /// What is to be listed or copied before the next review.
    queue: Vec<(JobId, Option<BlobId>)>,
    step: Option<(JobId, Step)>,
    last_review: Duration,
}

fn blobs_of(world: &World, job: JobId) -> &[BlobId] {
    world.ledger(job).and_then(|ledger| ledger.header.as_ref()).map_or(&[], |header| &header.submission.blobs)
}

impl Uploads {
    pub fn tick(&mut self, cx: &mut Context, world: &World) {
        let is_idle = self.queue.is_empty() && self.step.is_none();
        if is_idle && cx.config.profile.role.is_core() && cx.since(self.last_review) >= 2 * cx.config.heartbeat {
            self.review(cx, world);
        }
        self.go_on(cx, world);
    }

    fn review(&mut self, cx: &Context, world: &World) {
        self.last_review = cx.now;
        for &job in world.view.jobs.keys().filter(|&&job| world.plan(job).is_some_and(|plan| cx.store.keeps(plan))) {
            self.lacking.entry(job).or_default();
        }
        self.lacking.retain(|&job, lacking| {
            let (queued, is_wanted) = (self.queue.len(), !blobs_of(world, job).is_empty());
            let is_ours = |blob: &&BlobId| keepers(world, **blob).first() == Some(&cx.address());
            match lacking {
                _ if !is_wanted => return false,
                None => self.queue.push((job, None)),
                Some(blobs) => self.queue.extend(blobs.iter().filter(is_ours).map(|&blob| (job, Some(blob)))),
            }
            self.queue.len() > queued || world.view.jobs.contains_key(&job)
        });
    }

    fn go_on(&mut self, cx: &mut Context, world: &World) {
        self.step.take_if(|(_, step)| matches!(step, Step::Reading(_, retry, TRIES_MAX) if retry.is_due(cx)));
        while let Some((job, blob)) = self.queue.pop_if(|_| self.step.is_none()) {
            self.step = match blob {
                _ if blobs_of(world, job).is_empty() => None,
                None => Some((job, Step::Listing(cx.store.ask(StoreOp::List(uploads_folder(job)))))),
                Some(blob) => Some((job, Step::Reading(blob, Retry::default(), 0))),
            };
        }
        if let Some((_, Step::Reading(blob, retry, tries))) = &mut self.step
            && retry.is_due(cx)
        {
            *tries += 1;
            retry.source(cx, &keepers(world, *blob)).inspect(|keeper| cx.send(keeper, Message::WantBlob(*blob)));
        }
    }

    /// Takes a blob that a node has sent, if it is the one that is being read.
    pub fn take(&mut self, cx: &mut Context, id: BlobId, content: &Bytes) {
        if let Some((job, step)) = &mut self.step
            && matches!(step, Step::Reading(blob, ..) if *blob == id && BlobId::of(content) == id)
        {
            *step = Step::Putting(id, cx.store.ask(StoreOp::Put(upload_path(*job, id), vec![content.clone()])));
        }
    }

    /// Takes the outcome of an operation on the store, if it was one of ours. What fails is queued by the next review.
    pub fn store_done(&mut self, cx: &mut Context, world: &World, op: u64, outcome: &StoreOutcome) {
        let is_ours = |step: &Step| matches!(step, Step::Listing(ours) | Step::Putting(_, ours) if *ours == op);
        let Some((job, step)) = self.step.take_if(|(_, step)| is_ours(step)) else { return };
        match (step, outcome, self.lacking.entry(job).or_default()) {
            (Step::Listing(_), Ok(StoreReply::Names(names)), lacking) => {
                let stored: BTreeSet<BlobId> = names.iter().filter_map(|name| name.parse().ok()).collect();
                *lacking = Some(blobs_of(world, job).iter().copied().filter(|blob| !stored.contains(blob)).collect());
            }
            (Step::Putting(blob, _), Ok(_), Some(lacking)) => _ = lacking.remove(&blob),
            _ => self.queue.clear(),
        }
        self.go_on(cx, world);
    }
}
