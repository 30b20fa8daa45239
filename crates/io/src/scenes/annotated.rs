//! Any two images as a [`Scene`].

use std::sync::Arc;

use seamline_model::{Image, InputError, Label, Pixels, Rect, Scene, UNLABELED};
use serde::{Deserialize, Serialize};

use crate::CodeTable;

/// The numbers in a file of annotations, in the order of what they stand for: the classes, and then any groups. Without
/// any, each number stands for itself. Unless it is among them, 255 means unlabeled, and 65,535 always does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Codes(pub Vec<u16>);

struct Annotated {
    name: String,
    features: Arc<dyn Image>,
    annotations: Arc<dyn Image>,
    /// What each code stands for.
    meanings: Vec<Option<Label>>,
    fix: &'static str,
}

/// The scene with this name. `annotations` have the extent of the `features`.
pub fn annotated(
    name: &str,
    features: Arc<dyn Image>,
    annotations: Arc<dyn Image>,
    Codes(codes): &Codes,
) -> Result<Arc<dyn Scene>, InputError> {
    if annotations.bands() != 1 {
        let fix = "give one band of classes, with 255 or no data where a pixel is unlabeled";
        return Err(InputError::Invalid(format!("{} has several bands; {fix}", annotations.name())));
    }
    let mut meanings: Vec<_> = (0..=UNLABELED).map(|it| (codes.is_empty() || it == UNLABELED).then_some(it)).collect();
    for (&code, meaning) in codes.iter().zip(0..UNLABELED) {
        meanings.resize(meanings.len().max(usize::from(code) + 1), None);
        meanings[usize::from(code)] = Some(meaning);
    }
    let fix = if codes.is_empty() {
        "give classes from 0 up with no fractions, and 255 or no data where a pixel is unlabeled; or give --legend"
    } else {
        "no class or group of the legend has that value. Add one, or put 255 or no data where a pixel is unlabeled"
    };
    Ok(Arc::new(Annotated { name: name.to_owned(), features, annotations, meanings, fix }))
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

    fn guide_bands(&self) -> usize {
        self.features.guide_bands()
    }

    fn guide(&self) -> Option<Arc<dyn Image>> {
        self.features.guide()
    }

    fn ruled_out(&self, rect: Rect) -> Result<Vec<bool>, InputError> {
        self.features.ruled_out(rect)
    }

    fn is_blank(&self, rect: Rect) -> Result<bool, InputError> {
        self.features.is_blank(rect)
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.features.read(rect, pixels)
    }

    fn read_bands(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.features.read_bands(rect, pixels)
    }
}

impl Scene for Annotated {
    fn annotations(&self, rect: Rect, labels: &mut [Label]) -> Result<(), InputError> {
        let mut pixels = Pixels::default();
        self.annotations.read(rect, &mut pixels)?;
        for (at, (label, &value)) in labels.iter_mut().zip(&pixels.values).enumerate() {
            let code = Some(value as usize).filter(|&code| code as f32 == value);
            let is_given = pixels.valid[at] && value != f32::from(CodeTable::WIDE_NODATA);
            let meaning = if is_given { code.and_then(|code| *self.meanings.get(code)?) } else { Some(UNLABELED) };
            *label = meaning.ok_or_else(|| {
                let place = [rect.top + (at / rect.width) as u64, rect.left + (at % rect.width) as u64];
                InputError::Invalid(format!("{} holds {value} at {place:?}; {}", self.annotations.name(), self.fix))
            })?;
        }
        Ok(())
    }
}
