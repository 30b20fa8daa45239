//! What is left of *patches*, by which release 0.6.0 replaced one chunk of a huge Zarr in a store where it lay.
//!
//! None is made any more: see `journal/each-pixel-once.md`. But one may wait for its install, and the version that it has
//! replaced may be restored.
//!
//! 1. A version that could be patched has a second copy of each chunk among its extras, in one *pack* for each piece.
//! 2. A patch's plan lists the chunks that stay.
//! 3. Its install keeps only what it replaces, and the JSON under other names. A restore adds the chunks of the packs.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::files::{self, Files};
use crate::zarr;

/// The name of a pack begins with this, and that of the kept JSON of a patched version ends with the other.
pub(crate) const PACK_PREFIX: &str = "chunks-";
const KEPT_ENDING: &str = ".patched";

/// The chunks in a pack, by the paths that a draft gives them. Those become paths of files, and must lead nowhere else.
pub(crate) fn unpack(content: &[u8]) -> Option<BTreeMap<String, Bytes>> {
    let is_chunk = |path: &String| files::is_inside(path) && zarr::array_of(&format!("/{path}")).is_some();
    postcard::from_bytes(content).ok().filter(|chunks: &BTreeMap<_, _>| chunks.keys().all(is_chunk))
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
