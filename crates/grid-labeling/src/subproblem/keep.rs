//! What a tile keeps between rounds: the palettes and messages of its blocks, as many as its budget holds.
//!
//! Any messages are a valid start, so what is not kept costs sweeps, never validity. A block in noise soon makes its
//! own again, but a flat block's hold a flow that took many rounds to build. So one that does not fit is kept as
//! a *sketch*: the few labels that stand out, such as the shore's and a decoy's, against the mean of all the others.
//! A mean of flows is still a flow, and where those labels cost the same it is at least as good as they were.
//!
//! A block that is kept whole also keeps all that the others need of it while it sleeps, and so need not be read.

use std::cmp::Reverse;
use std::ops::Range;

use seamline_model::{Label, Rect, Side};

use super::block::{Block, Input, Unread, axis};
use super::palette::Palette;
use super::{LocalGaps, Subproblem};
use crate::penalty::level;
use crate::simd::{LANES, Lanes, Word, vectorised};
use crate::units::Units;
use crate::{codec, sparse};

/// Each block has a header, which is the length of what follows: 0 if it is not kept.
const HEADER_BYTES: usize = size_of::<u32>();

/// A sketch tells a message in steps of this part of its cap. Twice the labels were worth more than twice the bits.
const STEPS: i64 = 127;

/// A block that is kept whole has this where a sketch has its number of lanes.
const EXACT: u8 = 0;

/// The most bytes that a block takes besides the messages of its edges: headers, palette, sums and sides' strengths.
pub(crate) fn overhead_bytes<W>(lanes: usize) -> usize {
    lanes + 64 + Side::ALL.len() * sparse::bytes_max::<W>(LANES)
}

/// What is kept of each block. Joining the parts copies them, so it can wait until the subproblem is gone.
pub(crate) enum Kept {
    Blocks(Vec<Vec<u8>>),
    /// The other kernel's state, or none.
    Whole(Vec<u8>),
}

impl Default for Kept {
    fn default() -> Kept {
        Kept::Whole(Vec::new())
    }
}

impl Kept {
    pub fn join(self) -> Vec<u8> {
        let blocks = match self {
            Kept::Blocks(blocks) => blocks,
            Kept::Whole(state) => return state,
        };
        let mut state = Vec::with_capacity(blocks.iter().map(|bytes| HEADER_BYTES + bytes.len()).sum());
        for bytes in blocks {
            state.extend((bytes.len() as u32).to_le_bytes());
            state.extend(bytes);
        }
        state
    }
}

impl<W: Word> Subproblem<'_, W> {
    /// At most `bytes_max` bytes. The `watched` blocks, in and around flat areas, come first, then those with the most
    /// local gap around them.
    pub fn keep(&self, labels: &[Label], watched: &[bool], local_gap: &LocalGaps, bytes_max: usize) -> Kept {
        let Some(mut room) = bytes_max.checked_sub(self.blocks.len() * HEADER_BYTES) else { return Kept::default() };
        let mut order: Vec<usize> = (0..self.blocks.len()).collect();
        order.sort_by_cached_key(|&index| {
            (!watched[index], -self.around(index).map(|near| local_gap.blocks[near]).sum::<i64>())
        });
        let (flat, others) = order.split_at(order.partition_point(|&index| watched[index]));
        let mut kept = vec![Vec::new(); self.blocks.len()];
        let exact = |&index: &usize| (index, self.exact(&self.blocks[index], labels));
        let mut left = room;
        let fits = |(index, bytes): (usize, Vec<u8>)| {
            left = left.checked_sub(bytes.len())?;
            kept[index] = bytes;
            Some(())
        };
        if flat.iter().map(exact).try_for_each(fits).is_some() {
            room = left;
        } else {
            // Each of the others gets half a share.
            let share = 2 * room / (2 * flat.len() + others.len());
            for &index in flat {
                kept[index] = self.blocks[index].sketch(self.units, share);
                room -= kept[index].len();
            }
        }
        for (index, bytes) in others.iter().map(exact) {
            let Some(left) = room.checked_sub(bytes.len()) else { break };
            (kept[index], room) = (bytes, left);
        }
        Kept::Blocks(kept)
    }

    fn exact(&self, block: &Block<W>, labels: &[Label]) -> Vec<u8> {
        if let Some(unread) = &block.unread {
            return self.state[unread.kept.clone()].to_vec();
        }
        let (mut bytes, mut strengths) = (block.heading(EXACT), [[W::ZERO; LANES]; 4]);
        for (side, strengths) in Side::ALL.into_iter().zip(&mut strengths) {
            let edges = strengths.iter_mut().zip(block.edges_along(side));
            edges.for_each(|(strength, edge)| *strength = block.edges[axis(side)].strengths[edge]);
        }
        bytes.reserve(block.height * block.width * size_of::<Lanes<W>>());
        vectorised!(self.units.isa, S => {
            bytes.extend(codec::encode(&(block.input, block.bound, self.energy_inside(block, labels))));
            for (messages, n) in [(&strengths[..], 1), (&block.edges[0].messages, block.vectors()), (&block.edges[1].messages, block.vectors())] {
                sparse::write_all::<S, W>(messages, n, &mut bytes);
            }
        });
        bytes.shrink_to_fit();
        bytes
    }
}

