//! Reads any rectangle of a raster that is stored in blocks.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use seamline_io::{Blob, Element, ahead};
use seamline_model::planes::transpose;
use seamline_model::{InputError, Pixels, Rect, vectorised};
use seamline_store::{Place, ReadAt};

use super::copies::{self, Origins};
use super::planner::{self, Stored};
pub(super) use super::planner::{Chunk, Packed};
use super::scratch::{BlockStore, ScratchBlock, Writer};
use super::unread::{Read, Unread};
use super::{Band, Fetching, guarded};
use crate::cache::{self, Class, Room, Value};
use crate::interleave::interleave;
use crate::rects;

/// A block must be decoded whole, so one that is larger than this is refused.
pub(super) const BLOCK_BYTES_MAX: u64 = 2 << 30;

const KEPT_AT_ONCE: usize = 256 << 10;

/// So many long blocks are decoded at most beyond the one that a tile waits for.
const WORKED_AHEAD_MAX: usize = 64;

/// A block is read in stripes of about this many bytes, which stay in the processor's cache.
pub(crate) const STRIPE_BYTES: usize = 256 << 10;

/// The side of the solver's usual tile.
pub(crate) const TILE_SIDE: usize = 256;

/// A longer block, such as a strip across a wide image, belongs to too many tiles to wait for them in memory.
pub(super) const CACHED_SIDE_MAX: usize = 1024;

/// A smaller block has no [`Frame`], and stays whole for as long as there is room.
const FRAMED_SIDE_MIN: usize = 64;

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

/// A block, or a line of one.
struct Cached {
    rect: Rect,
    decoded: Decoded,
    /// The pixels that are still to be [read once](reading_once).
    left_to_read: AtomicUsize,
    unread: Unread,
    origins: Origins,
}

/// The first and last rows and columns of a block. The tiles beside it want those long after its own are done.
struct Frame {
    lines: [Arc<Cached>; 4],
    was_spent: AtomicBool,
}

impl Value for Cached {
    fn spill(&self) {
        self.origins.iter().for_each(|origin| origin.leave());
    }
}

impl Value for Frame {}

impl Cached {
    fn new(rect: Rect, decoded: Decoded, origins: Origins) -> Arc<Cached> {
        Arc::new(Cached { rect, decoded, left_to_read: rect.area().into(), unread: Unread::default(), origins })
    }

    /// Its values from a pixel on, which take so many bytes each.
    fn values_from(&self, y: u64, x: u64, size: usize) -> &[u8] {
        let Decoded { values, steps } = &self.decoded;
        &values[((y - self.rect.top) as usize * steps[0] + (x - self.rect.left) as usize * steps[1]) * size..]
    }

    /// A copy of one of its rows or columns, band by band.
    fn line(&self, line: Rect, Layout { bands, element, .. }: Layout) -> Arc<Cached> {
        let ([down, across, band], size) = (self.decoded.steps, element.size());
        let steps = [band, if line.height == 1 { across } else { down }, 1];
        let values =
            rects::interleave(self.values_from(line.top, line.left, size), size, [bands, line.area(), 1], steps);
        Cached::new(line, Decoded { values, steps: [line.width, 1, line.area()] }, Origins::new())
    }
}

fn frame_of(block: Rect) -> [Rect; 4] {
    let (row, column) = (Rect { height: 1, ..block }, Rect { width: 1, ..block });
    [row, Rect { top: block.bottom() - 1, ..row }, column, Rect { left: block.right() - 1, ..column }]
}

/// The line of a block's frame that has all of a part, if one has.
fn line_with(block: Rect, part: Rect) -> Option<usize> {
    frame_of(block).iter().position(|line| line.intersection(part) == Some(part))
}

