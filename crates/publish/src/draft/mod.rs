//! One writer's way from its claim to its commit.

mod commit;
mod owner;
mod receipts;

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use seamline_io::pulse::Pulse;
use seamline_io::{Finished, OutputError, PerProcess};
use seamline_store::{Place, Tagged};
use serde::{Deserialize, Serialize};

use crate::files::{self, Files, Metadata};
use crate::layout::{SHARED, STAGED, suffixed};
use crate::log::{Claim, Event, Log, Standing};
use crate::nonce;
use crate::state::{Area, Author, DraftId, Folder, Position, State, Version};
use crate::storage::{Detail, MANY, Obstacle, Placed, both, each};
use crate::upkeep::Installer;
pub(crate) use commit::Proposal;
pub use receipts::Receipts;

/// How long the machines that were in the middle of a request to a store are given to end it, once their claim has been
/// withdrawn. One that takes longer clears up after itself.
const LATE_WRITES: Duration = Duration::from_millis(if cfg!(test) { 0 } else { 500 });

/// How often a process that stores many pieces looks whether they are still wanted.
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Whose files a writer may replace. A node writes with its own rights, so the storage cannot tell users apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rights {
    /// Anybody's, as a command or an operator's job may.
    #[default]
    Any,
    /// Only a version that was committed for its user, whether or not that has been edited since.
    Own,
    /// That, or a map without any commit, which an earlier release has published.
    OwnOrUnlogged,
}

/// Who writes. The default is a command.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Writer {
    /// The cluster's user.
    pub user: Option<String>,
    /// The id of the job.
    pub job: Option<String>,
    /// Whose files it may replace.
    pub rights: Rights,
}

/// On what terms a version is published.
#[derive(Clone, Debug, Default)]
pub struct Terms {
    /// Who writes it.
    pub writer: Writer,
    /// Whether `--overwrite` was given.
    pub overwrite: bool,
}

/// A file of a version.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Part {
    /// OUT itself, if that is a file.
    File,
    /// The file at this path in OUT, if that is a folder.
    Inner(String),
    /// The overviews or the mask with this suffix.
    Sidecar(String),
    /// One that stays where it is written, at this path in the version's own [`Folder`].
    InPlace(Area, String),
}

impl Part {
    /// What its name adds to that of OUT, or of its own folder.
    pub(crate) fn suffix(&self) -> String {
        match self {
            Part::File => String::new(),
            Part::Sidecar(suffix) => suffix.clone(),
            Part::Inner(path) | Part::InPlace(_, path) => format!("/{path}"),
        }
    }

    fn inner_suffix(&self) -> Option<String> {
        matches!(self, Part::Inner(_)).then(|| self.suffix())
    }

    /// Its suffix at OUT, if it has been placed there.
    fn name_among<'a>(&self, placed: &'a Placed) -> Option<&'a String> {
        placed.own.get(&self.inner_suffix()?)
    }
}

/// What a commit publishes.
#[derive(Default, Serialize, Deserialize)]
pub struct Contents {
    /// All the parts that were to be [put](Draft::put). The commit fails unless each is there.
    pub parts: Vec<Part>,
    /// The commit writes these itself.
    #[serde(skip)]
    pub metadata: Metadata,
    /// Folders of earlier versions that this one needs too.
    pub shared: Vec<Folder>,
    /// The number of the version that it was made from. It then replaces no other.
    pub parent: Option<u64>,
    /// The kept version of which it is a copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub original: Option<Original>,
    /// Whether its job ended without converging. No number of such versions lets the last other one expire.
    pub is_provisional: bool,
    /// What tells its files from those of other maps, even once they have been edited.
    pub mark: Option<String>,
    /// Its only part, if that is at hand. A writer that is overtaken by these very bytes has nothing to complain of.
    #[serde(skip)]
    pub whole: Option<File>,
    /// As in [`Version`].
    pub about: serde_json::Value,
}

/// A kept version that is being brought back.
#[derive(Serialize, Deserialize)]
pub struct Original {
    pub(crate) place: Place,
    /// These two are as in [`Version`].
    pub(crate) is_foreign: bool,
    pub(crate) has_foreign_sidecar: bool,
}

