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
        /// Tells the job that has made it from any other, also from one with the same key.
        job: u64,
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
    /// The jobs that were the last of their users to announce one. Each is given with its proof, unless it is known to
    /// have published the file as it is.
    pub jobs: Vec<(u64, Option<u64>)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Owners(BTreeMap<String, Files>);

/// One user's records, by the files' names and the sides that made them.
type Files = BTreeMap<(u64, Side), Record>;

/// Some bits of the cluster's identity. Nothing says which of two sides of a recovery has replaced a file last, so the
/// records of both are kept, and the file's stamp decides.
pub(crate) type Side = u16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Record {
    /// Counts the user's publications.
    serial: u64,
    stamp: Option<u64>,
    /// That of a file which may have taken its place.
    proof: Option<u64>,
    /// The last that has announced a file.
    job: Option<u64>,
}

impl Owners {
    pub fn of(&self, file: FileVersion) -> Ownership {
        let mut ownership = Ownership::default();
        for (user, files) in &self.0 {
            let records = || files.range((file.name, 0)..=(file.name, Side::MAX)).map(|(_, record)| record);
            if records().any(|record| record.stamp == Some(file.stamp)) {
                ownership.users.push(user.clone());
            }
            ownership.announced.extend(records().filter_map(|record| Some((user.clone(), record.proof?))));
            let current = records().filter(|record| record.proof.is_some() || record.stamp == Some(file.stamp));
            ownership.jobs.extend(current.filter_map(|record| Some((record.job?, record.proof))));
        }
        ownership
    }

    /// To repeat it changes nothing.
    pub fn record(&mut self, side: Side, user: &str, deed: Deed) {
        let files = self.0.entry(user.to_owned()).or_default();
        let serial = last_serial(files);
        let (Deed::Announced { name, .. } | Deed::Published(FileVersion { name, .. })) = deed;
        let old = files.get(&(name, side)).copied().unwrap_or_default();
        let new = match deed {
            Deed::Announced { proof, job, .. } => Record { serial, proof: Some(proof), job: Some(job), ..old },
            Deed::Published(file) => Record { serial, stamp: Some(file.stamp), proof: None, ..old },
        };
        if new != old {
            files.insert((name, side), Record { serial: serial + 1, ..new });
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
        left.record(0, "ada", Deed::Published(file(1, 1)));
        let mut right = left.clone();
        left.record(0, "ada", Deed::Published(file(1, 2)));
        right.record(0, "ada", Deed::Published(file(2, 1)));
        right.record(0, "bob", Deed::Published(file(3, 1)));
        left.merge(&right);
        right.merge(&left);
        assert_eq!(left, right);
        assert_eq!(
            [file(1, 1), file(1, 2), file(2, 1), file(3, 1)].map(|file| left.of(file).users.concat()),
            ["", "ada", "ada", "bob"]
        );
    }

    /// A27. The side that has published more is not the one that has published last.
    #[test]
    fn a_file_that_both_sides_have_replaced_is_still_its_users() {
        let (mut left, mut right) = (Owners::default(), Owners::default());
        left.record(1, "ada", Deed::Published(file(1, 1)));
        left.record(1, "ada", Deed::Published(file(1, 2)));
        right.record(2, "ada", Deed::Published(file(1, 3)));
        left.merge(&right);
        assert_eq!(left.of(file(1, 3)).users, ["ada"]);
    }

    #[test]
    fn a_user_who_publishes_without_end_costs_no_other_a_file_and_an_old_copy_still_catches_up() {
        let mut owners = Owners::default();
        owners.record(0, "ada", Deed::Published(file(0, 0)));
        let full = (0..FILES_MAX as u64 - 1)
            .map(|name| ((name, 0), Record { serial: name + 1, stamp: Some(1), ..Record::default() }));
        owners.0.insert("bob".into(), full.collect());
        let mut old = owners.clone();
        for name in [0, 10_000, 10_001] {
            let before = owners.clone();
            owners.record(0, "bob", Deed::Published(file(name, 2)));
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
