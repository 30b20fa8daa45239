//! The wire format is pinned, and values of the disk format are kept, so that neither changes by accident.
//!
//! ```text
//! SEAMLINE_ANNOUNCE=1 cargo test -p seamline-protocol formats
//! ```
//!
//! That records the wire format, once [`WIRE_VERSION`] has been raised. To the disk format's file it adds a value with
//! each new field and variant. It never replaces anything.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rmpv::Value;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::sampler::Sampler;
use crate::codec::{decode, encode, tagged};
use crate::control::leadership::Leadership;
use crate::job::attestation::Attested;
use crate::job::backup::Chunk;
use crate::job::entry::{Body, Head};
use crate::job::ledger::{DecisionBody, Delta};
use crate::job::objects::{Indexed, StoredPage};
use crate::job::result::ShardResult;
use crate::job::view::Change;
use crate::job::watermark::Terms;
use crate::runtime::storage::{Key, frame};
use crate::{DISK_VERSION, Packet, Users, WIRE_VERSION};

/// Enough to meet every variant of every message many times.
const SAMPLES: usize = 20_000;

fn samples<T: DeserializeOwned>(sampler: &mut Sampler) -> impl Iterator<Item = T> {
    (0..SAMPLES).map(|_| T::deserialize(&mut *sampler).expect("any value can be made"))
}

fn golden(file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/golden/formats").join(file)
}

/// Off by default, since it writes what the tests compare with. Set it to record a change. See journal/tagged-fields.md.
fn is_announcing() -> bool {
    std::env::var_os("SEAMLINE_ANNOUNCE").is_some()
}

fn digest<T: DeserializeOwned>(sampler: &mut Sampler, name: &str, to_bytes: impl Fn(&T) -> Bytes) -> String {
    let mut hasher = blake3::Hasher::new();
    for sample in samples(sampler) {
        hasher.update(&to_bytes(&sample));
    }
    format!("the bytes of {name}: {}", hasher.finalize())
}

#[test]
fn the_wire_format_is_the_announced_one() {
    let mut sampler = Sampler::new();
    let mut lines = vec![
        digest(&mut sampler, "packets", Packet::encode),
        digest::<Vec<Change>>(&mut sampler, "changes of the view", encode),
        digest::<(Head, Body)>(&mut sampler, "entries", encode),
        digest::<ShardResult>(&mut sampler, "results", tagged::encode),
    ];
    lines.extend(sampler.shapes);
    let (found, path) = (lines.join("\n") + "\n", golden(&format!("wire-{WIRE_VERSION}.txt")));
    if is_announcing() && !path.exists() {
        std::fs::write(&path, &found).unwrap();
    }
    let golden = std::fs::read_to_string(&path).unwrap_or_default();
    let changed: Vec<_> = lines.iter().filter(|line| !golden.lines().any(|known| known == *line)).collect();
    assert!(found == golden, "{path:?} has changed; {} says how to announce that. New: {changed:#?}", file!());
}

/// Stored values, each on a line: what it is, and its bytes in hexadecimal.
struct Kept(String);

impl Kept {
    fn values(&self, name: &str) -> Vec<Vec<u8>> {
        let lines = self.0.lines().filter_map(|line| line.split_once(' ')).filter(|(kind, _)| *kind == name);
        lines.map(|(_, bytes)| hex::decode(bytes).unwrap()).collect()
    }

    fn add(&mut self, name: &str, bytes: &[u8], news: impl std::fmt::Debug) {
        assert!(is_announcing(), "no {name} that is kept has {news:?}; {} says how to add one", file!());
        self.0 += &format!("{name} {}\n", hex::encode(bytes));
    }

    /// Each value is read without loss, and together they have every field and variant.
    fn check_tagged<T: DeserializeOwned + Serialize>(&mut self, name: &str) {
        let mut known = BTreeSet::new();
        for bytes in self.values(name) {
            let read: T = rmp_serde::from_slice(&bytes).unwrap_or_else(|why| panic!("a stored {name} is lost: {why}"));
            let (old, new) = (leaves(&bytes), leaves(&tagged::encode(&read)));
            let lost: Vec<_> = old.difference(&new).collect();
            assert!(lost.is_empty(), "a stored {name} loses {lost:?}");
            known.extend(tags(&bytes));
        }
        for bytes in samples::<T>(&mut Sampler::new()).take(2000).map(|sample| tagged::encode(&sample)) {
            let news: Vec<String> = tags(&bytes).filter(|tag| known.insert(tag.clone())).collect();
            if !news.is_empty() {
                self.add(name, &bytes, news);
            }
        }
    }

    /// Each value comes out the same when it is read and written again.
    fn check_fixed<T: DeserializeOwned>(&mut self, name: &str, write: fn(&T) -> Bytes, read: fn(&[u8]) -> Option<T>) {
        if self.values(name).is_empty() {
            samples(&mut Sampler::new()).take(24).for_each(|sample| self.add(name, &write(&sample), "any content"));
        }
        for bytes in self.values(name) {
            assert!(read(&bytes).is_some_and(|value| write(&value) == bytes), "a stored {name} is misread");
        }
    }
}

/// Each number, text and string of bytes in a tagged value, after the path that leads to it.
fn leaves(mut bytes: &[u8]) -> BTreeSet<String> {
    let mut leaves = BTreeSet::new();
    let mut pending = vec![(String::new(), rmpv::decode::read_value(&mut bytes).unwrap())];
    while let Some((path, value)) = pending.pop() {
        let inside = |(key, item): (Value, Value)| (format!("{path}{key}/"), item);
        match value {
            Value::Map(fields) => pending.extend(fields.into_iter().map(inside)),
            Value::Array(items) => pending.extend((0..).map(Value::from).zip(items).map(inside)),
            leaf => _ = leaves.insert(format!("{path}{leaf}")),
        }
    }
    leaves
}

/// The same with only the names of fields and variants, since the sampler's texts are numbers.
fn tags(bytes: &[u8]) -> impl Iterator<Item = String> {
    leaves(bytes).into_iter().map(|leaf| leaf.replace(|it: char| !it.is_alphabetic() && it != '/', ""))
}

#[test]
fn all_that_was_stored_in_this_disk_format_is_still_read() {
    let path = golden(&format!("disk-{DISK_VERSION}.txt"));
    let mut kept = Kept(std::fs::read_to_string(&path).unwrap_or_default());
    kept.check_tagged::<Key>("key");
    kept.check_tagged::<Delta>("ledger");
    kept.check_tagged::<DecisionBody>("decision");
    kept.check_tagged::<ShardResult>("result");
    kept.check_tagged::<Users>("users");
    kept.check_tagged::<Terms>("terms");
    kept.check_tagged::<Leadership>("leadership");
    kept.check_tagged::<StoredPage>("page");
    kept.check_tagged::<Attested>("arbiter");
    kept.check_tagged::<Chunk>("chunk");
    kept.check_fixed::<Indexed>("line", encode, decode);
    kept.check_fixed::<(Head, Body)>("entry", encode, decode);
    kept.check_fixed::<Key>(
        "frame",
        |key| [&frame::prefix(7, key, b"value")[..], b"value"].concat().into(),
        |bytes| frame::at(7, &Bytes::copy_from_slice(bytes), 0).map(|frame| frame.key),
    );
    if is_announcing() {
        std::fs::write(path, kept.0).unwrap();
    }
}
