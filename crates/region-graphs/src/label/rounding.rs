//! From a tile's messages to its labels, in step with neighbours that choose theirs at the same time.
//!
//! Between districts, rounds are of two kinds. In *descent* a tile takes all its neighbours' last labels as given and
//! keeps whatever is better than its own last, which is all that a graph with clear evidence needs. But two tiles can
//! hold each other to a wrong label, or to different ends of a tie. So in the other rounds each link has a *leader*,
//! the tile with the lower number: it chooses freely, and the other follows it a round later.

use std::ops::Range;

use super::super::width::{HEADROOM, Score};
use fastrand::Rng;
use seamline_model::algorithm::Turn;
use seamline_model::graph::{Header, Piece, decode_labels};
use seamline_model::{InputError, Round, TileId};

use super::super::lanes::{REST, lane_of};
use super::super::scores::{add, max};
use super::super::seam::Seam;
use super::super::search::Search;
use super::super::subproblem::{Source, Subproblem, place};
use super::Labeling;

/// Of so many rounds, the first are of descent, and in a few the messages' labels stand even where they seem worse.
const PERIOD: Round = 16;
const DESCENT_ROUNDS: Round = 4;
const FRESH_ROUNDS: Range<Round> = 8..12;

/// The table entries that a tile may spend in a round on finding an allowed labeling.
const FINDING: u64 = 1 << 22;
/// What a follower's node gains by its leader's label. Only a forbidden entry outweighs it.
const OBEDIENCE: Score = 1 << (52 + HEADROOM);

pub(super) struct Rounding<'a> {
    pub turn: &'a Turn<'a, Labeling>,
    pub neighbours: &'a [TileId],
    /// The tiles of the district. Its searcher settles their disputes, so none of them leads another.
    pub district: Range<u32>,
}

impl Rounding<'_> {
    fn has_leader_with(&self, other: TileId) -> bool {
        !self.district.contains(&other.0) && self.turn.round % PERIOD >= DESCENT_ROUNDS
    }

    /// Whether the messages' labels stand in this round, even where they seem worse.
    pub fn is_fresh(&self) -> bool {
        FRESH_ROUNDS.contains(&(self.turn.round % PERIOD))
    }

    /// A label for each node. A linked node also hears the half of its links' beliefs that the other sides took.
    pub fn round(&self, subproblem: &mut Subproblem<'_>, seams: &[Seam<'_>]) -> Vec<u32> {
        let graph = &mut subproblem.graph;
        let (mut heard, mut follows) = (vec![0; graph.scores.len()], vec![false; graph.nodes.len()]);
        // The rest promises more than any of its labels keeps.
        let rests = heard.iter_mut().zip(&graph.lanes.items).filter(|(_, label)| **label == REST);
        rests.for_each(|(heard, _)| *heard = -2 * OBEDIENCE);
        for (side, (seam, links)) in seams.iter().zip(&subproblem.links).enumerate() {
            for (i, node) in links.iter().map(|link| link.node as usize).enumerate() {
                let (belief, heard) = (seam.belief(i, &graph.lanes[node]), &mut heard[graph.lanes.range(node)]);
                let top = max(&belief);
                heard.iter_mut().zip(belief).for_each(|(sum, belief)| *sum = add(*sum, (belief - top) / 2));
                if self.has_leader_with(self.neighbours[side])
                    && self.neighbours[side] < self.turn.tile
                    && !std::mem::replace(&mut follows[node], true)
                {
                    heard[lane_of(&graph.lanes[node], self.turn.inbox[side].choices[i].label())] += OBEDIENCE;
                }
            }
        }
        let (followers, free): (Vec<usize>, Vec<usize>) = (0..follows.len()).partition(|&node| follows[node]);
        let lanes = graph.round(followers.into_iter().chain(free), &heard);
        let label = |(node, lane): (usize, u32)| match (graph.lanes[node][lane as usize], subproblem.sources[node]) {
            (REST, Source::Variable(scores)) => crate::scores::argmax(scores) as u32,
            (label, _) => label,
        };
        lanes.into_iter().enumerate().map(label).collect()
    }

    /// A label for each variable of the piece: those `chosen` for its own, and for ghosts what their tiles will have.
    pub fn proposal(&self, piece: &Piece, chosen: &[u32]) -> Vec<u32> {
        let mut labels = chosen[..piece.own].to_vec();
        let mut heard: Vec<_> = self.turn.inbox.iter().map(|other| other.labels.iter()).collect();
        for (ghost, &chosen) in piece.variables.iter().zip(chosen).skip(piece.own) {
            let last = match self.turn.round {
                0 => 0,
                _ => *heard[place(self.neighbours, ghost.tile)].next().expect("a neighbour labels all its ghosts"),
            };
            let leads = self.has_leader_with(ghost.tile) && self.turn.tile < ghost.tile && chosen != REST;
            labels.push(if leads { chosen } else { last });
        }
        labels
    }

    /// The best own labels that a quick look makes of a proposal and the last ones.
    pub fn polish(&self, piece: &Piece, proposal: &[u32], header: &Header) -> Result<Vec<u32>, InputError> {
        let Turn { tile, round, ref record, .. } = *self.turn;
        if round == 0 {
            return Ok(proposal[..piece.own].to_vec());
        }
        let mut search = Search::new(piece, proposal.to_vec());
        if !search.is_allowed() {
            search.find_allowed(&mut Rng::with_seed(u64::from(round) << 32 | u64::from(tile.0)), FINDING);
        }
        if !self.is_fresh() {
            let own = || piece.own_variables().iter().map(|variable| (variable.number, variable.labels));
            let last = decode_labels(header, &record.output).filter(|last| own().eq(last.variables.iter().copied()));
            let last = last.ok_or_else(|| {
                InputError::Changed(format!(
                    "the saved labels of tile {} are not those of this job; submit it again",
                    tile.0
                ))
            })?;
            search.icm();
            search.fuse(&last.values);
        }
        search.labels.truncate(piece.own);
        Ok(search.labels)
    }
}
