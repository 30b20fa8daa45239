//! Builds a subproblem from the model, a few blocks at a time, so that dense scores never leave the cache.
//!
//! After round 1 the trouble is mostly in a few blocks. So one that was kept whole is not read until it wakes.

use std::mem::{swap, take};

use bytemuck::cast_slice;
use seamline_model::{Grid, InputError, Label, Patch, Rect, Side};
use seamline_wavefront::{BlockFlows, Flows};
use twox_hash::XxHash3_64;

use super::block::{Block, Input, Rim, axis};
use super::keep::KeptBlock;
use super::palette::{Palette, Translation};
use super::screening::{Choice, Demands, OVERRUN, Scores, Screened, screen, screen_curved};
use super::{Beyond, EDGE, Subproblem};
use crate::penalty::Way;
use crate::simd::{LANES, Lanes, Word, sized, vectorised};
use crate::units::Units;

/// The blocks in one read of the model. With 180 labels their scores take 360 KiB, which a core's own cache holds.
pub(crate) const BLOCKS_IN_PATCH: usize = 4;

/// What a block's palette is to be.
#[derive(Clone, Copy)]
enum Wish<'a> {
    Any,
    Same(&'a Palette),
    Wider(&'a Palette),
}

pub(crate) struct Loader<'a, W> {
    grid: &'a dyn Grid,
    units: &'a Units<W>,
    rect: Rect,
    /// By [`Side`]. The edges that cross a side with nothing beyond it are left out of the subproblem.
    beyond: &'a [Option<Beyond<W>>; 4],
    /// Whether palettes keep apart the labels that tie in any part of a block, and not only in a flat one.
    pub counts_ties: bool,
    patch: Patch,
    /// The part of the subproblem that is in `patch`.
    part: Rect,
}

impl<'a, W: Word> Loader<'a, W> {
    pub fn new(grid: &'a dyn Grid, units: &'a Units<W>, rect: Rect, beyond: &'a [Option<Beyond<W>>; 4]) -> Self {
        Loader { grid, units, rect, beyond, counts_ties: false, patch: Patch::default(), part: Rect::default() }
    }

