//! Which files a raster of many has, and in which version: the chunks of a Zarr, or the pieces of a mosaic.
//!
//! One process makes the manifest, when it describes the raster. It is cut into *parts*, each for one square of the
//! raster and named by the hash of its content. A small manifest travels in the job's description. The parts of a larger
//! one are blobs, of which each node fetches those that it reads.
//!
//! The parts of a very large Zarr have only sums of its files' versions, which each reader checks by a listing of its own.
//!
//! So two manifests of one raster can be compared by region: where their parts have the same name, nothing has changed.
//! All fields are tagged.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::fmt;
use std::sync::{Arc, Mutex};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use seamline_io::memory::{self, Reservation};
use seamline_model::{InputError, Rect};
use seamline_store::Place;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::cache::Held;
use crate::{rects, side_by_side};

/// No model's pixel depends on one that is further away than this.
pub(crate) const REACH: u64 = 512;

/// Parts of no more than this together are not worth a blob.
const INLINE_BYTES_MAX: usize = 16 << 10;

/// An open raster keeps so many parts.
const PARTS_KEPT: usize = 16;

/// What a byte of a part takes once it has been parsed.
const BYTES_PER_PACKED_BYTE: u64 = 4;

/// Gives the blob of a name, or why it cannot be had.
pub type FetchBlob = Arc<dyn Fn(&str) -> Result<Bytes, String> + Send + Sync>;

