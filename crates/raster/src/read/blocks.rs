//! Reads any rectangle of a raster that is stored in blocks.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use seamline_io::{Blob, Element, ahead};
use seamline_model::{InputError, Pixels, Rect};
use seamline_store::{Place, ReadAt};

use super::guarded;
use super::scratch::{BlockStore, ROOM_BYTES_MIN, ScratchBlock};
use crate::cache::{Room, Value};
use crate::interleave::interleave;
use crate::rects;

/// A block must be decoded whole, so one that is larger than this is refused.
pub(super) const BLOCK_BYTES_MAX: u64 = 2 << 30;

const KEPT_AT_ONCE: usize = 256 << 10;

/// A block is read in stripes of about this many bytes, which stay in the processor's cache.
pub(crate) const STRIPE_BYTES: usize = 256 << 10;

/// The side of the solver's usual tile.
pub(crate) const TILE_SIDE: usize = 256;

/// A longer block, such as a strip across a wide image, belongs to too many tiles to wait for them in memory.
const CACHED_SIDE_MAX: usize = 1024;

/// A fetch that could not begin within this time has probably been overtaken by its reader.
const HINT_LIFETIME: Duration = Duration::from_millis(100);

thread_local!(static IS_READING_ONCE: Cell<bool> = const { Cell::new(false) });

/// How a raster is cut.
#[derive(Clone, Copy, Debug)]
pub(super) struct Layout {
    pub extent: Rect,
    pub bands: usize,
    pub element: Element,
    /// The height and width of a block.
    pub block: (usize, usize),
}

/// A block's values, in this machine's byte order.
pub(super) struct Decoded {
    pub values: Vec<u8>,
    /// How many values it is from one row to the next, from one column, and from one band.
    pub steps: [usize; 3],
}

/// A block's chunks as they are stored, each if the file has it.
pub(super) type Packed = Vec<Option<Bytes>>;

struct Cached {
    decoded: Decoded,
    /// The pixels that are still to be [read once](reading_once).
    unread: AtomicUsize,
}

impl Value for Cached {}

impl Value for Packed {}

/// What a format must be able to do.
pub(super) trait Decoder: Send + Sync + 'static {
    fn layout(&self) -> Layout;

    /// The memory that it takes to decode a block.
    fn reading_bytes(&self) -> u64;

    /// The part of that which is for the block as it is stored.
    fn packed_bytes_max(&self) -> u64;

    /// Does the waiting for the block whose pixels are `rect`.
    fn fetch(&self, rect: Rect) -> Result<Packed, InputError>;

    /// Does the computing.
    fn decode(&self, rect: Rect, packed: Packed) -> Result<Decoded, InputError>;

    /// If the values lie in a file on this machine just as they are read: that file, and where this pixel's begin.
    fn in_place(&self, _y: u64, _x: u64) -> Option<(&dyn Blob, u64)> {
        None
    }
}

pub(super) struct Blocks<D> {
    pub place: Place,
    pub block_store: BlockStore,
    pub decoder: Arc<D>,
}

impl Layout {
    pub fn pixel_bytes(self) -> usize {
        self.bands * self.element.size()
    }

    /// The bytes of a decoded block.
    pub fn block_bytes(self) -> u64 {
        (self.block.0 as u64).saturating_mul(self.block.1 as u64).saturating_mul(self.pixel_bytes() as u64)
    }

    /// The height and width of as many whole blocks as make a tile, or of one.
    fn read_together(self) -> (usize, usize) {
        let whole_blocks = |side: usize| (TILE_SIDE / side).max(1) * side;
        (whole_blocks(self.block.0), whole_blocks(self.block.1))
    }

    /// Refuses blocks of a size that cannot be read.
    pub fn check(self, place: &Place) -> Result<Layout, InputError> {
        if (1..=BLOCK_BYTES_MAX).contains(&self.block_bytes()) {
            return Ok(self);
        }
        let ((height, width), fix) = (self.block, place.how_to_convert());
        Err(place.invalid(format!(
            "it is stored in blocks of {height} x {width} pixels, and needs smaller tiles or chunks; {fix}"
        )))
    }
}

impl<D: Decoder> Blocks<D> {
    fn decode(&self, block: Rect) -> Result<Decoded, InputError> {
        let key = self.block_store.packed_key(block);
        guarded(&self.place, || {
            // This waits for a fetch that is under way, and keeps any other from beginning.
            let packed = key.get_or_make(key, || self.decoder.fetch(block).map(Arc::new))?;
            key.remove();
            self.decoder.decode(block, Arc::unwrap_or_clone(packed))
        })
    }

