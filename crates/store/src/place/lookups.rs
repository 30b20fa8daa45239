//! To open a raster is to look for many small files, one after the other, most of which are not there. In a store each
//! look is a round trip, so they are made side by side beforehand, or answered by one listing.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;
use std::sync::{Arc, Mutex};

use bytes::Bytes;

use super::Place;
use super::remote::Remote;
use crate::together;

/// No more files are remembered, and none that is longer.
const FILES_MAX: usize = 64;
const FILE_BYTES_MAX: u64 = 64 << 10;

/// What is known of files at URLs. It holds for the work that is done [during](Lookups::during) it.
#[derive(Clone, Default)]
pub struct Lookups {
    /// Their contents, if they are there.
    files: Arc<Mutex<BTreeMap<String, Option<Bytes>>>>,
    /// All the files in some folders.
    folders: Arc<Mutex<HashMap<String, HashSet<String>>>>,
    finds_nothing: bool,
}

thread_local!(static CURRENT: RefCell<Option<Lookups>> = RefCell::default());

impl Lookups {
    pub(crate) fn current() -> Option<Lookups> {
        CURRENT.with_borrow(Clone::clone)
    }

    /// Does some work whose looks for sidecars and metadata are answered from these, and added to them.
    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        struct Restore(Option<Lookups>);
        impl Drop for Restore {
            fn drop(&mut self) {
                CURRENT.set(self.0.take());
            }
        }
        let _restore = Restore(CURRENT.replace(Some(self.clone())));
        work()
    }

    /// Those by which every file is absent, for work whose outcome is checked in another way.
    pub fn finding_nothing() -> Lookups {
        Lookups { finds_nothing: true, ..Lookups::default() }
    }

    /// Only its files.
    pub fn without_listings(&self) -> Lookups {
        Lookups { files: self.files.clone(), ..Lookups::default() }
    }

    /// Only the listings of the current ones.
    pub fn listings() -> Lookups {
        Lookups { folders: Lookups::current().unwrap_or_default().folders, ..Lookups::default() }
    }

    /// The URLs that the current ones know.
    pub fn names() -> Vec<String> {
        Lookups::current().unwrap_or_default().files.lock().unwrap().keys().cloned().collect()
    }

    /// Adds these files to the current ones. If that fails, whoever looks for one will see why.
    pub fn prefetch(files: &[Place]) {
        let Some(lookups) = Lookups::current() else { return };
        let unknown = lookups.unknown(files);
        for (file, found) in
            unknown.iter().zip(Place::get_each(unknown.iter().map(|it| (it.clone(), FILE_BYTES_MAX)).collect()))
        {
            match found.map(|found| found.map(|it| it.bytes)) {
                Ok(None) => Lookups::note(file, None),
                Ok(Some(Some(bytes))) => Lookups::note(file, Some(bytes)),
                _ => {}
            }
        }
    }

    /// The same beside some other work.
    pub fn prefetch_during<T: Send>(files: &[Place], work: impl Fn() -> T + Sync) -> T {
        if Lookups::current().is_none_or(|lookups| lookups.unknown(files).is_empty()) {
            return work();
        }
        together(work, || Lookups::prefetch(files)).0
    }

    /// Adds a folder to the current ones, if it can be listed and has no more than so many files.
    pub fn list(folder: &Place, files_max: usize) {
        let Some((lookups, remote)) = Lookups::current().zip(Remote::to_read(&folder.to_string()).ok()) else { return };
        let names = Mutex::new(HashSet::new());
        let listed = remote.list("", false, &|page| {
            let mut names = names.lock().unwrap();
            names.extend(page.iter().filter_map(|file| file.location.filename().map(String::from)));
            if names.len() <= files_max { Ok(()) } else { Err(()) }
        });
        if let Ok(Ok(())) = listed {
            lookups.folders.lock().unwrap().insert(folder.to_string(), names.into_inner().unwrap());
        }
    }

    /// The content of a file, or that there is none, if the current ones know.
    pub(super) fn find(file: &Place) -> Option<Option<Bytes>> {
        Lookups::current()?.get(file)
    }

    pub(super) fn note(file: &Place, content: Option<Bytes>) {
        if let Some(lookups) =
            Lookups::current().filter(|_| content.as_ref().is_none_or(|it| it.len() as u64 <= FILE_BYTES_MAX))
        {
            let mut files = lookups.files.lock().unwrap();
            if files.len() < FILES_MAX {
                files.insert(file.to_string(), content);
            }
        }
    }

    fn get(&self, file: &Place) -> Option<Option<Bytes>> {
        let lacks_it = |names: &HashSet<String>| !names.contains(&file.file_name());
        let is_absent =
            self.finds_nothing || self.folders.lock().unwrap().get(&file.parent().to_string()).is_some_and(lacks_it);
        if is_absent { Some(None) } else { self.files.lock().unwrap().get(&file.to_string()).cloned() }
    }

    /// Those that it has room for.
    fn unknown(&self, files: &[Place]) -> Vec<Place> {
        let room = FILES_MAX - self.files.lock().unwrap().len();
        files
            .iter()
            .filter(|file| matches!(file, Place::Url(_)) && self.get(file).is_none())
            .take(room)
            .cloned()
            .collect()
    }
}

/// They only save time.
impl PartialEq for Lookups {
    fn eq(&self, _: &Lookups) -> bool {
        true
    }
}

impl fmt::Debug for Lookups {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("..")
    }
}
