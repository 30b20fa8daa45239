//! An update as a job: the few tiles that take part in it, and the blobs in which they find what they inherit.

mod members;
pub(crate) mod section;
mod series;

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use seamline_grid_labeling::update::{Inheritance, Origin, Parent, Updating};
use seamline_grid_labeling::{LabelConfig, Labeling, SeamProver};
use seamline_model::report::Digest;
use seamline_model::{InputError, TileId};
use serde::{Deserialize, Serialize};

use crate::model::Packed;
pub(crate) use members::{Members, TileSet};
pub(crate) use series::SeriesPlan;
pub use series::SeriesUpdate;

/// The key of a request's settings that makes it an update.
pub(crate) const UPDATE: &str = "update";

/// That of [`Update::parent_digest`].
pub(crate) const PARENT_DIGEST: &str = "parent_digest";

/// That of [`Update::is_named`].
pub(crate) const IS_NAMED: &str = "is_named";

/// That of [`Update::keeps_far_labels`].
pub(crate) const KEEPS_FAR_LABELS: &str = "keeps_far_labels";

const BATCHES_KEPT: usize = 4;

/// The key of a request's settings that has its [`Asked`].
pub(crate) const ASKED: &str = "asked";

/// What `--changed` has made of an update.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Asked {
    /// A hash of the places, in any order.
    pub changes: String,
    /// The pixels for which its model was described, if not all.
    pub focus: Option<seamline_model::Rect>,
}

/// With the model, all that decides an update's answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Update {
    /// As for any labeling.
    pub config: LabelConfig,
    pub(crate) plan: Packed<Plan>,
    /// The digest that the parent has reported, if its release made digests in another way.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) parent_digest: Option<String>,
    /// Whether its user has named what has changed, so that the model's and the guide's other files were not looked at.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_named: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) asked: Option<Asked>,
    /// See [`Updating::keeping_far_labels`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) keeps_far_labels: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub origin: Origin,
    /// Names the result that the parent is.
    pub parent: String,
    /// That of the parent's labels once small patches were merged.
    pub written_digest: Digest,
    /// The grid's, encoded.
    pub edges: Bytes,
    pub members: TileSet,
    /// Those of them that may wake, and those of these that read their input to find out.
    pub heirs: TileSet,
    pub suspects: TileSet,
    /// The heirs come in batches of so many, each in some blobs.
    pub batch: u32,
    pub batches: Vec<Vec<String>>,
}

/// Gives the blob of a name, or why it cannot be had.
pub(crate) type FetchBlob = Box<dyn Fn(&str) -> Result<Bytes, String> + Send + Sync>;

struct Batches {
    plan: Packed<Plan>,
    fetch: FetchBlob,
    /// Newest first.
    kept: Mutex<VecDeque<(u32, Bytes)>>,
}

fn senseless() -> InputError {
    InputError::Invalid("the update's description makes no sense; submit it again".into())
}

fn fetch_joined(fetch: &FetchBlob, names: &[String]) -> Result<Bytes, InputError> {
    let out_of_reach =
        |why| InputError::Unreadable(format!("a part of the map that is updated is out of reach: {why}"));
    Ok(names.iter().map(|name| fetch(name)).collect::<Result<Vec<_>, _>>().map_err(out_of_reach)?.concat().into())
}

impl Update {
    /// Adds to a command's settings all that planning has added to this update's.
    pub(crate) fn with_its_plan(&self, mut settings: crate::Settings) -> crate::Settings {
        settings.insert(UPDATE.into(), serde_json::json!(self.plan));
        settings.extend(self.parent_digest.clone().map(|digest| (PARENT_DIGEST.into(), digest.into())));
        settings.extend(self.asked.as_ref().map(|asked| (ASKED.into(), serde_json::json!(asked))));
        settings.extend(self.is_named.then(|| (IS_NAMED.into(), true.into())));
        settings.extend(self.keeps_far_labels.then(|| (KEEPS_FAR_LABELS.into(), true.into())));
        settings
    }

    pub(crate) fn origin(&self) -> Origin {
        self.plan.origin
    }

    pub(crate) fn parent(&self) -> &str {
        &self.plan.parent
    }

    pub(crate) fn members(&self) -> &TileSet {
        &self.plan.members
    }

    pub(crate) fn blobs(&self) -> impl Iterator<Item = String> {
        self.plan.batches.iter().flatten().cloned()
    }

    pub(crate) fn prover(&self) -> Option<SeamProver> {
        SeamProver::new(&self.plan.edges, self.config)
    }

    /// Its program over all the tiles of the grid.
    pub(crate) fn program(
        &self,
        labeling: Labeling,
        map: &crate::Map,
        fetch: FetchBlob,
    ) -> Result<Updating, InputError> {
        // A description may come over the network.
        let Plan { members, heirs, suspects, batch, .. } = &*self.plan;
        let tiles = labeling.tiling().tiles();
        if ![members, heirs, suspects].iter().all(|set| set.is_within(tiles)) || members.count() == 0 || *batch == 0 {
            return Err(senseless());
        }
        let updating = Updating::new(labeling, self.plan.origin, self.inheritances(fetch), map.merging_reach());
        Ok(updating.keeping_far_labels(self.keeps_far_labels))
    }

    pub(crate) fn inheritances(&self, fetch: FetchBlob) -> Arc<dyn Parent> {
        Arc::new(Batches { plan: self.plan.clone(), fetch, kept: Mutex::default() })
    }
}

impl Batches {
    fn get(&self, number: u32) -> Result<Bytes, InputError> {
        if let Some((_, batch)) = self.kept.lock().unwrap().iter().find(|(other, _)| *other == number) {
            return Ok(batch.clone());
        }
        let batch = fetch_joined(&self.fetch, self.plan.batches.get(number as usize).ok_or_else(senseless)?)?;
        let mut kept = self.kept.lock().unwrap();
        kept.push_front((number, batch.clone()));
        kept.truncate(BATCHES_KEPT);
        Ok(batch)
    }
}

impl Parent for Batches {
    fn inheritance(&self, tile: TileId) -> Result<Option<Inheritance>, InputError> {
        let Some(TileId(heir)) = self.plan.heirs.number(tile) else { return Ok(None) };
        let batch = self.get(heir / self.plan.batch)?;
        let all: Vec<&[u8]> = postcard::from_bytes(&batch).map_err(|_| senseless())?;
        let own = all.get((heir % self.plan.batch) as usize).ok_or_else(senseless)?;
        postcard::from_bytes(own).map(Some).map_err(|_| senseless())
    }

    fn is_heir(&self, tile: TileId) -> bool {
        self.plan.heirs.number(tile).is_some()
    }

    fn is_read_first(&self, tile: TileId) -> bool {
        self.plan.suspects.number(tile).is_some()
    }
}
