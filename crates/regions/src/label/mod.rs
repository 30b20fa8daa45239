//! The labeling job as a [`Program`].

mod judge;
mod limits;
mod palette;
mod record;
mod rounding;
mod scout;
mod settle;
mod tile;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use seamline_model::graph::Graph;
use seamline_model::{InputError, Needs, Program, Record, Round, Step, TileId, Turn, Verdict, codec};
use serde::{Deserialize, Serialize};

use self::judge::{Judge, Tally};
use self::limits::Limits;
use self::scout::SCOUT;
use crate::scores::extra_bits;
use crate::ties::Ties;
use crate::whole::Whole;
use crate::{cycles, ending};

/// Everything, besides the graph and its tiles, that decides a labeling job's answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LabelConfig {
    /// The gap at which the job may end.
    pub tolerance: f64,
    /// The round after which it must.
    pub max_rounds: u32,
    /// The rounds without progress after which it has stalled, if not as many as the judge thinks right.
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
    judge: Judge,
    limits: Limits,
    /// What is known of a small graph as a whole: itself, its tiles' cycles, and the seams that those and the scout add.
    whole: Option<Whole>,
    ties: BTreeMap<TileId, Ties>,
    added_seams: BTreeMap<TileId, Vec<TileId>>,
}

impl Labeling {
    /// Checks the config. A small graph is read here, and a large one not at all.
    pub fn new(graph: Arc<dyn Graph>, config: LabelConfig) -> Result<Labeling, InputError> {
        ending::check(config.tolerance, config.max_rounds)?;
        let whole = Whole::read(&*graph)?;
        Ok(Labeling::with(graph, config, whole))
    }

    /// The same job as it would be run on a graph that is not small, and perhaps too large to keep its messages.
    pub fn as_if_large(self, forgets: bool) -> Labeling {
        let mut large = Labeling::with(self.graph, self.judge.config, None);
        if forgets {
            (large.judge.can_anneal, large.limits.needs.state_bytes) = (false, 0);
        }
        large
    }

    fn with(graph: Arc<dyn Graph>, config: LabelConfig, whole: Option<Whole>) -> Labeling {
        let header = graph.header();
        let tightened = whole.as_ref().filter(|_| config.tighten);
        let ties = tightened.map(|whole| cycles::plan(&whole.piece, whole.piece.regions.iter())).unwrap_or_default();
        let joints = ties.values().flat_map(|ties| &ties.joints);
        let copies = joints.flat_map(|joint| joint.copies.iter().map(|&copy| (joint.home, copy)));
        let scouted = (1..header.tiles).filter(|_| whole.is_some()).map(|tile| (SCOUT, TileId(tile)));
        let mut added_seams: BTreeMap<TileId, Vec<TileId>> = BTreeMap::new();
        for (one, other) in copies.chain(scouted).flat_map(|(one, other)| [(one, other), (other, one)]) {
            added_seams.entry(one).or_default().push(other);
        }
        let limits = Limits::new(header, config.tighten, whole.as_ref(), &ties);
        // A job that anneals is steered closely. Any other only needs room for its stragglers.
        let lag = match header.tiles {
            1 => 1,
            _ if limits.keeps_state() => 4,
            _ => 8,
        };
        let judge = Judge {
            config,
            variables: header.variables,
            fraction_bits: header.fraction_bits,
            extra_bits: extra_bits(header.fraction_bits),
            can_anneal: limits.keeps_state(),
            lag,
        };
        Labeling { graph, judge, limits, whole, ties, added_seams }
    }
}

impl Program for Labeling {
    fn tiles(&self) -> u32 {
        self.graph.header().tiles
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        let mut neighbours = self.graph.neighbours(tile);
        neighbours.extend(self.added_seams.get(&tile).into_iter().flatten());
        neighbours.sort_unstable();
        neighbours.dedup();
        neighbours
    }

    fn lag(&self) -> Round {
        self.judge.lag
    }

    fn needs(&self) -> Needs {
        self.limits.needs
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        self.orders(turn).map(|orders| self.run(turn, orders)).transpose()
    }

    fn tally(&self, _: TileId, record: &Record, inbox: &[Bytes]) -> Bytes {
        codec::encode(&record::tally(record, inbox, self.judge.extra_bits))
    }

    fn merge(&self, left: &[u8], right: &[u8]) -> Bytes {
        codec::encode(&codec::decode::<Tally>(left).merge(codec::decode(right)))
    }

    fn judge(&self, round: Round, memo: &[u8], tally: &[u8]) -> Verdict {
        self.judge.verdict(round, codec::decode(memo), codec::decode(tally))
    }
}
