//! Finds the files under a folder. A store gives a thousand at a time, each page after the last, so a long listing is
//! cut into ranges of names that are listed side by side.
//!
//! A page is asked for by the last key before it, where that works and is no folder's. MinIO's token names a cache on one of its machines, and
//! a request with it may hang however often it is repeated.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::Scope;

use object_store::ObjectMeta;
use object_store::list::{PaginatedListOptions, PaginatedListResult};
use object_store::path::Path as Key;
use seamline_io::{access, memory};
use seamline_model::InputError;

use super::remote::{Remote, explain};
use super::store::connect_for_pages;
use super::versionless::check_listed;
use super::{ListedFile, Place, Stamp, Visits, moment};
use crate::markers::is_marker;
use crate::threads::Context;
use crate::transport::LISTED;

/// A range is cut again while fewer than so many are being listed, as far as there is memory. At 100 ms a page, two
/// listings of the most then reach S3's limit on requests.
const RANGES_WANTED: RangeInclusive<usize> = 64..=256;
const RANGE_BYTES: u64 = 2 << 20;
const RANGES_FOR_A_THREAD: usize = 32;

/// A shorter page does not show how the names run.
const TELLING_NAMES_MIN: usize = 100;

/// Links are followed, and one may lead in a circle.
const DEPTH_MAX: usize = 16;

/// The files on a disk are handed over in batches of so many.
const BATCH: usize = 1000;

/// Takes some of the files of a listing. It is called from many threads, in no order.
pub type Visit<'a, T, E> = &'a (dyn Fn(Vec<T>) -> Result<(), E> + Sync);

/// The keys that come `after` one, up to a `last` one.
#[derive(Clone)]
struct KeyRange {
    after: Option<String>,
    last: Option<String>,
    may_cut: bool,
    is_sorted: bool,
    /// The listing ends when no range holds one.
    arrivals: mpsc::Sender<Arrival>,
}

/// How a page of a range is asked for.
enum Position {
    Start,
    Token(String),
    /// After this key. The token is for a store that turns out not to heed that.
    Key(String, String),
}

type Arrival = (KeyRange, Position, object_store::Result<PaginatedListResult>);

struct Listing<'a, E> {
    remote: &'a Remote,
    prefix: String,
    is_recursive: bool,
    visit: Visit<'a, ObjectMeta, E>,
    context: Context,
    /// Those that have been begun and have not ended.
    ranges: AtomicUsize,
    ranges_wanted: usize,
    /// The threads that take pages beside the caller's. No thread waits for any one request.
    helpers: AtomicUsize,
    arrivals: Mutex<mpsc::Receiver<Arrival>>,
    /// Those that it has not entered. Two ranges may find the same.
    folders: Mutex<BTreeSet<Key>>,
    /// Of the store, or of a visit.
    failure: Mutex<Option<Result<E, io::Error>>>,
}

impl Place {
    /// Visits all files under this folder whose paths from there begin with `start`. A web server cannot be listed.
    pub fn list(&self, start: &str, visit: Visit<ListedFile, InputError>) -> Result<(), InputError> {
        self.list_around(start, None, visit)
    }

    /// The same, but it may leave out paths that sort before the first of two `names` or after the second.
    pub fn list_around(
        &self,
        start: &str,
        names: Option<[String; 2]>,
        visit: Visit<ListedFile, InputError>,
    ) -> Result<(), InputError> {
        let unreadable = |why| self.unreadable(why);
        match self {
            Place::Path(path) => {
                let mut batch = Vec::new();
                let mut take = |file: ListedFile| {
                    batch.extend(file.name.starts_with(start).then_some(file));
                    if batch.len() < BATCH { Ok(()) } else { visit(std::mem::take(&mut batch)) }
                };
                walk(path, "", &mut Visits::default(), &mut take).map_err(unreadable)??;
                visit(batch)
            }
            Place::Url(url) => {
                let remote = Remote::to_read(url).map_err(unreadable)?;
                let visit = |page: Vec<ObjectMeta>| visit(page.into_iter().map(|it| remote.listed(&it)).collect());
                remote.list_with_folders(start, names, true, &visit).map_err(unreadable)?.map(drop)
            }
        }
    }

