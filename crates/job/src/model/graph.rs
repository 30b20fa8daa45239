//! A region graph as a job's model: as it is, scored by weights, or annotated to learn from.

use std::path::Path;
use std::sync::Arc;

use seamline_io::graph::{GraphSource, Options, Precision, TILE};
use seamline_learn::{GraphPlan, GraphWeights, LearnConfig};
use seamline_model::graph::{FORBIDDEN, Graph, Header, Lift, Piece, SPAN_MAX, Table, sum_of_spans};
use seamline_model::report::Digest;
use seamline_model::{InputError, TileId};
use seamline_raster::Inputs;
use seamline_region_graphs::Marginals;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::origin::Origin;
use super::packed::Packed;
use super::weighted::read_json;
use crate::goal::complete;
use crate::{About, Form, Goal, Reading, Settings};

/// A labeling's gap counts a unit for each factor. If huge entries leave it fewer bits than these, they are lifted.
const LABELING_BITS_WANTED: u32 = 24;

/// The labels in a tile that is learned from, unless the user says otherwise. Its messages then take a few megabytes.
const LEARNING_LABELS: u64 = 1 << 17;

/// A region graph, and what it is to the job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GraphModel {
    pub(super) source: GraphSource,
    role: Role,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Role {
    Given,
    Weighted { weights: Packed<GraphWeights>, header: Header },
    Annotated(GraphSurvey),
}

/// What is known of an annotated graph without opening it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GraphSurvey {
    pub(crate) header: Header,
    pub(crate) plan: Packed<GraphPlan>,
    /// What the weights file says of its data.
    #[serde(deserialize_with = "crate::untyped::read_record")]
    pub(crate) record: Value,
}

/// Reads a file of weights for region graphs.
pub fn read_graph_weights(path: &Path) -> Result<GraphWeights, InputError> {
    read_json(path, GraphWeights::from_json)
}

/// What learning from a graph minimises. [`seamline_learn::Problem`] is the same for scenes, and says why it is kept.
fn problem_digest(graph: &dyn Graph, config: &LearnConfig) -> Result<Digest, InputError> {
    let shared = json!([config.class_weights, graph.header().fraction_bits]);
    let mut digest = config.objective_digest().merge(Digest::of(b"graph", shared.to_string().as_bytes()));
    for tile in (0..graph.header().tiles).map(TileId) {
        let piece = postcard::to_stdvec(&*graph.read(tile)?).expect("a piece is plain data");
        digest = digest.merge(Digest::of(b"piece", &piece));
    }
    Ok(digest)
}

/// How to read a graph again, if its unit is too coarse for the goal and that would help.
fn finer_precision(graph: Arc<dyn Graph>, goal: Goal, temperature: f64) -> Result<Option<Precision>, InputError> {
    let header = graph.header();
    let is_fine = match goal {
        Goal::Marginals => Marginals::has_unit_for(graph.clone(), temperature),
        _ => header.rounding.terms == 0 || header.fraction_bits >= LABELING_BITS_WANTED,
    };
    if is_fine {
        return Ok(None);
    }
    let lift = Lift::of(&*graph, temperature)?;
    let least_bits = match goal {
        _ if header.hard_span.is_none() => 0,
        Goal::Marginals => Marginals::least_bits(header, temperature),
        _ => bits_for_local_sums(&*graph, lift.unwrap_or_default())?,
    };
    let helps = lift.is_some() || least_bits > header.fraction_bits;
    Ok(helps.then_some(Precision { lift: lift.unwrap_or_default(), least_bits, is_for_weights: false }))
}

/// The fraction bits that a labeling may have if evidence cannot add up along the graph's forbidden entries, or else 0.
///
/// It cannot if every variable has a *free* label, which is in no forbidden entry. To give a variable any label then
/// costs at most what acts on it and on its neighbours, who can fall back on their free labels. This reads every piece.
fn bits_for_local_sums(graph: &dyn Graph, lift: Lift) -> Result<u32, InputError> {
    let header = graph.header();
    let mut neighbours = 0;
    for tile in (0..header.tiles).map(TileId) {
        let Some(most) = most_hard_neighbours(&*graph.read(tile)?) else { return Ok(0) };
        neighbours = neighbours.max(most);
    }
    let largest = lift.apply(header.largest.magnitude.div_ceil(1 << header.fraction_bits) as f64).abs();
    let sum = 2.0 * largest * (header.couplings.degree + 1) as f64 * (neighbours + 1) as f64;
    Ok(((SPAN_MAX as f64 / sum) as u64).checked_ilog2().unwrap_or(0).min(LABELING_BITS_WANTED))
}

