//! Puts old ledgers together from their parts, and makes today's of them.
//!
//! An old ledger is named by a job's id and a *nonce*, since the two sides of a recovery could each have a job under
//! one id. The loser then got another id, and the winner stayed where it was but was shown under a new one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use seamline_protocol::Users;
use seamline_protocol::stored::{self, Delta, KeyHash, Outcome, State, Tombstone, Watermark};

use crate::format4::{Fate, Header, InputError, JobId, Part, Publication, Round, RunId, SavedRound, Summary};
use crate::{Error, Format, by_names, format3, hash64, spec};

/// Whose copy of the ledgers is being converted.
#[derive(Clone, Copy)]
pub enum Holder {
    /// A node of a cluster. It may be behind, so its revisions give way to those of etcd.
    Mirror,
    /// etcd, or a `--state` folder. No job's lifetime counts from before this time of the cluster's clock.
    Authority { merged_at: Duration },
}

#[derive(Default)]
struct Parts {
    header: Option<Box<Header>>,
    rounds: BTreeMap<Round, SavedRound>,
    /// Each follows so many rounds.
    fates: Vec<(Round, Fate)>,
}

/// The parts that have been found so far, in any order.
pub struct Found {
    format: Format,
    parts: BTreeMap<(JobId, u32), Parts>,
}

struct Ledger {
    nonce: u32,
    header: Box<Header>,
    /// There are none if there is a summary.
    rounds: Vec<SavedRound>,
    fate: Fate,
}

/// Every job of one holder, by the id under which it was stored.
pub struct Ledgers {
    format: Format,
    jobs: BTreeMap<JobId, Ledger>,
    /// Each forgotten job, with those that it stands for if it is a page.
    forgotten: BTreeMap<JobId, Vec<JobId>>,
    /// The jobs that were split off an id, and whose logs or results may still be stored under it.
    heirs: BTreeMap<JobId, Vec<JobId>>,
}

impl Found {
    pub fn new(format: Format) -> Found {
        Found { format, parts: BTreeMap::new() }
    }

    pub fn add(&mut self, job: JobId, nonce: u32, part: &[u8]) -> Result<(), Error> {
        let parts = self.parts.entry((job, nonce)).or_default();
        match self.format.decode::<format3::Part, Part>(part)? {
            Part::Header(header) => parts.header = Some(header),
            Part::Round(round, saved) => _ = parts.rounds.insert(round, saved),
            Part::Fate(rounds, fate) => parts.fates.push((rounds, *fate)),
        }
        Ok(())
    }

    pub fn assemble(self) -> Ledgers {
        let (mut jobs, mut forgotten) = (BTreeMap::<_, Ledger>::new(), BTreeMap::<_, Vec<_>>::new());
        for ((job, nonce), parts) in self.parts {
            if let Some((_, fate)) = parts.fates.iter().find(|(_, fate)| fate.forgotten) {
                forgotten.insert(job, fate.marks.iter().map(|mark| mark.job).collect());
            } else if let Some(ledger) = Ledger::assemble(nonce, parts)
                && jobs.get(&job).is_none_or(|earlier| ledger.supersedes(earlier))
            {
                jobs.insert(job, ledger);
            }
        }
        for job in forgotten.keys().chain(forgotten.values().flatten()) {
            jobs.remove(job);
        }
        let mut heirs = BTreeMap::<_, Vec<_>>::new();
        for (job, former) in jobs.iter().filter_map(|(&job, it)| Some((job, it.header.former_id?))) {
            heirs.entry(former).or_default().push(job);
        }
        Ledgers { format: self.format, jobs, forgotten, heirs }
    }
}

impl Ledgers {
    /// The id by which clients know a job, unless it is not there or has lost to a rival.
    pub fn new_id(&self, job: JobId, nonce: u32) -> Option<JobId> {
        self.jobs.get(&job).filter(|it| it.nonce == nonce).map(|it| it.public_id(job))
    }

    /// The ids under which a run's log is to be kept, or its result after so many rounds.
    pub fn owners(&self, run: RunId, result_rounds: Option<Round>) -> Vec<JobId> {
        // A mirror may not have heard of the job yet, or of its last rounds.
        let own = self.jobs.get(&run.job).map_or(Some(run.job), |it| {
            let is_outgrown = result_rounds.is_some_and(|rounds| rounds < it.len());
            let is_rivals = it.fate.contested && run.attempt.wrapping_sub(it.nonce) > it.fate.rewinds;
            (!is_outgrown && !is_rivals).then(|| it.public_id(run.job))
        });
        let inherits = |heir: &&JobId| {
            let it = &self.jobs[heir];
            run.attempt == it.attempt(it.fate.caught_up) && result_rounds.is_none_or(|rounds| rounds == it.len())
        };
        self.heirs.get(&run.job).into_iter().flatten().filter(inherits).copied().chain(own).collect()
    }

