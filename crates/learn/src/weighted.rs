//! The [`Grid`] that weights make of an image.
//!
//! Scores are made as [planes](Planes), a square of pixels at a time, with pixels in the lanes. A feature looks up
//! to 40 pixels around, so whoever reads small parts keeps [blocks](Weights::kept_block_side) of them.
//!
//! Weights that correct a network are blended with its own scores, and their edges with weak ones, by the [trust](crate::gate):
//!
//! ```text
//! model = fallback + trust * (gain * learned - fallback + biases)
//! ```

use std::sync::Arc;

use seamline_model::planes::{
    AREA, Builder, Mask, NO_PIXELS, Plane, Reader, SIDE, Scores, Sheet, Value, Values, blocks_of, flags_of, holes_of,
    raise, square,
};
use seamline_model::{EDGE_UNITS_MAX, OFFSET_BITS, Planes, Remainders, Steps, TOP, power_of_two, vectorised};
use seamline_model::{Grid, Image, InputError, Isa, Label, Rect, Shape, Tiling};
use serde::{Deserialize, Serialize};

use crate::classes::Linear;
use crate::config::FEW_LABELS;
use crate::features::{Ground, Scorer};
use crate::gate::{Gate, Trust};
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
/// Adding this leaves a whole number in a float's low bits. Unlike a cast, that is vectorised.
const NO_ROOM_FOR_FRACTIONS: f64 = (1u64 << 52) as f64;
/// A tile and its strips read about so many pixels' blocks together.
const PIXELS_AT_HAND: u64 = 3 * 256 * 256;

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
    fn zero(self) -> i16 {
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
    /// Whether pixels without data are holes.
    has_holes: bool,
    scorer: Scorer,
    /// By kind, before they are rounded down: where the trust is 0, and where it is 1.
    strengths: [Vec<f64>; 2],
    trust: Option<Trust>,
    /// What the learned scores are multiplied by, if they are blended with a network's.
    gain: Option<f32>,
    /// What is added to the blend, if anything.
    biases: Vec<f32>,
    penalty: Option<Vec<u32>>,
    shape: Shape,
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
        Ok(Arc::new(self.weighted(image, gate, scale, isa)?))
    }

    /// The same with a hole wherever the image has no data.
    pub fn grid_with_holes(
        &self,
        image: Arc<dyn Image>,
        gate: Option<&Gate>,
        scale: WeightScale,
        isa: Isa,
    ) -> Result<Arc<dyn Grid>, InputError> {
        Ok(Arc::new(Weighted { has_holes: true, ..self.weighted(image, gate, scale, isa)? }))
    }

    fn weighted(
        &self,
        image: Arc<dyn Image>,
        gate: Option<&Gate>,
        scale: WeightScale,
        isa: Isa,
    ) -> Result<Weighted, InputError> {
        let invalid = |why| InputError::Invalid(format!("{} {why}", image.name()));
        if !self.is_sound() || gate.is_some_and(|gate| !gate.fits(&self.recipe, self.classes.len())) {
            return Err(invalid("came with weights that do not fit each other; submit it again"));
        }
        self.recipe.check_bands(&*image)?;
        let Rect { height, width, .. } = image.extent();
        let shape = Shape { height: height as u64, width: width as u64, labels: self.classes.len() };
        Tiling::new(shape, self.block()).ok_or_else(|| invalid("is too large; cut it into parts"))?;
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
        Ok(Weighted {
            scale,
            has_holes: false,
            steps: power_of_two(bits.scores),
            score_shift: (bits.edges - bits.scores) as u32,
            remainders,
            scorer: Scorer::new(&self.recipe, &self.classes, isa),
            strengths: by_trust,
            trust: gate.map(|gate| gate.over(&image, isa)),
            gain: gate.and_then(|gate| gate.fallback.as_ref()).map(|fallback| fallback.gain),
            biases: gate.and_then(|gate| gate.fallback.as_ref()).map_or(Vec::new(), |it| it.biases.clone()),
            penalty: table.as_deref().map(whole),
            weights: self.clone(),
            image,
            shape,
            isa,
        })
    }

    /// The memory that reading a [grid](Weights::grid) takes on each thread.
    pub fn reading_bytes(&self) -> u64 {
        let (labels, side) = (self.classes.len(), self.block());
        let kept =
            self.kept_block_side().map_or(0, |_| (PIXELS_AT_HAND * 8 / labels.max(8) as u64).max(PIXELS_AT_HAND / 3));
        (kept + side * side) * Planes::pixel_bytes_max::<f32>(labels)
            + self.recipe.layers_bytes(side, side)
            + Scorer::bytes(&self.recipe, labels, side as usize)
    }

    /// The side of the blocks in which the scores of a [grid](Weights::grid) are best made and kept, unless they are made
    /// about as soon as they are fetched from memory.
    pub fn kept_block_side(&self) -> Option<usize> {
        let is_dear = self.recipe.windows > 0 || (!self.recipe.hidden.is_empty() && self.classes.len() <= FEW_LABELS);
        is_dear.then_some(self.block() as usize)
    }

    /// A wide margin counts for less around a large block.
    fn block(&self) -> u64 {
        match (self.recipe.windows, self.classes.len().max(self.recipe.bands.len())) {
            (..=2, _) => 64,
            (_, ..=16) => 256,
            _ => 128,
        }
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
    /// Where no trust lets the weights overrule the network. See [`Image::ruled_out`]. It has no rim.
    ruled_out: Vec<bool>,
    trust: Vec<u8>,
    rect: Rect,
}

