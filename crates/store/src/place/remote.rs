//! Requests to a store, as plain blocking calls. `object_store` signs them, and retries them on time-outs and throttling.

use std::collections::VecDeque;
use std::collections::btree_map::{BTreeMap, Entry};
use std::fs::File;
use std::future::ready;
use std::io::{self, ErrorKind, Read, Write};
use std::ops::Range;
use std::sync::{Arc, Mutex, mpsc};

use bytes::Bytes;
use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::multipart::PartId;
use object_store::path::Path as Key;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use seamline_io::access;
use seamline_io::pulse::Pulse;
use tokio::runtime::{Builder, Handle, Runtime};

use super::store::{IF_GENERATION, IF_MATCH, Use, connect, connect_for_parts, root_cause};
use super::{DatedFile, ListedFile, Moment, Replaced, Stamp, moment};
use crate::transport::RangeRefused;
use crate::wire::{PULSE, cause_of_type};

/// The requests that one call has under way at a time.
const REQUESTS_MAX: usize = 8;

/// The same for copies and deletions, which carry no data.
const SMALL_REQUESTS_MAX: usize = 64;

/// The first parts of an upload. S3 takes 10,000 parts, so later ones are larger.
const PART_BYTES: u64 = 8 << 20;
const PARTS_AT_ONCE: usize = 4;

/// The same for files that pass through this process, each of which is held whole.
const RELAYED_AT_ONCE: usize = 4;

/// A file's bytes, its stamp, and whatever made room for it.
pub(super) type Whole<T> = (Bytes, Stamp, T);

/// A file or a folder in a store, which this process is allowed to use.
#[derive(Clone)]
pub(super) struct Remote {
    store: Arc<dyn ObjectStore>,
    key: Key,
    /// Such as `s3://bucket` or `https://host`.
    site: String,
}

/// The ETags of the objects under a folder, by their paths.
pub type Versions = std::collections::HashMap<String, String>;

/// An object as a listing has shown it.
pub struct Listed {
    /// Its path within the folder that was listed.
    pub name: String,
    pub version: Option<String>,
}

/// A version that no store has given out.
const NO_VERSION: &str = "\"00000000000000000000000000000000\"";

impl Listed {
    pub fn in_no_version(name: &str) -> Listed {
        Listed { name: name.to_owned(), version: Some(NO_VERSION.into()) }
    }
}

/// This process's threads for requests. A forked process has none of its parent's, and must not wait for them to end.
fn runtime() -> io::Result<Handle> {
    static RUNTIMES: Mutex<BTreeMap<u32, Runtime>> = Mutex::new(BTreeMap::new());
    let mut runtimes = RUNTIMES.lock().unwrap();
    let runtime = match runtimes.entry(std::process::id()) {
        Entry::Occupied(known) => known.into_mut(),
        Entry::Vacant(new) => {
            new.insert(Builder::new_multi_thread().worker_threads(2).thread_name("store").enable_all().build()?)
        }
    };
    Ok(runtime.handle().clone())
}

impl Remote {
    pub fn to_read(url: &str) -> io::Result<Remote> {
        access::url_to_read(url).and_then(|()| Remote::new(url, Use::Read))
    }

    pub fn to_write(url: &str) -> io::Result<Remote> {
        access::url_to_write(url).and_then(|()| Remote::new(url, Use::Write))
    }

    fn new(url: &str, wanted: Use) -> io::Result<Remote> {
        if let Some((scheme @ ("s3" | "gs" | "az"), rest)) = url.split_once("://") {
            let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
            // The name becomes part of another URL, which must be the one that was allowed.
            if bucket.is_empty() || !bucket.bytes().all(|c| c.is_ascii_alphanumeric() || b"-._".contains(&c)) {
                return Err(io::Error::other("that is not the name of a bucket"));
            }
            let key = Key::parse(key).map_err(io::Error::other)?;
            let site = format!("{scheme}://{bucket}");
            return Ok(Remote { store: connect(&site, wanted)?, key, site });
        }
        let url = url::Url::parse(url).map_err(io::Error::other)?;
        let key = Key::from_url_path(url.path()).map_err(io::Error::other)?;
        let site = url.origin().ascii_serialization();
        Ok(Remote { store: connect(&site, wanted)?, key, site })
    }

