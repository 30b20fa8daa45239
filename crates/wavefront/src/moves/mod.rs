//! Moves that improve a tile's labeling, whichever kernel holds its costs. Each lowers the *steered energy*: the energy
//! inside the tile, plus what the seams charge its border pixels. Pixels are numbered row by row.

mod binary;
mod cut;

use seamline_model::{Label, Side};

pub use binary::{fuse_by_cut, move_to};
pub use cut::Cut;

/// Labelings are compared this many pixels at a time, since most of them agree.
const RUN: usize = 64;

/// The terms of a tile's steered energy. A pixel's place is its row and column.
pub trait Terms {
    /// The tile's height and width.
    fn size(&self) -> (usize, usize);

    /// A pixel's cost and steering for a label, if it may take it.
    fn cost(&self, place: (usize, usize), label: Label) -> Option<i64>;

    /// The strengths of a pixel's edges, by [`Side`].
    fn strengths(&self, place: (usize, usize)) -> [u32; 4];

    /// What an edge charges for the labels of its first and second pixel.
    fn charge(&self, strength: u32, first: Label, second: Label) -> i64;

    /// Whether a pixel is among those that are being worked on.
    fn is_awake(&self, place: (usize, usize)) -> bool;
}

/// One of a pixel's edges inside the tile.
#[derive(Clone, Copy)]
pub struct Arm {
    /// The pixel at its other end.
    pub other: usize,
    /// See [`Terms::strengths`].
    pub strength: u32,
    is_first: bool,
}

impl Arm {
    #[inline(always)]
    fn charge(self, terms: &impl Terms, own: Label, other: Label) -> i64 {
        let (first, second) = if self.is_first { (own, other) } else { (other, own) };
        terms.charge(self.strength, first, second)
    }
}

/// By [`Side`]. Where the tile ends, the arm leads back to the pixel with strength 0.
#[inline(always)]
pub fn arms(terms: &impl Terms, (y, x): (usize, usize)) -> [Arm; 4] {
    let ((height, width), strengths) = (terms.size(), terms.strengths((y, x)));
    let here = y * width + x;
    let arm = |side: Side, is_inner: bool, other: usize| Arm {
        other: if is_inner { other } else { here },
        strength: if is_inner { strengths[side as usize] } else { 0 },
        is_first: side.is_first(),
    };
    [
        arm(Side::Left, x > 0, here.wrapping_sub(1)),
        arm(Side::Top, y > 0, here.wrapping_sub(width)),
        arm(Side::Right, x + 1 < width, here + 1),
        arm(Side::Bottom, y + 1 < height, here + width),
    ]
}

#[inline(always)]
fn place(terms: &impl Terms, pixel: usize) -> (usize, usize) {
    let width = terms.size().1 as u32;
    ((pixel as u32 / width) as usize, (pixel as u32 % width) as usize)
}

/// The pixels at which two labelings differ.
pub fn differences(one: &[Label], other: &[Label]) -> Vec<usize> {
    let (runs, others, mut pixels) = (one.as_chunks::<RUN>().0, other.as_chunks::<RUN>().0, Vec::new());
    for (i, (run, theirs)) in runs.iter().zip(others).enumerate() {
        if run.iter().zip(theirs).fold(0, |any, (own, theirs)| any | (own ^ theirs)) == 0 {
            continue;
        }
        let words = run.as_chunks().0.iter().zip(theirs.as_chunks().0);
        let words = words.map(|(&own, &theirs)| u64::from_le_bytes(own) ^ u64::from_le_bytes(theirs));
        for (j, mut word) in words.enumerate() {
            while word != 0 {
                let byte = word.trailing_zeros() / 8;
                pixels.push(i * RUN + 8 * j + byte as usize);
                word &= !(0xff << (8 * byte));
            }
        }
    }
    pixels.extend((runs.len() * RUN..one.len()).filter(|&pixel| one[pixel] != other[pixel]));
    pixels
}

/// Iterated conditional modes (Besag 1986): lets each pixel that is awake take a neighbour's label, from the `waiting`
/// ones on, until none gains by it.
pub fn icm(terms: &impl Terms, labels: &mut [Label], mut waiting: Vec<usize>) {
    while let Some(pixel) = waiting.pop() {
        let place = place(terms, pixel);
        if !terms.is_awake(place) {
            continue;
        }
        let arms = arms(terms, place);
        let near = arms.map(|arm| labels[arm.other]);
        let (own, mut best) = (labels[pixel], None);
        for (i, label) in [own, near[0], near[1], near[2], near[3]].into_iter().enumerate() {
            if (i == 0 || (label != own && !near[..i - 1].contains(&label)))
                && let Some(mut energy) = terms.cost(place, label)
            {
                for (arm, other) in arms.into_iter().zip(near) {
                    energy += arm.charge(terms, label, other);
                }
                best = best.filter(|&(least, _)| least <= energy).or(Some((energy, label)));
            }
        }
        if let Some((_, label)) = best.filter(|&(_, label)| label != own) {
            labels[pixel] = label;
            waiting.extend(arms.map(|arm| arm.other));
        }
    }
}

/// Takes from `proposal` each connected area in which it differs from `labels` and is better.
pub fn fuse(terms: &impl Terms, labels: &mut [Label], proposal: &[Label]) {
    let starts = differences(labels, proposal);
    let (mut is_seen, mut area) = (vec![false; labels.len()], Vec::with_capacity(starts.len()));
    for start in starts {
        if is_seen[start] {
            continue;
        }
        area.clear();
        area.push(start);
        is_seen[start] = true;
        let (mut gain, mut next) = (0, 0);
        while let Some(&pixel) = area.get(next) {
            let (place, old, new) = (place(terms, pixel), labels[pixel], proposal[pixel]);
            let cost = |label| terms.cost(place, label).expect("a label in use has a cost");
            gain += cost(old) - cost(new);
            for arm in arms(terms, place) {
                let is_inside = labels[arm.other] != proposal[arm.other];
                if arm.is_first || !is_inside {
                    gain += arm.charge(terms, old, labels[arm.other]) - arm.charge(terms, new, proposal[arm.other]);
                }
                if is_inside && !std::mem::replace(&mut is_seen[arm.other], true) {
                    area.push(arm.other);
                }
            }
            next += 1;
        }
        if gain > 0 {
            area.iter().for_each(|&pixel| labels[pixel] = proposal[pixel]);
        }
    }
}
