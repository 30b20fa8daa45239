//! What an update must know of a model: the versions of its files, and what was measured on a sample of them.

use seamline_model::InputError;
use seamline_raster::{Calibration, ImageFile, Stamps};
use serde::{Deserialize, Serialize};

use crate::Model;

/// Neither the features of weights nor the trust in them depend on a pixel that is further away than this.
pub(crate) const FAR_REACH: u64 = 256;

/// One of a model's inputs, in the rows and columns of its files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct InputLayer {
    pub role: Role,
    /// How far from a pixel that changes the model may change, its edges included.
    pub reach: u64,
    pub stamps: Stamps,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Role {
    Model,
    Guide,
    Pins,
    Area,
    Previous,
    /// Where the model's files come to lie, and the guide's. No user can know where a file changes that.
    ModelPlacement,
    GuidePlacement,
}

impl InputLayer {
    /// Whether it is one of those whose changes a user can [name](crate::Change).
    pub fn can_be_named(&self) -> bool {
        matches!(self.role, Role::Model | Role::Guide)
    }

    pub(super) fn of_image(
        role: Role,
        file: &ImageFile,
        extent: seamline_model::Rect,
        reach: u64,
    ) -> Result<InputLayer, InputError> {
        let stamps = file.raster().map_or_else(|| Ok(Stamps::of_whole(extent, file)), |raster| raster.stamps())?;
        Ok(InputLayer { role, reach, stamps })
    }
}

impl Model {
    /// Those of a grid. Pins are told apart by the cells of this side.
    pub(crate) fn layers(&self, cell: usize) -> Result<Vec<InputLayer>, InputError> {
        let (mut layers, guide) = (self.layers_of_files(cell)?, self.backdrop().map(|backdrop| backdrop.raster));
        let rasters = [
            (Role::Model, Role::ModelPlacement, self.rasters().first().copied()),
            (Role::Guide, Role::GuidePlacement, guide.as_ref()),
        ];
        for (of_files, role, raster) in rasters {
            // A map has those of the model that it is made of.
            let is_placed = layers.iter().any(|layer| layer.role == role);
            let files = layers.iter_mut().find(|layer| layer.role == of_files).filter(|_| !is_placed);
            if let Some((files, raster)) = files.zip(raster) {
                let placement = InputLayer { role, reach: files.reach, stamps: raster.placement() };
                files.reach += raster.spread();
                layers.push(placement);
            }
        }
        Ok(layers)
    }

    fn layers_of_files(&self, cell: usize) -> Result<Vec<InputLayer>, InputError> {
        let own = match self {
            Model::Map(map) => return map.layers(cell),
            Model::Weighted(weighted) => weighted.layers()?,
            _ => None,
        };
        let whole = || Stamps::of_whole(self.about().shape().expect("it is a grid").rect(), self);
        Ok(own.unwrap_or_else(|| vec![InputLayer { role: Role::Model, reach: 0, stamps: whole() }]))
    }

    /// The row and the column of its files at which it begins.
    pub(crate) fn corner(&self) -> [u64; 2] {
        if let Model::Map(map) = self { map.corner() } else { [0; 2] }
    }

    /// Gives it the calibration of an earlier state of its files.
    pub(crate) fn calibrate(&mut self, calibration: Calibration) {
        match self {
            Model::Map(map) => map.calibrate(calibration),
            Model::Weighted(weighted) => weighted.calibrate(calibration),
            _ => {}
        }
    }
}
