//! From a job's spec to its program, on any node.

use std::sync::Arc;

use bytes::Bytes;
use seamline_job::{Blobs, Spec};
use seamline_model::{InputError, Program};
use seamline_protocol::{BlobId, Reply, Request};

use crate::driver::Driver;

const _: () = assert!(seamline_job::BLOB_BYTES_MAX <= BlobId::BYTES_MAX);

/// It may block, and may ask the driver for uploaded input.
pub(crate) fn open(spec: &[u8], driver: &Driver) -> Result<Arc<dyn Program>, InputError> {
    Spec::decode(spec)?.program(Arc::new(driver.clone()))
}

impl Blobs for Driver {
    fn get(&self, name: &str) -> Result<Bytes, String> {
        match self.ask_blocking(Request::GetBlob(name.parse()?)) {
            Reply::Blob(content) => Ok(content),
            Reply::Refused(refusal) => Err(refusal.to_string()),
            other => Err(format!("a reply of the wrong kind: {other:?}")),
        }
    }

    fn readers(&self) -> usize {
        self.threads()
    }
}
