//! Between the levels of a pyramid: multipliers come down.
//!
//! For each label, the dual of a grid model is a flow along the edges, and a pixel's term of the bound is the least of
//! its costs plus the net flows into it. A coarse flow is *lifted* by spreading it evenly over a face, and interpolating
//! linearly between a cell's opposite faces. Every pixel of the cell then gets an equal share of the cell's net flow.
//! Any messages are a valid start for TRW-S, so a poor lift costs sweeps and never the bound's truth.

use bytes::Bytes;
use seamline_model::{Label, Rect, Side};
use serde::{Deserialize, Serialize};

use super::block::Block;
use super::palette::{Palette, Translation};
use super::{EDGE, Seams, Subproblem};
use crate::penalty::level;
use crate::resolution::{Resolution, places};
use crate::simd::{LANES, Lanes, Simd, Word, vectorised};

/// The bits of a flow along the strongest edge.
const FLOW_BITS: u32 = 7;

/// The flows on all the edges of a coarse level, in a byte each. Each is known only up to a constant.
///
/// Rounding moves a little cost between neighbouring cells, which is the kind of error that a few sweeps remove.
#[derive(Serialize, Deserialize)]
pub(crate) struct Flows {
    pub resolution: Resolution,
    /// Blocks in a row.
    columns: usize,
    blocks: Vec<BlockFlows>,
}

#[derive(Serialize, Deserialize)]
struct BlockFlows {
    singles: Vec<Label>,
    shape: (usize, usize),
    /// `[edge][lane]`, in the order of [`edges`].
    flows: Bytes,
}

/// Each edge that touches a block, once: those to the right of its pixels and below, then those on its other sides.
fn edges((height, width): (usize, usize)) -> impl Iterator<Item = ((usize, usize), Side)> {
    let ahead = places(height, width).flat_map(|pixel| [(pixel, Side::Right), (pixel, Side::Bottom)]);
    ahead.chain((0..height).map(|y| ((y, 0), Side::Left))).chain((0..width).map(|x| ((0, x), Side::Top)))
}

impl BlockFlows {
    /// The flow on one side of a cell.
    #[inline(always)]
    fn at(&self, (y, x): (usize, usize), side: Side, vectors: usize) -> &[Lanes<u8>] {
        let (height, width) = self.shape;
        let edge = match side {
            Side::Right => 2 * (y * width + x),
            Side::Bottom => 2 * (y * width + x) + 1,
            Side::Left if x > 0 => 2 * (y * width + x - 1),
            Side::Top if y > 0 => 2 * ((y - 1) * width + x) + 1,
            Side::Left => 2 * height * width + y,
            Side::Top => 2 * height * width + height + x,
        };
        &self.flows.as_chunks().0[edge * vectors..][..vectors]
    }
}

impl Flows {
    /// The most bytes in those of a level with so many cells, encoded.
    pub fn bytes_max(height: usize, width: usize, lanes: usize) -> usize {
        let (rows, columns) = (height.div_ceil(EDGE), width.div_ceil(EDGE));
        (2 * height * width + height * columns + width * rows) * lanes + rows * columns * (lanes + 8) + 64
    }
}

impl Subproblem<'_, u32> {
    /// One more sweep of all blocks. An edge's flow is half of its backward message less its forward one.
    pub fn sweep_to_flows(&mut self, resolution: Resolution) -> Flows {
        self.blocks.iter_mut().for_each(|block| block.is_awake = true);
        self.pass_forward(Seams::Open);
        let forward: Vec<_> = self.blocks.iter().map(|block| block.held(true)).collect();
        self.pass_backward();
        // A flow lies between 0 and its edge's cap.
        let dropped = self.units.cap_max.next_power_of_two().ilog2().saturating_sub(FLOW_BITS);
        let mut blocks = Vec::new();
        vectorised!(self.units.isa, _S => for (block, forward) in self.blocks.iter().zip(forward) {
            let (shape, lanes) = ((block.height, block.width), block.vectors() * LANES);
            let backward = block.held(false);
            let mut flows = vec![0; forward.len()];
            for (edge, (pixel, side)) in edges(shape).enumerate() {
                let cap = self.units.penalty.cap(block.strength(pixel, side));
                let messages = forward[edge * lanes..].iter().zip(&backward[edge * lanes..]);
                for (flow, (forward, backward)) in flows[edge * lanes..][..lanes].iter_mut().zip(messages) {
                    *flow = ((backward + cap - forward + (1 << dropped)) >> (dropped + 1)) as u8;
                }
            }
            blocks.push(BlockFlows { singles: block.palette.singles().to_vec(), shape, flows: flows.into() });
        });
        let resolution = Resolution { unit: resolution.unit / f64::from(1 << dropped), ..resolution };
        Flows { resolution, columns: self.columns(), blocks }
    }
}

