//! Resamples pixels that each take in too many of the source's for a list of taps, or for one window in memory.
//!
//! The weights and the signs are those of [`painting`](super::painting). Each pixel adds up its own surroundings row by
//! row, so its value does not depend on which other pixels are read with it.

use seamline_model::{InputError, Rect};

use super::lattice::{POINT_BITS, Patch, in_pixels, rect_around};
use super::painting::{Bands, Value};
use super::signs;
use crate::rects;

/// A patch with a longer reach, in pixels, is painted here.
const TAPPED_REACH_MAX: u32 = 64;

/// One layer, as it is painted.
pub(super) struct Averager<'a, T> {
    pub extent: Rect,
    pub read: &'a dyn Fn(Rect) -> Result<Option<Bands<T>>, InputError>,
    /// The most that are read at once.
    pub pixels_max: usize,
    pub is_whole: bool,
    pub holds_logits: bool,
}

pub(super) fn is_coarse(patch: &Patch) -> bool {
    patch.reach.iter().any(|&reach| reach > TAPPED_REACH_MAX << POINT_BITS)
}

impl<T: Value> Averager<'_, T> {
    /// Gives a value to each pixel of `part` that has none yet, and for which the layer has data.
    pub fn paint(&self, patch: &Patch, part: Rect, onto: &mut Bands<T>) -> Result<(), InputError> {
        for Rect { top, left, .. } in rects::parts(part, 1, 1) {
            let place = rects::index(onto.rect, top, left);
            if onto.valid[place] {
                continue;
            }
            let position = in_pixels(patch.lines(top).map(|line| line.at(patch.column(left))));
            let Some(means) = self.means_around(position, in_pixels(patch.reach.map(i64::from)))? else { continue };
            onto.valid[place] = true;
            for (plane, mean) in onto.planes.iter_mut().zip(means).filter(|&(_, mean)| mean != 0.0) {
                plane.resize(onto.rect.area(), T::default());
                plane[place] = T::nearest_to(if self.is_whole { mean.round() } else { mean });
            }
        }
        Ok(())
    }

    /// One for each band, unless the nearest pixel has no data.
    fn means_around(&self, position: [f64; 2], reach: [f64; 2]) -> Result<Option<Vec<f32>>, InputError> {
        let nearest = rect_around(position, position.map(f64::next_up), self.extent);
        let Some(nearest) = nearest.map(self.read).transpose()?.flatten().filter(|pixel| pixel.valid[0]) else {
            return Ok(None);
        };
        let own = Vec::from_iter(nearest.planes.iter().map(|plane| plane.first().map_or(0.0, |&value| value.into())));
        let [least, most] = [-1.0, 1.0].map(|side| [0, 1].map(|axis| position[axis] + side * reach[axis]));
        let window = rect_around(least, most, self.extent).expect("it holds the nearest pixel");
        let weight = |axis: usize, at: u64| (reach[axis] - (at as f64 + 0.5 - position[axis]).abs()).max(0.0);
        let (mut sums, mut total) = (vec![0.0; own.len()], 0.0);
        for stripe in rects::parts(window, (self.pixels_max / window.width).max(1), self.pixels_max.max(1)) {
            seamline_io::pulse::beat();
            let Some(source) = (self.read)(stripe)? else { continue };
            let rows = (stripe.top..stripe.bottom()).map(|y| weight(0, y));
            let weights = rows.flat_map(|down| (stripe.left..stripe.right()).map(move |x| down * weight(1, x)));
            let weights = weights.enumerate().filter(|&(at, weight)| source.valid[at] && weight > 0.0);
            let weights = Vec::from_iter(weights);
            total += weights.iter().map(|(_, weight)| weight).sum::<f64>();
            for (band, signs) in signs::of_bands(&source, self.holds_logits && !self.is_whole) {
                let amount =
                    |at: usize| if signs.get(at) == Some(&true) { own[band] } else { source.planes[band][at].into() };
                sums[band] += weights.iter().map(|&(at, weight)| weight * f64::from(amount(at))).sum::<f64>();
            }
        }
        let mut means = Vec::from_iter(sums.into_iter().map(|sum| (sum / total) as f32));
        let own_signs = signs::of_bands(&nearest, self.holds_logits && !self.is_whole);
        own_signs.into_iter().filter(|(_, signs)| !signs.is_empty()).for_each(|(band, _)| means[band] = own[band]);
        Ok(Some(means))
    }
}