    /// The name of each file that a job has published, and the user of the last such job.
    pub fn published(&self) -> BTreeMap<String, &str> {
        let published = self.jobs.values().filter(|it| matches!(it.fate.publication, Publication::Published(_)));
        let mut headers: Vec<_> = published.map(|it| &it.header).collect();
        headers.sort_by_key(|it| it.submitted);
        let files = headers.into_iter().map(|it| &it.submission).flat_map(|it| {
            it.output.iter().flat_map(|output| spec::paths_in(output)).map(|path| (path, it.claim.user.as_str()))
        });
        files.collect()
    }

    /// The old formats have no watermarks. This one counts the submissions, ends, forgettings and changes of the users.
    /// None of those is ever taken back, so a mirror with more of them than etcd shows that etcd has lost commits. So does
    /// one with as many, and with more rounds or steps of publications.
    pub fn watermark(&self, users: &Users) -> Watermark {
        let forgotten: BTreeSet<_> = self.forgotten.keys().chain(self.forgotten.values().flatten()).collect();
        let ended = self.jobs.values().filter(|it| it.is_done() || it.fate.cancelled || it.fate.failure.is_some());
        let changes = self.jobs.len() + ended.count() + 3 * forgotten.len() + users.rows().len();
        Watermark::converted(changes as u64, self.jobs.values().map(Ledger::progress).sum())
    }

    pub fn convert(&self, holder: Holder) -> Result<Vec<Delta>, Error> {
        // An old job's id is the hash of its key.
        let tombstone = |&job| Tombstone { job: seamline_protocol::JobId(job), key: KeyHash(job) };
        let forgotten = self.forgotten.iter().map(|(job, packed)| {
            let ledger = stored::Ledger::of_tombstone(tombstone(job), packed.iter().map(tombstone).collect());
            Ok(ledger.since(&Default::default()))
        });
        self.jobs.iter().map(|(&job, it)| it.convert(job, self.format, holder)).chain(forgotten).collect()
    }
}

impl Ledger {
    fn assemble(nonce: u32, Parts { header, mut rounds, mut fates }: Parts) -> Option<Ledger> {
        let rounds = (0..).map_while(|round| rounds.remove(&round)).collect();
        let mut ledger = Ledger { nonce, header: header?, rounds, fate: Fate::default() };
        fates.sort_by_key(|(_, fate)| archived_rounds(fate));
        for (follows, fate) in fates {
            if follows <= ledger.len() {
                ledger.merge(fate);
            }
        }
        Some(ledger)
    }

    fn merge(&mut self, other: Fate) {
        let is_later_summary =
            archived_rounds(&other) > archived_rounds(&self.fate) && archived_rounds(&other) >= Some(self.len());
        let fate = &mut self.fate;
        fate.caught_up = fate.caught_up.max(other.caught_up);
        if is_later_summary {
            (fate.summary, fate.caught_up) = (other.summary, other.caught_up);
            self.rounds.clear();
        }
        fate.cancelled |= other.cancelled;
        fate.contested |= other.contested;
        fate.failure = fate.failure.take().or(other.failure);
        fate.recovered = fate.recovered.max(other.recovered);
        fate.rewinds = fate.rewinds.max(other.rewinds);
        fate.publication = fate.publication.clone().max(other.publication);
        fate.ended_at = fate.ended_at.max(other.ended_at);
        fate.recomputed.extend(other.recomputed.into_iter().skip(fate.recomputed.len()));
    }

    fn len(&self) -> Round {
        archived_rounds(&self.fate).unwrap_or(self.rounds.len() as Round)
    }

    fn progress(&self) -> u64 {
        let steps = match self.fate.publication {
            Publication::Pending(_) => 0,
            Publication::Abandoning(_) => 1,
            Publication::Abandoned(_) => 2,
            Publication::Published(_) => 3,
        };
        u64::from(self.len()) + steps
    }

