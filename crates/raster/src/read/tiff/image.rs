//! One image of a TIFF file, a block at a time. A block is a tile, a few strips or a [slice](slices) of those, with
//! all their bands.
//!
//! The library can read any window, but with several copies. So for the lossless compressions we call the decompressors
//! ourselves. JPEG, WebP, LERC and packed bits go its way, from the chunks that the planner has fetched.

use std::io::{Cursor, Read};
use std::ops::Range;
use std::sync::Arc;

use seamline_io::{Blob, Element};
use seamline_model::{InputError, Rect};
use seamline_store::Object;
use tiff_core::{Compression, PhotometricInterpretation, RasterLayout};
use tiff_reader::{ByteOrder, Ifd, TiffFile, filters};

use super::tables::Table;
use super::{Tiff, explain, lzw, predictor, slices};
use crate::read::blocks::{Chunk, Decoded, Decoder, Layout, Packed};
use crate::read::fetching::{Fetching, Row};
use crate::read::pool::with_pool;
use crate::read::scratch::BlockStore;
use crate::read::stamps::{self, Stamped};
use crate::rects;

/// The library does not know this compression.
const LZMA: u16 = 34925;

/// Strips are taken together until they make about this much.
const STRIPS_BYTES: usize = 1 << 20;

/// What it takes to list one chunk of a block.
const CHUNK_LIST_BYTES: u64 = 96;

pub(in crate::read) struct TiffImage {
    layout: Layout,
    pub object: Arc<Object>,
    file: Arc<Tiff>,
    index: usize,
    stored: RasterLayout,
    /// `None` for LZMA.
    compression: Option<Compression>,
    /// The height and width of a tile or a strip.
    chunk: (usize, usize),
    /// 1 if a chunk holds all bands, or else their number.
    planes: usize,
    /// The chunks in each of them.
    in_plane: usize,
    table: Table,
    /// For each plane, unless all are.
    is_wanted: Vec<bool>,
    is_plain: bool,
    /// One value of a chunk that a sparse file leaves out.
    fill_value: Vec<u8>,
    is_in_place: bool,
    /// The most that the chunks of one block take as they are stored.
    longest_block: u64,
}

impl TiffImage {
    /// What a sparse file leaves out is `nodata`, or else 0.
    pub fn new(
        object: &Arc<Object>,
        file: &Arc<Tiff>,
        index: usize,
        nodata: Option<f64>,
    ) -> Result<TiffImage, InputError> {
        let (place, ifd) = (&object.place, &file.ifds()[index]);
        let invalid = |why: String| place.invalid(format!("{why}; {}", place.how_to_convert()));
        let stored = ifd.raster_layout().map_err(|error| explain(place, error))?;
        let element = element(stored).ok_or_else(|| invalid("its values are neither integers nor floats".into()))?;
        let compression = Compression::from_code(ifd.compression());
        if compression.is_none() && ifd.compression() != LZMA {
            return Err(invalid(format!("its compression, number {}, is not known", ifd.compression())));
        }
        // GDAL swaps the bytes before it compresses them, and the library does not swap them back.
        if compression == Some(Compression::Lerc) && file.byte_order() == ByteOrder::BigEndian && element.size() > 1 {
            return Err(invalid("its compression is LERC, of big-endian values".into()));
        }
        let (chunk, starts, sizes) = match ifd.tile_height().zip(ifd.tile_width()) {
            Some(tile) => (tile, ifd.tile_offsets(), ifd.tile_byte_counts()),
            None => {
                ((ifd.rows_per_strip().min(ifd.height()), ifd.width()), ifd.strip_offsets(), ifd.strip_byte_counts())
            }
        };
        let (chunk, bands) = ((chunk.0 as usize, chunk.1 as usize), stored.samples_per_pixel);
        let extent = Rect { top: 0, left: 0, height: stored.height, width: stored.width };
        let mut layout = Layout { extent, bands, element, block: chunk }.check(place)?;
        if !ifd.is_tiled() {
            layout.block.0 *= (STRIPS_BYTES / layout.block_bytes() as usize).max(1);
        }

        let planes = if stored.planar_configuration == 1 { 1 } else { bands };
        let in_plane = extent.height.div_ceil(chunk.0) * extent.width.div_ceil(chunk.1);
        let entries = in_plane.checked_mul(planes);
        // No encoder makes more of a chunk.
        let chunk_bytes_max = (2 * chunk.0 * chunk.1 * layout.pixel_bytes() / planes + 1024) as u64;
        let may_be_in_place = compression == Some(Compression::None) && object.near().is_some();
        let hidden = file.source.hider.lock().unwrap().columns(index, ifd.is_tiled());
        let table = match hidden {
            Some(columns) => Table::stored(object, columns, entries, (!may_be_in_place).then_some(chunk_bytes_max))?,
            None => Table::parsed(object, [starts, sizes].map(Option::unwrap_or_default), entries)?,
        };
        let mut image = TiffImage {
            layout,
            object: object.clone(),
            file: file.clone(),
            index,
            stored,
            compression,
            chunk,
            planes,
            in_plane,
            table,
            is_wanted: Vec::new(),
            is_plain: is_plain(ifd),
            fill_value: element.bytes_of(nodata.unwrap_or(0.0)),
            is_in_place: false,
            longest_block: 0,
        };
        let blocks = rects::parts(extent, layout.block.0, layout.block.1);
        if let Some(chunks) = image.table.whole() {
            let stored_bytes = |block: Rect| {
                let chunks = image.chunks_in(block).map(|(plane, y)| &chunks[image.number(plane, y, block.left)]);
                chunks.map(|chunk| chunk.end - chunk.start + CHUNK_LIST_BYTES).fold(0, u64::saturating_add)
            };
            image.longest_block = blocks.map(stored_bytes).max().unwrap_or(0);
            image.is_in_place = may_be_in_place && image.lies_as_it_is_read(chunks);
        } else {
            let chunks_in_a_block = (planes * layout.block.0 / chunk.0) as u64;
            image.longest_block = chunks_in_a_block * (chunk_bytes_max + CHUNK_LIST_BYTES);
        }
        Ok(image)
    }

