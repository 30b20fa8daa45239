//! Labels as a PNG, for a look. The pixel values are the labels themselves, and a palette gives each a colour.

use std::io::BufWriter;
use std::path::Path;

use seamline_model::{Label, Rect};

use super::OutputError;
use super::staged::{Finished, Staged};

/// A larger picture is thinned out, since it is held in memory and since viewers refuse it.
const PIXELS_MAX: usize = 1 << 24;
const SIDE_MAX: usize = 1 << 15;

pub struct Picture {
    staged: Staged,
    step: usize,
    width: usize,
    pixels: Vec<Label>,
    /// The value that means no data. It is transparent, which is how GDAL knows it.
    pub hole: Option<Label>,
    /// Codes above 255 fit no palette. Such a picture holds only colours, so that nobody takes its labels for codes.
    pub has_palette: bool,
}

impl Picture {
    pub fn create(path: &Path, height: usize, width: usize) -> Result<Picture, OutputError> {
        let fits = |&step: &usize| height.div_ceil(step) * width.div_ceil(step) <= PIXELS_MAX;
        let step = (height.max(width).div_ceil(SIDE_MAX)..).find(fits).expect("one pixel fits");
        let (height, width) = (height.div_ceil(step), width.div_ceil(step));
        let staged = Staged::create(path, (height * width) as u64)?;
        Ok(Picture { staged, step, width, pixels: vec![0; height * width], hole: None, has_palette: true })
    }

    pub fn step(&self) -> usize {
        self.step
    }

    /// Takes the pixels whose row and column are multiples of the step. Labels cannot be averaged.
    pub fn paint<'a>(&mut self, place: Rect, rows: impl Iterator<Item = &'a [Label]>) {
        let (step, left) = (self.step, place.left as usize);
        for (y, row) in (place.top as usize..).zip(rows).filter(|(y, _)| y % step == 0) {
            let shown = row.iter().skip(left.next_multiple_of(step) - left).step_by(step);
            let into = &mut self.pixels[y / step * self.width + left.div_ceil(step)..];
            into.iter_mut().zip(shown).for_each(|(into, &label)| *into = label);
        }
    }

    pub fn finish(self) -> Result<Finished, OutputError> {
        self.staged.write(|file| {
            let (width, height) = (self.width as u32, (self.pixels.len() / self.width) as u32);
            let mut encoder = png::Encoder::new(BufWriter::new(file), width, height);
            let palette = Vec::from_iter((0..=Label::MAX).map(colour));
            let hole = self.hole.filter(|hole| self.pixels.contains(hole));
            let opacity = |label: Label| if Some(label) == hole { 0 } else { u8::MAX };
            let colours;
            let content = if self.has_palette {
                encoder.set_color(png::ColorType::Indexed);
                encoder.set_palette(palette.as_flattened());
                hole.into_iter().for_each(|hole| encoder.set_trns(Vec::from_iter((0..=hole).map(opacity))));
                &self.pixels
            } else {
                encoder.set_color(png::ColorType::Rgba);
                let pixel = |&label: &Label| palette[usize::from(label)].into_iter().chain([opacity(label)]);
                colours = Vec::from_iter(self.pixels.iter().flat_map(pixel));
                &colours
            };
            let mut writer = encoder.write_header()?;
            writer.write_image_data(content)?;
            Ok(writer.finish()?)
        })?;
        self.staged.finish()
    }
}

/// Hue, lightness and saturation each advance by an irrational step, so that labels with close numbers look far apart.
pub fn colour(label: Label) -> [u8; 3] {
    let draw = |step: f32| (0.55 + f32::from(label) * step).fract();
    let (hue, lightness, saturation) = (draw(0.618_034), 0.32 + 0.44 * draw(0.754_878), 0.35 + 0.4 * draw(0.569_84));
    let reach = saturation * lightness.min(1.0 - lightness);
    [0.0, 8.0, 4.0].map(|channel: f32| {
        let phase = (channel + hue * 12.0) % 12.0;
        (255.0 * (lightness - reach * (phase - 3.0).min(9.0 - phase).clamp(-1.0, 1.0))) as u8
    })
}
