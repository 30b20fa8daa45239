//! What the ground looks like around each *cell*, a square of 16 x 16 pixels.
//!
//! A cell's *texture* has the mean, the spread and the roughness of a few principal components of the image, over
//! windows of 80 and 240 pixels. Each pixel is touched once, to add it to its cell. All the rest is done on cells.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use seamline_model::math::Floats;
use seamline_model::planes::{AREA, NO_PIXELS, SIDE, holes_of, square};
use seamline_model::{Image, InputError, Isa, Pixels, Rect, vectorised};
use serde::{Deserialize, Serialize};

use crate::features::{Band, spread};

/// Turns each value into `gain * value + offset`.
#[derive(Clone, Copy)]
pub struct Correction {
    pub gain: f32,
    pub offset: f32,
}

pub const CELL: usize = SIDE;
pub const COMPONENTS: usize = 4;
/// How many cells each window reaches from its middle one.
pub const REACHES: [usize; 2] = [2, 7];
/// Cells are summed in squares of so many pixels a side, and so many squares are kept.
const SQUARE: usize = 128;
const SQUARES_KEPT: usize = 256;

/// From an image's first bands to its components.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Projection {
    pub bands: Vec<Band>,
    /// `[component][band]`.
    pub components: Vec<Vec<f32>>,
}

/// Sums over some pixels: of 1, of their components, of the squares of those, and of their squared steps along a row.
type Sums = [[f32; COMPONENTS]; 4];

/// The textures of one image.
pub struct Textures {
    image: Arc<dyn Image>,
    /// For each band, what its clipped value, less its mean, adds to each component.
    mixing: Vec<(Band, [f32; COMPONENTS])>,
    components: usize,
    isa: Isa,
    /// The squares that were summed last, since each is needed by all those around it.
    kept: Mutex<VecDeque<(Rect, Arc<Vec<Sums>>)>>,
}

impl Projection {
    /// The length of a texture.
    pub fn dimensions(&self) -> usize {
        3 * REACHES.len() * self.components.len()
    }

    pub fn is_sound(&self) -> bool {
        let is_row = |row: &Vec<f32>| row.len() == self.bands.len() && row.iter().all(|it| it.is_finite());
        self.components.len() <= COMPONENTS
            && self.components.iter().all(is_row)
            && self.bands.iter().all(Band::is_sound)
    }
}

impl Textures {
    pub fn new(image: Arc<dyn Image>, projection: &Projection, isa: Isa) -> Textures {
        let share = |component: usize, band: usize| projection.components.get(component).map_or(0.0, |row| row[band]);
        let column = |(at, &band): (usize, &Band)| (band, std::array::from_fn(|it| share(it, at) / band.deviation));
        let mixing = projection.bands.iter().enumerate().map(column).collect();
        Textures { image, mixing, components: projection.components.len(), isa, kept: Mutex::default() }
    }

    /// The most memory that reading those of an image with so many bands takes.
    pub fn bytes(bands: usize) -> u64 {
        ((SQUARES_KEPT + 32) * (SQUARE / CELL).pow(2) * size_of::<Sums>() + 3 * CELL * SQUARE * bands * 4) as u64
    }

    pub fn image(&self) -> &dyn Image {
        &*self.image
    }

    /// The components of a pixel. Those that the image lacks are 0.
    #[inline(always)]
    pub fn project(&self, pixel: &[f32]) -> [f32; COMPONENTS] {
        let mut components = [0.0; COMPONENTS];
        for (value, (band, shares)) in pixel.iter().zip(&self.mixing) {
            let centred = value.max(band.least).min(band.most) - band.mean;
            components.iter_mut().zip(shares).for_each(|(component, share)| *component += centred * share);
        }
        components
    }

