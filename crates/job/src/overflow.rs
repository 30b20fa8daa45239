//! JSON that is too long for a request or a submission travels as blobs, and a short reference takes its place.
//!
//! A model's description grows with its classes, hidden units, scenes and files, while every node keeps each job's
//! submission in memory and in etcd. The whole text is moved, so no field has to know where it is kept.

use bytes::Bytes;
use seamline_io::memory::{self, Reservation};
use seamline_model::InputError;
use serde::{Deserialize, Serialize};

use crate::{BLOB_BYTES_MAX, Blobs};

const WHAT: &str = "the job's description";

/// How the text of a reference begins.
const PREFIX: &[u8] = br#"{"in_blobs":"#;

/// The names of the blobs that hold a text.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Overflow {
    in_blobs: Vec<String>,
}

impl Overflow {
    /// Gives the reference to a text, and the blobs that it names.
    pub fn split(text: &Bytes) -> (Bytes, Vec<Bytes>) {
        let blobs: Vec<Bytes> = text.chunks(BLOB_BYTES_MAX).map(|blob| text.slice_ref(blob)).collect();
        let in_blobs = blobs.iter().map(|blob| blake3::hash(blob).to_string()).collect();
        (serde_json::to_vec(&Overflow { in_blobs }).expect("names are JSON").into(), blobs)
    }

    /// The reference that a text is, if it is one.
    pub fn of(text: &[u8]) -> Option<Overflow> {
        text.starts_with(PREFIX).then(|| serde_json::from_slice(text).ok()).flatten()
    }

    /// The most bytes that the text can have.
    pub fn bytes_max(&self) -> usize {
        self.in_blobs.len().saturating_mul(BLOB_BYTES_MAX)
    }

    /// Gives the text, and the memory in which to parse it.
    pub fn fetch(&self, blobs: &dyn Blobs) -> Result<(Bytes, Reservation), InputError> {
        let (mut text, mut reservation) = (Vec::new(), Reservation::default());
        for name in &self.in_blobs {
            let unreadable = |why| InputError::Unreadable(format!("{WHAT} cannot be read: {why}"));
            let blob = blobs.get(name).map_err(unreadable)?;
            reservation.grow(blob.len() as u64 + memory::parsed_bytes(&blob), WHAT)?;
            text.extend_from_slice(&blob);
        }
        Ok((text.into(), reservation))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;
    use crate::NoBlobs;

    #[test]
    fn a_text_of_several_blobs_comes_back_whole_or_not_at_all() {
        let text = Bytes::from_iter((0..2 * BLOB_BYTES_MAX + 5).map(|at| b'a' + (at % 23) as u8));
        let (reference, blobs) = Overflow::split(&text);
        assert!(reference.len() < 300 && blobs.len() == 3 && Overflow::of(&text).is_none());

        let kept: HashMap<_, _> = blobs.into_iter().map(|blob| (blake3::hash(&blob).to_string(), blob)).collect();
        let overflow = Overflow::of(&reference).unwrap();
        assert!(overflow.fetch(&kept).unwrap().0 == text);
        assert!(matches!(overflow.fetch(&NoBlobs), Err(InputError::Unreadable(_))));
    }
}
