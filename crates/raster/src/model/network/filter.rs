//! An edge-aware filter of a network's probabilities. The [smoother](super::smoother) has its mathematics.
//!
//! The image is filtered in fixed blocks with a margin, so no value depends on the rectangle asked for. See
//! journal/a-filter-in-front-of-the-crf.md.

use std::sync::Arc;

use seamline_model::math::Floats;
use seamline_model::planes::{AREA, Mask, Plane, SIDE, Sheet, blocks_of, flags_of, holes_of, square};
use seamline_model::{Image, InputError, Label, Pixels, Rect, vectorised};
use serde::{Deserialize, Serialize};

use super::smoother::{Smoother, Squares};
use super::{FEW_LABELS, Network, least_probability, read_by_pixels, take_logarithms};
use crate::cache::Owner;
use crate::model::scale::sample_contrast;
use crate::rects;

const MARGIN: usize = 64;
/// A tie falls by a factor of e over this share of the guide's median contrast.
const CONTRAST_SHARE: f32 = 0.25;
/// With many classes, one that stays so close to the least probability throughout a square is taken to have just that.
const NEGLIGIBLE: f32 = 2e-4;
/// About so many of the network's values are read at a time.
const STRIPE_VALUES: usize = 1 << 20;

/// What the filter needs to know of a guide.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Filter {
    /// The median distance between neighbours, so that the guide's units do not matter.
    pub(in crate::model) contrast: f32,
}

/// A network's scores behind the filter.
pub(crate) struct Filtered {
    pub network: Network,
    guide: Arc<dyn Image>,
    filter: Filter,
    /// Those of the [`Image`], which has the logarithms of the filtered probabilities.
    blocks: Owner,
}

/// One filtered block.
pub(crate) struct FilteredBlock {
    rect: Rect,
    /// The block with its margin.
    around: Rect,
    /// By how much each probability exceeds the least.
    excess: Squares,
    /// For each square around.
    holes: Vec<Mask>,
}

impl Filter {
    /// The side of the blocks.
    pub(crate) const BLOCK: usize = 256;

    /// No filtered pixel depends on one that is further away than this.
    pub(crate) const REACH: u64 = (Filter::BLOCK + MARGIN - 1) as u64;

    /// Takes a sample of the guide. A window that is flat all over is a fill, and does not count. `None`
    /// if all are, since then there is nothing to follow.
    pub(crate) fn describe(guide: &dyn Image) -> Result<Option<Filter>, InputError> {
        let (bands, mut pixels) = (guide.bands(), Pixels::default());
        let mut distances = sample_contrast(guide, |windows| {
            let mut distances = Vec::new();
            for &window in windows {
                guide.read(window, &mut pixels)?;
                let seconds =
                    (1..window.area()).filter(|&at| at % window.width > 0 && pixels.valid[at - 1] && pixels.valid[at]);
                let own: Vec<f32> = seconds.map(|at| distance(&pixels.values, bands, at - 1, at)).collect();
                if own.iter().any(|&distance| distance > 0.0) {
                    distances.push(own);
                }
            }
            Ok((distances.len(), distances.concat()))
        })?;
        distances.sort_unstable_by(f32::total_cmp);
        Ok(distances.get(distances.len() / 2).map(|median| Filter { contrast: median.min(f32::MAX) }))
    }

    /// Puts it in front of a network.
    pub(crate) fn open(self, network: Network, guide: Arc<dyn Image>) -> Filtered {
        Filtered { network, guide, filter: self, blocks: Owner::new() }
    }

    /// The memory that it takes on each thread: for one block in the making, and the nine that a tile touches, or
    /// with many classes two of them.
    pub(crate) fn reading_bytes(labels: usize, guide_bands: usize) -> u64 {
        let around = (Filter::BLOCK + 2 * MARGIN).pow(2);
        let making = around * (labels + 2 * guide_bands + 3) + (around * labels).min(STRIPE_VALUES);
        let kept = if labels <= FEW_LABELS { 9 } else { 2 } * Filter::BLOCK.pow(2) * (labels + 1);
        ((making + kept) * size_of::<f32>()) as u64
    }
}

fn distance(values: &[f32], bands: usize, first: usize, second: usize) -> f32 {
    let pairs = values[first * bands..][..bands].iter().zip(&values[second * bands..][..bands]);
    pairs.map(|(first, second)| (first - second) * (first - second)).sum::<f32>().sqrt()
}

