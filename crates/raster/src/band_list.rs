//! Some bands of a raster, as `--bands` names them.

use std::fmt;
use std::str::FromStr;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// No raster has more bands.
pub(crate) const BANDS_MAX: usize = 4096;

/// At least one band, in the order in which they are read. People count bands from 1, and this type from 0.
///
/// ```
/// # use seamline_raster::BandList;
/// let bands: BandList = "3, 4, 5, 1".parse().unwrap();
/// assert_eq!(bands.places(), [2, 3, 4, 0]);
/// assert_eq!(bands.to_string(), "3-5,1");
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BandList(Vec<usize>);

impl BandList {
    /// `None` if there are no places.
    pub(crate) fn of(places: impl IntoIterator<Item = usize>) -> Option<BandList> {
        Some(Vec::from_iter(places)).filter(|places| !places.is_empty()).map(BandList)
    }

    /// Where each band is in its raster, counted from 0.
    pub fn places(&self) -> &[usize] {
        &self.0
    }

    /// The same list with one more band at its end.
    pub(crate) fn and(mut self, place: usize) -> BandList {
        self.0.push(place);
        self
    }

    /// Where a band of the raster is in this list.
    pub(crate) fn position(&self, place: usize) -> Option<usize> {
        self.0.iter().position(|&listed| listed == place)
    }

    /// The listed ones among some items, of which there is one for each band of the raster.
    pub(crate) fn pick<T: Clone>(&self, items: &[T]) -> Vec<T> {
        self.0.iter().map(|&place| items[place].clone()).collect()
    }
}

impl FromStr for BandList {
    type Err = String;

    fn from_str(text: &str) -> Result<BandList, String> {
        let form = || format!("give numbers of bands from 1 to {BANDS_MAX}, such as 3-7 or 3,4,7");
        let number = |word: &str| word.trim().parse().ok().filter(|number| (1..=BANDS_MAX).contains(number));
        let mut places = Vec::new();
        for item in text.split(',') {
            let (first, last) = item.split_once('-').unwrap_or((item, item));
            let (first, last) =
                number(first).zip(number(last)).filter(|(first, last)| first <= last).ok_or_else(form)?;
            if let Some(repeated) = places.iter().map(|place| place + 1).find(|band| (first..=last).contains(band)) {
                return Err(format!("band {repeated} comes twice; give each band once"));
            }
            places.extend(first - 1..last);
        }
        Ok(BandList(places))
    }
}

impl fmt::Display for BandList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let runs = self.0.chunk_by(|place, next| place + 1 == *next).map(|run| match run.len() {
            1 => format!("{}", run[0] + 1),
            length => format!("{}-{}", run[0] + 1, run[0] + length),
        });
        formatter.write_str(&Vec::from_iter(runs).join(","))
    }
}

impl Serialize for BandList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for BandList {
    /// A request or a keyword may also give one number, or a list of numbers.
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<BandList, D::Error> {
        let text = match serde_json::Value::deserialize(deserializer)? {
            serde_json::Value::String(text) => text,
            serde_json::Value::Array(numbers) => Vec::from_iter(numbers.iter().map(ToString::to_string)).join(","),
            number => number.to_string(),
        };
        text.parse().map_err(D::Error::custom)
    }
}
