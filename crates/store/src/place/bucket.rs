//! Conditional writes to an object store. Each names the version of the object that it is to replace, by its *tag*.

use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{Error, ObjectMeta, ObjectStoreExt, PutResult};
use seamline_io::pulse;

use super::Place;
use super::remote::{Remote, describe};
use super::state::HEDGED_BYTES_MAX;
use super::store::{ANSWER, AS_DELETION, IF_GENERATION, IF_MATCH, Use, connect, connect_for_parts};

/// An upload's parts are all of one size, as some stores demand, and are this large unless there would be too many.
const PART_BYTES_MIN: u64 = 8 << 20;
const PARTS_MAX: u64 = 10_000;
const PARTS_AT_ONCE: usize = 4;

/// No object that is read whole is larger.
const WHOLE_BYTES_MAX: u64 = 1 << 30;

/// For so long a batch of deletions is begun again.
const BATCH_PATIENCE: Duration = Duration::from_secs(4);

/// One version of an object.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Tagged {
    pub size: u64,
    /// Its ETag, without quotation marks. It need be no digest, and the same bytes may get the same tag again.
    pub tag: String,
}

/// How far an [upload](Bucket::upload) has come.
pub enum Upload<'a> {
    /// Nothing has been sent, and anybody can [abort](Bucket::abort) it by this id.
    Begun(&'a str),
    /// Only the request that makes the object appear is left.
    Sent,
}

/// What publishing needs of an object store.
///
/// A write replaces only the object with the `expected` tag, or without one nothing. It gives the new tag, or `None` if
/// the store has refused it for that reason. A request whose answer is lost is repeated, so a write may be refused for
/// its own first try. Some stores ignore some conditions.
pub trait Bucket: Send + Sync {
    /// How many requests are worth making at once.
    fn requests_max(&self) -> usize;

    fn head(&self, object: &Place) -> io::Result<Option<Tagged>>;

    /// A part of an object, or all of it.
    fn get(&self, object: &Place, range: Option<Range<u64>>) -> io::Result<Bytes>;

    /// The names of the objects and folders in a folder.
    fn entries(&self, folder: &Place) -> io::Result<Vec<String>>;

    /// All objects under a folder, by their paths from there.
    fn list(&self, folder: &Place) -> io::Result<Vec<(String, Tagged)>>;

    fn put(&self, object: &Place, content: Bytes, expected: Option<&str>) -> io::Result<Option<String>>;

    /// The same for an object that is meant to stay. A try that is late may be left to itself, and take effect at any time.
    fn put_to_stay(&self, object: &Place, content: Bytes, expected: Option<&str>) -> io::Result<Option<String>> {
        self.put(object, content, expected)
    }

    /// Writes an object in parts. Unlike a `put`, it can take effect only once, however often its requests arrive.
    fn upload(
        &self,
        object: &Place,
        content: (&mut dyn Read, u64),
        expected: Option<&str>,
        watch: &dyn Fn(Upload) -> io::Result<()>,
    ) -> io::Result<Option<String>>;

    fn abort(&self, object: &Place, upload: &str) -> io::Result<()>;

    /// Whether the store can copy an object of this size in one step.
    fn can_copy(&self, object: &Place, size: u64) -> bool;

    /// The error is `Interrupted` if the store has not said that the copy is made.
    fn copy(&self, source: &Place, target: &Place, expected: Option<&str>) -> io::Result<Option<String>>;

    /// The same to a name that is free, as an upload whose only part is the source. Some stores heed only that condition.
    fn copy_by_upload(&self, source: &Place, target: &Place) -> io::Result<Option<String>>;

    /// Gives `false` if the store has refused.
    fn delete(&self, object: &Place, expected: &str) -> io::Result<bool>;

    /// Deletes objects under a folder, whatever their tags, in few requests.
    fn delete_all(&self, folder: &Place, paths: &[String]) -> io::Result<()>;
}

/// S3, Google's store or Azure, as each URL says.
pub struct Cloud;

impl Bucket for Cloud {
    fn requests_max(&self) -> usize {
        seamline_io::allow_many_files();
        512
    }

    fn head(&self, object: &Place) -> io::Result<Option<Tagged>> {
        Ok(head(&Remote::to_read(&object.to_string())?)?.as_ref().map(tagged))
    }

    fn get(&self, object: &Place, range: Option<Range<u64>>) -> io::Result<Bytes> {
        let remote = Remote::to_read(&object.to_string())?;
        if let Some(range) = range {
            return Ok(remote.get_range(range.into())?.0);
        }
        let admit = |size| if size > WHOLE_BYTES_MAX { Err(ErrorKind::FileTooLarge) } else { Ok(()) };
        Ok(remote.get(admit)?.ok_or(ErrorKind::NotFound)??.0)
    }

