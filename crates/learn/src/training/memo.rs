//! What the controller remembers of each round. All memos of a job have one length, so a window of them needs no index.

use bytes::Bytes;
use seamline_model::Round;
use seamline_model::report::Digest;

/// The few numbers in a memo.
#[derive(Clone, Copy, Debug, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Head {
    /// This round's objective.
    pub objective: f64,
    /// The length of this round's step, as a part of the first one.
    pub step: f64,
    /// The bytes of all borders so far.
    pub border_bytes: u64,
    /// The round from which the steps have been shrinking, or 0.
    pub cooling_since: u64,
}

/// Adam's running mean of a coordinate's slope, and that of its square.
#[derive(Clone, Copy, Debug, Default)]
pub struct Moments {
    pub mean: f32,
    pub square: f32,
}

/// The name of some weights, bit for bit.
pub fn digest(weights: &[f32]) -> Digest {
    Digest::of(b"weights", &encode_weights(weights))
}

pub fn bytes(weights: usize) -> usize {
    size_of::<Head>() + 8 * weights
}

/// A round's memo: its head, the moments with 16 bits each, and the weights that it sent out.
pub fn encode(head: Head, moments: &[Moments], sent: &[u8]) -> Bytes {
    let mut memo = bytemuck::bytes_of(&head).to_vec();
    for number in moments.iter().flat_map(|moments| [moments.mean, moments.square]) {
        memo.extend(&number.to_bits().wrapping_add(1 << 15).to_le_bytes()[2..]);
    }
    memo.extend(sent);
    memo.into()
}

pub fn encode_weights(weights: &[f32]) -> Bytes {
    weights.iter().flat_map(|weight| weight.to_le_bytes()).collect::<Vec<_>>().into()
}

/// Reads the weights in a directive, or in the output that holds a job's result.
pub fn decode_weights(bytes: &[u8]) -> Vec<f32> {
    bytes.as_chunks().0.iter().map(|&weight| f32::from_le_bytes(weight)).collect()
}

/// The memos of the rounds just before one. Each method takes how many rounds ago, from 1.
pub struct Window<'a> {
    pub memos: &'a [u8],
    pub weights: usize,
}

impl Window<'_> {
    pub fn head(&self, ago: Round) -> Option<Head> {
        Some(bytemuck::pod_read_unaligned(&self.memo(ago)?[..size_of::<Head>()]))
    }

    pub fn moments(&self, ago: Round) -> Option<Vec<Moments>> {
        let decode = |&[a, b, c, d]: &[u8; 4]| Moments {
            mean: f32::from_le_bytes([0, 0, a, b]),
            square: f32::from_le_bytes([0, 0, c, d]),
        };
        Some(self.memo(ago)?[size_of::<Head>()..][..4 * self.weights].as_chunks().0.iter().map(decode).collect())
    }

    pub fn sent(&self, ago: Round) -> Option<Vec<f32>> {
        Some(decode_weights(&self.memo(ago)?[size_of::<Head>() + 4 * self.weights..]))
    }

    fn memo(&self, ago: Round) -> Option<&[u8]> {
        self.memos.rchunks_exact(bytes(self.weights)).nth(ago as usize - 1)
    }
}
