//! What a user may say about learning.

use seamline_model::report::Digest;
use seamline_model::{InputError, LABELS_MAX, Round};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::training::{Schedule, TURNS_MAX};

/// With no more classes than this, a pixel's scores are cheap enough for many features.
pub const FEW_LABELS: usize = 32;
/// The most windows: the widest is then 81 pixels across.
pub const WINDOWS_MAX: usize = 4;

/// The lag of an ordinary job.
const LAG: Round = 4;
/// Scenes with fewer scores than this take one core a second or two a round, and nobody spreads them widely.
const FEW_SCORES: u64 = 1 << 25;
/// From so many scores on, the messages take over half a gibibyte and the job is likely to run on many machines.
const MANY_SCORES: u64 = 1 << 28;
/// A hundred cores get through about so many scores in five seconds, which outlasts a freeze of two with room to spare.
const SCORES_IN_FLIGHT: u64 = 1 << 35;
/// A longer lag would hide no more, since a tile waits for its neighbours too.
const LONG_LAG: Round = 12;

/// Tiles take turns so that a round has about so many annotated pixels.
const PIXELS_IN_A_TURN: u64 = 200_000;
/// More annotated pixels than fill all turns are sampled. See journal/learning-from-a-sample.md.
const SAMPLE_PIXELS: u64 = TURNS_MAX as u64 * PIXELS_IN_A_TURN;
/// With few labels, and with many, that pays from so many turns on.
const TURNS_MIN: [u32; 2] = [8, 2];
/// No step from a sample of the tiles reaches a tighter tolerance.
const TURNS_TOLERANCE_MIN: f64 = 0.002;
/// From so many annotated pixels on, a round has enough tiles even if they are large.
const PIXELS_FOR_LARGE_TILES: u64 = 1 << 26;

/// What training makes as small as it can.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Objective {
    /// The expected number of wrong labels. This makes the best maps of images.
    #[default]
    Errors,
    // Off for scenes, where its boundary F on Dubai was 0.39, against 0.51 with no edges. Choose it when the
    // probabilities matter more than the map. See journal/one-objective-for-learning.md.
    /// The negative log likelihood of the annotations. This makes the truest marginals.
    Likelihood,
}

/// Everything, besides the annotated data and a warm start, that decides the weights.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LearnConfig {
    /// The number of classes.
    pub labels: usize,
    /// What is minimised, if not what makes the best labelings of this form of model.
    pub objective: Option<Objective>,
    /// How well the beliefs must agree, and the weights have settled, for the job to end.
    pub tolerance: f64,
    /// The round after which it must.
    pub max_rounds: u32,
    /// The height and width of a tile, if not what suits the number of classes.
    pub tile: Option<u64>,
    /// The rounds from a gradient to the weights that follow from it, if not what suits the data.
    pub lag: Option<Round>,
    /// Each tile of a scene is awake in one of so many rounds, if not as many as suit the data.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub turns: Option<u32>,
    /// The sweeps of inference in each round. A sweep is a pass forward and one back.
    pub sweeps: u32,
    /// How many windows features are taken over, if not as many as suit the bands and the classes.
    pub windows: Option<usize>,
    /// Multiplies the pull of every class's weights towards where they start from.
    pub regularisation: f64,
    // Off by default, since only the user knows which mistakes cost more. Turn it on when a rare class matters: on the
    // tutorial's Landsat bands it finds 34% of the shrubs. No journal entry measures it.
    /// What a mistake on each class costs, compared with the others. Empty means the same for all.
    pub class_weights: Vec<f64>,
    // Off by default, since inference takes up to L times as long. Its gain in accuracy was not measured, so turn it on
    // only if held-out scenes show one. No journal entry covers the choice;
    // journal/bugs/M29-cheap-borders-of-a-learned-table.md covers an open fault.
    /// Whether to learn a penalty for each pair of classes.
    pub learn_penalty: bool,
}

impl Default for LearnConfig {
    fn default() -> LearnConfig {
        LearnConfig {
            labels: 0,
            objective: None,
            tolerance: 0.01,
            max_rounds: 200,
            tile: None,
            lag: None,
            turns: None,
            sweeps: 1,
            windows: None,
            regularisation: 1.0,
            class_weights: Vec::new(),
            learn_penalty: false,
        }
    }
}

impl LearnConfig {
    /// The height and width of a tile. Its messages then take a megabyte or two.
    pub fn tile(&self) -> u64 {
        self.tile.unwrap_or(if self.labels <= FEW_LABELS { 128 } else { 64 })
    }

    /// The objective, with that for scenes unless one was chosen.
    pub(crate) fn objective(&self) -> Objective {
        self.objective.unwrap_or_default()
    }

    /// What a mistake on a class costs, if the mean of all classes is 1.
    pub(crate) fn class_cost(&self, class: usize) -> f32 {
        let mean = self.class_weights.iter().sum::<f64>() / self.labels as f64;
        self.class_weights.get(class).map_or(1.0, |weight| (weight / mean) as f32)
    }

