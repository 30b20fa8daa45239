//! All that a solver may assume of a piece, for pieces that come from a source that is not trusted.

use super::{FORBIDDEN, Header, Piece, Region, SCORE_MAX, Score, Table, UNLABELED, Variable, WIDE_BITS};
use crate::TileId;

fn need(holds: bool, broken: &'static str) -> Result<(), &'static str> {
    holds.then_some(()).ok_or(broken)
}

impl Piece {
    /// Says what is wrong with this as the piece of `tile`, if anything.
    pub fn check(&self, header: &Header, tile: TileId, neighbours: &[TileId]) -> Result<(), &'static str> {
        need(self.tile == tile && (1..=self.variables.len()).contains(&self.own), "a piece is not its tile's")?;
        let (own, ghosts) = self.variables.split_at(self.own);
        let rises = |part: &[Variable]| part.is_sorted_by(|a, b| a.number < b.number);
        let fits = |v: &Variable| v.number < header.variables && (1..=header.labels_max).contains(&v.labels);
        need(rises(own) && rises(ghosts) && self.variables.iter().all(fits), "a variable is out of order or range")?;
        need(own.iter().all(|variable| variable.tile == tile), "a variable is in the wrong tile")?;
        need(ghosts.iter().all(|ghost| neighbours.contains(&ghost.tile)), "a ghost is not a neighbour's")?;

        let most = match header.fraction_bits {
            ..12 => 1 << 32,
            WIDE_BITS => 1 << (32 + WIDE_BITS),
            _ => SCORE_MAX,
        };
        let mut entries = self.scores.iter().chain(self.tables.iter().flatten());
        need(entries.all(|&entry| entry == FORBIDDEN || (-most..=most).contains(&entry)), "a score is too large")?;
        need(self.ceiling.unsigned_abs() < 1 << 90, "the ceiling is too large")?;
        need(own.iter().map(|v| v.labels as usize).sum::<usize>() == self.scores.len(), "a label has no score")?;

        need(self.regions.is_sorted_by(|a, b| a.number < b.number), "the regions are out of order")?;
        self.regions.iter().try_for_each(|region| self.check_region(region, most))?;
        let counts = self.variables.iter().map(|v| v.count).chain(self.regions.iter().map(|region| region.count));
        let allowed = |count: f32| header.has_counts && count.is_finite() && count >= 0.0;
        need(counts.flatten().all(allowed), "a counting number is not allowed")?;
        self.check_features(header)?;
        need(self.extent().max(header.largest) == header.largest, "a piece is larger than its header says")
    }

    fn check_region(&self, region: &Region, most: Score) -> Result<(), &'static str> {
        let mut scope = region.scope.clone();
        scope.sort_unstable();
        let is_sound = scope.len() > 1 && scope.is_sorted_by(|a, b| a < b);
        need(
            is_sound && (scope[scope.len() - 1] as usize) < self.variables.len(),
            "a scope is not a set of variables",
        )?;
        need(scope.iter().any(|&v| self.variables[v as usize].tile == region.owner), "a region has a foreign owner")?;
        let is_part = |child: &Region| {
            child.scope.len() < scope.len() && child.scope.iter().all(|variable| scope.binary_search(variable).is_ok())
        };
        let is_child = |&child: &u32| self.regions.get(child as usize).is_some_and(is_part);
        need(region.children.iter().all(is_child), "a child is no part of its parent")?;
        let entries = || self.sizes(region).try_fold(1usize, |entries, size| entries.checked_mul(size as usize));
        let fits = match region.table {
            Table::Dense(table) => self.tables.get(table as usize).is_some_and(|table| Some(table.len()) == entries()),
            Table::Potts { cost } => scope.len() == 2 && (0..=most).contains(&cost),
            Table::Robust { cost, cap } => (0..=most).contains(&cost) && (0..=most).contains(&cap),
        };
        need(fits, "a table does not fit its region")
    }

    fn check_features(&self, header: &Header) -> Result<(), &'static str> {
        let features = &self.features;
        let is_whole = features.variables.len() == self.own * header.variable_features as usize
            && features.regions.len() == self.regions.len() * header.region_features as usize
            && [0, self.variables.len()].contains(&features.annotations.len());
        need(
            is_whole && features.variables.iter().chain(&features.regions).all(|f| f.is_finite()),
            "a feature is amiss",
        )?;
        let mut annotated = features.annotations.iter().zip(&self.variables);
        need(annotated.all(|(&label, v)| label == UNLABELED || label < v.labels), "an annotation is no label")
    }
}
