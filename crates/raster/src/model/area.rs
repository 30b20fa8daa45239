//! An area of interest. The pixels outside it become [holes](super::holes), and tiles outside it are never read.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use seamline_model::planes::{AREA, Builder, Mask, NO_PIXELS, Scores, Sheet, Value, Values, flags_of, holes_of};
use seamline_model::planes::{SIDE, blocks_of};
use seamline_model::{Grid, Image, InputError, OFFSET_BITS, Pixels, Planes, Rect, TOP};
use serde::{Deserialize, Serialize};

use super::holes;
use super::wrapping::delegate;
use crate::read::{Opened, TILE_SIDE};
use crate::{Coverage, Header, Raster, rects};

/// For so many squares of the mask, a process remembers how much of them is inside.
const SQUARES_KEPT: usize = 8191;

/// A raster of one band, which has 0 or no data outside the area.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Area {
    /// That raster.
    pub mask: Raster,
    /// Where the area may be, going by the blocks that the mask leaves out.
    pub coverage: Coverage,
    /// A rectangle around all that.
    pub bounds: Rect,
    /// How many lie in it, once that has been [counted](Area::counted).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pixels: Option<u64>,
}

/// How much of a rectangle is in the area. The bits say whether some pixel is inside, and whether some is outside.
#[derive(Clone, Copy, PartialEq)]
struct Share(u64);

const ALL: Share = Share(1);
const NONE: Share = Share(2);

struct Clipped {
    grid: Arc<dyn Grid>,
    mask: Opened,
    /// Each holds a square's number above the two bits of its share.
    shares: Vec<AtomicU64>,
    /// A pixel amid the area.
    middle: Rect,
    /// Its scores, which show what kind of planes the grid has.
    specimen: OnceLock<Scores>,
}

impl Area {
    /// Checks the raster `name` against the model, which has this name and lies on this grid.
    pub fn describe(name: &str, model: &str, grid: &Header, resamples: bool) -> Result<Area, InputError> {
        let mask = crate::Target::describe_codes(name, model, grid, resamples)?;
        let (opened, mut squares) = (mask.opened()?, Vec::new());
        let side = Coverage::side_for(grid.extent());
        for square in rects::parts(grid.extent(), side, side) {
            squares.extend((!opened.is_void(square)?).then_some(square));
        }
        let bounds = squares.iter().copied().reduce(|all, square| {
            let (left, right) = (all.left.min(square.left), all.right().max(square.right()));
            Rect { top: all.top, left, height: (square.bottom() - all.top) as usize, width: (right - left) as usize }
        });
        let empty = || InputError::Invalid(format!("no pixel of {model} lies in the area of interest; check its CRS"));
        Ok(Area {
            bounds: bounds.ok_or_else(empty)?,
            mask,
            coverage: Coverage::of(grid.extent(), squares.into_iter()),
            pixels: None,
        })
    }

    /// The same with the number of its pixels in a window, which is an estimate for a huge one.
    pub fn counted(self, window: Rect) -> Result<Area, InputError> {
        Ok(Area { pixels: Some(self.mask.count(window, |value| value != 0.0)?), ..self })
    }

    /// The grid without what lies outside. None of its own scores may look like a hole's.
    pub fn clip(&self, grid: Arc<dyn Grid>) -> Result<Arc<dyn Grid>, InputError> {
        let mask = self.mask.opened()?;
        if mask.bands() != 1
            || mask.extent() != grid.shape().rect()
            || self.bounds.intersection(mask.extent()) != Some(self.bounds)
        {
            let fix = "give one band, with 0 or no data outside the area";
            return Err(InputError::Invalid(format!("{} does not fit the model; {fix}", mask.name())));
        }
        let shares = (0..SQUARES_KEPT).map(|_| AtomicU64::new(u64::MAX)).collect();
        let Rect { top, left, height, width } = self.bounds;
        let middle = Rect { top: top + height as u64 / 2, left: left + width as u64 / 2, height: 1, width: 1 };
        Ok(Arc::new(Clipped { grid, mask, shares, middle, specimen: OnceLock::new() }))
    }
}

impl Clipped {
    /// Whether each pixel is in the area.
    fn inside(&self, rect: Rect) -> Result<Vec<bool>, InputError> {
        let mut pixels = Pixels::default();
        self.mask.read(rect, &mut pixels)?;
        pixels.valid.iter_mut().zip(&pixels.values).for_each(|(is_inside, &value)| *is_inside &= value != 0.0);
        Ok(pixels.valid)
    }

    /// That of all the squares which a rectangle touches.
    fn share(&self, rect: Rect) -> Result<Share, InputError> {
        let (extent, mut bits) = (self.mask.extent(), 0);
        for square in rects::cells(rect, TILE_SIDE, TILE_SIDE).filter_map(|square| square.intersection(extent)) {
            let number = (square.top * extent.width.div_ceil(TILE_SIDE) as u64 + square.left) / TILE_SIDE as u64;
            let slot = &self.shares[number as usize % SQUARES_KEPT];
            let mut entry = slot.load(Relaxed);
            if entry >> 2 != number {
                let of_pixel = |&is_inside: &bool| if is_inside { ALL.0 } else { NONE.0 };
                let inside = if self.mask.is_void(square)? { vec![false] } else { self.inside(square)? };
                entry = inside.iter().map(of_pixel).fold(number << 2, |all, own| all | own);
                slot.store(entry, Relaxed);
            }
            bits |= entry & (ALL.0 | NONE.0);
        }
        Ok(Share(bits))
    }

