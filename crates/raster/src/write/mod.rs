//! Results as rasters, in bounded memory, by many machines at once.
//!
//! ```text
//! pixels of a piece --Encoder--> blocks --PieceWriter--> storage --Output::prepare--> Prepared::commit--> OUT
//! ```
//!
//! A result is cut into pieces, which can be written in any order and more than once, always with the same bytes. Any
//! machine can encode a piece. Its blocks are stored by that machine if it sees the storage, and else by the one that
//! publishes. Nothing can be reached through OUT until the commit.
//!
//! | OUT | Where the blocks wait | The commit |
//! |---|---|---|
//! | `.tif` | In a nameless file of the publisher's | A rename, or the request that completes an upload |
//! | `.vrt` | In a COG for each piece, under `OUT.pieces` | Writes the index |
//! | `.zarr` at a path | In a hidden folder beside OUT | A rename |
//! | `.zarr` in a store | In OUT, beside the chunks of the old result | Writes the metadata |

mod cog;
mod encoder;
mod product;
mod pyramid;
mod quilt;
mod vrt;
mod xml;
mod zarr;
mod zarr_at_path;
mod zarr_in_store;

use std::io;
use std::sync::Arc;

use seamline_io::{OutputError, Staged};
use seamline_model::Rect;
use serde::{Deserialize, Serialize};

use crate::Format;
use crate::place::Place;
use cog::Cog;
use encoder::BlockKind;
pub use encoder::{Block, Encoder};
pub use product::{Content, NO_CLASS, Product, Provenance, z_order};

/// One try at writing a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// Attempts with the same writer write the same bytes, so one may carry on where another broke off.
    writer: u32,
    /// What [`Output::begin`] has chosen for a Zarr store: its hidden folder, or how its chunks are named.
    variant: u32,
}

/// A result on its way to OUT.
#[derive(Clone)]
pub struct Output {
    place: Place,
    format: Format,
    /// What it is to hold.
    pub product: Product,
    /// What other machines must know to [join](Output::join) in.
    pub attempt: Attempt,
    /// The blocks of a `.tif`, on the machine that publishes it.
    cog: Option<Arc<Cog>>,
}

/// Stores the blocks of one piece.
pub struct PieceWriter {
    output: Output,
    piece: Rect,
    /// The file that they become part of, unless they are Zarr chunks.
    cog: Option<Arc<Cog>>,
    /// Held back until the piece is whole, since it must be added only once.
    overview: Option<(Rect, bytes::Bytes)>,
}

/// A result that lacks only its last, short step.
#[must_use = "nothing is published until it is committed"]
pub struct Prepared {
    name: String,
    commit: Commit,
}

type Commit = Box<dyn FnOnce() -> io::Result<()> + Send>;

impl Attempt {
    /// An attempt of this writer's, or of one that has made no other.
    pub fn new(writer: Option<u32>) -> Attempt {
        Attempt { writer: writer.unwrap_or_else(random), variant: 0 }
    }
}

fn random() -> u32 {
    getrandom::u32().expect("the system has randomness")
}

impl Output {
    /// The result that another machine has claimed, so that this one can write pieces of it.
    pub fn join(name: &str, product: Product, attempt: Attempt) -> Result<Output, OutputError> {
        let place = Place::parse(name).map_err(OutputError::Unusable)?;
        let unknown = || {
            OutputError::Unusable(format!(
                "{place} has no known format; end it in .tif, .vrt or .zarr for a map, or .npy for an array on a disk"
            ))
        };
        let format = Format::of(&place.file_name()).ok_or_else(unknown)?;
        Ok(Output { format, place, product, attempt, cog: None })
    }

