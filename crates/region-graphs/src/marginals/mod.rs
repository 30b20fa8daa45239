//! Marginals, and a bound on log Z, as an [`Algorithm`].
//!
//! Put the variables in any order. Conditioning on less never lowers an entropy, so for weights that add up to 1 over
//! the clusters that eliminate each variable `v`,
//!
//! ```text
//! entropy(x) = sum over v of entropy(v | all later ones) <= sum over clusters f of weight_f * entropy(v | head_f)
//! ```
//!
//! With this in place of the entropy, the relaxation's dual bounds log Z, for any messages. That is the weighted
//! mini-bucket bound (Liu and Ihler, "Bounding the partition function using Hölder's inequality", 2011). It is exact
//! when no bucket is split: on a tree within one district, and in a tile without neighbours whose junction tree is
//! small enough. With no room for clusters it is the tree-reweighted bound.
//!
//! A graph with counting numbers of its own gets the [convex relaxation](crate::relaxation) instead.

mod buckets;
mod order;
mod pace;
mod packing;
mod policy;
mod tile;

use std::sync::Arc;

use seamline_model::algorithm::{Algorithm, Step, Turn};
use seamline_model::controller::check_limits;
use seamline_model::graph::{
    Graph, Header, OUTPUT_BYTES_PER_VARIABLE, Piece, SCORE_MAX, SPAN_MAX, encode_marginals, entropy_worth,
};
use seamline_model::math::exp;
use seamline_model::report::Digest;
use seamline_model::{InputError, Needs, Record, TileId, codec};
use serde::{Deserialize, Serialize};

use self::packing::{Cost, Plan};
use self::policy::{MarginalsPolicy, PartialSums};
use self::tile::{Border, Kept, Note, Tile};
use crate::district::{District, Districts, RecentDistricts, is_read_at_once};
use crate::factor_graph::MESSAGE_BYTES_MAX;
use crate::label::Labeling;
use crate::relaxation::{Purpose, Visit, relax_for, relax_needs};
use crate::scores::{ERROR, TEMPERATURE_MAX, extra_bits, spare_bits, spare_bits_at_one, with_room};
use crate::search::Outcome;
use crate::vectors::LANE_BYTES;
use crate::witness::Witness;

/// In the solver's units, a temperature is about 2^this if the scores leave room.
const TEMPERATURE_BITS: u32 = 32;
/// It is about 2^this if the sums along forbidden entries may not fit anyway. That leaves them 2^27 temperatures.
const CRAMPED_TEMPERATURE_BITS: u32 = 20;
/// With fewer than 2^this, it is worth taking a graph's huge entries out of the way.
const FINE_TEMPERATURE_BITS: u32 = 12;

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
    /// The rounds without progress after which it has stalled, if not as many as usual.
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
    /// Whether a message can carry all that could add up along forbidden entries. If not, the answer is
    /// [checked](PartialSums::ceiling).
    has_room: bool,
}

/// A temperature must have so many units for each rounded factor that acts on a belief, and so many in any case.
/// Rounding then moves a belief by less than about 0.01.
const UNITS_PER_FACTOR: f64 = 16.0;
const TEMPERATURE_UNITS_MIN: f64 = 64.0;
/// The most factors that are taken to act on one belief through others, which is more than a district has.
const ACTING_FACTORS_MAX: f64 = 65536.0;

/// Whether rounding could move a belief at a temperature, which is in the model's units. The errors of a variable's own
/// factors add up, and so do those of the variables that move with it. A region passes on at most
/// `tanh(span / 2 temperature)` of a change, and the sum over ever longer paths is finite only if that outweighs their
/// branching (Dobrushin's condition).
fn is_too_coarse(header: &Header, temperature: f64) -> bool {
    let own = header.couplings.degree as f64 + 1.0;
    let is_hard = header.hard_span.is_some();
    let passed = 1.0 - 2.0 / (1.0 + exp((header.couplings.strongest as f64 / temperature).min(50.0)));
    let has_large_regions = header.largest.links > 2 * header.largest.regions;
    let branches = if has_large_regions { header.variables } else { header.couplings.degree.saturating_sub(1).max(1) };
    let growth = passed * branches as f64;
    let along = if is_hard || growth >= 1.0 { f64::INFINITY } else { 1.0 / (1.0 - growth) };
    let acting = (own * along).min(ACTING_FACTORS_MAX.max(own)).min(header.rounding.terms as f64);
    header.rounding.terms > 0 && temperature < TEMPERATURE_UNITS_MIN.max(UNITS_PER_FACTOR * acting)
}

