//! Results as rasters, in bounded memory.
//!
//! A result is cut into pieces, which any machine can write, in any order and more than once. A `.tif` has one. None of
//! them can be reached through OUT until [`Output::publish`], whose last step is one rename or one request.

mod cog;
mod pyramid;
mod quilt;
mod vrt;
mod xml;
mod zarr;
mod zarr_in_store;

use std::io;

use seamline_io::{OutputError, Staged};
use seamline_model::Rect;

use crate::place::Place;
use crate::{Format, Georef, Legend, rects};
use pyramid::Pyramid;
use quilt::Quilt;

/// The label of a pixel without data.
pub const NO_CLASS: u8 = 255;

/// A result is cut about so many times along its longer side, into pieces with sides in this range.
const CUTS: usize = 8;
const PIECE_SIDES: std::ops::RangeInclusive<usize> = 1024..=8192;

/// What made a result, by name.
pub type Provenance = serde_json::Map<String, serde_json::Value>;

/// What each pixel of a result holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// One of so many classes, as a byte.
    Labels(usize),
    /// An `f32` for each of so many classes.
    Marginals(usize),
    /// One `f32`.
    Confidence,
}

/// A result, all but its pixels.
#[derive(Clone, Debug)]
pub struct Product {
    /// Its rows.
    pub height: usize,
    /// Its columns.
    pub width: usize,
    /// What a pixel holds.
    pub content: Content,
    /// Whether [`NO_CLASS`] or NaN may stand for no data.
    pub has_holes: bool,
    /// Where it lies.
    pub georef: Georef,
    /// Its classes.
    pub legend: Legend,
}

/// A result on its way to OUT.
#[derive(Clone, Debug)]
pub struct Output {
    place: Place,
    format: Format,
    /// What it is to hold.
    pub product: Product,
    /// Tells this attempt from all others at the same place.
    pub attempt: u32,
}

/// A piece that is being written.
pub struct Canvas {
    output: Output,
    piece: Rect,
    blocks: Blocks,
}

enum Blocks {
    Cog(Pyramid),
    Zarr(Quilt, Box<zarr::Chunks>),
}

impl Content {
    fn bands(self) -> usize {
        if let Content::Marginals(classes) = self { classes } else { 1 }
    }

    /// One value of a pixel without data.
    fn blank(self) -> Vec<u8> {
        if let Content::Labels(_) = self { vec![NO_CLASS] } else { f32::NAN.to_ne_bytes().into() }
    }

    fn pixel_bytes(self) -> usize {
        self.bands() * self.blank().len()
    }

    /// The side of a COG's tile or a Zarr chunk: the usual 512, unless that would take more than 4 MiB.
    fn block(self) -> usize {
        [512, 256, 128].into_iter().find(|side| side * side * self.pixel_bytes() <= 4 << 20).unwrap_or(64)
    }
}

impl Product {
    fn extent(&self) -> Rect {
        Rect { top: 0, left: 0, height: self.height, width: self.width }
    }

    fn window(&self, rect: Rect) -> Product {
        Product {
            height: rect.height,
            width: rect.width,
            georef: self.georef.window(rect.top, rect.left),
            ..self.clone()
        }
    }

    /// As GDAL writes it.
    fn nodata(&self) -> Option<&'static str> {
        match self.content {
            Content::Labels(classes) => (self.has_holes && classes <= NO_CLASS.into()).then_some("255"),
            _ => self.has_holes.then_some("nan"),
        }
    }
}

impl Output {
    /// The result that another machine has claimed, so that this one can write pieces of it.
    pub fn join(name: &str, product: Product, attempt: u32) -> Result<Output, OutputError> {
        let place = Place::parse(name).map_err(OutputError::Unusable)?;
        let unknown = || OutputError::Unusable(format!("{place} has no known format; end it in .tif, .vrt or .zarr"));
        Ok(Output { format: Format::of(&place.file_name()).ok_or_else(unknown)?, place, product, attempt })
    }

