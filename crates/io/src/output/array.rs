//! NumPy's formats, written: `.npy` in any order and from any number of threads, and `.npz`.

use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use zip::write::{SimpleFileOptions, ZipWriter};

use super::OutputError;
use super::staged::{Finished, Staged};

/// A number that NumPy knows.
pub trait Value: bytemuck::Pod {
    /// NumPy's letter for its kind.
    const KIND: char;
}

macro_rules! values {
    ($($number:ty: $kind:literal),*) => {$(
        impl Value for $number {
            const KIND: char = $kind;
        }
    )*};
}
values!(u8: 'u', u16: 'u', u32: 'u', i16: 'i', i32: 'i', i64: 'i', f32: 'f', f64: 'f');

/// A `.npy` file.
pub struct ArrayFile<T> {
    staged: Staged,
    data_offset: u64,
    values: std::marker::PhantomData<T>,
}

impl<T: Value> ArrayFile<T> {
    pub fn create(path: &Path, shape: &[u64]) -> Result<ArrayFile<T>, OutputError> {
        let header = header::<T>(shape);
        let data_bytes = shape.iter().fold(size_of::<T>() as u64, |bytes, &length| bytes.saturating_mul(length));
        let bytes = data_bytes.saturating_add(header.len() as u64);
        let staged = Staged::create(path, bytes)?;
        staged.write(|file| file.set_len(bytes).and_then(|()| file.write_all_at(&header, 0)))?;
        Ok(ArrayFile { staged, data_offset: header.len() as u64, values: std::marker::PhantomData })
    }

    /// Writes values that follow each other in C order, from the one at `place`.
    pub fn write_at(&self, place: u64, values: &[T]) -> Result<(), OutputError> {
        self.write_bytes_at(place, bytemuck::cast_slice(values))
    }

    /// The same for values that are given as their bytes.
    pub fn write_bytes_at(&self, place: u64, bytes: &[u8]) -> Result<(), OutputError> {
        self.staged.write(|file| file.write_all_at(bytes, self.data_offset + place * size_of::<T>() as u64))
    }

    pub fn finish(self) -> Result<Finished, OutputError> {
        self.staged.finish()
    }
}

/// Completes an uncompressed `.npz` file. Each member has a name, a [`header`] and its values.
pub fn archive<'a>(
    file: Staged,
    members: impl Iterator<Item = (&'a str, Vec<u8>, &'a [u8])>,
) -> Result<Finished, OutputError> {
    file.write(|file| {
        let mut archive = ZipWriter::new(BufWriter::new(file));
        for (name, header, values) in members {
            archive.start_file(format!("{name}.npy"), SimpleFileOptions::default().large_file(true))?;
            archive.write_all(&header)?;
            archive.write_all(values)?;
        }
        archive.finish()?.flush()
    })?;
    file.finish()
}

/// The header of an array in C order and this machine's byte order, padded to 64 bytes as NumPy pads it.
pub fn header<T: Value>(shape: &[u64]) -> Vec<u8> {
    let order = if cfg!(target_endian = "little") { '<' } else { '>' };
    let lengths: String = shape.iter().map(|length| format!("{length},")).collect();
    let text =
        format!("{{'descr': '{order}{}{}', 'fortran_order': False, 'shape': ({lengths})}}", T::KIND, size_of::<T>());
    let width = (10 + text.len() + 1).next_multiple_of(64) - 10 - 1;
    let text = format!("{text:width$}\n");
    [b"\x93NUMPY\x01\x00", &(text.len() as u16).to_le_bytes()[..], text.as_bytes()].concat()
}
