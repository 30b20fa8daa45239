//! The outputs that this node's runners have made, so that a fetch need not read them back from the store.
//!
//! Those of an ended job that had to be read back all the same are kept here too.
//!
//! They share their memory with the runners' tiles, and outlast those. This is only a cache. A version is found by the
//! digest of its log, so one that differs from what was saved is never used.

use std::collections::BTreeMap;

use bytes::Bytes;
use seamline_model::Round;

use crate::job::plan::ShardId;
use crate::runtime::logs::ShardOutputs;
use crate::runtime::world::World;

#[derive(Default)]
pub struct OwnOutputs {
    /// Oldest first, each with the bytes that the next one does not share.
    versions: BTreeMap<ShardId, Vec<(ShardOutputs, u64)>>,
    pub bytes: u64,
}

fn bytes_beside(outputs: &[Bytes], others: &[Bytes]) -> u64 {
    let is_own = |&(at, output): &(usize, &Bytes)| others.get(at).is_none_or(|other| other.as_ptr() != output.as_ptr());
    (size_of_val(outputs) + outputs.iter().enumerate().filter(is_own).map(|(_, it)| it.len()).sum::<usize>()) as u64
}

impl OwnOutputs {
    pub fn add(&mut self, world: &World, of: ShardId, new: ShardOutputs) {
        let best = world.ledger(of.run.job).and_then(|ledger| ledger.best_at(ledger.len().checked_sub(1)?));
        let versions = self.versions.entry(of).or_default();
        self.bytes -= versions.iter().map(|(_, bytes)| bytes).sum::<u64>();
        versions.retain(|(old, _)| old.round < new.round);
        if let Some((last, bytes)) = versions.last_mut() {
            *bytes = bytes_beside(&last.outputs, &new.outputs);
        }
        let bytes = bytes_beside(&new.outputs, &[]);
        versions.push((new, bytes));
        let is_settled = |round: Round| Some(round) <= best;
        versions.drain(..versions.iter().rposition(|(version, _)| is_settled(version.round)).unwrap_or(0));
        self.bytes += versions.iter().map(|(_, bytes)| bytes).sum::<u64>();
    }

    /// Those of the shard's tiles, in order, at the end of a log with this digest.
    pub fn get(&self, of: ShardId, digest: u64) -> Option<&[Bytes]> {
        let mut versions = self.versions.get(&of)?.iter();
        versions.find(|(version, _)| version.digest == digest).map(|(version, _)| &version.outputs[..])
    }

    /// Drops the runs that are over, and then whole shards until it has no more than so many bytes.
    pub fn trim(&mut self, world: &World, most: u64) {
        for is_needy in [false, true] {
            self.versions.retain(|of, versions| {
                let stays = if is_needy { self.bytes <= most } else { world.view.run(of.run).is_some() };
                self.bytes -= if stays { 0 } else { versions.iter().map(|(_, bytes)| bytes).sum() };
                stays
            });
        }
    }
}
