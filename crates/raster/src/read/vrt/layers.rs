//! The two usual ways in which several files share some pixels, without painting each value by itself.
//!
//! In a *stack*, each band comes from one file. In an *overlap*, each file has all the bands. Both give what
//! [`Mosaic::paint`] would.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use seamline_model::{InputError, Pixels, Rect};
use seamline_store::Place;

use super::plan::{Alpha, Piece};
use super::{Mosaic, checks_at_once};
use crate::read::{BandSink, Bytes, Source};
use crate::{manifest, rects, side_by_side};

/// A stack remembers so many hints, and ignores the same for so long. After that, its blocks may have been dropped.
const HINTS_KEPT: usize = 32;
const HINT_LASTS: Duration = Duration::from_secs(1);

/// So many tiny files in a store are opened at a time.
const OPENED_TOGETHER: usize = 64;

/// Values that are laid over one another, pixel by pixel.
pub(super) trait Layer: Default {
    type Value: Copy + Default + Into<f32>;

    fn parts(&mut self) -> (&mut Vec<Self::Value>, &mut Vec<bool>);

    /// Reads a window of a piece's file, unless it has no such values.
    fn read(&mut self, piece: &Piece, file: &Source, window: Rect) -> Result<bool, InputError>;
}

impl Layer for Bytes {
    type Value = u8;

    fn parts(&mut self) -> (&mut Vec<u8>, &mut Vec<bool>) {
        (&mut self.values, &mut self.valid)
    }

    fn read(&mut self, piece: &Piece, file: &Source, window: Rect) -> Result<bool, InputError> {
        let is_read = file.values.read_bytes(window, self)?;
        if is_read && piece.nodata != file.values.nodata() {
            piece.nodata.mark_bytes(&self.values, &mut self.valid, file.header.bands);
        }
        Ok(is_read)
    }
}

impl Layer for Pixels {
    type Value = f32;

    fn parts(&mut self) -> (&mut Vec<f32>, &mut Vec<bool>) {
        (&mut self.values, &mut self.valid)
    }

    fn read(&mut self, piece: &Piece, file: &Source, window: Rect) -> Result<bool, InputError> {
        file.values.read_shown(window, self, &vec![true; file.header.bands], piece.nodata).map(|()| true)
    }
}

impl Mosaic {
    /// Whether a stack has just had this hint. All the tiles on and around a block give it, and it goes to every file.
    pub(super) fn is_a_repeated_hint(&self, rect: Rect) -> bool {
        if self.first.as_ref().is_none_or(|piece| piece.bands.count() == self.bands()) {
            return false;
        }
        let slot = manifest::recent(&self.hinted, rect, HINTS_KEPT);
        let mut last = slot.lock().unwrap();
        let is_repeated = last.is_some_and(|time| time.elapsed() < HINT_LASTS);
        *last = if is_repeated { *last } else { Some(Instant::now()) };
        is_repeated
    }

    /// Has all the files of a stack in a store begin on `rect`. Their reader would ask for one after the other.
    pub(super) fn ask_stack(&self, touching: &[Arc<Piece>], rect: Rect) -> Result<(), InputError> {
        let is_far_layer =
            |piece: &&Arc<Piece>| matches!(piece.place, Place::Url(_)) && piece.bands.count() < self.bands();
        let layers = Vec::from_iter(touching.iter().filter(is_far_layer));
        let closed = Vec::from_iter(layers.iter().filter(|piece| self.opened(piece).is_none()));
        side_by_side(&closed, checks_at_once(layers.first().map(|piece| &piece.place)), |piece| self.file(piece))?;
        for piece in layers {
            let file = self.file(piece)?;
            piece.shown(&file, rect).into_iter().for_each(|part| file.values.expect(piece.in_file(part)));
        }
        Ok(())
    }

    /// Gives the sink each band, if these pieces are a stack whose files all say alike which pixels have no data.
    pub(super) fn each_band_of_stack(
        &self,
        touching: &[Arc<Piece>],
        rect: Rect,
        sink: &mut BandSink<'_>,
    ) -> Result<bool, InputError> {
        let mut pieces = Vec::from_iter(touching);
        pieces.sort_by_key(|piece| piece.bands.iter().next().map(|(_, to)| to));
        let targets = pieces.iter().flat_map(|piece| piece.bands.iter().map(|(_, to)| to));
        if !targets.eq(0..self.bands()) || pieces.iter().any(|piece| piece.alpha != Alpha::Nothing) {
            return Ok(false);
        }
        self.ask_stack(touching, rect)?;
        let files = pieces.iter().map(|piece| self.file(piece)).collect::<Result<Vec<_>, _>>()?;
        let kind = |piece: &Piece, file: &Source| {
            let is_whole = piece.bands.iter().map(|(from, _)| from).eq(0..file.header.bands);
            let (element, declared) = file.values.stored_by_bands()?;
            (is_whole && piece.shown(file, rect) == Some(rect) && !piece.nodata.is_too_low())
                .then(|| (element, declared.map(f64::to_bits), piece.nodata, file.values.nodata()))
        };
        let first = kind(pieces[0], &files[0]);
        if !first.is_some_and(|(element, ..)| sink.wants(element))
            || pieces.iter().zip(&files).any(|(piece, file)| kind(piece, file) != first)
        {
            return Ok(false);
        }
        [pieces[0].nodata, self.nodata].into_iter().for_each(|rule| sink.heed(rule));
        for (piece, file) in pieces.iter().zip(&files) {
            assert!(file.values.each_band(piece.in_file(rect), sink)?, "it said that it is stored by bands");
        }
        Ok(true)
    }

