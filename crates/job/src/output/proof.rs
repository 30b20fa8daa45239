//! The files in which a map keeps its proof, among the extras of its version: a [tree](super::tree) with a leaf for the tiles
//! that begin in each square of the map, and an *index* of what the map was made from.
//!
//! The index has the top of the tree, and the version's commit records its hash as a *seal*.

use std::collections::BTreeSet;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use bytes::Bytes;
use seamline_grid_labeling::{LabelConfig, ProofAssembler, SeamProver, Section};
use seamline_io::OutputError;
use seamline_io::pulse::{self, Pulse};
use seamline_model::report::{Digest, Status};
use seamline_model::{Label, Rect, Shape, TileId, Tiling};
use seamline_publish::{Area, Contents, Parent, Part};
use seamline_raster::{NO_CLASS, rects, side_by_side};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::tally::Tally;
use super::tree::{Corner, Entry, Leaf, Tree, corner_in, corner_of, leaf_name};
use crate::model::{Ground, InputLayer};
use crate::update::TileSet;
use crate::{About, Map, Model};

pub(crate) const INDEX: &str = "index";

/// Raise it when a section or the index gets another layout, or the same files another model.
const FORMAT: u8 = 3;

/// That of a [flat](Top::Flat) proof.
const FLAT_FORMAT: u8 = 2;

/// The side of the squares of an array. Those of a raster are its pieces.
pub(super) const ARRAY_SECTION_SIDE: usize = 4096;
const ARRAY_THREADS_MAX: usize = 8;
const THREAD_SEAMS_MIN: usize = 2;

/// What stands for a section whose tiles have said nothing for a proof, as those of an earlier release have not.
const NO_SECTION: &[u8] = b"none";

/// A commit records the seal of its proof by this key.
const SEAL: &str = "seal";

/// What an index knows of the sections.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) enum Top {
    /// Some tile has said nothing for a proof.
    #[default]
    Unproved,
    /// Nothing, as in releases 0.4 and 0.5. The first update reads each section's head, and makes the tree.
    Flat,
    Node(Vec<Entry>),
}

/// What a map was made from.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Index {
    pub config: LabelConfig,
    pub shape: Shape,
    pub map: Map,
    pub fraction_bits: Option<u32>,
    pub section_side: usize,
    /// Whether the tiles' hashes of their input cover what its bytes stand for.
    #[serde(default)]
    pub hashes_logits: bool,
    /// Whether a class that was ruled out stayed so under weights and the filter. One release brought this, and a
    /// confidence without the cost of change.
    #[serde(default)]
    pub keeps_masks: bool,
    /// Whether pins and an earlier map have filled the pixels without data.
    #[serde(default)]
    pub fills_holes: bool,
    /// Whether the tiles' hashes cover the terms as they lie beside the values, and pins as they are set among logits.
    #[serde(default)]
    pub hashes_terms: bool,
    /// How its job has ended, if it had.
    pub status: Option<Status>,
    /// Of the labels that were proved, and of the map's.
    digests: [String; 2],
    /// The [engine](crate::engine) that has solved it, if that has also written it.
    #[serde(default)]
    engine: Option<String>,
    /// That of its weights.
    #[serde(default)]
    pub ground: Option<Ground>,
    /// `None` if its writer could not look at the input, or if another engine has solved it.
    #[serde(skip)]
    pub layers: Option<Vec<InputLayer>>,
    /// The tiles that updates with named changes have solved since the model's and the guide's layers were recorded.
    #[serde(default)]
    pub unversioned: TileSet,
    #[serde(skip)]
    pub top: Top,
}

/// The [layers](Index::layers) of a model, which a thread finds while the map is made.
pub(crate) struct Inventory {
    layers: mpsc::Receiver<Vec<InputLayer>>,
    pulse: Pulse,
}

impl Inventory {
    pub fn begin(model: Model, cell: usize) -> Inventory {
        let ((sender, layers), pulse) = (mpsc::channel(), Pulse::default());
        let its_pulse = pulse.clone();
        let find = move || its_pulse.during(|| model.layers(cell)).map(|layers| sender.send(layers));
        let _ = std::thread::Builder::new().name("inventory".into()).spawn(find);
        Inventory { layers, pulse }
    }

    /// Waits for as long as the input answers. One that hangs must not hold up the map: its writer then says so, and the
    /// next update reads all of the input, and is as right.
    pub fn wait(self) -> Option<Vec<InputLayer>> {
        const SILENCE_MAX: Duration = Duration::from_secs(10);
        pulse::excused(|| {
            self.pulse.take();
            loop {
                match self.layers.recv_timeout(SILENCE_MAX) {
                    Err(RecvTimeoutError::Timeout) if self.pulse.take() => {}
                    outcome => return outcome.ok(),
                }
            }
        })
    }
}

