//! Rasters on other grids than the map's, which are resampled as they are read.
//!
//! A [`Warp`] is a stack of *layers*. Each is an ordinary raster on a grid of its own, with a [lattice] that says where
//! the map's pixels lie in that. The files of a mosaic that share a grid are one layer, so no seam shows between them.
//! What is settled about a raster, such as its bands and which pixels are holes, is settled for each layer before it is
//! resampled. journal/resampling-as-it-is-read.md has the reasons.

mod coarse;
pub(super) mod fitting;
mod lattice;
mod painting;
mod pinning;
mod reader;
mod shares;
mod signs;

use std::sync::Arc;

use seamline_io::CodeTable;
use seamline_model::{InputError, Rect, UNLABELED};
use seamline_store::{Place, Stamp};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::stamps::Stamps;
use super::{Header, Raster, Source, TILE_SIDE, Version};
use crate::{BandOrder, ClassNames, Coverage, Georef, Inputs, manifest, rects, side_by_side};
use fitting::Fitted;
use lattice::Lattice;
pub(super) use lattice::limits_of;
use reader::{Reader, WINDOW_BYTES_MAX};

const LAYERS_AT_ONCE: usize = 8;

/// How a pixel gets its value.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Method {
    /// For codes of classes.
    Nearest,
    /// It averages finer pixels too, as GDAL's does.
    Bilinear,
    /// The nearest pixel, or any [pin](pinning) that would else be lost.
    Pins { is_255_free: bool },
}

