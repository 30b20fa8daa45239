//! A program whose outputs also say which pixels have no data.
//!
//! The solvers know nothing of holes, and whoever writes the result may not be able to read the input. So a tile's
//! holes are found once, when it first has an output, and ride at the end of that from then on, followed by their
//! length. In a job that [merges](crate::merging) small patches, the labels after that follow in the same way.

use std::sync::Arc;

use bytes::Bytes;
use seamline_grid_labeling::{Merged, digest_of_holes, digest_of_void};
use seamline_model::report::Digest;
use seamline_model::{Grid, InputError, LABELS_MAX, Label, Needs, Program, Record, Rect, Step, TileId, Tiling, Turn};
use seamline_raster::{Holes, NO_CLASS};

use crate::Map;

pub(crate) struct Masked {
    pub program: Box<dyn Program>,
    pub grid: Arc<dyn Grid>,
    pub tiling: Tiling,
    /// Puts a tile's holes into the digest in its partial sums.
    pub add_to_digest: fn(&[u8], Digest) -> Bytes,
}

/// Some bytes, with others riding at their end.
pub(crate) fn joined(own: &[u8], rider: &[u8]) -> Bytes {
    [own, rider, &(rider.len() as u32).to_le_bytes()].concat().into()
}

/// An output with its holes, the labels that merging has put in the place of its own, if any, and its account of them.
pub(crate) fn with_merged(output: &[u8], merged: Option<(&[Label], &Merged)>) -> Bytes {
    let rider =
        |(labels, merged)| postcard::to_extend(merged, Vec::from(pack_labels(labels))).expect("it is plain data");
    joined(output, &merged.map_or(Vec::new(), rider))
}

/// The same for a series, with each date's [packed](pack_labels) labels, or nothing where those are the solver's.
pub(crate) fn with_merged_dates(output: &[u8], merged: &[Bytes]) -> Bytes {
    joined(output, &postcard::to_stdvec(merged).expect("it is plain data"))
}

pub(crate) fn pack_labels(labels: &[Label]) -> Bytes {
    zstd::bulk::compress(labels, 1).expect("there is memory").into()
}

pub(crate) fn unpack_labels(packed: &[u8], tile: Rect) -> Option<Vec<Label>> {
    zstd::bulk::decompress(packed, tile.area()).ok().filter(|labels| labels.len() == tile.area())
}

/// Those labels, still compressed, and that account.
fn split_rider(rider: &[u8]) -> Option<(&[u8], &[u8])> {
    rider.split_at_checked(zstd::zstd_safe::find_frame_compressed_size(rider).ok()?)
}

/// The inverse of [`joined`].
pub(crate) fn split(output: &[u8]) -> Option<(&[u8], &[u8])> {
    let (both, length) = output.split_last_chunk()?;
    both.split_at_checked(both.len().checked_sub(u32::from_le_bytes(*length) as usize)?)
}

fn unmasked(record: &Record) -> Record {
    let own = split(&record.output).map_or(0, |(own, _)| own.len());
    Record { output: record.output.slice(..own), ..record.clone() }
}

