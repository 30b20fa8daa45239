//! What a disk and an object store do in their own ways. Each value serves one output.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind, Read};
use std::sync::Arc;

use bytes::Bytes;
use seamline_store::{Place, Tagged, side_by_side, together};
use serde::{Deserialize, Serialize};

use crate::files::{Files, Metadata};
use crate::layout::STAGED;
use crate::state::{DraftId, Position, Reference, Stamps, State, Version};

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
    /// The chunks that have been [placed](crate::placing), by their suffixes at OUT.
    #[serde(default, skip_serializing_if = "Files::is_empty")]
    pub placed: Files,
    /// Those that a [patch](crate::patching) leaves as they are. Any other version has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub staying: Option<Files>,
    /// The other outputs that the commit publishes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub companions: Vec<Reference>,
}

impl Plan {
    /// Whether each part that is to be moved is among these files of a draft.
    pub fn is_staged_in(&self, draft: &Files) -> bool {
        let has_all =
            |step: &Step| step.parts.keys().all(|part| draft.contains_key(&format!("/{}/{STAGED}{part}", step.source)));
        self.steps.iter().all(has_all)
    }
}

/// The names at OUT that the chunks of the next version will have.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FreeNames {
    /// As in a [`Step`].
    pub renamed: Vec<String>,
    /// Whether they probably have tombstones.
    pub are_emptied: bool,
}

/// The objects at OUT that belong to no version yet.
#[derive(Default)]
pub(crate) struct Placed {
    /// The suffixes there of one writer's chunks, by those of their parts.
    pub own: BTreeMap<String, String>,
    /// Those of other writers, and what is left of chunks that were removed.
    pub litter: BTreeSet<String>,
}

impl Placed {
    pub fn hidden_from(&self, mut found: Files) -> Files {
        self.own.values().chain(&self.litter).for_each(|suffix| drop(found.remove(suffix)));
        found
    }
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
    /// Whether the old arrays that the version does not have must be gone first.
    #[serde(default)]
    pub follows_removals: bool,
}

/// What takes the place of a Zarr's chunk that is removed from a store.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Leftover {
    Nothing,
    /// An object that no reader can decode. One who has an earlier version open would take a missing chunk for nodata.
    Tombstone,
}

/// What a writer has ready to be installed.
pub(crate) struct Staging<'a> {
    pub draft: DraftId,
    pub parts: Step,
    pub metadata: &'a Metadata,
    /// What is at OUT.
    pub found: &'a Files,
    /// The kept map of which it is a copy.
    pub original: Option<&'a Place>,
    /// Whether no version has been committed there before.
    pub is_first: bool,
    /// Its own are among the parts.
    pub placed: Placed,
    /// Whether any other writer has been allowed to place chunks since the last commit.
    pub has_late_placers: bool,
}

/// Why a storage cannot take a version safely.
pub(crate) enum Obstacle {
    /// The writer could only rename the map, or in a sticky folder not even that.
    Protected,
    /// This sidecar is another user's in a sticky folder, or lies in one that may not be changed.
    Immovable(Place),
    NameTooLong,
    /// This journal of a GeoPackage would be applied to the new file, and the kept one would lack its edits.
    Journal(Place),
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

    /// Writes a part into a folder that is there, unless the part is there too. Says whether this write is known to have made it.
    fn put(&self, draft: DraftId, part: &Place, content: &mut dyn Read, size: u64) -> io::Result<bool>;

    /// Gives a file the name of a part too, and says whether the part is there now.
    fn link(&self, _file: &Place, _part: &Place) -> bool {
        false
    }

    /// Has the storage itself copy a file of this size to a part, if it can. Says whether it has confirmed that.
    fn copy(&self, _file: &Place, _part: &Place, _size: u64) -> io::Result<bool> {
        Ok(false)
    }

