//! Learning from large scenes, whose tiles take turns.
//!
//! At its turn a tile makes a few sweeps from the cavities that its neighbours last left on its seams, leaves its own
//! there, and forgets the rest. So each scene is still one model, which no tile ever has finished, but a tile has no
//! state, and a round's work is a small share of the scenes. journal/tiles-that-take-turns.md has the other designs.

use seamline_grid_marginals::{Given, Rim, Shortlist, Start, Tile};
use seamline_model::algorithm::{Algorithm, Step, Turn};
use seamline_model::codec::Packed;
use seamline_model::{Effort, InputError, Needs, Record, Round, Side, TileId, Tiling};

use super::tile::Example;
use super::{Squares, Tiles};
use crate::training::{Descent, Phase, Trainer, decode_weights};

/// The most labels that the cavity of a cut edge keeps, in small tiles and in large ones, whose seams matter less.
const ENTRIES_MAX: [usize; 2] = [8, 5];
const LARGE_TILE: usize = 128;
/// The passes of a sweep in a tile's turn, and in a closing round. Each later cycle has twice as many.
const PASSES: u32 = 4;
const CLOSING_PASSES: u32 = 6;
const DOUBLINGS_MAX: u32 = 3;
/// With so many tiles in a round, squares of four share their turn, and with it the blocks of a file that they decode.
const TILES_FOR_SQUARES: u32 = 192;

/// [`Learning`](super::Learning) in turns.
pub struct Rotation {
    job: Tiles,
    descent: Descent,
    /// The weights of the rounds that have no directive yet.
    first_weights: Vec<f32>,
    /// The side, in tiles, of the squares that share a turn.
    square: u64,
    entries: usize,
    /// If only some squares are trained on, the turn of each tile.
    dealt: Vec<u32>,
}

impl Rotation {
    pub(super) fn new(job: Tiles, trainer: Trainer, turns: u32) -> Rotation {
        let square = if job.count() / turns >= TILES_FOR_SQUARES { 2 } else { 1 };
        let entries = job.layout.labels.min(ENTRIES_MAX[usize::from(job.largest().0 >= LARGE_TILE)]);
        let dealt = job.squares.as_ref().map_or(Vec::new(), |squares| deal(&job, squares, turns));
        let turns = dealt.iter().max().map_or(turns, |last| last + 1);
        Rotation {
            job,
            entries,
            first_weights: trainer.weights(&[]),
            descent: Descent { trainer, turns },
            square,
            dealt,
        }
    }

    /// Each run of as many squares as there are turns has every turn once, from one that a hash picks. So any part of
    /// the scenes has about as much to do in every round, and every round has some of each part.
    fn turn_of(&self, tile: TileId) -> u32 {
        if let Some(&turn) = self.dealt.get(tile.0 as usize) {
            return turn;
        }
        let (part, tile) = self.job.locate(tile);
        let (row, column) = part.tiling.position(tile);
        let squares = Tiling::new(part.tiling.shape(), part.tiling.edge() * self.square).expect("they are fewer");
        let number = u64::from(part.first) / self.square.pow(2)
            + u64::from(squares.at(row / self.square, column / self.square).0);
        let turns = u64::from(self.descent.turns);
        ((number + ((number / turns).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32)) % turns) as u32
    }

    /// How many passes a tile makes in a round, or `None` if it is not its turn.
    fn passes(&self, turn: &Turn<'_, Self>) -> Option<u32> {
        let passes = match self.descent.phase(turn.round) {
            _ if turn.record.note => None,
            Phase::Turn(number) => (number == self.turn_of(turn.tile)).then_some(PASSES),
            Phase::Closing => Some(CLOSING_PASSES),
        };
        // With many classes the features are most of a turn's cost, and the beliefs take longer to agree.
        let doublings = self.descent.cycle(turn.round) << u32::from(self.job.has_palettes);
        passes.map(|passes| (self.job.sweeps * passes) << doublings.min(DOUBLINGS_MAX))
    }

    /// The cavities of the free or the informed inference in a border, which has those of both, in the tile's lanes.
    fn cavities(&self, border: &[u8], which: usize, tile: Tile<'_>, side: Side) -> Vec<f32> {
        let (lanes, chains) = (self.job.lanes(), if side.is_upright() { tile.height } else { tile.width });
        let mut cavities = vec![0.0; chains * lanes];
        let lists = Shortlist::all_in(&border[which * border.len() / 2..], self.entries);
        for (chain, (cavity, list)) in cavities.chunks_exact_mut(lanes).zip(lists).enumerate() {
            let palette = tile.palette_at(side, chain);
            for (label, weight) in list.entries() {
                let lane = palette.map_or(Some(label.into()), |palette| palette.iter().position(|&it| it == label));
                lane.into_iter().for_each(|lane| cavity[lane] = weight);
            }
        }
        cavities
    }

    fn append(&self, cavities: &[f32], tile: Tile<'_>, side: Side, border: &mut Vec<u8>) {
        for (chain, cavity) in cavities.chunks_exact(self.job.lanes()).enumerate() {
            let palette = tile.palette_at(side, chain);
            let labels = (0..=u8::MAX).map(|lane| palette.map_or(lane, |palette| palette[usize::from(lane) % 16]));
            Shortlist::write(labels.zip(cavity.iter().copied()), self.entries, border);
        }
    }
}

