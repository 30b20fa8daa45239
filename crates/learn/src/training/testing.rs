//! Rounds without a controller, for the tests of both learners.

use bytes::Bytes;
use seamline_model::{Program, Round, Step, TileId, Turn, inbox};

use super::Sums;

/// Runs some rounds of all tiles with `advance`, which chooses their weights, and gives the last round's sums.
pub fn last_sums(job: &dyn Program, rounds: Round, weights: usize, advance: impl Fn(Turn<'_>) -> Option<Step>) -> Sums {
    let mut steps = vec![Step::default(); job.tiles() as usize];
    for round in 0..rounds {
        let step = |tile: TileId| {
            let inbox = if round == 0 { Vec::new() } else { inbox(job, tile, |other| &steps[other.0 as usize].record) };
            let Step { record, state, .. } = &steps[tile.0 as usize];
            let asleep = || Step { record: record.clone(), ..Step::default() };
            advance(Turn { tile, round, directive: &[], record, state, inbox: &inbox, partial_sums: &[] })
                .unwrap_or_else(asleep)
        };
        steps = (0..job.tiles()).map(TileId).map(step).collect();
    }
    Sums::decode(&steps.iter().fold(Bytes::new(), |total, step| job.merge(&total, &step.sums)), weights)
}