    /// Such a one cannot be listed.
    fn is_web_server(&self) -> bool {
        self.site.starts_with("http")
    }

    /// Runs requests on threads of their own, so that the caller may be any thread, even one of another runtime.
    fn run<T: Send + 'static, F>(&self, requests: impl FnOnce(Remote) -> F) -> io::Result<T>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        seamline_io::pulse::beat();
        let ((sender, receiver), requests) = (mpsc::channel(), PULSE.scope(Pulse::current(), requests(self.clone())));
        runtime()?.spawn(async move { sender.send(requests.await).is_ok() });
        receiver.recv().map_err(|_| io::Error::other("the store's answer made no sense"))?.map_err(explain)
    }

    /// The whole file, if `admit` accepts its size.
    pub fn get<T, E>(&self, admit: impl FnOnce(u64) -> Result<T, E>) -> io::Result<Option<Result<Whole<T>, E>>> {
        let answer = match self.run(|it| async move { it.store.get(&it.key).await }) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            answer => answer?,
        };
        let stamp = Stamp::of_listed_object(&answer.meta);
        match admit(answer.meta.size) {
            Ok(admitted) => Ok(Some(Ok((self.run(|_| answer.bytes())?, stamp, admitted)))),
            Err(refusal) => Ok(Some(Err(refusal))),
        }
    }

    /// Each range, and the version of the file that it came from.
    pub fn get_ranges(&self, ranges: Vec<Range<u64>>) -> io::Result<Vec<(Bytes, ObjectMeta)>> {
        let get = |it: Remote, range: Range<u64>| async move {
            let answer = it.store.get_opts(&it.key, GetOptions::new().with_range(Some(range))).await?;
            let meta = answer.meta.clone();
            Ok((answer.bytes().await?, meta))
        };
        self.run(|it| {
            stream::iter(ranges).map(move |range| get(it.clone(), range)).buffered(REQUESTS_MAX).try_collect()
        })
    }

    pub fn download(&self) -> io::Result<(File, ObjectMeta)> {
        let mut copy = tempfile::tempfile()?;
        self.run(|it| async move {
            let answer = it.store.get(&it.key).await?;
            let meta = answer.meta.clone();
            let mut parts = answer.into_stream();
            while let Some(part) = parts.try_next().await? {
                if let Err(error) = copy.write_all(&part) {
                    return Ok(Err(error));
                }
            }
            Ok(Ok((copy, meta)))
        })?
    }

    /// Whether a listing shows a file that may not be read. A web server shows it by admitting that another is missing.
    pub fn is_there_though_denied(&self) -> io::Result<bool> {
        let (folder, name) = self.key.as_ref().rsplit_once('/').unwrap_or(("", self.key.as_ref()));
        let folder = Key::parse(folder).map_err(io::Error::other)?;
        let beside = |name: &str| Key::parse(format!("{folder}/{name}")).map_err(io::Error::other);
        if self.is_web_server() {
            // A server may deny all names that begin with a dot, or that have some ending.
            let stranger = beside(&format!("{name}-absent-{name}"))?;
            return match self.run(|it| async move { it.store.get(&stranger).await.map(drop) }) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(true),
                answer => answer.map(|()| false),
            };
        }
        let just_before = beside(&name[..name.floor_char_boundary(name.len().saturating_sub(1))])?;
        self.run(|it| async move {
            let listing = it.store.list_with_offset(Some(&folder), &just_before);
            let next = listing.try_skip_while(|file| ready(Ok(file.location < it.key))).try_next().await;
            // The error of a listing that is denied is of no kind of its own.
            Ok(matches!(next, Ok(Some(file)) if file.location == it.key))
        })
    }

    pub fn folders(&self) -> io::Result<Vec<String>> {
        if self.is_web_server() {
            return Ok(Vec::new());
        }
        let listing = self.run(|it| async move { it.store.list_with_delimiter(Some(&it.key)).await })?;
        Ok(listing.common_prefixes.iter().filter_map(|key| key.filename().map(str::to_owned)).collect())
    }

    pub fn entries(&self) -> io::Result<Vec<String>> {
        if self.is_web_server() {
            return Err(io::Error::other("a web server cannot be listed; name the files in a .txt, one a line"));
        }
        let listing = self.run(|it| async move { it.store.list_with_delimiter(Some(&it.key)).await })?;
        let keys = listing.common_prefixes.iter().chain(listing.objects.iter().map(|file| &file.location));
        Ok(keys.filter_map(|key| key.filename().map(str::to_owned)).collect())
    }

    /// A web server cannot be listed, so it is asked for each of the files that there may be.
    pub fn inventory(&self, possible: &mut dyn Iterator<Item = String>) -> io::Result<Vec<ListedFile>> {
        let folder = format!("{}/", self.key);
        let entry = move |file: ObjectMeta| {
            let name = file.location.as_ref().strip_prefix(&folder).unwrap_or_default().to_owned();
            ListedFile { name, size: file.size, stamp: Stamp::of_listed_object(&file) }
        };
        if !self.is_web_server() {
            return self.run(|it| it.store.list(Some(&it.key)).map_ok(entry).try_collect());
        }
        let keys: Vec<_> = possible.map(|name| self.child(&name)).collect();
        let look = |store: Arc<dyn ObjectStore>, key: object_store::Result<Key>| async move {
            match store.head(&key?).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => found.map(Some),
            }
        };
        self.run(|it| {
            let found = stream::iter(keys).map(move |key| look(it.store.clone(), key)).buffered(REQUESTS_MAX);
            found.try_filter_map(|file| ready(Ok(file))).map_ok(entry).try_collect()
        })
    }

    /// Makes or replaces the object, whole. A large one goes in parts.
    pub fn put(self, content: &mut dyn Read) -> io::Result<()> {
        let mut first = Vec::new();
        (&mut *content).take(PART_BYTES).read_to_end(&mut first)?;
        if (first.len() as u64) < PART_BYTES {
            return self.run(|it| async move { it.store.put(&it.key, first.into()).await.map(drop) });
        }
        self.upload(&mut io::Cursor::new(first).chain(content), |_| Ok(()))?.complete(None)
    }

    /// Sends an object in parts. `note_id` is told the id by which to [abort](Remote::abort) that, before any is sent.
    pub fn upload(self, content: &mut dyn Read, note_id: impl FnOnce(&str) -> io::Result<()>) -> io::Result<Upload> {
        let store = connect_for_parts(&self.site)?;
        let id = self.run(|it| {
            let store = store.clone();
            async move { store.create_multipart(&it.key).await }
        })?;
        let mut upload = Upload { remote: self, id, parts: Vec::new(), is_complete: false };
        note_id(&upload.id)?;
        loop {
            let mut requests = Vec::new();
            for number in upload.parts.len()..upload.parts.len() + PARTS_AT_ONCE {
                let mut part = Vec::new();
                if (&mut *content).take(PART_BYTES << (number / 1000)).read_to_end(&mut part)? > 0 {
                    let (store, key, id) = (store.clone(), upload.remote.key.clone(), upload.id.clone());
                    requests.push(async move { store.put_part(&key, &id, number, part.into()).await });
                }
            }
            if requests.is_empty() {
                return Ok(upload);
            }
            let sent = upload.remote.run(|_| try_join_all(requests))?;
            upload.parts.extend(sent);
        }
    }

    /// Writes a small object, if the store has none of that name.
    pub fn put_new(&self, content: Bytes) -> io::Result<()> {
        let is_new = self.run(|it| async move {
            match it.store.put_opts(&it.key, content.into(), object_store::PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                written => written.map(|_| true),
            }
        })?;
        if is_new { Ok(()) } else { Err(ErrorKind::AlreadyExists.into()) }
    }

    /// Writes a small object. If the request is repeated, a store that knows conditions does not write it again.
    pub fn put_once(&self, content: Bytes) -> io::Result<()> {
        let condition = self.condition(None);
        self.run(|it| async move {
            match IF_MATCH.scope(condition, it.store.put(&it.key, content.into())).await {
                Err(error) if !is_refusal(&error) => Err(error),
                _ => Ok(()),
            }
        })
    }

    pub fn written(&self) -> io::Result<Moment> {
        Ok(modified(&self.run(|it| async move { it.store.head(&it.key).await })?))
    }

    pub fn remove(&self) -> io::Result<()> {
        self.run(|it| async move { it.store.delete(&it.key).await })
    }

    /// Its ETag, if it exists. To those who may not list it, a store says "denied" of what it does not have.
    pub fn version(&self) -> io::Result<Option<String>> {
        match self.run(|it| async move { it.store.head(&it.key).await }) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => Ok(None),
            found => Ok(found?.e_tag),
        }
    }

    /// Its generation in Google's store, if that tells. It is 0 if there is no such object.
    pub fn generation(&self) -> io::Result<Option<u64>> {
        if !self.site.starts_with("gs:") {
            return Ok(None);
        }
        match self.run(|it| async move { it.store.head(&it.key).await }) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Some(0)),
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(None),
            found => Ok(found?.version.and_then(|generation| generation.parse().ok())),
        }
    }

    /// Has Google's store copy this object over that [generation](Remote::generation) of another, if one is given.
    pub fn copy_over(&self, target: Remote, generation: Option<u64>) -> io::Result<()> {
        self.run(|it| IF_GENERATION.scope(generation, async move { it.store.copy(&it.key, &target.key).await }))
    }

    /// What lets a request replace only this version, or without one nothing. Google's store goes by generations instead.
    fn condition(&self, replaced: Option<String>) -> Option<String> {
        // Azure leaves the quotation marks out of a listing.
        let condition = replaced.map_or("*".into(), |version| format!("\"{}\"", version.trim_matches('"')));
        (self.site.starts_with("s3:") || self.is_azure()).then_some(condition)
    }

    /// There an upload cannot be aborted.
    fn is_azure(&self) -> bool {
        self.site.starts_with("az:")
    }

    /// Whether the store refuses to copy this object over another version than the one that is named.
    pub fn heeds_conditions_of_copies(&self, probe: Remote) -> io::Result<bool> {
        if self.is_azure() || self.condition(None).is_none() {
            return Ok(self.is_azure());
        }
        let is_refused = |replaced: Option<&str>| {
            let (condition, probe) = (self.condition(replaced.map(str::to_owned)), probe.key.clone());
            self.run(|it| async move {
                match IF_MATCH.scope(condition, it.store.copy(&it.key, &probe)).await {
                    Err(error) if is_refusal(&error) => Ok(true),
                    copied => copied.map(|()| false),
                }
            })
        };
        is_refused(None)?;
        let heeds = is_refused(None)? && is_refused(Some(NO_VERSION))?;
        // Some users may write but not delete.
        let _ = probe.remove();
        Ok(heeds)
    }

    async fn copy(self, source: Key, target: Key, replaced: Option<String>) -> object_store::Result<()> {
        let copied = IF_MATCH.scope(self.condition(replaced), self.store.copy(&source, &target)).await;
        let Err(error) = copied else { return Ok(()) };
        // A request that was repeated may have been refused for its own first try.
        let is_done = match is_refusal(&error) {
            true if self.is_azure() => self.read(&source).await? == self.read(&target).await?,
            true => self.store.head(&source).await?.e_tag == self.store.head(&target).await?.e_tag,
            false => false,
        };
        if is_done { Ok(()) } else { Err(error) }
    }

    async fn read(&self, key: &Key) -> object_store::Result<Bytes> {
        self.store.get(key).await?.bytes().await
    }

    /// Begins an upload for each of some files under this folder, and gives their ids.
    pub fn begin_uploads<'a>(&self, names: impl Iterator<Item = &'a str>) -> io::Result<Vec<String>> {
        let store = connect_for_parts(&self.site)?;
        let begin = |name| {
            let (store, key) = (store.clone(), self.child(name));
            async move { store.create_multipart(&key?).await }
        };
        let requests: Vec<_> = names.map(begin).collect();
        self.run(|_| stream::iter(requests).buffered(SMALL_REQUESTS_MAX).try_collect())
    }

    /// Like [`Remote::copy_files`], but by completing uploads that have been [begun](Remote::begin_uploads).
    pub fn relay_files(&self, target: Remote, files: &[[String; 2]], ids: &[String]) -> io::Result<()> {
        let store = connect_for_parts(&self.site)?;
        let relay = |([old, new], id): (&[String; 2], &String)| {
            let (it, store, id) = (self.clone(), store.clone(), id.clone());
            let (old, new) = (self.child(old), target.child(new));
            async move {
                let (content, new) = (it.read(&old?).await?, new?);
                let part = store.put_part(&new, &id, 0, content.clone().into()).await?;
                let Err(error) = store.complete_multipart(&new, &id, vec![part]).await else { return Ok(()) };
                // A request that was repeated may find that its own first try has completed the upload.
                if it.read(&new).await.is_ok_and(|now| now == content) { Ok(()) } else { Err(error) }
            }
        };
        self.run_all(RELAYED_AT_ONCE, files.iter().zip(ids).map(relay))
    }

    /// Aborts uploads under this folder, each given by its file's relative path and its id.
    pub fn abort_uploads(&self, uploads: Vec<(String, String)>) -> io::Result<()> {
        let store = connect_for_parts(&self.site)?;
        let abort = |(name, id): (String, String)| {
            let (store, key) = (store.clone(), self.child(&name));
            async move { unless_gone(store.abort_multipart(&key?, &id).await) }
        };
        self.run_all(SMALL_REQUESTS_MAX, uploads.into_iter().map(abort))
    }

    pub fn abort(&self, id: String) -> io::Result<()> {
        let store = connect_for_parts(&self.site)?;
        self.run(|it| async move { unless_gone(store.abort_multipart(&it.key, &id).await) })
    }

    pub fn files(&self) -> io::Result<Vec<Listed>> {
        let folder = format!("{}/", self.key);
        let files: Vec<ObjectMeta> = self.run(|it| it.store.list(Some(&it.key)).try_collect())?;
        let listed = |file: ObjectMeta| {
            Some(Listed { name: file.location.as_ref().strip_prefix(&folder)?.to_owned(), version: file.e_tag })
        };
        Ok(files.into_iter().filter_map(listed).collect())
    }

    pub fn dated_files(&self) -> io::Result<Vec<DatedFile>> {
        let folder = format!("{}/", self.key);
        let dated = move |file: ObjectMeta| {
            let touched = modified(&file);
            let status = Stamp::of(&(Stamp::of_listed_object(&file), touched));
            // Some tools make an empty object for each folder.
            let name = file.location.as_ref().strip_prefix(&folder).filter(|_| file.size > 0);
            ready(Ok(name.map(|name| DatedFile {
                name: name.into(),
                size: file.size,
                is_plain: true,
                touched,
                status,
            })))
        };
        self.run(|it| it.store.list(Some(&it.key)).try_filter_map(dated).try_collect())
    }

    pub fn tails(&self, files: &[DatedFile], length: u64) -> io::Result<Vec<Bytes>> {
        let tail = |file: &DatedFile| {
            let (store, key, size) = (self.store.clone(), self.child(&file.name), file.size);
            async move {
                let Some(start) = size.checked_sub(length) else { return Ok(Bytes::new()) };
                match store.get_range(&key?, start..size).await {
                    Err(object_store::Error::NotFound { .. }) => Ok(Bytes::new()),
                    tail => tail,
                }
            }
        };
        let requests: Vec<_> = files.iter().map(tail).collect();
        self.run(|_| stream::iter(requests).buffered(SMALL_REQUESTS_MAX).try_collect())
    }

    pub fn remove_files(&self, names: impl Iterator<Item = String>) -> io::Result<()> {
        let keys: Vec<_> = names.map(|name| self.child(&name)).collect();
        let deleted = |outcome| ready(unless_gone(outcome));
        self.run(|it| it.store.delete_stream(stream::iter(keys).boxed()).then(deleted).try_collect())
    }

    pub fn remove_unless_changed(&self, files: Vec<Listed>) -> io::Result<()> {
        let store = connect(&self.site, Use::DeleteSingly)?;
        // `object_store` has no conditional deletion. Only S3 lets us add the header to a request that is signed.
        let is_s3 = self.site.starts_with("s3:");
        self.run_all(
            SMALL_REQUESTS_MAX,
            files.into_iter().map(|Listed { name, version }| {
                let store = store.clone();
                let key = self.child(&name);
                IF_MATCH.scope(version.filter(|_| is_s3), async move { unless_gone(store.delete(&key?).await) })
            }),
        )
    }

    pub fn copy_files(&self, target: Remote, files: &[[String; 2]], versions: &Versions) -> io::Result<()> {
        self.run_all(
            SMALL_REQUESTS_MAX,
            files.iter().map(|[old, new]| {
                let (it, replaced) = (self.clone(), versions.get(new).cloned());
                let old = self.child(old);
                let new = target.child(new);
                async move { it.copy(old?, new?, replaced).await }
            }),
        )
    }

    fn child(&self, name: &str) -> object_store::Result<Key> {
        Ok(Key::parse(format!("{}/{name}", self.key))?)
    }

    /// Makes many small requests side by side. After a failure it begins no more, but lets those under way end, so that
    /// none lands after the caller has cleared up.
    fn run_all<F>(&self, at_once: usize, requests: impl Iterator<Item = F>) -> io::Result<()>
    where
        F: Future<Output = object_store::Result<()>> + Send + 'static,
    {
        let waiting = Arc::new(Mutex::new(requests.collect::<VecDeque<F>>()));
        let take_turns = |waiting: Arc<Mutex<VecDeque<F>>>| async move {
            let next = || waiting.lock().unwrap().pop_front();
            while let Some(request) = next() {
                request.await.inspect_err(|_| waiting.lock().unwrap().clear())?;
            }
            Ok(())
        };
        let lanes = join_all((0..at_once).map(|_| take_turns(waiting.clone())));
        self.run(|_| async { lanes.await.into_iter().collect() })
    }
}