/// The map that a version would replace.
pub struct Occupant<'a> {
    /// The last that was committed there. Anything may have been done to its files since.
    pub version: Option<&'a Version>,
    /// Whether that is still being installed, so that OUT does not show it yet.
    pub is_pending: bool,
    /// The folders that would be deleted in time if it were replaced.
    pub doomed: Vec<Place>,
}

/// A format's own reasons not to replace a map.
pub(crate) type Objection<'a> = &'a dyn Fn(&Occupant) -> Result<(), OutputError>;

/// The end of a commit.
#[derive(Debug, Default)]
pub struct Published {
    /// Where the map that it has replaced is kept, if that was edited or unknown.
    pub set_aside: Option<Place>,
}

/// A version on its way to OUT. Nothing shows there until it is [committed](Draft::commit).
#[derive(Clone)]
pub struct Draft {
    /// That of its output.
    pub log: Log,
    /// On what terms it is published.
    pub terms: Terms,
    /// Whether it is committed only after the map of its [group](crate::group).
    pub(crate) is_companion: bool,
    claim: Claim,
    /// The folder of the draft in which [`Part::File`] waits.
    pub(crate) source: String,
    /// Whether it may have written parts, and whether it may have appended its commit.
    has_begun: Arc<AtomicBool>,
    may_be_committed: Arc<AtomicBool>,
    /// When the last look began that has found no reason to stop writing parts.
    open_at: Arc<Mutex<Option<Instant>>>,
    receipts: Arc<Mutex<Receipts>>,
    unsaved_receipts: Arc<Mutex<Receipts>>,
}

impl Draft {
    /// It must be [claimed](Draft::claim) or [resumed](Draft::resume) before anything is written.
    pub fn new(log: Log, terms: Terms) -> Draft {
        // In a store, a late copy is stopped by the want of its source. So no other try may bring that back.
        let source = if let Place::Url(_) = log.place() { nonce() } else { SHARED.into() };
        Draft {
            log,
            terms,
            is_companion: false,
            claim: Claim::default(),
            source,
            has_begun: Arc::default(),
            open_at: Arc::default(),
            receipts: Arc::default(),
            unsaved_receipts: Arc::default(),
            may_be_committed: Arc::default(),
        }
    }

    /// Refuses, before any work, what the commit of a version with this metadata would refuse as things stand.
    pub fn check(&self, metadata: &Metadata, objection: Objection) -> Result<(), OutputError> {
        let log @ Log { storage, tail, .. } = &self.log;
        let probe = || storage.obstacles(&Files::new(), &Metadata::new());
        let found =
            both(storage.width(), || log.shown(tail, Detail::Sizes), probe).map_err(|cause| log.refused(cause))?;
        let Err(refusal) = self.check_replaceable(tail, &found.0, metadata, objection) else { return Ok(()) };
        // It may have seen the work of a writer whom its reading of the log does not know.
        let log = log.reread().map_err(|cause| log.refused(cause))?;
        if log.tail.current == tail.current && log.tail.placers.is_subset(&tail.placers) {
            return Err(refusal);
        }
        Draft { log, ..self.clone() }.check(metadata, objection)
    }

