//! Reasons ride on heartbeats and are committed to etcd, and a job's owner chooses the names in them.

use seamline_model::InputError;

const BYTES_MAX: usize = 2000;

/// A text without as much of its middle as it takes to make it short. The end often says what to do.
pub fn shortened(text: &str) -> String {
    if text.len() <= BYTES_MAX {
        return text.to_owned();
    }
    let head = text.floor_char_boundary(BYTES_MAX / 2 - 4);
    let tail = text.ceil_char_boundary(text.len() - BYTES_MAX / 2 + 4);
    format!("{} ... {}", &text[..head], &text[tail..])
}

pub(crate) fn with_short_reason(mut error: InputError) -> InputError {
    let (InputError::Invalid(why)
    | InputError::Unreadable(why)
    | InputError::Changed(why)
    | InputError::TooLarge(why)
    | InputError::Deadly(why)) = &mut error;
    *why = shortened(why);
    error
}