    /// The same with blocks that a file's part of the scratch space can keep.
    pub fn sliced_for(mut self, block_store: &BlockStore) -> TiffImage {
        if self.is_plain
            && !self.is_in_place
            && self.across() == 1
            && let Some(width) = slices::width(self.layout, self.has_bare_rows(), || block_store.room_at_first())
        {
            self.layout.block.1 = width;
        }
        self
    }

    fn is_sliced(&self) -> bool {
        self.layout.block.1 < self.chunk.1
    }

    /// Whether each chunk is one row without compression, so that any of its columns can be fetched alone.
    fn has_bare_rows(&self) -> bool {
        self.compression == Some(Compression::None) && self.chunk.0 == 1
    }

    /// The bytes of a pixel in one chunk.
    fn chunk_pixel_bytes(&self) -> usize {
        self.layout.pixel_bytes() / self.planes
    }

    fn damaged(&self) -> InputError {
        self.object.place.invalid("a tile or a strip of it is damaged; write it again")
    }

    fn lies_as_it_is_read(&self, chunks: &[Range<u64>]) -> bool {
        let is_native = (self.file.byte_order() == ByteOrder::LittleEndian) == cfg!(target_endian = "little");
        let (row_bytes, across) = (self.chunk.1 * self.layout.pixel_bytes(), self.across());
        let is_full = |(i, chunk): (usize, &Range<u64>)| {
            let rows = self.chunk.0.min(self.stored.height - i / across * self.chunk.0);
            chunk.end - chunk.start >= (rows * row_bytes) as u64
        };
        (self.planes, self.stored.predictor, is_native, self.is_plain) == (1, 1, true, true)
            && chunks.iter().enumerate().all(is_full)
    }

    /// Refuses a file that was cut short, even if its table is read by pages.
    pub fn check_end(&self) -> Result<(), InputError> {
        self.table.get(self.planes * self.in_plane - 1).map(drop)
    }

    fn across(&self) -> usize {
        self.stored.width.div_ceil(self.chunk.1)
    }

    /// A chunk's place in the table.
    fn number(&self, plane: usize, y: u64, x: u64) -> usize {
        plane * self.in_plane + y as usize / self.chunk.0 * self.across() + x as usize / self.chunk.1
    }

