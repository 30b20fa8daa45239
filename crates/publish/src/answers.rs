//! The answers that a log has committed, and the steps of scripts that have committed them.
//!
//! A record lists only the latest. When that list is full, the next commit begins a new one, and names the record that has
//! the old one. So nothing is ever forgotten, and an answer is remembered by the very record that commits it.

use std::io::{self, ErrorKind};

use seamline_io::OutputError;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::log::Log;
use crate::state::{State, Version};
use crate::storage::each;

/// So many answers fill a list.
const PAGE: usize = if cfg!(test) { 3 } else { 32 };

/// A version records by this key the name of its answer, after that of its parent's if it is an update.
const NAMES: &str = "lineage";

/// By this one it records its [`Step`]. Releases before 0.7.0 did not.
const STEP: &str = "step";

/// What stays the same when a command is repeated.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Step {
    /// It has no key and no state folder, so each run is a new one.
    #[default]
    Once,
    /// It has this name, which is not empty.
    Named(String),
    /// The same for one that an earlier release began. Any of that release's commits may be its own.
    Inherited(String),
}

/// One commit.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Answer {
    /// The number of its record.
    pub(crate) commit: u64,
    /// It is empty if the version has none, or was lost before it was installed.
    pub name: String,
    /// It is empty for [`Step::Once`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    step: Option<String>,
}

/// What a record knows of all commits so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Answers {
    /// The records whose `latest` come before these, the oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pages: Vec<u64>,
    latest: Vec<Answer>,
}

impl Step {
    /// Adds it to what a commit records, with the names of its answer and of the one that it updates.
    pub fn record(&self, name: &str, parent: Option<&str>, about: &mut Value) {
        about[NAMES] = json!(Vec::from_iter(parent.into_iter().chain([name])));
        about[STEP] = match self {
            Step::Once => json!(""),
            Step::Named(step) | Step::Inherited(step) => json!(step),
        };
    }

    /// Whether it has made this commit.
    pub fn has_made(&self, answer: &Answer) -> bool {
        match (self, &answer.step) {
            (Step::Once, _) => false,
            (Step::Named(own) | Step::Inherited(own), Some(step)) => own == step,
            (_, None) => matches!(self, Step::Inherited(_)),
        }
    }
}

impl Answer {
    fn of(commit: u64, about: &Value) -> Answer {
        let name = names(about).last().unwrap_or_default().into();
        Answer { commit, name, step: about[STEP].as_str().map(String::from) }
    }

    /// Whether it only brings an earlier one back, and is no new step's.
    pub fn goes_back_to(&self, earlier: &Answer) -> bool {
        !self.name.is_empty()
            && self.name == earlier.name
            && (self.step == earlier.step || self.step.as_deref() == Some(""))
    }

    fn is_of_the_same_step(&self, other: &Answer) -> bool {
        self.step.as_deref().is_some_and(|step| !step.is_empty())
            && (&self.step, &self.name) == (&other.step, &other.name)
    }
}

fn names(about: &Value) -> impl Iterator<Item = &str> {
    about[NAMES].as_array().into_iter().flatten().filter_map(Value::as_str)
}

impl Version {
    /// The name of the answer that it shows.
    pub fn answer(&self) -> Option<&str> {
        names(&self.about).last()
    }

    /// Whether an update has made it.
    pub fn is_update(&self) -> bool {
        names(&self.about).count() > 1
    }
}

impl Answers {
    pub fn is_empty(&self) -> bool {
        self.latest.is_empty()
    }

    /// Takes back the answer of a commit whose version has never been shown.
    pub fn lose(&mut self, commit: u64) {
        if let Some(answer) = self.latest.last_mut().filter(|answer| answer.commit == commit) {
            *answer = Answer { commit, name: String::new(), step: Some(String::new()) };
        }
    }
}

impl Log {
    /// All that it has committed, the oldest first.
    pub fn answers(&self) -> Result<Vec<Answer>, OutputError> {
        self.answers_after(&self.tail, 0).map_err(|cause| self.failed(cause))
    }

    /// Those of a state whose commits come after a record.
    fn answers_after(&self, state: &State, number: u64) -> io::Result<Vec<Answer>> {
        let Answers { pages, latest } = self.completed_answers(state)?;
        let read = |&&page: &&u64| {
            let missing = || io::Error::other(format!("{} is missing", self.layout.record(page)));
            Ok(self.record(page)?.ok_or_else(missing)?.state.answers.latest)
        };
        let pages = each(self.storage.width(), pages.iter().filter(|&&page| page > number), read)?;
        Ok(pages.into_iter().flatten().chain(latest).filter(|answer| answer.commit > number).collect())
    }

    /// An earlier release lists no answers, and drops the list that it finds. Its records have the versions all the same.
    fn completed_answers(&self, state: &State) -> io::Result<Answers> {
        let (mut unlisted, mut state) = (Vec::new(), state.clone());
        while let Some(version) = state.current.take().filter(|_| state.answers.is_empty()) {
            let is_lost = !state.is_pending && version.stamps.is_none();
            unlisted.push(Answer::of(version.commit, if is_lost { &Value::Null } else { &version.about }));
            state = self.state_before(version.commit)?;
        }
        state.answers.latest.extend(unlisted.into_iter().rev());
        Ok(state.answers)
    }

    /// A record that is damaged or gone must not stop all later commits, so the one before it stands in.
    fn state_before(&self, number: u64) -> io::Result<State> {
        for number in (1..number).rev() {
            match self.record(number) {
                Ok(Some(record)) => return Ok(record.state),
                Err(error) if error.kind() != ErrorKind::InvalidData => return Err(error),
                _ => {}
            }
        }
        Ok(State::default())
    }

    /// Those after a commit that follows this state, and records this `about` its version.
    pub(crate) fn answers_with(&self, state: &State, about: &Value) -> io::Result<Answers> {
        let mut answers = self.completed_answers(state)?;
        if state.answers.latest.len() >= PAGE {
            answers.pages.push(state.at.number);
            answers.latest.clear();
        }
        answers.latest.push(Answer::of(state.at.number + 1, about));
        Ok(answers)
    }

    /// Whether another run of the same step has committed this answer after the record that a writer had `seen`, and has
    /// been replaced since.
    pub(crate) fn has_outlived(&self, state: &State, seen: u64, about: &Value) -> io::Result<bool> {
        if state.current.as_ref().is_none_or(|version| version.commit <= seen) {
            return Ok(false);
        }
        let (own, answers) = (Answer::of(0, about), self.answers_after(state, seen)?);
        let is_replaced = answers.last().is_some_and(|current| current.name != own.name);
        Ok(is_replaced && answers.iter().any(|answer| own.is_of_the_same_step(answer)))
    }
}
