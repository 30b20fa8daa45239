//! The pairwise grid model. A labeling `x` has the score, to be maximised,
//!
//! ```text
//! sum over pixels p of scores[p, x_p]  -  sum over edges e of strength[e] * penalty[x_first(e), x_second(e)]
//! ```
//!
//! where `first` is the left or upper pixel. A model is never held whole: it is read a rectangle at a time, as
//! [`Planes`], of which a dense [`Patch`] can be made.

pub mod curve;
pub mod planes;
mod rounding;
mod steps;

use serde::{Deserialize, Serialize};

pub use planes::Planes;
pub use rounding::{KNEE, MARKED, OFFSET_BITS, Remainders, TOP, in_offset_units, out_of_reach, power_of_two};
pub use steps::{SCORE_SHIFT_MAX, STRETCHED_BITS, Steps};

/// A pixel's class.
pub type Label = u8;

/// The most labels that a grid may have.
pub const LABELS_MAX: usize = 256;

/// The largest allowed product of a strength and a penalty.
pub const EDGE_COST_MAX: u32 = 1 << 20;

/// The same for a grid whose edges have a finer unit than its scores.
pub const EDGE_UNITS_MAX: u32 = 1 << 27;

/// The size of a grid model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// Rows of pixels, at least 1.
    pub height: u64,
    /// Columns of pixels, at least 1.
    pub width: u64,
    /// Labels of each pixel, from 2 to [`LABELS_MAX`].
    pub labels: usize,
}

impl Shape {
    /// The number of pixels.
    pub fn pixels(self) -> u64 {
        self.height * self.width
    }

    /// The rectangle of all pixels.
    pub fn rect(self) -> Rect {
        Rect { top: 0, left: 0, height: self.height as usize, width: self.width as usize }
    }
}

/// A rectangle of pixels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rect {
    /// The first row.
    pub top: u64,
    /// The first column.
    pub left: u64,
    /// The number of rows.
    pub height: usize,
    /// The number of columns.
    pub width: usize,
}

impl Rect {
    /// The row after the last.
    pub fn bottom(self) -> u64 {
        self.top + self.height as u64
    }

    /// The column after the last.
    pub fn right(self) -> u64 {
        self.left + self.width as u64
    }

    /// The number of pixels.
    pub fn area(self) -> usize {
        self.height * self.width
    }

    /// This rectangle with `margin` more pixels on every side, as far as they are `within` one that holds it.
    pub fn grown(self, margin: u64, within: Rect) -> Rect {
        let (top, left) =
            (self.top.saturating_sub(margin).max(within.top), self.left.saturating_sub(margin).max(within.left));
        let (bottom, right) =
            ((self.bottom() + margin).min(within.bottom()), (self.right() + margin).min(within.right()));
        Rect { top, left, height: (bottom - top) as usize, width: (right - left) as usize }
    }

    /// The pixels in both rectangles, if there are any.
    ///
    /// ```
    /// # use seamline_model::Rect;
    /// let a = Rect { top: 0, left: 0, height: 4, width: 4 };
    /// let b = Rect { top: 3, left: 2, height: 4, width: 4 };
    /// assert_eq!(a.intersection(b), Some(Rect { top: 3, left: 2, height: 1, width: 2 }));
    /// ```
    pub fn intersection(self, other: Rect) -> Option<Rect> {
        let (top, left) = (self.top.max(other.top), self.left.max(other.left));
        let (bottom, right) = (self.bottom().min(other.bottom()), self.right().min(other.right()));
        (top < bottom && left < right).then(|| Rect {
            top,
            left,
            height: (bottom - top) as usize,
            width: (right - left) as usize,
        })
    }
}

/// A side of a rectangle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Side {
    Left,
    Top,
    Right,
    Bottom,
}

impl Side {
    /// All four, in the order of their discriminants.
    pub const ALL: [Side; 4] = [Side::Left, Side::Top, Side::Right, Side::Bottom];

    /// The side of the neighbour that touches this one.
    #[inline]
    pub fn opposite(self) -> Side {
        Side::ALL[(self as usize + 2) % 4]
    }

    /// Whether the rectangle's own pixel is the first end of each edge across this side.
    #[inline]
    pub fn is_first(self) -> bool {
        matches!(self, Side::Right | Side::Bottom)
    }

    /// Whether this side runs from top to bottom.
    #[inline]
    pub fn is_upright(self) -> bool {
        matches!(self, Side::Left | Side::Right)
    }
}

/// The part of a model that touches one rectangle: its pixels, and every edge with an end among them.
///
/// Edges that would leave the grid have strength 0.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Patch {
    /// `[height][width][labels]`.
    pub scores: Vec<i16>,
    /// `[height][width + 1]`: entry `x` of a row is the strength of the edge to the left of its pixel `x`.
    pub across: Vec<u32>,
    /// `[height + 1][width]`: row `y` holds the strengths of the edges above the pixels of row `y`.
    pub along: Vec<u32>,
}