/// Turns the learned scores of a square into the model's. The weights only rearrange the classes that they have learned,
/// so one that was never annotated wins just where the network says so.
#[inline(always)]
fn blend(
    scores: &mut [Plane<f32>],
    gain: f32,
    network: &[Plane<f32>],
    is_learned: &[bool],
    (trust, valid): (&Plane<u8>, &Plane<bool>),
) {
    let (mut our_best, mut its_best) = ([f32::MIN; AREA], [f32::MIN; AREA]);
    for label in (0..is_learned.len()).filter(|&label| is_learned[label]) {
        raise(&mut our_best, &scores[label]);
        raise(&mut its_best, &network[label]);
    }
    for ((scores, given), &is_learned) in scores.iter_mut().zip(network).zip(is_learned) {
        for i in 0..AREA {
            let corrected = if is_learned { its_best[i] + gain * (scores[i] - our_best[i]) } else { given[i] };
            let blended = finite(given[i] + f32::from(trust[i]) / 255.0 * (corrected - given[i]));
            let blended = if trust[i] > 0 { blended } else { given[i] };
            scores[i] = if valid[i] { blended } else { scores[i] };
        }
    }
}

/// Adds the biases to the blended scores of a square. The best learned class keeps its score, as in [`blend`].
#[inline(always)]
fn add_biases(
    scores: &mut [Plane<f32>],
    biases: &[f32],
    is_learned: &[bool],
    (trust, valid): (&Plane<u8>, &Plane<bool>),
) {
    let learned = || (0..biases.len()).filter(|&label| is_learned[label]);
    let (mut shares, mut before, mut after) = ([0.0; AREA], [f32::MIN; AREA], [f32::MIN; AREA]);
    for i in 0..AREA {
        shares[i] = if valid[i] { f32::from(trust[i]) / 255.0 } else { 0.0 };
    }
    for label in learned() {
        raise(&mut before, &scores[label]);
        scores[label].iter_mut().zip(&shares).for_each(|(score, share)| *score += share * biases[label]);
        raise(&mut after, &scores[label]);
    }
    for label in learned() {
        for i in 0..AREA {
            scores[label][i] -= after[i] - before[i];
        }
    }
}

/// Gives the least score to what is ruled out in the square at `place` of a rectangle of this width.
fn rule_out(scores: &mut [Plane<f32>], ruled_out: &[bool], width: usize, place: Rect) {
    let labels = scores.len();
    for y in (0..place.height).filter(|_| !ruled_out.is_empty()) {
        let row = &ruled_out[((place.top as usize + y) * width + place.left as usize) * labels..];
        for at in (0..place.width * labels).filter(|&at| row[at]) {
            scores[at % labels][y * SIDE + at / labels] = f32::MIN;
        }
    }
}

fn index(rect: Rect, y: u64, x: u64) -> usize {
    (y - rect.top) as usize * rect.width + (x - rect.left) as usize
}

impl Weighted {
    fn ground(&self, part: Rect) -> Result<Ground, InputError> {
        let gaps = |around| self.trust.as_ref().map_or(Ok(Vec::new()), |trust| trust.gaps(around));
        self.weights.recipe.read_ground(&*self.image, part, gaps, self.isa)
    }

