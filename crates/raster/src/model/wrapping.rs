//! What a grid around another leaves to that one, and how it counts its own part of the offset.

use std::collections::VecDeque;
use std::sync::Mutex;

use seamline_model::planes::{Reader, Rim};
use seamline_model::{InputError, Planes, Rect};

use crate::rects;

/// The offsets of so many rectangles are kept.
const OFFSETS_KEPT: usize = 512;

/// Any other is found in squares of this side.
const PART_SIDE: usize = 64;

/// A term's part of the [offset](seamline_model::Grid::offset) of the latest rectangles, from when their planes were made.
#[derive(Default)]
pub(super) struct Offsets(Mutex<VecDeque<(Rect, i128)>>);

impl Offsets {
    /// Keeps that of a rectangle, if the reader of these planes may ask for it.
    pub fn note(
        &self,
        rect: Rect,
        planes: &Planes,
        offset: impl FnOnce() -> Result<i128, InputError>,
    ) -> Result<(), InputError> {
        if planes.reader == Reader::Tiles && planes.rim != Rim::Unwanted {
            let offset = offset()?;
            let mut kept = self.0.lock().unwrap();
            if kept.len() == OFFSETS_KEPT {
                kept.pop_front();
            }
            kept.push_back((rect, offset));
        }
        Ok(())
    }

    /// That of any rectangle. `of_part` finds that of a part, and is lent planes to read it into.
    pub fn of(
        &self,
        rect: Rect,
        of_part: impl Fn(Rect, &mut Planes) -> Result<i128, InputError>,
    ) -> Result<i128, InputError> {
        if let Some(&(_, known)) = self.0.lock().unwrap().iter().rfind(|(other, _)| *other == rect) {
            return Ok(known);
        }
        let mut planes = Planes { rim: Rim::Unwanted, reader: Reader::Patches, ..Planes::default() };
        rects::parts(rect, PART_SIDE, PART_SIDE).map(|part| of_part(part, &mut planes)).sum()
    }
}

/// Writes those methods of a [`Grid`](seamline_model::Grid) which only ask its field `grid`.
macro_rules! delegate {
    ($($method:ident),+) => { $(delegate!(@signature $method);)+ };
    (@signature name) => { delegate!(@method name() -> &str); };
    (@signature shape) => { delegate!(@method shape() -> seamline_model::Shape); };
    (@signature penalty) => { delegate!(@method penalty() -> Option<&[u32]>); };
    (@signature strength_max) => { delegate!(@method strength_max() -> u32); };
    (@signature score_shift) => { delegate!(@method score_shift() -> u32); };
    (@signature remainders) => { delegate!(@method remainders() -> seamline_model::Remainders); };
    (@signature can_change) => { delegate!(@method can_change() -> bool); };
    (@signature expect) => { delegate!(@method expect(rect) -> ()); };
    (@signature plane_bytes) => { delegate!(@method plane_bytes() -> u64); };
    (@signature has_pins) => { delegate!(@method has_pins() -> bool); };
    (@signature may_have_holes) => { delegate!(@method may_have_holes(rect) -> bool); };
    (@signature is_void) => { delegate!(@read is_void -> bool); };
    (@signature offset) => { delegate!(@read offset -> i128); };
    (@signature costs_of_words) => { delegate!(@read costs_of_words -> Option<Vec<f64>>); };
    (@signature trust) => { delegate!(@read trust -> Vec<u8>); };
    (@signature pins) => { delegate!(@read pins -> Vec<Option<seamline_model::Label>>); };
    (@read $method:ident -> $value:ty) => {
        delegate!(@method $method(rect) -> Result<$value, seamline_model::InputError>);
    };
    (@method $method:ident($($rect:ident)?) -> $result:ty) => {
        fn $method(&self $(, $rect: seamline_model::Rect)?) -> $result {
            self.grid.$method($($rect)?)
        }
    };
}

pub(super) use delegate;
