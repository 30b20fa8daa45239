//! Packets between nodes, over gRPC and mutual TLS. There is one call:
//!
//! ```text
//! service Peer { rpc Deliver(stream Frame) returns (google.protobuf.Empty); }
//! message Frame { bytes packet = 1; }
//! ```
//!
//! The network promises what the protocol's simulator does, and no more: a packet may be lost or late. Nothing here retries, and no sender ever waits.
//!
//! A node opens a stream to a peer when it first has something to say, and closes it after a silence. Each [`Lane`]
//! has a TCP connection of its own, since bytes that are already in a socket cannot be overtaken.

mod admission;
mod inbound;
mod outbound;
mod socket;

use seamline_protocol::Lane;

pub(crate) use inbound::routes;
pub(crate) use outbound::Links;
pub(crate) use socket::{Arrived, Channel, HangUp, InUse, Traffic, for_peers, serve};

/// The header in which a peer or a client names the cluster that it means.
pub(crate) const CLUSTER_HEADER: &str = "seamline-cluster";

const LANE_HEADER: &str = "seamline-lane";

const DELIVER_PATH: &str = "/seamline.v1.Peer/Deliver";

const LANES: [Lane; 2] = [Lane::Control, Lane::Bulk];

#[derive(Clone, PartialEq, prost::Message)]
struct Frame {
    #[prost(bytes = "bytes", tag = "1")]
    packet: bytes::Bytes,
}

fn lane_name(lane: Lane) -> &'static str {
    match lane {
        Lane::Control => "control",
        Lane::Bulk => "bulk",
    }
}

#[cfg(test)]
mod tests;
