//! The update of a series as a job. All its tiles take part, and find their parent's outputs in blobs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use seamline_model::{InputError, TileId, Tiling};
use seamline_series::update::{Parent, Updating};
use seamline_series::{LabelConfig, Series};
use serde::{Deserialize, Serialize};

use super::section::{Corner, Section, corner_around};
use super::{BATCHES_KEPT, FetchBlob, fetch_joined, senseless};
use crate::model::Packed;

/// With the model, all that decides its answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SeriesUpdate {
    /// As for any series.
    pub config: LabelConfig,
    pub(crate) plan: Packed<SeriesPlan>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SeriesPlan {
    /// The number of the parent's version at OUT, and the name of its answer.
    pub version: u64,
    pub answer: String,
    pub section_side: u64,
    /// The blobs of each [`Section`] of its solution. A square without data may have none.
    pub sections: BTreeMap<Corner, Vec<String>>,
}

struct Sections {
    plan: Packed<SeriesPlan>,
    tiling: Tiling,
    fetch: FetchBlob,
    /// Newest first.
    kept: Mutex<VecDeque<(Corner, Arc<Section>)>>,
}

impl SeriesUpdate {
    pub(crate) fn blobs(&self) -> impl Iterator<Item = String> {
        self.plan.sections.values().flatten().cloned()
    }

    /// Its program, in a process that has the `blobs` of its plan.
    pub fn program_with(&self, series: Series, blobs: &[Bytes]) -> Result<Updating, InputError> {
        let blobs = BTreeMap::from_iter(blobs.iter().map(|blob| (blake3::hash(blob).to_string(), blob.clone())));
        self.program(
            series,
            Box::new(move |name| blobs.get(name).cloned().ok_or_else(|| format!("there is no {name}"))),
        )
    }

    pub(crate) fn program(&self, series: Series, fetch: FetchBlob) -> Result<Updating, InputError> {
        // A description may come over the network.
        if self.plan.section_side == 0 {
            return Err(senseless());
        }
        let sections = Sections { plan: self.plan.clone(), tiling: series.tiling(), fetch, kept: Mutex::default() };
        Ok(Updating::new(series, Box::new(sections), self.plan.version))
    }
}

impl Parent for Sections {
    fn output(&self, tile: TileId) -> Result<Bytes, InputError> {
        let corner = corner_around(self.tiling.rect(tile), self.plan.section_side);
        let Some(blobs) = self.plan.sections.get(&corner) else { return Ok(Bytes::new()) };
        if let Some((_, section)) = self.kept.lock().unwrap().iter().find(|(other, _)| *other == corner) {
            return Ok(section.output(tile));
        }
        let section = Arc::new(Section::decode(&fetch_joined(&self.fetch, blobs)?).ok_or_else(senseless)?);
        let mut kept = self.kept.lock().unwrap();
        kept.push_front((corner, section.clone()));
        kept.truncate(BATCHES_KEPT);
        Ok(section.output(tile))
    }
}
