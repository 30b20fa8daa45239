//! Rectangles of pixels, and the arrays that cover them.

use seamline_model::Rect;

/// The cells that touch `rect`, row by row, of a mesh that begins at row 0 and column 0 and has no end.
pub(crate) fn cells(rect: Rect, height: usize, width: usize) -> impl Iterator<Item = Rect> {
    let starts = |start: u64, end: u64, step: usize| (start - start % step as u64..end).step_by(step);
    starts(rect.top, rect.bottom(), height)
        .flat_map(move |top| starts(rect.left, rect.right(), width).map(move |left| Rect { top, left, height, width }))
}

/// `rect`, cut along a mesh that begins at row 0 and column 0, row by row.
pub fn parts(rect: Rect, height: usize, width: usize) -> impl Iterator<Item = Rect> {
    cells(rect, height, width).filter_map(move |cell| cell.intersection(rect))
}

/// The place of a pixel among those of `rect`, row by row.
pub fn index(rect: Rect, y: u64, x: u64) -> usize {
    (y - rect.top) as usize * rect.width + (x - rect.left) as usize
}

/// Copies where two arrays overlap. Each covers a rectangle, with `depth` values to a pixel.
pub fn copy<T: Copy>((from, source): (&[T], Rect), (to, target): (&mut [T], Rect), depth: usize) {
    let Some(both) = source.intersection(target) else { return };
    for y in both.top..both.bottom() {
        let row = &from[index(source, y, both.left) * depth..][..both.width * depth];
        to[index(target, y, both.left) * depth..][..row.len()].copy_from_slice(row);
    }
}

/// Turns `[height][width][bands]`, whose three indices advance by `steps` values, into an array of that order.
pub(crate) fn interleave(values: &[u8], size: usize, shape: [usize; 3], steps: [usize; 3]) -> Vec<u8> {
    fn gather<const SIZE: usize>(values: &[u8], [height, width, bands]: [usize; 3], steps: [usize; 3]) -> Vec<u8> {
        let (values, mut pixels) = (values.as_chunks::<SIZE>().0, vec![0; height * width * bands * SIZE]);
        // From planes, which is the usual case, four bands at a time go twice as fast.
        let in_fours = if steps[1] == 1 { bands / 4 * 4 } else { 0 };
        for (y, row) in pixels.as_chunks_mut::<SIZE>().0.chunks_exact_mut(width * bands).enumerate() {
            let from = |band: usize| &values[y * steps[0] + band * steps[2]..];
            for band in (0..in_fours).step_by(4) {
                let [a, b, c, d] = [0, 1, 2, 3].map(|i| &from(band + i)[..width]);
                for (pixel, (((a, b), c), d)) in row.chunks_exact_mut(bands).zip(a.iter().zip(b).zip(c).zip(d)) {
                    pixel[band..band + 4].copy_from_slice(&[*a, *b, *c, *d]);
                }
            }
            for band in in_fours..bands {
                let from = from(band);
                row.chunks_exact_mut(bands).enumerate().for_each(|(x, pixel)| pixel[band] = from[x * steps[1]]);
            }
        }
        pixels
    }
    match size {
        1 => gather::<1>(values, shape, steps),
        2 => gather::<2>(values, shape, steps),
        4 => gather::<4>(values, shape, steps),
        _ => gather::<8>(values, shape, steps),
    }
}
