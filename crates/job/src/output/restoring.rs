//! Brings back an earlier version. The maps of a series come back together, since only then do they keep its rules.

use seamline_io::OutputError;
use seamline_publish::{Kept, Listed, Log, Version};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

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
}

/// Adds the places of all files of a series to what the commit of one of them records.
pub(super) fn record_series(places: &[String], own: usize, about: &mut Value) {
    let folders = places[0].match_indices('/').map(|(at, _)| &places[0][..=at]);
    let shared = folders.take_while(|folder| places.iter().all(|place| place.starts_with(folder))).last().unwrap_or("");
    about[SERIES] = json!(Siblings { paths: places.iter().map(|place| place[shared.len()..].into()).collect(), own });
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
                true => (path.clone(), here == own),
                false => ([folder, way_down].concat().join("/"), here.ends_with(way_up)),
            };
            if is_member { &mut places.members } else { &mut places.outsiders }.push(found);
        }
        places
    }
}

/// Those of the series that a version in this log belongs to. There are none if it is of none.
fn places_of(log: &Log, version: Option<&Version>) -> Places {
    let siblings = version.and_then(|it| Siblings::deserialize(&it.about[SERIES]).ok());
    siblings.unwrap_or_default().seen_from(&log.place().to_string())
}

/// Publishes a kept version again. It gives the places of the files that were written with those which it has replaced,
/// but not with the kept one, and so stay as they are.
pub fn restore(log: &Log, kept: &Listed) -> Result<Vec<String>, OutputError> {
    let Places { members: places, outsiders } = places_of(log, kept.version.as_ref());
    let Some(run) = kept.version.as_ref().map(|version| &version.about[RUN]).filter(|_| !places.is_empty()) else {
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
    Log::restore_together(&Vec::from_iter(all.iter().map(|(log, kept)| (log, kept))))?;
    staying.sort();
    staying.dedup();
    Ok(staying)
}

/// The files that were written with a log's current version, but for the `restored` ones.
fn others_of(log: &Log, restored: &[String]) -> Vec<String> {
    let Places { members, outsiders } = places_of(log, log.current());
    members.into_iter().chain(outsiders).filter(|place| !restored.contains(place)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seen_from(place: &str, written: &[&str]) -> [Vec<String>; 2] {
        let mut about = json!({});
        record_series(&Vec::from_iter(written.iter().map(|&it| it.to_owned())), 0, &mut about);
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
