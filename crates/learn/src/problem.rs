//! What a job minimises, apart from where its annotations are. A weights file keeps it, so that a later job can tell
//! whether those weights are a place to start from.

use std::sync::Arc;

use seamline_model::report::Digest;
use seamline_model::{InputError, Label, Pixels, Scene};
use serde::{Deserialize, Serialize};

use crate::LearnConfig;
use crate::census::{Census, Square};
use crate::workers::{self, Workers};

/// So many squares are probed.
const PROBES: usize = 32;
/// The features count as the same unless more than one probe in so many differs.
const PROBES_FOR_A_CHANGE: usize = 8;

/// Earlier weights that were learned for the same problem.
pub struct Warm<W> {
    /// With their classes in the present order.
    pub weights: W,
    /// Whether they have converged within the present tolerance. They then stay as they are: a few more steps every night
    /// would add up to a far smaller tolerance than was asked for, and to weights that know their scenes by heart.
    pub has_converged: bool,
}

/// The settings that decide the objective, and the classes that are annotated.
pub struct Problem {
    settings: Digest,
    /// Of each class's weight and the groups that it is annotated by, if it has any annotations.
    classes: Vec<Option<Digest>>,
}

impl Problem {
    /// For scenes with so many pixels of each class, and then of each group.
    pub fn of(class_pixels: &[u64], config: &LearnConfig, groups: &[Vec<Label>]) -> Problem {
        let is_annotated = |annotation: usize| class_pixels.get(annotation).is_some_and(|&pixels| pixels > 0);
        let class = |label: usize| {
            let is_in =
                |&group: &usize| groups[group].contains(&(label as Label)) && is_annotated(config.labels + group);
            let (own, its_groups) = (is_annotated(label), Vec::from_iter((0..groups.len()).filter(is_in)));
            let cost = config.class_cost(label).to_le_bytes();
            (own || !its_groups.is_empty()).then(|| Digest::of(&cost, format!("{own}{its_groups:?}").as_bytes()))
        };
        Problem { settings: config.objective_digest(), classes: (0..config.labels).map(class).collect() }
    }

    /// The classes that some annotation allows.
    pub fn annotated_classes(&self) -> Vec<usize> {
        (0..self.classes.len()).filter(|&class| self.classes[class].is_some()).collect()
    }

    /// The digest of the whole, if the classes had these numbers. One without a number is new.
    pub fn digest(&self, numbers: &[Option<usize>]) -> Digest {
        let numbered = |(class, number): (&Option<Digest>, &Option<usize>)| {
            let number = number.map_or(u64::MAX, |number| number as u64);
            class.map(|class| Digest::of(&number.to_le_bytes(), class.to_string().as_bytes()))
        };
        self.classes.iter().zip(numbers).filter_map(numbered).fold(self.settings, Digest::merge)
    }
}

/// Digests of the pixels in a few annotated squares. They show whether files that have a new version hold other features,
/// such as another network's scores, and depend neither on the files' format nor on the tiles.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Probes(Vec<Probe>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Probe {
    /// The name of the scene, without its folder.
    scene: String,
    square: Square,
    digest: u64,
}

impl Probes {
    /// Reads the squares with the least lots.
    pub fn take(scenes: &[Arc<dyn Scene>], census: &Census, workers: &dyn Workers) -> Result<Probes, InputError> {
        let mut squares = census.draw(u64::MAX);
        squares.sort_unstable_by_key(|square| square.lot());
        squares.truncate(PROBES);
        let probe = |&square: &Square| {
            let scene = &*scenes[square.scene as usize];
            Ok(Probe { scene: short_name(scene).to_owned(), square, digest: digest_of(scene, square)? })
        };
        workers::map(workers, &squares, probe).into_iter().collect::<Result<_, _>>().map(Probes)
    }

    /// Whether nearly all of those whose scenes are left find the same pixels again.
    pub fn hold_in(&self, scenes: &[Arc<dyn Scene>], workers: &dyn Workers) -> Result<bool, InputError> {
        let holds = |probe: &Probe| {
            let scene = scenes.iter().find(|scene| scenes.len() == 1 || short_name(&***scene) == probe.scene)?;
            Some(digest_of(&**scene, probe.square).map(|digest| digest == probe.digest))
        };
        let held = workers::map(workers, &self.0, holds).into_iter().flatten().collect::<Result<Vec<bool>, _>>()?;
        Ok(!held.is_empty() && held.iter().filter(|&&holds| !holds).count() * PROBES_FOR_A_CHANGE <= held.len())
    }
}

fn short_name(scene: &dyn Scene) -> &str {
    scene.name().rsplit('/').next().unwrap_or_default()
}

fn digest_of(scene: &dyn Scene, square: Square) -> Result<u64, InputError> {
    let Some(rect) = square.rect(scene.extent()) else { return Ok(0) };
    let mut pixels = Pixels::default();
    scene.read(rect, &mut pixels)?;
    Ok(Digest::of(&(scene.guide_bands() as u64).to_le_bytes(), &bytes_of(&pixels)).0[0] as u64)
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
