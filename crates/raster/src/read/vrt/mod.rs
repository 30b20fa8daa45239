//! A mosaic of GeoTIFFs. Each is checked once, and after that opened only by the machines that read from it.

mod nested;
mod xml;

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex};

use seamline_io::memory::Reservation;
use seamline_model::{InputError, Pixels, Rect};

use super::scratch::Corner;
use super::{Header, Source, Values, Version};
use crate::model::STRIPE_VALUES;
use crate::place::{Place, Stamp};
use crate::{Format, Georef, Nodata, rects, side_by_side};
use xml::{Piece, Vrt};

/// The files that one mosaic keeps open, unless a pixel needs more.
const OPEN_MAX: usize = 48;

/// The files that are checked at a time. Most of that is waiting.
const CHECKS_AT_ONCE: usize = 16;

/// The index has at most this many cells along a side.
const CELLS_ALONG_MAX: usize = 128;

struct Mosaic {
    bands: usize,
    nodata: Nodata,
    pieces: Vec<Piece>,
    stamps: Vec<Stamp>,
    /// The side of a cell, and the pieces that touch each, by its first row and column.
    cell: usize,
    index: HashMap<(u64, u64), Vec<usize>>,
    corner: Corner,
    _reservation: Reservation,
    /// The pieces that were read last, newest first.
    open: Mutex<VecDeque<(usize, Arc<Source>)>>,
}

pub(super) fn open(place: &Place, known: Option<&Version>, corner: Corner) -> Result<Source, InputError> {
    let text = place.text()?.ok_or_else(|| Version::missing(place, known))?;
    let mut reader = nested::Reader::default();
    let Vrt { mut header, scales, nodata, pieces } = reader.read(text, place, 0)?;
    let mut version = Version::confirm(place, Stamp::of(reader.texts.finalize().as_bytes()), known)?;

    // A VRT of one file is the usual way to give that a georeference.
    let is_one_file = pieces.iter().all(|piece| piece.place == pieces[0].place);
    let mut reading_bytes = 0;
    if known.is_none() {
        let check = |piece: &Piece| {
            let file = open_piece(piece, None, corner.clone())?;
            check_piece(piece, &file.header, place, Some(&header.georef).filter(|_| !is_one_file))?;
            // A file may have far more bands than the mosaic takes of it, and all are read.
            let pixels = STRIPE_VALUES / header.bands;
            Ok::<_, InputError>((
                file.version.stamp,
                file.reading_bytes.saturating_add(file.header.pixels_bytes(pixels)),
            ))
        };
        let checked = side_by_side(&pieces, CHECKS_AT_ONCE, check)?;
        reading_bytes = checked.iter().map(|&(_, bytes)| bytes).max().unwrap_or(0);
        version.parts = checked.into_iter().map(|(stamp, _)| stamp).collect();
    } else if version.parts.len() != pieces.len() {
        return Err(place.changed());
    }

    let (cell, mut index) =
        (header.height.max(header.width) as usize / CELLS_ALONG_MAX + 1024, HashMap::<_, Vec<_>>::new());
    let mut reservation = reader.reservation;
    for (number, piece) in pieces.iter().enumerate() {
        reservation.grow((rects::cells(piece.rect, cell, cell).count() * 2 * size_of::<usize>()) as u64, place)?;
        rects::cells(piece.rect, cell, cell)
            .for_each(|cell| index.entry((cell.top, cell.left)).or_default().push(number));
    }
    let (bands, stamps) = (header.bands, version.parts.clone());
    let mosaic = Mosaic {
        bands,
        nodata,
        pieces,
        stamps,
        cell,
        index,
        corner,
        _reservation: reservation,
        open: Mutex::default(),
    };
    // Keys say a CRS exactly to the GeoTIFF that we write. This also shows early if a machine lacks the files.
    if !mosaic.pieces.is_empty() {
        let first = &mosaic.file(0)?.header.georef;
        header.georef.keys =
            first.keys.clone().filter(|_| header.georef.crs.is_some() && header.georef.crs_differs(first).is_none());
    }
    Ok(Source { header, scales, version, reading_bytes, values: Box::new(mosaic) })
}

fn open_piece(piece: &Piece, stamp: Option<Stamp>, corner: Corner) -> Result<Source, InputError> {
    if Format::of(&piece.place.to_string()).is_some_and(|format| format != Format::Tiff) {
        return Err(piece.place.invalid("only GeoTIFFs and VRTs can be part of a mosaic; convert it"));
    }
    let known = stamp.map(|stamp| Version { stamp, parts: Vec::new(), newest: None });
    Source::open(&piece.place, known.as_ref(), corner)
}

