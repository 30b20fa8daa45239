//! The options of a job that say how its model is read, for the Python package, which draws vector files on that model.

use std::ffi::OsString;

use clap::FromArgMatches;
use seamline_job::Reading;
use serde_json::{Map, Value};

use crate::failure::Failure;
use crate::keywords::Keywords;

/// Those among a job's keywords.
pub fn reading_in_keywords(keywords: Map<String, Value>) -> Result<Reading, Failure> {
    let mut keywords = Keywords::new(keywords);
    for repeatable in ["guide", "pins"] {
        keywords.take_repeats(repeatable)?;
    }
    keywords.take()
}

/// Those of a job's command line, without the program's name, as keywords.
pub fn reading_in_words(words: Vec<OsString>) -> Result<Value, Failure> {
    let refusal = |error: clap::Error| {
        let text = error.to_string();
        Failure::BadInput(text.lines().next().unwrap_or_default().trim_start_matches("error: ").into())
    };
    let matches = crate::interface().no_binary_name(true).try_get_matches_from(words).map_err(refusal)?;
    let flags = matches.subcommand().map_or(&matches, |(_, flags)| flags);
    let reading = Reading::from_arg_matches(flags).map_err(refusal)?;
    let mut keywords = serde_json::to_value(reading).map_err(|why| Failure::BadInput(why.to_string()))?;
    keywords.as_object_mut().expect("flags are named").retain(|_, value| !value.is_null());
    Ok(keywords)
}
