//! What a raster's planes leave out of its scores: each pixel's best, its *top*, or what its words were moved by.

use seamline_model::math::ERROR_F32;
use seamline_model::planes::{AREA, NO_PIXELS, Plane, SIDE, Stack, Value, Values, flags_of};
use seamline_model::{Image, InputError, OFFSET_BITS, Pixels, Rect, Steps, in_offset_units, power_of_two, vectorised};

use super::ScoreKind;
use super::sheets::Converter;
use crate::read::{STRIPE_BYTES, TILE_SIDE};
use crate::rects;

/// Adding this leaves a whole number of either sign in a float's low bits. Unlike a cast, that is vectorised.
const NO_ROOM_FOR_FRACTIONS: f64 = (3u64 << 51) as f64;

impl Converter {
    /// The sum of the tops of the pixels with data, in the units of an offset. The values are those of `rect`.
    pub fn sum_of_tops(&self, values: &Values, rect: Rect) -> Result<i128, InputError> {
        let mut sum = 0;
        let corner = |place: Rect| Rect { top: rect.top + place.top, left: rect.left + place.left, ..place };
        match values {
            Values::Bytes(sheet, logits, steps) => {
                for (place, stack) in sheet.stacks() {
                    let mut tops = [0.0; AREA];
                    vectorised!(self.quantiser.isa, S => logits.of_plane::<S>(stack.top(), None, &mut tops));
                    sum += self.sum_in_square(tops, &stack, corner(place), *steps)?;
                }
            }
            Values::Floats(sheet, steps) => {
                for (place, stack) in sheet.stacks() {
                    sum += self.sum_in_square(*stack.top(), &stack, corner(place), *steps)?;
                }
            }
            Values::Words(..) => unreachable!("words keep their own size"),
        }
        Ok(sum)
    }

    fn sum_in_square<T: Value>(
        &self,
        mut tops: Plane<f32>,
        stack: &Stack<'_, T>,
        place: Rect,
        steps: Steps,
    ) -> Result<i128, InputError> {
        let [error, least_error] = self.log_error(steps);
        let in_steps = |top: f32| {
            let top_steps = (f64::from(top) + (error * f64::from(top.abs()) + least_error)) * steps.in_one();
            if top.abs() < f32::MAX { top_steps } else { 0.0 }
        };
        let (sum, do_all_fit) = vectorised!(self.quantiser.isa, _S => {
            if *stack.holes != NO_PIXELS || place.area() < AREA {
                let outside = |y: usize| if y < place.height { (u32::MAX << place.width) as u16 } else { u16::MAX };
                let left_out = flags_of(&std::array::from_fn(|y| stack.holes[y] | outside(y)));
                tops.iter_mut().zip(left_out).for_each(|(top, is_out)| *top = if is_out { f32::MAX } else { *top });
            }
            let (mut sum, mut do_all_fit) = (0i64, true);
            for &top in &tops {
                let units = (in_steps(top) * power_of_two(OFFSET_BITS as i32)).ceil();
                do_all_fit &= units.abs() < power_of_two(51);
                let whole = (units + NO_ROOM_FOR_FRACTIONS).to_bits().wrapping_sub(NO_ROOM_FOR_FRACTIONS.to_bits());
                sum = sum.wrapping_add(whole as i64);
            }
            (sum, do_all_fit)
        });
        if do_all_fit {
            return Ok(sum.into());
        }
        let square = Rect { width: SIDE, ..place };
        tops.iter().enumerate().map(|(pixel, &top)| self.counted(in_steps(top), square, pixel)).sum()
    }

    /// What a bound on log Z adds to a top for the error of its logarithms, which a low temperature magnifies: so much of
    /// its size, and so much more.
    fn log_error(&self, steps: Steps) -> [f64; 2] {
        /// The logarithms of all probabilities lie within so many nats of each other.
        const RANGE_MAX: f64 = 192.0;
        if self.quantiser.kind == ScoreKind::Logits || self.quantiser.temperature == 0.0 {
            return [0.0; 2];
        }
        let range = (f64::from(u16::MAX) / steps.in_one()).min(RANGE_MAX);
        [1.0, range].map(|it| it * f64::from(ERROR_F32))
    }

    /// What the words of `rect` were moved by. This reads it again.
    pub fn sum_of_moves(&self, rect: Rect) -> Result<i128, InputError> {
        let (mut sum, mut floats) = (0, Pixels::default());
        let rows = (STRIPE_BYTES / (TILE_SIDE * self.labels * size_of::<f32>())).max(1);
        for stripe in rects::parts(rect, rows, TILE_SIDE) {
            self.read_floats(stripe, &mut floats)?;
            for (i, values) in floats.values.chunks_exact(self.labels).enumerate().filter(|&(i, _)| floats.valid[i]) {
                sum += self.counted(self.quantiser.offset(values), stripe, i)?;
            }
        }
        Ok(sum)
    }

    /// So many steps as the part of an offset that pixel `i` of `rect` has. What is too low to be counted adds nothing.
    fn counted(&self, steps: f64, rect: Rect, i: usize) -> Result<i128, InputError> {
        let header = self.raster.header();
        in_offset_units(steps, header.height * header.width).or((steps < 0.0).then_some(0)).ok_or_else(|| {
            let (y, x) = (rect.top + (i / rect.width) as u64, rect.left + (i % rect.width) as u64);
            InputError::Invalid(format!(
                "{} holds a score at row {y}, column {x} that is too high for any bound; clip the scores",
                self.raster.name()
            ))
        })
    }

    /// See [`Grid::costs_of_words`](seamline_model::Grid::costs_of_words).
    pub fn costs_of_words(&self, rect: Rect) -> Result<Vec<f64>, InputError> {
        let (mut floats, mut costs) = (Pixels::default(), Vec::with_capacity(rect.area() * self.labels));
        self.read_floats(rect, &mut floats)?;
        for values in floats.values.chunks_exact(self.labels) {
            let best = self.quantiser.in_steps(values).fold(f64::MIN, f64::max);
            costs.extend(self.quantiser.in_steps(values).map(|score| best - score));
        }
        Ok(costs)
    }
}
