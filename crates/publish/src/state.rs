//! The rule of the log. Each record holds the whole state after it, so the last record is all that a writer needs.

use std::collections::{BTreeSet, HashSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::answers::Answers;

/// A deletion is tried again until so many later installs have let versions expire.
const EXPIRIES_MAX: usize = 4;

/// A number in a log. A log that is removed and begun again has another id, in which the old numbers mean nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub(crate) log: u32,
    pub(crate) number: u64,
}

impl Position {
    /// Whether both are of one log. Two readings of a log without records are not.
    pub fn is_in_log_of(self, other: Position) -> bool {
        self.log == other.log
    }
}

/// Who has written a version. A command has neither.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Author {
    /// The cluster's user.
    pub user: Option<String>,
    /// The id of the job.
    pub job: Option<String>,
}

/// Names the folders into which the parts of one version are written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct DraftId {
    pub claim: Position,
    /// Some bits of the claim's key. A copy of a log goes on with the same numbers, and may be copied back.
    pub key: u32,
    /// A writer may start again with other content, under the same claim.
    pub start: u32,
}

/// A [companion](crate::group), and its claim without the secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Reference {
    /// Its path or its URL.
    pub name: String,
    /// Whether that is from the map's folder, which may be moved, or mounted elsewhere.
    pub is_relative: bool,
    pub draft: DraftId,
    pub seen: Position,
}

/// Where the parts lie that an install does not move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Area {
    /// `OUT.pieces`, where the index of a `.vrt` finds them.
    Pieces,
    /// Beside the log, for what only we read.
    Extras,
    /// Beside the log, a second copy of each piece. It lets versions [share](crate::sharing) their pieces.
    Originals,
}

/// Such parts of one draft. Later versions may share them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Folder {
    /// Where it lies.
    pub area: Area,
    pub(crate) draft: DraftId,
    pub(crate) stamp: String,
    pub(crate) parts: usize,
    pub(crate) bytes: u64,
}

/// Recognises a map's files as they were written.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Stamps {
    pub map: String,
    /// Viewers write to the sidecar, which is no edit of the map.
    pub sidecar: Option<String>,
}

/// What one commit has published.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Version {
    /// Commits count from 1. Whatever was there before the first is version 0.
    pub number: u64,
    /// Who has written it.
    pub author: Author,
    /// Seconds since 1970 by its writer's clock. It is only shown.
    pub time: u64,
    /// What its writer wants later ones to know, such as its grid.
    pub about: serde_json::Value,
    /// Those of its own, and those that it shares with earlier versions.
    pub folders: Vec<Folder>,
    pub(crate) draft: DraftId,
    /// The number of its commit's record.
    pub(crate) commit: u64,
    /// Those of its files where they now lie. Once it is installed, it has none only if its parts were lost before that.
    pub(crate) stamps: Option<Stamps>,
    /// Whether it was brought back from files that are not known to be as we wrote them. Then it never expires.
    #[serde(default)]
    pub(crate) is_foreign: bool,
    /// The same for its `.aux.xml`.
    #[serde(default)]
    pub(crate) has_foreign_sidecar: bool,
    /// As in [`Contents`](crate::Contents).
    #[serde(default)]
    pub(crate) is_provisional: bool,
    #[serde(default)]
    pub(crate) mark: Option<String>,
    /// Only in format 3: if it has taken back a confidence whose map never came, the [rank](Version::rank) of that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) undoes: Option<u64>,
}

/// Names the folder in which an install keeps what it has found at OUT. No other log or copy of this one has that name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct KeptId {
    pub version: u64,
    /// That of the draft which has replaced it. Whatever else turns up at OUT during that install gets a random one.
    pub key: u32,
}

/// What an install has found at OUT.
pub(crate) enum Displaced {
    Nothing,
    /// The version before, as it was written. Its kept files have these stamps.
    Intact(Stamps),
    /// Anything else.
    Unknown,
}

