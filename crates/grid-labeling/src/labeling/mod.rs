//! The labeling job as an [`Algorithm`].

pub(crate) mod post;
pub(crate) mod tile;

use std::sync::Arc;

use bytes::Bytes;
use seamline_model::algorithm::{Algorithm, Step, Turn};
use seamline_model::codec::Packed;
use seamline_model::controller::check_limits;
use seamline_model::{Effort, Grid, InputError, Isa, Label, Needs, OFFSET_BITS, Record, Round, TileId, Tiling};
use serde::{Deserialize, Serialize};

use self::post::{Hosting, Letter, Post, Terms};
use self::tile::{Solver, TileSolver};
use crate::certificate::Certificate;
use crate::config::LabelConfig;
use crate::policy::{LabelPolicy, PartialSums};
use crate::proof::{Edges, PinMask, Statement, TileProof};
use crate::subproblem::EDGE;
use crate::tree::Tree;
use crate::wake::Action;
use crate::{decode_labels, flats, output, seam, units};

/// All that a tile tells one neighbour.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Border {
    pub(crate) seam: seam::Border,
    letters: Vec<Letter>,
}

/// What a tile keeps in its record for itself.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Note {
    pub(crate) pixels: tile::Note,
    hosting: Hosting,
    /// Round 0 notes whether the tile is known to have no data. That serves only to guess at its effort.
    is_void: bool,
}

/// What a tile takes part in.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Role {
    /// Everything, with these sides [held](tile::Turn::held), and perhaps with [fixed](tile::Turn::fixed) labels.
    Beside([bool; 4], Option<crate::proof::Terms>),
    /// Only the tree. Its own pixels are dormant.
    Host,
}

impl Role {
    const FREE: Role = Role::Beside([false; 4], None);
}

/// The most pixels in one tile.
const TILE_PIXELS_MAX: u64 = 1 << 31;

/// The greatest [score shift](Grid::score_shift) with which a tile's sums have room.
const SCORE_SHIFT_MAX: u32 = 16;

