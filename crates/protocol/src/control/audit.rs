//! Reading etcd from outside.

use bytes::Bytes;

use super::leader::Snapshot;
use crate::api::{JobState, JobStatus};
use crate::job::ledger::Ledger;

/// The jobs that a node would find in an etcd with these keys and values.
pub fn audit_etcd(values: &[(String, Bytes)]) -> Vec<JobStatus> {
    let status = |ledger: &Ledger| ledger.status(&ledger.version(), JobState::Running, 0.0);
    Snapshot::decode(values).ledgers.iter().filter_map(status).collect()
}
