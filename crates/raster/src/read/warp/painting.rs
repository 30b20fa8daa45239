//! Resamples a window of a source through one patch.
//!
//! A pixel has data if the source's pixel at its position has. Its value is then a mean of the pixels with data around
//! that, whose weights fall linearly to 0 at the patch's reach. The weights are integers that add up exactly.

use std::ops::Range;

use seamline_model::Rect;
use seamline_model::simd::Simd;

use super::lattice::{POINT_BITS, Patch, Position};
use super::signs;
use crate::rects;

/// The bits after the point of a position that count.
const FRACTION_BITS: u32 = 11;
const ONE: i64 = 1 << FRACTION_BITS;
/// What is added to a position before the other bits are dropped, in pixels.
pub(super) const ROUNDING: f64 = 0.5 / ONE as f64;
/// The sum of a pixel's weights.
const WHOLE: u32 = 1 << (2 * FRACTION_BITS);

/// A band is left out of a square of this side if it is all 0 there. Pixels of more taps come in smaller squares.
const SQUARE_SIDE: usize = 16;
const SQUARE: usize = SQUARE_SIDE * SQUARE_SIDE;
const TAPS_OF_A_FULL_SQUARE: usize = 64;

/// The bands of a rectangle.
pub(super) struct Bands<T> {
    pub rect: Rect,
    /// One that is all 0 may be empty.
    pub planes: Vec<Vec<T>>,
    pub valid: Vec<bool>,
}

/// A pixel of the source's window, and its weight.
#[derive(Clone, Copy)]
struct Tap {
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
    /// Room for the columns around one pixel.
    across: Vec<(i64, i64)>,
}

/// The same where each pixel has four neighbours with data, row by row.
struct Regular {
    /// The place of each one's first neighbour in the source's window.
    corners: [u32; SQUARE],
    /// How far each lies below that, and to its right.
    fractions: [[u32; SQUARE]; 2],
}

/// What a band holds.
pub(super) trait Value: bytemuck::Pod + Default + PartialOrd + Into<f32> {
    /// Of values, each after its weight.
    fn mean(terms: impl IntoIterator<Item = (u32, Self)>) -> Self;

    fn rounded(self) -> Self;

    fn nearest_to(value: f32) -> Self;

    /// It stops at the greatest value.
    fn plus(self, other: Self) -> Self;
}

impl Value for u8 {
    #[inline(always)]
    fn mean(terms: impl IntoIterator<Item = (u32, u8)>) -> u8 {
        let mut sum = WHOLE / 2;
        for (weight, value) in terms {
            sum += weight * u32::from(value);
        }
        (sum / WHOLE) as u8
    }

    #[inline(always)]
    fn rounded(self) -> u8 {
        self
    }

    #[inline(always)]
    fn nearest_to(value: f32) -> u8 {
        value.round() as u8
    }

    #[inline(always)]
    fn plus(self, other: u8) -> u8 {
        self.saturating_add(other)
    }
}

impl Value for f32 {
    #[inline(always)]
    fn mean(terms: impl IntoIterator<Item = (u32, f32)>) -> f32 {
        let mut sum = 0.0;
        for (weight, value) in terms {
            sum += weight as i32 as f32 * value;
        }
        sum / WHOLE as f32
    }

    #[inline(always)]
    fn rounded(self) -> f32 {
        self.round()
    }

    #[inline(always)]
    fn nearest_to(value: f32) -> f32 {
        value
    }

    #[inline(always)]
    fn plus(self, other: f32) -> f32 {
        self + other
    }
}

