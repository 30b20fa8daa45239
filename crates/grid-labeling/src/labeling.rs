//! The labeling job as a [`Program`].

use std::sync::Arc;

use bytes::Bytes;
use seamline_model::{
    Decision, Grid, InputError, Isa, Label, Needs, Program, Record, Rect, Round, Step, TileId, Tiling, Turn,
};
use serde::{Deserialize, Serialize};

use crate::controller::{self, Controller, PartialSums};
use crate::tile::{Solver, TileSolver};
use crate::{codec, decode_labels, opening, units};

/// The most pixels in one tile.
const TILE_PIXELS_MAX: u64 = 1 << 31;

/// Everything, besides the model, that decides a labeling job's answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LabelConfig {
    /// The gap at which the job may end.
    pub tolerance: f64,
    /// The round after which it must.
    pub max_rounds: u32,
    /// The rounds without progress after which it has stalled, if not as many as the schedule has.
    pub patience: Option<u32>,
    /// The height and width of a tile, in pixels.
    pub tile: u64,
    /// `false` leaves the tiles unconnected. It is there to show what the multipliers are worth.
    pub multipliers: bool,
}

impl Default for LabelConfig {
    fn default() -> Self {
        LabelConfig { tolerance: 0.001, max_rounds: 1000, patience: None, tile: 256, multipliers: true }
    }
}

/// A grid and the config to label it with.
pub struct Labeling {
    grid: Arc<dyn Grid>,
    controller: Controller,
    pub(crate) solver: Box<dyn Solver>,
}

impl Labeling {
    /// Checks the config against the model, without reading any scores.
    pub fn new(grid: Arc<dyn Grid>, config: LabelConfig) -> Result<Labeling, InputError> {
        let invalid = |why: String| Err(InputError::Invalid(why));
        if !(config.tolerance >= 0.0 && config.tolerance.is_finite()) {
            return invalid(format!("the tolerance is {}; give a number from 0 up, such as 0.001", config.tolerance));
        }
        if config.max_rounds == 0 || config.tile == 0 {
            return invalid("the round limit and the tile size must each be at least 1".into());
        }
        let tiling = Tiling::of(&*grid, config.tile)?;
        let solver = solver(&grid, tiling, config, Isa::best());
        Ok(Labeling { controller: Controller { config, tiling, shift: solver.shift() }, grid, solver })
    }

    /// The same job on other instructions.
    pub fn with_isa(self, isa: Isa) -> Labeling {
        Labeling { solver: solver(&self.grid, self.controller.tiling, self.controller.config, isa), ..self }
    }

    /// Its tiles.
    pub fn tiling(&self) -> Tiling {
        self.controller.tiling
    }

    /// All labels, row by row, from every tile's output. For grids that fit in memory.
    pub fn assemble(&self, outputs: &[Bytes]) -> Vec<Label> {
        let labels =
            |tile: TileId, rect| decode_labels(&outputs[tile.0 as usize], rect).expect("an output of this job");
        self.tiling().assemble(1, labels)
    }
}

fn solver(grid: &Arc<dyn Grid>, tiling: Tiling, config: LabelConfig, isa: Isa) -> Box<dyn Solver> {
    if units::fits_narrow(&**grid) {
        Box::new(TileSolver::<u16>::new(grid.clone(), tiling, config, isa))
    } else {
        Box::new(TileSolver::<u32>::new(grid.clone(), tiling, config, isa))
    }
}

impl Program for Labeling {
    fn tiles(&self) -> u32 {
        self.tiling().tiles()
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.tiling().neighbours(tile).map(|(_, other)| other).collect()
    }

    fn lag(&self) -> Round {
        controller::LAG
    }

    fn needs(&self) -> Needs {
        self.solver.needs()
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        let pixels = self.tiling().rect(turn.tile).area() as u64;
        if pixels > TILE_PIXELS_MAX {
            return Err(InputError::Invalid(format!("a tile of {pixels} pixels is too large; choose smaller tiles")));
        }
        self.solver.advance(turn, None)
    }

    /// Round 0 reads nothing, and after round 1 most tiles sleep.
    fn expect(&self, tile: TileId, round: Round) {
        // A file's block holds several tiles, and takes as long to fetch as they take to solve.
        const TILES_AHEAD: u32 = 8;
        let later = TileId(tile.0.saturating_add(TILES_AHEAD));
        if round == 1 && later.0 < self.tiles() {
            let rect = self.tiling().rect(later);
            let with_strips = Rect { height: rect.height + opening::REACH, width: rect.width + opening::REACH, ..rect };
            self.grid.expect(with_strips.intersection(self.grid.shape().rect()).expect("it holds the tile"));
        }
    }

    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> Bytes {
        codec::encode(&self.solver.partial_sums(tile, record, inbox))
    }

    fn merge(&self, left: &[u8], right: &[u8]) -> Bytes {
        codec::encode(&codec::decode::<PartialSums>(left).merge(codec::decode(right)))
    }

    fn decide(&self, round: Round, state: &[u8], sums: &[u8]) -> Decision {
        self.controller.decision(round, codec::decode(state), codec::decode(sums))
    }
}
