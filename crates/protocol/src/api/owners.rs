//! Who has had the cluster publish which file. It outlasts the jobs, so that a user can replace their own map later.
//!
//! The storage and etcd share no transaction. So a file is announced before it is put in place, with a proof by which it
//! can be known, and is its user's from then on, though the publisher may die before it records the file's stamp.
//!
//! Each user has records of their own, and of two for one name the later counts. Beyond a limit, whoever has the most
//! loses their oldest. A record that has been dropped would be dropped again from any merge, so all copies converge.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The records are part of one value in etcd, and take about 20 bytes each.
const FILES_MAX: usize = 8192;

/// A file as it is at some moment. The protocol does not look inside the hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileVersion {
    /// The hash of its path or URL.
    pub name: u64,
    /// It changes whenever anybody replaces the file.
    pub stamp: u64,
}

/// What a publisher has to say of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deed {
    /// It is about to take the place of this file, which stays the user's until then.
    Announced {
        /// The hash of its path or URL.
        name: u64,
        /// What it can be known by.
        proof: u64,
    },
    /// It is in place.
    Published(FileVersion),
}

/// What is known of a file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    /// The users who have published it as it is.
    pub users: Vec<String>,
    /// Those who have announced a file of its name, with that file's proof.
    pub announced: Vec<(String, u64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Owners(BTreeMap<String, Files>);

/// One user's records, by the files' names.
type Files = BTreeMap<u64, Record>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Record {
    /// Counts the user's publications.
    serial: u64,
    stamp: Option<u64>,
    /// That of a file which may have taken its place.
    proof: Option<u64>,
}

impl Owners {
    pub fn of(&self, file: FileVersion) -> Ownership {
        let mut ownership = Ownership::default();
        for (user, files) in &self.0 {
            let Some(record) = files.get(&file.name) else { continue };
            if record.stamp == Some(file.stamp) {
                ownership.users.push(user.clone());
            }
            if let Some(proof) = record.proof {
                ownership.announced.push((user.clone(), proof));
            }
        }
        ownership
    }

    /// To repeat it changes nothing.
    pub fn record(&mut self, user: &str, deed: Deed) {
        let files = self.0.entry(user.to_owned()).or_default();
        let serial = last_serial(files);
        let (name, stamp, proof) = match deed {
            Deed::Announced { name, proof } => (name, files.get(&name).and_then(|old| old.stamp), Some(proof)),
            Deed::Published(file) => (file.name, Some(file.stamp), None),
        };
        if files.get(&name) != Some(&Record { serial, stamp, proof }) {
            files.insert(name, Record { serial: serial + 1, stamp, proof });
            self.trim();
        }
    }

    pub fn merge(&mut self, other: &Owners) {
        for (user, theirs) in &other.0 {
            let files = self.0.entry(user.clone()).or_default();
            for (&name, &record) in theirs {
                files.entry(name).and_modify(|own| *own = record.max(*own)).or_insert(record);
            }
        }
        self.trim();
    }

    fn trim(&mut self) {
        for _ in FILES_MAX..self.0.values().map(Files::len).sum() {
            let files = self.0.values_mut().max_by_key(|files| files.len()).expect("there are records");
            let (&oldest, _) = files.iter().min_by_key(|(_, record)| record.serial).expect("there are records");
            files.remove(&oldest);
        }
    }
}

fn last_serial(files: &Files) -> u64 {
    files.values().map(|record| record.serial).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(name: u64, stamp: u64) -> FileVersion {
        FileVersion { name, stamp }
    }

    #[test]
    fn the_two_sides_of_a_recovery_keep_each_others_owners() {
        let mut left = Owners::default();
        left.record("ada", Deed::Published(file(1, 1)));
        let mut right = left.clone();
        left.record("ada", Deed::Published(file(1, 2)));
        right.record("ada", Deed::Published(file(2, 1)));
        right.record("bob", Deed::Published(file(3, 1)));
        left.merge(&right);
        right.merge(&left);
        assert_eq!(left, right);
        assert_eq!(
            [file(1, 1), file(1, 2), file(2, 1), file(3, 1)].map(|file| left.of(file).users.concat()),
            ["", "ada", "ada", "bob"]
        );
    }

    #[test]
    fn a_user_who_publishes_without_end_costs_no_other_a_file_and_an_old_copy_still_catches_up() {
        let mut owners = Owners::default();
        owners.record("ada", Deed::Published(file(0, 0)));
        let full =
            (0..FILES_MAX as u64 - 1).map(|name| (name, Record { serial: name + 1, stamp: Some(1), proof: None }));
        owners.0.insert("bob".into(), full.collect());
        let mut old = owners.clone();
        for name in [0, 10_000, 10_001] {
            let before = owners.clone();
            owners.record("bob", Deed::Published(file(name, 2)));
            assert_ne!(owners, before);
        }
        assert_eq!(
            [file(0, 0), file(0, 2), file(1, 1), file(3, 1)].map(|file| owners.of(file).users.concat()),
            ["ada", "bob", "", "bob"]
        );
        old.merge(&owners);
        assert_eq!(old, owners);
    }
}
