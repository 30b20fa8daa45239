//! Finds the chunks in shards, so that a sharded array can be fetched and decoded as any other. Each index is read once.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use seamline_io::memory::{self, Reservation};
use seamline_io::pulse::ReadingLock;
use seamline_model::InputError;
use seamline_store::{Object, Place, ReadFirst};
use serde_json::{Value, json};
use zarrs::array::Array;

use super::store::Store;
use crate::read::blocks::Chunk;
use crate::{manifest, side_by_side};

/// An offset and a length, or twice the greatest number for a chunk that is left out.
const ENTRY_BYTES: u64 = 16;
const CHECKSUM_BYTES: u64 = 4;

/// So many shards stay open, unless their indexes would take more than this, or one block needs more.
const OPEN_MAX: usize = 64;
const INDEXES_BYTES_MAX: u64 = 4 << 20;

const SHARDS_AT_ONCE: usize = 16;

pub(super) struct Shards {
    /// The array as it is stored, whose chunks are the shards.
    pub files: Arc<Array<Store>>,
    /// The chunks along each axis of one.
    shape: Vec<u64>,
    index_is_first: bool,
    has_checksum: bool,
    /// By their indices, the newest first.
    open: Mutex<VecDeque<(Vec<u64>, Arc<Slot>)>>,
}

/// The first thread that wants a shard opens it, while the others wait.
#[derive(Default)]
struct Slot {
    shard: OnceLock<Arc<Shard>>,
    opening: ReadingLock,
}

struct Shard {
    object: Arc<Object>,
    index: Bytes,
    /// The chunks that it has, by their offsets and then their numbers.
    order: OnceLock<Vec<u32>>,
    _reservation: Reservation,
}

impl Shards {
    /// With the metadata of an array of the same chunks without shards. Shards that are transposed, nested or compressed
    /// as a whole are left to `zarrs`.
    pub fn of(files: &Arc<Array<Store>>) -> Option<(Shards, Value)> {
        let mut metadata = json!(files.metadata());
        let [codec] = &metadata["codecs"].as_array()?[..] else { return None };
        let own = Some(codec["configuration"].clone()).filter(|_| codec["name"] == "sharding_indexed")?;
        let names =
            |key: &str| own[key].as_array().into_iter().flatten().map(|it| it.get("name").unwrap_or(it).as_str());
        let has_checksum = match names("index_codecs").collect::<Option<Vec<_>>>()?[..] {
            ["bytes"] => false,
            ["bytes", "crc32c"] => true,
            _ => return None,
        };
        if own["index_codecs"][0]["configuration"]["endian"] != "little"
            || names("codecs").any(|it| it == Some("sharding_indexed"))
        {
            return None;
        }
        let sides = |shape: &Value| serde_json::from_value::<Vec<u64>>(shape.clone()).ok();
        let outer = &mut metadata["chunk_grid"]["configuration"]["chunk_shape"];
        let (shard, chunk) =
            (sides(outer)?, sides(&own["chunk_shape"]).filter(|it| it.len() == files.dimensionality())?);
        let along = |(shard, chunk): (&u64, &u64)| shard.checked_div(*chunk).filter(|count| count * chunk == *shard);
        let shape: Vec<u64> = shard.iter().zip(&chunk).map(along).collect::<Option<_>>()?;
        shape.iter().try_fold(2 * ENTRY_BYTES, |bytes, &side| bytes.checked_mul(side))?;
        *outer = json!(chunk);
        metadata["codecs"] = own["codecs"].clone();
        let index_is_first = own["index_location"] == "start";
        Some((Shards { files: files.clone(), shape, index_is_first, has_checksum, open: Mutex::default() }, metadata))
    }

    /// The chunks in a shard.
    pub fn chunks(&self) -> u64 {
        self.shape.iter().product()
    }

    /// The indices of a chunk's shard, and its number in that.
    fn place_of(&self, chunk: &[u64]) -> (Vec<u64>, u64) {
        let axes = || chunk.iter().zip(&self.shape);
        let number = axes().fold(0, |number, (index, side)| number * side + index % side);
        (axes().map(|(index, side)| index / side).collect(), number)
    }

