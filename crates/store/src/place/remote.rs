//! Requests to a store, as plain blocking calls. `object_store` signs them, and retries them on time-outs and throttling.

use std::fs::File;
use std::future::ready;
use std::io::{self, ErrorKind, Write};
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path as Key;
use object_store::{GetRange, ObjectMeta, ObjectStore, ObjectStoreExt};
use seamline_io::PerProcess;
use seamline_io::access;
use seamline_io::pulse::Pulse;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::AbortHandle;

use super::site::Site;
use super::store::{Use, connect, root_cause};
use super::{ListedFile, Stamp};
use crate::transport::{BadRequest, NoRoom, RangeRefused};
use crate::wire::{PULSE, cause_of_type, is_hedging};

/// The requests that one call has under way at a time.
const REQUESTS_MAX: usize = 64;

/// The same for a web server, which may be a small one.
const WEB_REQUESTS_MAX: usize = 8;

/// The most threads that parse answers and decrypt them.
const THREADS_MAX: usize = 8;

/// A request that is under way.
pub(super) struct Pending<T>(mpsc::Receiver<object_store::Result<T>>);

impl<T> Pending<T> {
    pub fn wait(self) -> io::Result<T> {
        self.0.recv().map_err(|_| io::Error::other("the store's answer made no sense"))?.map_err(explain)
    }
}

/// A file's bytes, its stamp, and whatever made room for it.
pub(super) type Whole<T> = (Bytes, Stamp, T);

/// A file or a folder in a store, which this process is allowed to use.
#[derive(Clone)]
pub(super) struct Remote {
    pub store: Arc<dyn ObjectStore>,
    pub key: Key,
    /// Such as `s3://bucket` or `https://host`.
    pub site: String,
}

