//! Biases that raise the mean IoU.
//!
//! The likeliest class gets most pixels right, but the mean IoU counts a pixel of a rare class for more. So each class
//! gets a bias in proportion to its *rarity*, the logarithm of how much commoner the commonest one is. Only that
//! proportion is fitted, since a free bias for each class follows the few large areas that the network has got wrong.
//! See journal/beating-boosted-trees.md.

use seamline_model::{Isa, Label, math};

use super::Linear;
use super::examples::{Examples, evaluate};
use crate::Confusion;

/// A class that is very rare in the annotations may be common in another place, so none counts as rarer than this.
const RARITY_MAX: f64 = 1.5;
/// The nats for each unit of rarity that are tried.
const PROPORTIONS: [f64; 5] = [0.1, 0.2, 0.3, 0.4, 0.5];
/// Biases must gain so much mean IoU.
const GAIN_MIN: f64 = 0.002;

/// The biases, in nats, that give the `network`'s scores their best mean IoU on the examples, if any help.
/// `class_pixels` counts the annotations of each class.
pub fn biases_for_iou(examples: &Examples, network: &[Linear], class_pixels: &[u64], isa: Isa) -> Option<Vec<f32>> {
    let labels = network.len();
    let most = class_pixels[..labels].iter().copied().max()? as f64;
    let rarity = |&pixels: &u64| if pixels > 0 { math::ln(most / pixels as f64).min(RARITY_MAX) } else { 0.0 };
    let scores = evaluate(network, &examples.values, examples.len(), isa);
    let annotations: Vec<Label> =
        examples.runs.iter().flat_map(|run| run.examples.clone().map(|_| run.annotation as Label)).collect();
    let annotated = Vec::from_iter((0..labels).filter(|&label| class_pixels[label] > 0));
    let tried = |proportion: f64| {
        let biases: Vec<f32> = class_pixels[..labels].iter().map(|it| (proportion * rarity(it)) as f32).collect();
        // A class that was never annotated wins where it did, whatever the biases are.
        let best = |scores: &[f32]| {
            let biased = |label: usize| scores[label] + biases[label];
            let best = annotated.iter().max_by(|&&a, &&b| biased(a).total_cmp(&biased(b)));
            best.map_or(0, |&label| label as Label)
        };
        let mut confusion = Confusion::new(labels);
        confusion.add(&annotations, &Vec::from_iter(scores.chunks_exact(labels).map(best)));
        (confusion.mean_iou(), biases)
    };
    let (without, _) = tried(0.0);
    let (with, biases) = PROPORTIONS.map(tried).into_iter().rev().max_by(|a, b| a.0.total_cmp(&b.0))?;
    (with >= without + GAIN_MIN).then_some(biases)
}
