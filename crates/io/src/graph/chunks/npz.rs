//! The arrays of an uncompressed `.npz` file, read a few rows at a time.

use std::collections::BTreeMap;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::sync::Arc;

use seamline_model::InputError;
use zip::{CompressionMethod, ZipArchive};

use crate::Blob;
use crate::npy::Array;

/// The list of arrays is held whole. This is enough for thousands of them.
const DIRECTORY_BYTES_MAX: u64 = 4 << 20;

/// Opens each array in `file`, by its name without `.npy`.
pub fn arrays(file: &Arc<dyn Blob>) -> Result<BTreeMap<String, Array>, InputError> {
    let invalid = |why: &dyn std::fmt::Display| {
        InputError::Invalid(format!("{}: {why}; write it with numpy.savez, not savez_compressed", file.name()))
    };
    let reader = BufReader::with_capacity(1024, Cursor { blob: &**file, at: 0, bytes_read: 0 });
    let mut archive = ZipArchive::new(reader).map_err(|error| invalid(&error))?;
    let mut arrays = BTreeMap::new();
    for index in 0..archive.len() {
        let entry = archive.by_index_raw(index).map_err(|error| invalid(&error))?;
        let name = String::from_utf8_lossy(entry.name_raw()).trim_end_matches(".npy").to_owned();
        if entry.compression() != CompressionMethod::Stored {
            return Err(invalid(&format_args!("{name} is compressed")));
        }
        let size = entry.compressed_size();
        let start = entry.data_start().filter(|start| start.saturating_add(size) <= file.size());
        let start = start.ok_or_else(|| invalid(&format_args!("{name} is cut off")))?;
        let member = Member { name: format!("{}: {name}", file.name()), file: file.clone(), start, size };
        arrays.insert(name, Array::open(Arc::new(member))?);
    }
    Ok(arrays)
}

/// A range of a file.
struct Member {
    name: String,
    file: Arc<dyn Blob>,
    start: u64,
    size: u64,
}

impl Blob for Member {
    fn name(&self) -> &str {
        &self.name
    }

    fn size(&self) -> u64 {
        self.size
    }

    fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<(), InputError> {
        self.file.read_at(self.start + offset, into)
    }
}

struct Cursor<'a> {
    blob: &'a dyn Blob,
    at: u64,
    bytes_read: u64,
}

impl Read for Cursor<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = self.blob.size().saturating_sub(self.at).min(into.len() as u64);
        self.bytes_read += count;
        if self.bytes_read > DIRECTORY_BYTES_MAX {
            return Err(io::Error::other("its list of arrays is damaged or far too long"));
        }
        if count > 0 {
            self.blob.read_at(self.at, &mut into[..count as usize]).map_err(io::Error::other)?;
        }
        self.at += count;
        Ok(count as usize)
    }
}

impl Seek for Cursor<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let at = match to {
            SeekFrom::Start(at) => Some(at),
            SeekFrom::End(step) => self.blob.size().checked_add_signed(step),
            SeekFrom::Current(step) => self.at.checked_add_signed(step),
        };
        self.at = at.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.at)
    }
}
