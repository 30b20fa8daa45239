//! Resamples a window of a source through one patch.
//!
//! A pixel has data if the source's pixel at its position has. Its value is then a mean of the pixels with data around
//! that, whose weights fall linearly to 0 at the patch's reach. The weights are integers that add up exactly.

use seamline_model::Rect;

use super::lattice::{POINT_BITS, Patch, Position};
use crate::rects;

/// The bits after the point of a position that count.
const FRACTION_BITS: u32 = 11;
const ONE: i64 = 1 << FRACTION_BITS;
/// The sum of a pixel's weights.
const WHOLE: u32 = 1 << (2 * FRACTION_BITS);

/// A band is left out of a square of this side if it is all 0 there. Pixels of more taps come in smaller squares.
const SQUARE_SIDE: usize = 16;
const TAPS_OF_A_FULL_SQUARE: usize = 64;

/// A float beyond this, such as the logit that rules a class out, is a sign and no amount. It is never mixed.
const SIGN_MIN: f32 = 1e8;

/// The bands of a rectangle.
pub(super) struct Bands<T> {
    pub rect: Rect,
    /// One that is all 0 may be empty.
    pub planes: Vec<Vec<T>>,
    pub valid: Vec<bool>,
}

/// A pixel of the source's window, and its weight.
#[derive(Clone, Copy)]
pub(super) struct Tap {
    at: u32,
    weight: u32,
}

/// The pixels of a square that get a value from the source.
#[derive(Default)]
struct Square {
    /// Each one's place in the map's rectangle, and that of its nearest pixel in the source's window.
    places: Vec<[u32; 2]>,
    /// The same number for each.
    taps: Vec<Tap>,
}

/// What a band holds.
pub(super) trait Value: bytemuck::Pod + Default + PartialEq {
    fn mean(plane: &[Self], taps: &[Tap]) -> Self;

    fn is_a_sign(self) -> bool;

    fn rounded(self) -> Self;
}

impl Value for u8 {
    #[inline(always)]
    fn mean(plane: &[u8], taps: &[Tap]) -> u8 {
        (taps.iter().fold(WHOLE / 2, |sum, tap| sum + tap.weight * u32::from(plane[tap.at as usize])) / WHOLE) as u8
    }

    #[inline(always)]
    fn is_a_sign(self) -> bool {
        false
    }

    #[inline(always)]
    fn rounded(self) -> u8 {
        self
    }
}

impl Value for f32 {
    #[inline(always)]
    fn mean(plane: &[f32], taps: &[Tap]) -> f32 {
        taps.iter().fold(0.0, |sum, tap| sum + tap.weight as i32 as f32 * plane[tap.at as usize]) / WHOLE as f32
    }

    #[inline(always)]
    fn is_a_sign(self) -> bool {
        self.abs() >= SIGN_MIN
    }

    #[inline(always)]
    fn rounded(self) -> f32 {
        self.round()
    }
}

#[inline(always)]
pub(super) fn is_zero<T: Value>(values: &[T]) -> bool {
    bytemuck::cast_slice::<T, u8>(values).iter().fold(0, |all, byte| all | byte) == 0
}

/// How the taps of a pixel lie along one axis of a window.
#[derive(Clone, Copy)]
struct Axis {
    /// The window's first row or column, in a node's units.
    start: i64,
    length: i64,
    reach: i64,
    taps: usize,
}

impl Axis {
    fn new(start: u64, length: usize, reach: u32) -> Axis {
        let reach = i64::from(reach >> (POINT_BITS - FRACTION_BITS));
        let taps = ((2 * reach + ONE - 1) / ONE).max(1) as usize;
        Axis { start: (start as i64) << POINT_BITS, length: length as i64, reach, taps }
    }

    /// A position within the window, unless it lies outside.
    #[inline(always)]
    fn within(&self, position: i64) -> Option<i64> {
        const DROPPED: u32 = POINT_BITS - FRACTION_BITS;
        Some((position - self.start + (1 << (DROPPED - 1))) >> DROPPED).filter(|it| (0..self.length * ONE).contains(it))
    }

