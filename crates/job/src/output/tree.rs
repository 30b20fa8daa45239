//! The tree over a map's proof, by which an update reads and writes only the branches that it changes.
//!
//! A *leaf* is the file of one square of the map: its classes' [tally](Tally) and its [section](Section) of the proof. A *node*
//! has an [`Entry`] for each leaf or lower node in a square that is [`FAN`] times as wide, and none where there is no data. The
//! top node is part of the [`Index`]. An entry has its file's hash, so no file of another proof can take the place of one.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use seamline_grid_labeling::{Fingerprint, Section, Total};
use seamline_io::OutputError;
use seamline_model::Rect;
use seamline_publish::Parent;
use seamline_raster::section_name;
use serde::{Deserialize, Serialize};

use super::proof::{Index, Top, flat_heads};
use super::tally::Tally;

/// A node has up to 32 x 32 entries. So a map of 68 gigapixels needs only the top one, and a country one level more.
const FAN: u64 = 32;

/// A leaf with a tally begins with this. One of an earlier release is only its section.
const TALLIED: &[u8] = b"\xfftallied";

/// The first row and column of a square.
pub(crate) type Corner = [u64; 2];

/// A square of the tree. Leaves have level 0.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    level: u32,
    corner: Corner,
}

/// What a node knows of a file below it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    corner: Corner,
    /// Of a node, or of a leaf's [head](Leaf::head), which has a checksum of the rest.
    hash: [u8; 16],
    /// Each one that its sections have.
    fingerprints: Vec<Fingerprint>,
    total: Total,
    /// Encoded. `None` if any of its leaves has none.
    tally: Option<Bytes>,
}

/// The content of a leaf, or its beginning.
pub(crate) struct Leaf {
    pub content: Bytes,
    tally: Option<Bytes>,
    section_start: usize,
}

/// A tree, as far as it has been read.
pub(crate) struct Tree {
    extent: Rect,
    leaf_side: u64,
    /// The leaves, and the nodes that have not been opened. Together they cover each leaf once.
    frontier: BTreeMap<Key, Entry>,
}

fn hash(bytes: &[u8]) -> [u8; 16] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

pub(crate) fn corner_of(square: Rect) -> Corner {
    [square.top, square.left]
}

impl Key {
    fn file_name(self) -> String {
        let place = leaf_name(self.corner);
        if self.level == 0 { place } else { format!("node{}-{place}", self.level) }
    }
}

impl Leaf {
    /// Its [head](Leaf::head) lies within so many bytes.
    pub const HEAD_BYTES_MAX: u64 = (TALLIED.len() + 2 + Tally::BYTES_MAX) as u64 + Section::HEAD_BYTES;

    pub fn new(tally: Option<&Tally>, section: &[u8]) -> Leaf {
        let prefix = tally.map(|tally| postcard::to_extend(&tally.encode(), TALLIED.to_vec()).expect("it is bytes"));
        Leaf::parse([&prefix.unwrap_or_default(), section].concat().into())
    }

    pub fn parse(content: Bytes) -> Leaf {
        let parts = content.strip_prefix(TALLIED).and_then(|rest| postcard::take_from_bytes::<&[u8]>(rest).ok());
        let tally = parts.map(|(tally, _)| content.slice_ref(tally));
        Leaf { section_start: parts.map_or(0, |(_, section)| content.len() - section.len()), tally, content }
    }

    /// The beginning from which its entry is made.
    pub fn head(&self) -> &[u8] {
        &self.content[..self.content.len().min(self.section_start + Section::HEAD_BYTES as usize)]
    }

    pub fn tally(&self) -> Option<Tally> {
        Tally::decode(self.tally.as_ref()?)
    }

    /// `None` if it is damaged.
    pub fn section(&self) -> Option<Section> {
        Section::decode(&self.content[self.section_start..])
    }

    /// `None` if it proves nothing.
    fn entry(&self, corner: Corner) -> Option<Entry> {
        let (fingerprint, total) = Section::head(&self.content[self.section_start..])?;
        Some(Entry {
            corner,
            hash: hash(self.head()),
            fingerprints: vec![fingerprint],
            total,
            tally: self.tally.clone(),
        })
    }
}

