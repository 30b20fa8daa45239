//! Options that are given by name and value, as Python's keywords are.
//!
//! Each group of options is declared once, as a struct from which clap makes flags and serde makes keywords. The flag
//! `--max-rounds` and the keyword `max_rounds` are one field.

use std::fmt::Display;
use std::str::FromStr;

use clap::{Args, Command};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value, json};

use crate::failure::Failure;

/// How alike a wrong keyword and a right one must be for the right one to be suggested.
const LIKENESS_MIN: f64 = 0.7;

/// The keywords of one call.
pub(crate) struct Keywords {
    unread: Map<String, Value>,
    known: Vec<String>,
}

impl Keywords {
    pub fn new(given: Map<String, Value>) -> Keywords {
        Keywords { unread: given, known: Vec::new() }
    }

    /// Reads the keywords that belong to one group of options.
    pub fn take<Group: Args + DeserializeOwned>(&mut self) -> Result<Group, Failure> {
        let mut own = Map::new();
        for option in Group::augment_args(Command::new("")).get_arguments() {
            let name = option.get_id().to_string();
            if let Some(value) = self.unread.remove(&name) {
                // JSON has no NaN and no infinity. They arrive as null, which would mean the default.
                if value.is_null() {
                    return Err(Failure::BadInput(format!("{name}= must be a finite number")));
                }
                // Serde does not say which field is wrong, so each is tried by itself first.
                Group::deserialize(json!({&name: value}))
                    .map_err(|why| Failure::BadInput(format!("{name}= will not do: {why}")))?;
                own.insert(name.clone(), value);
            }
            self.known.push(name);
        }
        Group::deserialize(own).map_err(|why| Failure::BadInput(why.to_string()))
    }

    /// The values of a keyword that has a list of several, as if its flag had been repeated. The first stays to be read.
    pub fn take_repeats(&mut self, name: &str) -> Result<Vec<String>, Failure> {
        let Some(list) = self.unread.get_mut(name).filter(|value| value.is_array()) else { return Ok(Vec::new()) };
        let all = Vec::<String>::deserialize(&*list)
            .map_err(|why| Failure::BadInput(format!("{name}= will not do: {why}")))?;
        *list = json!(all.first().ok_or_else(|| Failure::BadInput(format!("{name}= is empty")))?);
        Ok(if all.len() > 1 { all } else { Vec::new() })
    }

    /// Fails if a keyword belonged to no group.
    pub fn finish(self) -> Result<(), Failure> {
        let Some(unknown) = self.unread.keys().next() else { return Ok(()) };
        let likeness = |name: &String| strsim::jaro(name, unknown);
        let nearest = self.known.iter().max_by(|a, b| likeness(a).total_cmp(&likeness(b)));
        Err(Failure::BadInput(match nearest {
            Some(name) if likeness(name) >= LIKENESS_MIN => {
                format!("there is no keyword {unknown}=; did you mean {name}=?")
            }
            _ => format!("there is no keyword {unknown}="),
        }))
    }
}

/// Reads a keyword that may be a number, or a text such as `4GiB`, by the rules of its flag.
pub(crate) fn parsed<'de, D: Deserializer<'de>, T: FromStr<Err: Display>>(given: D) -> Result<Option<T>, D::Error> {
    let text = match Value::deserialize(given)? {
        Value::String(text) => text,
        other => other.to_string(),
    };
    text.parse().map(Some).map_err(D::Error::custom)
}
