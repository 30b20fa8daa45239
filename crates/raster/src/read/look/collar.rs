//! Tells the collar of zeros that warping leaves around logits from a cloud, which is marked by zeros too.
//!
//! A turned or cropped scene leaves the corners of its frame empty. A cloud seldom covers three corners and spares the
//! middle.

use seamline_model::{Image, InputError, Pixels, Rect};

use super::{Mistake, Verdict};
use crate::read::{Opened, Raster};

/// A corner is blank if so many pixels are, along either of its sides. A slight turn leaves only a sliver.
const RUN: usize = 4;

/// Gives some pixels, after their scale.
type Read<'a> = &'a dyn Fn(Rect, &mut Pixels) -> Result<(), InputError>;

/// Whether the logits have such a collar, if it reaches the `window` that is to be solved. The files of a mosaic were
/// warped alike, and one of them stands for all.
pub(super) fn of_zeros(raster: &Raster, image: &Opened, window: Option<Rect>) -> Result<Verdict, InputError> {
    // Whole numbers in a single band are often 0 by themselves.
    if image.bands() == 1 && raster.header.is_whole {
        return Ok(Verdict::Sound);
    }
    let _reservation = raster.reserve_for_sample(RUN)?;
    let (extent, window) = (image.extent(), window.and_then(|window| window.intersection(image.extent())));
    let mut is_found = has_collar(&|rect, pixels| image.read(rect, pixels), extent, window)?;
    if !is_found && let Some((frame, read)) = image.source.values.some_file(window.unwrap_or(extent))? {
        let scaled = |rect: Rect, pixels: &mut Pixels| read(rect, pixels).map(|()| image.scale(pixels));
        is_found = frame != extent && has_collar(&scaled, frame, window.and_then(|window| window.intersection(frame)))?;
    }
    Ok(if is_found { Verdict::Mistaken(Mistake::CollarOfZeros) } else { Verdict::Sound })
}

fn has_collar(read: Read, frame: Rect, window: Option<Rect>) -> Result<bool, InputError> {
    let Rect { top, left, height, width } = frame;
    let middle = Rect { top: top + height as u64 / 2, left: left + width as u64 / 2, height: 1, width: RUN };
    Ok(height.min(width) >= 2 * RUN
        && window.map_or(Ok(true), |window| has_blank_corners(read, window, 1))?
        && has_blank_corners(read, frame, 3)?
        && !is_blank(read, middle)?)
}

/// Whether at least so many corners of `rect` are blank. Each may cost a block, so no more are read than that takes.
fn has_blank_corners(read: Read, rect: Rect, wanted: usize) -> Result<bool, InputError> {
    let mut others = 0;
    for (is_low, is_right) in [(false, false), (false, true), (true, false), (true, true)] {
        let run = |height: usize, width: usize| Rect {
            top: if is_low { rect.bottom() - height as u64 } else { rect.top },
            left: if is_right { rect.right() - width as u64 } else { rect.left },
            height,
            width,
        };
        if !is_blank(read, run(1, RUN.min(rect.width)))? && !is_blank(read, run(RUN.min(rect.height), 1))? {
            others += 1;
            if others + wanted > 4 {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// Whether all these pixels have data, and 0 in every band.
fn is_blank(read: Read, rect: Rect) -> Result<bool, InputError> {
    let mut pixels = Pixels::default();
    read(rect, &mut pixels)?;
    Ok(!pixels.valid.contains(&false) && pixels.values.iter().all(|&value| value == 0.0))
}
