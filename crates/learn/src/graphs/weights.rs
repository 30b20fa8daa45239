//! What is learned from a region graph, and the file that holds it.

use seamline_model::graph::{FORBIDDEN, Graph, Header, Table};
use seamline_model::math::exp_f32;
use seamline_model::{InputError, TileId, is_nodata_code};
use serde::{Deserialize, Serialize};

use crate::classes::Linear;
use crate::layout::Layout;
use crate::training::{Digests, digest_of_form};
use crate::units::{self, Usual};

const FORMAT: &str = "seamline graph weights 1";

/// A standardised feature is held within this many deviations, so that one wild value cannot overflow a score.
const DEVIATIONS_MAX: f32 = 1e3;
/// A code for missing data that lies so many deviations out is moved to so many, which is just beyond the real values.
const CODE_FROM: f32 = 20.0;
const CODE_TO: f32 = 4.0;

/// A variable's feature as the classes' weights see it.
pub(super) fn standardised(value: f32, [offset, scale]: [f32; 2]) -> f32 {
    let deviations = (value - offset) * scale;
    let most = if deviations.abs() > CODE_FROM && is_nodata_code(value) { CODE_TO } else { DEVIATIONS_MAX };
    deviations.clamp(-most, most)
}

/// A model of any region graph with certain features. All scores are in nats.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GraphWeights {
    /// What is taken from each feature of a variable, and what it is then multiplied by.
    pub standardise: Vec<[f32; 2]>,
    /// One for each label. Its score is added to the one that the graph gives.
    pub classes: Vec<Linear>,
    /// The number of features of a region.
    pub region_features: u32,
    /// A region's table is multiplied by its *strength*: the sum of the terms for its kind. A kind that has no terms
    /// was not in the training data, and keeps its tables.
    pub terms: Vec<Term>,
}

/// The kinds of table, which learn their strengths apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Kind {
    Potts,
    Robust,
    Dense,
}

/// `weight * unit * ramp`, which is never below 0, so an attractive table stays attractive.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Term {
    /// The tables that it applies to.
    pub kind: Kind,
    /// What it depends on. Without one it is a constant.
    pub ramp: Option<Ramp>,
    /// Makes the typical table of that kind worth one nat.
    pub unit: f32,
    /// What is learned.
    pub weight: f32,
}

/// Goes from 0 to 1 as a feature goes from one value to another, up or down. One of each makes any linear function that
/// is not negative between them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Ramp {
    pub feature: u32,
    pub from: f32,
    pub to: f32,
}

impl Kind {
    pub(super) const ALL: [Kind; 3] = [Kind::Potts, Kind::Robust, Kind::Dense];

    pub(super) fn of(table: Table) -> Kind {
        match table {
            Table::Potts { .. } => Kind::Potts,
            Table::Robust { .. } => Kind::Robust,
            Table::Dense(_) => Kind::Dense,
        }
    }
}

impl Term {
    /// Whether the two differ only in their weights and in the data that they were fitted to.
    pub(super) fn is_like(&self, other: &Term) -> bool {
        let role = |term: &Term| (term.kind, term.ramp.map(|ramp| (ramp.feature, ramp.from < ramp.to)));
        role(self) == role(other)
    }

    /// What its weight is multiplied by, for a region of its kind with these features.
    pub(super) fn factor(&self, features: &[f32]) -> f64 {
        let along = |Ramp { feature, from, to }| ((features[feature as usize] - from) / (to - from)).clamp(0.0, 1.0);
        f64::from(self.unit * self.ramp.map_or(1.0, along))
    }
}

impl GraphWeights {
    /// Reads a weights file, which is called `name` in messages.
    pub fn from_json(name: &str, text: &[u8]) -> Result<GraphWeights, InputError> {
        let invalid = |why: &dyn std::fmt::Display| {
            let fix = "give a file that `seamline learn` wrote for region graphs";
            InputError::Invalid(format!("{name} does not hold a region graph's weights: {why}; {fix}"))
        };
        let weights: GraphWeights = serde_json::from_slice(text).map_err(|error| invalid(&error))?;
        if weights.is_sound() { Ok(weights) } else { Err(invalid(&"its numbers do not fit each other")) }
    }

