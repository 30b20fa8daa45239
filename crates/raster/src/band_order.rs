//! Bands are taken by their order. Their names can show that two rasters disagree on it.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use crate::class_names::{plain, spellings, subject};

/// Where each name of a band has been seen. Names that merely differ say nothing, since many come from a file or a date.
#[derive(Default)]
pub struct BandOrder {
    /// For a name, and how often its raster had used it before: the band, and that raster.
    places: HashMap<(String, usize), (usize, Arc<str>)>,
    /// The [subjects](subject) of the rasters that have a single band.
    subjects: BTreeSet<String>,
}

impl BandOrder {
    /// Notes the names of a raster's bands, or says which of them was in another place before.
    pub fn add(&mut self, raster: &str, names: &[String]) -> Result<(), String> {
        // A single band has no order.
        if names.len() < 2 {
            self.subjects.extend(names.first().and_then(|name| subject(name)));
            return Ok(());
        }
        let raster = Arc::<str>::from(raster);
        let mut uses = HashMap::new();
        let spelt = spellings(names).into_iter().enumerate();
        for (band, spelling) in spelt.flat_map(|(band, all)| all.into_iter().map(move |it| (band, it))) {
            let name = &names[band];
            // Two rasters may number their bands in different ways.
            if spelling.parse::<u64>().is_ok() && spelling != plain(name) {
                continue;
            }
            let repeats = *uses.entry(spelling.clone()).and_modify(|count| *count += 1).or_insert(0);
            let (place, other) = self.places.entry((spelling, repeats)).or_insert_with(|| (band, raster.clone()));
            if *place != band {
                let fix = "put the bands in one order, as with gdal_translate -b, or rename them if they are in it";
                return Err(format!("its bands are {names:?}, but {name:?} is band {} of {other}; {fix}", *place + 1));
            }
        }
        Ok(())
    }

    /// The bands that have a new name, although others of them keep the one that they had. If none does, they are only
    /// named in another way. A single band must keep its subject, unless each raster had its own, as a file's name is.
    pub(crate) fn replaced(&self, names: &[String]) -> Vec<usize> {
        if let [name] = names {
            let is_new = self.subjects.len() == 1 && subject(name).is_some_and(|it| !self.subjects.contains(&it));
            return Vec::from_iter(is_new.then_some(0));
        }
        let is_kept = |all: &BTreeSet<String>| all.iter().any(|it| self.places.contains_key(&(it.clone(), 0)));
        let are_kept: Vec<bool> = spellings(names).iter().map(is_kept).collect();
        (0..names.len()).filter(|&band| !are_kept[band] && are_kept.contains(&true)).collect()
    }
}
