//! On a small graph, the first tile is also the *scout*.
//!
//! Tiles round their own beliefs, which settles a labeling wherever the relaxation has made up its mind. Ties, loose
//! cycles and forbidden entries are another matter: no tile can mend what spans several. So the tiles propose their
//! labels to the scout, which keeps the best labeling of the whole graph, mends and improves it, and advises each tile
//! of its part. Only labels go to and fro, and the bound owes the scout nothing.

use fastrand::Rng;
use seamline_model::{Round, TileId, Turn};

use super::record::Border;
use crate::search::{Outcome, Search};
use crate::whole::Whole;

pub(super) const SCOUT: TileId = TileId(0);

/// The table entries that a round may spend on large moves, and on finding any allowed labeling.
const IMPROVING: u64 = 1 << 20;
const FINDING: u64 = 1 << 22;

/// Proposes labels to the scout, or is the scout. Gives the last advice, or `None` if no labeling is allowed.
pub(super) fn consult(
    whole: &Whole,
    turn: Turn<'_>,
    proposal: &[u32],
    others: &[Border],
    best: &mut Vec<u32>,
    borders: &mut [Border],
) -> Option<Vec<u32>> {
    if turn.tile != SCOUT {
        borders[0].scouting = proposal.to_vec();
        return Some(if turn.round == 0 { proposal.to_vec() } else { others[0].scouting.clone() });
    }
    let part = |all: &[u32], tile: usize| whole.members[tile].iter().map(|&variable| all[variable as usize]).collect();
    let proposals: Vec<_> =
        std::iter::once(proposal.to_vec()).chain(others.iter().map(|other| other.scouting.clone())).collect();
    let found = scout(whole, turn.round, best.clone(), &proposals);
    let before = std::mem::replace(best, found.clone().unwrap_or_else(|| vec![0; whole.piece.own]));
    for (tile, border) in (1..).zip(borders.iter_mut()) {
        border.scouting = part(best, tile);
    }
    // The others hear of a labeling a round late, and all must report the same one.
    found.map(|_| part(if before.is_empty() || borders.is_empty() { best } else { &before }, 0))
}

/// The best labeling so far, given the one before, if any, and the proposals. `None` if none is allowed at all.
fn scout(whole: &Whole, round: Round, best: Vec<u32>, proposals: &[Vec<u32>]) -> Option<Vec<u32>> {
    let (piece, mut rng) = (&whole.piece, Rng::with_seed(round.into()));
    let mut proposed = vec![0; piece.own];
    for (members, labels) in whole.members.iter().zip(proposals) {
        members.iter().zip(labels).for_each(|(&variable, &label)| proposed[variable as usize] = label);
    }
    let mut search = Search::new(piece, proposed.clone());
    search.climb();
    let has_allowed = !best.is_empty() && Search::new(piece, best.clone()).is_allowed();
    // Every other round searches twice as long, every fourth four times, and so on: some proofs take long.
    let budget = if has_allowed { IMPROVING } else { FINDING << (round + 1).trailing_zeros().min(6) };
    if !search.is_allowed() && search.find_allowed(&mut rng, budget) == Outcome::Impossible {
        return None;
    }
    search.improve(&proposed, &mut rng, IMPROVING / 2);
    if !best.is_empty() {
        let rival = std::mem::replace(&mut search.labels, best);
        search.fuse(&rival);
        search.improve(&rival, &mut rng, IMPROVING / 2);
    }
    Some(search.labels)
}