    /// The trust in `part` and in the other ends of its edges.
    fn shares(&self, part: Rect) -> Result<Shares, InputError> {
        let rect = part.grown(1, self.image.extent());
        match self.trust.as_ref().filter(|_| self.gain.is_some()) {
            Some(trust) => Ok(Shares { trust: trust.read(rect)?, rect, ruled_out: self.image.ruled_out(part)? }),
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
        let by_kind = |units: &[f64]| std::array::from_fn::<_, 256, _>(|kind| units.get(kind).copied().unwrap_or(0.0));
        let (weak, learned, width) = (by_kind(weak), by_kind(learned), part.width + right as usize);
        let (mut strengths, mut trusts) = (vec![0; kinds.len()], vec![0; width]);
        let (mut weaks, mut learneds) = (vec![0.0; width], vec![0.0; width]);
        // An edge that leaves the image has no kind.
        let (first, end) =
            (part.left.max(shares.rect.left + right), (part.left + width as u64).min(shares.rect.right()));
        let rows = (part.top..).zip(kinds.chunks_exact(width).zip(strengths.chunks_exact_mut(width)));
        vectorised!(self.isa, _S => for (y, (kinds, strengths)) in rows {
            if y < shares.rect.top + down || y >= shares.rect.bottom() || first >= end {
                continue;
            }
            let ends = |y: u64, x: u64| &shares.trust[index(shares.rect, y, x)..][..(end - first) as usize];
            let pairs = ends(y, first).iter().zip(ends(y - down, first - right));
            trusts[(first - part.left) as usize..].iter_mut().zip(pairs).for_each(|(least, (&a, &b))| *least = a.min(b));
            for ((&kind, own_weak), own_learned) in kinds.iter().zip(&mut weaks).zip(&mut learneds) {
                (*own_weak, *own_learned) = (weak[usize::from(kind)], learned[usize::from(kind)]);
            }
            for (((strength, &trust), &weak), &learned) in strengths.iter_mut().zip(&trusts).zip(&weaks).zip(&learneds) {
                let (mixed, most) = (weak + f64::from(trust) / 255.0 * (learned - weak), if weak > learned { weak } else { learned });
                *strength = (if mixed < most { mixed } else { most }.floor() + NO_ROOM_FOR_FRACTIONS).to_bits() as u32;
            }
        });
        strengths
    }

    /// Gives `take` the scores in nats of each square of `part`, with its place there and its holes.
    fn each_square(
        &self,
        ground: &Ground,
        shares: &Shares,
        part: Rect,
        mut take: impl FnMut(Rect, &[Plane<f32>], &Mask),
    ) {
        let is_learned: Vec<bool> = self.weights.classes.iter().map(|class| !class.is_absent()).collect();
        let mut network = Vec::new();
        // The weights have no say in a hole, nor where the network has it all.
        let is_wanted = |place: Rect| {
            (place.top..place.bottom()).map(|y| (part.top + y, part.left + place.left)).any(|(y, x)| {
                let is_trusted = |i: usize| self.gain.is_none() || shares.trust[index(shares.rect, y, x) + i] > 0;
                let mut valid = ground.valid[index(part, y, x)..][..place.width].iter().enumerate();
                valid.any(|(i, &is_valid)| if is_valid { is_trusted(i) } else { !self.has_holes })
            })
        };
        self.scorer.each_square((&self.weights.recipe, ground), is_wanted, |place, scores| {
            let (size, y, x) = ((place.height, place.width), part.top + place.top, part.left + place.left);
            let holes = &holes_of(&ground.valid[index(part, y, x)..], part.width, size);
            if let Some(gain) = self.gain {
                let (given, around) = ground.given();
                // The weights' best class must be one that is allowed, since the others are placed by it.
                rule_out(scores, &shares.ruled_out, part.width, place);
                vectorised!(self.isa, _S => {
                    network.clear();
                    for band in given.values.chunks_exact(around.area()).take(scores.len()) {
                        network.push(square(&band[index(*around, y, x)..], around.width, size));
                    }
                    let trust = square(&shares.trust[index(shares.rect, y, x)..], shares.rect.width, size);
                    let valid = flags_of(&holes.map(|row| !row));
                    blend(scores, gain, &network, &is_learned, (&trust, &valid));
                    add_biases(scores, &self.biases, &is_learned, (&trust, &valid));
                });
                rule_out(scores, &shares.ruled_out, part.width, place);
            }
            take(place, scores, if self.has_holes { holes } else { &NO_PIXELS });
        });
    }

    fn sheet(&self, ground: &Ground, shares: &Shares, part: Rect) -> Sheet<f32> {
        // Without a network, a class that was never annotated is ruled out, and needs no plane.
        let classes = &self.weights.classes;
        let keeps_all = self.gain.is_some() || classes.iter().all(Linear::is_absent);
        let labels = Vec::from_iter((0..classes.len()).filter(|&label| keeps_all || !classes[label].is_absent()));
        let mut builder =
            Builder::new(part.height, part.width, blocks_of(part.height, part.width).count() * labels.len());
        self.each_square(ground, shares, part, |_, scores, holes| {
            vectorised!(self.isa, _S => {
                for &label in &labels {
                    builder.add(label as Label, &scores[label]);
                }
                builder.end_block(holes);
            });
        });
        builder.finish()
    }

    /// A sheet with the holes of `part`, and with one label elsewhere.
    fn holes(&self, ground: &Ground, part: Rect) -> Sheet<f32> {
        let (mut builder, size) = (Builder::new(part.height, part.width, 0), |rows| (rows, part.width));
        let zeros = vec![0.0; SIDE * part.width];
        for valid in ground.valid.chunks(SIDE * part.width) {
            builder.add_row(&zeros[..valid.len()], size(valid.len() / part.width), self.has_holes.then_some(valid));
        }
        builder.finish()
    }

    /// The planes of a rectangle that is no larger than a block.
    fn make(&self, part: Rect, reader: Reader) -> Result<Planes, InputError> {
        let (ground, shares) = (self.ground(part)?, self.shares(part)?);
        let labels = self.shape().labels;
        let values = if let WeightScale::Fine(steps) = self.scale {
            let needs_scores = !matches!(reader, Reader::Holes | Reader::Edges);
            let sheet = if needs_scores { self.sheet(&ground, &shares, part) } else { self.holes(&ground, part) };
            Values::Floats(sheet, steps)
        } else {
            let mut builder =
                Builder::new(part.height, part.width, blocks_of(part.height, part.width).count() * labels);
            self.each_square(&ground, &shares, part, |_, scores, holes| {
                round_coarsely(scores, self.steps as f32, holes, &mut builder);
            });
            Values::Words(builder.finish(), self.remainders)
        };
        Ok(Planes {
            scores: Scores::new(labels, self.score_shift, values, self.isa),
            across: self.edges(&ground.kinds[0], (0, 1), &shares, part),
            along: self.edges(&ground.kinds[1], (1, 0), &shares, part),
            ..Planes::default()
        })
    }

    /// Cuts a rectangle into parts that are no larger than a block, from its own corner on.
    fn parts(&self, rect: Rect) -> impl Iterator<Item = Rect> {
        let side = self.weights.block() as usize;
        let row = move |top| {
            (rect.left..rect.right()).step_by(side).map(move |left| Rect { top, left, height: side, width: side })
        };
        (rect.top..rect.bottom()).step_by(side).flat_map(row).filter_map(move |part| part.intersection(rect))
    }
}

/// Takes each pixel's best score from all of its own, and rounds them up. A hole gets the scores that mark one.
fn round_coarsely(scores: &[Plane<f32>], steps: f32, holes: &Mask, builder: &mut Builder<i16>) {
    let (best, is_hole) = (bests(scores), flags_of(holes));
    for (label, plane) in scores.iter().enumerate() {
        let word = |i: usize| match (is_hole[i], label) {
            (false, _) => ((plane[i] - best[i]) * steps).max(SCORE_MIN).ceil() as i16,
            (true, 0) => 0,
            (true, _) => i16::ABSENT,
        };
        builder.add(label as Label, &std::array::from_fn(word));
    }
    builder.end_block(&NO_PIXELS);
}

fn bests(scores: &[Plane<f32>]) -> Plane<f32> {
    let mut bests = [f32::MIN; AREA];
    scores.iter().for_each(|plane| raise(&mut bests, plane));
    bests
}

/// Not a number counts as the least.
#[inline(always)]
fn finite(score: f32) -> f32 {
    let raised = if score > f32::MIN { score } else { f32::MIN };
    if raised < f32::MAX { raised } else { f32::MAX }
}

impl Grid for Weighted {
    fn name(&self) -> &str {
        self.image.name()
    }

    fn shape(&self) -> Shape {
        self.shape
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

    fn trust(&self, rect: Rect) -> Result<Vec<u8>, InputError> {
        self.trust.as_ref().map_or_else(|| Ok(vec![u8::MAX; rect.area()]), |trust| trust.read(rect))
    }

    fn can_change(&self) -> bool {
        true
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        planes.scores = Scores::default();
        let parts: Vec<_> =
            self.parts(rect).map(|part| Ok((part, self.make(part, planes.reader)?))).collect::<Result<_, _>>()?;
        let sources: Vec<_> = parts.iter().map(|(part, planes)| (*part, planes)).collect();
        planes.gather(rect, &sources).expect("all parts are of one kind");
        Ok(())
    }

    fn plane_bytes(&self) -> u64 {
        // Each part has edges of its own until they are gathered.
        Planes::pixel_bytes_max::<f32>(self.shape().labels + 2)
    }

    fn expect(&self, rect: Rect) {
        self.image.expect(rect.grown(self.weights.recipe.margin() as u64, self.image.extent()));
    }
}
