//! `learn --validate` for region graphs. The held-out graphs are labeled together, as one ordinary job.

use std::path::Path;

use seamline_io::graph::{GraphSource, Options};
use seamline_job::{Goal, GraphModel, GraphSurvey, Model, Settings, read_graph_weights};
use seamline_learn::Confusion;
use seamline_model::graph::decode_labels;
use seamline_model::{InputError, Label, TileId, UNLABELED};
use seamline_node::Client;
use seamline_node::api::{Input, JobRequest};
use serde_json::Value;

use crate::failure::Failure;

/// Learned graphs with many labels can anneal for hundreds of rounds, which mostly improves the bound.
const ROUNDS: u32 = 20;

pub fn check(scenes: &str, survey: &GraphSurvey) -> Result<GraphSource, InputError> {
    let source = GraphSource::describe_all(scenes, Options { needs_features: true, ..Options::default() })?;
    survey.plan().check_held_out(&*source.open()?).map(|()| source)
}

/// Scores the weights in a file, and beside them their variables' scores alone.
pub fn run(source: GraphSource, weights: &Path, client: &Client) -> Result<Value, Failure> {
    let weights = read_graph_weights(weights)?;
    let [mut joint, mut alone] = [(); 2].map(|()| Confusion::new(weights.classes.len()));
    let weighted = GraphModel::weighted(source, weights)?;
    let (graph, model) = (weighted.open()?, Model::Graph(weighted.into()));
    let settings = Settings::from_iter([("max_rounds".into(), ROUNDS.into())]);
    let request = JobRequest::new(Goal::Label, Input::Described(model.clone().into()), settings);
    let job = client.order(request, &model, false)?.submit(|_| ())?;
    client.follow(job, 1, |_| Ok::<_, Failure>(()))?;

    let (round, narrow) = (client.best(job)?.round, |&label: &u32| Label::try_from(label).unwrap_or(UNLABELED));
    for tile in (0..graph.header().tiles).map(TileId) {
        let (piece, output) = (graph.read(tile)?, client.outputs(job, round, vec![tile])?);
        let labels = decode_labels(graph.header(), &output[0]);
        let labels = labels.ok_or_else(|| Failure::Failed(format!("the labels of job {job} make no sense")))?;
        let annotations: Vec<Label> = piece.features.annotations.iter().map(narrow).collect();
        joint.add(&annotations, &labels.values.iter().map(narrow).collect::<Vec<_>>());
        let best = |scores: &[i64]| (0..scores.len()).max_by_key(|&label| scores[label]).unwrap_or(0) as Label;
        alone.add(&annotations, &piece.own_scores().map(best).collect::<Vec<_>>());
    }
    client.forget(job)?;
    let mut report = joint.report();
    report["accuracy_without_regions"] = alone.report()["accuracy"].take();
    Ok(report)
}
