//! Reads and appends the records of one output. No record is ever changed or removed, so a late request finds its
//! number taken.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use seamline_io::{OutputError, access};
use seamline_store::{Bucket, Cloud, Place};
use serde::{Deserialize, Serialize};

use crate::disk::{Disk, FileSystem, System};
use crate::files::Files;
use crate::layout::{HIDDEN, Layout, number_in};
use crate::objects::Objects;
use crate::state::{Author, DraftId, Folder, KeptId, Position, State, Version};
use crate::storage::{Detail, FreeNames, Plan, Storage, both, each};
use crate::{files, random};

/// That of every record that is written. What an earlier reader would get wrong is added as a [feature](Record::requires).
const FORMAT: u32 = 4;

/// How a process reaches disks and stores. Tests stand in between.
#[derive(Clone)]
pub(crate) struct Systems {
    pub files: Arc<dyn FileSystem>,
    pub bucket: Arc<dyn Bucket>,
}

/// The log of one output, as it was when it was read.
#[derive(Clone)]
pub struct Log {
    pub(crate) layout: Layout,
    pub(crate) storage: Arc<dyn Storage>,
    pub(crate) systems: Systems,
    pub(crate) tail: Arc<State>,
}

/// A writer's place in a log. Whoever has it can write that writer's parts, so it is a secret.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub(crate) draft: DraftId,
    /// What the writer had read when it began.
    pub seen: Position,
    /// The record has its hash.
    pub(crate) secret: String,
    /// Where its chunks may be [placed](crate::placing).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) free_names: Option<FreeNames>,
    /// Whoever finds a [companion's](crate::group) claim in a commit acts with the storage's own rights, and needs no secret.
    #[serde(skip)]
    pub(crate) is_named_by_a_commit: bool,
}

/// What has become of a claim.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// This machine does not see it: its storage is not mounted, or the log has been removed.
    Unseen,
    /// It may still commit.
    Open,
    /// It has, and its version is not yet installed.
    Committed,
    /// That has been installed, though a later one may have replaced it since.
    Published,
    /// It can never commit, since this writer has.
    Overtaken(Author),
    /// It has been given up, or its parts were lost before they were installed.
    Withdrawn,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Event {
    Claim {
        seen: Position,
        author: Author,
        key: String,
        /// Milliseconds since 1970 by its writer's clock. See [`Log::position_at`].
        #[serde(default)]
        time: u64,
    },
    Withdrawal,
    Placing,
    Commit(Arc<Plan>),
    Install,
    /// The last install is [completed](State::completed) only now.
    Completion,
    /// The companions that it had [left out](State::awaits_companions) are in place.
    Companions,
    /// OUT [is still free](State::needs_a_free_name).
    Vacancy,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    format: u32,
    /// The features that a reader must know, as in Delta Lake's protocol. This release knows none, and refuses any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    requires: Vec<String>,
    pub state: State,
    pub event: Event,
    /// The versions that it lets expire.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub expired: Vec<Inventory>,
}

/// The files of a kept version, as they were when they were found to be ours.
#[derive(Serialize, Deserialize)]
pub(crate) struct Inventory {
    pub id: KeptId,
    pub files: Files,
    pub pieces: Vec<(DraftId, Files)>,
}

impl Claim {
    pub(crate) fn key(&self) -> String {
        files::short(blake3::hash(self.secret.as_bytes()))
    }

    fn has_key(&self, key: &str) -> bool {
        if self.is_named_by_a_commit { self.draft.has_key(key) } else { key == self.key() }
    }
}

