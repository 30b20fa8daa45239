//! Files on a web server that gives no ETag. Their date has only whole seconds, and may be missing too.

use std::io;
use std::time::{Duration, UNIX_EPOCH};

use object_store::ObjectMeta;

use super::ListedFile;

/// Every process that opens a file without any version must fetch all of it, so a larger one is refused.
const BYTES_MAX: u64 = 1 << 30;
/// `object_store` gives the start of 1970 for a missing date, and some servers give a second or so later.
const NO_DATE_SECONDS: i64 = 24 * 3600;
/// A date covers a second, and a file system's clock lags a little.
const DATE_SPAN: Duration = Duration::from_millis(1050);

/// Whether nothing but its content tells this file from another of the same size.
pub(super) fn is_versionless(meta: &ObjectMeta) -> bool {
    meta.e_tag.is_none() && meta.last_modified.timestamp() <= NO_DATE_SECONDS
}

/// Gives such a file the hash of its content as its ETag.
pub(super) fn with_version(meta: ObjectMeta, hash: impl FnOnce() -> blake3::Hash) -> ObjectMeta {
    if is_versionless(&meta) { ObjectMeta { e_tag: Some(hash().to_string()), ..meta } } else { meta }
}

/// Refuses a file without a version that is too large to be known by its content.
pub(super) fn check_size(meta: &ObjectMeta) -> io::Result<()> {
    if meta.size <= BYTES_MAX { Ok(()) } else { refusal() }
}

/// Refuses listed files without a version. A listing has none of their content.
pub(super) fn check_listed(files: Vec<ListedFile>) -> io::Result<Vec<ListedFile>> {
    if files.iter().any(|file| file.stamp.is_of_size_alone(file.size)) { refusal() } else { Ok(files) }
}

fn refusal<T>() -> io::Result<T> {
    let fix = "have it send one, or copy the file to a disk";
    Err(io::Error::other(format!("its server sends neither ETag nor Last-Modified, so no change would show; {fix}")))
}

/// Waits until no further change can get the date by which a file is known. Says whether it had to.
pub(super) fn outwait_date(meta: &ObjectMeta) -> bool {
    let date = Duration::from_secs(meta.last_modified.timestamp().max(0) as u64);
    let age = UNIX_EPOCH.elapsed().unwrap_or_default().checked_sub(date);
    let rest = age.and_then(|age| DATE_SPAN.checked_sub(age)).filter(|_| meta.e_tag.is_none());
    rest.map(std::thread::sleep).is_some()
}
