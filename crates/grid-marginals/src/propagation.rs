//! Tree-reweighted belief propagation on a Potts grid, which updates only the pixels whose neighbours have moved.
//!
//! With a counting number of 1/2 on every edge, a pixel with the unary `u` and the incoming messages `m` has
//!
//! ```text
//! belief ~ u * sqrt(m_left * m_top * m_right * m_bottom)      cavity towards side d ~ belief / m_d
//! ```
//!
//! Its fixed point is that of the [passes](crate::subproblem) (Wainwright, Jaakkola and Willsky 2005), whose
//! multipliers are `sqrt(m_top * m_bottom / (m_left * m_right))`. It proves nothing itself: the passes take its
//! multipliers, and find the beliefs and the bound. A message is held as `1 + (1 / q - 1) * cavity`, so none is below 1.

use std::marker::PhantomData;

use seamline_model::{Rect, Side, math};

use crate::plan::Plan;
use crate::tile::{ReadRow, Rim, Tile};
use crate::vector::{Simd, Vector, apart, flat};

/// A pixel's rows of weights: its unary, and the message from each side.
const PARTS: usize = 5;
/// Pixels are swept in patches this wide, which stay in the cache for several sweeps.
const WORD: usize = u32::BITS as usize;
const PATCH_BYTES: usize = 1 << 20;
const HALF_SWEEPS: usize = 8;
/// After so many updates of the average pixel the model is a hard one, which the passes with their momentum do better.
const UPDATES_MAX: u64 = 400;
/// At so many pixels from the core a message must move a belief twice as far to be sent.
const FADING: f32 = 4.0;

/// What propagation over a window has found for its core.
pub(crate) struct Estimate {
    /// `[pixel][lane]`.
    pub multipliers: Vec<f32>,
    /// The cavities that come in from the rest of the window.
    pub incoming: Rim,
    pub updates: u64,
}

/// The memory that propagation over a window takes.
pub(crate) fn bytes(plan: &Plan, height: usize, width: usize) -> u64 {
    let lanes = plan.settings.labels.next_multiple_of(plan.lanes());
    (size_of::<f32>() * ((height + 2) * (width + 1) * (PARTS * lanes + 3) + width * lanes)) as u64
}

pub(crate) struct Propagation<S, V> {
    height: usize,
    width: usize,
    labels: usize,
    vectors: usize,
    /// With a spare row above and below, for the messages that leave the window.
    cells: Vec<V>,
    /// For each axis, `1 / q - 1` of each edge, laid out as the strengths are.
    rises: [Vec<f32>; 2],
    /// A bit for each pixel, with a spare word on every side.
    awake: Vec<u32>,
    words: usize,
    /// For each row and for each column, how far a message must move a belief. The greater of the two holds.
    limits: [Vec<f32>; 2],
    scratch: Vec<[V; 4]>,
    updates: u64,
    target: PhantomData<S>,
}

impl<S: Simd, V: Vector<Float = f32>> Propagation<S, V> {
    /// Propagates until no message would move a belief in `core`, which counts from the window's corner, by `limit`.
    pub fn estimate(plan: &Plan, window: Tile<'_>, core: Rect, limit: f32, scores: ReadRow<'_>) -> Estimate {
        let mut all = apart!(S, Self::new(plan, window, core, limit));
        apart!(S, all.load(plan, plan.depth(window.reach(plan), 10.0), scores));
        match all.vectors {
            1 => apart!(S, all.settle(1)),
            vectors => apart!(S, all.settle(vectors)),
        }
        let incoming = Side::ALL.map(|side| apart!(S, all.incoming(core, side)));
        Estimate { multipliers: apart!(S, all.multipliers(core)), incoming, updates: all.updates }
    }

    #[inline(always)]
    fn new(plan: &Plan, window: Tile<'_>, core: Rect, limit: f32) -> Self {
        let (Tile { height, width, .. }, labels) = (window, plan.settings.labels);
        let (vectors, words, scale) = (labels.div_ceil(V::LANES), width.div_ceil(WORD) + 2, plan.scales[0] as f32);
        let mut rises = window.strengths().map(<[f32]>::to_vec);
        for rise in rises.iter_mut().flatten() {
            *rise = math::exp_f32(*rise * scale) - 1.0;
        }
        for row in rises[0].chunks_exact_mut(width + 1) {
            (row[0], row[width]) = (0.0, 0.0);
        }
        let limits = |length: usize, start: u64, end: u64| {
            let distance = |at: u64| start.saturating_sub(at).max((at + 1).saturating_sub(end)) as f32 / FADING;
            (0..length as u64).map(|at| limit * (1.0 + distance(at) * distance(at))).collect()
        };
        Propagation {
            height,
            width,
            labels,
            vectors,
            cells: Vec::with_capacity((height + 2) * width * PARTS * vectors),
            rises,
            awake: vec![u32::MAX; (height + 2) * words],
            words,
            limits: [limits(height, core.top, core.bottom()), limits(width, core.left, core.right())],
            scratch: vec![[V::all(0.0); 4]; vectors],
            updates: 0,
            target: PhantomData,
        }
    }

