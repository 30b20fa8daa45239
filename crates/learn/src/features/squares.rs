//! Features in squares of 16 x 16 pixels, and their product with weights. The pixels are in the lanes, so a score is made
//! as the plane that a solver wants, and a square's hidden units never leave the processor's cache.

use std::cell::Cell;

use fearless_simd::{Select, SimdBase, f32x16};
use seamline_model::planes::{AREA, Plane as Square, blocks_of, square};
use seamline_model::simd::{Simd, prefetch};
use seamline_model::{Image, InputError, Isa, Level, Pixels, Rect, vectorised};

use super::contrast::{FLAT_EDGE, NO_EDGE};
use super::{Plane, Recipe};

const LANES: usize = 16;
/// The rows of a product that are made at once.
const ROWS: usize = 5;

thread_local! {
    /// The memory of the last [`Squares`], which would take longer to clear than to fill.
    static SPARE: Cell<Vec<Square<f32>>> = const { Cell::new(Vec::new()) };
}

/// The features of a rectangle before the hidden units, and the kinds of the edges that touch it.
pub struct Squares {
    /// `[feature][square]`, with the squares row by row.
    inputs: Vec<Square<f32>>,
    depth: usize,
    count: usize,
    /// See [`Features`](super::Features), for this and the next two.
    pub valid: Vec<bool>,
    pub kinds: [Vec<u8>; 2],
    pub given: (Pixels, Rect),
}

/// Linear functions of the same inputs. Each is summed in their order, with no fused operation and its bias last, so the
/// instruction set changes no bit.
pub struct Layer {
    /// `[group of rows][input][row]`.
    weights: Vec<[f32; ROWS]>,
    biases: Vec<f32>,
    /// What an output is raised to.
    least: f32,
}

impl Recipe {
    /// Makes the features of a rectangle of an image that has this recipe's bands. `gaps` says which pixels of a
    /// rectangle are to count in no window and in no contrast, although they keep their data and their edges.
    pub(crate) fn read_squares(
        &self,
        image: &dyn Image,
        rect: Rect,
        gaps: impl FnOnce(Rect) -> Result<Vec<bool>, InputError>,
        isa: Isa,
    ) -> Result<Squares, InputError> {
        let (around, mut pixels) = (rect.grown(self.margin() as u64, image.extent()), Pixels::default());
        let gaps = gaps(around)?;
        image.read_bands(around, &mut pixels)?;
        let has_data = gaps.contains(&true).then(|| pixels.valid.clone());
        pixels.valid.iter_mut().zip(gaps).for_each(|(valid, is_gap)| *valid &= !is_gap);
        let (layers, depth) = (self.layers_of((pixels, around), rect, self.margin(), isa), self.inputs());
        let (places, mut inputs) = (blocks_of(rect.height, rect.width).collect::<Vec<_>>(), SPARE.take());
        inputs.resize(inputs.len().max(places.len() * depth), [0.0; AREA]);
        let mut put = |feature: usize, plane: &Plane| {
            vectorised!(isa, _S => for (place, own) in places.iter().zip(&mut inputs[feature * places.len()..]) {
                let corner = plane.at(place.top as i64, place.left as i64);
                *own = square(corner, plane.stride(), (place.height, place.width));
            });
        };
        self.each_input(&layers, &mut put, isa);
        let (valid, kinds) = (layers.valid(), self.contrast.kinds(&layers, isa));
        let mut squares = Squares { inputs, depth, count: places.len(), valid, kinds, given: layers.given };
        has_data.iter().for_each(|has_data| squares.restore_gaps(rect, has_data));
        Ok(squares)
    }

    /// Its hidden units.
    pub(crate) fn hidden_layer(&self) -> Layer {
        let (weight, biases) = (|unit: usize, input: usize| self.hidden[unit].weights[input], &self.hidden);
        Layer::new(self.inputs(), weight, biases.iter().map(|unit| unit.bias).collect(), 0.0)
    }
}

/// Frees what this thread keeps for its next [`Squares`].
pub fn forget_squares() {
    SPARE.take();
}

impl Squares {
    /// Gives the pixels in gaps their data back, and edges without contrast. `has_data` covers all that is `given`.
    fn restore_gaps(&mut self, rect: Rect, has_data: &[bool]) {
        let around = self.given.1;
        let has = |y: u64, x: u64| {
            let (row, column) = (y.wrapping_sub(around.top) as usize, x.wrapping_sub(around.left) as usize);
            row < around.height && column < around.width && has_data[row * around.width + column]
        };
        let place = |at: usize, width: usize| (rect.top + (at / width) as u64, rect.left + (at % width) as u64);
        for (at, valid) in self.valid.iter_mut().enumerate() {
            let (y, x) = place(at, rect.width);
            *valid = has(y, x);
        }
        for (kinds, (down, right)) in self.kinds.iter_mut().zip([(0, 1), (1, 0)]) {
            for (at, kind) in kinds.iter_mut().enumerate().filter(|(_, kind)| **kind == NO_EDGE) {
                let (y, x) = place(at, rect.width + right as usize);
                if has(y, x) && has(y.wrapping_sub(down), x.wrapping_sub(right)) {
                    *kind = FLAT_EDGE;
                }
            }
        }
    }

    /// Those of one square.
    pub fn inputs(&self, number: usize) -> impl Iterator<Item = &Square<f32>> {
        self.inputs[number..].iter().step_by(self.count).take(self.depth)
    }
}

