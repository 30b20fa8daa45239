//! Learning from annotated scenes, as an [`Algorithm`]. Each scene is cut into tiles, exactly as for labeling.

mod focus;
mod kept;
mod palettes;
mod plan;
mod rotation;
mod sequel;
#[cfg(test)]
mod tests;
mod tile;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use seamline_grid_marginals::{Inference, Settings};
use seamline_model::algorithm::{Algorithm, Step, Turn};
use seamline_model::codec::Packed;
use seamline_model::{InputError, Isa, Needs, Scene, Shape, Side, TileId, Tiling};

use crate::census::Square;
use crate::config::FEW_LABELS;
use crate::evidence::{Evidence, needs_of_both};
use crate::features::Recipe;
use crate::layout::Layout;
use crate::matrix::LANES;
use crate::training::{Trainer, digest_of_form};
use crate::weights::EDGE_NATS_MAX;
use crate::{LearnConfig, Objective, annotations};
pub use focus::{Focus, Squares};
use kept::Kept;
pub use plan::Plan;
use rotation::Rotation;
pub use sequel::Earlier;

/// How far borders go in a round. With one sweep a round and strong edges, small tiles swing for ever at 0.85.
const STRIDE: f64 = 0.5;

/// Scenes, and the config to learn from them with. As an algorithm by itself, it has all tiles awake in every round.
pub struct Learning {
    tiles: Tiles,
    trainer: Trainer,
    turns: u32,
    /// The objective of weights that stay as they are, if there is nothing to learn.
    known_objective: Option<f64>,
}

/// All that the tiles need.
struct Tiles {
    /// In the order of their tiles.
    parts: Vec<Part>,
    /// The squares that are trained on, if not all.
    squares: Option<Squares>,
    /// The job then has only the tiles that touch one. These are their numbers among all tiles, in ascending order.
    numbers: Option<Vec<u32>>,
    recipe: Recipe,
    layout: Layout,
    evidence: Evidence,
    sweeps: u32,
    inference: Inference,
    has_palettes: bool,
    isa: Isa,
}

/// A scene with its tiles, which are numbered from `first`.
struct Part {
    scene: Arc<dyn Scene>,
    index: usize,
    tiling: Tiling,
    first: u32,
}

impl Learning {
    /// Checks the config against the plan, which was made for these scenes, and reads none of them.
    pub fn new(
        scenes: Vec<Arc<dyn Scene>>,
        (plan, focus): (&Plan, Option<&Focus>),
        config: &LearnConfig,
        isa: Isa,
    ) -> Result<Learning, InputError> {
        config.check()?;
        let config = &plan.settled(config);
        if !plan.fits(&scenes, config, focus) {
            return Err(InputError::Invalid("the scenes do not fit their description; submit them again".into()));
        }
        let (mut parts, mut tiles) = (Vec::new(), 0u32);
        for (index, scene) in scenes.into_iter().enumerate() {
            let extent = scene.extent();
            let shape = Shape { height: extent.height as u64, width: extent.width as u64, labels: config.labels };
            let too_many =
                || InputError::Invalid("the scenes have too many tiles to number; choose larger tiles".into());
            let tiling = Tiling::new(shape, config.tile()).ok_or_else(too_many)?;
            parts.push(Part { scene, index, tiling, first: tiles });
            tiles = tiles.checked_add(tiling.tiles()).ok_or_else(too_many)?;
        }

        let squares = focus.and_then(Focus::squares);
        let numbers = squares.map(|squares| {
            let numbers = squares.all.iter().flat_map(|&square| parts[square.scene as usize].tiles_in(square));
            Vec::from_iter(BTreeSet::from_iter(numbers))
        });

        let layout = plan.layout(config);
        let evidence = Evidence::new(config, &plan.groups);
        let mut trainer = Trainer {
            schedule: config.schedule(),
            form: digest_of_form(&plan.start.recipe),
            parameters: plan.parameters(config, focus),
            scale: plan.scale(config, focus),
            metric: Box::new(plan.shape.clone()),
            curvatures: layout.curvatures(),
            examples: plan.weighted_examples(config, focus),
            cut_edges: 0,
            keeps_start: plan.keeps_start,
        };
        let turns = config.turns.unwrap_or(1);
        // The likelihood needs the sum over all classes.
        let has_palettes = turns > 1 && config.labels > FEW_LABELS && config.objective() == Objective::Errors;
        let labels = if has_palettes { LANES } else { config.labels };
        // A tolerance of 0 asks for every round, and not for the slow kernel that the very smallest ones need.
        let tolerance = if config.tolerance > 0.0 && turns == 1 { config.tolerance / 2.0 } else { 1e-5 };
        let settings = Settings { labels, temperature: 1.0, cost_max: EDGE_NATS_MAX.into(), tolerance, row_share: 0.5 };
        let tiles = Tiles {
            parts,
            squares: squares.cloned(),
            numbers,
            recipe: plan.start.recipe.clone(),
            layout,
            evidence,
            sweeps: config.sweeps,
            inference: Inference::new(settings, isa).with_stride(STRIDE),
            has_palettes,
            isa,
        };
        trainer.cut_edges = tiles.cut_edges();
        let known_objective = if let Some(&Focus::Nothing { objective }) = focus { Some(objective) } else { None };
        Ok(Learning { tiles, trainer, turns, known_objective })
    }