impl Log {
    /// Reads the log of the output at a path or a URL, and writes nothing. A writer does so first of all.
    pub fn read(output: &Path) -> Result<Log, OutputError> {
        let log = Log::unread(output)?;
        if let Place::Path(path) = log.place() {
            let fix = "name a file in a folder that exists and that you may write to";
            let folder = access::to_write(path).and_then(|_| path.with_file_name(".").metadata());
            folder.map_err(|why| log.unusable(format_args!("{why}; {fix}")))?;
            // Only now, so that this tells nothing about a name outside the roots. Any other link has been followed.
            if access::look_at_name(path).map_err(|why| log.unusable(why))?.is_some_and(|it| it.is_symlink()) {
                return Err(log.unusable("it is a link whose target is not there; name the target, or mount its share"));
            }
        } else {
            access::url_to_write(&log.place().to_string()).map_err(|why| log.unusable(why))?;
        }
        log.reread().map_err(|why| log.unusable(why))
    }

    /// The same for one who has a [`Claim`] there, and so need not find the last record.
    pub fn unread(output: &Path) -> Result<Log, OutputError> {
        Log::reached_by(output, &Systems { files: Arc::new(System), bucket: Arc::new(Cloud) })
    }

    pub(crate) fn reached_by(output: &Path, systems: &Systems) -> Result<Log, OutputError> {
        let unusable = |why: &dyn std::fmt::Display| {
            OutputError::Unusable(format!("{} cannot be written: {why}", output.display()))
        };
        let named = match output.to_str() {
            Some(name) => Place::parse(name).map_err(OutputError::Unusable)?,
            None => Place::Path(access::absolute(output).map_err(|why| unusable(&why))?),
        };
        let layout = match &named {
            Place::Path(path) => match access::target_of_link(path).map_err(|why| unusable(&why))? {
                Some(target) => Layout { out: Place::Path(target), link: Some(named) },
                None => Layout { out: named, link: None },
            },
            Place::Url(_) if named.is_on_the_web() => return Err(unusable(&"only paths and object stores can be")),
            Place::Url(_) => Layout { out: named, link: None },
        };
        let storage: Arc<dyn Storage> = match layout.out {
            Place::Path(_) => Arc::new(Disk::new(layout.clone(), systems.files.clone())),
            Place::Url(_) => Arc::new(Objects::new(layout.clone(), systems.bucket.clone())),
        };
        Ok(Log { layout, storage, systems: systems.clone(), tail: State::empty(random() as u32).into() })
    }

    pub(crate) fn reread(&self) -> io::Result<Log> {
        let Log { storage, layout, .. } = self;
        let (names, kept) =
            both(storage.width(), || storage.entries(&layout.records()), || storage.entries(&layout.all_kept()))?;
        let last = names.iter().filter_map(|name| name.strip_suffix(".json")?.parse().ok()).max();
        let unread = |number| io::Error::other(format!("{} is listed, but cannot be read", layout.record(number)));
        let record = last.map(|number| self.record(number)?.ok_or_else(|| unread(number))).transpose()?;
        let base = kept.iter().filter_map(|name| number_in(name)?.checked_add(1)).max().unwrap_or(0);
        let tail = record.map_or_else(|| State { base, ..State::empty(random() as u32) }, |record| record.state);
        Ok(Log { tail: tail.into(), ..self.clone() })
    }

    /// Whether a path or a URL, which has no links, lies among the logs and kept versions of some folder.
    pub fn holds(name: &Path) -> bool {
        name.iter().any(|part| part.eq_ignore_ascii_case(HIDDEN))
    }

    /// The names in a folder, with those of outputs that have nothing but their logs just now.
    pub fn names_in(folder: &str) -> io::Result<BTreeSet<String>> {
        let folder = Place::parse(folder).map_err(io::Error::other)?;
        let (shown, logged) = both(2, || folder.entries(), || folder.join(HIDDEN).entries())?;
        Ok(shown.into_iter().chain(logged).collect())
    }

    /// Whether any map lies at OUT.
    pub fn has_map(&self) -> Result<bool, OutputError> {
        Ok(files::has_map(&self.shown(&self.tail, Detail::Sizes).map_err(|cause| self.failed(cause))?))
    }

