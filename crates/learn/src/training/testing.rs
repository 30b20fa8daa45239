//! Rounds without a controller, for the tests of both learners.

use seamline_model::algorithm::{self, Algorithm};
use seamline_model::codec::Codec;
use seamline_model::controller::Sum;
use seamline_model::{Round, Step, TileId, Turn, inbox};

use super::{Sums, Trainer};

/// Runs some rounds of all tiles with `advance`, which chooses their weights, and gives the last round's sums.
pub fn last_sums<A: Algorithm<Policy = Trainer>>(
    job: &A,
    rounds: Round,
    advance: impl Fn(algorithm::Turn<'_, A>) -> Option<algorithm::Step<A>>,
) -> Sums {
    let mut steps: Vec<Step> = vec![Step::default(); job.tiles() as usize];
    for round in 0..rounds {
        let step = |tile: TileId| {
            let inbox = if round == 0 { Vec::new() } else { inbox(job, tile, |other| &steps[other.0 as usize].record) };
            let Step { record, state, .. } = &steps[tile.0 as usize];
            let asleep = || Step { record: record.clone(), ..Step::default() };
            let turn = Turn { tile, round, directive: &[], record, state, inbox: &inbox, partial_sums: &[] };
            advance(algorithm::Turn::decode(turn)).map_or_else(asleep, |step| step.encode())
        };
        steps = (0..job.tiles()).map(TileId).map(step).collect();
    }
    steps.iter().map(|step| Sums::from_bytes(&step.transient_sums)).fold(Sums::default(), Sum::merge)
}
