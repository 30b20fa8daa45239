//! The folder in an object store in which a cluster keeps what it has saved.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectMeta, ObjectStoreExt, PutPayload, PutResult};

use super::bucket::{conditionally, head, new_tag, tagged, unless_gone};
use super::remote::Remote;
use super::site::Site;
use super::stamp::modified;
use super::store::Use;
use crate::transport::UNLESS_FULL;

/// The folder has a name of its own, so that the same bucket may hold inputs and maps.
const FOLDER: &str = "seamline-state";

/// A write of up to so many bytes takes about as long as any request, so it can be told when one is late.
pub(super) const HEDGED_BYTES_MAX: usize = 1 << 20;

/// A node's own way to that folder. It is the operator's choice, so no [fence](seamline_io::access::Fence) applies.
///
/// Names are paths from the folder. Every call blocks, and repeats its request for a while if the store is busy.
/// A write to a full store fails at once, with [`ErrorKind::StorageFull`].
#[derive(Clone, Debug)]
pub struct StateFolder(String);

impl StateFolder {
    /// The folder of a cluster that was given this URL.
    pub fn under(url: &str) -> StateFolder {
        StateFolder(format!("{}/{FOLDER}", url.trim_end_matches('/')))
    }

    /// Its URL, which jobs must be kept from.
    pub fn url(&self) -> &str {
        &self.0
    }

    fn remote(&self, name: &str) -> io::Result<Remote> {
        Remote::new(&format!("{}/{name}", self.0), Use::Write)
    }

    /// An object and its tag, unless there is none.
    pub fn get(&self, name: &str) -> io::Result<Option<(Bytes, String)>> {
        let found = self.remote(name)?.run(|it| async move {
            let answer = Site::of(&it).hedged(|| it.store.get(&it.key)).await?;
            let tag = tagged(&answer.meta).tag;
            Ok((answer.bytes().await?, tag))
        });
        match found {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            found => found.map(Some),
        }
    }

    /// Part of an object, unless there is none or it is too short.
    pub fn get_range(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        let remote = self.remote(name)?;
        match remote.get_range(range.clone().into()) {
            Ok((bytes, object)) => Ok((object.size >= range.end).then_some(bytes)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) if error.kind() == ErrorKind::Unsupported => match head(&remote)? {
                Some(object) if object.size >= range.end => Err(error),
                _ => Ok(None),
            },
            Err(error) => Err(error),
        }
    }

    /// Writes an object of these pieces, in place of any other.
    pub fn put(&self, name: &str, pieces: Vec<Bytes>) -> io::Result<()> {
        self.remote(name)?.run(|it| write(it, PutPayload::from_iter(pieces))).map(drop)
    }

    /// Writes an object on a condition, as [`Bucket::put`](super::Bucket::put) does.
    pub fn put_if(&self, name: &str, content: Bytes, expected: Option<&str>) -> io::Result<Option<String>> {
        Ok(conditionally(&self.remote(name)?, expected, |it| write(it, content.into()))?.map(new_tag))
    }

    /// All objects under a folder, each with the time since 1970 at which it was written, by the store's clock.
    pub fn list(&self, folder: &str) -> io::Result<Vec<(String, Duration)>> {
        let remote = self.remote(folder)?;
        let prefix = format!("{}/", remote.key);
        let objects = Mutex::new(Vec::new());
        remote.list("", true, &|mut page| {
            objects.lock().unwrap().append(&mut page);
            Ok::<_, io::Error>(())
        })??;
        let mut objects = objects.into_inner().unwrap();
        objects.sort_unstable_by(|a, b| a.location.as_ref().cmp(b.location.as_ref()));
        let named = |object: &ObjectMeta| {
            let name = object.location.as_ref().strip_prefix(&prefix)?;
            Some((name.to_owned(), Duration::from_nanos(modified(object).max(0) as u64)))
        };
        Ok(objects.iter().filter_map(named).collect())
    }

    /// The names of the folders in a folder.
    pub fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        self.remote(folder)?.folders()
    }

    /// Deletes those of some objects that are there, in few requests.
    pub fn delete(&self, folder: &str, names: &[String]) -> io::Result<()> {
        self.remote(folder)?.delete_children(names)
    }
}

impl Remote {
    pub(super) fn delete_children(&self, names: &[String]) -> io::Result<()> {
        let keys: Vec<_> = names.iter().map(|name| self.child(name)).collect();
        self.run(|it| it.store.delete_stream(stream::iter(keys).boxed()).map(unless_gone).try_collect())
    }
}

/// A round waits for three writes in a row, so one that is late is hedged. Like any repeat, the second try may make the
/// first one's condition fail, or take effect after it.
async fn write(to: Remote, content: PutPayload) -> object_store::Result<PutResult> {
    let put = || UNLESS_FULL.scope((), to.store.put(&to.key, content.clone()));
    if content.content_length() <= HEDGED_BYTES_MAX { Site::of(&to).hedged(put).await } else { put().await }
}
