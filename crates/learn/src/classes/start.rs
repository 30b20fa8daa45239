//! The classifier of single pixels that training starts from, and that its prior is centred on.
//!
//! How much a model may learn by heart is decided here, by cross-validation on the sample. The candidates run from a
//! strongly shrunken linear discriminant to a perceptron with little weight decay. The one that gets most held-out runs
//! right is fitted to the whole sample, and its scores are scaled until they are as sure as they were right.
//!
//! If the features are a network's scores, a perceptron learns only what to add to those, so its decay pulls it towards
//! the network.

use seamline_model::{Isa, math};
use serde::{Deserialize, Serialize};

use super::Linear;
use super::discriminant::Moments;
use super::examples::{Examples, FOLDS, Run, evaluate};
use super::perceptron::{Perceptron, UNITS_MAX};
use crate::evidence::AllowedClasses;
use crate::workers::{self, OneThread, Workers};

/// In the order of preference. Under strong decay, more hidden units would only cost time.
const CANDIDATES: [Classifier; 6] = [
    Classifier::Discriminant { shrinkage: 0.1 },
    Classifier::Discriminant { shrinkage: 1.0 },
    Classifier::Discriminant { shrinkage: 0.01 },
    Classifier::Perceptron { units: UNITS_MAX / 2, decay: 1e-2 },
    MIDDLING,
    Classifier::Perceptron { units: UNITS_MAX, decay: 2e-4 },
];
/// Folds amid the same places flatter a correction that knows those places by heart. Noise in its features keeps it from
/// that, so this one takes the place of the perceptron with middling decay, and wins a close call. More units or members
/// would only cost time. See journal/beating-boosted-trees.md.
const NOISY: Classifier = Classifier::NoisyPerceptron { units: 48, decay: 2e-4, noise: 0.2 };
const NOISY_MEMBERS: u64 = 2;
const MIDDLING: Classifier = Classifier::Perceptron { units: UNITS_MAX, decay: 2e-3 };
/// The share of errors that a candidate must save in order to replace an earlier one.
const GAIN_MIN: f64 = 0.01;
/// With fewer examples for each weight, held-out runs are too much like the others to show what a perceptron has learned
/// by heart, and it is no candidate.
const ENOUGH_EXAMPLES: usize = 4;
/// A close call goes to a perceptron if there are so many, and else to a discriminant. Folds hold out whole areas, so with
/// plenty of examples they flatter the simpler classifier; with few they are noisy, and the simpler one is safer.
const PLENTY_OF_EXAMPLES: usize = 16;
/// The errors of the other kind count so many times.
const HANDICAP: f64 = 1.1;
/// Puts the discriminants' shrinkages on the range of the perceptrons' decays.
const DECAY_PER_SHRINKAGE: f64 = 1e-2;
/// Calibration expects this share of the annotations to be arbitrary.
const OUTLIERS: f64 = 0.1;
/// A correction of a network is used only on familiar ground, so each fold has so many stretches, amid the others'.
const STRETCHES_FOR_SCORES: usize = 8;

/// A kind of classifier, with its regularisation.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Classifier {
    Discriminant { shrinkage: f64 },
    Perceptron { units: usize, decay: f64 },
    NoisyPerceptron { units: usize, decay: f64, noise: f64 },
}

/// What cross-validation chose.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Choice {
    pub(crate) classifier: Classifier,
    /// The share of the examples whose run it got wrong, when they were held out.
    pub held_out_error: f64,
    /// The same when they were not.
    pub training_error: f64,
    /// The examples that it was fitted to.
    pub examples: usize,
}

pub struct Start {
    pub choice: Choice,
    pub hidden: Vec<Linear>,
    /// Each class's score, from the features and then the hidden units.
    pub classes: Vec<Linear>,
    /// Its errors on held-out runs, as a share of the network's, if there is one.
    pub errors_left: Option<f64>,
}

/// What every candidate is fitted to.
struct Data<'a> {
    examples: &'a Examples,
    allowed_classes: &'a AllowedClasses,
    /// The classes that give a network's own scores, if there is one, and those scores as `[example][label]`.
    network: &'a [Linear],
    offsets: Vec<f32>,
}

/// A classifier's record on some runs.
#[derive(Default)]
struct Validation {
    /// The examples that are annotated with a class, and those with a group.
    examples: [f64; 2],
    /// Those among them whose run was labeled wrongly.
    errors: [f64; 2],
    /// The class and the scores of one example from each run that has a class.
    scores: Vec<(usize, Vec<f32>)>,
}