impl Scale {
    /// Checks a temperature in the model's own units. More bits are used if the scores leave room for them.
    fn new(given: f64, header: &Header) -> Result<Scale, InputError> {
        let fraction_bits = header.fraction_bits;
        let (least, temperature) = (extra_bits(fraction_bits), given * (1u128 << fraction_bits) as f64);
        if !(temperature > 0.0 && temperature * f64::from(1 << least) <= TEMPERATURE_MAX) {
            let most = TEMPERATURE_MAX / (1u128 << (fraction_bits + least)) as f64;
            let range = if temperature > 0.0 { format!("up to {most}") } else { "above 0".into() };
            return Err(InputError::Invalid(format!("the temperature is {given}; give a number {range}")));
        }
        if is_too_coarse(header, temperature) {
            return Err(InputError::Invalid(format!(
                "the graph cannot be rounded more finely than to 1/{}, which is too coarse for a temperature of {given}; \
                 write -inf in place of huge entries, or scale tiny scores up with their temperature",
                1u64 << fraction_bits
            )));
        }
        let spare = (SCORE_MAX as u64 / header.largest.magnitude.max(1)).max(1).ilog2();
        let for_span = spare_bits(header).filter(|&bits| bits >= least);
        let Some(for_sums) = for_span.or(spare_bits_at_one(header)).filter(|&bits| bits >= least) else {
            return Err(InputError::Invalid(format!(
                "the graph's scores add up to more than {} at one variable, which is too much for marginals; scale them down",
                SPAN_MAX >> (fraction_bits + least)
            )));
        };
        let has_room = for_span.is_some();
        let temperature_bits = if has_room { TEMPERATURE_BITS } else { CRAMPED_TEMPERATURE_BITS };
        let wanted = temperature_bits.saturating_sub((temperature as u64).max(1).ilog2());
        let units = |bits: u32| temperature * (1u64 << bits) as f64;
        let is_fine = |&bits: &u32| units(bits) >= f64::from(1 << FINE_TEMPERATURE_BITS);
        let most = spare.min(for_sums);
        let extra_bits = (wanted..most).find(is_fine).unwrap_or(most).max(least);
        // Every message is rounded to a unit, even if no score has been.
        let needed = TEMPERATURE_UNITS_MIN.max(UNITS_PER_FACTOR * (header.couplings.degree as f64 + 1.0));
        if header.rounding.terms == 0 && units(extra_bits) < needed {
            return Err(InputError::Invalid(format!(
                "the graph's scores are too large for a temperature of {given}; give one of {:.1e} or more, or write \
                 -inf in place of huge entries",
                1.1 * given * needed / units(extra_bits)
            )));
        }
        Ok(Scale { extra_bits, temperature: units(extra_bits), has_room })
    }
}

/// A region graph and the config for its marginals.
pub struct Marginals {
    graph: Arc<dyn Graph>,
    policy: MarginalsPolicy,
    scale: Scale,
    districts: Districts,
    plans: RecentDistricts<Plan>,
    /// Known only for a graph that was read at once.
    cost: Option<Cost>,
}

impl Marginals {
    /// Checks the config.
    pub fn new(graph: Arc<dyn Graph>, config: MarginalsConfig) -> Result<Marginals, InputError> {
        check_limits(config.tolerance, config.max_rounds)?;
        if graph.header().largest.magnitude > SCORE_MAX as u64 {
            return Err(InputError::Invalid(format!("{} was not read for marginals; submit it again", graph.name())));
        }
        let graph = with_room(graph, config.temperature);
        let header = graph.header();
        let whole = (is_read_at_once(header) && graph.has_data())
            .then(|| District::read(&*graph, 0..header.tiles))
            .transpose()?;
        let scale = Scale::new(config.temperature, header)?;
        let cost = whole
            .filter(|_| !header.has_counts)
            .map(|whole| Plan::best(header, &whole).unless_refused().map(|plan| plan.cost))
            .transpose()?;
        Ok(Marginals {
            districts: Districts::new(header),
            plans: RecentDistricts::default(),
            policy: MarginalsPolicy {
                config,
                temperature: scale.temperature,
                tiles: header.tiles,
                has_counts: header.has_counts,
                lift: header.rounding.lift,
            },
            graph,
            scale,
            cost,
        })
    }

