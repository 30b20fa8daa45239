//! The digest of all records in etcd, by which a new leader proves that it has loaded exactly what was committed.
//!
//! It is the sum of a hash of each key with its value, so a transaction changes it at the cost of its own keys.

use std::collections::BTreeMap;

use bytes::Bytes;

/// A new leader reads these two. The [reports](crate::job::result) of jobs lie outside them.
pub const STATE_PREFIX: &str = "state/";
/// Large headers lie apart, so that a number of keys bounds the bytes of a page.
pub const LARGE_PREFIX: &str = "large/";
/// The keys that hold the jobs and the users begin with one of these.
pub const RECORD_PREFIXES: [&str; 2] = [LARGE_PREFIX, STATE_PREFIX];

#[derive(Default)]
pub struct Inventory {
    hashes: BTreeMap<Box<str>, u64>,
    digest: u64,
}

impl Inventory {
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// Deletes the keys with some prefixes and then puts some, as etcd does in a transaction.
    pub fn apply(&mut self, put: &[(String, Bytes)], delete: &[String]) {
        for prefix in delete {
            let keys = prefix.as_str().into()..format!("{prefix}{}", char::MAX).into_boxed_str();
            let deleted = self.hashes.extract_if(keys, |_, _| true);
            self.digest = deleted.fold(self.digest, |digest, (_, hash)| digest.wrapping_sub(hash));
        }
        for (key, value) in put.iter().filter(|(key, _)| RECORD_PREFIXES.iter().any(|it| key.starts_with(it))) {
            let hash = crate::codec::hash64(&[key.as_bytes(), &[0], value]);
            let replaced = self.hashes.insert(key.as_str().into(), hash).unwrap_or(0);
            self.digest = self.digest.wrapping_add(hash).wrapping_sub(replaced);
        }
    }
}