    /// Whether it takes the place of a rival with a smaller nonce. Of two for the same work, the longer counts.
    fn supersedes(&self, earlier: &Ledger) -> bool {
        let extent = |it: &Ledger| (it.len(), it.fate.summary.is_some());
        let fingerprint = self.header.fingerprint;
        fingerprint == 0 || fingerprint != earlier.header.fingerprint || extent(self) >= extent(earlier)
    }

    fn public_id(&self, job: JobId) -> JobId {
        let is_renamed = self.fate.contested && self.header.former_id.is_none();
        if is_renamed { hash64(format!("displaced {job:016x} {:08x}", self.nonce).as_bytes()) } else { job }
    }

    fn attempt(&self, rewinds: u32) -> u32 {
        self.nonce.wrapping_add(rewinds)
    }

    fn is_done(&self) -> bool {
        let last = self.fate.summary.as_ref().map_or(self.rounds.last(), |Summary { last, .. }| last.as_ref());
        last.is_some_and(|last| last.decision.ending.is_some())
    }

    fn convert(&self, job: JobId, format: Format, holder: Holder) -> Result<Delta, Error> {
        let Header { submission: old, plan, submitted, .. } = &*self.header;
        let model = old.title.split(" (was job ").next().unwrap_or_default();
        let spec = spec::convert(format, &old.spec, model).unwrap_or_else(|| old.spec.clone());
        let submission = seamline_protocol::Submission { spec, ..by_names(old)? };
        let mut parts = vec![stored::Part::Header(stored::Header::new(submission, by_names(plan)?, *submitted).into())];
        for (round, saved) in (0..).zip(&self.rounds) {
            parts.push(stored::Part::Round(round, Arc::new(by_names(saved)?)));
        }
        let mut state = self.state()?;
        if let Holder::Authority { merged_at } = holder {
            state.revision += 1;
            state.ended_at = state.ended_at.map(|time| time.max(merged_at));
            self.end_what_needs_its_engine(&mut state, format)?;
        }
        parts.push(stored::Part::State(self.rounds.len() as Round, state));
        Ok(Delta { job: seamline_protocol::JobId(self.public_id(job)), parts })
    }

    fn state(&self) -> Result<State, Error> {
        let fate = &self.fate;
        let mut failure: Option<_> = by_names(&fate.failure)?;
        let outcome = match () {
            () if self.is_done() => Outcome::Done,
            () if fate.cancelled => Outcome::Cancelled,
            () => failure.take().map_or(Outcome::Running, Outcome::Failed),
        };
        Ok(State {
            revision: 1,
            outcome,
            unrepeatable: failure,
            recovered: by_names(&fate.recovered)?,
            rewinds: self.attempt(fate.rewinds),
            caught_up: self.attempt(fate.caught_up),
            // No node could finish a run that is under way.
            given_up: if fate.rewinds > fate.caught_up { self.attempt(fate.rewinds) } else { 0 },
            publication: by_names(&fate.publication)?,
            ended_at: fate.ended_at,
            recomputed: by_names(&fate.recomputed)?,
            summary: by_names(&fate.summary)?,
            ..State::default()
        })
    }

    /// No build with the job's engine reads the new format, so to wait for one would be to wait for ever.
    fn end_what_needs_its_engine(&self, state: &mut State, format: Format) -> Result<(), Error> {
        let (submission, release) = (&self.header.submission, format.release());
        let again = "submit it again, under a new --key if it had one";
        if state.outcome == Outcome::Running {
            state.is_stranded = true;
            state.outcome = Outcome::Failed(by_names(&InputError::Invalid(format!(
                "Seamline {release} began this job, and no later release can go on with it. \
                 `seamline fetch` gives what it had saved; to have it finished, {again}"
            )))?);
            return Ok(());
        }
        if matches!(state.outcome, Outcome::Done | Outcome::Cancelled) {
            let why = format!("only Seamline {release} could run this job again; {again}");
            state.unrepeatable.get_or_insert(by_names(&InputError::Invalid(why))?);
        }
        if state.outcome == Outcome::Done
            && matches!(self.fate.publication, Publication::Pending(_))
            && submission.output.as_ref().is_some_and(|it| spec::needs_engine_to_publish(&submission.spec, it))
        {
            state.publication = seamline_protocol::Publication::Abandoning(Some(format!(
                "only Seamline {release} could compute this job's confidence. \
                 `seamline fetch` gives its labels; to have both published, {again}"
            )));
        }
        Ok(())
    }
}

fn archived_rounds(fate: &Fate) -> Option<Round> {
    fate.summary.as_ref().map(|summary| summary.rounds)
}