    /// Makes sure, before any work, that the product can be written there.
    pub fn check(&self) -> Result<(), OutputError> {
        let &Output { ref place, format, ref product, .. } = self;
        let unusable = |why: &dyn std::fmt::Display| OutputError::Unusable(format!("{place} cannot be written: {why}"));
        if format != Format::Tiff && product.georef.keys.is_some() && product.georef.to_text().is_none() {
            let fix = "write a .tif, or first wrap the input in a VRT with gdalbuildvrt, which spells the CRS out";
            return Err(unusable(&format!("the input's CRS has no EPSG code, and is of a rare kind; {fix}")));
        }
        if product.height.max(product.width) > i32::MAX as usize {
            return Err(unusable(&"no raster is so large; fetch a window of it"));
        }
        match place {
            // A Zarr store is a folder, so it is enough that a file can be made beside it.
            Place::Path(path) if format == Format::Zarr => drop(Staged::create(&path.with_extension("zarr-new"), 0)?),
            Place::Path(path) => drop(Staged::create(path, 0)?),
            Place::Url(_) if place.is_on_the_web() => return Err(unusable(&"only paths and object stores can be")),
            Place::Url(_) => {
                // The name is always the same, so the next probe removes one that a killed writer has left.
                let probe = place.with_suffix(".seamline-probe");
                probe.put(&mut io::empty()).map_err(|why| unusable(&why))?;
                // Some users may write but not delete.
                let _ = probe.remove();
            }
        }
        if format == Format::Zarr {
            zarr::check_replaceable(place).map_err(|why| unusable(&why))?;
        }
        Ok(())
    }

    /// OUT.
    pub fn name(&self) -> String {
        self.place.to_string()
    }

    /// Where the pieces go, unless OUT is a single file.
    fn folder(&self) -> Place {
        match (self.format, &self.place) {
            (Format::Zarr, Place::Url(_)) => self.place.clone(),
            (Format::Zarr, Place::Path(path)) => Place::Path(zarr_at_path::folder(path, self.attempt)),
            _ => self.place.parent().join(&vrt::folder(&self.place, self.attempt)),
        }
    }

    /// A file that is there from [`Output::begin`] to the end. Whoever sees it sees the same storage as the publisher,
    /// and knows that the attempt has been neither given up nor replaced.
    fn marker(&self) -> Place {
        self.folder().join(&marker_name(self.attempt))
    }

    fn put_marker(&self) -> io::Result<()> {
        self.marker().make_folders()?;
        self.marker().put(&mut io::empty())
    }

    fn check_marker(&self) -> io::Result<()> {
        match self.marker().text().map_err(io::Error::other)? {
            Some(_) => Ok(()),
            None => Err(io::Error::other("its unfinished pieces are gone; is something else writing there too?")),
        }
    }

    /// The error for a failure on the way to OUT.
    pub fn failed(&self, cause: io::Error) -> OutputError {
        OutputError::Failed { path: self.name(), cause }
    }

    /// Must come before any piece. It settles the [attempt](Output::attempt).
    pub fn begin(&mut self) -> Result<(), OutputError> {
        let begun = match (self.format, &self.place) {
            (Format::Tiff, place) => Cog::new(&self.product, place).map(|cog| self.cog = Some(cog.into())),
            (Format::Vrt, _) => self.put_marker(),
            (Format::Zarr, Place::Path(_)) => zarr_at_path::begin(self),
            (Format::Zarr, Place::Url(_)) => zarr_in_store::begin(self),
        };
        begun.map_err(|cause| self.failed(cause))
    }

    /// Starts to encode one of the [pieces](Product::pieces).
    pub fn encoder(&self, piece: Rect) -> Result<Encoder, OutputError> {
        Encoder::new(self, piece).map_err(|cause| self.failed(cause))
    }

    /// Whether a machine that has joined could store blocks, if it saw the storage.
    pub fn is_in_many_files(&self) -> bool {
        self.format != Format::Tiff
    }

    /// Starts to store one of the pieces.
    pub fn piece_writer(&self, piece: Rect) -> Result<PieceWriter, OutputError> {
        let cog = match self.format {
            Format::Tiff => self.cog.clone().map(Some).ok_or(io::Error::other("only its publisher can write a .tif")),
            Format::Vrt => self.check_marker().and_then(|()| vrt::spool(self, piece)).map(|cog| Some(cog.into())),
            Format::Zarr => self.check_marker().map(|()| None),
        };
        Ok(PieceWriter { output: self.clone(), piece, cog: cog.map_err(|cause| self.failed(cause))?, overview: None })
    }

