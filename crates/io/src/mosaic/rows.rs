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
    let mut rows = Rows::new(scene, top - 1, left - 1, left + width as i64);
    let rim = (left - 1 - rows.first_cell * BLOTCH) as usize;
    let mut above = vec![[[0; BANDS]; CELL]; rows.cells];
    let mut here = above.clone();
    let (scores, _) = patch.scores.as_chunks_mut::<LABELS>();

    rows.next(&mut above);
    for y in 0..=rect.height {
        rows.next(&mut here);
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
    first_y: i64,
    /// The next row to make.
    y: i64,
    /// For each corner from left to right, its values above and below.
    corners: Vec<[[i16; BANDS]; 2]>,
    /// This and the rest have an entry for each cell.
    rivals: Vec<Rivals>,
    noise: Vec<i16>,
    labels: Vec<[Label; CELL]>,
    grain: Vec<[u32; CELL * WORDS]>,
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
            labels: vec![[0; CELL]; cells],
            grain: vec![[0; CELL * WORDS]; cells],
        }
    }

    #[inline(always)]
    fn next(&mut self, into: &mut [[Features; CELL]]) {
        let y = self.y;
        self.y += 1;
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
    fn find_labels(&mut self, y: i64) {
        for (cell, (labels, rivals)) in (self.first_cell..).zip(self.labels.iter_mut().zip(&mut self.rivals)) {
            let (x, least) = (cell * BLOTCH, rivals.next());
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

/// Eight times the values at `step` eighths of the way between two ends.
#[inline(always)]
fn blend([first, second]: &[[i16; BANDS]; 2], step: i16) -> [i16; BANDS] {
    let mut blended = [0; BANDS];
    for band in 0..BANDS {
        blended[band] = (BLOTCH as i16 - step) * first[band] + step * second[band];
    }
    blended
}