    /// No score stays over `depth` nats below its pixel's best.
    #[inline(always)]
    fn load(&mut self, plan: &Plan, depth: f64, read: ReadRow<'_>) {
        let (labels, vectors, width) = (self.labels, self.vectors, self.width);
        let (coldness, floor, one) = (V::all(1.0 / plan.settings.temperature), V::all(-depth), V::all(1.0));
        // A pixel's last vector runs on into the next pixel.
        let lanes = |of_label: f32, beyond: f32| -> Vec<f32> {
            (0..V::LANES).map(|lane| if (vectors - 1) * V::LANES + lane < labels { of_label } else { beyond }).collect()
        };
        let (ceiling, live) = (V::read(&lanes(f32::MAX, f32::MIN)), V::read(&lanes(1.0, 0.0)));
        let mut row = vec![0.0; width * labels + V::LANES];
        self.cells.resize(width * PARTS * vectors, one);
        for y in 0..self.height {
            read(y, &mut row[..width * labels]);
            for x in 0..width {
                let first = self.cells.len();
                self.cells.resize(first + PARTS * vectors, one);
                let (unary, scores) = (&mut self.cells[first..][..vectors], &row[x * labels..][..vectors * V::LANES]);
                let mut top = V::read(&scores[(vectors - 1) * V::LANES..]).lesser(ceiling);
                for scores in scores.chunks_exact(V::LANES).take(vectors - 1) {
                    top = top.greater(V::read(scores));
                }
                top = top.top();
                for (unary, scores) in unary.iter_mut().zip(scores.chunks_exact(V::LANES)) {
                    *unary =
                        math::exp_f32_each(((V::read(scores) - top) * coldness).greater(floor).lesser(V::all(0.0)));
                }
                unary[vectors - 1] = unary[vectors - 1] * live;
            }
        }
        self.cells.resize(self.cells.len() + width * PARTS * vectors, one);
    }

    /// Sweeps patch after patch, the white squares of a chessboard and then the black ones, until all pixels sleep.
    #[inline(always)]
    fn settle(&mut self, vectors: usize) {
        let rows = (PATCH_BYTES / (WORD * PARTS * vectors * size_of::<V>())).clamp(2, WORD);
        let mut before = u64::MAX;
        while before != self.updates && self.updates < UPDATES_MAX * (self.height * self.width) as u64 {
            before = self.updates;
            for top in (0..self.height).step_by(rows) {
                for word in 0..self.words - 2 {
                    let mut idle = 0;
                    for half in 0..HALF_SWEEPS {
                        let then = self.updates;
                        for y in top..self.height.min(top + rows) {
                            self.sweep(y, word, 0x5555_5555 << ((y + half) % 2), before == 0 && half < 2, vectors);
                        }
                        idle = if then == self.updates { idle + 1 } else { 0 };
                        if idle == 2 {
                            break;
                        }
                    }
                }
            }
        }
    }

    /// Updates the pixels of one colour that are awake in a word of a row.
    #[inline(always)]
    fn sweep(&mut self, y: usize, word: usize, colour: u32, is_first: bool, vectors: usize) {
        let (at, inside) = ((y + 1) * self.words + word + 1, u32::MAX >> (WORD - WORD.min(self.width - word * WORD)));
        let (mut due, mut sent) = (self.awake[at] & colour & inside, [0u32; 4]);
        if due == 0 {
            return;
        }
        self.awake[at] &= !due;
        self.updates += u64::from(due.count_ones());
        while due != 0 {
            let bit = due.trailing_zeros();
            let x = word * WORD + bit as usize;
            let limit = if is_first { -1.0 } else { self.limits[0][y].max(self.limits[1][x]) };
            let has_sent = self.update(y, x, limit, vectors);
            for side in 0..4 {
                sent[side] |= u32::from(has_sent[side]) << bit;
            }
            due &= due - 1;
        }
        let [left, top, right, bottom] = sent;
        self.awake[at - self.words] |= top;
        self.awake[at + self.words] |= bottom;
        self.awake[at] |= right << 1 | left >> 1;
        self.awake[at - 1] |= left << (WORD - 1);
        self.awake[at + 1] |= right >> (WORD - 1);
    }

