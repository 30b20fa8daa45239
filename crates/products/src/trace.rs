//! Finds the *fragments* of one piece: its pixels that have one key and share sides within it.

use std::ops::Range;

use seamline_model::Rect;
use serde::{Deserialize, Serialize};

use crate::corners::Corner;
use crate::ground::Measure;
use crate::runs::{Key, NOTHING, Run, Runs, overlaps};
use crate::simplify::dropped_vertices;

/// What is known of a set of pixels beside its shape.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Facts {
    pub key: Key,
    pub pixels: u64,
    /// See [`Measure`].
    pub measured: f64,
}

pub(crate) struct Fragment {
    pub facts: Facts,
    /// Where its corners lie among the piece's. They are in order.
    pub corners: Range<usize>,
}

/// The sides of a piece.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Side {
    Top,
    Left,
    Bottom,
    Right,
}

pub(crate) struct Traced {
    pub fragments: Vec<Fragment>,
    pub corners: Vec<Corner>,
    /// The pixels along each side. The key of a run here is its fragment's number.
    pub rims: [(Side, Vec<Run>); 4],
}

/// With a `tolerance` in pixels, the borders are simplified.
pub(crate) fn trace(mut piece: Runs, measure: &Measure, tolerance: Option<f64>) -> Traced {
    let mut fragments = number_fragments(&mut piece, measure);
    let corners = gather_corners(&piece, &mut fragments, tolerance);
    let column = |run_of: fn(&[Run]) -> Run| {
        let mut rim: Vec<Run> = Vec::new();
        for row in 0..piece.rect.height as u16 {
            let key = run_of(piece.row(row.into())).key;
            match rim.last_mut() {
                Some(last) if last.key == key => last.end += 1,
                _ => rim.push(Run { start: row, end: row + 1, key }),
            }
        }
        rim
    };
    let rims = [
        (Side::Top, piece.row(0).to_vec()),
        (Side::Left, column(|row| row[0])),
        (Side::Bottom, piece.row(piece.rect.height - 1).to_vec()),
        (Side::Right, column(|row| row[row.len() - 1])),
    ];
    Traced { fragments, corners, rims }
}

/// Replaces each run's key by the number of its fragment. Fragments are numbered in the order of their first pixels.
fn number_fragments(piece: &mut Runs, measure: &Measure) -> Vec<Fragment> {
    // A forest of runs, in which a parent always comes before its child.
    let mut parents = Vec::from_iter(0..piece.runs.len() as u32);
    for row in 1..piece.rect.height {
        let (above, below) = (piece.row(row - 1), piece.row(row));
        let (first_above, first_below) = (piece.places(row - 1).start, piece.places(row).start);
        overlaps(above, below, |_, _, upper, lower| {
            if above[upper].key == below[lower].key {
                let roots = [first_above + upper, first_below + lower].map(|run| root(&mut parents, run as u32));
                parents[roots[0].max(roots[1]) as usize] = roots[0].min(roots[1]);
            }
        });
    }
    let mut fragments: Vec<Fragment> = Vec::new();
    for row in 0..piece.rect.height {
        for place in piece.places(row) {
            let (run, parent) = (piece.runs[place], parents[place] as usize);
            if run.key == NOTHING {
                continue;
            }
            let number = if parent == place {
                fragments.push(Fragment { facts: Facts { key: run.key, pixels: 0, measured: 0.0 }, corners: 0..0 });
                fragments.len() as Key - 1
            } else {
                piece.runs[parent].key
            };
            piece.runs[place].key = number;
            let facts = &mut fragments[number as usize].facts;
            facts.pixels += run.pixels();
            facts.measured += measure.of(row, run);
        }
    }
    fragments
}

#[inline]
fn root(parents: &mut [u32], mut run: u32) -> u32 {
    while parents[run as usize] != run {
        let grandparent = parents[parents[run as usize] as usize];
        parents[run as usize] = grandparent;
        run = grandparent;
    }
    run
}

/// The corners of all fragments, one fragment after another. The runs' keys are the fragments' numbers.
fn gather_corners(piece: &Runs, fragments: &mut [Fragment], tolerance: Option<f64>) -> Vec<Corner> {
    let Rect { top, left, .. } = piece.rect;
    let mut dropped = tolerance.map(|tolerance| dropped_vertices(piece, tolerance).into_iter());
    let mut found: Vec<(Key, Corner)> = Vec::with_capacity(piece.runs.len());
    piece.each_vertex(|y, x, around| {
        let (y, x) = (top + y as u64, left + x as u64);
        let is_dropped = dropped.as_mut().and_then(Iterator::next) == Some(true);
        let mut add = |fragment: Key, corner: Corner| {
            if fragment != NOTHING {
                found.push((fragment, corner.dropped_if(is_dropped)));
            }
        };
        for place in 0..4 {
            let [own, next, opposite, previous] = [0, 1, 2, 3].map(|turn| around[(place + turn) % 4]);
            if own != next && own != previous {
                add(own, Corner::new(y, x, place % 2 == 0));
                if next == opposite && next == previous {
                    add(next, Corner::new(y, x, place % 2 != 0));
                }
            } else if tolerance.is_some() && own == next && own != opposite && own != previous {
                Corner::pin(y, x).into_iter().for_each(|corner| add(own, corner));
            }
        }
    });

    found.iter().for_each(|&(fragment, _)| fragments[fragment as usize].corners.end += 1);
    let mut start = 0;
    for Fragment { corners, .. } in fragments.iter_mut() {
        let count = corners.end;
        *corners = start..start;
        start += count;
    }
    let mut corners = vec![Corner::default(); found.len()];
    for (fragment, corner) in found {
        let end = &mut fragments[fragment as usize].corners.end;
        corners[*end] = corner;
        *end += 1;
    }
    corners
}