    /// Each row or column near that, and its weight. One outside the window has none.
    #[inline(always)]
    fn around(&self, position: i64) -> impl Iterator<Item = (i64, i64)> + Clone {
        let (centre, Axis { length, reach, taps, .. }) = (position - ONE / 2, *self);
        let first = ((centre - reach) >> FRACTION_BITS) + 1;
        let weight =
            move |at: i64| if (0..length).contains(&at) { (reach - (at * ONE - centre).abs()).max(0) } else { 0 };
        (first..first + taps as i64).map(move |at| (at, weight(at)))
    }
}

impl Square {
    /// Adds the taps of a pixel that lies at these positions within the window.
    #[inline(always)]
    fn add_taps(&mut self, [rows, columns]: &[Axis; 2], [y, x]: Position, nearest: u32, valid: &[bool]) {
        let (width, [down, across]) = (columns.length, [y - ONE / 2, x - ONE / 2]);
        let (top, left) = (down >> FRACTION_BITS, across >> FRACTION_BITS);
        let is_plain = rows.reach == ONE && columns.reach == ONE;
        if is_plain && top >= 0 && left >= 0 && top + 1 < rows.length && left + 1 < width {
            let (at, width) = ((top * width + left) as u32, width as u32);
            let places = [at, at + 1, at + width, at + width + 1];
            if valid.is_empty() || places.iter().all(|&at| valid[at as usize]) {
                let [below, right] = [down, across].map(|it| (it & (ONE - 1)) as u32);
                let [above, left] = [below, right].map(|it| ONE as u32 - it);
                let weights = [above * left, above * right, below * left, below * right];
                return self.taps.extend([0, 1, 2, 3].map(|tap| Tap { at: places[tap], weight: weights[tap] }));
            }
        }
        self.add_any_taps([rows, columns], [y, x], nearest, valid);
    }

    fn add_any_taps(&mut self, [rows, columns]: [&Axis; 2], [y, x]: Position, nearest: u32, valid: &[bool]) {
        let counts = |at: i64, weight: i64| weight > 0 && (valid.is_empty() || valid[at as usize]);
        let (rows, across) = (rows.around(y), columns.around(x));
        let all = rows.flat_map(|(row, down)| {
            across.clone().map(move |(column, across)| (row * columns.length + column, down * across))
        });
        let total: i64 = all.clone().filter(|&(at, weight)| counts(at, weight)).map(|(_, weight)| weight).sum();
        let (first, share, mut left_over) = (self.taps.len(), f64::from(WHOLE) / total as f64, WHOLE);
        self.taps.extend(all.map(|(at, weight)| {
            let (at, weight) =
                if counts(at, weight) { (at as u32, (weight as f64 * share) as u32) } else { (nearest, 0) };
            left_over -= weight;
            Tap { at, weight }
        }));
        let own = self.taps[first..].iter_mut().find(|tap| tap.at == nearest);
        own.expect("the nearest pixel is within reach").weight += left_over;
    }

    /// The mean of each pixel.
    #[inline(always)]
    fn mix<T: Value>(&self, taps: usize, plane: &[T], onto: &mut [T]) {
        for (&[place, _], taps) in self.places.iter().zip(self.taps.chunks_exact(taps)) {
            onto[place as usize] = T::mean(plane, taps);
        }
    }

    /// The same for a band that has signs. A pixel keeps its own, and takes its own value for those of others.
    fn mix_around_signs<T: Value>(&self, taps: usize, plane: &[T], onto: &mut [T]) {
        let mut amounts = Vec::with_capacity(taps);
        for (&[place, nearest], taps) in self.places.iter().zip(self.taps.chunks_exact(taps)) {
            let amount = |&tap: &Tap| if plane[tap.at as usize].is_a_sign() { Tap { at: nearest, ..tap } } else { tap };
            amounts.clear();
            amounts.extend(taps.iter().map(amount));
            let own = plane[nearest as usize];
            onto[place as usize] = if own.is_a_sign() { own } else { T::mean(plane, &amounts) };
        }
    }
}

