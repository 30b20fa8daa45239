//! The part of the annotations that a job trains on, if that is not all of them.
//!
//! The model is then that of these squares alone, as if nothing else were annotated. It is cut into the same tiles, and
//! the job has those that touch a square.

use std::sync::Arc;

use seamline_model::{Rect, Scene};
use serde::{Deserialize, Serialize};

use crate::census::Square;

/// What a [`Plan`](super::Plan) is for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Focus {
    /// The scenes have more annotations than training needs, and these squares were drawn from them.
    Sample(Squares),
    /// The plan starts from earlier weights, and these squares have changed since. A prior with this `ridge` around
    /// those weights stands for all the other annotations. If the plan keeps its start, they are only scored.
    #[allow(missing_docs)]
    Changes { squares: Squares, ridge: f32 },
    /// The plan starts from earlier weights, which had this `objective`, and no annotation has changed.
    #[allow(missing_docs)]
    Nothing { objective: f64 },
}

/// Some squares, with their annotations.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Squares {
    /// In ascending order.
    pub(super) all: Vec<Square>,
    /// Their pixels of each class, and then of each group.
    pub(super) class_pixels: Vec<u64>,
}

impl Focus {
    /// The annotated pixels that are trained on.
    pub fn pixels(&self) -> u64 {
        self.squares().map_or(0, |squares| crate::classes::total(&squares.class_pixels))
    }

    /// The squares that the job reads.
    pub(crate) fn drawn(&self) -> &[Square] {
        self.squares().map_or(&[], |squares| &squares.all)
    }

    pub(super) fn squares(&self) -> Option<&Squares> {
        match self {
            Focus::Sample(squares) | Focus::Changes { squares, .. } => Some(squares),
            Focus::Nothing { .. } => None,
        }
    }

    /// Whether it can be for these scenes. It may have come over the network.
    pub(super) fn fits(&self, scenes: &[Arc<dyn Scene>]) -> bool {
        let is_inside = |it: &Square| scenes.get(it.scene as usize).and_then(|scene| it.rect(scene.extent())).is_some();
        let is_sound = |it: &Squares| self.pixels() > 0 && it.all.is_sorted() && it.all.iter().all(is_inside);
        match *self {
            Focus::Nothing { objective } => objective.is_finite(),
            Focus::Changes { ridge, .. } if !(ridge > 0.0 && ridge.is_finite()) => false,
            _ => self.squares().is_some_and(is_sound),
        }
    }
}

impl Squares {
    /// The parts of a rectangle of a scene that are in none of them.
    pub(super) fn gaps_in(&self, scene: usize, rect: Rect) -> impl Iterator<Item = Rect> {
        let others = Square::covering(scene, rect).filter(|square| self.all.binary_search(square).is_err());
        others.filter_map(move |square| square.rect(rect))
    }
}
