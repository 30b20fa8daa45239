//! Cuts a message into frames and puts it together again, so that gRPC never has to buffer more than a frame.

use bytes::{Bytes, BytesMut};
use tonic::Status;

/// The most bytes of a message in one frame.
pub(super) const PART_BYTES_MAX: usize = 128 << 10;

/// The most bytes in an encoded frame.
pub(super) const FRAME_BYTES_MAX: usize = PART_BYTES_MAX + 64;

/// The most bytes in a message. Only the records of tiles far larger than usual come near it.
pub(super) const MESSAGE_BYTES_MAX: usize = 256 << 20;

/// A part of a message.
#[derive(Clone, PartialEq, prost::Message)]
pub(super) struct Frame {
    #[prost(bytes = "bytes", tag = "1")]
    pub part: Bytes,
    /// How many bytes of the message are still to come.
    #[prost(uint64, tag = "2")]
    pub remaining: u64,
    /// The checksum of the whole message, in its last frame. TCP's 16 bits are too few for terabytes.
    #[prost(fixed64, tag = "3")]
    pub checksum: u64,
}

pub(super) fn checksum(message: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(message).as_bytes().first_chunk().unwrap())
}

/// The frames of a message, in order.
pub(super) fn split(message: Bytes, checksum: u64) -> impl Iterator<Item = Frame> + Send {
    (0..message.len().max(1)).step_by(PART_BYTES_MAX).map(move |start| {
        let end = message.len().min(start + PART_BYTES_MAX);
        let remaining = (message.len() - end) as u64;
        Frame { part: message.slice(start..end), remaining, checksum: if remaining == 0 { checksum } else { 0 } }
    })
}

/// A message of which some frames have arrived. It grows with the bytes received, never with those announced.
#[derive(Default)]
pub(super) struct Assembly {
    parts: BytesMut,
    remaining: u64,
}

impl Assembly {
    /// The bytes held.
    pub fn bytes(&self) -> usize {
        self.parts.len()
    }

    /// Adds a frame, and returns the message if that was its last.
    pub fn push(&mut self, frame: Frame) -> Result<Option<Bytes>, Status> {
        let announced = frame.remaining.saturating_add(frame.part.len() as u64);
        if announced > MESSAGE_BYTES_MAX as u64 {
            return Err(Status::out_of_range(format!(
                "a message of {announced} bytes; the limit is {MESSAGE_BYTES_MAX}"
            )));
        }
        if self.remaining > 0 && announced != self.remaining {
            return Err(Status::invalid_argument("a frame does not continue the one before"));
        }
        self.remaining = frame.remaining;
        self.parts.extend_from_slice(&frame.part);
        if self.remaining > 0 {
            return Ok(None);
        }
        let message = std::mem::take(&mut self.parts).freeze();
        if checksum(&message) != frame.checksum {
            return Err(Status::data_loss("a message does not match its checksum"));
        }
        Ok(Some(message))
    }
}
