//! The arrays of a model folder, with shapes that agree.

use std::sync::Arc;

use seamline_model::{InputError, LABELS_MAX, Shape};

use crate::Blob;
use crate::npy::Array;

pub struct Arrays {
    pub shape: Shape,
    pub scores: Array,
    pub right: Array,
    pub down: Array,
    pub penalty: Option<Array>,
}

impl Arrays {
    pub fn open(
        path: &str,
        open: impl Fn(&str) -> Result<Option<Arc<dyn Blob>>, InputError>,
    ) -> Result<Arrays, InputError> {
        let required = |name| {
            let fix = "a model folder needs scores.npy [H,W,L], right.npy [H,W-1] and down.npy [H-1,W]";
            Array::open(open(name)?.ok_or_else(|| InputError::Invalid(format!("{path}/{name} is missing; {fix}")))?)
        };
        let scores = required("scores.npy")?;
        let shape = shape_of(&scores)?;
        let fitting = |array: Array, axes: &str, wanted: [u64; 2]| {
            if array.shape() == wanted {
                return Ok(array);
            }
            let (found, scores) = (array.shape(), scores.shape());
            Err(array.invalid(format_args!(
                "has shape {found:?}, but scores.npy has [H,W,L] = {scores:?}; make it {axes} = {wanted:?}"
            )))
        };
        let right = fitting(required("right.npy")?, "[H,W-1]", [shape.height, shape.width - 1])?;
        let down = fitting(required("down.npy")?, "[H-1,W]", [shape.height - 1, shape.width])?;
        let table = open("penalty.npy")?.map(Array::open).transpose()?;
        let penalty = table.map(|table| fitting(table, "[L,L]", [shape.labels as u64; 2])).transpose()?;
        Ok(Arrays { shape, scores, right, down, penalty })
    }

    /// Each array with its name in the folder.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, &Array)> {
        let always = [("scores.npy", &self.scores), ("right.npy", &self.right), ("down.npy", &self.down)];
        always.into_iter().chain(self.penalty.iter().map(|table| ("penalty.npy", table)))
    }

    pub fn check_unchanged(&self) -> Result<(), InputError> {
        self.iter().try_for_each(|(_, array)| array.blob().check_unchanged())
    }
}

fn shape_of(scores: &Array) -> Result<Shape, InputError> {
    let fix = match *scores.shape() {
        [0, _, _] | [_, 0, _] => "give it at least one pixel".to_owned(),
        [height, width, labels] if (2..=LABELS_MAX as u64).contains(&labels) => {
            return Ok(Shape { height, width, labels: labels as usize });
        }
        [_, _, _] => format!("give it 2 to {LABELS_MAX} labels, on its last axis"),
        _ => "give it three axes, [height, width, labels]".to_owned(),
    };
    Err(scores.invalid(format_args!("has shape {:?}; {fix}", scores.shape())))
}
