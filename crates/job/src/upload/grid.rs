//! An uploaded grid: square blocks, each a [`Patch`], its [costs](Grid::costs) if the job needs them, its
//! [trust](Grid::trust) if it has any, and its [offset](Grid::offset).

use std::sync::Arc;

use seamline_model::{EDGE_COST_MAX, Grid, InputError, LABELS_MAX, Patch, Rect, Remainders, Shape, TileId, Tiling};
use seamline_model::{EDGE_UNITS_MAX, SCORE_SHIFT_MAX};
use serde::{Deserialize, Serialize};

use super::{BLOB_BYTES_MAX, PIECES_MAX, Shelf};
use crate::Opened;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct GridCut {
    penalty: Option<Vec<u32>>,
    strength_max: u32,
    #[serde(default)]
    remainders: Remainders,
    #[serde(default)]
    score_shift: u32,
    #[serde(default)]
    has_costs: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_trust: bool,
    /// Whether each block ends with its offset.
    #[serde(default)]
    has_offsets: bool,
    /// The height and width of a block.
    block: u64,
}

impl GridCut {
    /// Blocks as near to the size of a tile as the limits allow, and their number.
    pub fn plan(grid: &dyn Grid, tile: u64, has_costs: bool, has_trust: bool) -> Option<(GridCut, u32)> {
        let sizes = (5..=20).filter_map(|power| Tiling::new(grid.shape(), 1 << power));
        let allowed = sizes.filter(|&blocks| {
            largest_bytes(blocks, has_costs, has_trust) <= BLOB_BYTES_MAX && blocks.tiles() <= PIECES_MAX
        });
        let blocks = allowed.min_by_key(|blocks| blocks.edge().abs_diff(tile.min(1 << 20)))?;
        let penalty = grid.penalty().map(<[u32]>::to_vec);
        let (strength_max, remainders) = (grid.strength_max(), grid.remainders());
        let cut = GridCut {
            penalty,
            strength_max,
            remainders,
            score_shift: grid.score_shift(),
            has_costs,
            has_trust,
            has_offsets: true,
            block: blocks.edge(),
        };
        Some((cut, blocks.tiles()))
    }

    pub fn bytes(&self, shape: Shape) -> Option<u64> {
        let blocks = self.blocks(shape).filter(|blocks| blocks.tiles() <= PIECES_MAX)?;
        let of_block =
            |block| block_bytes(blocks.rect(TileId(block)), shape.labels, self.has_costs, self.has_trust) as u64;
        Some((0..blocks.tiles()).map(of_block).sum())
    }

    pub fn encode(&self, grid: &dyn Grid, piece: u32) -> Result<Vec<u8>, InputError> {
        let block = self.blocks(grid.shape()).expect("the plan is this grid's").rect(TileId(piece));
        let mut patch = Patch::default();
        grid.read(block, &mut patch)?;
        let mut content = Vec::with_capacity(block_bytes(block, grid.shape().labels, self.has_costs, self.has_trust));
        content.extend(patch.scores.iter().flat_map(|score| score.to_le_bytes()));
        content.extend(patch.across.iter().chain(&patch.along).flat_map(|strength| strength.to_le_bytes()));
        if self.has_costs {
            content
                .extend(seamline_grid_marginals::fine_costs(grid, block)?.iter().flat_map(|cost| cost.to_le_bytes()));
        }
        if self.has_trust {
            content.extend(grid.trust(block)?);
        }
        content.extend(grid.offset(block)?.to_le_bytes());
        Ok(content)
    }

    /// The grid, and the size of its largest piece.
    pub fn open(&self, shape: Shape, shelf: Shelf) -> Result<(Opened, u64), InputError> {
        let blocks = self.blocks(shape).filter(|blocks| blocks.tiles() as usize == shelf.pieces());
        let blocks = blocks.ok_or_else(|| shelf.invalid("its description breaks the limits of a model"))?;
        Ok((
            Opened::Grid(Arc::new(UploadedGrid { cut: self.clone(), blocks, shelf })),
            largest_bytes(blocks, self.has_costs, self.has_trust) as u64,
        ))
    }

