//! The labeling job as an [`Algorithm`].

pub(crate) mod tile;

use std::sync::Arc;

use bytes::Bytes;
use seamline_model::algorithm::{Algorithm, Step, Turn};
use seamline_model::codec::Packed;
use seamline_model::controller::check_limits;
use seamline_model::{Grid, InputError, Isa, Label, Needs, OFFSET_BITS, Record, Rect, Round, TileId, Tiling};

use self::tile::{Note, Solver, TileSolver};
use crate::config::LabelConfig;
use crate::policy::{LabelPolicy, PartialSums};
use crate::seam::Border;
use crate::{decode_labels, opening, units};

/// The most pixels in one tile.
const TILE_PIXELS_MAX: u64 = 1 << 31;

/// The greatest [score shift](Grid::score_shift) with which a tile's sums have room.
const SCORE_SHIFT_MAX: u32 = 16;

/// A grid and the config to label it with.
pub struct Labeling {
    grid: Arc<dyn Grid>,
    policy: LabelPolicy,
    pub(crate) solver: Box<dyn Solver>,
}

impl Labeling {
    /// Checks the config against the model, without reading any scores.
    pub fn new(grid: Arc<dyn Grid>, config: LabelConfig) -> Result<Labeling, InputError> {
        check_limits(config.tolerance, config.max_rounds)?;
        if config.tile == 0 {
            return Err(InputError::Invalid("the tile size must be at least 1".into()));
        }
        let score_shift_min = if grid.remainders().is_curved { seamline_model::curve::FINE_BITS } else { 0 };
        let penalty_max = grid.penalty().and_then(|table| table.iter().copied().max()).unwrap_or(1);
        let edges_fit = grid.strength_max().saturating_mul(penalty_max) <= seamline_model::EDGE_UNITS_MAX;
        if !edges_fit || !(score_shift_min..=SCORE_SHIFT_MAX).contains(&grid.score_shift()) {
            return Err(InputError::Invalid(format!("{} was not read for a labeling; submit it again", grid.name())));
        }
        let tiling = Tiling::of(&*grid, config.tile)?;
        let solver = solver(&grid, tiling, config, Isa::best());
        let policy = LabelPolicy {
            config,
            tiling,
            shift: solver.shift(),
            offset_shift: OFFSET_BITS - grid.score_shift(),
            unseen: grid.remainders().unseen.into(),
        };
        Ok(Labeling { policy, grid, solver })
    }

    /// The same job on other instructions.
    pub fn with_isa(self, isa: Isa) -> Labeling {
        Labeling { solver: solver(&self.grid, self.policy.tiling, self.policy.config, isa), ..self }
    }

    /// Its tiles.
    pub fn tiling(&self) -> Tiling {
        self.policy.tiling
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

impl Algorithm for Labeling {
    type Border = Border;
    type Note = Note;
    type State = Packed;
    type Policy = LabelPolicy;

    fn policy(&self) -> &LabelPolicy {
        &self.policy
    }

    fn tiles(&self) -> u32 {
        self.tiling().tiles()
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.tiling().neighbours(tile).map(|(_, other)| other).collect()
    }

    fn needs(&self) -> Needs {
        self.solver.needs()
    }

    fn advance(&self, turn: Turn<'_, Self>) -> Result<Option<Step<Self>>, InputError> {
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
        // The first tiles of a shard follow none that this machine has run, so they can be announced only now.
        let announced = [tile.0, tile.0.saturating_add(TILES_AHEAD)].map(TileId);
        for later in announced.into_iter().filter(|later| round == 1 && later.0 < self.tiles()) {
            let rect = self.tiling().rect(later);
            let with_strips = Rect { height: rect.height + opening::REACH, width: rect.width + opening::REACH, ..rect };
            self.grid.expect(with_strips.intersection(self.grid.shape().rect()).expect("it holds the tile"));
        }
    }

    fn partial_sums(&self, tile: TileId, record: Record<Border, Note>, inbox: Vec<Border>) -> PartialSums {
        self.solver.partial_sums(tile, &record, &inbox)
    }
}
