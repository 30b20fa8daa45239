//! The cluster's users, as the protocol keeps them: a set of rows that only grows, so that any two copies merge.
//! The [owners of published files](super::owners) are kept, mirrored and recovered with them.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::owners::{Deed, FileVersion, Owners, Ownership, Side};
use crate::codec::{encode, hash64};

/// Every change that was made to the users, each in a row. The protocol does not look inside the rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Users {
    version: UsersVersion,
    rows: Arc<BTreeSet<Bytes>>,
    owners: Arc<Owners>,
}

/// Tells two sets of rows apart. Under one identity the longer has all of the shorter, but not across a recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsersVersion {
    /// How many rows there are, and changes of the owners.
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

    /// Its rows alone, which is all that it takes to know a token.
    pub(crate) fn without_owners(&self) -> Users {
        let mut users = self.clone();
        users.set_owners(Owners::default(), 0);
        users
    }

    /// The users who have had this file published.
    pub(crate) fn owners(&self, file: FileVersion) -> Ownership {
        self.owners.of(file)
    }

    pub(crate) fn record_owner(&mut self, side: Side, user: &str, deed: Deed) {
        let mut owners = Owners::clone(&self.owners);
        owners.record(side, user, deed);
        let changes = self.changes_up_to(&owners);
        self.set_owners(owners, changes);
    }

    /// The least count of changes that these `owners` must have, for this copy to see that they are no older than its own.
    fn changes_up_to(&self, owners: &Owners) -> u64 {
        self.version.rows - self.rows.len() as u64 + u64::from(*owners != *self.owners)
    }

    fn set_owners(&mut self, owners: Owners, changes: u64) {
        let hash = |owners: &Owners| hash64(&[&encode(owners)]);
        self.version.rows = self.rows.len() as u64 + changes;
        self.version.digest = self.version.digest.wrapping_sub(hash(&self.owners)).wrapping_add(hash(&owners));
        self.owners = Arc::new(owners);
    }

    /// Whether it has every row of the other.
    pub fn covers(&self, other: &Users) -> bool {
        self.version == other.version || self.rows.is_superset(&other.rows)
    }

    /// Adds the other's rows and owners, and says whether any was new.
    pub fn merge(&mut self, other: &Users) -> bool {
        let before = self.version;
        if !self.covers(other) {
            self.extend(other.rows().cloned());
        }
        if self.version != other.version && *other.owners != Owners::default() {
            let mut owners = Owners::clone(&self.owners);
            owners.merge(&other.owners);
            let changes = self.changes_up_to(&owners).max(other.changes_up_to(&owners));
            self.set_owners(owners, changes);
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

    /// A20. A node that had missed the merge seemed to know more than etcd, and halted it.
    #[test]
    fn merged_owners_are_later_than_those_of_either_side() {
        let publish = |users: &Users, files: &[(u64, u64)]| {
            let mut users = users.clone();
            files
                .iter()
                .for_each(|&(name, stamp)| users.record_owner(0, "ada", Deed::Published(FileVersion { name, stamp })));
            users
        };
        let before = publish(&users(&["add ada"]), &[(1, 1)]);
        let histories: [&[_]; 5] = [&[], &[(1, 2)], &[(1, 3)], &[(2, 1)], &[(1, 2), (1, 4), (2, 2)]];
        let sides = histories.map(|files| publish(&before, files));
        for (left, right) in sides.iter().flat_map(|left| sides.iter().map(move |right| (left, right))) {
            let mut merged = left.clone();
            merged.merge(right);
            for mut side in [left.clone(), right.clone()] {
                assert!(!side.version().exceeds(&merged.version()) && !merged.clone().merge(&side));
                side.merge(&merged);
                assert_eq!(side, merged);
            }
            // A third side may meet either of the two first. Whoever has merged more is never taken to be behind.
            for third in &sides {
                let (mut all, mut two) = (merged.clone(), third.clone());
                two.merge(right);
                all.merge(&two);
                assert!([&merged, &two, third].iter().all(|part| !part.version().exceeds(&all.version())));
                two.merge(&all);
                assert_eq!(two, all);
            }
        }
    }
}
