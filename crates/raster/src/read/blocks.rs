//! Reads any rectangle of a raster that is stored in blocks.

use seamline_io::{Blob, Element};
use seamline_model::{InputError, Pixels, Rect};

use super::guarded;
use super::scratch::{Corner, Kept};
use crate::place::{Place, ReadAt};
use crate::rects;

/// A block must be decoded whole, so one that is larger than this is refused.
pub(super) const BLOCK_BYTES_MAX: u64 = 2 << 30;

/// Also the least room that a block takes in the scratch space, which bounds how many that must keep track of.
const KEPT_AT_ONCE: usize = 256 << 10;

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

/// What a format must be able to do.
pub(super) trait Decoder: Send + Sync {
    fn layout(&self) -> Layout;

    /// The memory that it takes to decode a block.
    fn reading_bytes(&self) -> u64;

    /// The block whose pixels are `rect`.
    fn decode(&self, rect: Rect) -> Result<Decoded, InputError>;

    /// If the values lie in a file on this machine just as they are read: that file, and where this pixel's begin.
    fn in_place(&self, _y: u64, _x: u64) -> Option<(&dyn Blob, u64)> {
        None
    }
}

pub(super) struct Blocks<D> {
    pub place: Place,
    pub corner: Corner,
    pub decoder: D,
}

impl Layout {
    pub fn pixel_bytes(self) -> usize {
        self.bands * self.element.size()
    }

    /// The bytes of a decoded block.
    pub fn block_bytes(self) -> u64 {
        (self.block.0 as u64).saturating_mul(self.block.1 as u64).saturating_mul(self.pixel_bytes() as u64)
    }

    /// Refuses blocks of a size that cannot be read.
    pub fn check(self, place: &Place) -> Result<Layout, InputError> {
        if (1..=BLOCK_BYTES_MAX).contains(&self.block_bytes()) {
            return Ok(self);
        }
        let ((height, width), fix) = (self.block, "write it with smaller tiles or chunks, such as 256 x 256");
        Err(place.invalid(format!("it is stored in blocks of {height} x {width} pixels; {fix}")))
    }
}

impl<D: Decoder> Blocks<D> {
    /// Decodes a block, and keeps it as `[height][width][bands]`. A little at a time, so that it is never held twice.
    fn keep(&self, block: Rect, kept: &Kept) -> Result<(), InputError> {
        let Decoded { values, steps } = guarded(&self.place, || self.decoder.decode(block))?;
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

    /// Has the disk begin on values that are read in place, since a row at a time it would mostly wait.
    pub fn expect(&self, rect: Rect) {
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

    /// The values of `rect` as they are stored, and all valid.
    pub fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        let layout @ Layout { extent, bands, element, block: (height, width) } = self.decoder.layout();
        let (pixel_bytes, mut buffer) = (layout.pixel_bytes(), Vec::new());
        let file = self.decoder.in_place(rect.top, rect.left).map(|(file, _)| file);
        pixels.resize(rect, bands);
        pixels.valid.fill(true);
        for block in rects::cells(rect, height, width) {
            let number = block.top / height as u64 * extent.width.div_ceil(width) as u64 + block.left / width as u64;
            let block = block.intersection(extent).expect("the rectangle lies inside the raster");
            let part = block.intersection(rect).expect("the block touches the rectangle");
            let mut read_rows = |read_row: ReadAt| {
                (part.top..part.bottom()).try_for_each(|y| {
                    let row = &mut pixels.values[rects::index(rect, y, part.left) * bands..][..part.width * bands];
                    if element == Element::F32 {
                        return read_row(y, bytemuck::cast_slice_mut(row));
                    }
                    buffer.resize(part.width * pixel_bytes, 0);
                    read_row(y, &mut buffer).map(|()| element.to_floats(&buffer, row))
                })
            };
            if file.is_some() {
                read_rows(&|y, into| {
                    let (file, offset) = self.decoder.in_place(y, part.left).expect("all pixels are in place, or none");
                    // Unlike `read_at`, this notices a cold cache, and only then are hints heeded.
                    file.read_runs(offset, 0, into.len(), into)
                })?;
            } else {
                let room = (block.area() * pixel_bytes).max(KEPT_AT_ONCE);
                let kept = self.corner.block(number, room, |kept| self.keep(block, kept))?;
                read_rows(&|y, into| kept.read_at((rects::index(block, y, part.left) * pixel_bytes) as u64, into))?;
            }
        }
        // After the reads and not before: a write during them shows too.
        file.map_or(Ok(()), Blob::check_unchanged)
    }
}
