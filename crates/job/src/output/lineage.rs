//! Which answer a version shows, and from which answers updates have led to it.
//!
//! A repeated command goes by this to leave its outputs alone. To write them again would undo later updates, and would
//! make them a changed input of whatever reads them.

use std::collections::BTreeMap;

use seamline_io::OutputError;
use seamline_model::Rect;
use seamline_publish::{Log, Version};
use serde_json::{Value, json};

use super::draft::DATE;
use super::labels::is_unedited;
use super::{Destination, Layer, Written};
use crate::{About, Task};

/// A commit records by this key the names of the answers from the first map to its own.
const LINEAGE: &str = "lineage";

/// Every record of the log has them. Beyond so many, the earliest updates are left out.
const NAMES_MAX: usize = 128;

/// All that decides what a result's files show, but for its report. The names and versions of inputs are left out, since
/// an upload's job does not depend on them.
pub(super) struct Question(Value);

impl Question {
    pub fn new(task: &Task, model: &About, window: Option<Rect>) -> Question {
        Question(json!([task, model.map.legend, model.map.georef, window]))
    }

    fn name_of_answer(&self, report: &Value) -> Value {
        let fields = report.as_object().into_iter().flatten().filter(|(key, _)| *key != "event" && *key != "stats");
        let text = json!([self.0, BTreeMap::from_iter(fields)]).to_string();
        format!("{:.16}", blake3::hash(text.as_bytes()).to_hex()).into()
    }

    /// Adds the answer with this report to what a commit records, after those that the commit of its `parent` has.
    pub fn record_answer(&self, report: &Value, parent: Option<&Value>, about: &mut Value) {
        let mut names = parent.map_or(&[][..], lineage).to_vec();
        if names.len() >= NAMES_MAX {
            names.remove(1);
        }
        names.push(self.name_of_answer(report));
        about[LINEAGE] = names.into();
    }

    /// The version in a log from which the answer with this report follows, if it is an update of the `parent`'s answer.
    ///
    /// The update of a series is whole by itself, so it may replace any other map, but for another update of that parent.
    pub fn predecessor(&self, report: &Value, parent: &str, log: &Log) -> Result<Option<Version>, OutputError> {
        let Some(version) = log.current() else { return Ok(None) };
        let names = lineage(&version.about);
        if names.last().is_some_and(|last| last == parent || *last == self.name_of_answer(report)) {
            return Ok(Some(version.clone()));
        } else if names.iter().any(|name| name == parent) {
            let (path, by) = (log.place().to_string(), version.author.to_string());
            return Err(OutputError::Overtaken { path, by, since: "this update began" });
        }
        Ok(None)
    }
}

fn lineage(about: &Value) -> &[Value] {
    about[LINEAGE].as_array().map_or(&[], Vec::as_slice)
}

/// That of the version whose commit has recorded this.
pub(crate) fn name_of_last_answer(about: &Value) -> Option<&str> {
    lineage(about).last()?.as_str()
}

/// The files of an answer that need not be written again.
pub struct InPlace {
    /// Their names, for people.
    pub files: String,
    /// OUT, which is no longer this answer's file if it has been updated.
    pub written: Written,
    /// Whether updates have made another map of the answer.
    pub is_updated: bool,
}

impl Destination {
    /// Its files, if each shows this answer or an update that descends from it. It is an error if the answer could be
    /// written only by undoing such an update.
    pub fn holds_answer(&self, task: &Task, model: &About, report: &Value) -> Result<Option<InPlace>, OutputError> {
        let name = Question::new(task, model, self.window).name_of_answer(report);
        let mut found: Option<InPlace> = None;
        for Layer { path, measure, part, .. } in self.layers() {
            let (log, date) = (Log::read(&path)?, json!(part.and_then(|part| part.name(&model.map))));
            let shows_it = |about: &Value| {
                lineage(about).contains(&name) && about["measure"] == json!(measure) && about[DATE] == date
            };
            let version = match log.current().filter(|version| shows_it(&version.about)).map(|_| log.parent()) {
                // Some of its files have been removed.
                None | Some(Err(OutputError::Unusable(_))) => None,
                Some(version) => version?.filter(|current| shows_it(&current.version.about)),
            };
            let place = log.place().to_string();
            match (version, &mut found) {
                (Some(current), Some(out)) if is_unedited(&current)? => out.files += &format!(" and {place}"),
                (Some(current), None) if is_unedited(&current)? => {
                    let about = &current.version.about;
                    let is_updated = lineage(about).last() != Some(&name);
                    let own = if is_updated { &Value::Null } else { about };
                    found = Some(InPlace { written: Written::of_raster(place.clone(), own), files: place, is_updated });
                }
                (_, Some(InPlace { is_updated: true, .. })) => {
                    return Err(OutputError::Unusable(format!(
                        "{place} is not this job's, and to write it would undo the updates of {} since that job; \
                         leave it out, or to start afresh give a new --key or --state",
                        self.path.display()
                    )));
                }
                _ => return Ok(None),
            }
        }
        Ok(found)
    }
}