impl Start {
    /// `network` is empty unless the features are a network's scores.
    pub fn choose(
        examples: &Examples,
        allowed_classes: &AllowedClasses,
        network: &[Linear],
        may_add_units: bool,
        workers: &dyn Workers,
        isa: Isa,
    ) -> Start {
        let corrects = !network.is_empty();
        let offsets = if corrects { evaluate(network, &examples.values, examples.len(), isa) } else { Vec::new() };
        let data = Data { examples, allowed_classes, network, offsets };
        let examples_per_weight = if may_add_units { Perceptron::examples_per_weight(examples) } else { 0 };
        let has_noise = corrects && may_add_units;
        let may_add_units = corrects || examples_per_weight >= ENOUGH_EXAMPLES;
        let is_allowed = |candidate: &Classifier| may_add_units || matches!(candidate, Classifier::Discriminant { .. });
        let candidates = CANDIDATES.map(|candidate| if has_noise && candidate == MIDDLING { NOISY } else { candidate });
        let mut candidates: Vec<_> =
            candidates.into_iter().filter(is_allowed).map(|it| (it, Validation::default())).collect();
        // The last of these is the whole sample, with nothing held out.
        let folds = workers::map(workers, &Vec::from_iter(0..=FOLDS), |&fold| {
            let (seen, held_out) = examples.split(fold, if corrects { STRETCHES_FOR_SCORES } else { 1 });
            (Moments::robust(examples, &seen, allowed_classes.labels, isa), seen, held_out)
        });
        let trials: Vec<_> = (0..FOLDS).flat_map(|fold| (0..candidates.len()).map(move |at| (fold, at))).collect();
        let validations = workers::map(workers, &trials, |&(fold, at)| {
            let (moments, seen, held_out) = &folds[fold];
            let (hidden, classes) = candidates[at].0.fit(&data, seen, moments, (1, &OneThread), isa);
            let mut validation = Validation::default();
            validation.add(examples, held_out, &hidden, &classes, allowed_classes, isa);
            validation
        });
        trials.iter().zip(validations).for_each(|(&(_, at), validation)| candidates[at].1.merge(validation));
        let loss = |(candidate, validation): &(Classifier, Validation)| {
            let is_perceptron = !matches!(candidate, Classifier::Discriminant { .. });
            let is_favoured = is_perceptron == (corrects || examples_per_weight >= PLENTY_OF_EXAMPLES);
            let handicap = |is_favoured: bool| if is_favoured { 1.0 } else { HANDICAP };
            handicap(is_favoured) * handicap(!has_noise || *candidate == NOISY) * validation.error_rate()
        };
        let (classifier, held_out) = candidates
            .into_iter()
            .reduce(|best, next| if loss(&next) < (1.0 - GAIN_MIN) * loss(&best) { next } else { best })
            .expect("there are candidates");

        let members =
            (Perceptron::members(examples).min(if classifier == NOISY { NOISY_MEMBERS } else { u64::MAX }), workers);
        let (hidden, mut classes) = classifier.fit(&data, &examples.runs, &folds[FOLDS].0, members, isa);
        let mut seen = Validation::default();
        seen.add(examples, &examples.runs, &hidden, &classes, allowed_classes, isa);
        let factor = held_out.calibration();
        classes.iter_mut().for_each(|class| class.scale(factor));
        let choice = Choice {
            classifier,
            held_out_error: held_out.error_rate(),
            training_error: seen.error_rate(),
            examples: examples.len(),
        };
        let errors_left = corrects.then(|| {
            let mut alone = Validation::default();
            alone.add(examples, &examples.runs, &[], network, allowed_classes, isa);
            (held_out.error_rate() + 0.01) / (alone.error_rate() + 0.01)
        });
        Start { choice, hidden, classes, errors_left }
    }
}

impl Choice {
    /// The pull on each weight that the classifier was fitted under, for a loss that is summed over so many examples.
    /// Training keeps to it, or it would go on to learn by heart what cross-validation kept the classifier from. Examples
    /// beyond the sample add to the loss and not to the pull, as they would under any prior.
    pub fn pull(&self, examples: f64) -> f64 {
        let decay = match self.classifier {
            Classifier::Discriminant { shrinkage } => DECAY_PER_SHRINKAGE * shrinkage,
            Classifier::Perceptron { decay, .. } | Classifier::NoisyPerceptron { decay, .. } => decay,
        };
        decay * examples.min(self.examples as f64)
    }

    /// The part of its errors on new data that the classifier also makes on its own sample. Near 0, it knows the sample
    /// by heart.
    pub fn generalisation(&self) -> f64 {
        ((self.training_error + 0.01) / (self.held_out_error + 0.01)).min(1.0)
    }
}