/// The most neighbours that an own variable has in regions that forbid something. `None` if one has no free label.
fn most_hard_neighbours(piece: &Piece) -> Option<usize> {
    let mut is_free: Vec<Vec<bool>> =
        piece.own_scores().map(|scores| scores.iter().map(|&score| score != FORBIDDEN).collect()).collect();
    let mut neighbours = vec![0; piece.own];
    let forbidden: Vec<Vec<usize>> =
        piece.tables.iter().map(|table| (0..table.len()).filter(|&at| table[at] == FORBIDDEN).collect()).collect();
    for region in &piece.regions {
        let Table::Dense(table) = region.table else { continue };
        let entries = &forbidden[table as usize];
        let mut stride = 1;
        for place in region.scope.iter().rev().map(|&place| place as usize) {
            let labels = piece.variables[place].labels as usize;
            if place < piece.own && !entries.is_empty() {
                neighbours[place] += region.scope.len() - 1;
                entries.iter().for_each(|at| is_free[place][at / stride % labels] = false);
            }
            stride *= labels;
        }
    }
    is_free.iter().all(|labels| labels.contains(&true)).then(|| neighbours.into_iter().max().unwrap_or(0))
}

impl GraphModel {
    /// Whether a MODEL argument is one of these.
    pub(crate) fn is_named(model: &str, reading: &Reading, goal: Goal) -> Result<bool, InputError> {
        Ok(reading.evidence.is_some()
            || if goal == Goal::Learn { GraphSource::are_named(model)? } else { GraphSource::is_named(model)? })
    }

    /// A graph's tiles are settled when it is read, so `tile` is used up here.
    pub(crate) fn describe(
        model: &str,
        reading: &Reading,
        goal: Goal,
        settings: &Settings,
    ) -> Result<Self, InputError> {
        let read = |path| read_json(path, |name, text| Ok((GraphWeights::from_json(name, text)?, Origin::of(text))));
        let weights = reading.weights.as_deref().map(read).transpose()?;
        let options = Options {
            evidence: reading.evidence.as_deref(),
            tile: settings.get("tile").and_then(Value::as_u64),
            usual_tile: None,
            is_trusted: reading.trust_input,
            memory_bytes: reading.memory_bytes,
            needs_features: goal == Goal::Learn || weights.is_some(),
            precision: Precision { is_for_weights: goal != Goal::Learn && weights.is_some(), ..Precision::default() },
        };
        if goal == Goal::Learn {
            return GraphModel::annotated(model, options, &complete(settings, "learn from a graph")?, weights);
        }
        let mut source = GraphSource::describe(model, options)?;
        let temperature = goal.temperature(settings);
        if let Some((weights, _)) = weights {
            if !reading.trust_input {
                weights.check_units(&*source.open()?)?;
            }
            return GraphModel::weighted(source, weights, temperature);
        }
        if source.is_in_chunks()
            && let Some(precision) = finer_precision(source.open()?, goal, temperature)?
        {
            // It may be held in memory, where only one need fit.
            drop(source);
            source = GraphSource::describe(model, Options { precision, ..options })?;
        }
        Ok(GraphModel { source, role: Role::Given })
    }

    /// Checks that the weights were learned for graphs like this one. The temperature is 0 for a labeling.
    pub fn weighted(source: GraphSource, weights: GraphWeights, temperature: f64) -> Result<GraphModel, InputError> {
        let isa = seamline_io::chosen_isa()?;
        let lift = match weights.may_clamp(&source.header) {
            true => weights.lift(source.open()?, temperature, isa)?,
            false => Lift::Nothing,
        };
        let mut header = weights.header(&source.name, &source.header, lift)?;
        // Only marginals rest on this sum, and to find it takes a pass over the graph.
        if temperature > 0.0 && header.hard_span.is_some() {
            header.hard_span = Some(sum_of_spans(&*weights.graph(source.open()?, &header, isa)?)?);
        }
        Ok(GraphModel { source, role: Role::Weighted { weights: weights.into(), header } })
    }

