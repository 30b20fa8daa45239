//! A tile's model with its pixels merged into square cells, at several sizes of cell.
//!
//! To give all the pixels of a cell one label is to solve a grid model of the same kind: costs add up over a cell, and
//! strengths over the face between two (Felzenszwalb and Huttenlocher 2006, section 5). So each level is a [`Grid`], and
//! the same sweeps and seams serve it. No level enters the bound, so its numbers need only be close.

use bytes::Bytes;
use seamline_model::{Grid, InputError, Isa, Patch, Rect, Shape, Side};
use serde::{Deserialize, Serialize};

use crate::codec::{Compressed, Words};
use crate::flats::Flats;
use crate::penalty;
pub(crate) use crate::resolution::{Resolution, places};
use crate::simd::{LANES, Lanes, Word, vectorised};
use crate::subproblem::{Block, EDGE, Palette, Subproblem};
use crate::units::Units;

/// The sides of the cells, in pixels, coarsest first. Each is half of the one before, and divides a block's.
pub(crate) const CELLS: [usize; 3] = [16, 8, 4];
pub(crate) const FINEST: usize = CELLS[CELLS.len() - 1];

/// Every level is scaled so that its strongest edge can charge about this much.
const CAP: u32 = 1 << 12;

/// A label that costs a cell more than its four faces can charge is beaten anyway. Such costs are made equal, to compress.
const COST_MAX: u32 = 4 * CAP + CAP / 4;

/// A rest lane costs the least of its labels at each pixel, and so over a cell far less than any one of them. Away
/// from flat areas it is made this many times dearer, or every coarse block would need a lane for every label.
const REST_FACTOR: u64 = 8;

/// Two labels of a pixel are tied if they differ by no more than this part of what the strongest edge can charge.
const TIE_PART: u32 = 4;

/// A table that was rounded from fractions has at most so many steps on a level, to leave some for the strengths.
const PENALTY_STEPS_MAX: u32 = 32;

/// What the pyramids of all tiles share.
pub(crate) struct Scale {
    pub units: Units<u32>,
    /// From the model's energies to a level's.
    factor: f64,
    /// From its strengths to a level's.
    strength_factor: f64,
}

impl Scale {
    pub fn new(grid: &dyn Grid, isa: Isa) -> Scale {
        let divisor =
            if grid.score_shift() > 0 { penalty::span(grid.penalty()).div_ceil(PENALTY_STEPS_MAX).max(1) } else { 1 };
        let table: Option<Vec<u32>> =
            grid.penalty().map(|table| table.iter().map(|penalty| (penalty + divisor / 2) / divisor).collect());
        let strength_max = (CAP / penalty::span(table.as_deref()).max(1)).max(1);
        let strength_factor = f64::from(strength_max) / f64::from(grid.strength_max().max(1));
        let units = Units::of_parts(grid.shape().labels, table.as_deref(), strength_max, 0, false, isa);
        Scale { units, factor: strength_factor / f64::from(divisor), strength_factor }
    }

