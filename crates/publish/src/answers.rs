//! The answers that a log has committed, and the steps of scripts that have committed them.
//!
//! A record lists only the latest. When that list is full, the next commit begins a new one, and names the record that has
//! the old one. So nothing is ever forgotten, and an answer is remembered by the very record that commits it.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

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
    pub pages: Vec<u64>,
    pub latest: Vec<Answer>,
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
    pub(crate) fn of(commit: u64, about: &Value) -> Answer {
        let name = names(about).last().unwrap_or_default().into();
        Answer { commit, name, step: about[STEP].as_str().map(String::from) }
    }

    /// Whether it only brings an earlier one back, and is no new step's.
    pub fn goes_back_to(&self, earlier: &Answer) -> bool {
        !self.name.is_empty()
            && self.name == earlier.name
            && (self.step == earlier.step || self.step.as_deref() == Some(""))
    }

    pub(crate) fn is_of_the_same_step(&self, other: &Answer) -> bool {
        self.step.as_deref().is_some_and(|step| !step.is_empty())
            && (&self.step, &self.name) == (&other.step, &other.name)
    }
}

pub(crate) fn names(about: &Value) -> impl Iterator<Item = &str> {
    about[NAMES].as_array().into_iter().flatten().filter_map(Value::as_str)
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