    /// What a texture would be if the image's values were corrected.
    pub fn corrected(&self, texture: &[f32], Correction { gain, offset }: Correction) -> Vec<f32> {
        let shift = |component: usize| -> f32 {
            self.mixing.iter().map(|(band, shares)| ((gain - 1.0) * band.mean + offset) * shares[component]).sum()
        };
        let variance = |root: f32| (root * root) * (root * root);
        let stretched = |root: f32| spread(gain * gain * (variance(root) - variance(spread(0.0, 0.0))), 0.0);
        let triples = texture.as_chunks().0.iter().zip((0..self.components).cycle());
        let correct = |(&[mean, spread, roughness], component): (&[f32; 3], usize)| {
            [gain * mean + shift(component), stretched(spread), stretched(roughness)]
        };
        triples.flat_map(correct).collect()
    }

    /// The texture of each of a rectangle of cells, row by row. None depends on the rectangle.
    pub fn of_cells(&self, cells: Rect) -> Result<Vec<Vec<f32>>, InputError> {
        let around = cells.grown(REACHES[1] as u64, cells_of(self.image.extent(), CELL));
        let sums = self.sums(around)?;
        let mut textures = vec![Vec::new(); cells.area()];
        for reach in REACHES {
            let span =
                |at: u64, length: usize| (at as usize).saturating_sub(reach)..(at as usize + reach + 1).min(length);
            let mut rows = Vec::with_capacity(around.height * cells.width);
            for row in sums.chunks_exact(around.width) {
                rows.extend((cells.left..cells.right()).map(|x| total(&row[span(x - around.left, around.width)])));
            }
            for ((y, x), texture) in places(cells).zip(&mut textures) {
                let column =
                    span(y - around.top, around.height).map(|y| &rows[y * cells.width + (x - cells.left) as usize]);
                let [counts, sums, squares, steps] = total(column);
                for at in 0..self.components {
                    let [mean, square, step] = [sums, squares, steps].map(|sums| sums[at] / counts[at].max(1.0));
                    texture.extend([mean, spread(square, mean), spread(step, 0.0)]);
                }
            }
        }
        Ok(textures)
    }

    /// False if every pixel of `rect` has data, and none is 0 in all bands.
    pub fn may_lack_ground(&self, rect: Rect) -> Result<bool, InputError> {
        let cells = cells_of(rect, CELL);
        let is_short = |((y, x), [counts, ..]): ((u64, u64), Sums)| {
            let cell = Rect { top: y * CELL as u64, left: x * CELL as u64, height: CELL, width: CELL };
            cell.intersection(self.image.extent()).is_some_and(|cell| (counts[0] as usize) < cell.area())
        };
        Ok(places(cells).zip(self.sums(cells)?).any(is_short))
    }

    fn sums(&self, cells: Rect) -> Result<Vec<Sums>, InputError> {
        let mut sums = vec![Sums::default(); cells.area()];
        for (y, x) in places(cells_of(cells, SQUARE / CELL)) {
            let square = Rect { top: y * SQUARE as u64, left: x * SQUARE as u64, height: SQUARE, width: SQUARE };
            let square = square.intersection(self.image.extent()).expect("the cells lie in the image");
            for ((y, x), &own) in places(cells_of(square, CELL)).zip(self.of_square(square)?.iter()) {
                if (cells.top..cells.bottom()).contains(&y) && (cells.left..cells.right()).contains(&x) {
                    sums[(y - cells.top) as usize * cells.width + (x - cells.left) as usize] = own;
                }
            }
        }
        Ok(sums)
    }

    fn of_square(&self, square: Rect) -> Result<Arc<Vec<Sums>>, InputError> {
        if let Some((_, sums)) = self.kept.lock().unwrap().iter().rfind(|(kept, _)| *kept == square) {
            return Ok(sums.clone());
        }
        let cells = cells_of(square, CELL);
        let (mut sums, mut pixels) = (vec![Sums::default(); cells.area()], Pixels::default());
        for (top, sums) in (square.top..).step_by(CELL).zip(sums.chunks_exact_mut(cells.width)) {
            let row = Rect { top, height: CELL.min((square.bottom() - top) as usize), ..square };
            self.image.read_bands(row, &mut pixels)?;
            vectorised!(self.isa, _S => for (left, sums) in (0..row.width).step_by(CELL).zip(sums) {
                *sums = self.of_cell(&pixels, row, left);
            });
        }
        let (sums, mut kept) = (Arc::new(sums), self.kept.lock().unwrap());
        if kept.len() == SQUARES_KEPT {
            kept.pop_front();
        }
        kept.push_back((square, sums.clone()));
        Ok(sums)
    }

