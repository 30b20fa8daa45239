//! The mosaic's features a row at a time, in vectors.
//!
//! The unit is a cell: the 8 pixels of a row between two corners of the blotches. They share those corners, their
//! district and their nine candidate sites, so none of these is hashed for each pixel.
//!
//! Everything is `inline(always)`, so that it is compiled anew for the instruction set of each caller.

use fearless_simd::prelude::*;
use fearless_simd::{i16x16, i16x32, u8x32, u32x16};
use seamline_model::{Label, Patch, Rect};

use super::plain::{
    BANDS, BLOTCH, BLOTCH_SALT, DISTRICT, Features, GRAIN_SALT, LABELS, PARCEL, Scene, Site, mix, strength,
};

/// Fills a patch that already has the size of the rectangle.
pub type Kernel = Box<dyn Fn(&Scene, Rect, &mut Patch) + Send + Sync>;

const CELL: usize = BLOTCH as usize;
const WORDS: usize = BANDS / 4;
const _: () = assert!(PARCEL % BLOTCH == 0 && DISTRICT % BLOTCH == 0);

/// At this noise an error of 1 already moves a feature by 256, so more changes nothing.
const NOISE_SATURATED: i32 = 256 << 4;

/// Fills a patch that already has the size of `rect`. `classify` turns a row of features into its scores, and
/// `strengths` does what [the function of that name](strengths) does.
#[inline(always)]
pub fn fill<S: Simd>(
    simd: S,
    (scene, rect): (&Scene, Rect),
    patch: &mut Patch,
    mut classify: impl FnMut(&[Features], &mut [[i16; LABELS]]),
    strengths: impl Fn(&[Features], &[Features], &mut [u32]),
) {
    let (top, left, width) = (rect.top as i64, rect.left as i64, rect.width);
    let mut rows = Rows::new(scene, top - 1, left - 1, left + width as i64);
    let rim = (left - 1 - rows.first_cell * BLOTCH) as usize;
    let mut above = vec![[[0; BANDS]; CELL]; rows.cells];
    let mut here = above.clone();
    let (scores, _) = patch.scores.as_chunks_mut::<LABELS>();

    rows.next(simd, &mut above);
    for y in 0..=rect.height {
        rows.next(simd, &mut here);
        let (upper, row) = (&above.as_flattened()[rim..], &here.as_flattened()[rim..]);
        strengths(&upper[1..], &row[1..], &mut patch.along[y * width..][..width]);
        if y < rect.height {
            strengths(row, &row[1..], &mut patch.across[y * (width + 1)..][..width + 1]);
            classify(&row[1..][..width], &mut scores[y * width..][..width]);
        }
        std::mem::swap(&mut above, &mut here);
    }
}

/// The strengths of the edges between two rows of pixels.
#[inline(always)]
pub fn strengths(first: &[Features], second: &[Features], into: &mut [u32]) {
    for ((into, first), second) in into.iter_mut().zip(first).zip(second) {
        *into = strength(first, second);
    }
}

/// What the rows of one range of columns share. Each table is made again when the rows move past its pitch.
struct Rows<'a> {
    scene: &'a Scene,
    first_cell: i64,
    cells: usize,
    first_y: i64,
    /// The next row to make.
    y: i64,
    /// For each corner from left to right, its values above and below.
    corners: Vec<[[i16; BANDS]; 2]>,
    /// This and the rest have an entry for each cell.
    rivals: Vec<Rivals>,
    noise: Vec<i16>,
}

