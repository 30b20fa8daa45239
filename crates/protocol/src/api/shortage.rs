//! What a job or an upload lacks.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Something of which a cluster has only so much.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resource {
    /// The nodes' memory for jobs.
    Memory,
    /// Their disks.
    Disk,
    /// The room to remember jobs.
    Records,
}

/// Every resource that falls short, each with its amounts in words.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortage(pub(crate) Vec<(Resource, String)>);

impl Shortage {
    pub(crate) fn of(resource: Resource, amounts: String) -> Shortage {
        Shortage(vec![(resource, amounts)])
    }

    /// Whether this resource is among them.
    pub fn is_of(&self, resource: Resource) -> bool {
        self.0.iter().any(|(lacking, _)| *lacking == resource)
    }
}

impl fmt::Display for Shortage {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.0.iter().map(|(_, amounts)| amounts.as_str()).collect::<Vec<_>>().join("; "))
    }
}