    /// OUT. If it was named by a symbolic link, this is the target.
    pub fn place(&self) -> &Place {
        &self.layout.out
    }

    /// That link.
    pub fn link(&self) -> Option<&Place> {
        self.layout.link.as_ref()
    }

    /// Its last number.
    pub fn position(&self) -> Position {
        self.tail.at
    }

    /// The last number before the claims that are dated after this time. It is for a writer who could not read the log when
    /// it began. A wrong clock can cost that writer its turn, and never lets it replace more than [`Log::position`] would.
    pub fn position_at(&self, time: u64) -> Result<Position, OutputError> {
        let mut position = self.position();
        for number in (1..=position.number).rev() {
            match self.record(number).map_err(|cause| self.failed(cause))?.map(|record| record.event) {
                Some(Event::Claim { time: claimed, .. }) if claimed > time => position.number = number - 1,
                Some(Event::Claim { .. }) | None => break,
                Some(_) => {}
            }
        }
        Ok(position)
    }

    /// Its last version.
    pub fn current(&self) -> Option<&Version> {
        self.tail.current.as_ref()
    }

    /// Where one of a version's folders lies.
    pub fn place_of(&self, folder: &Folder) -> Place {
        self.layout.folder(folder.area, folder.draft)
    }

    /// The error for a failure on the way to OUT.
    pub fn failed(&self, cause: io::Error) -> OutputError {
        OutputError::Failed { path: self.place().to_string(), cause }
    }

    /// The error for an OUT that will not do.
    pub fn unusable(&self, why: impl std::fmt::Display) -> OutputError {
        OutputError::Unusable(format!("{} cannot be written: {why}", self.place()))
    }

    /// The error for a first use of the storage, which tells a wrong name or a lack of rights from a fault.
    pub(crate) fn refused(&self, cause: io::Error) -> OutputError {
        use ErrorKind::{NotADirectory, NotFound, PermissionDenied, ReadOnlyFilesystem};
        let is_final = matches!(cause.kind(), NotADirectory | NotFound | PermissionDenied | ReadOnlyFilesystem);
        if let (Place::Path(hidden), PermissionDenied) = (self.layout.hidden(), cause.kind())
            && cause.raw_os_error().is_some()
            && hidden.exists()
            && self.storage.obstacles(&Default::default(), &Default::default()).is_ok_and(|it| it.is_empty())
        {
            let fix = format!("have {} and all in it given the owner and the rights of its folder", hidden.display());
            return self.unusable(format_args!("{cause}; {fix}"));
        }
        if is_final { self.unusable(cause) } else { self.failed(cause) }
    }

    pub(crate) fn record(&self, number: u64) -> io::Result<Option<Record>> {
        self.storage.read(&self.layout.record(number))?.map(|bytes| self.parse(number, &bytes)).transpose()
    }

    fn parse(&self, number: u64, bytes: &[u8]) -> io::Result<Record> {
        let record = serde_json::from_slice(bytes).ok().filter(|it: &Record| it.is_sound(number));
        record.map(Record::upgraded).ok_or_else(|| {
            let (record, folder) = (self.layout.record(number), self.layout.records().parent());
            let fix = format!("move {folder} away, with the versions that it keeps, to begin a new log");
            io::Error::new(ErrorKind::InvalidData, format!("{record} is damaged, or of a later release; {fix}"))
        })
    }

    /// Appends the record that leads to this state. If another has taken its number, the error has the state after that.
    pub(crate) fn append(&self, event: Event, state: State) -> io::Result<Result<State, State>> {
        self.append_expiring(event, state, Vec::new())
    }

