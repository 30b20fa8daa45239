//! A labeling as a file, in the format that its ending picks.

use std::path::Path;

use seamline_model::{Label, Rect};

use super::array::ArrayFile;
use super::picture::Picture;
use super::{CodeTable, Finished, OutputError};

/// Tiles that lie side by side are held up to this size, so that one write covers a row of many of them.
const STRIP_BYTES_MAX: usize = 4 << 20;

/// Takes the labels of a window of the grid a tile at a time, in any order. Row by row is the fastest.
///
/// ```
/// # use seamline_model::Rect;
/// # let folder = tempfile::tempdir().unwrap();
/// # let path = folder.path().join("labels.npy");
/// let window = Rect { top: 0, left: 0, height: 2, width: 2 };
/// let mut file = seamline_io::LabelFile::create(&path, window, seamline_io::CodeTable::new(&[]))?;
/// file.write(window, &[1, 1, 7, 1])?;
/// assert!(!path.exists());
/// file.finish()?.publish_in_new_folder()?;
/// assert!(path.exists());
/// # Ok::<(), seamline_io::OutputError>(())
/// ```
pub struct LabelFile {
    window: Rect,
    written: u64,
    format: Format,
}

enum Format {
    Array(Strips),
    Picture(Picture, CodeTable),
}

impl LabelFile {
    /// Claims `path`, which ends in `.npy` or `.png`. Nothing shows there until the file is published.
    pub fn create(path: &Path, window: Rect, codes: CodeTable) -> Result<LabelFile, OutputError> {
        let format = match path.extension().map(|ending| ending.to_ascii_lowercase()) {
            Some(ending) if ending == "npy" => {
                let shape = [window.height as u64, window.width as u64];
                let file = if codes.is_wide() {
                    CodeFile::Words(ArrayFile::create(path, &shape)?)
                } else {
                    CodeFile::Bytes(ArrayFile::create(path, &shape)?)
                };
                Format::Array(Strips { file, codes, width: shape[1], strip: Rect::default(), rows: Vec::new() })
            }
            Some(ending) if ending == "png" => {
                let mut picture = Picture::create(path, window.height, window.width)?;
                picture.has_palette = !codes.is_wide();
                Format::Picture(picture, if codes.is_wide() { CodeTable::new(&[]) } else { codes })
            }
            _ => {
                let fix = "end it in .tif, .vrt or .zarr for a map, .npy for an array, or .png for a picture";
                return Err(OutputError::Unusable(format!("{} has no known format; {fix}", path.display())));
            }
        };
        Ok(LabelFile { window, written: 0, format })
    }

    /// A picture declares that this label means no data.
    pub fn with_hole(mut self, hole: Option<Label>) -> LabelFile {
        if let Format::Picture(picture, _) = &mut self.format {
            picture.hole = hole;
        }
        self
    }

    /// The file shows every `step`-th row and column. Only a picture of a huge grid has a step above 1.
    pub fn step(&self) -> usize {
        match &self.format {
            Format::Array(_) => 1,
            Format::Picture(picture, _) => picture.step(),
        }
    }

    /// Takes the labels of one tile, row by row. What lies outside the window is left out.
    pub fn write(&mut self, tile: Rect, labels: &[Label]) -> Result<(), OutputError> {
        assert_eq!(labels.len(), tile.area(), "a label for each pixel");
        let Some(part) = tile.intersection(self.window) else { return Ok(()) };
        self.written += part.area() as u64;
        let rows = labels.chunks_exact(tile.width).skip((part.top - tile.top) as usize).take(part.height);
        let rows = rows.map(|row| &row[(part.left - tile.left) as usize..][..part.width]);
        let place = Rect { top: part.top - self.window.top, left: part.left - self.window.left, ..part };
        match &mut self.format {
            Format::Array(strips) => strips.write(place, rows)?,
            Format::Picture(picture, codes) => {
                let rows: Vec<_> = rows.map(|row| codes.encode(row)).collect();
                picture.paint(place, rows.iter().map(Vec::as_slice));
            }
        }
        Ok(())
    }

    /// Completes the file, once every pixel of the window has been written exactly once.
    pub fn finish(self) -> Result<Finished, OutputError> {
        assert_eq!(self.written, self.window.area() as u64, "a partial labeling must never be published");
        match self.format {
            Format::Array(strips) => strips.finish(),
            Format::Picture(picture, _) => picture.finish(),
        }
    }
}

enum CodeFile {
    Bytes(ArrayFile<u8>),
    Words(ArrayFile<u16>),
}

struct Strips {
    file: CodeFile,
    codes: CodeTable,
    width: u64,
    /// The pixels that are held in `rows` and not yet written.
    strip: Rect,
    rows: Vec<Vec<Label>>,
}

impl Strips {
    fn write<'a>(&mut self, place: Rect, rows: impl Iterator<Item = &'a [Label]>) -> Result<(), OutputError> {
        let continues =
            (place.top, place.height, place.left) == (self.strip.top, self.strip.height, self.strip.right());
        if !continues || self.strip.area() + place.area() > STRIP_BYTES_MAX {
            self.flush()?;
            self.strip = Rect { width: 0, ..place };
            self.rows.resize(place.height, Vec::new());
        }
        self.strip.width += place.width;
        self.rows.iter_mut().zip(rows).for_each(|(held, row)| held.extend_from_slice(row));
        Ok(())
    }

    fn flush(&mut self) -> Result<(), OutputError> {
        for (y, row) in (self.strip.top..).zip(self.rows.drain(..)) {
            let place = y * self.width + self.strip.left;
            match &self.file {
                CodeFile::Bytes(file) => file.write_bytes_at(place, &self.codes.encode(&row))?,
                CodeFile::Words(file) => file.write_bytes_at(place, &self.codes.encode(&row))?,
            }
        }
        Ok(())
    }

    fn finish(mut self) -> Result<Finished, OutputError> {
        self.flush()?;
        match self.file {
            CodeFile::Bytes(file) => file.finish(),
            CodeFile::Words(file) => file.finish(),
        }
    }
}
