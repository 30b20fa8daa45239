//! Reads and extends a log's list of [answers](crate::answers).

use std::io::{self, ErrorKind};

use seamline_io::OutputError;
use serde_json::Value;

use crate::answers::{Answer, Answers, names};
use crate::log::Log;
use crate::state::{State, Version};
use crate::storage::each;

/// So many answers fill a list.
const PAGE: usize = if cfg!(test) { 3 } else { 32 };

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