impl<'a> Rows<'a> {
    #[inline(always)]
    fn new(scene: &'a Scene, first_y: i64, first_x: i64, last_x: i64) -> Rows<'a> {
        let first_cell = first_x.div_euclid(BLOTCH);
        let cells = (last_x.div_euclid(BLOTCH) - first_cell + 1) as usize;
        Rows {
            scene,
            first_cell,
            cells,
            first_y,
            y: first_y,
            corners: vec![[[0; BANDS]; 2]; cells + 1],
            rivals: vec![Rivals::default(); cells],
            noise: vec![0; cells],
        }
    }

    #[inline(always)]
    fn next<S: Simd>(&mut self, simd: S, into: &mut [[Features; CELL]]) {
        let y = self.y;
        self.y += 1;
        self.move_to(y);
        let below = y.rem_euclid(BLOTCH) as i16;
        let row_keys = self.row_keys(GRAIN_SALT, y);
        // Those of four pixels.
        let keys = u32x16::from_fn(simd, |i| row_keys[i % WORDS].wrapping_add((i / WORDS) as u32));
        let vector = |values| i16x16::load_array_ref(simd, values);
        // Three times the blotches at a corner's column, in eighths.
        let corner = |[upper, lower]: &[[i16; BANDS]; 2]| {
            i16x16::load_array_ref(simd, upper) * (3 * (BLOTCH as i16 - below))
                + i16x16::load_array_ref(simd, lower) * (3 * below)
        };
        let mut roads = Roads::new(y, self.first_cell * BLOTCH);
        let mut right = corner(&self.corners[0]);
        for (cell, into) in into.iter_mut().enumerate() {
            let labels = roads.pave(self.rivals[cell].next());
            let left = std::mem::replace(&mut right, corner(&self.corners[cell + 1]));
            let step = right - left;
            // Two pixels at a time from here on.
            let mut blotches = (left << 3).combine((left << 3) + step);
            let steps = (step << 1).combine(step << 1);
            // error * noise >> 4 in two parts, each of which fits 16 bits.
            let (whole, sixteenths) = (self.noise[cell] >> 4, self.noise[cell] & 15);
            for four in 0..CELL / 4 {
                let x = (self.first_cell + cell as i64) * BLOTCH + 4 * four as i64;
                let (first, second) = mix_each(keys + x as u32).split();
                for (pair, grain) in [(2 * four, first), (2 * four + 1, second)] {
                    let (one, other) = grain.to_bytes().widen();
                    let grain: i16x32<S> = one.combine(other).bitcast();
                    let error = (blotches >> 9) + ((grain * 5 - 128 * 5) >> 4);
                    let prototype = |x: usize| vector(&self.scene.prototypes[usize::from(labels[x])]);
                    let prototypes = prototype(2 * pair).combine(prototype(2 * pair + 1));
                    let (one, other) = (prototypes + error * whole + ((error * sixteenths) >> 4)).split();
                    // Prototypes are features less 128.
                    let features: u8x32<S> = one.saturating_narrow(other).bitcast();
                    (features ^ 128).store_slice(into[2 * pair..][..2].as_flattened_mut());
                    blotches += steps;
                }
            }
        }
    }

    #[inline(always)]
    fn move_to(&mut self, y: i64) {
        let (scene, is_first) = (self.scene, y == self.first_y);
        let passes = |pitch: i64| is_first || y % pitch == 0;
        if passes(BLOTCH) {
            for end in 0..2 {
                let keys = self.row_keys(BLOTCH_SALT, y.div_euclid(BLOTCH) + end as i64);
                for (column, corner) in (self.first_cell..).zip(&mut self.corners) {
                    let bytes: Features = bytemuck::cast(keys.map(|key| mix(key.wrapping_add(column as u32)).to_le()));
                    corner[end] = bytes.map(|byte| i16::from(byte) - 128);
                }
            }
        }
        if passes(PARCEL) {
            let parcel = |cell: i64| (cell * BLOTCH).div_euclid(PARCEL);
            let first = parcel(self.first_cell);
            let columns = first - 1..=parcel(self.first_cell + self.cells as i64 - 1) + 1;
            let sites: Vec<_> =
                columns.map(|column| [-1, 0, 1].map(|dy| scene.site(y.div_euclid(PARCEL) + dy, column))).collect();
            for (cell, rivals) in (self.first_cell..).zip(&mut self.rivals) {
                *rivals = Rivals::new(&sites[(parcel(cell) - first) as usize..], y, cell * BLOTCH);
            }
        }
        if passes(DISTRICT) {
            for (cell, noise) in (self.first_cell..).zip(&mut self.noise) {
                *noise = scene.noise(y, cell * BLOTCH).min(NOISE_SATURATED) as i16;
            }
        }
    }

    #[inline(always)]
    fn row_keys(&self, salt: usize, y: i64) -> [u32; WORDS] {
        std::array::from_fn(|word| self.scene.row_key(salt + word, y))
    }
}

/// The nine sites that compete for the pixels of a cell, as the cell moves down through one parcel.
///
/// A key holds the squared distance, then the site's place in the order of ties, then its label, so the least key has
/// the winner's label in its low byte. From a pixel `(dy, dx)` away from a site, the one `j` down and `i` along is at
/// `dy^2 + dx^2 + 2 dy j + 2 dx i + (i^2 + j^2)`. The last term is the same for all nine, so keys are linear.
#[derive(Clone, Default)]
struct Rivals {
    keys: [[i32; CELL]; 9],
    steps_down: [i32; 9],
}

impl Rivals {
    /// `columns` begins with the three sites of the column of parcels to the left.
    #[inline(always)]
    fn new(columns: &[[Site; 3]], y: i64, x: i64) -> Rivals {
        let mut rivals = Rivals::default();
        for order in 0..9 {
            let site = columns[order % 3][order / 3];
            let (dy, dx) = ((y - site.y) as i32, (x - site.x) as i32);
            let key = ((dy * dy + dx * dx) << 12) | ((order as i32) << 8) | i32::from(site.label);
            rivals.keys[order] = std::array::from_fn(|i| key + ((2 * dx * i as i32) << 12));
            rivals.steps_down[order] = (2 * dy) << 12;
        }
        rivals
    }

