//! Flat areas, where the data hardly tell some labels apart, so that the label must come from far away.
//!
//! The solver marks flat *blocks* as it loads them. The labels that *tie* in one are those of nearly the least mean cost.
//! A pixel in or beside such a block is *free* if its label is one of those, and another would do about as well. The free
//! pixels make the flat area. All others are held at their labels, and are its *shore*.

use std::array::from_fn;
use std::cell::OnceCell;

use bytes::Bytes;
use seamline_model::planes::{AREA, Block, Costs, Plane};
use seamline_model::{Grid, LABELS_MAX, Label, Planes, Rect, Side, vectorised};

use crate::cells::{Advice, Cells, Distances, Face, Flows, Lattice, NAMED_MAX, Slide, most_deserving, places};
use crate::penalty;
use crate::simd::{Isa, Word};
use crate::subproblem::EDGE;
use crate::units::Units;

/// However small the tile, a flat area of fewer blocks is within easy reach of its shores.
const WIDE_BLOCKS_MIN: usize = 4;

/// Labels tie if they differ by no more than this part of what an edge charges there.
const TIE_PART: f32 = 0.25;

/// Inside a flat block, a pixel is held only if every other label that ties costs it so many edges more.
const HELD_EDGES: f32 = 2.0;

/// Unless so many labels tie, a pixel beside a flat block is allowed more noise than their means. A fringe that was held at
/// a label which ties would pull the whole area towards that.
const CROWD: u32 = 8;

/// What the strongest edge can charge has about so many bits in the costs that are read.
const COST_BITS: i32 = 13;

/// A label needs no lane of its own if it differs from the others by less than this, in all the cells together.
const NEGLIGIBLE: f32 = 0.25;

/// Which blocks of a rectangle are flat.
#[derive(Clone)]
pub(crate) struct FlatBlocks {
    lattice: Lattice,
    is_flat: Vec<bool>,
}

impl FlatBlocks {
    pub fn new(rect: Rect, is_flat: Vec<bool>) -> FlatBlocks {
        FlatBlocks { lattice: Lattice { rows: rect.height, columns: rect.width }.merged(EDGE), is_flat }
    }

    /// A bit for each, or nothing if none is.
    pub fn encode(&self) -> Bytes {
        let byte = |bits: &[bool]| bits.iter().rev().fold(0, |byte, &bit| byte << 1 | u8::from(bit));
        if self.any() { self.is_flat.chunks(8).map(byte).collect() } else { Bytes::new() }
    }

    pub fn decode(rect: Rect, bytes: &[u8]) -> FlatBlocks {
        let blocks = 0..rect.height.div_ceil(EDGE) * rect.width.div_ceil(EDGE);
        FlatBlocks::new(rect, blocks.map(|i| bytes.get(i / 8).is_some_and(|byte| byte >> (i % 8) & 1 == 1)).collect())
    }

    pub fn any(&self) -> bool {
        self.is_flat.contains(&true)
    }

    /// A block and the eight around it.
    fn around(&self, (y, x): (usize, usize)) -> impl Iterator<Item = usize> {
        let lattice = self.lattice;
        let near = places(3, 3).map(move |(down, across)| ((y + down).wrapping_sub(1), (x + across).wrapping_sub(1)));
        near.filter(move |&(y, x)| y < lattice.rows && x < lattice.columns).map(move |place| lattice.cell(place))
    }

    /// For each block, whether it is flat or touches one that is.
    pub fn near(&self) -> Vec<bool> {
        self.lattice.places().map(|place| self.around(place).any(|block| self.is_flat[block])).collect()
    }

    /// Whether one connected area has so many `blocks`, or as many as a band across the rectangle.
    pub fn is_wide(&self, blocks: usize) -> bool {
        let (lattice, mut is_new) = (self.lattice, self.is_flat.clone());
        let size = |start| {
            let (mut waiting, mut size) = (vec![start], 0);
            while let Some(place) = waiting.pop() {
                if std::mem::take(&mut is_new[lattice.cell(place)]) {
                    size += 1;
                    waiting.extend(Side::ALL.into_iter().filter_map(|side| lattice.beside(place, side)));
                }
            }
            size
        };
        let flat = lattice.places().filter(|&place| self.is_flat[lattice.cell(place)]);
        flat.map(size).max().unwrap_or(0) >= wide_blocks(lattice.rows.max(lattice.columns), blocks)
    }
}

