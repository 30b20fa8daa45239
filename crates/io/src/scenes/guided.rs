//! An image of features and its guide, as one [`Image`].

use std::sync::Arc;

use seamline_model::{Image, InputError, Pixels, Rect};

struct Guided {
    features: Arc<dyn Image>,
    guide: Arc<dyn Image>,
    /// Whether a pixel has no data where only the guide has none.
    needs_guide: bool,
}

/// The image that has the guide's bands after the features. Both have one extent.
///
/// Where the guide has no data it is 0, and so shows no edges inside. Such a pixel has data unless it `needs_guide`.
pub fn guided(features: Arc<dyn Image>, guide: Arc<dyn Image>, needs_guide: bool) -> Arc<dyn Image> {
    Arc::new(Guided { features, guide, needs_guide })
}

impl Guided {
    fn heed_gaps(&self, valid: &mut [bool], in_guide: &[bool]) {
        if self.needs_guide {
            valid.iter_mut().zip(in_guide).for_each(|(valid, in_guide)| *valid &= in_guide);
        }
    }
}

impl Image for Guided {
    fn name(&self) -> &str {
        self.features.name()
    }

    fn extent(&self) -> Rect {
        self.features.extent()
    }

    fn bands(&self) -> usize {
        self.features.bands() + self.guide.bands()
    }

    fn guide_bands(&self) -> usize {
        self.guide.bands()
    }

    fn guide(&self) -> Option<Arc<dyn Image>> {
        Some(self.guide.clone())
    }

    fn expect(&self, rect: Rect) {
        self.features.expect(rect);
        self.guide.expect(rect);
    }

    fn ruled_out(&self, rect: Rect) -> Result<Vec<bool>, InputError> {
        self.features.ruled_out(rect)
    }

    fn is_blank(&self, rect: Rect) -> Result<bool, InputError> {
        self.features.is_blank(rect)
    }

    fn read_bands(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        let mut guide = Pixels::default();
        pixels.values.reserve((rect.area() * self.bands()).saturating_sub(pixels.values.len()));
        self.features.read_bands(rect, pixels)?;
        self.guide.read_bands(rect, &mut guide)?;
        self.heed_gaps(&mut pixels.valid, &guide.valid);
        for band in guide.values.chunks_exact(rect.area()) {
            pixels
                .values
                .extend(band.iter().zip(&guide.valid).map(|(&value, &is_valid)| if is_valid { value } else { 0.0 }));
        }
        Ok(())
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        let mut features = Pixels::default();
        let mut guide = Pixels::default();
        self.features.read(rect, &mut features)?;
        self.guide.read(rect, &mut guide)?;
        self.heed_gaps(&mut features.valid, &guide.valid);
        pixels.values.clear();
        let guides = guide.values.chunks_exact(self.guide.bands()).zip(guide.valid);
        for (own, (shown, is_valid)) in features.values.chunks_exact(self.features.bands()).zip(guides) {
            pixels.values.extend_from_slice(own);
            pixels.values.extend(shown.iter().map(|&value| if is_valid { value } else { 0.0 }));
        }
        pixels.valid = features.valid;
        Ok(())
    }
}
