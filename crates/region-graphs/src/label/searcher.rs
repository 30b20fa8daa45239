//! Local search over a district, which the district's first tile does for all of it.
//!
//! Tiles round their own beliefs, which settles a labeling wherever the relaxation has made up its mind. Ties, loose
//! cycles and forbidden entries are another matter. So while any of a district's tiles has too much of the gap, they
//! propose their labels to the *searcher*. It keeps the district's best labeling, repairs it, improves it by exact
//! moves over large neighbourhoods, and advises each tile of its part. Only labels go to and fro, so the bound owes it
//! nothing.

use fastrand::Rng;
use seamline_model::Round;

use super::super::search::{Outcome, Search};
use crate::district::District;

/// The table entries that a round may spend on large moves: so many for each region, and no fewer than so many in all.
const IMPROVING_PER_REGION: u64 = 1 << 10;
const IMPROVING_MIN: u64 = 1 << 21;
/// The same for finding any allowed labeling.
const FINDING: u64 = 1 << 22;

/// It is proven that the graph allows no labeling.
pub(super) struct Infeasible;

/// One round of a district's search.
pub(super) struct Searcher<'a> {
    pub district: &'a District,
    pub round: Round,
    /// A label for each variable of the joined piece: the tiles' rounding, and for ghosts what their tiles will have.
    proposed: Vec<u32>,
}

impl<'a> Searcher<'a> {
    /// Each of the district's tiles proposes labels for all of its piece, ghosts too.
    pub fn new(district: &'a District, round: Round, proposals: &[&[u32]]) -> Searcher<'a> {
        let mut proposed = vec![0; district.joined.variables.len()];
        for (piece, labels) in district.pieces.iter().zip(proposals) {
            for (index, (place, &label)) in district.places(piece).zip(*labels).enumerate() {
                if index < piece.own || place >= district.joined.own {
                    proposed[place] = label;
                }
            }
        }
        Searcher { district, round, proposed }
    }

    /// The proposed labels, with no more changes than make them allowed.
    pub fn as_proposed(&self) -> Vec<u32> {
        let mut search = Search::new(&self.district.joined, self.proposed.clone());
        if !search.is_allowed() {
            search.find_allowed(&mut self.rng(), FINDING);
        }
        search.labels
    }

    /// The best labeling that can be made of the proposed one and the `best` so far, which may be empty.
    pub fn improve(&self, best: &[u32]) -> Result<Vec<u32>, Infeasible> {
        let piece = &*self.district.joined;
        let mut rng = self.rng();
        let incumbent = (!best.is_empty()).then(|| Search::new(piece, [best, &self.proposed[piece.own..]].concat()));

        let mut challenger = Search::new(piece, self.proposed.clone());
        challenger.icm();
        // Every other round searches twice as long, every fourth four times, and so on: some proofs take long.
        let finding = match &incumbent {
            Some(incumbent) if incumbent.is_allowed() => IMPROVING_MIN,
            _ => FINDING << (self.round + 1).trailing_zeros().min(6),
        };
        if !challenger.is_allowed() {
            let outcome = challenger.find_allowed(&mut rng, finding);
            if outcome == Outcome::Impossible && self.district.is_isolated() {
                return Err(Infeasible);
            }
        }
        let improving = IMPROVING_MIN.max(IMPROVING_PER_REGION * piece.regions.len() as u64);
        challenger.improve(&self.proposed, &mut rng, improving / 2);

        let mut search = match incumbent {
            Some(mut incumbent) => {
                incumbent.fuse(&challenger.labels);
                incumbent.improve(&challenger.labels, &mut rng, improving / 2);
                incumbent
            }
            None => challenger,
        };
        search.labels.truncate(piece.own);
        Ok(search.labels)
    }

    fn rng(&self) -> Rng {
        Rng::with_seed(u64::from(self.district.tiles.start) << 32 | u64::from(self.round))
    }
}

/// Each tile's part of a district's labels.
pub(super) fn parts(district: &District, labels: &[u32]) -> Vec<Vec<u32>> {
    let part = |piece| district.places(piece).take(piece.own).map(|place| labels[place]).collect();
    district.pieces.iter().map(|piece| part(piece)).collect()
}
