//! Where a block's bytes lie, which is all that a format says about fetching them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use seamline_model::InputError;
use seamline_store::{Coming, Fetched, Object, Place};

/// A block's chunks as they are stored, each if the file has it.
pub(in crate::read) type Packed = Vec<Option<Bytes>>;

/// Takes what was found of a whole file, and refuses it unless it is what it should be.
type Check = Box<dyn FnOnce(Option<Fetched>) -> Result<Option<Bytes>, InputError> + Send>;

/// One of the pieces in which a block is stored.
pub(in crate::read) enum Chunk {
    Absent,
    Part(Arc<Object>, Range<u64>),
    File { place: Place, bytes_max: u64, check: Check },
}

/// A block that is on its way, or here.
pub(in crate::read) struct Started(Vec<Arriving>);

enum Arriving {
    Here(Result<Option<Bytes>, InputError>),
    Part(Coming<Bytes>),
    File(Coming<Option<Fetched>>, Check),
}

/// The most that some chunks take.
pub(super) fn bytes_of(chunks: &[Chunk]) -> u64 {
    let bytes = |chunk: &Chunk| match chunk {
        Chunk::Absent => 0,
        Chunk::Part(_, range) => range.end - range.start,
        Chunk::File { bytes_max, .. } => *bytes_max,
    };
    chunks.iter().map(bytes).fold(0, u64::saturating_add)
}

/// The requests for the parts among them.
pub(super) fn requests_for(chunks: &[Chunk]) -> usize {
    let count = |(_, ranges): (_, Vec<Range<u64>>)| {
        seamline_store::spans(&Vec::from_iter(ranges.into_iter().filter(|range| !range.is_empty()))).len()
    };
    by_object(chunks).into_values().map(count).sum()
}

type ByObject = BTreeMap<*const Object, (Arc<Object>, Vec<Range<u64>>)>;

fn by_object<'a>(chunks: impl IntoIterator<Item = &'a Chunk>) -> ByObject {
    let mut objects = ByObject::new();
    for chunk in chunks {
        if let Chunk::Part(object, range) = chunk {
            objects.entry(Arc::as_ptr(object)).or_insert_with(|| (object.clone(), Vec::new())).1.push(range.clone());
        }
    }
    objects
}

/// Starts to fetch some blocks together. What lies on this machine is read at once. When a whole file arrives,
/// `on_arrival` gets the place of its block, and by how much it is shorter than it could have been.
pub(super) fn start(blocks: Vec<Vec<Chunk>>, on_arrival: impl Fn(usize, u64) + Clone + Send + 'static) -> Vec<Started> {
    let objects = by_object(blocks.iter().flatten()).into_iter();
    let mut parts = BTreeMap::from_iter(
        objects.map(|(address, (object, ranges))| (address, object.start_reading(&ranges).into_iter())),
    );
    let mut start = |block: usize, chunk: Chunk| match chunk {
        Chunk::Absent => Arriving::Here(Ok(None)),
        Chunk::Part(object, _) => {
            Arriving::Part(parts.get_mut(&Arc::as_ptr(&object)).and_then(Iterator::next).expect("each was started"))
        }
        Chunk::File { place, bytes_max, check } => {
            let on_arrival = on_arrival.clone();
            let coming =
                place.start_getting(bytes_max, move |bytes| on_arrival(block, bytes_max.saturating_sub(bytes)));
            match place {
                // The check may look at the file again, which must be right after it was read.
                Place::Path(_) => Arriving::Here(coming.wait().and_then(check)),
                Place::Url(_) => Arriving::File(coming, check),
            }
        }
    };
    let blocks = blocks.into_iter().enumerate();
    blocks.map(|(block, chunks)| Started(chunks.into_iter().map(|chunk| start(block, chunk)).collect())).collect()
}

/// Fetches some chunks that belong to no block.
pub(in crate::read) fn fetch_chunks(chunks: Vec<Chunk>) -> Result<Packed, InputError> {
    start(vec![chunks], |_, _| ()).remove(0).wait()
}

impl Started {
    pub fn wait(self) -> Result<Packed, InputError> {
        for chunk in &self.0 {
            match chunk {
                Arriving::Here(_) => {}
                Arriving::Part(coming) => coming.hurry(),
                Arriving::File(coming, _) => coming.hurry(),
            }
        }
        let wait = |chunk| match chunk {
            Arriving::Here(outcome) => outcome,
            Arriving::Part(coming) => coming.wait().map(Some),
            Arriving::File(coming, check) => coming.wait().and_then(check),
        };
        self.0.into_iter().map(wait).collect()
    }
}