    /// Sends those of a pixel's messages that would move the neighbour's belief by `limit`, and says which they were.
    #[inline(always)]
    fn update(&mut self, y: usize, x: usize, limit: f32, vectors: usize) -> [bool; 4] {
        let (width, size, one) = (self.width, PARTS * vectors, V::all(1.0));
        let (before, rest) = self.cells[(y * width + x) * size..].split_at_mut(width * size);
        let (cell, after) = rest.split_at_mut(size);
        let (unary, messages) = cell.split_at(vectors);
        let (left, top) = (&messages[..vectors], &messages[vectors..][..vectors]);
        let (right, bottom) = (&messages[2 * vectors..][..vectors], &messages[3 * vectors..][..vectors]);
        let (mut totals, mut total, cavities) = ([V::all(0.0); 4], V::all(0.0), &mut self.scratch[..vectors]);
        for j in 0..vectors {
            // A cavity is the unary over the root of all four messages, times the other three. That is one division.
            let (row, column) = (left[j] * right[j], top[j] * bottom[j]);
            let share = unary[j] / (row * column).root();
            let (row, column) = (share * row, share * column);
            cavities[j] = [column * right[j], row * bottom[j], column * left[j], row * top[j]];
            for side in 0..4 {
                totals[side] = totals[side] + cavities[j][side];
            }
            total = total + cavities[j][0] * left[j];
        }
        let (across, along, total) = (y * (width + 1) + x, y * width + x, total.sum().first());
        let rises =
            [self.rises[0][across], self.rises[1][along], self.rises[0][across + 1], self.rises[1][along + width]];
        let (above, beside) = before.split_at_mut((width - 1) * size);
        let (next, below) = after.split_at_mut((width - 1) * size);
        let (neighbours, mut has_sent) = ([beside, above, next, below], [false; 4]);
        for side in 0..4 {
            let (heard, own) = (&messages[side * vectors..][..vectors], totals[side].sum().first());
            let said = &mut neighbours[side][(1 + (side + 2) % 4) * vectors..][..vectors];
            let scale = rises[side] / own;
            // The neighbour's belief is its cavity, which is `heard - 1`, times our message, over this sum.
            let (sum, mut moved) = (rises[side] + scale * (total - own), V::all(0.0));
            for j in 0..vectors {
                moved = moved.greater((heard[j] - one) * said[j].distance(one + cavities[j][side] * V::splat(scale)));
            }
            has_sent[side] = !moved.is_below(V::splat(limit * sum + f32::MIN_POSITIVE));
            if has_sent[side] {
                for j in 0..vectors {
                    said[j] = one + cavities[j][side] * V::splat(scale);
                }
            }
        }
        has_sent
    }

    /// A pixel's unary, and then its messages by side.
    #[inline(always)]
    fn cell(&self, y: usize, x: usize) -> (&[V], [&[V]; 4]) {
        let cell = &self.cells[((y + 1) * self.width + x) * PARTS * self.vectors..];
        (&cell[..self.vectors], [1, 2, 3, 4].map(|part| &cell[part * self.vectors..][..self.vectors]))
    }

    #[inline(always)]
    fn multipliers(&self, core: Rect) -> Vec<f32> {
        let mut multipliers = Vec::with_capacity(core.area() * self.vectors * V::LANES);
        for y in core.top..core.bottom() {
            for x in core.left..core.right() {
                let (_, [left, top, right, bottom]) = self.cell(y as usize, x as usize);
                for j in 0..self.vectors {
                    multipliers.extend_from_slice(flat(&[((top[j] * bottom[j]) / (left[j] * right[j])).root()]));
                }
            }
        }
        multipliers
    }

    /// The cavities towards the core of the pixels beyond one of its sides, if there are any.
    #[inline(always)]
    fn incoming(&self, core: Rect, side: Side) -> Vec<f32> {
        let (mut incoming, mut cavity) = (Vec::new(), vec![V::all(0.0); self.vectors]);
        for chain in 0..if side.is_upright() { core.height } else { core.width } as u64 {
            let (y, x) = match side {
                Side::Left => (core.top + chain, core.left.wrapping_sub(1)),
                Side::Top => (core.top.wrapping_sub(1), core.left + chain),
                Side::Right => (core.top + chain, core.right()),
                Side::Bottom => (core.bottom(), core.left + chain),
            };
            if y >= self.height as u64 || x >= self.width as u64 {
                break;
            }
            let ((unary, messages), mut total) = (self.cell(y as usize, x as usize), V::all(0.0));
            for j in 0..self.vectors {
                let all = (messages[0][j] * messages[1][j]) * (messages[2][j] * messages[3][j]);
                cavity[j] = unary[j] * all.root() / messages[side.opposite() as usize][j];
                total = total + cavity[j];
            }
            let total = total.sum().first();
            incoming.extend(flat(&cavity)[..self.labels].iter().map(|weight| weight / total));
        }
        incoming
    }
}
