//! The files of a series: an ordinary map for each date, of which the oldest is OUT, and perhaps one of change.

use std::path::{Path, PathBuf};

use seamline_io::OutputError;
use seamline_model::{Label, Rect};
use seamline_raster::Legend;
use serde::{Deserialize, Serialize};

use super::{Destination, is_raster, is_url};
use crate::{About, DATE, Dates, Map};

/// What one of them shows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Part {
    /// The labels of the date with this number.
    Date(usize),
    /// When each pixel last changed, and from which class to which.
    Change,
}

impl Part {
    /// That of its date.
    pub(super) fn name(self, map: &Map) -> Option<String> {
        match self {
            Part::Date(date) => map.dates.as_ref()?.names.get(date).cloned(),
            Part::Change => None,
        }
    }

    /// The bands of a map of change.
    pub(super) fn bands_of_change() -> Legend {
        Legend::of_names(&["date", "from", "to"].map(String::from))
    }
}

impl Destination {
    /// The same with a path for each of these numbered dates, in the place of an OUT that has [`DATE`] in its name.
    pub fn for_dates(self, dates: &[(usize, String)]) -> Destination {
        let Some(pattern) = self.path.to_str().filter(|name| name.contains(DATE)).map(String::from) else {
            return self;
        };
        let mut paths = dates.iter().map(|(_, name)| pattern.replace(DATE, name).into());
        let Some(path) = paths.next() else { return self };
        Destination { path, date: Some(dates[0].0), later: paths.collect(), ..self }
    }

    /// The same for the dates of this model, if it has any.
    pub fn for_model(self, model: &About) -> Destination {
        self.for_dates(&model.map.dates.as_ref().map(Dates::written).unwrap_or_default())
    }

    /// Makes the folders on a disk that the maps of a series lack, since each date may have its own.
    pub fn make_folders(&self) {
        let maps = self.parts().filter(|(path, part)| matches!(part, Some(Part::Date(_))) && !is_url(path));
        // Whatever stands in the way is told when the map is claimed.
        maps.filter_map(|(path, _)| path.parent()).for_each(|folder| drop(std::fs::create_dir_all(folder)));
    }

    /// OUT and the other paths of a series, with what each shows of one.
    pub(super) fn parts(&self) -> impl Iterator<Item = (&PathBuf, Option<Part>)> {
        let maps = std::iter::once(&self.path).chain(&self.later).enumerate();
        let maps = maps.map(|(number, path)| (path, self.date.map(|first| Part::Date(first.saturating_add(number)))));
        maps.chain(self.change.iter().map(|path| (path, Some(Part::Change))))
    }

    /// Refuses a path too many or too few for the model's dates.
    pub(super) fn check_dates(&self, model: &About) -> Result<(), OutputError> {
        let refusal = |why: &str| Err(OutputError::Unusable(why.into()));
        let has_date = |path: &Path| path.to_string_lossy().contains(DATE);
        let Some(dates) = &model.map.dates else {
            if self.paths().any(has_date) {
                let fix = "give each date an input or a catalogue of its own";
                return refusal(&format!("{DATE} in the name of an output is for a series; {fix}"));
            }
            let is_dated = self.change.is_some() || self.date.is_some() || !self.later.is_empty();
            return if is_dated { refusal("--change is for a series; give an input for each date") } else { Ok(()) };
        };
        if self.date.is_none() && has_date(&self.path) {
            return refusal(
                "a request lists the maps of a series: the first as `path`, its number as `date`, and the rest as `later`",
            );
        }
        if self.date != Some(dates.held) || dates.held + 1 + self.later.len() != dates.names.len() {
            return refusal(&format!("a series has a map for each date, so OUT needs {DATE}, as in 'maps/{DATE}.tif'"));
        }
        if self.confidence.is_some() || self.trust_map.is_some() {
            return refusal("--confidence and --trust-map are for a single date; leave them out");
        }
        if self.later.iter().any(|path| is_raster(path) != self.is_raster()) {
            return refusal(
                "the maps of a series must all have one format; end OUT in .tif, .vrt, .zarr, .npy or .png",
            );
        }
        match self.change.as_deref() {
            Some(path) if !is_raster(path) || has_date(path) => {
                refusal("--change is one raster for all dates; give it a name such as change.tif")
            }
            _ => Ok(()),
        }
    }
}

impl Map {
    /// The three bands of a tile's change, pixel by pixel. A pixel that never changes has the date 0, and its class twice.
    /// A pixel has none if the maps do not bear them out, since a held one lacks its label.
    pub(super) fn decode_change(&self, output: &[u8], tile: Rect, hole: Option<Label>) -> Option<Vec<f32>> {
        let mut labels = self.decode_date(output, tile, 0)?;
        let mut last_changes = Vec::from_iter(labels.iter().map(|&label| (0, label)));
        for date in 1..self.dates.as_ref()?.names.len() {
            let earlier = std::mem::replace(&mut labels, self.decode_date(output, tile, date)?);
            for ((last, &from), &to) in last_changes.iter_mut().zip(&earlier).zip(&labels) {
                *last = if from == to { *last } else { (date as u8, from) };
            }
        }
        let codes = self.legend.code_table();
        let bands = |(((date, from), to), unlabeled): (((u8, Label), Label), usize)| match Some(to) == hole
            || usize::from(date.saturating_sub(1)) < unlabeled
        {
            true => [f32::NAN; 3],
            false => [date.into(), codes.code(from).into(), codes.code(to).into()],
        };
        Some(
            last_changes
                .into_iter()
                .zip(labels)
                .zip(self.decode_unlabeled_dates(output, tile)?)
                .flat_map(bands)
                .collect(),
        )
    }
}
