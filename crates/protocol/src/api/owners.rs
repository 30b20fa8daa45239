//! Who has had the cluster publish which file. It outlasts the jobs, so that a user can replace their own map later.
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

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Owners(BTreeMap<String, Files>);

/// One user's records, by the files' names.
type Files = BTreeMap<u64, Record>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Record {
    /// Counts the user's publications.
    serial: u64,
    stamp: u64,
}

impl Owners {
    /// The users who have published a file as it is.
    pub fn of(&self, file: FileVersion) -> Vec<String> {
        let has_it = |files: &Files| files.get(&file.name).is_some_and(|record| record.stamp == file.stamp);
        self.0.iter().filter(|(_, files)| has_it(files)).map(|(user, _)| user.clone()).collect()
    }

    /// To repeat it changes nothing.
    pub fn record(&mut self, user: &str, file: FileVersion) {
        let files = self.0.entry(user.to_owned()).or_default();
        let serial = last_serial(files);
        if files.get(&file.name) != Some(&Record { serial, stamp: file.stamp }) {
            files.insert(file.name, Record { serial: serial + 1, stamp: file.stamp });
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
        left.record("ada", file(1, 1));
        let mut right = left.clone();
        left.record("ada", file(1, 2));
        right.record("ada", file(2, 1));
        right.record("bob", file(3, 1));
        left.merge(&right);
        right.merge(&left);
        assert_eq!(left, right);
        assert_eq!(
            [file(1, 1), file(1, 2), file(2, 1), file(3, 1)].map(|file| left.of(file).concat()),
            ["", "ada", "ada", "bob"]
        );
    }

    #[test]
    fn a_user_who_publishes_without_end_costs_no_other_a_file_and_an_old_copy_still_catches_up() {
        let mut owners = Owners::default();
        owners.record("ada", file(0, 0));
        let full = (0..FILES_MAX as u64 - 1).map(|name| (name, Record { serial: name + 1, stamp: 1 }));
        owners.0.insert("bob".into(), full.collect());
        let mut old = owners.clone();
        for name in [0, 10_000, 10_001] {
            let before = owners.clone();
            owners.record("bob", file(name, 2));
            assert_ne!(owners, before);
        }
        assert_eq!(
            [file(0, 0), file(0, 2), file(1, 1), file(3, 1)].map(|file| owners.of(file).concat()),
            ["ada", "bob", "", "bob"]
        );
        old.merge(&owners);
        assert_eq!(old, owners);
    }
}
