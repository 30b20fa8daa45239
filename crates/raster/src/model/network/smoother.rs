//! The fast global smoother of Min and others (2014), on squares of 16 x 16 pixels.
//!
//! Along each row, and then along each column, it finds the `u` that minimises
//!
//! ```text
//! sum of (u[i] - p[i])^2  +  stiffness * sum of tie[i] * (u[i] - u[i - 1])^2
//! ```
//!
//! The tie between two neighbours falls exponentially with their distance in the guide, and with that of their own
//! probabilities. The second keeps the borders that the guide does not show.
//!
//! Sixteen lines lie in the lanes, and are solved from each square's first row to its last. Every pass ends by transposing
//! the squares, so rows and columns take turns in one kernel. A class has a plane only in the squares in which it counts.

use std::ops::Range;

use fearless_simd::f32x16;
use fearless_simd::prelude::*;
use seamline_model::math::{Floats, exp_f32};
use seamline_model::planes::{AREA, Plane, SIDE};
use seamline_model::simd::{Simd, prefetch};
use seamline_model::{Isa, Label, Rect, vectorised};

/// The stiffness of each pair of passes.
const STIFFNESSES: [f32; 3] = [1e5, 2.5e4, 6.25e3];
/// A tie falls by a factor of e over this distance of probabilities.
const PROBABILITY_DISTANCE: f32 = 0.025;
/// A weaker tie than e to this would change nothing, and neither would a smaller value. Both could lead to subnormal
/// numbers, which are slow.
const LOG_TIE_MIN: f32 = -30.0;
const VALUE_MIN: f32 = 1e-12;

const NO_SLOT: u32 = u32::MAX;
const ZEROS: &Plane<f32> = &[0.0; AREA];

/// Some bands of a rectangle, square by square. A plane that is missing is 0.
pub(super) struct Squares {
    bands: usize,
    /// `[square][band]`: where each plane is.
    slots: Vec<u32>,
    planes: Vec<Plane<f32>>,
    free_slots: Vec<u32>,
}

/// Takes a rectangle's squares row by row, and smooths them.
pub(super) struct Smoother {
    /// Of squares.
    rows: usize,
    columns: usize,
    values: Squares,
    guide: Squares,
    /// For each square, each pixel's tie to the one on its left, transposed, and to the one above it.
    ties: [Vec<Plane<f32>>; 2],
    steepness: f32,
    negligible: f32,
    /// For each square of the lines that are being solved.
    factors: Vec<Factors>,
    isa: Isa,
}

/// Thomas's algorithm for the tridiagonal system of a line, arranged to subtract nothing, since a stiff line would lose
/// all its digits:
///
/// ```text
/// f[i] = p[i] * inverse[i] + f[i - 1] * gain[i],    u[i] = f[i] + u[i + 1] * ratio[i]
/// ```
#[derive(Clone)]
#[repr(C, align(64))]
struct Factors {
    inverse: Plane<f32>,
    gain: Plane<f32>,
    ratio: Plane<f32>,
}

#[derive(Clone, Copy)]
enum Direction {
    Across,
    Down,
}

type Rows<S> = [f32x16<S>; SIDE];

#[inline(always)]
fn row<S: Simd>(plane: &Plane<f32>, y: usize) -> f32x16<S> {
    f32x16::from_slice(S::proof(), &plane[y * SIDE..][..SIDE])
}

/// A perfect shuffle rotates the bits of each value's index by one, so four of them swap its row and its column.
#[inline(always)]
fn store_transposed<S: Simd>(rows: Rows<S>, plane: &mut Plane<f32>) {
    #[inline(always)]
    fn shuffled<S: Simd>(rows: Rows<S>) -> Rows<S> {
        let mut shuffled = rows;
        for i in 0..SIDE / 2 {
            (shuffled[2 * i], shuffled[2 * i + 1]) = rows[i].interleave(rows[i + SIDE / 2]);
        }
        shuffled
    }
    for (row, into) in shuffled(shuffled(shuffled(shuffled(rows)))).iter().zip(plane.as_chunks_mut::<SIDE>().0) {
        row.store_array(into);
    }
}

