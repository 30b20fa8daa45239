//! From a tile's messages to its labels, in step with neighbours that choose theirs at the same time.
//!
//! Without a scout, rounds are of two kinds. In *descent* a tile takes all its neighbours' last labels as given and
//! keeps whatever is better than its own last, which is all that a graph with clear evidence needs. But two tiles can
//! hold each other to a wrong label, or to different ends of a tie. So in the other rounds each link has a *leader*, the
//! tile with the lower number: it chooses freely, and the other follows it a round later.

use std::ops::Range;

use fastrand::Rng;
use seamline_model::graph::{Header, Piece, Score, decode_labels};
use seamline_model::{Round, TileId, Turn};

use super::record::Border;
use crate::frame::{Frame, Source, place};
use crate::lanes::{REST, lane_of};
use crate::scores::{add, argmax, max};
use crate::seam::Seam;
use crate::search::Search;

/// Of so many rounds, the first are of descent, and in a few the messages' labels stand even where they seem worse.
const PERIOD: Round = 16;
const DESCENT_ROUNDS: Round = 4;
const FRESH_ROUNDS: Range<Round> = 8..12;

/// The table entries that a tile may spend in a round on finding an allowed labeling.
const FINDING: u64 = 1 << 22;
/// What a follower's node gains by its leader's label. Only a forbidden entry outweighs it.
const OBEDIENCE: Score = 1 << 52;

pub(super) struct Rounding<'a> {
    pub turn: Turn<'a>,
    pub neighbours: &'a [TileId],
    pub others: &'a [Border],
    pub has_scout: bool,
}

impl Rounding<'_> {
    fn has_leaders(&self) -> bool {
        !self.has_scout && self.turn.round % PERIOD >= DESCENT_ROUNDS
    }

    /// A label for each node. A linked node also hears the half of its links' beliefs that the other sides took.
    pub fn round(&self, frame: &mut Frame<'_>, seams: &[Seam<'_>]) -> Vec<u32> {
        let net = &mut frame.net;
        let (mut heard, mut follows) = (vec![0; net.scores.len()], vec![false; net.nodes.len()]);
        // The rest promises more than any of its labels keeps.
        let rests = heard.iter_mut().zip(&net.lanes.items).filter(|(_, label)| **label == REST);
        rests.for_each(|(heard, _)| *heard = -2 * OBEDIENCE);
        for (side, (seam, links)) in seams.iter().zip(&frame.links).enumerate() {
            for (i, node) in links.iter().map(|link| link.node as usize).enumerate() {
                let (belief, heard) = (seam.belief(i, &net.lanes[node]), &mut heard[net.lanes.range(node)]);
                let top = max(&belief);
                heard.iter_mut().zip(belief).for_each(|(sum, belief)| *sum = add(*sum, (belief - top) / 2));
                if self.has_leaders()
                    && self.neighbours[side] < self.turn.tile
                    && !std::mem::replace(&mut follows[node], true)
                {
                    heard[lane_of(&net.lanes[node], self.others[side].choices[i].label())] += OBEDIENCE;
                }
            }
        }
        let (followers, free): (Vec<usize>, Vec<usize>) = (0..follows.len()).partition(|&node| follows[node]);
        let lanes = net.round(followers.into_iter().chain(free), &heard);
        let label = |(node, lane): (usize, u32)| match (net.lanes[node][lane as usize], frame.sources[node]) {
            (REST, Source::Variable(scores)) => argmax(scores) as u32,
            (label, _) => label,
        };
        lanes.into_iter().enumerate().map(label).collect()
    }

    /// The best own labels that can be made of those `chosen` and the last ones, given what the neighbours will have.
    pub fn polish(&self, piece: &Piece, chosen: &[u32], header: &Header) -> Vec<u32> {
        let Turn { tile, round, record, .. } = self.turn;
        let mut labels = chosen[..piece.own].to_vec();
        if round == 0 {
            return labels;
        }
        let mut heard: Vec<_> = self.others.iter().map(|other| other.labels.iter()).collect();
        for (ghost, &chosen) in piece.variables.iter().zip(chosen).skip(piece.own) {
            let last = heard[place(self.neighbours, ghost.tile)].next().expect("a neighbour labels all its ghosts");
            labels.push(if self.has_leaders() && tile < ghost.tile && chosen != REST { chosen } else { *last });
        }
        let mut search = Search::new(piece, labels);
        if !search.is_allowed() {
            search.find_allowed(&mut Rng::with_seed(u64::from(round) << 32 | u64::from(tile.0)), FINDING);
        }
        if !FRESH_ROUNDS.contains(&(round % PERIOD)) {
            search.climb();
            search.fuse(&decode_labels(header, &record.output).expect("the tile's own output").values);
        }
        search.labels.truncate(piece.own);
        search.labels
    }
}
