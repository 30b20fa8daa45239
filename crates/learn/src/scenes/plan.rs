//! What is found out about the scenes once, before training, and given to every machine.

use std::sync::Arc;

use seamline_model::{InputError, Isa, Scene, UNLABELED, math};
use serde::{Deserialize, Serialize};

use super::Sample;
use super::tile::DOUBT;
use crate::LearnConfig;
use crate::classes::{self, LossShape, RUN_MAX, Run};
use crate::features::{NO_EDGE, Recipe};
use crate::layout::Layout;
use crate::training::{Unknown, decode_weights};
use crate::weights::{PENALTY_MAX, Weights};

/// About the most features that are held of the sample's runs.
const VALUES_MAX: usize = 1 << 24;

/// The features to learn from, the shape of the loss, and how much is annotated.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub(super) recipe: Recipe,
    pub(super) shape: LossShape,
    /// The share of each kind of edge whose ends are annotated differently.
    differing: Vec<f32>,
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
        let (runs, differing) = runs_and_edges(&sample, &recipe, isa)?;
        let (shape, warm) = (LossShape::of_runs(&runs, labels, recipe.features(), isa), warm.map(Weights::vector));
        Ok(Plan { recipe, shape, differing, warm, class_pixels: sample.counts, scene_pixels: sample.annotated })
    }

    /// The config with the tile size and the lag filled in.
    pub fn settled(&self, config: &LearnConfig) -> LearnConfig {
        LearnConfig { tile: Some(config.tile()), lag: Some(config.lag_for(self.examples())), ..config.clone() }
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
            && self.shape.fits(config.labels, self.recipe.features())
            && self.differing.len() == self.recipe.kinds()
            && (self.class_pixels.len(), self.scene_pixels.len()) == (config.labels, scenes.len())
            && self.examples() > 0
            && scenes.iter().all(|scene| scene.bands() == self.recipe.bands.len())
    }

    pub(super) fn examples(&self) -> u64 {
        classes::examples(&self.class_pixels)
    }

    pub(super) fn layout(&self, config: &LearnConfig) -> Layout {
        let (features, kinds) = (self.recipe.features() + 1, self.recipe.kinds());
        Layout { labels: config.labels, features, kinds, has_penalty: config.learn_penalty }
    }

    /// The start, the prior and the limits of each weight.
    pub(super) fn unknowns(&self, config: &LearnConfig) -> Vec<Unknown> {
        let (layout, mut unknowns) = (self.layout(config), classes::unknowns(&self.shape, &self.class_pixels, config));

        // A chain without scores changes its label at these odds. Its edges count twice.
        let others = (config.labels - 1) as f64;
        let most = config.strength_max() as f32;
        let strength = |&differing: &f32| {
            let differing = f64::from(differing) + DOUBT;
            let start = ((math::ln(others * (1.0 - differing).max(1e-3) / differing) / 2.0) as f32).clamp(0.0, most);
            Unknown { start, centre: start, ridge: 1.0, limits: (0.0, most) }
        };
        unknowns.extend(self.differing.iter().map(strength));
        let penalty = Unknown { start: 1.0, centre: 1.0, ridge: 100.0, limits: (0.0, PENALTY_MAX) };
        let is_diagonal = |at: usize| at.is_multiple_of(config.labels + 1);
        unknowns
            .extend((0..layout.penalty().len()).map(|at| if is_diagonal(at) { Unknown::fixed(0.0) } else { penalty }));

        classes::start_warm(&mut unknowns, self.warm.as_deref().unwrap_or_default(), layout);
        unknowns
    }
}

/// The runs in a sample's rows, and the share of each kind of edge there whose ends are annotated differently.
fn runs_and_edges(sample: &Sample<'_>, recipe: &Recipe, isa: Isa) -> Result<(Vec<Run>, Vec<f32>), InputError> {
    let (mut runs, mut edges) = (Vec::new(), vec![[0.0, 0.0]; recipe.kinds()]);
    for window in sample.windows(VALUES_MAX / recipe.features().max(64)) {
        let (features, width) = (recipe.read(window.scene, window.rect, isa)?, window.rect.width);
        for (y, row) in window.labels.chunks_exact(width).enumerate().step_by(window.stride) {
            let mut first = y * width;
            for labels in row.chunk_by(|a, b| a == b).flat_map(|same| same.chunks(RUN_MAX)) {
                if labels[0] != UNLABELED {
                    let mut run = Run::empty(labels[0].into(), recipe.features());
                    (first..first + labels.len()).for_each(|at| run.add(features.of_pixel(at)));
                    runs.push(run);
                }
                first += labels.len();
            }
            for (ends, &kind) in row.windows(2).zip(&features.kinds[0][y * (width + 1) + 1..]) {
                if !ends.contains(&UNLABELED) && kind != NO_EDGE {
                    edges[usize::from(kind)][usize::from(ends[0] != ends[1])] += 1.0;
                }
            }
        }
    }
    Ok((runs, edges.iter().map(|[same, different]| (different + 0.5) / (same + different + 5.0)).collect()))
}