impl Squares {
    fn new(squares: usize, bands: usize) -> Squares {
        let planes = Vec::with_capacity(squares * bands);
        Squares { bands, slots: Vec::with_capacity(squares * bands), planes, free_slots: Vec::new() }
    }

    /// Those of one square, by band.
    #[inline(always)]
    pub fn planes(&self, square: usize) -> impl ExactSizeIterator<Item = Option<&Plane<f32>>> {
        self.slots[square * self.bands..][..self.bands].iter().map(|&slot| self.planes.get(slot as usize))
    }

    /// Appends a square.
    #[inline(always)]
    fn push<'a>(&mut self, planes: impl Iterator<Item = (usize, &'a Plane<f32>)>) {
        let first = self.slots.len();
        self.slots.resize(first + self.bands, NO_SLOT);
        for (band, plane) in planes {
            self.insert(first + band, plane);
        }
    }

    #[inline(always)]
    fn insert(&mut self, entry: usize, plane: &Plane<f32>) {
        self.slots[entry] = self.free_slots.pop().unwrap_or(self.planes.len() as u32);
        match self.planes.get_mut(self.slots[entry] as usize) {
            Some(free) => *free = *plane,
            None => self.planes.push(*plane),
        }
    }

    #[inline(always)]
    fn remove(&mut self, entry: usize) {
        self.free_slots.push(std::mem::replace(&mut self.slots[entry], NO_SLOT));
    }

    #[inline(always)]
    fn transpose<S: Simd>(&mut self, square: usize) {
        for &slot in &self.slots[square * self.bands..][..self.bands] {
            let Some(plane) = self.planes.get_mut(slot as usize) else { continue };
            let mut rows = [row::<S>(plane, 0); SIDE];
            for (y, own) in rows.iter_mut().enumerate() {
                *own = row(plane, y);
            }
            store_transposed(rows, plane);
        }
    }

    /// The squared distance between each row of a square and the row before it.
    #[inline(always)]
    fn squared_steps<S: Simd>(&self, before: usize, square: usize) -> Plane<f32> {
        let (mut sums, mut steps) = ([row::<S>(ZEROS, 0); SIDE], [0.0; AREA]);
        for (before, own) in self.planes(before).zip(self.planes(square)) {
            if before.is_some() || own.is_some() {
                let mut last = row(before.unwrap_or(ZEROS), SIDE - 1);
                for (y, sum) in sums.iter_mut().enumerate() {
                    let next = row(own.unwrap_or(ZEROS), y);
                    (*sum, last) = (*sum + (next - last) * (next - last), next);
                }
            }
        }
        sums.iter().zip(steps.as_chunks_mut::<SIDE>().0).for_each(|(sum, into)| sum.store_array(into));
        steps
    }
}

impl Smoother {
    /// A tie falls by a factor of e over `1 / steepness` in the guide. A plane is dropped if no value is above `negligible`.
    pub fn new(rect: Rect, labels: usize, guide_bands: usize, steepness: f32, negligible: f32, isa: Isa) -> Smoother {
        let (rows, columns) = (rect.height.div_ceil(SIDE), rect.width.div_ceil(SIDE));
        let blank = Factors { inverse: *ZEROS, gain: *ZEROS, ratio: *ZEROS };
        Smoother {
            rows,
            columns,
            values: Squares::new(rows * columns, labels),
            guide: Squares::new(2 * columns, guide_bands),
            ties: [(); 2].map(|()| Vec::with_capacity(rows * columns)),
            steepness,
            negligible,
            factors: vec![blank; rows.max(columns)],
            isa,
        }
    }

    /// Takes the next square. A pixel that is not a number in the guide has no ties.
    pub fn add(&mut self, values: &[(Label, Plane<f32>)], guide: &[Plane<f32>]) {
        let square = self.ties[Direction::Down as usize].len();
        vectorised!(self.isa, _S => {
            self.values.push(values.iter().map(|(label, plane)| (usize::from(*label), plane)));
            self.guide.push(guide.iter().enumerate());
        });
        self.tie(Direction::Down, square.checked_sub(self.columns), square);
        if (square + 1).is_multiple_of(self.columns) && square >= self.columns {
            self.begin_row(square / self.columns - 1);
        }
    }

