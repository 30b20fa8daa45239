//! Why a request was not met.

use seamline_model::InputError;
use seamline_protocol::{Refusal, Resource, Shortage};
use serde::{Deserialize, Serialize};

/// On the wire, `{"error": "invalid", "message": "..."}`. Each message names the cause and, if there is one, the fix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, utoipa::ToSchema)]
#[serde(tag = "error", content = "message", rename_all = "snake_case")]
pub enum Error {
    /// The request or its input is wrong, and would be wrong anywhere.
    #[error("{0}")]
    Invalid(String),
    /// The request has no token, or one that is not good.
    #[error("{0}")]
    Unauthorized(String),
    /// The user may not do that.
    #[error("{0}")]
    Forbidden(String),
    /// The node cannot read the input, sees another under its name, or cannot write the output.
    #[error("{0}")]
    Unreadable(String),
    /// There is too little memory or disk for the job.
    #[error("{0}")]
    Refused(String),
    /// There is no such job, no such path, or no such piece of an upload.
    #[error("{0}")]
    NotFound(String),
    /// The job has saved no answer.
    #[error("{0}")]
    NothingSaved(String),
    /// A better round has replaced the one that was being fetched, or a later revision that of a change of sharing.
    #[error("{0}")]
    Superseded(String),
    /// Not now, or not from this node. The request may have taken effect, and is safe to repeat.
    #[error("{0}")]
    Unavailable(String),
    /// The job was cancelled, or its input changed under it, so that what was lost of it cannot be recomputed.
    #[error("{0}")]
    Stopped(String),
}

impl Error {
    /// A file that could not be opened only because the node was busy must not be refused for good. Call this under the pulse
    /// of the attempt, once that has released its memory.
    pub(crate) fn unless_busy(self) -> Error {
        match self {
            Error::Unreadable(why) if seamline_io::memory::is_taken_by_others() => Error::Unavailable(why),
            error => error,
        }
    }

    /// The HTTP status that goes with it.
    pub fn status(&self) -> u16 {
        match self {
            Error::Invalid(_) => 400,
            Error::Unauthorized(_) => 401,
            Error::Forbidden(_) => 403,
            Error::NotFound(_) => 404,
            Error::NothingSaved(_) | Error::Stopped(_) => 409,
            Error::Superseded(_) => 410,
            Error::Unreadable(_) => 422,
            Error::Unavailable(_) => 503,
            Error::Refused(_) => 507,
        }
    }
}

/// What a user can do about each resource that may fall short.
pub(crate) struct Remedies(pub Vec<(Resource, String)>);

/// Those on a cluster.
impl Default for Remedies {
    fn default() -> Remedies {
        Remedies(vec![(Resource::Memory, "Use more or larger nodes, or a smaller --tile".into())])
    }
}

impl Remedies {
    pub fn explain(&self, shortage: &Shortage) -> String {
        let fitting = self.0.iter().filter(|(resource, _)| shortage.is_of(*resource));
        fitting.fold(shortage.to_string(), |text, (_, remedy)| format!("{text}. {remedy}"))
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Error {
        let kind = match refusal {
            Refusal::Invalid(_) => Error::Invalid,
            Refusal::TooLarge(_) => Error::Refused,
            Refusal::NoSuchJob(_) => Error::NotFound,
            Refusal::NothingSaved(_) => Error::NothingSaved,
            Refusal::Superseded(_) => Error::Superseded,
            Refusal::Unavailable(_) => Error::Unavailable,
            Refusal::Lost(_) => Error::Stopped,
        };
        kind(refusal.to_string())
    }
}

impl From<InputError> for Error {
    fn from(error: InputError) -> Error {
        match error {
            InputError::Invalid(why) | InputError::Deadly(why) => Error::Invalid(why),
            InputError::TooLarge(why) => Error::Refused(why),
            InputError::Changed(why) | InputError::Unreadable(why) => Error::Unreadable(why),
        }
    }
}
