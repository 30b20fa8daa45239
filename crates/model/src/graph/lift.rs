//! A graph that says "forbidden" with huge numbers, such as -1e9, which leave its other scores a coarse unit.
//!
//! Write a labeling's score as `rest - huge * k`, where each entry adds its nearest multiple of `huge` to the whole
//! number `k`. If `huge` exceeds all that the rest and the entropy can make up for, only the labelings with the least `k`
//! have any probability, and their rests decide it. So every such number gives the same marginals, and the least leaves
//! the finest unit. It also puts the labelings in the same order, so a labeling job loses nothing by it either.
//!
//! If huge entries only rule out some of each variable's labels, their sizes do not matter at all. They need exceed no
//! more than what acts on one variable.
//!
//! Other huge losses can be clamped. That only raises scores, so bounds stay true. Whether it changed the answer is
//! known only afterwards: a labeling that pays a clamped entry lies far below the ceiling.

use serde::{Deserialize, Serialize};

use super::{Couplings, FORBIDDEN, Graph, Piece, Score, Table, top};
use crate::math::ln;
use crate::{InputError, TileId};

/// All labelings that a lift makes more likely have a probability below `exp(-this)` together.
const MARGIN_NATS: f64 = 40.0;

/// What brings a graph's huge entries nearer to 0. Its numbers are in the user's units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lift {
    /// Every entry stays as it is.
    #[default]
    Nothing,
    /// No allowed entry stays below minus this.
    Floor(u64),
    /// An entry's nearest multiple of `from` becomes the same multiple of `to`.
    Shrink {
        /// The common measure of the huge entries.
        from: u64,
        /// What takes its place.
        to: u64,
        /// Whether some huge entry is above 0.
        has_gains: bool,
    },
    /// The graph itself clamps huge losses, which may or may not be avoidable.
    Clamp {
        /// A labeling that scores more pays no clamped entry. If the temperature times log Z is more, such labelings
        /// have no probability.
        trusted_above: i64,
    },
}

impl Lift {
    /// The lift that keeps a graph's marginals at a temperature and leaves the least entries, if any helps. A
    /// temperature of 0 is for a labeling. This reads every piece.
    pub fn of(graph: &dyn Graph, temperature: f64) -> Result<Option<Lift>, InputError> {
        let header = graph.header();
        let largest = header.largest.magnitude.div_ceil(1 << header.fraction_bits);
        // People write round numbers, and add up a few masks.
        let measures = (1..=4).map(|parts| largest / parts).chain((3..=9).map(|digits| 10u64.pow(digits)));
        let measures: Vec<u64> = measures.filter(|measure| (1..=largest).contains(measure)).collect();
        let mut rests = vec![0; measures.len()];
        let (mut highest_top, mut lowest_top, mut entropy, mut count_max) = (0, 0, 0.0, 0.0);
        for tile in (0..header.tiles).map(TileId) {
            let piece = graph.read(tile)?;
            for (sum, measure) in rests.iter_mut().zip(&measures) {
                *sum += sum_of_rests(&piece, (measure << header.fraction_bits) as Score);
            }
            for entries in piece.own_scores().chain(piece.tables.iter().map(Vec::as_slice)) {
                (highest_top, lowest_top) = (top(entries).max(highest_top), top(entries).min(lowest_top));
            }
            entropy += entropy_max(&piece);
            count_max = greatest_count(&piece).max(count_max);
        }
        let Couplings { degree, strongest, .. } = header.couplings;
        let heat = heat(temperature, count_max, degree);
        // A labeling's `k` is read off its score, which the solver may round once more, though never beyond 2^-12.
        let margin = 1.0 + if temperature == 0.0 { header.rounding.terms as f64 / 2048.0 } else { 0.0 };
        let beyond = |rest: u128, entropy: f64| {
            (2.0 * ((rest >> header.fraction_bits) as f64 + margin + heat * (entropy + MARGIN_NATS))).ceil() as u64
        };
        // Each lift comes with about the largest entry that it leaves.
        let shrinks = measures.iter().zip(rests).map(|(&from, rest)| {
            let (to, has_gains) = (beyond(rest, entropy), highest_top >= (from << header.fraction_bits) as Score / 2);
            (to.saturating_mul((largest + from / 2) / from), Lift::Shrink { from, to, has_gains })
        });
        let at_one = (highest_top - lowest_top) as u128 + u128::from(degree) * (u128::from(strongest) + 1);
        let floor = beyond(at_one, ln(header.variables as f64 * f64::from(header.labels_max)));
        // A floor cannot be undone in the score of a labeling that stands on it.
        let may_floor = header.hard_span.is_none() && temperature != 0.0;
        let lifts = shrinks.chain(may_floor.then_some((floor, Lift::Floor(floor))));
        Ok(lifts.filter(|&(left, _)| left < largest / 2).min_by_key(|&(left, _)| left).map(|(_, lift)| lift))
    }

