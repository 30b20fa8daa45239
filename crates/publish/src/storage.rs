//! What a disk and an object store do in their own ways. Each value serves one output.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind, Read};

use bytes::Bytes;
use seamline_store::{Place, side_by_side};
use serde::{Deserialize, Serialize};

use crate::files::{Files, Metadata};
use crate::state::{DraftId, Stamps, Version};

/// How closely files are looked at. A store always gives tags.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Detail {
    Sizes,
    Tags,
}

/// All that an installer must know besides the version. It is part of the commit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Plan {
    /// The objects that were at OUT.
    pub replaced: Files,
    /// Those of them that late installers have left where no reader looks. They are no edits, and are not kept.
    pub strays: BTreeSet<String>,
    /// Those of them that must be gone before anything new is there. The others go last.
    pub remove_first: Vec<String>,
    pub steps: Vec<Step>,
    /// The parts that stay where they were written, by their paths in the version's own folders.
    pub in_place: Files,
}

/// Parts that may be put in place in any order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Step {
    /// The folder of the draft in which they are [staged](crate::layout::Layout::staged).
    pub source: String,
    /// Their sizes, by their suffixes.
    pub parts: BTreeMap<String, u64>,
    /// The arrays of a Zarr whose chunks get the other separator on the way.
    pub renamed: Vec<String>,
}

/// What a writer has ready to be installed.
pub(crate) struct Staging<'a> {
    pub draft: DraftId,
    pub parts: Step,
    pub metadata: &'a Metadata,
    /// What is at OUT.
    pub found: &'a Files,
    /// The map whose permissions the new one takes.
    pub like: &'a Place,
}

/// Why a storage cannot take a version safely.
#[derive(Clone, Copy)]
pub(crate) enum Obstacle {
    /// The writer could only rename the map, or in a sticky folder not even that.
    Protected,
    IgnoresConditions,
    /// A sidecar or an array would have to go, and a deletion that came late could hit that of a later map.
    CannotDelete,
    /// A Zarr's coordinates have only one name, so there would be no map for a while.
    AnotherGrid,
}

/// The end of an install.
pub(crate) struct Installed {
    /// Those of the files at OUT. There are none if the version's parts were gone.
    pub stamps: Option<Stamps>,
    /// What was at OUT, as it was there and as it is kept.
    pub displaced: Files,
    pub kept: Files,
}

/// Asks the log whether an install is still to be done.
pub(crate) type IsPending<'a> = &'a (dyn Fn() -> io::Result<bool> + Sync);

pub(crate) trait Storage: Send + Sync {
    /// How many calls are worth making at once.
    fn width(&self) -> usize;

    /// A small file, if it is there.
    fn read(&self, file: &Place) -> io::Result<Option<Bytes>>;

    /// Whether there is such a file, with this first byte.
    fn begins_with(&self, file: &Place, byte: u8) -> io::Result<bool> {
        let mut first = [!byte];
        match unless_absent(self.open(file, 1).and_then(|mut content| content.read(&mut first))) {
            // A store refuses any range of an empty object.
            Err(error) if error.kind() != ErrorKind::Unsupported => Err(error),
            _ => Ok(first == [byte]),
        }
    }

    /// The content of a file of this size.
    fn open<'a>(&'a self, file: &Place, size: u64) -> io::Result<Box<dyn Read + 'a>>;

    /// Writes a record whole and durably if its name is free, and says whether it was.
    fn create(&self, record: &Place, content: Bytes) -> io::Result<bool>;

    /// The names in a folder. One that is not there has none.
    fn entries(&self, folder: &Place) -> io::Result<Vec<String>>;

    /// All files under a folder.
    fn files(&self, folder: &Place, detail: Detail) -> io::Result<Files>;

    /// The files of the map at OUT or of a kept one, with its sidecars. The `.aux.xml` always has its tag.
    fn map(&self, map: &Place, detail: Detail) -> io::Result<Files>;

    /// Makes a folder of a draft, and any folder `within` that. Only those who may read OUT can enter it.
    fn make_folder(&self, folder: &Place, within: &str) -> io::Result<()>;

    /// Writes a part into a folder that is there, unless the part is there too.
    fn put(&self, draft: DraftId, part: &Place, content: &mut dyn Read, size: u64) -> io::Result<()>;

    /// Makes a small part differ from that of any other claim, where a deletion could not tell them apart otherwise. It
    /// is text, or compressed by gzip.
    fn sign(&self, draft: DraftId, content: Bytes) -> Bytes;

    /// Removes a draft's folder, so that nothing more can be moved out of it.
    fn discard(&self, folder: &Place) -> io::Result<()>;

    /// Removes some files of a kept map.
    fn remove(&self, map: &Place, suffixes: &[String]) -> io::Result<()>;

    /// What speaks against putting a version with this metadata in the place of these files.
    fn obstacles(&self, found: &Files, metadata: &Metadata) -> io::Result<Vec<Obstacle>>;

    /// Stages the metadata, and does whatever else must come before the commit. It gives the stamps that the version
    /// will have at OUT, if they can be known.
    fn plan(&self, staging: Staging) -> io::Result<(Plan, Option<Stamps>)>;

    /// Gives `false` if some of the parts that an install is to move are known to be gone.
    fn has_parts(&self, version: &Version, plan: &Plan) -> io::Result<bool>;

    /// Does what is left of an install, beside any number of others who do or did the same. It gives `None` if it finds
    /// that one of those has finished.
    fn install(&self, version: &Version, plan: &Plan, is_pending: IsPending) -> io::Result<Option<Installed>>;
}

/// Does some work for each item, on so many threads.
pub(crate) fn each<T: Sync, R: Send>(
    width: usize,
    items: impl IntoIterator<Item = T>,
    work: impl Fn(&T) -> io::Result<R> + Sync,
) -> io::Result<Vec<R>> {
    let items: Vec<T> = items.into_iter().collect();
    if width.min(items.len()) > 1 { side_by_side(&items, width, work) } else { items.iter().map(work).collect() }
}

/// The same for two kinds of work.
pub(crate) fn both<A: Send, B: Send>(
    width: usize,
    first: impl Fn() -> io::Result<A> + Sync,
    second: impl Fn() -> io::Result<B> + Sync,
) -> io::Result<(A, B)> {
    let work = |&is_first: &bool| Ok(if is_first { (Some(first()?), None) } else { (None, Some(second()?)) });
    let mut done = each(width, [true, false], work)?;
    Ok(done[0].0.take().zip(done[1].1.take()).expect("each has been done"))
}

pub(crate) fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    use ErrorKind::{InvalidFilename, NotADirectory, NotFound};
    match outcome {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | InvalidFilename) => Ok(None),
        found => found.map(Some),
    }
}