impl Index {
    pub fn new(config: LabelConfig, model: &About, section_side: usize) -> Index {
        let map = Map { coverage: Default::default(), ..model.map.clone() };
        let (shape, fraction_bits) = (model.shape().expect("it is a grid"), model.fraction_bits);
        Index {
            config,
            shape,
            map,
            fraction_bits,
            section_side,
            hashes_logits: true,
            keeps_masks: true,
            fills_holes: true,
            hashes_terms: true,
            status: None,
            digests: Default::default(),
            engine: None,
            ground: model.ground,
            layers: None,
            unversioned: TileSet::default(),
            top: Top::Unproved,
        }
    }

    /// If not, the same files may give another model now, and the same labels other patches and measures.
    pub fn is_of_this_engine(&self) -> bool {
        self.engine.as_deref() == Some(crate::engine())
    }

    /// `None` if the version has none that this release can use.
    pub fn of(parent: &Parent) -> Result<Option<Index>, OutputError> {
        let decode = |bytes: Bytes| {
            let (&format, rest) = bytes.split_first()?;
            let (hash, body) = rest.split_first_chunk::<32>().filter(|(hash, body)| blake3::hash(body) == **hash)?;
            let ((text, layers), rest): ((&[u8], _), _) = postcard::take_from_bytes(body).ok()?;
            let top = match format {
                FORMAT if parent.version.about[SEAL] == seal(hash) => postcard::from_bytes(rest).ok()?,
                FLAT_FORMAT => Top::Flat,
                _ => return None,
            };
            let index: Index = serde_json::from_slice(&zstd::decode_all(text).ok()?).ok()?;
            let is_own = index.is_of_this_engine();
            Some(Index { layers: Option::filter(layers, |_| is_own), fills_holes: is_own, top, ..index })
        };
        Ok(parent.read_extras(&[INDEX], u64::MAX)?.remove(0).and_then(decode))
    }

    /// Keeps the parent's versions of the model's and the guide's files, after an update with named changes that has solved
    /// these tiles. So the next update without any still finds what the user has left out.
    pub fn inherit_versions(&mut self, parent: &Index, solved: impl Iterator<Item = TileId>) {
        self.unversioned = BTreeSet::from_iter(parent.unversioned.iter().chain(solved)).into_iter().collect();
        self.layers = self.layers.take().zip(parent.layers.as_ref()).map(|(own, old)| {
            let inherited = old.iter().filter(|layer| layer.can_be_named()).cloned();
            inherited.chain(own.into_iter().filter(|layer| !layer.can_be_named())).collect()
        });
    }

    /// Writes it, with the event that the map belongs to and the nodes above its `leaves`, as parts of a version.
    ///
    /// The `tree` is that of the parent, or an empty one. All other leaves among the parts are stored already.
    pub fn publish(
        mut self,
        report: &Value,
        (mut tree, leaves): (Tree, Vec<(Corner, Leaf)>),
        version: &seamline_publish::Draft,
        contents: &mut Contents,
    ) -> Result<(), OutputError> {
        let with_corner = |part: &Part| match part {
            Part::InPlace(Area::Extras, name) => corner_in(name).zip(Some(part.clone())),
            _ => None,
        };
        let (corners, stored): (Vec<_>, Vec<_>) = contents.parts.iter().filter_map(with_corner).unzip();
        let heads = version.heads(&stored, Leaf::HEAD_BYTES_MAX)?.into_iter().map(Leaf::parse);
        let as_file = |(corner, leaf): &(Corner, Leaf)| (leaf_name(*corner), leaf.content.clone());
        let mut files = Vec::from_iter(leaves.iter().map(as_file));
        if tree.replace(corners.into_iter().zip(heads).chain(leaves)).is_some() {
            let (top, nodes) = tree.finish();
            self.top = Top::Node(top);
            files.extend(nodes);
        }
        let body = self.encode(report);
        let (part, head) =
            (Part::InPlace(Area::Extras, INDEX.into()), [&[FORMAT], &blake3::hash(&body).as_bytes()[..]].concat());
        version.note_head(&part, &head);
        files.push((INDEX.into(), [&head[..], &body].concat().into()));
        contents.parts.extend(put(version, &files)?);
        // An earlier writer under this claim may have stored one, with what it has seen of the input.
        let head = version.heads(&[part], head.len() as u64)?.remove(0);
        let hash = head.last_chunk().ok_or_else(|| version.log.unusable("its proof is damaged"))?;
        contents.about[SEAL] = seal(hash).into();
        Ok(())
    }

