//! What a user says of a series: its dates' inputs and names, and which guide and which pins belong to each.

use std::path::Path;

use clap::{ArgMatches, Command};
use seamline_model::InputError;
use seamline_series::DATES_MAX;
use serde::{Deserialize, Serialize};

/// In the name of a file, this stands for the name of a date.
pub const DATE: &str = "{date}";

const NAME_BYTES_MAX: usize = 100;

/// The part of [`Reading`](crate::Reading) that makes a series of a MODEL.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default)]
pub struct SeriesReading {
    /// The inputs of the dates after MODEL, oldest first.
    #[arg(skip)]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub later: Vec<String>,

    /// What the dates of a series are called, oldest first [default: each input's name without its ending]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', hide = true)]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub dates: Vec<String>,

    // Off by default, since later dates can then mend no mistake of the earlier ones. Turn it on to add a date to maps that
    // have been delivered. See journal/a-series-is-a-list-of-maps.md.
    /// Keep the maps at OUT as they are up to this date of the series, and write only the later ones
    #[arg(long, value_name = "NAME", hide = true)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hold: Option<String>,

    /// The name of the maps that are held, with [`DATE`] in it.
    #[arg(skip)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub held_maps: Option<String>,

    /// The flags that were repeated.
    #[command(flatten)]
    #[serde(skip_serializing_if = "Repeated::is_empty")]
    pub repeated: Repeated,
}

/// All values of `--guide` and of `--pins`, where there are several. The flags themselves are declared for one map.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Repeated {
    /// Those of `--guide`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub guides: Vec<String>,
    /// Those of `--pins`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub pins: Vec<String>,
}

impl Repeated {
    fn is_empty(&self) -> bool {
        *self == Repeated::default()
    }
}

impl clap::FromArgMatches for Repeated {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Repeated, clap::Error> {
        let values = |flag| {
            let all = Vec::from_iter(matches.get_many::<String>(flag).into_iter().flatten().cloned());
            if all.len() > 1 { all } else { Vec::new() }
        };
        Ok(Repeated { guides: values("guide"), pins: values("pins") })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Repeated::from_arg_matches(matches).map(|new| *self = new)
    }
}

impl clap::Args for Repeated {
    fn augment_args(command: Command) -> Command {
        command
    }

    fn augment_args_for_update(command: Command) -> Command {
        command
    }
}

impl SeriesReading {
    /// Whether MODEL is the first of several dates.
    pub fn is_series(&self) -> bool {
        !self.later.is_empty()
    }

    /// Refuses what would have no effect on a single date.
    pub(super) fn check_unused(&self) -> Result<(), InputError> {
        let given = [
            ("--dates names the dates of a series", &self.dates[..]),
            ("--hold is for a series", self.hold.as_slice()),
            ("--guide cannot be used multiple times, unless in a series", &self.repeated.guides),
            ("--pins cannot be used multiple times, unless in a series", &self.repeated.pins),
        ];
        match given.into_iter().find(|(_, values)| !values.is_empty()) {
            Some((why, _)) => Err(InputError::Invalid(format!("{why}; give `label` an input for each date"))),
            None => Ok(()),
        }
    }

    /// The inputs of all dates.
    pub(super) fn inputs<'a>(&'a self, first: &'a str) -> Vec<&'a str> {
        std::iter::once(first).chain(self.later.iter().map(String::as_str)).collect()
    }

    /// The number and the name of each date of a series that is not held. `first` is MODEL.
    pub fn written(&self, first: &str) -> Result<Vec<(usize, String)>, InputError> {
        let Some(names) = self.is_series().then(|| self.names(first)).transpose()? else { return Ok(Vec::new()) };
        let held = self.held(&names)?;
        Ok(names.into_iter().enumerate().skip(held).collect())
    }

    /// The name of the map of each date that is held. `first` is MODEL.
    pub fn maps_held(&self, first: &str) -> Result<Vec<String>, InputError> {
        let Some(pattern) = self.held_maps.as_ref().filter(|_| self.is_series()) else { return Ok(Vec::new()) };
        let names = self.names(first)?;
        Ok(names[..self.held(&names)?].iter().map(|name| pattern.replace(DATE, name)).collect())
    }

    /// How many of these dates are held.
    pub(super) fn held(&self, names: &[String]) -> Result<usize, InputError> {
        let Some(last) = &self.hold else { return Ok(0) };
        let earlier = &names[..names.len() - 1];
        earlier.iter().position(|name| name == last).map(|date| date + 1).ok_or_else(|| {
            InputError::Invalid(format!("--hold takes a date before the last: one of {}", earlier.join(", ")))
        })
    }

    /// The name of each date of a series.
    pub(super) fn names(&self, first: &str) -> Result<Vec<String>, InputError> {
        let inputs = self.inputs(first);
        let stem = |input: &&str| Path::new(input).file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let names = match self.dates.len() {
            0 => inputs.iter().map(stem).collect(),
            count if count == inputs.len() => Vec::from_iter(self.dates.iter().map(|name| name.trim().to_owned())),
            count => {
                let why = format!("--dates has {count} names for {} inputs; give one for each", inputs.len());
                return Err(InputError::Invalid(why));
            }
        };
        check_names(&names).map(|()| names)
    }
}

/// Each must be fit to be a part of a file's name.
pub(crate) fn check_names(names: &[String]) -> Result<(), InputError> {
    let invalid =
        |why: String| Err(InputError::Invalid(format!("{why}; name the dates with --dates, as in 2023,2024")));
    if !(2..=DATES_MAX).contains(&names.len()) {
        return Err(InputError::Invalid(format!("a series has 2 to {DATES_MAX} dates, and not {}", names.len())));
    }
    for (date, name) in names.iter().enumerate() {
        let is_odd = |letter: char| letter.is_control() || "/\\*?{}=".contains(letter);
        if name.len() > NAME_BYTES_MAX || name.contains(is_odd) || name.trim_matches('.').is_empty() {
            return invalid(format!("{name:?} cannot be the name of a date"));
        }
        if names[..date].iter().any(|earlier| earlier.eq_ignore_ascii_case(name)) {
            return invalid(format!("two dates are called {name:?}"));
        }
    }
    Ok(())
}

/// The file that each date takes from the values of a flag. Those are one file for all dates, in which [`DATE`] may stand
/// for their names, or one for each date, or `NAME=FILE` for some of them.
pub fn by_date(flag: &str, values: &[String], names: &[String]) -> Result<Vec<Option<String>>, InputError> {
    check_names(names)?;
    let named = |value: &String| {
        let (name, file) = value.split_once('=')?;
        Some((names.iter().position(|other| other == name)?, file.to_owned()))
    };
    let (keyed, mut files) = (Vec::from_iter(values.iter().filter_map(named)), vec![None; names.len()]);
    let (dates, first) = (names.len(), &names[0]);
    let misfit = || {
        InputError::Invalid(format!(
            "--{flag} does not say which file belongs to which date; give one for all dates, one for each of the \
             {dates}, or at most one for a date as in {first}=FILE"
        ))
    };
    match values {
        _ if keyed.len() == values.len() => keyed
            .into_iter()
            .try_for_each(|(date, file)| files[date].replace(file).map_or(Ok(()), |_| Err(misfit())))?,
        [only] => files.fill(Some(only.clone())),
        all if keyed.is_empty() && all.len() == dates => files = all.iter().cloned().map(Some).collect(),
        _ => return Err(misfit()),
    }
    Ok(files.into_iter().zip(names).map(|(file, name)| file.map(|file| file.replace(DATE, name))).collect())
}