impl Block<u32> {
    /// `[edge][lane]`: the messages of the pass that has just ended, forward or backward.
    fn held(&self, is_forward: bool) -> Vec<u32> {
        let n = self.vectors();
        let mut held = Vec::with_capacity((2 * self.height * self.width + self.height + self.width) * n * LANES);
        for (pixel, side) in edges((self.height, self.width)) {
            let rim = self.rims[side as usize].as_ref().filter(|_| self.outer_sides(pixel)[side as usize]);
            let along = if side.is_upright() { pixel.0 } else { pixel.1 };
            let message = match rim {
                Some(rim) if side.is_first() == is_forward => &rim.seam_messages[along * n..][..n],
                Some(rim) => &rim.multipliers[along * n..][..n],
                None => self.message(pixel, side),
            };
            held.extend_from_slice(message.as_flattened());
        }
        held
    }
}

impl<W: Word> Subproblem<'_, W> {
    /// Starts the messages of the `wanted` blocks from the flows of this level or a coarser one.
    pub fn lift(&mut self, flows: &Flows, resolution: Resolution, tile: Rect, wanted: impl Fn(usize) -> bool) {
        let units = self.units;
        let ratio = flows.resolution.cell / resolution.cell;
        vectorised!(units.isa, S => for (_, block) in self.blocks.iter_mut().enumerate().filter(|&(index, _)| wanted(index)) {
            let coarse = &flows.blocks[block.top / ratio / EDGE * flows.columns + block.left / ratio / EDGE];
            let palette = Palette::new(coarse.singles.clone(), units.labels);
            let lift = Lift { coarse, palette, resolutions: [flows.resolution, resolution], tile, largest: units.penalty.largest };
            block.start_messages();
            lift.fill::<S>(block);
        });
    }
}

/// The flows of one coarse block, on their way into a finer one that lies within it.
struct Lift<'a, W> {
    coarse: &'a BlockFlows,
    palette: Palette,
    /// The coarse one, then the fine one.
    resolutions: [Resolution; 2],
    tile: Rect,
    largest: W,
}

impl<W: Word> Lift<'_, W> {
    #[inline(always)]
    fn fill<S: Simd>(&self, block: &mut Block<W>) {
        let [from, to] = self.resolutions;
        let (ratio, n) = (from.cell / to.cell, block.vectors());
        let translation = Translation::<u16>::between(&self.palette, &block.palette);
        let [mut behind, mut ahead] = [(); 2].map(|()| vec![[0; LANES]; n]);
        let mut face = vec![[0; LANES]; self.palette.vectors()];
        let mut flow = vec![[0u32; LANES]; n];
        for (y, x) in places(block.height.div_ceil(ratio), block.width.div_ceil(ratio)) {
            let (row, column) = (block.top / ratio + y, block.left / ratio + x);
            let (rows, columns) = (ratio.min(block.height - y * ratio), ratio.min(block.width - x * ratio));
            for side in [Side::Right, Side::Bottom] {
                for (side, flow) in [(side, &mut ahead), (side.opposite(), &mut behind)] {
                    let bytes = self.coarse.at((row % EDGE, column % EDGE), side, face.len());
                    for (word, &byte) in face.as_flattened_mut().iter_mut().zip(bytes.as_flattened()) {
                        *word = byte.into();
                    }
                    translation.apply::<S>(&face, u8::MAX.into(), flow);
                }
                let (cell, pixels, faces, steps) = match side.is_upright() {
                    true => (row, self.tile.height, rows, columns),
                    false => (column, self.tile.width, columns, rows),
                };
                for along in 0..faces {
                    let part = to.span(cell * ratio + along, pixels).len();
                    let weight = Resolution::weight(self.resolutions, part, from.span(cell, pixels).len() * steps);
                    for step in 0..steps {
                        let weights = [weight * (steps - step - 1) as u64, weight * (step + 1) as u64];
                        let (down, across) = if side.is_upright() { (along, step) } else { (step, along) };
                        let pixel = (y * ratio + down, x * ratio + across);
                        let cap = (block.strength(pixel, side) * self.largest).get();
                        interpolate([&behind, &ahead], weights, &mut flow);
                        level::<S, u32>(&mut flow, cap);
                        for (message, flow) in block.message_mut(pixel, side).iter_mut().zip(&flow) {
                            *message = flow.map(W::of);
                        }
                    }
                }
            }
        }
    }
}

#[inline(always)]
fn interpolate([behind, ahead]: [&[Lanes<u16>]; 2], weights: [u64; 2], flow: &mut [Lanes<u32>]) {
    for ((flow, behind), ahead) in flow.iter_mut().zip(behind).zip(ahead) {
        for lane in 0..LANES {
            let sum = u64::from(behind[lane]) * weights[0] + u64::from(ahead[lane]) * weights[1];
            flow[lane] = (sum >> Resolution::WEIGHT_BITS) as u32;
        }
    }
}
