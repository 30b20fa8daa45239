//! The costs of a parallelogram of pixels, whose rows each begin one column further left than the one above.
//!
//! It touches twice as many blocks as it could fill. So bytes are first laid out as it lies, and only then become costs.

use std::ops::Range;

use super::bytes::{ByteCosts, Tops};
use super::costs::{Block, Choice, Costs, Limit, copy_rows};
use super::sheet::{AREA, Plane, SIDE, blocks_of};
use crate::grid::{LABELS_MAX, Label};
use crate::vectorised;

/// The rows of a [`Slanted`], and the pixels in each.
pub const SLANT: usize = 32;

/// Its bytes fill so many planes.
const PLANES: usize = SLANT * SLANT / AREA;

/// The values in a row of a [`Canvas`]. Those of the parallelogram are the middle third.
const PITCH: usize = 3 * SLANT;

/// Where blocks are written side by side, each row one place further on than the last. It serves one [`Slanted`] at a time.
pub struct Canvas {
    words: Vec<u16>,
    bytes: Vec<u8>,
    tops: Box<[Tops; PLANES]>,
    has_tops: bool,
}

/// Some pixels of it may lie beyond the planes. All labels cost nothing there.
pub struct Slanted<'a> {
    costs: &'a Costs<'a>,
    /// Each with the place of its first pixel on a canvas.
    blocks: Vec<(Block<'a>, usize)>,
}

/// A limit on the costs of some planes. It remembers each block's contenders, since three or four parallelograms ask for those.
pub struct Reach {
    limit: Limit,
    /// By block, unless it has not been asked: where its labels lie in the list.
    places: Vec<Option<Range<u32>>>,
    labels: Vec<Label>,
}

impl Reach {
    /// One of so many `words`, which serves only these planes.
    pub fn new(costs: &Costs<'_>, words: u16) -> Reach {
        let blocks = blocks_of(costs.extent().height, costs.extent().width).len();
        Reach { limit: costs.limit(words), places: vec![None; blocks], labels: Vec::new() }
    }

    fn contenders(&mut self, block: &Block<'_>, count: usize) -> &[Label] {
        let Reach { limit, places, labels } = self;
        let place = places[block.number()].get_or_insert_with(|| {
            let (start, mut marks) = (labels.len() as u32, [false; LABELS_MAX]);
            block.contenders(limit, &mut marks[..count]);
            for (first, marks) in (0..).step_by(8).zip(marks[..count.next_multiple_of(8)].as_chunks::<8>().0) {
                let mut word = u64::from_le_bytes(marks.map(u8::from));
                while word != 0 {
                    labels.push((first + word.trailing_zeros() / 8) as Label);
                    word &= word - 1;
                }
            }
            start..labels.len() as u32
        });
        &labels[place.start as usize..place.end as usize]
    }
}

impl Default for Canvas {
    fn default() -> Canvas {
        let length = (SLANT + 1) * PITCH;
        Canvas { words: vec![0; length], bytes: vec![0; length], tops: [Tops::BLANK; PLANES].into(), has_tops: false }
    }
}

/// Takes the parallelogram off a canvas.
#[inline(always)]
fn lift<T: Copy>(canvas: &[T], out: &mut [T]) {
    for (row, out) in out.as_chunks_mut::<SLANT>().0[..SLANT].iter_mut().enumerate() {
        out.copy_from_slice(&canvas[row * PITCH + SLANT..][..SLANT]);
    }
}