/// Whether a request's condition did not hold.
fn is_refusal(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::Precondition { .. } | object_store::Error::AlreadyExists { .. })
}

/// A deletion has done its work if the object, or the version that was meant, is not there.
fn unless_gone<T>(outcome: object_store::Result<T>) -> object_store::Result<()> {
    match outcome {
        Ok(_) | Err(object_store::Error::NotFound { .. } | object_store::Error::Precondition { .. }) => Ok(()),
        Err(error) => Err(error),
    }
}

/// An object that has not appeared yet. To drop it is to take back what was sent.
pub(super) struct Upload {
    remote: Remote,
    id: String,
    parts: Vec<PartId>,
    is_complete: bool,
}

impl Upload {
    /// Makes the object appear, in one request. Azure does that only over the version that is `replaced`, if that is given,
    /// and S3 if that is binding.
    pub fn complete(mut self, replaced: Option<Replaced>) -> io::Result<()> {
        let store = connect_for_parts(&self.remote.site)?;
        let id = self.id.clone();
        let parts = std::mem::take(&mut self.parts);
        let replaced = replaced.filter(|it| it.is_binding || self.remote.is_azure());
        let condition = replaced.and_then(|it| self.remote.condition(it.version));
        let complete = |it: Remote| async move { store.complete_multipart(&it.key, &id, parts).await };
        self.remote.run(|it| IF_MATCH.scope(condition, complete(it)))?;
        self.is_complete = true;
        Ok(())
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if !self.is_complete {
            let _ = self.remote.abort(self.id.clone());
        }
    }
}

