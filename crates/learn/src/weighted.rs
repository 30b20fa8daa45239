//! The [`Grid`] that weights make of an image.
//!
//! A solver reads a few rows at a time. Without windows, their scores are made right into its patch. With them a feature
//! looks up to 40 pixels around, so scores are made in square blocks, and a thread keeps those of its tile until it is
//! told to [forget](forget_blocks) them.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use seamline_model::{Grid, Image, InputError, Isa, Level, Patch, Rect, Shape, TileId, Tiling};

use crate::matrix::{LANES, Strided, multiply, padded};
use crate::weights::Weights;

/// The steps in a penalty of 1, when there is a table.
const PENALTY_STEPS: f32 = 16.0;
/// The most units that an edge may cost if the solver is to work in 16-bit words.
const EDGE_UNITS_MAX: f32 = 1819.0;
const FRACTION_BITS_MAX: u32 = 9;
/// No score is lower.
const SCORE_MIN: f32 = -(i16::MAX as f32);
/// So many pixels' scores are made at once, and are rounded while they are still in the nearest cache.
const BATCH: usize = 12;
/// A thread keeps the blocks of a square this wide.
const KEPT_EDGE: u64 = 256;

thread_local! {
    /// The blocks that this thread made last, oldest first, each with its owner.
    static KEPT: RefCell<VecDeque<(Weak<()>, TileId, Patch)>> = const { RefCell::new(VecDeque::new()) };
}

/// Frees what this thread keeps of any [grid](Weights::grid). That memory is counted only while a tile is at work.
pub fn forget_blocks() {
    KEPT.take();
}

struct Weighted {
    image: Arc<dyn Image>,
    weights: Weights,
    /// `[feature][label]`, in units. The lanes beyond the last label get a score that never wins.
    matrix: Vec<f32>,
    /// By kind.
    strengths: Vec<u32>,
    penalty: Option<Vec<u32>>,
    blocks: Tiling,
    identity: Arc<()>,
    isa: Isa,
}

impl Weights {
    /// A [grid](Weights::grid)'s scores are whole multiples of 2^-this nats: the finest for which its strongest edge
    /// still leaves the solver in 16-bit words. Learned edges cost at most 10 nats, so a unit is 1/128 nat or less.
    pub fn fraction_bits(&self) -> u32 {
        let largest = |values: &[f32]| values.iter().copied().fold(0.0, f32::max);
        let penalty = self.penalty.as_ref().map_or(1.0, |table| largest(&table.concat()));
        let nats = largest(&self.recipe.contrast.strengths(&self.strengths)) * penalty;
        // With a table, the strength and the penalty are each rounded.
        let room = EDGE_UNITS_MAX - if self.penalty.is_some() { 8.0 * PENALTY_STEPS } else { 0.0 };
        (0..=FRACTION_BITS_MAX).rev().find(|&bits| nats * (1 << bits) as f32 <= room).unwrap_or(0)
    }

    /// The model of an image. Each pixel's best score is 0, and none is more than 32,767 units below that.
    ///
    /// Scores are rounded up, and strengths and penalties down, so that a bound holds for the weights as they are.
    pub fn grid(&self, image: Arc<dyn Image>, isa: Isa) -> Result<Arc<dyn Grid>, InputError> {
        let invalid = |why| InputError::Invalid(format!("{} {why}", image.name()));
        if !self.is_sound() {
            return Err(invalid("came with weights that do not fit each other; submit it again"));
        }
        self.recipe.check_bands(&*image)?;
        let Rect { height, width, .. } = image.extent();
        let shape = Shape { height: height as u64, width: width as u64, labels: self.classes.len() };
        let blocks = Tiling::new(shape, self.block()).ok_or_else(|| invalid("is too large; cut it into parts"))?;
        let whole = |values: &[f32], steps: f32| values.iter().map(|it| (it * steps) as u32).collect();
        let units = (1 << self.fraction_bits()) as f32;
        let steps = units / self.penalty.as_ref().map_or(1.0, |_| PENALTY_STEPS);
        let mut matrix: Vec<f32> = self.layout().matrix(&self.vector()).iter().map(|weight| weight * units).collect();
        let padding = matrix.len() - (padded(shape.labels) - shape.labels);
        matrix[padding..].fill(f32::MIN);
        Ok(Arc::new(Weighted {
            matrix,
            strengths: whole(&self.recipe.contrast.strengths(&self.strengths), steps),
            penalty: self.penalty.as_ref().map(|table| whole(&table.concat(), PENALTY_STEPS)),
            weights: self.clone(),
            identity: Arc::default(),
            image,
            blocks,
            isa,
        }))
    }

