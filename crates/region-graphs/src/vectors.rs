//! The vectors that cross a seam, and their bytes.
//!
//! A vector is sent as each lane's depth below its best, in whole *grains*, as a varint. Lanes that are level with the
//! rest are left out, and so are the labels of a vector that has them all.

use super::width::{Depth, FORBIDDEN, HEADROOM, Score};
use serde::{Deserialize, Serialize};

use super::lanes::{REST, has_rest, rest_of};
use super::scores::{is_forbidden, max};
use crate::ragged::Ragged;

/// No lane is sent as lying deeper than this.
const DEPTH_MAX: Score = 1 << (48 + HEADROOM);

/// The most bytes of one lane, and of a vector's length.
pub(crate) const LANE_BYTES: u64 = 10 + HEADROOM.div_ceil(7) as u64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Coded", into = "Coded")]
pub struct Vectors {
    /// Values are multiples of 2^this.
    grain_bits: u32,
    lanes: Ragged<u32>,
    values: Vec<Score>,
}

impl Vectors {
    /// No vectors yet, with the largest grain that is at most `grain`.
    pub fn new(grain: f64) -> Vectors {
        Vectors { grain_bits: (grain as u64).clamp(1, 1 << 40).ilog2(), ..Vectors::default() }
    }

    pub fn len(&self) -> usize {
        self.lanes.len()
    }

    pub fn get(&self, i: usize) -> (&[u32], &[Score]) {
        (&self.lanes[i], &self.values[self.lanes.range(i)])
    }

    /// Adds a vector as it will arrive: with its best lane at 0, and the others rounded up. Beyond `lanes_max` lanes,
    /// the lowest are raised to join the rest.
    pub fn push(&mut self, lanes: &[u32], values: &mut [Score], lanes_max: usize) {
        let top = max(values);
        for value in values.iter_mut() {
            let depth = (top - *value).min(DEPTH_MAX) >> self.grain_bits << self.grain_bits;
            *value = if is_forbidden(*value) { FORBIDDEN } else { -depth };
        }
        let mut rest = rest_of(lanes, values);
        if lanes.len() > lanes_max {
            let floor =
                (*values.to_vec().select_nth_unstable(lanes.len() - lanes_max).1).max(rest.unwrap_or(FORBIDDEN));
            values.iter_mut().for_each(|value| *value = floor.max(*value));
            rest = Some(floor);
        }
        let kept = || lanes.iter().zip(&*values).filter(|&(&lane, &value)| lane != REST && Some(value) != rest);
        self.lanes.push(kept().map(|(&lane, _)| lane).chain(rest.map(|_| REST)));
        self.values.extend(kept().map(|(_, &value)| value).chain(rest));
    }
}

#[derive(Serialize, Deserialize)]
struct Coded {
    grain_bits: u32,
    /// For each vector, twice its lanes, and one more if the last is the rest.
    shapes: Vec<u32>,
    /// The other lanes of the vectors that have a rest.
    labels: Vec<u32>,
    /// 0 for a forbidden lane, else one more than its depth.
    depths: Vec<Depth>,
}

impl From<Vectors> for Coded {
    fn from(Vectors { grain_bits, lanes, values }: Vectors) -> Coded {
        let depth = |&value: &Score| if is_forbidden(value) { 0 } else { (-value >> grain_bits) as Depth + 1 };
        Coded {
            grain_bits,
            shapes: lanes.iter().map(|lanes| 2 * lanes.len() as u32 + u32::from(has_rest(lanes))).collect(),
            labels: lanes
                .iter()
                .filter(|lanes| has_rest(lanes))
                .flatten()
                .copied()
                .filter(|&lane| lane != REST)
                .collect(),
            depths: values.iter().map(depth).collect(),
        }
    }
}

impl From<Coded> for Vectors {
    fn from(Coded { grain_bits, shapes, labels, depths }: Coded) -> Vectors {
        let (mut lanes, mut labels) = (Ragged::default(), labels.into_iter());
        for shape in shapes {
            match shape % 2 {
                0 => lanes.push(0..shape / 2),
                _ => lanes.push(labels.by_ref().take(shape as usize / 2 - 1).chain([REST])),
            }
        }
        let value = |&depth: &Depth| if depth == 0 { FORBIDDEN } else { -((depth as Score - 1) << grain_bits) };
        Vectors { grain_bits, lanes, values: depths.iter().map(value).collect() }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use seamline_model::codec;

    use super::super::lanes::lane_of;
    use super::*;

    proptest! {
        /// The sender's term of the dual is made from the values that `push` leaves, so those must be what arrives.
        #[test]
        fn what_arrives_is_what_the_sender_accounts_for(
            values in prop::collection::vec(prop_oneof![9 => -300..300 as Score, 1 => Just(FORBIDDEN)], 1..20),
            has_rest: bool,
            grain in 0.0..100.0,
            lanes_max in 2..24usize,
        ) {
            let lanes: Vec<u32> = (0..values.len() as u32 - u32::from(has_rest)).chain(has_rest.then_some(REST)).collect();
            let (mut sent, mut vectors, top) = (values.clone(), Vectors::new(grain), max(&values));
            vectors.push(&lanes, &mut sent, lanes_max);
            let vectors: Vectors = codec::decode(&codec::encode(&vectors));
            let (kept, arrived) = vectors.get(0);
            prop_assert!(kept.len() <= lanes_max);
            for ((&lane, sent), value) in lanes.iter().zip(sent).zip(values) {
                prop_assert_eq!(arrived[lane_of(kept, lane)], sent);
                prop_assert!(is_forbidden(value) || sent >= value - top);
            }
        }
    }
}
