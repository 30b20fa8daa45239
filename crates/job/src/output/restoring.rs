//! Brings back an earlier version. The maps of a series come back together, since only then do they keep its rules.

use seamline_io::OutputError;
use seamline_publish::{Kept, Listed, Log, Version};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::revision::RUN;

/// The commit of each file of a series records its [`Siblings`] by this key.
const SERIES: &str = "series";

/// All files of a series, by their paths from the folder that has them all. That may be moved, or mounted elsewhere.
#[derive(Default, Serialize, Deserialize)]
struct Siblings {
    paths: Vec<String>,
    /// The number of the file that records this.
    own: usize,
}

/// Adds the places of all files of a series to what the commit of one of them records.
pub(super) fn record_series(places: &[String], own: usize, about: &mut Value) {
    let folders = places[0].match_indices('/').map(|(at, _)| &places[0][..=at]);
    let shared = folders.take_while(|folder| places.iter().all(|place| place.starts_with(folder))).last().unwrap_or("");
    about[SERIES] = json!(Siblings { paths: places.iter().map(|place| place[shared.len()..].into()).collect(), own });
}

/// Those of the series that a version in this log belongs to. There are none if it is of none.
fn places_of(log: &Log, version: Option<&Version>) -> Vec<String> {
    let Siblings { paths, own } =
        version.and_then(|it| Siblings::deserialize(&it.about[SERIES]).ok()).unwrap_or_default();
    let place = log.place().to_string();
    let levels = paths.get(own).map_or(0, |path| path.split('/').count());
    let shared = place.rmatch_indices('/').nth(levels.saturating_sub(1)).map_or("", |(at, _)| &place[..=at]);
    let place_of = |(number, path): (usize, &String)| match number == own {
        true => place.clone(),
        // Its map of change may lie in another store.
        false if path.starts_with('/') || path.contains("://") => path.clone(),
        false => format!("{shared}{path}"),
    };
    paths.iter().enumerate().map(place_of).collect()
}

/// Publishes a kept version again. It gives the places of the files that were written with those which it has replaced,
/// but not with the kept one, and so stay as they are.
pub fn restore(log: &Log, kept: &Listed) -> Result<Vec<String>, OutputError> {
    let places = places_of(log, kept.version.as_ref());
    let Some(run) = kept.version.as_ref().map(|version| &version.about[RUN]).filter(|_| !places.is_empty()) else {
        return log.restore(kept).map(|_| others_of(log, &[log.place().to_string()]));
    };
    places.iter().try_for_each(|place| Log::finish_commits_at(place.as_ref()))?;
    let (mut all, mut staying) = (Vec::new(), Vec::new());
    for place in &places {
        let (is_asked_for, other) = (*place == log.place().to_string(), Log::read(place.as_ref())?);
        let mut versions = other.versions().map_err(|cause| OutputError::Failed { path: place.clone(), cause })?;
        versions.retain(|it| it.version.as_ref().is_some_and(|version| version.about[RUN] == *run));
        versions.retain(|it| !is_asked_for || it.place == kept.place);
        let Some(found) = versions.into_iter().max_by_key(|it| (it.kept == Kept::Current, it.kept == Kept::Previous))
        else {
            return Err(OutputError::Unusable(format!(
                "{} is one date of a series, and {place} no longer has the version that goes with it; label the series \
                 again, or copy {} by hand",
                log.place(),
                kept.place
            )));
        };
        if found.kept != Kept::Current {
            staying.extend(others_of(&other, &places));
            all.push((other, found));
        }
    }
    Log::restore_together(&Vec::from_iter(all.iter().map(|(log, kept)| (log, kept))))?;
    staying.sort();
    staying.dedup();
    Ok(staying)
}

/// The files that were written with a log's current version, but for the `restored` ones.
fn others_of(log: &Log, restored: &[String]) -> Vec<String> {
    places_of(log, log.current()).into_iter().filter(|place| !restored.contains(place)).collect()
}