    /// The digest of the settings that decide what is minimised, apart from the classes and their weights.
    pub fn objective_digest(&self) -> Digest {
        let settings = json!([self.objective, self.windows, self.regularisation, self.learn_penalty]);
        Digest::of(b"settings", settings.to_string().as_bytes())
    }

    /// The lag for scenes with so many annotated pixels.
    ///
    /// The others can work through a machine's freeze only on weights that they already have, so the rounds in flight
    /// must outlast it. But each step in the weights takes a lag of rounds. So the lag is long only where many machines
    /// and short rounds are to be expected, and where the messages need those rounds anyway. It changes the weights, so
    /// it may follow from nothing but the data.
    fn lag_for(&self, pixels: u64) -> Round {
        self.lag.unwrap_or(match pixels.saturating_mul(self.labels as u64) {
            ..FEW_SCORES => 2,
            scores @ MANY_SCORES.. if self.labels > FEW_LABELS => {
                (SCORES_IN_FLIGHT.div_ceil(scores) as Round).clamp(LAG, LONG_LAG)
            }
            _ => LAG,
        })
    }

    /// How many of so many annotated pixels are trained on, if not all.
    pub(crate) fn sample_of(&self, pixels: u64) -> Option<u64> {
        (pixels > SAMPLE_PIXELS && self.turns.is_none() && !self.needs_all_tiles()).then_some(SAMPLE_PIXELS)
    }

    fn needs_all_tiles(&self) -> bool {
        self.learn_penalty || (self.tolerance > 0.0 && self.tolerance < TURNS_TOLERANCE_MIN)
    }

    /// The same with the objective, the turns, the tile size and the lag that suit scenes with so many annotated pixels.
    pub(crate) fn settled_for(&self, pixels: u64) -> LearnConfig {
        let suitable = (pixels / PIXELS_IN_A_TURN).min(TURNS_MAX.into()) as u32;
        let pays = !self.needs_all_tiles() && suitable >= TURNS_MIN[usize::from(self.labels > FEW_LABELS)];
        let turns = self.turns.or(pays.then_some(suitable));
        let (tile, lag) = match turns {
            None | Some(1) => (self.tile(), self.lag_for(pixels)),
            _ => {
                let are_large = pixels >= PIXELS_FOR_LARGE_TILES && self.sample_of(pixels).is_none();
                (self.tile.unwrap_or(if are_large { 128 } else { 64 }), self.schedule().lag)
            }
        };
        LearnConfig { objective: Some(self.objective()), tile: Some(tile), lag: Some(lag), turns, ..self.clone() }
    }

    /// The schedule, with the ordinary lag unless one was chosen.
    pub(crate) fn schedule(&self) -> Schedule {
        Schedule { tolerance: self.tolerance, max_rounds: self.max_rounds, lag: self.lag.unwrap_or(LAG) }
    }

    /// Refuses what makes no sense.
    pub(crate) fn check(&self) -> Result<(), InputError> {
        let labels = self.labels;
        let weights = &self.class_weights;
        let rules = [
            ((2..=LABELS_MAX).contains(&labels), format!("--labels is {labels}; give 2 to {LABELS_MAX} classes")),
            (self.tile() > 0, "the tile size must be at least 1".into()),
            ((1..=10_000).contains(&self.sweeps), "give 1 to 10000 sweeps".into()),
            ((1..=TURNS_MAX).contains(&self.turns.unwrap_or(1)), format!("give 1 to {TURNS_MAX} turns")),
            (
                self.turns <= Some(1) || !self.learn_penalty,
                "--learn-penalty needs all tiles awake; leave out --turns".into(),
            ),
            (self.windows <= Some(WINDOWS_MAX), format!("give 0 to {WINDOWS_MAX} windows")),
            ((1e-6..=1e6).contains(&self.regularisation), "give a regularisation from 1e-6 to 1e6".into()),
            (
                weights.is_empty() || self.objective() == Objective::Errors,
                "class weights would spoil the likelihood's marginals; leave out one or the other".into(),
            ),
            ([0, labels].contains(&weights.len()), format!("give {labels} class weights, not {}", weights.len())),
            (weights.iter().all(|weight| (1e-9..=1e9).contains(weight)), "give class weights above 0".into()),
        ];
        match rules.into_iter().find(|(holds, _)| !holds) {
            Some((_, why)) => Err(InputError::Invalid(why)),
            None => self.schedule().check(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lag_is_long_only_for_many_classes_and_short_rounds_on_many_machines() {
        let lag =
            |labels, lag, side: u64| LearnConfig { labels, lag, ..LearnConfig::default() }.lag_for(12 * side * side);
        let sides = [96, 256, 1024, 1536, 17_000];
        assert_eq!(sides.map(|side| lag(180, None, side)), [2, 4, 12, 7, 4]);
        assert_eq!(sides.map(|side| lag(32, None, side)), [2, 2, 4, 4, 4]);
        assert_eq!(sides.map(|side| lag(180, Some(3), side)), [3; 5]);
    }
}
