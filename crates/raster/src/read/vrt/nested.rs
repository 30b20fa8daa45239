//! A VRT of VRTs, such as a stack of one mosaic for each band, becomes one mosaic of their files.

use std::collections::{BTreeMap, HashMap};

use seamline_model::InputError;

use super::plan::{Bands, Piece, Plan};
use super::{stream, xml};
use crate::place::{Object, Place};
use crate::{Format, Nodata};

/// A VRT may name itself.
const DEPTH_MAX: usize = 4;

/// Remembers the VRTs that it has read, by their names.
#[derive(Default)]
pub(super) struct Reader(HashMap<String, Plan>);

impl Reader {
    /// The plan of a VRT, with only files for pieces.
    pub fn read(&mut self, vrt: &Object, depth: usize) -> Result<Plan, InputError> {
        let place = &vrt.place;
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
            if !self.0.contains_key(&name) {
                let inner = piece.place.open()?.ok_or_else(|| piece.place.unreadable("it is not there"))?;
                let inner = self.read(&inner, depth + 1)?;
                self.0.insert(name.clone(), inner);
            }
            for seen in self.0[&name].pieces.iter().filter_map(|inner| seen_through(inner, &piece)) {
                plan.push(seen, place)?;
            }
        }
        Ok(plan)
    }
}

/// The error for a VRT that asks more of us than to lay pixels side by side. GDAL can do whatever it asks.
pub(super) fn not_plain(vrt: &Place, why: &str) -> InputError {
    vrt.invalid(format!("{why}, and only plain mosaics can be read; {}", vrt.how_to_convert()))
}

/// What an outer VRT's piece shows of one of the inner VRT's own.
fn seen_through(inner: &Piece, outer: &Piece) -> Option<Piece> {
    let rect = outer.in_mosaic(inner.rect)?;
    // Of two sources for one band, the later lies on top.
    let sources: BTreeMap<usize, usize> = inner.bands.iter().map(|(from, between)| (between, from)).collect();
    let bands: Bands = outer.bands.iter().filter_map(|(between, to)| Some((*sources.get(&between)?, to))).collect();
    (bands.count() > 0).then(|| Piece {
        place: inner.place.clone(),
        stamp: None,
        rect,
        shift: [0, 1].map(|axis| inner.shift[axis] + outer.shift[axis]),
        nodata: if inner.nodata == Nodata::Unset { outer.nodata } else { inner.nodata },
        bands,
    })
}
