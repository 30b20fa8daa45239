//! What is found out about the scenes once, before training, and given to every machine.

use std::sync::Arc;

use seamline_model::{InputError, Isa, Scene, math};
use serde::{Deserialize, Serialize};

use super::shape::Shape;
use super::tile::DOUBT;
use super::{LearnConfig, Sample};
use crate::features::Recipe;
use crate::training::{Unknown, decode_weights};
use crate::weights::{ABSENT, Layout, PENALTY_MAX, Weights};

/// The prior's pull on a class's weights, for each pixel of a run and each class: the more classes there are, the fewer
/// polygons each has to learn from.
const RIDGE: f64 = 1.5;

/// The features to learn from, the shape of the loss, and how much is annotated.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub(super) recipe: Recipe,
    pub(super) shape: Shape,
    /// The classes' weights and the strengths of a warm start, and its penalties if it has any.
    warm: Option<Vec<f32>>,
    /// The annotated pixels of each class.
    pub class_pixels: Vec<u64>,
    /// The annotated pixels of each scene.
    pub scene_pixels: Vec<u64>,
}

impl Plan {
    /// Reads all annotations and a sample of the features. With `warm` weights, training starts from those and keeps
    /// their features.
    pub fn survey(
        scenes: &[Arc<dyn Scene>],
        config: &LearnConfig,
        warm: Option<&Weights>,
        isa: Isa,
    ) -> Result<Plan, InputError> {
        config.check()?;
        let (labels, sample) = (config.labels, Sample::take(scenes, config.labels)?);
        let recipe = match warm {
            Some(warm) if warm.classes.len() != labels => {
                let (has, fix) = (warm.classes.len(), "give the same --labels, or start afresh");
                return Err(InputError::Invalid(format!("the weights to start from have {has} classes; {fix}")));
            }
            Some(warm) => warm.recipe.check_bands(&*scenes[0]).map(|()| warm.recipe.clone())?,
            None => Recipe::fit(&sample, config, isa)?,
        };
        let (shape, warm) = (Shape::survey(&sample, &recipe, isa)?, warm.map(Weights::vector));
        Ok(Plan { recipe, shape, warm, class_pixels: sample.counts, scene_pixels: sample.annotated })
    }

    /// How far beyond a tile its pixels are read.
    pub fn margin(&self) -> usize {
        self.recipe.margin() + super::screen::REACH as usize
    }

    /// Refuses scenes that the weights to come cannot be scored on.
    pub fn check_held_out(&self, scenes: &[Arc<dyn Scene>]) -> Result<(), InputError> {
        Sample::take(scenes, self.class_pixels.len())?;
        self.recipe.check_bands(&*scenes[0])
    }

    /// The weights in the first tile's output, or `None` if that is not what it holds.
    pub fn weights(&self, config: &LearnConfig, output: &[u8]) -> Option<Weights> {
        let (layout, vector) = (self.layout(config), decode_weights(output));
        let weights =
            (vector.len() == layout.len()).then(|| Weights::from_vector(self.recipe.clone(), layout, &vector));
        weights.filter(Weights::is_sound)
    }

    /// Whether this can be a plan for these scenes. It may have come over the network.
    pub(super) fn fits(&self, scenes: &[Arc<dyn Scene>], config: &LearnConfig) -> bool {
        self.recipe.is_sound()
            && self.shape.fits(config.labels, &self.recipe)
            && (self.class_pixels.len(), self.scene_pixels.len()) == (config.labels, scenes.len())
            && self.examples() > 0
            && scenes.iter().all(|scene| scene.bands() == self.recipe.bands.len())
    }

    pub(super) fn examples(&self) -> u64 {
        self.class_pixels.iter().fold(0, |sum, &pixels| sum.saturating_add(pixels))
    }

    pub(super) fn layout(&self, config: &LearnConfig) -> Layout {
        let (features, kinds) = (self.recipe.features() + 1, self.recipe.kinds());
        Layout { labels: config.labels, features, kinds, has_penalty: config.learn_penalty }
    }

    /// The start, the prior and the limits of each weight.
    pub(super) fn unknowns(&self, config: &LearnConfig) -> Vec<Unknown> {
        let (layout, mut unknowns) = (self.layout(config), class_unknowns(&self.shape, &self.class_pixels, config));

        // A chain without scores changes its label at these odds. Its edges count twice.
        let others = (config.labels - 1) as f64;
        let most = config.strength_max() as f32;
        let strength = |&differing: &f32| {
            let differing = f64::from(differing) + DOUBT;
            let start = ((math::ln(others * (1.0 - differing).max(1e-3) / differing) / 2.0) as f32).clamp(0.0, most);
            Unknown { start, centre: start, ridge: 1.0, limits: (0.0, most) }
        };
        unknowns.extend(self.shape.differing.iter().map(strength));
        let penalty = Unknown { start: 1.0, centre: 1.0, ridge: 100.0, limits: (0.0, PENALTY_MAX) };
        let is_diagonal = |at: usize| at.is_multiple_of(config.labels + 1);
        unknowns.extend((0..layout.penalty().len()).map(|at| if is_diagonal(at) { fixed(0.0) } else { penalty }));

        start_warm(&mut unknowns, self.warm.as_deref().unwrap_or_default(), layout);
        unknowns
    }
}

fn fixed(value: f32) -> Unknown {
    Unknown { start: value, centre: value, ridge: 1.0, limits: (value, value) }
}

/// The weights and the bias of each class, given how many examples it has. The prior pulls them towards its
/// discriminant, so a class keeps that until its examples say otherwise.
pub fn class_unknowns(shape: &Shape, examples: &[u64], config: &LearnConfig) -> Vec<Unknown> {
    let mut unknowns = Vec::new();
    let ridge = (config.regularisation * RIDGE * shape.run() * examples.len().max(16) as f64) as f32;
    for (label, &count) in examples.iter().enumerate() {
        let free = |start| Unknown { start, centre: start, ridge, limits: (f32::MIN, f32::MAX) };
        let start = shape.discriminant(label);
        if count > 0 {
            unknowns.extend(start.into_iter().map(free));
        } else {
            unknowns.extend((1..start.len()).map(|_| fixed(0.0)).chain([fixed(ABSENT)]));
        }
    }
    unknowns
}

/// Starts from `warm` weights. A class that they never saw starts afresh.
pub fn start_warm(unknowns: &mut [Unknown], warm: &[f32], layout: Layout) {
    let is_new = |at: usize| {
        layout.classes().contains(&at) && warm.get((at + 1).next_multiple_of(layout.features) - 1) == Some(&ABSENT)
    };
    for (at, (unknown, weight)) in unknowns.iter_mut().zip(warm).enumerate() {
        if !is_new(at) {
            unknown.start = weight.clamp(unknown.limits.0, unknown.limits.1);
        }
    }
}