    /// The blocks, if the description keeps all that a [`Grid`] promises.
    fn blocks(&self, shape: Shape) -> Option<Tiling> {
        let labels = Some(shape.labels).filter(|labels| (2..=LABELS_MAX).contains(labels))?;
        let blocks = Tiling::new(shape, self.block).filter(|_| self.block <= 1 << 20)?;
        let table = self.penalty.as_deref();
        let penalty_max = table.and_then(|table| table.iter().copied().max()).unwrap_or(1).max(1);
        let has_edges_in_range = if self.score_shift > 0 {
            self.strength_max.max(penalty_max) <= EDGE_UNITS_MAX
        } else {
            u64::from(self.strength_max.max(1)) * u64::from(penalty_max) <= u64::from(EDGE_COST_MAX)
        };
        let sound = table.is_none_or(|table| table.len() == labels * labels)
            && has_edges_in_range
            && self.score_shift <= SCORE_SHIFT_MAX
            && largest_bytes(blocks, self.has_costs, self.has_trust) <= BLOB_BYTES_MAX;
        sound.then_some(blocks)
    }
}

fn block_bytes(block: Rect, labels: usize, has_costs: bool, has_trust: bool) -> usize {
    block.area() * labels * (size_of::<i16>() + usize::from(has_costs) * size_of::<f32>())
        + (2 * block.area() + block.height + block.width) * size_of::<u32>()
        + usize::from(has_trust) * block.area()
        + size_of::<i128>()
}

fn largest_bytes(blocks: Tiling, has_costs: bool, has_trust: bool) -> usize {
    block_bytes(blocks.rect(TileId(0)), blocks.shape().labels, has_costs, has_trust)
}

struct UploadedGrid {
    cut: GridCut,
    blocks: Tiling,
    shelf: Shelf,
}

impl UploadedGrid {
    fn block(&self, id: TileId) -> Result<Arc<bytes::Bytes>, InputError> {
        let missing = if self.cut.has_offsets { 0 } else { size_of::<i128>() };
        self.shelf.block(
            id.0,
            block_bytes(self.blocks.rect(id), self.shape().labels, self.cut.has_costs, self.cut.has_trust) - missing,
        )
    }
}

impl Grid for UploadedGrid {
    fn name(&self) -> &str {
        &self.shelf.name
    }

    fn shape(&self) -> Shape {
        self.blocks.shape()
    }

    fn penalty(&self) -> Option<&[u32]> {
        self.cut.penalty.as_deref()
    }

    fn strength_max(&self) -> u32 {
        self.cut.strength_max
    }

    fn remainders(&self) -> Remainders {
        self.cut.remainders
    }

    fn score_shift(&self) -> u32 {
        self.cut.score_shift
    }

    /// That of a block counts as its first pixel's.
    fn offset(&self, rect: Rect) -> Result<i128, InputError> {
        let mut sum = 0i128;
        for id in self.blocks.covering(rect) {
            let block = self.blocks.rect(id);
            if self.cut.has_offsets && block.top >= rect.top && block.left >= rect.left {
                let content = self.block(id)?;
                sum = sum.wrapping_add(i128::from_le_bytes(*content.last_chunk().expect("a block ends with it")));
            }
        }
        Ok(sum)
    }

    fn costs(&self, rect: Rect) -> Result<Vec<f64>, InputError> {
        if !self.cut.has_costs {
            return Err(self.shelf.invalid("its blocks lack the costs that this job needs"));
        }
        let labels = self.shape().labels;
        let mut costs = vec![0.0; rect.area() * labels];
        for id in self.blocks.covering(rect) {
            let (block, content) = (self.blocks.rect(id), self.block(id)?);
            let stored = &content[block_bytes(block, labels, false, false) - size_of::<i128>()..];
            copy((stored, block), (&mut costs, rect), labels, |bytes| f32::from_le_bytes(bytes).into());
        }
        Ok(costs)
    }

    fn trust(&self, rect: Rect) -> Result<Vec<u8>, InputError> {
        let mut trust = vec![u8::MAX; rect.area()];
        for id in self.blocks.covering(rect).filter(|_| self.cut.has_trust) {
            let (block, content) = (self.blocks.rect(id), self.block(id)?);
            let start = block_bytes(block, self.shape().labels, self.cut.has_costs, false) - size_of::<i128>();
            copy((&content[start..], block), (&mut trust, rect), 1, u8::from_le_bytes);
        }
        Ok(trust)
    }

