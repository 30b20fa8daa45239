//! One tile's pixels in memory, and the passes over them.
//!
//! A pass goes from one corner to the opposite one, and carries a cavity along every row and every column. At a pixel
//! it sends each across the edge just passed, multiplies in the pixel's unary as that chain sees it, and scales the
//! result to a sum of 1. It leaves the message in the pixel, where the next pass finds it as the one from ahead.
//!
//! A *balancing* pass first sets the pixel's multiplier so that its row and column have the same belief. Given the
//! cavities at the tile's edge the messages from both sides are exact, so that minimises the dual over the multiplier.

use crate::domain::Domain;
use crate::edge::{Edge, Penalty};
use crate::plan::{PARTS, Plan, STRIP};
use crate::reading::{Belief, Reading};
use crate::tile::{BLOCK, Palette, ReadRow, TakeRow, Tile};
use crate::vector::{Floats, Real, Vector, flat_mut};

/// What a pass does besides sending messages.
pub(crate) type Mode = u8;
pub(crate) const SEND: Mode = 0;
pub(crate) const BALANCE: Mode = 1;
pub(crate) const READ: Mode = 2;

/// Axis 0 runs along the rows, and axis 1 along the columns.
pub(crate) struct Subproblem<'a, D: Domain> {
    pub plan: &'a Plan,
    pub tile: Tile<'a>,
    /// The vectors in a row of weights.
    pub vectors: usize,
    /// Weights of 1 for the labels, and 0 for the lanes beyond them.
    pub live: Vec<D::Weights>,
    pub penalty: Penalty<D>,
    pub edges: [Vec<Edge<D::Float>>; 2],
    /// A cavity for each chain: before a pass those that come in, and after it those that go out.
    pub cavities: [Vec<D::Weights>; 2],
    pub reading: Reading<D>,
    /// What the pixels' greatest scores add to its dual and its magnitude.
    pub tops: (f64, f64),
    /// See [`Tile::crossings`].
    crossings: Vec<[Palette; 4]>,
    cells: Vec<D::Weights>,
    fresh: [Vec<D::Weights>; 2],
}

impl<'a, D: Domain> Subproblem<'a, D> {
    #[inline(always)]
    pub fn new(plan: &'a Plan, tile: Tile<'a>, statistics: bool) -> Self {
        let (labels, one) = (plan.settings.labels, D::all(D::ONE));
        let vectors = labels.div_ceil(D::LANES);
        let mut live = vec![one; vectors];
        flat_mut(&mut live)[labels..].fill(Real::of(D::ZERO));
        Subproblem {
            plan,
            tile,
            vectors,
            live,
            penalty: Penalty::new(tile.penalty, labels, statistics),
            edges: [Edge::all::<D>(tile.across, plan.scales[0]), Edge::all::<D>(tile.along, plan.scales[1])],
            cavities: [tile.height, tile.width].map(|chains| vec![one; chains * vectors]),
            reading: Reading::new(tile, labels, statistics),
            tops: (0.0, 0.0),
            crossings: tile.crossings(),
            cells: Vec::with_capacity(tile.height * tile.width * PARTS * vectors),
            fresh: [0, 1].map(|_| vec![one; vectors]),
        }
    }