/// This process's threads for requests. A forked process has none of its parent's, and must not wait for them to end.
fn runtime() -> io::Result<Handle> {
    static RUNTIME: PerProcess<Option<Runtime>> = PerProcess::new(|| None);
    let mut kept = RUNTIME.lock().unwrap();
    let runtime = match &mut *kept {
        Some(known) => known,
        new @ None => {
            let threads = std::thread::available_parallelism().map_or(0, |cores| cores.get() / 2).clamp(2, THREADS_MAX);
            new.insert(Builder::new_multi_thread().worker_threads(threads).thread_name("store").enable_all().build()?)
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

    pub(super) fn new(url: &str, wanted: Use) -> io::Result<Remote> {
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
        // No `..` may hide in the quotes, since the server would then leave the folder that was allowed.
        Key::from_url_path(url.path()).map_err(io::Error::other)?;
        let key = Key::parse(with_lone_percents_quoted(url.path())).map_err(io::Error::other)?;
        let site = url.origin().ascii_serialization();
        Ok(Remote { store: connect(&site, wanted)?, key, site })
    }

    /// Such a one cannot be listed.
    pub fn is_web_server(&self) -> bool {
        self.site.starts_with("http")
    }

    /// Runs requests on threads of their own, so that the caller may be any thread, even one of another runtime.
    pub fn run<T: Send + 'static, F>(&self, requests: impl FnOnce(Remote) -> F) -> io::Result<T>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        self.start(requests)?.wait()
    }

    pub fn start<T: Send + 'static, F>(&self, requests: impl FnOnce(Remote) -> F) -> io::Result<Pending<T>>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let ((sender, receiver), requests) = (mpsc::channel(), requests(self.clone()));
        self.spawn(async move { drop(sender.send(requests.await)) })?;
        Ok(Pending(receiver))
    }

    /// Starts a task whose requests beat the pulse of this thread's work.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> io::Result<AbortHandle> {
        seamline_io::pulse::beat();
        Ok(runtime()?.spawn(PULSE.scope(Pulse::current(), task)).abort_handle())
    }

    /// Makes a small request. A process that [others wait for](crate::hedge_requests) makes it again if it is late.
    pub async fn promptly<T, F>(&self, request: impl Fn() -> F) -> object_store::Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        if !is_hedging() {
            return request().await;
        }
        let answer = || async {
            match request().await {
                Err(absence @ object_store::Error::NotFound { .. }) => Ok(Err(absence)),
                answer => answer.map(Ok),
            }
        };
        Site::of(self).hedged(answer).await?
    }

    pub fn requests_max(&self) -> usize {
        if self.is_web_server() { WEB_REQUESTS_MAX } else { REQUESTS_MAX }
    }

    /// The whole file, if `admit` accepts its size.
    pub fn get<T, E>(&self, admit: impl FnOnce(u64) -> Result<T, E>) -> io::Result<Option<Result<Whole<T>, E>>> {
        let answer = match self.run(|it| async move { it.promptly(|| it.store.get(&it.key)).await }) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            answer => answer?,
        };
        let stamp = Stamp::of_listed_object(&answer.meta);
        match admit(answer.meta.size) {
            Ok(admitted) => Ok(Some(Ok((self.run(|_| answer.bytes())?, stamp, admitted)))),
            Err(refusal) => Ok(Some(Err(refusal))),
        }
    }

    /// A part of the file, and the version that it came from.
    pub fn get_range(&self, range: GetRange) -> io::Result<(Bytes, ObjectMeta)> {
        self.run(|it| async move {
            let answer = it.get_hedged(Some(range)).await?;
            let meta = answer.meta.clone();
            Ok((answer.bytes().await?, meta))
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

    /// Those of these files under it that are there.
    pub fn look_at(&self, names: Vec<String>) -> io::Result<Vec<ListedFile>> {
        let keys: Vec<_> = names.iter().map(|name| self.child(name)).collect();
        let look = |store: Arc<dyn ObjectStore>, key: object_store::Result<Key>| async move {
            match describe(&*store, &key?).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => found.map(Some),
            }
        };
        let found: Vec<_> = self.run(|it| {
            let found = stream::iter(keys).map(move |key| look(it.store.clone(), key)).buffered(self.requests_max());
            found.try_filter_map(|file| ready(Ok(file))).try_collect()
        })?;
        Ok(found.iter().map(|file| self.listed(file)).collect())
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

    pub fn child(&self, name: &str) -> object_store::Result<Key> {
        Ok(Key::parse(format!("{}/{name}", self.key))?)
    }
}

fn with_lone_percents_quoted(path: &str) -> String {
    let is_a_quote =
        |rest: &str| rest.as_bytes().first_chunk::<2>().is_some_and(|two| two.iter().all(u8::is_ascii_hexdigit));
    let mut parts = path.split('%');
    let first = parts.next().unwrap_or_default().to_owned();
    parts.fold(first, |path, rest| path + if is_a_quote(rest) { "%" } else { "%25" } + rest)
}

/// An object's size and version. The answer to a HEAD need have no length, so a size of 0 calls for a second look.
pub(super) async fn describe(store: &dyn ObjectStore, key: &Key) -> object_store::Result<ObjectMeta> {
    let found = store.head(key).await?;
    if found.size > 0 { Ok(found) } else { Ok(store.get(key).await?.meta) }
}

/// A store's complaint may quote the key's name, the session's token and the signature, so only its code is kept.
pub(super) fn explain(error: object_store::Error) -> io::Error {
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
        _ if cause_of_type::<BadRequest>(&error).is_some() => io::Error::new(ErrorKind::PermissionDenied, BadRequest),
        _ if cause_of_type::<NoRoom>(&error).is_some() => io::Error::new(ErrorKind::StorageFull, NoRoom),
        PermissionDenied { .. } | Unauthenticated { .. } => {
            let fix = "check the keys (for S3, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY) and what they allow";
            io::Error::new(ErrorKind::PermissionDenied, format!("{text}; {fix}"))
        }
        _ => io::Error::other(text),
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use object_store::memory::InMemory;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_second_try_may_tell_that_an_object_is_absent() {
        crate::hedge_requests();
        let remote = Remote { store: Arc::new(InMemory::new()), key: "absent".into(), site: "s3://late".into() };
        let tries = Cell::new(0);
        let look = || async {
            let is_slow = tries.replace(tries.get() + 1) == 1;
            sleep(Duration::from_millis(if is_slow { 2000 } else { 100 })).await;
            remote.store.head(&remote.key).await
        };
        let began = Instant::now();
        for _ in 0..2 {
            assert!(matches!(remote.promptly(look).await, Err(object_store::Error::NotFound { .. })));
        }
        assert_eq!((tries.get(), began.elapsed()), (3, Duration::from_millis(500)));
    }
}