    /// The file of each piece that is tiny and lies in a store, where opening it is all that it takes to fetch it. If that
    /// fails, its reader will see why.
    fn open_tiny_files(&self, pieces: &[Arc<Piece>]) -> Vec<Option<Arc<Source>>> {
        let is_tiny_and_far = |piece: &Piece| piece.is_tiny() && matches!(piece.place, Place::Url(_));
        let closed = pieces.iter().filter(|piece| is_tiny_and_far(piece) && self.opened(piece).is_none()).count();
        let threads = closed.clamp(1, checks_at_once(pieces.first().map(|piece| &piece.place)));
        let Ok(files) = side_by_side(pieces, threads, |piece| {
            Ok::<_, Infallible>(is_tiny_and_far(piece).then(|| self.file(piece).ok()).flatten())
        });
        files
    }

    /// Reads `rect`, if these pieces are an overlap. A lower one is read only where those above have holes or
    /// [blanks](super::blanks). The mosaic's own nodata value is left to the caller, and so is what the holes hold.
    pub(super) fn read_overlap<L: Layer>(
        &self,
        touching: &[Arc<Piece>],
        rect: Rect,
        into: &mut L,
    ) -> Result<bool, InputError> {
        let bands = self.bands();
        if !touching.iter().all(|piece| piece.bands.are_all(bands) && piece.alpha == Alpha::Nothing) {
            return Ok(false);
        }
        let (mut is_open, mut lower, mut is_begun) = (vec![true; rect.area()], L::default(), false);
        let is_blank = |pixel: &[L::Value]| self.blank.is_some_and(|blank| blank.is(pixel));
        let mut opened = Vec::new();
        for (depth, piece) in touching.iter().enumerate().rev() {
            if opened.is_empty() {
                opened = self.open_tiny_files(&touching[(depth + 1).saturating_sub(OPENED_TOGETHER)..=depth]);
            }
            let file = opened.pop().flatten();
            let rows = |part: Rect| (part.top..part.bottom()).map(move |y| rects::index(rect, y, part.left));
            let has_gaps = |part: Rect| rows(part).any(|first| is_open[first..][..part.width].contains(&true));
            if !piece.rect.intersection(rect).is_some_and(has_gaps) {
                continue;
            }
            let file = file.map_or_else(|| self.file(piece), Ok)?;
            let Some(part) = piece.shown(&file, rect) else { continue };
            let is_on_top = !is_begun && part == rect;
            let own = if is_on_top { &mut *into } else { &mut lower };
            if file.header.bands != bands || !own.read(piece, &file, piece.in_file(part))? {
                return Ok(false);
            }
            let (values, valid) = into.parts();
            if !std::mem::replace(&mut is_begun, true) && !is_on_top {
                values.resize(rect.area() * bands, L::Value::default());
                *valid = vec![false; rect.area()];
            }
            if !is_on_top {
                let (lower_values, lower_valid) = lower.parts();
                let places = rows(part).flat_map(|first| first..first + part.width);
                for ((at, pixel), &is_valid) in places.zip(lower_values.chunks_exact(bands)).zip(&*lower_valid) {
                    if is_valid && is_open[at] {
                        values[at * bands..][..bands].copy_from_slice(pixel);
                        valid[at] = true;
                    }
                }
            }
            for at in rows(part).flat_map(|first| first..first + part.width).take_while(|_| depth > 0) {
                is_open[at] = is_open[at] && (!valid[at] || is_blank(&values[at * bands..][..bands]));
            }
        }
        Ok(is_begun)
    }

    /// The part of a piece's block around a pixel that no edge of a higher piece cuts. So no two blocks overlap.
    pub(super) fn uncovered(&self, piece: &Piece, block: Rect, y: u64, x: u64) -> Option<Rect> {
        let higher = Vec::from_iter(self.listed(block).ok()?.into_iter().filter(|other| other.number > piece.number));
        let between = |at: u64, edges: fn(Rect) -> [u64; 2]| {
            let all = || higher.iter().flat_map(|other| edges(other.rect)).chain(edges(block));
            all().filter(|&edge| edge <= at).max().zip(all().filter(|&edge| edge > at).min())
        };
        let (top, bottom) = between(y, |rect| [rect.top, rect.bottom()])?;
        let (left, right) = between(x, |rect| [rect.left, rect.right()])?;
        Some(Rect { top, left, height: (bottom - top) as usize, width: (right - left) as usize })
    }
}

impl Piece {
    /// The part of some of the mosaic's pixels that its file has.
    pub(super) fn shown(&self, file: &Source, rect: Rect) -> Option<Rect> {
        self.in_mosaic(file.header.extent())?.intersection(rect)
    }
}