    /// The least key of each pixel in this row. Then moves down a row.
    #[inline(always)]
    fn next(&mut self) -> [i32; CELL] {
        let mut least = [i32::MAX; CELL];
        for (keys, step) in self.keys.iter_mut().zip(self.steps_down) {
            for (least, key) in least.iter_mut().zip(keys) {
                *least = (*least).min(*key);
                *key += step;
            }
        }
        least
    }
}

/// Where a cell lies within the periods of the two kinds of road, as it moves along a row.
struct Roads {
    flat: i32,
    steep: i32,
}

impl Roads {
    const PERIODS: (i32, i32) = (389, 467);
    const WIDTH: i32 = 3;

    #[inline(always)]
    fn new(y: i64, x: i64) -> Roads {
        let flat = (y + (x >> 2)).rem_euclid(Self::PERIODS.0.into()) as i32;
        Roads { flat, steep: (x + (y >> 3)).rem_euclid(Self::PERIODS.1.into()) as i32 }
    }

    /// The labels of a cell with these [keys](Rivals), which are 0 on a road. Then moves on to the next cell.
    #[inline(always)]
    fn pave(&mut self, keys: [i32; CELL]) -> [Label; CELL] {
        let (flat_period, steep_period) = Self::PERIODS;
        let mut labels = keys.map(|key| key as Label);
        let (flat_end, steep_end) = (self.flat + CELL as i32 / 4, self.steep + CELL as i32);
        if self.flat.min(self.steep) < Self::WIDTH || flat_end >= flat_period || steep_end >= steep_period {
            for (i, label) in (0..).zip(&mut labels) {
                if ((self.flat + i / 4) % flat_period).min((self.steep + i) % steep_period) < Self::WIDTH {
                    *label = 0;
                }
            }
            *self = Roads { flat: flat_end % flat_period, steep: steep_end % steep_period };
        } else {
            *self = Roads { flat: flat_end, steep: steep_end };
        }
        labels
    }
}

/// [`mix`] of each lane.
#[inline(always)]
fn mix_each<S: Simd>(h: u32x16<S>) -> u32x16<S> {
    let h = (h ^ (h >> 16)) * 0x7FEB_352D;
    let h = (h ^ (h >> 15)) * 0x846C_A68B;
    h ^ (h >> 16)
}
