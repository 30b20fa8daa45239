//! Why a product could not be made.

use seamline_io::OutputError;
use seamline_model::InputError;

/// Whatever was at the output before is still there.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The map cannot be read, or is none.
    #[error(transparent)]
    Input(#[from] InputError),
    /// The output cannot be written.
    #[error(transparent)]
    Output(#[from] OutputError),
    /// One of the caller's own functions has failed, or has interrupted the work.
    #[error(transparent)]
    Caller(Box<dyn std::error::Error + Send + Sync>),
}

impl Error {
    /// For `map_err`, where a write to `path` fails.
    pub(crate) fn writing<E: Into<std::io::Error>>(path: &std::path::Path) -> impl Fn(E) -> Error {
        move |cause| OutputError::Failed { path: path.display().to_string(), cause: cause.into() }.into()
    }
}
