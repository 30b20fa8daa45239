//! A result as a Zarr group that xarray, rioxarray and GDAL all open. That takes version 2.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use serde_json::{Map, Value, json};
use zarrs::array::{Array, ArrayBytes, CodecOptions};
use zarrs::storage::ReadableStorageTraits;
use zarrs::storage::store::MemoryStore;

use super::{Content, Output, Product, Provenance, zarr_in_store};
use crate::place::Place;
use crate::rects::interleave;

/// The attribute of the group that says what made it.
const PROVENANCE: &str = "seamline";

/// The names that the result's array may have.
pub(super) const VARIABLES: [&str; 3] = ["labels", "marginals", "confidence"];

/// Compresses the chunks of the result's array.
pub(super) struct ChunkCodec {
    array: Array<MemoryStore>,
    content: Content,
}

/// All of a group but the chunks of the result's array.
pub(super) struct Metadata {
    /// The JSON files, by path, in the order in which to write them.
    pub files: Map<String, Value>,
    /// The one chunk of each coordinate, by path.
    coordinates: Vec<(String, Bytes)>,
}

pub(super) fn variable(content: Content) -> &'static str {
    match content {
        Content::Labels(_) => VARIABLES[0],
        Content::Marginals(_) => VARIABLES[1],
        Content::Confidence => VARIABLES[2],
    }
}

fn array(shape: &[usize], chunks: &[usize], kind: &str, fill: Value) -> Value {
    json!({"zarr_format": 2, "shape": shape, "chunks": chunks, "dtype": kind, "fill_value": fill, "order": "C",
        "compressor": {"id": "zlib", "level": 3}, "filters": null})
}

/// xarray takes the fill value for nodata.
fn result_array(product: &Product) -> Value {
    let &Product { height, width, content, .. } = product;
    let side = product.chunk_side();
    match content {
        Content::Labels(_) => {
            array(&[height, width], &[side, side], "|u1", json!(product.nodata().map(|_| super::NO_CLASS)))
        }
        Content::Marginals(classes) => array(&[classes, height, width], &[classes, side, side], "<f4", json!("NaN")),
        Content::Confidence => array(&[height, width], &[side, side], "<f4", json!("NaN")),
    }
}

fn open(metadata: &Value) -> io::Result<Array<MemoryStore>> {
    Array::new_with_metadata(Arc::new(MemoryStore::new()), "/", serde_json::from_str(&metadata.to_string())?)
        .map_err(io::Error::other)
}

/// A chunk's bytes do not depend on its place, so each is stored as the first of an array in memory.
fn encode(array: &Array<MemoryStore>, values: &[u8]) -> io::Result<Bytes> {
    let memory = Arc::new(MemoryStore::new());
    let first = vec![0; array.dimensionality()];
    let options = CodecOptions::default().with_concurrent_target(1).with_store_empty_chunks(true);
    let stored = array.with_storage(memory.clone()).store_chunk_opt(&first, ArrayBytes::new_flen(values), &options);
    stored.map_err(io::Error::other)?;
    Ok(memory.get(&array.chunk_key(&first)).map_err(io::Error::other)?.expect("it was just stored"))
}

impl ChunkCodec {
    pub fn new(product: &Product) -> io::Result<ChunkCodec> {
        Ok(ChunkCodec { array: open(&result_array(product))?, content: product.content })
    }

    /// Takes a chunk pixel by pixel.
    pub fn encode(&self, values: &[u8]) -> io::Result<Bytes> {
        let Content::Marginals(classes) = self.content else { return encode(&self.array, values) };
        let pixels = values.len() / self.content.pixel_bytes();
        encode(&self.array, &interleave(values, size_of::<f32>(), [classes, pixels, 1], [1, classes, 0]))
    }
}

/// The path within the group of the chunk that begins at this pixel.
pub(super) fn chunk_path(output: &Output, top: u64, left: u64) -> String {
    let side = output.product.chunk_side() as u64;
    let indices = [0, top / side, left / side].map(|index| index.to_string());
    let first = if let Content::Marginals(_) = output.product.content { 0 } else { 1 };
    format!("{}/{}", variable(output.product.content), indices[first..].join(zarr_in_store::separator(output)))
}

/// To replace a store is to remove a whole folder, so it must be one of our own results, or what is left of one.
pub(super) fn check_replaceable(place: &Place) -> Result<(), String> {
    let attributes = place.join(".zattrs").text().map_err(|error| error.to_string())?;
    let attributes = attributes.and_then(|text| serde_json::from_slice::<Value>(&text.bytes).ok());
    let is_replaceable = match place {
        _ if attributes.is_some_and(|attributes| attributes.get(PROVENANCE).is_some()) => true,
        Place::Path(path) => path.read_dir().map_or(!path.exists(), |mut entries| entries.next().is_none()),
        Place::Url(_) => zarr_in_store::are_leftovers(&place.files().map_err(|error| error.to_string())?),
    };
    if is_replaceable { Ok(()) } else { Err("it is there already, and is no result of ours; remove it first".into()) }
}

