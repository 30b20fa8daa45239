//! What the controller remembers of each round. All controller states of a job have one length, so a window of them
//! needs no index.

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use seamline_model::Round;
use seamline_model::report::Digest;

const HEAD_BYTES: usize = size_of::<Head>();

/// The few numbers in a controller state.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Head {
    /// This round's objective, without the disagreement that reports add to it.
    pub objective: f64,
    /// The part of a full step that may be taken.
    pub trust: f64,
    /// The round with the least objective so far, and what was reported of it.
    pub best: Standing,
    /// The bytes of all borders so far.
    pub border_bytes: u64,
}

/// What is reported of a round.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Standing {
    pub round: Round,
    /// How many weights a limit keeps from growing.
    pub at_limit: u32,
    pub objective: f64,
    pub gradient: f64,
    pub disagreement: f64,
    pub digest: [[u8; 16]; 2],
}

/// The name of some weights, bit for bit.
pub fn digest(weights: &[f32]) -> Digest {
    Digest::of(b"weights", &encode_weights(weights))
}

pub fn bytes(weights: usize) -> usize {
    HEAD_BYTES + 8 * weights
}

/// A round's controller state: its head, its gradient, and the weights that it sent out.
pub fn encode(head: Head, gradient: &[f64], sent: &[u8]) -> Bytes {
    let mut controller_state = bytemuck::bytes_of(&head).to_vec();
    controller_state.extend(gradient.iter().flat_map(|&entry| (entry as f32).to_le_bytes()));
    controller_state.extend(sent);
    controller_state.into()
}

pub fn encode_weights(weights: &[f32]) -> Bytes {
    weights.iter().flat_map(|weight| weight.to_le_bytes()).collect::<Vec<_>>().into()
}

/// Reads the weights in a directive, or in the output that holds a job's result.
pub fn decode_weights(bytes: &[u8]) -> Vec<f32> {
    bytes.as_chunks().0.iter().map(|&weight| f32::from_le_bytes(weight)).collect()
}

/// The controller states of the rounds just before one.
pub struct Window<'a> {
    pub controller_states: &'a [u8],
    pub weights: usize,
}

impl Window<'_> {
    /// The head of so many rounds ago, from 1.
    pub fn head(&self, ago: Round) -> Option<Head> {
        Some(bytemuck::pod_read_unaligned(&self.controller_state(ago)?[..HEAD_BYTES]))
    }

    pub fn gradient(&self, ago: Round) -> Option<Vec<f32>> {
        Some(decode_weights(&self.controller_state(ago)?[HEAD_BYTES..][..4 * self.weights]))
    }

    pub fn sent(&self, ago: Round) -> Option<Vec<f32>> {
        Some(decode_weights(&self.controller_state(ago)?[HEAD_BYTES + 4 * self.weights..]))
    }

    fn controller_state(&self, ago: Round) -> Option<&[u8]> {
        self.controller_states.rchunks_exact(bytes(self.weights)).nth(ago as usize - 1)
    }
}
