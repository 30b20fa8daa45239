//! The ways in which a command can end badly, each with its exit code.

use std::fmt;

use seamline_io::OutputError;
use seamline_model::InputError;
use seamline_node::api;

/// Each holds one message that names the cause and the fix.
#[derive(Debug)]
pub enum Failure {
    /// The work was begun and could not be finished.
    Failed(String),
    /// The input or the usage is wrong, and would be wrong anywhere.
    BadInput(String),
    /// The job is sound, but there is too little memory or disk for it.
    Refused(String),
}

impl Failure {
    /// Joins two checks. Bad input comes before a refusal, and a refusal names all that falls short.
    pub(crate) fn both<A, B>(first: Result<A, Failure>, second: Result<B, Failure>) -> Result<(A, B), Failure> {
        match (first, second) {
            (Ok(first), Ok(second)) => Ok((first, second)),
            (Err(Failure::Refused(one)), Err(Failure::Refused(other))) => {
                Err(Failure::Refused(format!("{one}; {other}")))
            }
            (Ok(_) | Err(Failure::Refused(_)), Err(failure)) | (Err(failure), _) => Err(failure),
        }
    }

    /// Its message, without the word that says its kind.
    pub(crate) fn reason(&self) -> &str {
        let (Failure::Failed(why) | Failure::BadInput(why) | Failure::Refused(why)) = self;
        why
    }

    /// As CONTRACT.md gives it.
    pub(crate) fn exit_code(&self) -> u8 {
        match self {
            Failure::Failed(_) => 1,
            Failure::BadInput(_) => 2,
            Failure::Refused(_) => 3,
        }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Failure::Failed(why) | Failure::BadInput(why) => write!(out, "error: {why}"),
            Failure::Refused(why) => write!(out, "refused: {why}"),
        }
    }
}

impl From<InputError> for Failure {
    fn from(error: InputError) -> Failure {
        match error {
            InputError::Invalid(why) | InputError::Deadly(why) => Failure::BadInput(why),
            InputError::TooLarge(why) => Failure::Refused(why),
            InputError::Changed(why) | InputError::Unreadable(why) => Failure::Failed(why),
        }
    }
}

impl From<api::Error> for Failure {
    fn from(error: api::Error) -> Failure {
        use api::Error::*;
        match error {
            Invalid(why) | NotFound(why) | Unauthorized(why) | Forbidden(why) => Failure::BadInput(why),
            Refused(why) => Failure::Refused(why),
            Unreadable(why) | NothingSaved(why) | Superseded(why) | Unavailable(why) | Stopped(why) => {
                Failure::Failed(why)
            }
        }
    }
}

impl From<OutputError> for Failure {
    fn from(error: OutputError) -> Failure {
        match error {
            OutputError::Unusable(why) | OutputError::MayBeInput(why) => Failure::BadInput(why),
            OutputError::NoRoom { .. } | OutputError::NoMemory(_) => Failure::Refused(error.to_string()),
            OutputError::Failed { .. } | OutputError::Unseen(_) | OutputError::Overtaken { .. } => {
                Failure::Failed(error.to_string())
            }
        }
    }
}
