//! Who may see a job, besides its owner and those who see every job.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// Of two for one job, the higher revision counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sharing {
    /// How often it has been changed. A change that was made from an outdated one thus has no effect.
    pub revision: u32,
    /// The protocol does not look inside the names.
    pub users: BTreeSet<String>,
}

impl Sharing {
    pub(crate) fn merge(&mut self, other: &Sharing) {
        if other.revision > self.revision {
            self.clone_from(other);
        }
    }
}