/// The blocks in a wide area, if a tile has so many in a `band` across it.
pub(crate) fn wide_blocks(band: usize, most: usize) -> usize {
    band.clamp(WIDE_BLOCKS_MIN, most)
}

/// How the model's numbers become those of cells.
pub(crate) struct Scale {
    pub distances: Distances,
    /// See [`Advice::flows_max`].
    pub flows_max: usize,
    labels: usize,
    /// Costs are read in words of 2^this of the grid's units.
    shift: i32,
    /// A word and a strength of 1, in the cells' unit.
    word: f32,
    strength: f32,
    /// What an edge usually charges for a change of label, as a part of the most.
    usual: f32,
    isa: Isa,
}

impl Scale {
    pub fn new<W: Word>(grid: &dyn Grid, units: &Units<W>) -> Scale {
        let strength_max = grid.strength_max().max(1);
        let cap = u64::from(strength_max) * u64::from(penalty::allowed_span(grid.penalty()).max(1));
        let shift = cap.ilog2() as i32 - COST_BITS;
        Scale {
            distances: Distances::new(grid, units.isa),
            flows_max: Advice::flows_max(units.penalty.is_potts()),
            labels: units.labels,
            shift,
            word: (seamline_model::power_of_two(shift) / cap as f64) as f32,
            strength: 1.0 / strength_max as f32,
            usual: (units.penalty.largest_usual as f32 / units.penalty.largest_allowed.get().max(1) as f32).min(1.0),
            isa: units.isa,
        }
    }

    /// No pixel's label can be moved by more than its four edges.
    fn clip(&self) -> u16 {
        (4.0 / self.word) as u16
    }
}

/// A set of labels.
#[derive(Clone, Copy, Default, PartialEq)]
struct Labels([u64; LABELS_MAX / 64]);

impl Labels {
    fn has(self, label: usize) -> bool {
        self.0[label / 64] >> (label % 64) & 1 == 1
    }

    fn with(mut self, label: usize) -> Labels {
        self.0[label / 64] |= 1 << (label % 64);
        self
    }

    fn count(self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }

    fn within(self, other: Labels) -> Labels {
        Labels(from_fn(|i| self.0[i] & other.0[i]))
    }

    fn and(self, other: Labels) -> Labels {
        Labels(from_fn(|i| self.0[i] | other.0[i]))
    }
}

/// By [`Side`], whether a flat area goes on across each edge of the seam there. It may be empty if none does.
pub(crate) type Openings = [Vec<bool>; 4];

/// The flat areas of a rectangle, pixel by pixel.
pub(crate) struct Flats<'a> {
    scale: &'a Scale,
    planes: &'a Planes,
    costs: Costs<'a>,
    pixels: Lattice,
    labels: &'a [Label],
    is_free: Vec<bool>,
    /// The free pixels of each block.
    counts: Vec<u16>,
    /// Each block's [edge](Flats::edge), once it is known.
    edges: Vec<OnceCell<f32>>,
    /// Those that tie anywhere.
    tied: Labels,
}