/// `previous.rank <= current.rank <= current.claim < current.commit <= at.number`. Only an undo has the rank before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct State {
    pub at: Position,
    /// The number of whatever was at OUT before the first commit. It is 0 unless an earlier log has left kept versions.
    pub base: u64,
    pub current: Option<Version>,
    /// Whether that has yet to be installed.
    pub is_pending: bool,
    /// Until then, the version whose place it takes.
    pub replaced: Option<Version>,
    /// Whether its commit names [companions](crate::group) that nobody has yet found to be all in place.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_companions: bool,
    /// Whether its install may begin only with a record that finds OUT still free. Companions may take long, and a user's
    /// job must not move a file that has come meanwhile.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_a_free_name: bool,
    /// The version that the last install has replaced, if that was as we wrote it.
    pub previous: Option<Version>,
    /// Such versions before it that have yet to expire, the oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier: Vec<(KeptId, Version)>,
    /// How many of the last installs in a row were not [completed](State::completed).
    #[serde(default)]
    pub uncompleted: u64,
    /// The last versions that have expired, each with the number of the record that lists its files.
    #[serde(default)]
    pub expiries: Vec<(KeptId, u64)>,
    /// The versions that are kept until somebody removes them, with the numbers of their commits.
    pub retained: Vec<(KeptId, Option<u64>)>,
    /// The drafts whose folders something outside the log may name.
    pub pinned: BTreeSet<DraftId>,
    /// Claims above the rank of the current version, which must not commit from now on.
    pub withdrawn: BTreeSet<u64>,
    /// The claims that have been allowed to [place](crate::placing) chunks since the last commit.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub placers: BTreeSet<u64>,
    /// How many files each kept Zarr had. Its readers would take a chunk that is lost for nodata.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub file_counts: Vec<(KeptId, usize)>,
    #[serde(default, skip_serializing_if = "Answers::is_empty")]
    pub answers: Answers,
}

impl State {
    /// A log without records.
    pub fn empty(log: u32) -> State {
        State { at: Position { log, number: 0 }, ..State::default() }
    }

    /// The version that stops a writer who had read this position, if one does.
    pub fn overtaker(&self, seen: Position) -> Option<&Version> {
        self.current.as_ref().filter(|it| seen.log != self.at.log || it.rank() > seen.number)
    }

    /// After a claim, whose number is that of the new state.
    pub fn claimed(&self) -> State {
        State { at: Position { number: self.at.number + 1, ..self.at }, ..self.clone() }
    }

    /// After a claim has been given up.
    pub fn without(&self, claim: Position) -> State {
        let mut next = self.claimed();
        next.withdrawn.insert(claim.number);
        next
    }

    /// After an open claim has been allowed to place chunks, if it may be. `claims` are all since that of the current version.
    pub fn with_placer(&self, claim: u64, claims: &[u64]) -> Option<State> {
        let may_commit_first =
            |&other: &u64| self.last_claim() < other && other < claim && !self.withdrawn.contains(&other);
        let mut next = self.claimed();
        next.placers.insert(claim);
        (!self.is_pending && !claims.iter().any(may_commit_first)).then_some(next)
    }

    /// Whether the chunks that have been placed under a draft's claim are its own.
    pub fn is_placer(&self, draft: DraftId) -> bool {
        draft.start == 0 && self.placers.contains(&draft.claim.number)
    }

    /// After a commit by a writer who had read `seen`, if that is allowed.
    pub fn committed(&self, seen: Position, version: Version) -> Option<State> {
        let claim = version.draft.claim;
        if self.is_pending || self.overtaker(seen).is_some() || self.withdrawn.contains(&claim.number) {
            return None;
        }
        assert!(self.last_claim() < claim.number && claim <= self.at, "a commit follows its claim, and that its read");
        let mut next = self.claimed();
        let version = Version { number: self.version() + 1, commit: next.at.number, ..version };
        next.withdrawn.retain(|&other| other > version.rank());
        next.replaced = next.current.replace(version);
        next.is_pending = true;
        next.placers.clear();
        Some(next)
    }

    /// After an install, which by itself lets nothing expire. It has no `stamps` if the version's parts were gone.
    pub fn installed(&self, stamps: Option<Stamps>, displaced: Displaced) -> State {
        assert!(self.is_pending, "only a commit is installed");
        let earlier = self.spares().map(|(id, version)| (id, version.clone())).collect();
        let mut next = State { is_pending: false, replaced: None, previous: None, earlier, ..self.claimed() };
        next.needs_a_free_name = false;
        next.uncompleted = self.uncompleted.saturating_add(1);
        match (displaced, &self.replaced) {
            (Displaced::Intact(kept), Some(old)) => next.previous = Some(Version { stamps: Some(kept), ..old.clone() }),
            // Its index may have been given another name.
            (Displaced::Nothing, old) => next.pin(old.as_ref()),
            (_, old) => next.retain(self.current.as_ref().expect("there is a commit").displaces(), old.as_ref()),
        }
        let version = next.current.as_mut().expect("there is a commit");
        if stamps.is_none() {
            next.answers.lose(version.commit);
        }
        version.stamps = stamps;
        next
    }

    /// The same state, where the version's own writer has completed its install. Only that ends the time of any version:
    /// of those before the last other one that was completed. Each expires if it `is_unused`, and is else set aside.
    pub fn completed(mut self, mut is_unused: impl FnMut(KeptId, &Version) -> bool) -> State {
        let last_completed = self.version().saturating_sub(std::mem::take(&mut self.uncompleted));
        let versions = || self.spares().map(|(_, version)| version).chain(&self.current);
        let is_undone = |it: &Version| it.undoes.is_none() && versions().any(|later| later.undoes == Some(it.rank()));
        let last_converged = versions().filter(|it| !it.is_provisional && !is_undone(it)).map(|it| it.number).max();
        for (id, version) in Vec::from_iter(self.earlier.extract_if(.., |(id, _)| id.version < last_completed)) {
            if Some(version.number) != last_converged && !version.is_foreign && is_unused(id, &version) {
                self.expiries.insert(0, (id, self.at.number));
            } else {
                self.retain(id, Some(&version));
            }
        }
        self.expiries = self.expiries.chunk_by(|a, b| a.1 == b.1).take(EXPIRIES_MAX).flatten().copied().collect();
        self
    }