    /// Those of these files under this folder that are there.
    pub fn look_at(&self, names: Vec<String>) -> Result<Vec<ListedFile>, InputError> {
        let found = match self {
            Place::Path(path) => {
                let look =
                    |name: String| Ok(access::look(&access::to_read(path.join(&name))?)?.map(|it| listed(name, &it)));
                names.into_iter().map(look).filter_map(Result::transpose).collect()
            }
            Place::Url(url) => Remote::to_read(url).and_then(|remote| check_listed(remote.look_at(names)?)),
        };
        found.map_err(|why| self.unreadable(why))
    }
}

fn listed(name: String, file: &fs::Metadata) -> ListedFile {
    let written = moment(file.mtime(), file.mtime_nsec());
    let change_time = Some(moment(file.ctime(), file.ctime_nsec())).filter(|&time| time != written);
    ListedFile { name, size: file.len(), stamp: Stamp::of_listed_file(file.len(), written), change_time }
}

/// The inner error is that of `take`.
fn walk<E>(
    folder: &Path,
    prefix: &str,
    visits: &mut Visits,
    take: &mut impl FnMut(ListedFile) -> Result<(), E>,
) -> io::Result<Result<(), E>> {
    visits.count(folder)?;
    for entry in fs::read_dir(access::to_read(folder)?)? {
        seamline_io::pulse::beat();
        let entry = entry?;
        let name = format!("{prefix}{}", entry.file_name().to_string_lossy());
        let taken = match entry.path().metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            Err(error) => return Err(error),
            Ok(file) if !file.is_dir() => take(listed(name, &file)),
            Ok(_) if name.matches('/').count() < DEPTH_MAX => walk(&entry.path(), &format!("{name}/"), visits, take)?,
            Ok(_) => return Err(io::Error::other("its folders lie too deep in each other")),
        };
        if taken.is_err() {
            return Ok(taken);
        }
    }
    Ok(Ok(()))
}

impl Remote {
    /// Visits the objects in this folder, or under it, whose paths from there begin with `start`. The inner error is a visit's.
    pub fn list<E: Send>(
        &self,
        start: &str,
        is_recursive: bool,
        visit: Visit<ObjectMeta, E>,
    ) -> io::Result<Result<(), E>> {
        self.list_with_folders(start, None, is_recursive, visit).map(|visited| visited.map(drop))
    }

    /// The names of the objects and the folders in this one.
    pub fn entries(&self) -> io::Result<Vec<String>> {
        if self.is_web_server() {
            return Err(io::Error::other("a web server cannot be listed; name the files in a .txt, one a line"));
        }
        let objects = Mutex::new(BTreeSet::new());
        let folders = self.list_with_folders("", None, false, &|page| {
            objects.lock().unwrap().extend(page.into_iter().map(|it| it.location));
            Ok::<_, io::Error>(())
        })??;
        let keys = folders.into_iter().chain(objects.into_inner().unwrap());
        Ok(keys.filter_map(|key| key.filename().map(str::to_owned)).collect())
    }

    fn list_with_folders<E: Send>(
        &self,
        start: &str,
        names: Option<[String; 2]>,
        is_recursive: bool,
        visit: Visit<ObjectMeta, E>,
    ) -> io::Result<Result<BTreeSet<Key>, E>> {
        let (sender, arrivals) = mpsc::channel();
        let affordable = (memory::allowance() / RANGE_BYTES) as usize;
        let listing = Listing {
            remote: self,
            prefix: self.folder() + start,
            is_recursive,
            visit,
            context: Context::here(),
            ranges: 0.into(),
            ranges_wanted: affordable.clamp(*RANGES_WANTED.start(), *RANGES_WANTED.end()),
            helpers: 0.into(),
            arrivals: arrivals.into(),
            folders: Mutex::default(),
            failure: Mutex::default(),
        };
        let may_cut = self.lists_in_order();
        let bounds = names.filter(|_| may_cut).map(|names| names.map(|name| self.folder() + &name));
        let (after, last) = bounds.map(|[first, last]| (just_before(first), last)).unzip();
        listing.ask(KeyRange { after, last, may_cut, is_sorted: true, arrivals: sender }, Position::Start)?;
        std::thread::scope(|scope| listing.work(scope));
        match listing.failure.into_inner().unwrap() {
            Some(failure) => failure.map(Err),
            // A request has panicked.
            None if listing.ranges.into_inner() > 0 => Err(io::Error::other("the store's answer made no sense")),
            None => Ok(Ok(listing.folders.into_inner().unwrap())),
        }
    }