    /// Encodes and stores every piece, from the bytes of all the product's pixels.
    pub fn write_whole(&self, values: &[u8]) -> Result<(), OutputError> {
        let extent = self.product.extent();
        if values.len() != extent.area() * self.product.content.pixel_bytes() {
            return Err(OutputError::Unusable(format!("the values for {} have the wrong size", self.place)));
        }
        for piece in self.product.pieces() {
            let blocks = self.encoder(piece)?.add(extent, (0, 0), values).map_err(|cause| self.failed(cause))?;
            let mut writer = self.piece_writer(piece)?;
            blocks.into_iter().try_for_each(|block| writer.add(block))?;
            writer.finish()?;
        }
        Ok(())
    }

    /// Does all that can be done unseen. Every piece must have been finished.
    pub fn prepare(&self, provenance: &Provenance) -> Result<Prepared, OutputError> {
        let commit = match (self.format, &self.place) {
            (Format::Tiff, place) => cog::prepare(self.cog.as_ref().expect("it has begun"), provenance, place),
            (Format::Vrt, _) => vrt::prepare(self, provenance),
            (Format::Zarr, Place::Path(path)) => zarr_at_path::prepare(self, path, provenance),
            (Format::Zarr, Place::Url(_)) => zarr_in_store::prepare(self, provenance),
        };
        Ok(Prepared { name: self.name(), commit: commit.map_err(|cause| self.failed(cause))? })
    }

    /// Removes what any attempt of this writer's has left unpublished. It never removes a published result.
    pub fn abandon(&self) -> Result<(), OutputError> {
        let abandoned = match (self.format, &self.place) {
            (Format::Tiff, _) => Ok(()),
            (Format::Vrt, _) => vrt::abandon(self),
            (Format::Zarr, Place::Path(path)) => zarr_at_path::abandon(path, self.attempt),
            (Format::Zarr, Place::Url(_)) => zarr_in_store::abandon(self),
        };
        abandoned.map_err(|cause| self.failed(cause))
    }

    /// Gives the machines that were in the middle of a request to a store the time to end it, once the marker is gone.
    fn await_late_writes(&self) {
        if let Place::Url(_) = self.place {
            std::thread::sleep(std::time::Duration::from_millis(500));
        }
    }
}

const MARKER_PREFIX: &str = "unfinished-";

fn marker_name(Attempt { writer, variant }: Attempt) -> String {
    format!("{MARKER_PREFIX}{writer:08x}-{variant:x}")
}

impl PieceWriter {
    /// Stores a block. It does no harm if an earlier try at the piece has stored it too.
    pub fn add(&mut self, Block(block): Block) -> Result<(), OutputError> {
        let stored = match (block, &self.cog) {
            (BlockKind::Overview { rect, pixels }, _) => {
                self.overview = Some((rect, pixels));
                Ok(())
            }
            (BlockKind::Compressed { level, top, left, bytes }, Some(cog)) => cog.store(level, top, left, &bytes),
            // A machine that was frozen meanwhile must not write into a later result.
            (BlockKind::Compressed { top, left, bytes, .. }, None) => self
                .output
                .check_marker()
                .and_then(|()| self.output.folder().join(&zarr::chunk_path(&self.output, top, left)).put(&mut &*bytes)),
        };
        stored.map_err(|cause| self.output.failed(cause))
    }

    /// Completes the piece, once all its blocks have come. For a `.tif`, only one try at a piece may get this far.
    pub fn finish(self) -> Result<(), OutputError> {
        let finished = match (self.output.format, &self.cog, &self.overview) {
            (Format::Vrt, Some(cog), _) => vrt::put_piece(&self.output, self.piece, cog),
            (_, Some(cog), Some((rect, pixels))) => cog.add_overview(*rect, pixels),
            _ => Ok(()),
        };
        finished.map_err(|cause| self.output.failed(cause))
    }
}

impl Prepared {
    /// Puts the result in its place.
    pub fn commit(self) -> Result<(), OutputError> {
        (self.commit)().map_err(|cause| OutputError::Failed { path: self.name, cause })
    }
}
