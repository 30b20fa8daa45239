//! A raster that we have published, read block by block as we wrote it, and its next version, in which only some blocks differ.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use libdeflater::Decompressor;
use seamline_io::{OutputError, access};
use seamline_model::{InputError, Rect};
use seamline_publish::{Area, Contents, Parent, Part};
use seamline_store::{Object, Place};

use super::cog::Cog;
use super::{Content, MapDraft, NO_CLASS, Output, Product, Provenance, pyramid, vrt, zarr};
use crate::manifest::{Recent, recent};
use crate::read::deflated_blocks;
use crate::{Format, rects, side_by_side};

/// Holds a file once a thread has opened it.
type Slot = Arc<Mutex<Option<Arc<StoredCog>>>>;

const FILES_KEPT_OPEN: usize = 32;

/// So many blocks are copied at a time.
const BLOCKS_AT_ONCE: usize = 256;

/// The current version of a raster.
pub struct PublishedMap {
    output: Output,
    /// Without one it is blank.
    parent: Option<Parent>,
    /// A Zarr's chunks, by the paths that a draft gives them.
    chunks: BTreeMap<String, Place>,
    open: Recent<(u64, u64), Slot>,
}

struct StoredCog {
    object: Arc<Object>,
    /// Where each block of each level lies, row by row.
    levels: Vec<Vec<Range<u64>>>,
}

/// Changes the values of a block, which is square and may overhang the raster.
pub type Repaint<'a> = &'a (dyn Fn(Rect, &mut [u8]) -> Result<(), OutputError> + Sync);

/// What is to differ in the next version.
#[derive(Clone, Copy)]
pub struct Edit<'a> {
    /// Only the blocks that touch these pixels are painted.
    pub rects: &'a [Rect],
    /// What does that.
    pub repaint: Repaint<'a>,
    /// On how many threads.
    pub threads: usize,
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "it is no longer stored as it was written; leave out --update")
}

/// The squares of this side that touch any of some rectangles.
fn blocks_touching(rects: impl Iterator<Item = Rect>, side: usize) -> Vec<Rect> {
    let corners =
        BTreeSet::from_iter(rects.flat_map(|rect| rects::cells(rect, side, side)).map(|it| (it.top, it.left)));
    corners.into_iter().map(|(top, left)| Rect { top, left, height: side, width: side }).collect()
}

impl Product {
    /// The values of a block of this side, from a chunk of a Zarr or else from a block of a COG.
    fn decode(&self, packed: &[u8], side: usize, is_chunk: bool) -> io::Result<Vec<u8>> {
        let mut stored = vec![0; side * side * if self.has_wide_codes() { 2 } else { self.content.pixel_bytes() }];
        let inflate = if is_chunk { Decompressor::gzip_decompress } else { Decompressor::zlib_decompress };
        if inflate(&mut Decompressor::new(), packed, &mut stored).ok() != Some(stored.len()) {
            return Err(damaged());
        }
        Ok(match self.content {
            Content::Labels(classes) => self.legend.code_table().decode(stored, classes),
            content if !is_chunk => pyramid::unpredicted(stored, content),
            _ => stored,
        })
    }

    fn blank(&self, side: usize) -> Vec<u8> {
        self.content.blank().repeat(side * side * self.content.bands())
    }
}

impl PublishedMap {
    /// The version must be of a raster like this output.
    pub fn new(output: Output, parent: Option<Parent>) -> Result<PublishedMap, OutputError> {
        let mut chunks = BTreeMap::new();
        if let Some(parent) = parent.as_ref().filter(|_| output.format == Format::Zarr) {
            let array = format!("{}/", zarr::variable(output.product.content));
            let metadata = output.reading(|| output.place.join(&format!("{array}.zarray")).text())?;
            let metadata = metadata.and_then(|text| serde_json::from_slice::<serde_json::Value>(&text.bytes).ok());
            let separator = if metadata.is_some_and(|it| it["dimension_separator"] == "/") { '/' } else { '.' };
            for path in parent.inner_files()? {
                let key = path.strip_prefix(&array).and_then(|key| key.split_once(separator));
                if let Some((row, column)) = key.filter(|it| it.0.parse::<u64>().and(it.1.parse::<u64>()).is_ok()) {
                    chunks.insert(format!("{array}{row}.{column}"), output.place.join(&path));
                }
            }
        }
        Ok(PublishedMap { output, parent, chunks, open: Mutex::default() })
    }

