//! The bytes of the wire and disk formats are pinned, so that neither changes while its version stays.
//!
//! To announce a change, raise [`WIRE_VERSION`] or [`DISK_VERSION`], say so in CHANGELOG.md, and record the new format:
//!
//! ```text
//! SEAMLINE_ANNOUNCE=1 cargo test -p seamline-protocol formats
//! ```
//!
//! A file that exists is never replaced. Each lists the types of its format, and the digest of many values' bytes.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::path::Path;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::sampler::Sampler;
use crate::codec::encode;
use crate::control::leadership::Leadership;
use crate::job::entry::{Body, Head};
use crate::job::ledger::{Delta, Part};
use crate::job::result::ShardResult;
use crate::job::view::Change;
use crate::runtime::storage::{Key, frame};
use crate::{ClusterIdentity, DISK_VERSION, Packet, Users, WIRE_VERSION};

/// Enough to meet every variant of every message many times.
const SAMPLES: usize = 20_000;

struct Format {
    sampler: Sampler,
    digests: Vec<String>,
}

impl Format {
    fn new() -> Format {
        Format { sampler: Sampler::new(), digests: Vec::new() }
    }

    fn add<T: DeserializeOwned>(&mut self, name: &str, to_bytes: impl Fn(&T) -> Bytes) {
        let mut hasher = blake3::Hasher::new();
        for _ in 0..SAMPLES {
            hasher.update(&to_bytes(&T::deserialize(&mut self.sampler).expect("any value can be made")));
        }
        self.digests.push(format!("the bytes of {name}: {}", hasher.finalize()));
    }

    fn add_encoded<T: DeserializeOwned + Serialize>(&mut self, name: &str) {
        self.add::<T>(name, encode);
    }

    /// What both formats have: they are sent to replicas as they are stored.
    fn add_entries(&mut self) {
        self.add_encoded::<(Head, Body)>("entries");
        self.add_encoded::<ShardResult>("results");
    }

    fn check(self, file: String) {
        let lines: Vec<String> = self.digests.into_iter().chain(self.sampler.shapes).collect();
        let found = lines.join("\n") + "\n";
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/golden/formats").join(&file);
        // Off by default, since it writes what the test compares with. Set it only for a new format. No journal entry
        // covers it.
        if std::env::var_os("SEAMLINE_ANNOUNCE").is_some() && !path.exists() {
            std::fs::write(&path, &found).unwrap();
        }
        let golden = std::fs::read_to_string(&path).unwrap_or_default();
        let changed: Vec<_> = lines.iter().filter(|line| !golden.lines().any(|known| known == *line)).collect();
        assert!(found == golden, "{file} has changed; {} says how to announce that. New: {changed:#?}", file!());
    }
}

#[test]
fn the_wire_format_is_the_announced_one() {
    let mut format = Format::new();
    format.add("packets", Packet::encode);
    format.add_encoded::<Vec<Change>>("changes of the view");
    format.add_entries();
    format.check(format!("wire-{WIRE_VERSION}.txt"));
}

#[test]
fn the_disk_format_is_the_announced_one() {
    let mut format = Format::new();
    format.add("frames", |(salt, key, value): &(u64, Key, Bytes)| frame::prefix(*salt, key, value));
    format.add_entries();
    format.add_encoded::<Part>("a mirror's ledgers");
    format.add_encoded::<(Delta, Users, Leadership, ClusterIdentity)>("the values in etcd");
    format.check(format!("disk-{DISK_VERSION}.txt"));
}
