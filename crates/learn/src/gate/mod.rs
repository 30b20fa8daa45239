//! Which ground weights know.
//!
//! The *novelty* of a place is the distance from its [texture](texture) to the nearest prototype of the annotated
//! ground. Its unit is the median for annotated ground that was held out. With `most` the trust on the ground itself,
//!
//! ```text
//! trust = clip(most - (novelty / reach - 1), 0, most)
//! ```
//!
//! Weights that correct a network have no trust at all in a *gap* of their guide, where that has no data.
//! journal/a-gate-on-familiar-ground.md has the other forms that were tried.

mod fallback;
mod fit;
mod inspection;
mod prototypes;
mod texture;
mod tone;

use std::sync::Arc;

use seamline_model::{Image, InputError, Isa, Pixels, Rect};
use serde::{Deserialize, Serialize};

use crate::features::Recipe;
pub use fallback::Fallback;
pub use inspection::Familiarity;
use prototypes::Prototypes;
use texture::{CELL, Projection, Textures, cells_of};
pub use tone::WrongTones;

/// Colours that are closer than this, in deviations, are the same.
const SAME_COLOUR: f32 = 0.05;

/// What is kept of the annotated ground, and what becomes of the weights elsewhere.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gate {
    /// The trust on ground that is just like it.
    most: f32,
    /// The novelty from which the trust falls.
    reach: f32,
    /// There is one if the features are a network's scores.
    #[serde(with = "fallback::stored")]
    pub(crate) fallback: Option<Fallback>,
    /// Of the guide if there is a fallback and a guide, and else of the features.
    projection: Projection,
    textures: Prototypes,
    /// The components of single pixels, which are *foreign* at a novelty above 1.
    colours: Prototypes,
}

/// The trust in some weights, over one image.
pub struct Trust {
    gate: Gate,
    textures: Textures,
    /// Whether the textures are those of a guide whose bands are features.
    heeds_gaps: bool,
    /// Whether a pixel that is 0 in all bands is a gap that the file does not declare, since no annotated ground was black.
    is_black_a_gap: bool,
    isa: Isa,
}

impl Gate {
    /// Whether the network's scores take over where the weights are not trusted.
    pub fn has_fallback(&self) -> bool {
        self.fallback.is_some()
    }

    /// Whether its parts fit each other and this recipe, as they may not in a file that was edited.
    pub fn fits(&self, recipe: &Recipe, labels: usize) -> bool {
        let seen = if self.has_fallback() && !recipe.guide.is_empty() { &recipe.guide } else { &recipe.bands };
        (0.0..=1.0).contains(&self.most)
            && self.reach > 0.0
            && self.fallback.iter().all(|fallback| recipe.bands.len() == labels && fallback.fits(labels))
            && self.projection.is_sound()
            && self.projection.bands.len() == seen.len()
            && self.textures.fit_points_of(self.projection.dimensions())
            && self.colours.fit_points_of(self.projection.components.len())
    }

    /// The memory that the trust takes, for an image with this recipe's bands.
    pub fn reading_bytes(recipe: &Recipe) -> u64 {
        Textures::bytes(recipe.bands.len() + recipe.guide.len())
    }

    pub(crate) fn over(&self, image: &Arc<dyn Image>, isa: Isa) -> Trust {
        let textures = Textures::new(looked_at(image, self.has_fallback()), &self.projection, isa);
        let bands = &self.projection.bands;
        let from_black = self.colours.novelty(&textures.project(&vec![0.0; bands.len()]), isa) * self.colours.unit();
        let is_black_a_gap = from_black > SAME_COLOUR || bands.iter().any(|it| !(it.least..=it.most).contains(&0.0));
        let heeds_gaps = self.has_fallback() && image.guide().is_some();
        Trust { gate: self.clone(), textures, heeds_gaps, is_black_a_gap, isa }
    }
}

/// A network's scores say less about the ground than its image does, and have far more bands to read.
fn looked_at(image: &Arc<dyn Image>, holds_scores: bool) -> Arc<dyn Image> {
    image.guide().filter(|_| holds_scores).unwrap_or_else(|| image.clone())
}

impl Trust {
    /// That of each pixel of a rectangle, from 0 to 255. It is interpolated between the middles of the cells.
    pub fn read(&self, rect: Rect) -> Result<Vec<u8>, InputError> {
        let cells = cells_of(rect.grown(CELL as u64 / 2, self.textures.image().extent()), CELL);
        let Gate { most, reach, textures, .. } = &self.gate;
        let of_cell =
            |texture: &Vec<f32>| 255.0 * (most + 1.0 - textures.novelty(texture, self.isa) / reach).clamp(0.0, *most);
        let coarse: Vec<f32> = self.textures.of_cells(cells)?.iter().map(of_cell).collect();

        let columns: Vec<_> = (rect.left..rect.right()).map(|x| between(x, cells.left, cells.width)).collect();
        let mut rows = Vec::with_capacity(cells.height * rect.width);
        for row in coarse.chunks_exact(cells.width) {
            rows.extend(columns.iter().map(|&([left, right], share)| row[left] + share * (row[right] - row[left])));
        }
        let mut trust = Vec::with_capacity(rect.area());
        for y in rect.top..rect.bottom() {
            let (both, share) = between(y, cells.top, cells.height);
            let [upper, lower] = both.map(|row| &rows[row * rect.width..][..rect.width]);
            trust.extend(upper.iter().zip(lower).map(|(upper, lower)| (upper + share * (lower - upper) + 0.5) as u8));
        }
        for (trust, is_gap) in trust.iter_mut().zip(self.gaps(rect)?) {
            *trust = if is_gap { 0 } else { *trust };
        }
        Ok(trust)
    }

    /// Whether each pixel of a rectangle lies in a gap. It may be empty if none does.
    pub(crate) fn gaps(&self, rect: Rect) -> Result<Vec<bool>, InputError> {
        if !self.heeds_gaps || !self.textures.may_lack_ground(rect)? {
            return Ok(Vec::new());
        }
        let (guide, mut pixels) = (self.textures.image(), Pixels::default());
        guide.read(rect, &mut pixels)?;
        let is_gap = |(pixel, &is_valid): (&[f32], &bool)| {
            !is_valid || (self.is_black_a_gap && pixel.iter().all(|&value| value == 0.0))
        };
        Ok(pixels.values.chunks_exact(guide.bands()).zip(&pixels.valid).map(is_gap).collect())
    }
}

/// The two of `count` cells, from the `first`, between whose middles a pixel lies, and how far it is towards the second.
fn between(pixel: u64, first: u64, count: usize) -> ([usize; 2], f32) {
    let shifted = (pixel - first * CELL as u64) as usize + CELL / 2;
    let second = shifted / CELL;
    ([second.saturating_sub(1), second.min(count - 1)], ((shifted % CELL) as f32 + 0.5) / CELL as f32)
}
