//! The mosaic a pixel at a time, function for function as in `tools/mosaic.py`. The plain twin of the fast path.

use std::array::from_fn;

use seamline_model::{Label, Patch, Rect};

pub const FAMILIES: u32 = 12;
pub const SIBLINGS: u32 = 15;
pub const LABELS: usize = (FAMILIES * SIBLINGS) as usize;
pub const BANDS: usize = 16;

/// Pitches in pixels.
pub const PARCEL: i64 = 48;
pub const DISTRICT: i64 = 512;
pub const BLOTCH: i64 = 8;

/// A score is `(weights . features + bias) >> SHIFT`.
pub const SHIFT: u32 = 4;
/// An edge's strength is `STRENGTHS[L1 distance of its ends / CONTRAST_STEP]`.
pub const CONTRAST_STEP: u32 = 128;
pub const STRENGTHS: [u32; 8] = [144, 144, 136, 128, 112, 96, 80, 64];
const NOISE: [i32; 16] = [11, 11, 11, 11, 14, 14, 14, 14, 14, 14, 14, 14, 17, 17, 17, 24];

/// The first of the four salts of the blotches, and of the grain.
pub const BLOTCH_SALT: usize = 12;
pub const GRAIN_SALT: usize = 16;

pub type Features = [u8; BANDS];

/// The centre of a parcel, and the parcel's class.
#[derive(Clone, Copy)]
pub struct Site {
    pub y: i64,
    pub x: i64,
    pub label: Label,
}

/// The endless scene of one seed.
pub struct Scene {
    keys: [u32; 20],
    noise: Option<u32>,
    /// Each class's mean features less 128, which are also the classifier's weights.
    pub prototypes: [[i16; BANDS]; LABELS],
    pub bias: [i32; LABELS],
}

#[inline(always)]
pub fn mix(h: u32) -> u32 {
    let h = (h ^ (h >> 16)).wrapping_mul(0x7FEB_352D);
    let h = (h ^ (h >> 15)).wrapping_mul(0x846C_A68B);
    h ^ (h >> 16)
}

/// A draw from `0..n` in which small values are far more common.
fn skewed(h: u32, n: u32) -> u32 {
    ((h & 255) * ((h >> 8) & 255) * n) >> 16
}

impl Scene {
    pub fn new(seed: u64, noise: Option<u32>) -> Scene {
        let keys = from_fn(|salt| mix((seed as u32).wrapping_mul(64) + salt as u32));
        let mut scene = Scene { keys, noise, prototypes: [[0; BANDS]; LABELS], bias: [0; LABELS] };
        for label in 0..LABELS {
            let family = scene.family_mean(label / SIBLINGS as usize);
            let own = scene.band_bytes(4, 0, label as i64);
            let mean: [i32; BANDS] = from_fn(|band| family[band] + ((own[band] * 3) >> 4));
            scene.prototypes[label] = mean.map(|value| value as i16);
            scene.bias[label] = -128 * mean.iter().sum::<i32>() - (mean.iter().map(|m| m * m).sum::<i32>() >> 1);
        }
        scene
    }

    /// The part of their prototypes that a family's classes share. What is left of each is at most 24 either way.
    pub fn family_mean(&self, family: usize) -> [i32; BANDS] {
        self.band_bytes(0, 0, family as i64).map(|byte| (byte * 7) >> 4)
    }

    /// The part of a hash that a whole row shares.
    #[inline(always)]
    pub fn row_key(&self, salt: usize, y: i64) -> u32 {
        mix(self.keys[salt] ^ y as u32)
    }

    fn hash(&self, salt: usize, y: i64, x: i64) -> u32 {
        mix(self.row_key(salt, y).wrapping_add(x as u32))
    }

    /// A value in -128..128 for each band, four to a hash.
    fn band_bytes(&self, salt: usize, y: i64, x: i64) -> [i32; BANDS] {
        let words: [[u8; 4]; BANDS / 4] = from_fn(|i| self.hash(salt + i, y, x).to_le_bytes());
        from_fn(|band| i32::from(words[band / 4][band % 4]) - 128)
    }

