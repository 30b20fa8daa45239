//! The graph that weights make of one with features.

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_model::graph::{
    Couplings, FORBIDDEN, Features, Graph, Header, Lift, Piece, Region, Rounding, SCORE_MAX, Score, Table, top,
};
use seamline_model::{InputError, Isa, TileId};

use super::weights::{GraphWeights, Kind, Term, standardised};
use crate::matrix::{Strided, multiply, padded};

/// Weighted scores count units of 2^-this nats.
pub const FRACTION_BITS: u32 = 20;
/// One nat.
pub const NAT: f64 = (1u64 << FRACTION_BITS) as f64;

/// Weighted scores are clamped to so many units, which is 2^23 nats.
const UNITS_MAX: Score = SCORE_MAX / 2;
/// The same for a graph that is only measured.
const MEASURED_UNITS_MAX: Score = 1 << 56;
/// An entry so many temperatures below all the others has no probability, whatever the entropy.
const OUT_OF_REACH: f64 = 1024.0;

struct Weighted {
    graph: Arc<dyn Graph>,
    weights: GraphWeights,
    header: Header,
    isa: Isa,
    units_max: Score,
}

impl GraphWeights {
    /// The graph with its features turned into scores. `described` is [its header](Self::header) for a job.
    pub fn graph(&self, graph: Arc<dyn Graph>, described: &Header, isa: Isa) -> Result<Arc<dyn Graph>, InputError> {
        let mut header = self.header(graph.name(), graph.header(), described.rounding.lift)?;
        header.hard_span = header.hard_span.and(described.hard_span);
        Ok(Arc::new(Weighted { graph, weights: self.clone(), header, isa, units_max: UNITS_MAX }))
    }

    /// Whether a graph's own entries, times their strengths, may be too large for the unit.
    pub fn may_clamp(&self, given: &Header) -> bool {
        2.0 * given.largest.magnitude as f64 * self.unit_max(given) > UNITS_MAX as f64
    }

    /// The most weighted units that one unit of a graph can become.
    fn unit_max(&self, given: &Header) -> f64 {
        let strength: f64 = self.terms.iter().map(|term| f64::from(term.weight) * f64::from(term.unit)).sum();
        strength.max(1.0) * NAT / (1u64 << given.fraction_bits) as f64
    }

    /// What keeps the clamp from changing the answer at a temperature, which is 0 for a labeling. Nothing is needed if
    /// huge entries only rule out some labels of single variables. This reads every piece, up to four times.
    pub fn lift(&self, graph: Arc<dyn Graph>, temperature: f64, isa: Isa) -> Result<Lift, InputError> {
        let header = self.header(graph.name(), graph.header(), Lift::Nothing)?;
        let mut exact = Weighted { graph, weights: self.clone(), header, isa, units_max: MEASURED_UNITS_MAX };
        let [magnitude, at_one] = exact.measure()?;
        let reach = at_one as f64 + OUT_OF_REACH * temperature * NAT;
        if magnitude < UNITS_MAX as u64 || (exact.header.hard_span.is_none() && 2.0 * reach < UNITS_MAX as f64) {
            return Ok(Lift::Nothing);
        }
        exact.header.largest.magnitude = magnitude;
        // That rules out a floor, which the clamp already is.
        exact.header.hard_span = Some(0);
        if let Some(lift) = Lift::of(&exact, temperature)?.filter(|_| magnitude < MEASURED_UNITS_MAX as u64) {
            exact.header.rounding.lift = lift;
            if exact.measure()?[0] < UNITS_MAX as u64 {
                return Ok(lift);
            }
        }
        exact.header.rounding.lift = Lift::Nothing;
        if let Some(clamp) = Lift::clamp(&exact, UNITS_MAX, temperature)? {
            return Ok(clamp);
        }
        Err(InputError::Invalid(format!(
            "with these weights {} has entries of {:.3e}, and beyond {} they cannot be rounded; write -inf in place \
             of huge entries",
            exact.name(),
            magnitude as f64 / NAT,
            UNITS_MAX >> FRACTION_BITS
        )))
    }

    /// The header of [that graph](Self::graph). Regions with different strengths can no longer share a dense table.
    /// Its `hard_span` says only whether a region forbids something, since the sum is not known until it is measured.
    pub fn header(&self, name: &str, given: &Header, lift: Lift) -> Result<Header, InputError> {
        self.check(name, given)?;
        let mut largest = given.largest;
        largest.magnitude = seamline_model::graph::SCORE_MAX as u64;
        if self.terms.iter().any(|term| term.kind == Kind::Dense && term.ramp.is_some()) {
            largest.entries = largest.regions.saturating_mul(largest.table_max);
        }
        // The weights' own floats are no finer than the unit, so what ties in units counts as a tie.
        let terms = given.variables.saturating_add(largest.links.saturating_mul(given.tiles.into()));
        // The reader has rounded the graph's own entries already, and perhaps more coarsely.
        let terms = terms.saturating_add((given.rounding.terms as f64 * self.unit_max(given)) as u64);
        let is_coarser = given.rounding.terms > 0 && given.fraction_bits < FRACTION_BITS;
        let rounding = Rounding { terms, least_lead: (!is_coarser).into(), lift };
        // Strengths are not known until the features are read. The unit has room for a pull of 2^27 nats.
        let couplings = Couplings { degree: given.couplings.degree, ..Couplings::default() };
        Ok(Header {
            fraction_bits: FRACTION_BITS,
            rounding,
            couplings,
            variable_features: 0,
            region_features: 0,
            largest,
            ..given.clone()
        })
    }

