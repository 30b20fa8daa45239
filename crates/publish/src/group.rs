//! Publishes several outputs by one commit.
//!
//! The first is the *map*. The others are its *companions*, such as a confidence. Each has a log of its own, which orders
//! its writers and keeps its versions, but only the map's log decides.
//!
//! 1. The writer makes sure that each companion could be committed, and leaves in its draft a *handover*: all that anybody
//!    needs in order to do that. So far nothing shows, and nobody is held up.
//! 2. It commits the map. That record names the companions' claims, and from then on none of them is withdrawn.
//! 3. Whoever installs the map first commits and installs each companion that has not been.
//!
//! So no companion shows unless its map is committed, and nothing is ever taken back. A writer who shares only a companion
//! needs no access to the map. If it commits there between steps 2 and 3, the rule of that log decides which version stays.
//!
//! A companion that cannot be reached does not stop the map's next writer, who may lack the rights or the mount. The map's log
//! then says that it [awaits companions](crate::state::State::awaits_companions), and step 3 can be repeated.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::Path;

use seamline_io::OutputError;
use seamline_store::Place;
use serde::{Deserialize, Serialize};

use crate::draft::{Contents, Draft, Objection, Occupant, Proposal, Published, Terms, Writer};
use crate::files;
use crate::log::{Claim, Event, Log, Standing};
use crate::state::{Position, Reference};
use crate::storage::Plan;
use crate::upkeep::Installer;

const HANDOVER: &str = "handover.json";

/// The drafts of all the outputs of one command or job.
pub struct Group {
    map: Draft,
    companions: Vec<Draft>,
}

/// It lies in the companion's own draft, so the map's log cannot say what is to be written in another folder.
#[derive(Serialize, Deserialize)]
struct Handover<C> {
    writer: Writer,
    overwrite: bool,
    source: String,
    contents: C,
    metadata: BTreeMap<String, Vec<u8>>,
    /// The map whose commit may name it.
    #[serde(default)]
    map: Option<Reference>,
}

/// What has become of each companion. One with an error will never be published.
type Outcomes = Vec<Result<Published, OutputError>>;

impl Group {
    /// The map comes first.
    pub fn new(drafts: impl IntoIterator<Item = Draft>) -> Group {
        let mut drafts = drafts.into_iter();
        let map = drafts.next().expect("there is a map");
        Group { map, companions: drafts.map(Draft::into_companion).collect() }
    }

