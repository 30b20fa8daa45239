//! How an old disk gives itself away. No I/O.
//!
//! To its own node, a disk restored from a copy looks like any other after a restart. So each node of the roster counts
//! up an *age* on its disk, about once a second, and all of them pass all the ages around. A node that is told a
//! greater age than its disk has knows that it has forgotten something, and is blank until it has caught up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The greatest age heard of each node, by its address.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ages(BTreeMap<String, u64>);

impl Ages {
    /// The age of one node.
    pub fn of(&self, address: &str) -> u64 {
        self.0.get(address).copied().unwrap_or(0)
    }

    /// The same, with one node a step older. That must be on its disk before anybody hears of it.
    pub fn advanced(mut self, address: &str) -> Ages {
        self.0.insert(address.into(), self.of(address).saturating_add(1));
        self
    }

    /// Takes in what another node has heard, and forgets the nodes that no longer `matter`.
    pub fn merge(&mut self, theirs: &Ages, matters: impl Fn(&str) -> bool) {
        for (address, &age) in &theirs.0 {
            if age > self.of(address) {
                self.0.insert(address.clone(), age);
            }
        }
        self.0.retain(|address, _| matters(address));
    }
}
