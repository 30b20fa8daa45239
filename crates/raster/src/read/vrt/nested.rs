//! A VRT of VRTs, such as a stack of one mosaic for each band, becomes one VRT of their files.

use std::collections::{BTreeMap, HashMap};

use seamline_io::memory::Reservation;
use seamline_model::InputError;

use super::xml::{self, Piece, Vrt};
use crate::place::{Place, Text};
use crate::{Format, Nodata};

/// A VRT may name itself.
const DEPTH_MAX: usize = 4;

/// Reads VRTs, and hashes the text of each.
#[derive(Default)]
pub(super) struct Reader {
    pub texts: blake3::Hasher,
    /// For all the pieces that have been made. They multiply from level to level.
    pub reservation: Reservation,
    known: HashMap<String, Vec<Piece>>,
}

impl Reader {
    /// The VRT that has this text, with only files for pieces.
    pub fn read(&mut self, text: Text, place: &Place, depth: usize) -> Result<Vrt, InputError> {
        self.texts.update(&text.bytes);
        let fix = "only plain mosaics can be read: warp the files to one grid, and join them with gdalbuildvrt";
        let invalid = |why: &str| place.invalid(format!("{why}; {fix}"));
        let mut vrt = xml::parse(&text.as_str(), place).map_err(|why| invalid(&why))?;
        vrt.header.check(place)?;
        self.reservation.grow(vrt.pieces.iter().map(Piece::bytes).sum(), place)?;
        drop(text);
        for piece in std::mem::take(&mut vrt.pieces) {
            let name = piece.place.to_string();
            if Format::of(&name) != Some(Format::Vrt) {
                vrt.pieces.push(piece);
                continue;
            }
            if depth == DEPTH_MAX {
                return Err(invalid("its VRTs lie too deep in each other"));
            }
            if !self.known.contains_key(&name) {
                let text = piece.place.text()?.ok_or_else(|| piece.place.unreadable("it is not there"))?;
                let inner = self.read(text, &piece.place, depth + 1)?;
                self.known.insert(name.clone(), inner.pieces);
            }
            for seen in self.known[&name].iter().filter_map(|inner| seen_through(inner, &piece)) {
                self.reservation.grow(seen.bytes(), place)?;
                vrt.pieces.push(seen);
            }
        }
        Ok(vrt)
    }
}

/// What an outer VRT's piece shows of one of the inner VRT's own.
fn seen_through(inner: &Piece, outer: &Piece) -> Option<Piece> {
    let shown = outer.in_file(outer.rect).intersection(inner.rect)?;
    // Of two sources for one band, the later lies on top.
    let sources: BTreeMap<usize, usize> = inner.bands.iter().map(|&(from, between)| (between, from)).collect();
    let onward = |&(between, to): &(usize, usize)| Some((*sources.get(&between)?, to));
    Some(Piece {
        place: inner.place.clone(),
        rect: xml::moved(shown, outer.shift.map(|shift| -shift)),
        shift: [0, 1].map(|axis| inner.shift[axis] + outer.shift[axis]),
        nodata: if inner.nodata == Nodata::Unset { outer.nodata } else { inner.nodata },
        bands: Some(outer.bands.iter().filter_map(onward).collect::<Vec<_>>()).filter(|bands| !bands.is_empty())?,
    })
}
