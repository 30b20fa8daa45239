//! Marginals, and a bound on log Z, as a [`Program`].
//!
//! Put the variables in any order. Conditioning on less never lowers an entropy, so for weights that add up to 1 over
//! the clusters that eliminate each variable `v`,
//!
//! ```text
//! entropy(x) = sum over v of entropy(v | all later ones) <= sum over clusters f of weight_f * entropy(v | head_f)
//! ```
//!
//! With this in place of the entropy, the relaxation's dual bounds log Z, for any messages. It is exact when no bucket
//! is split: on a tree in any tiles, and on a graph of one tile whose junction tree is small enough. With no room for
//! clusters it is the tree-reweighted bound. A graph with counting numbers of its own gets [`relax`] instead.

mod buckets;
mod judge;
mod order;
mod pace;
mod packing;
mod tile;

use std::sync::Arc;

use bytes::Bytes;
use seamline_model::graph::{Graph, OUTPUT_BYTES_PER_VARIABLE, Piece, SCORE_MAX, Table, encode_marginals};
use seamline_model::report::Digest;
use seamline_model::{InputError, Needs, Program, Record, Round, Step, TileId, Turn, Verdict, codec};
use serde::{Deserialize, Serialize};

use self::judge::Tally;
use self::pace::Pace;
use self::packing::Packing;
use self::tile::Tile;
use crate::ending;
use crate::relaxation::{Visit, relax_finely, relax_needs};
use crate::scores::{extra_bits, is_forbidden};

use crate::vectors::LANE_BYTES;
use crate::whole::Whole;

/// In the solver's units, a temperature is about 2^this if the scores leave room, and never above 2^48.
const TEMPERATURE_BITS: u32 = 32;
const TEMPERATURE_MAX: f64 = (1u64 << 48) as f64;

/// Everything, besides the graph and its tiles, that decides the marginals.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MarginalsConfig {
    /// The marginals are those of `exp(score / temperature)`, in the model's own units.
    pub temperature: f64,
    /// The most by which neighbouring beliefs may differ in any label when the job ends.
    pub tolerance: f64,
    /// The round after which it must.
    pub max_rounds: u32,
    /// The rounds without progress after which it has stalled, if not as many as the judge thinks right.
    pub patience: Option<u32>,
}

impl Default for MarginalsConfig {
    fn default() -> Self {
        MarginalsConfig { temperature: 1.0, tolerance: 1e-4, max_rounds: 1000, patience: None }
    }
}

/// The solver's units: the bits that it adds to the model's, and the temperature in them.
#[derive(Clone, Copy)]
struct Scale {
    extra_bits: u32,
    temperature: f64,
}

impl Scale {
    /// Checks a temperature in the model's own units. Only a small graph's scores are known to leave room for more bits.
    fn new(given: f64, fraction_bits: u32, whole: Option<&Whole>) -> Result<Scale, InputError> {
        let (least, temperature) = (extra_bits(fraction_bits), given * (1u128 << fraction_bits) as f64);
        if !(temperature > 0.0 && temperature * f64::from(1 << least) <= TEMPERATURE_MAX) {
            let most = TEMPERATURE_MAX / (1u128 << (fraction_bits + least)) as f64;
            let range = if temperature > 0.0 { format!("up to {most}") } else { "above 0".into() };
            return Err(InputError::Invalid(format!("the temperature is {given}; give a number {range}")));
        }
        let wanted = TEMPERATURE_BITS.saturating_sub((temperature as u64).max(1).ilog2());
        let extra_bits = whole.map_or(0, |whole| spare_bits(&whole.piece).min(wanted)).max(least);
        Ok(Scale { extra_bits, temperature: temperature * (1u64 << extra_bits) as f64 })
    }
}

/// A region graph and the config for its marginals.
pub struct Marginals {
    graph: Arc<dyn Graph>,
    config: MarginalsConfig,
    scale: Scale,
    packing: Packing,
}

impl Marginals {
    /// Checks the config. A small graph is read here, and a large one not at all.
    pub fn new(graph: Arc<dyn Graph>, config: MarginalsConfig) -> Result<Marginals, InputError> {
        ending::check(config.tolerance, config.max_rounds)?;
        let (header, whole) = (graph.header(), Whole::read(&*graph)?);
        let scale = Scale::new(config.temperature, header.fraction_bits, whole.as_ref())?;
        let packing = match whole {
            Some(whole) if !header.has_counts => Packing::best(&*graph, &whole.piece)?,
            _ => Packing::unplanned(header),
        };
        Ok(Marginals { graph, config, scale, packing })
    }

    /// The same job as it would be run on a graph that is not small.
    pub fn as_if_large(self) -> Marginals {
        Marginals { packing: Packing::unplanned(self.graph.header()), ..self }
    }

    /// Whether one sweep gives the exact answer.
    fn is_exact(&self) -> bool {
        self.tiles() == 1 && self.packing.cost.is_some_and(|cost| cost.splits == 0)
    }

    fn pace(&self, round: Round) -> Pace {
        Pace::of(round, self.tiles(), self.packing.cost.map(|cost| cost.splits))
    }

    /// A round under the entropy of an elimination order.
    fn eliminate(&self, turn: Turn<'_>, piece: &Piece, neighbours: &[TileId]) -> Step {
        let sweeps = match self.tiles() {
            _ if self.is_exact() => 1,
            1 => 4,
            _ => 2,
        };
        let (buckets, pace) = (self.packing.buckets(piece), self.pace(turn.round));
        Tile::new(turn, piece, neighbours, &buckets, self.scale, pace).run(sweeps, !self.is_exact())
    }