    /// The blobs cannot change, but the files that they came from could, and a job's records must not tell them apart.
    fn can_change(&self) -> bool {
        true
    }

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        let labels = self.shape().labels;
        patch.resize(rect, labels);
        let wider = |rect: Rect| Rect { width: rect.width + 1, ..rect };
        let taller = |rect: Rect| Rect { height: rect.height + 1, ..rect };
        for id in self.blocks.covering(rect) {
            let block = self.blocks.rect(id);
            let content = self.block(id)?;
            let (scores, strengths) = content.split_at(block.area() * labels * size_of::<i16>());
            let (across, along) = strengths.split_at(wider(block).area() * size_of::<u32>());
            copy((scores, block), (&mut patch.scores, rect), labels, i16::from_le_bytes);
            copy((across, wider(block)), (&mut patch.across, wider(rect)), 1, u32::from_le_bytes);
            copy((along, taller(block)), (&mut patch.along, taller(rect)), 1, u32::from_le_bytes);
        }
        if patch.across.iter().chain(&patch.along).any(|&strength| strength > self.cut.strength_max) {
            return Err(self.shelf.invalid("a strength is larger than its description allows"));
        }
        Ok(())
    }
}

/// Copies where two arrays overlap. Each covers a rectangle, with `depth` values to a cell.
pub(super) fn copy<T, const N: usize>(
    (from, source): (&[u8], Rect),
    (to, target): (&mut [T], Rect),
    depth: usize,
    decode: impl Fn([u8; N]) -> T,
) {
    let Some(both) = source.intersection(target) else { return };
    let start = |rect: Rect, y: u64| ((y - rect.top) as usize * rect.width + (both.left - rect.left) as usize) * depth;
    for y in both.top..both.bottom() {
        let row = &mut to[start(target, y)..][..both.width * depth];
        row.iter_mut().zip(&from.as_chunks().0[start(source, y)..]).for_each(|(to, &from)| *to = decode(from));
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Cut, Upload, tests::upload};
    use super::*;
    use crate::{About, Form, Goal};

    #[test]
    fn any_rectangle_reads_as_in_the_original() {
        let (original, upload, blobs) = upload("mosaic:70x101,seed=3", Goal::Label);
        let (copy, _) = upload.open(blobs).unwrap();
        for (top, left, height, width) in
            [(0, 0, 70, 101), (31, 31, 2, 2), (32, 64, 32, 32), (69, 5, 1, 96), (9, 100, 60, 1)]
        {
            let (rect, mut wanted, mut found) = (Rect { top, left, height, width }, Patch::default(), Patch::default());
            original.grid().unwrap().read(rect, &mut wanted).unwrap();
            copy.grid().unwrap().read(rect, &mut found).unwrap();
            assert!(wanted == found, "{rect:?}");
        }
    }

    #[test]
    fn a_description_that_lies_is_bad_input() {
        let (_, good, blobs) = upload("mosaic:40x40,seed=3", Goal::Label);
        let shaped = |height, labels| {
            let form = Form::Grid(Shape { height, width: 40, labels });
            Upload { about: About { form, ..good.about.clone() }, ..good.clone() }
        };
        let cut = |penalty, strength_max, block| Upload {
            cut: Cut::Grid(GridCut {
                penalty,
                strength_max,
                remainders: Remainders::default(),
                score_shift: 0,
                has_costs: false,
                has_trust: false,
                has_offsets: true,
                block,
            }),
            ..good.clone()
        };
        let read = |upload: &Upload| {
            let grid = upload.open(blobs.clone())?.0.grid().unwrap().clone();
            grid.read(grid.shape().rect(), &mut Patch::default())
        };
        assert_eq!(read(&cut(None, 1000, 32)), Ok(()));
        for lie in [
            shaped(41, 180),
            shaped(u64::MAX, 180),
            shaped(40, 0),
            cut(None, 1000, 0),
            cut(None, 1, 32),
            cut(None, u32::MAX, 32),
            cut(Some(vec![1; 7]), 1000, 32),
        ] {
            assert!(matches!(read(&lie), Err(InputError::Invalid(_))), "{lie:?}");
        }
    }
}