impl Patch {
    /// Gives each array the length that `rect` needs. What they hold is unspecified: the reader overwrites all of it.
    pub fn resize(&mut self, rect: Rect, labels: usize) {
        self.scores.resize(rect.area() * labels, 0);
        self.across.resize(rect.height * (rect.width + 1), 0);
        self.along.resize((rect.height + 1) * rect.width, 0);
    }
}

/// Why a model could not be read. Each message names the file, the cause and the fix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum InputError {
    /// The input breaks the contract. Every machine would find the same.
    #[error("{0}")]
    Invalid(String),
    /// The input is no longer what the job started on.
    #[error("{0}")]
    Changed(String),
    /// This machine could not read it. Another might, or this one later.
    #[error("{0}")]
    Unreadable(String),
    /// It has to be held whole, and there is too little memory for that.
    #[error("{0}")]
    TooLarge(String),
    /// It kills the processes that read it on this machine. That may be the input's fault, or the machine's.
    #[error("{0}")]
    Deadly(String),
}

impl InputError {
    /// Two reads of `rect` gave different numbers.
    pub fn changed_near(grid: &dyn Grid, Rect { top, left, .. }: Rect) -> InputError {
        let name = grid.name();
        InputError::Changed(format!("{name} changed under the job, near row {top}, column {left}; submit it again"))
    }
}

/// A grid model that can be read, or made, a rectangle at a time.
pub trait Grid: Send + Sync {
    /// What the user calls this model, for messages.
    fn name(&self) -> &str;

    /// Its size.
    fn shape(&self) -> Shape;

    /// The `[labels][labels]` penalty table, or `None` for Potts: 1 where the labels differ.
    fn penalty(&self) -> Option<&[u32]>;

    /// No strength is larger than this, and its product with any penalty is at most [`EDGE_COST_MAX`], or with a score
    /// shift [`EDGE_UNITS_MAX`]. Marginals multiply in floating point, so with a score shift only a labeling limits the
    /// product.
    fn strength_max(&self) -> u32;

    /// A *step* of the scores is 2^this *units*, in which edges, energies and bounds are counted.
    fn score_shift(&self) -> u32 {
        0
    }

    /// Whether two reads of one rectangle could differ, as they can for a file and cannot for a formula.
    fn can_change(&self) -> bool;

    /// Fills `planes` with the part of the model that touches `rect`, which lies inside the grid.
    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError>;

    /// The same as a patch, whose costs are at most those of the planes. Only a grid that is stored in this form has a
    /// shorter way, and [makes its planes](Planes::read_from) by that.
    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        Planes::read_patch(self, rect, patch)
    }

    /// The most bytes of a pixel in its planes, with the edges.
    fn plane_bytes(&self) -> u64 {
        Planes::pixel_bytes_max::<i16>(self.shape().labels)
    }

    /// What it lacks of the model that the user gave.
    fn remainders(&self) -> Remainders {
        Remainders::default()
    }

    /// What has been taken off every labeling of `rect` so that its scores fit into 16 bits, in 2^-[`OFFSET_BITS`]
    /// steps. Reports add it back.
    ///
    /// Ask only after `rect` has been read. Over any parts of the grid, the offsets add up to that of the whole.
    fn offset(&self, _rect: Rect) -> Result<i128, InputError> {
        Ok(0)
    }

    /// If its planes are words that have been rounded or clipped: the [exact costs](planes::exact_costs) of its source.
    fn costs_of_words(&self, _rect: Rect) -> Result<Option<Vec<f64>>, InputError> {
        Ok(None)
    }

    /// If learned weights made the grid, how well they know the ground at each pixel of `rect`, from 0 to 255.
    fn trust(&self, rect: Rect) -> Result<Vec<u8>, InputError> {
        Ok(vec![u8::MAX; rect.area()])
    }

    /// Whether the user has given some pixels their labels.
    fn has_pins(&self) -> bool {
        false
    }

    /// Those labels, for each pixel of `rect`. The scores enforce them already.
    fn pins(&self, rect: Rect) -> Result<Vec<Option<Label>>, InputError> {
        Ok(vec![None; rect.area()])
    }

    /// Says that `rect` will be read soon, so that a disk can start on it. It changes nothing that is read. A reader
    /// that needs the [edges which leave](planes::Rim) its rectangle names one more pixel on each side.
    fn expect(&self, _rect: Rect) {}

    /// Says that the tile which is at work on this thread will probably want its planes again in a later round.
    fn expect_again(&self) {}

    /// Whether it is known, without a read, that all these pixels are holes. That is only a shortcut, which another copy
    /// of the grid may lack.
    fn is_void(&self, _rect: Rect) -> Result<bool, InputError> {
        Ok(false)
    }

    /// False only if every pixel of `rect` is known to have data, which saves reading it all to find out.
    fn may_have_holes(&self, _rect: Rect) -> bool {
        true
    }
}
