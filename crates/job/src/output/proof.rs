//! The files in which a map keeps its proof, among the extras of its version: a *section* for the tiles that begin in each
//! square of the map, and an *index* of what the map was made from.
//!
//! Each file begins with a checksum of the rest. The version's commit records a [`Seal`] over those beginnings, so no file
//! of another proof can take the place of one of them.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use bytes::Bytes;
use seamline_grid_labeling::{Fingerprint, LabelConfig, ProofAssembler, SeamProver, Section, Total};
use seamline_io::OutputError;
use seamline_io::pulse::{self, Pulse};
use seamline_model::report::{Digest, Status};
use seamline_model::{Label, Rect, Shape, TileId, Tiling};
use seamline_publish::{Area, Contents, Parent, Part};
use seamline_raster::{NO_CLASS, rects, section_name, side_by_side};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::model::InputLayer;
use crate::{About, Map, Model};

pub(crate) const INDEX: &str = "index";

/// Raise it when a section or the index gets another layout, or the same files another model.
const FORMAT: u8 = 2;

/// The side of the squares of an array. Those of a raster are its pieces.
pub(super) const ARRAY_SECTION_SIDE: usize = 4096;
const ARRAY_THREADS_MAX: usize = 8;
const THREAD_SEAMS_MIN: usize = 2;

/// What stands for a section whose tiles have said nothing for a proof, as those of an earlier release have not.
const NO_SECTION: &[u8] = b"none";

/// A commit records the [`Seal`] of its proof by this key.
const SEAL: &str = "seal";

/// The sum of the hashes of some files' names and heads. An update changes it by the files that it replaces alone.
type Seal = std::num::Wrapping<u128>;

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
    /// `None` if its writer could not look at the input.
    #[serde(skip)]
    pub layers: Option<Vec<InputLayer>>,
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

    /// Waits for as long as the input answers. One that hangs must not hold up the map: the next update then says that it
    /// reads all of the input, and is as right.
    fn wait(self) -> Option<Vec<InputLayer>> {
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
            layers: None,
        }
    }

    /// `None` if the version has none that this release can use.
    pub fn of(parent: &Parent) -> Result<Option<Index>, OutputError> {
        let decode = |bytes: Bytes| {
            let (hash, body) = bytes.strip_prefix(&[FORMAT])?.split_first_chunk::<32>()?;
            let (text, layers): (&[u8], _) =
                postcard::from_bytes(Some(body).filter(|it| blake3::hash(it) == *hash)?).ok()?;
            Some(Index { layers, ..serde_json::from_slice(&zstd::decode_all(text).ok()?).ok()? })
        };
        Ok(parent.read_extras(&[INDEX], u64::MAX)?.remove(0).and_then(decode))
    }

    /// Completes it with the event that the map belongs to, and gives its name and its content.
    pub fn finish(mut self, report: &Value, layers: Option<Inventory>) -> (String, Bytes) {
        self.status = Status::deserialize(&report["status"]).ok();
        let keys = ["digest", if self.map.min_pixels.is_empty() { "digest" } else { "written_digest" }];
        // A proof is about the labels, whatever their codes.
        let digest = |key: &str| report[key].as_str().and_then(Digest::parse);
        let of_codes = digest(crate::sourced::CODES_DIGEST).unwrap_or_default();
        self.digests = keys.map(|key| digest(key).map_or(String::new(), |it| it.without(of_codes).to_string()));
        let layers = layers.and_then(Inventory::wait);
        let text = zstd::encode_all(&serde_json::to_vec(&self).expect("it is JSON")[..], 9).expect("there is memory");
        let body = postcard::to_stdvec(&(Bytes::from(text), layers)).expect("it is plain data");
        (INDEX.into(), [&[FORMAT], &blake3::hash(&body).as_bytes()[..], &body].concat().into())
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

/// By the names of the sections.
type Heads<'a> = BTreeMap<&'a str, (Fingerprint, Total)>;

/// Those of a version, unless it has no whole proof of its own.
pub(crate) fn section_heads(version: &Parent) -> Result<Option<Heads<'_>>, OutputError> {
    let found = read_heads(version, version.names(Area::Extras).collect())?;
    let is_its_own = match recorded_seal(version) {
        Some(seal) => seal == seal_of(&found),
        // An earlier release has recorded only the files' tags, which all change when a map moves to other storage.
        None => version.has_its_extras_as_written()? || !version.is_as_written()?,
    };
    let sections = found.into_iter().filter(|&(name, _)| name != INDEX);
    let heads: Option<Heads> = sections.map(|(name, head)| Some((name, Section::head(&head)?))).collect();
    Ok(heads.filter(|heads| is_its_own && !heads.is_empty()))
}

/// The first bytes of those of some files that a version has.
fn read_heads<'a>(version: &Parent, names: Vec<&'a str>) -> Result<Vec<(&'a str, Bytes)>, OutputError> {
    let heads = version.read_extras(&names, Section::HEAD_BYTES)?;
    Ok(names.into_iter().zip(heads).filter_map(|(name, head)| Some((name, head?))).collect())
}

fn seal_of(heads: &[(&str, impl AsRef<[u8]>)]) -> Seal {
    let hash = |name: &str, head: &[u8]| blake3::keyed_hash(blake3::hash(name.as_bytes()).as_bytes(), head);
    let number = |hash: blake3::Hash| u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
    heads.iter().map(|(name, head)| std::num::Wrapping(number(hash(name, head.as_ref())))).sum()
}

fn recorded_seal(version: &Parent) -> Option<Seal> {
    u128::from_str_radix(version.version.about[SEAL].as_str()?, 16).ok().map(std::num::Wrapping)
}

/// Records the seal of a version's own extras, together with those that it is yet to inherit from a parent.
pub(super) fn seal(
    version: &seamline_publish::Draft,
    parent: Option<&Parent>,
    contents: &mut Contents,
) -> Result<(), OutputError> {
    let extra =
        |part| if let &Part::InPlace(Area::Extras, ref name) = part { Some((&**name, part.clone())) } else { None };
    let (names, parts): (Vec<_>, Vec<_>) = contents.parts.iter().filter_map(extra).unzip();
    // Any machine may have written them, so they are read back.
    let own = version.read_heads(&parts, Section::HEAD_BYTES)?;
    let mut seal = seal_of(&Vec::from_iter(names.iter().copied().zip(own)));
    if let Some(parent) = parent {
        let of_files = |names| read_heads(parent, names).map(|heads| seal_of(&heads));
        seal += recorded_seal(parent).map_or_else(|| of_files(parent.names(Area::Extras).collect()), Ok)?;
        seal -= of_files(names)?;
    }
    contents.about[SEAL] = format!("{seal:032x}").into();
    Ok(())
}

/// Writes some extras of a version.
pub(super) fn put(version: &seamline_publish::Draft, extras: &[(String, Bytes)]) -> Result<Vec<Part>, OutputError> {
    const AT_ONCE: usize = 16;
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
        SectionWriter { config, tiling, part, prover, assembler, is_alone: false }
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

    /// Once all tiles have come: the name and the content of the section of each square of this side.
    pub fn finish(mut self, side: usize) -> impl Iterator<Item = (String, Bytes)> {
        rects::parts(self.part, side, side).map(move |square| {
            let section = self.assembler.as_mut().map(|it| it.section(tiles_of(self.tiling, square)).encode());
            (section_name(square), section.unwrap_or(NO_SECTION.into()))
        })
    }
}