    /// [Claims](Draft::claim) each of a group's outputs, whose logs were read in this order, the map's first.
    ///
    /// The map is claimed last. So a writer who may replace this map has seen all of these claims.
    pub fn claim<'a>(drafts: impl Iterator<Item = (Position, &'a mut Draft)>) -> Result<(), OutputError> {
        Vec::from_iter(drafts).into_iter().rev().try_for_each(|(seen, draft)| draft.claim(seen))
    }

    /// [Commits](Draft::commit) all the outputs or none, and installs them, the map last. The contents are in the order
    /// of the drafts, and `objection` is told the number of one.
    pub fn commit(
        &self,
        contents: &[&Contents],
        objection: &dyn Fn(usize, &Occupant) -> Result<(), OutputError>,
    ) -> Result<Vec<Published>, OutputError> {
        let Group { map, companions } = self;
        assert_eq!(contents.len(), 1 + companions.len(), "each output has its contents");
        let numbered = || (1..).zip(companions);
        loop {
            let mut proposals = Vec::new();
            let mut hand_over = || {
                let of_companion = |(number, draft): (_, &Draft)| {
                    draft.hand_over(map, contents[number], &|found| objection(number, found))
                };
                proposals = numbered().map(of_companion).collect::<Result<_, _>>()?;
                Ok(companions.iter().map(|companion| map.log.reference_to(companion)).collect())
            };
            let Some(own) = map.propose(contents[0], &|found| objection(0, found), &mut hand_over)? else { break };
            if !map.append(&own)? {
                continue;
            }
            let commit = |((number, draft), proposal): ((_, &Draft), _)| {
                draft.unless_hopeless(draft.commit_after_its_map(proposal, contents[number]))
            };
            let outcomes: Result<Outcomes, _> = numbered().zip(proposals).map(commit).collect();
            let outcomes = outcomes.map_err(|error| map.log.uninstalled(io::Error::other(error)))?;
            if let Some(published) = map.install(own)? {
                return Ok(std::iter::once(published).chain(self.conclude(outcomes)?).collect());
            }
        }
        let others = if companions.is_empty() {
            Vec::new()
        } else if let Standing::Overtaken(_) = map.standing()? {
            // A later writer has published the same answer, so each companion has its map already.
            let commit =
                |(number, draft): (_, &Draft)| draft.commit(contents[number], &|found| objection(number, found));
            self.conclude(numbered().map(commit).collect::<Result<Vec<_>, _>>()?.into_iter().map(Ok).collect())?
        } else {
            self.conclude(self.catch_up()?)?
        };
        Ok(std::iter::once(Published::default()).chain(others).collect())
    }

    /// Commits the companions that whoever has installed the map has had to leave out.
    fn catch_up(&self) -> Result<Outcomes, OutputError> {
        self.companions.iter().map(|draft| draft.unless_hopeless(draft.commit_from_handover())).collect()
    }

    /// Lets the companions' earlier versions expire, now that the map is in place. It fails if any has not come.
    fn conclude(&self, outcomes: Outcomes) -> Result<Vec<Published>, OutputError> {
        // What is left costs only room, until the next run.
        self.companions.iter().for_each(|draft| drop(draft.complete()));
        let explain = |(draft, outcome): (&Draft, Result<_, OutputError>)| {
            let without_it = |why| format!("{} is published without it, since {why}", self.map.log.place());
            outcome.map_err(|why| draft.log.failed(io::Error::other(without_it(why))))
        };
        self.companions.iter().zip(outcomes).map(explain).collect()
    }

    /// Of the standings of its outputs, the one that is furthest from being published. This writes nothing.
    pub fn standing(&self) -> Result<Standing, OutputError> {
        let progress = |standing: &Standing| match standing {
            Standing::Unseen => 0,
            Standing::Overtaken(_) => 1,
            Standing::Withdrawn => 2,
            Standing::Open => 3,
            Standing::Committed => 4,
            Standing::Published => 5,
        };
        let (own, others) = self.standings()?;
        Ok(std::iter::once(own).chain(others).min_by_key(progress).expect("there is a map"))
    }

    fn standings(&self) -> Result<(Standing, Vec<Standing>), OutputError> {
        Ok((self.map.standing()?, self.companions.iter().map(Draft::standing).collect::<Result<_, _>>()?))
    }

    /// Whether it is committed, and some output has yet to be put in place.
    pub fn awaits_install(&self) -> Result<bool, OutputError> {
        let (own, others) = self.standings()?;
        let is_due = |standing: &Standing| matches!(standing, Standing::Open | Standing::Committed);
        Ok(own == Standing::Committed || (own == Standing::Published && others.iter().any(is_due)))
    }

    /// Puts all its outputs in place if it is committed, and says whether it is.
    pub fn finish(&self) -> Result<bool, OutputError> {
        let is_published = self.map.finish()? == Standing::Published;
        if is_published {
            self.conclude(self.catch_up()?)?;
        }
        Ok(is_published)
    }

    /// [Withdraws](Draft::withdraw) all its claims, or else finishes all its outputs. It gives its standing then.
    pub fn withdraw(&self) -> Result<Standing, OutputError> {
        match self.map.withdraw()? {
            Standing::Published => drop(self.catch_up()?),
            // Another machine may see that it is committed.
            Standing::Unseen => {}
            _ => self.companions.iter().try_for_each(|draft| draft.withdraw().map(drop))?,
        }
        self.standing()
    }

    /// [Abandons](Draft::abandon) its drafts. The companions' stay unless the map is known to have no commit.
    pub fn abandon(&self) {
        self.map.abandon();
        let has_ended = || matches!(self.map.standing(), Ok(Standing::Withdrawn | Standing::Overtaken(_)));
        if !self.companions.is_empty() && (!self.map.may_be_committed() || has_ended()) {
            self.companions.iter().for_each(Draft::abandon);
        }
    }
}

impl Draft {
    fn into_companion(mut self) -> Draft {
        self.is_companion = true;
        self
    }

    fn place_of_handover(&self) -> Place {
        self.log.layout.draft(self.ticket().draft).join(HANDOVER)
    }

