//! The pixels that weights were learned from. Their file keeps digests of all of them, which show whether files that have
//! a new version hold other features, such as a sheet that was flown again. They depend neither on the files' format nor
//! on the tiles.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use seamline_model::report::Digest;
use seamline_model::{InputError, Pixels, Scene};
use serde::{Deserialize, Serialize};

use crate::census::{Census, Square, name_of};
use crate::workers::{self, Workers};
use crate::{Focus, Plan};

/// The squares that have been trained on since the last fresh start, by the names of their scenes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Footprint(BTreeMap<String, Print>);

/// Some squares of one scene.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Print {
    /// Their rows and columns.
    places: BTreeSet<(u32, u32)>,
    /// The sum of their digests, which wraps around.
    digest: u64,
}

impl Footprint {
    /// Leaves out the scenes that are gone, and adds the squares that a plan trains on. It reads only those that are new.
    pub fn extended(
        &self,
        (scenes, census): (&[Arc<dyn Scene>], &Census),
        (plan, focus): (&Plan, Option<&Focus>),
        workers: &dyn Workers,
    ) -> Result<Footprint, InputError> {
        let squares = focus.map_or_else(|| census.draw(u64::MAX), |focus| focus.drawn().to_vec());
        let mut footprint = self.within(scenes);
        footprint.add(scenes, squares, plan.recipe().margin(), workers)?;
        Ok(footprint)
    }

    /// Whether the scenes that are left have the same pixels in every square, and as far around it as features reach.
    pub fn holds_in(
        &self,
        scenes: &[Arc<dyn Scene>],
        margin: usize,
        workers: &dyn Workers,
    ) -> Result<bool, InputError> {
        let (then, mut now, mut squares) = (self.within(scenes), Footprint::default(), Vec::new());
        for scene in 0..scenes.len() {
            let places = then.0.get(name_of(scenes, scene)).into_iter().flat_map(|print| &print.places);
            squares.extend(places.map(|&(row, column)| Square { scene: scene as u32, row, column }));
        }
        now.add(scenes, squares, margin, workers)?;
        Ok(!then.0.is_empty() && now == then)
    }

    fn within(&self, scenes: &[Arc<dyn Scene>]) -> Footprint {
        let prints = (0..scenes.len()).filter_map(|scene| self.0.get_key_value(name_of(scenes, scene)));
        Footprint(prints.map(|(name, print)| (name.clone(), print.clone())).collect())
    }

    fn add(
        &mut self,
        scenes: &[Arc<dyn Scene>],
        mut squares: Vec<Square>,
        margin: usize,
        workers: &dyn Workers,
    ) -> Result<(), InputError> {
        let name = |square: &Square| name_of(scenes, square.scene as usize);
        squares.retain(|it| self.0.get(name(it)).is_none_or(|print| !print.places.contains(&(it.row, it.column))));
        let read = |square: &Square| digest_of(&*scenes[square.scene as usize], *square, margin);
        workers::for_each(workers, &squares, read, |square, digest| {
            let print = self.0.entry(name(square).to_owned()).or_default();
            print.places.insert((square.row, square.column));
            print.digest = print.digest.wrapping_add(digest);
        })
    }
}

fn digest_of(scene: &dyn Scene, square: Square, margin: usize) -> Result<u64, InputError> {
    let Some(rect) = square.rect(scene.extent()) else { return Ok(0) };
    let (rect, mut pixels) = (rect.grown(margin as u64, scene.extent()), Pixels::default());
    scene.read(rect, &mut pixels)?;
    let place = [scene.guide_bands() as u64, rect.top, rect.left, rect.width as u64].map(u64::to_le_bytes);
    Ok(Digest::of(place.as_flattened(), &bytes_of(&pixels)).0[0] as u64)
}

/// Which pixels have data, and the values of those.
fn bytes_of(pixels: &Pixels) -> Vec<u8> {
    let mut bytes: Vec<u8> = pixels.valid.iter().map(|&is_valid| u8::from(is_valid)).collect();
    let mut values = Vec::with_capacity(pixels.values.len());
    let row = pixels.values.len() / pixels.valid.len();
    let mut rest = &pixels.values[..];
    for run in pixels.valid.chunk_by(|a, b| a == b) {
        let own = rest.split_off(..run.len() * row).expect("each pixel has its values");
        if run[0] {
            // Adding 0 makes -0 into 0, as a file's offset would.
            values.extend(own.iter().map(|value| (value + 0.0).to_le_bytes()));
        }
    }
    bytes.extend_from_slice(values.as_flattened());
    bytes
}