    /// Azure does not keep to the order of the names in every kind of account, nor do S3's directory buckets.
    fn lists_in_order(&self) -> bool {
        !self.site.starts_with("az:") && !self.site.ends_with("--x-s3")
    }

    /// How the keys under it begin.
    pub fn folder(&self) -> String {
        if self.key.as_ref().is_empty() { String::new() } else { format!("{}/", self.key) }
    }

    pub fn listed(&self, file: &ObjectMeta) -> ListedFile {
        let name = file.location.as_ref().strip_prefix(self.key.as_ref()).unwrap_or_default().trim_start_matches('/');
        ListedFile { name: name.into(), size: file.size, stamp: Stamp::of_listed_object(file), change_time: None }
    }
}

impl<E: Send> Listing<'_, E> {
    /// Takes pages as they arrive, until no more are on their way.
    fn work<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>) {
        loop {
            let Ok((range, position, page)) = self.arrivals.lock().unwrap().recv() else { return };
            let taken = page.map_err(explain).and_then(|page| self.take(scope, range, position, page));
            if let Some(failure) = taken.map(Result::err).transpose() {
                self.failure.lock().unwrap().get_or_insert(failure);
            }
        }
    }

    /// Asks for what follows a page, and visits its objects.
    fn take<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        mut range: KeyRange,
        position: Position,
        PaginatedListResult { result, page_token }: PaginatedListResult,
    ) -> io::Result<Result<(), E>> {
        if self.failure.lock().unwrap().is_some() {
            return Ok(Ok(()));
        }
        if let Position::Key(key, token) = position
            && result.objects.iter().any(|file| file.location.as_ref() <= key.as_str())
        {
            return self.ask(KeyRange { may_cut: false, ..range }, Position::Token(token)).map(Ok);
        }
        let last_folder = result.common_prefixes.iter().map(|folder| format!("{folder}/")).max();
        self.folders.lock().unwrap().extend(result.common_prefixes);
        let mut objects = result.objects;
        let is_after = |file: &ObjectMeta| range.after.as_deref().is_none_or(|after| file.location.as_ref() > after);
        let is_beyond = |file: &ObjectMeta| range.last.as_deref().is_some_and(|last| file.location.as_ref() > last);
        range.is_sorted &= objects.is_sorted_by(|a, b| a.location.as_ref() < b.location.as_ref());
        let page_token = page_token.filter(|_| !(range.is_sorted && objects.last().is_some_and(is_beyond)));
        range.may_cut &= range.is_sorted && objects.iter().all(is_after);
        objects.retain(|file| is_after(file) && !is_beyond(file));
        let Some(token) = page_token else {
            self.ranges.fetch_sub(1, SeqCst);
            return Ok((self.visit)(objects));
        };
        // Such a store may pass over the start of a range, and list each from the first key.
        range.may_cut &= !is_marker(&token);
        if range.may_cut && objects.len() >= TELLING_NAMES_MIN {
            let [first, last] = [0, objects.len() - 1].map(|place| objects[place].location.as_ref());
            let mut cuts = cuts(first, last, self.prefix.len());
            if cuts.is_empty() && range.last.is_none() {
                cuts = fine_cuts(first, last);
            }
            for cut in cuts {
                if self.ranges.load(SeqCst) >= self.ranges_wanted {
                    break;
                } else if range.last.as_ref().is_none_or(|last| cut < *last) {
                    let last = range.last.replace(cut.clone());
                    self.ask(KeyRange { after: Some(cut), last, ..range.clone() }, Position::Start)?;
                    if self.ranges.load(SeqCst) / RANGES_FOR_A_THREAD > self.helpers.load(SeqCst) {
                        self.helpers.fetch_add(1, SeqCst);
                        scope.spawn(|| self.context.during(|| self.work(scope)));
                    }
                }
            }
        }
        let next = match objects.last().filter(|last| range.may_cut && last_folder < Some(last.location.to_string())) {
            Some(last) => Position::Key(last.location.to_string(), token),
            None => Position::Token(token),
        };
        self.ask(range, next)?;
        Ok((self.visit)(objects))
    }

    /// Asks for a page of a range.
    fn ask(&self, range: KeyRange, position: Position) -> io::Result<()> {
        self.ranges.fetch_add(matches!(position, Position::Start).into(), SeqCst);
        let (store, prefix) =
            (connect_for_pages(&self.remote.site)?, Some(self.prefix.clone()).filter(|it| !it.is_empty()));
        let delimiter = (!self.is_recursive).then_some("/".into());
        let (offset, page_token) = match &position {
            Position::Start => (range.after.clone(), None),
            Position::Token(token) => (None, Some(token.clone())),
            Position::Key(key, _) => (Some(key.clone()), None),
        };
        let options = PaginatedListOptions { offset, page_token, delimiter, ..PaginatedListOptions::default() };
        let request = |remote: Remote| async move {
            let page = || async {
                let (listed, request) = (Arc::default(), store.list_paginated(prefix.as_deref(), options.clone()));
                let mut page = LISTED.scope(Arc::clone(&listed), request).await?;
                page.result.objects.append(&mut listed.lock().unwrap());
                Ok(page)
            };
            let page = remote.promptly(page).await;
            Ok(range.arrivals.clone().send((range, position, page)).is_ok())
        };
        self.remote.start(request).map(drop)
    }
}

