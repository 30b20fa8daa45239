//! A region graph as a job's model: as it is, scored by weights, or annotated to learn from.

use std::path::Path;
use std::sync::Arc;

use seamline_io::graph::{GraphSource, Options, Precision, TILE};
use seamline_learn::{GraphPlan, GraphWeights, LearnConfig, WildValues};
use seamline_model::graph::{Graph, Header, Lift, SCORE_MAX, sum_of_spans};
use seamline_model::report::Digest;
use seamline_model::{InputError, TileId};
use seamline_raster::Inputs;
use seamline_region_graphs::Marginals;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::origin::{CODED_KEY, Origin, WILD_KEY};
use super::packed::Packed;
use super::weights_file::read_json;
use crate::goal::complete;
use crate::{About, Form, Goal, Reading, Settings};

/// The labels in a tile that is learned from, unless the user says otherwise. Its messages then take a few megabytes.
const LEARNING_LABELS: u64 = 1 << 17;

/// A region graph, and what it is to the job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GraphModel {
    pub(super) source: GraphSource,
    role: Role,
    #[serde(default, skip_serializing_if = "WildValues::is_empty")]
    wild: WildValues,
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
pub fn read_graph_weights(path: &Path) -> Result<(GraphWeights, WildValues), InputError> {
    read_json(path, |name, text| Ok((GraphWeights::from_json(name, text)?, Origin::of(text).wild_values())))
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
    if goal == Goal::Label {
        // Without its huge entries it may have all 32 bits, and need no wide scores.
        let is_huge = graph.header().rounding.terms > 0 && graph.header().largest.magnitude > SCORE_MAX as u64;
        let lift = if is_huge { Lift::of(&*graph, temperature)? } else { None };
        return Ok(lift.map(|lift| Precision { lift, least_bits: 0, is_wide: true }));
    }
    if Marginals::has_unit_for(graph.clone(), temperature) {
        return Ok(None);
    }
    let (header, lift) = (graph.header(), Lift::of(&*graph, temperature)?);
    let least_bits = header.hard_span.map_or(0, |_| Marginals::least_bits(header, temperature));
    let helps = lift.is_some() || least_bits > header.fraction_bits;
    Ok(helps.then_some(Precision { lift: lift.unwrap_or_default(), least_bits, is_wide: false }))
}

