//! Which node is to write the output of a job that is done.
//!
//! A lease is advice, like the rest of the view: the log beside the output makes it harmless if two nodes write at once.
//! So it is not in etcd. It lasts until its holder gives it back or is no longer heard from, whoever leads meanwhile.

use serde::{Deserialize, Serialize};

use crate::api::Address;

/// One node's turn at a task.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// The node.
    pub holder: Address,
    /// Counts the task's leases, so that a late report changes nothing.
    pub attempt: u32,
    /// Whether the task is to take the output back, since it is no longer wanted.
    pub is_withdrawal: bool,
    /// How many earlier holders have found the storage silent.
    pub silences: u32,
    /// How many have failed.
    pub failures: u32,
    /// What a holder has last said that the task waits for.
    pub waits_for: Option<String>,
}

impl Lease {
    /// A task is given up after so many failures, however many nodes are left to try.
    pub const FAILURES_MAX: usize = 8;
}

/// What a holder tells the leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseReport {
    /// What the task waits for, or that it moves again.
    Waits(Option<String>),
    /// It gives the lease back.
    Release {
        /// Why.
        cause: ReleaseCause,
        /// A node that is known to see the storage.
        successor: Option<Address>,
    },
}

/// Why a holder could not do its task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReleaseCause {
    /// The storage has not answered in time.
    Silence,
    /// It has given an error.
    Failure,
    /// The holder does not see it, as when a share is not mounted.
    Unseen,
}
