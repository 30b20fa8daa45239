//! What a tile keeps between visits: the palettes and shares of the cells that took many sweeps.
//!
//! One backward pass makes their flows again. Any other cell soon finds its own.

use std::cmp::Reverse;

use seamline_model::Label;

use super::Tile;
use crate::lanes::{DEPTH, LANES, Words};
use crate::model::Model;

/// A cell is worth keeping after so many sweeps.
const SWEEPS_MIN: u32 = 12;

/// Its index, the number of labels that it names less 1, and its widenings.
const HEADER_BYTES: usize = 6;

const PLANE_BYTES: usize = DEPTH * size_of::<Words>();

pub(crate) struct Kept<'a> {
    pub cell: usize,
    pub named: &'a [Label],
    widenings: u8,
    /// `[plane][diagonal]`, without the seams' multipliers.
    shares: &'a [u8],
}

impl<'a> Kept<'a> {
    pub fn decode(mut bytes: &'a [u8], model: &Model) -> Vec<Kept<'a>> {
        let mut all = Vec::new();
        while let Some((&[a, b, c, d, last, widenings], rest)) = bytes.split_first_chunk::<HEADER_BYTES>() {
            let (named, rest) = rest.split_at(usize::from(last) + 1);
            let (shares, rest) = rest.split_at(model.labels.min(named.len() + 1) * PLANE_BYTES);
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
            bytes.extend([(cell.palette.named.len() - 1) as u8, cell.widenings]);
            bytes.extend(&cell.palette.named);
            let count = cell.palette.len();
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

    /// A label that the cell did not name then takes the rest's lean towards the row.
    pub(crate) fn restore(&mut self, kept: &Kept<'_>) {
        let cell = &mut self.cells[kept.cell];
        cell.add_multipliers(-1);
        let count = cell.palette.len();
        for diagonal in 0..DEPTH {
            let slots = &mut cell.slots[diagonal * count..][..count];
            let place = |plane: usize| {
                cell.palette.named.get(plane).and_then(|label| kept.named.iter().position(|it| it == label))
            };
            let mut rest = [i16::MAX; LANES];
            for plane in (0..count).filter(|&plane| place(plane).is_none()) {
                rest.iter_mut().zip(slots[plane].cost.0).for_each(|(least, cost)| *least = cost.min(*least));
            }
            for (plane, slot) in slots.iter_mut().enumerate() {
                let at = place(plane).unwrap_or(kept.named.len()) * PLANE_BYTES + diagonal * size_of::<Words>();
                let share: Words = bytemuck::pod_read_unaligned(&kept.shares[at..][..size_of::<Words>()]);
                let before = if place(plane).is_some() { slot.cost.0 } else { rest };
                slot.share.0 =
                    std::array::from_fn(|i| i16::from_le(share.0[i]).wrapping_add((slot.cost.0[i] - before[i]) / 2));
            }
        }
        cell.add_multipliers(1);
        (cell.sweeps, cell.widenings, self.has_flows) = (SWEEPS_MIN, kept.widenings, false);
    }
}