/// A key that sorts before this one, with few others between the two.
fn just_before(mut key: String) -> String {
    key.pop();
    key
}

/// Names at which to cut what follows a page, the last first. Each counts up a digit that all names on the page share, so
/// there is about a page or more between two.
fn cuts(first: &str, last: &str, fixed: usize) -> Vec<String> {
    /// A digit further from where the names differ belongs to the name of a folder.
    const DIGITS: usize = 6;
    let shared = shared_bytes(first, last);
    let is_digit = |&place: &usize| last.as_bytes()[place].is_ascii_digit();
    let places = (shared.saturating_sub(DIGITS).max(fixed)..shared).filter(is_digit);
    places.flat_map(|place| counted_up(last, place)).collect()
}

/// The same by the first digit in which the names differ. There may be less than a page between two.
fn fine_cuts(first: &str, last: &str) -> Vec<String> {
    let place = shared_bytes(first, last);
    let has_digit = |name: &str| name.as_bytes().get(place).is_some_and(u8::is_ascii_digit);
    // A page that spans many digits leaves few pages to follow.
    let is_narrow = has_digit(first) && has_digit(last) && last.as_bytes()[place] - first.as_bytes()[place] <= 2;
    if is_narrow { counted_up(last, place).collect() } else { Vec::new() }
}

fn shared_bytes(first: &str, last: &str) -> usize {
    first.bytes().zip(last.bytes()).take_while(|(a, b)| a == b).count()
}

/// The beginnings of a name with each greater digit in one place, the greatest first.
fn counted_up(name: &str, place: usize) -> impl Iterator<Item = String> {
    (name.as_bytes()[place] + 1..=b'9').rev().map(move |digit| format!("{}{}", &name[..place], char::from(digit)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cuts_lie_beyond_the_page_and_fall() {
        let found = cuts("a7/0.78.0", "a7/0.78.999", 3);
        assert_eq!(found[..2], ["a7/9", "a7/8"]);
        assert_eq!(found[9..], ["a7/0.9", "a7/0.8", "a7/0.79"]);
        assert_eq!(fine_cuts("a/6.0", "a/7.9"), ["a/9", "a/8"]);
        assert!(fine_cuts("a/0.0", "a/5.9").is_empty() && fine_cuts("a/.zarray", "a/0.9").is_empty());
    }
}
