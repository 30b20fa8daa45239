//! One pass over the annotations, which checks and counts them and finds where they are.

use std::collections::BTreeSet;
use std::sync::Arc;

use seamline_model::{InputError, Label, Rect, Scene, UNLABELED};

/// The height and width of a window.
const EDGE: usize = 48;
/// How many windows are picked evenly.
const WINDOWS_MAX: usize = 512;

/// Windows spread evenly over the annotated parts of some scenes.
pub struct Sample<'a> {
    scenes: &'a [Arc<dyn Scene>],
    windows: Vec<(usize, Rect, Vec<Label>)>,
    /// The annotated pixels of each class, in all the scenes.
    pub counts: Vec<u64>,
    /// The annotated pixels of each scene.
    pub annotated: Vec<u64>,
}

/// One window of a [`Sample`].
pub struct Window<'a> {
    pub scene: &'a dyn Scene,
    pub rect: Rect,
    pub labels: &'a [Label],
    /// One annotated pixel in this many is wanted.
    pub stride: usize,
}

impl Window<'_> {
    /// The place and the class of each pixel that is wanted.
    pub fn annotated(&self) -> impl Iterator<Item = (usize, usize)> {
        let all = self.labels.iter().enumerate().filter(|(_, label)| **label != UNLABELED);
        all.step_by(self.stride).map(|(at, &label)| (at, label.into()))
    }
}

impl<'a> Sample<'a> {
    /// Refuses scenes that do not go together, a class beyond `labels`, and a set with nothing annotated.
    pub fn take(scenes: &'a [Arc<dyn Scene>], labels: usize) -> Result<Sample<'a>, InputError> {
        let mut sample = Sample { scenes, windows: Vec::new(), counts: vec![0; labels], annotated: Vec::new() };
        let (mut places, mut richest) = (Vec::new(), vec![(0, 0); labels]);
        for (index, scene) in scenes.iter().enumerate() {
            if scene.bands() != scenes[0].bands() {
                let [(first, wanted), (name, found)] = [&scenes[0], scene].map(|scene| (scene.name(), scene.bands()));
                let fix = "give every scene the same features";
                return Err(InputError::Invalid(format!("{name} has {found} bands, but {first} has {wanted}; {fix}")));
            }
            sample.annotated.push(0);
            count(&**scene, labels, |rect, counts| {
                for ((total, richest), &count) in sample.counts.iter_mut().zip(&mut richest).zip(counts) {
                    (*total, *richest) = (*total + count, (count, places.len()).max(*richest));
                    sample.annotated[index] += count;
                }
                places.push((index, rect));
            })?;
        }
        // However rare a class is, the window that has most of it is looked at.
        let evenly = (0..WINDOWS_MAX).map(|i| i * places.len() / WINDOWS_MAX);
        let taken: BTreeSet<usize> =
            evenly.chain(richest.iter().filter(|(count, _)| *count > 0).map(|(_, place)| *place)).collect();
        for &(index, rect) in taken.into_iter().filter_map(|place| places.get(place)) {
            let (mut labels, mut pixels) = (annotations(&*scenes[index], rect, labels)?, Default::default());
            scenes[index].read(rect, &mut pixels)?;
            labels.iter_mut().zip(pixels.valid).filter(|(_, valid)| !valid).for_each(|(label, _)| *label = UNLABELED);
            sample.windows.push((index, rect, labels));
        }
        if sample.windows(usize::MAX).all(|window| window.annotated().next().is_none()) {
            let fix = "mark some pixels that have data with their class, from 0";
            return Err(InputError::Invalid(format!("nothing is annotated: every pixel is unlabeled (255); {fix}")));
        }
        Ok(sample)
    }

    pub fn bands(&self) -> usize {
        self.scenes[0].bands()
    }

    /// The windows, which together want about this many pixels at most.
    pub fn windows(&self, pixels: usize) -> impl Iterator<Item = Window<'_>> {
        let all = self.windows.iter().flat_map(|(.., labels)| labels).filter(|&&label| label != UNLABELED).count();
        // An odd stride does not fall into step with the rows.
        let stride = all.div_ceil(pixels) | 1;
        self.windows.iter().map(move |(index, rect, labels)| Window {
            scene: &*self.scenes[*index],
            rect: *rect,
            labels,
            stride,
        })
    }
}

/// Gives `take` each window of a scene that has annotations, with its pixels of each class.
fn count(scene: &dyn Scene, labels: usize, mut take: impl FnMut(Rect, &[u64])) -> Result<(), InputError> {
    let extent = scene.extent();
    for top in (0..extent.height).step_by(EDGE) {
        let strip = Rect { top: top as u64, height: EDGE.min(extent.height - top), ..extent };
        let read = annotations(scene, strip, labels)?;
        for left in (0..extent.width).step_by(EDGE) {
            let (width, mut counts) = (EDGE.min(extent.width - left), vec![0; labels]);
            let window = read.chunks_exact(extent.width).flat_map(|row| &row[left..][..width]);
            window.filter(|&&label| label != UNLABELED).for_each(|&label| counts[usize::from(label)] += 1);
            if counts.iter().any(|&count| count > 0) {
                take(Rect { left: left as u64, width, ..strip }, &counts);
            }
        }
    }
    Ok(())
}

/// Reads the annotations of a rectangle, and refuses any that is no class.
pub fn annotations(scene: &dyn Scene, rect: Rect, labels: usize) -> Result<Vec<Label>, InputError> {
    let mut read = vec![0; rect.area()];
    scene.annotations(rect, &mut read)?;
    let Some(at) = read.iter().position(|&label| label != UNLABELED && usize::from(label) >= labels) else {
        return Ok(read);
    };
    let (name, label, place) =
        (scene.name(), read[at], [rect.top + (at / rect.width) as u64, rect.left + (at % rect.width) as u64]);
    Err(InputError::Invalid(format!(
        "{name} has the annotation {label} at {place:?}, which is out of range for {labels} labels; \
         annotations run from 0 to {}, and 255 means unlabeled",
        labels - 1
    )))
}