    /// The memory that reading a [grid](Weights::grid) takes on each thread.
    pub fn reading_bytes(&self) -> u64 {
        let kept = if self.recipe.windows > 0 { KEPT_EDGE * KEPT_EDGE } else { 0 };
        kept * (2 * self.classes.len() as u64 + 9) + self.recipe.bytes(self.block(), self.block())
    }

    fn block(&self) -> u64 {
        if self.recipe.windows > 2 { 128 } else { 64 }
    }
}

impl Weighted {
    /// Fills the `part` of a patch that covers `rect`.
    fn make(&self, part: Rect, patch: &mut Patch, rect: Rect) -> Result<(), InputError> {
        let features = self.weights.recipe.read(&*self.image, part, self.isa)?;
        let (labels, lanes) = (self.shape().labels, padded(self.shape().labels));
        let mut product = vec![0.0; BATCH * lanes];
        for y in 0..part.height {
            let first = ((part.top - rect.top) as usize + y) * rect.width + (part.left - rect.left) as usize;
            let (row, scores) = (features.by_pixel(y), &mut patch.scores[first * labels..][..part.width * labels]);
            for (batch, scores) in scores.chunks_mut(BATCH * labels).enumerate() {
                let product = &mut product[..scores.len() / labels * lanes];
                let pixels = Strided { values: &row.values[batch * BATCH..], ..row };
                multiply(self.isa, pixels, &self.matrix, lanes, product);
                round(self.isa, product, labels, scores);
            }
        }
        let strength = |&kind: &u8| self.strengths.get(usize::from(kind)).copied().unwrap_or(0);
        let [across, along]: [Vec<u32>; 2] = features.kinds.map(|kinds| kinds.iter().map(strength).collect());
        copy_edges([&across, &along], part, patch, rect);
        Ok(())
    }

    /// Fills a patch from the blocks that this thread keeps, and makes those that it lacks.
    fn copy_from_blocks(&self, patch: &mut Patch, rect: Rect) -> Result<(), InputError> {
        let (labels, identity) = (self.shape().labels, Arc::downgrade(&self.identity));
        KEPT.with_borrow_mut(|kept| {
            kept.retain(|(owner, ..)| owner.ptr_eq(&identity));
            for id in self.blocks.covering(rect) {
                let block = self.blocks.rect(id);
                if !kept.iter().any(|(_, other, _)| *other == id) {
                    kept.drain(..(kept.len() + 1).saturating_sub((KEPT_EDGE / self.weights.block()).pow(2) as usize));
                    let mut made = Patch::default();
                    made.resize(block, labels);
                    self.make(block, &mut made, block)?;
                    kept.push_back((identity.clone(), id, made));
                }
                let (.., made) = kept.iter().find(|(_, other, _)| *other == id).expect("it was just made");
                copy((&made.scores, block), (&mut patch.scores, rect), labels);
                copy_edges([&made.across, &made.along], block, patch, rect);
            }
            Ok(())
        })
    }
}