    /// Whether some unit is fine enough for a temperature, and has room for the graph's sums.
    pub fn has_unit_for(graph: Arc<dyn Graph>, temperature: f64) -> bool {
        let is_ample = |scale: Scale| scale.has_room && scale.temperature >= f64::from(1 << FINE_TEMPERATURE_BITS);
        Scale::new(temperature, with_room(graph, temperature).header()).is_ok_and(is_ample)
    }

    /// The fewest fraction bits at which the rounding of a graph with forbidden entries moves no belief.
    pub fn least_bits(header: &Header, temperature: f64) -> u32 {
        (0..u32::BITS).find(|&bits| !is_too_coarse(header, temperature * f64::from(1u32 << bits))).unwrap_or(u32::BITS)
    }

    /// The same job in districts of at most so many tiles, so that a test's small graph can have several.
    pub fn in_districts_of(self, tiles: u32) -> Marginals {
        Marginals { districts: Districts::of_tiles(self.graph.header(), tiles), cost: None, ..self }
    }

    /// The search for an allowed labeling, if the graph may have none. Messages find only the contradictions that lie
    /// along a tree, and a graph without a labeling has no marginals. So the first tile looks for one in round 0.
    fn witness(&self) -> Option<Witness> {
        let header = self.graph.header();
        header.hard_span.map(|_| Witness::new(header, self.districts))
    }

    /// A round under the entropy of an elimination order.
    fn eliminate(
        &self,
        turn: Turn<'_, Self>,
        piece: &Arc<Piece>,
        neighbours: &[TileId],
    ) -> Result<Step<Self>, InputError> {
        let mut kept = turn.state();
        if turn.packed_state.is_empty() {
            let plan = |district| Plan::best(self.graph.header(), &district);
            kept.packing =
                self.plans.get(&*self.graph, self.districts, piece, plan)?.unless_refused()?.packing(piece).clone();
        }
        Ok(Tile::new(turn, piece, neighbours, kept, self.scale).run())
    }

    /// A round under the graph's own counting numbers.
    fn relax(&self, turn: Turn<'_, Self>, piece: &Piece, neighbours: &[TileId]) -> Step<Self> {
        let (fraction_bits, temperature) = (self.graph.header().fraction_bits, self.policy.config.temperature);
        let messages = &turn.state().messages;
        let [borders, inbox]: &[Vec<_>; 2] =
            &[turn.record.borders, turn.inbox].map(|all| all.into_iter().map(|border| border.counted).collect());
        let visit = Visit { piece, neighbours, fraction_bits, temperature, sweeps: 4, messages, borders, inbox };
        let relaxed = relax_for(Purpose::Marginals, visit, self.scale.extra_bits);
        let extent = piece.extent();
        // This dual has been added up in floats.
        let in_units = |dual: f64| ((dual + ERROR * dual.abs()) / temperature * self.scale.temperature).ceil() as i128;
        let mut note = Note::default();
        note.sums = PartialSums {
            dual: relaxed.dual.map_or(0, in_units),
            terms: extent.link_labels + piece.regions.len() as u64 * extent.table_max,
            is_infeasible: relaxed.dual.is_none(),
            disagreement: relaxed.worst_disagreement.into(),
            summed_looseness: if relaxed.has_stars { 1.0 } else { 0.0 },
            links: neighbours.len() as u64,
            ..PartialSums::default()
        };
        let record = Record {
            borders: relaxed.borders.into_iter().map(Border::from).collect(),
            note,
            output: encode_marginals(piece, &relaxed.variables),
        };
        Step::<Self> {
            record,
            state: Kept { messages: relaxed.messages, ..Kept::default() },
            transient_sums: Default::default(),
        }
    }

