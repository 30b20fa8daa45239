//! What is learned, and the file that holds it.

use seamline_model::{InputError, LABELS_MAX};
use serde::{Deserialize, Serialize};

use crate::classes::Linear;
use crate::features::{Recipe, TERMS};
use crate::gate::Gate;
use crate::layout::Layout;
use crate::training::{Digests, digest_of_form};

/// The most that an edge may cost, in nats. It is the range of the fast kernel of inference.
pub const EDGE_NATS_MAX: f32 = 10.0;
/// The greatest entry of a penalty table. Potts has 1.
pub const PENALTY_MAX: f32 = 2.0;

const FORMAT: &str = "seamline weights 2";

/// A model of any image with certain bands. All scores are in nats.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Weights {
    /// How a pixel's features, and an edge's kind, follow from the bands.
    pub recipe: Recipe,
    /// One for each label.
    pub classes: Vec<Linear>,
    /// The weights that make an edge's strength from its [contrast](crate::Contrast). Their sum is the most that it can be.
    pub strengths: Vec<f32>,
    /// What the strength is multiplied by, for the first and the second pixel's labels. `None` is Potts.
    pub penalty: Option<Vec<Vec<f32>>>,
}

#[derive(Serialize)]
struct File<'a, Legend, Scores, Provenance> {
    format: &'a str,
    labels: usize,
    bands: usize,
    legend: Legend,
    #[serde(skip_serializing_if = "Option::is_none")]
    scores: Option<Scores>,
    made_from: Provenance,
    features: Vec<String>,
    #[serde(flatten)]
    weights: &'a Weights,
    #[serde(skip_serializing_if = "Option::is_none")]
    gate: Option<&'a Gate>,
}

impl Weights {
    /// Reads a weights file, which is called `name` in messages.
    pub fn from_json(name: &str, text: &[u8]) -> Result<Weights, InputError> {
        let invalid = |why: &dyn std::fmt::Display| {
            InputError::Invalid(format!("{name} does not hold weights: {why}; give a file that `seamline learn` wrote"))
        };
        #[derive(Deserialize)]
        struct Head {
            format: String,
        }
        if serde_json::from_slice(text).is_ok_and(|head: Head| head.format == "seamline weights 1") {
            let fix = "its edges are of a kind that this one does not make, so run `seamline learn` again";
            return Err(InputError::Invalid(format!("{name} was learned by an earlier version; {fix}")));
        }
        let weights: Weights = serde_json::from_slice(text).map_err(|error| invalid(&error))?;
        if weights.is_sound() { Ok(weights) } else { Err(invalid(&"its numbers do not fit each other")) }
    }

    /// The text of a weights file, with the legend of its classes, how a network's `scores` are read if the features
    /// are those, and a record of what it was `made_from`.
    pub fn to_json(
        &self,
        gate: Option<&Gate>,
        legend: impl Serialize,
        scores: Option<impl Serialize>,
        made_from: impl Serialize,
    ) -> String {
        let labels = self.classes.len();
        let bands = self.recipe.bands.len();
        let features = self.recipe.names();
        let file = File { format: FORMAT, labels, bands, legend, scores, made_from, features, weights: self, gate };
        readable(&file)
    }

    /// What the reports of the job that learned them call them.
    pub fn digests(&self) -> Digests {
        Digests::of(digest_of_form(&self.recipe), &self.vector())
    }

    /// The first class that is never predicted, if the features have a band for each class, as a network's scores do.
    pub fn absent_class_with_a_band(&self) -> Option<usize> {
        self.classes.iter().position(Linear::is_absent).filter(|_| self.recipe.bands.len() == self.classes.len())
    }

    /// The same model with its classes in another order. For each new class, `sources` says which old one it is. One
    /// that is none is never predicted.
    pub fn reordered(self, sources: &[Option<usize>]) -> Weights {
        let class = |source: &Option<usize>| match source {
            Some(old) => self.classes[*old].clone(),
            None => Linear::absent(self.recipe.features()),
        };
        let penalty = self.penalty.as_ref().map(|table| {
            let entry = |first: usize, second: usize| match sources[first].zip(sources[second]) {
                Some((first, second)) => table[first][second],
                None => f32::from(first != second),
            };
            (0..sources.len()).map(|first| (0..sources.len()).map(|second| entry(first, second)).collect()).collect()
        });
        Weights { classes: sources.iter().map(class).collect(), penalty, ..self }
    }

    /// Whether the parts fit each other, and every number is within its limits.
    pub fn is_sound(&self) -> bool {
        let labels = self.classes.len();
        let is_row = |row: &Vec<f32>| row.len() == labels && row.iter().all(|it| (0.0..=PENALTY_MAX).contains(it));
        self.recipe.is_sound()
            && (2..=LABELS_MAX).contains(&labels)
            && self.classes.iter().all(|class| class.fits(self.recipe.features()))
            && self.strengths.len() == TERMS
            && self.strengths.iter().all(|weight| (0.0..=100.0).contains(weight))
            && self.penalty.iter().all(|penalty| penalty.len() == labels && penalty.iter().all(is_row))
    }

    pub(crate) fn layout(&self) -> Layout {
        let features = self.recipe.features() + 1;
        Layout { labels: self.classes.len(), features, terms: TERMS, has_penalty: self.penalty.is_some() }
    }

    pub(crate) fn vector(&self) -> Vec<f32> {
        let classes = self.classes.iter().flat_map(Linear::entries);
        classes.chain(&self.strengths).chain(self.penalty.iter().flatten().flatten()).copied().collect()
    }

    pub(crate) fn from_vector(recipe: Recipe, layout: Layout, vector: &[f32]) -> Weights {
        let table = || vector[layout.penalty()].chunks_exact(layout.labels).map(<[f32]>::to_vec).collect();
        Weights {
            classes: Linear::all_in(vector, layout),
            strengths: vector[layout.strengths()].to_vec(),
            penalty: layout.has_penalty.then(table),
            recipe,
        }
    }
}

/// The text of a weights file. The numbers in a list share a line, so that a table looks like one.
pub(crate) fn readable(file: &impl Serialize) -> String {
    let mut text = String::new();
    let mut was_number = false;
    for line in serde_json::to_string_pretty(file).expect("weights are JSON").lines() {
        let is_number = line.trim_start().starts_with(|first: char| first == '-' || first.is_ascii_digit());
        text.extend(match (was_number, is_number) {
            (true, true) => [" ", line.trim_start()],
            (false, false) => ["\n", line],
            _ => ["", line.trim_start()],
        });
        was_number = is_number;
    }
    format!("{}\n", text.trim_start())
}