pub(super) fn modified(meta: &ObjectMeta) -> Moment {
    moment(meta.last_modified.timestamp(), meta.last_modified.timestamp_subsec_nanos().into())
}

/// A store's complaint may quote the key's name, the session's token and the signature, so only its code is kept.
fn explain(error: object_store::Error) -> io::Error {
    use object_store::Error::*;
    let mut text = error.to_string();
    if let Some(body) = text.find('<') {
        let code = text.split_once("<Code>").and_then(|(_, rest)| rest.split_once('<')).map_or("", |(code, _)| code);
        text = format!("{}{code}", &text[..body]);
    } else if !text.contains(&root_cause(&error).to_string()) {
        text = format!("{text}: {}", root_cause(&error));
    }
    match error {
        NotFound { .. } => io::Error::new(ErrorKind::NotFound, text),
        NotSupported { .. } => io::Error::new(ErrorKind::Unsupported, text),
        _ if cause_of_type::<RangeRefused>(&error).is_some() => io::Error::new(ErrorKind::Unsupported, text),
        PermissionDenied { .. } | Unauthenticated { .. } => {
            let fix = "check the keys (for S3, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY) and what they allow";
            io::Error::new(ErrorKind::PermissionDenied, format!("{text}; {fix}"))
        }
        _ => io::Error::other(text),
    }
}
