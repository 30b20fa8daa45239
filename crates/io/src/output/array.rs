//! A `.npy` file that is filled in any order, from any number of threads.

use std::os::unix::fs::FileExt;
use std::path::Path;

use super::OutputError;
use super::staged::{Finished, Staged};

/// A number that NumPy knows.
pub trait Value: bytemuck::Pod {
    /// NumPy's letter for its kind.
    const KIND: char;
}

impl Value for u8 {
    const KIND: char = 'u';
}

impl Value for u16 {
    const KIND: char = 'u';
}

impl Value for u32 {
    const KIND: char = 'u';
}

impl Value for f32 {
    const KIND: char = 'f';
}

impl Value for f64 {
    const KIND: char = 'f';
}

impl Value for i64 {
    const KIND: char = 'i';
}

impl Value for i16 {
    const KIND: char = 'i';
}

impl Value for i32 {
    const KIND: char = 'i';
}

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
        let offset = self.data_offset + place * size_of::<T>() as u64;
        self.staged.write(|file| file.write_all_at(bytemuck::cast_slice(values), offset))
    }

    pub fn finish(self) -> Result<Finished, OutputError> {
        self.staged.finish()
    }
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
