//! Resamples pins, none of which may be lost.
//!
//! A pixel takes the nearest pixel of the source, as for any codes. If that is no pin, it takes the pin that is nearest to
//! its centre, among those whose own centres lie in it. So a pin gives way only to another pin in the same pixel.

use seamline_model::{InputError, Rect};

use super::lattice::{Column, Line, Patch, in_pixels, rect_around};
use super::painting::{Bands, Value};
use crate::rects;

/// Positions are moved by this part of the source's pixel. A centre on the edge between two pixels then counts for the
/// one whose nearest pixel it is.
const NUDGE: f64 = 1.0 / 64.0;

/// How far a pixel reaches from its centre. Neighbours overlap a little, so that no pin falls between them.
const HALF: f64 = 0.5 + 1.0 / 4096.0;

/// One layer of pins, as it is painted.
pub(super) struct Pinner<'a, T> {
    pub read: &'a dyn Fn(Rect) -> Result<Option<Bands<T>>, InputError>,
    /// The most that are read at once.
    pub pixels_max: usize,
    pub is_255_free: bool,
}

/// A pixel of the map, as it lies in the source.
struct Footprint {
    centre: [f64; 2],
    /// From the source's rows and columns to the map's.
    inverse: [[f64; 2]; 2],
}

/// The best that one pixel has found so far, by its rank, its distance from the centre and its place in the source.
type Find<T> = Option<((Rank, f64, [u64; 2]), T)>;

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Rank {
    NearestPin,
    OtherPin,
    NearestFree,
}

impl Footprint {
    /// From its own row and column, and the next of each. A patch of one row or column has only its reach to go by.
    fn new(lines: &[[Line; 2]], columns: &[Column], reach: [f64; 2]) -> Footprint {
        let at = |row: usize, column: usize| in_pixels(lines[row].map(|line| line.at(columns[column])));
        let centre = at(0, 0);
        let [[a, c], [b, d]] = [at(1, 0), at(0, 1)].map(|next| [next[0] - centre[0], next[1] - centre[1]]);
        let determinant = a * d - b * c;
        let inverse = match determinant.is_normal() {
            true => [[d, -b], [-c, a]].map(|row| row.map(|it| it / determinant)),
            false => [[1.0 / reach[0], 0.0], [0.0, 1.0 / reach[1]]],
        };
        Footprint { centre: centre.map(|it| it + NUDGE), inverse }
    }

    /// How far the centre of a pixel of the source is from its own, if that lies in it.
    fn distance_of(&self, pixel: [u64; 2]) -> Option<f64> {
        let [y, x] = [0, 1].map(|axis| pixel[axis] as f64 + 0.5 - self.centre[axis]);
        let [down, across] = self.inverse.map(|row| row[0] * y + row[1] * x);
        (down.abs() <= HALF && across.abs() <= HALF).then_some(down * down + across * across)
    }
}

impl<T: Value> Pinner<'_, T> {
    /// Gives a value to each pixel of `part` that has none yet, from the part's `window` of the source.
    pub fn paint(&self, patch: &Patch, part: Rect, window: Rect, onto: &mut Bands<T>) -> Result<(), InputError> {
        let lines = Vec::from_iter((part.top..=part.bottom()).map(|y| patch.lines(y)));
        let columns = Vec::from_iter((part.left..=part.right()).map(|x| patch.column(x)));
        let reach = in_pixels(patch.reach.map(i64::from));
        let mut finds: Vec<Find<T>> = vec![None; part.area()];
        let rows = (self.pixels_max / window.width).max(1) as u64;
        for top in (window.top..window.bottom()).step_by(rows as usize) {
            let strip = Rect { top, height: rows.min(window.bottom() - top) as usize, ..window };
            let Some(source) = (self.read)(strip)? else { continue };
            let has_pins = (0..strip.area()).any(|at| source.valid[at] && self.is_pin(value_at(&source, at)));
            for (at, find) in finds.iter_mut().enumerate() {
                let (lines, columns) = (&lines[at / part.width..], &columns[at % part.width..]);
                let position = in_pixels(lines[0].map(|line| line.at(columns[0])));
                self.try_nearest(&source, position, find);
                if has_pins && find.is_none_or(|((rank, ..), _)| rank != Rank::NearestPin) {
                    self.try_others(&source, &Footprint::new(lines, columns, reach), reach, find);
                }
            }
        }
        onto.planes[0].resize(onto.rect.area(), T::default());
        for (at, find) in finds.into_iter().enumerate() {
            let (y, x) = (part.top + (at / part.width) as u64, part.left + (at % part.width) as u64);
            let place = rects::index(onto.rect, y, x);
            if let Some((_, value)) = find.filter(|_| !onto.valid[place]) {
                (onto.planes[0][place], onto.valid[place]) = (value, true);
            }
        }
        Ok(())
    }

    fn is_pin(&self, value: T) -> bool {
        !super::is_free_of_pins(value.into(), self.is_255_free)
    }

    fn try_nearest(&self, source: &Bands<T>, position: [f64; 2], find: &mut Find<T>) {
        let position = position.map(|it| it + super::painting::ROUNDING);
        let Some(pixel) = rect_around(position, position.map(f64::next_up), source.rect) else { return };
        let at = rects::index(source.rect, pixel.top, pixel.left);
        if source.valid[at] {
            let value = value_at(source, at);
            let rank = if self.is_pin(value) { Rank::NearestPin } else { Rank::NearestFree };
            keep_better(find, (rank, 0.0, [pixel.top, pixel.left]), value);
        }
    }

    fn try_others(&self, source: &Bands<T>, footprint: &Footprint, reach: [f64; 2], find: &mut Find<T>) {
        // A pixel's corners lie within three quarters of the reach. No centre beyond that is looked at, whatever the window.
        let limit = |sign: f64| [0, 1].map(|axis| footprint.centre[axis] + sign * (0.75 * reach[axis] - 0.5));
        let Some(near) = rect_around(limit(-1.0), limit(1.0), source.rect) else { return };
        for (y, x) in (near.top..near.bottom()).flat_map(|y| (near.left..near.right()).map(move |x| (y, x))) {
            let at = rects::index(source.rect, y, x);
            let value = value_at(source, at);
            if source.valid[at]
                && self.is_pin(value)
                && let Some(distance) = footprint.distance_of([y, x])
            {
                keep_better(find, (Rank::OtherPin, distance, [y, x]), value);
            }
        }
    }
}

fn value_at<T: Value>(source: &Bands<T>, at: usize) -> T {
    source.planes[0].get(at).copied().unwrap_or_default()
}

fn keep_better<T: Copy>(find: &mut Find<T>, order: (Rank, f64, [u64; 2]), value: T) {
    if find.is_none_or(|(best, _)| order < best) {
        *find = Some((order, value));
    }
}
