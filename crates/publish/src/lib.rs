//! Publishes a result by one commit to a numbered log beside OUT, and keeps what it replaces.
//!
//! ```text
//! read the last number --> claim --> write the parts --> commit --> install --> collect
//! ```
//!
//! The log's one primitive is to create the next record if it is absent. No clock takes part, but for
//! [one writer](Log::position_at) who would otherwise have no safe place.
//!
//! 1. A writer first of all reads the log's last number. Once its request is valid, it appends a *claim*.
//! 2. It writes its version's parts into folders of its own, or to names at OUT that no reader uses, from any number of
//!    machines. A part is never changed.
//! 3. If all parts are there, it appends a *commit*. **That may replace only a version whose claim it had seen.**
//! 4. GDAL reads OUT and not our log, so the version is then *installed*: what is at OUT goes into a folder of kept
//!    versions, and the parts take its place. Anybody may finish an install, and nobody commits before that is done.
//! 5. Only what is still as we wrote it is ever deleted, and only once two later writers have each installed their own version.
//!
//! | Module | Purpose |
//! |---|---|
//! | `state` | The rule, as a pure function of the log |
//! | `layout`, `files` | Where everything lies, and how a map's files are named and recognised |
//! | `storage`, `disk`, `objects` | What the two kinds of storage do in their own ways, above all the install |
//! | `zarr` | The names and the metadata by which no reader of a Zarr mixes two versions |
//! | `log` | Reading and appending records |
//! | `answers`, `recall` | What has ever been committed, by which a repeated command is known |
//! | `upkeep` | Finishing an install |
//! | `removal`, `indexes` | Deleting what has expired, unless it was edited or some `.vrt` shows it |
//! | `draft` | One writer's way from its claim to its commit, and whose files it may replace |
//! | `group` | One commit for a map and any number of other outputs |
//! | `placing` | Writing the chunks of a large Zarr straight to OUT |
//! | `parent` | Reading the current version, and what the next one shares with it |
//! | `sharing` | Letting versions share pieces, without an edit of one reaching another |
//! | `patching` | Reading what release 0.6.0 has left where it changed one chunk of a Zarr in place |
//! | `authorship` | For whom the files that a job wants to read were published |
//! | `versions` | Listing the versions, and bringing one back |
//!
//! `journal/a-log-beside-the-output.md` has the reasons.

#![forbid(unsafe_code)]

mod answers;
mod authorship;
mod disk;
mod draft;
mod files;
mod group;
mod indexes;
mod layout;
mod log;
mod objects;
mod parent;
mod patching;
mod placing;
mod recall;
mod removal;
mod sharing;
mod state;
mod storage;
#[cfg(test)]
mod tests;
mod upkeep;
mod versions;
mod zarr;

pub use answers::{Answer, Step};
pub use authorship::Authorship;
pub use draft::{Contents, Draft, Occupant, Original, Part, Published, Receipts, Rights, Terms, Writer};
pub use files::{AUXILIARY, Metadata};
pub use group::Group;
pub use log::{Claim, Log, Standing};
pub use parent::Parent;
pub use seamline_store::hedge_requests;
pub use state::{Area, Author, Folder, Position, Version};
pub use versions::{Kept, Listed};

fn random() -> u64 {
    getrandom::u64().expect("the system has randomness")
}

/// A name that is never used twice.
fn nonce() -> String {
    format!("{:016x}", random())
}
