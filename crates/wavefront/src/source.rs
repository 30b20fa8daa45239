//! Reads a group's costs and weights from the model's planes, as rows that are slanted so that their columns are diagonals.

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use seamline_model::planes::{Block, Costs, Limit, SIDE};
use seamline_model::simd::Simd;
use seamline_model::{Planes, Side};

use crate::lanes::{LANES, Narrow, Rows, Vector, Words, splat};
use crate::layout::{Layout, Slant};
use crate::model::Model;

/// The strongest edge of a tile can charge at most this in rough units.
const CAP_MAX: u32 = 1 << 12;

/// The words in a row of a [`Canvas`]. A group's are the middle third.
const PITCH: usize = 3 * LANES;

/// How a tile's numbers become rough ones.
#[derive(Clone, Copy)]
pub(crate) struct Scale {
    /// A rough unit is 2^this of the job's.
    pub shift: u32,
    /// The most that an edge charges.
    pub cap: i16,
    /// Costs are lowered to this, at which a label is beaten whatever its neighbours are.
    pub clip: i16,
}

impl Scale {
    pub fn of(model: &Model, planes: &Planes) -> Scale {
        let most = |strengths: &[u32]| {
            model.isa.run(
                #[inline(always)]
                || strengths.iter().fold(0, |most, &it| it.max(most)),
            )
        };
        let weight = model.weight(most(&planes.across).max(most(&planes.along)));
        let shift = (weight * model.weights_max()).div_ceil(CAP_MAX).next_power_of_two().ilog2();
        let cap = ((weight >> shift) * model.weights_max()) as i16;
        Scale { shift, cap, clip: 4 * cap + cap / 4 + 1 }
    }
}

/// The blocks of the model that a group touches.
pub(crate) struct Blocks<'a> {
    /// Each with the place of its first pixel on a canvas.
    blocks: Vec<(Block<'a>, usize)>,
}

/// Where blocks are written side by side, each row one word further on than the last.
pub(crate) struct Canvas(Vec<u16>);

impl Canvas {
    pub fn new() -> Self {
        Canvas(vec![0; (LANES + 1) * PITCH])
    }

    #[inline(always)]
    fn row(&self, row: usize) -> &[u16] {
        &self.0[row * PITCH + LANES..][..LANES]
    }
}

impl<'a> Blocks<'a> {
    /// Clears what they leave of the `canvas`, which lies beyond the tile and so costs nothing.
    pub fn under(costs: &'a Costs<'a>, layout: Layout, slant: Slant, canvas: &mut Canvas) -> Self {
        let mut blocks = Vec::with_capacity(8);
        for row in layout.rows(slant).step_by(SIDE) {
            let left = slant.left - row as isize;
            let first = (left + 1 - SIDE as isize).max(0) as usize / SIDE;
            let end = ((left + LANES as isize).clamp(0, layout.width as isize) as usize).div_ceil(SIDE);
            for column in first..end {
                let place = (row * PITCH + LANES + column * SIDE).wrapping_add_signed(-left);
                blocks.push((costs.block((slant.top + row) / SIDE, column), place));
            }
        }
        if slant.left < LANES as isize || slant.left as usize + LANES > layout.width || layout.rows(slant).len() < LANES
        {
            canvas.0.fill(0);
        }
        Blocks { blocks }
    }

    /// Marks all labels that cost less than `limit` somewhere, and perhaps others.
    pub fn contenders(&self, limit: &Limit, is_contender: &mut [bool]) {
        self.blocks.iter().for_each(|(block, _)| block.contenders(limit, is_contender));
    }