impl Drop for Squares {
    fn drop(&mut self) {
        SPARE.set(std::mem::take(&mut self.inputs));
    }
}

impl Layer {
    /// `weight` takes the number of an output and that of an input.
    pub fn new(inputs: usize, weight: impl Fn(usize, usize) -> f32, biases: Vec<f32>, least: f32) -> Layer {
        let column = |first: usize, input| {
            std::array::from_fn(|row| if first + row < biases.len() { weight(first + row, input) } else { 0.0 })
        };
        let groups = (0..biases.len()).step_by(ROWS);
        let weights = groups.flat_map(|first| (0..inputs).map(move |input| column(first, input))).collect();
        Layer { weights, biases, least }
    }

    /// How many functions it has.
    pub fn outputs(&self) -> usize {
        self.biases.len()
    }

    /// Fills a square for each output, with finite numbers.
    pub fn apply(&self, inputs: &[&Square<f32>], outputs: &mut [Square<f32>], isa: Isa) {
        vectorised!(isa, S => match S::LEVEL {
            Level::Avx512 => self.apply_in_vectors::<S, 4>(inputs, outputs),
            _ => self.apply_in_vectors::<S, 1>(inputs, outputs),
        });
    }

    /// Gives `take` the same squares one by one. That keeps many outputs of few inputs in the processor's nearest cache.
    #[inline(always)]
    pub fn stream<S: Simd>(&self, inputs: &[&Square<f32>], take: impl FnMut(usize, &Square<f32>)) {
        match S::LEVEL {
            Level::Avx512 => self.stream_in_vectors::<S, 4>(inputs, take),
            _ => self.stream_in_vectors::<S, 1>(inputs, take),
        }
    }

    /// Works on `N` vectors of pixels at a time.
    #[inline(always)]
    fn apply_in_vectors<S: Simd, const N: usize>(&self, inputs: &[&Square<f32>], outputs: &mut [Square<f32>]) {
        // Squares lie a power of two apart, and would fight for the same lines of the cache.
        let mut strip = Vec::with_capacity(inputs.len());
        for first in (0..AREA).step_by(N * LANES) {
            strip.clear();
            extend_strip::<S, N>(&mut strip, inputs, first);
            for (group, outputs) in outputs.chunks_mut(ROWS).enumerate() {
                self.multiply(group, &strip, first, outputs);
            }
        }
    }

    #[inline(always)]
    fn stream_in_vectors<S: Simd, const N: usize>(
        &self,
        inputs: &[&Square<f32>],
        mut take: impl FnMut(usize, &Square<f32>),
    ) {
        let (mut strips, mut outputs) =
            (Vec::with_capacity(inputs.len() * AREA / (N * LANES)), Aligned([[0.0; AREA]; ROWS]));
        for first in (0..AREA).step_by(N * LANES) {
            extend_strip::<S, N>(&mut strips, inputs, first);
        }
        for group in 0..self.outputs().div_ceil(ROWS) {
            for strip in 0..AREA / (N * LANES) {
                self.multiply(
                    group,
                    &strips[strip * inputs.len()..][..inputs.len()],
                    strip * N * LANES,
                    &mut outputs.0,
                );
            }
            for (number, output) in (group * ROWS..self.outputs()).zip(&outputs.0) {
                take(number, output);
            }
        }
    }

    /// Makes one group of outputs, for the pixels of a strip from the `first` on.
    #[inline(always)]
    fn multiply<S: Simd, const N: usize>(
        &self,
        group: usize,
        strip: &[[f32x16<S>; N]],
        first: usize,
        outputs: &mut [Square<f32>],
    ) {
        let (least, most) = (f32x16::splat(S::proof(), self.least), f32x16::splat(S::proof(), f32::MAX));
        let mut sums = [[f32x16::splat(S::proof(), 0.0); N]; ROWS];
        for (weights, input) in self.weights[group * strip.len()..][..strip.len()].iter().zip(strip) {
            for i in 0..N {
                for row in 0..ROWS {
                    sums[row][i] += input[i] * weights[row];
                }
            }
        }
        for (row, sums) in sums.into_iter().enumerate() {
            let Some((output, &bias)) = outputs.get_mut(row).zip(self.biases.get(group * ROWS + row)) else { continue };
            for (i, sum) in sums.into_iter().enumerate() {
                // Not a number counts as the least.
                let sum = sum + bias;
                let raised = sum.simd_gt(least).select(sum, least);
                raised.simd_lt(most).select(raised, most).store_slice(&mut output[first + i * LANES..][..LANES]);
            }
        }
    }
}

#[repr(align(64))]
struct Aligned<T>(T);

/// Appends `N` vectors of each input, from the pixel `first` on.
#[inline(always)]
fn extend_strip<S: Simd, const N: usize>(strip: &mut Vec<[f32x16<S>; N]>, inputs: &[&Square<f32>], first: usize) {
    for input in inputs {
        let mut vectors = [f32x16::splat(S::proof(), 0.0); N];
        for (i, vector) in vectors.iter_mut().enumerate() {
            *vector = f32x16::from_slice(S::proof(), &input[first + i * LANES..][..LANES]);
            prefetch(input.as_ptr().wrapping_add(first + (N + i) * LANES));
        }
        strip.push(vectors);
    }
}