    fn entries(&self, folder: &Place) -> io::Result<Vec<String>> {
        folder.entries()
    }

    fn list(&self, folder: &Place) -> io::Result<Vec<(String, Tagged)>> {
        let remote = Remote::to_read(&folder.to_string())?;
        let (prefix, found) = (remote.folder(), Mutex::new(Vec::new()));
        let named = |it: &ObjectMeta| Some((it.location.as_ref().strip_prefix(&prefix)?.to_owned(), tagged(it)));
        let keep = |page: Vec<ObjectMeta>| {
            found.lock().unwrap().extend(page.iter().filter_map(named));
            Ok::<_, io::Error>(())
        };
        remote.list("", true, &keep)??;
        let mut found = found.into_inner().unwrap();
        found.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        Ok(found)
    }

    fn put(&self, object: &Place, content: Bytes, expected: Option<&str>) -> io::Result<Option<String>> {
        conditionally(&to_write(object)?, expected, |it| async move { it.store.put(&it.key, content.into()).await })
            .map(|written| written.map(new_tag))
    }

    fn put_to_stay(&self, object: &Place, content: Bytes, expected: Option<&str>) -> io::Result<Option<String>> {
        if content.len() > HEDGED_BYTES_MAX {
            return self.put(object, content, expected);
        }
        let put = |it: Remote| async move { it.promptly(|| it.store.put(&it.key, content.clone().into())).await };
        Ok(conditionally(&to_write(object)?, expected, put)?.map(new_tag))
    }

    fn upload(
        &self,
        object: &Place,
        (content, size): (&mut dyn Read, u64),
        expected: Option<&str>,
        watch: &dyn Fn(Upload) -> io::Result<()>,
    ) -> io::Result<Option<String>> {
        let remote = to_write(object)?;
        let store = connect_for_parts(&remote.site)?;
        let creator = store.clone();
        let id = remote.run(|it| async move { creator.create_multipart(&it.key).await })?;
        let part_bytes = size.div_ceil(PARTS_MAX).max(PART_BYTES_MIN);
        let mut send = || {
            watch(Upload::Begun(&id))?;
            let numbers: Vec<u64> = (0..size.div_ceil(part_bytes).max(1)).collect();
            let mut parts = Vec::new();
            pulse::expect(numbers.len() / PARTS_AT_ONCE);
            for batch in numbers.chunks(PARTS_AT_ONCE) {
                let mut requests = Vec::new();
                for &number in batch {
                    let mut part = vec![0; part_bytes.min(size - number * part_bytes) as usize];
                    content.read_exact(&mut part)?;
                    let (store, key, id) = (store.clone(), remote.key.clone(), id.clone());
                    requests.push(async move { store.put_part(&key, &id, number as usize, part.into()).await });
                }
                parts.extend(remote.run(|_| try_join_all(requests))?);
                if batch.len() == PARTS_AT_ONCE {
                    pulse::advance();
                }
            }
            watch(Upload::Sent)?;
            let (store, id) = (store.clone(), id.clone());
            conditionally(&remote, expected, |it| async move { store.complete_multipart(&it.key, &id, parts).await })
        };
        let sent = send();
        if !matches!(sent, Ok(Some(_))) {
            // Parts that stay cost only room.
            let _ = self.abort(object, &id);
        }
        Ok(sent?.map(new_tag))
    }

    fn abort(&self, object: &Place, upload: &str) -> io::Result<()> {
        let remote = to_write(object)?;
        let (store, id) = (connect_for_parts(&remote.site)?, upload.to_owned());
        remote.run(|it| async move { unless_gone(store.abort_multipart(&it.key, &id).await) })
    }

    fn can_copy(&self, object: &Place, size: u64) -> bool {
        match object.to_string().split_once(':') {
            Some(("s3", _)) => size <= 5 << 30,
            Some(("gs", _)) => true,
            // Azure may answer that a copy is pending, and the target is empty until it has ended.
            _ => false,
        }
    }

    fn copy(&self, source: &Place, target: &Place, expected: Option<&str>) -> io::Result<Option<String>> {
        let source = Remote::to_read(&source.to_string())?.key;
        let answer = Arc::new(Mutex::new(Vec::new()));
        let copy = |it: Remote| ANSWER.scope(answer.clone(), async move { it.store.copy(&source, &it.key).await });
        let Some(()) = conditionally(&to_write(target)?, expected, copy)? else { return Ok(None) };
        confirmed(&answer)
    }

