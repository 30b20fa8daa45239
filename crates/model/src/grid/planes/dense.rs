//! Between planes and dense arrays: the scores of a [`Patch`](crate::Patch), and exact costs.

use super::logits::Logits;
use super::sheet::{AREA, Builder, NO_PIXELS, Plane, SIDE, Sheet, flags_of, pixels_of};
use super::transpose::transpose;
use super::{Planes, Reader, Rim, Scores, Values};
use crate::grid::{Grid, InputError, Label, MARKED, Rect, Steps};
use crate::simd::{Isa, Simd};
use crate::vectorised;

/// The most columns of dense scores that are read at a time. With 180 labels they stay in a core's own cache.
pub(super) const PART_WIDTH: usize = 4 * SIDE;

/// Gives the builder its next blocks, which are all those of a patch that has at most one row of them.
pub(super) fn add_patch(builder: &mut Builder<i16>, scores: &[i16], part: Rect, labels: usize, isa: Isa) {
    let mut planes = vec![[0; AREA]; labels];
    vectorised!(isa, S => for left in (0..part.width).step_by(SIDE) {
        let width = SIDE.min(part.width - left);
        for y in 0..part.height {
            let row = &scores[(y * part.width + left) * labels..];
            transpose::<S, i16>((row, labels), (&mut planes.as_flattened_mut()[y * SIDE..], AREA), width, labels);
        }
        for (label, plane) in planes.iter().enumerate() {
            builder.add(label as Label, plane);
        }
        builder.end_block(&NO_PIXELS);
    });
}

impl Scores {
    /// Fills the scores of a patch, `[height][width][labels]`. Values with fractions are rounded by their [`Steps`].
    pub fn write_dense(&self, scores: &mut [i16], isa: Isa) {
        let (extent, labels) = (self.extent(), self.labels);
        let mut planes = vec![[0; AREA]; labels];
        vectorised!(isa, S => for place in super::blocks_of(extent.height, extent.width) {
            if let Values::Words(sheet, _) = &self.values {
                copy_words(sheet, (place.top as usize / SIDE, place.left as usize / SIDE), &mut planes);
            } else if let Some((logits, steps)) = Logits::of(self, place).zip(self.values.steps()) {
                round::<S>(&logits, steps, &mut planes);
            }
            for y in 0..place.height {
                let row = &mut scores[((place.top as usize + y) * extent.width + place.left as usize) * labels..];
                transpose::<S, i16>((&planes.as_flattened()[y * SIDE..], AREA), (row, labels), labels, place.width);
            }
        });
    }
}

/// By how many steps each label of each pixel of `rect` lies below that pixel's best, before any rounding or clipping.
pub fn exact_costs(grid: &dyn Grid, rect: Rect) -> Result<Vec<f64>, InputError> {
    let mut planes = Planes { rim: Rim::Unwanted, reader: Reader::Patches, ..Planes::default() };
    grid.planes(rect, &mut planes)?;
    let (scores, labels) = (&planes.scores, planes.scores.labels);
    let Some(steps) = scores.values.steps() else {
        let of_words = |pixel| (0..=Label::MAX).take(labels).filter_map(move |label| scores.words_at(pixel, label));
        let rounded = || (0..rect.area()).flat_map(of_words).map(|[best, own]| best.abs_diff(own).into()).collect();
        return Ok(grid.costs_of_words(rect)?.unwrap_or_else(rounded));
    };
    let (mut costs, mut room, mut own) = (vec![0.0; rect.area() * labels], [0.0; AREA], [0.0; AREA]);
    vectorised!(scores.isa, S => for place in super::blocks_of(rect.height, rect.width) {
        let logits = Logits::of(scores, place).expect("they are no words");
        let top = logits.top::<S>(&mut room);
        for label in 0..labels {
            logits.plane::<S>(label as Label, &mut own);
            for (y, x) in (0..place.height).flat_map(|y| (0..place.width).map(move |x| (y, x))) {
                let pixel = (place.top as usize + y) * rect.width + place.left as usize + x;
                let cost = f64::from(top[y * SIDE + x]) - f64::from(own[y * SIDE + x]);
                costs[pixel * labels + label] = cost * steps.in_one();
            }
        }
    });
    Ok(costs)
}

/// A pinned pixel's other labels get the least score but one, since the least marks a hole.
#[inline(always)]
fn copy_words(sheet: &Sheet<i16>, (row, column): (usize, usize), planes: &mut [Plane<i16>]) {
    let stack = sheet.stack(row, column);
    for (plane, label) in planes.iter_mut().zip(0..=Label::MAX) {
        *plane = *stack.plane_of(label).unwrap_or(&[i16::MIN; AREA]);
        pixels_of(stack.held).for_each(|pixel| plane[pixel] = plane[pixel].max(-i16::MAX));
    }
}

#[inline(always)]
fn round<S: Simd>(logits: &Logits<'_>, steps: Steps, planes: &mut [Plane<i16>]) {
    let (holes, mut top, mut own) = (logits.holes(), [0.0; AREA], [0.0; AREA]);
    let (mut most, mut first_absent) = ([i16::MIN; AREA], None);
    let top = logits.top::<S>(&mut top);
    for (label, is_in_play) in logits.in_play().into_iter().enumerate().take(planes.len()) {
        if !is_in_play && *first_absent.get_or_insert(label) != label {
            planes.copy_within(first_absent.map_or(0..0, |first| first..first + 1), label);
            continue;
        }
        logits.plane::<S>(label as Label, &mut own);
        let plane = &mut planes[label];
        for i in 0..AREA {
            plane[i] = steps.score(f64::from(top[i]) - f64::from(own[i]));
            most[i] = most[i].max(plane[i]);
        }
    }
    if most.iter().fold(false, |is_any, &most| is_any | (most == MARKED)) {
        for plane in &mut *planes {
            plane.iter_mut().zip(most).for_each(|(score, most)| *score = score.saturating_add((most == MARKED).into()));
        }
    }
    if *holes != NO_PIXELS {
        let most = flags_of(holes).map(|is_hole| if is_hole { i16::MIN } else { i16::MAX });
        for plane in &mut planes[1..] {
            plane.iter_mut().zip(&most).for_each(|(score, &most)| *score = most.min(*score));
        }
    }
}