    /// Makes sure, before any work, that the product can be written to a path or to `s3://`.
    pub fn claim(name: &str, product: Product) -> Result<Output, OutputError> {
        let output = Output::join(name, product, getrandom::u32().expect("the system has randomness"))?;
        let &Output { ref place, format, ref product, attempt } = &output;
        let unusable = |why: &dyn std::fmt::Display| OutputError::Unusable(format!("{place} cannot be written: {why}"));
        if format != Format::Tiff && product.georef.keys.is_some() && product.georef.to_text().is_none() {
            let fix = "write a .tif, or first wrap the input in a VRT with gdalbuildvrt, which spells the CRS out";
            return Err(unusable(&format!("the input's CRS has no EPSG code, and is of a rare kind; {fix}")));
        }
        if product.height.max(product.width) > i32::MAX as usize {
            return Err(unusable(&"no raster is so large; fetch a window of it"));
        }
        match place {
            Place::Path(path) => {
                // A Zarr store is a folder, so it is enough that a file can be made beside it.
                drop(Staged::create(
                    &if format == Format::Zarr { path.with_extension("zarr-new") } else { path.clone() },
                    0,
                )?);
            }
            Place::Url(url) if url.starts_with("s3://") => {
                let probe = place.with_suffix(&format!(".{attempt:08x}"));
                probe.put(&mut io::empty()).map_err(|why| unusable(&why))?;
                // Some users may write but not delete.
                let _ = probe.remove();
            }
            Place::Url(_) => return Err(unusable(&"only paths and s3:// can be")),
        }
        if format == Format::Zarr {
            zarr::check_replaceable(place).map_err(|why| unusable(&why))?;
        }
        Ok(output)
    }

    /// OUT.
    pub fn name(&self) -> String {
        self.place.to_string()
    }

    /// Whether other machines can write its pieces.
    pub fn is_in_pieces(&self) -> bool {
        self.format != Format::Tiff
    }

    /// Its pieces, row by row.
    pub fn pieces(&self) -> Vec<Rect> {
        let longer = self.product.height.max(self.product.width);
        let side = (longer / CUTS).next_power_of_two().clamp(*PIECE_SIDES.start(), *PIECE_SIDES.end());
        let side = if self.is_in_pieces() { side } else { longer };
        rects::parts(self.product.extent(), side, side).collect()
    }

    /// Whether the pieces go straight into OUT, since a store cannot rename a folder.
    fn is_in_place(&self) -> bool {
        matches!((self.format, &self.place), (Format::Zarr, Place::Url(_)))
    }

    /// Where the pieces go.
    fn folder(&self) -> Place {
        match (self.format, &self.place) {
            (Format::Zarr, Place::Url(_)) => self.place.clone(),
            (Format::Zarr, Place::Path(_)) => self.place.parent().join(&format!(".seamline-{:08x}", self.attempt)),
            _ => self.place.parent().join(&vrt::folder(&self.place, self.attempt)),
        }
    }

    /// A file that is there from [`Output::begin`] to the end. Whoever sees it sees the same storage as we do.
    fn marker(&self) -> Place {
        self.folder().join(&format!("unfinished-{:08x}", self.attempt))
    }

    fn check_marker(&self) -> io::Result<()> {
        let why = "its unfinished pieces are not there: this machine does not see them, or they have been replaced";
        let is_there = !self.is_in_pieces() || self.marker().text().map_err(io::Error::other)?.is_some();
        if is_there { Ok(()) } else { Err(io::Error::other(why)) }
    }

    fn failed(&self, cause: io::Error) -> OutputError {
        OutputError::Failed { path: self.name(), cause }
    }

    /// Must come before any piece. It settles the [attempt](Output::attempt).
    pub fn begin(&mut self) -> Result<(), OutputError> {
        if self.is_in_place() {
            zarr_in_store::begin(self).map_err(|cause| self.failed(cause))?;
        }
        if self.is_in_pieces() {
            self.marker().put(&mut io::empty()).map_err(|cause| self.failed(cause))
        } else {
            Ok(())
        }
    }

