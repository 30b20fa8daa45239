//! A night that builds on the last one's weights, so that the map holds still.
//!
//! The features, the gate and the choice of classifier stay as they were. Training sees only the squares that have
//! changed, under a prior around the earlier weights that stands for all the other annotations. So the weights move in
//! proportion to the share of the annotations that is new.
//!
//! Small steps cannot make a model forget an annotation, mend one that is sure and wrong, where the loss is flat, or teach
//! it a new kind of ground. Changes that ask for any of those get a fresh start. journal/a-night-builds-on-the-last.md has the other designs.

use std::sync::Arc;

use seamline_model::{Image, InputError, Isa, Label, Scene};

use super::focus::{Focus, Squares};
use super::plan::{Plan, examples_of};
use crate::census::{self, Census, Changes, SIDE, Square};
use crate::classes::{Choice, Examples, LossShape, leads};
use crate::evidence::{AllowedClasses, Evidence};
use crate::sample::Sample;
use crate::workers::Workers;
use crate::{Gate, LearnConfig, Weights};

/// Training starts afresh once one annotated pixel in so many has changed since it last did.
const PIXELS_FOR_A_CHANGE: u64 = 8;
/// The most annotated pixels of changed squares that are trained on.
const TRAINED_PIXELS_MAX: u64 = 1 << 20;
/// The weights' usual misses are counted in squares with so many.
const USUAL_PIXELS: u64 = 32 * (SIDE * SIDE) as u64;
/// About so many pixels of each set of squares are looked at.
const EXAMPLES: usize = 1 << 15;
/// The curvature that each unchanged pixel is taken to give each weight.
const STIFFNESS: f64 = 0.3;
/// Fewer pixels than this never ask for a fresh start.
const PIXELS_MIN: u64 = 64;
/// A miss is *sure* if it is by more than the least lead of all but one in so many of the runs that are right.
const RUNS_FOR_A_DOUBT: usize = 4;

/// Weights that have converged for the same settings, classes and features, with what their file says of them.
pub struct Earlier {
    /// With their classes in the present order.
    pub weights: Weights,
    /// The ground that they know.
    pub gate: Gate,
    /// The classifier that they began as.
    pub choice: Choice,
    /// Their job's last one.
    pub objective: f64,
    /// The annotated pixels that had changed between the last fresh start and them.
    pub changed_pixels: u64,
    /// Those of them that had lost their annotation.
    pub withdrawn_pixels: u64,
}

/// How a classifier does on some squares.
struct Record {
    /// For each run that has a class, its length and how far that class is ahead of the best other one.
    runs: Vec<(usize, f64)>,
}

impl Record {
    /// The share of the pixels whose class is behind by more than this.
    fn misses(&self, margin: f64) -> f64 {
        let pixels = |most: f64| self.runs.iter().filter(|(_, lead)| *lead < most).map(|run| run.0).sum::<usize>();
        pixels(-margin) as f64 / pixels(f64::INFINITY).max(1) as f64
    }

    /// The least lead of a run that the classifier is sure of.
    fn sure_lead(&self) -> f64 {
        let mut leads: Vec<f64> = self.runs.iter().map(|run| run.1).filter(|&lead| lead > 0.0).collect();
        leads.sort_unstable_by(f64::total_cmp);
        leads.get(leads.len() / RUNS_FOR_A_DOUBT).copied().unwrap_or(0.0)
    }
}

impl Earlier {
    /// The plan that keeps these weights, for the scenes of a census.
    fn kept(&self, groups: &[Vec<Label>], census: &Census) -> Plan {
        Plan {
            start: self.weights.clone(),
            choice: self.choice.clone(),
            warm: Some(self.weights.vector()),
            keeps_start: true,
            shape: LossShape::unknown(self.weights.classes.len(), self.weights.recipe.features()),
            groups: groups.to_vec(),
            class_pixels: census.class_pixels.clone(),
            scene_pixels: census.scene_pixels.clone(),
        }
    }

