//! The cluster's users, as the protocol keeps them: a set of rows that only grows, so that any two copies merge.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::hash64;

/// Every change that was made to the users, each in a row. The protocol does not look inside the rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Users {
    version: UsersVersion,
    rows: Arc<BTreeSet<Bytes>>,
}

/// Tells two sets of rows apart. Under one identity the longer has all of the shorter, but not across a recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsersVersion {
    /// How many rows there are.
    pub rows: u64,
    /// The sum of their hashes.
    pub digest: u64,
}

impl UsersVersion {
    /// Whether it certainly has a row that the other lacks.
    pub fn exceeds(&self, other: &UsersVersion) -> bool {
        self.rows >= other.rows && self != other
    }
}

impl Users {
    /// Its version.
    pub fn version(&self) -> UsersVersion {
        self.version
    }

    /// Its rows, in an order that means nothing.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = &Bytes> {
        self.rows.iter()
    }

    /// Whether it has every row of the other.
    pub fn covers(&self, other: &Users) -> bool {
        self.version == other.version || self.rows.is_superset(&other.rows)
    }

    /// Adds the other's rows, and says whether any was new.
    pub fn merge(&mut self, other: &Users) -> bool {
        let before = self.version;
        if !self.covers(other) {
            self.extend(other.rows().cloned());
        }
        self.version != before
    }
}

impl Extend<Bytes> for Users {
    fn extend<Rows: IntoIterator<Item = Bytes>>(&mut self, rows: Rows) {
        for row in rows {
            let hash = hash64(&[&row]);
            if Arc::make_mut(&mut self.rows).insert(row) {
                self.version.rows += 1;
                self.version.digest = self.version.digest.wrapping_add(hash);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn users(rows: &[&'static str]) -> Users {
        let mut users = Users::default();
        users.extend(rows.iter().map(|&row| Bytes::from(row)));
        users
    }

    #[test]
    fn two_sides_that_have_made_as_many_changes_merge_row_by_row() {
        let (mut left, right) = (users(&["add ada", "revoke ada"]), users(&["add ada", "add bob"]));
        assert!(left.version().exceeds(&right.version()) && right.version().exceeds(&left.version()));
        assert!(left.merge(&right) && !left.merge(&right));
        assert_eq!(left, users(&["add bob", "revoke ada", "add ada"]));
    }
}
