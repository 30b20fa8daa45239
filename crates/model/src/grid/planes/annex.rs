//! What a few pixels need besides their values. Most rectangles have no such *annex*.
//!
//! - Logits with [terms](super::terms) have one for the pixels that were [filled](Scores::fill) afterwards, and so take no bias.
//! - Words may have one for what clipping has taken off their costs, for whoever forces a label on a pixel.

use super::sheet::{AREA, Builder, NO_PIXELS, Plane, SIDE, Sheet, Value, blocks_of, square};
use super::{Scores, Values};
use crate::grid::{InputError, Label, Rect};

/// The most columns whose exact costs are asked for at a time.
const PART_WIDTH: usize = 16 * SIDE;

/// Some value is present in it.
#[derive(Clone, Debug)]
pub(super) struct Annex(pub Sheet<f32>);

fn blank_sheet(Rect { height, width, .. }: Rect) -> Sheet<f32> {
    let mut builder = Builder::new(height, width, 0);
    blocks_of(height, width).for_each(|_| builder.end_block(&NO_PIXELS));
    builder.finish()
}

impl Annex {
    pub fn of(sheet: Sheet<f32>) -> Option<Annex> {
        let has_values = sheet.stacks().any(|(_, stack)| !stack.labels.is_empty());
        has_values.then_some(Annex(sheet))
    }

    /// The one that exempts these pixels from the biases, and those that `earlier` does.
    pub fn exempting(earlier: Option<Annex>, extent: Rect, pixels: &[usize]) -> Option<Annex> {
        let sheet = earlier.map_or_else(|| blank_sheet(extent), |annex| annex.0);
        Annex::of(sheet.overwritten(1, pixels.iter().map(|&pixel| (pixel, (0, 0.0))), f32::ABSENT))
    }

    /// See [`Sheet::gather`].
    pub fn gather(rect: Rect, sources: &[(Rect, &Scores)]) -> Option<Annex> {
        sources.iter().find(|(_, scores)| scores.annex.is_some())?;
        let sheet_of = |scores: &Scores| scores.annex.clone().map_or_else(|| blank_sheet(scores.extent()), |own| own.0);
        let sheets = Vec::from_iter(sources.iter().map(|(_, scores)| sheet_of(scores)));
        let places = sources.iter().map(|(place, _)| *place);
        Annex::of(Sheet::gather(rect, &Vec::from_iter(places.zip(&sheets))))
    }

    /// The same without the pixels that are holes. If all are, there may be any number of them.
    pub fn outside(&self, holes: &[bool]) -> Option<Annex> {
        holes.contains(&false).then_some(())?;
        let places = (0..holes.len()).filter(|&pixel| holes[pixel]);
        Annex::of(self.0.overwritten(0, places.map(|pixel| (pixel, (0, f32::ABSENT))), f32::ABSENT))
    }

    /// The values of a label in the block with these pixels, unless it has none there.
    #[inline(always)]
    pub fn plane(&self, place: Rect, label: Label) -> Option<&Plane<f32>> {
        self.0.stack(place.top as usize / SIDE, place.left as usize / SIDE).plane_of(label)
    }
}

impl Scores {
    /// If they are words, notes what clipping has taken off their costs. [`Scores::cost_of_run`] then counts that too.
    /// `exact_costs` gives [those](super::exact_costs) of a part of them.
    pub fn note_clipping(
        &mut self,
        has_holes: bool,
        exact_costs: impl Fn(Rect) -> Result<Vec<f64>, InputError>,
    ) -> Result<(), InputError> {
        let (Values::Words(sheet, _), extent, labels) = (&self.values, self.extent(), self.labels) else {
            return Ok(());
        };
        let holes = if has_holes { self.holes() } else { vec![false; extent.area()] };
        let has_data = Vec::from_iter(holes.into_iter().map(|is_hole| u8::from(!is_hole)));
        let (mut builder, mut known) = (Builder::new(extent.height, extent.width, 0), (Rect::default(), Vec::new()));
        for (place, stack) in sheet.stacks() {
            let corner = place.top as usize * extent.width + place.left as usize;
            let has_data = square(&has_data[corner..], extent.width, (place.height, place.width));
            for label in (0..=Label::MAX).take(labels) {
                let words = stack.plane_of(label).unwrap_or(&[i16::ABSENT; AREA]);
                let is_at_floor = |at: usize| (words[at] <= -i16::MAX) & (has_data[at] != 0);
                if !(0..AREA).fold(false, |any, at| any | is_at_floor(at)) {
                    continue;
                }
                if known.0.intersection(place).is_none() {
                    let part = Rect { width: PART_WIDTH.min(extent.width - place.left as usize), ..place };
                    known = (part, exact_costs(part)?);
                }
                let (mut excess, (part, costs)) = ([f32::ABSENT; AREA], &known);
                for at in (0..AREA).filter(|&at| is_at_floor(at)) {
                    let pixel = at / SIDE * part.width + (place.left - part.left) as usize + at % SIDE;
                    let lost =
                        costs[pixel * labels + usize::from(label)] - f64::from(stack.top()[at].abs_diff(words[at]));
                    if lost > 0.0 {
                        excess[at] = if f64::from(lost as f32) < lost { (lost as f32).next_up() } else { lost as f32 };
                    }
                }
                builder.add(label, &excess);
            }
            builder.end_block(&NO_PIXELS);
        }
        self.annex = Annex::of(builder.finish());
        Ok(())
    }
}
