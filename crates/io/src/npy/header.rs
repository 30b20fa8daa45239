//! The header of a `.npy` file, such as `{'descr': '<i2', 'fortran_order': False, 'shape': (480, 640, 5), }`.

use seamline_model::InputError;

use super::Element;
use crate::Blob;

/// NumPy itself refuses longer headers, and more axes.
const TEXT_BYTES_MAX: usize = 10_000;
const AXES_MAX: usize = 64;

const QUOTES: [char; 2] = ['\'', '"'];

pub struct Header {
    pub shape: Vec<u64>,
    pub element: Element,
    /// Whether its bytes stand for false and true.
    pub is_boolean: bool,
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
        let data_offset = (text_offset + text.len()) as u64;
        let text = str::from_utf8(text).map_err(|_| damaged())?;
        if value_of(text, "descr").is_some_and(|value| value.starts_with('[')) {
            return Err(not_numbers("records"));
        }
        let (kind, fortran, shape) = fields(text).filter(|(.., shape)| shape.len() <= AXES_MAX).ok_or_else(damaged)?;
        let element = kind.strip_prefix(['<', '>', '|']).and_then(Element::of);
        let element = element.ok_or_else(|| not_numbers(&format!("values of type {}", kind.escape_debug())))?;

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
        let swapped = kind.starts_with(if cfg!(target_endian = "little") { '>' } else { '<' });
        Ok(Header {
            shape,
            element,
            is_boolean: kind.ends_with("b1"),
            fortran,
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

/// The type of the values, whether the first index runs fastest, and the shape.
fn fields(text: &str) -> Option<(&str, bool, Vec<u64>)> {
    let text = text.trim().strip_prefix('{')?.strip_suffix('}')?;
    let (kind, _) = value_of(text, "descr")?.strip_prefix(QUOTES)?.split_once(QUOTES)?;
    let fortran = match value_of(text, "fortran_order")?.split(',').next()?.trim() {
        "True" => true,
        "False" => false,
        _ => return None,
    };
    let (lengths, _) = value_of(text, "shape")?.strip_prefix('(')?.split_once(')')?;
    let shape = lengths.trim().split_terminator(',').map(|length| length.trim().parse().ok());
    Some((kind, fortran, shape.collect::<Option<_>>()?))
}

/// The text from the start of a key's value.
fn value_of<'a>(text: &'a str, key: &str) -> Option<&'a str> {
    let (_, rest) = text.split_once(key)?;
    Some(rest.strip_prefix(QUOTES)?.trim_start().strip_prefix(':')?.trim_start())
}
