//! Pixels without data, which are no part of the graph.
//!
//! In a patch, a hole has no edges, the score that stands for 0 for class 0, and the least `i16` for all others. So it
//! adds nothing to a score, a bound or log Z. No other pixel of such a grid has that least score, so the
//! holes can be found again in any copy of the grid, such as an upload.

use std::sync::Arc;

use seamline_model::{Grid, Image, InputError, Patch, Pixels, Rect};

use super::{Amended, STRIPE_BYTES, fill_edges};
use crate::rects;

const HOLE: i16 = i16::MIN;

/// The holes of one tile, in a form that is small enough to travel with its output.
pub struct Holes;

/// The grid, with a hole wherever the image that it was made from has no data. No score of it may be the least `i16`,
/// and at every pixel the score `zero` must stand for 0.
pub fn with_holes(grid: Arc<dyn Grid>, image: Arc<dyn Image>, zero: i16) -> Arc<dyn Grid> {
    let amend = move |rect: Rect, patch: &mut Patch| {
        let rim = rect.grown(1, image.extent());
        let mut pixels = Pixels::default();
        let mut valid = Vec::with_capacity(rim.area());
        let rows = (STRIPE_BYTES / (rim.width * image.bands() * size_of::<f32>())).max(1);
        for top in (rim.top..rim.bottom()).step_by(rows) {
            image.read(Rect { top, height: rows.min((rim.bottom() - top) as usize), ..rim }, &mut pixels)?;
            valid.extend_from_slice(&pixels.valid);
        }
        punch(rect, (&valid, rim), zero, patch);
        Ok(())
    };
    Arc::new(Amended { grid, amend, offset: |_| Ok(0) })
}

pub(super) fn punch(rect: Rect, (valid, rim): (&[bool], Rect), zero: i16, patch: &mut Patch) {
    if valid.iter().fold(true, |all, valid| all & valid) {
        return;
    }
    fill_edges(rect, rim, patch, |strength, first, second| if valid[first] && valid[second] { strength } else { 0 });
    let labels = patch.scores.len() / rect.area();
    for (y, row) in (rect.top..).zip(patch.scores.chunks_exact_mut(rect.width * labels)) {
        let pixels = row.chunks_exact_mut(labels).zip(&valid[rects::index(rim, y, rect.left)..]);
        for (scores, _) in pixels.filter(|(_, valid)| !**valid) {
            scores.fill(HOLE);
            scores[0] = zero;
        }
    }
}

pub(super) fn is_hole(scores: &[i16]) -> bool {
    scores[1] == HOLE
}

impl Holes {
    /// The most bytes that [`Holes::find`] gives for so many pixels.
    pub fn bytes_max(pixels: usize) -> usize {
        zstd::zstd_safe::compress_bound(pixels.div_ceil(8))
    }

    /// A compressed bit for each pixel of `rect`, or nothing if none is a hole.
    pub fn find(grid: &dyn Grid, rect: Rect) -> Result<Vec<u8>, InputError> {
        if !grid.may_have_holes(rect) {
            return Ok(Vec::new());
        }
        let (mut bits, mut patch) = (vec![0u8; rect.area().div_ceil(8)], Patch::default());
        for part in rects::parts(rect, 32, 256) {
            grid.read(part, &mut patch)?;
            let holes =
                patch.scores.chunks_exact(grid.shape().labels).enumerate().filter(|(_, scores)| is_hole(scores));
            for (i, _) in holes {
                let i = rects::index(rect, part.top + (i / part.width) as u64, part.left + (i % part.width) as u64);
                bits[i / 8] |= 1 << (i % 8);
            }
        }
        let is_whole = bits.iter().all(|&byte| byte == 0);
        Ok(if is_whole { Vec::new() } else { zstd::bulk::compress(&bits, 1).expect("there is memory") })
    }

    /// Writes `blank` into every value of each hole. `None` if `found` is not what was found for so many pixels.
    pub fn blank<T: Copy>(found: &[u8], pixels: usize, values: &mut [T], blank: T) -> Option<()> {
        if !found.is_empty() {
            let bytes = pixels.div_ceil(8);
            let bits = zstd::bulk::decompress(found, bytes).ok().filter(|bits| bits.len() == bytes)?;
            let all = values.chunks_exact_mut(values.len() / pixels).enumerate();
            all.filter(|(i, _)| bits[i / 8] >> (i % 8) & 1 == 1).for_each(|(_, values)| values.fill(blank));
        }
        Some(())
    }
}