    /// Gives the smoothed squares, of which only those in some columns are finished.
    pub fn finish(mut self, wanted: Range<usize>) -> Squares {
        self.begin_row(self.rows - 1);
        for (pass, stiffness) in STIFFNESSES.into_iter().enumerate() {
            if pass > 0 {
                (0..self.rows).for_each(|row| self.solve(Direction::Across, row, stiffness, true));
            }
            let is_last = pass + 1 == STIFFNESSES.len();
            for column in if is_last { wanted.clone() } else { 0..self.columns } {
                self.solve(Direction::Down, column, stiffness, !is_last);
            }
        }
        self.values
    }

    /// Gives a row of squares its first pass, while it is still in the processor's cache.
    fn begin_row(&mut self, row: usize) {
        let squares = row * self.columns..(row + 1) * self.columns;
        for square in squares.clone() {
            vectorised!(self.isa, S => for all in [&mut self.values, &mut self.guide] {
                all.transpose::<S>(square);
            });
            self.tie(Direction::Across, (square > squares.start).then(|| square - 1), square);
        }
        (squares.start * self.guide.bands..squares.end * self.guide.bands).for_each(|entry| self.guide.remove(entry));
        self.solve(Direction::Across, row, STIFFNESSES[0], true);
    }

    /// Appends the ties of a square, whose rows follow each other in this direction.
    fn tie(&mut self, direction: Direction, before: Option<usize>, square: usize) {
        vectorised!(self.isa, S => {
            let mut ties = self.guide.squared_steps::<S>(before.unwrap_or(square), square);
            let own = self.values.squared_steps::<S>(before.unwrap_or(square), square);
            for (tie, own) in ties.iter_mut().zip(&own) {
                let logarithm = -(self.steepness * tie.sqrt() + own.sqrt() * (1.0 / PROBABILITY_DISTANCE));
                *tie = exp_f32(logarithm.greater(LOG_TIE_MIN)).where_at_least(logarithm, LOG_TIE_MIN);
            }
            if before.is_none() {
                ties[..SIDE].fill(0.0);
            }
            self.ties[direction as usize].push(ties);
        });
    }

    /// Solves the lines of one row or column of squares.
    fn solve(&mut self, direction: Direction, line: usize, stiffness: f32, transposes: bool) {
        let (first, step, count) = match direction {
            Direction::Across => (line * self.columns, 1, self.columns),
            Direction::Down => (line, self.columns, self.rows),
        };
        let Smoother { values, ties, factors, negligible, isa, .. } = self;
        let (ties, square) = (&ties[direction as usize], |i: usize| first + i * step);
        vectorised!(*isa, S => {
            let (mut rest, mut carried) = (row::<S>(ZEROS, 0), vec![row::<S>(ZEROS, 0); values.bands]);
            for (i, factors) in factors[..count].iter_mut().enumerate() {
                let limit = rest * *negligible;
                let next = if i + 1 < count { &ties[square(i + 1)] } else { ZEROS };
                rest = factors.set::<S>(&ties[square(i)], next, stiffness, rest);
                values.sweep_forth(square(i), step, factors, &mut carried, limit);
            }
            carried.fill(row::<S>(ZEROS, 0));
            for (i, factors) in factors[..count].iter().enumerate().rev() {
                values.sweep_back(square(i), factors, &mut carried, *negligible, transposes);
            }
        });
    }
}

impl Factors {
    /// From the ties of their square and of the next, and the `rest` of the square before. Gives their own: 1 less
    /// the last ratio. The last `f` adds no more than its quotient by that to any later `u`.
    #[inline(always)]
    fn set<S: Simd>(&mut self, ties: &Plane<f32>, next: &Plane<f32>, stiffness: f32, mut rest: f32x16<S>) -> f32x16<S> {
        let mut back = row::<S>(ties, 0) * stiffness;
        for y in 0..SIDE {
            prefetch(next[y * SIDE..].as_ptr());
            let forth = if y + 1 < SIDE { row::<S>(ties, y + 1) } else { row::<S>(next, 0) } * stiffness;
            let own = back * rest + 1.0;
            let inverse = f32x16::splat(S::proof(), 1.0) / (own + forth);
            inverse.store_slice(&mut self.inverse[y * SIDE..][..SIDE]);
            (back * inverse).store_slice(&mut self.gain[y * SIDE..][..SIDE]);
            (forth * inverse).store_slice(&mut self.ratio[y * SIDE..][..SIDE]);
            (back, rest) = (forth, own * inverse);
        }
        rest
    }
}

