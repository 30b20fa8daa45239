//! What a repeated step does with its outputs. That goes only by the [answers](Log::answers) which their logs have committed.
//!
//! To write an answer again would undo whatever has come since, and would make it a changed input of whatever reads it.

use std::collections::BTreeMap;

use seamline_io::OutputError;
use seamline_model::Rect;
use seamline_publish::{Answer, Log, Step, Version};
use serde_json::{Value, json};

use super::draft::DATE;
use super::labels::is_unedited;
use super::{Destination, Written};
use crate::{About, Task};

/// All that decides what a result's files show, but for its report. The names and versions of inputs are left out, since
/// an upload's job does not depend on them.
pub(super) struct Question(Value);

impl Question {
    pub fn new(task: &Task, model: &About, window: Option<Rect>) -> Question {
        Question(json!([task, model.map.legend, model.map.georef, window]))
    }

    pub fn name_of_answer(&self, report: &Value) -> String {
        let fields = report.as_object().into_iter().flatten().filter(|(key, _)| *key != "event" && *key != "stats");
        let text = json!([self.0, BTreeMap::from_iter(fields)]).to_string();
        format!("{:.16}", blake3::hash(text.as_bytes()).to_hex())
    }

    /// The version in a log from which the answer with this report follows, if it is an update of the `parent`'s answer.
    ///
    /// The update of a series is whole by itself, so it may replace any other map, but for a later update.
    pub fn predecessor(&self, report: &Value, parent: &str, log: &Log) -> Result<Option<Version>, OutputError> {
        let Some(version) = log.current() else { return Ok(None) };
        if version.answer().is_some_and(|name| name == parent || name == self.name_of_answer(report)) {
            return Ok(Some(version.clone()));
        } else if version.is_update() && log.answers()?.iter().any(|answer| answer.name == parent) {
            let (path, by) = (log.place().to_string(), version.author.to_string());
            return Err(OutputError::Overtaken { path, by, since: "this update began" });
        }
        Ok(None)
    }
}

/// The files of an answer that are not to be written again.
pub struct InPlace {
    /// Their names, for people.
    pub files: String,
    /// OUT, which is no longer this answer's file if it has been replaced.
    pub written: Written,
    /// Those of them that show a later map.
    pub replaced: Vec<String>,
}

/// What has become of a step's answer at one output.
enum Fate {
    /// It has never been committed there, or its files have been removed or spoilt.
    Missing,
    /// The version that has recorded this shows it.
    Shown(Value),
    /// A later map is there.
    Replaced,
    /// A map from before the step has been brought back.
    Undone,
}

/// Where a step has first committed the answer of this name. A restore commits it again, after maps that have followed it.
fn first_commit(answers: &[Answer], step: &Step, name: &str) -> Option<usize> {
    answers.iter().position(|answer| step.has_made(answer) && answer.name == name)
}

/// Whether a step has committed any answer but that of this name.
fn has_others_of(answers: &[Answer], step: &Step, name: &str) -> bool {
    answers.iter().any(|answer| step.has_made(answer) && answer.name != name)
}

fn fate(log: &Log, step: &Step, name: &str, role: [Value; 2]) -> Result<Fate, OutputError> {
    if first_commit(&log.answers()?, step, name).is_none() {
        return Ok(Fate::Missing);
    }
    // Its writer may have been killed before all its outputs were in place.
    let (log, _) = log.finish_commit()?;
    let answers = log.answers()?;
    let (Some(own), Some(current)) = (first_commit(&answers, step, name), answers.last()) else {
        return Ok(Fate::Missing);
    };
    if current.name != name {
        let has_gone_back = answers[..own].iter().any(|earlier| current.goes_back_to(earlier));
        return Ok(match log.has_map()? {
            false => Fate::Missing,
            true if has_gone_back => Fate::Undone,
            true => Fate::Replaced,
        });
    }
    let shown = match log.parent() {
        // Some of its files have been removed.
        Err(OutputError::Unusable(_)) => None,
        shown => shown?.filter(|it| [&it.version.about["measure"], &it.version.about[DATE]] == role.each_ref()),
    };
    Ok(match shown {
        Some(shown) if is_unedited(&shown)? => Fate::Shown(shown.version.about),
        _ => Fate::Missing,
    })
}