    /// From what the last round [kept](Subproblem::keep), if anything, and its labels.
    ///
    /// The blocks that it reads are awake: the flat ones, and those whose kept term of the bound is of no use.
    pub fn load(&mut self, state: &'a [u8], labels: Option<&[Label]>) -> Result<Subproblem<'a, W>, InputError> {
        let blocks = Vec::with_capacity(self.rect.height.div_ceil(EDGE) * self.rect.width.div_ceil(EDGE));
        let mut subproblem = Subproblem { units: self.units, rect: self.rect, blocks, state };
        let mut at = 0;
        if state.is_empty() {
            self.grid.expect(self.rect.grown(1, self.grid.shape().rect()));
        }
        for part in self.parts() {
            for place in pieces(part, EDGE, EDGE) {
                let kept = KeptBlock::next(state, &mut at, self.units.labels);
                let wish = kept.as_ref().map_or(Wish::Any, |kept| Wish::Same(&kept.palette));
                let mut block = match kept.as_ref().and_then(|kept| kept.unread(place)) {
                    Some(block) => block,
                    None => self.block(part, place, wish, labels)?,
                };
                self.join(&mut block);
                // With nothing to start from, the next thing that happens to the blocks is a pass over all of them.
                if labels.is_some() || !state.is_empty() {
                    block.start_messages();
                }
                kept.inspect(|kept| kept.restore(&mut block, self.units));
                subproblem.blocks.push(block);
            }
        }
        // A block's term of the bound rests on the messages that it sent to its left and above.
        for index in 0..subproblem.blocks.len() {
            let mut behind = [Side::Left, Side::Top].into_iter().filter_map(|side| subproblem.beside(index, side));
            let has_lost = behind.any(|other| subproblem.blocks[other].unread.is_none());
            let block = &mut subproblem.blocks[index];
            block.is_awake |= has_lost || block.input.is_flat;
        }
        self.read_awake(&mut subproblem)?;
        Ok(subproblem)
    }

    /// Reads the blocks that have woken for the first time.
    pub fn read_awake(&mut self, subproblem: &mut Subproblem<'_, W>) -> Result<(), InputError> {
        let is_due = |block: &&mut Block<W>| block.is_awake && block.unread.is_some();
        let mut due: Vec<_> = subproblem.blocks.iter_mut().filter(is_due).collect();
        let strip = |block: &Block<W>| (block.top, block.left / (BLOCKS_IN_PATCH * EDGE));
        for run in due.chunk_by_mut(|a, b| strip(a) == strip(b) && a.left + EDGE == b.left) {
            let part = Rect { width: run.iter().map(|block| block.width).sum(), ..run[0].place() };
            for old in run {
                let mut block = self.reread(part, old, Wish::Same(&old.palette), None)?;
                block
                    .edges
                    .iter_mut()
                    .zip(&mut old.edges)
                    .for_each(|(new, old)| swap(&mut new.messages, &mut old.messages));
                (block.rims, block.bound) = (take(&mut old.rims), old.bound);
                **old = block;
            }
        }
        Ok(())
    }

    /// Gives a block more lanes, first for the `labels` that are in use around it. Without those it gets all.
    ///
    /// A new lane starts with the rest lane's messages and costs at least as much, so the bound can only rise.
    pub fn widen(
        &mut self,
        subproblem: &mut Subproblem<'_, W>,
        index: usize,
        labels: Option<&[Label]>,
    ) -> Result<(), InputError> {
        let old = &subproblem.blocks[index];
        let mut block = match labels {
            Some(_) => self.reread(old.place(), old, Wish::Wider(&old.palette), labels)?,
            None => self.reread(old.place(), old, Wish::Same(&Palette::whole(self.units.labels)), None)?,
        };
        self.join(&mut block);
        block.start_messages();
        vectorised!(self.units.isa, S => {
            let translation = Translation::<W>::between(&old.palette, &block.palette);
            for (new, edges) in block.edges.iter_mut().zip(&old.edges) {
                // Lanes beyond the last label start as the rest too: with a table, the cap may be more than is due.
                let m = old.vectors();
                let message = |edge| (edges.message(edge, m), edges.message(edge, m)[m - 1][LANES - 1]);
                translation.apply_all::<S>(edges.strengths.len(), message, |edge| edge, &mut new.messages);
            }
        });
        subproblem.blocks[index] = block;
        Ok(())
    }

    /// Starts the messages of the blocks that `flows` covers from those. All blocks wake, since a sleeping one's
    /// term of the bound rests on the messages around it.
    pub fn start_from(&mut self, subproblem: &mut Subproblem<'_, W>, flows: &dyn Flows) -> Result<(), InputError> {
        let place = |block: &Block<W>| (block.top / EDGE, block.left / EDGE);
        subproblem.blocks.iter_mut().for_each(|block| block.is_awake = true);
        self.read_awake(subproblem)?;
        let named = flows.labels();
        let mut planes: Vec<_> = (0..=named.len()).map(|_| BlockFlows::default()).collect();
        let used = named.len() + usize::from(named.len() < self.units.labels);
        for block in subproblem.blocks.iter_mut().filter(|block| flows.covers(place(block))) {
            planes[..used].iter_mut().enumerate().for_each(|(plane, it)| flows.write(plane, place(block), it));
            block.start_messages();
            let lanes: Vec<usize> = named.iter().map(|&label| block.palette.lane(label)).collect();
            for (pixel @ (y, x), side) in block.edges_ahead() {
                let flow = |it: &BlockFlows| if side.is_upright() { it.across[y][x + 1] } else { it.along[y + 1][x] };
                let least = planes[..used].iter().map(flow).min().unwrap_or(0);
                let cap = self.units.penalty.cap(block.strength(pixel, side));
                let word = |plane: usize| W::of(flow(&planes[plane]).abs_diff(least).min(cap.get()));
                let singles = block.palette.singles().len();
                let message = block.message_mut(pixel, side).as_flattened_mut();
                message.fill(if used > named.len() { word(named.len()) } else { cap });
                for (plane, &lane) in lanes.iter().enumerate() {
                    message[lane] = if lane < singles { word(plane) } else { word(plane).min(message[lane]) };
                }
            }
        }
        Ok(())
    }

    /// The parts of the subproblem that are read at once, row by row.
    fn parts(&self) -> impl Iterator<Item = Rect> + use<W> {
        let columns = self.rect.width.div_ceil(EDGE).min(BLOCKS_IN_PATCH);
        pieces(Rect { top: 0, left: 0, ..self.rect }, BLOCKS_IN_PATCH / columns * EDGE, columns * EDGE)
    }

    /// A block again, which must read as it did before.
    fn reread(
        &mut self,
        part: Rect,
        old: &Block<W>,
        wish: Wish<'_>,
        labels: Option<&[Label]>,
    ) -> Result<Block<W>, InputError> {
        let block = self.block(part, old.place(), wish, labels)?;
        match block.input.hash == old.input.hash {
            true => Ok(block),
            false => Err(InputError::changed_near(self.grid, self.rect)),
        }
    }

    /// A block with no messages and no seams. It lies in `part`, which is read unless it is in the patch.
    fn block(
        &mut self,
        part: Rect,
        place: Rect,
        wish: Wish<'_>,
        labels: Option<&[Label]>,
    ) -> Result<Block<W>, InputError> {
        if std::mem::replace(&mut self.part, part) != part {
            let rect = Rect { top: self.rect.top + part.top, left: self.rect.left + part.left, ..part };
            self.grid.read(rect, &mut self.patch)?;
            self.patch.scores.extend([0; OVERRUN]);
        }
        Ok(self.build(place, wish, labels))
    }

    /// From the patch.
    fn build(&self, place: Rect, wish: Wish<'_>, labels: Option<&[Label]>) -> Block<W> {
        let (units, Rect { height, width, .. }) = (self.units, place);
        let (y, x) = ((place.top - self.part.top) as usize, (place.left - self.part.left) as usize);
        let mut buffers = [[0; EDGE * (EDGE + 1)]; 2];
        let [across, down] = &mut buffers;
        let across = window(&self.patch.across, self.part.width + 1, (y, x), (height, width + 1), across);
        let down = window(&self.patch.along, self.part.width, (y, x), (height + 1, width), down);
        let stride = self.part.width * units.labels;
        let words = &self.patch.scores[y * stride + x * units.labels..];
        let mut hash = 0;
        if self.grid.can_change() {
            let rows = words.chunks(stride).take(height).map(|row| cast_slice(&row[..width * units.labels]));
            let parts = [cast_slice(across), cast_slice(down)].into_iter().chain(rows);
            hash = parts.map(XxHash3_64::oneshot).fold(0, mix);
        }

        let old = if let Wish::Wider(old) = wish { Some(old) } else { None };
        let corner = place.top as usize * self.rect.width + place.left as usize;
        let demands = Demands {
            required: &self.required(place, old.map(Palette::singles), labels),
            lanes_before: old.map_or(0, |old| old.vectors() * LANES),
            labels: labels.map(|labels| (&labels[corner..], self.rect.width)),
            is_potts: units.penalty.is_potts(),
            counts_ties: self.counts_ties,
        };
        let choice = if let Wish::Same(palette) = wish { Choice::Given(palette) } else { Choice::Smallest(demands) };
        let scores = Scores { words, stride, height, width, labels: units.labels };
        let (strength, edges) = vectorised!(units.isa, _S => {
            let sum = |strengths: &[u32]| strengths.iter().map(|&strength| u64::from(strength)).sum::<u64>();
            let in_use = |strengths: &[u32]| strengths.iter().map(|&strength| u32::from(strength > 0)).sum::<u32>();
            (sum(across) + sum(down), in_use(across) + in_use(down))
        });
        let cap = strength.div_ceil(edges.max(1).into()) as u32 * units.penalty.step * units.penalty.largest_usual;
        let Screened { palette, costs, is_flat, ceiling } =
            if units.is_curved { screen_curved } else { screen }(units.isa, scores, cap >> units.score_shift(), choice);

        // The edges to the left and above are those of other blocks.
        let others = across.iter().step_by(width + 1).chain(&down[..width]).map(|&other| u64::from(other)).sum::<u64>();
        let ceiling = (ceiling << units.score_shift()) - (strength - others) as i64 * i64::from(units.penalty.floor);
        let mut block = Block {
            costs,
            input: Input { ceiling, hash, is_flat },
            is_awake: true,
            ..Block::without_messages(place, palette)
        };
        vectorised!(units.isa, S => {
            block.table = block.palette.merge::<S, W>(&units.penalty, units.labels);
            for (edges, strengths) in block.edges.iter_mut().zip([across, down]) {
                for (own, &strength) in edges.strengths.iter_mut().zip(strengths) {
                    *own = units.strength(strength);
                }
            }
        });
        for side in
            Side::ALL.into_iter().filter(|&side| self.is_outer(place, side) && self.beyond[side as usize].is_none())
        {
            block.edges_along(side).for_each(|edge| block.edges[axis(side)].strengths[edge] = W::ZERO);
        }
        block.is_even = [block.has_all_edges(Way::Forward), block.has_all_edges(Way::Backward)];
        block
    }

    /// The labels that a block's palette must have: those that it had, and those in use in it and right beside it.
    fn required(&self, place: Rect, singles: Option<&[Label]>, labels: Option<&[Label]>) -> Vec<Label> {
        let mut required = singles.unwrap_or_default().to_vec();
        let Some(labels) = labels else { return required };
        let (top, left) = (place.top as usize, place.left as usize);
        let columns = left.saturating_sub(1)..self.rect.width.min(left + place.width + 1);
        for y in top.saturating_sub(1)..self.rect.height.min(top + place.height + 1) {
            required.extend(&labels[y * self.rect.width..][columns.clone()]);
        }
        for side in Side::ALL.into_iter().filter(|&side| self.is_outer(place, side)) {
            let along = if side.is_upright() { top..top + place.height } else { left..left + place.width };
            required
                .extend(self.beyond[side as usize].as_ref().and_then(|beyond| beyond.labels.get(along)).unwrap_or(&[]));
        }
        required
    }

    fn is_outer(&self, place: Rect, side: Side) -> bool {
        match side {
            Side::Left => place.left == 0,
            Side::Top => place.top == 0,
            Side::Right => place.right() == self.rect.width as u64,
            Side::Bottom => place.bottom() == self.rect.height as u64,
        }
    }

    /// Joins a block's outer sides to the seams there.
    fn join(&self, block: &mut Block<W>) {
        let (n, all, place) = (block.vectors(), self.units.vectors(), block.place());
        for side in Side::ALL.into_iter().filter(|&side| self.is_outer(place, side)) {
            let Some(beyond) = &self.beyond[side as usize] else { continue };
            let translation = Translation::from_labels(self.units.labels, &block.palette);
            let mut own: [Vec<Lanes<W>>; 3] = std::array::from_fn(|_| vec![[W::ZERO; LANES]; block.length(side) * n]);
            vectorised!(self.units.isa, S => for (own, theirs) in own.iter_mut().zip([&beyond.multipliers, &beyond.steering]) {
                let message = |edge| (&theirs[(block.offset(side) + edge) * all..][..all], W::ZERO);
                translation.apply_all::<S>(block.length(side), message, |edge| edge, own);
            });
            let [multipliers, steering, seam_messages] = own;
            block.rims[side as usize] = Some(Rim { multipliers, steering, seam_messages });
        }
    }
}

/// The hash of two things in a row, from theirs.
pub(super) fn mix(first: u64, second: u64) -> u64 {
    (first.rotate_left(23) ^ second).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// Cuts a rectangle into pieces of at most `height` x `width`, row by row.
fn pieces(rect: Rect, height: usize, width: usize) -> impl Iterator<Item = Rect> {
    let row = move |top| (rect.left..rect.right()).step_by(width).map(move |left| Rect { top, left, height, width });
    (rect.top..rect.bottom()).step_by(height).flat_map(row).filter_map(move |piece| piece.intersection(rect))
}

/// Copies a rectangle of an array into the front of `buffer`.
fn window<'a>(
    array: &[u32],
    stride: usize,
    (y, x): (usize, usize),
    (height, width): (usize, usize),
    buffer: &'a mut [u32],
) -> &'a [u32] {
    let window = &mut buffer[..height * width];
    sized!(width, [16, 17] => for (row, copy) in (y..).zip(window.chunks_exact_mut(width)) {
        copy.copy_from_slice(&array[row * stride + x..][..width]);
    });
    window
}