    /// Where the chunks with these indices lie. None may have more than `bytes_max`.
    pub fn locate(&self, store: &Store, chunks: &[Vec<u64>], bytes_max: u64) -> Result<Vec<Chunk>, InputError> {
        let mut by_shard = BTreeMap::<Vec<u64>, Vec<(usize, u64)>>::new();
        for (place, chunk) in chunks.iter().enumerate() {
            let (shard, number) = self.place_of(chunk);
            by_shard.entry(shard).or_default().push((place, number));
        }
        let most = OPEN_MAX.min((INDEXES_BYTES_MAX / (self.chunks() * ENTRY_BYTES)) as usize).max(2 * by_shard.len());
        if let Place::Url(_) = store.place {
            let closed = Vec::from_iter(by_shard.keys().filter(|indices| self.opened(indices).is_none()));
            side_by_side(&closed, SHARDS_AT_ONCE, |indices| self.shard(store, indices, most))?;
        }
        let mut located = Vec::from_iter(chunks.iter().map(|_| Chunk::Absent));
        for (indices, wanted) in by_shard {
            let Some(shard) = self.shard(store, &indices, most)? else { continue };
            for (place, range) in wanted.into_iter().filter_map(|(place, number)| Some((place, shard.range(number)?))) {
                if range.end - range.start > bytes_max {
                    let why = "it is longer than the array's metadata allows; write the array again";
                    return Err(shard.object.place.invalid(why));
                }
                located[place] = Chunk::Part(shard.object.clone(), range);
            }
        }
        Ok(located)
    }

    /// The place along two axes of the chunk that follows this one in its open shard, or precedes it. Where a shard has
    /// several chunks for each such place, those are taken to lie row by row.
    pub fn beside(&self, chunk: &[u64], axes: [usize; 2], is_forward: bool) -> Option<[u64; 2]> {
        let ((indices, number), step) = (self.place_of(chunk), if is_forward { 1 } else { -1 });
        let (shard, [height, width]) = (self.opened(&indices)?, axes.map(|axis| self.shape[axis]));
        let within = if height * width == self.chunks() && shard.range(number).is_some() {
            let next = shard.beside(number, step)?;
            axes.map(|axis| next / self.shape[axis + 1..].iter().product::<u64>() % self.shape[axis])
        } else {
            let next = (chunk[axes[0]] % height * width + chunk[axes[1]] % width).checked_add_signed(step as i64)?;
            (next < height * width).then_some([next / width, next % width])?
        };
        Some([indices[axes[0]] * height + within[0], indices[axes[1]] * width + within[1]])
    }

    fn opened(&self, indices: &[u64]) -> Option<Arc<Shard>> {
        self.open.lock().unwrap().iter().find(|(other, _)| other == indices)?.1.shard.get().cloned()
    }

    fn shard(&self, store: &Store, indices: &[u64], most: usize) -> Result<Option<Arc<Shard>>, InputError> {
        let slot = manifest::recent(&self.open, indices.to_vec(), most);
        let _alone = slot.opening.lock();
        if slot.shard.get().is_none() {
            let entries = self.chunks() * ENTRY_BYTES;
            let bytes = entries + if self.has_checksum { CHECKSUM_BYTES } else { 0 };
            // A larger index is fetched only once its memory has been reserved.
            let comes_first = !self.index_is_first && bytes <= INDEXES_BYTES_MAX / OPEN_MAX as u64 + CHECKSUM_BYTES;
            let part = if comes_first { ReadFirst::End(bytes) } else { ReadFirst::Start };
            let Some(object) = store.open(self.files.chunk_key(indices).as_str(), part)? else { return Ok(None) };
            let damaged = || object.place.invalid("the index of this shard is damaged; write the array again");
            let last = object.size().checked_sub(bytes).ok_or_else(damaged)?;
            let (start, _reservation) =
                (if self.index_is_first { 0 } else { last }, memory::reserve(bytes + bytes / 4, &object.place)?);
            let mut index = object.read(start..start + bytes)?;
            let checksum = index.split_off(entries as usize);
            if self.has_checksum && checksum != crc32c::crc32c(&index).to_le_bytes()[..] {
                return Err(damaged());
            }
            slot.shard
                .get_or_init(|| Shard { object: object.into(), index, order: OnceLock::new(), _reservation }.into());
        }
        Ok(slot.shard.get().cloned())
    }
}

impl Shard {
    /// The chunk that is stored so many after this one.
    fn beside(&self, chunk: u64, step: isize) -> Option<u64> {
        let rank = |&chunk: &u32| (self.range(chunk.into()).map(|range| range.start), chunk);
        let order = self.order.get_or_init(|| {
            let chunks = (0..=u32::MAX).take(self.index.len() / ENTRY_BYTES as usize);
            let mut order = Vec::from_iter(chunks.filter(|chunk| rank(chunk).0.is_some()));
            order.sort_unstable_by_key(rank);
            order
        });
        let place = order.binary_search_by_key(&rank(&chunk.try_into().ok()?), rank).ok()?;
        order.get(place.checked_add_signed(step)?).map(|&chunk| chunk.into())
    }

    fn range(&self, chunk: u64) -> Option<Range<u64>> {
        let words = self.index.as_chunks().0;
        let [start, length] = [0, 1].map(|word| u64::from_le_bytes(words[2 * chunk as usize + word]));
        ([start, length] != [u64::MAX; 2]).then(|| start..start.saturating_add(length))
    }
}
