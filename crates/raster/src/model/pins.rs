//! Pixels whose class is given. They keep their edges, so they pull their neighbours along.

use std::sync::Arc;

use seamline_io::CodeTable;
use seamline_model::{Grid, InputError, Patch, Pixels, Rect, UNLABELED, out_of_reach};
use serde::{Deserialize, Serialize};

use super::quantise::FLOOR;
use super::{Amended, holes};
use crate::{Header, Legend, Raster};

/// A raster of one band: a class's code for each pinned pixel, and 255, a negative number or no data for the others.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pins(pub Raster);

impl Pins {
    /// Checks the raster `name` against the model, which has this name and lies on this grid.
    pub fn describe(name: &str, model: &str, grid: &Header) -> Result<Pins, InputError> {
        let raster = Raster::describe(name)?;
        grid.check_same_grid(model, &raster.header, name).map(|()| Pins(raster))
    }

    /// The grid in which a pinned pixel's other classes are ruled out. A hole stays a hole. The temperature is in
    /// the grid's units.
    pub fn hold(
        &self,
        grid: Arc<dyn Grid>,
        has_holes: bool,
        legend: &Legend,
        temperature: f64,
    ) -> Result<Arc<dyn Grid>, InputError> {
        let image = self.0.open()?;
        let labels = grid.shape().labels;
        let invalid = |why: &str| Err(InputError::Invalid(format!("{} {why}", image.name())));
        if image.bands() != 1 || image.extent() != grid.shape().rect() {
            return invalid("does not fit the model; give one band of classes, with 255 where a pixel is free");
        }
        let penalty_max = grid.penalty().and_then(|table| table.iter().copied().max()).unwrap_or(1);
        let reach = out_of_reach((grid.strength_max() * penalty_max).into(), temperature);
        let Ok(least) = i16::try_from((f64::from(FLOOR) + reach).ceil() as i64) else {
            return invalid(
                "cannot hold pixels against edges so strong, or at so high a temperature; scale the model down",
            );
        };
        let classes = legend.classes_by_code(labels);
        let is_255_free = !matches!(classes.get(usize::from(UNLABELED)), Some(Some(_))) || labels > UNLABELED.into();
        let amend = move |rect: Rect, patch: &mut Patch| {
            let mut pins = Pixels::default();
            image.read(rect, &mut pins)?;
            for (i, (scores, &pin)) in patch.scores.chunks_exact_mut(labels).zip(&pins.values).enumerate() {
                let is_free = pin < 0.0
                    || pin == f32::from(CodeTable::WIDE_NODATA)
                    || (is_255_free && pin == f32::from(UNLABELED));
                if !pins.valid[i] || is_free || (has_holes && holes::is_hole(scores)) {
                    continue;
                }
                let Some(&Some(class)) = classes.get(pin as usize).filter(|_| pin.fract() == 0.0) else {
                    let name = image.name();
                    let y = rect.top as usize + i / rect.width;
                    let x = rect.left as usize + i % rect.width;
                    return Err(InputError::Invalid(format!(
                        "{name} holds {pin} at row {y}, column {x}; give a class below {labels} or its value in the legend, or 255 for a free pixel"
                    )));
                };
                let own = scores[usize::from(class)];
                scores.fill(FLOOR);
                scores[usize::from(class)] = own.max(least);
            }
            Ok(())
        };
        Ok(Arc::new(Amended { grid, amend }))
    }
}