impl Filtered {
    /// The blocks that touch a rectangle.
    pub fn blocks(&self, rect: Rect) -> impl Iterator<Item = Rect> {
        let extent = self.extent();
        rects::cells(rect, Filter::BLOCK, Filter::BLOCK).filter_map(move |cell| cell.intersection(extent))
    }

    /// The pixels that a block is made of.
    pub fn around(&self, block: Rect) -> Rect {
        block.grown(MARGIN as u64, self.extent())
    }

    /// Filters one of its blocks. Whoever has the network's probabilities [around](Self::around) it as plain `bytes`
    /// saves it from reading the classes that are 0. The result is the same.
    pub fn make(&self, rect: Rect, bytes: Option<&Sheet<u8>>) -> Result<FilteredBlock, InputError> {
        let (around, labels, isa) = (self.around(rect), self.bands(), crate::isa());
        let (mut guide, mut stripe, mut holes) = (Pixels::default(), Pixels::default(), Vec::new());
        self.guide.read_bands(around, &mut guide)?;
        let steepness = 1.0 / (CONTRAST_SHARE * self.filter.contrast).max(f32::MIN_POSITIVE);
        let negligible = if labels > FEW_LABELS { NEGLIGIBLE } else { 0.0 };
        let mut smoother = Smoother::new(around, labels, self.guide.bands(), steepness, negligible, isa);
        let stripe_height = (STRIPE_VALUES / (labels * around.width)).max(SIDE) / SIDE * SIDE;
        let (mut odds, mut shown, mut read) = (Vec::new(), Vec::new(), Rect::default());
        for place in blocks_of(around.height, around.width) {
            let (y, x, size) = (around.top + place.top, around.left + place.left, (place.height, place.width));
            if bytes.is_none() && y >= read.bottom() {
                read = Rect { top: y, height: stripe_height.min((around.bottom() - y) as usize), ..around };
                self.network.read_odds(read, &mut stripe)?;
            }
            odds.clear();
            shown.clear();
            vectorised!(isa, _S => {
                let own_holes = if let Some(sheet) = bytes {
                    let stack = sheet.stack(place.top as usize / SIDE, place.left as usize / SIDE);
                    for (label, plane) in stack.planes() {
                        odds.push((label, [0.0; AREA]));
                        odds.last_mut().expect("it has one").1.iter_mut().zip(plane).for_each(|(to, &from)| *to = from.into());
                    }
                    *stack.holes
                } else {
                    let corner = rects::index(read, y, x);
                    for (label, plane) in (0..=Label::MAX).zip(stripe.values.chunks_exact(read.area())) {
                        odds.push((label, square(&plane[corner..], read.width, size)));
                    }
                    holes_of(&stripe.valid[corner..], read.width, size)
                };
                let corner = rects::index(around, y, x);
                for band in guide.values.chunks_exact(around.area()) {
                    shown.push(square(&band[corner..], around.width, size));
                }
                let gaps = holes_of(&guide.valid[corner..], around.width, size);
                let beyond = |y: usize| if y < place.height { (u32::MAX << place.width) as u16 } else { u16::MAX };
                let blank: Mask = std::array::from_fn(|y| own_holes[y] | beyond(y));
                fill(&mut shown[0], &std::array::from_fn(|y| blank[y] | gaps[y]), f32::NAN);
                for (_, plane) in &mut odds {
                    fill(plane, &blank, 0.0);
                }
                take_excess(&mut odds, least_probability(labels));
                holes.push(own_holes);
            });
            smoother.add(&odds, &shown);
        }
        let wanted = (rect.left - around.left) as usize / SIDE..((rect.right() - around.left) as usize).div_ceil(SIDE);
        Ok(FilteredBlock { rect, around, excess: smoother.finish(wanted), holes })
    }

    /// The log probabilities of a block, band by band.
    fn make_bands(&self, rect: Rect) -> Result<Pixels, InputError> {
        let (block, mut made, mut logarithms) = (self.make(rect, None)?, Pixels::default(), Vec::new());
        made.resize(rect, self.bands());
        vectorised!(crate::isa(), _S => for place in blocks_of(rect.height, rect.width) {
            let (whole, within) = (Rect { height: SIDE, width: SIDE, ..place }, Rect { top: 0, left: 0, ..rect });
            block.write_logarithms(place, &mut logarithms);
            for (plane, band) in logarithms.iter().zip(made.values.chunks_exact_mut(rect.area())) {
                if place == whole {
                    for (y, row) in (place.top..).zip(plane.as_chunks::<SIDE>().0) {
                        band[rects::index(within, y, place.left)..][..SIDE].copy_from_slice(row);
                    }
                } else {
                    rects::copy((plane, whole), (band, within), 1);
                }
            }
            if *block.holes(place) != [0; SIDE] {
                rects::copy((&flags_of(&block.holes(place).map(|row| !row)), whole), (&mut made.valid, within), 1);
            }
        });
        Ok(made)
    }
}

