//! The [`Grid`] that weights make of an image.
//!
//! A solver reads a few rows at a time. Without windows, their scores are made right into its patch. With them a feature
//! looks up to 40 pixels around, so scores are made in square blocks, and a thread keeps those of its tile until it is
//! told to [forget](forget_blocks) them.
//!
//! Weights that correct a network are blended with its own scores, and their edges with weak ones, by the [trust](crate::gate):
//!
//! ```text
//! model = fallback + trust * (gain * learned - fallback)
//! ```

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use seamline_model::{EDGE_UNITS_MAX, OFFSET_BITS, Remainders, Steps, TOP, power_of_two};
use seamline_model::{Grid, Image, InputError, Isa, Patch, Rect, Shape, TileId, Tiling};
use serde::{Deserialize, Serialize};

use crate::features::Features;
use crate::gate::{Gate, Trust};
use crate::matrix::{Strided, multiply, padded};
use crate::weights::Weights;

/// The most that the largest penalty of a table usually becomes, and a strength without one. Both are exact in an `f32`.
const PENALTY_UNITS_MAX: f64 = 8192.0;
/// A table with cheap borders takes bits from the strengths, as long as each of those keeps so many units.
const STRENGTH_UNITS_MIN: f64 = 2048.0;
const POTTS_UNITS_MAX: u32 = 1 << 24;
const SCORE_SHIFT_MAX: u32 = 15;

/// In an export a penalty of 1 has 2^this steps.
const COARSE_PENALTY_BITS: i32 = 4;
/// The most units that an edge may cost there, without a table and with one.
const COARSE_EDGE_MAX: [f64; 2] = [1819.0, 1691.0];
const COARSE_BITS_MAX: i32 = 9;
/// No score is lower there.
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

/// How the numbers of a [grid](Weights::grid) are rounded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WeightScale {
    /// So finely that a gap can allow for it.
    Fine(Steps),
    /// For an export: scores and edges share a unit, which leaves the solver in 16-bit words.
    Coarse,
}

impl WeightScale {
    /// The score that stands for 0, which is each pixel's best.
    pub fn zero(self) -> i16 {
        if self == WeightScale::Coarse { 0 } else { TOP }
    }
}

/// The powers of two by which numbers are multiplied before they are rounded.
struct Bits {
    scores: i32,
    edges: i32,
    penalties: i32,
}

struct Weighted {
    image: Arc<dyn Image>,
    weights: Weights,
    scale: WeightScale,
    /// In a nat.
    steps: f64,
    score_shift: u32,
    remainders: Remainders,
    /// `[feature][label]`.
    matrix: Vec<f32>,
    /// By kind, before they are rounded down: where the trust is 0, and where it is 1.
    strengths: [Vec<f64>; 2],
    trust: Option<Trust>,
    /// What the learned scores are multiplied by, if they are blended with a network's.
    gain: Option<f32>,
    penalty: Option<Vec<u32>>,
    blocks: Tiling,
    identity: Arc<()>,
    isa: Isa,
}

impl Weights {
    /// The finest scale for marginals at a temperature, or for a labeling if that is 0.
    pub fn scale_for(&self, gate: Option<&Gate>, temperature: f64) -> WeightScale {
        WeightScale::Fine(Steps::fit(self.edge_cost_max(gate), temperature, f64::INFINITY))
    }

    /// A [grid](Weights::grid)'s unit is 2^-this nats.
    pub fn fraction_bits(&self, gate: Option<&Gate>, scale: WeightScale) -> u32 {
        self.bits(gate, scale).edges as u32
    }

    fn penalty_max(&self) -> f64 {
        self.penalty.as_ref().map_or(1.0, |table| largest(&table.concat()))
    }

    /// The strength of each kind of edge in nats, where the trust is 0 and where it is 1.
    fn strengths_by_kind(&self, gate: Option<&Gate>) -> [Vec<f32>; 2] {
        let learned = self.recipe.contrast.strengths(&self.strengths);
        match gate.and_then(|gate| gate.fallback.as_ref()) {
            Some(it) => {
                [self.recipe.contrast.strengths(&it.strengths), learned.iter().map(|nats| it.gain * nats).collect()]
            }
            None => [learned.clone(), learned],
        }
    }

