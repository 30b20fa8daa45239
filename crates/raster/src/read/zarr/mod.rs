//! Zarr, as xarray and rioxarray write it. `zarrs` decodes the chunks.
//!
//! `NAME.zarr` is an array, or a group with one raster in it; `NAME.zarr/VARIABLE` picks one of several. Dimensions go
//! by their names, or else are (classes, y, x).

mod bounded;
mod find;
mod georef;
mod store;
mod variable;

use seamline_model::{InputError, Pixels, Rect};
use zarrs::array::ArraySubset;

use super::blocks::{Blocks, Decoded, Decoder, Layout};
use super::scratch::Corner;
use super::{Header, Source, Values, Version};
use crate::Nodata;
use crate::place::{Moment, Place, Stamp};
use variable::Variable;

const NAMES_OF_Y: [&str; 7] = ["y", "northing", "lat", "latitude", "row", "rows", "height"];
const NAMES_OF_X: [&str; 9] = ["x", "easting", "lon", "longitude", "col", "cols", "column", "columns", "width"];
const NAMES_OF_BAND: [&str; 8] = ["band", "bands", "class", "classes", "label", "labels", "channel", "channels"];

/// Which dimension is which. All others have one entry.
#[derive(Clone, Copy)]
struct Axes {
    y: usize,
    x: usize,
    band: Option<usize>,
}

struct Zarr {
    blocks: Blocks<Chunks>,
    nodata: Nodata,
}

struct Chunks {
    /// One with all the bands, or one for each.
    variables: Vec<Variable>,
    axes: Axes,
    layout: Layout,
    reading_bytes: u64,
    newest: Option<Moment>,
}

pub(super) fn open(store: &Place, known: Option<&Version>, corner: Corner) -> Result<Source, InputError> {
    let arrays = find::arrays(store)?;
    let place = arrays.first().ok_or_else(|| Version::missing(store, known))?.0.clone();
    let metadata: Vec<_> = arrays.iter().map(|(_, metadata)| &metadata.value).collect();
    let mut version = Version::confirm(&place, Stamp::of(&metadata), known)?;
    for (array, _) in arrays.iter().filter(|_| known.is_none()) {
        version.newest = version.newest.max(array.newest().map_err(|why| array.unreadable(why))?);
    }
    let variables = arrays.into_iter().map(|(place, metadata)| Variable::new(place, metadata));
    let decoder = Chunks::new(variables.collect::<Result<_, _>>()?, version.newest)?;

    let &Chunks { ref variables, axes, layout: Layout { extent, bands, element, .. }, reading_bytes, .. } = &decoder;
    let (first, dimensions) = (&variables[0], variables[0].dimensions());
    let nodata = Nodata::declared(first.nodata(), element.size() == 1);
    let classes = axes.band.map(|band| first.sibling(&dimensions[band])).transpose()?.flatten();
    let header = Header {
        height: extent.height as u64,
        width: extent.width as u64,
        bands,
        is_whole: !element.is_float(),
        has_holes: element.is_float() || nodata != Nodata::Unset,
        georef: georef::of(first, [&dimensions[axes.y], &dimensions[axes.x]])?,
        names: classes
            .filter(|classes| classes.array.shape() == [bands as u64])
            .and_then(Variable::texts)
            .unwrap_or_default(),
    };
    let scales = variables.iter().map(Variable::scale).cycle().take(bands).collect();
    let values = Box::new(Zarr { blocks: Blocks { place, corner, decoder }, nodata });
    Ok(Source { header, scales, version, reading_bytes, values })
}

impl Values for Zarr {
    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.blocks.read(rect, pixels).map(|()| self.nodata.mark(pixels, self.blocks.decoder.layout.bands))
    }
}

