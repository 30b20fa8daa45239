//! The labeling job as an [`Algorithm`].

mod limits;
mod palette;
mod policy;
mod record;
mod rounding;
mod searcher;
mod solve;
mod tile;

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_model::algorithm::{Algorithm, Step, Turn};
use seamline_model::controller::check_limits;
use seamline_model::graph::{Graph, Header};
use seamline_model::{InputError, Lockstep, Needs, Record, Round, TileId};

use self::limits::Limits;
use self::policy::{LabelPolicy, PartialSums};
use self::record::{Border, Note};
use self::solve::Kept;
use super::cycles;
use super::scores::{extra_bits, spare_bits, with_room};
use crate::LabelConfig;
use crate::district::{District, Districts, RecentDistricts, is_read_at_once};
use crate::ties::Ties;
use crate::witness::{Excuse, Witness};

/// The rounds that a change of temperature takes to reach the tiles.
const LAG: Round = 4;

/// The most memory and rounds of a labeling that only [looks for a witness](Labeling::finds_allowed).
const TRIAL_BYTES_MAX: u64 = 128 << 20;
const TRIAL_ROUNDS: Round = 24;

/// A region graph and the config to label it with.
pub struct Labeling {
    graph: Arc<dyn Graph>,
    policy: LabelPolicy,
    limits: Limits,
    /// The districts that are searched, and those within which cycles are found.
    districts: Districts,
    cycle_districts: Districts,
    recent_districts: RecentDistricts<District>,
    recent_ties: RecentDistricts<BTreeMap<TileId, Ties>>,
    witness: Witness,
}

/// The joints and cycles of each of a district's tiles, for a job that tightens.
fn plan_cycles(district: District) -> BTreeMap<TileId, Ties> {
    cycles::plan(&district.joined, district.own_regions())
}

impl Labeling {
    /// Checks the config.
    pub fn new(graph: Arc<dyn Graph>, config: LabelConfig) -> Result<Labeling, InputError> {
        check_limits(config.tolerance, config.max_rounds)?;
        let graph = with_room(graph, 0.0);
        let header = graph.header();
        let whole = (is_read_at_once(header) && graph.has_data())
            .then(|| District::read(&*graph, 0..header.tiles))
            .transpose()?;
        let ties = whole.map(|whole| if config.tighten { plan_cycles(whole) } else { BTreeMap::new() });
        let cycle_districts = Districts::new(header);
        let districts = Districts::for_search(header).unwrap_or(cycle_districts);
        let policy = LabelPolicy {
            config,
            variables: header.variables,
            rounding: header.rounding,
            fraction_bits: header.fraction_bits,
            extra_bits: extra_bits(header.fraction_bits).min(spare_bits(header).unwrap_or(0)),
            may_need_witness: may_need_witness(header, districts),
            lag: if header.tiles == 1 { 1 } else { LAG },
        };
        Ok(Labeling {
            limits: Limits::new(header, config.tighten.then_some(cycle_districts), districts, ties.as_ref()),
            witness: Witness::new(header, districts),
            recent_districts: RecentDistricts::default(),
            recent_ties: RecentDistricts::default(),
            graph,
            policy,
            districts,
            cycle_districts,
        })
    }

    /// The memory that [`Labeling::finds_allowed`] takes, or `None` if the graph is too large for it.
    pub(crate) fn trial_bytes(header: &Header) -> Option<u64> {
        let needs = Limits::new(header, None, Districts::for_search(header)?, None).needs;
        let of_tile = needs.state_bytes + 2 * (needs.border_bytes + needs.output_bytes);
        let bytes = needs.workspace_bytes + needs.open_bytes + of_tile.saturating_mul(header.tiles.into());
        (bytes <= TRIAL_BYTES_MAX).then_some(bytes)
    }

    /// Whether a few rounds on this thread find an allowed labeling. The search for a witness sees only what is
    /// forbidden, so it can give up where the scores point the way, as those of an error-correcting code do.
    pub(crate) fn finds_allowed(graph: &Arc<dyn Graph>) -> Result<bool, InputError> {
        if Labeling::trial_bytes(graph.header()).is_none() {
            return Ok(false);
        }
        let labeling = Labeling::new(graph.clone(), LabelConfig { max_rounds: TRIAL_ROUNDS, ..Default::default() })?;
        let mut job = Lockstep::new(&labeling);
        loop {
            let decision = job.step()?;
            if decision.best_round > 0 || decision.ending.is_some() {
                return Ok(decision.best_round > 0);
            }
        }
    }

    /// The same job, whose threads say so while they wait for one that reads the whole graph.
    pub fn excusing(mut self, excuse: Excuse) -> Labeling {
        self.witness.excuse = excuse;
        self
    }

    /// The same job with a smaller window in the search for a witness, so that a test's small graph can have several.
    pub fn in_windows_of(self, bytes: u64) -> Labeling {
        Labeling { witness: self.witness.with_window_of(bytes), ..self }
    }

    /// The same job in districts of at most so many tiles, so that a test's small graph can have several.
    pub fn in_districts_of(self, tiles: u32) -> Labeling {
        let header = self.graph.header();
        let districts = Districts::of_tiles(header, tiles);
        let limits = Limits::new(header, self.policy.config.tighten.then_some(districts), districts, None);
        let policy = LabelPolicy { may_need_witness: may_need_witness(header, districts), ..self.policy };
        let witness = Witness::new(header, districts);
        Labeling { districts, cycle_districts: districts, limits, policy, witness, ..self }
    }
}

/// Districts that each hold the others' labels fixed may never agree on an allowed labeling.
fn may_need_witness(header: &Header, districts: Districts) -> bool {
    header.hard_span.is_some() && !districts.is_whole()
}

impl Algorithm for Labeling {
    type Border = Border;
    type Note = Note;
    type State = Kept;
    type Policy = LabelPolicy;

    fn policy(&self) -> &LabelPolicy {
        &self.policy
    }

    fn tiles(&self) -> u32 {
        self.graph.header().tiles
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        let mut neighbours = self.graph.neighbours(tile);
        // Labels go to a district's searcher and back, and the sides of a cycle may lie in any two of its tiles.
        let district = self.districts.around(tile);
        let searcher = district.start;
        let searched = if tile.0 == searcher { district } else { searcher..searcher + 1 };
        let tied = if self.policy.config.tighten { self.cycle_districts.around(tile) } else { 0..0 };
        neighbours.extend(searched.chain(tied).filter(|&other| other != tile.0).map(TileId));
        neighbours.sort_unstable();
        neighbours.dedup();
        neighbours
    }

    fn needs(&self) -> Needs {
        let needs = self.limits.needs;
        let witness_bytes = if self.policy.may_need_witness { self.witness.bytes(self.graph.header()) } else { 0 };
        Needs { open_bytes: needs.open_bytes.saturating_add(witness_bytes), ..needs }
    }

    fn advance(&self, turn: Turn<'_, Self>) -> Result<Option<Step<Self>>, InputError> {
        let is_hard = self.is_hard(&turn);
        let is_called = turn.partial_sums.is_searching || turn.directive.takes_witness;
        let is_awake = turn.round < tile::FIRST_HARD_ROUND || is_hard || is_called;
        is_awake.then(|| self.run(turn, is_hard)).transpose()
    }

    fn partial_sums(&self, _: TileId, record: Record<Border, Note>, inbox: Vec<Border>) -> PartialSums {
        record.note.complete(&record.borders, &inbox, self.policy.extra_bits)
    }
}
