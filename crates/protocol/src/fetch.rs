//! Gathering tiles' outputs for a client, straight from the holders.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use seamline_model::{Round, TileId};

use crate::context::{Context, Retry};
use crate::front::reply;
use crate::message::{Absent, Message, OutputsRequest};
use crate::plan::Shard;
use crate::world::World;
use crate::{JobId, Refusal, Reply};

const TILES_MAX: usize = 1 << 16;
/// A request asks for so many shards at a time.
const SHARDS_AT_ONCE: usize = 16;

struct Gathering {
    client: u64,
    job: JobId,
    round: Round,
    tiles: Vec<TileId>,
    outputs: Vec<Bytes>,
    /// The shards still to be heard from, and the places of their tiles. `None` until the plan is known.
    missing: Option<BTreeMap<Shard, (Vec<usize>, Retry)>>,
    last_progress: Duration,
}

#[derive(Default)]
pub struct Fetcher {
    gatherings: BTreeMap<u64, Gathering>,
    /// The rounds asked for since the leader was last told.
    pub pins: Vec<(JobId, Round)>,
}

impl Fetcher {
    pub fn len(&self) -> usize {
        self.gatherings.len()
    }

    pub fn ask(&mut self, cx: &mut Context, client: u64, job: JobId, round: Round, tiles: Vec<TileId>) {
        if tiles.len() > TILES_MAX {
            return reply(cx, client, Err(Refusal::Invalid(format!("ask for at most {TILES_MAX} tiles at a time"))));
        }
        if !self.pins.contains(&(job, round)) && self.pins.len() < 64 {
            self.pins.push((job, round));
        }
        let outputs = vec![Bytes::new(); tiles.len()];
        let gathering = Gathering { client, job, round, tiles, outputs, missing: None, last_progress: cx.now };
        self.gatherings.insert(cx.new_nonce(), gathering);
    }

    pub fn take(&mut self, cx: &mut Context, id: u64, shard: Shard, outputs: Result<Vec<Bytes>, Absent>) {
        let Some(gathering) = self.gatherings.get_mut(&id) else { return };
        let Some(missing) = &mut gathering.missing else { return };
        match (outputs, missing.remove(&shard)) {
            (Ok(outputs), Some((places, _))) if outputs.len() == places.len() => {
                places.into_iter().zip(outputs).for_each(|(place, output)| gathering.outputs[place] = output);
                gathering.last_progress = cx.now;
            }
            (Err(Absent::Folded), Some(_)) => {
                reply(cx, gathering.client, Err(Refusal::Superseded(gathering.round)));
                self.gatherings.remove(&id);
            }
            (_, Some((places, mut retry))) => {
                retry.pass_if_first();
                missing.insert(shard, (places, retry));
            }
            (_, None) => {}
        }
    }

    pub fn flush(&mut self, cx: &mut Context, world: &World) {
        self.gatherings.retain(|&id, gathering| {
            let outcome = gathering.pursue(cx, world, id).transpose();
            outcome.map(|outcome| reply(cx, gathering.client, outcome)).is_none()
        });
    }
}

impl Gathering {
    fn pursue(&mut self, cx: &mut Context, world: &World, id: u64) -> Result<Option<Reply>, Refusal> {
        let (job, round) = (self.job, self.round);
        if world.ledger(job).is_some_and(|ledger| ledger.fate.forgotten) {
            return Err(Refusal::NoSuchJob(job));
        }
        if cx.since(self.last_progress) > 3 * cx.config.failure_timeout {
            return Err(Refusal::Unavailable(
                match world.ledger(job).and_then(|ledger| ledger.fate.failure.as_ref()) {
                    Some(error) => {
                        format!("some outputs of round {round} are out of reach, and cannot be recomputed: {error}")
                    }
                    None => format!("some outputs of round {round} are out of reach, or being recomputed"),
                },
            ));
        }
        let (Some(ledger), Some(plan)) = (world.ledger(job), world.plan(job)) else { return Ok(None) };
        let Some(best) = ledger.best_at(round) else {
            let unheard = || Refusal::Unavailable(format!("this node has not heard of round {round}"));
            return if cx.since(self.last_progress) > cx.config.heartbeat { Err(unheard()) } else { Ok(None) };
        };
        if best != round || self.tiles.iter().any(|tile| tile.0 >= plan.outline.tiles) {
            return Err(Refusal::Invalid(format!("job {job} has no such tile, or round {round} was never its best")));
        }
        let missing = self.missing.get_or_insert_with(|| {
            let mut missing: BTreeMap<Shard, (Vec<usize>, Retry)> = BTreeMap::new();
            self.tiles
                .iter()
                .enumerate()
                .for_each(|(at, &tile)| missing.entry(plan.shard_of(tile)).or_default().0.push(at));
            missing
        });
        for (&shard, (places, retry)) in missing.iter_mut().take(SHARDS_AT_ONCE) {
            let of = ledger.run().shard(shard);

            if world.is_verified(of.run)
                && retry.is_due(cx)
                && let Some(holder) = retry.source(cx, &world.view.holders(of, cx.address()))
            {
                let tiles = places.iter().map(|&at| self.tiles[at]).collect();
                cx.send(&holder, Message::WantOutputs(OutputsRequest { id, of, round, tiles }));
            }
        }
        Ok(missing.is_empty().then(|| Reply::Outputs(std::mem::take(&mut self.outputs))))
    }
}
