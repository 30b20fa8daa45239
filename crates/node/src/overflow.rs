//! Which descriptions of jobs [travel as blobs](Overflow).

use bytes::Bytes;
use seamline_job::Overflow;
use seamline_protocol::{BlobId, Submission};

/// What a submission may need besides its spec and its blobs: its settings, its readers, and its output with its claims.
const OTHER_FIELDS_BYTES: usize = 40 << 10;

/// The most that a submission takes to name a blob.
const BLOB_ID_BYTES: usize = 3 + 2 * size_of::<BlobId>();

/// What a submission that names so many blobs carries for an encoded spec, and the further blobs that it then needs.
///
/// A spec stays in the submission while it fits, since the job's result can then be fetched without any of its blobs.
pub(crate) fn of_spec(spec: Bytes, blobs: usize) -> (Bytes, Vec<Bytes>) {
    let fits = spec.len() + blobs * BLOB_ID_BYTES + OTHER_FIELDS_BYTES <= Submission::BYTES_MAX;
    if fits { (spec, Vec::new()) } else { Overflow::split(&spec) }
}

/// The same for the body of a job's request.
pub(crate) fn of_request(body: Bytes) -> (Bytes, Vec<Bytes>) {
    if body.len() <= Submission::BYTES_MAX { (body, Vec::new()) } else { Overflow::split(&body) }
}
