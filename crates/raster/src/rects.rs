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

/// The cell of such a mesh that holds a pixel, as far as it lies within `extent`.
pub fn cell_around(y: u64, x: u64, (height, width): (usize, usize), extent: Rect) -> Rect {
    let cell = Rect { top: y - y % height as u64, left: x - x % width as u64, height, width };
    cell.intersection(extent).expect("the pixel lies within the extent")
}

/// Turns `[height][width][bands]`, whose three indices advance by `steps` values, into an array of that order.
pub(crate) fn interleave(values: &[u8], size: usize, shape: [usize; 3], steps: [usize; 3]) -> Vec<u8> {
    let mut pixels = vec![0; shape.iter().product::<usize>() * size];
    crate::interleave::interleave(values, size, shape, steps, &mut pixels);
    pixels
}