/// A grid and the config to label it with.
pub struct Labeling {
    pub(crate) grid: Arc<dyn Grid>,
    /// Its [`Edges`], which the first tile states.
    edges: Bytes,
    policy: LabelPolicy,
    tree: Tree,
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
            lenient_rounds: solver.schedule().lenient_rounds,
            offset_shift: OFFSET_BITS - grid.score_shift(),
            unseen: grid.remainders().unseen.into(),
        };
        Ok(Labeling { edges: Edges::of(&*grid).encode(), policy, tree: Tree::new(tiling), grid, solver })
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

    /// A tile's record and its neighbours' borders, as far as its pixels care, and the letters in each.
    fn split(
        &self,
        tile: TileId,
        round: Round,
        record: Record<Border, Note>,
        inbox: Vec<Border>,
    ) -> (tile::Record, Vec<seam::Border>, Post) {
        let seams = self.tiling().neighbours(tile).count();
        let [(borders, outbox), (inbox, letters)] = [record.borders, inbox].map(|borders| {
            let (mut borders, letters): (Vec<_>, _) = borders.into_iter().map(|it| (it.seam, it.letters)).unzip();
            borders.truncate(seams);
            (borders, letters)
        });
        let post = Post { tree: self.tree, tile, round, hosting: record.note.hosting, inbox: letters, outbox };
        (Record { borders, note: record.note.pixels, output: record.output }, inbox, post)
    }

    fn split_turn<'a>(&self, role: Role, turn: Turn<'a, Self>) -> (tile::Turn<'a>, Action, Post) {
        let Turn { tile, round, directive, packed_state: kept, .. } = turn;
        let (record, inbox, post) = self.split(tile, round, turn.record, turn.inbox);
        let (surroundings, advice) = (turn.partial_sums.surroundings, post.advice(0));
        let (held, fixed) = if let Role::Beside(held, fixed) = role { (held, fixed) } else { ([false; 4], None) };
        let turn = tile::Turn { tile, round, directive, record, kept, inbox, surroundings, advice, held, fixed };
        let action = if role == Role::Host { Action::Sleep } else { self.solver.action(&turn) };
        (turn, action, post)
    }

    /// The output of a visit, with what it says for the map's [proof](crate::proof). It replaces an `earlier` one.
    fn stated(&self, tile: TileId, record: &tile::Record, earlier: &[u8]) -> Result<Bytes, InputError> {
        let pinned = match output::statement(earlier) {
            Some(earlier) => earlier.tile.pinned,
            None => PinMask::of(&*self.grid, self.tiling().rect(tile))?,
        };
        let mut ends: [Bytes; 4] = Default::default();
        for ((side, _), border) in self.tiling().neighbours(tile).zip(&record.borders) {
            ends[side as usize] = border.pixels.clone();
        }
        let statement = Statement {
            tile: TileProof { pinned, ..self.solver.tile_proof(&record.note) },
            ends: self.solver.stated_ends(tile, ends)?,
            edges: if tile == TileId(0) { self.edges.clone() } else { Bytes::new() },
            ..Statement::default()
        };
        Ok(output::with_statement(&record.output, &statement))
    }

    /// A round of a tile's pixels, and of any node of the tree that it hosts. A visit writes its multipliers into `certificate`.
    pub(crate) fn step(
        &self,
        turn: Turn<'_, Self>,
        certificate: Option<&mut Certificate>,
    ) -> Result<Option<Step<Self>>, InputError> {
        self.step_as(Role::FREE, turn, certificate)
    }

    pub(crate) fn step_as(
        &self,
        role: Role,
        turn: Turn<'_, Self>,
        certificate: Option<&mut Certificate>,
    ) -> Result<Option<Step<Self>>, InputError> {
        if turn.round == 0 {
            let borders = vec![Border::default(); self.tree.neighbours(turn.tile).len()];
            let note = Note { is_void: self.grid.is_void(self.tiling().rect(turn.tile))?, ..Note::default() };
            return Ok(Some(Step::<Self> {
                record: Record { borders, note, ..Record::default() },
                ..Default::default()
            }));
        }
        let (turn, action, mut post) = self.split_turn(role, turn);
        let (schedule, distances) = (self.solver.schedule(), &self.solver.scale().distances);
        let wide_blocks = flats::wide_blocks((self.tiling().edge() as usize).div_ceil(EDGE), schedule.wide_blocks);
        let terms = Terms {
            distances,
            wide_pixels: (wide_blocks * EDGE * EDGE) as u64,
            precision: schedule.cell_precision,
            flows_max: self.solver.scale().flows_max,
        };
        let (has_hosted, earlier) = (post.host(terms), turn.record.output.clone());
        let step = match action {
            Action::Sleep => has_hosted.then(|| turn.wait()),
            _ => self.solver.advance(turn, certificate)?,
        };
        let Some(tile::Step { mut record, kept, summary, is_lift }) = step else { return Ok(None) };
        if matches!(action, Action::Visit | Action::Lift) {
            record.output = self.stated(post.tile, &record, &earlier)?;
        }
        summary.into_iter().for_each(|summary| post.send_summary(summary));
        if is_lift {
            post.withdraw_summary(0);
        }
        post.tidy();
        let seams = record.borders.into_iter().chain(std::iter::repeat_with(Default::default));
        let borders = seams.zip(post.outbox).map(|(seam, letters)| Border { seam, letters }).collect();
        let record = Record {
            borders,
            note: Note { pixels: record.note, hosting: post.hosting, is_void: false },
            output: record.output,
        };
        Ok(Some(Step::<Self> { record, state: Packed(kept), ..Default::default() }))
    }

    pub(crate) fn effort_as(&self, role: Role, turn: Turn<'_, Self>) -> Effort {
        /// Guesses at a visit, and at the work of a node on a byte of its summaries.
        const PIXELS_A_MICRO: usize = 4;
        const BYTES_A_MICRO: usize = 2;
        if turn.round == 0 || turn.record.note.is_void {
            return Effort::Awake { micros: 1, reads: false };
        }
        let (turn, action, post) = self.split_turn(role, turn);
        let load = post.load();
        if action == Action::Sleep && load.is_none() {
            return Effort::Asleep;
        }
        if action == Action::Wait && load.is_none() && !post.has_sent_advice() {
            return Effort::Waiting;
        }
        let reads = matches!(action, Action::Visit | Action::Lift);
        let pixels = if reads { self.tiling().rect(turn.tile).area() } else { 0 };
        Effort::Awake { micros: (1 + pixels / PIXELS_A_MICRO + load.unwrap_or(0) / BYTES_A_MICRO) as u32, reads }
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
        self.tree.neighbours(tile)
    }

    fn needs(&self) -> Needs {
        let needs = self.solver.needs();
        let stated_bytes = self.edges.len() + PinMask::bytes_max(&*self.grid, self.tiling().rect(TileId(0)));
        Needs { output_bytes: needs.output_bytes + stated_bytes as u64, ..needs }
    }

    fn advance(&self, turn: Turn<'_, Self>) -> Result<Option<Step<Self>>, InputError> {
        let pixels = self.tiling().rect(turn.tile).area() as u64;
        if pixels > TILE_PIXELS_MAX {
            return Err(InputError::Invalid(format!("a tile of {pixels} pixels is too large; choose smaller tiles")));
        }
        self.step(turn, None)
    }

    fn effort(&self, turn: Turn<'_, Self>) -> Effort {
        self.effort_as(Role::FREE, turn)
    }

    fn likely_end(&self) -> Option<Round> {
        Some(self.policy.lenient_rounds).filter(|&round| round > 0)
    }

    fn expect(&self, tile: TileId, round: Round) {
        self.grid.expect(self.tiling().rect(tile));
        if round == 1 {
            self.solver.expect_strips(tile);
        }
    }

    fn partial_sums(&self, tile: TileId, record: Record<Border, Note>, inbox: Vec<Border>) -> PartialSums {
        let (record, inbox, Post { hosting, .. }) = self.split(tile, 0, record, inbox);
        let sums = self.solver.partial_sums(tile, &record, &inbox);
        PartialSums {
            steps: sums.steps + u64::from(hosting.steps),
            border_bytes: sums.border_bytes + hosting.bytes,
            ..sums
        }
    }
}
