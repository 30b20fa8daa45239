//! An image and its overviews, made in one pass. A block that is complete is compressed, and its half-size copy goes
//! up a level.

use std::io;
use std::ops::Range;

use libdeflater::{CompressionLvl, Compressor};
use seamline_model::Rect;
use tiff_core::Predictor;

use super::assembler::BlockAssembler;
use super::{Block, BlockKind, Content, Product, blank, deflate};
use crate::Format;

/// Some levels of some part of an image.
pub(super) struct Pyramid {
    product: Product,
    levels: Range<usize>,
    assemblers: Vec<BlockAssembler>,
    /// Whether the image has more levels than these.
    goes_on: bool,
}

/// The extent of each level, from the full image up to one that is a single block.
pub(super) fn extents(product: &Product) -> Vec<Rect> {
    let next = |&extent: &Rect| (extent.height.max(extent.width) > product.content.block()).then(|| halved(extent));
    std::iter::successors(Some(product.extent()), next).collect()
}

/// The number of levels in which no block lies in two pieces.
pub(super) fn levels_within_pieces(product: &Product) -> usize {
    extents(product).len().min((product.piece_side() / product.content.block()).ilog2() as usize + 1)
}

impl Pyramid {
    /// `part` is given at full size.
    pub fn new(product: &Product, part: Rect, levels: Range<usize>) -> Pyramid {
        let parts = std::iter::successors(Some(part), |&part| Some(halved(part))).take(levels.end).skip(levels.start);
        let assemblers =
            parts.map(|part| BlockAssembler::new(part, product.content.block(), product.content)).collect();
        Pyramid { product: product.clone(), goes_on: levels.end < extents(product).len(), levels, assemblers }
    }

    /// Takes pixels of its first level, and gives the blocks that they complete. `None` stands for blank ones.
    pub fn add(&mut self, rect: Rect, values: Option<&[u8]>) -> io::Result<Vec<Block>> {
        let mut blocks = Vec::new();
        self.add_to(self.levels.start, rect, values, &mut blocks)?;
        Ok(blocks)
    }

    fn add_to(&mut self, level: usize, rect: Rect, values: Option<&[u8]>, blocks: &mut Vec<Block>) -> io::Result<()> {
        let Some(assembler) = self.assemblers.get_mut(level - self.levels.start) else {
            let pixels = values.map_or_else(|| blank::values(self.product.content, rect), <[u8]>::to_vec).into();
            blocks.push(Block(BlockKind::Overview { rect, pixels }));
            return Ok(());
        };
        let has_overview = level + 1 < self.levels.end || self.goes_on;
        let extent = assembler.extent;
        let mut halves = Vec::new();
        assembler.add(rect, values, |block, values| {
            let values = blank::with_data(&self.product, values);
            let encode = |values: &[u8]| compress(&self.product, values);
            let bytes = blank::encoded(&self.product, Format::Tiff, (block, values.as_deref()), encode);
            blocks.push(Block(BlockKind::Compressed { level, top: block.top, left: block.left, bytes }));
            if has_overview {
                let part = block.intersection(extent).expect("a block has pixels");
                halves.push((halved(part), values.map(|values| shrink(&self.product, part, &values))));
            }
            Ok(())
        })?;
        halves.iter().try_for_each(|(rect, values)| self.add_to(level + 1, *rect, values.as_deref(), blocks))
    }

    pub fn is_complete(&self) -> bool {
        self.assemblers.iter().all(BlockAssembler::is_complete)
    }
}

pub(super) fn halved(rect: Rect) -> Rect {
    Rect { top: rect.top / 2, left: rect.left / 2, height: rect.height.div_ceil(2), width: rect.width.div_ceil(2) }
}

pub(super) fn predictor(content: Content) -> Predictor {
    if let Content::Labels(_) = content { Predictor::None } else { Predictor::FloatingPoint }
}