/// Deals the squares to the turns in the order of their lots. The tiles of a square share its turn, and with it the block
/// of a file that they decode.
fn deal(job: &Tiles, squares: &Squares, turns: u32) -> Vec<u32> {
    let mut squares = squares.all.clone();
    squares.sort_unstable_by_key(|square| (square.lot(), *square));
    let (mut dealt, mut turn) = (vec![None; job.count() as usize], 0);
    for square in squares {
        let part = &job.parts[square.scene as usize];
        let tiles = part.tiles_in(square).filter_map(|number| job.tile_numbered(number));
        let new: Vec<_> = tiles.filter(|tile| dealt[tile.0 as usize].is_none()).collect();
        new.iter().for_each(|tile| dealt[tile.0 as usize] = Some(turn));
        turn = (turn + u32::from(!new.is_empty())) % turns;
    }
    dealt.into_iter().map(|turn| turn.expect("each tile touches a square")).collect()
}

impl Algorithm for Rotation {
    /// The [`Shortlist`]s of the free inference's cavities, and then the informed one's. Empty until there are any.
    type Border = Packed;
    type State = ();
    /// Whether the tile has turned out to be far from all annotations.
    type Note = bool;
    type Policy = Descent;

    fn policy(&self) -> &Descent {
        &self.descent
    }

    fn tiles(&self) -> u32 {
        self.job.count()
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.job.neighbours(tile)
    }

    fn needs(&self) -> Needs {
        let (needs, (height, width)) = (self.descent.trainer.needs(self.job.needs()), self.job.largest());
        let border_bytes = (4 * (height + width) * Shortlist::bytes(self.entries)) as u64;
        let older_states = self.descent.trainer.schedule.lag - 1;
        let tile_micros = (height * width * (self.job.layout.features + 64) / 64) as u64;
        Needs { state_bytes: 0, border_bytes, output_bytes: needs.output_bytes + 1, older_states, tile_micros, ..needs }
    }

    fn effort(&self, turn: Turn<'_, Self>) -> Effort {
        match self.passes(&turn) {
            Some(passes) => Effort::Awake { micros: 1000 * (8 + passes), reads: true },
            None if turn.round == 0 || turn.tile.0 == 0 => Effort::Awake { micros: 10, reads: false },
            None if turn.record.note => Effort::Asleep,
            None => Effort::Waiting,
        }
    }

    fn expect(&self, tile: TileId, round: Round) {
        if !matches!(self.descent.phase(round), Phase::Turn(number) if number != self.turn_of(tile)) {
            let (part, tile) = self.job.locate(tile);
            part.scene.expect(part.tiling.rect(tile).grown(self.job.recipe.margin() as u64, part.scene.extent()));
        }
    }

    fn advance(&self, turn: Turn<'_, Self>) -> Result<Option<Step<Self>>, InputError> {
        let passes = self.passes(&turn);
        if passes.is_none() && turn.round > 0 && turn.tile.0 > 0 {
            // A tile that slept would not be asked at its turn, unless the weights had changed.
            return Ok((!turn.record.note).then(|| Step::<Self> { record: turn.record, ..Default::default() }));
        }
        let (part, tile) = self.job.locate(turn.tile);
        let sides: Vec<Side> = self.job.sides(turn.tile).map(|(side, _)| side).collect();
        let weights =
            if turn.directive.0.is_empty() { self.first_weights.clone() } else { decode_weights(&turn.directive.0) };
        let mut record = Record { output: Trainer::output(turn.tile, &weights), ..turn.record };
        record.borders.resize(sides.len(), Packed::default());
        let Some(passes) = passes else { return Ok(Some(Step::<Self> { record, ..Default::default() })) };
        let Some(example) = Example::read(&self.job, part, part.tiling.rect(tile))? else {
            return Ok(Some(Step::<Self> { record: Record { note: true, ..record }, ..Default::default() }));
        };

        let mut borders = vec![Vec::new(); sides.len()];
        let (_, mut sums) = example.visit(&weights, |which, tile, scores, beliefs| {
            let [mut incoming, mut published] = [Rim::default(), Rim::default()];
            for (i, &side) in sides.iter().enumerate().filter(|(_, side)| example.is_joined(**side)) {
                incoming[side as usize] = self.cavities(turn.inbox.get(i).map_or(&[], |it| &it.0), which, tile, side);
                published[side as usize] = self.cavities(&record.borders[i].0, which, tile, side);
            }
            let given = Given {
                incoming: &incoming,
                bounding: None,
                published: Some(&published),
                start: Start::State(&[]),
                passes,
                statistics: true,
                keeps_state_above: f64::INFINITY,
            };
            let (outcome, outgoing) = self.job.inference.run_given(tile, given, scores, beliefs);
            sides
                .iter()
                .zip(&mut borders)
                .for_each(|(&side, border)| self.append(&outgoing[side as usize], tile, side, border));
            outcome
        });
        sums.border_bytes = borders.iter().map(|border| border.len() as u64).sum();
        record.borders = borders.into_iter().map(|border| Packed(border.into())).collect();
        Ok(Some(Step::<Self> { record, state: (), transient_sums: sums }))
    }
}