    /// The plan that learns from the `changes` since these weights, or `None` if those ask for a fresh start.
    pub fn continued(
        &self,
        scenes: &[Arc<dyn Scene>],
        (census, changes): (&Census, &Changes),
        config: &LearnConfig,
        groups: &[Vec<Label>],
        workers: &dyn Workers,
        isa: Isa,
    ) -> Result<Option<(Plan, Focus)>, InputError> {
        if self.changed_pixels.saturating_add(changes.pixels) > census.pixels() / PIXELS_FOR_A_CHANGE
            || self.withdrawn_pixels.saturating_add(changes.withdrawn) >= PIXELS_MIN
        {
            return Ok(None);
        }
        let kept = self.kept(groups, census);
        if changes.pixels == 0 {
            return Ok(Some((kept, Focus::Nothing { objective: self.objective })));
        }
        let changed = &changes.squares;
        let allowed_classes = AllowedClasses::new(config.labels, groups);
        let look = |squares: &[Square]| {
            let sample = Sample::within(scenes, squares, &allowed_classes, workers)?;
            let examples = examples_of(&sample, &self.weights.recipe, EXAMPLES, None, &allowed_classes, isa)?;
            Ok::<_, InputError>((sample, examples))
        };
        let record = |examples: &Examples| Record { runs: leads(&self.weights.classes, examples, isa) };

        let squares = census::draw(changed, TRAINED_PIXELS_MAX);
        let (sample, examples) = look(&squares)?;
        if examples.len() == 0 {
            // There is nothing new to learn, but the earlier objective is that of other annotations.
            let all = census.draw(TRAINED_PIXELS_MAX);
            let class_pixels = Sample::within(scenes, &all, &allowed_classes, workers)?.counts;
            return Ok(Some((kept, Focus::Changes { squares: Squares { all, class_pixels }, ridge: 1.0 })));
        }
        // In small scenes the changed squares would be most of those that they are compared with.
        let mut others = census.draw(USUAL_PIXELS);
        others.retain(|square| changed.iter().all(|entry| entry.square != *square));
        let (_, mut usual) = look(&others)?;
        let usual_record = record(&usual);
        let margin = usual_record.sure_lead();
        let excess = record(&examples).misses(margin) - usual_record.misses(margin);
        let is_contradicted = excess * census::pixels_of(changed) as f64 > changes.new as f64 / 2.0;
        if changes.new >= PIXELS_MIN && (is_contradicted || self.is_mostly_unfamiliar(&sample, isa)?) {
            return Ok(None);
        }

        // Nothing says which of the squares' pixels are the new ones, so each counts as a part of one.
        let news = changes.new as f64 / census.pixels() as f64;
        let ridge = STIFFNESS * Evidence::new(config, groups).examples(&sample.counts) / news;
        usual.append(examples);
        let plan = Plan { keeps_start: false, shape: LossShape::of(&usual, config.labels, isa), ..kept };
        let squares = Squares { all: squares, class_pixels: sample.counts };
        Ok(Some((plan, Focus::Changes { squares, ridge: ridge as f32 })))
    }

    /// Whether the gate has no trust in most of a sample's annotated pixels.
    fn is_mostly_unfamiliar(&self, sample: &Sample<'_>, isa: Isa) -> Result<bool, InputError> {
        let (mut all, mut unfamiliar) = (0, 0);
        let windows: Vec<_> = sample.windows(EXAMPLES).collect();
        for windows in windows.chunk_by(|a, b| a.index == b.index) {
            let trust = self.gate.over(&(sample.scenes[windows[0].index].clone() as Arc<dyn Image>), isa);
            for window in windows {
                let trust = trust.read(window.rect)?;
                all += window.annotated().count();
                unfamiliar += window.annotated().filter(|&(at, _)| trust[at] == 0).count();
            }
        }
        Ok(2 * unfamiliar > all)
    }
}