#[inline(always)]
pub(super) fn is_zero<T: Value>(values: &[T]) -> bool {
    // The last word overlaps those before, so that a short row takes no loop over its bytes.
    let bytes = bytemuck::cast_slice::<T, u8>(values);
    let Some(&last) = bytes.last_chunk() else { return bytes.iter().all(|&byte| byte == 0) };
    let mut any = u128::from_ne_bytes(last);
    for &word in bytes.as_chunks().0 {
        any |= u128::from_ne_bytes(word);
    }
    any == 0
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

    /// A position from the window's start, with only the bits that count.
    #[inline(always)]
    fn relative(&self, position: i64) -> i64 {
        const DROPPED: u32 = POINT_BITS - FRACTION_BITS;
        (position - self.start + (1 << (DROPPED - 1))) >> DROPPED
    }

    /// The same, unless it lies outside.
    #[inline(always)]
    fn within(&self, position: i64) -> Option<i64> {
        Some(self.relative(position)).filter(|it| (0..self.length * ONE).contains(it))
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
                let weights = four_weights([(down & (ONE - 1)) as u32, (across & (ONE - 1)) as u32]);
                return self.taps.extend(places.into_iter().zip(weights).map(|(at, weight)| Tap { at, weight }));
            }
        }
        self.add_any_taps([rows, columns], [y, x], nearest, valid);
    }

    fn add_any_taps(&mut self, [rows, columns]: [&Axis; 2], [y, x]: Position, nearest: u32, valid: &[bool]) {
        self.across.clear();
        self.across.extend(columns.around(x));
        // The product of two weights may have 35 bits.
        let (first, excess) = (self.taps.len(), if rows.reach * columns.reach > u32::MAX.into() { 3 } else { 0 });
        for (row, down) in rows.around(y) {
            self.taps.extend(self.across.iter().map(|&(column, across)| {
                let (at, weight) = ((row * columns.length + column) as u32, (down * across) >> excess);
                let counts = weight > 0 && (valid.is_empty() || valid[at as usize]);
                if counts { Tap { at, weight: weight as u32 } } else { Tap { at: nearest, weight: 0 } }
            }));
        }
        let taps = &mut self.taps[first..];
        let share = f64::from(WHOLE) / taps.iter().map(|tap| u64::from(tap.weight)).sum::<u64>() as f64;
        taps.iter_mut().for_each(|tap| tap.weight = (f64::from(tap.weight) * share) as u32);
        let left_over = WHOLE - taps.iter().map(|tap| tap.weight).sum::<u32>();
        taps.iter_mut().find(|tap| tap.at == nearest).expect("the nearest pixel is within reach").weight += left_over;
    }

    /// The mean of each pixel.
    #[inline(always)]
    fn mix<T: Value>(&self, taps: usize, plane: &[T], onto: &mut [T]) {
        for (&[place, _], taps) in self.places.iter().zip(self.taps.chunks_exact(taps)) {
            onto[place as usize] = T::mean(taps.iter().map(|tap| (tap.weight, plane[tap.at as usize])));
        }
    }

    /// The same for a band that has [signs](super::signs). A pixel keeps its own, and takes its own value for those of others.
    fn mix_around_signs<T: Value>(&self, taps: usize, plane: &[T], is_a_sign: &[bool], onto: &mut [T]) {
        for (&[place, nearest], taps) in self.places.iter().zip(self.taps.chunks_exact(taps)) {
            let own = plane[nearest as usize];
            let amount =
                |tap: &Tap| (tap.weight, if is_a_sign[tap.at as usize] { own } else { plane[tap.at as usize] });
            onto[place as usize] = if is_a_sign[nearest as usize] { own } else { T::mean(taps.iter().map(amount)) };
        }
    }
}

impl Regular {
    /// Takes the positions of a square's pixels, if each has four neighbours within the window. Gives their rows and columns.
    #[inline(always)]
    fn take(&mut self, axes: &[Axis; 2], positions: &[[i64; SQUARE]; 2]) -> Option<[Range<usize>; 2]> {
        let mut firsts = [[0; SQUARE]; 2];
        let mut spans = [0..0, 0..0];
        for axis in 0..2 {
            let (mut least, mut most) = (i64::MAX, 0);
            for at in 0..SQUARE {
                let from_centre = axes[axis].relative(positions[axis][at]) - ONE / 2;
                (least, most) = (least.min(from_centre), most.max(from_centre));
                firsts[axis][at] = (from_centre >> FRACTION_BITS) as u32;
                self.fractions[axis][at] = (from_centre & (ONE - 1)) as u32;
            }
            if least < 0 || (most >> FRACTION_BITS) + 1 >= axes[axis].length {
                return None;
            }
            spans[axis] = (least >> FRACTION_BITS) as usize..(most >> FRACTION_BITS) as usize + 2;
        }
        for (at, corner) in self.corners.iter_mut().enumerate() {
            *corner = firsts[0][at] * axes[1].length as u32 + firsts[1][at];
        }
        Some(spans)
    }

