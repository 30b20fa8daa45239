//! A tile's model with its pixels merged into square cells, at several sizes of cell.
//!
//! To give all the pixels of a cell one label is to solve a grid model of the same kind: costs add up over a cell, and
//! strengths over the face between two (Felzenszwalb and Huttenlocher 2006, section 5). So each level is a [`Grid`], and
//! the same sweeps and seams serve it. No level enters the bound, so its numbers need only be close.

use std::ops::Range;

use seamline_model::{Grid, InputError, Isa, Label, Patch, Rect, Shape, Side};
use serde::{Deserialize, Serialize};

use crate::codec::Words;
use crate::flats::Flats;
use crate::penalty;
use crate::simd::{LANES, Lanes, Word, vectorised};
use crate::subproblem::{EDGE, Palette, Subproblem};
use crate::units::Units;

/// The sides of the cells, in pixels, coarsest first. Each divides a block's.
pub(crate) const CELLS: [usize; 3] = [16, 8, 4];
const FINEST: usize = CELLS[CELLS.len() - 1];

/// Every level is scaled so that its strongest edge can charge about this much. That leaves costs sixteen times the room.
const CAP: u32 = 1 << 12;

/// Two labels of a pixel are tied if they differ by no more than this part of what the strongest edge can charge.
const TIE_PART: u32 = 4;

/// What the numbers of a level mean.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Resolution {
    /// The side of a cell, in pixels.
    pub cell: usize,
    /// The word that stands for one unit of the model's energy.
    pub unit: f64,
}

impl Resolution {
    pub const WEIGHT_BITS: u32 = 20;

    pub fn of_pixels<W>(units: &Units<W>) -> Resolution {
        Resolution { cell: 1, unit: f64::from(1 << units.shift) }
    }

    /// The pixels of a cell along an axis that has so many `pixels`.
    #[inline(always)]
    pub fn span(self, cell: usize, pixels: usize) -> Range<usize> {
        cell * self.cell..pixels.min((cell + 1) * self.cell)
    }

    /// The factor that turns a word into `part / whole` of it at another resolution, with [`Self::WEIGHT_BITS`] fractional bits.
    #[inline(always)]
    pub fn weight([from, to]: [Resolution; 2], part: usize, whole: usize) -> u64 {
        (to.unit / from.unit * (part << Self::WEIGHT_BITS) as f64 / whole as f64) as u64
    }
}

/// What the pyramids of all tiles share.
pub(crate) struct Scale {
    pub units: Units<u32>,
    /// From the model's strengths to a level's.
    factor: f64,
}

impl Scale {
    pub fn new(grid: &dyn Grid, isa: Isa) -> Scale {
        let strength_max = (CAP / penalty::span(grid.penalty()).max(1)).max(1);
        let factor = f64::from(strength_max) / f64::from(grid.strength_max().max(1));
        Scale { units: Units::for_strengths(grid, strength_max, isa), factor }
    }