/// Gives a value to each pixel of `part` that has none yet, and for which the source has data. The source must hold the
/// [window](Patch::window) of that part. Whole numbers stay whole.
#[inline(always)]
pub(super) fn paint<T: Value>(patch: &Patch, part: Rect, source: &Bands<T>, is_whole: bool, onto: &mut Bands<T>) {
    let window = source.rect;
    let axes =
        [Axis::new(window.top, window.height, patch.reach[0]), Axis::new(window.left, window.width, patch.reach[1])];
    let taps = axes[0].taps * axes[1].taps;
    let valid = if source.valid.iter().fold(true, |all, valid| all & valid) { &[] } else { &source.valid[..] };
    let has_signs = |plane: &[T]| plane.iter().fold(false, |any, value| any | value.is_a_sign());
    let present = source.planes.iter().enumerate().filter(|(_, plane)| !plane.is_empty());
    let present = Vec::from_iter(present.map(|(band, plane)| (band, &plane[..], has_signs(plane))));
    let lines = Vec::from_iter((part.top..part.bottom()).map(|y| patch.line(y)));
    let columns = Vec::from_iter((part.left..part.right()).map(|x| patch.column(x)));
    let (mut square, side) = (Square::default(), if taps <= TAPS_OF_A_FULL_SQUARE { SQUARE_SIDE } else { 2 });
    for pixels in rects::parts(Rect { top: 0, left: 0, ..part }, side, side) {
        square.places.clear();
        square.taps.clear();
        let (mut least, mut most) = ([i64::MAX; 2], [0; 2]);
        for y in pixels.top..pixels.bottom() {
            let (line, first) = (&lines[y as usize], rects::index(onto.rect, part.top + y, part.left + pixels.left));
            let row = columns[pixels.left as usize..].iter().zip(&mut onto.valid[first..][..pixels.width]);
            for (place, (column, has_value)) in (first as u32..).zip(row) {
                let position = line.at(column);
                let (false, Some(y), Some(x)) = (*has_value, axes[0].within(position[0]), axes[1].within(position[1]))
                else {
                    continue;
                };
                let nearest = ((y >> FRACTION_BITS) * axes[1].length + (x >> FRACTION_BITS)) as u32;
                if valid.is_empty() || valid[nearest as usize] {
                    *has_value = true;
                    (least, most) = ([least[0].min(y), least[1].min(x)], [most[0].max(y), most[1].max(x)]);
                    square.places.push([place, nearest]);
                    if taps > 1 {
                        square.add_taps(&axes, [y, x], nearest, valid);
                    }
                }
            }
        }
        if square.places.is_empty() {
            continue;
        }
        let [rows, within_row] = [0, 1].map(|axis| {
            let Axis { reach, length, .. } = axes[axis];
            let (first, last) = ((least[axis] - reach) >> FRACTION_BITS, (most[axis] + reach) >> FRACTION_BITS);
            first.max(0) as usize..(last + 1).min(length) as usize
        });
        for &(band, plane, has_signs) in &present {
            if rows.clone().all(|row| is_zero(&plane[row * window.width..][within_row.clone()])) {
                continue;
            }
            let own = &mut onto.planes[band];
            own.resize(onto.rect.area(), T::default());
            match taps {
                1 => square.places.iter().for_each(|&[place, nearest]| own[place as usize] = plane[nearest as usize]),
                _ if has_signs => square.mix_around_signs(taps, plane, own),
                4 => square.mix(4, plane, own),
                _ => square.mix(taps, plane, own),
            }
            if is_whole && size_of::<T>() > 1 {
                square.places.iter().for_each(|&[place, _]| own[place as usize] = own[place as usize].rounded());
            }
        }
    }
}