impl Axes {
    fn find(shape: &[u64], names: &[String]) -> Option<Axes> {
        let named = |known: &[&str]| names.iter().position(|name| known.contains(&&*name.to_ascii_lowercase()));
        let unnamed = |axis: &usize| Some(*axis) != named(&NAMES_OF_BAND);
        let before = |end: usize| (0..end).rev().filter(unnamed);
        let after = |start: usize| (start + 1..shape.len()).filter(unnamed);
        // What has no known name goes by its place: y comes just before x, and both come last.
        let (y, x) = match (named(&NAMES_OF_Y), named(&NAMES_OF_X)) {
            (Some(y), Some(x)) => (y, x),
            (Some(y), None) => (y, after(y).chain(before(y)).min_by_key(|&axis| shape[axis] == 1)?),
            (None, Some(x)) => (before(x).chain(after(x)).min_by_key(|&axis| shape[axis] == 1)?, x),
            (None, None) => {
                let x = before(shape.len()).next()?;
                (before(x).next()?, x)
            }
        };
        let mut others = (0..shape.len()).filter(|&axis| axis != y && axis != x && shape[axis] != 1);
        Some(Axes { y, x, band: others.next() }).filter(|_| others.next().is_none())
    }
}

impl Chunks {
    fn new(variables: Vec<Variable>, newest: Option<Moment>) -> Result<Chunks, InputError> {
        let (first, place) = (&variables[0], &variables[0].place);
        let element = first.element().ok_or_else(|| place.invalid("its values are neither integers nor floats"))?;
        let (shape, names, chunk) = (first.array.shape(), first.dimensions(), first.chunk()?);
        let kind = |band: &Variable| {
            (band.array.shape().to_vec(), band.element(), band.chunk().ok(), band.nodata().map(f64::to_bits))
        };
        if let Some(other) = variables.iter().find(|&other| kind(other) != kind(first)) {
            return Err(other.place.invalid("it differs from the first band in size, type or nodata; write all alike"));
        }
        let axes = Axes::find(shape, &names).ok_or_else(|| {
            place.invalid(format!("it has the shape {shape:?} and the dimensions {names:?}; give it (classes, y, x)"))
        })?;
        let bands = axes.band.map_or(variables.len(), |band| shape[band] as usize);
        let size = Header { height: shape[axes.y], width: shape[axes.x], bands, ..Header::default() };
        size.check(place)?;
        let block = (chunk[axes.y] as usize, chunk[axes.x] as usize);
        let layout = Layout { extent: size.extent(), bands, element, block }.check(place)?;
        let chunk_values = chunk.iter().fold(1u64, |values, &side| values.saturating_mul(side));
        let chunk_bytes = Layout { bands: 1, block: (1, chunk_values as usize), ..layout }.check(place)?.block_bytes();
        let packed_bytes = first.packed_bytes_max(layout.block_bytes() / element.size() as u64)?;
        let reading_bytes = packed_bytes.saturating_add(layout.block_bytes() + chunk_bytes);
        Ok(Chunks { variables, axes, layout, reading_bytes, newest })
    }
}

impl Decoder for Chunks {
    fn layout(&self) -> Layout {
        self.layout
    }

    fn reading_bytes(&self) -> u64 {
        self.reading_bytes
    }

    fn decode(&self, rect: Rect) -> Result<Decoded, InputError> {
        let Axes { y, x, band } = self.axes;
        let mut ranges: Vec<_> = self.variables[0].array.shape().iter().map(|&side| 0..side).collect();
        (ranges[y], ranges[x]) = (rect.top..rect.bottom(), rect.left..rect.right());
        let subset = ArraySubset::new_with_ranges(&ranges);
        let mut values = self.variables[0].read(&subset, self.newest)?;
        values.reserve_exact(values.len() * (self.variables.len() - 1));
        for variable in &self.variables[1..] {
            values.append(&mut variable.read(&subset, self.newest)?);
        }
        let step = |axis: usize| ranges[axis + 1..].iter().map(|range| (range.end - range.start) as usize).product();
        Ok(Decoded { values, steps: [step(y), step(x), band.map_or(rect.area(), step)] })
    }
}