    /// The site of a cell of the jittered grid of parcels.
    pub fn site(&self, row: i64, column: i64) -> Site {
        let (place, kind) = (self.hash(8, row, column), self.hash(9, row, column));
        let y = row * PARCEL + ((i64::from(place & 255) * PARCEL) >> 8);
        let x = column * PARCEL + ((i64::from((place >> 8) & 255) * PARCEL) >> 8);
        let local = self.hash(10, y.div_euclid(DISTRICT), x.div_euclid(DISTRICT)) & 0xFFFF;
        let family = (local + skewed(kind, FAMILIES)) % FAMILIES;
        Site { y, x, label: (family * SIBLINGS + skewed(kind >> 16, SIBLINGS)) as Label }
    }

    /// A pixel's true class: that of the nearest site, unless a road crosses it.
    pub fn truth(&self, y: i64, x: i64) -> Label {
        if (y + (x >> 2)).rem_euclid(389) < 3 || (x + (y >> 3)).rem_euclid(467) < 3 {
            return 0;
        }
        let sites = (0..9).map(|i| self.site(y.div_euclid(PARCEL) + i / 3 - 1, x.div_euclid(PARCEL) + i % 3 - 1));
        sites.min_by_key(|site| (y - site.y).pow(2) + (x - site.x).pow(2)).expect("there are nine").label
    }

    /// The noise at a pixel, in sixteenths.
    pub fn noise(&self, y: i64, x: i64) -> i32 {
        let of_district = || NOISE[self.hash(11, y.div_euclid(DISTRICT), x.div_euclid(DISTRICT)) as usize & 15];
        self.noise.map_or_else(of_district, |noise| noise as i32)
    }

    /// The class's prototype, plus blotches that fool whole patches, plus grain.
    fn features(&self, y: i64, x: i64) -> Features {
        let (fy, fx) = (y.rem_euclid(BLOTCH) as i32, x.rem_euclid(BLOTCH) as i32);
        let mut blotch = [0; BANDS];
        for (dy, wy) in [(0, BLOTCH as i32 - fy), (1, fy)] {
            for (dx, wx) in [(0, BLOTCH as i32 - fx), (1, fx)] {
                let corner = self.band_bytes(BLOTCH_SALT, y.div_euclid(BLOTCH) + dy, x.div_euclid(BLOTCH) + dx);
                blotch = from_fn(|band| blotch[band] + wy * wx * corner[band]);
            }
        }
        let (grain, noise) = (self.band_bytes(GRAIN_SALT, y, x), self.noise(y, x));
        let prototype = self.prototypes[usize::from(self.truth(y, x))];
        from_fn(|band| {
            let error = ((blotch[band] * 3) >> 9) + ((grain[band] * 5) >> 4);
            (128 + i32::from(prototype[band]) + ((error * noise) >> 4)).clamp(0, 255) as u8
        })
    }

    fn scores(&self, features: Features) -> [i16; LABELS] {
        from_fn(|label| {
            let products = self.prototypes[label].iter().zip(features).map(|(&w, f)| i32::from(w) * i32::from(f));
            ((products.sum::<i32>() + self.bias[label]) >> SHIFT) as i16
        })
    }

    /// Fills a patch that already has the size of `rect`.
    pub fn fill(&self, rect: Rect, patch: &mut Patch) {
        let row = |y: i64| (-1..=rect.width as i64).map(|x| self.features(y, rect.left as i64 + x)).collect::<Vec<_>>();
        let mut above = row(rect.top as i64 - 1);
        for y in 0..=rect.height {
            let here = row(rect.top as i64 + y as i64);
            for x in 0..rect.width {
                patch.along[y * rect.width + x] = strength(&above[x + 1], &here[x + 1]);
            }
            if y < rect.height {
                for x in 0..=rect.width {
                    patch.across[y * (rect.width + 1) + x] = strength(&here[x], &here[x + 1]);
                }
                for x in 0..rect.width {
                    patch.scores[(y * rect.width + x) * LABELS..][..LABELS].copy_from_slice(&self.scores(here[x + 1]));
                }
            }
            above = here;
        }
    }
}

#[inline(always)]
pub fn strength(first: &Features, second: &Features) -> u32 {
    let distance: u32 = first.iter().zip(second).map(|(a, b)| u32::from(a.abs_diff(*b))).sum();
    STRENGTHS[((distance / CONTRAST_STEP) as usize).min(STRENGTHS.len() - 1)]
}
