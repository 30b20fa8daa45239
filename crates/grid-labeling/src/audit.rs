//! A certificate for one tile of a job that is too large for a whole one.
//!
//! A visit depends only on the tile's own and its neighbours' records of the round before, and on any advice. Each output
//! has the [history](History) of its tile: the rounds of its visits, and its advice. So a record can be made again from
//! the few visits that led up to it, its *light cone*, whatever the size of the grid or of a flat area.

use std::collections::BTreeMap;

use bytes::Bytes;
use seamline_model::{InputError, Round, TileId};

use crate::directive::Directive;
use crate::labeling::tile::{Record, Turn, blank_record};
use crate::output::{self, History};
use crate::seam::Border;
use crate::{Certificate, Labeling};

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
pub enum AuditError<E> {
    /// The model could not be read.
    #[error(transparent)]
    Input(#[from] InputError),
    /// An output could not be fetched.
    #[error(transparent)]
    Fetch(E),
    /// The job did not commit what this model and this version give.
    #[error("the saved record of tile {} is not the one that a replay gives", .0.0)]
    Differs(TileId),
}

/// Replays a tile. `fetch` gives the output of any tile, always as of the same round.
pub fn audit<E>(
    labeling: &Labeling,
    tile: TileId,
    mut fetch: impl FnMut(TileId) -> Result<Bytes, E>,
) -> Result<Audit, AuditError<E>> {
    let (tiling, shift) = (labeling.tiling(), labeling.solver.shift());
    let mut cone = Cone { labeling, members: BTreeMap::new() };
    let checked: Vec<_> = tiling.neighbours(tile).map(|(_, other)| other).chain([tile]).collect();
    cone.include(checked.iter().map(|&tile| (tile, Round::MAX)).collect(), &mut fetch)?;
    let mut certificate = labeling.empty_certificate(tiling.rect(tile).grown(1, tiling.shape().rect()));
    cone.replay(&mut certificate)?;
    if let Some(&tile) = checked
        .iter()
        .find(|tile| cone.members[tile].record.output != output::without_statement(&cone.members[tile].saved))
    {
        return Err(AuditError::Differs(tile));
    }
    let sums = labeling.solver.partial_sums(tile, &cone.members[&tile].record, &cone.inbox(tile));
    let ceiling = sums.ceiling << shift;
    Ok(Audit { ceiling, score: ceiling - sums.energy, bound: ceiling - sums.bound, certificate })
}

struct Cone<'a> {
    labeling: &'a Labeling,
    members: BTreeMap<TileId, Member>,
}

struct Member {
    saved: Bytes,
    /// The bound holds under any directive and advice, so this need not be trusted.
    history: History,
    /// The round through which it is needed.
    last_round: Round,
    /// As far as it has been replayed.
    record: Record,
    kept: Bytes,
}

