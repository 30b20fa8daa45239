//! Between planes and the dense scores of a [`Patch`](crate::Patch).

use super::costs::{Logits, least_allowed, plane_in, slots_of};
use super::sheet::{AREA, Builder, NO_PIXELS, Plane, SIDE, Sheet, flags_of, pixels_of};
use super::transpose::transpose;
use super::{Scores, Values};
use crate::grid::{Label, MARKED, Rect, Steps};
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
            let (row, column) = (place.top as usize / SIDE, place.left as usize / SIDE);
            let held;
            let rounded = match &self.values {
                Values::Bytes(sheet, logits, steps) => {
                    let stack = sheet.stack(row, column);
                    held = least_allowed(&stack);
                    Some((Logits::Bytes(stack, logits, held.as_ref()), *steps))
                }
                Values::Floats(sheet, steps) => Some((Logits::Floats(sheet.stack(row, column)), *steps)),
                Values::Words(sheet, _) => {
                    copy_words(sheet, (row, column), &mut planes);
                    None
                }
            };
            if let Some((logits, steps)) = rounded {
                round::<S>(&logits, steps, &mut planes);
            }
            for y in 0..place.height {
                let row = &mut scores[((place.top as usize + y) * extent.width + place.left as usize) * labels..];
                transpose::<S, i16>((&planes.as_flattened()[y * SIDE..], AREA), (row, labels), labels, place.width);
            }
        });
    }
}

/// A pinned pixel's other labels get the least score but one, since the least marks a hole.
#[inline(always)]
fn copy_words(sheet: &Sheet<i16>, (row, column): (usize, usize), planes: &mut [Plane<i16>]) {
    let stack = sheet.stack(row, column);
    for (plane, slot) in planes.iter_mut().zip(slots_of(stack.labels)) {
        *plane = *plane_in(&stack, slot, &[i16::MIN; AREA]);
        pixels_of(stack.held).for_each(|pixel| plane[pixel] = plane[pixel].max(-i16::MAX));
    }
}

#[inline(always)]
fn round<S: Simd>(logits: &Logits<'_>, steps: Steps, planes: &mut [Plane<i16>]) {
    let ((labels, holes), mut top, mut own) = (logits.labels(), [0.0; AREA], [0.0; AREA]);
    let (mut most, mut first_absent) = ([i16::MIN; AREA], None);
    logits.top::<S>(&mut top);
    for (label, slot) in slots_of(labels).into_iter().enumerate().take(planes.len()) {
        if slot == 0 && *first_absent.get_or_insert(label) != label {
            planes.copy_within(first_absent.map_or(0..0, |first| first..first + 1), label);
            continue;
        }
        logits.plane::<S>(slot, &mut own);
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
