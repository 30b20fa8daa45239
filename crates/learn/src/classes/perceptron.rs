//! A perceptron with one hidden layer, trained on single pixels by Adam (Kingma and Ba 2015).
//!
//! The loss of a pixel is `-ln` of the probability of all the classes that its annotation allows, so a group teaches
//! too. Batches are drawn by a fixed sequence, and every sum has a fixed order.

use seamline_model::{Isa, math};

use super::Linear;
use super::examples::{Examples, Run};
use crate::evidence::AllowedClasses;
use crate::matrix::{Strided, multiply, padded};

/// The most hidden units. They must make a whole number of vectors.
pub const UNITS_MAX: usize = 64;
const INPUTS_MAX: usize = 256;
/// Up to so many perceptrons are averaged, as long as their hidden weights leave the plan small enough to send.
const MEMBERS_MAX: usize = 3;
const HIDDEN_WEIGHTS_MAX: usize = 2 * UNITS_MAX * INPUTS_MAX;
const BATCH: usize = 192;
/// So many examples in a batch are annotated with a class, if the others can be with a group.
const FINE_MIN: usize = 24;
/// At least one in so many of those examples is of any one class that occurs at all.
const RAREST: usize = 200;
/// Training sees each example about this often, but takes no more than `STEPS_MAX` steps.
const EPOCHS: usize = 30;
const STEPS_MAX: usize = 4000;
/// The first step's size. It falls linearly to 0.
const RATE: f32 = 0.01;
/// An example's noise is a stretch of a fixed table, which can begin at so many places.
const NOISE_PLACES: usize = 1 << 13;

pub struct Perceptron {
    pub hidden: Vec<Linear>,
    /// Each class's score, from the hidden units.
    pub classes: Vec<Linear>,
}

impl Perceptron {
    /// How many examples there are for each of its weights, or 0 if the features are too many.
    pub fn examples_per_weight(examples: &Examples) -> usize {
        if (1..=INPUTS_MAX).contains(&examples.width) { examples.len() / (UNITS_MAX * examples.width) } else { 0 }
    }

    /// How many to average.
    pub fn members(examples: &Examples) -> u64 {
        (HIDDEN_WEIGHTS_MAX / (UNITS_MAX * examples.width.max(1))).clamp(1, MEMBERS_MAX) as u64
    }