    fn chunk_at(&self, plane: usize, y: u64, x: u64) -> Result<Range<u64>, InputError> {
        if self.is_wanted.get(plane) == Some(&false) { Ok(0..0) } else { self.table.get(self.number(plane, y, x)) }
    }

    /// Appends a chunk's bytes, of which there should be no more than `bytes_max`. What is damaged may come out short.
    fn decompress(&self, packed: &[u8], bytes_max: usize, values: &mut Vec<u8>) -> Result<(), InputError> {
        let start = values.len();
        match self.compression {
            Some(Compression::None) => values.extend_from_slice(&packed[..packed.len().min(bytes_max)]),
            // The library's own decoders for these three are several times slower.
            Some(Compression::Zstd) => {
                let mut end = Cursor::new(values);
                end.set_position(start as u64);
                let _ = zstd::bulk::Decompressor::new().and_then(|mut it| it.decompress_to_buffer(packed, &mut end));
            }
            Some(Compression::Deflate | Compression::DeflateOld) => {
                values.resize(start + bytes_max, 0);
                let bytes = libdeflater::Decompressor::new().zlib_decompress(packed, &mut values[start..]);
                values.truncate(start + bytes.unwrap_or(0));
            }
            Some(Compression::Lzw) => {
                values.resize(start + bytes_max, 0);
                let bytes = lzw::decode(packed, &mut values[start..]);
                values.truncate(start + bytes.unwrap_or(0));
            }
            Some(other) => {
                let unpacked = filters::decompress(other.to_code(), packed, 0, None, bytes_max);
                values.append(&mut unpacked.map_err(|error| explain(&self.object.place, error))?);
            }
            None => {
                if lzma_rust2::XzReader::new(packed, false).take(bytes_max as u64).read_to_end(values).is_err() {
                    values.truncate(start);
                }
            }
        }
        Ok(())
    }

    /// Appends the first `rows` rows of a chunk, of which `width` columns were fetched.
    fn unpack(&self, packed: &[u8], (rows, width): (usize, usize), values: &mut Vec<u8>) -> Result<(), InputError> {
        let (place, samples) = (&self.object.place, self.layout.bands / self.planes);
        let (start, row_bytes) = (values.len(), width * self.chunk_pixel_bytes());
        if packed.is_empty() {
            let row = self.fill_value.repeat(row_bytes / self.fill_value.len());
            (0..rows).for_each(|_| values.extend_from_slice(&row));
            return Ok(());
        }
        self.decompress(packed, self.chunk.0 * row_bytes, values)?;
        if !(rows * row_bytes..=self.chunk.0 * row_bytes).contains(&(values.len() - start)) {
            return Err(self.damaged());
        }
        values.truncate(start + rows * row_bytes);
        predictor::undo(&mut values[start..], row_bytes, samples, self.stored, self.file.byte_order())
            .map_err(|error| explain(place, error))
    }

    /// The plane and the first row of each chunk of a block.
    fn chunks_in(&self, rect: Rect) -> impl Iterator<Item = (usize, u64)> {
        (0..self.planes).flat_map(move |plane| (rect.top..rect.bottom()).step_by(self.chunk.0).map(move |y| (plane, y)))
    }

    /// Where those chunks are in the file, or their parts if a slice can be fetched alone.
    fn ranges(&self, rect: Rect) -> Result<Vec<Range<u64>>, InputError> {
        let range = |(plane, y)| {
            let chunk = self.chunk_at(plane, y, rect.left)?;
            if chunk.is_empty() || !(self.is_sliced() && self.has_bare_rows()) {
                return Ok(chunk);
            }
            let offset = |x: u64| chunk.start + x * self.chunk_pixel_bytes() as u64;
            let is_full = offset(self.chunk.1 as u64) <= chunk.end;
            if is_full { Ok(offset(rect.left)..offset(rect.right())) } else { Err(self.damaged()) }
        };
        self.chunks_in(rect).map(range).collect()
    }

