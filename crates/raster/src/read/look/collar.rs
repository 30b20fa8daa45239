//! Tells the collar of zeros that warping leaves around logits from a cloud, which is marked by zeros too.
//!
//! A turned or cropped scene leaves the corners of its frame empty. A cloud seldom covers three corners and spares the
//! middle.

use seamline_model::{Image, InputError, Pixels, Rect};

use super::{Mistake, Verdict};
use crate::read::{Opened, Raster};

/// A corner is blank if so many pixels are, along either of its sides. A slight turn leaves only a sliver.
const RUN: usize = 4;

/// Whether the logits have such a collar, if it reaches the `window` that is to be solved.
pub(super) fn of_zeros(raster: &Raster, image: &Opened, window: Option<Rect>) -> Result<Verdict, InputError> {
    let extent = image.extent();
    // Whole numbers in a single band are often 0 by themselves.
    if extent.height.min(extent.width) < 2 * RUN || (image.bands() == 1 && raster.header.is_whole) {
        return Ok(Verdict::Sound);
    }
    let _reservation = raster.reserve_for_sample(RUN)?;
    let middle = Rect { top: extent.bottom() / 2, left: extent.right() / 2, height: 1, width: RUN };
    let is_reached = match window.and_then(|window| window.intersection(extent)) {
        Some(window) => has_blank_corners(image, window, 1)?,
        None => true,
    };
    let has_collar = is_reached && has_blank_corners(image, extent, 3)? && !is_blank(image, middle)?;
    Ok(if has_collar { Verdict::Mistaken(Mistake::CollarOfZeros) } else { Verdict::Sound })
}

/// Whether at least so many corners of `rect` are blank. Each may cost a block, so no more are read than that takes.
fn has_blank_corners(image: &Opened, rect: Rect, wanted: usize) -> Result<bool, InputError> {
    let mut others = 0;
    for (is_low, is_right) in [(false, false), (false, true), (true, false), (true, true)] {
        let run = |height: usize, width: usize| Rect {
            top: if is_low { rect.bottom() - height as u64 } else { rect.top },
            left: if is_right { rect.right() - width as u64 } else { rect.left },
            height,
            width,
        };
        if !is_blank(image, run(1, RUN.min(rect.width)))? && !is_blank(image, run(RUN.min(rect.height), 1))? {
            others += 1;
            if others + wanted > 4 {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// Whether all these pixels have data, and 0 in every band.
fn is_blank(image: &Opened, rect: Rect) -> Result<bool, InputError> {
    let mut pixels = Pixels::default();
    image.read(rect, &mut pixels)?;
    Ok(!pixels.valid.contains(&false) && pixels.values.iter().all(|&value| value == 0.0))
}