/// Whether this value, in a raster of pins, leaves its pixel free.
pub(crate) fn is_free_of_pins(value: f32, is_255_free: bool) -> bool {
    value < 0.0 || value == f32::from(CodeTable::WIDE_NODATA) || (is_255_free && value == f32::from(UNLABELED))
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Warp {
    /// The map's rows and columns.
    size: [u64; 2],
    georef: Georef,
    method: Method,
    /// Later ones lie on top.
    layers: Vec<Layer>,
    /// Whether every pixel of the map lies in a layer.
    is_covered: bool,
    holds_logits: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Layer {
    raster: Raster,
    lattice: Lattice,
    /// For the record.
    datum_change: Option<String>,
}

/// The pixels of a source that some of a map's take in. Without any it is one pixel, and if the two do not fit, all.
pub(super) fn window_in(source: &Header, grid: &Header, rect: Rect) -> Option<Rect> {
    let fitted = fitting::fit(source, grid, Method::Bilinear).ok()?;
    Some(fitted.lattice.window(rect, source.extent()).unwrap_or(Rect { top: 0, left: 0, height: 1, width: 1 }))
}

impl Layer {
    fn covers(&self, extent: Rect) -> bool {
        let Header { height, width, .. } = self.raster.header;
        let is_inside = |patch: &&lattice::Patch| {
            let [least, most] = patch.plane(patch.rect).limits();
            least[0] >= 0.0 && least[1] >= 0.0 && most[0] < height as f64 && most[1] < width as f64
        };
        let mut inside = Vec::from_iter(self.lattice.0.iter().filter(is_inside).map(|patch| patch.rect));
        inside.dedup();
        inside.into_iter().map(Rect::area).sum::<usize>() == extent.area()
    }
}

impl Warp {
    /// The raster at a place that these layers make on a grid. Those that do not show are left out, which may be all.
    pub fn raster(
        place: &Place,
        rasters: Vec<Raster>,
        grid: &Header,
        method: Method,
    ) -> Result<Option<Raster>, InputError> {
        let fit = |raster: &Raster| fitting::fit(&raster.header, grid, method).map_err(|why| place.invalid(why));
        let fitted = side_by_side(&rasters, LAYERS_AT_ONCE, fit)?;
        let layer = |(raster, Fitted { lattice, datum_change })| Layer { raster, lattice, datum_change };
        let layers = Vec::from_iter(rasters.into_iter().zip(fitted).map(layer).filter(|it| !it.lattice.0.is_empty()));
        let is_covered = layers.iter().any(|layer| layer.covers(grid.extent()));
        let (size, georef) = ([grid.height, grid.width], grid.georef.clone());
        let warp = Warp { size, georef, method, layers, is_covered, holds_logits: false };
        (!warp.layers.is_empty()).then(|| warp.into_raster(place.clone())).transpose()
    }

    fn into_raster(self, place: Place) -> Result<Raster, InputError> {
        self.check(&place)?;
        let (header, rasters) = (self.header(), || self.layers.iter().map(|layer| &layer.raster));
        let (mut order, mut classes) = (BandOrder::default(), ClassNames::default());
        for (number, raster) in rasters().enumerate() {
            let name = format!("the files on its grid {}", number + 1);
            order.add(&name, &raster.header.names).map_err(|why| place.invalid(why))?;
            let joined = classes.join_part(&raster.header.doubts.classes);
            joined.map_err(|why| place.invalid(format!("{why}; give only maps that code their classes alike")))?;
        }
        let stamps = Vec::from_iter(self.layers.iter().map(|layer| (layer.raster.version.stamp, &layer.lattice)));
        let block_pixels = TILE_SIDE * TILE_SIDE;
        let own_bytes = 3 * WINDOW_BYTES_MAX + block_pixels * header.bands;
        Ok(Raster {
            reading_bytes: rasters()
                .map(|raster| raster.reading_bytes)
                .fold(0, u64::max)
                .saturating_add(own_bytes as u64),
            stored_bytes: rasters().map(|raster| raster.stored_bytes).fold(0, u64::saturating_add),
            block_pixels: block_pixels as u64,
            passing_bytes: 0,
            fetching: None,
            has_many_strips: false,
            bands: None,
            view: Default::default(),
            stated: Default::default(),
            allows_flags: false,
            lookups: None,
            is_unpinned: false,
            version: Version { warp: Some(self.clone().into()), ..Version::new(Stamp::of(&(self.size, stamps))) },
            place,
            header,
        })
    }

    /// A description may come over the network.
    fn check(&self, place: &Place) -> Result<(), InputError> {
        let first = &self.layers.first().ok_or_else(|| manifest::damaged(place))?.raster.header;
        let header = self.header();
        header.check(place)?;
        for Layer { raster, lattice, .. } in &self.layers {
            if raster.version.warp.is_some() || !lattice.0.iter().all(|patch| patch.is_sound(header.extent())) {
                return Err(manifest::damaged(place));
            }
            raster.header.check(place)?;
            if (raster.header.bands, raster.header.is_byte) != (first.bands, first.is_byte) {
                return Err(place.invalid("its files differ in their bands or masks; give only files that are alike"));
            }
        }
        Ok(())
    }

    fn header(&self) -> Header {
        let mut header = self.layers[0].raster.header.clone();
        for Header { has_holes, is_wide, names, doubts, .. } in self.layers.iter().map(|layer| &layer.raster.header) {
            header.has_holes |= has_holes;
            header.is_wide |= is_wide;
            if header.names.is_empty() {
                header.names.clone_from(names);
            }
            // They were compared when it was described.
            _ = header.doubts.classes.join_part(&doubts.classes);
            header.doubts.has_unordered_palette |= doubts.has_unordered_palette;
        }
        header.has_holes |= !self.is_covered;
        // The means of booleans are probabilities that no byte holds.
        header.is_byte &= !(self.method == Method::Bilinear && self.layers[0].raster.view.is_unrounded);
        Header { height: self.size[0], width: self.size[1], georef: self.georef.clone(), ..header }
    }

    pub fn open(self: &Arc<Warp>, place: &Place, version: &Version) -> Result<Source, InputError> {
        self.check(place)?;
        let reader = Reader::new(self.clone())?;
        Ok(Source {
            header: self.header(),
            scales: reader.scales()?,
            version: version.clone(),
            reading_bytes: 0,
            stored_bytes: 0,
            block_pixels: 0,
            values: Box::new(reader),
        })
    }

    /// The rasters on their own grids.
    fn rasters(&self) -> impl Iterator<Item = &Raster> {
        self.layers.iter().map(|layer| &layer.raster)
    }

    pub fn inputs(&self) -> Inputs {
        self.rasters().map(Raster::inputs).collect()
    }

    pub fn coverage(&self) -> Coverage {
        let extent = Rect { top: 0, left: 0, height: self.size[0] as usize, width: self.size[1] as usize };
        let (side, mut cells) = (Coverage::side_for(extent), Vec::new());
        for Layer { raster, lattice, .. } in &self.layers {
            let (own, own_extent) = (raster.coverage(), raster.header.extent());
            for patch in &lattice.0 {
                let has_data =
                    |&cell: &Rect| patch.window(cell, own_extent).is_some_and(|window| own.share(window) > 0.0);
                cells.extend(rects::parts(patch.shown, side, side).filter(has_data));
            }
        }
        Coverage::of(extent, cells.into_iter())
    }

    /// Those that `of_layer` gives, moved onto the map. Each also covers how its pixels get there.
    pub fn stamps(&self, of_layer: fn(&Raster) -> Result<Stamps, InputError>) -> Result<Stamps, InputError> {
        let mut parts = Vec::new();
        for (number, Layer { raster, lattice, .. }) in self.layers.iter().enumerate() {
            let extent = raster.header.extent();
            let placed = |patch: &'_ lattice::Patch| Some((patch.window(patch.shown, extent)?, way(number, patch)));
            let patches = Vec::from_iter(lattice.0.iter().filter_map(|patch| Some((patch, placed(patch)?))));
            for (rect, stamp) in of_layer(raster)?.iter() {
                seamline_io::pulse::beat();
                let near = patches.iter().filter(|(_, (window, _))| window.intersection(rect).is_some());
                let stamp = u64::from(Stamp::of(&(rect, stamp)));
                parts.extend(near.filter_map(|(patch, (_, way))| Some((patch.showing(rect)?, stamp ^ way))));
            }
        }
        Ok(Stamps::of_parts(parts))
    }

    /// The [way] of each patch, with the pixels that it shows.
    pub fn ways(&self) -> impl Iterator<Item = (Rect, u64)> {
        let layers = self.layers.iter().enumerate();
        layers.flat_map(|(number, layer)| layer.lattice.0.iter().map(move |patch| (patch.shown, way(number, patch))))
    }

    /// The pixels that take in any of the same pixels of a layer as these do.
    pub fn spread(&self, rect: Rect) -> impl Iterator<Item = Rect> {
        self.layers.iter().flat_map(move |Layer { raster, lattice, .. }| {
            let patches = || lattice.0.iter();
            let windows =
                patches().filter_map(move |patch| patch.window(patch.rect.intersection(rect)?, raster.header.extent()));
            windows.flat_map(move |window| patches().filter_map(move |patch| patch.showing(window)))
        })
    }
}

/// Stands for all but its files that decides what a patch of the layer with this number adds to the map.
fn way(number: usize, patch: &lattice::Patch) -> u64 {
    Stamp::of(&(number, patch.rect, patch.nodes, patch.reach)).into()
}

impl Raster {
    /// Whether it is read through a lattice, if only to give it another extent.
    pub(crate) fn is_warped(&self) -> bool {
        self.version.warp.is_some()
    }

    /// Its layers if it is warped, and else itself.
    pub(crate) fn on_own_grids(&self) -> impl Iterator<Item = &Raster> {
        self.version.warp.iter().flat_map(|warp| warp.rasters()).chain(Some(self).filter(|it| !it.is_warped()))
    }

    /// A warped raster in which each layer has been settled by itself, as logits or not. `settle` is also given the
    /// layer's part of a window.
    pub(crate) fn with_each_layer(
        self,
        holds_logits: bool,
        window: Option<Rect>,
        settle: &(dyn Fn(Raster, Option<Rect>) -> Result<Raster, InputError> + Sync),
    ) -> Result<Raster, InputError> {
        let mut warp = Arc::unwrap_or_clone(self.version.warp.expect("it is warped"));
        let settled = side_by_side(&warp.layers, LAYERS_AT_ONCE, |Layer { raster, lattice, .. }| {
            settle(raster.clone(), window.and_then(|window| lattice.window(window, raster.header.extent())))
        })?;
        warp.layers.iter_mut().zip(settled).for_each(|(layer, raster)| layer.raster = raster);
        Warp { holds_logits, ..warp }.into_raster(self.place)
    }

    /// All the pixels of a map's grid that would take in some of its own.
    pub fn reach_on(&self, grid: &Header) -> Result<Rect, InputError> {
        let is_placed = self.header.is_placed() && grid.is_placed();
        let fitted = is_placed.then(|| fitting::fit(&self.header, grid, Method::Bilinear)).transpose();
        let patches = fitted.map_err(|why| self.place.invalid(why))?.into_iter().flat_map(|fitted| fitted.lattice.0);
        let outside = || self.place.invalid("it lies wholly outside the map; check that the two belong together");
        lattice::hull(patches.map(|patch| patch.shown)).ok_or_else(outside)
    }

    /// The grid that it is resampled to and the method, for the record. `None` if all its pixels are read as they are.
    pub fn resampling(&self) -> Option<Value> {
        let warp = self.version.warp.as_ref()?;
        let grid =
            Header { height: warp.size[0], width: warp.size[1], georef: warp.georef.clone(), ..Header::default() };
        if warp.rasters().all(|raster| grid.corner_of(&raster.header).is_ok()) {
            return None;
        }
        let datum_changes = std::collections::BTreeSet::from_iter(warp.layers.iter().flat_map(|it| &it.datum_change));
        Some(json!({
            "method": warp.method,
            "crs": grid.georef.to_text(),
            "transform": grid.georef.transform,
            "shape": warp.size,
            "datum_changes": datum_changes,
        }))
    }
}