    /// Fails if its commit would. It gives `None` if that has been made.
    fn hand_over(
        &self,
        map: &Draft,
        contents: &Contents,
        objection: Objection,
    ) -> Result<Option<Proposal>, OutputError> {
        let Some(proposal) = self.propose(contents, objection, &mut || Ok(Vec::new()))? else { return Ok(None) };
        let handover = Handover {
            writer: self.terms.writer.clone(),
            overwrite: self.terms.overwrite,
            source: self.source.clone(),
            contents,
            metadata: contents.metadata.iter().map(|(suffix, content)| (suffix.clone(), content.to_vec())).collect(),
            map: Some(self.log.reference_to(map)),
        };
        let text = serde_json::to_vec(&handover).expect("it is JSON");
        let (draft, place) = (self.ticket().draft, self.place_of_handover());
        self.write(|| self.log.storage.put(draft, &place, &mut &*text, text.len() as u64))?;
        Ok(Some(proposal))
    }

    /// Whatever has turned up at its output since the map's commit is set aside, as it is by any install.
    fn commit_after_its_map(&self, proposal: Option<Proposal>, contents: &Contents) -> Result<Published, OutputError> {
        let commit = || {
            if let Some(proposal) = proposal
                && self.append(&proposal)?
                && let Some(published) = self.install(proposal)?
            {
                return Ok(published);
            }
            self.commit(contents, &|_| Ok(()))
        };
        commit().map_err(|error| self.tell_if_lasting(error, contents))
    }

    /// The same for one who does not have its contents.
    fn commit_from_handover(&self) -> Result<Published, OutputError> {
        // In this order, since the handover goes once another process has published it.
        let text = self.log.storage.read(&self.place_of_handover()).map_err(|cause| self.log.failed(cause))?;
        if !self.judge(&self.finish()?).map_err(|error| self.tell_if_lasting(error, &Contents::default()))? {
            return Ok(Published::default());
        }
        let handover = text.and_then(|text| serde_json::from_slice(&text).ok()).filter(Handover::is_sound);
        let Handover { writer, overwrite, source, mut contents, metadata, .. } =
            handover.ok_or_else(|| self.log.unusable("the parts of its new version have been removed"))?;
        // Its folder may be mounted elsewhere here.
        contents.original.iter_mut().for_each(|it| it.place = self.log.layout.kept(it.place.file_name()));
        let mut draft = self.clone();
        (draft.terms, draft.source) = (Terms { writer, overwrite }, source);
        let metadata = metadata.into_iter().map(|(suffix, content)| (suffix, content.into())).collect();
        draft.commit_after_its_map(None, &Contents { metadata, ..contents })
    }

    /// Makes a failure a refusal if no later try would do better.
    fn tell_if_lasting(&self, error: OutputError, contents: &Contents) -> OutputError {
        let has_lost_parts = || match self.standing() {
            Ok(Standing::Open) => self.stored(&contents.parts).is_ok_and(|stored| stored.contains(&false)),
            standing => matches!(standing, Ok(Standing::Withdrawn)),
        };
        match error {
            OutputError::Failed { cause, .. } if cause.kind() == ErrorKind::Unsupported || has_lost_parts() => {
                self.log.unusable(cause)
            }
            other => other,
        }
    }

    /// Its own writer gives up a companion that has been refused, so that a job can end. The inner error says why.
    fn unless_hopeless(
        &self,
        outcome: Result<Published, OutputError>,
    ) -> Result<Result<Published, OutputError>, OutputError> {
        match outcome {
            Err(why @ (OutputError::Overtaken { .. } | OutputError::Unusable(_))) => {
                Ok(if self.withdraw()? == Standing::Published { Ok(Published::default()) } else { Err(why) })
            }
            outcome => outcome.map(Ok),
        }
    }
}

impl Handover<Contents> {
    /// Its names become parts of paths, and must lead nowhere else.
    fn is_sound(&self) -> bool {
        self.metadata.keys().all(|suffix| files::is_suffix(suffix))
            && self.contents.parts.iter().all(|part| files::is_suffix(&part.suffix()))
            && self.contents.original.iter().all(|it| files::is_suffix(&format!("/{}", it.place.file_name())))
            && self.source.bytes().all(|byte| byte.is_ascii_alphanumeric())
    }
}