impl<'a> Flats<'a> {
    /// The pixels at the `openings` are free whatever they cost, since the tile beyond counts on that.
    pub fn find(
        scale: &'a Scale,
        planes: &'a Planes,
        blocks: &FlatBlocks,
        labels: &'a [Label],
        openings: &Openings,
    ) -> Self {
        let Rect { height, width, .. } = planes.scores.extent();
        let (pixels, lattice) = (Lattice { rows: height, columns: width }, blocks.lattice);
        let (is_free, counts) = (vec![false; pixels.cells()], vec![0; lattice.cells()]);
        let costs = planes.costs(scale.shift, scale.isa);
        let edges = vec![OnceCell::new(); lattice.cells()];
        let mut flats = Flats { scale, planes, costs, pixels, labels, is_free, counts, edges, tied: Labels::default() };
        for side in Side::ALL {
            for (pixel, _) in pixels.along(side).zip(&openings[side as usize]).filter(|&(_, &is_open)| is_open) {
                flats.counts[lattice.cell((pixel.0 / EDGE, pixel.1 / EDGE))] = 1;
                flats.is_free[pixels.cell(pixel)] = true;
            }
        }
        let ties_in = |(block, place)| match (blocks.is_flat[block], flats.counts[block] > 0) {
            (true, _) => flats.ties(place, &flats.mask(place, |_| true)).0,
            (false, true) => flats.ties(place, &flats.mask(place, |pixel| flats.is_free[pixel])).0,
            (false, false) => Labels::default(),
        };
        let (mut ties, mut is_flat): (Vec<_>, _) =
            (lattice.places().enumerate().map(ties_in).collect(), blocks.is_flat.clone());
        flats.grow(lattice, &mut ties, &mut is_flat);
        for (block, place) in lattice.places().enumerate() {
            let tied = blocks.around(place).fold(Labels::default(), |tied, near| tied.and(ties[near]));
            if tied != Labels::default() {
                let beside = if tied.count() < CROWD { 2.0 * TIE_PART } else { TIE_PART };
                flats.counts[block] = flats.free(place, tied, if is_flat[block] { HELD_EDGES } else { beside });
                flats.tied = flats.tied.and(tied);
            }
        }
        flats
    }

    /// Takes into the areas the blocks beside them in which their labels still do well. Held as an island, such a block
    /// would pull on the cells around it with all its edges.
    fn grow(&self, blocks: Lattice, ties: &mut [Labels], is_flat: &mut [bool]) {
        let mut waiting: Vec<_> = blocks.places().filter(|&place| ties[blocks.cell(place)].count() > 1).collect();
        let mut is_tried = is_flat.to_vec();
        while let Some(place) = waiting.pop() {
            for near in Side::ALL.into_iter().filter_map(|side| blocks.beside(place, side)) {
                if !std::mem::replace(&mut is_tried[blocks.cell(near)], true) {
                    let (tied, is_cheap) = self.ties(near, &self.mask(near, |_| true));
                    if is_cheap && tied.within(ties[blocks.cell(place)]).count() > 1 {
                        (ties[blocks.cell(near)], is_flat[blocks.cell(near)]) = (tied, true);
                        waiting.push(near);
                    }
                }
            }
        }
    }

    /// For each pixel, whether it is free.
    pub fn into_free(self) -> Vec<bool> {
        self.is_free
    }

    /// The rows of a block: where each begins in its planes, and its pixels' numbers.
    fn rows(&self, (row, column): (usize, usize)) -> impl Iterator<Item = (usize, std::ops::Range<usize>)> + use<> {
        let Lattice { rows, columns } = self.pixels;
        let (left, right) = (column * EDGE, columns.min((column + 1) * EDGE));
        (row * EDGE..rows.min((row + 1) * EDGE))
            .map(move |y| (y % EDGE * EDGE, y * columns + left..y * columns + right))
    }

    /// All bits for some of a block's pixels, and none for the others.
    #[inline(always)]
    fn mask(&self, block: (usize, usize), is_set: impl Fn(usize) -> bool) -> Plane<u16> {
        let mut mask = [0; AREA];
        for (start, pixels) in self.rows(block) {
            mask[start..].iter_mut().zip(pixels).for_each(|(word, pixel)| *word = u16::MAX * u16::from(is_set(pixel)));
        }
        mask
    }