fn check_piece(piece: &Piece, file: &Header, place: &Place, grid: Option<&Georef>) -> Result<(), InputError> {
    let name = &piece.place;
    if let Some((band, _)) = piece.bands.iter().find(|(band, _)| *band >= file.bands) {
        return Err(place.invalid(format!(
            "it asks for band {} of {name}, which has {}; build it again",
            band + 1,
            file.bands
        )));
    }
    let (Rect { top, left, height, width }, window) = (piece.rect, piece.in_file(piece.rect));
    let own = file.georef.window(window.top, window.left);
    match grid.and_then(|grid| grid.window(top, left).differs(&own, height as u64, width as u64)) {
        Some(why) => {
            Err(place.invalid(format!("{name} is on a different grid: {why}; warp it, and build the VRT again")))
        }
        None => Ok(()),
    }
}

impl Mosaic {
    fn file(&self, piece: usize) -> Result<Arc<Source>, InputError> {
        let found = self.open.lock().unwrap().iter().find(|(open, _)| *open == piece).map(|(_, file)| file.clone());
        let file = match found {
            Some(file) => file,
            None => Arc::new(open_piece(&self.pieces[piece], Some(self.stamps[piece]), self.corner.file(piece))?),
        };
        let mut open = self.open.lock().unwrap();
        open.retain(|(open, _)| *open != piece);
        open.push_front((piece, file.clone()));
        open.truncate(OPEN_MAX.max(2 * self.bands / self.pieces[piece].bands.len()));
        Ok(file)
    }

    /// The pieces that may touch `rect`, from the lowest up.
    fn near(&self, rect: Rect) -> Vec<usize> {
        let cells = rects::cells(rect, self.cell, self.cell).filter_map(|cell| self.index.get(&(cell.top, cell.left)));
        let mut near: Vec<_> = cells.flatten().copied().collect();
        near.sort_unstable();
        near.dedup();
        near
    }

    /// Lays a piece's valid pixels over those that are there.
    fn paint(&self, number: usize, rect: Rect, pixels: &mut Pixels, own: &mut Pixels) -> Result<(), InputError> {
        let piece = &self.pieces[number];
        let Some(part) = piece.rect.intersection(rect) else { return Ok(()) };
        let file = self.file(number)?;
        let Some(window) = piece.in_file(part).intersection(file.header.extent()) else { return Ok(()) };
        let depth = file.header.bands;
        if piece.bands.iter().any(|&(band, _)| band >= depth) {
            return Err(piece.place.changed());
        }
        file.values.read(window, own)?;
        piece.nodata.mark(own, depth);
        // A file for each class has its nodata value also where only that class has probability 0.
        let blank = match piece.nodata {
            Nodata::InAll(value) if piece.bands.len() < self.bands && piece.nodata == self.nodata => Some(value),
            _ => None,
        };
        let is_whole = depth == self.bands && piece.bands.iter().copied().eq((0..depth).zip(0..depth));
        let rows = own.values.chunks_exact(window.width * depth).zip(own.valid.chunks_exact(window.width));
        for (y, (row, valid)) in (part.top..).zip(rows) {
            let onto = pixels.values[rects::index(rect, y, part.left) * self.bands..].chunks_exact_mut(self.bands);
            for ((onto, pixel), valid) in onto.zip(row.chunks_exact(depth)).zip(valid) {
                if !valid {
                    let blanks = piece.bands.iter().filter(|&&(from, _)| Some(pixel[from]) == blank);
                    for &(from, to) in blanks {
                        onto[to] = if onto[to].is_nan() { pixel[from] } else { onto[to] };
                    }
                } else if is_whole {
                    onto.copy_from_slice(pixel);
                } else {
                    piece.bands.iter().for_each(|&(from, to)| onto[to] = pixel[from]);
                }
            }
        }
        Ok(())
    }
}

impl Values for Mosaic {
    /// To open a file would be to wait, so only those hear of it that are open.
    fn expect(&self, rect: Rect) {
        for (number, file) in self.open.lock().unwrap().iter() {
            let piece = &self.pieces[*number];
            let window =
                piece.rect.intersection(rect).and_then(|part| piece.in_file(part).intersection(file.header.extent()));
            window.into_iter().for_each(|window| file.values.expect(window));
        }
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        pixels.resize(rect, self.bands);
        pixels.valid.fill(true);
        // What no piece covers has no data.
        pixels.values.fill(f32::NAN);
        let mut own = Pixels::default();
        self.near(rect).into_iter().try_for_each(|piece| self.paint(piece, rect, pixels, &mut own))?;
        self.nodata.mark(pixels, self.bands);
        Ok(())
    }
}