    /// Makes those links durable that lie in one folder with this part.
    fn sync_links(&self, _part: &Place) -> io::Result<()> {
        Ok(())
    }

    /// Makes a small part differ from that of any other claim, where a deletion could not tell them apart otherwise. It
    /// is text, or compressed by gzip.
    fn sign(&self, draft: DraftId, content: Bytes) -> Bytes;

    /// Removes a draft's folder, so that nothing more can be moved out of it.
    fn discard(&self, folder: &Place) -> io::Result<()>;

    /// Removes some files of a kept map or of a folder of pieces, and the `folder` that has them if nothing is left in it.
    fn remove(&self, map: &Place, suffixes: &[String], folder: &Place) -> io::Result<()>;

    /// What speaks against putting a version with this metadata in the place of these files.
    fn obstacles(&self, found: &Files, metadata: &Metadata) -> io::Result<Vec<Obstacle>>;

    /// Stages the metadata, and does whatever else must come before the commit. It gives the stamps that the version
    /// will have at OUT, if they can be known.
    fn plan(&self, staging: Staging) -> io::Result<(Plan, Option<Stamps>)>;

    /// Gives `false` if some of the parts that an install is to move are known to be gone.
    fn has_parts(&self, version: &Version, plan: &Plan) -> io::Result<bool>;

    /// Adds to a plan the sidecars that the old map has been given since the commit, unless an install finds them itself.
    fn catch_up(&self, plan: Arc<Plan>) -> io::Result<Arc<Plan>> {
        Ok(plan)
    }

    /// Does what is left of an install, beside any number of others who do or did the same. It gives `None` if it finds
    /// that one of those has finished.
    fn install(&self, version: &Version, plan: &Plan, is_pending: IsPending) -> io::Result<Option<Installed>>;

    /// The files that installs of this process have made for a kept map, as copies of those at OUT.
    fn own_copies(&self, _kept: &Place) -> Files {
        Files::new()
    }

    /// Itself, if the output is one whose chunks can be [placed](crate::placing).
    fn placing(&self) -> Option<&dyn Placing> {
        None
    }
}

pub(crate) trait Placing {
    /// The names for a version with this metadata and such a chunk, if no reader of the files that OUT shows uses them.
    fn free_names(&self, shown: &Files, chunk: &str, metadata: &Metadata) -> io::Result<Option<FreeNames>>;

    /// Writes a signed chunk to OUT, unless its name is taken.
    fn place(&self, names: &FreeNames, suffix: &str, content: Bytes) -> io::Result<Option<Tagged>>;

    /// Whether that name has a chunk of this claim.
    fn has_placed(&self, claim: Position, names: &FreeNames, suffix: &str) -> io::Result<bool>;

    /// Sorts out the files at OUT, for a writer with this claim and these receipts.
    fn placed(&self, found: &Files, state: &State, writer: Option<(u64, &Files)>) -> io::Result<Placed>;

    /// Removes the chunks that have been placed under a claim.
    fn unplace(&self, claim: Position, leftover: Leftover) -> io::Result<()>;

    /// The same for those with these receipts.
    fn take_back(&self, claim: Position, names: &FreeNames, receipts: &Files, leftover: Leftover) -> io::Result<()>;
}

/// For fewer objects it is not worth some more requests to find a cheaper way to OUT.
pub(crate) const MANY: usize = if cfg!(test) { 2 } else { 64 };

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
    if width == 1 {
        return Ok((first()?, second()?));
    }
    let (first, second) = together(first, second);
    Ok((first?, second?))
}

pub(crate) fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    use ErrorKind::{InvalidFilename, NotADirectory, NotFound};
    match outcome {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | InvalidFilename) => Ok(None),
        found => found.map(Some),
    }
}

/// Some folders are only for the map's writers.
pub(crate) fn unless_denied<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    outcome.or_else(|why| if why.kind() == io::ErrorKind::PermissionDenied { Ok(T::default()) } else { Err(why) })
}