impl Squares {
    /// Whether a plane has to be swept. One that is missing is added, if more than `limit` is carried into it.
    #[inline(always)]
    fn admit<S: Simd>(&mut self, entry: usize, carried: &mut f32x16<S>, limit: f32x16<S>) -> bool {
        if self.slots[entry] == NO_SLOT {
            if !carried.simd_gt(limit).any_true() {
                *carried = row(ZEROS, 0);
                return false;
            }
            self.insert(entry, ZEROS);
        }
        true
    }

    /// Turns a square's `p` into `f`. The next square of its lines is `step` further.
    #[inline(always)]
    fn sweep_forth<S: Simd>(
        &mut self,
        square: usize,
        step: usize,
        factors: &Factors,
        carried: &mut [f32x16<S>],
        limit: f32x16<S>,
    ) {
        let least = f32x16::splat(S::proof(), VALUE_MIN);
        for (entry, carried) in (square * self.bands..).zip(carried) {
            if !self.admit(entry, carried, limit) {
                continue;
            }
            let next = self.slots.get(entry + step * self.bands).filter(|&&slot| slot != NO_SLOT);
            let next = self.planes.as_ptr().wrapping_add(*next.unwrap_or(&self.slots[entry]) as usize).cast::<f32>();
            let (plane, mut last) = (&mut self.planes[self.slots[entry] as usize], *carried);
            for y in 0..SIDE {
                prefetch(next.wrapping_add(y * SIDE));
                last = row::<S>(plane, y).max(least) * row(&factors.inverse, y) + last * row(&factors.gain, y);
                last.store_slice(&mut plane[y * SIDE..][..SIDE]);
            }
            *carried = last;
        }
    }