impl Metadata {
    pub fn new(output: &Output, provenance: &Provenance) -> io::Result<Metadata> {
        let product = &output.product;
        let mut group_attributes = json!({PROVENANCE: provenance});
        if let Place::Url(_) = output.place {
            group_attributes[zarr_in_store::ATTEMPT] = json!(output.attempt);
        }
        let mut files = Map::from_iter([(".zattrs".into(), group_attributes)]);
        let mut chunks = Vec::new();
        for (name, values, attributes) in coordinates(product) {
            let shape = if name == "spatial_ref" { vec![] } else { vec![values.len()] };
            let metadata = array(&shape, &shape, "<f8", json!("NaN"));
            chunks.push((format!("{name}/0"), encode(&open(&metadata)?, bytemuck::cast_slice(&values))?));
            files.extend([(format!("{name}/.zattrs"), attributes), (format!("{name}/.zarray"), metadata)]);
        }
        let name = variable(product.content);
        let mut result = result_array(product);
        result["dimension_separator"] = zarr_in_store::separator(output).into();
        files.extend([(format!("{name}/.zattrs"), attributes(product)), (format!("{name}/.zarray"), result)]);
        files.insert(".zgroup".into(), json!({"zarr_format": 2}));
        files.insert(".zmetadata".into(), json!({"zarr_consolidated_format": 1, "metadata": files}));
        Ok(Metadata { files, coordinates: chunks })
    }

    /// First comes `.zattrs`, by which the rest is known to be ours, and last `.zmetadata`, which readers go by.
    pub fn write(&self, group: &Place) -> io::Result<()> {
        let mut files = self.files.iter().map(|(name, content)| (name.clone(), format!("{content:#}").into()));
        let attributes = files.next();
        for (name, content) in attributes.into_iter().chain(self.coordinates.iter().cloned()).chain(files) {
            let file = group.join(&name);
            file.make_folders()?;
            file.put(&mut &*content)?;
        }
        Ok(())
    }
}

fn attributes(product: &Product) -> Value {
    let dimensions = if let Content::Marginals(_) = product.content { &["class", "y", "x"][..] } else { &["y", "x"] };
    let mut attributes = json!({"_ARRAY_DIMENSIONS": dimensions});
    if product.georef.transform.is_some() || product.georef.to_text().is_some() {
        (attributes["grid_mapping"], attributes["coordinates"]) = (json!("spatial_ref"), json!("spatial_ref"));
    }
    if let Some(crs) = product.georef.to_text() {
        attributes["_CRS"] = match crs.strip_prefix("EPSG:") {
            Some(code) => json!({"url": format!("http://www.opengis.net/def/crs/EPSG/0/{code}")}),
            None => json!({"wkt": crs}),
        };
    }
    if product.legend.names().len() > 0 {
        attributes["class_names"] = product.legend.names().collect();
    }
    if let Content::Labels(classes) = product.content {
        let colours = (0..=255).take(classes).map(|class| product.legend.colour(class));
        attributes["class_values"] = (0..=255).take(classes).map(|class| product.legend.value(class)).collect();
        attributes["class_colors"] =
            colours.map(|[red, green, blue]| format!("#{red:02x}{green:02x}{blue:02x}")).collect();
    }
    attributes
}

/// The centres of the rows and the columns, and CF's grid mapping: each with its values and attributes.
fn coordinates(product: &Product) -> Vec<(&'static str, Vec<f64>, Value)> {
    let (mut all, mut mapping) = (Vec::new(), serde_json::Map::new());
    if let Some([x, across, 0.0, y, 0.0, down]) = product.georef.transform {
        for (name, start, step, count) in [("y", y, down, product.height), ("x", x, across, product.width)] {
            let centres = (0..count).map(|i| start + (i as f64 + 0.5) * step).collect();
            all.push((name, centres, json!({"_ARRAY_DIMENSIONS": [name], "axis": name.to_uppercase()})));
        }
    }
    let transform = product.georef.transform.map(|transform| transform.map(|it| format!("{it:?}")).join(" "));
    mapping.extend(transform.map(|transform| ("GeoTransform".into(), transform.into())));
    mapping.extend(
        product
            .georef
            .to_text()
            .into_iter()
            .flat_map(|crs| ["spatial_ref", "crs_wkt"].map(|key| (key.into(), json!(crs)))),
    );
    if !mapping.is_empty() {
        mapping.insert("_ARRAY_DIMENSIONS".into(), json!([]));
        all.push(("spatial_ref", vec![0.0], mapping.into()));
    }
    all
}