    /// The sums of the cell that begins so far into a row of cells. A pixel that is 0 in all bands is taken for the collar of
    /// a scene, which is no ground.
    #[inline(always)]
    fn of_cell(&self, pixels: &Pixels, row: Rect, left: usize) -> Sums {
        let size = (row.height, CELL.min(row.width - left));
        let (mut components, mut is_lit) = ([[0.0; AREA]; COMPONENTS], [0; AREA]);
        for (number, values) in pixels.values.chunks_exact(row.area()).enumerate() {
            let mut values = square(&values[left..], row.width, size);
            is_lit.iter_mut().zip(&values).for_each(|(is_lit, &value)| *is_lit |= u32::from(value != 0.0));
            let Some((band, shares)) = self.mixing.get(number) else { continue };
            values.iter_mut().for_each(|value| *value = value.greater(band.least).lesser(band.most) - band.mean);
            for (component, share) in components.iter_mut().zip(shares) {
                component.iter_mut().zip(&values).for_each(|(sum, centred)| *sum += centred * share);
            }
        }
        let holes = holes_of(&pixels.valid[left..], row.width, size);
        if size != (CELL, CELL) || holes != NO_PIXELS {
            let has_data = |i: usize| i / CELL < size.0 && i % CELL < size.1 && holes[i / CELL] >> (i % CELL) & 1 == 0;
            (0..AREA).for_each(|i| is_lit[i] &= u32::from(has_data(i)));
        }
        let count: u32 = is_lit.iter().sum();
        let mut sums = [[count as f32; COMPONENTS]; 4];
        for (at, own) in components.iter_mut().enumerate() {
            // Each pixel of the ground steps from the last one before it in its row.
            let mut before = *own;
            before[1..].copy_from_slice(&own[..AREA - 1]);
            (0..AREA).step_by(CELL).for_each(|first| before[first] = own[first]);
            let mut last = None;
            for i in (0..AREA).take(if count < AREA as u32 { AREA } else { 0 }) {
                last = last.filter(|_| i % CELL > 0);
                (before[i], own[i]) =
                    if is_lit[i] > 0 { (last.replace(own[i]).unwrap_or(own[i]), own[i]) } else { (0.0, 0.0) };
            }
            let mut columns = [[0.0; CELL]; 3];
            for (own, before) in own.as_chunks::<CELL>().0.iter().zip(before.as_chunks::<CELL>().0) {
                for x in 0..CELL {
                    columns[0][x] += own[x];
                    columns[1][x] += own[x] * own[x];
                    columns[2][x] += (own[x] - before[x]) * (own[x] - before[x]);
                }
            }
            sums[1..].iter_mut().zip(columns).for_each(|(sums, columns)| sums[at] = columns.iter().sum());
        }
        sums
    }
}

fn total<'a>(parts: impl IntoIterator<Item = &'a Sums>) -> Sums {
    let mut total = Sums::default();
    for part in parts {
        total.as_flattened_mut().iter_mut().zip(part.as_flattened()).for_each(|(total, part)| *total += part);
    }
    total
}

/// The squares of this side that a rectangle touches, counted in such squares.
pub fn cells_of(rect: Rect, side: usize) -> Rect {
    let side = side as u64;
    let (top, left) = (rect.top / side, rect.left / side);
    Rect {
        top,
        left,
        height: (rect.bottom().div_ceil(side) - top) as usize,
        width: (rect.right().div_ceil(side) - left) as usize,
    }
}

/// Each row and column of a rectangle, row by row.
pub fn places(rect: Rect) -> impl Iterator<Item = (u64, u64)> {
    (rect.top..rect.bottom()).flat_map(move |y| (rect.left..rect.right()).map(move |x| (y, x)))
}
