//! An image and its overviews, made in one pass. A block that is complete is compressed, and its half-size copy goes
//! up a level.

use std::io;
use std::ops::Range;

use seamline_model::Rect;
use tiff_core::{ByteOrder, Compression, Predictor};
use tiff_writer::compress::{BlockEncodingOptions, compress_block};

use super::quilt::Quilt;
use super::{Block, BlockKind, Content, Product};

/// Some levels of some part of an image.
pub(super) struct Pyramid {
    product: Product,
    levels: Range<usize>,
    quilts: Vec<Quilt>,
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
        let quilts = parts.map(|part| Quilt::new(part, product.content.block(), product.content)).collect();
        Pyramid { product: product.clone(), goes_on: levels.end < extents(product).len(), levels, quilts }
    }

    /// Takes pixels of its first level, and gives the blocks that they complete.
    pub fn add(&mut self, rect: Rect, values: &[u8]) -> io::Result<Vec<Block>> {
        let mut blocks = Vec::new();
        self.add_to(self.levels.start, rect, values, &mut blocks)?;
        Ok(blocks)
    }

    fn add_to(&mut self, level: usize, rect: Rect, values: &[u8], blocks: &mut Vec<Block>) -> io::Result<()> {
        let Some(quilt) = self.quilts.get_mut(level - self.levels.start) else {
            blocks.push(Block(BlockKind::Overview { rect, pixels: values.to_vec().into() }));
            return Ok(());
        };
        let has_overview = level + 1 < self.levels.end || self.goes_on;
        let extent = quilt.extent;
        let mut halves = Vec::new();
        quilt.add(rect, values, |block, values| {
            let bytes = compress(&self.product, &values).map_err(io::Error::other)?.into();
            blocks.push(Block(BlockKind::Compressed { level, top: block.top, left: block.left, bytes }));
            if has_overview {
                let part = block.intersection(extent).expect("a block has pixels");
                halves.push((halved(part), shrink(&self.product, part, &values)));
            }
            Ok(())
        })?;
        halves.iter().try_for_each(|(rect, values)| self.add_to(level + 1, *rect, values, blocks))
    }

    pub fn is_complete(&self) -> bool {
        self.quilts.iter().all(Quilt::is_complete)
    }
}

fn halved(rect: Rect) -> Rect {
    Rect { top: rect.top / 2, left: rect.left / 2, height: rect.height.div_ceil(2), width: rect.width.div_ceil(2) }
}

pub(super) fn predictor(content: Content) -> Predictor {
    if let Content::Labels(_) = content { Predictor::None } else { Predictor::FloatingPoint }
}

/// Deflate, which everything reads.
fn compress(product: &Product, values: &[u8]) -> tiff_writer::Result<Vec<u8>> {
    let (content, codes) = (product.content, product.legend.code_table());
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
        Content::Labels(_) if codes.is_wide() => {
            compress_block(&values.iter().map(|&label| codes.code(label)).collect::<Vec<_>>(), options(Some(6)), 0)
        }
        Content::Labels(_) => compress_block(&codes.encode(values), options(Some(6)), 0),
        // The low bits of a probability are noise, and repay no effort.
        _ => compress_block(&floats(values), options(Some(2)), 0),
    }
}

fn floats(values: &[u8]) -> Vec<f32> {
    values.as_chunks().0.iter().map(|&bytes| f32::from_ne_bytes(bytes)).collect()
}

/// The pixels of `part`, which are those at the top left of a block, at half their size.
fn shrink(product: &Product, part: Rect, values: &[u8]) -> Vec<u8> {
    let side = product.content.block();
    if let Content::Labels(_) = product.content {
        let blank = product.nodata().map(|_| super::NO_CLASS);
        return reduce(part, side, 1, values, |labels| commonest(labels, blank));
    }
    bytemuck::cast_slice(&reduce(part, side, product.content.bands(), &floats(values), mean)).to_vec()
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
    let known = values.into_iter().filter(|value| !value.is_nan());
    let (sum, count) = known.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    if count > 0.0 { sum / count } else { f32::NAN }
}
