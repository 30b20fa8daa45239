//! Several dates of one place as one model. Each date is an ordinary map, and is described and read as one.

use std::collections::BTreeSet;
use std::sync::Arc;

use seamline_model::{Grid, InputError, Rect, Shape, power_of_two};
use seamline_raster::{Calibration, Coverage, Legend, Provenance, Target, side_by_side, unclouded};
use seamline_series::{Changes, LabelConfig, Series};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::dates::{DATE, SeriesReading, by_date, check_names};
use super::map::{MapModel, MapReading};
use crate::{About, Form, Goal, Ground, Map, Model, Opened, Reading, Settings};

/// In nats. See journal/a-series-is-a-list-of-maps.md.
const CHANGE_COST: f64 = 1.5;

/// So many dates in a store are described at a time.
const DESCRIBERS: usize = 4;

/// What a result keeps of a series.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dates {
    /// The name of each, oldest first.
    pub names: Vec<String>,
    /// The nats that a pixel pays for having another class than on the date before.
    pub change_cost: f64,
    /// So many of the first keep the maps that they have.
    pub held: usize,
}

/// A series.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SeriesModel {
    dates: Dates,
    maps: Vec<MapModel>,
}

impl Dates {
    /// The number and the name of each that is not held.
    pub fn written(&self) -> Vec<(usize, String)> {
        self.names.iter().cloned().enumerate().skip(self.held).collect()
    }

    fn check(&self) -> Result<(), InputError> {
        if !(0.0..=Legend::NATS_MAX.into()).contains(&self.change_cost) {
            let fix = format!("give nats from 0 to {}, such as {CHANGE_COST}", Legend::NATS_MAX);
            return Err(InputError::Invalid(format!("the change cost is {}; {fix}", self.change_cost)));
        }
        check_names(&self.names)
    }
}

impl About {
    /// The labeling of this series, of which these are the dates.
    pub fn series(&self, grids: Vec<Arc<dyn Grid>>, config: LabelConfig) -> Result<Series, InputError> {
        let no_series = || InputError::Invalid(format!("{} is not the series that its description says", self.name));
        let dates = self.map.dates.as_ref().filter(|it| it.names.len() == grids.len() && it.held < grids.len());
        let dates =
            dates.filter(|_| grids.iter().all(|grid| Some(grid.shape()) == self.shape())).ok_or_else(no_series)?;
        dates.check()?;
        Ok(Series::new(grids, self.changes()?, config)?.with_isa(seamline_io::chosen_isa()?))
    }

    /// What the steps between its dates cost, in the units of its grids. That is nothing unless it is a series.
    pub(crate) fn changes(&self) -> Result<Changes, InputError> {
        let Some((dates, Shape { labels, .. })) = self.map.dates.as_ref().zip(self.shape()) else {
            return Ok(Changes::default());
        };
        let mut forbidden = Vec::new();
        for (from, to) in self.map.legend.forbidden_steps() {
            // A description may come over the network.
            if from.max(to) >= labels {
                return Err(InputError::Invalid(format!("the legend has more classes than {}", self.name)));
            }
            forbidden.resize(labels * labels, false);
            forbidden[from * labels + to] = true;
        }
        let units_in_a_nat = power_of_two(self.fraction_bits.unwrap_or(0).min(63) as i32);
        Ok(Changes {
            cost: (dates.change_cost * units_in_a_nat) as u64,
            forbidden,
            unmasked: self.map.whole_dates.clone(),
        })
    }
}

impl Model {
    /// Gives each date of a series the calibration of an earlier state of its files.
    pub(crate) fn calibrate_dates(&mut self, calibrations: &[Calibration]) {
        if let Model::Series(series) = self {
            series.maps.iter_mut().zip(calibrations).for_each(|(map, &calibration)| map.calibrate(calibration));
        }
    }
}

