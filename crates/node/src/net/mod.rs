//! Messages between nodes, over gRPC. There is one call:
//!
//! ```text
//! service Peer { rpc Deliver(stream Frame) returns (google.protobuf.Empty); }
//! ```
//!
//! The network promises what the protocol's simulator does, and no more: a message arrives whole or not at all, and
//! may be late. Nothing here retries, and no sender ever waits.
//!
//! A node opens a stream to a peer when it first has something to say, and closes it after a silence. Each [`Lane`]
//! has a TCP connection of its own, since bytes that are already in a socket cannot be overtaken.

mod frame;
mod inbound;
mod outbound;
mod socket;

pub(crate) use inbound::{Arrival, routes};
pub(crate) use outbound::Links;
pub(crate) use socket::{Traffic, serve};

/// The header in which a peer or a client names the cluster that it means.
pub(crate) const CLUSTER_HEADER: &str = "seamline-cluster";

const LANE_HEADER: &str = "seamline-lane";

const DELIVER_PATH: &str = "/seamline.v1.Peer/Deliver";

/// Which of the two connections to a peer a message takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Lane {
    /// Small and urgent, such as heartbeats.
    Control,
    /// Borders and records.
    Bulk,
}

impl Lane {
    const ALL: [Lane; 2] = [Lane::Control, Lane::Bulk];

    fn name(self) -> &'static str {
        match self {
            Lane::Control => "control",
            Lane::Bulk => "bulk",
        }
    }
}

#[cfg(test)]
mod tests;