    fn specimen(&self) -> Result<&Scores, InputError> {
        if let Some(known) = self.specimen.get() {
            return Ok(known);
        }
        let mut planes = Planes::default();
        self.grid.planes(self.middle, &mut planes)?;
        planes.scores.unshare();
        Ok(self.specimen.get_or_init(|| planes.scores))
    }

    /// Some scores with holes wherever `inside` says no. Unless it always does, they are those of `rect`.
    fn with_holes(scores: &Scores, rect: Rect, inside: &[bool]) -> Scores {
        let outside = |it: Rect| {
            holes_of(&inside[it.top as usize * rect.width + it.left as usize..], rect.width, (it.height, it.width))
        };
        let values = match &scores.values {
            Values::Bytes(sheet, logits, steps) => Values::Bytes(punched(sheet, rect, outside), logits.clone(), *steps),
            Values::Floats(sheet, steps) => Values::Floats(punched(sheet, rect, outside), *steps),
            Values::Words(sheet, remainders) => Values::Words(punched_words(sheet, rect, outside), *remainders),
        };
        scores.with_values(values)
    }
}

fn covers(mask: &Mask, place: Rect) -> bool {
    mask.iter().map(|row| row.count_ones() as usize).sum::<usize>() == place.area()
}

fn punched<T: Value>(sheet: &Sheet<T>, rect: Rect, outside: impl Fn(Rect) -> Mask) -> Sheet<T> {
    let mut builder = Builder::new(rect.height, rect.width, sheet.stacks().map(|(_, it)| it.labels.len() + 1).sum());
    for place in blocks_of(rect.height, rect.width) {
        let mut holes = outside(place);
        if !covers(&holes, place) {
            let stack = sheet.stack(place.top as usize / SIDE, place.left as usize / SIDE);
            stack.planes().for_each(|(label, plane)| builder.add(label, plane));
            holes.iter_mut().zip(stack.holes).for_each(|(all, own)| *all |= own);
        }
        builder.end_block(&holes);
    }
    builder.finish()
}

/// Words have no mask of their holes, but scores that mark them.
fn punched_words(sheet: &Sheet<i16>, rect: Rect, outside: impl Fn(Rect) -> Mask) -> Sheet<i16> {
    let mut builder = Builder::new(rect.height, rect.width, sheet.stacks().map(|(_, it)| it.labels.len() + 1).sum());
    for place in blocks_of(rect.height, rect.width) {
        let holes = outside(place);
        let stack =
            (!covers(&holes, place)).then(|| sheet.stack(place.top as usize / SIDE, place.left as usize / SIDE));
        let lacks_first = stack.is_none_or(|stack| stack.labels.first() != Some(&0));
        let (first, is_hole) = (lacks_first.then_some((0, &[i16::ABSENT; AREA])), flags_of(&holes));
        for (label, plane) in first.into_iter().chain(stack.iter().flat_map(|stack| stack.planes())) {
            let blank = if label == 0 { 0 } else { i16::ABSENT };
            builder.add(label, &std::array::from_fn(|pixel| if is_hole[pixel] { blank } else { plane[pixel] }));
        }
        builder.end_block(&NO_PIXELS);
    }
    builder.finish()
}

impl Grid for Clipped {
    delegate!(name, shape, penalty, strength_max, remainders, score_shift, costs_of_words);

    fn can_change(&self) -> bool {
        true
    }

    fn offset(&self, rect: Rect) -> Result<i128, InputError> {
        let (mut sum, mut holes) = (0, rect.area());
        match self.share(rect)? {
            ALL => return self.grid.offset(rect),
            NONE => {}
            _ => {
                for (top, row) in (rect.top..).zip(self.inside(rect)?.chunks(rect.width)) {
                    let mut left = rect.left;
                    for run in row.chunk_by(PartialEq::eq) {
                        if run[0] {
                            sum += self.grid.offset(Rect { top, left, height: 1, width: run.len() })?;
                            holes -= run.len();
                        }
                        left += run.len() as u64;
                    }
                }
            }
        }
        let top = if let Values::Words(..) = self.specimen()?.values { 0 } else { TOP };
        Ok(sum - ((i128::from(top) * holes as i128) << OFFSET_BITS))
    }

    fn trust(&self, rect: Rect) -> Result<Vec<u8>, InputError> {
        if self.share(rect)? == NONE { Ok(vec![0; rect.area()]) } else { self.grid.trust(rect) }
    }

    fn expect(&self, rect: Rect) {
        if !self.mask.is_void(rect).unwrap_or(true) {
            self.grid.expect(rect);
        }
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        let (rim, mut inside) = (rect.grown(1, self.mask.extent()), vec![false; rect.area()]);
        if self.share(rect)? == NONE {
            planes.scores = Clipped::with_holes(self.specimen()?, rect, &inside);
            (planes.across, planes.along) = Default::default();
            planes.resize_edges(rect);
            return Ok(());
        }
        self.grid.planes(rect, planes)?;
        if self.share(rim)? != ALL {
            let around = self.inside(rim)?;
            holes::cut_edges(rect, (&around, rim), [&mut planes.across, &mut planes.along]);
            rects::copy((&around, rim), (&mut inside, rect), 1);
            if inside.contains(&false) {
                planes.scores = Clipped::with_holes(&planes.scores, rect, &inside);
            }
        }
        Ok(())
    }

    fn plane_bytes(&self) -> u64 {
        // The planes along the outline are copied.
        2 * self.grid.plane_bytes()
    }

    fn is_void(&self, rect: Rect) -> Result<bool, InputError> {
        Ok(self.share(rect)? == NONE || self.grid.is_void(rect)?)
    }

    fn may_have_holes(&self, rect: Rect) -> bool {
        self.share(rect) != Ok(ALL) || self.grid.may_have_holes(rect)
    }
}