impl Log {
    fn reference_to(&self, companion: &Draft) -> Reference {
        let (whole, folder) = (companion.log.place().to_string(), self.place().parent().to_string());
        let within = whole.strip_prefix(folder.trim_end_matches('/')).and_then(|rest| rest.strip_prefix('/'));
        let Claim { draft, seen, .. } = *companion.ticket();
        Reference { name: within.unwrap_or(&whole).into(), is_relative: within.is_some(), draft, seen }
    }

    fn referred_to(&self, Reference { name, is_relative, .. }: &Reference) -> Result<Log, OutputError> {
        match if *is_relative { self.place().parent().join(name) } else { Place::Url(name.clone()) } {
            Place::Path(path) => Log::reached_by(&path, &self.systems),
            Place::Url(name) => Log::reached_by(name.as_ref(), &self.systems),
        }
    }

    /// Puts in place all that has been committed for an output, as a map or as another's companion. It is for one who builds
    /// on that output, which a killed writer's commit would otherwise replace later. It writes nothing if none is due.
    pub fn finish_commits_at(output: &Path) -> Result<(), OutputError> {
        let finish = |log: Log| {
            let (_, errors) = log.reread().map_err(|cause| log.refused(cause))?.finish_commit()?;
            errors.into_iter().next().map_or(Ok(()), Err)
        };
        let log = Log::unread(output)?;
        for map in log.maps_of_handovers().map_err(|cause| log.refused(cause))? {
            finish(log.referred_to(&map)?)?;
        }
        finish(log)
    }

    /// The same for the commits of other outputs only. One who may not read its drafts cannot write it, and finishes none.
    pub fn finish_commits_that_name_it(&self) -> Vec<OutputError> {
        let finish = |map: &Reference| {
            let log = self.referred_to(map)?;
            Ok(log.reread().map_err(|cause| log.refused(cause))?.finish_commit()?.1)
        };
        match self.maps_of_handovers() {
            Ok(maps) => maps.iter().flat_map(|map| finish(map).unwrap_or_else(|error| vec![error])).collect(),
            Err(cause) if cause.kind() == ErrorKind::PermissionDenied => Vec::new(),
            Err(cause) => vec![self.failed(cause)],
        }
    }

    /// The maps whose commits may name one of its drafts.
    fn maps_of_handovers(&self) -> io::Result<Vec<Reference>> {
        let mut maps = Vec::new();
        for draft in self.storage.entries(&self.layout.drafts())? {
            let text = self.storage.read(&self.layout.drafts().join(&draft).join(HANDOVER))?;
            let handover = text.and_then(|text| serde_json::from_slice::<Handover<Contents>>(&text).ok());
            maps.extend(handover.and_then(|handover| handover.map));
        }
        Ok(maps)
    }

    /// Commits and installs the companions that one of its commits names. It gives the errors of those that are still due.
    pub(crate) fn commit_companions(&self, plan: &Plan) -> Vec<OutputError> {
        let commit = |reference @ Reference { draft, seen, .. }: &Reference| {
            let mut companion = Draft::new(self.referred_to(reference)?, Terms::default()).into_companion();
            companion.resume(Claim { draft: *draft, seen: *seen, is_named_by_a_commit: true, ..Claim::default() });
            companion.commit_from_handover()
        };
        let errors = plan.companions.iter().filter_map(|reference| commit(reference).err());
        errors.filter(|error| !matches!(error, OutputError::Overtaken { .. })).collect()
    }

    /// Puts in place all the outputs of its last commit. It gives the reasons for those companions that it has had to leave out.
    pub fn finish_commit(&self) -> Result<(Log, Vec<OutputError>), OutputError> {
        let log = self.finish_as(Installer::Mender)?;
        let Some(version) = log.current().filter(|_| log.tail.awaits_companions) else { return Ok((log, Vec::new())) };
        let errors = log.commit_companions(&*log.plan_of(version).map_err(|cause| log.failed(cause))?);
        let mut next = log.tail.claimed();
        next.awaits_companions = false;
        // Without this record, the next one only has to look at them again.
        let tail = errors.is_empty().then(|| log.append(Event::Companions, next).ok()?.ok()).flatten();
        Ok((Log { tail: tail.map_or(log.tail.clone(), Into::into), ..log }, errors))
    }
}
