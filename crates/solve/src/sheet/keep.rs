//! What a tile keeps between rounds: the palettes and messages of its blocks, as many as its budget holds.
//!
//! A block that is not kept starts its next round with empty messages. That costs sweeps, never validity.

use seamline_model::Label;

use super::block::Block;
use super::{Sheet, Slack};
use crate::simd::{LANES, Simd, Word, vectorised};
use crate::sparse;

/// Each block has a header, which is the length of what follows: 0 if it is not kept.
const HEADER_BYTES: usize = size_of::<u32>();

impl<W: Word> Sheet<'_, W> {
    /// At most `bytes_max` bytes. Blank blocks come first, since theirs are the slowest messages to make again.
    pub fn keep(&self, slack: &Slack, bytes_max: usize) -> Vec<u8> {
        let Some(mut room) = bytes_max.checked_sub(self.blocks.len() * HEADER_BYTES) else { return Vec::new() };
        let mut order: Vec<usize> = (0..self.blocks.len()).collect();
        order.sort_by_cached_key(|&index| {
            (!self.blocks[index].is_blank, -self.around(index).map(|near| slack.blocks[near]).sum::<i64>())
        });
        let mut kept = vec![Vec::new(); self.blocks.len()];
        for index in order {
            let bytes = vectorised!(self.units.isa, S => write::<S, W>(&self.blocks[index]));
            let Some(left) = room.checked_sub(bytes.len()) else { break };
            (kept[index], room) = (bytes, left);
        }
        let mut state = Vec::with_capacity(bytes_max - room);
        for bytes in kept {
            state.extend((bytes.len() as u32).to_le_bytes());
            state.extend(bytes);
        }
        state
    }
}

#[inline(always)]
fn write<S: Simd, W: Word>(block: &Block<W>) -> Vec<u8> {
    let singles = block.palette.singles();
    let mut bytes = [&[(singles.len() - 1) as u8], singles].concat();
    for edges in &block.edges {
        for message in edges.messages.chunks_exact(block.vectors()) {
            sparse::write::<S, W>(message, block.vectors() * LANES, &mut bytes);
        }
    }
    bytes
}

pub(super) struct KeptBlock<'a> {
    pub singles: &'a [Label],
    messages: &'a [u8],
}

impl<'a> KeptBlock<'a> {
    /// Takes the next block off the front of a state.
    pub fn next(state: &mut &'a [u8]) -> Option<Self> {
        let (header, rest) = state.split_first_chunk::<HEADER_BYTES>()?;
        let (bytes, rest) = rest.split_at(u32::from_le_bytes(*header) as usize);
        *state = rest;
        let (&last, bytes) = bytes.split_first()?;
        let (singles, messages) = bytes.split_at(last as usize + 1);
        Some(KeptBlock { singles, messages })
    }

    #[inline(always)]
    pub fn restore<W: Word>(mut self, block: &mut Block<W>) {
        let n = block.vectors();
        for edges in &mut block.edges {
            for message in edges.messages.chunks_exact_mut(n) {
                sparse::read(&mut self.messages, message);
            }
        }
    }
}
