//! The text that names a window of the mosaic.

use std::fmt;
use std::str::FromStr;

use seamline_model::InputError;
use serde::{Deserialize, Serialize};

/// The mosaic's hash takes 32 bits of a coordinate, so beyond this it would begin to repeat.
const COORDINATE_MAX: u64 = u32::MAX as u64;
const NOISE_MAX: u32 = 1 << 16;

/// A window of the mosaic: `mosaic:HxW[,seed=S][,noise=N][,top=Y][,left=X]`.
///
/// ```
/// let mosaic: seamline_io::Mosaic = "mosaic:300x400,seed=7,noise=24".parse().unwrap();
/// assert_eq!((mosaic.height, mosaic.width, mosaic.noise), (300, 400, Some(24)));
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mosaic {
    /// Rows of pixels.
    pub height: u64,
    /// Columns of pixels.
    pub width: u64,
    /// Picks the scene. Only its low 26 bits matter.
    pub seed: u64,
    /// One level of noise everywhere (14 is ordinary, 24 a hot spot), or `None` for districts that differ.
    pub noise: Option<u32>,
    /// The row and column of the scene at which the window begins.
    pub origin: (u64, u64),
}

impl Mosaic {
    pub(super) fn check(&self) -> Result<(), InputError> {
        let fits = |start: u64, length: u64| length > 0 && start.saturating_add(length) <= COORDINATE_MAX;
        if !fits(self.origin.0, self.height) || !fits(self.origin.1, self.width) {
            return Err(InputError::Invalid(format!(
                "{self} is empty or too large; give it a height and a width from 1 to {COORDINATE_MAX}"
            )));
        }
        if self.noise > Some(NOISE_MAX) {
            return Err(InputError::Invalid(format!(
                "{self} is too noisy; give it a noise from 0 to {NOISE_MAX}; 14 is ordinary"
            )));
        }
        Ok(())
    }
}

impl FromStr for Mosaic {
    type Err = InputError;

    fn from_str(text: &str) -> Result<Mosaic, InputError> {
        let bad = |part: &str| {
            let form = "mosaic:HxW,seed=S with whole numbers, and ,noise=N ,top=Y or ,left=X if wanted";
            InputError::Invalid(format!("{text}: {part:?} is not understood; write {form}"))
        };
        let mut parts = text.strip_prefix("mosaic:").ok_or_else(|| bad(text))?.split(',');
        let size = parts.next().unwrap_or_default();
        let sides = size.split_once('x').and_then(|(height, width)| height.parse().ok().zip(width.parse().ok()));
        let (height, width) = sides.ok_or_else(|| bad(size))?;
        let mut mosaic = Mosaic { height, width, seed: 1, noise: None, origin: (0, 0) };
        for part in parts {
            match part.split_once('=').map(|(key, value)| (key, value.parse::<u64>())) {
                Some(("seed", Ok(seed))) => mosaic.seed = seed,
                Some(("noise", Ok(noise))) => mosaic.noise = Some(noise.try_into().map_err(|_| bad(part))?),
                Some(("top", Ok(top))) => mosaic.origin.0 = top,
                Some(("left", Ok(left))) => mosaic.origin.1 = left,
                _ => return Err(bad(part)),
            }
        }
        mosaic.check().map(|()| mosaic)
    }
}

impl fmt::Display for Mosaic {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "mosaic:{}x{},seed={}", self.height, self.width, self.seed)?;
        if let Some(noise) = self.noise {
            write!(out, ",noise={noise}")?;
        }
        match self.origin {
            (0, 0) => Ok(()),
            (top, left) => write!(out, ",top={top},left={left}"),
        }
    }
}