    /// What it means to clamp a graph's entries to `most` units either way, if that could leave the answer as it is. It
    /// cannot if some factor's best entry is huge. This reads every piece.
    pub fn clamp(graph: &dyn Graph, most: Score, temperature: f64) -> Result<Option<Lift>, InputError> {
        let header = graph.header();
        let (mut ceiling, mut top_max, mut entropy, mut count_max) = (0, 0, 0.0, 0.0);
        for tile in (0..header.tiles).map(TileId) {
            let piece = graph.read(tile)?;
            let tops = piece.own_scores().chain(piece.tables.iter().map(Vec::as_slice)).map(top);
            top_max = tops.map(Score::unsigned_abs).fold(top_max, u64::max);
            ceiling += piece.ceiling;
            entropy += entropy_max(&piece);
            count_max = greatest_count(&piece).max(count_max);
        }
        let unit = (1u64 << header.fraction_bits) as f64;
        let least_loss = (most as f64 - top_max as f64) / unit;
        let margin = 1.0 + heat(temperature, count_max, header.couplings.degree) * (entropy + MARGIN_NATS);
        let trusted_above = (ceiling as f64 / unit - least_loss + margin).ceil() as i64;
        Ok((least_loss > margin).then_some(Lift::Clamp { trusted_above }))
    }

    /// Whether a labeling's score, or the temperature times log Z, is so low that clamped entries may have made it.
    pub fn may_have_changed(self, score: f64) -> bool {
        matches!(self, Lift::Clamp { trusted_above } if score <= trusted_above as f64)
    }

    /// A score as the lifted graph has it.
    pub fn apply(self, score: f64) -> f64 {
        match self {
            Lift::Floor(floor) if score.is_finite() => score.max(-(floor as f64)),
            Lift::Shrink { from, to, .. } if score.is_finite() => {
                score - (score / from as f64).round() * (from as f64 - to as f64)
            }
            _ => score,
        }
    }

    /// An entry, a labeling's score or the ceiling in the given graph, from that in the lifted one, in units of
    /// 2^-`fraction_bits`. This never falls as its argument rises, so it also takes a bound to a bound.
    pub fn undo_score(self, units: i128, fraction_bits: u32) -> i128 {
        let Lift::Shrink { from, to, .. } = self else { return units };
        let [from, to] = [from, to.max(1)].map(|huge| i128::from(huge) << fraction_bits);
        units + (units + to / 2).div_euclid(to) * (from - to)
    }

    /// A bound on the given graph's log Z, from one on the lifted graph's. No rest reaches `to / 2`, so a bound that is
    /// nearer to `-k * to` than to any higher multiple proves that no labeling has a lower `k`.
    pub fn undo(self, log_z_bound: f64, temperature: f64) -> f64 {
        let Lift::Shrink { from, to, has_gains } = self else { return log_z_bound };
        let count = (-log_z_bound * temperature / to as f64).round();
        let raised = if has_gains { count } else { count.max(0.0) } * (from as f64 - to as f64) / temperature;
        log_z_bound - raised + 8.0 * f64::EPSILON * raised.abs()
    }
}

/// The most that the entropy of a piece's own variables adds to the dual at a temperature, in the temperature's units.
pub fn entropy_worth(piece: &Piece, temperature: f64, degree: u64) -> f64 {
    heat(temperature, greatest_count(piece), degree) * entropy_max(piece)
}

/// The logarithm of the number of labelings of a piece's own variables.
fn entropy_max(piece: &Piece) -> f64 {
    piece.own_variables().iter().map(|variable| ln(variable.labels.into())).sum()
}

fn greatest_count(piece: &Piece) -> f32 {
    let counts = piece.variables.iter().map(|it| it.count).chain(piece.regions.iter().map(|it| it.count));
    counts.flatten().fold(0.0, f32::max)
}

/// The most that a nat of entropy is worth. Counting numbers multiply it.
fn heat(temperature: f64, count_max: f32, degree: u64) -> f64 {
    temperature * (1.0 + f64::from(count_max) * (degree as f64 + 1.0))
}

/// The most by which a labeling's score in a piece's own factors differs from its multiple of `huge`.
fn sum_of_rests(piece: &Piece, huge: Score) -> u128 {
    // An entry may have been rounded by a unit.
    let rest = |entry: Score| ((entry + huge / 2).rem_euclid(huge) - huge / 2).unsigned_abs() as u128 + 1;
    let most = |entries: &[Score]| entries.iter().filter(|&&it| it != FORBIDDEN).map(|&it| rest(it)).max().unwrap_or(0);
    let of_tables: Vec<u128> = piece.tables.iter().map(|table| most(table)).collect();
    let of_regions = piece.own_regions().map(|region| match region.table {
        Table::Dense(table) => of_tables[table as usize],
        Table::Potts { cost } => rest(cost),
        Table::Robust { cost, cap } => rest(cap) + rest(cost) * region.scope.len() as u128,
    });
    piece.own_scores().map(most).chain(of_regions).sum()
}
