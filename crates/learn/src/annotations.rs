//! What the annotations around a tile say about each of its pixels. None of it depends on the tiles.

use seamline_model::{InputError, Label, Rect, Scene, UNLABELED};

use crate::config::FEW_LABELS;
use crate::evidence::{AllowedClasses, Position};

/// An unlabeled pixel is part of the model if an annotation lies within so many rows and columns of it. Pixels further
/// away would change next to nothing, and so a few polygons in a huge scene cost little.
pub const REACH: usize = 16;
/// The same for many classes, whose pixels are dear and whose patches are small.
const REACH_FOR_MANY_LABELS: usize = 4;
/// A pixel is near a border if one that touches the border lies within so many rows and columns of it.
const BORDER_REACH: usize = 2;

/// The annotations of a rectangle and of what lies around it.
pub struct Annotations {
    around: Rect,
    labels: Vec<Label>,
    is_modelled: Vec<bool>,
    is_near_border: Vec<bool>,
}

impl Annotations {
    /// They are right for the rectangle and for one more pixel on every side.
    pub fn read(scene: &dyn Scene, rect: Rect, allowed_classes: &AllowedClasses) -> Result<Annotations, InputError> {
        let around = rect.grown(REACH as u64 + 1, scene.extent());
        let labels = checked(scene, around, allowed_classes)?;
        let width = around.width;
        let is_annotated: Vec<bool> = labels.iter().map(|&label| label != UNLABELED).collect();
        let mut is_at_border = vec![false; labels.len()];
        for at in (0..labels.len()).filter(|&at| is_annotated[at]) {
            let right = Some(at + 1).filter(|next| next % width > 0);
            for next in right.into_iter().chain([at + width]).filter(|&next| is_annotated.get(next) == Some(&true)) {
                if allowed_classes.exclude(labels[at].into(), labels[next].into()) {
                    is_at_border[at] = true;
                    is_at_border[next] = true;
                }
            }
        }
        let reach = if allowed_classes.labels <= FEW_LABELS { REACH } else { REACH_FOR_MANY_LABELS };
        let is_modelled = dilate(is_annotated, width, reach);
        Ok(Annotations { around, labels, is_modelled, is_near_border: dilate(is_at_border, width, BORDER_REACH) })
    }

    /// Takes a part of the rectangle out of the model.
    pub fn leave_out(&mut self, part: Rect) {
        for y in part.top..part.bottom() {
            let first = self.index(y, part.left);
            self.labels[first..][..part.width].fill(UNLABELED);
            self.is_modelled[first..][..part.width].fill(false);
        }
    }

    /// Whether the pixel at a row and a column of the scene is part of the model.
    pub fn is_modelled(&self, y: u64, x: u64) -> bool {
        self.is_modelled[self.index(y, x)]
    }

    /// Its annotation, if it has one.
    pub fn at(&self, y: u64, x: u64) -> Option<usize> {
        Some(self.labels[self.index(y, x)]).filter(|&label| label != UNLABELED).map(usize::from)
    }

    /// Whether it is near an annotated border.
    pub fn place(&self, y: u64, x: u64) -> Position {
        if self.is_near_border[self.index(y, x)] { Position::NearBorder } else { Position::Interior }
    }

    fn index(&self, y: u64, x: u64) -> usize {
        (y - self.around.top) as usize * self.around.width + (x - self.around.left) as usize
    }
}

/// Marks every pixel that is within `reach` rows and columns of a marked one.
fn dilate(mut marks: Vec<bool>, width: usize, reach: usize) -> Vec<bool> {
    let spread = |marks: &mut [bool], step: usize| {
        let before = marks.to_vec();
        for shift in (1..=reach).map(|distance| distance * step).take_while(|&shift| shift < before.len()) {
            marks.iter_mut().zip(&before[shift..]).for_each(|(mark, other)| *mark |= other);
            marks[shift..].iter_mut().zip(&before).for_each(|(mark, other)| *mark |= other);
        }
    };
    marks.chunks_exact_mut(width).for_each(|row| spread(row, 1));
    spread(&mut marks, width);
    marks
}

/// Reads the annotations of a rectangle, and refuses any that means nothing.
pub fn checked(scene: &dyn Scene, rect: Rect, allowed_classes: &AllowedClasses) -> Result<Vec<Label>, InputError> {
    let mut read = vec![0; rect.area()];
    scene.annotations(rect, &mut read)?;
    let Some(at) = read.iter().position(|&label| label != UNLABELED && usize::from(label) >= allowed_classes.len())
    else {
        return Ok(read);
    };
    let place = [rect.top + (at / rect.width) as u64, rect.left + (at % rect.width) as u64];
    Err(InputError::Invalid(format!(
        "{} has the annotation {} at {place:?}, which is out of range for {} labels; \
         annotations run from 0 to {}, and 255 means unlabeled. For other codes, give --legend",
        scene.name(),
        read[at],
        allowed_classes.labels,
        allowed_classes.labels - 1
    )))
}