    fn check_replaceable(
        &self,
        state: &State,
        found: &Files,
        metadata: &Metadata,
        objection: Objection,
    ) -> Result<(), OutputError> {
        let Terms { writer, overwrite } = &self.terms;
        let is_occupied = state.is_pending || files::has_map(found);
        if is_occupied || !found.is_empty() {
            self.check_rights(state, is_occupied)?;
        }
        if is_occupied {
            let folders = state.spares().map(|it| it.1).chain(&state.current).flat_map(|it| &it.folders);
            let doomed = folders.filter(|it| !state.pinned.contains(&it.draft)).map(|it| self.log.place_of(it));
            objection(&Occupant {
                version: state.current.as_ref(),
                is_pending: state.is_pending,
                doomed: doomed.collect(),
            })?;
        }
        let settled = if state.is_pending { &Files::new() } else { found };
        for obstacle in self.log.storage.obstacles(settled, metadata).map_err(|cause| self.log.failed(cause))? {
            return Err(self.log.unusable(match obstacle {
                Obstacle::IgnoresConditions if writer.user.is_some() => {
                    "its store ignores the conditions of a write, so a job cannot publish there safely; \
                     leave out --detach, or fetch the answer"
                }
                // A late write of a removed Zarr could land among the chunks and the arrays of the next.
                Obstacle::IgnoresConditions if self.log.layout.is_zarr() && state.current.is_some() => {
                    "its store ignores the conditions of a write, so a .zarr's name can be used only once there; \
                     name another output"
                }
                Obstacle::IgnoresConditions if is_occupied => {
                    "its store ignores the conditions of a write, so nothing can be replaced there safely; \
                     remove the map first, or name another output"
                }
                Obstacle::Immovable(sidecar) => {
                    let fix = "have its owner remove it, or name another output";
                    return Err(self.log.unusable(format_args!("{sidecar} may not be moved with the old map; {fix}")));
                }
                Obstacle::Journal(journal) => {
                    let fix = "close it there, or after a crash open and close it";
                    return Err(self
                        .log
                        .unusable(format_args!("it is open in another program, as {journal} shows; {fix}")));
                }
                Obstacle::NameTooLong => "its name leaves no room for that of its sidecar; name another output",
                Obstacle::Protected => "it is protected against writing; name another output",
                Obstacle::CannotDelete => {
                    "the old map has overviews, a mask or arrays that this store cannot delete safely; \
                     remove that first, or name another output"
                }
                Obstacle::AnotherGrid if !overwrite => {
                    "it holds a map on another grid, which a store cannot replace in one step; \
                     name another output, or give --overwrite to have no map there for a moment"
                }
                _ => continue,
            }));
        }
        Ok(())
    }

    /// Fails if a writer that began at this position could never commit.
    pub fn check_in_time(&self, seen: Position) -> Result<(), OutputError> {
        self.log.tail.overtaker(seen).map_or(Ok(()), |other| Err(self.overtaken(&other.author)))
    }

    /// Appends the claim of a writer that began when the log was at this position. It disturbs no other writer.
    pub fn claim(&mut self, seen: Position) -> Result<(), OutputError> {
        let mut claim = Claim { seen, secret: nonce() + &nonce(), ..Claim::default() };
        let mut outcome = Err(State::clone(&self.log.tail));
        while let Err(tail) = outcome {
            let time = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            let event = Event::Claim { seen, author: self.author(), key: claim.key(), time };
            outcome = self.log.append(event, tail.claimed()).map_err(|cause| self.log.refused(cause))?;
        }
        self.log.tail = outcome.unwrap_or_else(|tail| tail).into();
        let key = u32::from_str_radix(&claim.key()[..8], 16).expect("a hash is hexadecimal");
        claim.draft = DraftId { claim: self.log.position(), key, start: 0 };
        self.claim = claim;
        if let Place::Path(_) = self.log.place() {
            // A killed installer may have left OUT absent. If this fails, the commit tries again.
            let _ = self.log.finish_install();
        }
        Ok(())
    }

    /// Carries on under a claim that any process has made. All who do so must write the same bytes.
    pub fn resume(&mut self, claim: Claim) {
        self.claim = claim;
    }

    /// Starts again with other content, under the claim of an earlier draft.
    pub fn follow(&mut self, earlier: &Draft) {
        self.claim = earlier.claim.clone();
        self.claim.draft.start += 1;
        // What is left costs only room, until the next commit.
        let _ = self.log.discard_drafts(&self.log.tail, |draft| draft == earlier.claim.draft);
    }

    /// What another process needs in order to [resume](Draft::resume) it.
    pub fn ticket(&self) -> &Claim {
        &self.claim
    }

    fn id(&self) -> DraftId {
        self.claim.draft
    }

    /// Who it is to the version of its own claim.
    fn installer(&self) -> Installer {
        if self.is_companion { Installer::Companion } else { Installer::ItsWriter }
    }

    fn author(&self) -> Author {
        Author { user: self.terms.writer.user.clone(), job: self.terms.writer.job.clone() }
    }

    fn trace(&self) -> Result<(Standing, State), OutputError> {
        self.log.trace(&self.claim).map_err(|cause| self.log.failed(cause))
    }