    fn edge_cost_max(&self, gate: Option<&Gate>) -> f64 {
        largest(&self.strengths_by_kind(gate).concat()) * self.penalty_max()
    }

    fn bits(&self, gate: Option<&Gate>, scale: WeightScale) -> Bits {
        let (has_table, edge_cost_max) = (self.penalty.is_some(), self.edge_cost_max(gate));
        let finest =
            |value: f64, most: f64, bits: i32| (0..=bits).rev().find(|&bits| value * power_of_two(bits) <= most);
        let WeightScale::Fine(steps) = scale else {
            let bits = finest(edge_cost_max, COARSE_EDGE_MAX[usize::from(has_table)], COARSE_BITS_MAX).unwrap_or(0);
            return Bits { scores: bits, edges: bits, penalties: if has_table { COARSE_PENALTY_BITS } else { 0 } };
        };
        let units_max = if has_table { EDGE_UNITS_MAX } else { POTTS_UNITS_MAX };
        let wanted = if edge_cost_max > 0.0 { SCORE_SHIFT_MAX } else { 0 };
        let edges = steps.bits() + steps.score_shift(edge_cost_max, units_max, wanted) as i32;
        let mut penalties = finest(self.penalty_max(), PENALTY_UNITS_MAX, 200).filter(|_| has_table).unwrap_or(0);
        // A gap is relative to the edges that are cut, and one of them loses a unit of its strength and of its penalty.
        if let Some(table) = self.penalty.as_ref().filter(|_| steps.is_curved()) {
            let weakest = least_above_zero(&self.strengths_by_kind(gate).concat());
            let cheapest = least_above_zero(&table.concat());
            while weakest * power_of_two(edges - penalties - 1)
                >= STRENGTH_UNITS_MIN.max(cheapest * power_of_two(penalties))
            {
                penalties += 1;
            }
        }
        Bits { scores: steps.bits(), edges, penalties }
    }

