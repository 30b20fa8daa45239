//! Where etcd's members are. Nodes pass this around and keep the newest. It only says whom to call, and may be stale.

use seamline_protocol::voters::MemberId;
use serde::{Deserialize, Serialize};

/// etcd's list of members, as some member once gave it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    /// How much of the log that member had applied.
    pub index: u64,
    /// The members, learners included.
    pub members: Vec<Listing>,
}

/// One member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// Its number, or 0 until a new etcd has first listed it.
    pub id: MemberId,
    /// Its node's `host:port`.
    pub address: String,
    /// Its node's failure domain, or the address again if nobody has said.
    pub machine: String,
    /// A learner has no vote.
    pub is_learner: bool,
}

impl Directory {
    /// The members that vote.
    pub fn voters(&self) -> impl Iterator<Item = &Listing> {
        self.members.iter().filter(|member| !member.is_learner)
    }

    /// The member on the node at `address`.
    pub fn at(&self, address: &str) -> Option<&Listing> {
        self.members.iter().find(|member| member.address == address)
    }
}

/// How far a member's port for its peers is above its node's.
pub const PEER_PORT_OFFSET: u16 = 2;

/// Where the member of the node at `address` serves clients: one port above the node's.
pub fn client_url(address: &str) -> String {
    format!("https://{}", shift_port(address, 1))
}

/// Where it serves the other members: two ports above the node's.
pub fn peer_url(address: &str) -> String {
    format!("https://{}", shift_port(address, PEER_PORT_OFFSET.into()))
}

/// The address of the node whose member has this [`peer_url`].
pub fn node_address(peer_url: &str) -> String {
    shift_port(peer_url.trim_start_matches("https://"), -i32::from(PEER_PORT_OFFSET))
}

fn shift_port(address: &str, by: i32) -> String {
    let (host, port) = address.rsplit_once(':').unwrap_or((address, ""));
    format!("{host}:{}", port.parse::<u16>().map_or(0, i32::from) + by)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn etcd_takes_the_next_two_ports() {
        assert_eq!(client_url("[::1]:7400"), "https://[::1]:7401");
        assert_eq!(peer_url("[::1]:7400"), "https://[::1]:7402");
        assert_eq!(node_address("https://[::1]:7402"), "[::1]:7400");
    }
}
