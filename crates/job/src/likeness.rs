//! A model without its data: all that a program asks of it in order to name neighbours, add up sums and decide rounds.
//!
//! A node of a cluster does those things itself, but must never open a user's input, which may kill it or hang. So its
//! child opens the model, and sends it this.

use std::sync::Arc;

use seamline_model::graph::{Graph, Header, Piece};
use seamline_model::{Grid, Image, InputError, Label, Patch, Pixels, Planes, Rect, Remainders, Scene, Shape, TileId};
use serde::{Deserialize, Serialize};

use crate::{Model, Opened};

/// What an opened model says of itself.
#[derive(Serialize, Deserialize)]
pub struct Likeness(Kind);

#[derive(Serialize, Deserialize)]
enum Kind {
    Grid(EmptyGrid),
    Graph(EmptyGraph),
    Scenes(Vec<EmptyScene>),
    /// A graph that has no files, and may have too many tiles to list. To open it reads nothing.
    Formula,
    Series(Vec<EmptyGrid>),
}

#[derive(Serialize, Deserialize)]
struct EmptyGrid {
    name: String,
    shape: Shape,
    penalty: Option<Vec<u32>>,
    strength_max: u32,
    score_shift: u32,
    can_change: bool,
    remainders: Remainders,
    plane_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct EmptyGraph {
    name: String,
    header: Header,
    neighbours: Vec<Vec<TileId>>,
}

#[derive(Serialize, Deserialize)]
struct EmptyScene {
    name: String,
    extent: Rect,
    bands: usize,
    guide_bands: usize,
}

impl Likeness {
    /// `shared` is the model's description, unless it was uploaded.
    pub(crate) fn of(opened: &Opened, shared: Option<&Model>) -> Likeness {
        let is_formula = shared.is_some_and(|model| model.files().is_empty());
        Likeness(match opened {
            Opened::Grid(grid) => Kind::Grid(EmptyGrid::like(&**grid)),
            Opened::Series(grids) => Kind::Series(grids.iter().map(|grid| EmptyGrid::like(&**grid)).collect()),
            Opened::Graph(_) if is_formula => Kind::Formula,
            Opened::Graph(graph) => Kind::Graph(EmptyGraph::like(&**graph)),
            Opened::Scenes(scenes) => Kind::Scenes(scenes.iter().map(|scene| EmptyScene::like(&**scene)).collect()),
        })
    }

    /// A model that says the same of itself, and of which nothing can be read.
    pub(crate) fn open(self, shared: Option<&Model>) -> Result<Opened, InputError> {
        match self.0 {
            Kind::Grid(grid) => Ok(Opened::Grid(Arc::new(grid))),
            Kind::Series(grids) => Ok(Opened::Series(grids.into_iter().map(|grid| Arc::new(grid) as _).collect())),
            Kind::Graph(graph) => Ok(Opened::Graph(Arc::new(graph))),
            Kind::Scenes(scenes) => {
                Ok(Opened::Scenes(scenes.into_iter().map(|scene| Arc::new(scene) as Arc<dyn Scene>).collect()))
            }
            Kind::Formula => shared.ok_or_else(|| no_data("an upload"))?.open(),
        }
    }
}

fn no_data(name: &str) -> InputError {
    InputError::Invalid(format!("{name} was read in the wrong process; that is a bug in Seamline: please report it"))
}

impl EmptyGrid {
    fn like(grid: &dyn Grid) -> EmptyGrid {
        EmptyGrid {
            name: grid.name().into(),
            shape: grid.shape(),
            penalty: grid.penalty().map(Vec::from),
            strength_max: grid.strength_max(),
            score_shift: grid.score_shift(),
            can_change: grid.can_change(),
            remainders: grid.remainders(),
            plane_bytes: grid.plane_bytes(),
        }
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide what the real model says")]
impl Grid for EmptyGrid {
    fn name(&self) -> &str {
        &self.name
    }

    fn shape(&self) -> Shape {
        self.shape
    }

    fn penalty(&self) -> Option<&[u32]> {
        self.penalty.as_deref()
    }

    fn strength_max(&self) -> u32 {
        self.strength_max
    }

    fn score_shift(&self) -> u32 {
        self.score_shift
    }

    fn trust(&self, _: Rect) -> Result<Vec<u8>, InputError> {
        Err(no_data(&self.name))
    }

    fn has_pins(&self) -> bool {
        false
    }

    fn pins(&self, _: Rect) -> Result<Vec<Option<seamline_model::Label>>, InputError> {
        Err(no_data(&self.name))
    }

    fn can_change(&self) -> bool {
        self.can_change
    }

    fn remainders(&self) -> Remainders {
        self.remainders
    }

    fn read(&self, _: Rect, _: &mut Patch) -> Result<(), InputError> {
        Err(no_data(&self.name))
    }

    fn planes(&self, _: Rect, _: &mut Planes) -> Result<(), InputError> {
        Err(no_data(&self.name))
    }

    fn plane_bytes(&self) -> u64 {
        self.plane_bytes
    }

    fn costs_of_words(&self, _: Rect) -> Result<Option<Vec<f64>>, InputError> {
        Err(no_data(&self.name))
    }

    fn offset(&self, _: Rect) -> Result<i128, InputError> {
        Err(no_data(&self.name))
    }

    fn expect(&self, _: Rect) {}

    fn is_void(&self, _: Rect) -> Result<bool, InputError> {
        Ok(false)
    }

    fn expect_again(&self) {}

    fn may_have_holes(&self, _: Rect) -> bool {
        true
    }
}

impl EmptyGraph {
    fn like(graph: &dyn Graph) -> EmptyGraph {
        let header = graph.header().clone();
        let neighbours = (0..header.tiles).map(|tile| graph.neighbours(TileId(tile))).collect();
        EmptyGraph { name: graph.name().into(), header, neighbours }
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide what the real model says")]
impl Graph for EmptyGraph {
    fn name(&self) -> &str {
        &self.name
    }

    fn header(&self) -> &Header {
        &self.header
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.neighbours[tile.0 as usize].clone()
    }

    fn has_data(&self) -> bool {
        false
    }

    fn read(&self, _: TileId) -> Result<Arc<Piece>, InputError> {
        Err(no_data(&self.name))
    }
}

impl EmptyScene {
    fn like(scene: &dyn Scene) -> EmptyScene {
        EmptyScene {
            name: scene.name().into(),
            extent: scene.extent(),
            bands: scene.bands(),
            guide_bands: scene.guide_bands(),
        }
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide what the real model says")]
impl Image for EmptyScene {
    fn ruled_out(&self, _: Rect) -> Result<Vec<bool>, InputError> {
        Err(no_data(&self.name))
    }

    fn is_blank(&self, _: Rect) -> Result<bool, InputError> {
        Ok(false)
    }

    fn guide(&self) -> Option<Arc<dyn Image>> {
        None
    }

    fn name(&self) -> &str {
        &self.name
    }

    fn extent(&self) -> Rect {
        self.extent
    }

    fn bands(&self) -> usize {
        self.bands
    }

    fn guide_bands(&self) -> usize {
        self.guide_bands
    }

    fn expect(&self, _: Rect) {}

    fn read_bands(&self, _: Rect, _: &mut Pixels) -> Result<(), InputError> {
        Err(no_data(&self.name))
    }

    fn read(&self, _: Rect, _: &mut Pixels) -> Result<(), InputError> {
        Err(no_data(&self.name))
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide what the real model says")]
impl Scene for EmptyScene {
    fn annotations(&self, _: Rect, _: &mut [Label]) -> Result<(), InputError> {
        Err(no_data(&self.name))
    }
}