    /// What [`Square::mix`] gives, row by row.
    #[inline(always)]
    fn mix<T: Value>(&self, plane: &[T], width: usize) -> [T; SQUARE] {
        let last = plane.len().checked_sub(width + 2).expect("a pixel has four neighbours");
        let (upper, lower) = (&plane[..last + 2], &plane[width..][..last + 2]);
        let mut pairs = [[[T::default(); 2]; SQUARE]; 2];
        for (at, &corner) in self.corners.iter().enumerate() {
            let corner = corner as usize;
            assert!(corner <= last);
            pairs[0][at].copy_from_slice(&upper[corner..corner + 2]);
            pairs[1][at].copy_from_slice(&lower[corner..corner + 2]);
        }
        let mut means = [T::default(); SQUARE];
        for at in 0..SQUARE {
            let (weights, [[a, b], [c, d]]) =
                (four_weights([self.fractions[0][at], self.fractions[1][at]]), [pairs[0][at], pairs[1][at]]);
            means[at] = T::mean([(weights[0], a), (weights[1], b), (weights[2], c), (weights[3], d)]);
        }
        means
    }
}

/// Those of a pixel's four neighbours, row by row, if it lies so far below and to the right of the first.
#[inline(always)]
fn four_weights([below, right]: [u32; 2]) -> [u32; 4] {
    let (above, left) = (ONE as u32 - below, ONE as u32 - right);
    [above * left, above * right, below * left, below * right]
}

/// Resamples one window of a source, a square of the map at a time.
struct Painter<'a, T> {
    source: &'a Bands<T>,
    axes: [Axis; 2],
    /// Empty if all of the window has data.
    valid: &'a [bool],
    /// The bands that are not all 0, and the signs of each.
    present: Vec<(usize, Vec<bool>)>,
    rounds: bool,
    square: Square,
    regular: Regular,
}

impl<T: Value> Painter<'_, T> {
    #[inline(always)]
    fn is_zero_in(&self, band: usize, [rows, columns]: &[Range<usize>; 2]) -> bool {
        let plane = &self.source.planes[band];
        rows.clone().all(|row| is_zero(&plane[row * self.source.rect.width..][columns.clone()]))
    }

    /// The usual case, in vectors: no pixel has a value yet, and each gets one from four neighbours. Says if it is that.
    #[inline(always)]
    fn paint_regular(&mut self, pixels: Rect, positions: &[[i64; SQUARE]; 2], onto: &mut Bands<T>) -> bool {
        let (width, rect) = (self.source.rect.width, onto.rect);
        let rows = || (pixels.top..pixels.bottom()).map(move |y| rects::index(rect, y, pixels.left));
        if rows().any(|first| any(&onto.valid[first..][..pixels.width], true)) {
            return false;
        }
        let Some(spans) = self.regular.take(&self.axes, positions) else { return false };
        if !self.valid.is_empty()
            && spans[0].clone().any(|row| any(&self.valid[row * width..][spans[1].clone()], false))
        {
            return false;
        }
        rows().for_each(|first| onto.valid[first..][..pixels.width].fill(true));
        for &(band, _) in self.present.iter().filter(|&&(band, _)| !self.is_zero_in(band, &spans)) {
            let mut means = self.regular.mix(&self.source.planes[band], width);
            if self.rounds {
                means.iter_mut().for_each(|mean| *mean = mean.rounded());
            }
            let own = &mut onto.planes[band];
            own.resize(rect.area(), T::default());
            for (first, row) in rows().zip(means.as_chunks::<SQUARE_SIDE>().0) {
                match pixels.width {
                    SQUARE_SIDE => own[first..][..SQUARE_SIDE].copy_from_slice(row),
                    width => own[first..][..width].copy_from_slice(&row[..width]),
                }
            }
        }
        true
    }

    /// Any case, pixel by pixel.
    fn paint_any(&mut self, pixels: Rect, positions: &[[i64; SQUARE]; 2], onto: &mut Bands<T>) {
        let (axes, taps) = (self.axes, self.axes[0].taps * self.axes[1].taps);
        self.square.places.clear();
        self.square.taps.clear();
        let (mut least, mut most) = ([i64::MAX; 2], [0; 2]);
        for (row, column) in (0..pixels.height).flat_map(|row| (0..pixels.width).map(move |column| (row, column))) {
            let place = rects::index(onto.rect, pixels.top + row as u64, pixels.left + column as u64);
            let at = row * SQUARE_SIDE + column;
            let (y, x) = (axes[0].within(positions[0][at]), axes[1].within(positions[1][at]));
            let (false, Some(y), Some(x)) = (onto.valid[place], y, x) else { continue };
            let nearest = ((y >> FRACTION_BITS) * axes[1].length + (x >> FRACTION_BITS)) as u32;
            if self.valid.is_empty() || self.valid[nearest as usize] {
                onto.valid[place] = true;
                (least, most) = ([least[0].min(y), least[1].min(x)], [most[0].max(y), most[1].max(x)]);
                self.square.places.push([place as u32, nearest]);
                if taps > 1 {
                    self.square.add_taps(&axes, [y, x], nearest, self.valid);
                }
            }
        }
        if self.square.places.is_empty() {
            return;
        }
        let spans = [0, 1].map(|axis| {
            let Axis { reach, length, .. } = axes[axis];
            let (first, last) = ((least[axis] - reach) >> FRACTION_BITS, (most[axis] + reach) >> FRACTION_BITS);
            first.max(0) as usize..(last + 1).min(length) as usize
        });
        let square = &self.square;
        for &(band, ref signs) in self.present.iter().filter(|&&(band, _)| !self.is_zero_in(band, &spans)) {
            let (plane, own) = (&self.source.planes[band], &mut onto.planes[band]);
            own.resize(onto.rect.area(), T::default());
            match taps {
                1 => square.places.iter().for_each(|&[place, nearest]| own[place as usize] = plane[nearest as usize]),
                _ if !signs.is_empty() => square.mix_around_signs(taps, plane, signs, own),
                _ => square.mix(taps, plane, own),
            }
            if self.rounds {
                square.places.iter().for_each(|&[place, _]| own[place as usize] = own[place as usize].rounded());
            }
        }
    }
}