    /// That of the squares which are decoded together.
    pub fn block_side(&self) -> usize {
        let product = &self.output.product;
        if self.output.format == Format::Zarr { product.chunk_side() } else { product.content.block() }
    }

    /// The pixels of the COG that has a block.
    fn file_of(&self, block: Rect) -> Rect {
        let (product, side) = (&self.output.product, self.output.product.piece_side());
        match self.output.format {
            Format::Vrt => rects::cell_around(block.top, block.left, (side, side), product.extent()),
            _ => product.extent(),
        }
    }

    /// That COG, unless it was left out.
    fn cog(&self, file: Rect) -> Result<Option<Arc<StoredCog>>, OutputError> {
        let place = self.parent.as_ref().and_then(|parent| match self.output.format {
            Format::Vrt => parent.find(Area::Pieces, &vrt::piece_name(file)),
            _ => Some(self.output.place.clone()),
        });
        let Some(place) = place else { return Ok(None) };
        let slot = recent(&self.open, (file.top, file.left), FILES_KEPT_OPEN);
        let mut slot = slot.lock().unwrap();
        if slot.is_none() {
            let product = self.output.product.window(file);
            let (extents, side) = (pyramid::extents(&product), product.content.block());
            let predictor = pyramid::predictor(product.content).to_code();
            let found = self.output.reading(|| deflated_blocks(&place, &extents, side, predictor))?;
            let (object, levels) = found.ok_or_else(|| OutputError::Unusable(format!("{place}: {}", damaged())))?;
            *slot = Some(Arc::new(StoredCog { object, levels }));
        }
        Ok(slot.clone())
    }

    fn chunk(&self, chunk: Rect) -> Result<Vec<u8>, OutputError> {
        let path = zarr::chunk_path(&self.output.product, (chunk.top, chunk.left));
        let read = |place: &Place| place.open()?.ok_or_else(|| place.changed()).and_then(|it| it.read(0..it.size()));
        self.unpacked(self.output.reading(|| self.chunks.get(&path).map(read).transpose())?)
    }

    /// The values of a block or a chunk that is stored like this, or was left out.
    fn unpacked(&self, packed: Option<Bytes>) -> Result<Vec<u8>, OutputError> {
        let (output @ Output { product, format, .. }, side) = (&self.output, self.block_side());
        let decode = |packed: Bytes| product.decode(&packed, side, *format == Format::Zarr);
        packed.map_or_else(|| Ok(product.blank(side)), decode).map_err(|cause| output.failed(cause))
    }

    /// Some blocks of a `.tif` or a `.vrt`, as they are stored. Those that lie close together in a file share a request.
    fn stored_blocks(&self, blocks: &[Rect], threads: usize) -> Result<Vec<(Rect, Option<Bytes>)>, OutputError> {
        let mut by_file = BTreeMap::<_, Vec<Rect>>::new();
        for (&block, file) in blocks.iter().map(|block| (block, self.file_of(*block))) {
            by_file.entry((file.top, file.left)).or_default().push(block);
        }
        let read = |blocks: &Vec<Rect>| {
            let file = self.file_of(blocks[0]);
            let Some(cog) = self.cog(file)? else { return Ok(blocks.iter().map(|&block| (block, None)).collect()) };
            let range = |block: &Rect| {
                let (row, column) = ((block.top - file.top) as usize, (block.left - file.left) as usize);
                cog.levels[0][row / block.height * file.width.div_ceil(block.width) + column / block.width].clone()
            };
            let packed = self.output.reading(|| cog.object.read_all(&Vec::from_iter(blocks.iter().map(range))))?;
            Ok::<Vec<_>, OutputError>(blocks.iter().copied().zip(packed.into_iter().map(Some)).collect())
        };
        let threads = if let Place::Url(_) = self.output.place { threads.max(FILES_KEPT_OPEN) } else { threads };
        Ok(side_by_side(&Vec::from_iter(by_file.into_values()), threads, read)?.concat())
    }

