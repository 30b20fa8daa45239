//! What an update cannot change, since every tile of the map rests on it.

use seamline_io::OutputError;
use seamline_publish::Log;
use serde_json::{Value, json};

use crate::output::Index;

/// These keys of a model's reading name its files or their versions, or are sampled from them, and so may change.
const INPUTS: [&str; 10] = [
    "input",
    "input_version",
    "like",
    "resampling",
    "guide_mean_square",
    "pins",
    "pins_digest",
    "aoi_digest",
    "aoi_version",
    "previous_digest",
];

/// These name files too, which may change but neither come nor go.
const LASTING_INPUTS: [&str; 3] = ["guide", "aoi", "previous"];

pub(super) fn refusal(log: &Log, why: impl std::fmt::Display) -> OutputError {
    OutputError::Unusable(format!("{} cannot be updated: {why}; leave out --update to label all of it", log.place()))
}

pub(super) fn no_proof(log: &Log) -> OutputError {
    refusal(
        log,
        "it carries no proof, or a damaged one. A picture has none, nor has a fetched window, \
         or a map of an earlier release",
    )
}

/// Refuses a `new` job that is not the `old` one's with other inputs.
pub(super) fn check_alike(log: &Log, old: &Index, new: &Index) -> Result<(), OutputError> {
    let size = |it: &Index| format!("{}x{} pixels of {} classes", it.shape.height, it.shape.width, it.shape.labels);
    if old.shape != new.shape {
        return Err(refusal(log, format_args!("its grid has {}, and the input has {}", size(old), size(new))));
    }
    if let Some(why) = old.map.georef.differs(&new.map.georef, old.shape.height, old.shape.width) {
        return Err(refusal(log, format_args!("the input is on another grid: {why}")));
    }
    let [before, now] = [old, new].map(|index| {
        let mut settings = index.map.reading.clone();
        settings.retain(|key, _| !INPUTS.contains(&key.as_str()));
        settings.extend([
            ("tile".into(), json!(index.tiling().edge())),
            ("tolerance".into(), json!(index.config.tolerance)),
        ]);
        settings.extend((!index.config.multipliers).then(|| ("no_multipliers".into(), json!(true))));
        settings
    });
    let differs = |key: &&String| match LASTING_INPUTS.contains(&key.as_str()) {
        true => before.contains_key(*key) != now.contains_key(*key),
        false => before.get(*key) != now.get(*key),
    };
    // A file that comes or goes changes other settings' defaults, and is the better reason.
    let keys = before.keys().chain(now.keys()).filter(differs);
    if let Some(key) = keys.min_by_key(|key| !LASTING_INPUTS.contains(&key.as_str()) && *key != "weights") {
        let [before, now] = [&before, &now].map(|settings| match (key.replace('_', "-"), settings.get(key)) {
            (flag, None) => format!("no --{flag}"),
            (flag, Some(Value::Bool(true))) => format!("--{flag}"),
            (flag, Some(Value::String(text))) => format!("--{flag} {text}"),
            (flag, Some(value)) => format!("--{flag} {value}"),
        });
        return Err(refusal(log, format_args!("it was made with {before}, and this job has {now}")));
    }
    let why = if old.map.legend != new.map.legend {
        "it was made with other classes, or another legend"
    } else if old.map.has_holes != new.map.has_holes {
        "only one of its grid and the input's can have pixels without data"
    } else if old.map.georef.transform.is_some() != new.map.georef.transform.is_some() {
        "only one of its grid and the input's has a georeference"
    } else {
        return Ok(());
    };
    Err(refusal(log, why))
}
