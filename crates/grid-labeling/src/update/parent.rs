//! What an update is given of its parent, and how far from an edit it may wake tiles.

use std::collections::{BTreeMap, BinaryHeap};

use bytes::Bytes;
use seamline_model::report::Digest;
use seamline_model::{Grid, InputError, Label, Rect, Side, TileId, Tiling};
use serde::{Deserialize, Serialize};

use crate::assembler::seam_number;
use crate::codec;
use crate::proof::{Merged, SeamProof, TileProof, Total};

/// Calls go so many pixels from a changed tile, along the rows and along the columns, and at least one tile. They go
/// this many times as far over flat areas, where nothing but the neighbours decides a label.
const REACH_PIXELS: u64 = 256;
const FLAT_FACTOR: u32 = 16;

/// What is known of the parent as a whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// The number of its version.
    pub version: u64,
    /// Of all its tiles. The worst is among those that cannot wake.
    pub total: Total,
    /// Of its labels.
    pub digest: Digest,
    /// Whether every tile must count its ceiling again, since only the whole grid's offset is sure to be the same.
    pub recounts: bool,
    /// In how many tiles some of its pins are gone or have another class, and where those of the first lie.
    pub undone: (u64, Option<Rect>),
}

/// Gives the tiles what they inherit.
pub trait Parent: Send + Sync {
    /// `None` for a tile that cannot wake.
    fn inheritance(&self, tile: TileId) -> Result<Option<Inheritance>, InputError>;

    /// Whether it has an inheritance. This fetches nothing.
    fn is_heir(&self, tile: TileId) -> bool;

    /// Whether a tile reads its input in round 0. This fetches nothing.
    fn is_read_first(&self, tile: TileId) -> bool;
}

/// Why a tile may wake without a call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cause {
    /// One of its files has changed.
    pub is_suspect: bool,
    /// Its terms are in other units than the new model's.
    pub is_outdated: bool,
    /// The parent has missed its tolerance, and this tile is among the reasons.
    pub is_in_debt: bool,
}

/// One tile of the parent.
#[derive(Clone, Serialize, Deserialize)]
pub struct Inheritance {
    pub(super) cause: Cause,
    /// Without its seams.
    pub(super) proof: TileProof,
    pub(super) seams: [Option<SeamProof>; 4],
    /// Those that were proved, of the tile and of a pixel more all round, compressed.
    labels: Bytes,
    /// The value that stands for no data among them, if any does.
    pub(super) hole: Option<Label>,
}

/// The same labels, with the rectangle that they cover.
pub(super) struct OldLabels(Vec<Label>, Rect);

impl Inheritance {
    /// The pixels whose labels a tile inherits.
    pub fn rect(tiling: Tiling, tile: TileId) -> Rect {
        tiling.rect(tile).grown(1, tiling.shape().rect())
    }

    /// From the map's labels there, with `hole` where there is no data, and from the proofs of the tile and its neighbours.
    pub fn new(
        tiling: Tiling,
        tile: TileId,
        cause: Cause,
        (labels, hole): (&[Label], Option<Label>),
        proofs: &BTreeMap<TileId, TileProof>,
    ) -> Inheritance {
        let (mut seams, mut labels) = ([const { None }; 4], labels.to_vec());
        let rect = Inheritance::rect(tiling, tile);
        for (&near, proof) in tiling.covering(rect).filter_map(|near| proofs.get_key_value(&near)) {
            proof.merged.toggle(tiling.rect(near), &mut labels, rect);
        }
        for (side, other) in tiling.neighbours(tile) {
            let first = proofs.get(if side.is_first() { &tile } else { &other });
            seams[side as usize] = first.and_then(|first| first.seams[seam_number(side)].clone());
        }
        let proof = proofs.get(&tile).map(|proof| TileProof { seams: Default::default(), ..proof.clone() });
        Inheritance { cause, proof: proof.unwrap_or_default(), seams, labels: codec::compress(&labels), hole }
    }

    /// A rectangle around its pins that a new `grid` lacks or gives another class, if there are any.
    pub fn undone_pins(&self, tiling: Tiling, tile: TileId, grid: &dyn Grid) -> Result<Option<Rect>, InputError> {
        let (rect, places) = (tiling.rect(tile), self.proof.pinned.places());
        if !self.cause.is_suspect || places.is_empty() {
            return Ok(None);
        }
        let (labels, pins) = (self.shown(tiling, tile)?.within(rect), grid.pins(rect)?);
        let is_undone = |&i: &usize| pins[i].is_none_or(|pin| pin != labels[i] && Some(labels[i]) != self.hole);
        let pixel = |i: usize| Rect {
            top: rect.top + (i / rect.width) as u64,
            left: rect.left + (i % rect.width) as u64,
            height: 1,
            width: 1,
        };
        Ok(places.into_iter().filter(is_undone).map(pixel).reduce(hull))
    }