#[inline(always)]
fn fill(plane: &mut Plane<f32>, pixels: &Mask, value: f32) {
    if *pixels != [0; SIDE] {
        plane.iter_mut().zip(flags_of(pixels)).for_each(|(own, is_set)| *own = if is_set { value } else { *own });
    }
}

/// Turns odds into what their probabilities exceed the least by, and drops the classes that nowhere do.
#[inline(always)]
fn take_excess(odds: &mut Vec<(Label, Plane<f32>)>, least: f32) {
    let mut factors = [0.0; AREA];
    for (_, plane) in odds.iter() {
        factors.iter_mut().zip(plane).for_each(|(sum, value)| *sum += value);
    }
    factors.iter_mut().for_each(|sum| *sum = 1.0 / sum.greater(f32::MIN_POSITIVE));
    let mut kept = 0;
    for from in 0..odds.len() {
        let mut has_any = false;
        for (value, factor) in odds[from].1.iter_mut().zip(&factors) {
            *value = (*value * factor - least).greater(0.0);
            has_any |= *value > 0.0;
        }
        if has_any && kept != from {
            odds[kept] = odds[from];
        }
        kept += usize::from(has_any);
    }
    odds.truncate(kept);
}

impl FilteredBlock {
    /// The number of a square around, by its place in the block.
    #[inline(always)]
    fn number(&self, place: Rect) -> usize {
        let (y, x) = (self.rect.top + place.top - self.around.top, self.rect.left + place.left - self.around.left);
        y as usize / SIDE * self.around.width.div_ceil(SIDE) + x as usize / SIDE
    }

    /// The pixels without data in the square at a place in the block.
    #[inline(always)]
    pub fn holes(&self, place: Rect) -> &Mask {
        &self.holes[self.number(place)]
    }

    /// For each class, by how much its probabilities there exceed the least, unless none does.
    #[inline(always)]
    pub fn excess(&self, place: Rect) -> impl ExactSizeIterator<Item = Option<&Plane<f32>>> {
        self.excess.planes(self.number(place))
    }

    /// Makes a plane of log probabilities there for each class.
    #[inline(always)]
    pub fn write_logarithms(&self, place: Rect, planes: &mut Vec<Plane<f32>>) {
        planes.resize(self.excess(place).len(), [0.0; AREA]);
        let least = least_probability(planes.len());
        for (plane, excess) in planes.iter_mut().zip(self.excess(place)) {
            plane.iter_mut().zip(excess.unwrap_or(&[0.0; AREA])).for_each(|(value, excess)| *value = least + excess);
        }
        take_logarithms(planes.as_flattened_mut(), AREA);
    }
}

impl Image for Filtered {
    fn name(&self) -> &str {
        self.network.name()
    }

    fn extent(&self) -> Rect {
        self.network.extent()
    }

    fn bands(&self) -> usize {
        self.network.bands()
    }

    fn ruled_out(&self, rect: Rect) -> Result<Vec<bool>, InputError> {
        self.network.ruled_out(rect)
    }

    fn expect(&self, rect: Rect) {
        self.network.expect(rect);
        self.guide.expect(rect);
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        read_by_pixels(self, rect, pixels)
    }

    fn read_bands(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        pixels.resize(rect, self.bands());
        for block in self.blocks(rect) {
            let bytes = block.area() * (self.bands() * size_of::<f32>() + 1);
            let number = block.top * self.extent().width as u64 + block.left;
            let made = self.blocks.get_or_read(number, bytes as u64, || self.make_bands(block))?;
            for (from, to) in made.values.chunks_exact(block.area()).zip(pixels.values.chunks_exact_mut(rect.area())) {
                rects::copy((from, block), (to, rect), 1);
            }
            rects::copy((&made.valid, block), (&mut pixels.valid, rect), 1);
        }
        Ok(())
    }
}
