//! `learn --validate`: held-out scenes, checked before any work, and labeled with the new weights after all of it.
//!
//! Each is an ordinary labeling job, in the same place as the training. So the scores are those that `label` will get.

use std::path::Path;

use seamline_io::graph::GraphSource;
use seamline_job::{About, Form, Goal, ImageSource, Model, SceneSource, Settings, Task, Weighted, read_weights};
use seamline_learn::Confusion;
use seamline_model::{InputError, TileId, Tiling};
use seamline_node::Client;
use seamline_node::api::{Input, JobRequest};
use serde_json::Value;

use super::graph_validation;
use crate::failure::Failure;
use crate::report::Reporter;

pub enum Validation {
    Scenes(SceneSource),
    Graphs(Box<GraphSource>),
}

impl Validation {
    pub fn check(scenes: &str, model: &About) -> Result<Validation, Failure> {
        let checked = || -> Result<_, InputError> {
            if let Form::AnnotatedGraph(survey) = &model.form {
                return graph_validation::check(scenes, survey).map(|source| Validation::Graphs(source.into()));
            }
            let (survey, set) = (model.survey()?, SceneSource::describe(scenes)?);
            survey.plan().check_held_out(&set.open()?).map(|()| Validation::Scenes(set))
        };
        checked().map_err(|error| Failure::BadInput(format!("--validate: {error}")))
    }

    /// Scores the weights in a file.
    pub fn run(self, weights: &Path, client: &Client, reporter: &mut Reporter) -> Result<Value, Failure> {
        let set = match self {
            Validation::Scenes(set) => set,
            Validation::Graphs(source) => return graph_validation::run(*source, weights, client),
        };
        let (weights, scenes) = (read_weights(weights)?, set.open()?);
        let mut confusion = Confusion::new(weights.classes.len());
        for (index, scene) in scenes.iter().enumerate() {
            reporter.step("validating", index as f32 / scenes.len() as f32);
            let model = Model::Weighted(Weighted::new(ImageSource::Scene(set.clone(), index), weights.clone())?);
            let (about, settings) = (model.about(), Settings::new());
            let tiling =
                Tiling::new(about.shape().expect("it is a grid"), Task::new(Goal::Label, &settings, &about)?.tile());
            let request = JobRequest::new(Goal::Label, Input::Described(model.clone().into()), settings);
            let job = client.order(request, &model, false)?.submit(|_| ())?;
            client.follow(job, 1, |_| Ok::<_, Failure>(()))?;

            let (round, tiling) = (client.best(job)?.round, tiling.expect("a job that has run has tiles"));
            for tile in (0..tiling.tiles()).map(TileId) {
                let rect = tiling.rect(tile);
                let labels = seamline_solve::decode_labels(&client.outputs(job, round, vec![tile])?[0], rect);
                let labels = labels.ok_or_else(|| Failure::Failed(format!("the labels of job {job} make no sense")))?;
                let mut annotations = vec![0; rect.area()];
                scene.annotations(rect, &mut annotations)?;
                confusion.add(&annotations, &labels);
            }
            client.forget(job)?;
        }
        Ok(confusion.report())
    }
}
