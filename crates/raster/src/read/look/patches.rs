//! Tells a map of classes from the bytes of a low probability, by where its flat patches meet.
//!
//! A probability that has few values passes through each on its way to the next. Any class may border on any other.

use std::collections::BTreeMap;

/// So many equal pixels in a row are a patch.
const PATCH_PIXELS: u64 = 3;

/// Fewer borders that skip a value can come by chance.
const SKIPS_MIN: u64 = 64;

/// The most values of a map that is recognised. A probability that was enlarged by repeating its pixels has patches too,
/// so a raster without single pixels must have fewer.
const CLASSES_MAX: usize = 24;
const CLASSES_MAX_IF_COARSE: usize = 8;

#[derive(Clone, Copy, Default)]
struct Run {
    value: u8,
    pixels: u64,
}

#[derive(Default)]
pub(super) struct Patches {
    previous: Run,
    current: Run,
    /// How often patches of two values meet, the lesser first.
    borders: BTreeMap<[u8; 2], u64>,
    /// The pixels that differ from both their neighbours in a row.
    singles: u64,
}

impl Patches {
    pub fn add(&mut self, value: u8) {
        if value != self.current.value {
            self.singles += u64::from(self.current.pixels == 1 && self.previous.pixels > 0);
            self.previous = std::mem::replace(&mut self.current, Run { value, pixels: 0 });
        }
        self.current.pixels += 1;
        if self.current.pixels == PATCH_PIXELS && self.previous.pixels >= PATCH_PIXELS {
            let other = self.previous.value;
            *self.borders.entry([value.min(other), value.max(other)]).or_default() += 1;
        }
    }

    /// The next pixel is no neighbour of the last.
    pub fn interrupt(&mut self) {
        (self.previous, self.current) = Default::default();
    }

    /// `counts` has the number of pixels with each value.
    pub fn are_classes(&self, counts: &[u64; 256]) -> bool {
        let values_in = |counts: &[u64]| counts.iter().filter(|&&count| count > 0).count();
        let borders: u64 = self.borders.values().sum();
        let is_coarse = 100 * self.singles < borders;
        if values_in(counts) > if is_coarse { CLASSES_MAX_IF_COARSE } else { CLASSES_MAX } {
            return false;
        }
        let skips_a_value = |&[low, high]: &[u8; 2]| values_in(&counts[low.into()..high.into()]) > 1;
        let skips: u64 = self.borders.iter().filter(|(pair, _)| skips_a_value(pair)).map(|(_, count)| count).sum();
        skips >= SKIPS_MIN && 10 * skips >= borders
    }
}
