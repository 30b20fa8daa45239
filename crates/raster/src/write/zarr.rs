//! A result as a Zarr group that xarray, rioxarray and GDAL all open. That takes version 2.

use std::io;
use std::path::Path;
use std::sync::Arc;

use seamline_io::access;
use serde_json::{Value, json};
use zarrs::array::{Array, ArrayBytes, CodecOptions};
use zarrs::storage::ReadableStorageTraits;
use zarrs::storage::store::MemoryStore;

use super::{Content, Output, Product, Provenance, zarr_in_store};
use crate::place::Place;
use crate::rects::interleave;

/// The attribute of the group that says what made it.
pub(super) const PROVENANCE: &str = "seamline";

/// Encodes the chunks of one array and puts them in its folder.
pub(super) struct Chunks {
    folder: Place,
    array: Array<MemoryStore>,
    content: Content,
}

pub(super) fn variable(content: Content) -> &'static str {
    match content {
        Content::Labels(_) => "labels",
        Content::Marginals(_) => "marginals",
        Content::Confidence => "confidence",
    }
}

fn array(shape: &[usize], chunks: &[usize], kind: &str, fill: Value) -> Value {
    json!({"zarr_format": 2, "shape": shape, "chunks": chunks, "dtype": kind, "fill_value": fill, "order": "C",
        "compressor": {"id": "zlib", "level": 3}, "filters": null})
}

/// xarray takes the fill value for nodata.
fn result_array(output: &Output) -> Value {
    let product = &output.product;
    let (&Product { height, width, content, .. }, side) = (product, product.content.block());
    let mut array = match content {
        Content::Labels(_) => {
            array(&[height, width], &[side, side], "|u1", json!(product.nodata().map(|_| super::NO_CLASS)))
        }
        Content::Marginals(classes) => array(&[classes, height, width], &[classes, side, side], "<f4", json!("NaN")),
        Content::Confidence => array(&[height, width], &[side, side], "<f4", json!("NaN")),
    };
    array["dimension_separator"] = zarr_in_store::separator(output).into();
    array
}

fn encoder(metadata: &Value) -> io::Result<Array<MemoryStore>> {
    Array::new_with_metadata(Arc::new(MemoryStore::new()), "/", serde_json::from_str(&metadata.to_string())?)
        .map_err(io::Error::other)
}

fn put_chunk(folder: &Place, array: &Array<MemoryStore>, indices: &[u64], values: &[u8]) -> io::Result<()> {
    let (memory, key) = (Arc::new(MemoryStore::new()), array.chunk_key(indices));
    let options = CodecOptions::default().with_concurrent_target(1).with_store_empty_chunks(true);
    let stored = array.with_storage(memory.clone()).store_chunk_opt(indices, ArrayBytes::new_flen(values), &options);
    stored.map_err(io::Error::other)?;
    folder.join(key.as_str()).put(&mut &*memory.get(&key).map_err(io::Error::other)?.expect("it was just stored"))
}

impl Chunks {
    pub fn new(output: &Output) -> io::Result<Chunks> {
        let content = output.product.content;
        Ok(Chunks { folder: output.folder().join(variable(content)), array: encoder(&result_array(output))?, content })
    }

    /// Writes the block that begins at this pixel.
    pub fn put(&self, top: u64, left: u64, values: &[u8]) -> io::Result<()> {
        let side = self.content.block();
        let indices = [0, top / side as u64, left / side as u64];
        let Content::Marginals(classes) = self.content else {
            return put_chunk(&self.folder, &self.array, &indices[1..], values);
        };
        let planes = interleave(values, size_of::<f32>(), [classes, side * side, 1], [1, classes, 0]);
        put_chunk(&self.folder, &self.array, &indices, &planes)
    }
}

/// To replace a store is to remove a whole folder, so it must be one of our own results, or what is left of one.
pub(super) fn check_replaceable(place: &Place) -> Result<(), String> {
    let attributes = place.join(".zattrs").text().map_err(|error| error.to_string())?;
    let attributes = attributes.and_then(|text| serde_json::from_slice::<Value>(&text.bytes).ok());
    let is_ours = attributes.is_some_and(|attributes| attributes.get(PROVENANCE).is_some());
    let is_taken = match place {
        Place::Path(path) => path.read_dir().map_or(path.exists(), |mut entries| entries.next().is_some()),
        Place::Url(_) => place.newest().map_err(|error| error.to_string())?.is_some(),
    };
    if is_ours || !is_taken {
        Ok(())
    } else {
        Err("it is there already, and is no result of ours; remove it first".into())
    }
}

pub(super) fn publish(output: &Output, provenance: &Provenance) -> io::Result<()> {
    let (group, product, mut files) = (output.folder(), &output.product, serde_json::Map::new());
    let mut axes = Vec::new();
    for (name, values, attributes) in coordinates(product) {
        let shape = if name == "spatial_ref" { vec![] } else { vec![values.len()] };
        let metadata = array(&shape, &shape, "<f8", json!("NaN"));
        axes.push((group.join(name), encoder(&metadata)?, values));
        files.extend([(format!("{name}/.zattrs"), attributes), (format!("{name}/.zarray"), metadata)]);
    }
    let name = variable(product.content);
    files.extend([(format!("{name}/.zattrs"), attributes(product)), (format!("{name}/.zarray"), result_array(output))]);
    files.extend([(".zattrs".into(), json!({PROVENANCE: provenance})), (".zgroup".into(), json!({"zarr_format": 2}))]);
    files.insert(".zmetadata".into(), json!({"zarr_consolidated_format": 1, "metadata": files}));
    let write = || {
        axes.iter().try_for_each(|(folder, array, values)| {
            put_chunk(folder, array, &vec![0; array.dimensionality()], bytemuck::cast_slice(values))
        })?;
        files.iter().try_for_each(|(name, content)| group.join(name).put(&mut format!("{content:#}").as_bytes()))
    };
    match (&group, &output.place) {
        (Place::Path(new), Place::Path(old)) => {
            write()?;
            check_replaceable(&output.place).map_err(io::Error::other)?;
            output.marker().remove()?;
            swap(&access::to_write(new)?, &access::to_write(old)?)
        }
        _ => zarr_in_store::publish(output, &files, write),
    }
}

/// Puts one folder in the place of another: in one step, where the file system can.
fn swap(new: &Path, old: &Path) -> io::Result<()> {
    use rustix::fs::{CWD, RenameFlags, renameat_with};
    let aside = new.with_extension("old");
    if renameat_with(CWD, new, CWD, old, RenameFlags::EXCHANGE).is_err() {
        if old.exists() {
            std::fs::rename(old, &aside)?;
        }
        std::fs::rename(new, old)?;
    }
    let _ = std::fs::File::open(old.parent().unwrap_or(old)).and_then(|folder| folder.sync_all());
    let _ = [new, &aside].map(std::fs::remove_dir_all);
    Ok(())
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