    /// A level's energy is divided by its cells' side, so that its strengths are as large as the pixels'.
    pub fn resolution(&self, cell: usize) -> Resolution {
        Resolution { cell, unit: self.factor * f64::from(1 << self.units.shift) / cell as f64 }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Pyramid {
    pub flats: Flats,
    /// One for each of [`CELLS`]. A round decompresses only the one that it works on.
    levels: Vec<Compressed<Cells>>,
}

/// The numbers of one level.
#[derive(Serialize, Deserialize)]
struct Cells {
    rows: usize,
    columns: usize,
    /// For each block of pixels, row by row: the single labels of its palette.
    palettes: Vec<Bytes>,
    /// `[block][cell][lane]`.
    costs: Words,
    /// The strengths of the faces, laid out as in a [`Patch`].
    across: Words,
    down: Words,
}

impl Pyramid {
    /// The most bytes in one level of a tile's pyramid, before it is compressed.
    pub fn level_bytes_max(Rect { height, width, .. }: Rect, cell: usize, lanes: usize) -> usize {
        let blocks = height.div_ceil(EDGE) * width.div_ceil(EDGE);
        let (rows, columns) = (height.div_ceil(cell), width.div_ceil(cell));
        let words = rows * columns * lanes + 2 * (rows + 1) * (columns + 1);
        blocks * (lanes + 3) + 2 * words + 64
    }

    pub fn new<W: Word>(subproblem: &Subproblem<'_, W>, flats: Flats, scale: &Scale) -> Pyramid {
        let (Rect { height, width, .. }, units) = (subproblem.rect, subproblem.units);
        let mut rows = Lines::new(height, width);
        let mut columns = Lines::new(width, height);
        let mut costs =
            CELLS.map(|cell| Vec::with_capacity(subproblem.blocks.iter().map(|block| words_in(block, cell)).sum()));
        let cost_factor = scale.factor * f64::from(1 << units.score_shift());
        let tie = ((units.cap_max >> units.cost_shift) / TIE_PART).min(u16::MAX.into()) as u16;
        vectorised!(units.isa, _S => for (block, &is_near_flat) in subproblem.blocks.iter().zip(&flats.is_near) {
            let lanes = block.vectors() * LANES;
            let mut steps = block.costs.as_flattened().to_vec();
            if units.is_curved {
                steps.iter_mut().for_each(|cost| *cost = seamline_model::curve::in_steps(*cost));
            }
            for (pixel, steps) in block.pixels().zip(steps.chunks_exact(lanes)) {
                let (y, x) = (block.top + pixel.0, block.left + pixel.1);
                let is_tied = steps.iter().map(|&cost| u16::from(cost <= tie)).sum::<u16>() > 1;
                let strength = |side| block.strength(pixel, side).get();
                rows.set((y, x), [strength(Side::Left), strength(Side::Right)], is_tied);
                columns.set((x, y), [strength(Side::Top), strength(Side::Bottom)], is_tied);
            }
            let mut sums = merge(&steps, (block.height, block.width), lanes, FINEST);
            for (&cell, costs) in CELLS.iter().zip(&mut costs).rev() {
                if cell > FINEST {
                    sums = merge(&sums, (block.height.div_ceil(cell / 2), block.width.div_ceil(cell / 2)), lanes, 2);
                }
                append_costs(costs, &sums, &block.palette, cost_factor / cell as f64, is_near_flat);
            }
        });

        // A block holds its strengths in words, and with the penalty's common factor.
        let factor = scale.strength_factor / f64::from(units.penalty.step.max(1) << units.shift);
        let level = |(cell, costs): (usize, Vec<u16>)| {
            let word = |sum: u64| (sum as f64 * factor / cell as f64).round() as u16;
            let (height, width) = (height.div_ceil(cell), width.div_ceil(cell));
            let across = places(height, width + 1).map(|(row, face)| word(rows.face(row, face, cell)));
            let down = places(height + 1, width).map(|(face, column)| word(columns.face(column, face, cell)));
            Compressed::new(&Cells {
                rows: height,
                columns: width,
                palettes: subproblem.blocks.iter().map(|block| block.palette.singles().to_vec().into()).collect(),
                costs: Words(costs),
                across: Words(across.collect()),
                down: Words(down.collect()),
            })
        };
        Pyramid { flats, levels: CELLS.into_iter().zip(costs).map(level).collect() }
    }

    /// The level with this index into [`CELLS`].
    pub fn level(&self, index: usize, scale: &Scale) -> Level {
        let cells = self.levels[index].decompress();
        let in_block = EDGE / CELLS[index];
        let mut blocks = Vec::new();
        let mut start = 0;
        let corners = places(cells.rows.div_ceil(in_block), cells.columns.div_ceil(in_block));
        for ((row, column), singles) in corners.zip(&cells.palettes) {
            let (top, left) = (row * in_block, column * in_block);
            let (height, width) = (in_block.min(cells.rows - top), in_block.min(cells.columns - left));
            let palette = Palette::new(singles.to_vec(), scale.units.labels);
            let end = start + height * width * palette.vectors();
            blocks.push(LevelBlock { palette, width, start });
            start = end;
        }
        let shape = Shape { height: cells.rows as u64, width: cells.columns as u64, labels: scale.units.labels };
        Level { resolution: scale.resolution(CELLS[index]), shape, cells, blocks, isa: scale.units.isa }
    }
}

/// The costs that a block has on a level.
fn words_in<W: Word>(block: &Block<W>, cell: usize) -> usize {
    block.height.div_ceil(cell) * block.width.div_ceil(cell) * block.vectors() * LANES
}

/// Adds up `[row][column][lane]` over squares of `side` x `side`.
#[inline(always)]
fn merge<T: Copy + Into<u32>>(words: &[T], (height, width): (usize, usize), lanes: usize, side: usize) -> Vec<u32> {
    let columns = width.div_ceil(side);
    let mut merged = vec![0; height.div_ceil(side) * columns * lanes];
    for ((y, x), words) in places(height, width).zip(words.chunks_exact(lanes)) {
        let sums = &mut merged[(y / side * columns + x / side) * lanes..][..lanes];
        for (sum, &word) in sums.iter_mut().zip(words) {
            *sum += word.into();
        }
    }
    merged
}

/// Turns the `sums` of a block's cells into a level's costs, whose least is 0 in each cell.
#[inline(always)]
fn append_costs(costs: &mut Vec<u16>, sums: &[u32], palette: &Palette, factor: f64, is_near_flat: bool) {
    let weight = (factor * f64::from(1 << Resolution::WEIGHT_BITS)) as u64;
    let word = |cost: u64| ((cost * weight) >> Resolution::WEIGHT_BITS).min(COST_MAX.into()) as u16;
    for sums in sums.chunks_exact(palette.vectors() * LANES) {
        let lowest = sums[..palette.singles().len()].iter().copied().min().unwrap_or(0);
        let (&last, others) = sums.split_last().expect("a palette has lanes");
        costs.extend(others.iter().map(|sum| word(sum.abs_diff(lowest).into())));
        let last_factor = if is_near_flat || palette.is_whole() { 1 } else { REST_FACTOR };
        costs.push(word(last_factor * u64::from(last.abs_diff(lowest))));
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

/// One level of a pyramid. Its penalty and its largest strength are in [`Scale::units`].
pub(crate) struct Level {
    pub resolution: Resolution,
    shape: Shape,
    cells: Cells,
    blocks: Vec<LevelBlock>,
    isa: Isa,
}

/// The cells of one block of pixels.
struct LevelBlock {
    palette: Palette,
    /// In cells.
    width: usize,
    /// Its first vector in [`Cells::costs`].
    start: usize,
}

impl Level {
    /// The strengths of the faces on a seam.
    pub fn seam_strengths(&self, side: Side, units: &Units<u32>) -> Vec<u32> {
        let Cells { rows, columns, across: Words(across), down: Words(down), .. } = &self.cells;
        let strength = |i: usize| match side {
            Side::Left => across[i * (columns + 1)],
            Side::Top => down[i],
            Side::Right => across[i * (columns + 1) + columns],
            Side::Bottom => down[rows * columns + i],
        };
        (0..if side.is_upright() { *rows } else { *columns }).map(|i| units.strength(strength(i).into())).collect()
    }

    #[inline(always)]
    fn read_scores(&self, rect: Rect, scores: &mut [i16]) {
        let labels = self.shape.labels;
        let in_block = EDGE / self.resolution.cell;
        let costs: &[Lanes<u16>] = self.cells.costs.0.as_chunks().0;
        let mut all = vec![[0; LANES]; labels.div_ceil(LANES)];
        for ((y, x), scores) in places(rect.height, rect.width).zip(scores.chunks_exact_mut(labels)) {
            let (y, x) = (rect.top as usize + y, rect.left as usize + x);
            let LevelBlock { palette, width, start } =
                &self.blocks[y / in_block * self.cells.columns.div_ceil(in_block) + x / in_block];
            let cell = y % in_block * width + x % in_block;
            palette.expand(&costs[start + cell * palette.vectors()..][..palette.vectors()], labels, u16::MAX, &mut all);
            for (score, &cost) in scores.iter_mut().zip(all.as_flattened()) {
                *score = i16::MAX.wrapping_sub_unsigned(cost);
            }
        }
    }
}

impl Grid for Level {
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

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        patch.resize(rect, self.shape.labels);
        vectorised!(self.isa, _S => self.read_scores(rect, &mut patch.scores));
        let (top, left, width) = (rect.top as usize, rect.left as usize, self.shape.width as usize);
        let Cells { across: Words(across), down: Words(down), .. } = &self.cells;
        for (strength, (y, x)) in patch.across.iter_mut().zip(places(rect.height, rect.width + 1)) {
            *strength = across[(top + y) * (width + 1) + left + x].into();
        }
        for (strength, (y, x)) in patch.along.iter_mut().zip(places(rect.height + 1, rect.width)) {
            *strength = down[(top + y) * width + left + x].into();
        }
        Ok(())
    }
}
