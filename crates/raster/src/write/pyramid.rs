//! An image and its overviews, made in one pass. A block that is complete is compressed into a nameless file, and its
//! half-size copy goes up a level.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;

use seamline_io::access;
use seamline_model::Rect;
use tiff_core::{ByteOrder, Compression, Predictor};
use tiff_writer::compress::{BlockEncodingOptions, compress_block};

use super::{Content, Product, Quilt};
use crate::place::Place;

pub(super) struct Pyramid {
    pub product: Product,
    /// From the full image up to one that is a single block.
    pub levels: Vec<Level>,
    /// The compressed blocks, in the order in which they were completed.
    pub spool: File,
    pub spooled: u64,
}

pub(super) struct Level {
    pub quilt: Quilt,
    /// Where each block is in the spool, row by row.
    pub blocks: Vec<Range<u64>>,
}

impl Pyramid {
    /// The spool is put on the disk of `place`, where the result needs as much room.
    pub fn new(product: Product, place: &Place) -> io::Result<Pyramid> {
        let side = product.content.block();
        let next = |&extent: &Rect| (extent.height.max(extent.width) > side).then(|| halved(extent));
        let level = |extent: Rect| Level {
            quilt: Quilt::new(extent, product.content),
            blocks: vec![0..0; extent.height.div_ceil(side) * extent.width.div_ceil(side)],
        };
        let levels = std::iter::successors(Some(product.extent()), next).map(level).collect();
        let spool = match place {
            Place::Path(path) => tempfile::tempfile_in(access::to_write(path)?.parent().unwrap_or(path))?,
            Place::Url(_) => tempfile::tempfile()?,
        };
        Ok(Pyramid { product, levels, spool, spooled: 0 })
    }

    pub fn write(&mut self, level: usize, rect: Rect, values: &[u8]) -> io::Result<()> {
        let (content, has_overview) = (self.product.content, level + 1 < self.levels.len());
        let Level { quilt, blocks } = &mut self.levels[level];
        let (extent, side, mut halves) = (quilt.extent, content.block(), Vec::new());
        quilt.add(rect, values, |block, values| {
            let packed = compress(content, &values).map_err(io::Error::other)?;
            self.spool.write_all(&packed)?;
            let number = block.top as usize / side * extent.width.div_ceil(side) + block.left as usize / side;
            blocks[number] = self.spooled..self.spooled + packed.len() as u64;
            self.spooled += packed.len() as u64;
            let part = block.intersection(extent).expect("a block has pixels");
            halves.extend(has_overview.then(|| (halved(part), shrink(&self.product, part, &values))));
            Ok(())
        })?;
        halves.iter().try_for_each(|(rect, values)| self.write(level + 1, *rect, values))
    }
}

fn halved(rect: Rect) -> Rect {
    Rect { top: rect.top / 2, left: rect.left / 2, height: rect.height.div_ceil(2), width: rect.width.div_ceil(2) }
}

pub(super) fn predictor(content: Content) -> Predictor {
    if let Content::Labels(_) = content { Predictor::None } else { Predictor::FloatingPoint }
}

/// Deflate, which everything reads.
fn compress(content: Content, values: &[u8]) -> tiff_writer::Result<Vec<u8>> {
    let options = |deflate_level| BlockEncodingOptions {
        byte_order: ByteOrder::LittleEndian,
        compression: Compression::Deflate,
        predictor: predictor(content),
        samples_per_pixel: content.bands() as u16,
        row_width_pixels: content.block(),
        jpeg_options: None,
        jpeg_sampling: None,
        deflate_level,
    };
    match content {
        Content::Labels(_) => compress_block(values, options(Some(6)), 0),
        // The low bits of a probability are noise, and repay no effort.
        _ => compress_block(&floats(values), options(Some(2)), 0),
    }
}

fn floats(values: &[u8]) -> Vec<f32> {
    values.as_chunks().0.iter().map(|&bytes| f32::from_ne_bytes(bytes)).collect()
}

/// The pixels of `part`, which are those at the top left of a block, at half their size.
fn shrink(product: &Product, part: Rect, values: &[u8]) -> Vec<u8> {
    let (side, half, bands) = (product.content.block(), halved(part), product.content.bands());
    // At an odd edge the last row or column counts twice.
    let squares = (0..half.height).flat_map(|y| (0..half.width).map(move |x| (2 * y, 2 * x))).map(|(y, x)| {
        let (below, right) = ((y + 1).min(part.height - 1), (x + 1).min(part.width - 1));
        [y * side + x, y * side + right, below * side + x, below * side + right]
    });
    if let Content::Labels(_) = product.content {
        let blank = product.nodata().map(|_| super::NO_CLASS);
        return squares.map(|square| commonest(square.map(|i| values[i]), blank)).collect();
    }
    let values = &floats(values);
    let means = squares.flat_map(|square| (0..bands).map(move |band| mean(square.map(|i| values[i * bands + band]))));
    means.flat_map(f32::to_ne_bytes).collect()
}

/// One of the four, so no class is invented. It is blank only if all are.
fn commonest(labels: [u8; 4], blank: Option<u8>) -> u8 {
    if labels[0] == labels[1] && Some(labels[0]) != blank {
        return labels[0];
    }
    let votes = |label: &u8| labels.iter().filter(|&other| other == label && Some(*label) != blank).count();
    labels.into_iter().rev().max_by_key(votes).expect("there are four")
}

fn mean(values: [f32; 4]) -> f32 {
    let known = values.into_iter().filter(|value| !value.is_nan());
    let (sum, count) = known.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    if count > 0.0 { sum / count } else { f32::NAN }
}
