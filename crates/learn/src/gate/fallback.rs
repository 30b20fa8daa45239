//! What weights that correct a network are blended with.

use serde::{Deserialize, Serialize};

use crate::features::TERMS;

/// No bias in a file is further from 0.
const BIAS_MAX: f32 = 100.0;

/// The model that is left where the trust is 0: the network's scores, with weak edges.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fallback {
    /// Training fixes the weights' overall size by a rule of its own. This brings them back to the network's nats.
    pub gain: f32,
    /// As those of [`Weights`](crate::Weights).
    pub strengths: Vec<f32>,
    /// The nats that each class gets after blending, or none. They count in proportion to the trust.
    #[serde(default)]
    pub biases: Vec<f32>,
}

impl Fallback {
    /// Whether its numbers are within their limits, and are for so many classes.
    pub(super) fn fits(&self, labels: usize) -> bool {
        (0.0..=1e3).contains(&self.gain)
            && self.strengths.len() == TERMS
            && self.strengths.iter().all(|weight| (0.0..=100.0).contains(weight))
            && [0, labels].contains(&self.biases.len())
            && self.biases.iter().all(|bias| bias.abs() <= BIAS_MAX)
    }
}

/// Serialises an optional fallback. The jobs on a node's disk hold it in a form without field names, which has no
/// defaults, so one with biases is a third case there.
pub(super) mod stored {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::Fallback;

    #[derive(Serialize, Deserialize)]
    enum Compact {
        None,
        WithoutBiases(f32, Vec<f32>),
        Whole(Fallback),
    }

    pub fn serialize<S: Serializer>(fallback: &Option<Fallback>, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return fallback.serialize(serializer);
        }
        let compact = match fallback.clone() {
            None => Compact::None,
            Some(Fallback { gain, strengths, biases }) if biases.is_empty() => Compact::WithoutBiases(gain, strengths),
            Some(whole) => Compact::Whole(whole),
        };
        compact.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Fallback>, D::Error> {
        if deserializer.is_human_readable() {
            return Option::deserialize(deserializer);
        }
        Ok(match Compact::deserialize(deserializer)? {
            Compact::None => None,
            Compact::WithoutBiases(gain, strengths) => Some(Fallback { gain, strengths, biases: Vec::new() }),
            Compact::Whole(whole) => Some(whole),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Stored(#[serde(with = "stored")] Option<Fallback>);

    #[test]
    fn a_fallback_that_was_stored_without_biases_keeps_its_bytes() {
        let fallback = |biases: Vec<f32>| Stored(Some(Fallback { gain: 1.5, strengths: vec![0.25; 2], biases }));
        for (earlier, now) in [(None, Stored(None)), (Some((1.5f32, vec![0.25f32; 2])), fallback(Vec::new()))] {
            let bytes = postcard::to_stdvec(&earlier).unwrap();
            assert_eq!(postcard::to_stdvec(&now).unwrap(), bytes);
            assert_eq!(postcard::from_bytes::<Stored>(&bytes).unwrap(), now);
        }
        let biased = fallback(vec![0.0, 0.5]);
        assert_eq!(postcard::from_bytes::<Stored>(&postcard::to_stdvec(&biased).unwrap()).unwrap(), biased);
        let text = r#"{"gain": 1.5, "strengths": [0.25, 0.25]}"#;
        assert_eq!(serde_json::from_str::<Stored>(text).unwrap(), fallback(Vec::new()));
    }
}