    /// A round under the graph's own counting numbers.
    fn relax(&self, turn: Turn<'_>, piece: &Piece, neighbours: &[TileId]) -> Step {
        let (fraction_bits, temperature) = (self.graph.header().fraction_bits, self.config.temperature);
        let (state, borders, inbox) = (turn.state, &turn.record.borders[..], turn.inbox);
        let visit = Visit { piece, neighbours, fraction_bits, temperature, sweeps: 4, state, borders, inbox };
        let relaxed = relax_finely(visit, self.scale.extra_bits);
        let extent = piece.extent();
        let sums = Tally {
            dual: relaxed.dual.map_or(0, |dual| (dual / temperature * self.scale.temperature).ceil() as i128),
            terms: extent.link_labels + piece.regions.len() as u64 * extent.table_max,
            is_infeasible: relaxed.dual.is_none(),
            disagreement: relaxed.worst_disagreement.into(),
            links: neighbours.len() as u64,
            ..Tally::default()
        };
        let record = Record {
            borders: relaxed.borders,
            note: codec::encode(&sums),
            output: encode_marginals(piece, &relaxed.variables),
        };
        Step { record, state: relaxed.state, ..Step::default() }
    }
}

/// The bits by which a graph's scores can be scaled up.
fn spare_bits(piece: &Piece) -> u32 {
    let costs = piece.regions.iter().flat_map(|region| match region.table {
        Table::Dense(_) => [0; 2],
        Table::Potts { cost } => [cost; 2],
        Table::Robust { cost, cap } => [cost, cap],
    });
    let entries =
        piece.scores.iter().chain(piece.tables.iter().flatten()).copied().filter(|&entry| !is_forbidden(entry));
    let largest = entries.chain(costs).fold(1, |largest, entry| entry.abs().max(largest));
    (SCORE_MAX / largest).max(1).ilog2()
}

impl Program for Marginals {
    fn tiles(&self) -> u32 {
        self.graph.header().tiles
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.graph.neighbours(tile)
    }

    /// Nothing is ever directed, so this only limits how far tiles run ahead.
    fn lag(&self) -> Round {
        if self.tiles() == 1 { 1 } else { 8 }
    }

    fn needs(&self) -> Needs {
        let (piece, labels) = (self.graph.header().largest, u64::from(self.graph.header().labels_max));
        if self.graph.header().has_counts {
            let needs = relax_needs(self.graph.header());
            return Needs { output_bytes: OUTPUT_BYTES_PER_VARIABLE * piece.own + 4 * piece.labels + 1024, ..needs };
        }
        // Without a plan, each region may have a table of its own, and heads that add up to as much again.
        let guess = 2 * piece.regions * piece.table_max.max(self.packing.tabulated_max);
        let entries = self.packing.cost.map_or(guess, |cost| cost.tile_entries);
        let lanes = piece.link_labels + piece.links * (labels + 1) + entries;
        let earlier_bytes = self.pace(Round::MAX).momentum.map_or(0, |_| LANE_BYTES * lanes);
        let state_bytes = if self.is_exact() { 0 } else { LANE_BYTES * lanes + earlier_bytes + 32 };
        let border_bytes = 2 * LANE_BYTES * piece.cut_link_labels + 32 * piece.cut_links + 1024;
        let output_bytes = OUTPUT_BYTES_PER_VARIABLE * piece.own + 4 * piece.labels + border_bytes;
        Needs {
            workspace_bytes: piece.bytes()
                + 20 * entries
                + 8 * piece.entries
                + 16 * (lanes + piece.labels)
                + 400 * piece.links
                + state_bytes
                + 2 * earlier_bytes
                + 4 * output_bytes,
            state_bytes,
            border_bytes,
            output_bytes,
            tile_micros: (entries + lanes) * if self.is_exact() { 1 } else { 10 },
            ..Needs::default()
        }
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        if self.is_exact() && turn.round > 0 {
            return Ok(None);
        }
        let (piece, neighbours) = (self.graph.read(turn.tile)?, self.neighbours(turn.tile));
        let mut step = if self.graph.header().has_counts {
            self.relax(turn, &piece, &neighbours)
        } else {
            self.eliminate(turn, &piece, &neighbours)
        };
        let (record, before) = (&mut step.record, codec::decode::<Tally>(turn.tally));
        let facts = Tally {
            cut_regions: piece.own_regions().filter(|region| piece.is_cut(region)).count() as u64,
            border_bytes: before.border_bytes + record.borders.iter().map(|border| border.len() as u64).sum::<u64>(),
            digest: Digest::of(&turn.tile.0.to_le_bytes(), &record.output),
            ..Tally::default()
        };
        record.note = codec::encode(&(facts, &record.note));
        Ok(Some(step))
    }

    fn tally(&self, _: TileId, record: &Record, inbox: &[Bytes]) -> Bytes {
        let (facts, note): (Tally, Bytes) = codec::decode(&record.note);
        let sums = if self.graph.header().has_counts {
            codec::decode(&note)
        } else {
            tile::tally(&note, &record.borders, inbox, self.scale)
        };
        codec::encode(&facts.merge(sums))
    }

    fn merge(&self, left: &[u8], right: &[u8]) -> Bytes {
        codec::encode(&codec::decode::<Tally>(left).merge(codec::decode(right)))
    }

    fn judge(&self, round: Round, memo: &[u8], tally: &[u8]) -> Verdict {
        judge::verdict(self.config, self.scale, round, codec::decode(memo), codec::decode(tally))
    }
}