    /// What a block's edges to the right charge for a usual change of label, on average and in words.
    fn edge(&self, block: (usize, usize)) -> f32 {
        *self.edges[self.pixels.merged(EDGE).cell(block)].get_or_init(|| {
            // No column of a block has more than fits in a word.
            let (mut sums, mut counts) = ([[0u32; EDGE]; 2], [0u32; EDGE]);
            vectorised!(self.scale.isa, _S => for ((_, pixels), y) in self.rows(block).zip(block.0 * EDGE..) {
                let across = &self.planes.across[pixels.start + y + 1..][..pixels.len()];
                for (strengths, sums) in [across, &self.planes.along[pixels]].into_iter().zip(&mut sums) {
                    let mut padded = [0; EDGE];
                    let strengths = strengths.first_chunk().unwrap_or_else(|| {
                        padded[..strengths.len()].copy_from_slice(strengths);
                        &padded
                    });
                    for x in 0..EDGE {
                        (sums[x], counts[x]) = (sums[x] + strengths[x], counts[x] + strengths[x].min(1));
                    }
                }
            });
            let sum: u64 = sums.as_flattened().iter().map(|&sum| u64::from(sum)).sum();
            let count = counts.iter().sum::<u32>().max(1);
            sum as f32 / count as f32 * self.scale.strength * self.scale.usual / self.scale.word
        })
    }

    /// Visits the clipped costs of the `wanted` pixels of a block: once for all the labels that are not in play, and
    /// then for each that is.
    #[inline(always)]
    fn each_plane(&self, block: &Block<'_>, wanted: &Plane<u16>, mut visit: impl FnMut(Option<usize>, &Plane<u16>)) {
        let (clip, mut plane) = (self.scale.clip(), [0; AREA]);
        let in_play = block.labels();
        let other = (0..self.scale.labels).find(|&label| in_play.get(label) != Some(&(label as Label)));
        let planes = other.map(|other| (None, other as Label)).into_iter();
        for (name, label) in planes.chain(in_play.iter().map(|&label| (Some(usize::from(label)), label))) {
            block.write(label, &mut plane, EDGE);
            // Costs come rounded down, which favours a label that is seldom the best. To round to odd favours none.
            plane.iter_mut().zip(wanted).for_each(|(cost, wanted)| *cost = clip.min(*cost | 1.min(*cost)) & wanted);
            visit(name, &plane);
        }
    }

