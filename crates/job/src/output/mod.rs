//! From the tiles' outputs to a file. The task says what the outputs are, and OUT's ending picks the format.

mod beliefs;
mod graph;
mod labels;
mod weights;

use std::path::PathBuf;

use seamline_io::OutputError;
use seamline_model::{Rect, TileId};
use serde_json::Value;

use crate::{About, Form, Task};

/// Where a result is to go, and how much of it.
#[derive(Clone, Debug, Default)]
pub struct Destination {
    /// OUT.
    pub path: PathBuf,
    /// Only these pixels, which lie inside the grid.
    pub window: Option<Rect>,
}

/// A result on its way to a file. Nothing shows there until it is published.
pub trait Sink: Send {
    /// The tiles whose outputs it needs, in the order that suits it.
    fn tiles(&self) -> Vec<TileId>;

    /// The most bytes in one tile's output, roughly. It sets how many are asked for at once.
    fn output_bytes(&self) -> usize;

    /// Takes the output of the next tile.
    fn write(&mut self, tile: TileId, output: &[u8]) -> Result<(), OutputError>;

    /// Puts the file in place, and returns a line that says so. `report` is the event that the result belongs to.
    fn publish(self: Box<Self>, report: &Value) -> Result<String, OutputError>;
}

impl Destination {
    /// Makes sure, before any work, that the result of this task can be written here.
    pub fn claim(&self, task: &Task, model: &About) -> Result<Box<dyn Sink>, OutputError> {
        match (task, &model.form) {
            (Task::LabelGrid(config), &Form::Grid(shape)) => labels::claim(self, shape, config.tile),
            (Task::LearnScenes(config), Form::Scenes(survey)) => weights::claim(self, config, survey),
            (Task::GridMarginals(_), &Form::Grid(shape)) => beliefs::claim(self, shape, task.tile()),
            (Task::LearnGraph(config), Form::AnnotatedGraph(survey)) => weights::claim_for_graph(self, config, survey),
            (Task::LabelGraph(_), Form::Graph(header)) => graph::claim_labels(self, header),
            (Task::GraphMarginals(_), Form::Graph(header)) => graph::claim_marginals(self, header),
            _ => Err(OutputError::Unusable(format!("{} is not a model that this task takes", model.name))),
        }
    }

    /// The error for an output that does not decode.
    fn garbled(&self, tile: TileId) -> OutputError {
        let why = format!("the output of tile {} makes no sense; is the cluster this version?", tile.0);
        OutputError::Failed { path: self.path.display().to_string(), cause: std::io::Error::other(why) }
    }
}
