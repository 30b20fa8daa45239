//! What is shown of a job besides its state. It is fixed when the job is submitted.

use std::num::NonZero;

use seamline_job::{Goal, Settings, Spec};
use seamline_model::Tiling;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Error, JobId, JobRequest};

const NAME_CHARACTERS_MAX: usize = 80;

/// A longer setting, such as a weight for each class, is cut short, since every list of jobs carries it.
const SETTING_CHARACTERS_MAX: usize = 200;

/// What tells a job from the others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default)]
pub struct Description {
    /// What its user calls it. Several jobs may have one name.
    pub name: Option<String>,
    /// The key that it was submitted with.
    pub key: String,
    /// How long after it has ended the cluster forgets it.
    #[schema(value_type = Option<u64>)]
    pub forget_after_seconds: Option<NonZero<u64>>,
    /// What is wanted of the model.
    #[schema(value_type = String)]
    pub goal: Goal,
    /// How the model is read, and every setting that decides the answer, with the defaults filled in.
    #[schema(value_type = Object)]
    pub settings: Settings,
    /// If the model is a grid, its size and its tiles.
    #[schema(value_type = Option<Object>)]
    pub grid: Option<Tiling>,
}

impl Description {
    pub(crate) fn new(request: &JobRequest, spec: &Spec) -> Result<Description, Error> {
        if let Some(name) = &request.name {
            check_name(name)?;
        }
        // A task is written as {"label_grid": {its settings}}.
        let task = json!(spec.task);
        let config = task.as_object().and_then(|kinds| kinds.values().next());
        let reading = json!(request.reading);
        let all = [Some(&reading), config].into_iter().flatten().filter_map(Value::as_object).flatten();
        let settings = all.filter(|(_, value)| !value.is_null()).map(|(key, value)| (key.clone(), shortened(value)));
        Ok(Description {
            name: request.name.clone(),
            key: request.key.clone(),
            forget_after_seconds: request.forget_after_seconds,
            goal: request.goal,
            settings: settings.collect(),
            grid: spec.task.tiling(&spec.source.about()),
        })
    }
}

fn check_name(name: &str) -> Result<(), Error> {
    if !(1..=NAME_CHARACTERS_MAX).contains(&name.chars().count()) || name.chars().any(char::is_control) {
        return Err(Error::Invalid(format!("a job's name must have 1 to {NAME_CHARACTERS_MAX} printable characters")));
    }
    if name.parse::<JobId>().is_ok() {
        return Err(Error::Invalid(format!("the name {name} would be taken for a job's id; choose another")));
    }
    Ok(())
}

fn shortened(value: &Value) -> Value {
    let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    match text.char_indices().nth(SETTING_CHARACTERS_MAX) {
        Some((end, _)) => format!("{}...", &text[..end]).into(),
        None => value.clone(),
    }
}
