//! Lets an update of a large Zarr in a store replace one chunk where it lies, and leave the others. That version is a *patch*.
//!
//! A store changes one object at a time, so a reader gets the pixels of one version only if a single chunk differs. Any
//! other update takes the [other names](crate::zarr), as a new map does.
//!
//! 1. The chunks that stay may be edited later. So a version can be patched only if it has *originals*: a second copy of
//!    each chunk among its extras, in one *pack* for each piece of the map.
//! 2. A patch is committed only while OUT is its parent as that was written. Its plan lists the chunks that stay.
//! 3. Its install keeps only what it replaces. Readers would take the missing chunks for nodata, so the JSON is kept
//!    under other names. A restore adds the originals.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::files::{self, Files};
use crate::zarr;

/// The name of a pack begins with this, and that of the kept JSON of a patched version ends with the other.
pub(crate) const PACK_PREFIX: &str = "chunks-";
const KEPT_ENDING: &str = ".patched";

/// The originals of some chunks, by the paths that a draft gives them.
#[derive(Default)]
pub struct Pack(pub BTreeMap<String, Bytes>);

impl Pack {
    /// The name among the extras of the one for a piece with this name.
    pub fn name(piece: &str) -> String {
        format!("{PACK_PREFIX}{piece}")
    }

    /// The content of its file.
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(&self.0).expect("it is plain data").into()
    }

    /// The paths become those of files, and must lead nowhere else.
    pub(crate) fn decode(content: &[u8]) -> Option<Pack> {
        let is_chunk = |path: &String| files::is_inside(path) && zarr::array_of(&format!("/{path}")).is_some();
        postcard::from_bytes(content).ok().map(Pack).filter(|pack| pack.0.keys().all(is_chunk))
    }
}

/// The suffix under which a patch keeps a file that it replaces.
pub(crate) fn kept_suffix(suffix: &str) -> String {
    if files::is_json(suffix) { format!("{suffix}{KEPT_ENDING}") } else { suffix.into() }
}

/// The suffix that a kept file had at OUT.
pub(crate) fn suffix_at_out(kept: &str) -> &str {
    kept.strip_suffix(KEPT_ENDING).filter(|suffix| files::is_json(suffix)).unwrap_or(kept)
}

/// Whether these files of a kept version are only those that a patch has replaced.
pub(crate) fn was_patched(kept: &Files) -> bool {
    kept.contains_key(&kept_suffix("/.zgroup"))
}