#[inline(always)]
fn any(flags: &[bool], wanted: bool) -> bool {
    flags.iter().fold(false, |any, &flag| any | (flag == wanted))
}

/// Gives a value to each pixel of `part` that has none yet, and for which the source has data. The source must hold the
/// [window](Patch::window) of that part. Whole numbers stay whole.
#[inline(always)]
pub(super) fn paint<S: Simd, T: Value>(
    patch: &Patch,
    part: Rect,
    source: &Bands<T>,
    is_whole: bool,
    holds_logits: bool,
    onto: &mut Bands<T>,
) {
    let window = source.rect;
    let axes =
        [Axis::new(window.top, window.height, patch.reach[0]), Axis::new(window.left, window.width, patch.reach[1])];
    let present = signs::of_bands(source, holds_logits && !is_whole);
    let may_be_regular =
        !S::PLAIN && axes.iter().all(|axis| axis.reach == ONE) && present.iter().all(|(_, signs)| signs.is_empty());
    let mut painter = Painter {
        source,
        axes,
        valid: if any(&source.valid, false) { &source.valid } else { &[] },
        present,
        rounds: is_whole && size_of::<T>() > 1,
        square: Square::default(),
        regular: Regular { corners: [0; SQUARE], fractions: [[0; SQUARE]; 2] },
    };
    let lines = Vec::from_iter((part.top..part.bottom()).map(|y| patch.lines(y)));
    let columns = Vec::from_iter((part.left..part.right()).map(|x| patch.column(x)));
    let side = if axes[0].taps * axes[1].taps <= TAPS_OF_A_FULL_SQUARE { SQUARE_SIDE } else { 2 };
    let mut positions = [[0; SQUARE]; 2];
    for own in rects::parts(Rect { top: 0, left: 0, ..part }, side, side) {
        let (lines, columns) = (&lines[own.top as usize..][..own.height], &columns[own.left as usize..][..own.width]);
        // A thin square is not worth the lanes that it would leave idle.
        let is_regular = may_be_regular && 8 * own.area() >= SQUARE;
        // Beyond its pixels, the last row and column are repeated.
        let mut lanes = [[0; SQUARE_SIDE]; 3];
        for lane in 0..SQUARE_SIDE {
            [lanes[0][lane], lanes[1][lane], lanes[2][lane]] = columns[lane.min(own.width - 1)];
        }
        for row in 0..if is_regular { SQUARE_SIDE } else { own.height } {
            for (positions, line) in positions.iter_mut().zip(&lines[row.min(own.height - 1)]) {
                for (lane, position) in positions.as_chunks_mut::<SQUARE_SIDE>().0[row].iter_mut().enumerate() {
                    *position = line.at([lanes[0][lane], lanes[1][lane], lanes[2][lane]]);
                }
            }
        }
        let pixels = Rect { top: part.top + own.top, left: part.left + own.left, ..own };
        if !(is_regular && painter.paint_regular(pixels, &positions, onto)) {
            painter.paint_any(pixels, &positions, onto);
        }
    }
}