    /// `[own variables][features + 1]`: the standardised features, and a 1 for the bias.
    pub(super) fn inputs(&self, piece: &Piece) -> Vec<f32> {
        let width = self.standardise.len();
        let mut inputs = Vec::new();
        for variable in 0..piece.own {
            let features = piece.features.variables[variable * width..].iter().zip(&self.standardise);
            inputs.extend(features.map(|(&value, &by)| standardised(value, by)));
            inputs.push(1.0);
        }
        inputs
    }

    /// The terms of one of a piece's regions, each with its place among all terms and its factor.
    pub(super) fn factors<'a>(&'a self, piece: &'a Piece, region: usize) -> impl Iterator<Item = (usize, f64)> + Clone {
        let features = &piece.features.regions[region * self.region_features as usize..];
        let applies = move |(_, term): &(usize, &Term)| term.kind == Kind::of(piece.regions[region].table);
        self.terms.iter().enumerate().filter(applies).map(|(place, term)| (place, term.factor(features)))
    }

    /// Scores a piece whose own scores have `given_bits`, for a round of learning.
    pub(super) fn apply(&self, given: &Piece, given_bits: u32, isa: Isa) -> Piece {
        self.apply_rounding(given, given_bits, isa, |units| (units as Score).clamp(-UNITS_MAX, UNITS_MAX))
    }

    /// The same with any rounding of scores. Costs are rounded the other way.
    fn apply_rounding(&self, given: &Piece, given_bits: u32, isa: Isa, round: impl Fn(f64) -> Score) -> Piece {
        let layout = self.layout();
        let unit = NAT / (1u64 << given_bits) as f64;
        // `score * factor` units and `nats` more. What is forbidden stays so, and nothing else becomes so.
        let scaled = |score: Score, factor: f64, nats: f32| {
            if score == FORBIDDEN { FORBIDDEN } else { round(score as f64 * factor + f64::from(nats) * NAT) }
        };
        let lanes = padded(layout.labels);
        let inputs = self.inputs(given);
        let mut learned = vec![0.0; given.own * lanes];
        let inputs = Strided { values: &inputs, steps: (layout.features, 1) };
        multiply(isa, inputs, &layout.matrix(&self.vector()), lanes, &mut learned);

        let features = Features { annotations: given.features.annotations.clone(), ..Features::default() };
        let mut piece = Piece {
            tile: given.tile,
            variables: given.variables.clone(),
            own: given.own,
            features,
            ..Piece::default()
        };
        for (scores, learned) in given.own_scores().zip(learned.chunks_exact(lanes)) {
            piece.scores.extend(scores.iter().zip(learned).map(|(&score, &learned)| scaled(score, unit, learned)));
        }
        piece.ceiling = piece.own_scores().map(|scores| i128::from(top(scores))).sum();

        let mut shared = BTreeMap::new();
        for (place, region) in given.regions.iter().enumerate() {
            let terms = self.factors(given, place).map(|(term, factor)| f64::from(self.terms[term].weight) * factor);
            let strength = terms.reduce(|sum, term| sum + term).unwrap_or(1.0);
            let times = |score: Score| scaled(score, unit * strength, 0.0);
            let (table, best) = match region.table {
                Table::Potts { cost } => (Table::Potts { cost: -times(-cost) }, 0),
                Table::Robust { cost, cap } => (Table::Robust { cost: -times(-cost), cap: -times(-cap) }, 0),
                Table::Dense(table) => *shared.entry((table, strength.to_bits())).or_insert_with(|| {
                    let table = piece.add_table(given.tables[table as usize].iter().copied().map(times).collect());
                    (table, piece.top(table))
                }),
            };
            piece.ceiling += if region.owner == piece.tile { best.into() } else { 0 };
            piece.regions.push(Region { table, ..region.clone() });
        }
        piece
    }
}

impl Weighted {
    /// The largest entry, and the most that a label of one variable can gain by its factors' best entries and its regions.
    fn measure(&self) -> Result<[u64; 2], InputError> {
        let (mut magnitude, mut top_max, mut couplings) = (0, 0, Couplings::default());
        for tile in (0..self.header.tiles).map(TileId) {
            let piece = self.read(tile)?;
            let tops = piece.own_scores().chain(piece.tables.iter().map(Vec::as_slice)).map(top);
            top_max = tops.map(Score::unsigned_abs).fold(top_max, u64::max);
            magnitude = magnitude.max(piece.extent().magnitude);
            couplings = couplings.max(piece.couplings());
        }
        Ok([magnitude, couplings.degree.saturating_mul(couplings.strongest).saturating_add(top_max)])
    }
}

impl Graph for Weighted {
    fn name(&self) -> &str {
        self.graph.name()
    }

    fn header(&self) -> &Header {
        &self.header
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.graph.neighbours(tile)
    }

    fn read(&self, tile: TileId) -> Result<Arc<Piece>, InputError> {
        let (piece, given) = (self.graph.read(tile)?, self.graph.header());
        let (lift, most) = (self.header.rounding.lift, self.units_max);
        let round = |units: f64| ((lift.apply(units / NAT) * NAT).ceil() as Score).clamp(-most, most);
        Ok(Arc::new(self.weights.apply_rounding(&piece, given.fraction_bits, self.isa, round)))
    }
}