impl Entry {
    /// That of the node which has these entries and this content.
    fn above(corner: Corner, entries: &[Entry], content: &[u8]) -> Entry {
        let (mut fingerprints, mut tally) = (Vec::new(), Some(Tally::default()));
        for entry in entries {
            for fingerprint in entry.fingerprints() {
                fingerprints.extend((!fingerprints.contains(&fingerprint)).then_some(fingerprint));
            }
            tally = tally.zip(entry.tally()).map(|(mut sum, own)| (sum.add(&own), sum).1);
        }
        let total = entries.iter().map(|entry| entry.total).fold(Total::default(), Total::merge);
        Entry { corner, hash: hash(content), fingerprints, total, tally: tally.as_ref().map(Tally::encode) }
    }

    /// Without data its terms are 0 in any units, and no update writes it again.
    fn fingerprints(&self) -> impl Iterator<Item = Fingerprint> {
        self.fingerprints.iter().copied().filter(|_| self.total.pixels > 0)
    }

    fn tally(&self) -> Option<Tally> {
        Tally::decode(self.tally.as_ref()?)
    }
}

impl Tree {
    /// One without leaves.
    pub fn new(index: &Index) -> Tree {
        Tree { extent: index.shape.rect(), leaf_side: index.section_side as u64, frontier: BTreeMap::new() }
    }

    /// That of a version with this index, unless it has no proof.
    pub fn of(version: &Parent, index: &Index) -> Result<Option<Tree>, OutputError> {
        let mut tree = Tree::new(index);
        let is_whole = match &index.top {
            Top::Node(entries) => {
                tree.insert(tree.top_level() - 1, entries.clone());
                true
            }
            Top::Flat => flat_heads(version)?.is_some_and(|heads| tree.replace(heads).is_some()),
            Top::Unproved => false,
        };
        Ok(is_whole.then_some(tree))
    }

    fn side(&self, level: u32) -> u64 {
        self.leaf_side * FAN.pow(level)
    }

    fn top_level(&self) -> u32 {
        let longer_side = self.extent.height.max(self.extent.width) as u64;
        (1..).find(|&level| self.side(level) >= longer_side).expect("the sides grow")
    }

    /// The square of this level that has a pixel.
    fn key(&self, level: u32, pixel: Corner) -> Key {
        Key { level, corner: pixel.map(|start| start - start % self.side(level)) }
    }

    fn insert(&mut self, level: u32, entries: Vec<Entry>) {
        self.frontier.extend(entries.into_iter().map(|entry| (Key { level, corner: entry.corner }, entry)));
    }

    /// Opens those nodes that are wanted, from the top down. Says whether all were sound.
    fn open(&mut self, version: &Parent, is_wanted: impl Fn(&Tree, Key) -> bool) -> Result<bool, OutputError> {
        for level in (1..self.top_level()).rev() {
            let keys =
                Vec::from_iter(self.frontier.keys().copied().filter(|&key| key.level == level && is_wanted(self, key)));
            for (key, content) in keys.iter().zip(read(version, &keys, u64::MAX)?) {
                let expected = self.frontier.remove(key).expect("it is in the frontier").hash;
                let content = content.filter(|content| hash(content) == expected);
                let Some(entries) = content.and_then(|content| postcard::from_bytes(&content).ok()) else {
                    return Ok(false);
                };
                self.insert(level - 1, entries);
            }
        }
        Ok(true)
    }

    /// So many bytes of those leaves that it has among some open ones. `None` if any is not the one of its entry.
    fn read_leaves(
        &self,
        version: &Parent,
        corners: impl Iterator<Item = Corner>,
        bytes_max: u64,
    ) -> Result<Option<BTreeMap<Corner, Leaf>>, OutputError> {
        let keys = corners.map(|corner| Key { level: 0, corner });
        let keys = Vec::from_iter(keys.filter(|key| self.frontier.contains_key(key)));
        let check = |(key, content): (&Key, Option<Bytes>)| {
            let leaf = Leaf::parse(content?);
            (hash(leaf.head()) == self.frontier[key].hash).then_some((key.corner, leaf))
        };
        Ok(keys.iter().zip(read(version, &keys, bytes_max)?).map(check).collect())
    }