    fn decode_plain(&self, rect: Rect, packed: Packed) -> Result<Decoded, InputError> {
        let (bands, pixel_bytes) = (self.layout.bands, self.chunk_pixel_bytes());
        let mut stride = if self.is_sliced() && self.has_bare_rows() { rect.width } else { self.chunk.1 };
        let mut values =
            Vec::with_capacity(rect.height.next_multiple_of(self.chunk.0) * stride * self.layout.pixel_bytes());
        for (packed, (_, y)) in packed.into_iter().zip(self.chunks_in(rect)) {
            let rows = self.chunk.0.min((rect.bottom() - y) as usize);
            self.unpack(&packed.unwrap_or_default(), (rows, stride), &mut values)?;
        }
        if self.is_sliced() && stride > rect.width {
            let (rows, kept_bytes) = (self.planes * rect.height, rect.width * pixel_bytes);
            for row in 0..rows {
                let first = (row * stride + rect.left as usize) * pixel_bytes;
                values.copy_within(first..first + kept_bytes, row * kept_bytes);
            }
            values.truncate(rows * kept_bytes);
            values.shrink_to_fit();
            stride = rect.width;
        }
        let steps = if self.planes == 1 { [stride * bands, bands, 1] } else { [stride, 1, rect.height * stride] };
        Ok(Decoded { values, steps })
    }

    fn decode_by_library(&self, rect: Rect, packed: Packed) -> Result<Vec<u8>, InputError> {
        let starts = self.ranges(rect)?.into_iter().map(|range| range.start);
        let _lent = self.file.source.lend(starts.zip(packed.into_iter().flatten()));
        let read = if is_luma_and_chroma(&self.file.ifds()[self.index]) {
            TiffFile::read_decoded_window_bytes
        } else {
            TiffFile::read_window_bytes
        };
        let values =
            with_pool(|| read(&self.file, self.index, rect.top as usize, rect.left as usize, rect.height, rect.width));
        let mut values = values.map_err(|error| explain(&self.object.place, error))?;
        if values.len() != rect.area() * self.layout.pixel_bytes() {
            return Err(self.damaged());
        }
        // The library makes zeros of what a sparse file leaves out.
        for (y, row) in (rect.top..).zip(values.chunks_exact_mut(rect.width * self.layout.pixel_bytes())) {
            for plane in
                (0..self.planes).filter(|&plane| self.chunk_at(plane, y, rect.left).is_ok_and(|it| it.is_empty()))
            {
                let left_out = row.chunks_exact_mut(self.fill_value.len()).skip(plane).step_by(self.planes);
                left_out.for_each(|value| value.copy_from_slice(&self.fill_value));
            }
        }
        Ok(values)
    }
}

impl Decoder for TiffImage {
    fn layout(&self) -> Layout {
        self.layout
    }

    fn reading_bytes(&self) -> u64 {
        if self.is_in_place {
            return 0;
        }
        let copies = match self.compression {
            _ if !self.is_plain => 5,
            Some(Compression::Lzw | Compression::PackBits) => 3,
            _ => 1,
        };
        self.packed_bytes_max().saturating_add(copies * self.layout.block_bytes())
    }

    /// A chunk may be far longer than its values.
    fn packed_bytes_max(&self) -> u64 {
        self.longest_block
    }

    fn usual_packed_bytes(&self) -> u64 {
        if self.is_sliced() && self.has_bare_rows() {
            return self.layout.block_bytes();
        }
        let blocks = self.layout.extent.height.div_ceil(self.layout.block.0) * self.across();
        let guess = self.table.whole().is_none().then(|| 2 * self.object.size() / blocks as u64);
        guess.unwrap_or(u64::MAX).min(self.longest_block)
    }

    /// Such planes then count as left out of a sparse file. The library would read them all the same.
    fn leave_unread(&mut self, is_wanted: &[bool]) {
        if self.planes > 1 && self.is_plain {
            self.is_wanted = is_wanted.into();
        }
    }

    fn fetching(&self) -> Option<Fetching> {
        // Slices are this process's own affair.
        let (Layout { extent, block: (height, _), .. }, width) = (self.layout, self.chunk.1);
        let ranges = self.planes as u32;
        let blocks = (extent.height.div_ceil(height) * self.across()) as u64;
        let row = Some(Row { width: extent.width as u64, blocks: self.across() as u64 });
        Some(Fetching { block_pixels: (height * width) as u64, objects: 1, ranges, blocks, row })
    }

    fn has_far_index(&self) -> bool {
        self.table.whole().is_none()
    }

    fn locate(&self, rect: Rect) -> Result<Vec<Chunk>, InputError> {
        Ok(self.ranges(rect)?.into_iter().map(|range| Chunk::Part(self.object.clone(), range)).collect())
    }