impl Cone<'_> {
    /// Takes in some tiles through some rounds, and all that their visits rest on.
    fn include<E>(
        &mut self,
        mut wanted: Vec<(TileId, Round)>,
        fetch: &mut impl FnMut(TileId) -> Result<Bytes, E>,
    ) -> Result<(), AuditError<E>> {
        while let Some((tile, round)) = wanted.pop() {
            if !self.members.contains_key(&tile) {
                let saved = fetch(tile).map_err(AuditError::Fetch)?;
                let history = output::history(&saved).ok_or(AuditError::Differs(tile))?;
                let record = blank_record(self.labeling.tiling().neighbours(tile).count());
                self.members.insert(tile, Member { saved, history, last_round: 0, record, kept: Bytes::new() });
            }
            let member = self.members.get_mut(&tile).expect("it has been taken in");
            let round = member.history.last_visit(round);
            // A first visit needs nothing of the neighbours.
            if round > member.last_round.max(1) {
                wanted.extend(self.labeling.tiling().neighbours(tile).map(|(_, other)| (other, round - 1)));
            }
            member.last_round = member.last_round.max(round);
        }
        Ok(())
    }

    fn replay(&mut self, certificate: &mut Certificate) -> Result<(), InputError> {
        let latest = self.members.values().map(|member| &member.history).max_by_key(|history| history.round);
        let directive = latest.map_or(Directive::default(), |history| history.directive.clone());
        for round in 1..=self.members.values().map(|member| member.last_round).max().unwrap_or(0) {
            let mut steps = Vec::new();
            let is_due = |member: &Member| round <= member.last_round && member.history.last_visit(round) == round;
            for (&tile, member) in self.members.iter().filter(|(_, member)| is_due(member)) {
                let (record, solver) = (member.record.clone(), &self.labeling.solver);
                let inbox = if round == 1 { record.borders.clone() } else { self.inbox(tile) };
                let surroundings = solver.partial_sums(tile, &record, &inbox).surroundings;
                let (directive, advice) = (directive.as_of(round), member.history.advice(round));
                let turn = Turn {
                    tile,
                    round,
                    directive,
                    record,
                    kept: &member.kept,
                    inbox,
                    surroundings,
                    advice,
                    held: [false; 4],
                    fixed: None,
                };
                steps.extend(solver.advance(turn, Some(certificate))?.map(|step| (tile, step)));
            }
            for (tile, step) in steps {
                self.members.entry(tile).and_modify(|member| (member.record, member.kept) = (step.record, step.kept));
            }
        }
        Ok(())
    }

    fn inbox(&self, tile: TileId) -> Vec<Border> {
        let tiling = self.labeling.tiling();
        let border = |(_, other)| {
            let place = tiling.neighbours(other).position(|(_, back)| back == tile);
            self.members[&other].record.borders[place.expect("neighbours are mutual")].clone()
        };
        tiling.neighbours(tile).map(border).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use seamline_model::{DenseGrid, Lockstep, Shape};

    use super::*;
    use crate::LabelConfig;

    /// A frustrated corner retires in debt, and the controller then has the other tiles make up for it.
    #[test]
    fn tiles_that_were_directed_by_the_controller_replay() {
        let mut directed = 0;
        for (scene, step) in (0..12).flat_map(|scene| (1..40).map(move |step| (scene, step))) {
            let tolerance = f64::from(step) / 1000.0;
            let noise = |i: u32, below: u32| (i.wrapping_mul(0x9e37_79b9) >> 8).wrapping_mul(i | 1) % below;
            let shape = Shape { height: 16, width: 16, labels: 3 };
            let scores = (0..16 * 16 * 3).map(|i| noise(i + 1000 * scene, 40) as i16).collect();
            let strengths: Vec<_> = (0..240).map(|i| if i < 60 { 30 } else { 6 }).collect();
            let penalty = Some(vec![1, 0, 2, 2, 1, 0, 0, 2, 1]);
            let grid = DenseGrid { shape, scores, right: strengths.clone(), down: strengths, penalty };
            let config = LabelConfig { tile: 4, tolerance, ..LabelConfig::default() };
            let labeling = Labeling::new(Arc::new(grid), config).unwrap();
            let job = Lockstep::run(&labeling).unwrap();
            let saved = |tile: TileId| job.records()[tile.0 as usize].output.clone();
            let is_directed = |&tile: &TileId| !output::history(&saved(tile)).unwrap().directive.halvings.is_empty();
            if let Some(tile) = (0..16).map(TileId).find(is_directed) {
                assert!(audit(&labeling, tile, |tile| Ok::<_, ()>(saved(tile))).is_ok());
                directed += 1;
            }
        }
        assert!(directed > 0);
    }

    #[test]
    fn only_what_was_committed_replays() {
        let scores = (0..12 * 12 * 3).map(|i: i32| (i * i * 7919 % 41) as i16).collect();
        let shape = Shape { height: 12, width: 12, labels: 3 };
        let grid = DenseGrid { shape, scores, right: vec![9; 132], down: vec![9; 132], penalty: None };
        let config = LabelConfig { tile: 2, tolerance: 0.0, max_rounds: 3, ..LabelConfig::default() };
        let labeling = Labeling::new(Arc::new(grid), config).unwrap();
        let (job, tile) = (Lockstep::run(&labeling).unwrap(), labeling.tiling().at(2, 3));
        let saved = |tile: TileId| job.records()[tile.0 as usize].output.clone();
        assert!(audit(&labeling, tile, |tile| Ok::<_, ()>(saved(tile))).is_ok());

        for other in labeling.tiling().neighbours(tile).map(|(_, other)| other).chain([tile]) {
            let output = saved(other);
            let labels = crate::decode_labels(&output, labeling.tiling().rect(other)).unwrap();
            let (history, gap) = (output::history(&output).unwrap(), crate::decode_gap(&output).unwrap());
            let doctored =
                output::record(history, vec!["other borders"], "another note", gap, output::Labels::Solved(&labels))
                    .output;
            let fetch = |tile| Ok::<_, ()>(if tile == other { doctored.clone() } else { saved(tile) });
            assert!(matches!(audit(&labeling, tile, fetch), Err(AuditError::Differs(found)) if found == other));
        }
    }
}
