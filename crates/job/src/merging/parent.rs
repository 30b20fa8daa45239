//! Merging in an update. A tile that has woken begins with its new labels, and a dormant one with the parent's map.
//!
//! So only those patches of a dormant tile change which the edit has left too small. Sums are the parent's, less what
//! each tile that takes part had there, plus what it has now.

use std::sync::Arc;

use bytes::Bytes;
use seamline_grid_labeling::update::{LISTED_MAX, Parent, hull};
use seamline_grid_labeling::{Merged, digest_of};
use seamline_model::report::Digest;
use seamline_model::{InputError, Label, Rect, TileId, Tiling};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::Tally;
use crate::update::{FetchBlob, Update};

/// The map that an update starts from.
pub(crate) struct MergedParent {
    tiles: Arc<dyn Parent>,
    pub(super) tally: Tally,
}

/// One tile of it.
#[derive(Serialize, Deserialize)]
pub(super) struct Inherited {
    rect: Rect,
    /// The labels that were proved, compressed.
    solved: Bytes,
    pub merged: Merged,
}

impl crate::Map {
    /// How far from a tile that has woken merging may change pixels. A small patch reaches no further than it has pixels.
    pub(crate) fn merging_reach(&self) -> u64 {
        self.min_pixels.iter().max().map_or(0, |&pixels| pixels.min(u32::MAX.into()) + 1)
    }
}

impl MergedParent {
    pub fn new(update: &Update, fetch: FetchBlob) -> MergedParent {
        let (pixels, loss) = update.origin().total.merged;
        let tally = Tally { pixels: pixels as i64, loss, digest: update.plan.written_digest, ..Tally::default() };
        MergedParent { tiles: update.inheritances(fetch), tally }
    }

    /// `None` for a tile that takes no part.
    pub(super) fn tile(&self, tiling: Tiling, tile: TileId) -> Result<Option<Inherited>, InputError> {
        let Some(inheritance) = self.tiles.inheritance(tile)? else { return Ok(None) };
        let (solved, merged) = inheritance.merged(tiling, tile)?;
        let solved = zstd::bulk::compress(&solved, 1).expect("there is memory").into();
        Ok(Some(Inherited { rect: tiling.rect(tile), solved, merged }))
    }
}

impl Inherited {
    pub fn solved(&self) -> Vec<Label> {
        zstd::bulk::decompress(&self.solved, self.rect.area()).expect("they were compressed here")
    }

    /// The labels of the map.
    pub fn written(&self) -> Vec<Label> {
        let mut labels = self.solved();
        self.merged.toggle(self.rect, &mut labels, self.rect);
        labels
    }

    /// What takes it out of the sums, once the map has these labels in its place.
    pub fn replaced_by(&self, labels: &[Label], is_dormant: bool) -> Tally {
        let written = self.written();
        let relabeled = written.iter().zip(labels).filter(|(old, new)| old != new).count() as u64;
        Tally {
            pixels: -i64::from(self.merged.pixels),
            loss: -self.merged.losses.iter().sum::<i128>(),
            digest: Digest(digest_of(self.rect, &written).0.map(u128::wrapping_neg)),
            relabeled,
            woken: Vec::from_iter((is_dormant && relabeled > 0).then_some(self.rect)),
            ..Tally::default()
        }
    }
}

/// Makes what the solver has said of an update true of the map that is written.
pub(super) fn amend_report(update: &mut Value, tally: &Tally) {
    let own = || tally.woken.iter().copied();
    let mut woken = Vec::<Rect>::deserialize(&update["woken"]).expect("the solver lists them");
    woken.extend(own());
    woken.sort_by_key(|rect| (rect.top, rect.left));
    woken.truncate(LISTED_MAX);
    update["woken"] = json!(woken);
    update["woken_tiles"] = update["woken_tiles"].as_u64().map(|count| count + tally.woken.len() as u64).into();
    update["extent"] = json!(own().chain(Rect::deserialize(&update["extent"])).reduce(hull));
    update["changed_pixels"] = tally.relabeled.into();
    update["unmerged_patches"] = tally.unmerged.into();
}