    /// Makes the cells from the scores. Each pixel's greatest goes to the dual, and none stays over `depth` nats below
    /// it.
    #[inline(always)]
    pub fn load(&mut self, depth: f64, read: ReadRow<'_>) {
        let (labels, vectors, width) = (self.plan.settings.labels, self.vectors, self.tile.width);
        let (coldness, floor) = (1.0 / self.plan.settings.temperature, D::all(-depth));
        // A pixel's last vector runs on into the next pixel.
        let mut beyond = [D::all(f32::MAX.into())];
        flat_mut(&mut beyond)[labels - (vectors - 1) * D::LANES..].fill(Real::of(f32::MIN.into()));
        let mut row = vec![0.0; width * labels + D::LANES];
        for y in 0..self.tile.height {
            read(y, &mut row[..width * labels]);
            let (mut tops, mut magnitude) = (0.0, 0.0);
            for x in 0..width {
                // Cells are made as they are needed, while their lines are in the cache anyway.
                self.cells.resize(self.cells.len() + PARTS * vectors, D::all(D::ONE));
                if self.tile.skips(y * width + x) {
                    continue;
                }
                let unary = &mut self.cells[(y * width + x) * PARTS * vectors..][..vectors];
                let scores = &row[x * labels..][..vectors * D::LANES];
                let mut top = D::Weights::read(&scores[(vectors - 1) * D::LANES..]).lesser(beyond[0]);
                for scores in scores.chunks_exact(D::LANES).take(vectors - 1) {
                    top = top.greater(Vector::read(scores));
                }
                top = top.top();
                (tops, magnitude) = (tops + top.first().wide(), magnitude + top.first().wide().abs());
                for ((unary, scores), &live) in unary.iter_mut().zip(scores.chunks_exact(D::LANES)).zip(&self.live) {
                    let nats = (D::Weights::read(scores) - top) * D::all(coldness);
                    *unary = D::times(D::from_nats(nats.greater(floor).lesser(D::all(0.0))), live);
                }
            }
            self.reading.add(tops * coldness, magnitude * coldness);
        }
        self.tops = (self.reading.dual, self.reading.magnitude);
    }

    /// The multipliers of each pixel that is not skipped.
    #[inline(always)]
    pub fn multipliers(&mut self) -> impl Iterator<Item = &mut [D::Weights]> {
        let (tile, vectors) = (self.tile, self.vectors);
        let cells = self.cells.chunks_exact_mut(PARTS * vectors).take(tile.height * tile.width).enumerate();
        cells.filter(move |&(pixel, _)| !tile.skips(pixel)).map(move |(_, cell)| &mut cell[vectors..2 * vectors])
    }

    /// Readies an axis for a pass from a side without a neighbour. The edges there cost nothing, so any cavity will do.
    #[inline(always)]
    pub fn enter_evenly(&mut self, axis: usize) {
        let mut even = self.live.clone();
        D::normalise(&mut even);
        self.cavities[axis].chunks_exact_mut(self.vectors).for_each(|cavity| cavity.copy_from_slice(&even));
    }

    /// One pass. One that reads must go forward, and gives its rows of beliefs to `take`.
    #[inline(always)]
    pub fn pass<const MODE: Mode>(&mut self, is_forward: bool, take: TakeRow<'_>) {
        let (height, width) = (self.tile.height, self.tile.width);
        let delay = if self.vectors == 1 { 1 } else { width };
        for top in (0..height).step_by(STRIP) {
            let rows = STRIP.min(height - top);
            for step in 0..width + (rows - 1) * delay {
                for row in 0..rows {
                    let (y, x) = (top + row, step.wrapping_sub(row * delay));
                    if x >= width {
                        continue;
                    }
                    let (y, x) = if is_forward { (y, x) } else { (height - 1 - y, width - 1 - x) };
                    if !self.crossings.is_empty() {
                        self.cross(y, x, is_forward);
                    }
                    // The same code twice: up to eight labels need no loops.
                    match self.vectors {
                        _ if self.tile.skips(y * width + x) => {}
                        1 if size_of::<D::Float>() == 4 => self.visit::<MODE>(y, x, is_forward, 1),
                        vectors => self.visit::<MODE>(y, x, is_forward, vectors),
                    }
                }
            }
            if MODE == READ {
                self.reading.hand_over(self.plan, self.tile, top, take);
                self.penalty.pair_counts();
            }
        }
    }