    fn encode(mut self, report: &Value) -> Vec<u8> {
        self.status = Status::deserialize(&report["status"]).ok();
        // Nothing is known of another engine's ways, so the first update of its result takes the worst.
        self.engine = (report["engine"] == crate::engine()).then(|| crate::engine().into());
        self.hashes_terms = self.engine.is_some();
        let keys = ["digest", if self.map.min_pixels.is_empty() { "digest" } else { "written_digest" }];
        // A proof is about the labels, whatever their codes.
        let digest = |key: &str| report[key].as_str().and_then(Digest::parse);
        let of_codes = digest(crate::sourced::CODES_DIGEST).unwrap_or_default();
        self.digests = keys.map(|key| digest(key).map_or(String::new(), |it| it.without(of_codes).to_string()));
        let text = zstd::encode_all(&serde_json::to_vec(&self).expect("it is JSON")[..], 9).expect("there is memory");
        postcard::to_stdvec(&(Bytes::from(text), self.layers, self.top)).expect("it is plain data")
    }

    pub fn has_tree(&self) -> bool {
        matches!(self.top, Top::Node(_))
    }

    /// `None` if the map was fetched before its small patches were merged.
    pub fn digests(&self) -> Option<[Digest; 2]> {
        let [proved, written] = self.digests.each_ref().map(|text| Digest::parse(text));
        Some([proved?, written?])
    }

    /// Whether the digest of the labels that were proved says where the holes are. One release brought both.
    pub fn digests_holes(&self) -> bool {
        self.hashes_logits
    }

    pub fn tiling(&self) -> Tiling {
        Tiling::new(self.shape, self.config.tile).expect("a job has had these tiles")
    }

    /// The side of the cells by which pins are told apart.
    pub fn cell(&self) -> usize {
        self.config.tile.clamp(16, 512) as usize
    }

    /// The square of the section that has a tile.
    pub fn square_of(&self, tile: TileId) -> Rect {
        let (Rect { top, left, .. }, side) = (self.tiling().rect(tile), self.section_side);
        let square = Rect { top: top - top % side as u64, left: left - left % side as u64, height: side, width: side };
        square.intersection(self.shape.rect()).expect("both hold the tile's corner")
    }
}

fn seal(hash_of_index: &[u8; 32]) -> String {
    format!("{:.32}", blake3::Hash::from_bytes(*hash_of_index).to_hex())
}

/// The heads of the sections of a [flat](Top::Flat) proof, unless that is not wholly its version's own. Its seal is the sum of
/// the hashes of all its files' names and heads.
pub(super) fn flat_heads(version: &Parent) -> Result<Option<Vec<(Corner, Leaf)>>, OutputError> {
    let names = Vec::from_iter(version.names(Area::Extras));
    let heads = version.read_extras(&names, Section::HEAD_BYTES)?;
    let found = Vec::from_iter(names.into_iter().zip(heads).filter_map(|(name, head)| Some((name, head?))));
    let hash = |(name, head): &(&str, Bytes)| {
        let hash = blake3::keyed_hash(blake3::hash(name.as_bytes()).as_bytes(), head);
        u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    };
    let is_its_own = match version.version.about[SEAL].as_str() {
        Some(seal) => seal == format!("{:032x}", found.iter().map(hash).fold(0, u128::wrapping_add)),
        // An earlier release has recorded only the files' tags, which all change when a map moves to other storage.
        None => version.has_its_extras_as_written()? || !version.is_as_written()?,
    };
    let sections = found.into_iter().filter(|&(name, _)| name != INDEX);
    let heads: Option<Vec<_>> = sections.map(|(name, head)| Some((corner_in(name)?, Leaf::parse(head)))).collect();
    Ok(heads.filter(|heads| is_its_own && !heads.is_empty()))
}

/// Writes some extras of a version.
pub(super) fn put(version: &seamline_publish::Draft, extras: &[(String, Bytes)]) -> Result<Vec<Part>, OutputError> {
    const AT_ONCE: usize = 64;
    version.make_room_for(&Part::InPlace(Area::Extras, INDEX.into()))?;
    side_by_side(extras, AT_ONCE, |(name, content)| {
        let part = Part::InPlace(Area::Extras, name.clone());
        version.put(&part, &mut &content[..], content.len() as u64).map(|()| part)
    })
}

/// The tiles that begin in a square.
pub(crate) fn tiles_of(tiling: Tiling, square: Rect) -> impl Iterator<Item = TileId> {
    tiling.covering(square).filter(move |&tile| begins_in(tiling.rect(tile), square))
}