    /// Has another thread fetch a block, unless it is here already or on its way. If that fails, its reader will see why.
    fn fetch_ahead(&self, block: Rect) {
        let (key, decoded) = (self.block_store.packed_key(block), self.block_store.key(block));
        if key.is_there_or_coming() || decoded.is_there_or_coming() {
            return;
        }
        let (decoder, place, block_store) = (self.decoder.clone(), self.place.clone(), self.block_store.clone());
        let deadline = Instant::now() + HINT_LIFETIME;
        ahead::soon(move || {
            let _owner_of_the_key = block_store;
            key.make_if_missing(key, || {
                if Instant::now() > deadline || decoded.is_there_or_coming() {
                    return;
                }
                let Some(room) = Room::if_spare(decoder.packed_bytes_max()) else { return };
                let Ok(packed) = guarded(&place, || decoder.fetch(block)) else { return };
                drop(room);
                let bytes = packed.iter().flatten().map(Bytes::len).sum::<usize>() + size_of_val(&packed[..]);
                key.put(Arc::new(packed), bytes as u64);
            });
        });
    }

    /// Decodes a block, and keeps it as `[height][width][bands]`. A little at a time, so that it is never held twice.
    fn keep(&self, block: Rect, kept: &ScratchBlock) -> Result<(), InputError> {
        let Decoded { values, steps } = self.decode(block)?;
        let Layout { bands, element, .. } = self.decoder.layout();
        let size = element.size();
        if steps == [block.width * bands, bands, 1] {
            return kept.write_at(0, &values);
        }
        let rows = (KEPT_AT_ONCE / (block.width * bands * size)).max(1);
        (0..block.height).step_by(rows).try_for_each(|y| {
            let shape = [rows.min(block.height - y), block.width, bands];
            let pixels = rects::interleave(&values[y * steps[0] * size..], size, shape, steps);
            kept.write_at((y * block.width * bands * size) as u64, &pixels)
        })
    }

    /// Has the disk or the store begin on these pixels.
    pub fn expect(&self, rect: Rect) {
        if self.is_cached() {
            let Layout { extent, block: (height, width), .. } = self.decoder.layout();
            let blocks = rects::cells(rect, height, width).filter_map(|block| block.intersection(extent));
            return blocks.for_each(|block| self.fetch_ahead(block));
        }
        let (layout, Some((file, _))) = (self.decoder.layout(), self.decoder.in_place(rect.top, rect.left)) else {
            return;
        };
        for column in rects::parts(rect, layout.extent.height, layout.block.1) {
            let rows = (column.top..column.bottom()).filter_map(|y| self.decoder.in_place(y, column.left));
            let mut offsets = &rows.map(|(_, offset)| offset).collect::<Vec<_>>()[..];
            // Rows that are evenly spaced go in one request.
            while let [first, rest @ ..] = offsets {
                let stride = rest.first().map_or(0, |second| second.saturating_sub(*first));
                let runs = 1 + offsets.windows(2).take_while(|pair| pair[0] + stride == pair[1]).count();
                file.expect_runs(*first, stride, column.width * layout.pixel_bytes(), runs);
                offsets = &offsets[runs..];
            }
        }
    }

    /// The pixels around this one that are best read together, unless any rectangle is as cheap as any other.
    pub fn block_around(&self, y: u64, x: u64) -> Option<Rect> {
        let layout = self.decoder.layout();
        self.is_cached().then(|| rects::cell_around(y, x, layout.read_together(), layout.extent))
    }

    /// The most pixels in such a rectangle, or 0.
    pub fn block_pixels(&self) -> u64 {
        self.block_around(0, 0).map_or(0, |block| block.area() as u64)
    }

    /// The memory for reading such a rectangle that is free again once its first pixel has been read.
    pub fn passing_bytes(&self) -> u64 {
        let layout = self.decoder.layout();
        if self.is_cached() && layout.read_together() == layout.block { self.decoder.packed_bytes_max() } else { 0 }
    }

    /// Whether decoded blocks wait in memory. Otherwise the file is read in place, or they go to the scratch space.
    fn is_cached(&self) -> bool {
        let Layout { extent, block: (height, width), .. } = self.decoder.layout();
        height.min(extent.height).max(width.min(extent.width)) <= CACHED_SIDE_MAX
            && self.decoder.in_place(0, 0).is_none()
    }

