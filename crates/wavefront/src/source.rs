//! Reads a group's costs and weights from the model's planes, as rows that are slanted so that their columns are diagonals.

use std::ops::Deref;
use std::rc::Rc;

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use seamline_model::planes::SLANT;
use seamline_model::simd::{Simd, prefetch};
use seamline_model::{Planes, Side};

use crate::lanes::{DEPTH, Diagonals, LANES, Narrow, Rows, Sum, Vector, Words, load, splat, store_diagonals};
use crate::layout::{GROUP_CELLS, Layout, Slant};
use crate::model::Model;
use crate::table::Ban;

/// The strongest edge of a tile can charge at most this in rough units.
const CAP_MAX: u32 = 1 << 12;

/// A forbidden pair is charged at most this in rough units. Two such charges and a clipped cost fit in a word.
const BAN_MAX: u32 = (1 << 13) - 1;

/// Under a rule, no edge is weaker than this part of the strongest. What that charges a forbidden pair must fit.
const WEAKEST_PART: u32 = 32;

/// Yet an edge keeps enough bits to charge this part of [`BAN_MAX`], or half of that.
const BAN_CAPS_MAX: u32 = 16;

/// How a tile's numbers become rough ones.
#[derive(Clone, Copy)]
pub(crate) struct Scale {
    /// A rough unit is 2^this of the job's.
    pub shift: u32,
    /// The most that an edge charges a pair that is allowed, and any pair.
    pub cap: i16,
    pub span: i16,
    /// Costs are lowered to this, at which a label is beaten whatever its neighbours are, unless it lies between a
    /// forbidden pair.
    pub clip: i16,
    pub ban: Ban,
}

impl Scale {
    pub fn of(model: &Model, planes: &Planes) -> Scale {
        const RUN: usize = 1024;
        let mut most = 0;
        for run in planes.across.chunks(RUN).chain(planes.along.chunks(RUN)) {
            most = model.isa.run(
                #[inline(always)]
                || run.iter().fold(most, |most, &it| it.max(most)),
            );
            if most >= model.strength_max {
                break;
            }
        }
        let (weight, ratio) = (model.weight(most), model.ban_ratio());
        let ban = (u64::from(weight) * u64::from(ratio.min(BAN_CAPS_MAX * WEAKEST_PART) / WEAKEST_PART)) as u32;
        let shift = (weight * model.weights_max()).div_ceil(CAP_MAX).max(ban.div_ceil(BAN_MAX));
        let shift = shift.next_power_of_two().ilog2();
        let cap = ((weight >> shift) * model.weights_max()) as i16;
        if ratio == 0 {
            return Scale { shift, cap, span: cap, clip: 4 * cap + cap / 4 + 1, ban: Ban::default() };
        }
        let times = ratio.min(BAN_CAPS_MAX * WEAKEST_PART);
        let ban = Ban { heaviest: (BAN_MAX / times) as i16, shift, times: times as i16 };
        let span = ban.charge(cap as u32) as i16;
        Scale { shift, cap, span, clip: 2 * span + 1, ban }
    }

    /// The most that an edge of this rough weight charges any pair.
    #[inline(always)]
    pub fn span_of(self, model: &Model, weight: u32) -> u32 {
        self.ban.charge(weight).max(weight * model.weights_max())
    }
}

/// The rough weights of a cell's edges. Those that leave the tile have none.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(crate) struct Weights {
    /// To the left of each diagonal, and to the right of the last.
    pub across: [Words; DEPTH + 1],
    pub above: Diagonals,
    pub below: Diagonals,
}

/// One cell's part of the weights of its group, which are read together.
#[derive(Clone, Default)]
pub(crate) struct CellWeights {
    pub group: Rc<[Weights; GROUP_CELLS]>,
    pub place: u8,
}

impl Deref for CellWeights {
    type Target = Weights;

    #[inline(always)]
    fn deref(&self) -> &Weights {
        &self.group[usize::from(self.place) % GROUP_CELLS]
    }
}

impl Weights {
    /// The mean of those that are above 0.
    #[inline(always)]
    pub fn usual<S: Simd>(&self) -> i32 {
        let (mut sum, mut count) = (Sum::<S>::new(), splat::<S>(0));
        for words in self.across[..DEPTH].iter().chain(&self.above) {
            sum.add(load(words));
            count += load::<S>(words).min(1);
        }
        sum.total() / i32::from(count.reduce_sum().max(1))
    }
}

/// Has `write` give a group's costs, and lowers them to `clip`.
#[inline(always)]
pub(crate) fn read_costs<S: Simd>(write: impl FnOnce(&mut [u16]), clip: i16, rows: &mut Rows) {
    const { assert!(SLANT == LANES) };
    write(bytemuck::cast_slice_mut(rows));
    for row in rows {
        *row = load::<S>(row).cast_unsigned().min(clip as u16).cast_signed().stored();
    }
}

