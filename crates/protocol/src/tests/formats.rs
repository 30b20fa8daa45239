//! The wire and disk formats are pinned, and values of each disk format are kept, so that none changes by accident.
//!
//! ```text
//! SEAMLINE_ANNOUNCE=1 cargo test -p seamline-protocol formats
//! ```
//!
//! That records a format, once [`WIRE_VERSION`] or [`DISK_VERSION`] has been raised. It never changes a file that exists.
//! A new field or variant takes a new disk format too, since an earlier release would drop it.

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

/// Its file also has the values of formats 5 and 6.
const FIRST_KEPT_FORMAT: u8 = 7;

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
    check_pinned(&format!("wire-{WIRE_VERSION}.txt"), &lines);
}

fn check_pinned(file: &str, lines: &[String]) {
    let (found, path) = (lines.join("\n") + "\n", golden(file));
    if is_announcing() && !path.exists() {
        std::fs::write(&path, &found).unwrap();
    }
    let golden = std::fs::read_to_string(&path).unwrap_or_default();
    let changed: Vec<_> = lines.iter().filter(|line| !golden.lines().any(|known| known == *line)).take(8).collect();
    assert!(found == golden, "{path:?} has changed; {} says how to announce that. New: {changed:#?}", file!());
}

/// What is done with each type that is stored.
trait Visitor {
    fn tagged<T: DeserializeOwned + Serialize>(&mut self, name: &str);
    fn fixed<T: DeserializeOwned>(&mut self, name: &str, write: fn(&T) -> Bytes, read: fn(&[u8]) -> Option<T>);

    fn visit_all(&mut self) {
        self.tagged::<Key>("key");
        self.tagged::<Delta>("ledger");
        self.tagged::<DecisionBody>("decision");
        self.tagged::<ShardResult>("result");
        self.tagged::<Users>("users");
        self.tagged::<Terms>("terms");
        self.tagged::<Leadership>("leadership");
        self.tagged::<StoredPage>("page");
        self.tagged::<Attested>("arbiter");
        self.tagged::<Chunk>("chunk");
        self.fixed::<Indexed>("line", encode, decode);
        self.fixed::<(Head, Body)>("entry", encode, decode);
        self.fixed::<Key>(
            "frame",
            |key| [&frame::prefix(7, key, b"value")[..], b"value"].concat().into(),
            |bytes| frame::at(7, &Bytes::copy_from_slice(bytes), 0).map(|frame| frame.key),
        );
    }
}

/// Makes the lines of today's disk format: values with every field and variant, and the shapes of all types in them.
#[derive(Default)]
struct Recorder {
    values: Vec<String>,
    shapes: BTreeSet<String>,
}

impl Recorder {
    /// Samples values, and keeps those that `is_wanted` picks.
    fn record<T: DeserializeOwned>(
        &mut self,
        name: &str,
        write: fn(&T) -> Bytes,
        mut is_wanted: impl FnMut(usize, &[u8]) -> bool,
    ) {
        let mut sampler = Sampler::new();
        for (index, bytes) in samples(&mut sampler).take(2000).map(|sample| write(&sample)).enumerate() {
            if is_wanted(index, &bytes) {
                self.values.push(format!("{name} {}", hex::encode(bytes)));
            }
        }
        self.shapes.extend(sampler.shapes.into_iter().map(|shape| format!("shape {shape}")));
    }
}

impl Visitor for Recorder {
    fn tagged<T: DeserializeOwned + Serialize>(&mut self, name: &str) {
        let mut known = BTreeSet::new();
        let has_news = |_, bytes: &[u8]| tags(bytes).filter(|tag| known.insert(tag.clone())).count() > 0;
        self.record::<T>(name, |value| tagged::encode(value), has_news);
    }

    fn fixed<T: DeserializeOwned>(&mut self, name: &str, write: fn(&T) -> Bytes, _: fn(&[u8]) -> Option<T>) {
        self.record(name, write, |index, _| index < 24);
    }
}

/// Stored values, each on a line: what it is, and its bytes in hexadecimal.
struct Kept(String);

impl Kept {
    fn values(&self, name: &str) -> Vec<Vec<u8>> {
        let lines = self.0.lines().filter_map(|line| line.split_once(' ')).filter(|(kind, _)| *kind == name);
        lines.map(|(_, bytes)| hex::decode(bytes).unwrap()).collect()
    }
}

impl Visitor for Kept {
    /// Each value is read without loss.
    fn tagged<T: DeserializeOwned + Serialize>(&mut self, name: &str) {
        for bytes in self.values(name) {
            let read: T = rmp_serde::from_slice(&bytes).unwrap_or_else(|why| panic!("a stored {name} is lost: {why}"));
            let (old, new) = (leaves(&bytes), leaves(&tagged::encode(&read)));
            let lost: Vec<_> = old.difference(&new).collect();
            assert!(lost.is_empty(), "a stored {name} loses {lost:?}");
        }
    }

    /// Each value comes out the same when it is read and written again.
    fn fixed<T: DeserializeOwned>(&mut self, name: &str, write: fn(&T) -> Bytes, read: fn(&[u8]) -> Option<T>) {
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
fn the_disk_format_is_the_announced_one_and_all_that_was_stored_is_still_read() {
    let mut recorder = Recorder::default();
    recorder.visit_all();
    let lines = Vec::from_iter(recorder.shapes.into_iter().chain(recorder.values));
    check_pinned(&format!("disk-{DISK_VERSION}.txt"), &lines);
    for format in FIRST_KEPT_FORMAT..=DISK_VERSION {
        Kept(std::fs::read_to_string(golden(&format!("disk-{format}.txt"))).unwrap()).visit_all();
    }
}
