//! What a tile keeps between visits: the palettes and shares of the cells that took many sweeps.
//!
//! One backward pass makes their flows again. Any other cell soon finds its own.

use std::cmp::Reverse;

use seamline_model::Label;

use super::Tile;
use crate::cell::Few;
use crate::lanes::{DEPTH, LANES, Words};

/// A cell is worth keeping after so many sweeps.
const SWEEPS_MIN: u32 = 12;

/// Its index, the number of labels that it names less 1, its rests, and its widenings.
const HEADER_BYTES: usize = 7;

const PLANE_BYTES: usize = DEPTH * size_of::<Words>();

pub(crate) struct Kept<'a> {
    pub cell: usize,
    pub named: &'a [Label],
    widenings: u8,
    /// `[plane][diagonal]`, without the seams' multipliers.
    shares: &'a [u8],
}

impl<'a> Kept<'a> {
    pub fn decode(mut bytes: &'a [u8]) -> Vec<Kept<'a>> {
        let mut all = Vec::new();
        while let Some((&[a, b, c, d, last, rests, widenings], rest)) = bytes.split_first_chunk::<HEADER_BYTES>() {
            let (named, rest) = rest.split_at(usize::from(last) + 1);
            let (shares, rest) = rest.split_at((named.len() + usize::from(rests)) * PLANE_BYTES);
            all.push(Kept { cell: u32::from_le_bytes([a, b, c, d]) as usize, named, widenings, shares });
            bytes = rest;
        }
        all
    }
}

impl Tile<'_> {
    /// At most `bytes_max` bytes, with a `heading` before those for [`Start::kept`](crate::Start::kept), or none.
    pub fn keep(&self, heading: &[u8], bytes_max: usize) -> Vec<u8> {
        let mut order: Vec<usize> =
            self.all.iter().copied().filter(|&it| self.cells[it].sweeps >= SWEEPS_MIN).collect();
        order.sort_by_key(|&index| Reverse(self.cells[index].sweeps));
        let mut length = heading.len();
        let fitting = order.iter().map_while(|&index| {
            let palette = &self.cells[index].palette;
            length += HEADER_BYTES + palette.named.len() + palette.len() * PLANE_BYTES;
            (length <= bytes_max).then_some(length)
        });
        let (count, length) = (1..).zip(fitting).last().unwrap_or_default();
        let mut bytes = Vec::with_capacity(length);
        bytes.extend(if count > 0 { heading } else { &[] });
        for &index in &order[..count] {
            let cell = &self.cells[index];
            bytes.extend((index as u32).to_le_bytes());
            let (count, named) = (cell.palette.len(), &cell.palette.named);
            bytes.extend([(named.len() - 1) as u8, (count - named.len()) as u8, cell.widenings]);
            bytes.extend(named);
            let mut shares: Vec<Words> = (0..count * DEPTH).map(|i| cell.slot(i % DEPTH, i / DEPTH).share).collect();
            let stubs = cell.rim.stubs.iter().zip(cell.rim.multipliers.chunks_exact(count));
            for (stub, multipliers) in stubs.filter(|(stub, _)| stub.side.is_upright()) {
                for (plane, &multiplier) in multipliers.iter().enumerate() {
                    let share = &mut shares[plane * DEPTH + stub.diagonal].0[stub.lane];
                    *share = share.wrapping_sub(multiplier);
                }
            }
            bytes.extend(shares.iter().flat_map(|words| words.0).flat_map(i16::to_le_bytes));
        }
        bytes
    }

    /// A label that the cell did not name then takes its rest's lean towards the row.
    pub(crate) fn restore(&mut self, kept: &Kept<'_>) {
        let (old, cell) = (self.palettes.naming(Few::from_slice(kept.named), self.model), &mut self.cells[kept.cell]);
        cell.add_multipliers(-1);
        let (count, places) =
            (cell.palette.len(), Few::from_iter(cell.palette.delegates().map(|label| old.plane(label))));
        let mut costs = vec![[0; LANES]; old.len()];
        for diagonal in 0..DEPTH {
            let slots = &mut cell.slots[diagonal * count..][..count];
            costs.fill([i16::MAX; LANES]);
            for (slot, &place) in slots.iter().zip(&places) {
                costs[place].iter_mut().zip(slot.cost.0).for_each(|(least, cost)| *least = cost.min(*least));
            }
            for (slot, &place) in slots.iter_mut().zip(&places) {
                let (at, before) = (place * PLANE_BYTES + diagonal * size_of::<Words>(), costs[place]);
                let share: Words = bytemuck::pod_read_unaligned(&kept.shares[at..][..size_of::<Words>()]);
                slot.share.0 =
                    std::array::from_fn(|i| i16::from_le(share.0[i]).wrapping_add((slot.cost.0[i] - before[i]) / 2));
            }
        }
        cell.add_multipliers(1);
        (cell.sweeps, cell.widenings, self.has_flows) = (SWEEPS_MIN, kept.widenings, false);
    }
}