    /// Trains on some runs, with a penalty of `decay / 2` times the squared weights on the mean loss. Its scores are
    /// added to the `offsets`, `[example][label]`, if there are any. Each time that it sees an example, the features get
    /// fresh `noise` of that deviation.
    pub fn train(
        (examples, offsets): (&Examples, &[f32]),
        runs: &[Run],
        allowed_classes: &AllowedClasses,
        hidden_units: usize,
        (decay, noise): (f32, f32),
        seed: u64,
        isa: Isa,
    ) -> Perceptron {
        let width = examples.width;
        let labels = allowed_classes.labels;
        let mut random = Random(seed);
        // A few scribbles must not drown in a coarse map, so they fill a fixed part of each batch.
        let members = runs.iter().flat_map(|run| run.examples.clone().map(|example| (example, run.annotation)));
        let (fine, coarse): (Vec<_>, Vec<_>) = members.partition(|&(_, annotation)| annotation < labels);
        let fine = with_rare_classes_repeated(fine, labels);
        let steps = (EPOCHS * (fine.len() + coarse.len())).div_ceil(BATCH).min(STEPS_MAX);

        let means = mean_features(examples);
        let mut first = Layer::new(width, hidden_units, &mut random);
        let mut second = Layer::new(hidden_units, labels, &mut random);
        let mut jitter = Random(!seed);
        let noises: Vec<f32> = (0..NOISE_PLACES + width).map(|_| noise * jitter.bell()).collect();
        let (mut inputs, mut annotations) = (vec![0.0; BATCH * width], [(0, 0); BATCH]);
        for step in 0..steps {
            for (place, annotation) in annotations.iter_mut().enumerate() {
                let is_fine = coarse.is_empty() || (!fine.is_empty() && place < FINE_MIN);
                let pool = if is_fine { &fine } else { &coarse };
                let (example, given) = pool[random.next() as usize % pool.len()];
                *annotation = (given, example);
                let centred = examples.features(example).iter().zip(&means).map(|(feature, mean)| feature - mean);
                let noisy = centred.zip(&noises[jitter.next() as usize % NOISE_PLACES..]);
                inputs[place * width..].iter_mut().zip(noisy).for_each(|(input, (own, noise))| *input = own + noise);
            }
            let mut units = first.forward(&inputs, isa);
            units.iter_mut().for_each(|unit| *unit = unit.max(0.0));
            let mut slopes = second.forward(&units, isa);
            for (scores, &(annotation, example)) in slopes.chunks_exact_mut(second.lanes).zip(&annotations) {
                let given = offsets.get(example * labels..(example + 1) * labels).unwrap_or_default();
                scores.iter_mut().zip(given).for_each(|(score, given)| *score += given);
                differentiate(scores, labels, allowed_classes.allowed(annotation), isa);
                scores.iter_mut().for_each(|slope| *slope *= examples.costs[example]);
            }
            let mut back = second.backward(&slopes, isa);
            for (slope, &unit) in back.iter_mut().zip(&units) {
                *slope = if unit > 0.0 { *slope } else { 0.0 };
            }
            let rate = RATE * (1.0 - step as f32 / steps as f32);
            second.step(&units, &slopes, rate, decay, isa);
            first.step(&inputs, &back, rate, decay, isa);
        }

        let mut hidden = first.functions(hidden_units);
        for unit in &mut hidden {
            unit.bias -= unit.weights.iter().zip(&means).map(|(weight, mean)| weight * mean).sum::<f32>();
        }
        Perceptron { hidden, classes: second.functions(labels) }
    }

    /// The one whose scores are the mean of several others'.
    pub fn average(members: Vec<Perceptron>) -> Perceptron {
        let share = 1.0 / members.len() as f32;
        let mut classes = vec![Linear::default(); members[0].classes.len()];
        for member in &members {
            for (class, part) in classes.iter_mut().zip(&member.classes) {
                class.bias += share * part.bias;
                class.weights.extend(part.weights.iter().map(|weight| share * weight));
            }
        }
        Perceptron { hidden: members.into_iter().flat_map(|member| member.hidden).collect(), classes }
    }
}

/// Takes examples with their classes. Weight decay would leave nothing of a class that hardly ever comes up in a batch.
fn with_rare_classes_repeated(mut examples: Vec<(usize, usize)>, labels: usize) -> Vec<(usize, usize)> {
    let count_min = examples.len() / RAREST;
    for class in 0..labels {
        let own: Vec<_> = examples.iter().copied().filter(|&(_, given)| given == class).collect();
        examples.extend(own.iter().cycle().take(count_min.saturating_sub(own.len())));
    }
    examples
}

/// Turns a pixel's scores into the derivatives of its loss: the softmax, less the softmax of the allowed classes.
fn differentiate(scores: &mut [f32], labels: usize, allowed: &[bool], isa: Isa) {
    isa.run(
        #[inline(always)]
        || {
            let top = scores[..labels].iter().fold(f32::MIN, |top, &score| if score > top { score } else { top });
            // With the padding, that is whole vectors.
            scores.iter_mut().for_each(|score| *score = math::exp_f32((*score - top).clamp(-30.0, 0.0)));
            let (scores, padding) = scores.split_at_mut(labels);
            padding.fill(0.0);
            let (mut all, mut inside) = (0.0, 0.0);
            for (&odds, &is_allowed) in scores.iter().zip(allowed) {
                all += odds;
                inside += if is_allowed { odds } else { 0.0 };
            }
            for (odds, &is_allowed) in scores.iter_mut().zip(allowed) {
                *odds = *odds / all - if is_allowed { *odds } else { 0.0 } / inside;
            }
        },
    );
}

