//! The leader's copies of [decisions' bodies](super::decisions) in the store, so that a job's rounds outlast every disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use seamline_model::Round;

use crate::codec::{hash64, tagged};
use crate::job::ledger::DecisionBody;
use crate::job::objects::decisions_folder;
use crate::job::plan::{Plan, RunId};
use crate::runtime::context::Context;
use crate::runtime::driver::{StoreOp, StoreReply};
use crate::runtime::store::StoreOutcome;

/// Old bodies are deleted so many at a time. Any that are missed go with their run's logs.
const DELETED_AT_ONCE: Round = 16;

type Name = (RunId, Round);

#[derive(Default)]
pub struct StoredDecisions {
    /// The bodies that the store has yet to confirm.
    unstored: BTreeMap<Name, Arc<DecisionBody>>,
    /// Those that the store has been found to lack, or to have damaged.
    lost: BTreeSet<Name>,
    puts: BTreeMap<u64, Name>,
    gets: BTreeMap<u64, Name>,
}

/// What an operation has brought.
pub enum News {
    Stored(RunId),
    Found(Arc<DecisionBody>),
}

fn path((run, round): Name) -> String {
    format!("{}/{round}", decisions_folder(run))
}

fn seal(body: &DecisionBody) -> Vec<Bytes> {
    let content = tagged::encode(body);
    vec![Bytes::copy_from_slice(&hash64(&[&content]).to_le_bytes()), content]
}

fn open(object: &[u8], name: Name) -> Option<DecisionBody> {
    let (checksum, content) = object.split_first_chunk()?;
    let body: DecisionBody = (*checksum == hash64(&[content]).to_le_bytes()).then(|| tagged::decode(content))??;
    ((body.run, body.round) == name).then_some(body)
}

impl StoredDecisions {
    /// Stores a body that has just been decided, and deletes some that no round from the saved `frontier` on needs.
    pub fn put(&mut self, cx: &mut Context, plan: &Plan, frontier: Round, body: &Arc<DecisionBody>) {
        self.unstored.insert((body.run, body.round), body.clone());
        self.put_again(cx);
        let oldest = plan.decisions_needed(frontier.saturating_sub(plan.window)).start;
        if body.round.is_multiple_of(DELETED_AT_ONCE) && oldest > 0 {
            let needless = oldest.saturating_sub(DELETED_AT_ONCE + plan.window)..oldest;
            cx.store.ask(StoreOp::Delete(decisions_folder(body.run), needless.map(|it| it.to_string()).collect()));
        }
    }

    /// Starts the writes that have failed.
    pub fn put_again(&mut self, cx: &mut Context) {
        for (name, body) in &self.unstored {
            if self.puts.values().all(|other| other != name) {
                self.puts.insert(cx.store.ask(StoreOp::Put(path(*name), seal(body))), *name);
            }
        }
    }

    /// Whether the store has every body that this node has decided for a run, up to a round.
    pub fn has_all(&self, run: RunId, round: Round) -> bool {
        self.unstored.range((run, 0)..=(run, round)).next().is_none()
    }

    /// Asks the store for a body, and says whether it may be there.
    pub fn seek(&mut self, cx: &mut Context, run: RunId, round: Round) -> bool {
        let name = (run, round);
        if !self.lost.contains(&name) && self.gets.values().all(|other| *other != name) {
            self.gets.insert(cx.store.ask(StoreOp::Get(path(name), None)), name);
        }
        !self.lost.contains(&name)
    }

    /// Takes the outcome of an operation on the store, if it was one of ours. A body counts only if it `is_true`.
    pub fn store_done(
        &mut self,
        op: u64,
        outcome: &StoreOutcome,
        is_true: impl Fn(&DecisionBody) -> bool,
    ) -> Option<News> {
        if let Some(name) = self.puts.remove(&op) {
            outcome.as_ref().ok()?;
            self.unstored.remove(&name);
            self.lost.remove(&name);
            return Some(News::Stored(name.0));
        }
        let name = self.gets.remove(&op)?;
        let body = match outcome.as_ref().ok()? {
            StoreReply::Data(object) => open(object, name).filter(is_true),
            _ => None,
        };
        self.lost.extend(body.is_none().then_some(name));
        body.map(|body| News::Found(body.into()))
    }

    /// Forgets the runs that are over.
    pub fn prune(&mut self, is_over: impl Fn(RunId) -> bool) {
        self.unstored.retain(|&(run, _), _| !is_over(run));
        self.lost.retain(|&(run, _)| !is_over(run));
    }
}
