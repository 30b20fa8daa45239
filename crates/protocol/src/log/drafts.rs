//! Saving a shard's work on a round that it cannot seal yet.
//!
//! An entry needs the neighbours' borders, and in a long round those may be minutes away. So a runner that has waited
//! for a while puts a [`Draft`](crate::job::entry::Draft) in the store, from which its successor goes on. Nothing
//! counts on a draft: it is in no index, and one that is missing, damaged or out of date only costs the work again.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use crate::job::objects::{draft_path, drafts_folder};
use crate::job::plan::{RunId, ShardId};
use crate::runtime::context::Context;
use crate::runtime::driver::StoreOp;
use crate::runtime::world::World;

#[derive(Default)]
pub struct Drafts {
    put: Option<u64>,
    /// This node's shards that have one, and when their rounds were sealed.
    stored: BTreeMap<ShardId, Option<Duration>>,
    last_deletion: Duration,
}

impl Drafts {
    pub fn put(&mut self, cx: &mut Context, of: ShardId, draft: Bytes) {
        self.put = Some(cx.store.ask(StoreOp::Put(draft_path(of), vec![draft])));
        self.note_stored(of);
    }

    pub fn note_stored(&mut self, of: ShardId) {
        self.stored.insert(of, None);
    }

    pub fn note_sealed(&mut self, cx: &Context, of: ShardId) {
        self.stored.entry(of).and_modify(|sealed| *sealed = sealed.or(Some(cx.now)));
    }

    pub fn store_done(&mut self, cx: &mut Context, op: u64) {
        cx.logs.is_drafting &= self.put.take_if(|put| *put == op).is_none();
    }

    /// Deletes those whose entries have had time to become durable. Any others go with their run's logs.
    pub fn tick(&mut self, cx: &mut Context, world: &World) {
        if cx.since(self.last_deletion) < 4 * cx.config.failure_timeout {
            return;
        }
        self.last_deletion = cx.now;
        self.stored.retain(|of, _| world.view.run(of.run).is_some());
        let mut needless: BTreeMap<RunId, Vec<String>> = BTreeMap::new();
        for (of, _) in self.stored.extract_if(.., |_, at| at.is_some_and(|at| cx.since(at) > cx.config.failure_timeout))
        {
            needless.entry(of.run).or_default().push(of.shard.to_string());
        }
        for (run, names) in needless {
            cx.store.ask(StoreOp::Delete(drafts_folder(run), names));
        }
    }
}
