//! What is learned, and the file that holds it.

use std::ops::Range;

use seamline_model::{InputError, LABELS_MAX};
use serde::{Deserialize, Serialize};

use crate::classes::Class;
use crate::features::Recipe;
use crate::layout::Layout;

/// The most that an edge may cost, in nats. Neighbours that far apart differ once in millions of edges.
pub const EDGE_NATS_MAX: f32 = 10.0;
/// The greatest entry of a penalty table. Potts has 1.
pub const PENALTY_MAX: f32 = 2.0;

const FORMAT: &str = "seamline weights 1";

/// A model of any image with certain bands. All scores are in nats.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Weights {
    /// How a pixel's features, and an edge's kind, follow from the bands.
    pub recipe: Recipe,
    /// One for each label.
    pub classes: Vec<Class>,
    /// An edge's strength, by the contrast between its pixels and then by that between its windows.
    pub strengths: Vec<Vec<f32>>,
    /// What the strength is multiplied by, for the first and the second pixel's labels. `None` is Potts.
    pub penalty: Option<Vec<Vec<f32>>>,
}

#[derive(Serialize)]
struct File<'a, Provenance> {
    format: &'a str,
    labels: usize,
    bands: usize,
    made_from: Provenance,
    features: Vec<String>,
    #[serde(flatten)]
    weights: &'a Weights,
}

impl Weights {
    /// Reads a weights file, which is called `name` in messages.
    pub fn from_json(name: &str, text: &[u8]) -> Result<Weights, InputError> {
        let invalid = |why: &dyn std::fmt::Display| {
            InputError::Invalid(format!("{name} does not hold weights: {why}; give a file that `seamline learn` wrote"))
        };
        let weights: Weights = serde_json::from_slice(text).map_err(|error| invalid(&error))?;
        if weights.is_sound() { Ok(weights) } else { Err(invalid(&"its numbers do not fit each other")) }
    }

    /// The text of a weights file, with a record of what it was `made_from`.
    pub fn to_json(&self, made_from: impl Serialize) -> String {
        let (labels, bands, features) = (self.classes.len(), self.recipe.bands.len(), self.recipe.names());
        let file = File { format: FORMAT, labels, bands, made_from, features, weights: self };
        readable(&file)
    }

    /// What the reports of the job that learned them call them.
    pub fn digest(&self) -> String {
        crate::training::digest(&self.vector()).to_string()
    }

    /// Whether the parts fit each other, and every number is within its limits.
    pub fn is_sound(&self) -> bool {
        let labels = self.classes.len();
        let is_table = |table: &Vec<Vec<f32>>, rows: usize, columns: usize, most: f32| {
            let is_row = |row: &Vec<f32>| row.len() == columns && row.iter().all(|entry| (0.0..=most).contains(entry));
            table.len() == rows && table.iter().all(is_row)
        };
        let (rows, columns) = (self.recipe.pixel_contrasts.len() + 1, self.recipe.window_contrasts.len() + 1);
        self.recipe.is_sound()
            && (2..=LABELS_MAX).contains(&labels)
            && self.classes.iter().all(|class| class.weights.len() == self.recipe.features())
            && self.vector().iter().all(|weight| weight.is_finite())
            && is_table(&self.strengths, rows, columns, EDGE_NATS_MAX)
            && self.penalty.iter().all(|penalty| is_table(penalty, labels, labels, PENALTY_MAX))
    }

    pub(crate) fn layout(&self) -> Layout {
        let (features, kinds) = (self.recipe.features() + 1, self.recipe.kinds());
        Layout { labels: self.classes.len(), features, kinds, has_penalty: self.penalty.is_some() }
    }

    pub(crate) fn vector(&self) -> Vec<f32> {
        let classes = self.classes.iter().flat_map(Class::entries);
        classes.chain(self.strengths.iter().chain(self.penalty.iter().flatten()).flatten()).copied().collect()
    }

    pub(crate) fn from_vector(recipe: Recipe, layout: Layout, vector: &[f32]) -> Weights {
        let table = |part: Range<usize>, columns| vector[part].chunks_exact(columns).map(<[f32]>::to_vec).collect();
        Weights {
            classes: Class::all_in(vector, layout),
            strengths: table(layout.strengths(), recipe.window_contrasts.len() + 1),
            penalty: layout.has_penalty.then(|| table(layout.penalty(), layout.labels)),
            recipe,
        }
    }
}

/// The text of a weights file. The numbers in a list share a line, so that a table looks like one.
pub(crate) fn readable(file: &impl Serialize) -> String {
    let (mut text, mut was_number) = (String::new(), false);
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
