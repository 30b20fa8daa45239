//! A tile's part of the answer, as bytes.
//!
//! An output says which variables it is about, so a result can be written when the graph is long gone. That takes a few
//! bytes for each run of variables with consecutive numbers and equal label counts.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Header, Piece};

/// The most bytes that a variable adds to an output, besides 4 for each probability.
pub const OUTPUT_BYTES_PER_VARIABLE: u64 = 24;

/// A tile's output, decoded.
#[derive(Clone, Debug, PartialEq)]
pub struct Output<T> {
    /// The number and the label count of each of the tile's own variables.
    pub variables: Vec<(u64, u32)>,
    /// A label for each of them, or the probabilities of all their labels end to end.
    pub values: Vec<T>,
}

#[derive(Serialize, Deserialize)]
struct Run {
    /// The numbers left out since the run before.
    skipped: u64,
    variables: u32,
    labels: u32,
}

/// The output of a labeling, from the label of each own variable.
pub fn encode_labels(piece: &Piece, labels: &[u32]) -> Bytes {
    encode(piece, labels)
}

/// The inverse of [`encode_labels`], or `None` if this is no labeling of a part of that graph.
pub fn decode_labels(header: &Header, output: &[u8]) -> Option<Output<u32>> {
    decode(header, output).filter(|Output { variables, values }| {
        variables.len() == values.len() && variables.iter().zip(values).all(|((_, labels), label)| label < labels)
    })
}

/// The output of marginals, from the probability of each label of each own variable, end to end.
pub fn encode_marginals(piece: &Piece, probabilities: &[f32]) -> Bytes {
    encode(piece, probabilities)
}

/// The inverse of [`encode_marginals`], or `None` if these are no marginals of a part of that graph.
pub fn decode_marginals(header: &Header, output: &[u8]) -> Option<Output<f32>> {
    decode(header, output).filter(|Output { variables, values }| {
        variables.iter().map(|&(_, labels)| labels as usize).sum::<usize>() == values.len()
    })
}

impl Output<f32> {
    /// Each variable's number and marginal.
    pub fn rows(&self) -> impl Iterator<Item = (u64, &[f32])> {
        let mut rest = &self.values[..];
        self.variables.iter().map(move |&(number, labels)| (number, rest.split_off(..labels as usize).unwrap_or(&[])))
    }
}

fn encode<T: Serialize>(piece: &Piece, values: &[T]) -> Bytes {
    let mut next = 0;
    let runs = piece.own_variables().chunk_by(|a, b| a.number + 1 == b.number && a.labels == b.labels).map(|run| {
        let skipped = run[0].number - std::mem::replace(&mut next, run[0].number + run.len() as u64);
        Run { skipped, variables: run.len() as u32, labels: run[0].labels }
    });
    postcard::to_stdvec(&(runs.collect::<Vec<_>>(), values)).expect("numbers can be encoded").into()
}

fn decode<T: DeserializeOwned>(header: &Header, output: &[u8]) -> Option<Output<T>> {
    let (runs, values): (Vec<Run>, Vec<T>) = postcard::from_bytes(output).ok()?;
    let (mut variables, mut next) = (Vec::new(), 0u64);
    for run in runs {
        let first = next.checked_add(run.skipped)?;
        next = first.checked_add(run.variables.into()).filter(|&next| next <= header.variables)?;
        if run.labels > header.labels_max || variables.len() + run.variables as usize > values.len() {
            return None;
        }
        variables.extend((first..next).map(|number| (number, run.labels)));
    }
    Some(Output { variables, values })
}
