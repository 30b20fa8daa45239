//! Marginals of a graph that says "forbidden" with one huge number, such as -1e9, which leaves its other scores a coarse unit.
//!
//! Write a labeling's score as `rest - huge * k`, where `k` counts its huge entries. If `huge` exceeds all that the rest
//! and the entropy can make up for, only the labelings with the least `k` have any probability, and their rests decide
//! it. So every such number gives the same marginals, and the least leaves the finest unit.
//!
//! If huge entries only rule out some of each variable's labels, they need exceed no more than what acts on one variable.

use serde::{Deserialize, Serialize};

use super::{Couplings, FORBIDDEN, Graph, Score, Table, top};
use crate::math::ln;
use crate::{InputError, TileId};

/// All labelings with more than the fewest huge entries have a probability below `exp(-this)` together.
const MARGIN_NATS: f64 = 40.0;

/// Raises each entry that is nearer to `-from` than to 0 by `from - to`, in the user's units. The default does nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lift {
    from: u64,
    to: u64,
    /// Whether it may be that every labeling has huge entries.
    may_be_unavoidable: bool,
}

impl Lift {
    /// The greatest lift that keeps a graph's marginals at a temperature, if there is one. This reads every piece.
    pub fn of(graph: &dyn Graph, temperature: f64) -> Result<Option<Lift>, InputError> {
        let header = graph.header();
        let from = header.largest.magnitude.div_ceil(1 << header.fraction_bits);
        let huge = (from << header.fraction_bits) as Score;
        // An entry may have been rounded by a unit.
        let rest = |entry: Score| if entry <= -huge / 2 { entry + huge } else { entry }.unsigned_abs() as u128 + 1;
        let most = |entries: &[Score]| entries.iter().filter(|&&it| it != FORBIDDEN).map(|&it| rest(it)).max();
        let (mut sum, mut greatest, mut entropy) = (0, 0, 0.0);
        let mut has_ways_out = header.hard_span.is_none();
        for tile in (0..header.tiles).map(TileId) {
            let piece = graph.read(tile)?;
            let of_tables: Vec<u128> = piece.tables.iter().map(|table| most(table).unwrap_or(0)).collect();
            let of_regions = piece.own_regions().map(|region| match region.table {
                Table::Dense(table) => of_tables[table as usize],
                Table::Potts { cost } => rest(-cost),
                Table::Robust { cost, cap } => rest(-cap) + rest(-cost) * region.scope.len() as u128,
            });
            for rest in piece.own_scores().filter_map(most).chain(of_regions) {
                sum += rest;
                greatest = rest.max(greatest);
            }
            let mut factors = piece.own_scores().chain(piece.tables.iter().map(Vec::as_slice));
            has_ways_out &= factors.all(|entries| top(entries) > -huge / 2);
            entropy += piece.own_variables().iter().map(|variable| ln(variable.labels.into())).sum::<f64>();
        }
        let beyond = |rest: u128, entropy: f64| {
            (2.0 * ((rest >> header.fraction_bits) as f64 + 1.0 + temperature * (entropy + MARGIN_NATS))).ceil() as u64
        };
        let mut lift = Lift { from, to: beyond(sum, entropy), may_be_unavoidable: true };
        let Couplings { degree, strongest, .. } = header.couplings;
        let at_one = 2 * greatest + u128::from(degree) * (u128::from(strongest) + 1);
        let to = beyond(at_one, ln(header.variables as f64 * f64::from(header.labels_max)));
        if has_ways_out && to < lift.to {
            lift = Lift { from, to, may_be_unavoidable: false };
        }
        Ok((lift.to < from / 2).then_some(lift))
    }

    /// A score as the lifted graph has it.
    pub fn apply(self, score: f64) -> f64 {
        if score <= -(self.from as f64) / 2.0 { score + (self.from - self.to) as f64 } else { score }
    }

    /// A bound on the given graph's log Z, from one on the lifted graph's. No rest reaches `to / 2`, so a bound that is
    /// nearer to `-k * to` than to any higher multiple proves that every labeling has `k` huge entries.
    pub fn undo(self, log_z_bound: f64, temperature: f64) -> f64 {
        let count = (-log_z_bound * temperature / self.to as f64).round();
        if !self.may_be_unavoidable || count <= 0.0 {
            return log_z_bound;
        }
        let raised = count * (self.from - self.to) as f64 / temperature;
        log_z_bound - raised * (1.0 - 8.0 * f64::EPSILON)
    }
}