    /// A level's energy is divided by its cells' side, so that its strengths are as large as the pixels'.
    pub fn resolution(&self, cell: usize) -> Resolution {
        Resolution { cell, unit: self.factor * f64::from(1 << self.units.shift) / cell as f64 }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Pyramid {
    pub flats: Flats,
    /// In pixels.
    height: usize,
    width: usize,
    /// For each block of pixels, its palette and the costs of its finest cells, `[cell][lane]`.
    blocks: Vec<(Vec<Label>, Words)>,
    /// For each of [`CELLS`], the strengths across and down, laid out as in a [`Patch`].
    strengths: Vec<[Words; 2]>,
}

impl Pyramid {
    /// The most bytes in one, encoded.
    pub fn bytes_max(Rect { height, width, .. }: Rect, lanes: usize) -> usize {
        let blocks = height.div_ceil(EDGE) * width.div_ceil(EDGE);
        let cells = (height.div_ceil(FINEST) + 1) * (width.div_ceil(FINEST) + 1);
        blocks * (lanes + 9) + cells * 2 * (lanes + 2 * CELLS.len()) + 64
    }

    pub fn new<W: Word>(subproblem: &Subproblem<'_, W>, flats: Flats, scale: &Scale) -> Pyramid {
        let (Rect { height, width, .. }, units) = (subproblem.rect, subproblem.units);
        let blocks = subproblem.merged_costs(FINEST, scale.factor / FINEST as f64, &flats.is_near);
        // A block holds its strengths in words, and with the penalty's common factor.
        let factor = scale.factor / f64::from(units.penalty.step.max(1) << units.shift);
        let mut lines = [Lines::new(height, width), Lines::new(width, height)];
        let tie = ((units.cap_max >> units.shift) / TIE_PART).min(u16::MAX.into()) as u16;
        vectorised!(units.isa, _S => for block in &subproblem.blocks {
            for pixel in block.pixels() {
                let (y, x) = (block.top + pixel.0, block.left + pixel.1);
                let is_tied = block.costs(pixel).as_flattened().iter().map(|&cost| u16::from(cost <= tie)).sum::<u16>() > 1;
                let strength = |side| block.strength(pixel, side).get();
                lines[0].set((y, x), [strength(Side::Left), strength(Side::Right)], is_tied);
                lines[1].set((x, y), [strength(Side::Top), strength(Side::Bottom)], is_tied);
            }
        });
        let level = |cell: usize| {
            let (rows, columns) = (height.div_ceil(cell), width.div_ceil(cell));
            let word = |sum: u64| (sum as f64 * factor / cell as f64).round() as u16;
            let across = places(rows, columns + 1).map(|(row, face)| word(lines[0].face(row, face, cell)));
            let down = places(rows + 1, columns).map(|(face, column)| word(lines[1].face(column, face, cell)));
            [Words(across.collect()), Words(down.collect())]
        };
        Pyramid { flats, height, width, blocks, strengths: CELLS.map(level).into() }
    }

    /// The level with one of [`CELLS`].
    pub fn level<'a>(&'a self, cell: usize, scale: &'a Scale) -> Level<'a> {
        let index = CELLS.iter().position(|&size| size == cell).expect("a size of cell");
        let (height, width) = (self.height.div_ceil(cell) as u64, self.width.div_ceil(cell) as u64);
        let shape = Shape { height, width, labels: scale.units.labels };
        Level {
            resolution: scale.resolution(cell),
            pyramid: self,
            shape,
            strengths: &self.strengths[index],
            isa: scale.units.isa,
        }
    }
}

/// The edges of a tile that run one way, line by line: those across as rows, and those down as columns.
struct Lines {
    /// The pixels in a line.
    length: usize,
    /// `[line][length + 1]`.
    strengths: Vec<u32>,
    /// `[line][length]`: whether a pixel has another label that is nearly as good as its best.
    is_tied: Vec<bool>,
}

impl Lines {
    fn new(lines: usize, length: usize) -> Lines {
        Lines { length, strengths: vec![0; lines * (length + 1)], is_tied: vec![false; lines * length] }
    }

    #[inline(always)]
    fn set(&mut self, (line, at): (usize, usize), strengths: [u32; 2], is_tied: bool) {
        self.strengths[line * (self.length + 1) + at..][..2].copy_from_slice(&strengths);
        self.is_tied[line * self.length + at] = is_tied;
    }

    /// The strength of a face in a `band` of cells.
    ///
    /// A boundary between two cells can slide over tied pixels as far as their middles, and will take the weakest edges
    /// there, such as a coast in the guide. A seam stays where it is, so that both of its tiles find the same.
    fn face(&self, band: usize, face: usize, cell: usize) -> u64 {
        let place = self.length.min(face * cell);
        let reach = if place == 0 || place == self.length { 0 } else { cell / 2 };
        // For each shift of the boundary, backwards and forwards.
        let mut sums = [[0; EDGE / 2 + 1]; 2];
        for line in band * cell..(self.is_tied.len() / self.length).min((band + 1) * cell) {
            let is_tied = &self.is_tied[line * self.length..][..self.length];
            let mut at = [place; 2];
            for shift in 0..=reach {
                for (sums, at) in sums.iter_mut().zip(at) {
                    sums[shift] += u64::from(self.strengths[line * (self.length + 1) + at]);
                }
                at[0] -= usize::from(at[0] > 1 && is_tied[at[0] - 1]);
                at[1] += usize::from(at[1] + 1 < self.length && is_tied[at[1]]);
            }
        }
        sums.iter().flat_map(|sums| &sums[..=reach]).copied().min().unwrap_or(0)
    }
}

/// Rows and columns, row by row.
pub(crate) fn places(rows: usize, columns: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..rows).flat_map(move |row| (0..columns).map(move |column| (row, column)))
}

/// One level of a pyramid. Its penalty and its largest strength are in [`Scale::units`].
pub(crate) struct Level<'a> {
    pub resolution: Resolution,
    pyramid: &'a Pyramid,
    shape: Shape,
    strengths: &'a [Words; 2],
    isa: Isa,
}

