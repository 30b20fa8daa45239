//! From the tiles' outputs to a file. The task says what the outputs are, and OUT's ending picks the format.

mod array;
mod confidence;
mod graph;
mod painter;
mod raster;
mod weights;

use std::path::PathBuf;

use seamline_io::OutputError;
use seamline_model::{Rect, TileId};
use seamline_raster::Content;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{About, Form, Goal, Model, Task};

/// Where a result is to go, and how much of it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Destination {
    /// OUT.
    pub path: PathBuf,
    /// Only these pixels, which lie inside the grid.
    pub window: Option<Rect>,
    /// Only this piece of a result that another machine has claimed, and will publish.
    pub piece: Option<Piece>,
}

/// One of the [pieces](Sink::pieces) of a result.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Piece {
    attempt: u32,
    rect: Rect,
}

/// A result on its way to a file. Nothing shows there until it is published.
pub trait Sink: Send {
    /// The tiles whose outputs it needs, in the order that suits it.
    fn tiles(&self) -> Vec<TileId>;

    /// Takes the output of the next tile.
    fn write(&mut self, tile: TileId, output: &[u8]) -> Result<(), OutputError>;

    /// The pieces that other machines could write, if it comes in pieces. Each is complete once its tiles have come.
    fn pieces(&mut self) -> Result<Vec<Destination>, OutputError> {
        Ok(Vec::new())
    }

    /// Leaves out a piece that another machine has written. This comes before [`Sink::tiles`].
    fn skip(&mut self, _written: &Destination) {}

    /// Puts the file in place, and returns a line that says so. `report` is the event that the result belongs to.
    fn publish(self: Box<Self>, report: &Value) -> Result<String, OutputError>;
}

type Claimed = Result<Box<dyn Sink>, OutputError>;

impl Destination {
    /// All of a result.
    pub fn whole(path: impl Into<PathBuf>) -> Destination {
        Destination { path: path.into(), ..Destination::default() }
    }

    /// Whether OUT is a GeoTIFF, a VRT or a Zarr store.
    pub fn is_raster(&self) -> bool {
        seamline_raster::is_raster(&self.path.to_string_lossy())
    }

    /// Makes sure, before any work, that the result of this task can be written here.
    pub fn claim(&self, task: &Task, model: &About) -> Claimed {
        match (task, &model.form) {
            (Task::LabelGrid(_) | Task::GridMarginals(_), Form::Grid(_)) => self.claim_for_grid(task, model),
            (Task::LearnScenes(config), Form::Scenes(survey)) => weights::claim_for_scenes(self, config, survey),
            (Task::LearnGraph(config), Form::AnnotatedGraph(survey)) => weights::claim_for_graph(self, config, survey),
            (Task::LabelGraph(_), Form::Graph(header)) => graph::claim_labels(self, header),
            (Task::GraphMarginals(_), Form::Graph(header)) => graph::claim_marginals(self, header),
            _ => Err(OutputError::Unusable(format!("{} is not a model that this task takes", model.name))),
        }
    }

    /// The same for a raster that says how sure the result is of each pixel.
    pub fn claim_confidence(&self, task: &Task, model: &Model) -> Claimed {
        let opened = model.open().map_err(|why| OutputError::Unusable(why.to_string()))?;
        let about = model.about();
        match (task, opened.grid().zip(task.tiling(&about))) {
            (Task::LabelGrid(_), Some((grid, tiling))) => confidence::claim(self, task, &about, tiling, grid.clone()),
            (Task::GridMarginals(_), Some((_, tiling))) => {
                raster::claim(self, task, &about, tiling, Content::Confidence)
            }
            _ => {
                Err(OutputError::Unusable("--confidence is for the labels or marginals of a grid; leave it out".into()))
            }
        }
    }

    fn claim_for_grid(&self, task: &Task, model: &About) -> Claimed {
        let tiling = task.tiling(model).expect("a job that has a program has tiles");
        if !self.is_raster() {
            return array::claim(self, task, model, tiling);
        }
        let labels = tiling.shape().labels;
        let content = if task.goal() == Goal::Label { Content::Labels(labels) } else { Content::Marginals(labels) };
        raster::claim(self, task, model, tiling, content)
    }

    /// The error for an output that does not decode.
    fn garbled(&self, tile: TileId) -> OutputError {
        let why = format!("the output of tile {} makes no sense; is the cluster this version?", tile.0);
        OutputError::Failed { path: self.path.display().to_string(), cause: std::io::Error::other(why) }
    }
}