    /// Its proved labels with their holes, and what merging has made of them.
    pub fn merged(&self, tiling: Tiling, tile: TileId) -> Result<(Vec<Label>, Merged), InputError> {
        Ok((self.shown(tiling, tile)?.within(tiling.rect(tile)), self.proof.merged.clone()))
    }

    /// Its labels, with holes as the map shows them.
    pub(super) fn shown(&self, tiling: Tiling, tile: TileId) -> Result<OldLabels, InputError> {
        let rect = Inheritance::rect(tiling, tile);
        let labels = codec::inflate(&self.labels, rect.area()).filter(|labels| labels.len() == rect.area());
        Ok(OldLabels(labels.ok_or_else(damaged)?, rect))
    }

    /// The same as the solver has them, with 0 where there is no data.
    pub(super) fn labels(&self, tiling: Tiling, tile: TileId) -> Result<OldLabels, InputError> {
        let mut old = self.shown(tiling, tile)?;
        old.0.iter_mut().for_each(|label| *label = if Some(*label) == self.hole { 0 } else { *label });
        let are_sound = usize::from(old.0.iter().copied().fold(0, Label::max)) < tiling.shape().labels;
        are_sound.then_some(old).ok_or_else(damaged)
    }
}

/// The least rectangle that holds both.
pub fn hull(a: Rect, b: Rect) -> Rect {
    let (top, left) = (a.top.min(b.top), a.left.min(b.left));
    let (height, width) = (a.bottom().max(b.bottom()) - top, a.right().max(b.right()) - left);
    Rect { top, left, height: height as usize, width: width as usize }
}

pub(super) fn damaged() -> InputError {
    InputError::Invalid("what the update was given of its map makes no sense; submit it again".into())
}

impl OldLabels {
    /// Those of a rectangle, row by row.
    pub fn within(&self, part: Rect) -> Vec<Label> {
        let OldLabels(labels, rect) = self;
        let rows = labels.chunks_exact(rect.width).skip((part.top - rect.top) as usize).take(part.height);
        rows.flat_map(|row| &row[(part.left - rect.left) as usize..][..part.width]).copied().collect()
    }

    /// Those along one side of a tile, and those beyond it.
    pub fn beside(&self, tile: Rect, side: Side) -> [Vec<Label>; 2] {
        [0, 1].map(|beyond| {
            self.within(match side {
                Side::Left => Rect { left: tile.left - beyond, width: 1, ..tile },
                Side::Top => Rect { top: tile.top - beyond, height: 1, ..tile },
                Side::Right => Rect { left: tile.right() - 1 + beyond, width: 1, ..tile },
                Side::Bottom => Rect { top: tile.bottom() - 1 + beyond, height: 1, ..tile },
            })
        })
    }
}

/// What is left of the way that calls may go, up or down and to the left or right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach([u32; 2]);

impl Reach {
    const WHOLE: u32 = REACH_PIXELS as u32 * FLAT_FACTOR;
    pub(super) const NONE: Reach = Reach([0; 2]);
    /// That of a tile which has changed.
    pub const FULL: Reach = Reach([Reach::WHOLE; 2]);

    /// What a call takes of that.
    fn cost(tiling: Tiling, is_from_flat: bool) -> u32 {
        tiling.edge().min(REACH_PIXELS) as u32 * if is_from_flat { 1 } else { FLAT_FACTOR }
    }

    /// After a call across a side, if it goes so far.
    pub fn across(mut self, side: Side, tiling: Tiling, is_from_flat: bool) -> Option<Reach> {
        let left = &mut self.0[usize::from(side.is_upright())];
        *left = left.checked_sub(Reach::cost(tiling, is_from_flat))?;
        Some(self)
    }
}

impl Ord for Reach {
    fn cmp(&self, other: &Reach) -> std::cmp::Ordering {
        let rank = |&Reach([down, across]): &Reach| (down + across, down);
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for Reach {
    fn partial_cmp(&self, other: &Reach) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

/// Some tiles, and at least all those that their calls could wake. `is_flat` says that of a tile of the parent.
pub fn within_reach<E>(
    tiling: Tiling,
    tiles: impl Iterator<Item = TileId>,
    mut is_flat: impl FnMut(TileId) -> Result<bool, E>,
) -> Result<Vec<TileId>, E> {
    let mut found = std::collections::BTreeSet::new();
    let mut waiting = BinaryHeap::from_iter(tiles.map(|tile| (2 * Reach::WHOLE, tile)));
    while let Some((left, tile)) = waiting.pop() {
        if found.insert(tile)
            && let Some(left) = left.checked_sub(Reach::cost(tiling, is_flat(tile)?))
        {
            waiting.extend(tiling.neighbours(tile).filter(|it| !found.contains(&it.1)).map(|(_, other)| (left, other)));
        }
    }
    Ok(Vec::from_iter(found))
}