    /// Brings the cavities that enter a block at this pixel into its lanes. A label that it lacks is dropped, which is
    /// exact: under Potts it adds only to the floor of a message.
    #[inline(always)]
    fn cross(&mut self, y: usize, x: usize, is_forward: bool) {
        for (axis, (chain, at, length)) in [(y, x, self.tile.width), (x, y, self.tile.height)].into_iter().enumerate() {
            let boundary = at + usize::from(!is_forward);
            if boundary.is_multiple_of(BLOCK) && (1..length).contains(&boundary) {
                let block = y / BLOCK * self.tile.width.div_ceil(BLOCK) + x / BLOCK;
                let cavity = flat_mut(&mut self.cavities[axis][chain * self.vectors..][..self.vectors]);
                let mut before = [Real::of(D::ZERO); 2 * size_of::<Palette>()];
                before[..size_of::<Palette>()].copy_from_slice(cavity);
                for (weight, &lane) in
                    cavity.iter_mut().zip(&self.crossings[block][axis + 2 * usize::from(!is_forward)])
                {
                    *weight = before[usize::from(lane) % before.len()];
                }
            }
        }
    }

    /// `fresh` are the messages from behind, and `left` those that the last pass left, from ahead.
    #[inline(always)]
    fn visit<const MODE: Mode>(&mut self, y: usize, x: usize, is_forward: bool, vectors: usize) {
        let (width, behind) = (self.tile.width, usize::from(!is_forward));
        let (cell, share) = ((y * width + x) * PARTS * vectors, D::all(self.plan.settings.row_share));
        let soon = if is_forward { cell + 2 * PARTS * vectors } else { cell.wrapping_sub(2 * PARTS * vectors) };
        let soon = self.cells.as_ptr().wrapping_add(soon);
        let (unary, rest) = self.cells[cell..][..PARTS * vectors].split_at_mut(vectors);
        let (multiplier, rest) = rest.split_at_mut(vectors);
        let (row_left, column_left) = rest.split_at_mut(vectors);
        let ([rows, columns], [row_fresh, column_fresh]) = (&mut self.cavities, &mut self.fresh);
        let cavities = [&mut rows[y * vectors..][..vectors], &mut columns[x * vectors..][..vectors]];
        let (left, fresh) =
            ([row_left, &mut column_left[..vectors]], [&mut row_fresh[..vectors], &mut column_fresh[..vectors]]);
        let places = [y * (width + 1) + x + behind, (y + behind) * width + x];
        let edges = [self.edges[0][places[0]], self.edges[1][places[1]]];

        self.penalty.send(edges[0], is_forward, cavities[0], fresh[0]);
        self.penalty.send(edges[1], is_forward, cavities[1], fresh[1]);
        if MODE == READ {
            // Now `left` is the pixel's cavity towards the edge just passed.
            for j in 0..vectors {
                let [row, column] = D::split(unary[j], multiplier[j], share);
                (left[0][j], left[1][j]) = (D::times(row, left[0][j]), D::times(column, left[1][j]));
            }
            let beliefs = [Belief::<D>::new(left[0], fresh[0]), Belief::new(left[1], fresh[1])];
            for axis in 0..2 {
                if let Some(mean) = self.reading.penalties[axis].get_mut(places[axis]) {
                    let (ends, strength) = ([&*cavities[axis], left[axis]], self.tile.strengths()[axis][places[axis]]);
                    *mean = self.penalty.expect(edges[axis], ends, beliefs[axis].total, strength);
                }
            }
            self.reading.pixel(y, x, beliefs, share);
        }
        for j in 0..vectors {
            for part in (0..PARTS).filter(|_| vectors > 1) {
                seamline_model::simd::prefetch(soon.wrapping_add(PARTS * j + part));
            }
            if MODE == BALANCE {
                multiplier[j] = D::balance(D::times(fresh[0][j], left[0][j]), D::times(fresh[1][j], left[1][j]));
            }
            let [row, column] = D::split(unary[j], multiplier[j], share);
            (cavities[0][j], cavities[1][j]) = (D::times(row, fresh[0][j]), D::times(column, fresh[1][j]));
            (left[0][j], left[1][j]) = (fresh[0][j], fresh[1][j]);
        }
        let scales = [D::normalise(cavities[0]), D::normalise(cavities[1])];
        if MODE == READ {
            self.reading.scales[0][y % STRIP * width + x] = scales[0];
            self.reading.scales[1][y % STRIP * width + x] = scales[1];
        }
    }
}