/// Takes each pixel's best score from all of its own, and rounds them up. Only the product's rows are padded.
fn round(isa: Isa, product: &[f32], labels: usize, scores: &mut [i16]) {
    let pixels = product.chunks_exact(padded(labels)).zip(scores.chunks_exact_mut(labels));
    if isa.level() == Level::Plain {
        for (row, scores) in pixels {
            let best = row.iter().copied().fold(f32::MIN, f32::max);
            for (score, value) in scores.iter_mut().zip(row) {
                *score = (value - best).max(SCORE_MIN).ceil() as i16;
            }
        }
        return;
    }
    isa.run(
        #[inline(always)]
        || {
            for (row, scores) in pixels {
                round_in_lanes(row, scores);
            }
        },
    );
}

/// Lanes are copied into arrays, since otherwise the compiler must assume that the rows overlap, and uses no vectors.
#[inline(always)]
fn round_in_lanes(row: &[f32], scores: &mut [i16]) {
    // Adding this leaves the nearest whole number in a float's low bits.
    const ROUNDER: f32 = (3 << 22) as f32;
    // The compiler finds the greatest of whole numbers in vectors, but not that of floats. These have the same order.
    let ordered = |bits: i32| bits ^ (bits >> 31 & i32::MAX);
    let greater = |a: f32, b: f32| if a > b { a } else { b };
    let best = row.iter().fold(i32::MIN, |best, &value| best.max(ordered(greater(value, f32::MIN).to_bits() as i32)));
    let best = f32::from_bits(ordered(best) as u32);
    let whole = |value: f32| {
        let score = greater(value - best, SCORE_MIN);
        let nearest = score + ROUNDER;
        (nearest.to_bits() + u32::from(nearest - ROUNDER < score)) as i16
    };
    let Some(last) = scores.len().checked_sub(LANES) else {
        return scores.iter_mut().zip(row).for_each(|(score, &value)| *score = whole(value));
    };
    // The last vector overlaps the one before it.
    for vector in 0..row.len() / LANES {
        let first = last.min(vector * LANES);
        let values: [f32; LANES] = row[first..][..LANES].try_into().expect("it has that length");
        let mut rounded = [0; LANES];
        for lane in 0..LANES {
            rounded[lane] = whole(values[lane]);
        }
        scores[first..][..LANES].copy_from_slice(&rounded);
    }
}

impl Grid for Weighted {
    fn name(&self) -> &str {
        self.image.name()
    }

    fn shape(&self) -> Shape {
        self.blocks.shape()
    }

    fn penalty(&self) -> Option<&[u32]> {
        self.penalty.as_deref()
    }

    fn strength_max(&self) -> u32 {
        self.strengths.iter().copied().max().unwrap_or(0)
    }

    fn can_change(&self) -> bool {
        true
    }

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        patch.resize(rect, self.shape().labels);
        if self.weights.recipe.windows > 0 {
            return self.copy_from_blocks(patch, rect);
        }
        for block in self.blocks.covering(rect).map(|id| self.blocks.rect(id)) {
            self.make(block.intersection(rect).expect("the block meets the rectangle"), patch, rect)?;
        }
        Ok(())
    }
}

/// Copies the strengths of the edges that touch `source` into a patch that covers `target`.
fn copy_edges([across, along]: [&[u32]; 2], source: Rect, patch: &mut Patch, target: Rect) {
    let wider = |rect: Rect| Rect { width: rect.width + 1, ..rect };
    let taller = |rect: Rect| Rect { height: rect.height + 1, ..rect };
    copy((across, wider(source)), (&mut patch.across, wider(target)), 1);
    copy((along, taller(source)), (&mut patch.along, taller(target)), 1);
}

/// Copies where two arrays overlap. Each covers a rectangle, with `depth` values to a cell.
fn copy<T: Copy>((from, source): (&[T], Rect), (to, target): (&mut [T], Rect), depth: usize) {
    let both = source.intersection(target).expect("the block meets the rectangle");
    let start = |rect: Rect, y: u64| ((y - rect.top) as usize * rect.width + (both.left - rect.left) as usize) * depth;
    for y in both.top..both.bottom() {
        to[start(target, y)..][..both.width * depth].copy_from_slice(&from[start(source, y)..][..both.width * depth]);
    }
}