    /// What has become of its claim. This writes nothing.
    pub fn standing(&self) -> Result<Standing, OutputError> {
        Ok(self.trace()?.0)
    }

    /// Says whether its parts are still wanted. They are not once it is committed, and it fails if it never can be.
    pub fn is_open(&self) -> Result<bool, OutputError> {
        self.judge(&self.standing()?)
    }

    /// The same for one of very many parts. One look serves all who ask in this process within a moment.
    pub fn was_lately_open(&self) -> Result<bool, OutputError> {
        /// For each claim, when the last look began that found it open, and when the last of all began.
        static LOOKS: PerProcess<HashMap<(String, String), [Instant; 2]>> = PerProcess::new(HashMap::new);
        let (key, began) = ((self.log.place().to_string(), self.claim.key()), Instant::now());
        {
            let mut looks = LOOKS.lock().unwrap();
            looks.retain(|_, [open, _]| began.saturating_duration_since(*open) < 2 * LOOK_EVERY);
            match looks.get_mut(&key) {
                Some([_, last]) if began.saturating_duration_since(*last) < LOOK_EVERY => return Ok(true),
                Some([_, last]) => *last = began,
                None => {}
            }
        }
        let outcome = self.is_open();
        match outcome {
            Ok(true) => LOOKS.lock().unwrap().insert(key, [began; 2]),
            _ => LOOKS.lock().unwrap().remove(&key),
        };
        outcome
    }

    pub(crate) fn judge(&self, standing: &Standing) -> Result<bool, OutputError> {
        match standing {
            Standing::Open => Ok(true),
            Standing::Committed | Standing::Published => Ok(false),
            Standing::Unseen => Err(OutputError::Unseen(self.log.place().to_string())),
            Standing::Overtaken(other) => Err(self.overtaken(other)),
            Standing::Withdrawn => Err(self.log.failed(io::Error::new(
                io::ErrorKind::Interrupted,
                "it was cancelled, or its parts were removed, or another file has taken its name",
            ))),
        }
    }

    fn overtaken(&self, by: &Author) -> OutputError {
        let since = if self.terms.writer.user.is_some() { "the job was submitted" } else { "this one began" };
        OutputError::Overtaken { path: self.log.place().to_string(), by: by.to_string(), since }
    }

    /// The error for a write that has failed. A later commit removes a draft's folders, and that is then the reason.
    fn explain(&self, cause: io::Error) -> OutputError {
        let reason = (cause.kind() == io::ErrorKind::NotFound).then(|| self.is_open().err()).flatten();
        reason.unwrap_or_else(|| self.log.failed(cause))
    }

    /// The folder of its pieces, as the index of a `.vrt` names it.
    pub fn path_of_pieces(&self) -> String {
        self.log.layout.path_of_pieces(self.id())
    }

    /// The folder of the draft that has a part, and the part's path from there.
    fn locate(&self, part: &Part) -> (Place, String) {
        let layout = &self.log.layout;
        match part {
            Part::File => (layout.draft(self.id()), format!("/{}/{STAGED}", self.source)),
            Part::Sidecar(suffix) => (layout.draft(self.id()), format!("/{}/{STAGED}{suffix}", self.source)),
            Part::Inner(path) => (layout.draft(self.id()), format!("/{SHARED}/{STAGED}/{path}")),
            Part::InPlace(area, path) => (layout.folder(*area, self.id()), format!("/{path}")),
        }
    }

    pub(crate) fn place_of(&self, part: &Part) -> Place {
        let (folder, path) = self.locate(part);
        suffixed(&folder, &path)
    }

    /// Makes the folder for a part and its like. No other machine makes any, so none brings back one that was removed.
    pub fn make_room_for(&self, part: &Part) -> Result<(), OutputError> {
        self.has_begun.store(true, SeqCst);
        let (folder, path) = self.locate(part);
        let (within, _) = path.rsplit_once('/').expect("it begins with a slash");
        self.log.storage.make_folder(&folder, within).map_err(|cause| self.explain(cause))
    }

