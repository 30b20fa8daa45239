//! The multipliers that prove a bound, as the `.npz` of CONTRACT.md.

use std::path::Path;

use seamline_model::Shape;

use super::OutputError;
use super::array::{archive, header};
use super::staged::{Finished, Staged};

/// A claim on the path of a certificate.
pub struct CertificateFile {
    staged: Staged,
    shape: Shape,
    /// Those of a series.
    dates: Option<usize>,
}

impl CertificateFile {
    /// The size of a grid's multipliers, in memory as on disk: an `i32` for each label at each end of each edge.
    pub fn bytes(shape: Shape, dates: Option<usize>) -> u64 {
        let edges = (shape.pixels() - shape.height).saturating_add(shape.pixels() - shape.width);
        edges.saturating_mul((2 * shape.labels * dates.unwrap_or(1) * size_of::<i32>()) as u64)
    }

    /// Claims `path`, which ends in `.npz`. Nothing shows there until the file is published.
    pub fn create(path: &Path, shape: Shape, dates: Option<usize>) -> Result<CertificateFile, OutputError> {
        if path.extension().is_none_or(|ending| !ending.eq_ignore_ascii_case("npz")) {
            return Err(OutputError::Unusable(format!("{} is to be a certificate; end it in .npz", path.display())));
        }
        Ok(CertificateFile { staged: Staged::create(path, CertificateFile::bytes(shape, dates))?, shape, dates })
    }

    /// Writes `right` as `[H][W-1][2][L]` and `down` as `[H-1][W][2][L]`, both in units of 2^-`shift`. In a series each has
    /// the dates as one more axis, in front.
    pub fn finish(self, shift: u32, right: &[i32], down: &[i32]) -> Result<Finished, OutputError> {
        let (height, width, labels) = (self.shape.height, self.shape.width, self.shape.labels as u64);
        let dated = |axes: [u64; 4]| Vec::from_iter(self.dates.map(|dates| dates as u64).into_iter().chain(axes));
        let arrays: [(&str, &[u64], &[i32]); 3] = [
            ("shift", &[], &[shift as i32]),
            ("right", &dated([height, width - 1, 2, labels]), right),
            ("down", &dated([height - 1, width, 2, labels]), down),
        ];
        let members = arrays.into_iter().map(|(name, shape, values)| {
            assert_eq!(values.len() as u64, shape.iter().product::<u64>(), "the length of {name}");
            (name, header::<i32>(shape), bytemuck::cast_slice(values))
        });
        archive(self.staged, members)
    }
}
