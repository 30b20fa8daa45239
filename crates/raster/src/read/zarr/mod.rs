//! Zarr, as xarray and rioxarray write it. `zarrs` decodes the chunks.
//!
//! `NAME.zarr` is an array, or a group with one raster in it; `NAME.zarr/VARIABLE` picks one of several. Dimensions go
//! by their names, or else are (classes, y, x).

mod store;
mod variable;

use seamline_model::{InputError, Rect};
use serde_json::Value;
use zarrs::array::{ArrayShardedExt, ArraySubset};

use super::blocks::{Blocks, Decoded, Decoder, Layout};
use super::scratch::Corner;
use super::{Header, Source, Version};
use crate::place::{Moment, Place, Stamp};
use crate::{Georef, Nodata};
use variable::{Variable, metadata, read_json};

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

struct Chunks {
    variable: Variable,
    axes: Axes,
    layout: Layout,
    reading_bytes: u64,
    newest: Option<Moment>,
}

pub(super) fn open(store: &Place, known: Option<&Version>, corner: Corner) -> Result<Source, InputError> {
    let (place, metadata) = find(store)?.ok_or_else(|| Version::missing(store, known))?;
    let mut version = Version::confirm(&place, Stamp::of(&metadata), known)?;
    if known.is_none() {
        version.newest = place.newest().map_err(|why| place.unreadable(why))?;
    }
    let variable = Variable::new(place.clone(), metadata)?;
    let element = variable.element().ok_or_else(|| place.invalid("its values are neither integers nor floats"))?;
    let (shape, names) = (variable.array.shape(), variable.dimensions());
    let axes = Axes::find(shape, &names).ok_or_else(|| {
        place.invalid(format!("it has the shape {shape:?} and the dimensions {names:?}; give it (classes, y, x)"))
    })?;
    let nodata = Nodata::declared(variable.nodata(), element.size() == 1);
    let bands = axes.band.map_or(1, |band| shape[band] as usize);
    let mut header = Header {
        height: shape[axes.y],
        width: shape[axes.x],
        bands,
        is_whole: !element.is_float(),
        has_holes: element.is_float() || nodata != Nodata::Unset,
        ..Header::default()
    };
    header.check(&place)?;
    // An array that is a whole store has no neighbours.
    let is_alone = place.file_name().to_ascii_lowercase().ends_with(".zarr");
    let sibling = |name: &str| match name {
        _ if is_alone || name.is_empty() || name.contains('/') => Ok(None),
        // A coordinate of a type that we do not know is only of no use to us.
        _ => variable
            .sibling(name)
            .or_else(|error| if let InputError::Invalid(_) = error { Ok(None) } else { Err(error) }),
    };
    header.georef = georef(&variable, [&names[axes.y], &names[axes.x]], &header, sibling)?;
    if let Some(classes) = axes.band.map(|band| sibling(&names[band])).transpose()?.flatten() {
        header.names =
            Some(classes).filter(|it| it.array.shape() == [bands as u64]).and_then(|it| it.texts()).unwrap_or_default();
    }

    let first_chunk = || variable.array.chunk_shape(&vec![0; shape.len()]).map_err(|why| place.invalid(why));
    let chunk = variable.array.effective_subchunk_shape().map_or_else(first_chunk, Ok)?;
    let layout = Layout {
        extent: header.extent(),
        bands,
        element,
        block: (chunk[axes.y].get() as usize, chunk[axes.x].get() as usize),
    };
    let values = chunk.iter().fold(1u64, |values, side| values.saturating_mul(side.get()));
    let one_chunk = Layout { bands: 1, block: (1, values as usize), ..layout }.block_bytes(&place)?;
    let reading_bytes = layout.block_bytes(&place)? + 2 * one_chunk;
    let number = |name, default| variable.attribute(name).as_f64().map_or(default, |value| value as f32);
    let scales = vec![[number("scale_factor", 1.0), number("add_offset", 0.0)]; bands];
    let decoder = Chunks { variable, axes, layout, reading_bytes, newest: version.newest };
    Ok(Source { header, scales, version, reading_bytes, values: Box::new(Blocks { place, nodata, corner, decoder }) })
}

