//! Any two images as a [`Scene`].

use std::sync::Arc;

use seamline_model::{Image, InputError, Label, Pixels, Rect, Scene, UNLABELED};

struct Annotated {
    name: String,
    features: Arc<dyn Image>,
    annotations: Arc<dyn Image>,
}

/// The scene that is called after the folder of its `features`. `annotations` are one band of the same extent.
pub fn annotated(features: Arc<dyn Image>, annotations: Arc<dyn Image>) -> Arc<dyn Scene> {
    let name = features.name().rsplit_once('/').map_or("", |(folder, _)| folder).to_owned();
    Arc::new(Annotated { name, features, annotations })
}

impl Image for Annotated {
    fn name(&self) -> &str {
        &self.name
    }

    fn extent(&self) -> Rect {
        self.features.extent()
    }

    fn bands(&self) -> usize {
        self.features.bands()
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.features.read(rect, pixels)
    }
}

impl Scene for Annotated {
    fn annotations(&self, rect: Rect, labels: &mut [Label]) -> Result<(), InputError> {
        let mut pixels = Pixels::default();
        self.annotations.read(rect, &mut pixels)?;
        for ((label, value), valid) in labels.iter_mut().zip(pixels.values).zip(pixels.valid) {
            *label = if valid { value as Label } else { UNLABELED };
            if valid && f32::from(*label) != value {
                let fix = "give classes from 0 up, and 255 or no data where a pixel is unlabeled";
                return Err(InputError::Invalid(format!("{} holds {value}; {fix}", self.annotations.name())));
            }
        }
        Ok(())
    }
}