    /// Has the chunks among these parts [placed](crate::placing) from now on, by all who get its [ticket](Draft::ticket), if
    /// they are many and that is safe.
    pub fn take_free_names(&mut self, parts: &[Part], metadata: impl FnOnce() -> Metadata) -> Result<(), OutputError> {
        let chunk = parts.iter().filter_map(Part::inner_suffix).nth(MANY - 1);
        if let Some(chunk) = chunk.filter(|_| self.log.storage.placing().is_some()) {
            let names = self.log.grant_names(&self.claim, &chunk, &metadata());
            self.claim.free_names = names.map_err(|cause| self.log.failed(cause))?;
        }
        Ok(())
    }

    /// Has a thread find out which conditions its store heeds, so that the commit need not wait for that.
    pub fn probe_meanwhile(&self) {
        let (storage, pulse) = (self.log.storage.clone(), Pulse::current());
        if matches!(self.log.place(), Place::Url(_)) {
            // If this fails, the commit tries again.
            let probe = move || pulse.during(|| drop(storage.obstacles(&Files::new(), &Metadata::new())));
            let _ = std::thread::Builder::new().name("probes".into()).spawn(probe);
        }
    }

    /// Writes a part of this size. It does no harm if another try has done so.
    pub fn put(&self, part: &Part, content: &mut dyn Read, size: u64) -> Result<(), OutputError> {
        if !self.write(|| self.log.storage.put(self.id(), &self.place_of(part), content, size))? {
            // That try may have been another release's, and its bytes stay.
            self.receipts.lock().unwrap().heads.remove(&part.suffix());
        }
        Ok(())
    }

    /// Makes a write, and takes it back if it has come too late for whoever has cleared up after the claim.
    pub(crate) fn write<T>(&self, write: impl FnOnce() -> io::Result<T>) -> Result<T, OutputError> {
        let began = Instant::now();
        let written = write().map_err(|cause| self.explain(cause))?;
        if matches!(self.log.place(), Place::Url(_)) && began.elapsed() >= LATE_WRITES {
            // One look serves all writes that ended before it began. A slow store must not get more requests for being slow.
            let (ended, mut open_at) = (Instant::now(), self.open_at.lock().unwrap());
            if open_at.is_none_or(|looked| looked <= ended) {
                let (looked, (standing, state)) = (Instant::now(), self.trace()?);
                if matches!(standing, Standing::Overtaken(_)) || state.withdrawn.contains(&self.id().claim.number) {
                    let own = std::mem::take(&mut self.receipts.lock().unwrap().chunks);
                    self.log.take_back(&state, &self.claim, own);
                }
                if !matches!(standing, Standing::Open | Standing::Committed) {
                    self.discard(&state);
                }
                self.judge(&standing)?;
                *open_at = Some(looked);
            }
        }
        Ok(written)
    }

    /// [Puts](Draft::put) a chunk of a Zarr that is compressed by gzip.
    pub fn put_chunk(&self, path: String, content: Bytes) -> Result<(), OutputError> {
        let (storage, suffix) = (&self.log.storage, format!("/{path}"));
        let content = storage.sign(self.id(), content);
        if let Some((store, names)) = storage.placing().zip(self.claim.free_names.as_ref()) {
            let note = |file| self.receipts.lock().unwrap().chunks.insert(suffix.clone(), file);
            let is_placed = || {
                let has_been_written = store.place(names, &suffix, content.clone())?.map(note).is_some();
                Ok(has_been_written || store.has_placed(self.id().claim, names, &suffix)?)
            };
            if self.write(is_placed)? {
                return Ok(());
            }
        }
        self.put(&Part::Inner(path), &mut &*content, content.len() as u64)
    }

    /// Notes as much of an extra's beginning as its publisher [will want](Draft::heads).
    pub fn note_head(&self, part: &Part, head: &[u8]) {
        self.receipts.lock().unwrap().heads.insert(part.suffix(), Bytes::copy_from_slice(head));
    }

