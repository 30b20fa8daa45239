//! What must be known of a job before anything can be drawn for it: its grid, its classes and its scenes.
//!
//! A job cannot be described until its pins and its area of interest are rasters. So those are drawn on its outline, which
//! is made by the same steps as its description, and lists no files of a huge raster.

use seamline_model::{InputError, Rect};
use seamline_raster::{FeatureReading, Header, Legend, Placing, Raster, SceneFiles, ScoreRecipe};

use super::map::MapReading;
use super::series::shared_grid;
use crate::{Reading, WeightsFile};

const CORNER: Rect = Rect { top: 0, left: 0, height: 1, width: 1 };

/// A job whose further rasters are still to be made.
pub struct Outline {
    /// MODEL, which in a series is the oldest date.
    pub model: String,
    /// How that is read. Its pins, its guides and its area of interest are not looked at.
    pub reading: Reading,
}

impl Outline {
    /// The first input on the grid of the whole job, whatever its window. Only its first pixel can be read.
    pub fn grid(&self) -> Result<Raster, InputError> {
        self.placing()?.describe(&self.model, &|_| Some(CORNER))
    }

    /// The classes whose codes its pins and annotations must have. There are none if nothing names them.
    pub fn classes(&self) -> Result<Legend, InputError> {
        let Reading { map, series, weights, .. } = &self.reading;
        if let Some(name) = &map.legend {
            return Legend::read(name, None);
        }
        let weights = weights.as_deref().map(WeightsFile::read).transpose()?;
        let has_scores = map.scores.is_some() || weights.as_ref().is_some_and(|file| file.scores.is_some());
        let mut legend = weights.map(|file| file.legend).unwrap_or_default();
        if has_scores && legend.names().len() == 0 {
            let placing = self.placing()?;
            for input in series.inputs(&self.model) {
                let raster = placing.describe(input, &|_| Some(CORNER))?;
                let raster = map.bands.iter().try_fold(raster, |raster, bands| raster.with_bands(bands, true))?;
                legend = Legend::of_bands(&raster.header.names);
                if legend.names().len() > 0 {
                    break;
                }
            }
        }
        Ok(legend)
    }

    /// The scenes that `learn` would find, if MODEL is a folder of them.
    pub fn scenes(&self) -> Result<SceneFiles, InputError> {
        let Reading { map, trust_input, .. } = &self.reading;
        let legend = map.legend.as_ref().map(|name| Legend::read(name, None)).transpose()?.unwrap_or_default();
        let scores = map.scores.map(|kind| ScoreRecipe { kind, is_filtered: false });
        let how =
            FeatureReading { bands: map.bands.as_ref(), scores, is_trusted: *trust_input, placing: &map.placing()? };
        SceneFiles::describe(&self.model, legend.codes(), how)
    }

    fn placing(&self) -> Result<Placing, InputError> {
        let Reading { map, series, .. } = &self.reading;
        let grid_of_series = if series.is_series() { shared_grid(&series.inputs(&self.model), map)? } else { None };
        let placing = MapReading { grid_of_series, ..map.clone() }.placing()?;
        Ok(Placing { solved: Some(Box::new(|_: &Header| Some(CORNER))), ..placing })
    }
}