/// The files of a raster as they were when it was described.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// If only these pixels and their surroundings are pinned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) window: Option<Rect>,
    /// What the format knows of the whole raster, packed.
    head: String,
    /// The rows and columns of pixels in a part's square.
    square: [usize; 2],
    /// In the order of their places. A square without one has no files.
    parts: Vec<Part>,
    #[serde(skip)]
    local: Arc<Local>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Part {
    /// The first row and column of its square.
    at: [u64; 2],
    #[serde(flatten)]
    content: Content,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Content {
    Inline(String),
    Blob(String),
}

/// Where this process finds the parts. It is no part of the description.
#[derive(Default)]
struct Local {
    /// If it has made the manifest: all of them, also those beyond the window.
    made: Mutex<HashMap<[u64; 2], Bytes>>,
    fetch: Mutex<Option<FetchBlob>>,
}

/// Reads the parts of an open raster.
pub(crate) struct Parts<T> {
    pub manifest: Manifest,
    place: Place,
    /// Newest first. The first thread that wants a part loads it, while the others wait.
    kept: Recent<[u64; 2], Slot<T>>,
    describe_again: Describe,
    has_described_again: Mutex<bool>,
}

/// Gives the manifest that a raster has now, for a window.
type Describe = fn(&Place, Option<Rect>) -> Result<Option<Manifest>, InputError>;

/// See [`recent`].
pub(crate) type Recent<K, V> = Mutex<VecDeque<(K, V)>>;

type Slot<T> = Arc<Mutex<Option<(Arc<T>, Held)>>>;

/// The pixels that must be pinned for a window to be solved, unless that is all of them.
pub(crate) fn region_for(window: Option<Rect>, extent: Rect) -> Option<Rect> {
    Some(window?.intersection(extent)?.grown(REACH, extent)).filter(|&region| region != extent)
}

impl Manifest {
    /// Of parts by the first row and column of their squares. Only those that touch `region` go to other machines.
    pub(crate) fn new<T: Serialize + Sync>(
        head: &impl Serialize,
        square: [usize; 2],
        parts: BTreeMap<[u64; 2], T>,
        (window, region): (Option<Rect>, Option<Rect>),
    ) -> Manifest {
        let parts = Vec::from_iter(parts);
        let Ok(made) = side_by_side(&parts, 4, |(at, part)| Ok::<_, std::convert::Infallible>((*at, pack(part))));
        let is_sent = |&&([top, left], _): &&([u64; 2], Bytes)| {
            region.is_none_or(|it| it.intersection(Rect { top, left, height: square[0], width: square[1] }).is_some())
        };
        let is_small = made.iter().filter(is_sent).map(|(_, packed)| packed.len()).sum::<usize>() <= INLINE_BYTES_MAX;
        let part = |(at, packed): &([u64; 2], Bytes)| Part {
            at: *at,
            content: if is_small {
                Content::Inline(BASE64_STANDARD.encode(packed))
            } else {
                Content::Blob(name(packed))
            },
        };
        Manifest {
            window: window.filter(|_| region.is_some()),
            head: BASE64_STANDARD.encode(pack(head)),
            square,
            parts: made.iter().filter(is_sent).map(part).collect(),
            local: Local { made: Mutex::new(made.into_iter().collect()), ..Local::default() }.into(),
        }
    }

    /// The names of the blobs that a cluster must keep for it.
    pub fn blobs(&self) -> impl Iterator<Item = &str> {
        self.parts.iter().filter_map(|part| if let Content::Blob(name) = &part.content { Some(&**name) } else { None })
    }

    /// The contents of those, if this process has made them.
    pub fn made_blobs(&self) -> Vec<Bytes> {
        let made = self.local.made.lock().unwrap();
        let blobs = self.parts.iter().filter(|part| matches!(part.content, Content::Blob(_)));
        blobs.filter_map(|part| made.get(&part.at).cloned()).collect()
    }

    /// Only what is needed to read some pixels. It has no blobs, if this process has made it.
    pub(crate) fn around(&self, window: Rect) -> Manifest {
        let (made, [height, width]) = (self.local.made.lock().unwrap(), self.square);
        let is_needed = |Part { at: [top, left], .. }: &&Part| {
            window.intersection(Rect { top: *top, left: *left, height, width }).is_some()
        };
        let inline = |part: &Part| match made.get(&part.at) {
            Some(packed) => Part { at: part.at, content: Content::Inline(BASE64_STANDARD.encode(packed)) },
            None => part.clone(),
        };
        let parts = self.parts.iter().filter(is_needed).map(inline).collect();
        Manifest { window: Some(window), head: self.head.clone(), square: self.square, parts, local: Arc::default() }
    }

    /// Says where this process gets the blobs that it has not made. That holds for all copies of this manifest.
    pub fn fetch_with(&self, fetch: FetchBlob) {
        *self.local.fetch.lock().unwrap() = Some(fetch);
    }

    pub(crate) fn head<T: DeserializeOwned>(&self, place: &Place) -> Result<T, InputError> {
        let packed = BASE64_STANDARD.decode(&self.head).map_err(|_| damaged(place))?;
        Ok(unpack(&packed, place)?.0)
    }
}

impl<T: DeserializeOwned> Parts<T> {
    /// A description may come over the network, so nothing in it is believed.
    pub fn new(manifest: &Manifest, place: &Place, describe_again: Describe) -> Result<Parts<T>, InputError> {
        if manifest.square.contains(&0) || !manifest.parts.is_sorted_by_key(|part| part.at) {
            return Err(damaged(place));
        }
        let (kept, has_described_again) = Default::default();
        Ok(Parts { manifest: manifest.clone(), place: place.clone(), kept, describe_again, has_described_again })
    }

    /// The first row and column of each square that has a part.
    pub fn corners(&self) -> impl Iterator<Item = [u64; 2]> {
        self.manifest.parts.iter().map(|part| part.at)
    }

    /// The square of its only part, if that takes no request to load.
    pub fn only_square_at_hand(&self) -> Option<Rect> {
        let [Part { at: [top, left], content: Content::Inline(_) }] = self.manifest.parts[..] else { return None };
        Some(Rect { top, left, height: self.manifest.square[0], width: self.manifest.square[1] })
    }

    /// The squares that touch `rect`.
    pub fn squares(&self, rect: Rect) -> impl Iterator<Item = Rect> + use<T> {
        rects::cells(rect, self.manifest.square[0], self.manifest.square[1])
    }

    /// The part for the square that has this pixel, if there is one. `check` sees it once, and may complete it.
    pub fn get(&self, y: u64, x: u64, check: impl FnOnce(&mut T) -> bool) -> Result<Option<Arc<T>>, InputError> {
        let [height, width] = self.manifest.square.map(|side| side as u64);
        let at = [y - y % height, x - x % width];
        let made = || self.manifest.local.made.lock().unwrap().get(&at).cloned();
        let part = self.manifest.parts.binary_search_by_key(&at, |part| part.at).map(|it| &self.manifest.parts[it]);
        if part.is_err() && made().is_none() {
            return Ok(None);
        }
        let is_blob = part.is_ok_and(|part| matches!(part.content, Content::Blob(_)));
        let slot = recent(&self.kept, at, PARTS_KEPT);
        let mut slot = slot.lock().unwrap();
        if slot.is_none() {
            let packed = match (made(), part.map(|part| &part.content)) {
                (Some(packed), _) => packed,
                (_, Ok(Content::Inline(text))) => {
                    BASE64_STANDARD.decode(text).map_err(|_| damaged(&self.place))?.into()
                }
                (_, Ok(Content::Blob(blob))) => self.fetch(at, blob)?,
                (None, Err(_)) => unreachable!("a part that has been made stays"),
            };
            let (mut part, reservation) = unpack(&packed, &self.place)?;
            if !check(&mut part) {
                return Err(damaged(&self.place));
            }
            let held = if is_blob { Held::of(reservation) } else { Held::Reserved { _reservation: reservation } };
            *slot = Some((Arc::new(part), held));
        }
        Ok(slot.as_ref().map(|(part, _)| part.clone()))
    }

    /// A blob that is lost or out of reach is made again, if the raster still gives the same.
    fn fetch(&self, at: [u64; 2], blob: &str) -> Result<Bytes, InputError> {
        let Manifest { local, window, parts, .. } = &self.manifest;
        let fetch = local.fetch.lock().unwrap().clone();
        let why = match fetch.map_or(Err("there is no cluster".into()), |fetch| fetch(blob)) {
            Ok(packed) => return Ok(packed),
            Err(why) => why,
        };
        let mut has_described_again = self.has_described_again.lock().unwrap();
        if !*has_described_again {
            let again = (self.describe_again)(&self.place, *window)?;
            let mut again = again.map(|it| it.local.made.lock().unwrap().clone()).unwrap_or_default();
            again.retain(|&at, packed| parts.contains(&Part { at, content: Content::Blob(name(packed)) }));
            local.made.lock().unwrap().extend(again);
            *has_described_again = true;
        }
        let made = local.made.lock().unwrap().get(&at).cloned();
        made.ok_or_else(|| {
            self.place.unreadable(format!("it has changed, and the list of its files is out of reach: {why}"))
        })
    }
}

/// The value for a key among those that were used last. It is new and empty if the key is not among them.
pub(crate) fn recent<K: PartialEq, V: Default + Clone>(kept: &Mutex<VecDeque<(K, V)>>, key: K, most: usize) -> V {
    let mut kept = kept.lock().unwrap();
    let found = kept.iter().position(|(other, _)| *other == key).and_then(|place| kept.remove(place));
    let entry = found.unwrap_or((key, V::default()));
    let value = entry.1.clone();
    kept.push_front(entry);
    kept.truncate(most);
    value
}

fn name(packed: &[u8]) -> String {
    blake3::hash(packed).to_string()
}

fn pack(value: &impl Serialize) -> Bytes {
    let bytes = rmp_serde::to_vec_named(value).expect("it is plain data");
    zstd::bulk::compress(&bytes, 3).expect("there is memory").into()
}

fn unpack<T: DeserializeOwned>(packed: &[u8], place: &Place) -> Result<(T, Reservation), InputError> {
    let size = zstd::zstd_safe::get_frame_content_size(packed).ok().flatten().ok_or_else(|| damaged(place))?;
    let reservation = memory::reserve(size.saturating_mul(BYTES_PER_PACKED_BYTE), place)?;
    let bytes = zstd::bulk::decompress(packed, size as usize).map_err(|_| damaged(place))?;
    Ok((rmp_serde::from_slice(&bytes).map_err(|_| damaged(place))?, reservation))
}

pub(crate) fn damaged(place: &Place) -> InputError {
    place.invalid("its description is damaged; submit the job again")
}

impl PartialEq for Local {
    fn eq(&self, _: &Local) -> bool {
        true
    }
}

impl fmt::Debug for Local {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("..")
    }
}