impl Map {
    /// The solver's own part of a tile's output.
    pub fn unmask<'a>(&self, output: &'a [u8]) -> Option<&'a [u8]> {
        let (output, _) = self.split_merged(output)?;
        if self.has_holes { split(output).map(|(own, _)| own) } else { Some(output) }
    }

    /// What merging has done to the tile whose output this is.
    pub(crate) fn merged(&self, output: &[u8]) -> Merged {
        let account = || postcard::from_bytes(split_rider(self.split_merged(output)?.1)?.1).ok();
        account().unwrap_or_default()
    }

    fn split_merged<'a>(&self, output: &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
        if self.min_pixels.is_empty() { Some((output, &[])) } else { split(output) }
    }

    /// The values of a tile's pixels, as `decode` finds them in the solver's output, and `blank` where there is no
    /// data.
    fn decode<T: Copy>(
        &self,
        output: &[u8],
        tile: Rect,
        blank: T,
        decode: impl FnOnce(&[u8]) -> Option<Vec<T>>,
    ) -> Option<Vec<T>> {
        let (own, holes) = if self.has_holes { split(output)? } else { (output, &[][..]) };
        let mut values = decode(own)?;
        Holes::blank(holes, tile.area(), &mut values, blank).map(|()| values)
    }

    /// Whether the output of a tile says that none of its pixels has data.
    pub(crate) fn is_void(&self, output: &[u8], tile: Rect) -> bool {
        let holes = self.split_merged(output).filter(|_| self.has_holes).and_then(|(output, _)| split(output));
        holes.is_some_and(|(_, holes)| holes == Holes::everywhere(tile.area()))
    }

    /// Whether each pixel of a tile has data.
    pub(crate) fn decode_presence(&self, output: &[u8], tile: Rect) -> Option<Vec<bool>> {
        self.decode(self.split_merged(output)?.0, tile, false, |_| Some(vec![true; tile.area()]))
    }

    /// A tile's labels on one date of a series, with 255 where there is no data.
    pub fn decode_date(&self, output: &[u8], tile: Rect, date: usize) -> Option<Vec<Label>> {
        let (output, merged) = self.split_merged(output)?;
        let dates = if merged.is_empty() { Vec::new() } else { postcard::from_bytes::<Vec<&[u8]>>(merged).ok()? };
        if let Some(packed) = dates.get(date).filter(|packed| !packed.is_empty()) {
            return unpack_labels(packed, tile);
        }
        self.decode(output, tile, NO_CLASS, |own| seamline_series::decode_labels(own, tile, date))
    }

    /// For each pixel of a tile of a series, how many dates there are up to the last whose held map has no label for it.
    pub(crate) fn decode_unlabeled_dates(&self, output: &[u8], tile: Rect) -> Option<Vec<usize>> {
        let dates = self.dates.as_ref()?;
        if dates.held == 0 {
            return Some(vec![0; tile.area()]);
        }
        let pins = seamline_series::decode_pins(self.unmask(output)?, tile, dates.names.len());
        let count =
            |pins: &[bool]| pins.iter().take(dates.held).rposition(|&is_pinned| !is_pinned).map_or(0, |last| last + 1);
        Some(pins.chunks(dates.names.len()).map(count).collect())
    }

    /// A tile's labels, with 255 where there is no data. Those of a series are its last date's.
    pub fn decode_labels(&self, output: &[u8], tile: Rect) -> Option<Vec<Label>> {
        if let Some(dates) = &self.dates {
            return self.decode_date(output, tile, dates.names.len().checked_sub(1)?);
        }
        let (output, merged) = self.split_merged(output)?;
        if !merged.is_empty() {
            return unpack_labels(split_rider(merged)?.0, tile);
        }
        self.decode(output, tile, NO_CLASS, |own| seamline_grid_labeling::decode_labels(own, tile))
    }

    /// A tile's marginals, `depth` for each pixel, with NaN where there is no data.
    pub fn decode_beliefs(&self, output: &[u8], tile: Rect, depth: usize) -> Option<Vec<f32>> {
        self.decode(output, tile, f32::NAN, |own| seamline_grid_marginals::decode_beliefs(own, tile, depth))
    }

    /// The same as a file holds them: if they are the `top` classes and their beliefs, with those classes' codes.
    pub(crate) fn beliefs_to_write(
        &self,
        output: &[u8],
        tile: Rect,
        depth: usize,
        top: Option<usize>,
    ) -> Option<Vec<f32>> {
        let (mut values, codes) = (self.decode_beliefs(output, tile, depth)?, self.legend.code_table());
        let labels = values.chunks_exact_mut(depth).flat_map(|pixel| &mut pixel[..top.unwrap_or(0)]);
        labels.filter(|label| !label.is_nan()).for_each(|label| *label = codes.code(*label as Label).into());
        Some(values)
    }
}

impl Masked {
    fn holes(&self, turn: Turn<'_>) -> Result<Vec<u8>, InputError> {
        if let Some((_, known)) = split(&turn.record.output) {
            return Ok(known.into());
        }
        let holes = Holes::find(&*self.grid, self.tiling.rect(turn.tile))?;
        if !holes.is_empty() && self.grid.shape().labels == LABELS_MAX {
            let why = "has 256 classes, which leaves no label for its pixels without data; fill them, drop a class, \
                       or if they are only probabilities of 0, give --trust-input";
            return Err(InputError::Invalid(format!("{} {why}", self.grid.name())));
        }
        Ok(holes)
    }
}

impl seamline_model::Wrapper for Masked {
    fn inner(&self) -> &dyn Program {
        &*self.program
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        let mut step = self.program.advance(Turn { record: &unmasked(turn.record), ..turn })?;
        if let Some(Record { output, .. }) = step.as_mut().map(|step| &mut step.record)
            && !output.is_empty()
        {
            *output = joined(output, &self.holes(turn)?);
        }
        Ok(step)
    }

    fn effort(&self, turn: Turn<'_>) -> seamline_model::Effort {
        self.program.effort(Turn { record: &unmasked(turn.record), ..turn })
    }

    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> Bytes {
        let (sums, rect) = (self.program.partial_sums(tile, &unmasked(record), inbox), self.tiling.rect(tile));
        let Some((_, holes)) = split(&record.output).filter(|(_, holes)| !holes.is_empty()) else { return sums };
        if holes == Holes::everywhere(rect.area()) {
            return (self.add_to_digest)(&sums, digest_of_void(rect));
        }
        let bits = Holes::bits(holes, rect.area()).expect("a record of this job");
        (self.add_to_digest)(&sums, digest_of_holes(rect, &bits))
    }

    fn needs(&self) -> Needs {
        let (needs, holes) = (self.program.needs(), Holes::bytes_max(self.tiling.rect(TileId(0)).area()));
        Needs { output_bytes: needs.output_bytes + (holes + size_of::<u32>()) as u64, ..needs }
    }
}
