//! The files of a map. Each goes by its *suffix*, which is what its name adds to that of OUT: nothing for the map
//! itself, `.aux.xml` for a sidecar, and `/labels/0.0` for a chunk.

use std::collections::BTreeMap;

use bytes::Bytes;
use seamline_store::Tagged;

use crate::state::{Stamps, Version};

/// The suffix of the sidecar in which GDAL looks for the names of classes.
pub const AUXILIARY: &str = ".aux.xml";

/// GDAL would show these beside a new map, though they were made for the old one.
pub(crate) const SIDECARS: [&str; 5] = [AUXILIARY, ".ovr", ".OVR", ".msk", ".MSK"];

/// The only chunks of a Zarr's coordinates.
pub(crate) const COORDINATES: [&str; 3] = ["/x/0", "/y/0", "/spatial_ref/0"];

/// Small files that say how a map is read, by their suffixes: a sidecar, or a Zarr's JSON and coordinates.
pub type Metadata = BTreeMap<String, Bytes>;

/// Files as they were found. On a disk a tag is a hash of the content, since a tool can put any time back.
pub(crate) type Files = BTreeMap<String, Tagged>;

/// Whether a stored name is one of a map's files, and leads nowhere else.
pub(crate) fn is_suffix(name: &str) -> bool {
    (name.is_empty() || SIDECARS.contains(&name) || name.starts_with('/')) && is_inside(name)
}

pub(crate) fn is_inside(path: &str) -> bool {
    path.split('/').all(|part| part != "..")
}

/// Whether a file is one that a viewer, a desktop or NFS leaves, which is no edit of the map.
pub(crate) fn is_incidental(suffix: &str) -> bool {
    let name = last_name(suffix);
    is_sidecar(name)
        || [".DS_Store", "Thumbs.db"].contains(&name)
        || [seamline_io::TEMPORARY_PREFIX, ".nfs", "._"].iter().any(|start| name.starts_with(start))
}

/// Whether a file is a sidecar of the map, or of any file in it.
pub(crate) fn is_sidecar(suffix: &str) -> bool {
    SIDECARS.iter().any(|ending| suffix.ends_with(ending))
}

/// Whether a file is some of a Zarr's JSON.
pub(crate) fn is_json(suffix: &str) -> bool {
    [".zarray", ".zattrs", ".zgroup", ".zmetadata", "zarr.json"].contains(&last_name(suffix))
}

fn last_name(suffix: &str) -> &str {
    suffix.rsplit('/').next().unwrap_or_default()
}

/// Those that make the map. An empty one holds nothing to lose, and `mktemp` leaves such a file at OUT.
pub(crate) fn essential(files: &Files) -> impl Iterator<Item = (&String, &Tagged)> {
    files.iter().filter(|(suffix, file)| file.size > 0 && !is_incidental(suffix))
}

pub(crate) fn has_map(files: &Files) -> bool {
    essential(files).next().is_some()
}

pub(crate) fn stamps(files: &Files) -> Stamps {
    let mut hasher = blake3::Hasher::new();
    for (suffix, Tagged { size, tag }) in essential(files) {
        hasher.update(format!("{suffix}\0{size}\0{tag}\0").as_bytes());
    }
    Stamps { map: short(hasher.finalize()), sidecar: files.get(AUXILIARY).map(|file| file.tag.clone()) }
}

/// Whether they have the very bytes that were published as a version.
pub(crate) fn are_as_written(files: &Files, version: &Version) -> bool {
    !version.is_foreign && version.stamps.as_ref().is_some_and(|written| written.map == stamps(files).map)
}

pub(crate) fn short(hash: blake3::Hash) -> String {
    format!("{:.32}", hash.to_hex())
}

pub(crate) fn bytes(files: &Files) -> u64 {
    files.values().map(|file| file.size).sum()
}
