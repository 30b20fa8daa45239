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
use seamline_model::graph::Graph;
use seamline_model::{InputError, Needs, Record, Round, TileId};
use serde::{Deserialize, Serialize};

use self::limits::Limits;
use self::policy::{LabelPolicy, PartialSums};
use self::record::{Border, Note};
use self::solve::Kept;
use crate::cycles;
use crate::district::{District, Districts, RecentDistricts, is_read_at_once};
use crate::scores::{extra_bits, spare_bits};
use crate::ties::Ties;

/// The rounds that a change of temperature takes to reach the tiles.
const LAG: Round = 4;

/// Everything, besides the graph and its tiles, that decides a labeling job's answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LabelConfig {
    /// The gap at which the job may end.
    pub tolerance: f64,
    /// The round after which it must.
    pub max_rounds: u32,
    /// The rounds without progress after which it has stalled, if not as many as usual.
    pub patience: Option<u32>,
    /// Whether to add regions over short frustrated cycles.
    pub tighten: bool,
}

impl Default for LabelConfig {
    fn default() -> Self {
        LabelConfig { tolerance: 0.001, max_rounds: 3000, patience: None, tighten: false }
    }
}

/// A region graph and the config to label it with.
pub struct Labeling {
    graph: Arc<dyn Graph>,
    policy: LabelPolicy,
    limits: Limits,
    districts: Districts,
    surveys: RecentDistricts<Survey>,
}

/// A district, and the joints and cycles of each of its tiles if the job tightens.
struct Survey {
    district: District,
    ties: BTreeMap<TileId, Ties>,
}

impl Survey {
    fn new(district: District, config: LabelConfig) -> Survey {
        let ties =
            if config.tighten { cycles::plan(&district.joined, district.own_regions()) } else { BTreeMap::new() };
        Survey { district, ties }
    }
}

impl Labeling {
    /// Checks the config.
    pub fn new(graph: Arc<dyn Graph>, config: LabelConfig) -> Result<Labeling, InputError> {
        check_limits(config.tolerance, config.max_rounds)?;
        let header = graph.header();
        let whole = (is_read_at_once(header) && graph.has_data())
            .then(|| District::read(&*graph, 0..header.tiles))
            .transpose()?;
        let ties = whole.map(|whole| Survey::new(whole, config).ties);
        // What tightening may add grows with the district.
        let districts = Districts::for_search(header).filter(|_| !config.tighten).unwrap_or(Districts::new(header));
        let factors = i128::from(header.variables) + i128::from(header.tiles) * i128::from(header.largest.regions);
        let policy = LabelPolicy {
            config,
            variables: header.variables,
            remainder: if header.is_coarse() { factors } else { 0 },
            fraction_bits: header.fraction_bits,
            extra_bits: extra_bits(header.fraction_bits).min(spare_bits(header).unwrap_or(0)),
            lag: if header.tiles == 1 { 1 } else { LAG },
        };
        let limits = Limits::new(header, config.tighten, districts, ties.as_ref());
        Ok(Labeling { graph, policy, limits, districts, surveys: RecentDistricts::default() })
    }

    /// The same job in districts of at most so many tiles, so that a test's small graph can have several.
    pub fn in_districts_of(self, tiles: u32) -> Labeling {
        let districts = Districts::of_tiles(self.graph.header(), tiles);
        let limits = Limits::new(self.graph.header(), self.policy.config.tighten, districts, None);
        Labeling { districts, limits, ..self }
    }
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
        let is_joined = |&other: &u32| self.policy.config.tighten || tile.0 == searcher || other == searcher;
        neighbours.extend(district.filter(|&other| other != tile.0).filter(is_joined).map(TileId));
        neighbours.sort_unstable();
        neighbours.dedup();
        neighbours
    }

    fn needs(&self) -> Needs {
        self.limits.needs
    }

    fn advance(&self, turn: Turn<'_, Self>) -> Result<Option<Step<Self>>, InputError> {
        let is_hard = self.is_hard(&turn);
        let is_awake = turn.round < tile::FIRST_HARD_ROUND || is_hard || turn.partial_sums.is_searching;
        is_awake.then(|| self.run(turn, is_hard)).transpose()
    }

    fn partial_sums(&self, _: TileId, record: Record<Border, Note>, inbox: Vec<Border>) -> PartialSums {
        record.note.complete(&record.borders, &inbox, self.policy.extra_bits)
    }
}
