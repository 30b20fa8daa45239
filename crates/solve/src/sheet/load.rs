//! Builds a sheet from the model, a few blocks at a time, so that dense scores never leave the cache.

use std::hash::Hasher;

use seamline_model::{Grid, InputError, Label, Patch, Rect, Side};
use twox_hash::XxHash3_64;

use super::block::{Block, Edges, Rim, axis};
use super::keep::KeptBlock;
use super::palette::{Palette, Translation};
use super::survey::{OVERRUN, Scores, Survey};
use super::{Beyond, EDGE, Sheet};
use crate::penalty::Way;
use crate::simd::{LANES, Lanes, Simd, Word, vectorised};
use crate::units::Units;

/// The blocks in one read of the model.
pub(crate) const BLOCKS_IN_PATCH: usize = 8;

/// What a tile brings from its last round.
#[derive(Clone, Copy, Default)]
pub(crate) struct Prior<'a> {
    /// What [`Sheet::keep`] gave.
    pub state: &'a [u8],
    pub labels: Option<&'a [Label]>,
}

/// What a block's palette is to be.
#[derive(Clone, Copy)]
enum Wish<'a> {
    Any,
    Same(&'a [Label]),
    Wider(&'a Palette),
}

pub(crate) struct Loader<'a, W> {
    grid: &'a dyn Grid,
    units: &'a Units<W>,
    rect: Rect,
    /// By [`Side`]. The edges that cross a side with nothing beyond it are left out of the sheet.
    beyond: &'a [Option<Beyond<W>>; 4],
    patch: Patch,
    /// The part of the sheet that is in `patch`.
    part: Rect,
}

impl<'a, W: Word> Loader<'a, W> {
    pub fn new(grid: &'a dyn Grid, units: &'a Units<W>, rect: Rect, beyond: &'a [Option<Beyond<W>>; 4]) -> Self {
        Loader { grid, units, rect, beyond, patch: Patch::default(), part: Rect::default() }
    }

    /// The sheet, and a digest of what was read if that could ever change.
    pub fn load(&mut self, prior: Prior<'_>) -> Result<(Sheet<'a, W>, u64), InputError> {
        self.grid.expect(self.rect);
        let mut sheet = Sheet { units: self.units, rect: self.rect, blocks: Vec::new(), ceiling: 0 };
        let (mut state, mut digest) = (prior.state, XxHash3_64::new());
        let columns = sheet.columns().min(BLOCKS_IN_PATCH);
        let whole = Rect { top: 0, left: 0, ..self.rect };
        for part in pieces(whole, BLOCKS_IN_PATCH / columns * EDGE, columns * EDGE) {
            self.read(part)?;
            if self.grid.can_change() {
                digest.write(bytemuck::cast_slice(&self.patch.scores));
                digest.write(bytemuck::cast_slice(&self.patch.across));
                digest.write(bytemuck::cast_slice(&self.patch.along));
            }
            vectorised!(self.units.isa, S => for place in pieces(part, EDGE, EDGE) {
                let kept = KeptBlock::next(&mut state);
                let (mut block, ceiling) = self.block::<S>(place, kept.as_ref().map_or(Wish::Any, |kept| Wish::Same(kept.singles)), prior.labels);
                if let Some(kept) = kept {
                    kept.restore::<S, W>(&mut block, self.units);
                }
                sheet.blocks.push(block);
                sheet.ceiling += ceiling;
            });
        }
        Ok((sheet, digest.finish()))
    }

    /// Gives a block more lanes, first for the labels that are in use around it.
    ///
    /// A new lane starts with the rest lane's messages and costs at least as much, so the bound can only rise.
    pub fn widen(&mut self, sheet: &mut Sheet<'_, W>, index: usize, labels: &[Label]) -> Result<(), InputError> {
        let old = &sheet.blocks[index];
        let place = Rect { top: old.top as u64, left: old.left as u64, height: old.height, width: old.width };
        self.read(place)?;
        vectorised!(self.units.isa, S => {
            let old = &sheet.blocks[index];
            let (mut block, _) = self.block::<S>(place, Wish::Wider(&old.palette), Some(labels));
            let translation = Translation::new(&old.palette, &block.palette);
            for (new, edges) in block.edges.iter_mut().zip(&old.edges) {
                // Lanes beyond the last label start as the rest too: with a table, the cap may be more than is due.
                let messages = edges.messages.chunks_exact(old.vectors()).enumerate();
                let messages = messages.map(|(edge, old)| (old, old[old.len() - 1][LANES - 1], edge));
                translation.apply_all::<S>(messages, &mut new.messages);
            }
            sheet.blocks[index] = block;
        });
        Ok(())
    }

    fn read(&mut self, part: Rect) -> Result<(), InputError> {
        self.part = part;
        self.grid
            .read(Rect { top: self.rect.top + part.top, left: self.rect.left + part.left, ..part }, &mut self.patch)?;
        self.patch.scores.extend([0; OVERRUN]);
        Ok(())
    }

