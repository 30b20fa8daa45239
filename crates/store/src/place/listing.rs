//! Finds the files under a folder. A store gives a thousand at a time, each page after the last, so a long listing is
//! cut into ranges of names that are listed side by side.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread::Scope;

use object_store::ObjectMeta;
use object_store::list::{PaginatedListOptions, PaginatedListResult};
use object_store::path::Path as Key;
use seamline_io::access;
use seamline_model::InputError;

use super::remote::Remote;
use super::store::connect_for_pages;
use super::versionless::check_listed;
use super::{ListedFile, Place, Stamp, Visits, moment};
use crate::threads::Context;

/// A range is cut again while fewer than so many are being listed.
const RANGES_WANTED: usize = 64;

/// A shorter page does not show how the names run.
const TELLING_NAMES_MIN: usize = 100;

/// Links are followed, and one may lead in a circle.
const DEPTH_MAX: usize = 16;

/// The files on a disk are handed over in batches of so many.
const BATCH: usize = 1000;

/// Takes some of the files of a listing. It is called from many threads, in no order.
pub type Visit<'a, T, E> = &'a (dyn Fn(Vec<T>) -> Result<(), E> + Sync);

struct Listing<'a, E> {
    remote: &'a Remote,
    prefix: String,
    is_recursive: bool,
    visit: Visit<'a, ObjectMeta, E>,
    context: Context,
    ranges: AtomicUsize,
    /// Those that it has not entered. Two ranges may find the same.
    folders: Mutex<BTreeSet<Key>>,
    /// Of the store, or of a visit.
    failure: Mutex<Option<Result<E, io::Error>>>,
}

impl Place {
    /// Visits all files under this folder whose paths from there begin with `start`. A web server cannot be listed.
    pub fn list(&self, start: &str, visit: Visit<ListedFile, InputError>) -> Result<(), InputError> {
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
                let visit = |page: Vec<ObjectMeta>| visit(page.iter().map(|it| remote.listed(it)).collect());
                remote.list(start, true, &visit).map_err(unreadable)?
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
        self.list_with_folders(start, is_recursive, visit).map(|visited| visited.map(drop))
    }

    /// The names of the objects and the folders in this one.
    pub fn entries(&self) -> io::Result<Vec<String>> {
        if self.is_web_server() {
            return Err(io::Error::other("a web server cannot be listed; name the files in a .txt, one a line"));
        }
        let objects = Mutex::new(BTreeSet::new());
        let folders = self.list_with_folders("", false, &|page| {
            objects.lock().unwrap().extend(page.into_iter().map(|it| it.location));
            Ok::<_, io::Error>(())
        })??;
        let keys = folders.into_iter().chain(objects.into_inner().unwrap());
        Ok(keys.filter_map(|key| key.filename().map(str::to_owned)).collect())
    }

    fn list_with_folders<E: Send>(
        &self,
        start: &str,
        is_recursive: bool,
        visit: Visit<ObjectMeta, E>,
    ) -> io::Result<Result<BTreeSet<Key>, E>> {
        let (prefix, context, (folders, failure)) = (self.folder() + start, Context::here(), Default::default());
        let listing =
            Listing { remote: self, prefix, is_recursive, visit, context, ranges: 1.into(), folders, failure };
        std::thread::scope(|scope| listing.run(scope, None, None));
        let folders = listing.folders.into_inner().unwrap();
        listing.failure.into_inner().unwrap().map_or(Ok(Ok(folders)), |failure| failure.map(Err))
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
    fn run<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>, after: Option<String>, last: Option<String>) {
        if let Some(failure) = self.list(scope, after, last).map(Result::err).transpose() {
            self.failure.lock().unwrap().get_or_insert(failure);
        }
        self.ranges.fetch_sub(1, SeqCst);
    }

    /// Lists the keys that come `after` one, up to a `last` one.
    fn list<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        after: Option<String>,
        mut last: Option<String>,
    ) -> io::Result<Result<(), E>> {
        // Azure does not keep to the order of the names in every kind of account.
        let mut may_cut = !self.remote.site.starts_with("az:");
        let mut page_token = None;
        while self.failure.lock().unwrap().is_none() {
            let offset = after.clone().filter(|_| page_token.is_none());
            let PaginatedListResult { result, page_token: next } = self.page(offset, page_token)?;
            self.folders.lock().unwrap().extend(result.common_prefixes);
            let (mut objects, key) = (result.objects, |it: &ObjectMeta| it.location.to_string());
            let is_after = |it: &ObjectMeta| after.as_deref().is_none_or(|after| it.location.as_ref() > after);
            let is_beyond = |it: &ObjectMeta| last.as_deref().is_some_and(|last| it.location.as_ref() > last);
            page_token = next.filter(|_| !objects.last().is_some_and(is_beyond));
            may_cut &=
                objects.iter().all(is_after) && objects.is_sorted_by(|a, b| a.location.as_ref() < b.location.as_ref());
            objects.retain(|it| is_after(it) && !is_beyond(it));
            if may_cut && page_token.is_some() && objects.len() >= TELLING_NAMES_MIN {
                let cuts = cuts(&key(&objects[0]), &key(&objects[objects.len() - 1]), self.prefix.len());
                for cut in
                    cuts.into_iter().filter(|cut| last.as_ref().is_none_or(|last| cut < last)).collect::<Vec<_>>()
                {
                    if self.ranges.load(SeqCst) >= RANGES_WANTED {
                        break;
                    }
                    self.ranges.fetch_add(1, SeqCst);
                    let rest = last.replace(cut.clone());
                    scope.spawn(move || self.context.during(|| self.run(scope, Some(cut), rest)));
                }
            }
            if let Err(refusal) = (self.visit)(objects) {
                return Ok(Err(refusal));
            } else if page_token.is_none() {
                break;
            }
        }
        Ok(Ok(()))
    }

    fn page(&self, offset: Option<String>, page_token: Option<String>) -> io::Result<PaginatedListResult> {
        let (store, prefix) =
            (connect_for_pages(&self.remote.site)?, Some(self.prefix.clone()).filter(|it| !it.is_empty()));
        let delimiter = (!self.is_recursive).then_some("/".into());
        let options = PaginatedListOptions { offset, page_token, delimiter, ..PaginatedListOptions::default() };
        self.remote.run(|_| async move { store.list_paginated(prefix.as_deref(), options).await })
    }
}

/// Names at which to cut what follows a page, the last first. Each counts up a digit that all names on the page share, so
/// there is about a page or more between two.
fn cuts(first: &str, last: &str, fixed: usize) -> Vec<String> {
    /// A digit further from where the names differ belongs to the name of a folder.
    const DIGITS: usize = 6;
    let shared = first.bytes().zip(last.bytes()).take_while(|(a, b)| a == b).count();
    let is_digit = |&place: &usize| last.as_bytes()[place].is_ascii_digit();
    let places = (shared.saturating_sub(DIGITS).max(fixed)..shared).filter(is_digit);
    let greater = |place: usize| {
        (last.as_bytes()[place] + 1..=b'9').rev().map(move |it| format!("{}{}", &last[..place], char::from(it)))
    };
    places.flat_map(greater).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cuts_lie_beyond_the_page_and_fall() {
        let found = cuts("a7/0.78.0", "a7/0.78.999", 3);
        assert_eq!(found[..2], ["a7/9", "a7/8"]);
        assert_eq!(found[9..], ["a7/0.9", "a7/0.8", "a7/0.79"]);
    }
}
