//! The mosaic's features a row at a time, in loops of fixed length that the compiler turns into vector code.
//!
//! The unit is a cell: the 8 pixels of a row between two corners of the blotches. They share those corners, their
//! district and their nine candidate sites, so none of these is hashed for each pixel.
//!
//! Everything is `inline(always)`, so that it is compiled anew for the instruction set of each caller.

use seamline_model::{Label, Patch, Rect};

use super::plain::{
    BANDS, BLOTCH, BLOTCH_SALT, DISTRICT, Features, GRAIN_SALT, LABELS, PARCEL, Scene, Site, mix, strength,
};

const CELL: usize = BLOTCH as usize;
const WORDS: usize = BANDS / 4;
const _: () = assert!(PARCEL % BLOTCH == 0 && DISTRICT % BLOTCH == 0);

/// At this noise an error of 1 already moves a feature by 256, so more changes nothing.
const NOISE_SATURATED: i32 = 256 << 4;

/// Fills a patch that already has the size of `rect`. `classify` turns a row of features into its scores.
#[inline(always)]
pub fn fill(scene: &Scene, rect: Rect, patch: &mut Patch, classify: impl Fn(&[Features], &mut [[i16; LABELS]])) {
    let (top, left, width) = (rect.top as i64, rect.left as i64, rect.width);
    let mut rows = Rows::new(scene, left - 1, left + width as i64);
    let rim = (left - 1 - rows.first_cell * BLOTCH) as usize;
    let mut above = vec![[[0; BANDS]; CELL]; rows.cells];
    let mut here = above.clone();
    let (scores, _) = patch.scores.as_chunks_mut::<LABELS>();

    rows.features(top - 1, &mut above);
    for y in 0..=rect.height {
        rows.features(top + y as i64, &mut here);
        let (upper, row) = (&above.as_flattened()[rim..], &here.as_flattened()[rim..]);
        strengths(&upper[1..], &row[1..], &mut patch.along[y * width..][..width]);
        if y < rect.height {
            strengths(row, &row[1..], &mut patch.across[y * (width + 1)..][..width + 1]);
            classify(&row[1..][..width], &mut scores[y * width..][..width]);
        }
        std::mem::swap(&mut above, &mut here);
    }
}

#[inline(always)]
fn strengths(first: &[Features], second: &[Features], into: &mut [u32]) {
    for ((into, first), second) in into.iter_mut().zip(first).zip(second) {
        *into = strength(first, second);
    }
}

/// What the rows of one range of columns share. Each table is made again when the rows move past its pitch.
struct Rows<'a> {
    scene: &'a Scene,
    first_cell: i64,
    cells: usize,
    /// The last row made.
    y: Option<i64>,
    /// For each corner from left to right, its values above and below.
    corners: Vec<[[i16; BANDS]; 2]>,
    /// For each column of parcels, with one more at each end, the sites of three rows of parcels.
    sites: Vec<[Site; 3]>,
    /// For each cell.
    noise: Vec<i16>,
    labels: Vec<[Label; CELL]>,
    grain: Vec<[u32; CELL * WORDS]>,
}

