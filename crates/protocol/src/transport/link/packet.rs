//! What crosses the network.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::api::{Address, JobId};
use crate::codec::{WIRE_VERSION, append, decode, encoded_len};
use crate::transport::message::{Lane, Message};

/// A peer's packet, checked and decoded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet {
    /// The nonce of the cluster's identity.
    pub(super) cluster: u64,
    pub(crate) from: Address,
    pub(super) incarnation: u64,
    pub(super) lane: Lane,
    pub(super) number: u64,
    pub(super) ack: Ack,
    /// How long ago the acknowledged packet came.
    pub(super) ack_delay: Duration,
    pub(super) ack_request: AckRequest,
    pub(super) path: Path,
    /// Whether the receiver's packets have lately come by the direct way.
    pub(super) hears_directly: bool,
    pub(super) messages: Vec<Message>,
    pub(super) tail: Tail,
}

/// An acknowledgement: the highest number that has arrived from one life of the peer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Ack {
    pub(super) incarnation: u64,
    pub(super) number: u64,
}

/// When the sender would like a packet to be acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum AckRequest {
    Never,
    Soon,
    /// Its window is filling.
    AtOnce,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Path {
    Direct,
    /// The receiver is to pass it on to this node.
    Onward(Address),
    /// This node has passed it on.
    Through(Address),
}

/// What follows a packet's whole messages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Tail {
    /// The sender has sent all fragments of the messages that it has begun.
    None,
    Fragment(Fragment),
    /// The next fragment waits for room in a window.
    Waiting,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Fragment {
    pub(super) message: u64,
    pub(super) length: usize,
    pub(super) offset: usize,
    pub(super) bytes: Bytes,
}

impl Packet {
    /// No packet is longer.
    pub const BYTES_MAX: usize = 1 << 20;

    /// Checks and decodes what a peer's [`Output::Send`](crate::Output::Send) gave. An error says what is wrong with it.
    pub fn decode(bytes: Bytes) -> Result<Packet, String> {
        if bytes.len() > Packet::BYTES_MAX {
            return Err(format!("a packet of {} bytes is longer than {}", bytes.len(), Packet::BYTES_MAX));
        }
        match bytes.split_last_chunk() {
            Some((body, sum)) if crc32fast::hash(body) == u32::from_le_bytes(*sum) => match body {
                [WIRE_VERSION, packet @ ..] => decode(packet).ok_or_else(|| "the packet is malformed".into()),
                _ => Err("the packet is from another version of Seamline".into()),
            },
            _ => Err("the packet fails its checksum".into()),
        }
    }

    /// The jobs and shards whose results it orders its receiver to remove. For checking from outside what a disk holds.
    pub fn surplus(&self) -> Vec<(JobId, u32)> {
        let mut surplus = Vec::new();
        for message in self.messages.iter().filter(|_| self.onward().is_none()) {
            if let Message::News(news) = message {
                for (run, shards) in &news.surplus {
                    surplus.extend(shards.iter().map(|shard| (run.job, shard)));
                }
                // Until a job is archived, a result goes with the surplus copy of its log.
                surplus.extend(news.discard.iter().map(|of| (of.run.job, of.shard)));
            }
        }
        surplus
    }

    /// The node for which a relay has been given it.
    pub(crate) fn onward(&self) -> Option<&Address> {
        if let Path::Onward(to) = &self.path { Some(to) } else { None }
    }

    pub(crate) fn encode(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(encoded_len(self) + 5);
        bytes.push(WIRE_VERSION);
        append(self, &mut bytes);
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes.into()
    }
}
