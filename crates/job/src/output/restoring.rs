//! Brings back an earlier version. The maps of a series come back together, since only then do they keep its rules.

use std::collections::BTreeSet;

use seamline_io::OutputError;
use seamline_publish::{Kept, Listed, Log, Version};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::dated::DatedLogs;
use super::draft::DATE;
use super::revision::RUN;

/// The commit of each file of a series records its [`Siblings`] by this key.
const SERIES: &str = "series";

/// A scheme, nothing and a bucket: the parts between the slashes of `s3://bucket`.
const URL_ROOT_PARTS: usize = 3;

/// All files of a series, by their paths from the folder that has them all. That may be moved, or mounted elsewhere.
#[derive(Default, Serialize, Deserialize)]
struct Siblings {
    paths: Vec<String>,
    /// The number of the file that records this.
    own: usize,
    /// The name of the date that was held before the first of them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    held: Option<String>,
}

/// Adds the places of all files of a series to what the commit of one of them records.
pub(super) fn record_series(places: &[String], own: usize, held: Option<&str>, about: &mut Value) {
    let folders = places[0].match_indices('/').map(|(at, _)| &places[0][..=at]);
    let shared = folders.take_while(|folder| places.iter().all(|place| place.starts_with(folder))).last().unwrap_or("");
    let paths = places.iter().map(|place| place[shared.len()..].into()).collect();
    about[SERIES] = json!(Siblings { paths, own, held: held.map(String::from) });
}

/// Where the files of a series are, as seen from one of them.
#[derive(Debug, Default, PartialEq)]
struct Places {
    /// That file, and those that have been moved or copied with it, if it has been.
    members: Vec<String>,
    /// The way to these leads out of a folder, or from a file, that has another name than it was written under. So they may
    /// belong to the series of which this is a copy.
    outsiders: Vec<String>,
}

impl Siblings {
    /// From the `place` where the file that records this now lies.
    fn seen_from(&self, place: &str) -> Places {
        let mut places = Places::default();
        let Some(own) = self.paths.get(self.own) else { return places };
        let (own, here) = (Vec::from_iter(own.split('/')), Vec::from_iter(place.split('/')));
        for (number, path) in self.paths.iter().enumerate() {
            let parts = Vec::from_iter(path.split('/'));
            let shared = own.iter().zip(&parts).take_while(|(own, other)| own == other).count();
            let (way_up, way_down) = (&own[shared..], &parts[shared..]);
            // A map of change may lie in another store, and then no folder has both.
            let is_elsewhere =
                if path.contains("://") { shared < URL_ROOT_PARTS } else { parts[0].is_empty() && shared == 0 };
            let folder = &here[..here.len().saturating_sub(way_up.len())];
            let (found, is_member) = match is_elsewhere {
                _ if number == self.own => (place.into(), true),
                true => (path.clone(), is_same_place(place, &own.join("/"))),
                false => {
                    ([folder, way_down].concat().join("/"), is_same_place(place, &[folder, way_up].concat().join("/")))
                }
            };
            if is_member { &mut places.members } else { &mut places.outsiders }.push(found);
        }
        places
    }
}

/// Whether two places are one, if only through links to folders. No file need be there.
fn is_same_place(one: &str, other: &str) -> bool {
    let resolved = |place: &str| {
        let path = Some(std::path::Path::new(place)).filter(|path| path.is_absolute())?;
        Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?))
    };
    one == other || resolved(one).is_some_and(|one| Some(one) == resolved(other))
}

/// Those of the series that a version in this log belongs to. There are none if it is of none.
fn places_of(log: &Log, version: Option<&Version>) -> Places {
    let siblings = version.and_then(|it| Siblings::deserialize(&it.about[SERIES]).ok());
    siblings.unwrap_or_default().seen_from(&log.place().to_string())
}

/// Finishes what a killed writer has committed for this output in the logs of others: that of its map, or those of the other
/// dates of its series. It gives the reasons for whatever it could not finish. The log may then be out of date.
pub fn finish_run(log: &Log) -> Vec<OutputError> {
    let mut errors = log.finish_commits_that_name_it();
    // A date that is in place already has no draft left that could lead to the commit.
    let others = places_of(log, log.current()).members.into_iter().filter(|place| *place != log.place().to_string());
    for other in others.map(|place| Log::read(place.as_ref())) {
        match other.and_then(|other| other.finish_commit()) {
            Ok((_, left_out)) => errors.extend(left_out),
            // Its folder has been removed.
            Err(OutputError::Unusable(_)) => {}
            Err(error) => errors.push(error),
        }
    }
    errors
}

