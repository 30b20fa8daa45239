//! What a job minimises, as a digest that its weights file keeps.
//!
//! The loss is flat where a model is sure and wrong, so training does not unlearn what other annotations have taught, and
//! no score on the annotations tells the smallest such mistake from chance. A warm start is therefore made only from
//! weights that were learned for the very same problem.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use seamline_model::report::Digest;
use seamline_model::{InputError, Label, Pixels, Rect, Scene, UNLABELED};

use crate::LearnConfig;
use crate::annotations::checked;
use crate::evidence::AllowedClasses;
use crate::sample::{EDGE, count_row};
use crate::workers::{self, Workers};

/// So many rows of pixels are one task.
const BAND: usize = 8 * EDGE;

/// Earlier weights that were learned for the same problem.
pub struct Warm<W> {
    /// With their classes in the present order.
    pub weights: W,
    /// Whether they have converged within the present tolerance. They then stay as they are: a few more steps every night
    /// would add up to a far smaller tolerance than was asked for, and to weights that know their scenes by heart.
    pub has_converged: bool,
}

/// Digests of all that learning reads of some scenes. They depend neither on the files' format nor on the tiles.
pub struct Problem {
    /// Of the settings and the pixels' values.
    shared: Digest,
    /// Of each class's annotations and its weight, if it has any annotations.
    classes: Vec<Option<Digest>>,
}

impl Problem {
    /// Reads all annotations, and the pixels around them.
    pub fn of(
        scenes: &[Arc<dyn Scene>],
        config: &LearnConfig,
        groups: &[Vec<Label>],
        workers: &dyn Workers,
    ) -> Result<Problem, InputError> {
        config.check()?;
        let allowed_classes = AllowedClasses::new(config.labels, groups);
        let mut shared = config.objective_digest();
        let mut annotations = vec![Digest::default(); allowed_classes.len()];
        let tops = |index: usize| (0..scenes[index].extent().height).step_by(BAND).map(move |top| (index, top));
        let bands: Vec<(usize, usize)> = (0..scenes.len()).flat_map(tops).collect();
        let digests = |&(index, top): &(usize, usize)| {
            let (scene, mut pixels) = (&scenes[index], Pixels::default());
            let (mut shared, mut annotations) = (Digest::default(), vec![Digest::default(); allowed_classes.len()]);
            near_annotations(&**scene, top..top + BAND, &allowed_classes, |rect| {
                let place = [index as u64, scene.guide_bands() as u64, rect.top, rect.left, rect.width as u64];
                let place: Vec<u8> = place.into_iter().flat_map(u64::to_le_bytes).collect();
                scene.read(rect, &mut pixels)?;
                shared = shared.merge(Digest::of(&place, &bytes_of(&pixels)));

                let mut positions = vec![Vec::new(); annotations.len()];
                for (at, label) in (0u16..).zip(checked(&**scene, rect, &allowed_classes)?) {
                    if label != UNLABELED {
                        positions[usize::from(label)].extend(at.to_le_bytes());
                    }
                }
                for (digest, positions) in annotations.iter_mut().zip(positions).filter(|(_, it)| !it.is_empty()) {
                    *digest = digest.merge(Digest::of(&place, &positions));
                }
                Ok(())
            })?;
            Ok::<_, InputError>((shared, annotations))
        };
        workers::for_each(workers, &bands, digests, |_, (of_pixels, of_annotations)| {
            shared = shared.merge(of_pixels);
            annotations.iter_mut().zip(of_annotations).for_each(|(all, part)| *all = all.merge(part));
        })?;

        // A group's annotations count for each of its members, so the order of the groups does not matter.
        let (of_classes, of_groups) = annotations.split_at(config.labels);
        let class = |(label, &own): (usize, &Digest)| {
            let with_it = groups.iter().zip(of_groups).filter(|(members, _)| members.contains(&(label as Label)));
            let all = with_it.fold(own, |all, (_, &group)| all.merge(group));
            let cost = config.class_cost(label);
            (all != Digest::default()).then(|| Digest::of(&cost.to_le_bytes(), format!("{own}{all}").as_bytes()))
        };
        Ok(Problem { shared, classes: of_classes.iter().enumerate().map(class).collect() })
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
        self.classes.iter().zip(numbers).filter_map(numbered).fold(self.shared, Digest::merge)
    }
}

/// Gives `take` the windows in some rows that have annotations or touch one that has. No annotated pixel's features reach further.
fn near_annotations(
    scene: &dyn Scene,
    rows: Range<usize>,
    allowed_classes: &AllowedClasses,
    mut take: impl FnMut(Rect) -> Result<(), InputError>,
) -> Result<(), InputError> {
    let extent = scene.extent();
    // The first columns of the annotated windows in a row of windows, and of those beside them.
    let lefts_at = |top: usize| {
        let mut lefts = BTreeSet::new();
        if top < extent.height {
            count_row(scene, top, allowed_classes, |rect, _| {
                let left = rect.left as usize;
                lefts.extend([left.saturating_sub(EDGE), left, left + EDGE]);
            })?;
        }
        Ok::<_, InputError>(lefts)
    };
    let mut above = lefts_at(rows.start.wrapping_sub(EDGE))?;
    let mut here = lefts_at(rows.start)?;
    for top in (rows.start..rows.end.min(extent.height)).step_by(EDGE) {
        let below = lefts_at(top + EDGE)?;
        above.extend(here.iter().chain(&below));
        for &left in above.range(..extent.width) {
            let (height, width) = (EDGE.min(extent.height - top), EDGE.min(extent.width - left));
            take(Rect { top: top as u64, left: left as u64, height, width })?;
        }
        above = std::mem::replace(&mut here, below);
    }
    Ok(())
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
