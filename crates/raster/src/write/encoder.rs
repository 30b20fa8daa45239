//! From the pixels of one piece to compressed blocks. It touches no storage, so any machine can do it.

use std::io;

use seamline_model::Rect;

use super::assembler::BlockAssembler;
use super::pyramid::{self, Pyramid};
use super::{Block, BlockKind, Output, blank, zarr};
use crate::{Format, rects};

/// Takes each pixel of a piece once. It holds the least if they come in [Z order](super::z_order).
pub struct Encoder {
    piece: Rect,
    /// Where the first pixel of the file that the blocks are for lies in the result.
    file_origin: (u64, u64),
    output: Output,
    layout: Layout,
}

enum Layout {
    Cog(Pyramid),
    Zarr(BlockAssembler),
}

impl Encoder {
    pub(super) fn new(output: &Output, piece: Rect) -> Encoder {
        let product = &output.product;
        let mut file_origin = (0, 0);
        let layout = match output.format {
            Format::Tiff => Layout::Cog(Pyramid::new(product, piece, 0..pyramid::levels_within_pieces(product))),
            Format::Vrt => {
                file_origin = (piece.top, piece.left);
                let own = product.window(piece);
                Layout::Cog(Pyramid::new(&own, own.extent(), 0..pyramid::extents(&own).len()))
            }
            Format::Zarr => Layout::Zarr(BlockAssembler::new(piece, product.chunk_side(), product.content)),
        };
        Encoder { piece, file_origin, output: output.clone(), layout }
    }

    /// Takes the pixels of `rect`, and gives the blocks that they complete. What lies outside the piece is left out.
    /// `rect` is in the coordinates of a larger image, in which the result begins at `origin`.
    pub fn add<T: bytemuck::Pod>(&mut self, rect: Rect, origin: (u64, u64), values: &[T]) -> io::Result<Vec<Block>> {
        let values: &[u8] = bytemuck::cast_slice(values);
        assert_eq!(values.len(), rect.area() * self.output.product.content.pixel_bytes(), "values for each pixel");
        self.take(rect, origin, Some(values))
    }

    /// The same for pixels of which none has data.
    pub fn add_blank(&mut self, rect: Rect, origin: (u64, u64)) -> io::Result<Vec<Block>> {
        self.take(rect, origin, None)
    }

    fn take(&mut self, rect: Rect, origin: (u64, u64), values: Option<&[u8]>) -> io::Result<Vec<Block>> {
        let pixel_bytes = self.output.product.content.pixel_bytes();
        let piece = Rect { top: origin.0 + self.piece.top, left: origin.1 + self.piece.left, ..self.piece };
        let Some(part) = rect.intersection(piece) else { return Ok(Vec::new()) };
        let cut = values.filter(|_| part != rect).map(|values| {
            let mut cut = vec![0; part.area() * pixel_bytes];
            rects::copy((values, rect), (&mut cut, part), pixel_bytes);
            cut
        });
        let values = cut.as_deref().or(values);
        let top = part.top - origin.0 - self.file_origin.0;
        let left = part.left - origin.1 - self.file_origin.1;
        let part = Rect { top, left, ..part };
        match &mut self.layout {
            Layout::Cog(pyramid) => pyramid.add(part, values),
            Layout::Zarr(assembler) => {
                let mut blocks = Vec::new();
                assembler.add(part, values, |chunk @ Rect { top, left, .. }, values| {
                    if chunk.intersection(self.piece).is_some_and(|chunk| self.output.is_written(chunk)) {
                        let product = &self.output.product;
                        let values = blank::with_data(product, values);
                        let encode = |values: &[u8]| zarr::encode_chunk(values, product);
                        let bytes = blank::encoded(product, Format::Zarr, (chunk, values.as_deref()), encode);
                        blocks.push(Block(BlockKind::Compressed { level: 0, top, left, bytes }));
                    }
                    Ok(())
                })?;
                Ok(blocks)
            }
        }
    }

    /// Whether every pixel has come.
    pub fn is_complete(&self) -> bool {
        match &self.layout {
            Layout::Cog(pyramid) => pyramid.is_complete(),
            Layout::Zarr(assembler) => assembler.is_complete(),
        }
    }
}
