//! A cluster's identity: made once when the cluster is created, and again by each `seamline cluster recover`.
//!
//! Every packet, every disk and etcd carry it. All that one identity has confirmed is one history, in one etcd.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::api::Address;

/// Names one cluster, between two recoveries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterIdentity {
    /// Drawn at random when the cluster was created. It outlasts recoveries.
    pub origin: u64,
    /// How often the cluster has been recovered.
    pub recoveries: u32,
    /// Drawn at random for this identity alone. Packets carry just this.
    pub nonce: u64,
    /// The nodes from whose disks the cluster was last recovered.
    pub survivors: Vec<Address>,
}

/// What a node does when it learns of an identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Meeting {
    /// Nothing, since it is its own.
    Same,
    /// It writes the identity to its disk, and takes part under it.
    Adopt,
    /// The cluster was recovered without it. It stops and keeps its disk, which may hold what the cluster lost.
    Stop,
    /// It has nothing to do with them.
    Ignore,
}

impl ClusterIdentity {
    /// The identity of a new cluster.
    pub fn new(random: u64) -> ClusterIdentity {
        ClusterIdentity { origin: random, recoveries: 0, nonce: random, survivors: Vec::new() }
    }

    /// The identity under which some survivors of this cluster go on.
    pub fn successor(&self, random: u64, survivors: Vec<Address>) -> ClusterIdentity {
        ClusterIdentity { origin: self.origin, recoveries: self.recoveries + 1, nonce: random, survivors }
    }

    /// Whether this identity comes of a later recovery of the same cluster.
    pub fn succeeds(&self, other: &ClusterIdentity) -> bool {
        self.origin == other.origin && self.recoveries > other.recoveries
    }

    /// What the node at `me`, whose disk has the identity `own` or is empty, does about `other`.
    pub fn meet(own: Option<&ClusterIdentity>, other: &ClusterIdentity, me: &Address) -> Meeting {
        let Some(own) = own else { return Meeting::Adopt };
        if own.nonce == other.nonce {
            Meeting::Same
        } else if !other.succeeds(own) {
            Meeting::Ignore
        } else if other.survivors.contains(me) {
            Meeting::Adopt
        } else {
            Meeting::Stop
        }
    }
}

impl fmt::Display for ClusterIdentity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.nonce)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_empty_disk_or_a_named_survivor_adopts_an_identity() {
        let (survivor, absent): (Address, Address) = ("a".into(), "b".into());
        let first = ClusterIdentity::new(1);
        let second = first.successor(2, vec![survivor.clone()]);
        let rival = first.successor(3, vec![survivor.clone()]);
        let foreign = ClusterIdentity::new(4).successor(5, vec![survivor.clone()]);

        assert_eq!(ClusterIdentity::meet(None, &second, &absent), Meeting::Adopt);
        assert_eq!(ClusterIdentity::meet(Some(&first), &second, &survivor), Meeting::Adopt);
        assert_eq!(ClusterIdentity::meet(Some(&first), &second, &absent), Meeting::Stop);
        assert_eq!(ClusterIdentity::meet(Some(&second), &second, &survivor), Meeting::Same);
        for other in [&first, &rival, &foreign] {
            assert_eq!(ClusterIdentity::meet(Some(&second), other, &survivor), Meeting::Ignore);
        }
    }
}
