//! Scores that are dear to make, as those of weights and of the filter are, and how long their blocks are kept.
//!
//! They usually go with their grid. But the confidence opens the model anew, after the job has ended, so a command that
//! will write one [holds on](KeptScores) to them.

use std::sync::{Arc, Weak};

use seamline_io::PerProcess;
use seamline_model::{Grid, Planes, Shape};
use seamline_raster::cache::Owner;
use serde::Serialize;

/// If no later pass wants all blocks, so much is enough for those that wait for their tiles.
const WAITING_BYTES: u64 = 256 << 20;
/// Beyond this they will not all fit, and then the oldest go just before they are wanted.
const ALL_BYTES_MAX: u64 = 32 << 30;
/// What the blocks of the input and of the filter take beside them, for each of the model's own bytes.
const INPUT_SHARE: u64 = 1;

/// The scores that some command holds on to, by the digest of their description.
static HELD: PerProcess<Vec<(blake3::Hash, Weak<Owner>)>> = PerProcess::new(Vec::new);

/// While this lives, whoever opens its model in this process finds the blocks that have been made, as far as the memory
/// has had room for them.
pub struct KeptScores {
    _owner: Arc<Owner>,
}

/// A source of such scores.
pub(super) struct Made<'a> {
    /// It names the versions of all files, so equal descriptions have equal scores.
    description: Box<dyn Fn() -> Vec<u8> + 'a>,
    shape: Shape,
    side: usize,
}

impl<'a> Made<'a> {
    /// Of a grid that is made in blocks of this side.
    pub fn new(description: &'a impl Serialize, shape: Shape, side: usize) -> Made<'a> {
        let description = Box::new(|| serde_json::to_vec(description).expect("a model can be written as JSON"));
        Made { description, shape, side }
    }

    pub fn keep(&self) -> KeptScores {
        let (owner, digest) = (Arc::new(Owner::new()), blake3::hash(&(self.description)()));
        let mut held = HELD.lock().unwrap();
        held.retain(|(_, owner)| owner.strong_count() > 0);
        held.push((digest, Arc::downgrade(&owner)));
        KeptScores { _owner: owner }
    }

    pub fn in_blocks(&self, grid: Arc<dyn Grid>) -> Arc<dyn Grid> {
        seamline_raster::in_blocks(grid, self.side, self.holder().unwrap_or_else(|| Owner::new().into()))
    }

    /// The memory that a node could use for the blocks. Merging wants them all again.
    pub fn cache_bytes(&self, is_merged: bool) -> u64 {
        let pixel_bytes = (1 + INPUT_SHARE) * Planes::pixel_bytes_max::<f32>(self.shape.labels);
        let all = self.shape.pixels().saturating_mul(pixel_bytes);
        if all <= ALL_BYTES_MAX && (is_merged || self.holder().is_some()) { all } else { all.min(WAITING_BYTES) }
    }

    fn holder(&self) -> Option<Arc<Owner>> {
        let held = Vec::from_iter(HELD.lock().unwrap().iter().filter(|(_, owner)| owner.strong_count() > 0).cloned());
        let digest = (!held.is_empty()).then(|| blake3::hash(&(self.description)()))?;
        held.iter().filter(|(other, _)| *other == digest).find_map(|(_, owner)| owner.upgrade())
    }
}