/// The array that a name means, and its metadata.
fn find(store: &Place) -> Result<Option<(Place, Value)>, InputError> {
    if let Some(array) = metadata(store)? {
        return Ok(Some((store.clone(), array)));
    }
    let names = match (read_json(&store.join("zarr.json"))?, read_json(&store.join(".zgroup"))?) {
        (None, None) => return Ok(None),
        (group, _) => members(store, group)?,
    };
    let mut arrays = Vec::new();
    for name in names {
        arrays.extend(metadata(&store.join(&name))?.map(|array| (name, array)));
    }
    let rank = |array: &Value| array["shape"].as_array().map_or(0, Vec::len).min(3);
    let most = arrays.iter().map(|(_, array)| rank(array)).max().unwrap_or(0).max(2);
    arrays.retain(|(_, array)| rank(array) == most);
    let names: Vec<_> = arrays.iter().map(|(name, _)| name).collect();
    if names.len() != 1 {
        return Err(store.invalid(format!("it has the rasters {names:?}; name one, as in {}/NAME", store.file_name())));
    }
    Ok(arrays.pop().map(|(name, array)| (store.join(&name), array)))
}

/// The names in a group: from a listing, or where there is none, from its consolidated metadata.
fn members(store: &Place, v3: Option<Value>) -> Result<Vec<String>, InputError> {
    let mut names = store.folders().map_err(|why| store.unreadable(why))?;
    if names.is_empty() {
        let all = match v3 {
            Some(group) => group["consolidated_metadata"].clone(),
            None => read_json(&store.join(".zmetadata"))?.unwrap_or_default(),
        };
        let keys = all["metadata"].as_object().into_iter().flat_map(|members| members.keys());
        let name = |key: &String| key.strip_suffix("/.zarray").unwrap_or(key).to_owned();
        names = keys.map(name).filter(|name| !name.contains('/') && !name.starts_with('.')).collect();
    }
    names.sort();
    Ok(names)
}

impl Axes {
    fn find(shape: &[u64], names: &[String]) -> Option<Axes> {
        let named = |known: &[&str]| names.iter().position(|name| known.contains(&&*name.to_ascii_lowercase()));
        let mut backwards = (0..shape.len()).rev().filter(|&axis| Some(axis) != named(&NAMES_OF_BAND));
        let last_two = backwards.next().and_then(|x| Some((backwards.next()?, x)));
        let (y, x) = named(&NAMES_OF_Y).zip(named(&NAMES_OF_X)).or(last_two)?;
        let mut others = (0..shape.len()).filter(|&axis| axis != y && axis != x && shape[axis] != 1);
        Some(Axes { y, x, band: others.next() }).filter(|_| others.next().is_none())
    }
}

/// Takes the CRS from CF's grid mapping, GDAL's attribute or GeoZarr's, and the transform from the coordinates.
fn georef(
    variable: &Variable,
    [y, x]: [&str; 2],
    header: &Header,
    sibling: impl Fn(&str) -> Result<Option<Variable>, InputError>,
) -> Result<Georef, InputError> {
    let mapping = sibling(variable.attribute("grid_mapping").as_str().unwrap_or("spatial_ref"))?;
    let mapped = |name| mapping.as_ref().and_then(|mapping| mapping.attribute(name).as_str());
    let own = |name| variable.attribute(name).as_str();
    let crs = [
        mapped("crs_wkt"),
        mapped("spatial_ref"),
        variable.attribute("_CRS")["wkt"].as_str(),
        own("proj:code"),
        own("proj:wkt2"),
        own("crs"),
    ];
    let crs = crs.into_iter().flatten().next().map(str::to_owned);

    let numbers =
        |text: &str| text.split_whitespace().map(|it| it.parse().ok()).collect::<Option<Vec<f64>>>()?.try_into().ok();
    let affine = serde_json::from_value(variable.attribute("spatial:transform").clone()).ok();
    let stated =
        mapped("GeoTransform").and_then(numbers).or(affine.map(|[a, b, c, d, e, f]: [f64; 6]| [c, a, b, f, d, e]));
    let spacing = |name| sibling(name)?.map_or(Ok(None), |coordinate| coordinate.spacing());
    let measured = spacing(y)?.zip(spacing(x)?);
    let measured = measured.map(|((y, down), (x, across))| [x - across / 2.0, across, 0.0, y - down / 2.0, 0.0, down]);
    // The stated transform is exact, but it goes stale when an array is sliced.
    let [stated, measured] =
        [stated, measured].map(|transform| Georef { transform, crs: crs.clone(), keys: None }.finite());
    let is_current = stated.transform.is_some() && stated.differs(&measured, header.height, header.width).is_none();
    Ok(if is_current { stated } else { measured })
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
        let mut ranges: Vec<_> = self.variable.array.shape().iter().map(|&side| 0..side).collect();
        (ranges[y], ranges[x]) = (rect.top..rect.bottom(), rect.left..rect.right());
        let values = self.variable.read(&ArraySubset::new_with_ranges(&ranges), self.newest)?;
        let step = |axis: usize| ranges[axis + 1..].iter().map(|range| (range.end - range.start) as usize).product();
        Ok(Decoded { values, steps: [step(y), step(x), band.map_or(1, step)] })
    }
}