impl Destination {
    /// Whether a step has committed any answer at any of its outputs.
    pub fn knows(&self, step: &Step) -> Result<bool, OutputError> {
        self.has_answers(|answers| has_others_of(answers, step, ""))
    }

    /// Whether the log of any of its outputs has such answers.
    fn has_answers(&self, are_such: impl Fn(&[Answer]) -> bool) -> Result<bool, OutputError> {
        for layer in self.layers() {
            if are_such(&Log::read(&layer.path)?.answers()?) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Its files, if the step has committed this answer at each. It is an error if the answer is wanted at one of them, and
    /// could be written only by undoing what has come since at another.
    pub fn committed(
        &self,
        step: &Step,
        (task, model, report): (&Task, &About, &Value),
    ) -> Result<Option<InPlace>, OutputError> {
        if *step == Step::Once {
            return Ok(None);
        }
        let name = Question::new(task, model, self.window).name_of_answer(report);
        let mut fates = Vec::new();
        for layer in self.layers() {
            let role = [json!(layer.measure), json!(layer.part.and_then(|part| part.name(&model.map)))];
            let log = Log::read(&layer.path)?;
            fates.push((log.place().to_string(), fate(&log, step, &name, role)?));
        }
        let places = |is_wanted: fn(&Fate) -> bool| {
            Vec::from_iter(fates.iter().filter(|(_, fate)| is_wanted(fate)).map(|(place, _)| place.clone()))
        };
        let (missing, replaced) =
            (places(|fate| matches!(fate, Fate::Missing)), places(|fate| matches!(fate, Fate::Replaced)));
        if let Some(place) = places(|fate| matches!(fate, Fate::Undone)).first() {
            return Err(OutputError::Unusable(format!(
                "this job has written {place} already, and an earlier map has been put back there since; to do the step \
                 again, give a new --key or --state"
            )));
        }
        let undoes_pins = report["update"]["undone_tiles"].as_u64() > Some(0);
        let undoes_later_work = |answers: &[Answer]| {
            has_others_of(answers, step, &name) && (undoes_pins || !answers.last().is_some_and(|it| step.has_made(it)))
        };
        match (missing.first(), replaced.first()) {
            (Some(missing), Some(replaced)) => Err(OutputError::Unusable(format!(
                "{missing} is not this job's, and to write it would undo the updates of {replaced} since that job; \
                 leave it out, or to start afresh give a new --key or --state"
            ))),
            // On a cluster without the job of its key, an old update has been planned anew, with its old inputs and pins.
            (Some(out), None) if task.is_update() && self.has_answers(undoes_later_work)? => {
                Err(OutputError::Unusable(format!(
                    "an earlier job with this key has written {out}, and this one would undo corrections or replace a later \
                     map there; if that is meant, give a new --key"
                )))
            }
            (Some(_), None) => Ok(None),
            (None, _) => {
                let (out, fate) = &fates[0];
                let own = if let Fate::Shown(about) = fate { about } else { &Value::Null };
                let (files, written) = (places(|_| true).join(" and "), Written::of_raster(out.clone(), own));
                Ok(Some(InPlace { files, written, replaced }))
            }
        }
    }

    /// Refuses to fetch a step's answer a second time, over the updates that have been made since the first.
    pub fn check_not_updated(
        &self,
        step: &Step,
        (task, model, report): (&Task, &About, &Value),
    ) -> Result<(), OutputError> {
        // An update replaces only its parent anyway.
        if self.overwrite || task.is_update() {
            return Ok(());
        }
        let (Step::Named(own) | Step::Inherited(own)) = step else { return Ok(()) };
        // An earlier release may have written the answer, and has recorded no step with it.
        let step = &Step::Inherited(own.clone());
        let name = Question::new(task, model, self.window).name_of_answer(report);
        for layer in self.layers() {
            let log = Log::read(&layer.path)?;
            if log.current().is_some_and(Version::is_update)
                && first_commit(&log.answers()?, step, &name).is_some()
                && log.has_map()?
            {
                return Err(log.unusable(
                    "it has had this job's answer, and has been updated since; name another output, or give \
                     --overwrite to undo the updates",
                ));
            }
        }
        Ok(())
    }
}