fn begins_in(tile: Rect, square: Rect) -> bool {
    Rect { height: 1, width: 1, ..tile }.intersection(square).is_some()
}

impl Map {
    /// The label that stands for no data among so many classes, if any does.
    pub(crate) fn hole(&self, classes: usize) -> Option<Label> {
        (self.has_holes && classes <= NO_CLASS.into()).then_some(NO_CLASS)
    }
}

pub(super) fn pixels_with_data(labels: &[Label], hole: Option<Label>) -> u32 {
    hole.map_or(labels.len() as u32, |hole| labels.iter().map(|&label| u32::from(label != hole)).sum())
}

/// Makes the sections of some part of a map. The job's first tile must come first, unless its prover is known.
pub(super) struct SectionWriter {
    config: LabelConfig,
    tiling: Tiling,
    part: Rect,
    pub prover: Option<SeamProver>,
    assembler: Option<ProofAssembler>,
    /// If so, it has no others at work beside it, as the writers of a raster's pieces have.
    is_alone: bool,
    /// That of its own tiles, if its part is one square.
    tally: Option<Tally>,
}

fn on_threads<T: Sync, R: Send>(seams: &[T], work: &(dyn Fn(&T) -> R + Sync)) -> Vec<R> {
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(ARRAY_THREADS_MAX));
    let threads = (seams.len() / THREAD_SEAMS_MIN).clamp(1, cores);
    let Ok(proofs) =
        seamline_raster::side_by_side(seams, threads, |seam| Ok::<_, std::convert::Infallible>(work(seam)));
    proofs
}

impl SectionWriter {
    pub fn new(config: LabelConfig, tiling: Tiling, part: Rect, prover: Option<SeamProver>) -> SectionWriter {
        let assembler = prover.clone().map(|prover| ProofAssembler::new(prover, Default::default()));
        SectionWriter { config, tiling, part, prover, assembler, is_alone: false, tally: None }
    }

    pub fn of_array(index: &Index) -> SectionWriter {
        SectionWriter { is_alone: true, ..SectionWriter::new(index.config, index.tiling(), index.shape.rect(), None) }
    }

    /// The tiles that it needs besides those which cover its part: before them, and after them.
    pub fn other_tiles(&self) -> [Vec<TileId>; 2] {
        let (tiling, part) = (self.tiling, self.part);
        let is_outside = |tile: &TileId| tiling.rect(*tile).intersection(part).is_none();
        let beyond =
            tiles_of(tiling, part).flat_map(|tile| tiling.neighbours(tile)).filter(|(side, _)| side.is_first());
        let first = self.prover.is_none().then_some(TileId(0)).filter(is_outside);
        [Vec::from_iter(first), beyond.map(|(_, other)| other).filter(is_outside).collect()]
    }

    /// Takes a tile's output, and if the tile is in its part, how many of its pixels have data.
    pub fn add(&mut self, map: &Map, tile: TileId, output: &[u8], pixels: u32) {
        let (output, merged) = (map.unmask(output).unwrap_or_default(), map.merged(output));
        if tile == TileId(0) && self.prover.is_none() {
            self.prover = SeamProver::of_first_output(output, self.config);
            let assembler = self.prover.clone().map(|prover| ProofAssembler::new(prover, Default::default()));
            self.assembler = assembler.map(|it| if self.is_alone { it.driven_by(on_threads) } else { it });
        }
        let is_own = begins_in(self.tiling.rect(tile), self.part);
        self.assembler
            .take_if(|it| if is_own { it.add(tile, output, pixels) } else { it.add_neighbour(tile, output) }.is_none());
        if let Some(assembler) = self.assembler.as_mut().filter(|_| is_own) {
            assembler.add_merged(tile, merged);
        }
    }

    /// Takes the labels of a tile, which may be left out if it has no data. It must get those of all or of none.
    pub fn count(&mut self, tile: Rect, labels: &[Label], hole: Option<Label>) {
        let tally = self.tally.get_or_insert_default();
        if begins_in(tile, self.part) && !labels.is_empty() {
            tally.add(&Tally::of(tile, labels, hole));
        }
    }

    /// Once all tiles have come: the leaf of each square of this side.
    pub fn finish(mut self, side: usize) -> impl Iterator<Item = (Corner, Leaf)> {
        rects::parts(self.part, side, side).map(move |square| {
            let section = self.assembler.as_mut().map(|it| it.section(tiles_of(self.tiling, square)).encode());
            (corner_of(square), Leaf::new(self.tally.as_ref(), section.as_deref().unwrap_or(NO_SECTION)))
        })
    }
}
