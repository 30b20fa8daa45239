//! A part of a grid, as users name it.

use std::fmt;
use std::num::NonZero;
use std::str::FromStr;

use seamline_model::{InputError, Rect};
use serde::{Deserialize, Serialize};

use crate::About;

/// A rectangle of pixels, written `TOP,LEFT,HxW`.
///
/// ```
/// # use seamline_job::Window;
/// let Window(rect) = "10,20,300x400".parse().unwrap();
/// assert_eq!((rect.top, rect.left, rect.height, rect.width), (10, 20, 300, 400));
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Window(pub Rect);

impl Window {
    /// Whether it lies in a grid of so many rows and columns. Its own numbers may be any.
    pub(crate) fn fits(self, rows: u64, columns: u64) -> bool {
        let fits = |start: u64, length: usize, end: u64| start < end && length as u64 <= end - start;
        fits(self.0.top, self.0.height, rows) && fits(self.0.left, self.0.width, columns)
    }

    /// The window's pixels, if they all lie in this model.
    pub fn within(self, model: &About) -> Result<Rect, InputError> {
        let no_grid = || InputError::Invalid(format!("{} is not a grid, so it has no windows", model.name));
        let shape = model.shape().ok_or_else(no_grid)?;
        if self.0.height == 0 || self.0.width == 0 {
            return Err(InputError::Invalid(format!("the window {self} is empty")));
        }
        if self.fits(shape.height, shape.width) {
            return Ok(self.0);
        }
        let grid = format!("{}x{}", shape.height, shape.width);
        Err(InputError::Invalid(format!("the window {self} does not lie inside the {grid} grid")))
    }
}

impl FromStr for Window {
    type Err = InputError;

    fn from_str(text: &str) -> Result<Window, InputError> {
        let parse = || {
            let [top, left, size] = text.split(',').collect::<Vec<_>>()[..] else { return None };
            let (height, width) = size.split_once('x')?;
            let length = |text: &str| text.parse().ok().map(NonZero::<usize>::get);
            Some(Rect {
                top: top.parse().ok()?,
                left: left.parse().ok()?,
                height: length(height)?,
                width: length(width)?,
            })
        };
        parse()
            .map(Window)
            .ok_or_else(|| InputError::Invalid("write a window as TOP,LEFT,HxW, such as 0,512,100x200".into()))
    }
}

impl fmt::Display for Window {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Rect { top, left, height, width } = self.0;
        write!(out, "{top},{left},{height}x{width}")
    }
}

impl TryFrom<String> for Window {
    type Error = InputError;

    fn try_from(text: String) -> Result<Window, InputError> {
        text.parse()
    }
}

impl From<Window> for String {
    fn from(window: Window) -> String {
        window.to_string()
    }
}