    /// The model of an image, in which each pixel's best score is 0.
    ///
    /// Scores are rounded up, and strengths and penalties down, so that a bound holds for the weights as they are.
    pub fn grid(
        &self,
        image: Arc<dyn Image>,
        gate: Option<&Gate>,
        scale: WeightScale,
        isa: Isa,
    ) -> Result<Arc<dyn Grid>, InputError> {
        let invalid = |why| InputError::Invalid(format!("{} {why}", image.name()));
        if !self.is_sound() || gate.is_some_and(|gate| !gate.fits(&self.recipe, self.classes.len())) {
            return Err(invalid("came with weights that do not fit each other; submit it again"));
        }
        self.recipe.check_bands(&*image)?;
        let Rect { height, width, .. } = image.extent();
        let shape = Shape { height: height as u64, width: width as u64, labels: self.classes.len() };
        let blocks = Tiling::new(shape, self.block()).ok_or_else(|| invalid("is too large; cut it into parts"))?;
        let bits = self.bits(gate, scale);
        let scaled = |values: &[f32], bits| -> Vec<f64> {
            values.iter().map(|&it| f64::from(it) * power_of_two(bits)).collect()
        };
        let whole = |values: &[f64]| values.iter().map(|&it| it as u32).collect::<Vec<_>>();
        let mut by_trust = self.strengths_by_kind(gate).map(|nats| scaled(&nats, bits.edges - bits.penalties));
        let table = self.penalty.as_ref().map(|table| scaled(&table.concat(), bits.penalties));
        if self.edge_cost_max(gate) == 0.0 {
            by_trust.iter_mut().for_each(|strengths| strengths.fill(0.0));
        }
        let (strengths, is_blended) = (by_trust.concat(), by_trust[0] != by_trust[1]);
        if largest(&strengths) * table.as_deref().map_or(1.0, largest) > EDGE_UNITS_MAX.into() {
            return Err(invalid("came with a scale that does not fit its weights; submit it again"));
        }
        let remainders = match scale {
            WeightScale::Fine(steps) => Remainders {
                in_strengths: is_blended || strengths.iter().any(|it| it.fract() > 0.0),
                in_zeros: strengths.iter().any(|&it| (is_blended || it > 0.0) && it < 1.0),
                in_penalties: table.as_ref().map_or([false; 2], |table| inexact_penalties(table, shape.labels)),
                ..steps.remainders(false)
            },
            WeightScale::Coarse => Remainders::default(),
        };
        Ok(Arc::new(Weighted {
            scale,
            steps: power_of_two(bits.scores),
            score_shift: (bits.edges - bits.scores) as u32,
            remainders,
            matrix: self.layout().matrix(&self.vector()),
            strengths: by_trust,
            trust: gate.map(|gate| gate.over(&image, isa)),
            gain: gate.and_then(|gate| gate.fallback.as_ref()).map(|fallback| fallback.gain),
            penalty: table.as_deref().map(whole),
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

fn largest<T: Copy + Into<f64>>(values: &[T]) -> f64 {
    values.iter().fold(0.0, |largest, &value| value.into().max(largest))
}

/// 0 if there is none.
fn least_above_zero(values: &[f32]) -> f64 {
    values.iter().copied().filter(|&value| value > 0.0).reduce(f32::min).unwrap_or(0.0).into()
}

/// See [`Remainders::in_penalties`]. A table without a 0 counts as inexact, since no offset allows for its least entry.
fn inexact_penalties(table: &[f64], labels: usize) -> [bool; 2] {
    let mut inexact = [!table.contains(&0.0); 2];
    for (pair, penalty) in table.iter().enumerate() {
        inexact[usize::from(pair / labels != pair % labels)] |= penalty.fract() > 0.0;
    }
    inexact
}

/// The trust in the pixels of a rectangle, as far as the model depends on it.
#[derive(Default)]
struct Shares {
    trust: Vec<u8>,
    rect: Rect,
}

/// Turns one pixel's learned scores into the model's. The weights only rearrange the classes that they have learned,
/// so one that was never annotated wins just where the network says so.
#[inline(always)]
fn blend(scores: &mut [f32], gain: f32, network: &[f32], is_learned: &[bool], trust: f32) {
    let best = |scores: &[f32]| {
        let learned = scores.iter().zip(is_learned);
        learned.fold(f32::MIN, |best, (&score, &is_learned)| if is_learned && score > best { score } else { best })
    };
    let (our_best, its_best) = (best(scores), best(network));
    for ((score, &given), &is_learned) in scores.iter_mut().zip(network).zip(is_learned) {
        let corrected = if is_learned { its_best + gain * (*score - our_best) } else { given };
        *score = given + trust * (corrected - given);
    }
}

fn index(rect: Rect, y: u64, x: u64) -> usize {
    (y - rect.top) as usize * rect.width + (x - rect.left) as usize
}

impl Weighted {
    /// Those of `part` and of the other ends of its edges.
    fn shares(&self, part: Rect) -> Result<Shares, InputError> {
        let rect = part.grown(1, self.image.extent());
        match self.trust.as_ref().filter(|_| self.gain.is_some()) {
            Some(trust) => Ok(Shares { trust: trust.read(rect)?, rect }),
            None => Ok(Shares::default()),
        }
    }

    /// The strengths of those edges of `part` that come from so many rows above and columns to the left. An edge has
    /// the lesser trust of its two ends.
    fn edges(&self, kinds: &[u8], (down, right): (u64, u64), shares: &Shares, part: Rect) -> Vec<u32> {
        let [weak, learned] = &self.strengths;
        if self.gain.is_none() {
            return kinds.iter().map(|&kind| learned.get(usize::from(kind)).map_or(0, |&units| units as u32)).collect();
        }
        let mut strengths = Vec::with_capacity(kinds.len());
        for (y, row) in (part.top..).zip(kinds.chunks_exact(part.width + right as usize)) {
            strengths.extend((part.left..).zip(row).map(|(x, &kind)| {
                let Some(&weak) = weak.get(usize::from(kind)) else { return 0 };
                let trust =
                    shares.trust[index(shares.rect, y, x)].min(shares.trust[index(shares.rect, y - down, x - right)]);
                let learned = learned[usize::from(kind)];
                (weak + f64::from(trust) / 255.0 * (learned - weak)).min(weak.max(learned)) as u32
            }));
        }
        strengths
    }

    /// Gives `take` the scores in nats of a few pixels at a time, with the row and the column of the first in `part`.
    /// Each pixel's are padded.
    fn multiply(&self, features: &Features, shares: &Shares, part: Rect, mut take: impl FnMut(usize, usize, &[f32])) {
        let (lanes, bands) = (padded(self.shape().labels), self.image.bands());
        let is_learned: Vec<bool> = self.weights.classes.iter().map(|class| !class.is_absent()).collect();
        let mut product = vec![0.0; BATCH * lanes];
        for y in 0..part.height {
            let row = features.by_pixel(y);
            for x in (0..part.width).step_by(BATCH) {
                let product = &mut product[..BATCH.min(part.width - x) * lanes];
                multiply(self.isa, Strided { values: &row.values[x..], ..row }, &self.matrix, lanes, product);
                if let Some(gain) = self.gain {
                    let ((given, around), (y, x)) = (&features.given, (part.top + y as u64, part.left + x as u64));
                    let pixels = (index(*around, y, x)..).zip(&shares.trust[index(shares.rect, y, x)..]);
                    for (scores, (at, &trust)) in product.chunks_exact_mut(lanes).zip(pixels) {
                        if given.valid[at] {
                            blend(scores, gain, &given.values[at * bands..], &is_learned, f32::from(trust) / 255.0);
                        }
                    }
                }
                take(y, x, product);
            }
        }
    }

    /// Fills the `part` of a patch that covers `rect`.
    fn make(&self, part: Rect, patch: &mut Patch, rect: Rect) -> Result<(), InputError> {
        let (features, labels) = (self.weights.recipe.read(&*self.image, part, self.isa)?, self.shape().labels);
        let shares = self.shares(part)?;
        self.multiply(&features, &shares, part, |y, x, product| {
            let first = ((part.top - rect.top) as usize + y) * rect.width + (part.left - rect.left) as usize + x;
            let pixels =
                product.chunks_exact(padded(labels)).zip(patch.scores[first * labels..].chunks_exact_mut(labels));
            self.isa.run(
                #[inline(always)]
                || {
                    for (values, scores) in pixels {
                        match self.scale {
                            WeightScale::Fine(steps) => _ = steps.round(&values[..labels], scores),
                            WeightScale::Coarse => round_coarsely(&values[..labels], self.steps as f32, scores),
                        }
                    }
                },
            );
        });
        let across = self.edges(&features.kinds[0], (0, 1), &shares, part);
        let along = self.edges(&features.kinds[1], (1, 0), &shares, part);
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

/// Takes a pixel's best score from all of its own, and rounds them up.
fn round_coarsely(values: &[f32], steps: f32, scores: &mut [i16]) {
    let best = values.iter().copied().fold(f32::MIN, f32::max);
    for (score, value) in scores.iter_mut().zip(values) {
        *score = ((value - best) * steps).max(SCORE_MIN).ceil() as i16;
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
        largest(&self.strengths[0]).max(largest(&self.strengths[1])) as u32
    }

    fn score_shift(&self) -> u32 {
        self.score_shift
    }

    fn remainders(&self) -> Remainders {
        self.remainders
    }

    fn offset(&self, rect: Rect) -> Result<i128, InputError> {
        Ok((-i128::from(self.scale.zero()) * rect.area() as i128) << OFFSET_BITS)
    }

    fn costs(&self, rect: Rect) -> Result<Vec<f64>, InputError> {
        let labels = self.shape().labels;
        let mut costs = vec![0.0; rect.area() * labels];
        // Only the features of one block are counted in `reading_bytes`.
        for block in self.blocks.covering(rect).map(|id| self.blocks.rect(id)) {
            let part = block.intersection(rect).expect("the block meets the rectangle");
            let features = self.weights.recipe.read(&*self.image, part, self.isa)?;
            self.multiply(&features, &self.shares(part)?, part, |y, x, product| {
                let first = ((part.top - rect.top) as usize + y) * rect.width + (part.left - rect.left) as usize + x;
                let pixels = product.chunks_exact(padded(labels)).map(|values| &values[..labels]);
                for (values, costs) in pixels.zip(costs[first * labels..].chunks_exact_mut(labels)) {
                    let best = f64::from(values.iter().copied().fold(f32::MIN, f32::max));
                    for (cost, &value) in costs.iter_mut().zip(values) {
                        *cost = (best - f64::from(value)) * self.steps;
                    }
                }
            });
        }
        Ok(costs)
    }

    fn trust(&self, rect: Rect) -> Result<Vec<u8>, InputError> {
        self.trust.as_ref().map_or_else(|| Ok(vec![u8::MAX; rect.area()]), |trust| trust.read(rect))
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