    fn annotated(
        scenes: &str,
        options: Options,
        config: &LearnConfig,
        earlier: Option<(GraphWeights, Origin)>,
    ) -> Result<Self, InputError> {
        let usual_tile = Some(TILE.min(LEARNING_LABELS / config.labels.max(1) as u64));
        let source = GraphSource::describe_all(scenes, Options { usual_tile, ..options })?;
        let graph = source.open()?;
        let problem = problem_digest(&*graph, config)?;
        let mut warm = None;
        if let Some((weights, origin)) = earlier {
            GraphPlan::check_start(&weights, &*graph, config)?;
            let digest = weights.digest();
            warm = origin.warm(weights, &digest, problem, config);
        }
        let plan = GraphPlan::survey(&*graph, config, warm.as_ref(), seamline_io::chosen_isa()?)?;
        let record = json!({
            "source": source.name,
            "variables": source.header.variables,
            "tiles": source.header.tiles,
            "class_variables": plan.class_variables,
            "problem_digest": problem,
            "warm_start": warm.filter(|_| plan.is_warm()).map(|warm| warm.weights.digest()),
        });
        let survey = GraphSurvey { header: source.header.clone(), plan: plan.into(), record };
        Ok(GraphModel { source, role: Role::Annotated(survey) })
    }

    pub(crate) fn about(&self) -> About {
        let form = match &self.role {
            Role::Given => Form::Graph(self.source.header.clone()),
            Role::Weighted { header, .. } => Form::Graph(header.clone()),
            Role::Annotated(survey) => Form::AnnotatedGraph(survey.clone()),
        };
        About { inputs: Inputs::named(self.source.main_files()), ..About::new(self.source.name.clone(), form) }
    }

    pub(crate) fn weights_bytes(&self) -> u64 {
        if let Role::Weighted { weights, .. } = &self.role { weights.held_bytes() } else { 0 }
    }

    /// A weighted piece is made from another.
    pub(crate) fn reading_bytes(&self) -> u64 {
        let given = if matches!(self.role, Role::Weighted { .. }) { 2 * self.source.header.piece_bytes() } else { 0 };
        self.source.reading_bytes() + given
    }

    /// Opens the graph where it was described. Its files must be as they were then.
    pub fn open(&self) -> Result<Arc<dyn Graph>, InputError> {
        match &self.role {
            Role::Weighted { weights, header } => {
                weights.graph(self.source.open()?, header, seamline_io::chosen_isa()?)
            }
            Role::Given | Role::Annotated(_) => self.source.open(),
        }
    }
}

impl GraphSurvey {
    /// The terms that will be learned, and how much is annotated.
    pub fn plan(&self) -> &GraphPlan {
        &self.plan
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use seamline_learn::Linear;

    use super::*;
    use crate::{Blobs, Model, Source, Spec};

    struct NoBlobs;

    impl Blobs for NoBlobs {
        fn get(&self, name: &str) -> Result<Bytes, String> {
            Err(name.into())
        }
    }

    /// K28. Weights may have more classes than the graph has labels, and an open job keeps them all.
    #[test]
    fn a_job_needs_memory_for_its_weights() {
        let open_bytes = |classes: usize| {
            let settings = Settings::new();
            let given = GraphModel::describe("regions:1000,labels=2", &Reading::default(), Goal::Label, &settings);
            let source = given.unwrap().source;
            let features = source.header.variable_features as usize;
            let weights = GraphWeights {
                standardise: vec![[0.0, 1.0]; features],
                classes: vec![Linear { bias: 0.0, weights: vec![0.0; features] }; classes],
                region_features: source.header.region_features,
                terms: Vec::new(),
            };
            let model = Model::Graph(GraphModel::weighted(source, weights, 0.0).unwrap().into());
            let spec = Spec::new(Source::Shared(model.into()), Goal::Label, &settings).unwrap();
            spec.program(Arc::new(NoBlobs)).unwrap().needs().open_bytes
        };
        assert!(open_bytes(100_002) >= open_bytes(2) + 100_000 * size_of::<Linear>() as u64);
    }
}