impl SeriesModel {
    /// `first` is the input of the oldest date.
    pub(super) fn describe(
        first: &str,
        reading: &Reading,
        goal: Goal,
        settings: &Settings,
    ) -> Result<SeriesModel, InputError> {
        let Reading { series, map, .. } = reading;
        let invalid = |why: &str| Err(InputError::Invalid(why.into()));
        if goal != Goal::Label || reading.is_for_export {
            return invalid("only `label` takes a series of dates");
        }
        if map.previous.is_some() {
            return invalid("a series takes no --previous; make that date its first, and keep its map with --hold");
        }
        let (names, change_cost) = (series.names(first)?, map.change_cost.unwrap_or(CHANGE_COST));
        let dates = Dates { held: series.held(&names)?, names, change_cost };
        dates.check()?;
        let files = |flag, all: &[String], only: &Option<String>| {
            by_date(flag, if all.is_empty() { only.as_slice() } else { all }, &dates.names)
        };
        let guides = files("guide", &series.repeated.guides, &map.guide)?;
        let mut pins = files("pins", &series.repeated.pins, &map.pins)?;
        for (pins, name) in pins.iter_mut().zip(&dates.names[..dates.held]) {
            let Some(maps) = series.held_maps.as_ref().filter(|it| it.contains(DATE) && seamline_raster::is_raster(it))
            else {
                return invalid(&format!("--hold keeps the rasters at OUT; give one such as -o 'maps/{DATE}.tif'"));
            };
            if pins.replace(maps.replace(DATE, name)).is_some() {
                return invalid(&format!(
                    "{name} is held, so it takes no pins; give those of later dates as NAME=FILE"
                ));
            }
        }
        if guides.contains(&None) && guides.iter().any(Option::is_some) {
            return invalid("only some dates have a --guide; give one for all dates, or one for each");
        }
        let inputs = series.inputs(first);
        if let Some(other) = inputs.iter().find(|input| !is_raster(input) && reading.weights.is_none()) {
            return invalid(&format!("{other} is no raster, and each date of a series must be one"));
        }
        let shared = shared_grid(&inputs, map)?;
        let describe = |&date: &usize| {
            let mut own = Reading { series: SeriesReading::default(), ..reading.clone() };
            own.map.grid_of_series.clone_from(&shared);
            (own.map.guide, own.map.pins) = (guides[date].clone(), pins[date].clone());
            (own.map.change_cost, own.map.change_cost_in_series) = (None, Some(dates.change_cost));
            match Model::describe(inputs[date], &own, goal, settings)? {
                Model::Map(map) => Ok(*map),
                _ => Err(InputError::Invalid(format!("{} is no map, so it cannot be a date", inputs[date]))),
            }
        };
        let threads = if first.contains("://") { DESCRIBERS } else { 1 };
        let maps = side_by_side(&Vec::from_iter(0..inputs.len()), threads, describe)?;
        let model = SeriesModel { dates, maps };
        model.check().map(|()| model)
    }

    /// Refuses dates that are not of the same pixels and classes. A description may come over the network.
    fn check(&self) -> Result<(), InputError> {
        self.dates.check()?;
        let abouts = Vec::from_iter(self.maps.iter().map(MapModel::about));
        if abouts.len() != self.dates.names.len() {
            return Err(InputError::Invalid("a series needs an input for each date".into()));
        }
        let pairs =
            abouts.iter().enumerate().flat_map(|(date, later)| abouts[..date].iter().map(move |it| (it, later)));
        pairs.into_iter().try_for_each(|(earlier, later)| match misfit(earlier, later) {
            Some(why) => Err(InputError::Invalid(format!("{} does not fit {}: {why}", later.name, earlier.name))),
            None => Ok(()),
        })
    }

    pub(super) fn maps(&self) -> &[MapModel] {
        &self.maps
    }

    pub(super) fn sum(&self, bytes: impl Fn(&MapModel) -> u64) -> u64 {
        self.maps.iter().map(bytes).fold(0, u64::saturating_add)
    }

