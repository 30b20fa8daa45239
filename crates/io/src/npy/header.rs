//! The header of a `.npy` file. npyz parses it; what it would take on trust is checked here first.

use npyz::{DType, Endianness, NpyHeader, Order};
use seamline_model::InputError;

use super::Element;
use crate::Blob;

/// NumPy itself refuses longer headers, and more axes.
const TEXT_BYTES_MAX: usize = 10_000;
const AXES_MAX: usize = 64;

pub struct Header {
    pub shape: Vec<u64>,
    pub element: Element,
    /// Whether the first index runs fastest.
    pub fortran: bool,
    /// Whether the byte order is not this machine's.
    pub swapped: bool,
    pub data_offset: u64,
    pub data_bytes: u64,
}

impl Header {
    pub fn read(blob: &dyn Blob) -> Result<Header, InputError> {
        let mut start = vec![0; blob.size().min(12 + TEXT_BYTES_MAX as u64) as usize];
        blob.read_at(0, &mut start)?;
        Header::parse(&start, blob.size()).map_err(|why| InputError::Invalid(format!("{} {why}", blob.name())))
    }

    fn parse(start: &[u8], file_bytes: u64) -> Result<Header, String> {
        let not_numbers = |what: &str| format!("holds {what}; save a plain array of integers or floats, best of int16");
        let damaged = || "has a damaged or cut-off header; write it again with numpy.save".to_owned();
        let (text_offset, text_bytes) = match *start {
            [0x93, b'N', b'U', b'M', b'P', b'Y', 1, _, a, b, ..] => (10, u16::from_le_bytes([a, b]).into()),
            [0x93, b'N', b'U', b'M', b'P', b'Y', _, _, a, b, c, d, ..] => (12, u32::from_le_bytes([a, b, c, d])),
            _ => return Err("is not a .npy file; write it with numpy.save".to_owned()),
        };
        let text = start[text_offset..].get(..text_bytes as usize).ok_or_else(damaged)?;
        // The parser of Python literals recurses, and takes exponential time over nested brackets.
        if text.iter().filter(|byte| b"{[(".contains(byte)).count() > 2 {
            return Err(not_numbers("records, or its header is damaged"));
        }
        let header = NpyHeader::from_reader(start).map_err(|_| damaged())?;
        if header.shape().len() > AXES_MAX {
            return Err(damaged());
        }
        let DType::Plain(kind) = header.dtype() else { return Err(not_numbers("records")) };
        let element = Element::of(&kind).ok_or_else(|| not_numbers(&format!("values of type {kind}")))?;

        let (shape, data_offset) = (header.shape().to_vec(), (text_offset + text.len()) as u64);
        let claimed = shape.iter().try_fold(element.size() as u64, |bytes, &length| bytes.checked_mul(length));
        let found = file_bytes - data_offset;
        if claimed.is_none_or(|claimed| claimed > found) {
            let claimed = claimed.map_or("more than 2^64".to_owned(), |bytes| bytes.to_string());
            return Err(format!(
                "is truncated: its shape {shape:?} needs {claimed} bytes of data, and it has {found}; copy or write it again"
            ));
        }
        if claimed != Some(found) {
            return Err(format!("is longer than its shape {shape:?} needs; write it again with one numpy.save"));
        }
        let swapped = ![Endianness::Irrelevant, Endianness::of_machine()].contains(&kind.endianness());
        Ok(Header {
            shape,
            element,
            fortran: header.order() == Order::Fortran,
            swapped,
            data_offset,
            data_bytes: found,
        })
    }

    /// The index of the value at a place in the file's order.
    pub fn index(&self, mut place: u64) -> Vec<u64> {
        let mut index = vec![0; self.shape.len()];
        for i in 0..index.len() {
            let axis = if self.fortran { i } else { index.len() - 1 - i };
            (index[axis], place) = (place % self.shape[axis], place / self.shape[axis]);
        }
        index
    }
}
