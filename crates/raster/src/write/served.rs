//! A GeoTIFF of labels that is never made whole, for a server to hand out in ranges.
//!
//! Its blocks are not compressed, so each one's place is known in advance. After the directories come the blocks'
//! offsets, their sizes, and the blocks themselves, from the full image to the smallest overview.

use std::io::{self, Cursor};

use tiff_core::{Compression, Predictor, Tag, TagValue};
use tiff_writer::{ImageBuilder, encoder};

use super::cog::{ORDER, georef_tags, image};
use super::{Product, Provenance, xml};

const IMAGE_WIDTH: u16 = 256;
const IMAGE_HEIGHT: u16 = 257;

/// In a BigTIFF, the bytes of an offset or a count, and those of a directory's entry.
const WORD: u64 = 8;
const ENTRY: usize = 20;

/// So many offsets or sizes are made at a time.
const WORDS_IN_A_SPAN: u64 = 2048;

/// The layout of the file.
pub struct ServedTiff {
    directories: Vec<u8>,
    levels: Vec<Level>,
    side: u64,
    blocks: u64,
    block_bytes: u64,
}

struct Level {
    step: u32,
    first_block: u64,
    columns: u64,
}

/// Some consecutive bytes of the file.
pub enum Span {
    /// These.
    Known(Vec<u8>),
    /// The codes of a square of pixels, row by row.
    Block {
        /// The row and the column of the first.
        corner: [u64; 2],
        /// How far they are apart.
        step: u32,
    },
}

impl ServedTiff {
    /// With blocks of this side.
    pub fn new(product: &Product, provenance: &Provenance, side: u32) -> io::Result<ServedTiff> {
        let (side, mut levels, mut blocks) = (u64::from(side), Vec::new(), 0);
        for step in (0..u32::BITS).map(|level| 1 << level) {
            let [rows, columns] =
                [product.height, product.width].map(|it| (it as u64).div_ceil(side * u64::from(step)));
            levels.push(Level { step, first_block: blocks, columns });
            blocks += rows * columns;
            if rows * columns == 1 {
                break;
            }
        }
        let block_bytes = side * side * if product.has_wide_codes() { 2 } else { 1 };
        let mut tiff = ServedTiff { directories: Vec::new(), levels, side, blocks, block_bytes };
        // The first try tells how long they are.
        for _ in 0..2 {
            tiff.directories = tiff.write_directories(product, provenance).map_err(io::Error::other)?;
        }
        Ok(tiff)
    }

    /// That of the whole file.
    pub fn size(&self) -> u64 {
        self.offset_of(self.blocks)
    }

    /// The span that holds the byte at an offset, and where it begins.
    pub fn span_at(&self, offset: u64) -> (u64, Span) {
        let Some(past) = offset.checked_sub(self.directories.len() as u64) else {
            return (0, Span::Known(self.directories.clone()));
        };
        if offset < self.offset_of(0) {
            let words = (past / WORD..2 * self.blocks).take(WORDS_IN_A_SPAN as usize);
            let value = |word| if word < self.blocks { self.offset_of(word) } else { self.block_bytes };
            return (offset - past % WORD, Span::Known(words.map(value).flat_map(u64::to_le_bytes).collect()));
        }
        let block = (offset - self.offset_of(0)) / self.block_bytes;
        let level = self.levels.iter().rfind(|level| level.first_block <= block).expect("the first begins at 0");
        let (number, reach) = (block - level.first_block, self.side * u64::from(level.step));
        let corner = [number / level.columns * reach, number % level.columns * reach];
        (self.offset_of(block), Span::Block { corner, step: level.step })
    }

    fn offset_of(&self, block: u64) -> u64 {
        self.directories.len() as u64 + 2 * WORD * self.blocks + block * self.block_bytes
    }

    /// The encoder would hold the offsets of all blocks. So it is given one block, and those entries are then replaced.
    fn write_directories(&self, product: &Product, provenance: &Provenance) -> tiff_writer::Result<Vec<u8>> {
        let (mut head, mut link, side) = (Cursor::new(Vec::new()), None, self.side as u32);
        encoder::write_header(&mut head, ORDER, true)?;
        let ends = self.levels.iter().skip(1).map(|next| next.first_block).chain([self.blocks]);
        for (&Level { step, first_block, .. }, end) in self.levels.iter().zip(ends) {
            let image =
                image(product, 1, 1).tiles(side, side).compression(Compression::None).predictor(Predictor::None);
            let own = link.is_none().then(|| georef_tags(&product.georef, xml::tiff_metadata(product, provenance)));
            let image = own.map_or(image.clone().overview(), |tags| tags.into_iter().fold(image, ImageBuilder::tag));
            let (mut tags, (of_offsets, of_sizes)) = (image.checked_build_tags(true)?, image.offset_tag_codes());
            let place_of = |tags: &[Tag], code| tags.iter().position(|tag| tag.code == code).expect("an image has it");
            for (code, pixels) in [(IMAGE_HEIGHT, product.height), (IMAGE_WIDTH, product.width)] {
                let place = place_of(&tags, code);
                tags[place] = Tag::new(code, TagValue::Long(vec![(pixels as u32).div_ceil(step)]));
            }
            head.set_position((head.get_ref().len() as u64).next_multiple_of(2));
            let written = encoder::write_ifd(&mut head, ORDER, true, &tags, of_offsets, of_sizes, 1)?;
            let (count, offsets) = (end - first_block, self.directories.len() as u64 + WORD * first_block);
            // A single value stands in its entry.
            let values = if count == 1 {
                [self.offset_of(first_block), self.block_bytes]
            } else {
                [offsets, offsets + WORD * self.blocks]
            };
            for (code, value) in [of_offsets, of_sizes].into_iter().zip(values) {
                const LONG8: u16 = 16;
                let entry = [&code.to_le_bytes()[..], &LONG8.to_le_bytes(), &count.to_le_bytes(), &value.to_le_bytes()];
                let start = (written.ifd_offset + WORD) as usize + ENTRY * place_of(&tags, code);
                head.get_mut()[start..][..ENTRY].copy_from_slice(&entry.concat());
            }
            match link.replace(written.next_ifd_pointer_offset) {
                None => encoder::patch_first_ifd(&mut head, 0, ORDER, true, written.ifd_offset)?,
                Some(link) => encoder::patch_next_ifd(&mut head, ORDER, true, link, written.ifd_offset)?,
            }
        }
        Ok(head.into_inner())
    }
}
