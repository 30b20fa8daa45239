//! A VRT of VRTs, such as a stack of one mosaic for each band, becomes one VRT of their files.

use std::collections::HashMap;

use seamline_model::InputError;

use super::xml::{self, Piece, Vrt};
use crate::place::Place;
use crate::{Format, Nodata};

/// A VRT may name itself.
const DEPTH_MAX: usize = 4;
const PIECES_MAX: usize = 1 << 20;

/// Reads VRTs, and hashes the text of each.
#[derive(Default)]
pub(super) struct Reader {
    pub texts: blake3::Hasher,
    known: HashMap<String, Vec<Piece>>,
}

impl Reader {
    /// The VRT that has this text, with only files for pieces.
    pub fn read(&mut self, text: &[u8], place: &Place, depth: usize) -> Result<Vrt, InputError> {
        self.texts.update(text);
        let fix = "only plain mosaics can be read: warp the files to one grid, and join them with gdalbuildvrt";
        let invalid = |why: &str| place.invalid(format!("{why}; {fix}"));
        let mut vrt = xml::parse(&String::from_utf8_lossy(text), place).map_err(|why| invalid(&why))?;
        vrt.header.check(place)?;
        for piece in std::mem::take(&mut vrt.pieces) {
            let name = piece.place.to_string();
            if Format::of(&name) != Some(Format::Vrt) {
                vrt.pieces.push(piece);
                continue;
            }
            if depth == DEPTH_MAX || vrt.pieces.len() > PIECES_MAX || self.known.len() > PIECES_MAX {
                return Err(invalid("its VRTs lie too deep in each other"));
            }
            if !self.known.contains_key(&name) {
                let text = piece.place.text()?.ok_or_else(|| piece.place.unreadable("it is not there"))?;
                let inner = self.read(&text, &piece.place, depth + 1)?;
                self.known.insert(name.clone(), inner.pieces);
            }
            vrt.pieces.extend(self.known[&name].iter().filter_map(|inner| seen_through(inner, &piece)));
        }
        Ok(vrt)
    }
}

/// What an outer VRT's piece shows of one of the inner VRT's own.
fn seen_through(inner: &Piece, outer: &Piece) -> Option<Piece> {
    let shown = outer.in_file(outer.rect).intersection(inner.rect)?;
    let onward = |&(from, between): &(usize, usize)| {
        outer.bands.iter().filter(move |&&(band, _)| band == between).map(move |&(_, to)| (from, to))
    };
    Some(Piece {
        place: inner.place.clone(),
        rect: xml::moved(shown, outer.shift.map(|shift| -shift)),
        shift: [0, 1].map(|axis| inner.shift[axis] + outer.shift[axis]),
        nodata: if inner.nodata == Nodata::Unset { outer.nodata } else { inner.nodata },
        bands: Some(inner.bands.iter().flat_map(onward).collect::<Vec<_>>()).filter(|bands| !bands.is_empty())?,
    })
}
