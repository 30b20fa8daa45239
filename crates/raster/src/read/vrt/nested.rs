//! A VRT of VRTs, such as a stack of one mosaic for each band, becomes one mosaic of their files.

use std::collections::{BTreeMap, HashMap};

use seamline_model::InputError;
use seamline_store::{Object, Place};

use super::plan::{Alpha, Bands, Demands, Piece, Plan};
use super::stream;
use super::xml::{self, not_plain};
use crate::read::without_links;
use crate::{Format, Nodata};

/// A VRT may name itself.
const DEPTH_MAX: usize = 4;

/// Remembers the inner VRTs that it has read.
#[derive(Default)]
pub(super) struct Reader {
    plans: HashMap<String, Plan>,
    pub inner: Vec<Place>,
}

impl Reader {
    /// The plan of a VRT, with only files for pieces.
    pub fn read(&mut self, vrt: &Object, depth: usize) -> Result<Plan, InputError> {
        let place = &vrt.place;
        for suffix in [".msk", ".MSK"] {
            if place.with_suffix(suffix).open_sidecar()?.is_some() {
                return Err(not_plain(place, "it has a mask beside it"));
            }
        }
        let mut plan = xml::parse(stream::split(vrt)?, place)?;
        let _reserved_for_own = std::mem::take(&mut plan.reservation);
        for piece in std::mem::take(&mut plan.pieces) {
            let name = piece.place.to_string();
            if Format::of(&name) != Some(Format::Vrt) {
                plan.push(piece, place)?;
                continue;
            }
            if depth == DEPTH_MAX {
                return Err(not_plain(place, "its VRTs lie too deep in each other"));
            }
            if !self.plans.contains_key(&name) {
                // Its files lie beside the real one.
                let inner = without_links(piece.place.clone())?
                    .open()?
                    .ok_or_else(|| piece.place.unreadable("it is not there"))?;
                let inner = self.read(&inner, depth + 1)?;
                self.plans.insert(name.clone(), inner);
                self.inner.push(piece.place.clone());
            }
            let inner = &self.plans[&name];
            for (from, to) in piece.bands.iter() {
                if let Some(name) = inner.header.names.get(from).filter(|_| plan.header.names[to].is_empty()) {
                    plan.header.names[to] = name.clone();
                }
            }
            for own in &inner.pieces {
                let Some(seen) = seen_through(own, inner, &piece).map_err(|why| not_plain(place, why))? else {
                    continue;
                };
                plan.push(seen, place)?;
            }
        }
        Ok(plan)
    }
}

/// What an outer VRT's piece shows of one of the pieces in the inner VRT's `plan`.
fn seen_through(inner: &Piece, plan: &Plan, outer: &Piece) -> Result<Option<Piece>, &'static str> {
    let Some(rect) = outer.in_mosaic(inner.rect) else { return Ok(None) };
    // Of two sources for one band, the later lies on top.
    let sources: BTreeMap<usize, usize> = inner.bands.iter().map(|(from, between)| (between, from)).collect();
    if outer.bands.iter().any(|(between, _)| between >= plan.header.bands) {
        return Err("it shows a band that is the mask of another VRT, or that is not there");
    }
    let bands: Bands = outer.bands.iter().filter_map(|(between, to)| Some((*sources.get(&between)?, to))).collect();
    if bands.count() == 0 {
        return Ok(None);
    }
    let alpha_band = match outer.demands.alpha_band.filter(|&band| band < plan.header.bands) {
        Some(band) => Some(*sources.get(&band).ok_or("it makes a mask of another file")?),
        None => inner.demands.alpha_band,
    };
    let types = [&inner.demands.types[..], &outer.demands.types].concat();
    let nodata = [outer.nodata, plan.nodata].into_iter().try_fold(inner.nodata, Nodata::and);
    Ok(Some(Piece {
        place: inner.place.clone(),
        stamp: None,
        number: 0,
        selection: None,
        change_times: None,
        rect,
        shift: [0, 1].map(|axis| inner.shift[axis] + outer.shift[axis]),
        nodata: nodata.ok_or("it and the VRTs within it have more than three nodata values")?,
        bands,
        alpha: Alpha::Nothing,
        demands: Demands { uses_mask: inner.demands.uses_mask || outer.demands.uses_mask, alpha_band, types },
    }))
}