impl<'a> Slanted<'a> {
    /// Its first row is `top`, which begins a row of blocks, and that row begins at the column `left`.
    pub fn new(costs: &'a Costs<'a>, (top, left): (usize, isize), canvas: &mut Canvas) -> Self {
        let (extent, mut blocks) = (costs.extent(), Vec::with_capacity(8));
        for row in (0..SLANT.min(extent.height - top)).step_by(SIDE) {
            let left = left - row as isize;
            let first = (left + 1 - SIDE as isize).max(0) as usize / SIDE;
            let end = ((left + SLANT as isize).clamp(0, extent.width as isize) as usize).div_ceil(SIDE);
            for column in first..end {
                let place = (row * PITCH + SLANT + column * SIDE).wrapping_add_signed(-left);
                blocks.push((costs.block((top + row) / SIDE, column), place));
            }
        }
        if left < SLANT as isize || left as usize + SLANT > extent.width || top + SLANT > extent.height {
            canvas.words.fill(0);
            canvas.bytes.fill(0);
        }
        canvas.has_tops = false;
        Slanted { costs, blocks }
    }

    /// Marks all labels that are within `reach` somewhere, and perhaps others.
    pub fn contenders(&self, reach: &mut Reach, is_contender: &mut [bool]) {
        for (block, _) in &self.blocks {
            reach
                .contenders(block, is_contender.len())
                .iter()
                .for_each(|&label| is_contender[usize::from(label)] = true);
        }
    }

    /// Whether each label is in play in any block that it touches.
    pub fn in_play(&self) -> [bool; LABELS_MAX] {
        let mut is_in_play = [false; LABELS_MAX];
        let labels = self.blocks.iter().flat_map(|(block, _)| block.labels());
        labels.for_each(|&label| is_in_play[usize::from(label)] = true);
        is_in_play
    }

    /// The costs of any label, row by row.
    pub fn write(&self, label: Label, canvas: &mut Canvas, out: &mut [u16]) {
        self.write_choice(Choice::One(label), canvas, out);
    }

    /// The least cost of all labels but some, which saturates if there are no others.
    pub fn write_rest(&self, named: &[Label], canvas: &mut Canvas, out: &mut [u16]) {
        self.write_choice(self.costs.all_but(named, &mut [false; LABELS_MAX]), canvas, out);
    }

    fn write_choice(&self, choice: Choice<'_>, canvas: &mut Canvas, out: &mut [u16]) {
        let Some(table) = self.costs.of_plain_bytes().filter(|_| !matches!(choice, Choice::Nothing)) else {
            for (block, place) in &self.blocks {
                block.write_narrow(choice, &mut canvas.words[*place..], PITCH + 1);
            }
            return vectorised!(self.costs.isa, _S => lift(&canvas.words, out));
        };
        if !std::mem::replace(&mut canvas.has_tops, true) {
            self.find_tops(table, canvas);
        }
        vectorised!(self.costs.isa, S => {
            for (block, place) in &self.blocks {
                copy_rows(block.chosen(block.bytes().0, choice, &mut None), &mut canvas.bytes[*place..], PITCH + 1);
            }
            let mut planes = [[0; AREA]; PLANES];
            lift(&canvas.bytes, planes.as_flattened_mut());
            for ((bytes, tops), out) in planes.iter().zip(&*canvas.tops).zip(out.chunks_exact_mut(AREA)) {
                table.of_plane::<S>(tops, bytes, out, SIDE);
            }
        });
    }

    fn find_tops(&self, table: &ByteCosts, canvas: &mut Canvas) {
        let mut lay_out = |plane_of: for<'b> fn(&'b Block<'a>) -> &'b Plane<u8>| {
            for (block, place) in &self.blocks {
                copy_rows(plane_of(block), &mut canvas.bytes[*place..], PITCH + 1);
            }
            let mut planes = [[0; AREA]; PLANES];
            lift(&canvas.bytes, planes.as_flattened_mut());
            planes
        };
        let best = lay_out(|block| block.bytes().0.top());
        let is_any_held = self.blocks.iter().any(|(block, _)| block.bytes().1.is_some());
        let held = is_any_held.then(|| lay_out(|block| block.bytes().1.unwrap_or(&[0; AREA])));
        vectorised!(self.costs.isa, S => for (i, tops) in canvas.tops.iter_mut().enumerate() {
            table.write_tops::<S>(&best[i], held.as_ref().map(|held| &held[i]), tops);
        });
    }
}