    /// The program that the config asks for.
    pub fn into_program(self) -> Box<dyn seamline_model::Program> {
        match self.known_objective {
            Some(objective) => Box::new(Kept { trainer: self.trainer, objective }),
            None if self.turns > 1 => Box::new(Rotation::new(self.tiles, self.trainer, self.turns)),
            None => Box::new(self),
        }
    }
}

impl Part {
    /// The numbers of the tiles that touch one of its squares.
    fn tiles_in(&self, square: Square) -> impl Iterator<Item = u32> {
        let rect = square.rect(self.scene.extent()).expect("the focus fits the scenes");
        self.tiling.covering(rect).map(|tile| self.first + tile.0)
    }
}

impl Tiles {
    /// The scene that a tile lies in, and its number there.
    fn locate(&self, tile: TileId) -> (&Part, TileId) {
        let number = self.numbers.as_ref().map_or(tile.0, |numbers| numbers[tile.0 as usize]);
        let part = &self.parts[self.parts.partition_point(|part| part.first <= number) - 1];
        (part, TileId(number - part.first))
    }

    /// The job's tile that has this number among all tiles, if it has that one.
    fn tile_numbered(&self, number: u32) -> Option<TileId> {
        let place = |numbers: &Vec<u32>| numbers.binary_search(&number).ok().map(|place| place as u32);
        self.numbers.as_ref().map_or(Some(number), place).map(TileId)
    }

    fn count(&self) -> u32 {
        let all = || self.parts.last().map_or(0, |last| last.first + last.tiling.tiles());
        self.numbers.as_ref().map_or_else(all, |numbers| numbers.len() as u32)
    }

    /// A tile's neighbours, each with the side that it is on.
    fn sides(&self, tile: TileId) -> impl Iterator<Item = (Side, TileId)> {
        let (part, tile) = self.locate(tile);
        part.tiling.neighbours(tile).filter_map(|(side, other)| Some((side, self.tile_numbered(part.first + other.0)?)))
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.sides(tile).map(|(_, other)| other).collect()
    }

    fn cut_edges(&self) -> u64 {
        if self.numbers.is_none() {
            return self.parts.iter().map(|part| part.tiling.cut_edges()).sum();
        }
        let of_tile = |tile: TileId| {
            let (part, own) = self.locate(tile);
            let (rect, sides) = (part.tiling.rect(own), self.sides(tile).filter(|(side, _)| side.is_first()));
            sides.map(|(side, _)| if side.is_upright() { rect.height } else { rect.width } as u64).sum::<u64>()
        };
        (0..self.count()).map(TileId).map(of_tile).sum()
    }

    /// The labels that inference sees in a pixel.
    fn lanes(&self) -> usize {
        if self.has_palettes { LANES } else { self.layout.labels }
    }

    /// The greatest height and the greatest width of a tile.
    fn largest(&self) -> (usize, usize) {
        let rects = self.parts.iter().map(|part| part.tiling.rect(TileId(0)));
        rects.fold((0, 0), |(height, width), rect| (rect.height.max(height), rect.width.max(width)))
    }

    fn needs(&self) -> Needs {
        let (height, width) = self.largest();
        let inference = needs_of_both(self.inference.needs(height, width), 4);
        let entries = (height * width * self.lanes().next_multiple_of(16)) as u64;
        let annotations = 6 * (height + 2 * annotations::REACH + 2) * (width + 2 * annotations::REACH + 2);
        // The scores and the free beliefs are held while the informed inference runs.
        let own = 8 * entries + annotations as u64 + self.recipe.bytes(height as u64, width as u64);
        Needs {
            workspace_bytes: inference.workspace_bytes + own,
            tile_micros: entries * (self.layout.features as u64 + 200) / 250,
            ..inference
        }
    }
}

impl Algorithm for Learning {
    /// Those of the free and the informed inference.
    type Border = [Bytes; 2];
    type State = Packed;
    type Note = ();
    type Policy = Trainer;

    fn policy(&self) -> &Trainer {
        &self.trainer
    }

    fn tiles(&self) -> u32 {
        self.tiles.count()
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.tiles.neighbours(tile)
    }

    fn needs(&self) -> Needs {
        self.trainer.needs(self.tiles.needs())
    }

    fn advance(&self, turn: Turn<'_, Self>) -> Result<Option<Step<Self>>, InputError> {
        tile::advance(self, turn, 2 * self.tiles.sweeps)
    }
}
