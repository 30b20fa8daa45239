//! The letters that go up and down the [tree](crate::tree), and the rounds of the tiles that host its nodes.
//!
//! ```text
//! round 1        a tile whose flat area crosses a seam sends a summary of it to its parent
//! round k + 1    a node of level k has all the summaries that will come. If an area crosses its own rim, it sends a
//!                summary on, and waits. Otherwise it solves its areas, and sends advice to their children
//! later          a node that waits gets its advice, and does the same. A tile that gets advice lifts it to its pixels
//! ```
//!
//! So the rounds grow only with the logarithm of an area's width, and a part of the map that has no flat area costs nothing.

use bytes::Bytes;
use seamline_model::{Round, TileId};
use serde::{Deserialize, Serialize};

use crate::cells::{Advice, Distances, Square, Summary};
use crate::tree::{Node, Tree};

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Kind {
    Summary,
    Advice,
}

/// It travels in the border towards the host of the node that it is for, or in the first border if that is the sender.
#[derive(Clone, Serialize, Deserialize)]
pub struct Letter {
    kind: Kind,
    to: TileId,
    level: u8,
    round: Round,
    bytes: Bytes,
}

/// A tile takes advice on its next turn, which comes within so many rounds.
const ADVICE_ROUNDS: Round = 2;

/// What a tile keeps in its note of its letters.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Hosting {
    /// A bit for each level whose node waits for advice.
    waiting: u32,
    /// Sums over all rounds so far.
    pub steps: u32,
    pub bytes: u64,
}

/// One tile's letters in one round.
pub(crate) struct Post {
    pub tree: Tree,
    pub tile: TileId,
    pub round: Round,
    pub hosting: Hosting,
    /// For each neighbour, what it has sent, and what this tile has.
    pub inbox: Vec<Vec<Letter>>,
    pub outbox: Vec<Vec<Letter>>,
}

/// How a node solves its areas.
#[derive(Clone, Copy)]
pub(crate) struct Terms<'a> {
    pub distances: &'a Distances,
    pub wide_pixels: u64,
    pub precision: f64,
    pub flows_max: usize,
}

impl Post {
    /// The letters that have come for a node, each with the border that it came in. `None` if that is the tile's own.
    fn letters(&self, kind: Kind, level: u8) -> impl Iterator<Item = (Option<usize>, &Bytes)> {
        let own = self.outbox.first().map(|letters| (None, letters));
        let all = self.inbox.iter().enumerate().map(|(border, letters)| (Some(border), letters)).chain(own);
        let all = all.flat_map(|(border, letters)| letters.iter().map(move |letter| (border, letter)));
        all.filter(move |(_, it)| (it.kind, it.to, it.level) == (kind, self.tile, level))
            .map(|(border, it)| (border, &it.bytes))
    }

    /// That for the tile's node of a level, or at level 0 for the tile itself.
    pub fn advice(&self, level: u8) -> Option<Bytes> {
        self.letters(Kind::Advice, level).next().map(|(_, bytes)| bytes.clone())
    }

    /// The tile's node that has work in this round.
    fn due(&self) -> Option<Node> {
        let is_due = |node: &Node| match self.hosting.waiting >> node.level & 1 == 1 {
            true => self.advice(node.level).is_some(),
            false => {
                self.round == Round::from(node.level) + 1 && self.letters(Kind::Summary, node.level).next().is_some()
            }
        };
        self.tree.hosted(self.tile).skip(1).find(is_due)
    }

    /// The bytes of the summaries that the tile must work on in this round, if there are any.
    pub fn load(&self) -> Option<usize> {
        self.due().map(|node| self.letters(Kind::Summary, node.level).map(|(_, bytes)| bytes.len()).sum())
    }

    fn send(&mut self, neighbours: &[TileId], kind: Kind, node: Node, bytes: Bytes) {
        let to = self.tree.host(node);
        self.hosting.bytes += bytes.len() as u64;
        let border = neighbours.iter().position(|&other| other == to).unwrap_or(0);
        self.outbox[border].push(Letter { kind, to, level: node.level, round: self.round, bytes });
    }

    /// Sends that of the tile's own pixels.
    pub fn send_summary(&mut self, summary: Bytes) {
        let parent = self.tree.hosted(self.tile).next().and_then(|node| self.tree.parent(node));
        self.send(&self.tree.neighbours(self.tile), Kind::Summary, parent.expect("it has a seam"), summary);
    }

    /// Takes back the summary of a level, whose advice has come.
    pub fn withdraw_summary(&mut self, level: u8) {
        self.retain(|letter| (letter.kind, letter.level) != (Kind::Summary, level + 1));
    }

    pub fn has_sent_advice(&self) -> bool {
        self.outbox.iter().flatten().any(|letter| letter.kind == Kind::Advice)
    }

    /// Takes back the advice that has been read.
    pub fn tidy(&mut self) {
        let round = self.round;
        self.retain(|letter| letter.kind == Kind::Summary || round < letter.round + ADVICE_ROUNDS);
    }

    fn retain(&mut self, is_kept: impl Fn(&Letter) -> bool) {
        self.outbox.iter_mut().for_each(|letters| letters.retain(&is_kept));
    }

    /// Does the work of the node that is due, and tells whether there was one.
    pub fn host(&mut self, terms: Terms<'_>) -> bool {
        let Some(node) = self.due() else { return false };
        let (tree, neighbours) = (self.tree, self.tree.neighbours(self.tile));
        let (senders, square) = self.square(node, &neighbours);
        let told = self.advice(node.level);
        self.hosting.steps += 1;
        if told.is_none()
            && let Some((parent, summary)) = tree.parent(node).and_then(|parent| Some((parent, square.summary()?)))
        {
            self.hosting.waiting |= 1 << node.level;
            self.send(&neighbours, Kind::Summary, parent, summary.encode());
            return true;
        }
        self.hosting.waiting &= !(1 << node.level);
        self.withdraw_summary(node.level);
        let told = told.map(|told| Advice::decode(&told, tree.summary_lattice(node)).expect("advice of this version"));
        let advice = square.advise(told.as_ref(), terms.wide_pixels, terms.distances, terms.precision);
        for (child, advice) in senders.into_iter().zip(advice) {
            advice
                .into_iter()
                .for_each(|advice| self.send(&neighbours, Kind::Advice, child, advice.encode(terms.flows_max)));
        }
        true
    }

    /// The children that have sent a node their summaries, and their cells side by side.
    fn square(&self, node: Node, neighbours: &[TileId]) -> (Vec<Node>, Square) {
        let tree = self.tree;
        let sender = |border: Option<usize>| border.map_or(self.tile, |border| neighbours[border]);
        let letters: Vec<_> =
            self.letters(Kind::Summary, node.level).map(|(border, bytes)| (sender(border), bytes)).collect();
        let letter = |child| {
            let host = tree.host(child);
            letters.iter().find(|(sender, _)| *sender == host).map(|(_, bytes)| (child, *bytes))
        };
        let (senders, letters): (Vec<_>, Vec<_>) = tree.children(node).filter_map(letter).unzip();
        let whole = tree.summary_lattice(tree.children(node).next().expect("a node has children"));
        let corners = senders.iter().map(|&child| Tree::corner(child, whole));
        let square =
            Square::new(tree.lattice(node), letters.into_iter().map(|bytes| Summary::decode(bytes)).zip(corners));
        (senders, square)
    }
}
