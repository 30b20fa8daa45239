//! The text in a file that a person may have saved: UTF-8, or whatever a byte order mark says.

use std::borrow::Cow;
use std::fmt::Display;

use encoding_rs::UTF_8;
use seamline_model::InputError;

/// The text in the file called `name`.
pub fn decode(name: impl Display, bytes: &[u8]) -> Result<Cow<'_, str>, InputError> {
    match UTF_8.decode(bytes) {
        (text, _, false) => Ok(text),
        (_, encoding, true) => {
            Err(InputError::Invalid(format!("{name} is not in the encoding {}; save it as UTF-8", encoding.name())))
        }
    }
}

/// The same for a file whose remarks may be in any encoding. What cannot be decoded is replaced.
pub fn decode_lossy(bytes: &[u8]) -> Cow<'_, str> {
    UTF_8.decode(bytes).0
}