    /// The labels of each of some rectangles. Each block is decoded once.
    pub fn labels(&self, wanted: &[Rect], threads: usize) -> Result<Vec<Vec<u8>>, OutputError> {
        let all = Vec::from_iter(wanted.iter().map(|rect| Mutex::new(vec![NO_CLASS; rect.area()])));
        let share_out = |block: Rect, values: Vec<u8>| {
            for (&rect, labels) in wanted.iter().zip(&all).filter(|(rect, _)| rect.intersection(block).is_some()) {
                rects::copy((&values, block), (&mut labels.lock().unwrap(), rect), 1);
            }
        };
        let blocks = blocks_touching(wanted.iter().copied(), self.block_side());
        if self.output.format == Format::Zarr {
            side_by_side(&blocks, threads, |&chunk| self.chunk(chunk).map(|values| share_out(chunk, values)))?;
        } else {
            let stored = self.stored_blocks(&blocks, threads)?;
            side_by_side(&stored, threads, |(block, packed)| {
                self.unpacked(packed.clone()).map(|it| share_out(*block, it))
            })?;
        }
        Ok(all.into_iter().map(|labels| labels.into_inner().unwrap()).collect())
    }

    /// Writes the next version's own parts, and says what is to be committed. That has yet to [inherit](Parent::bequeath).
    pub fn revise(&self, map: &MapDraft, edit: Edit, provenance: &Provenance) -> Result<Contents, OutputError> {
        let (MapDraft { output, draft, .. }, product) = (map, &self.output.product);
        let mut rects = edit.rects.to_vec();
        // A program that has left the labels alone may still have rewritten the overviews.
        if output.format != Format::Zarr && !self.parent.as_ref().map_or(Ok(true), Parent::is_as_written)? {
            rects
                .extend(product.pieces().into_iter().filter(|&it| output.format == Format::Tiff || self.has_piece(it)));
        }
        let edit = Edit { rects: &rects, ..edit };
        let blocks = blocks_touching(edit.rects.iter().copied(), self.block_side());
        let mut contents = map.contents(vec![Part::File], provenance);
        if output.format == Format::Zarr {
            return Ok(Contents { parts: self.revise_chunks(map.clone(), &blocks, edit)?, ..contents });
        }
        draft.make_room_for(&Part::File)?;
        if output.format == Format::Tiff {
            map.put_cog(&Part::File, &self.revised_cog(product.extent(), blocks, edit)?, provenance)?;
        } else {
            let squares = blocks_touching(edit.rects.iter().copied(), product.piece_side());
            let own = Vec::from_iter(squares.into_iter().map(|square| self.file_of(square)));
            side_by_side(&own, edit.threads, |&piece| {
                let within = blocks.iter().copied().filter(|block| block.intersection(piece).is_some());
                let cog = self.revised_cog(
                    piece,
                    within.collect(),
                    Edit { threads: edit.threads.div_ceil(own.len()), ..edit },
                )?;
                output.cogs_of(piece).iter().try_for_each(|part| draft.make_room_for(part))?;
                map.put_piece(piece, &cog)
            })?;
            contents.parts.extend(own.iter().flat_map(|&piece| output.cogs_of(piece)));
            let corners = BTreeSet::from_iter(own.iter().map(|piece| (piece.top, piece.left)));
            let is_own = |piece: &Rect| corners.contains(&(piece.top, piece.left));
            let pieces = Vec::from_iter(product.pieces().into_iter().filter(|it| is_own(it) || self.has_piece(*it)));
            let others = pieces.iter().filter(|piece| !is_own(piece)).map(|&piece| vrt::piece_name(piece));
            let pass_on =
                |parent: &Parent| parent.pass_on_pieces(others, output.keeps_originals(), draft, &mut contents);
            let (shared, folder) =
                (self.parent.as_ref().map(pass_on).transpose()?.unwrap_or_default(), draft.path_of_pieces());
            let with_folder = |piece| (piece, &**shared.get(&vrt::piece_name(piece)).unwrap_or(&folder));
            let index = vrt::index(product, &Vec::from_iter(pieces.iter().copied().map(with_folder)), provenance);
            draft.put(&Part::File, &mut index.as_bytes(), index.len() as u64)?;
        }
        Ok(contents)
    }