    fn needs_for_messages(&self) -> Needs {
        let (piece, labels) = (self.graph.header().largest, u64::from(self.graph.header().labels_max));
        if self.graph.header().has_counts {
            let needs = relax_needs(self.graph.header());
            return Needs { output_bytes: OUTPUT_BYTES_PER_VARIABLE * piece.own + 4 * piece.labels + 1024, ..needs };
        }
        let [kept_entries, entries] = match self.cost {
            Some(cost) => [cost.tile_entries; 2],
            None => Plan::tile_entries_max(self.graph.header(), self.districts),
        };
        let is_exact = self.tiles() == 1 && self.cost.is_some_and(|cost| cost.splits == 0);
        let lanes_with = |entries| piece.link_labels + piece.links * (labels + 1) + entries;
        let lanes = lanes_with(entries);
        // A tile without neighbours keeps the messages of two rounds, for its momentum.
        let message_bytes = if is_exact { 0 } else { LANE_BYTES * lanes_with(kept_entries) };
        let state_bytes = 2 * message_bytes + 5 * (piece.own + piece.ghosts) + 64;
        let planning_bytes = self.districts.bytes(self.graph.header());
        let has_robust = self.cost.map_or(piece.links > 2 * piece.regions, |cost| cost.robust > 0);
        let border_bytes = 2 * LANE_BYTES * piece.cut_link_labels + 32 * piece.cut_links + 1024;
        let output_bytes = OUTPUT_BYTES_PER_VARIABLE * piece.own + 4 * piece.labels + border_bytes;
        Needs {
            workspace_bytes: piece.bytes()
                + 20 * entries
                + 8 * piece.entries
                + 16 * (lanes + piece.labels)
                + 400 * piece.links
                + state_bytes
                + 2 * message_bytes
                + planning_bytes
                + u64::from(has_robust) * MESSAGE_BYTES_MAX
                + 4 * output_bytes,
            open_bytes: self.districts.recent_bytes(self.graph.header()),
            state_bytes,
            border_bytes,
            output_bytes,
            tile_micros: (kept_entries + lanes_with(kept_entries)) * if is_exact { 1 } else { 10 },
            ..Needs::default()
        }
    }
}

impl Algorithm for Marginals {
    type Border = Border;
    type Note = Note;
    type State = Kept;
    type Policy = MarginalsPolicy;

    fn policy(&self) -> &MarginalsPolicy {
        &self.policy
    }

    fn tiles(&self) -> u32 {
        self.graph.header().tiles
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.graph.neighbours(tile)
    }

    fn needs(&self) -> Needs {
        let (header, needs) = (self.graph.header(), self.needs_for_messages());
        // The search is over before its thread needs the workspace for a tile.
        let searching = |witness: Witness| witness.bytes(header).max(Labeling::trial_bytes(header).unwrap_or(0));
        let search_bytes = self.witness().map_or(0, searching).saturating_sub(needs.workspace_bytes);
        Needs { open_bytes: needs.open_bytes.saturating_add(search_bytes), ..needs }
    }

    fn advance(&self, turn: Turn<'_, Self>) -> Result<Option<Step<Self>>, InputError> {
        let before = turn.partial_sums;
        if before.exact_tiles > 0 {
            return Ok(None);
        }
        let witness = self.witness().filter(|_| turn.round == 0 && turn.tile == TileId(0));
        let mut verdict = witness.map(|witness| witness.decide(&*self.graph)).transpose()?;
        if verdict == Some(Outcome::OutOfBudget) && Labeling::finds_allowed(&self.graph)? {
            verdict = Some(Outcome::Found);
        }
        let (piece, neighbours) = (self.graph.read(turn.tile)?, self.neighbours(turn.tile));
        let mut step = if self.graph.header().has_counts {
            self.relax(turn, &piece, &neighbours)
        } else {
            self.eliminate(turn, &piece, &neighbours)?
        };
        let Record { borders, note, output } = &mut step.record;
        note.sums.is_infeasible |= before.is_infeasible || verdict == Some(Outcome::Impossible);
        note.sums.may_be_infeasible = before.may_be_infeasible || verdict == Some(Outcome::OutOfBudget);
        if !self.scale.has_room {
            let entropy = entropy_worth(&piece, self.scale.temperature, self.graph.header().couplings.degree);
            note.sums.ceiling = Some((piece.ceiling << self.scale.extra_bits) + entropy as i128);
        }
        note.sums.cut_regions = piece.own_regions().filter(|region| piece.is_cut(region)).count() as u64;
        note.sums.border_bytes = before.border_bytes + borders.iter().map(codec::size).sum::<u64>();
        note.sums.digest = Digest::of(&piece.tile.0.to_le_bytes(), output);
        Ok(Some(step))
    }

    fn partial_sums(&self, _: TileId, record: Record<Border, Note>, inbox: Vec<Border>) -> PartialSums {
        tile::partial_sums(record.note, &record.borders, &inbox, self.scale)
    }
}