/// Publishes a kept version again, with every date of its run that has been replaced. It gives the places of the files that were written with those which it has replaced,
/// but not with the kept one, and so stay as they are.
pub fn restore(log: &Log, kept: &Listed) -> Result<Vec<String>, OutputError> {
    let Places { members: places, outsiders } = places_of(log, kept.version.as_ref());
    let Some(run) = kept.version.as_ref().map(|version| &version.about[RUN]).filter(|_| !places.is_empty()) else {
        if kept.kept == Kept::Current {
            return Ok(Vec::new());
        }
        return log.restore(kept).map(|_| others_of(log, &[log.place().to_string()]));
    };
    for place in &outsiders {
        if Log::version_at(place.as_ref())?.is_some_and(|it| it.version.about.get(DATE).is_some()) {
            return Err(OutputError::Unusable(format!(
                "{} is one date of a series, and has been copied or renamed without {place}; put it back, or copy {} by hand",
                log.place(),
                kept.place
            )));
        }
    }
    places.iter().try_for_each(|place| Log::finish_commits_at(place.as_ref()))?;
    let (mut all, mut staying) = (Vec::new(), outsiders);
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
    if all.is_empty() {
        return Ok(Vec::new());
    }
    staying.extend(solved_against(&all)?.into_iter().filter(|place| !places.contains(place)));
    Log::restore_together(&Vec::from_iter(all.iter().map(|(log, kept)| (log, kept))))?;
    staying.sort();
    staying.dedup();
    Ok(staying)
}

/// The later dates whose run has held one of these. That run has written nothing to their logs, so it is found by their names.
fn solved_against(restored: &[(Log, Listed)]) -> Result<Vec<String>, OutputError> {
    let (mut dates, mut patterns) = (BTreeSet::new(), BTreeSet::new());
    for (log, version) in restored.iter().filter_map(|(log, kept)| Some((log, kept.version.as_ref()?))) {
        let (place, Some(date)) = (log.place().to_string(), version.about[DATE].as_str()) else { continue };
        let siblings = Siblings::deserialize(&version.about[SERIES]).unwrap_or_default();
        // The folder that has all dates is named after none.
        let own = siblings.paths.get(siblings.own).filter(|own| own.contains(date) && place.ends_with(*own));
        let start = own.map(|own| place.len() - own.len()).or_else(|| place.rfind(date));
        patterns.extend(start.map(|at| format!("{}{}", &place[..at], place[at..].replace(date, crate::DATE))));
        dates.insert(date);
    }
    let holds_one = |log: &Log| {
        let siblings = log.current().and_then(|version| Siblings::deserialize(&version.about[SERIES]).ok());
        siblings.and_then(|siblings| siblings.held).is_some_and(|held| dates.contains(&*held))
    };
    let mut later = Vec::new();
    for logs in patterns.iter().filter_map(|pattern| DatedLogs::now(pattern.as_ref())) {
        later.extend(logs?.into_logs().filter(holds_one).map(|log| log.place().to_string()));
    }
    Ok(later)
}

/// The files that were written with a log's current version, but for the `restored` ones.
fn others_of(log: &Log, restored: &[String]) -> Vec<String> {
    let Places { members, outsiders } = places_of(log, log.current());
    members.into_iter().chain(outsiders).filter(|place| !restored.iter().any(|it| is_same_place(it, place))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seen_from(place: &str, written: &[&str]) -> [Vec<String>; 2] {
        let mut about = json!({});
        record_series(&Vec::from_iter(written.iter().map(|&it| it.to_owned())), 0, None, &mut about);
        let Places { members, outsiders } = Siblings::deserialize(&about[SERIES]).unwrap().seen_from(place);
        [members, outsiders]
    }

    #[test]
    fn a_copy_has_only_the_files_that_were_copied_with_it() {
        for (root, change) in
            [("/a", "/a/c"), ("/a", "/b/c"), ("/a", "s3://b/c"), ("s3://a", "s3://b/c"), ("s3://a", "/b/c")]
        {
            let [first, second, copy, its_second] = ["m/1", "m/2", "t/1", "t/2"].map(|it| format!("{root}/{it}"));
            let written = [&first, &second, change];
            assert_eq!(seen_from(&first, &written), [&written[..], &[]]);
            assert_eq!(seen_from(&copy, &written), [&[&*copy, &its_second][..], &[change]]);
        }
        assert_eq!(seen_from("s3://b/x/m/1", &["/a/m/1", "/a/c"]), [&["s3://b/x/m/1", "s3://b/x/c"][..], &[]]);
        assert_eq!(seen_from("/a/copy", &["/a/1", "/a/2"]), [["/a/copy"], ["/a/2"]]);
    }
}