    /// Paints the `touched` chunks of a Zarr, copies the others, and gives all of them.
    fn revise_chunks(&self, mut map: MapDraft, touched: &[Rect], edit: Edit) -> Result<Vec<Part>, OutputError> {
        let product = &self.output.product;
        let path_of = |chunk: Rect| zarr::chunk_path(product, (chunk.top, chunk.left));
        map.take_free_names()?;
        map.draft.make_room_for(&Part::Inner(path_of(product.extent())))?;
        let repaint = |&chunk: &Rect| {
            let mut values = self.chunk(chunk)?;
            (edit.repaint)(chunk, &mut values)?;
            map.draft.put_chunk(path_of(chunk), zarr::encode_chunk(&values, product).into()).map(|()| path_of(chunk))
        };
        let own = side_by_side(touched, edit.threads, repaint)?;
        let mut others = self.chunks.clone();
        own.iter().for_each(|path| drop(others.remove(path)));
        let others = Vec::from_iter(others.into_iter().map(|(path, place)| (Part::Inner(path), place)));
        map.draft.carry_over(&others)?;
        Ok(own.into_iter().map(Part::Inner).chain(others.into_iter().map(|(part, _)| part)).collect())
    }

    fn has_piece(&self, piece: Rect) -> bool {
        self.parent.as_ref().is_some_and(|parent| parent.find(Area::Pieces, &vrt::piece_name(piece)).is_some())
    }

    /// A COG with these blocks painted, and the overviews above them. All others keep their bytes.
    fn revised_cog(&self, file: Rect, blocks: Vec<Rect>, edit: Edit) -> Result<Cog, OutputError> {
        let (product, failed) = (self.output.product.window(file), |cause| self.output.failed(cause));
        let (cog, side) = (self.copy_of(file, &product)?, product.content.block());
        let load = |level, block: Rect| product.decode(&cog.load(level, block.top, block.left)?, side, false);
        let store = |level, block: Rect, values: &[u8]| {
            cog.store(level, block.top, block.left, &pyramid::compress(&product, values))
        };
        let mut changed = side_by_side(&blocks, edit.threads, |&block| {
            let own = Rect { top: block.top - file.top, left: block.left - file.left, ..block };
            let mut values = load(0, own).map_err(failed)?;
            (edit.repaint)(block, &mut values)?;
            store(0, own, &values).map_err(failed).map(|()| own)
        })?;
        let extents = pyramid::extents(&product);
        for (level, &below) in (1..extents.len()).zip(&extents) {
            let above = blocks_touching(changed.iter().map(|&block| pyramid::halved(block)), side);
            let shrink = |&block: &Rect| {
                let mut values = load(level, block)?;
                let beneath = Rect { top: 2 * block.top, left: 2 * block.left, height: 2 * side, width: 2 * side };
                for part in rects::parts(beneath.intersection(below).expect("it has pixels"), side, side) {
                    let half = pyramid::shrink(&product, part, &load(level - 1, part)?);
                    rects::copy((&half, pyramid::halved(part)), (&mut values, block), product.content.pixel_bytes());
                }
                store(level, block, &values)
            };
            side_by_side(&above, edit.threads, shrink).map_err(failed)?;
            changed = above;
        }
        Ok(cog)
    }

    fn copy_of(&self, file: Rect, product: &Product) -> Result<Cog, OutputError> {
        let (output, side, old) = (&self.output, product.content.block(), self.cog(file)?);
        let cog = Cog::new(product, &output.place).map_err(|cause| output.failed(cause))?;
        let blank = Bytes::from(pyramid::compress(product, &product.blank(side)));
        for (level, extent) in pyramid::extents(product).into_iter().enumerate() {
            let blocks = Vec::from_iter(rects::cells(extent, side, side));
            for (batch, blocks) in blocks.chunks(BLOCKS_AT_ONCE).enumerate() {
                let packed = match &old {
                    Some(old) => output.reading(|| {
                        old.object.read_all(&old.levels[level][batch * BLOCKS_AT_ONCE..][..blocks.len()])
                    })?,
                    None => vec![blank.clone(); blocks.len()],
                };
                let store = |(block, bytes): (&Rect, Bytes)| cog.store(level, block.top, block.left, &bytes);
                blocks.iter().zip(packed).try_for_each(store).map_err(|cause| output.failed(cause))?;
            }
        }
        Ok(cog)
    }
}

impl Output {
    /// Reads what is at OUT with the means that are made for inputs.
    fn reading<T>(&self, read: impl FnOnce() -> Result<T, InputError>) -> Result<T, OutputError> {
        access::inspect_output(read).map_err(|why| self.failed(io::Error::other(why)))
    }
}