    fn copy_by_upload(&self, source: &Place, target: &Place) -> io::Result<Option<String>> {
        let (source, target) = (Remote::to_read(&source.to_string())?.key, to_write(target)?);
        if !target.site.starts_with("s3:") {
            return Err(ErrorKind::Unsupported.into());
        }
        let answer = Arc::new(Mutex::new(Vec::new()));
        let is_made = target.run(|it| {
            ANSWER.scope(answer.clone(), async move {
                match it.store.copy_if_not_exists(&source, &it.key).await {
                    Err(Error::AlreadyExists { .. }) => Ok(false),
                    copied => copied.map(|()| true),
                }
            })
        })?;
        if is_made { confirmed(&answer) } else { Ok(None) }
    }

    fn delete(&self, object: &Place, expected: &str) -> io::Result<bool> {
        let remote = to_write(object)?;
        let store = connect(&remote.site, Use::DeleteSingly)?;
        let delete = |it: Remote| async move {
            match it.site.starts_with("az:") {
                true => unless_gone(AS_DELETION.scope((), store.head(&it.key)).await),
                false => unless_gone(store.delete(&it.key).await),
            }
        };
        Ok(conditionally(&remote, Some(expected), delete)?.is_some())
    }

    fn delete_all(&self, folder: &Place, paths: &[String]) -> io::Result<()> {
        let remote = to_write(folder)?;
        let keys = || Vec::from_iter(paths.iter().map(|path| remote.child(path)));
        let delete = |it: Remote| it.store.delete_stream(stream::iter(keys()).boxed()).map(unless_gone).try_collect();
        // A batch succeeds even if a deletion in it fails, so no other layer repeats that.
        let (began, mut pause) = (Instant::now(), Duration::from_millis(50));
        loop {
            match remote.run(delete) {
                Err(error)
                    if error.kind() != ErrorKind::PermissionDenied && began.elapsed() + pause < BATCH_PATIENCE =>
                {
                    std::thread::sleep(pause);
                    pause *= 4;
                }
                outcome => return outcome,
            }
        }
    }
}

fn to_write(object: &Place) -> io::Result<Remote> {
    Remote::to_write(&object.to_string())
}

pub(super) fn head(remote: &Remote) -> io::Result<Option<ObjectMeta>> {
    match remote.run(|it| async move { it.promptly(|| describe(&*it.store, &it.key)).await }) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => found.map(Some),
    }
}

/// Some stores put quotation marks round an ETag, but not in a listing.
pub(super) fn tagged(object: &ObjectMeta) -> Tagged {
    Tagged { size: object.size, tag: object.e_tag.as_deref().unwrap_or_default().trim_matches('"').into() }
}

pub(super) fn new_tag(written: PutResult) -> String {
    written.e_tag.unwrap_or_default().trim_matches('"').into()
}

fn confirmed(answer: &Mutex<Vec<u8>>) -> io::Result<Option<String>> {
    let tag = tag_of_copy(&String::from_utf8_lossy(&answer.lock().unwrap()));
    tag.map(Some).ok_or_else(|| io::Error::new(ErrorKind::Interrupted, "the store has not confirmed a copy"))
}

/// S3 answers `200 OK` before it has made a copy, so only the result in the body says that it has.
fn tag_of_copy(answer: &str) -> Option<String> {
    let document = roxmltree::Document::parse(answer.trim_start()).ok()?;
    let tag = document.descendants().find(|node| node.has_tag_name("ETag"))?.text()?;
    Some(tag.trim().trim_matches('"').into())
}

/// Makes a request with a condition, in the words of the object's store.
pub(super) fn conditionally<T: Send + 'static, F>(
    remote: &Remote,
    expected: Option<&str>,
    request: impl FnOnce(Remote) -> F,
) -> io::Result<Option<T>>
where
    F: Future<Output = object_store::Result<T>> + Send + 'static,
{
    // Google's store goes by generations, which no listing gives. An object that does not exist has generation 0.
    let generation = match expected {
        _ if !remote.site.starts_with("gs:") => None,
        None => Some(0),
        Some(tag) => match head(remote)? {
            Some(found) if tagged(&found).tag == tag => found.version.and_then(|it| it.parse().ok()),
            _ => return Ok(None),
        },
    };
    let tag = generation.is_none().then(|| expected.map_or("*".into(), |tag| format!("\"{tag}\"")));
    remote.run(|it| {
        let request = IF_GENERATION.scope(generation, IF_MATCH.scope(tag, request(it)));
        async {
            match request.await {
                Err(Error::Precondition { .. } | Error::AlreadyExists { .. } | Error::NotModified { .. }) => Ok(None),
                answer => answer.map(Some),
            }
        }
    })
}

pub(super) fn unless_gone<T>(outcome: object_store::Result<T>) -> object_store::Result<()> {
    match outcome {
        Ok(_) | Err(Error::NotFound { .. }) => Ok(()),
        Err(error) => Err(error),
    }
}