    /// A block with empty messages, and its part of the ceiling.
    #[inline(always)]
    fn block<S: Simd>(&mut self, place: Rect, wish: Wish<'_>, labels: Option<&[Label]>) -> (Block<W>, i64) {
        let (units, Rect { height, width, .. }) = (self.units, place);
        let (y, x) = ((place.top - self.part.top) as usize, (place.left - self.part.left) as usize);
        let across = window(&self.patch.across, self.part.width + 1, (y, x), (height, width + 1));
        let down = window(&self.patch.along, self.part.width, (y, x), (height + 1, width));
        let own = across.chunks_exact(width + 1).flat_map(|row| &row[1..]).chain(&down[width..]);
        let own_strength: u64 = own.map(|&strength| u64::from(strength)).sum();
        let strength = across.iter().chain(&down).map(|&strength| u64::from(strength)).sum::<u64>();
        let edges = across.iter().chain(&down).filter(|&&strength| strength > 0).count().max(1) as u64;
        let cap = strength.div_ceil(edges) as u32 * units.penalty.step * units.penalty.largest.get();

        let old = if let Wish::Wider(old) = wish { Some(old) } else { None };
        let required = self.required(place, old.map(Palette::singles), labels);
        let stride = self.part.width * units.labels;
        let words = bytemuck::cast_slice_mut(&mut self.patch.scores[y * stride + x * units.labels..]);
        let survey = Survey::new::<S>(Scores { words, stride, height, width, labels: units.labels }, cap);
        let (top, left, is_blank) = (place.top as usize, place.left as usize, survey.is_blank);
        let labels = labels.map(|labels| |y: usize, x: usize| labels[(top + y) * self.rect.width + left + x]);
        let palette = match wish {
            Wish::Same(singles) => Palette::new(singles.to_vec(), units.labels),
            _ if is_blank => Palette::whole(units.labels),
            _ => survey.choose::<S>(
                &required,
                old.map_or(0, |old| old.vectors() * LANES),
                labels,
                units.penalty.is_potts(),
            ),
        };
        let (costs, table) = (survey.costs::<S>(&palette), palette.merge::<S, W>(&units.penalty, units.labels));
        let ceiling = survey.ceiling - (own_strength * u64::from(units.penalty.floor)) as i64;

        let edges = [across, down].map(|strengths| Edges {
            messages: vec![[W::ZERO; LANES]; strengths.len() * palette.vectors()],
            strengths: strengths.into_iter().map(|strength| units.strength(strength)).collect(),
        });
        let mut block = Block {
            top,
            left,
            height,
            width,
            palette,
            costs,
            edges,
            table,
            rims: Default::default(),
            bound: 0,
            is_even: [false; 2],
            is_blank,
            is_awake: true,
        };
        for side in Side::ALL.into_iter().filter(|&side| self.is_outer(place, side)) {
            self.attach::<S>(&mut block, side);
        }
        block.is_even = [Way::Forward, Way::Backward].map(
            #[inline(always)]
            |way| block.has_all_edges(way),
        );
        (block, ceiling)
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

    /// Joins an outer side of a block to what lies beyond it.
    #[inline(always)]
    fn attach<S: Simd>(&self, block: &mut Block<W>, side: Side) {
        let Some(beyond) = &self.beyond[side as usize] else {
            for i in 0..block.length(side) {
                let edge = block.edge(block.pixel_along(side, i), side);
                block.edges[axis(side)].strengths[edge] = W::ZERO;
            }
            return;
        };
        let (n, all) = (block.vectors(), self.units.vectors());
        let translation = Translation::from_labels(self.units.labels, &block.palette);
        let mut own: [Vec<Lanes<W>>; 3] = std::array::from_fn(|_| vec![[W::ZERO; LANES]; block.length(side) * n]);
        for (own, theirs) in own.iter_mut().zip([&beyond.multipliers, &beyond.steering]) {
            let theirs = theirs[block.offset(side) * all..].chunks_exact(all).take(block.length(side));
            translation.apply_all::<S>(theirs.enumerate().map(|(edge, lanes)| (lanes, W::ZERO, edge)), own);
        }
        let [multipliers, steering, offers] = own;
        block.rims[side as usize] = Some(Rim { multipliers, steering, offers });
    }
}

/// Cuts a rectangle into pieces of at most `height` x `width`, row by row.
fn pieces(rect: Rect, height: usize, width: usize) -> impl Iterator<Item = Rect> {
    let row = move |top| (rect.left..rect.right()).step_by(width).map(move |left| Rect { top, left, height, width });
    (rect.top..rect.bottom()).step_by(height).flat_map(row).filter_map(move |piece| piece.intersection(rect))
}

#[inline(always)]
fn window(array: &[u32], stride: usize, (y, x): (usize, usize), (height, width): (usize, usize)) -> Vec<u32> {
    let mut window = Vec::with_capacity(height * width);
    for row in y..y + height {
        window.extend_from_slice(&array[row * stride + x..][..width]);
    }
    window
}