    /// The labels that tie on some pixels of a block, and whether the best of them costs next to nothing.
    fn ties(&self, block: (usize, usize), pixels: &Plane<u16>) -> (Labels, bool) {
        let mut sums = [0u32; LABELS_MAX];
        vectorised!(self.scale.isa, _S => self.each_plane(&self.costs.block(block.0, block.1), pixels, #[inline(always)] |label, plane| {
            let sum = plane.iter().map(|&cost| u32::from(cost)).sum();
            label.map_or(0..LABELS_MAX, |label| label..label + 1).for_each(|label| sums[label] = sum);
        }));
        let sums = &sums[..self.scale.labels];
        let count = pixels.iter().filter(|&&word| word > 0).count();
        let (least, leeway) =
            (sums.iter().copied().min().unwrap_or(0), (TIE_PART * self.edge(block) * count as f32) as u32);
        let tied = (0..sums.len()).filter(|&label| sums[label] <= least + leeway);
        (tied.fold(Labels::default(), Labels::with), 8 * least < leeway)
    }

    /// Frees the pixels of a block that have one of the `tied` labels, and could have another for so many `edges` more.
    /// Returns the number of its free pixels.
    fn free(&mut self, place: (usize, usize), tied: Labels, edges: f32) -> u16 {
        let (block, leeway) = (self.costs.block(place.0, place.1), (edges * self.edge(place)) as u16);
        let mut labels = [0; AREA];
        self.rows(place)
            .for_each(|(start, pixels)| labels[start..][..pixels.len()].copy_from_slice(&self.labels[pixels]));
        let (mut own, mut rival, mut plane) = ([0; AREA], [u16::MAX; AREA], [0; AREA]);
        let mut is_tied = [false; AREA];
        vectorised!(self.scale.isa, _S => for label in (0..self.scale.labels).filter(|&label| tied.has(label)) {
            block.write(label as Label, &mut plane, EDGE);
            for i in 0..AREA {
                let is_own = labels[i] == label as Label;
                is_tied[i] |= is_own;
                own[i] = if is_own { plane[i] } else { own[i] };
                rival[i] = if is_own { rival[i] } else { rival[i].min(plane[i]) };
            }
        });
        let mut count = 0;
        for (start, pixels) in self.rows(place) {
            for (i, is_free) in (start..).zip(&mut self.is_free[pixels]) {
                *is_free |= is_tied[i] & (rival[i].saturating_sub(own[i]) <= leeway) & (rival[i] < u16::MAX);
                count += u16::from(*is_free);
            }
        }
        count
    }

    /// The strength of an edge, in the cells' unit.
    #[inline(always)]
    fn strength(&self, (y, x): (usize, usize), side: Side) -> f32 {
        let (columns, step) = (self.pixels.columns, usize::from(side.is_first()));
        let strength = match side.is_upright() {
            true => self.planes.across[y * (columns + 1) + x + step],
            false => self.planes.along[(y + step) * columns + x],
        };
        strength as i32 as f32 * self.scale.strength
    }

    /// The areas on cells of so many pixels a `side`, with the flows on their rim, and their faces.
    ///
    /// The rim has faces at the `openings`. At any other edge of a seam, `charge` adds what the world beyond costs each
    /// label of its pixel.
    pub fn cells(
        &self,
        side: usize,
        openings: &Openings,
        charge: impl Fn(Side, usize, &mut [f32]),
    ) -> (Cells, Flows, Vec<Face>) {
        let (lattice, labels) = (self.pixels.merged(side), self.scale.labels);
        let (areas, mut costs) = self.add_up(side);
        self.add_shores(side, &mut costs);
        let is_free = |pixel| self.is_free[self.pixels.cell(pixel)];
        let strength = |pixel @ (y, x): (usize, usize), towards: Side| {
            let goes_on = match self.pixels.beside(pixel, towards) {
                Some(other) => is_free(other),
                None => openings[towards as usize].get(if towards.is_upright() { y } else { x }) == Some(&true),
            };
            (goes_on && is_free(pixel)).then(|| self.strength(pixel, towards))
        };
        let is_full = |place| areas[lattice.cell(place)] as usize == side * side;
        let is_inland = |it: &Slide| is_full(it.place) && lattice.beside(it.place, it.side).is_some_and(is_full);
        let mut faces = self.pixels.merged_faces(side, &areas, strength, |it| is_inland(&it).then(|| self.face(it)));

        let mut rim = vec![0.0; 2 * (lattice.rows + lattice.columns) * labels];
        let mut charges = rim.chunks_exact_mut(labels);
        for towards in Side::ALL {
            let pixels: Vec<_> = self.pixels.along(towards).enumerate().collect();
            for ((place, pixels), charges) in lattice.along(towards).zip(pixels.chunks(side)).zip(&mut charges) {
                let is_closed = |edge: usize| openings[towards as usize].get(edge) != Some(&true);
                for &(edge, _) in pixels.iter().filter(|&&(edge, pixel)| is_free(pixel) && is_closed(edge)) {
                    charge(towards, edge, charges);
                    faces[lattice.face(place, towards)].width += 1.0;
                }
            }
        }
        let strengths = faces.iter().map(|face| face.strength).collect();
        let all = Cells { lattice, labels: Vec::new(), areas, costs, strengths };
        let (cells, flows) = self.narrow(all, &rim);
        (cells, flows, faces)
    }

    /// That between two cells whose pixels are all free.
    fn face(&self, Slide { side, lines, at, reach, .. }: Slide) -> Face {
        let (strengths, to_next_line, to_next_edge) = match side.is_upright() {
            true => (&self.planes.across, self.pixels.columns + 1, 1),
            false => (&self.planes.along, 1, self.pixels.columns),
        };
        let beyond =
            |at: usize| lines.clone().map(move |line| strengths[line * to_next_line + (at + 1) * to_next_edge]);
        let weakest = reach.map(|at| beyond(at).sum::<u32>()).min().unwrap_or(0);
        Face { strength: weakest as f32 * self.scale.strength, width: beyond(at).filter(|&it| it > 0).count() as f32 }
    }

    /// The free pixels of each cell, and `[cell][label]` their costs.
    fn add_up(&self, side: usize) -> (Vec<u32>, Vec<f32>) {
        let (lattice, labels, blocks) = (self.pixels.merged(side), self.scale.labels, self.pixels.merged(EDGE));
        let (mut areas, mut costs) = (vec![0; lattice.cells()], vec![0.0; lattice.cells() * labels]);
        let count = EDGE / side;
        vectorised!(self.scale.isa, _S => for block in blocks.places().filter(|&block| self.counts[blocks.cell(block)] > 0) {
            let wanted = self.mask(block, |pixel| self.is_free[pixel]);
            let corner = (block.0 * count, block.1 * count);
            let size = (count.min(lattice.rows - corner.0), count.min(lattice.columns - corner.1));
            let cell = |(y, x): (usize, usize)| lattice.cell((corner.0 + y, corner.1 + x));
            each_sum(&wanted.map(|word| word & 1), side, size, |place, sum| areas[cell(place)] = sum);
            self.each_plane(&self.costs.block(block.0, block.1), &wanted, #[inline(always)] |label, plane| {
                each_sum(plane, side, size, |place, sum| {
                    let costs = &mut costs[cell(place) * labels..][..labels];
                    match label {
                        Some(label) => costs[label] = sum as f32 * self.scale.word,
                        None => costs.fill(sum as f32 * self.scale.word),
                    }
                });
            });
        });
        (areas, costs)
    }

    /// Adds to `[cell][label]` what the edges to held pixels charge.
    fn add_shores(&self, side: usize, costs: &mut [f32]) {
        let (lattice, labels, blocks) = (self.pixels.merged(side), self.scale.labels, self.pixels.merged(EDGE));
        let is_full = |block| usize::from(self.counts[blocks.cell(block)]) == AREA;
        let mut shores: Vec<(Side, Label, f32)> = Vec::new();
        for place @ (row, column) in lattice.places() {
            let block = (row * side / EDGE, column * side / EDGE);
            let is_inland =
                || is_full(block) && Side::ALL.iter().all(|&side| blocks.beside(block, side).is_none_or(is_full));
            if self.counts[blocks.cell(block)] == 0 || is_inland() {
                continue;
            }
            let size = (side.min(self.pixels.rows - row * side), side.min(self.pixels.columns - column * side));
            let pixels = places(size.0, size.1).map(|(y, x)| (row * side + y, column * side + x));
            for pixel in pixels.filter(|&pixel| self.is_free[self.pixels.cell(pixel)]) {
                for towards in Side::ALL {
                    let other = self.pixels.cell(self.pixels.beside(pixel, towards).unwrap_or(pixel));
                    if !self.is_free[other] {
                        let (label, strength) = (self.labels[other], self.strength(pixel, towards));
                        match shores.iter_mut().find(|shore| (shore.0, shore.1) == (towards, label)) {
                            Some(shore) => shore.2 += strength,
                            None => shores.push((towards, label, strength)),
                        }
                    }
                }
            }
            for (towards, held, strength) in shores.drain(..) {
                for (cost, label) in costs[lattice.cell(place) * labels..][..labels].iter_mut().zip(0..=Label::MAX) {
                    *cost += strength * self.scale.distances.across(towards, label, held);
                }
            }
        }
    }

    /// Gives lanes to the labels that matter. `all` has a cost for every label, and so has `rim` for each of its faces.
    fn narrow(&self, all: Cells, rim: &[f32]) -> (Cells, Flows) {
        let (lattice, labels) = (all.lattice, self.scale.labels);
        let tied: Vec<usize> = (0..labels).filter(|&label| self.tied.has(label)).collect();
        let mut charged = all.costs.clone();
        for ((place, _), charges) in lattice.rim().zip(rim.chunks_exact(labels)) {
            charged[lattice.cell(place) * labels..].iter_mut().zip(charges).for_each(|(cost, charge)| *cost += charge);
        }
        let present = || {
            lattice.places().zip(charged.chunks_exact(labels)).filter(|&(place, _)| all.areas[lattice.cell(place)] > 0)
        };
        let mut merits = vec![0.0; labels];
        for (place, costs) in present() {
            let reach = Side::ALL.iter().map(|&side| all.strengths[lattice.face(place, side)]).sum::<f32>() / 2.0;
            let beaten = tied.iter().map(|&label| costs[label]).fold(f32::MAX, f32::min) + reach + NEGLIGIBLE;
            // A label that only flows through gains where it enters what it loses where it leaves. In a crowd that ties,
            // what tells it apart is that it leads somewhere.
            let mean = tied.iter().map(|&label| costs[label].min(beaten)).sum::<f32>() / tied.len() as f32;
            tied.iter()
                .for_each(|&label| merits[label] += (beaten - costs[label]).max(0.0) + (mean - costs[label]).max(0.0));
        }
        let mut named = most_deserving(&merits, NAMED_MAX);

        // The last lane has the mean of the other labels that tie, or else the least of all the others.
        let is_other = |label: &usize| named.binary_search(&(*label as Label)).is_err();
        let peers: Vec<usize> = tied.iter().copied().filter(is_other).collect();
        let others: Vec<usize> = if peers.is_empty() { (0..labels).filter(is_other).collect() } else { peers.clone() };
        let mean = |words: &[f32]| others.iter().map(|&label| words[label]).sum::<f32>() / others.len().max(1) as f32;
        let mut bars = vec![u32::MAX; labels];
        others.iter().for_each(|&label| bars[label] = 0);
        let rest = |costs: &[f32]| match peers.is_empty() {
            // No cost is below 0, so their bits are in the same order.
            true => f32::from_bits(vectorised!(self.scale.isa, _S => {
                costs.iter().zip(&bars).fold(1e9f32.to_bits(), |least, (cost, bar)| least.min(cost.to_bits() | bar))
            })),
            false => mean(costs),
        };
        if self.scale.distances.is_potts() && !peers.is_empty() {
            let mut differences = vec![0.0; named.len()];
            for (_, costs) in present() {
                let mean = mean(costs);
                differences
                    .iter_mut()
                    .zip(&named)
                    .for_each(|(sum, &label)| *sum += (costs[usize::from(label)] - mean).abs());
            }
            let distinct: Vec<_> =
                named.iter().zip(differences).filter(|it| it.1 > NEGLIGIBLE).map(|it| *it.0).collect();
            named = if distinct.is_empty() { named[..1].to_vec() } else { distinct };
        }

        let mut costs = Vec::with_capacity(lattice.cells() * (named.len() + 1));
        for (all, &area) in all.costs.chunks_exact(labels).zip(&all.areas) {
            costs.extend(named.iter().map(|&label| all[usize::from(label)]).chain([if area > 0 {
                rest(all)
            } else {
                0.0
            }]));
        }
        let cells = Cells { labels: named, costs, ..all };
        let mut flows = Flows::none(&cells);
        for ((place, side), charges) in lattice.rim().zip(rim.chunks_exact(labels)) {
            let charges = cells.labels.iter().map(|&label| charges[usize::from(label)]).chain([mean(charges)]);
            for (flow, charge) in flows.at_mut(lattice.face(place, side)).iter_mut().zip(charges) {
                *flow = if side.is_first() { charge } else { -charge };
            }
        }
        (cells, flows)
    }
}

/// Adds up a block's plane over so many rows and columns of cells.
#[inline(always)]
fn each_sum(
    plane: &Plane<u16>,
    side: usize,
    (rows, columns): (usize, usize),
    mut visit: impl FnMut((usize, usize), u32),
) {
    for (row, band) in plane.as_chunks::<EDGE>().0.chunks(side).take(rows).enumerate() {
        let sums: [u32; EDGE] = band.iter().fold([0; EDGE], |sums, line| from_fn(|x| sums[x] + u32::from(line[x])));
        for (column, sums) in sums.chunks(side).take(columns).enumerate() {
            visit((row, column), sums.iter().sum());
        }
    }
}