fn mean_features(examples: &Examples) -> Vec<f32> {
    let all = Run { annotation: 0, examples: 0..examples.len() };
    examples.sum(&all).iter().map(|sum| sum / examples.len() as f32).collect()
}

/// `[input][lane]`, with the biases as a last row, and Adam's two moments of each.
struct Layer {
    inputs: usize,
    lanes: usize,
    weights: Vec<f32>,
    moments: [Vec<f32>; 2],
}

impl Layer {
    /// Starts as Glorot and Bengio (2010) advise.
    fn new(inputs: usize, outputs: usize, random: &mut Random) -> Layer {
        let lanes = padded(outputs);
        let range = (6.0 / (inputs + outputs) as f32).sqrt();
        let mut weights: Vec<f32> =
            (0..inputs * lanes).map(|_| range * (random.next() as i32 as f32 / i32::MAX as f32)).collect();
        weights.resize((inputs + 1) * lanes, 0.0);
        Layer { inputs, lanes, moments: [vec![0.0; weights.len()], vec![0.0; weights.len()]], weights }
    }

    fn forward(&self, batch: &[f32], isa: Isa) -> Vec<f32> {
        let ((weights, biases), mut outputs) =
            (self.weights.split_at(self.inputs * self.lanes), vec![0.0; BATCH * self.lanes]);
        multiply(isa, Strided { values: batch, steps: (self.inputs, 1) }, weights, self.lanes, &mut outputs);
        for row in outputs.chunks_exact_mut(self.lanes) {
            row.iter_mut().zip(biases).for_each(|(output, bias)| *output += bias);
        }
        outputs
    }

    /// From the derivatives by the outputs to those by the inputs.
    fn backward(&self, slopes: &[f32], isa: Isa) -> Vec<f32> {
        let mut transposed = Vec::with_capacity(self.lanes * self.inputs);
        for lane in 0..self.lanes {
            transposed.extend(self.weights.chunks_exact(self.lanes).take(self.inputs).map(|row| row[lane]));
        }
        let mut back = vec![0.0; BATCH * self.inputs];
        multiply(isa, Strided { values: slopes, steps: (self.lanes, 1) }, &transposed, self.inputs, &mut back);
        back
    }

    fn step(&mut self, batch: &[f32], slopes: &[f32], rate: f32, decay: f32, isa: Isa) {
        let mut gradient = vec![0.0; self.weights.len()];
        let (of_weights, of_biases) = gradient.split_at_mut(self.inputs * self.lanes);
        multiply(isa, Strided { values: batch, steps: (1, self.inputs) }, slopes, self.lanes, of_weights);
        multiply(isa, Strided { values: &[1.0], steps: (0, 0) }, slopes, self.lanes, of_biases);
        let [means, squares] = &mut self.moments;
        isa.run(
            #[inline(always)]
            || {
                for (((weight, sum), mean), square) in self.weights.iter_mut().zip(gradient).zip(means).zip(squares) {
                    // The small constants keep the numbers of a dead unit from becoming subnormal, which is very slow.
                    let slope = sum / BATCH as f32 + decay * *weight + 1e-12;
                    *mean += 0.1 * (slope - *mean);
                    *square += 0.01 * (slope * slope + 1e-12 - *square);
                    *weight -= rate * *mean / square.sqrt();
                }
            },
        );
    }

    fn functions(&self, outputs: usize) -> Vec<Linear> {
        let function = |lane: usize| {
            let mut weights: Vec<f32> = self.weights[lane..].iter().copied().step_by(self.lanes).collect();
            Linear { bias: weights.pop().expect("the last row has the biases"), weights }
        };
        (0..outputs).map(function).collect()
    }
}

/// Knuth's linear congruential generator for MMIX.
struct Random(u64);

impl Random {
    fn next(&mut self) -> u32 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.0 >> 32) as u32
    }

    /// About normal, with a deviation of 1.
    fn bell(&mut self) -> f32 {
        (0..3).map(|_| self.next() as i32 as f32 / i32::MAX as f32).sum()
    }
}