    fn cached(&self, block: Rect, part: Rect) -> Result<Arc<Cached>, InputError> {
        let key = self.block_store.key(block);
        let cached = key.get_or_make(key, || {
            let room = Room::make(self.decoder.reading_bytes());
            let decoded = self.decode(block)?;
            drop(room);
            let bytes = decoded.values.len() as u64;
            let cached = Arc::new(Cached { decoded, unread: block.area().into() });
            key.put(cached.clone(), bytes);
            Ok::<_, InputError>(cached)
        })?;
        if IS_READING_ONCE.get() && cached.unread.fetch_sub(part.area(), Ordering::Relaxed) <= part.area() {
            key.remove();
        }
        Ok(cached)
    }

    /// The values of `rect` as floats, and all valid. For `nodata`, see [`crate::Nodata::convert`].
    pub fn read(&self, rect: Rect, nodata: Option<f64>, pixels: &mut Pixels) -> Result<(), InputError> {
        thread_local!(static STORED: RefCell<Vec<u8>> = RefCell::default());
        let layout = self.decoder.layout();
        pixels.resize(rect, layout.bands);
        pixels.valid.fill(true);
        if layout.element == Element::F32 {
            return self.read_stored(rect, bytemuck::cast_slice_mut(&mut pixels.values));
        }
        let rows = (STRIPE_BYTES / (rect.width * layout.pixel_bytes())).clamp(1, rect.height);
        let stripes = pixels.values.chunks_mut(rows * rect.width * layout.bands).zip((rect.top..).step_by(rows));
        STORED.with_borrow_mut(|stored| {
            for (floats, top) in stripes {
                stored.resize(floats.len() * layout.element.size(), 0);
                self.read_stored(Rect { top, height: floats.len() / layout.bands / rect.width, ..rect }, stored)?;
                crate::Nodata::convert(nodata, layout.element, stored, floats);
            }
            Ok(())
        })
    }

    /// Fills `into` with the values of `rect` as they are stored, in the order `[height][width][bands]`.
    pub fn read_stored(&self, rect: Rect, into: &mut [u8]) -> Result<(), InputError> {
        let layout @ Layout { extent, bands, element, block: (height, width) } = self.decoder.layout();
        let (pixel_bytes, size) = (layout.pixel_bytes(), element.size());
        let file = self.decoder.in_place(rect.top, rect.left).map(|(file, _)| file);
        for block in rects::cells(rect, height, width) {
            let number = block.top / height as u64 * extent.width.div_ceil(width) as u64 + block.left / width as u64;
            let block = block.intersection(extent).expect("the rectangle lies inside the raster");
            let part = block.intersection(rect).expect("the block touches the rectangle");
            let start = |y: u64| rects::index(rect, y, part.left) * pixel_bytes;
            let mut read_rows = |read_row: ReadAt| {
                (part.top..part.bottom())
                    .try_for_each(|y| read_row(y, &mut into[start(y)..][..part.width * pixel_bytes]))
            };
            if file.is_some() {
                read_rows(&|y, into| {
                    let (file, offset) = self.decoder.in_place(y, part.left).expect("all pixels are in place, or none");
                    // Unlike `read_at`, this notices a cold cache, and only then are hints heeded.
                    file.read_runs(offset, 0, into.len(), into)
                })?;
            } else if self.is_cached() {
                let Decoded { values, steps } = &self.cached(block, part)?.decoded;
                let rows = if part.width == rect.width { part.height } else { 1 };
                for y in (part.top..part.bottom()).step_by(rows) {
                    let first = (y - block.top) as usize * steps[0] + (part.left - block.left) as usize * steps[1];
                    interleave(&values[first * size..], size, [rows, part.width, bands], *steps, &mut into[start(y)..]);
                }
            } else {
                let room = (block.area() * pixel_bytes).max(ROOM_BYTES_MIN);
                let kept = self.block_store.block(number, room, |kept| self.keep(block, kept))?;
                read_rows(&|y, into| kept.read_at((rects::index(block, y, part.left) * pixel_bytes) as u64, into))?;
            }
        }
        // After the reads and not before: a write during them shows too.
        file.map_or(Ok(()), Blob::check_unchanged)
    }
}

/// Runs `work`, which keeps what it needs of each pixel. A block leaves the cache as soon as all of it has been read so.
pub(crate) fn reading_once<T>(work: impl FnOnce() -> T) -> T {
    IS_READING_ONCE.set(true);
    let outcome = work();
    IS_READING_ONCE.set(false);
    outcome
}