/// Refuses a graph that these weights would nearly certainly label wrongly.
fn check_fit(weights: &GraphWeights, origin: &Origin, graph: Arc<dyn Graph>) -> Result<(), InputError> {
    let graph = &*origin.wild_values().codes().tame(graph);
    weights.check_units(graph, &origin.coded_features())?;
    let Some(label) = weights.vanishing_label(graph)? else { return Ok(()) };
    Err(InputError::Invalid(format!(
        "the scores of {} often favour the label {label}, which would vanish, since it was never annotated; annotate \
         some of it and learn again. To label it anyway, give --trust-input",
        graph.name()
    )))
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
            precision: match (goal, &weights) {
                (Goal::Learn, _) | (Goal::Marginals, None) => Precision::default(),
                (Goal::Label, None) => Precision { is_wide: true, ..Precision::default() },
                // The weights have a unit of their own, so no sum along forbidden entries is taken in this one.
                _ => Precision { is_wide: true, least_bits: u32::MAX, ..Precision::default() },
            },
        };
        if goal == Goal::Learn {
            return GraphModel::annotated(model, options, &complete(settings, "learn from a graph")?, weights);
        }
        let mut source = GraphSource::describe(model, options)?;
        let temperature = goal.temperature(settings);
        if let Some((weights, origin)) = weights {
            if !reading.trust_input {
                check_fit(&weights, &origin, source.open()?)?;
            }
            return GraphModel::weighted(source, weights, origin.wild_values(), temperature);
        }
        if source.is_in_chunks()
            && let Some(precision) = finer_precision(source.open()?, goal, temperature)?
        {
            // It may be held in memory, where only one need fit.
            drop(source);
            source = GraphSource::describe(model, Options { precision, ..options })?;
        }
        Ok(GraphModel { source, role: Role::Given, wild: WildValues::default() })
    }

    /// Checks that the weights were learned for graphs like this one. The temperature is 0 for a labeling.
    pub fn weighted(
        source: GraphSource,
        weights: GraphWeights,
        wild: WildValues,
        temperature: f64,
    ) -> Result<GraphModel, InputError> {
        let isa = seamline_io::chosen_isa()?;
        let lift = match weights.may_clamp(&source.header) {
            true => weights.lift(wild.tame(source.open()?), temperature, isa)?,
            false => Lift::Nothing,
        };
        let mut header = weights.header(&source.name, &source.header, lift)?;
        // Only marginals rest on this sum, and to find it takes a pass over the graph.
        if temperature > 0.0 && header.hard_span.is_some() {
            header.hard_span = Some(sum_of_spans(&*weights.graph(wild.tame(source.open()?), &header, isa)?)?);
        }
        Ok(GraphModel { source, role: Role::Weighted { weights: weights.into(), header }, wild })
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
        let wild = WildValues::of(&*graph, config.labels)?;
        let graph = wild.tame(graph);
        let (mut warm, mut digest) = (None, String::new());
        if let Some((weights, origin)) = earlier {
            GraphPlan::check_start(&weights, &*graph, config)?;
            digest = origin.name(weights.digests());
            warm = origin.warm(weights, &digest, problem, config);
        }
        let plan = GraphPlan::survey(&*graph, config, warm.as_ref(), seamline_io::chosen_isa()?)?;
        let has_one_class = plan.class_variables.iter().filter(|&&count| count > 0).count() == 1;
        if has_one_class && !options.is_trusted && !source.files().is_empty() {
            return Err(InputError::Invalid(format!(
                "only one class is annotated in {}, so there is nothing to tell apart; annotate the others too. To \
                 learn anyway, give --trust-input",
                source.name
            )));
        }
        let mut record = json!({
            "source": source.name,
            "variables": source.header.variables,
            "tiles": source.header.tiles,
            "class_variables": plan.class_variables,
            "problem_digest": problem,
            "warm_start": warm.filter(|_| plan.is_warm()).map(|_| digest),
        });
        if !plan.coded_features.is_empty() {
            record[CODED_KEY] = json!(plan.coded_features);
        }
        if !wild.is_empty() {
            record[WILD_KEY] = json!(wild);
        }
        let survey = GraphSurvey { header: source.header.clone(), plan: plan.into(), record };
        Ok(GraphModel { source, role: Role::Annotated(survey), wild })
    }

    /// Says what its weights are to record in the place of its name.
    pub(super) fn record_source(&mut self, origin: Value) {
        if let Role::Annotated(survey) = &mut self.role {
            survey.record["source"] = origin;
        }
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
        let tamed = if self.wild.is_empty() { 0 } else { self.source.header.piece_bytes() };
        self.source.reading_bytes() + given + tamed
    }

    /// Opens the graph where it was described. Its files must be as they were then.
    pub fn open(&self) -> Result<Arc<dyn Graph>, InputError> {
        let graph = self.wild.tame(self.source.open()?);
        match &self.role {
            Role::Weighted { weights, header } => weights.graph(graph, header, seamline_io::chosen_isa()?),
            Role::Given | Role::Annotated(_) => Ok(graph),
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
    use seamline_learn::Linear;

    use super::*;
    use crate::{Model, NoBlobs, Source, Spec};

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
            let model = Model::Graph(GraphModel::weighted(source, weights, WildValues::default(), 0.0).unwrap().into());
            let spec = Spec::new(Source::Shared(model.into()), Goal::Label, &settings).unwrap();
            spec.program(Arc::new(NoBlobs)).unwrap().needs().open_bytes
        };
        assert!(open_bytes(100_002) >= open_bytes(2) + 100_000 * size_of::<Linear>() as u64);
    }
}
