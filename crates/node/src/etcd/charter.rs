//! The charter: which store is the cluster's, where its members sit, and whose backing it needs.

use seamline_protocol::{Epoch, Generation, Roster, Voice, is_majority, vouch};
use serde::{Deserialize, Serialize};

/// The members of a store, once there are so many machines.
pub const SEATS: usize = 3;

/// The most machines on the roster. Any ten may then fail at once, and the load does not grow with the cluster.
pub const ROSTER_MAX: usize = 21;

/// A node, as far as the store is concerned. Its address is its identity.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// The node's `host:port`.
    pub address: String,
    /// Its failure domain.
    pub machine: String,
}

impl Host {
    /// A seed that has not answered yet. Until it does, it counts as a machine of its own.
    pub fn unmet(address: &str) -> Host {
        Host { address: address.into(), machine: address.into() }
    }

    /// Where its etcd serves clients: one port above the node's.
    pub fn client_url(&self) -> String {
        self.url(1)
    }

    /// Where its etcd serves the other members: two ports above the node's.
    pub fn peer_url(&self) -> String {
        self.url(2)
    }

    fn url(&self, offset: u32) -> String {
        let (name, port) = self.address.rsplit_once(':').unwrap_or((&self.address, ""));
        format!("https://{name}:{}", port.parse::<u16>().map_or(0, u32::from) + offset)
    }
}

/// A random number that a node offers when it could take a seat, good for starting one empty member, once.
///
/// A node forgets its ticket when it stops. So no member can come back on an empty disk under its old identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// One member of the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// The node that runs it.
    pub host: Host,
    /// The ticket with which it took the seat.
    pub ticket: Ticket,
    /// False while it is a learner.
    pub voter: bool,
}

/// What every node must know to find the store. Within a generation it is amended by transactions of the store itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    /// The store.
    pub generation: Generation,
    /// The amendments since it was founded.
    pub version: u64,
    /// Its members, oldest first.
    pub seats: Vec<Seat>,
    /// The machines of which a majority must back it.
    pub roster: Vec<Host>,
    /// The roster before, if any. It must give its majority too, until that majority knows of the new one, and a
    /// majority of the new one has caught up.
    pub former_roster: Vec<Host>,
    /// How often the roster has changed.
    #[serde(default)]
    pub epoch: Epoch,
}

impl Charter {
    /// Orders charters: a node always keeps the greatest that it has seen.
    pub fn stamp(&self) -> (Generation, u64) {
        (self.generation, self.version)
    }

    /// Whether a node could have written it.
    pub fn is_well_formed(&self) -> bool {
        let counts_fit = self.generation.number.max(self.version).max(self.epoch) < u64::MAX / 2;
        let rosters_fit = (1..=ROSTER_MAX).contains(&self.roster.len()) && self.former_roster.len() <= ROSTER_MAX;
        counts_fit && rosters_fit && (1..=SEATS).contains(&self.seats.len())
    }

    /// The seat of the node at this address.
    pub fn seat_of(&self, address: &str) -> Option<&Seat> {
        self.seats.iter().find(|seat| seat.host.address == address)
    }

    /// The seats that vote.
    pub fn voters(&self) -> impl Iterator<Item = &Seat> {
        self.seats.iter().filter(|seat| seat.voter)
    }

    /// Everybody that the charter names, some more than once.
    pub fn hosts(&self) -> impl Iterator<Item = &Host> {
        self.roster.iter().chain(&self.former_roster).chain(self.seats.iter().map(|seat| &seat.host))
    }

    /// The rosters that each have to give their majority.
    pub fn rosters(&self) -> impl Iterator<Item = &[Host]> {
        [&self.roster[..], &self.former_roster[..]].into_iter().filter(|roster| !roster.is_empty())
    }

    /// Whether the hosts that `agree` are a majority of both rosters.
    pub fn carried(&self, agree: impl Fn(&Host) -> bool) -> bool {
        self.rosters().all(|roster| is_majority(roster, &agree))
    }

    /// Whether they are so without the help of any that may have forgotten a later charter.
    pub fn vouched(&self, voice: impl Fn(&Host) -> Voice) -> bool {
        self.rosters().all(|roster| vouch(roster, &voice))
    }

    /// What the protocol needs to know of it.
    pub fn to_roster(&self) -> Roster {
        let addresses = |hosts: &[Host]| hosts.iter().map(|host| host.address.as_str().into()).collect();
        let (store, epoch) = (self.generation, self.epoch);
        Roster { store, epoch, members: addresses(&self.roster), former: addresses(&self.former_roster) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn etcd_takes_the_next_two_ports() {
        let host = Host::unmet("[::1]:7400");
        assert_eq!(
            (host.client_url().as_str(), host.peer_url().as_str()),
            ("https://[::1]:7401", "https://[::1]:7402")
        );
    }
}