/// Deflate, which everything reads.
pub(super) fn compress(product: &Product, values: &[u8]) -> Vec<u8> {
    let (stored, level) = match product.content {
        Content::Labels(_) if product.has_wide_codes() => (product.codes_of(values), 6),
        content @ Content::Labels(_) => return deflate::zlib(&product.codes_of(values), content.block()),
        // The low bits of a probability are noise, and repay no effort.
        content => (predicted(values, content).into(), 1),
    };
    let mut compressor = Compressor::new(CompressionLvl::new(level).expect("it is a level"));
    let mut bytes = vec![0; compressor.zlib_compress_bound(stored.len())];
    let length = compressor.zlib_compress(&stored, &mut bytes).expect("there is room");
    bytes[..length].to_vec()
}

/// TIFF's predictor for floats (Adobe's Technical Note 3). A row has the highest bytes of all its values first and the
/// lowest last, and each is stored as its difference from the byte one pixel before.
fn predicted(values: &[u8], content: Content) -> Vec<u8> {
    let bands = content.bands();
    let row_values = content.block() * content.bands();
    let mut stored = vec![0; values.len()];
    let mut planes = vec![0; 4 * row_values];
    for (row, stored) in floats(values).chunks_exact(row_values).zip(stored.chunks_exact_mut(planes.len())) {
        for (plane, shift) in planes.chunks_exact_mut(row_values).zip([24, 16, 8, 0]) {
            for (byte, value) in plane.iter_mut().zip(row) {
                *byte = (value.to_bits() >> shift) as u8;
            }
        }
        stored[..bands].copy_from_slice(&planes[..bands]);
        for ((difference, byte), before) in stored[bands..].iter_mut().zip(&planes[bands..]).zip(&planes) {
            *difference = byte.wrapping_sub(*before);
        }
    }
    stored
}

/// The inverse of that.
pub(super) fn unpredicted(mut stored: Vec<u8>, content: Content) -> Vec<u8> {
    let (bands, row_values) = (content.bands(), content.block() * content.bands());
    let mut values = Vec::with_capacity(stored.len());
    for row in stored.chunks_exact_mut(4 * row_values) {
        (bands..row.len()).for_each(|i| row[i] = row[i].wrapping_add(row[i - bands]));
        let value = |i: usize| u32::from_be_bytes([0, 1, 2, 3].map(|plane| row[plane * row_values + i]));
        values.extend((0..row_values).flat_map(|i| value(i).to_ne_bytes()));
    }
    values
}

fn floats(values: &[u8]) -> Vec<f32> {
    values.as_chunks().0.iter().map(|&bytes| f32::from_ne_bytes(bytes)).collect()
}

/// The pixels of `part`, which are those at the top left of a block, at half their size.
pub(super) fn shrink(product: &Product, part: Rect, values: &[u8]) -> Vec<u8> {
    let side = product.content.block();
    if let Content::Labels(_) = product.content {
        let blank = product.nodata().map(|_| super::NO_CLASS);
        return reduce(part, side, 1, values, |labels| commonest(labels, blank));
    }
    // A mean would invent dates and classes.
    let of_four = |four: [f32; 4]| match product.content {
        Content::Change => four.into_iter().find(|value| !value.is_nan()).unwrap_or(f32::NAN),
        _ => mean(four),
    };
    bytemuck::cast_slice(&reduce(part, side, product.content.bands(), &floats(values), of_four)).to_vec()
}

/// One value of each band for every square of four pixels. At an odd edge the last row or column counts twice.
fn reduce<T: Copy>(part: Rect, side: usize, bands: usize, values: &[T], of_four: impl Fn([T; 4]) -> T) -> Vec<T> {
    let mut reduced = Vec::with_capacity(halved(part).area() * bands);
    for y in (0..part.height).step_by(2) {
        let upper = &values[y * side * bands..];
        let lower = &values[(y + 1).min(part.height - 1) * side * bands..];
        for x in (0..part.width).step_by(2) {
            let (left, right) = (x * bands, (x + 1).min(part.width - 1) * bands);
            for band in 0..bands {
                reduced.push(of_four([
                    upper[left + band],
                    upper[right + band],
                    lower[left + band],
                    lower[right + band],
                ]));
            }
        }
    }
    reduced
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
    let sum: f32 = values.iter().sum();
    if !sum.is_nan() {
        return sum / 4.0;
    }
    let known = values.into_iter().filter(|value| !value.is_nan());
    let (sum, count) = known.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    if count > 0.0 { sum / count } else { f32::NAN }
}