    /// Turns a square's `f` into `u`.
    #[inline(always)]
    fn sweep_back<S: Simd>(
        &mut self,
        square: usize,
        factors: &Factors,
        carried: &mut [f32x16<S>],
        negligible: f32,
        transposes: bool,
    ) {
        let (limit, least) = (f32x16::splat(S::proof(), negligible), f32x16::splat(S::proof(), VALUE_MIN));
        for (entry, carried) in (square * self.bands..).zip(carried) {
            if !self.admit(entry, carried, limit) {
                continue;
            }
            let (plane, mut last) = (&mut self.planes[self.slots[entry] as usize], *carried);
            let (mut rows, mut most) = ([last; SIDE], least);
            for y in (0..SIDE).rev() {
                last = row::<S>(plane, y).max(least * least) + last * row(&factors.ratio, y);
                (rows[y], most) = (last, most.max(last));
            }
            *carried = last;
            if !most.simd_gt(limit).any_true() {
                self.remove(entry);
            } else if transposes {
                store_transposed(rows, plane);
            } else {
                rows.iter().zip(plane.as_chunks_mut::<SIDE>().0).for_each(|(row, into)| row.store_array(into));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use seamline_model::planes::blocks_of;

    use super::*;

    const RECT: Rect = Rect { top: 0, left: 0, height: 48, width: 80 };
    const LABELS: usize = 3;
    const STEEPNESS: f32 = 3.0;

    /// The module's formula, in doubles, with each line eliminated as textbooks do it.
    fn plainly(values: &[Vec<f32>], guide: &[f32]) -> Vec<Vec<f64>> {
        let tie = |a: usize, b: usize| {
            let own: f64 = values.iter().map(|plane| f64::from(plane[a] - plane[b]).powi(2)).sum();
            let apart = f64::from(STEEPNESS * (guide[a] - guide[b]).abs()) + own.sqrt() / 0.025;
            if apart <= 30.0 { (-apart).exp() } else { 0.0 }
        };
        let rows = (0..RECT.height).map(|y| Vec::from_iter(y * RECT.width..(y + 1) * RECT.width));
        let lines: Vec<_> =
            rows.chain((0..RECT.width).map(|x| (x..RECT.area()).step_by(RECT.width).collect())).collect();
        let smooth = |plane: &Vec<f32>| {
            let mut u: Vec<f64> = plane.iter().map(|&value| value.into()).collect();
            for (stiffness, line) in STIFFNESSES.iter().flat_map(|&it| lines.iter().map(move |line| (it, line))) {
                let inner = line.windows(2).map(|pair| f64::from(stiffness) * tie(pair[0], pair[1]));
                let ties: Vec<f64> = [0.0].into_iter().chain(inner).chain([0.0]).collect();
                let mut pivots: Vec<f64> = ties.windows(2).map(|pair| 1.0 + pair[0] + pair[1]).collect();
                for i in 1..line.len() {
                    pivots[i] -= ties[i] * ties[i] / pivots[i - 1];
                    u[line[i]] += ties[i] / pivots[i - 1] * u[line[i - 1]];
                }
                for i in (0..line.len()).rev() {
                    u[line[i]] = (u[line[i]] + line.get(i + 1).map_or(0.0, |&next| ties[i + 1] * u[next])) / pivots[i];
                }
            }
            u
        };
        values.iter().map(smooth).collect()
    }

    fn smoothed(values: &[Vec<f32>], guide: &[f32], negligible: f32, isa: Isa) -> Vec<Vec<f32>> {
        let at = |place: Rect, i: usize| (place.top as usize + i / SIDE) * RECT.width + place.left as usize + i % SIDE;
        let mut smoother = Smoother::new(RECT, LABELS, 1, STEEPNESS, negligible, isa);
        for place in blocks_of(RECT.height, RECT.width) {
            let square = |plane: &[f32]| -> Plane<f32> { std::array::from_fn(|i| plane[at(place, i)]) };
            let planes = (0..).zip(values).map(|(label, plane)| (label, square(plane)));
            smoother.add(&Vec::from_iter(planes.filter(|(_, plane)| plane != ZEROS)), &[square(guide)]);
        }
        let (squares, mut found) = (smoother.finish(0..RECT.width / SIDE), vec![vec![0.0; RECT.area()]; LABELS]);
        for (number, place) in blocks_of(RECT.height, RECT.width).enumerate() {
            for (plane, found) in squares.planes(number).zip(&mut found) {
                (0..AREA).for_each(|i| found[at(place, i)] = plane.unwrap_or(ZEROS)[i]);
            }
        }
        found
    }

    #[test]
    fn every_instruction_set_gives_the_same_bits_and_they_follow_the_formula() {
        let noise = |i: usize| (i * i * 7919 % 1009) as f32 / 1009.0;
        let has =
            |label: usize, i: usize| [true, i % RECT.width < 20, i / RECT.width > 40 && i % RECT.width > 50][label];
        let plane = |label| (0..RECT.area()).map(move |i| if has(label, i) { 0.05 * noise(i + label) } else { 0.0 });
        let values: Vec<Vec<f32>> = (0..LABELS).map(|label| plane(label).collect()).collect();
        let shown = |i: usize| {
            if i.is_multiple_of(97) { f32::NAN } else { 3.0 * noise(3 * i) + 20.0 * f32::from(i % RECT.width > 70) }
        };
        let guide: Vec<f32> = (0..RECT.area()).map(shown).collect();
        let exact = plainly(&values, &guide).concat();
        for negligible in [0.0, 2e-4] {
            let found = smoothed(&values, &guide, negligible, Isa::best());
            assert!(Isa::available().into_iter().all(|isa| smoothed(&values, &guide, negligible, isa) == found));
            for (&found, exact) in found.concat().iter().zip(&exact) {
                assert!((f64::from(found) - exact).abs() <= f64::from(1e-6 + 6.0 * negligible), "{found} for {exact}");
            }
        }
    }
}