    /// The same state, which knows how many files its last install has kept.
    pub fn with_kept_files(mut self, count: usize) -> State {
        let ids = self.spares().map(|it| it.0).chain(self.retained.iter().map(|it| it.0));
        let ids = HashSet::<_>::from_iter(ids.chain(self.expiries.iter().map(|it| it.0)));
        self.file_counts.retain(|(id, _)| ids.contains(id));
        self.file_counts.extend(self.current.as_ref().filter(|_| count > 1).map(|it| (it.displaces(), count)));
        self
    }

    fn retain(&mut self, id: KeptId, version: Option<&Version>) {
        self.retained.push((id, version.map(|it| it.commit)));
        self.pin(version);
    }

    fn pin(&mut self, version: Option<&Version>) {
        self.pinned.extend(version.iter().flat_map(|it| &it.folders).map(|folder| folder.draft));
    }

    /// The number of the current version.
    pub fn version(&self) -> u64 {
        self.current.as_ref().map_or(self.base, |it| it.number)
    }

    pub fn last_claim(&self) -> u64 {
        self.current.as_ref().map_or(0, Version::rank)
    }

    /// Whether a draft will never be committed from now on.
    pub fn has_ended(&self, DraftId { claim, .. }: DraftId) -> bool {
        claim.log == self.at.log && (claim.number <= self.last_claim() || self.withdrawn.contains(&claim.number))
    }

    /// Whether anything needs a draft's [folder](Folder) in an area. Once nothing does, no later version can share it.
    pub fn needs(&self, area: Area, draft: DraftId) -> bool {
        let mut versions = self.spares().map(|(_, version)| version).chain(&self.replaced).chain(&self.current);
        self.pinned.contains(&draft) || versions.any(|version| version.has_folder(area, draft))
    }

    /// The kept versions that will expire in time, the oldest first, each with where it is kept.
    pub fn spares(&self) -> impl Iterator<Item = (KeptId, &Version)> {
        let successor = if self.is_pending { &self.replaced } else { &self.current };
        let previous = successor.as_ref().map(Version::displaces).zip(self.previous.as_ref());
        self.earlier.iter().map(|(id, version)| (*id, version)).chain(previous)
    }
}

impl Version {
    /// Its place in the order of writers, which is the number of its claim unless it is an undo.
    fn rank(&self) -> u64 {
        self.undoes.unwrap_or(self.draft.claim.number)
    }

    pub(crate) fn has_folder(&self, area: Area, draft: DraftId) -> bool {
        self.folders.iter().any(|folder| folder.area == area && folder.draft == draft)
    }

    /// Where its install keeps the map that it finds.
    pub(crate) fn displaces(&self) -> KeptId {
        KeptId { version: self.number - 1, key: self.draft.key }
    }
}

impl fmt::Display for KeptId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}-{:08x}", self.version, self.key)
    }
}

impl fmt::Display for DraftId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:08x}-{}-{:08x}-{}", self.claim.log, self.claim.number, self.key, self.start)
    }
}

impl DraftId {
    /// Whether it is of the claim with this key.
    pub fn has_key(self, key: &str) -> bool {
        key.starts_with(&format!("{:08x}", self.key))
    }

    /// The one that is displayed like this.
    pub fn parse(name: &str) -> Option<DraftId> {
        let [log, number, key, start] = name.split('-').collect::<Vec<_>>()[..] else { return None };
        let claim = Position { log: u32::from_str_radix(log, 16).ok()?, number: number.parse().ok()? };
        Some(DraftId { claim, key: u32::from_str_radix(key, 16).ok()?, start: start.parse().ok()? })
            .filter(|id| id.to_string() == name)
    }
}

impl From<DraftId> for String {
    fn from(id: DraftId) -> String {
        id.to_string()
    }
}

impl TryFrom<String> for DraftId {
    type Error = &'static str;

    fn try_from(name: String) -> Result<DraftId, Self::Error> {
        DraftId::parse(&name).ok_or("that names no draft")
    }
}

impl fmt::Display for Author {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match (&self.job, &self.user) {
            (Some(job), Some(user)) => write!(out, "job {job} of {user}"),
            (Some(job), None) => write!(out, "job {job}"),
            (None, Some(user)) => write!(out, "a job of {user}"),
            (None, None) => write!(out, "a command"),
        }
    }
}