/// A group's part of something that each pixel of the tile has, row by row. For `next`, see [`read_weights`].
#[inline(always)]
pub(crate) fn read_rows<S: Simd, T: Word>(
    all: &[T],
    (layout, slant): (Layout, Slant),
    beyond: i16,
    next: isize,
    rows: &mut Rows,
) {
    let columns = Narrow::<S>::from_fn(S::proof(), |lane| lane as i16);
    rows[layout.rows(slant).end..].fill(Words([beyond; LANES]));
    for row in layout.rows(slant) {
        let ((places, left), mut padded) = (layout.inside(slant, row, LANES), [T::default(); LANES]);
        let first = (slant.top + row) * layout.width + left;
        prefetch(all.as_ptr().wrapping_add(first + LANES / 2).wrapping_offset(next * (3 * LANES / 2) as isize));
        // The words beyond the row's ends are other rows', unless it is the first or the last.
        let words = first.checked_sub(places.start).and_then(|at| all[at..].first_chunk()).unwrap_or_else(|| {
            padded[places.clone()].copy_from_slice(&all[first..][..places.len()]);
            &padded
        });
        let is_inside = columns.simd_ge(places.start as i16) & columns.simd_lt(places.end as i16);
        rows[row] = is_inside.select(T::load::<S>(words), splat(beyond)).stored();
    }
}

/// What [`read_rows`] reads.
pub(crate) trait Word: Copy + Default {
    fn load<S: Simd>(words: &[Self; LANES]) -> Narrow<S>;
}

impl Word for u8 {
    #[inline(always)]
    fn load<S: Simd>(bytes: &[u8; LANES]) -> Narrow<S> {
        let (low, high) = fearless_simd::u8x32::load_array_ref(S::proof(), bytes).widen();
        low.combine(high).cast_signed()
    }
}

impl Word for i16 {
    #[inline(always)]
    fn load<S: Simd>(words: &[i16; LANES]) -> Narrow<S> {
        Narrow::load_array_ref(S::proof(), words)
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
/// Meanwhile it fetches those of the group that is read `next`, so many further on.
#[inline(always)]
pub(crate) fn read_weights<S: Simd>(
    (model, planes): (&Model, &Planes),
    (layout, slant): (Layout, Slant),
    side: Side,
    (first, bits): (u32, u32),
    next: isize,
    rows: &mut Rows,
) {
    let (width, ahead) = (layout.width, usize::from(side.is_first()));
    // An edge is named by its second pixel.
    let (strengths, stride, top, left) = match side.is_upright() {
        true => (&planes.across, width + 1, slant.top, slant.left + ahead as isize),
        false => (&planes.along, width, slant.top + ahead, slant.left),
    };
    let (least, factor) = (isize::from(side.is_upright()), model.weight(1));
    let fetch_next = |row: *const u32| {
        let later = row.wrapping_offset(next * (LANES + LANES / 4) as isize);
        [LANES / 4, 3 * LANES / 4].into_iter().for_each(|word| prefetch(later.wrapping_add(word)));
    };
    if left >= LANES as isize
        && left as usize + LANES <= width
        && top + LANES <= layout.height
        && top + least as usize > 0
    {
        let strengths = &strengths[top * stride + left as usize..];
        for row in 0..LANES {
            fetch_next(strengths.as_ptr().wrapping_add(row * (stride - 1)));
            rows[row] = narrowed::<S>(&strengths[row * (stride - 1)..][..LANES], factor, first, bits).stored();
        }
        return;
    }
    let columns = Narrow::<S>::from_fn(S::proof(), |lane| lane as i16);
    for row in 0..LANES {
        let (y, x) = (top + row, left - row as isize);
        fetch_next(strengths.as_ptr().wrapping_add(y * stride).wrapping_offset(x));
        let (start, end) = (x.max(least), (x + LANES as isize).min(width as isize));
        rows[row] = if y >= layout.height || start >= end || (y == 0 && !side.is_upright()) {
            Words::default()
        } else {
            // The words beyond the row's ends are other rows', unless it is the first or the last.
            let (at, mut padded) = ((y * stride).checked_add_signed(x), [0; LANES]);
            let words = at.and_then(|at| strengths.get(at..at + LANES)).unwrap_or_else(|| {
                let own = &strengths[y * stride..][start as usize..end as usize];
                padded[(start - x) as usize..][..own.len()].copy_from_slice(own);
                &padded
            });
            let is_inside = columns.simd_ge((start - x) as i16) & columns.simd_lt((end - x) as i16);
            is_inside.select(narrowed::<S>(words, factor, first, bits), splat(0)).stored()
        };
    }
}

/// The rough weights of the cells of a group.
#[inline(always)]
pub(crate) fn read_group_weights<S: Simd>(
    (model, planes): (&Model, &Planes),
    (layout, slant): (Layout, Slant),
    scale: Scale,
    group: &mut [Weights; GROUP_CELLS],
) {
    let mut rows = [Words::default(); LANES];
    for side in [Side::Left, Side::Top, Side::Bottom] {
        read_weights::<S>((model, planes), (layout, slant), side, (scale.shift, 16), 1, &mut rows);
        for (cell, weights) in group.iter_mut().enumerate() {
            let words = match side {
                Side::Left => &mut weights.across[..DEPTH],
                Side::Top => &mut weights.above,
                _ => &mut weights.below,
            };
            store_diagonals::<S>(&rows, cell, words);
        }
    }
    for cell in 1..GROUP_CELLS {
        group[cell - 1].across[DEPTH] = group[cell].across[0];
    }
    let last = &mut group[GROUP_CELLS - 1].across[DEPTH];
    *last = Words::ZERO;
    for row in layout.rows(slant) {
        let x = slant.left + (LANES - row) as isize;
        if (1..layout.width as isize).contains(&x) {
            let strength = strength(planes, layout.width, (slant.top + row, x as usize), Side::Left);
            last.0[row] = (model.weight(strength) >> scale.shift) as i16;
        }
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
