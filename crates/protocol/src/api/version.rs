//! How two copies of a job's ledger are compared.

use seamline_model::Round;
use serde::{Deserialize, Serialize};

/// How much of a ledger there is. Versions compare only within one identity of the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub header: bool,
    pub rounds: Round,
    /// That of the job's state.
    pub revision: u32,
    /// Whether the job was cancelled or had failed by that revision.
    pub is_stopped: bool,
}

impl Version {
    /// The revision of a forgotten job.
    pub const FORGOTTEN: u32 = u32::MAX;

    pub fn is_forgotten(&self) -> bool {
        self.revision == Version::FORGOTTEN
    }

    pub fn covers(&self, other: &Version) -> bool {
        let has_all = self.header >= other.header && self.rounds >= other.rounds && self.revision >= other.revision;
        has_all || self.is_forgotten()
    }
}
