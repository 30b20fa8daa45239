//! Converts a node's data folder, or a `--state` folder.
//!
//! An empty folder's name says how the files are encoded, since a name cannot be torn. From format 4 the steps are:
//!
//! 1. The new segments are written to `files/converted`. Until they are all synced, the old release can still run.
//! 2. `format-4` is renamed to `converted-from-4`. This is the commit point.
//! 3. The old segments are deleted, and `files/converted` is renamed to `files/installing`.
//! 4. Its files are moved up.
//! 5. `inherited` is made, the names that an earlier release takes for its own are removed, and `format-8` is made.
//!
//! Format 8 only adds fields and variants to formats 5 to 7, whose folders therefore need only the last step.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use seamline_protocol::{DISK_VERSION, Epoch};

use crate::ledgers::Holder;
use crate::{Error, Format, Seal, segments};

const FORMATS: [Format; 2] = [Format::V3, Format::V4];

const TAGGED_FORMATS: [&str; 3] = ["format-5", "format-6", "format-7"];
const INHERITED: &str = "inherited";

/// The name that marks a folder of today's format.
pub fn marker() -> String {
    format!("format-{DISK_VERSION}")
}

fn old_marker(data: &Path, format: Format) -> PathBuf {
    data.join(format!("format-{}", format as u8))
}

fn commit_marker(data: &Path, format: Format) -> PathBuf {
    data.join(format!("converted-from-{}", format as u8))
}

/// The names by which some earlier release would take a folder for its own.
fn earlier_markers(data: &Path) -> impl Iterator<Item = PathBuf> {
    let converted = FORMATS.into_iter().flat_map(|format| [old_marker(data, format), commit_marker(data, format)]);
    converted.chain(TAGGED_FORMATS.map(|name| data.join(name)))
}

/// Whether an earlier release has made this folder, whether or not it has been converted since.
pub fn is_inherited(data: &Path) -> io::Result<bool> {
    any_exists(earlier_markers(data).chain([data.join(INHERITED)]))
}

/// Whether a later release has marked this folder as its own.
pub fn has_later_format(data: &Path) -> io::Result<bool> {
    any_exists((DISK_VERSION + 1..=u8::MAX).map(|format| data.join(format!("format-{format}"))))
}

fn any_exists(mut paths: impl Iterator<Item = PathBuf>) -> io::Result<bool> {
    paths.try_fold(false, |found, path| Ok(found || path.try_exists()?))
}

/// Converts a folder on which the caller holds the lock, if it needs that. Only a node of a cluster has a `seal`.
pub fn convert(data: &Path, seal: Option<Seal>) -> Result<(), Error> {
    let mut is_converted = false;
    for name in [&marker(), INHERITED].into_iter().chain(TAGGED_FORMATS) {
        is_converted |= data.join(name).try_exists()?;
    }
    if is_converted && FORMATS.into_iter().any(|format| old_marker(data, format).exists()) {
        return Err(Error::Mixed);
    }
    if !is_inherited(data)? {
        return Ok(());
    }
    if !is_converted {
        convert_segments(data, seal)?;
    }
    fs::create_dir_all(data.join(INHERITED))?;
    sync(data)?;
    for marker in earlier_markers(data) {
        if marker.try_exists()? {
            fs::remove_dir(marker)?;
            sync(data)?;
        }
    }
    fs::create_dir_all(data.join(marker()))?;
    Ok(sync(data)?)
}

fn convert_segments(data: &Path, seal: Option<Seal>) -> Result<(), Error> {
    let files = data.join("files");
    let (converted, installing) = (files.join("converted"), files.join("installing"));
    for format in FORMATS {
        if old_marker(data, format).try_exists()? {
            stage(format, data, &converted, seal).inspect_err(|_| _ = fs::remove_dir_all(&converted))?;
            fs::rename(old_marker(data, format), commit_marker(data, format))?;
        }
    }
    sync(data)?;
    if converted.try_exists()? {
        segments::list(&files)?.into_iter().try_for_each(fs::remove_file)?;
        sync(&files)?;
        fs::rename(&converted, &installing)?;
    }
    sync(&files)?;
    if installing.try_exists()? {
        for path in segments::list(&installing)? {
            fs::rename(&path, files.join(path.file_name().expect("it was listed")))?;
        }
        sync(&files)?;
        fs::remove_dir(&installing)?;
        sync(&files)?;
    }
    Ok(())
}

fn stage(format: Format, data: &Path, to: &Path, seal: Option<Seal>) -> Result<(), Error> {
    let identity = identity(data)?;
    let (holder, seal): (_, Seal) = match (seal, identity) {
        (Some(seal), _) => (Holder::Mirror, seal),
        (None, None) => (Holder::Authority { merged_at: Duration::ZERO }, &|_, text| blake3::hash(text)),
        (None, Some(_)) => return Err(io::Error::other("it belongs to a node of a cluster").into()),
    };
    if to.try_exists()? {
        fs::remove_dir_all(to)?;
    }
    fs::create_dir(to)?;
    let files = data.join("files");
    segments::convert(format, &segments::list(&files)?, to, identity.unwrap_or_default(), holder, seal)?;
    Ok(sync(to).and_then(|()| sync(&files))?)
}

/// The epoch in a node's file `identity`, which has a line with a checksum and then JSON.
fn identity(data: &Path) -> io::Result<Option<Epoch>> {
    let text = match fs::read(data.join("identity")) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        text => text?,
    };
    let json = text.splitn(2, |&byte| byte == b'\n').last().unwrap_or_default();
    Ok(Some(serde_json::from_slice(json).unwrap_or_default()))
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}