impl Level<'_> {
    /// The strengths of the faces on a seam.
    pub fn seam_strengths(&self, side: Side, units: &Units<u32>) -> Vec<u32> {
        let Rect { height, width, .. } = self.shape.rect();
        let [Words(across), Words(down)] = self.strengths;
        let strength = |i: usize| match side {
            Side::Left => across[i * (width + 1)],
            Side::Top => down[i],
            Side::Right => across[i * (width + 1) + width],
            Side::Bottom => down[height * width + i],
        };
        (0..if side.is_upright() { height } else { width }).map(|i| units.strength(strength(i).into())).collect()
    }

    #[inline(always)]
    fn read_scores(&self, rect: Rect, scores: &mut [i16]) {
        let (Pyramid { height, width, blocks, .. }, labels) = (self.pyramid, self.shape.labels);
        let (in_block, merged) = (EDGE / self.resolution.cell, self.resolution.cell / FINEST);
        let (top, left) = (rect.top as usize, rect.left as usize);
        let (mut sums, mut costs) = (Vec::new(), Vec::<Lanes<u16>>::new());
        let mut all = vec![[0; LANES]; labels.div_ceil(LANES)];
        for row in top / in_block..(top + rect.height).div_ceil(in_block) {
            for column in left / in_block..(left + rect.width).div_ceil(in_block) {
                let (singles, Words(finest)) = &blocks[row * width.div_ceil(EDGE) + column];
                let palette = Palette::new(singles.clone(), labels);
                let [rows, columns] =
                    [height - row * EDGE, width - column * EDGE].map(|pixels| pixels.min(EDGE).div_ceil(FINEST));
                let lanes = finest.len() / (rows * columns);
                costs.resize(lanes / LANES, [0; LANES]);
                for (y, x) in places(rows.div_ceil(merged), columns.div_ceil(merged)) {
                    sums.clear();
                    sums.resize(lanes, 0u32);
                    for part_y in y * merged..rows.min((y + 1) * merged) {
                        for part_x in x * merged..columns.min((x + 1) * merged) {
                            let part = &finest[(part_y * columns + part_x) * lanes..][..lanes];
                            sums.iter_mut().zip(part).for_each(|(sum, &cost)| *sum += u32::from(cost));
                        }
                    }
                    let lowest = sums.iter().copied().min().unwrap_or(0);
                    for (cost, sum) in costs.as_flattened_mut().iter_mut().zip(&sums) {
                        *cost = ((sum - lowest) >> merged.ilog2()).min(u16::MAX.into()) as u16;
                    }
                    palette.expand(&costs, labels, u16::MAX, &mut all);
                    let cell = (row * in_block + y - top) * rect.width + column * in_block + x - left;
                    for (score, &cost) in scores[cell * labels..][..labels].iter_mut().zip(all.as_flattened()) {
                        *score = i16::MAX.wrapping_sub_unsigned(cost);
                    }
                }
            }
        }
    }
}

impl Grid for Level<'_> {
    fn name(&self) -> &str {
        "a coarse level"
    }

    fn shape(&self) -> Shape {
        self.shape
    }

    fn penalty(&self) -> Option<&[u32]> {
        None
    }

    fn strength_max(&self) -> u32 {
        CAP
    }

    fn can_change(&self) -> bool {
        false
    }

    /// `rect` is made of whole blocks of cells.
    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        patch.resize(rect, self.shape.labels);
        vectorised!(self.isa, _S => self.read_scores(rect, &mut patch.scores));
        let (top, left, width) = (rect.top as usize, rect.left as usize, self.shape.width as usize);
        let [Words(across), Words(down)] = self.strengths;
        for (strength, (y, x)) in patch.across.iter_mut().zip(places(rect.height, rect.width + 1)) {
            *strength = across[(top + y) * (width + 1) + left + x].into();
        }
        for (strength, (y, x)) in patch.along.iter_mut().zip(places(rect.height + 1, rect.width)) {
            *strength = down[(top + y) * width + left + x].into();
        }
        Ok(())
    }
}