    /// The beginning of each of some extras. Of those that were stored without a receipt, it reads up to so many bytes.
    pub fn heads(&self, parts: &[Part], bytes_max: u64) -> Result<Vec<Bytes>, OutputError> {
        let (storage, failed) = (&self.log.storage, |cause| self.log.failed(cause));
        let mut known = self.receipts_for(parts).heads;
        let unknown = Vec::from_iter(parts.iter().filter(|part| !known.contains_key(&part.suffix())).cloned());
        // Some stores refuse a range that reaches beyond an object's end.
        let found = self.find(&unknown, Detail::Sizes).map_err(failed)?;
        let read = |(part, file): &(&Part, Option<Tagged>)| {
            let place = self.place_of(part);
            let size = file.as_ref().ok_or_else(|| io::Error::other(format!("its part {place} is missing")))?.size;
            let mut head = vec![0; size.min(bytes_max) as usize];
            storage.open(&place, head.len() as u64)?.read_exact(&mut head).map(|()| (part.suffix(), head.into()))
        };
        known.extend(each(storage.width(), unknown.iter().zip(found), read).map_err(failed)?);
        Ok(parts.iter().map(|part| known[&part.suffix()].clone()).collect())
    }

    /// The files at OUT, and which of them have been placed.
    fn look_at_out(&self, state: &State) -> io::Result<(Files, Placed)> {
        let found = self.log.storage.map(self.log.place(), Detail::Sizes)?;
        let receipts = self.receipts.lock().unwrap().chunks.clone();
        let placed = self.log.placed(state, &found, Some((self.id(), &receipts)))?;
        // So no signature is read twice.
        let recognised = placed.own.iter().map(|(part, suffix)| (part.clone(), found[suffix].clone()));
        self.receipts.lock().unwrap().chunks.extend(recognised);
        Ok((found, placed))
    }

    /// Takes a nameless file on OUT's disk as the version's only part. If the claim has ended, the commit will say how.
    pub fn adopt(&self, file: &Finished) -> Result<Contents, OutputError> {
        let (folder, path) = self.locate(&Part::File);
        let Place::Path(name) = suffixed(&folder, &path) else { return Err(self.log.unusable("it is no path")) };
        let link = || match file.link_as(&name) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(self.log.failed(error)),
            _ => Ok(()),
        };
        let linked = if self.standing()? == Standing::Open {
            self.make_room_for(&Part::File).and_then(|()| link())
        } else {
            Ok(())
        };
        if linked.is_err() && self.standing()? == Standing::Open {
            linked?;
        }
        let whole = Some(file.reopen().map_err(|cause| self.log.failed(cause))?);
        let mark = owner::identity(&self.place_of(&Part::File));
        Ok(Contents { parts: vec![Part::File], whole, mark, ..Contents::default() })
    }

    /// Says of each part whether it has been written, by any process.
    pub fn stored(&self, parts: &[Part]) -> Result<Vec<bool>, OutputError> {
        let placed = || {
            let state = || self.claim.free_names.as_ref().map(|_| self.log.trace(&self.claim)).transpose();
            match both(self.log.storage.width(), state, || self.load_receipts())? {
                (Some((_, state)), ()) => Ok(self.look_at_out(&state)?.1),
                _ => Ok(Placed::default()),
            }
        };
        let found = both(self.log.storage.width(), || self.find(parts, Detail::Sizes), placed);
        let (staged, placed) = found.map_err(|cause| self.log.failed(cause))?;
        Ok(parts.iter().zip(staged).map(|(part, file)| file.is_some() || part.name_among(&placed).is_some()).collect())
    }

    /// Looks for parts, with one listing for each folder. The `detail` is for pieces and extras.
    pub(crate) fn find(&self, parts: &[Part], detail: Detail) -> io::Result<Vec<Option<Tagged>>> {
        let mut folders = Vec::new();
        for part in parts {
            let detail = if let Part::InPlace(Area::Pieces | Area::Extras, _) = part { detail } else { Detail::Sizes };
            let folder = (self.locate(part).0, detail);
            folders.extend((!folders.contains(&folder)).then_some(folder));
        }
        let storage = &self.log.storage;
        let listings = each(storage.width(), &folders, |(folder, detail)| storage.files(folder, *detail))?;
        let look_up = |part| {
            let (folder, path) = self.locate(part);
            listings[folders.iter().position(|(listed, _)| *listed == folder).expect("it is listed")]
                .get(&path)
                .cloned()
        };
        Ok(parts.iter().map(look_up).collect())
    }

    /// Finishes the install, if it is committed, and says what has become of it then.
    pub fn finish(&self) -> Result<Standing, OutputError> {
        loop {
            match self.trace()? {
                (Standing::Committed, state) => {
                    drop(self.log.settle(state, self.installer()).map_err(|cause| self.log.uninstalled(cause))?)
                }
                (Standing::Published, state) => {
                    self.log.collect(&state);
                    return Ok(Standing::Published);
                }
                (standing, _) => return Ok(standing),
            }
        }
    }

    /// Makes sure that no process commits under its claim from now on, and removes the parts. If one has, it is
    /// [finished](Draft::finish) instead.
    pub fn withdraw(&self) -> Result<Standing, OutputError> {
        self.give_up()?;
        self.finish()
    }

    fn give_up(&self) -> Result<(), OutputError> {
        let state = loop {
            match self.trace()? {
                (Standing::Open, state) => {
                    let appended = self.log.append(Event::Withdrawal, state.without(self.id().claim));
                    if let Ok(state) = appended.map_err(|cause| self.log.failed(cause))? {
                        break state;
                    }
                }
                (Standing::Withdrawn | Standing::Overtaken(_), state) => break state,
                _ => return Ok(()),
            }
        };
        if let Place::Url(_) = self.log.place() {
            std::thread::sleep(LATE_WRITES);
        }
        self.unplace(&state);
        self.discard(&state);
        Ok(())
    }

    /// Its claim must be one that can never commit.
    fn unplace(&self, state: &State) {
        if self.claim.free_names.is_some() || state.placers.contains(&self.id().claim.number) {
            self.log.unplace(state, self.id().claim);
        }
    }

    /// Whether this process has tried to append its commit.
    pub(crate) fn may_be_committed(&self) -> bool {
        self.may_be_committed.load(SeqCst)
    }

    /// Removes what a writer has left that shares its claim with no other. If that fails, the next commit does it.
    pub fn abandon(&self) {
        // A full disk takes no record.
        if self.has_begun.load(SeqCst) && self.give_up().is_err() && !self.may_be_committed() {
            self.discard(&self.log.tail);
        }
    }

    /// Removes the folders of its claim that no version needs. What is left costs only room, until the next commit.
    fn discard(&self, state: &State) {
        let _ = self.log.discard_drafts(state, |draft| draft.claim == self.id().claim);
    }
}