impl Classifier {
    /// The hidden units and the classes, fitted to some runs that have these moments.
    fn fit(
        self,
        &Data { examples, allowed_classes, network, ref offsets }: &Data<'_>,
        runs: &[Run],
        moments: &Moments,
        (members, workers): (u64, &dyn Workers),
        isa: Isa,
    ) -> (Vec<Linear>, Vec<Linear>) {
        let (units, decay, noise) = match self {
            Classifier::Discriminant { shrinkage } => return (Vec::new(), moments.discriminants(shrinkage)),
            Classifier::Perceptron { units, decay } => (units, decay, 0.0),
            Classifier::NoisyPerceptron { units, decay, noise } => (units, decay, noise),
        };
        let restraint = (decay as f32, noise as f32);
        let train =
            |&seed: &u64| Perceptron::train((examples, offsets), runs, allowed_classes, units, restraint, seed, isa);
        let Perceptron { hidden, mut classes } =
            Perceptron::average(workers::map(workers, &Vec::from_iter(1..=members), train));
        let nothing = Linear { bias: 0.0, weights: vec![0.0; examples.width] };
        for (label, (class, &pixels)) in classes.iter_mut().zip(&moments.pixels).enumerate() {
            let given = network.get(label).unwrap_or(&nothing);
            class.weights.splice(..0, given.weights.iter().copied());
            class.bias += given.bias;
            if pixels == 0.0 {
                *class = Linear::absent(class.weights.len());
            }
        }
        (hidden, classes)
    }
}

impl Validation {
    fn add(
        &mut self,
        examples: &Examples,
        runs: &[Run],
        hidden: &[Linear],
        classes: &[Linear],
        allowed_classes: &AllowedClasses,
        isa: Isa,
    ) {
        let labels = allowed_classes.labels;
        for (kind, annotations) in [0..labels, labels..allowed_classes.len()].into_iter().enumerate() {
            let tried = examples.extended(&Examples::annotated(runs, annotations), hidden, isa);
            // The scores are linear in the features and the hidden units, so a run's mean gives its mean scores.
            let mut rows = Vec::new();
            for run in &tried.runs {
                rows.extend(tried.sum(run).iter().map(|sum| sum / run.examples.len() as f32));
                rows.extend(tried.features(run.examples.start + run.examples.len() / 2));
            }
            let scores = evaluate(classes, &rows, 2 * tried.runs.len(), isa);
            for (run, scores) in tried.runs.iter().zip(scores.chunks_exact(2 * labels)) {
                let (mean, middle) = scores.split_at(labels);
                let best = (0..labels).max_by(|&a, &b| mean[a].total_cmp(&mean[b])).expect("there are classes");
                self.examples[kind] += run.examples.len() as f64;
                if !allowed_classes.allowed(run.annotation)[best] {
                    self.errors[kind] += run.examples.len() as f64;
                }
                if run.annotation < labels {
                    self.scores.push((run.annotation, middle.to_vec()));
                }
            }
        }
    }

    fn merge(&mut self, other: Validation) {
        for kind in 0..2 {
            self.examples[kind] += other.examples[kind];
            self.errors[kind] += other.errors[kind];
        }
        self.scores.extend(other.scores);
    }

    /// Classes and groups count alike, however few examples either has.
    fn error_rate(&self) -> f64 {
        let kinds = self.errors.iter().zip(self.examples).filter(|(_, examples)| *examples > 0.0);
        let rates: Vec<f64> = kinds.map(|(errors, examples)| errors / examples).collect();
        rates.iter().sum::<f64>() / rates.len().max(1) as f64
    }

    /// The factor on all scores, of a few from 1/16 to 16, under which the held-out annotations are likeliest.
    fn calibration(&self) -> f32 {
        let likelihood = |factor: f32| -> f64 {
            let of_example = |(class, scores): &(usize, Vec<f32>)| {
                let odds =
                    scores.iter().map(|score| math::exp_f32((factor * (score - scores[*class])).clamp(-30.0, 30.0)));
                math::ln((1.0 - OUTLIERS) / f64::from(odds.sum::<f32>()) + OUTLIERS / scores.len() as f64)
            };
            // The last term settles a tie, or a case without any errors, in favour of 1.
            self.scores.iter().map(of_example).sum::<f64>() - 5.0 * math::ln(factor.into()).abs()
        };
        let factors = (-8..=8).map(|step| math::exp(f64::from(step) * std::f64::consts::LN_2 / 2.0) as f32);
        let tried = factors.map(|factor| (likelihood(factor), factor));
        tried.max_by(|a, b| a.0.total_cmp(&b.0)).map_or(1.0, |(_, factor)| factor)
    }
}
