//! A certificate for one tile of a job that is too large for a whole one.
//!
//! A tile's round depends only on its own and its neighbours' records of the round before. So the record of round `r`
//! can be made again from the tiles within `r` seams, its *light cone*, whatever the size of the grid.

use std::collections::BTreeMap;

use bytes::Bytes;
use seamline_model::{InputError, Program, Record, Round, Step, TileId, Turn, inbox};

use crate::directive::Directive;
use crate::policy::PartialSums;
use crate::{Certificate, Labeling, codec, output};

/// A tile's terms of a saved round's sums: its pixels, and the edges to the right of them and below.
pub struct Audit {
    /// The sum of those factors' own maxima. Like the next two, it is in the certificate's units.
    pub ceiling: i128,
    /// Their part of the labeling's score.
    pub score: i128,
    /// Their part of the bound.
    pub bound: i128,
    /// The multipliers of every edge that has an end in the tile. Its window is the tile and a pixel more all round.
    pub certificate: Certificate,
}

/// Why a tile could not be audited.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    /// The model could not be read.
    #[error(transparent)]
    Input(#[from] InputError),
    /// The job did not commit what this model and this version give.
    #[error("the saved record of tile {} is not the one that a replay gives", .0.0)]
    Differs(TileId),
}

/// Replays a tile. `saved` holds its output and those of its neighbours, all as of one round.
pub fn audit(labeling: &Labeling, tile: TileId, saved: &[(TileId, Bytes)]) -> Result<Audit, AuditError> {
    let mut cone =
        Cone { labeling, last_rounds: BTreeMap::new(), steps: BTreeMap::new(), directive: Directive::default() };
    for (tile, output) in saved {
        let (round, directive) = output::origin(output).ok_or(AuditError::Differs(*tile))?;
        if cone.last_rounds.values().all(|&last| last < round) {
            cone.directive = directive;
        }
        cone.include(*tile, round);
    }
    let (tiling, shift) = (labeling.tiling(), labeling.solver.shift());
    let mut certificate = labeling.empty_certificate(tiling.rect(tile).grown(1, tiling.shape().rect()));
    cone.replay(&mut certificate)?;
    if let Some((tile, _)) = saved.iter().find(|(tile, output)| cone.record(*tile).output != output) {
        return Err(AuditError::Differs(*tile));
    }
    let sums: PartialSums = codec::decode(&labeling.partial_sums(tile, cone.record(tile), &cone.inbox(tile)));
    let ceiling = sums.ceiling << shift;
    Ok(Audit { ceiling, score: ceiling - sums.energy, bound: ceiling - sums.bound, certificate })
}

struct Cone<'a> {
    labeling: &'a Labeling,
    /// The round through which each tile is needed.
    last_rounds: BTreeMap<TileId, Round>,
    steps: BTreeMap<TileId, Step>,
    /// That of the last round. The bound holds under any directive, so it need not be trusted.
    directive: Directive,
}

impl Cone<'_> {
    fn include(&mut self, tile: TileId, round: Round) {
        if self.last_rounds.get(&tile).is_some_and(|&last| last >= round) {
            return;
        }
        self.last_rounds.insert(tile, round);
        if let Some(before) = round.checked_sub(1) {
            self.labeling.neighbours(tile).into_iter().for_each(|other| self.include(other, before));
        }
    }

    fn replay(&mut self, certificate: &mut Certificate) -> Result<(), InputError> {
        let nothing = Step::default();
        for round in 0..=self.last_rounds.values().copied().max().unwrap_or(0) {
            let directive = &codec::encode(&self.directive.as_of(round));
            let mut steps = Vec::new();
            for (&tile, _) in self.last_rounds.iter().filter(|&(_, &last)| last >= round) {
                let Step { record, state, .. } = self.steps.get(&tile).unwrap_or(&nothing);
                let inbox = &if round == 0 { Vec::new() } else { self.inbox(tile) };
                let sums = &if round == 0 { Bytes::new() } else { self.labeling.partial_sums(tile, record, inbox) };
                let turn = Turn { tile, round, directive, record, state, inbox, partial_sums: sums };
                steps.extend(self.labeling.replay(turn, certificate)?.map(|step| (tile, step)));
            }
            self.steps.extend(steps);
        }
        Ok(())
    }

    fn record(&self, tile: TileId) -> &Record {
        &self.steps[&tile].record
    }

    fn inbox(&self, tile: TileId) -> Vec<Bytes> {
        inbox(self.labeling, tile, |other| self.record(other))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use seamline_model::{DenseGrid, Lockstep, Shape};

    use super::*;
    use crate::LabelConfig;

    #[test]
    fn only_what_was_committed_replays() {
        let scores = (0..12 * 12 * 3).map(|i: i32| (i * i * 7919 % 41) as i16).collect();
        let shape = Shape { height: 12, width: 12, labels: 3 };
        let grid = DenseGrid { shape, scores, right: vec![9; 132], down: vec![9; 132], penalty: None };
        let config = LabelConfig { tile: 2, tolerance: 0.0, max_rounds: 3, ..LabelConfig::default() };
        let labeling = Labeling::new(Arc::new(grid), config).unwrap();
        let (job, tile) = (Lockstep::run(&labeling).unwrap(), labeling.tiling().at(2, 3));
        let tiles = labeling.neighbours(tile).into_iter().chain([tile]);
        let saved: Vec<_> = tiles.map(|tile| (tile, job.records()[tile.0 as usize].output.clone())).collect();
        assert!(audit(&labeling, tile, &saved).is_ok());

        for (i, (other, output)) in saved.iter().enumerate() {
            let Record { borders, note, .. } = &job.records()[other.0 as usize];
            let borders: Vec<crate::seam::Border> = borders.iter().map(|border| codec::decode(border)).collect();
            let note = &note[1..];
            let labels = crate::decode_labels(output, labeling.tiling().rect(*other)).unwrap();
            let mut doctored = saved.clone();
            let (round, directive) = output::origin(output).unwrap();
            doctored[i].1 =
                output::record(round, &directive, borders, note, crate::decode_gap(output).unwrap(), &labels).output;
            assert!(matches!(audit(&labeling, tile, &doctored), Err(AuditError::Differs(found)) if found == *other));
        }
    }
}