impl<W: Word> Block<W> {
    fn heading(&self, sketched: u8) -> Vec<u8> {
        let singles = self.palette.singles();
        [&[sketched, (singles.len() - 1) as u8], singles].concat()
    }

    /// Each message has a byte for each lane named: how far it lies above the mean.
    fn sketch(&self, units: &Units<W>, bytes_max: usize) -> Vec<u8> {
        let lanes = self.palette.singles().len() + usize::from(!self.palette.is_whole());
        let lane_bytes = 1 + 2 * self.height * self.width;
        let count = (bytes_max.saturating_sub(lanes + 2) / lane_bytes).min(lanes - 1);
        if count == 0 {
            return Vec::new();
        }
        let message = |pixel, side| &self.message(pixel, side).as_flattened()[..lanes];
        let sum = |message: &[W]| message.iter().map(|word| word.wide()).sum::<i64>();
        let mut spreads = vec![0; lanes];
        // A quarter of the pixels are enough to tell which lanes stand out.
        for (pixel, side) in self.edges_ahead().filter(|((y, x), _)| (y | x) % 2 == 0) {
            let message = message(pixel, side);
            let mean = sum(message) / lanes as i64;
            spreads.iter_mut().zip(message).for_each(|(spread, word)| *spread += (word.wide() - mean).abs());
        }
        let mut named: Vec<u8> = (0..lanes).map(|lane| lane as u8).collect();
        named.sort_by_key(|&lane| Reverse(spreads[lane as usize]));
        named.truncate(count);

        let mut bytes = [&self.heading(count as u8)[..], &named].concat();
        for (pixel, side) in self.edges_ahead() {
            let (message, cap) = (message(pixel, side), units.penalty.cap(self.strength(pixel, side)).wide());
            let words = named.iter().map(|&lane| message[lane as usize].wide());
            let mean = (sum(message) - words.clone().sum::<i64>()) / (lanes - count) as i64;
            bytes.extend(words.map(|word| (((cap + word - mean) * STEPS + cap / 2) / cap.max(1)) as u8));
        }
        bytes
    }
}

pub(super) struct KeptBlock<'a> {
    pub palette: Palette,
    /// The lanes of a sketch, or none.
    named: &'a [u8],
    /// What follows those.
    body: &'a [u8],
    /// Within the state.
    range: Range<usize>,
}

impl<'a> KeptBlock<'a> {
    /// The block whose header is `at` a place in a state. That moves on to the next.
    pub fn next(state: &'a [u8], at: &mut usize, labels: usize) -> Option<Self> {
        let (length, start) = (u32::from_le_bytes(*state[*at..].first_chunk()?), *at + HEADER_BYTES);
        *at = start + length as usize;
        let (range, bytes) = (start..*at, &state[start..*at]);
        let (&[sketched, last], rest) = bytes.split_first_chunk()?;
        let (singles, rest) = rest.split_at(last as usize + 1);
        let (named, body) = rest.split_at(sketched.into());
        Some(KeptBlock { palette: Palette::new(singles.to_vec(), labels), named, body, range })
    }

    /// The block as it fell asleep, if it was kept whole.
    pub fn unread<W: Word>(&self, place: Rect) -> Option<Block<W>> {
        if !self.named.is_empty() {
            return None;
        }
        let ((input, bound, energy), mut rest): ((Input, _, _), _) =
            postcard::take_from_bytes(self.body).expect("a state of this version");
        let unread = Some(Unread { energy, kept: self.range.clone() });
        let mut block = Block { input, bound, unread, ..Block::empty(place, self.palette.clone()) };
        let mut strengths = [[W::ZERO; LANES]; 4];
        sparse::read_all(&mut rest, &mut strengths, 1);
        for (side, strengths) in Side::ALL.into_iter().zip(strengths) {
            let edges = block.edges_along(side).zip(strengths);
            edges.for_each(|(edge, strength)| block.edges[axis(side)].strengths[edge] = strength);
        }
        for edges in &mut block.edges {
            sparse::read_all(&mut rest, &mut edges.messages, self.palette.vectors());
        }
        Some(block)
    }

    /// Gives a block, once it has its seams, the messages of a sketch or the seam messages that it last made.
    pub fn restore<W: Word>(&self, block: &mut Block<W>, units: &Units<W>) {
        if self.named.is_empty() {
            return block.recover_seam_messages(&units.penalty);
        }
        vectorised!(units.isa, S => for ((pixel, side), bytes) in block.edges_ahead().zip(self.body.chunks_exact(self.named.len())) {
            let cap = units.penalty.cap(block.strength(pixel, side));
            let message = block.message_mut(pixel, side);
            message.fill([cap; LANES]);
            for (&lane, &byte) in self.named.iter().zip(bytes) {
                message.as_flattened_mut()[lane as usize] =
                    W::of(((i64::from(byte) * cap.wide() + STEPS / 2) / STEPS) as u32);
            }
            level::<S, W>(message, cap);
        })
    }
}
