//! A program whose outputs also say which pixels have no data.
//!
//! The solvers know nothing of holes, and whoever writes the result may not be able to read the input. So a tile's
//! holes are found once, when it first has an output, and ride at the end of that from then on, followed by their
//! length.

use std::sync::Arc;

use bytes::Bytes;
use seamline_model::{Grid, InputError, LABELS_MAX, Label, Needs, Program, Record, Rect, Step, TileId, Tiling, Turn};
use seamline_raster::{Holes, NO_CLASS};

use crate::Map;

pub(crate) struct Masked {
    pub program: Box<dyn Program>,
    pub grid: Arc<dyn Grid>,
    pub tiling: Tiling,
}

/// The solver's own output, and the holes.
fn split(output: &[u8]) -> Option<(&[u8], &[u8])> {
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
        if self.has_holes { split(output).map(|(own, _)| own) } else { Some(output) }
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

    /// A tile's labels, with 255 where there is no data.
    pub fn decode_labels(&self, output: &[u8], tile: Rect) -> Option<Vec<Label>> {
        self.decode(output, tile, NO_CLASS, |own| seamline_grid_labeling::decode_labels(own, tile))
    }

    /// A tile's marginals, with NaN where there is no data.
    pub fn decode_beliefs(&self, output: &[u8], tile: Rect, labels: usize) -> Option<Vec<f32>> {
        self.decode(output, tile, f32::NAN, |own| seamline_grid_marginals::decode_beliefs(own, tile, labels))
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
            let holes = self.holes(turn)?;
            *output = [output, &holes[..], &(holes.len() as u32).to_le_bytes()].concat().into();
        }
        Ok(step)
    }

    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> Bytes {
        self.program.partial_sums(tile, &unmasked(record), inbox)
    }

    fn needs(&self) -> Needs {
        let (needs, holes) = (self.program.needs(), Holes::bytes_max(self.tiling.rect(TileId(0)).area()));
        Needs { output_bytes: needs.output_bytes + (holes + size_of::<u32>()) as u64, ..needs }
    }
}
