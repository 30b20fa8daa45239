//! What a user may say about learning.

use seamline_model::{InputError, LABELS_MAX, Round, math};
use serde::{Deserialize, Serialize};

use crate::features::WINDOWS_MAX;
use crate::training::Schedule;
use crate::weights::{EDGE_NATS_MAX, PENALTY_MAX};

/// With no more classes than this, inference is cheap and settles sooner than the weights do.
const FEW_LABELS: usize = 32;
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

/// Everything, besides the annotated data and a warm start, that decides the weights.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LearnConfig {
    /// The number of classes.
    pub labels: usize,
    /// How small the gradient and the beliefs' disagreement must be for the job to end.
    pub tolerance: f64,
    /// The round after which it must.
    pub max_rounds: u32,
    /// The height and width of a tile, if not what suits the number of classes.
    pub tile: Option<u64>,
    /// The rounds from a gradient to the weights that follow from it, if not what suits the data.
    pub lag: Option<Round>,
    /// The sweeps of inference in each round. A sweep is a pass forward and one back.
    pub sweeps: u32,
    /// How many windows features are taken over, if not as many as suit the bands and the classes.
    pub windows: Option<usize>,
    /// Multiplies the pull of every class's weights towards where they start from.
    pub regularisation: f64,
    /// The greatest strength of an edge, in nats, if not what suits the number of classes.
    pub max_strength: Option<f64>,
    /// The nats by which the annotated class must beat each other one. 0 is the likelihood.
    pub margin: f64,
    /// What a mistake on each class costs, compared with the others. Empty means the same for all.
    pub class_weights: Vec<f64>,
    /// Whether to learn a penalty for each pair of classes.
    pub learn_penalty: bool,
    /// Whether to learn even from polygons that the rest of the annotations flatly contradict.
    pub trust_annotations: bool,
}

impl Default for LearnConfig {
    fn default() -> LearnConfig {
        LearnConfig {
            labels: 0,
            tolerance: 0.01,
            max_rounds: 200,
            tile: None,
            lag: None,
            sweeps: 1,
            windows: None,
            regularisation: 1.0,
            max_strength: None,
            margin: 0.0,
            class_weights: Vec::new(),
            learn_penalty: false,
            trust_annotations: false,
        }
    }
}

impl LearnConfig {
    /// The height and width of a tile. Its messages then take a megabyte or two.
    pub fn tile(&self) -> u64 {
        self.tile.unwrap_or(if self.labels <= FEW_LABELS { 128 } else { 64 })
    }

    /// The lag for scenes with so many annotated pixels.
    ///
    /// The others can work through a machine's freeze only on weights that they already have, so the rounds in flight
    /// must outlast it. But each step in the weights takes a lag of rounds. So the lag is long only where many machines
    /// and short rounds are to be expected, and where the messages need those rounds anyway. It changes the weights, so
    /// it may follow from nothing but the data.
    pub(crate) fn lag_for(&self, pixels: u64) -> Round {
        self.lag.unwrap_or(match pixels.saturating_mul(self.labels as u64) {
            ..FEW_SCORES => 2,
            scores @ MANY_SCORES.. if self.labels > FEW_LABELS => {
                (SCORES_IN_FLIGHT.div_ceil(scores) as Round).clamp(LAG, LONG_LAG)
            }
            _ => LAG,
        })
    }

    /// The schedule, with the ordinary lag unless one was chosen.
    pub(crate) fn schedule(&self) -> Schedule {
        Schedule { tolerance: self.tolerance, max_rounds: self.max_rounds, lag: self.lag.unwrap_or(LAG) }
    }

    /// What is added to the score of every wrong label, by the right one.
    pub(crate) fn margins(&self) -> Vec<f32> {
        let lightest = self.class_weights.iter().copied().fold(f64::MAX, f64::min);
        let weight = |label| self.class_weights.get(label).map_or(0.0, |weight| math::ln(weight / lightest));
        (0..self.labels).map(|label| (self.margin + weight(label)) as f32).collect()
    }

    /// The greatest strength of an edge. Drawn polygons are so smooth that the likelihood alone would have edges far
    /// stronger than scores. Such a model loses thin things, and is slow both to train and to label with.
    pub(crate) fn strength_max(&self) -> f64 {
        self.max_strength.unwrap_or((0.75 * math::ln(self.labels as f64)).max(1.0))
    }

    /// Refuses what makes no sense.
    pub(crate) fn check(&self) -> Result<(), InputError> {
        let (labels, weights) = (self.labels, &self.class_weights);
        let strength_limit = f64::from(EDGE_NATS_MAX / PENALTY_MAX);
        let rules = [
            ((2..=LABELS_MAX).contains(&labels), format!("--labels is {labels}; give 2 to {LABELS_MAX} classes")),
            (self.tile() > 0, "the tile size must be at least 1".into()),
            ((1..=10_000).contains(&self.sweeps), "give 1 to 10000 sweeps".into()),
            (self.windows <= Some(WINDOWS_MAX), format!("give 0 to {WINDOWS_MAX} windows")),
            ((1e-6..=1e6).contains(&self.regularisation), "give a regularisation from 1e-6 to 1e6".into()),
            (
                self.max_strength.is_none_or(|most| (0.0..=strength_limit).contains(&most)),
                format!("give a greatest strength from 0 to {strength_limit} nats"),
            ),
            ((0.0..=16.0).contains(&self.margin), "give a margin from 0 to 16 nats".into()),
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