    /// The costs that `write` gives for each block, lowered to `clip`.
    #[inline(always)]
    pub fn read<S: Simd>(
        &self,
        write: impl Fn(&Block<'_>, &mut [u16], usize),
        clip: i16,
        canvas: &mut Canvas,
        rows: &mut Rows,
    ) {
        for (block, place) in &self.blocks {
            write(block, &mut canvas.0[*place..], PITCH + 1);
        }
        for row in 0..LANES {
            let costs = fearless_simd::u16x32::from_slice(S::proof(), canvas.row(row));
            rows[row] = costs.min(clip as u16).cast_signed().stored();
        }
    }
}

/// A group's part of something that each pixel of the tile has, row by row.
#[inline(always)]
pub(crate) fn read_rows<T: Copy>(
    all: &[T],
    (layout, slant): (Layout, Slant),
    beyond: i16,
    word: impl Fn(T) -> i16,
    rows: &mut Rows,
) {
    rows[layout.rows(slant).end..].fill(Words([beyond; LANES]));
    for row in layout.rows(slant) {
        let (places, left) = layout.inside(slant, row, LANES);
        let own = &all[(slant.top + row) * layout.width + left..][..places.len()];
        let mut words = [beyond; LANES];
        match <&[T; LANES]>::try_from(own) {
            Ok(own) => (0..LANES).for_each(|i| words[i] = word(own[i])),
            Err(_) => words[places].iter_mut().zip(own).for_each(|(place, &it)| *place = word(it)),
        }
        rows[row].0 = words;
    }
}

/// So many `bits` of each of 32 words, from bit `first` on, after they have been multiplied by `factor`.
#[inline(always)]
fn narrowed<S: Simd>(words: &[u32], factor: u32, first: u32, bits: u32) -> Narrow<S> {
    let mut halves = [u32x16::splat(S::proof(), 0); 2];
    for i in 0..2 {
        halves[i] = ((u32x16::from_slice(S::proof(), &words[16 * i..][..16]) * factor) >> first) & ((1 << bits) - 1);
    }
    halves[0].relaxed_narrow(halves[1]).cast_signed()
}

/// Some bits of the weights on one side of a group's pixels, as for [`narrowed`]. Edges that leave the tile have none.
#[inline(always)]
pub(crate) fn read_weights<S: Simd>(
    (model, planes): (&Model, &Planes),
    (layout, slant): (Layout, Slant),
    side: Side,
    (first, bits): (u32, u32),
    rows: &mut Rows,
) {
    let (width, ahead) = (layout.width, usize::from(side.is_first()));
    // An edge is named by its second pixel.
    let (strengths, stride, top, left) = match side.is_upright() {
        true => (&planes.across, width + 1, slant.top, slant.left + ahead as isize),
        false => (&planes.along, width, slant.top + ahead, slant.left),
    };
    let least = isize::from(side.is_upright());
    for row in 0..LANES {
        let (y, x) = (top + row, left - row as isize);
        let (start, end) = (x.max(least), (x + LANES as isize).min(width as isize));
        rows[row] = if y >= layout.height || start >= end || (y == 0 && !side.is_upright()) {
            Words::default()
        } else if end - start == LANES as isize {
            narrowed::<S>(&strengths[y * stride + start as usize..][..LANES], model.weight(1), first, bits).stored()
        } else {
            let (mut words, length) = ([0; LANES], (end - start) as usize);
            words[(start - x) as usize..][..length]
                .copy_from_slice(&strengths[y * stride + start as usize..][..length]);
            narrowed::<S>(&words, model.weight(1), first, bits).stored()
        };
    }
}

/// A word for each cell of a group, in all of its lanes.
#[inline(always)]
pub(crate) fn by_cell<S: Simd>(words: [i16; 4]) -> Narrow<S> {
    let pieces = words.map(
        #[inline(always)]
        |word| splat::<S>(word).split().0.split().0,
    );
    pieces[0].combine(pieces[1]).combine(pieces[2].combine(pieces[3]))
}

/// The strength of the edge on one side of a pixel.
#[inline(always)]
pub(crate) fn strength(planes: &Planes, width: usize, (y, x): (usize, usize), side: Side) -> u32 {
    let ahead = usize::from(side.is_first());
    if side.is_upright() { planes.across[y * (width + 1) + x + ahead] } else { planes.along[(y + ahead) * width + x] }
}