/// What a format must be able to do.
pub(super) trait Decoder: Send + Sync + 'static {
    fn layout(&self) -> Layout;

    /// The memory that it takes to decode a block.
    fn reading_bytes(&self) -> u64;

    /// The part of that which is for the block as it is stored.
    fn packed_bytes_max(&self) -> u64;

    /// About what a large one takes.
    fn usual_packed_bytes(&self) -> u64 {
        self.packed_bytes_max()
    }

    /// See [`Values::leave_unread`](super::Values::leave_unread).
    fn leave_unread(&mut self, _is_wanted: &[bool]) {}

    /// How it would be fetched from a store, unless that is in one piece.
    fn fetching(&self) -> Option<Fetching> {
        None
    }

    /// Whether it may have to fetch an index to say which blocks are [left out](Decoder::left_out).
    fn has_far_index(&self) -> bool {
        false
    }

    /// Where the block lies whose pixels are `rect`. It may have to wait for an index.
    fn locate(&self, rect: Rect) -> Result<Vec<Chunk>, InputError>;

    /// The block that follows it in the same objects, or the one that precedes it.
    fn stored_beside(&self, _rect: Rect, _is_forward: bool) -> Option<Rect> {
        None
    }

    /// The stored value of all pixels of these blocks, if the raster leaves them out.
    fn left_out(&self, _rect: Rect) -> Result<Option<&[u8]>, InputError> {
        Ok(None)
    }

    /// See [`Values::stamps`](super::Values::stamps).
    fn stamps(&self, _of_blocks: bool) -> Result<Option<Vec<super::Stamped>>, InputError> {
        Ok(None)
    }

    /// Does the computing.
    fn decode(&self, rect: Rect, packed: Packed) -> Result<Decoded, InputError>;

    /// Whether a decoded block has each row of each band in one run.
    fn is_by_bands(&self) -> bool {
        false
    }

    /// Whether [`Decoder::stream`] can be used.
    fn can_stream(&self) -> bool {
        false
    }

    /// Decodes a block a band at a time, and never holds it whole.
    fn stream(&self, _packed: Packed, _take: &mut dyn FnMut(Band<'_>)) -> Result<(), InputError> {
        unreachable!("it said that it cannot")
    }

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

    /// A block's place among all, row by row.
    pub fn number(self, block: Rect) -> u64 {
        let (height, width) = (self.block.0 as u64, self.block.1 as u64);
        block.top / height * (self.extent.width as u64).div_ceil(width) + block.left / width
    }

    /// The block in this row and column of blocks, if there is one.
    pub fn block_at(self, row: u64, column: u64) -> Option<Rect> {
        let (height, width) = self.block;
        Rect { top: row * height as u64, left: column * width as u64, height, width }.intersection(self.extent)
    }

    /// The blocks that touch `rect`, row by row.
    fn blocks(self, rect: Rect) -> impl Iterator<Item = Rect> {
        rects::cells(rect, self.block.0, self.block.1).filter_map(move |block| block.intersection(self.extent))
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

impl<D: Decoder> Stored for Blocks<D> {
    fn key(&self, block: Rect) -> planner::Key {
        self.block_store.packed_key(block)
    }

    fn in_raster(&self, block: Rect) -> Option<Rect> {
        self.block_store.in_raster(block)
    }

    fn blocks(&self, rect: Rect) -> Vec<Rect> {
        self.decoder.layout().blocks(rect).collect()
    }

    fn layers(&self) -> u64 {
        self.block_store.layers()
    }

    fn is_near(&self) -> bool {
        matches!(self.place, Place::Path(_))
    }

    fn locate(&self, block: Rect) -> Result<Vec<Chunk>, InputError> {
        guarded(&self.place, || self.decoder.locate(block))
    }

    fn stored_beside(&self, block: Rect, is_forward: bool) -> Option<Rect> {
        self.decoder.stored_beside(block, is_forward)
    }

    fn is_missing(&self, block: Rect) -> bool {
        let store = &self.block_store;
        let is_here = store.key(block).is_there_or_coming()
            || store.copy_key(block).is_coming()
            || match self.is_cached() {
                true => copies::exists(store, block),
                false => store.has_block(self.decoder.layout().number(block)),
            };
        !is_here
    }

    fn spare(&self, block: Rect, started: planner::Started, bytes: u64) {
        if self.is_cached() && self.is_missing(block) {
            copies::spare(&self.block_store, block, started, bytes);
        }
    }
}

impl<D: Decoder> Blocks<D> {
    fn decode(&self, block: Rect) -> Result<Decoded, InputError> {
        guarded(&self.place, || self.decoder.decode(block, self.packed(block)?))
    }

    fn packed(&self, block: Rect) -> Result<Packed, InputError> {
        let store = &self.block_store;
        let _coming = store.copy_key(block).promise();
        let here = planner::take(store.packed_key(block)).or_else(|| copies::find(store, block));
        let packed = here.map_or_else(|| planner::fetch(self, block), Ok)?;
        if !self.is_near() && self.is_cached() {
            copies::hold(store, block, &packed);
        }
        Ok(packed)
    }

    /// Tells the planner that the blocks of `rect` are due, unless what is wanted of them is here already or on its way.
    fn announce(&self, rect: Rect) {
        let is_in_frame = |block: Rect| {
            block.intersection(rect).and_then(|part| line_with(block, part)).is_some()
                && self.block_store.frame_key(block).is_there()
        };
        let due =
            Vec::from_iter(self.decoder.layout().blocks(rect).filter(|&it| !is_in_frame(it) && self.is_missing(it)));
        if !due.is_empty() {
            planner::announce(self.for_the_planner(), &due, self.decoder.usual_packed_bytes());
        }
    }

    fn for_the_planner(&self) -> Arc<dyn Stored> {
        let block_store = self.block_store.detached();
        Arc::new(Blocks { place: self.place.clone(), block_store, decoder: self.decoder.clone() })
    }

    /// Decodes a block, and keeps it as `[height][width][bands]`. A little at a time, so that it is never held twice.
    fn keep(&self, block: Rect, kept: &mut Writer<'_>) -> Result<(), InputError> {
        let Decoded { values, steps } = self.decode(block)?;
        let Layout { bands, element, .. } = self.decoder.layout();
        let size = element.size();
        if steps == [block.width * bands, bands, 1] {
            kept.append(&values);
            return Ok(());
        }
        let rows = (KEPT_AT_ONCE / (block.width * bands * size)).max(1);
        for y in (0..block.height).step_by(rows) {
            let shape = [rows.min(block.height - y), block.width, bands];
            kept.append(&rects::interleave(&values[y * steps[0] * size..], size, shape, steps));
        }
        Ok(())
    }

    /// Rather than wait while another thread decodes a long block, decodes those after it that are due. All the tiles of a
    /// row want the same strips in the same order, so one thread would else decode them all.
    fn work_ahead_of(&self, block: Rect) {
        let (layout, store) = (self.decoder.layout(), &self.block_store);
        let following = std::iter::successors(Some(block), |&block| self.decoder.stored_beside(block, true));
        for next in following.take(WORKED_AHEAD_MAX).take_while(|_| store.is_decoding(layout.number(block))) {
            if !store.has_block(layout.number(next)) && planner::is_due_and_started(store.packed_key(next)) {
                // If it is damaged, the tile that reads it will say so.
                let bytes = next.area() * layout.pixel_bytes();
                let _ = store.read_block(layout.number(next), bytes, |kept| self.keep(next, kept), |_| Ok(()));
            }
        }
    }

    /// Has the disk or the store begin on these pixels.
    pub fn expect(&self, rect: Rect) {
        if ahead::is_foreseeing() {
            return if !self.is_near() {
                if self.is_cached() {
                    planner::offer(self.key(rect), || self.for_the_planner());
                }
                self.block_store.foresee(rect)
            };
        } else if self.is_cached() || !self.is_near() {
            return self.announce(rect);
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

    /// See [`Decoder::left_out`], and for `nodata`, [`crate::Nodata::convert`].
    pub fn left_out(&self, rect: Rect, nodata: Option<f64>) -> Result<Option<f32>, InputError> {
        Ok(self
            .decoder
            .left_out(rect)?
            .map(|stored| crate::Nodata::convert_one(nodata, self.decoder.layout().element, stored)))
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

    /// What has a part of a block.
    fn cached(&self, block: Rect, part: Rect) -> Result<Arc<Cached>, InputError> {
        let (key, frame_key) = (self.block_store.key(block), self.block_store.frame_key(block));
        if let Some(line) = line_with(block, part)
            && let Some(frame) = frame_key.get::<Frame>()
        {
            return Ok(frame.lines[line].clone());
        }
        let cached = key.get_or_make(key, || {
            let room = Room::make(self.decoder.reading_bytes());
            let (decoded, origins) = copies::collect(|| self.decode(block));
            let cached = Cached::new(block, decoded?, origins);
            drop(room);
            let was_spent = frame_key.get::<Frame>().is_some_and(|frame| frame.was_spent.load(Ordering::Relaxed));
            if was_spent && Unread::is_fringe(block, part) {
                cache::regret(cached.decoded.values.len() as u64);
            } else if !IS_READING_ONCE.get() && block.height.min(block.width) >= FRAMED_SIDE_MIN {
                let lines = frame_of(block).map(|line| cached.line(line, self.decoder.layout()));
                let bytes = lines.iter().map(|line| line.decoded.values.len() as u64).sum();
                frame_key.put_as(Class::Small, Arc::new(Frame { lines, was_spent: false.into() }), bytes);
            }
            key.put(cached.clone(), cached.decoded.values.len() as u64);
            Ok::<_, InputError>(cached)
        })?;
        let read = cached.unread.note(block, part);
        if read != Read::Fringe {
            copies::note(&cached.origins);
        }
        if IS_READING_ONCE.get() && cached.left_to_read.fetch_sub(part.area(), Ordering::Relaxed) <= part.area() {
            key.remove();
        } else if read == Read::Rest
            && let Some(frame) = frame_key.get::<Frame>()
        {
            frame.was_spent.store(true, Ordering::Relaxed);
            key.was_read_whole();
        }
        Ok(cached)
    }

    /// Whether [`Blocks::each_band`] can be used.
    pub fn is_by_bands(&self) -> bool {
        self.is_cached() && self.decoder.is_by_bands()
    }

    /// Gives `take` each band of `rect`.
    pub fn each_band(&self, rect: Rect, take: &mut dyn FnMut(Band<'_>)) -> Result<(), InputError> {
        let layout @ Layout { bands, element, .. } = self.decoder.layout();
        let (blocks, size) = (Vec::from_iter(layout.blocks(rect)), element.size());
        if !self.decoder.has_far_index()
            && let Some(value) = self.decoder.left_out(rect)?
        {
            let row = value.repeat(rect.width);
            (0..bands).for_each(|_| take(Band::new(&row, 0)));
            return Ok(());
        } else if blocks == [rect]
            && IS_READING_ONCE.get()
            && self.decoder.can_stream()
            && !self.block_store.key(rect).is_there()
        {
            return guarded(&self.place, || self.decoder.stream(self.packed(rect)?, take));
        }
        let parts = blocks.into_iter().map(|block| {
            let part = block.intersection(rect).expect("the block touches the rectangle");
            Ok((part, self.cached(block, part)?))
        });
        let parts = parts.collect::<Result<Vec<_>, InputError>>()?;
        let mut joined = vec![0; if parts.len() > 1 { rect.area() * size } else { 0 }];
        for band in 0..bands {
            for (part, cached) in &parts {
                let (values, steps) = (cached.values_from(part.top, part.left, size), cached.decoded.steps);
                let (values, stride) = (&values[band * steps[2] * size..], steps[0] * size);
                if parts.len() == 1 {
                    take(Band::new(values, stride));
                    continue;
                }
                for (row, y) in (part.top..part.bottom()).enumerate() {
                    let into = &mut joined[rects::index(rect, y, part.left) * size..][..part.width * size];
                    into.copy_from_slice(&values[row * stride..][..into.len()]);
                }
            }
            if parts.len() > 1 {
                take(Band::new(&joined, rect.width * size));
            }
        }
        Ok(())
    }

    /// Whether its pixels hold many values of 16 bits, which are turned into bands three times as fast as their floats are.
    pub fn is_worth_turning(&self) -> bool {
        let layout = self.decoder.layout();
        !self.decoder.is_by_bands() && layout.element.size() == size_of::<u16>() && layout.bands >= 8
    }

    /// As [`Blocks::each_band`], for such a raster.
    pub fn each_band_turned(&self, rect: Rect, take: &mut dyn FnMut(Band<'_>)) -> Result<(), InputError> {
        thread_local!(static SPARE: Cell<Vec<u16>> = Cell::default());
        let (bands, pixels, mut both) = (self.decoder.layout().bands, rect.area(), SPARE.take());
        both.resize(2 * pixels * bands, 0);
        let (by_pixel, by_band) = both.split_at_mut(pixels * bands);
        self.read_stored(rect, bytemuck::cast_slice_mut(by_pixel))?;
        vectorised!(crate::isa(), S => transpose::<S, u16>((by_pixel, bands), (by_band, pixels), pixels, bands));
        let stride = rect.width * size_of::<u16>();
        by_band.chunks_exact(pixels).for_each(|band| take(Band::new(bytemuck::cast_slice(band), stride)));
        if both.len() <= 2 * STRIPE_BYTES {
            SPARE.set(both);
        }
        Ok(())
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
        let layout @ Layout { bands, element, .. } = self.decoder.layout();
        let (pixel_bytes, size) = (layout.pixel_bytes(), element.size());
        let file = self.decoder.in_place(rect.top, rect.left).map(|(file, _)| file);
        for block in layout.blocks(rect) {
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
                continue;
            }
            if !self.is_cached() && !self.is_near() {
                copies::note_strips();
            }
            // A long block waits in memory only if the scratch space has refused it.
            if !self.is_cached() && !self.block_store.key(block).is_there() {
                self.work_ahead_of(block);
                let start = |y: u64| (rects::index(block, y, part.left) * pixel_bytes) as u64;
                let read = |kept: &ScratchBlock| read_rows(&|y, into| kept.read_at(start(y), into));
                if self.block_store.read_block(
                    layout.number(block),
                    block.area() * pixel_bytes,
                    |kept| {
                        // A reader that has given no hint would fetch its strips one at a time.
                        self.expect(rect);
                        self.keep(block, kept)
                    },
                    read,
                )? {
                    continue;
                }
            }
            let cached = self.cached(block, part)?;
            let rows = if part.width == rect.width { part.height } else { 1 };
            for y in (part.top..part.bottom()).step_by(rows) {
                let values = cached.values_from(y, part.left, size);
                interleave(values, size, [rows, part.width, bands], cached.decoded.steps, &mut into[start(y)..]);
            }
        }
        // After the reads and not before: a write during them shows too.
        file.map_or(Ok(()), Blob::check_unchanged)
    }
}

/// Runs `work`, which keeps what it needs of each pixel. A block leaves the cache as soon as all of it has been read so.
pub fn reading_once<T>(work: impl FnOnce() -> T) -> T {
    IS_READING_ONCE.set(true);
    let outcome = work();
    IS_READING_ONCE.set(false);
    outcome
}

/// Runs `work`, which reads some pixels for the second time, so that those are not counted as [read](reading_once) twice.
pub(super) fn reading_again<T>(work: impl FnOnce() -> T) -> T {
    let before = IS_READING_ONCE.replace(false);
    let outcome = work();
    IS_READING_ONCE.set(before);
    outcome
}
