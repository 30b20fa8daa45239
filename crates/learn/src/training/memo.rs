//! What the judge remembers of each round. All memos of a job have one length, so a window of them needs no index.

use bytes::Bytes;
use seamline_model::Round;
use seamline_model::report::Digest;

const HEAD_BYTES: usize = 8 * 8 + 32;

/// The few numbers in a memo.
#[derive(Clone, Copy, Debug, Default)]
pub struct Head {
    /// This round's objective.
    pub objective: f64,
    /// The greater of its gradient and its disagreement.
    pub residual: f64,
    /// The part of a full step that may be taken.
    pub trust: f64,
    /// The round with the least objective so far, and what was reported of it.
    pub best: Standing,
    /// The bytes of all borders so far.
    pub border_bytes: u64,
}

/// What is reported of a round.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standing {
    pub round: Round,
    pub objective: f64,
    pub gradient: f64,
    pub disagreement: f64,
    pub digest: Digest,
}

/// The name of some weights, bit for bit.
pub fn digest(weights: &[f32]) -> Digest {
    Digest::of(b"weights", &encode_weights(weights))
}

pub fn bytes(weights: usize) -> usize {
    HEAD_BYTES + 8 * weights
}

/// A round's memo: its head, its gradient, and the weights that it sent out.
pub fn encode(head: Head, gradient: &[f64], sent: &[u8]) -> Bytes {
    let best = head.best;
    let floats =
        [head.objective, head.residual, head.trust, best.objective, best.gradient, best.disagreement].map(f64::to_bits);
    let numbers = floats.into_iter().chain([best.round.into(), head.border_bytes]).flat_map(u64::to_le_bytes);
    let gradient = gradient.iter().flat_map(|&entry| (entry as f32).to_le_bytes());
    numbers
        .chain(best.digest.0.into_iter().flat_map(u128::to_le_bytes))
        .chain(gradient)
        .chain(sent.iter().copied())
        .collect::<Vec<_>>()
        .into()
}

pub fn encode_weights(weights: &[f32]) -> Bytes {
    weights.iter().flat_map(|weight| weight.to_le_bytes()).collect::<Vec<_>>().into()
}

/// Reads the weights in a directive, or in the output that holds a job's result.
pub fn decode_weights(bytes: &[u8]) -> Vec<f32> {
    bytes.as_chunks().0.iter().map(|&weight| f32::from_le_bytes(weight)).collect()
}

/// The memos of the rounds just before one.
pub struct Window<'a> {
    pub memos: &'a [u8],
    pub weights: usize,
}

impl Window<'_> {
    /// The head of so many rounds ago, from 1.
    pub fn head(&self, ago: Round) -> Option<Head> {
        let (numbers, digest) = self.memo(ago)?[..HEAD_BYTES].split_last_chunk::<32>()?;
        let number = |i: usize| u64::from_le_bytes(numbers.as_chunks().0[i]);
        let [objective, residual, trust, least, gradient, disagreement] =
            std::array::from_fn(|i| f64::from_bits(number(i)));
        let best = Standing {
            round: number(6) as Round,
            objective: least,
            gradient,
            disagreement,
            digest: Digest([0, 1].map(|i| u128::from_le_bytes(digest.as_chunks().0[i]))),
        };
        Some(Head { objective, residual, trust, best, border_bytes: number(7) })
    }

    pub fn gradient(&self, ago: Round) -> Option<Vec<f32>> {
        Some(decode_weights(&self.memo(ago)?[HEAD_BYTES..][..4 * self.weights]))
    }

    pub fn sent(&self, ago: Round) -> Option<Vec<f32>> {
        Some(decode_weights(&self.memo(ago)?[HEAD_BYTES + 4 * self.weights..]))
    }

    fn memo(&self, ago: Round) -> Option<&[u8]> {
        self.memos.rchunks_exact(bytes(self.weights)).nth(ago as usize - 1)
    }
}
