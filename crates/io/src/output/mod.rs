//! Results as files. Each is claimed before any work, written a piece at a time, and appears whole or not at all.

pub(crate) mod array;
mod beliefs;
mod certificate;
mod codes;
mod export;
mod graph;
mod labels;
pub mod names;
mod picture;
mod staged;

pub use beliefs::BeliefFile;
pub use certificate::CertificateFile;
pub use codes::CodeTable;
pub use export::export;
pub use graph::{GraphLabelFile, GraphMarginalFile};
pub use labels::LabelFile;
pub use picture::colour;
pub use staged::{Finished, Staged, TEMPORARY_PREFIX};

use crate::Size;

/// Why a result could not be written. Whatever was at its path before is still there.
#[derive(Debug, thiserror::Error)]
pub enum OutputError {
    /// The path will not do. This is found before any work.
    #[error("{0}")]
    Unusable(String),
    /// This machine cannot tell for now whether the path is part of the input, as when its storage fails or hangs.
    #[error("{0}")]
    MayBeInput(String),
    /// The disk is too small. This too is found before any work.
    #[error("disk: {path} needs {}, and {} are available", .needed.exactly(), .available.exactly())]
    NoRoom {
        /// The output.
        path: String,
        /// Its size.
        needed: Size,
        /// The room on its file system.
        available: Size,
    },
    /// It has to be held whole until it is written, and there is too little memory for that.
    #[error("{0}")]
    NoMemory(String),
    /// This machine does not see the claim that was made on the output.
    #[error("the claim on {0} is not there; has its folder been moved or emptied, or is its storage not mounted?")]
    Unseen(String),
    /// A writer that this one had not seen has published there, so this one never can.
    #[error("{path} was not replaced: {by} has published there since {since}")]
    Overtaken {
        /// The output.
        path: String,
        /// The other writer.
        by: String,
        /// When this one took its place.
        since: &'static str,
    },
    /// A write failed part of the way.
    #[error("{path} could not be written: {cause}")]
    Failed {
        /// The output.
        path: String,
        /// What the system said.
        cause: std::io::Error,
    },
}