    /// GDAL writes them row by row. In any other order they are only fetched early, each by itself. A slice is
    /// followed by the one below it.
    fn stored_beside(&self, rect: Rect, is_forward: bool) -> Option<Rect> {
        let across = self.layout.extent.width.div_ceil(self.layout.block.1) as u64;
        let step = if self.is_sliced() { across as i64 } else { 1 };
        let number = self.layout.number(rect).checked_add_signed(if is_forward { step } else { -step })?;
        self.layout.block_at(number / across, number % across)
    }

    fn stamps(&self, of_blocks: bool) -> Result<Option<Vec<Stamped>>, InputError> {
        const BATCH_BYTES: u64 = 4 << 20;
        if !of_blocks || self.planes > 1 {
            return Ok(None);
        }
        let mut all =
            Vec::from_iter(rects::parts(self.layout.extent, self.chunk.0, self.chunk.1).map(|rect| (rect, 0)));
        let chunks = (0..self.in_plane).map(|chunk| self.table.get(chunk)).collect::<Result<Vec<_>, _>>()?;
        let mut stored = Vec::from_iter(chunks.iter().zip(&mut all).filter(|(range, _)| !range.is_empty()));
        stored.sort_by_key(|(range, _)| range.start);
        for batch in stored.chunk_by_mut(|a, b| a.0.start / BATCH_BYTES == b.0.start / BATCH_BYTES) {
            let start = batch[0].0.start;
            let bytes = self.object.read(start..batch.iter().map(|(range, _)| range.end).fold(start, u64::max))?;
            for (range, (_, stamp)) in batch {
                *stamp = stamps::hash(&bytes[(range.start - start) as usize..(range.end - start) as usize]);
            }
        }
        Ok(Some(all))
    }

    fn left_out(&self, rect: Rect) -> Result<Option<&[u8]>, InputError> {
        for chunk in rects::cells(rect, self.chunk.0, self.chunk.1) {
            for plane in 0..self.planes {
                if !self.chunk_at(plane, chunk.top, chunk.left)?.is_empty() {
                    return Ok(None);
                }
            }
        }
        Ok(Some(&self.fill_value))
    }

    fn decode(&self, rect: Rect, packed: Packed) -> Result<Decoded, InputError> {
        if self.is_plain {
            return self.decode_plain(rect, packed);
        }
        let bands = self.layout.bands;
        self.decode_by_library(rect, packed).map(|values| Decoded { values, steps: [rect.width * bands, bands, 1] })
    }

    fn is_by_bands(&self) -> bool {
        self.layout.bands == 1 || (self.planes > 1 && self.is_plain)
    }

    fn in_place(&self, y: u64, x: u64) -> Option<(&dyn Blob, u64)> {
        let file = self.object.near().filter(|_| self.is_in_place)?;
        let pixel = y as usize % self.chunk.0 * self.chunk.1 + x as usize % self.chunk.1;
        Some((&**file, self.table.whole()?[self.number(0, y, x)].start + (pixel * self.layout.pixel_bytes()) as u64))
    }
}

/// Whether we decode it ourselves.
pub(super) fn is_plain(ifd: &Ifd) -> bool {
    use Compression::{Deflate, DeflateOld, Lzw, PackBits, Zstd};
    let has_whole_bytes = |stored: RasterLayout| {
        !stored.is_bit_packed() && usize::from(stored.bits_per_sample) == 8 * stored.bytes_per_sample
    };
    let compression = Compression::from_code(ifd.compression());
    matches!(compression, None | Some(Compression::None | Deflate | DeflateOld | Lzw | PackBits | Zstd))
        && ifd.raster_layout().is_ok_and(has_whole_bytes)
        && ifd.fill_order() == 1
        && !is_luma_and_chroma(ifd)
}

fn is_luma_and_chroma(ifd: &Ifd) -> bool {
    ifd.photometric_interpretation_enum() == Some(PhotometricInterpretation::YCbCr)
}

fn element(stored: RasterLayout) -> Option<Element> {
    let kind = ["uint", "int", "float"].get(usize::from(stored.sample_format).checked_sub(1)?)?;
    Element::named(&format!("{kind}{}", 8 * stored.bytes_per_sample))
}