    /// The leaves of those of some squares that have one. `None` if the proof is damaged there.
    pub fn leaves(
        &mut self,
        version: &Parent,
        corners: &BTreeSet<Corner>,
    ) -> Result<Option<BTreeMap<Corner, Leaf>>, OutputError> {
        let above = |level| corners.iter().map(move |&corner| (level, corner));
        let nodes = BTreeSet::from_iter((1..self.top_level()).flat_map(above).map(|(level, at)| self.key(level, at)));
        match self.open(version, |_, key| nodes.contains(&key))? {
            true => self.read_leaves(version, corners.iter().copied(), u64::MAX),
            false => Ok(None),
        }
    }

    /// Whether all the version's files are this tree's. It reads the beginning of each, unless they have their first tags.
    pub fn is_sound(&mut self, version: &Parent) -> Result<bool, OutputError> {
        Ok(version.has_its_extras_as_written()?
            || (self.open(version, |_, _| true)?
                && self
                    .read_leaves(version, self.frontier.keys().map(|key| key.corner), Leaf::HEAD_BYTES_MAX)?
                    .is_some()))
    }

    pub fn fingerprints(&self) -> impl Iterator<Item = Fingerprint> {
        self.frontier.values().flat_map(Entry::fingerprints)
    }

    /// That of the whole map, but for some [leaves](Tree::leaves) that have been read.
    pub fn total_without(&self, leaves: &BTreeSet<Corner>) -> Total {
        let others = self.frontier.iter().filter(|(key, _)| key.level > 0 || !leaves.contains(&key.corner));
        others.map(|(_, entry)| entry.total).fold(Total::default(), Total::merge)
    }

    /// Those of squares with at most this side, or of the leaves if they are larger. `None` unless all are known.
    pub fn tallies<T>(
        mut self,
        version: &Parent,
        side_max: u64,
        condense: impl Fn((Rect, Tally)) -> T,
    ) -> Result<Option<Vec<T>>, OutputError> {
        let is_sound = self.open(version, |tree, key| tree.side(key.level) > side_max)?;
        let with_square = |(key, entry): (&Key, &Entry)| {
            let (side, [top, left]) = (self.side(key.level) as usize, key.corner);
            Rect { top, left, height: side, width: side }.intersection(self.extent).zip(entry.tally()).map(&condense)
        };
        Ok(if is_sound { self.frontier.iter().map(with_square).collect() } else { None })
    }

    /// Takes new leaves, or their heads. Any old ones there must have been [asked for](Tree::leaves). `None` if one proves nothing.
    pub fn replace(&mut self, leaves: impl IntoIterator<Item = (Corner, Leaf)>) -> Option<()> {
        for (corner, leaf) in leaves {
            let mut above = (1..self.top_level()).map(|level| self.key(level, corner));
            assert!(above.all(|node| !self.frontier.contains_key(&node)), "a leaf would count twice");
            self.insert(0, vec![leaf.entry(corner)?]);
        }
        Some(())
    }

    /// The top node, and the name and the content of each other one that is new or has been opened.
    pub fn finish(mut self) -> (Vec<Entry>, Vec<(String, Bytes)>) {
        let mut files = Vec::new();
        for level in 1..self.top_level() {
            let higher = self.frontier.split_off(&Key { level, corner: [0; 2] });
            let mut nodes = BTreeMap::<Key, Vec<Entry>>::new();
            for entry in std::mem::replace(&mut self.frontier, higher).into_values() {
                nodes.entry(self.key(level, entry.corner)).or_default().push(entry);
            }
            for (key, entries) in nodes {
                let content = Bytes::from(postcard::to_stdvec(&entries).expect("it is plain data"));
                self.frontier.insert(key, Entry::above(key.corner, &entries, &content));
                files.push((key.file_name(), content));
            }
        }
        (self.frontier.into_values().collect(), files)
    }
}

pub(super) fn leaf_name([top, left]: Corner) -> String {
    section_name(Rect { top, left, height: 0, width: 0 })
}

/// The corner of the leaf with this name.
pub(super) fn corner_in(name: &str) -> Option<Corner> {
    let (top, left) = name.split_once('-')?;
    Some([top.parse().ok()?, left.parse().ok()?])
}

fn read(version: &Parent, keys: &[Key], bytes_max: u64) -> Result<Vec<Option<Bytes>>, OutputError> {
    let names = Vec::from_iter(keys.iter().map(|key| key.file_name()));
    version.read_extras(&Vec::from_iter(names.iter().map(String::as_str)), bytes_max)
}
