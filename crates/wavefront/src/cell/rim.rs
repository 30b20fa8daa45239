//! What lies beyond a tile's sides.
//!
//! A seam's multiplier is added to the cost of its border pixel, and belongs to the row or column that ends there.
//! A labeling is charged the seam's *steering* in its place.

use std::borrow::Cow;

use seamline_model::{LABELS_MAX, Label, Side};

use super::Cell;
use crate::lanes::{DEPTH, Words};
use crate::source::Scale;

/// The edges across one side of a tile. Words are in the job's units, from 0 to their edge's cap.
#[derive(Clone)]
pub struct Seam<'a> {
    /// `[edge][label]`: what each border pixel adds to its costs.
    pub multipliers: Cow<'a, [u32]>,
    /// `[edge][label]`: what a labeling is charged.
    pub steering: Cow<'a, [u32]>,
    /// The words from one edge to the next.
    pub stride: usize,
}

/// An edge across a seam, and its pixel in a cell.
#[derive(Clone, Copy)]
pub(crate) struct Stub {
    pub side: Side,
    pub edge: usize,
    pub diagonal: usize,
    pub lane: usize,
}

/// A cell's part of the seams.
#[derive(Default)]
pub(crate) struct Rim {
    pub stubs: Vec<Stub>,
    /// `[stub][plane]`, in rough units.
    pub multipliers: Vec<i16>,
    /// `[diagonal][plane]`: the steering less the multipliers. Empty if there are no stubs, or the cell is bare.
    pub biases: Vec<Words>,
    /// `[stub][plane]`, in the job's units: the seam messages of the last proof.
    pub sent: Vec<i32>,
}

impl Seam<'_> {
    /// Whether an edge adds anything to its pixel's costs. The tile beyond may count on an answer to that.
    #[inline(always)]
    pub(crate) fn presses(&self, edge: usize, labels: usize) -> bool {
        self.multipliers[edge * self.stride..][..labels].iter().fold(0, |any, word| any | word) != 0
    }

    /// The label that an edge steers its pixel to, unless it charges all alike.
    #[inline(always)]
    pub(crate) fn favourite(&self, edge: usize, labels: usize) -> Option<Label> {
        let steering = &self.steering[edge * self.stride..][..labels];
        let least = steering.iter().fold(u32::MAX, |least, &word| least.min(word));
        let ties = steering.iter().map(|&word| u32::from(word == least)).sum::<u32>() as usize;
        let rank = steering.iter().zip(0u32..).map(|(&word, label)| if word == least { label } else { u32::MAX });
        (2 * ties <= labels).then(|| rank.fold(u32::MAX, u32::min) as Label)
    }
}

impl Cell {
    /// Adds the seams' multipliers to its costs and shares, or with a `sign` of -1 takes them off.
    pub(crate) fn add_multipliers(&mut self, sign: i16) {
        let count = self.palette.len();
        if self.is_bare() {
            return;
        }
        for (stub, multipliers) in self.rim.stubs.iter().zip(self.rim.multipliers.chunks_exact(count)) {
            for (slot, &multiplier) in self.slots[stub.diagonal * count..].iter_mut().zip(multipliers) {
                let (cost, share) = (&mut slot.cost.0[stub.lane], &mut slot.share.0[stub.lane]);
                *cost += sign * multiplier;
                *share = share.wrapping_add(if stub.side.is_upright() { sign * multiplier } else { 0 });
            }
        }
    }

    /// Gives its planes their multipliers and steering. A rest gets the least of its labels'.
    #[inline(always)]
    pub(crate) fn join(&mut self, seams: &[Option<Seam<'_>>; 4], labels: usize, scale: Scale) {
        if self.rim.stubs.is_empty() {
            return;
        }
        let (count, Rim { stubs, multipliers, biases, .. }) = (self.palette.len(), &mut self.rim);
        *multipliers = vec![0; stubs.len() * count];
        if self.slots.is_empty() {
            return self.rim.sent = vec![0; stubs.len() * count];
        }
        *biases = vec![Words::default(); DEPTH * count];
        let mut barred = [0; LABELS_MAX];
        // A rest reads all of each edge's words in their order, which fetches them sooner than any other plane would.
        for plane in (0..count).rev() {
            let named = self.palette.named.get(plane);
            for (label, barred) in barred[..if named.is_none() { labels } else { 0 }].iter_mut().enumerate() {
                *barred = if self.palette.plane(label as Label) == plane { 0 } else { u32::MAX };
            }
            for (i, stub) in stubs.iter().enumerate() {
                let seam = seams[stub.side as usize].as_ref().expect("a stub has its seam");
                let mut rough = [0; 2];
                for (rough, words) in rough.iter_mut().zip([&seam.multipliers, &seam.steering]) {
                    let words = &words[stub.edge * seam.stride..][..labels];
                    let word = match named {
                        Some(&label) => words[usize::from(label)],
                        None => {
                            words.iter().zip(&barred).fold(u32::MAX, |least, (word, barred)| least.min(word | barred))
                        }
                    };
                    *rough = (word >> scale.shift).min(scale.span as u32) as i16;
                }
                multipliers[i * count + plane] = rough[0];
                biases[stub.diagonal * count + plane].0[stub.lane] += rough[1] - rough[0];
            }
        }
        self.add_multipliers(1);
    }
}
