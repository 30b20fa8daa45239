//! The *rivals* are the few labels that tie in a tile's flat areas. Which of them wins depends on sums over thousands of
//! pixels, in which the fractions of a rough unit count.
//!
//! To round down favours the label that is seldom a pixel's best, since a cost of 0 loses nothing. So while it searches, a
//! tile has its rivals' costs *dithered*: rounded up or down, so that they are right on average.

use std::cmp::Reverse;

use fearless_simd::prelude::*;
use seamline_model::planes::{AREA, SIDE, blocks_of};
use seamline_model::{LABELS_MAX, Label, vectorised};

use super::Tile;
use crate::lanes::{DEPTH, LANES, Vector, Words, dither, load, splat, to_diagonals};
use crate::layout::{GROUP_CELLS, Layout};
use crate::source::read_rows;

/// A rival is cheap in so many flat cells.
const CELLS_MIN: u32 = 8;
const RIVALS_MAX: usize = 6;

#[derive(Default)]
pub(crate) struct Rivals {
    pub labels: Vec<Label>,
    /// `[rival][pixel]`: see [`Tile::fraction_of`].
    pub fractions: Vec<u16>,
}

impl Tile<'_> {
    pub(crate) fn find_rivals(&mut self) {
        let mut counts = [0; LABELS_MAX];
        for cell in self.cells.iter().filter(|cell| self.scale.shift > self.model.shift && cell.is_flat()) {
            for (plane, &label) in cell.palette.named.iter().enumerate() {
                let costs: i32 = cell.slot(DEPTH / 2, plane).cost.0.iter().map(|&cost| i32::from(cost)).sum();
                counts[usize::from(label)] += u32::from(4 * costs < LANES as i32 * cell.usual_weight);
            }
        }
        let mut labels: Vec<Label> =
            (0..=Label::MAX).filter(|&label| counts[usize::from(label)] >= CELLS_MIN).collect();
        labels.sort_by_key(|&label| Reverse(counts[usize::from(label)]));
        labels.truncate(RIVALS_MAX);
        let (Layout { height, width, .. }, costs) = (self.layout, self.planes.costs(0, self.model.isa));
        let (mut fractions, mut planes) = (vec![0; labels.len() * height * width], [[0; AREA]; RIVALS_MAX]);
        let fraction_of = self.fraction_of();
        for place in blocks_of(height, width).filter(|_| !labels.is_empty()) {
            let (top, left) = (place.top as usize, place.left as usize);
            costs.block(top / SIDE, left / SIDE).write_low_bits(&labels, &mut planes);
            for (plane, words) in planes.iter_mut().zip(fractions.chunks_exact_mut(height * width)) {
                plane.iter_mut().for_each(|word| *word = fraction_of(*word));
                for (y, row) in (top..top + place.height).zip(plane.as_chunks::<SIDE>().0) {
                    words[y * width + left..][..place.width].copy_from_slice(&row[..place.width]);
                }
            }
        }
        self.rivals = Rivals { labels, fractions };
    }

    /// Dithers the rivals' costs in all cells, or rounds them down again.
    pub(crate) fn set_dithered(&mut self, is_dithered: bool) {
        let Tile { model, layout, scale, cells, all, rivals, .. } = self;
        let names_any = |index: usize| {
            rivals.labels.iter().any(|&label| cells[index].palette.names(label)) && !cells[index].is_bare()
        };
        let due: Vec<usize> =
            all.iter().copied().filter(|&it| cells[it].is_dithered != is_dithered && names_any(it)).collect();
        let (step, mut rows) = (if is_dithered { 1 } else { -1 }, [Words::default(); LANES]);
        for group in due.chunk_by(|a, b| a / GROUP_CELLS == b / GROUP_CELLS) {
            let slant = layout.slant(group[0] / GROUP_CELLS * GROUP_CELLS);
            let planes = rivals.labels.iter().zip(rivals.fractions.chunks_exact(layout.height * layout.width));
            vectorised!(model.isa, S => for (&label, fractions) in planes {
                read_rows::<S, i16>(bytemuck::cast_slice(fractions), (*layout, slant), 0, 1, &mut rows);
                for &index in group {
                    let cell = &mut cells[index];
                    if !cell.palette.names(label) {
                        continue;
                    }
                    let fractions = to_diagonals::<S>(&rows, index);
                    for diagonal in 0..DEPTH {
                        let fraction = fractions[diagonal];
                        let threshold = dither::<S>(index * DEPTH + diagonal).cast_unsigned() >> (16 - scale.shift);
                        let carry = fraction.cast_unsigned().simd_gt(threshold).select(splat::<S>(step), splat(0));
                        let cost = &mut cell.slots[diagonal * cell.palette.len() + cell.palette.plane(label)].cost;
                        *cost = (load::<S>(cost) + carry).stored();
                    }
                }
            });
        }
        due.iter().for_each(|&index| (cells[index].is_dithered, cells[index].is_stale) = (is_dithered, true));
    }
}