    /// The same for a record that lets some versions expire.
    pub(crate) fn append_expiring(
        &self,
        event: Event,
        state: State,
        expired: Vec<Inventory>,
    ) -> io::Result<Result<State, State>> {
        let record = Record { format: FORMAT, requires: Vec::new(), state, event, expired };
        let number = record.state.at.number;
        let place = self.layout.record(number);
        let bytes = Bytes::from(serde_json::to_vec(&record)?);
        if self.storage.create(&place, bytes.clone())? {
            return Ok(Ok(record.state));
        }
        match self.storage.read(&place)? {
            // A request that was repeated has been refused for its own first try.
            Some(found) if found == bytes => Ok(Ok(record.state)),
            Some(found) => Ok(Err(self.parse(number, &found)?.state)),
            None => Err(io::Error::other(format!("{place} can neither be made nor read"))),
        }
    }

    /// Shows `visit` each record from this number on, and gives the last state.
    pub(crate) fn follow(&self, number: u64, visit: impl FnMut(&Record)) -> io::Result<Option<State>> {
        self.follow_about(1, number, visit)
    }

    /// The same, where there are probably so many. One more request beside theirs tells that no other follows.
    fn follow_about(&self, count: usize, mut number: u64, mut visit: impl FnMut(&Record)) -> io::Result<Option<State>> {
        let at_once = self.storage.width().min(count + 1);
        let mut last = None;
        loop {
            for record in each(at_once, (number..).take(at_once), |&number| self.record(number))? {
                let Some(record) = record else { return Ok(last) };
                visit(&record);
                last = Some(record.state);
                number += 1;
            }
        }
    }

    /// What has become of a claim, and the last state.
    pub(crate) fn trace(&self, claim: &Claim) -> io::Result<(Standing, State)> {
        let own = claim.draft.claim;
        let mut standing = Standing::Unseen;
        let own_records = 1 + usize::from(claim.free_names.is_some());
        let tail = self.follow_about(own_records, own.number, |Record { state, event, .. }| {
            if state.at == own && matches!(event, Event::Claim { key, .. } if claim.has_key(key)) {
                standing = Standing::Open;
            }
            if !matches!(standing, Standing::Open | Standing::Committed) {
                return;
            }
            let committed = state.current.as_ref().filter(|it| it.draft.claim == own);
            standing = match (committed, state.overtaker(claim.seen)) {
                (Some(_), _) if state.is_pending => Standing::Committed,
                (Some(version), _) if version.stamps.is_some() => Standing::Published,
                (None, Some(other)) => Standing::Overtaken(other.author.clone()),
                (None, None) if !state.withdrawn.contains(&own.number) => Standing::Open,
                _ => Standing::Withdrawn,
            };
        })?;
        Ok((standing, tail.unwrap_or_default()))
    }
}

impl Record {
    /// Format 1 does not say which versions are copies of one that was set aside, so any may be.
    fn upgraded(mut self) -> Record {
        let State { current, replaced, previous, retained, .. } = &mut self.state;
        if self.format == 1 && !retained.is_empty() {
            [current, replaced, previous].into_iter().flatten().for_each(|version| version.is_foreign = true);
        }
        self
    }

    /// The names in a record become parts of paths, and must lead nowhere else.
    fn is_sound(&self, number: u64) -> bool {
        let is_plan_sound = |plan: &Plan| {
            let parts = plan.steps.iter().flat_map(|step| step.parts.keys());
            parts
                .chain(plan.replaced.keys())
                .chain(plan.placed.keys())
                .chain(&plan.remove_first)
                .chain(&plan.strays)
                .all(|it| files::is_suffix(it))
                && plan.steps.iter().all(|step| files::is_inside(&step.source))
        };
        let is_version_sound = |it: &Version| it.number > 0 && it.draft.claim.number < it.commit && it.commit <= number;
        (1..=FORMAT).contains(&self.format)
            && self.requires.is_empty()
            && self.state.at.number == number
            && self.state.current.as_ref().map_or(!self.state.is_pending, is_version_sound)
            && if let Event::Commit(plan) = &self.event { is_plan_sound(plan) } else { true }
    }
}