    /// The text of a weights file, with a record of what it was `made_from`.
    pub fn to_json(&self, made_from: impl Serialize) -> String {
        #[derive(Serialize)]
        struct File<'a, Provenance> {
            format: &'a str,
            labels: usize,
            made_from: Provenance,
            #[serde(flatten)]
            weights: &'a GraphWeights,
        }
        crate::weights::readable(&File { format: FORMAT, labels: self.classes.len(), made_from, weights: self })
    }

    /// What the reports of the job that learned them call them.
    pub fn digests(&self) -> Digests {
        Digests::of(self.digest_of_form(), &self.vector())
    }

    /// That of its features and terms, without what is learned.
    pub(super) fn digest_of_form(&self) -> seamline_model::report::Digest {
        let terms = Vec::from_iter(self.terms.iter().map(|term| Term { weight: 0.0, ..*term }));
        digest_of_form(&(&self.standardise, terms))
    }

    /// Whether the two have the same features and terms, and so differ only in what is learned.
    pub(super) fn has_form_of(&self, other: &GraphWeights) -> bool {
        let form = |term: &Term| (term.kind, term.ramp, term.unit);
        self.standardise == other.standardise && self.terms.iter().map(form).eq(other.terms.iter().map(form))
    }

    /// Refuses a graph with other features or labels.
    pub fn check(&self, name: &str, header: &Header) -> Result<(), InputError> {
        let wanted = (self.classes.len() as u32, self.standardise.len() as u32, self.region_features);
        let found = (header.labels_max, header.variable_features, header.region_features);
        if self.is_sound() && found.0 <= wanted.0 && (found.1, found.2) == (wanted.1, wanted.2) {
            return Ok(());
        }
        let say = |(labels, variable, region)| {
            format!("{labels} labels, {variable} features a variable and {region} a region")
        };
        Err(InputError::Invalid(format!("{name} has {}, but the weights are for {}", say(found), say(wanted))))
    }

    /// Refuses a graph whose variables' features are in other units, going by a few of its tiles. Those of regions can only
    /// move a strength within its learned range. The `coded` features had codes for missing data in training too.
    pub fn check_units(&self, graph: &dyn Graph, coded: &[usize]) -> Result<(), InputError> {
        const TILES: u64 = 8;
        const EXAMPLES_EACH: usize = 512;
        let (name, tiles) = (graph.name(), u64::from(graph.header().tiles));
        self.check(name, graph.header())?;
        let mut sample: Vec<f32> = Vec::new();
        for i in 0..TILES.min(tiles) {
            let piece = graph.read(TileId((i * tiles / TILES.min(tiles)) as u32))?;
            let rows = piece.features.variables.chunks_exact(self.standardise.len().max(1));
            let stride = rows.len().div_ceil(EXAMPLES_EACH).max(1);
            sample.extend(rows.step_by(stride).flatten());
        }
        for (value, (feature, [mean, _])) in sample.iter_mut().zip(self.standardise.iter().enumerate().cycle()) {
            if is_nodata_code(*value) && coded.contains(&feature) {
                *value = *mean;
            }
        }
        let of_variables = |&[mean, scale]: &[f32; 2]| {
            (scale > 0.0).then(|| Usual { mean: mean.into(), deviation: 1.0 / f64::from(scale), had_codes: false })
        };
        units::check(name, &sample, &self.standardise.iter().map(of_variables).collect::<Vec<_>>())
    }

    /// A label that was never annotated, and so is never given, although the graph's own scores often favour it over
    /// all the others together.
    pub fn vanishing_label(&self, graph: &dyn Graph) -> Result<Option<usize>, InputError> {
        let unit = (1u64 << graph.header().fraction_bits) as f64;
        let (mut wins, mut variables) = (vec![0u64; self.classes.len()], 0);
        let has_absent = self.classes.iter().take(graph.header().labels_max as usize).any(Linear::is_absent);
        for tile in (0..graph.header().tiles).map(TileId).filter(|_| has_absent) {
            for scores in graph.read(tile)?.own_scores() {
                let allowed = || (0..scores.len()).filter(|&label| scores[label] != FORBIDDEN);
                let Some(best) = allowed().max_by_key(|&label| scores[label]) else { continue };
                let odds =
                    |label: usize| exp_f32((((scores[label] as f64 - scores[best] as f64) / unit) as f32).max(-30.0));
                let is_lost = self.classes[best].is_absent() && allowed().any(|label| !self.classes[label].is_absent());
                wins[best] += u64::from(is_lost && allowed().map(odds).sum::<f32>() < 2.0);
                variables += 1;
            }
        }
        Ok(wins.iter().position(|&wins| wins > variables / 100))
    }

    fn is_sound(&self) -> bool {
        let is_ramp = |ramp: &Ramp| ramp.feature < self.region_features && (ramp.to - ramp.from).is_normal();
        let is_term =
            |term: &Term| term.weight >= 0.0 && (0.0..f32::MAX).contains(&term.unit) && term.ramp.iter().all(is_ramp);
        self.classes.iter().all(|class| class.weights.len() == self.standardise.len())
            && self.vector().iter().chain(self.standardise.as_flattened()).all(|number| number.is_finite())
            && self.terms.iter().all(is_term)
    }

    pub(super) fn layout(&self) -> Layout {
        let labels = self.classes.len();
        let features = self.standardise.len() + 1;
        Layout { labels, features, terms: self.terms.len(), has_penalty: false }
    }

    pub(super) fn vector(&self) -> Vec<f32> {
        let classes = self.classes.iter().flat_map(Linear::entries);
        classes.chain(self.terms.iter().map(|term| &term.weight)).copied().collect()
    }

    /// The same features and terms with other weights.
    pub(super) fn with_vector(&self, vector: &[f32]) -> GraphWeights {
        let layout = self.layout();
        let term = |(term, &weight): (&Term, &f32)| Term { weight, ..*term };
        GraphWeights {
            classes: Linear::all_in(vector, layout),
            terms: self.terms.iter().zip(&vector[layout.strengths()]).map(term).collect(),
            standardise: self.standardise.clone(),
            ..*self
        }
    }
}
