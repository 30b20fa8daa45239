//! A grid's beliefs as a file.

use std::path::Path;

use seamline_model::Rect;

use super::array::ArrayFile;
use super::{Finished, OutputError};

/// Takes the beliefs of a window of the grid a tile at a time, in any order, for an array `[height][width][labels]`.
pub struct BeliefFile {
    file: ArrayFile<f32>,
    window: Rect,
    labels: usize,
    written: u64,
}

impl BeliefFile {
    /// Claims `path`, which ends in `.npy`. Nothing shows there until the file is published.
    pub fn create(path: &Path, window: Rect, labels: usize) -> Result<BeliefFile, OutputError> {
        if !path.extension().is_some_and(|ending| ending.eq_ignore_ascii_case("npy")) {
            let fix = "end it in .npy for an array, or in .tif, .vrt or .zarr for a map";
            return Err(OutputError::Unusable(format!("{} has no format for beliefs; {fix}", path.display())));
        }
        let file = ArrayFile::create(path, &[window.height as u64, window.width as u64, labels as u64])?;
        Ok(BeliefFile { file, window, labels, written: 0 })
    }

    /// Takes the beliefs of one tile, row by row. What lies outside the window is left out.
    pub fn write(&mut self, tile: Rect, beliefs: &[f32]) -> Result<(), OutputError> {
        let (window, labels) = (self.window, self.labels);
        assert_eq!(beliefs.len(), tile.area() * labels, "a belief for each label of each pixel");
        let Some(part) = tile.intersection(window) else { return Ok(()) };
        self.written += part.area() as u64;
        (part.top..part.bottom()).try_for_each(|y| {
            let place = |rect: Rect| ((y - rect.top) * rect.width as u64 + part.left - rect.left) * labels as u64;
            self.file.write_at(place(window), &beliefs[place(tile) as usize..][..part.width * labels])
        })
    }

    /// Completes the file, once every pixel of the window has been written exactly once.
    pub fn finish(self) -> Result<Finished, OutputError> {
        assert_eq!(self.written, self.window.area() as u64, "partial beliefs must never be published");
        self.file.finish()
    }
}
