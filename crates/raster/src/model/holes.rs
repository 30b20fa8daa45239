//! Pixels without data, which are no part of the graph.
//!
//! In a patch, a hole has no edges, the score that stands for 0 for class 0, and the least `i16` for all others. So it
//! adds nothing to a score, a bound or log Z. No other pixel of such a grid has that least score, so the
//! holes can be found again in any copy of the grid, such as an upload.

use seamline_model::planes::{Reader, Rim};
use seamline_model::uniform::Memo;
use seamline_model::{Grid, InputError, Planes, Rect};

use super::Edges;
use crate::rects;

const HOLE: i16 = i16::MIN;

/// The holes of one tile, in a form that is small enough to travel with its output.
pub struct Holes;

/// Takes the edges of `rect` away that touch a hole.
pub(super) fn cut_edges(rect: Rect, (valid, rim): (&[bool], Rect), edges: Edges<'_>) {
    let [across, along] = edges;
    let cut = |edges: &mut [u32], first: usize, second: usize| {
        let ends = valid[first..].iter().zip(&valid[second..]);
        crate::isa().run(
            #[inline(always)]
            || {
                edges
                    .iter_mut()
                    .zip(ends)
                    .for_each(|(edge, (first, second))| *edge = if first & second { *edge } else { 0 })
            },
        );
    };
    let first = usize::from(rim.left == rect.left);
    for (y, row) in (rect.top..).zip(across.chunks_exact_mut(rect.width + 1)) {
        let start = rects::index(rim, y, rim.left);
        cut(&mut row[first..][..rim.width - 1], start, start + 1);
    }
    for (y, row) in
        (rect.top..).zip(along.chunks_exact_mut(rect.width)).filter(|&(y, _)| y != rim.top && y != rim.bottom())
    {
        cut(row, rects::index(rim, y - 1, rect.left), rects::index(rim, y, rect.left));
    }
}

/// A bit for each flag, from the lowest of the first byte on.
pub(super) fn bits_of(flags: &[bool]) -> Vec<u8> {
    // The product gathers the lowest bit of each byte in the highest byte.
    let byte =
        |flags: &[bool; 8]| (u64::from_le_bytes(flags.map(u8::from)).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    let (whole, rest) = flags.as_chunks();
    let last = (!rest.is_empty()).then(|| byte(&std::array::from_fn(|i| rest.get(i) == Some(&true))));
    whole.iter().map(byte).chain(last).collect()
}

/// Gives the holes among some pixels their scores, in a grid whose scores keep their own size.
pub(super) fn blank_scores(valid: &[bool], scores: &mut [i16]) {
    for (scores, _) in scores.chunks_exact_mut(scores.len() / valid.len()).zip(valid).filter(|(_, valid)| !**valid) {
        scores.fill(HOLE);
        scores[0] = 0;
    }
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
        if grid.is_void(rect)? {
            return Ok(Holes::everywhere(rect.area()));
        }
        let mut planes = Planes { reader: Reader::Holes, ..Planes::with_rim(Rim::Unwanted) };
        let mut holes = vec![false; rect.area()];
        for part in rects::parts(rect, 256, 256) {
            grid.planes(part, &mut planes)?;
            rects::copy((&planes.scores.holes(), part), (&mut holes, rect), 1);
        }
        Ok(Holes::compressed(&holes))
    }

    /// What is [found](Holes::find) for so many pixels if none has data.
    pub fn everywhere(pixels: usize) -> Vec<u8> {
        thread_local!(static FOUND: Memo<usize, Vec<u8>> = const { Memo::empty() });
        FOUND.with(|memo| memo.get(pixels, || Holes::compressed(&vec![true; pixels])))
    }

    fn compressed(holes: &[bool]) -> Vec<u8> {
        let bits = bits_of(holes);
        let is_whole = bits.iter().all(|&byte| byte == 0);
        if is_whole { Vec::new() } else { zstd::bulk::compress(&bits, 1).expect("there is memory") }
    }

    /// The bits of so many pixels, if some holes were `found` among them.
    pub fn bits(found: &[u8], pixels: usize) -> Option<Vec<u8>> {
        let bytes = pixels.div_ceil(8);
        zstd::bulk::decompress(found, bytes).ok().filter(|bits| bits.len() == bytes)
    }

    /// Writes `blank` into every value of each hole. `None` if `found` is not what was found for so many pixels.
    pub fn blank<T: Copy>(found: &[u8], pixels: usize, values: &mut [T], blank: T) -> Option<()> {
        if !found.is_empty() {
            let bits = Holes::bits(found, pixels)?;
            let depth = values.len() / pixels;
            for (values, &byte) in values.chunks_mut(8 * depth).zip(&bits).filter(|&(_, &byte)| byte != 0) {
                if byte == u8::MAX {
                    values.fill(blank);
                    continue;
                }
                let holes = values.chunks_exact_mut(depth).enumerate().filter(|(i, _)| byte >> i & 1 == 1);
                holes.for_each(|(_, values)| values.fill(blank));
            }
        }
        Some(())
    }
}