impl Log {
    pub(crate) fn uninstalled(&self, cause: io::Error) -> OutputError {
        let fix = format!("the new version is committed, and `seamline versions {}` puts it in place", self.place());
        self.failed(io::Error::new(cause.kind(), format!("{cause}; {fix}")))
    }

    /// [Withdraws](Draft::withdraw) all claims that name this job, for one who does not have them. Says whether the job
    /// has published the current version.
    pub fn withdraw_claims_of(&self, job: &str) -> Result<bool, OutputError> {
        let failed = |cause| self.failed(cause);
        let is_the_jobs = |author: &Author| author.job.as_deref() == Some(job);
        let first = self.reread().map_err(failed)?.tail.last_claim().max(1);
        loop {
            let mut claims = Vec::new();
            let tail = self.follow(first, |record| {
                if matches!(&record.event, Event::Claim { author, .. } if is_the_jobs(author)) {
                    claims.push(record.state.at);
                }
            });
            let state = tail.map_err(failed)?.unwrap_or_default();
            claims.retain(|claim| claim.number > state.last_claim());
            if let Some(&open) = claims.iter().find(|claim| !state.withdrawn.contains(&claim.number)) {
                drop(self.append(Event::Withdrawal, state.without(open)).map_err(failed)?);
                continue;
            }
            if !claims.is_empty() && matches!(self.place(), Place::Url(_)) {
                std::thread::sleep(LATE_WRITES);
            }
            // What is left costs only room, until the next commit.
            let _ = self.discard_drafts(&state, |draft| claims.contains(&draft.claim));
            claims
                .iter()
                .filter(|it| state.placers.contains(&it.number))
                .for_each(|&claim| self.unplace(&state, claim));
            let is_committed = state.current.as_ref().is_some_and(|it| is_the_jobs(&it.author));
            if is_committed {
                Log { tail: state.into(), ..self.clone() }.finish_commit()?;
            }
            return Ok(is_committed);
        }
    }
}