impl<'a> Rows<'a> {
    #[inline(always)]
    fn new(scene: &'a Scene, first_x: i64, last_x: i64) -> Rows<'a> {
        let first_cell = first_x.div_euclid(BLOTCH);
        let cells = (last_x.div_euclid(BLOTCH) - first_cell + 1) as usize;
        let parcels = (last_x.div_euclid(PARCEL) - first_x.div_euclid(PARCEL) + 3) as usize;
        Rows {
            scene,
            first_cell,
            cells,
            y: None,
            corners: vec![[[0; BANDS]; 2]; cells + 1],
            sites: vec![[Site::default(); 3]; parcels],
            noise: vec![0; cells],
            labels: vec![[0; CELL]; cells],
            grain: vec![[0; CELL * WORDS]; cells],
        }
    }

    #[inline(always)]
    fn features(&mut self, y: i64, into: &mut [[Features; CELL]]) {
        self.move_to(y);
        self.find_labels(y);
        self.draw_grain(y);
        let below = y.rem_euclid(BLOTCH) as i16;
        for (cell, into) in into.iter_mut().enumerate() {
            let (left, right) = (blend(&self.corners[cell], below), blend(&self.corners[cell + 1], below));
            let grain: &[Features; CELL] = bytemuck::cast_ref(&self.grain[cell]);
            // error * noise >> 4 in two parts, each of which fits 16 bits.
            let (whole, sixteenths) = (self.noise[cell] >> 4, self.noise[cell] & 15);
            for x in 0..CELL {
                let prototype = &self.scene.prototypes[usize::from(self.labels[cell][x])];
                let blotch = blend(&[left, right], x as i16);
                let mut features = [0; BANDS];
                for band in 0..BANDS {
                    let error = ((blotch[band] * 3) >> 9) + (((i16::from(grain[x][band]) - 128) * 5) >> 4);
                    let feature = 128 + prototype[band] + error * whole + ((error * sixteenths) >> 4);
                    features[band] = feature.clamp(0, 255) as u8;
                }
                into[x] = features;
            }
        }
    }

    #[inline(always)]
    fn move_to(&mut self, y: i64) {
        let (scene, last) = (self.scene, self.y.replace(y));
        let passes = |pitch: i64| last.is_none_or(|last| last.div_euclid(pitch) != y.div_euclid(pitch));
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
            for (column, sites) in (self.first_parcel() - 1..).zip(&mut self.sites) {
                *sites = [-1, 0, 1].map(|dy| scene.site(y.div_euclid(PARCEL) + dy, column));
            }
        }
        if passes(DISTRICT) {
            for (cell, noise) in (self.first_cell..).zip(&mut self.noise) {
                *noise = scene.noise(y, cell * BLOTCH).min(NOISE_SATURATED) as i16;
            }
        }
    }

    /// The least key of distance, then order, then label gives the first of the nearest sites and its label at once.
    #[inline(always)]
    fn find_labels(&mut self, y: i64) {
        let first_parcel = self.first_parcel();
        for (cell, labels) in (self.first_cell..).zip(&mut self.labels) {
            let x = cell * BLOTCH;
            let columns = &self.sites[(x.div_euclid(PARCEL) - first_parcel) as usize..][..3];
            let mut least = [i32::MAX; CELL];
            for order in 0..9 {
                let site = columns[order % 3][order / 3];
                let (dy, dx) = ((y - site.y) as i32, (x - site.x) as i32);
                let key = ((dy * dy + dx * dx) << 12) | ((order as i32) << 8) | i32::from(site.label);
                // (dx + i)^2 = dx^2 + 2 dx i + i^2, and i^2 is the same for every site.
                for (i, least) in (0..).zip(&mut least) {
                    *least = (*least).min(key + (dx << 13) * i);
                }
            }
            let (flat, steep) = ((y + (x >> 2)).rem_euclid(389) as i32, (x + (y >> 3)).rem_euclid(467) as i32);
            let on_road = |place: i32, period: i32| (place < 3) | ((place >= period) & (place < period + 3));
            for (i, (label, least)) in (0..).zip(labels.iter_mut().zip(least)) {
                *label = if on_road(flat + (i >> 2), 389) | on_road(steep + i, 467) { 0 } else { least as Label };
            }
        }
    }

    #[inline(always)]
    fn draw_grain(&mut self, y: i64) {
        let keys = self.row_keys(GRAIN_SALT, y);
        let keys: [u32; CELL * WORDS] = std::array::from_fn(|i| keys[i % WORDS].wrapping_add((i / WORDS) as u32));
        for (cell, grain) in (self.first_cell..).zip(&mut self.grain) {
            for (word, key) in grain.iter_mut().zip(keys) {
                *word = mix(key.wrapping_add((cell * BLOTCH) as u32)).to_le();
            }
        }
    }

    #[inline(always)]
    fn row_keys(&self, salt: usize, y: i64) -> [u32; WORDS] {
        std::array::from_fn(|word| self.scene.row_key(salt + word, y))
    }

    #[inline(always)]
    fn first_parcel(&self) -> i64 {
        (self.first_cell * BLOTCH).div_euclid(PARCEL)
    }
}

/// Eight times the values at `step` eighths of the way between two ends.
#[inline(always)]
fn blend([first, second]: &[[i16; BANDS]; 2], step: i16) -> [i16; BANDS] {
    let mut blended = [0; BANDS];
    for band in 0..BANDS {
        blended[band] = (BLOTCH as i16 - step) * first[band] + step * second[band];
    }
    blended
}