    pub(super) fn about(&self) -> About {
        let abouts = Vec::from_iter(self.maps.iter().map(MapModel::about));
        let (Some(first), Some(last)) = (abouts.first(), abouts.last()) else {
            return About::new("a series without dates".into(), Form::Grid(Shape { height: 0, width: 0, labels: 0 }));
        };
        let maps = || abouts.iter().map(|about| &about.map);
        let coverages = Vec::from_iter(maps().map(|map| &map.coverage));
        let mut reading = merged_readings(&Vec::from_iter(maps().map(|map| &map.reading)));
        reading.entry("input").or_insert_with(|| abouts.iter().map(|about| &*about.name).collect());
        reading
            .extend([("dates".into(), json!(self.dates.names)), ("change_cost".into(), json!(self.dates.change_cost))]);
        let map = Map {
            georef: maps()
                .map(|map| &map.georef)
                .find(|it| it.transform.is_some())
                .unwrap_or(&first.map.georef)
                .clone(),
            legend: maps().map(|map| &map.legend).find(|it| it.names().len() > 0).cloned().unwrap_or_default(),
            has_holes: maps().all(|map| map.has_holes),
            coverage: first.shape().map(|shape| Coverage::union(&coverages, shape.rect())).unwrap_or_default(),
            reading,
            calibration: Default::default(),
            calibrations: maps().map(|map| map.calibration).collect(),
            dates: Some(self.dates.clone()),
            whole_dates: (0..abouts.len()).filter(|&date| !abouts[date].map.whole_dates.is_empty()).collect(),
            ..first.map.clone()
        };
        let grounds = || abouts.iter().filter_map(|about| about.ground);
        let unfamiliar = grounds().map(|ground| ground.unfamiliar).sum::<f64>() / abouts.len() as f64;
        About {
            name: format!("{} to {}", first.name, last.name),
            map,
            is_read_as_float32: true,
            inputs: abouts.iter().map(|about| about.inputs.clone()).collect(),
            ground: first.ground.map(|ground| Ground {
                unfamiliar,
                is_foreign: grounds().any(|it| it.is_foreign),
                ..ground
            }),
            ..first.clone()
        }
    }

    pub(super) fn open(&self) -> Result<Opened, InputError> {
        self.check()?;
        let filled = unclouded(self.maps.iter().map(MapModel::observe).collect::<Result<_, _>>()?);
        let grids = self.maps.iter().zip(filled).map(|(map, grid)| map.finished(grid));
        Ok(Opened::Series(grids.collect::<Result<_, _>>()?))
    }
}

fn is_raster(input: &str) -> bool {
    seamline_raster::is_raster(input) || seamline_raster::is_catalogue(input)
}

/// The grid that `--crs` gives all these dates together.
pub(super) fn shared_grid(inputs: &[&str], map: &MapReading) -> Result<Option<Target>, InputError> {
    let grid_of = |input: &&str| {
        let corner = Rect { top: 0, left: 0, height: 1, width: 1 };
        Ok::<_, InputError>(map.placing()?.describe(input, &|_| Some(corner))?.header)
    };
    let has_own_grids = map.crs.is_some() && inputs.iter().all(|input| is_raster(input));
    has_own_grids.then(|| Target::around(&side_by_side(inputs, DESCRIBERS, grid_of)?)).transpose()
}

/// Says why two dates cannot be in one series, and what to do about it.
fn misfit(earlier: &About, later: &About) -> Option<String> {
    let Some((ours, theirs)) = earlier.shape().zip(later.shape()) else { return Some("it is no grid".into()) };
    let names = [earlier, later].map(|about| Vec::from_iter(about.map.legend.names()));
    let other_pixels = match (ours.height, ours.width) == (theirs.height, theirs.width) {
        true => earlier.map.georef.differs(&later.map.georef, ours.height, ours.width),
        false => {
            Some(format!("it has {}x{} pixels, against {}x{}", theirs.height, theirs.width, ours.height, ours.width))
        }
    };
    if ours.labels != theirs.labels {
        Some(format!("it has {} classes, against {}; give all dates the same", theirs.labels, ours.labels))
    } else if names[0] != names[1] && names.iter().all(|names| !names.is_empty()) {
        Some(format!("its bands are {:?}, against {:?}; give all dates the same, in one order", names[1], names[0]))
    } else if earlier.fraction_bits != later.fraction_bits {
        Some("its scores have another unit; submit it again".into())
    } else {
        other_pixels.map(|why| format!("{why}; put all dates on one grid"))
    }
}

/// What the dates share as it is, and all else as a list.
fn merged_readings(readings: &[&Provenance]) -> Provenance {
    let mut seen = BTreeSet::new();
    let keys = readings.iter().flat_map(|reading| reading.keys()).filter(|&key| seen.insert(key));
    let entry = |key: &String| {
        let values = Vec::from_iter(readings.iter().map(|reading| reading.get(key).cloned().unwrap_or(Value::Null)));
        (key.clone(), if values.iter().all(|value| *value == values[0]) { values[0].clone() } else { values.into() })
    };
    keys.map(entry).collect()
}