    /// Starts on one of the [pieces](Output::pieces).
    pub fn canvas(&self, piece: Rect) -> Result<Canvas, OutputError> {
        let (product, content) = (self.product.window(piece), self.product.content);
        let blocks = self.check_marker().and_then(|()| match self.format {
            Format::Zarr => Ok(Blocks::Zarr(Quilt::new(product.extent(), content), zarr::Chunks::new(self)?.into())),
            _ => Pyramid::new(product, &self.place).map(Blocks::Cog),
        });
        Ok(Canvas { output: self.clone(), piece, blocks: blocks.map_err(|cause| self.failed(cause))? })
    }

    /// Puts the result in its place. Every piece has been finished, but for `last`, which the one of a `.tif` must be.
    pub fn publish(&self, last: Option<Canvas>, provenance: &Provenance) -> Result<(), OutputError> {
        let published = match (self.format, last) {
            (Format::Tiff, Some(Canvas { blocks: Blocks::Cog(pyramid), .. })) => {
                cog::publish(pyramid, provenance, &self.place)
            }
            (Format::Tiff, _) => unreachable!("a .tif is one piece"),
            (format, last) => {
                last.map(Canvas::finish).transpose()?;
                self.check_marker().and_then(|()| match format {
                    Format::Vrt => vrt::publish(self, provenance),
                    _ => zarr::publish(self, provenance),
                })
            }
        };
        published.map_err(|cause| self.failed(cause))
    }

    /// Removes the pieces of a result that will not be published.
    pub fn abandon(&self) {
        if self.is_in_pieces() && self.check_marker().is_ok() {
            let _ = if self.is_in_place() { zarr_in_store::abandon(self) } else { self.folder().remove_all() };
        }
    }
}

impl Canvas {
    /// Takes the pixels of `rect`, which may begin before the result's own first pixel, at `origin`, and reach beyond
    /// the piece. Each pixel of the piece must come once. Memory is least if they come in [this order](Canvas::rank).
    pub fn write<T: bytemuck::Pod>(&mut self, rect: Rect, origin: (u64, u64), values: &[T]) -> Result<(), OutputError> {
        let (top, left) = (origin.0 + self.piece.top, origin.1 + self.piece.left);
        let values: &[u8] = bytemuck::cast_slice(values);
        let pixel_bytes = self.output.product.content.pixel_bytes();
        assert_eq!(values.len(), rect.area() * pixel_bytes, "values for each pixel");
        let Some(part) = rect.intersection(Rect { top, left, ..self.piece }) else { return Ok(()) };
        let mut cut = Vec::new();
        if part != rect {
            cut.resize(part.area() * pixel_bytes, 0);
            rects::copy((values, rect), (&mut cut, part), pixel_bytes);
        }
        let (values, part) =
            (if part == rect { values } else { &cut }, Rect { top: part.top - top, left: part.left - left, ..part });
        let written = match &mut self.blocks {
            Blocks::Cog(pyramid) => pyramid.write(0, part, values),
            Blocks::Zarr(quilt, chunks) => quilt.add(part, values, |block, values| {
                // A node that was frozen meanwhile must not write into a later result.
                self.output.check_marker()?;
                chunks.put(self.piece.top + block.top, self.piece.left + block.left, &values)
            }),
        };
        written.map_err(|cause| self.output.failed(cause))
    }

    /// Sorts the pixels of a piece so that each square of a quadtree is complete before the next begins.
    pub fn rank(row: u64, column: u64) -> u64 {
        (0..32).fold(0, |rank, bit| rank | (row >> bit & 1) << (2 * bit + 1) | (column >> bit & 1) << (2 * bit))
    }

    /// Completes a piece of a result that is [in pieces](Output::is_in_pieces).
    pub fn finish(self) -> Result<(), OutputError> {
        let Canvas { output, piece, blocks } = self;
        match blocks {
            Blocks::Cog(pyramid) => {
                let place = output.folder().join(&vrt::piece_name(piece));
                let written =
                    output.check_marker().and_then(|()| place.put(&mut cog::assemble(pyramid, &Provenance::new())?));
                written.map_err(|cause| output.failed(cause))
            }
            Blocks::Zarr(quilt, _) => {
                assert!(quilt.is_complete(), "a partial result must never be published");
                Ok(())
            }
        }
    }
}
