//! Scores maps against their annotations, in strips, so that their size does not matter.

use std::sync::Arc;
use std::thread;

use seamline_learn::{Counts, LabelWindow, PatchCounter, Scores};
use seamline_model::{Image, InputError, Label, Pixels, Rect, UNLABELED};
use seamline_raster::{ImageFile, Legend};

/// One strip of a map's rows is held at a time, and its windows are counted side by side.
const STRIP_ROWS: usize = 512;
const WINDOW_COLUMNS: usize = 512;

/// A raster or an array of class codes.
struct ClassMap<'a> {
    image: Arc<dyn Image>,
    legend: Option<&'a Legend>,
}

/// Scores each map against the annotations beside it, and pools the counts.
pub fn evaluate(pairs: &[[String; 2]], legend: Option<&str>, threads: usize) -> Result<Scores, InputError> {
    let legend = legend.map(|name| Legend::read(name, None)).transpose()?;
    let mut counts = Counts::default();
    for [map, truth] in pairs {
        let (map, truth) = (ImageFile::named(map)?, ImageFile::named(truth)?);
        map.check_same_grid(&truth)?;
        let map = ClassMap::open(&map, legend.as_ref())?;
        let truth = ClassMap::open(&truth, legend.as_ref())?;
        count_map(&map, &truth, threads, &mut counts)?;
    }
    let name_of = |value: Label| {
        let legend = legend.as_ref()?;
        let class = legend.classes_by_value(legend.names().len())[usize::from(value)]?;
        legend.names().nth(class.into()).map(str::to_owned)
    };
    Ok(counts.scores(name_of))
}

fn count_map(map: &ClassMap, truth: &ClassMap, threads: usize, counts: &mut Counts) -> Result<(), InputError> {
    let extent = map.image.extent();
    let mut patches = PatchCounter::default();
    for top in (0..extent.height).step_by(STRIP_ROWS) {
        let height = STRIP_ROWS.min(extent.height - top);
        let part_at = |left: usize| {
            let width = WINDOW_COLUMNS.min(extent.width - left);
            Rect { top: top as u64, left: left as u64, height, width }
        };
        let parts: Vec<Rect> = (0..extent.width).step_by(WINDOW_COLUMNS).map(part_at).collect();
        let shares = thread::scope(|scope| {
            let shares = parts.chunks(parts.len().div_ceil(threads));
            let workers: Vec<_> = shares.map(|parts| scope.spawn(|| count_parts(map, truth, parts))).collect();
            let results = workers.into_iter().map(|worker| worker.join().expect("counting does not panic"));
            results.collect::<Result<Vec<_>, _>>()
        })?;

        let mut windows = Vec::new();
        for (share, read) in shares {
            counts.add(&share);
            windows.extend(read);
        }
        for y in top..top + height {
            let mut row = Vec::with_capacity(extent.width);
            for (window, part) in windows.iter().zip(&parts) {
                let start =
                    (y - window.rect.top as usize) * window.rect.width + (part.left - window.rect.left) as usize;
                row.extend_from_slice(&window.labels[start..start + part.width]);
            }
            patches.add_row(&row);
        }
    }
    counts.add_patches(&patches);
    Ok(())
}

/// The counts of some parts of the map, and the windows of it that were read for them.
fn count_parts(map: &ClassMap, truth: &ClassMap, parts: &[Rect]) -> Result<(Counts, Vec<LabelWindow>), InputError> {
    let mut counts = Counts::default();
    let mut windows = Vec::new();
    for &part in parts {
        let rect = part.grown(LabelWindow::MARGIN, map.image.extent());
        let window = map.read(rect)?;
        counts.add_window(&window, &truth.read(rect)?, part);
        windows.push(window);
    }
    Ok((counts, windows))
}

impl<'a> ClassMap<'a> {
    fn open(file: &ImageFile, legend: Option<&'a Legend>) -> Result<ClassMap<'a>, InputError> {
        let image = file.open()?;
        if image.bands() != 1 {
            let (name, bands) = (file.name(), image.bands());
            return Err(InputError::Invalid(format!("{name} has {bands} bands; give one band of class codes")));
        }
        Ok(ClassMap { image, legend })
    }

    /// A pixel that is annotated only with a group of classes cannot be right or wrong, and is left unlabeled.
    fn read(&self, rect: Rect) -> Result<LabelWindow, InputError> {
        let mut pixels = Pixels::default();
        self.image.read(rect, &mut pixels)?;
        let codes = self.legend.map(|legend| (legend.codes().0, legend.names().len()));
        let label_of = |value: f32| {
            let code = Some(value as u16).filter(|&code| f32::from(code) == value)?;
            match &codes {
                Some((codes, classes)) if codes[..*classes].contains(&code) => Label::try_from(code).ok(),
                Some((codes, _)) => (codes.contains(&code) || code == u16::from(UNLABELED)).then_some(UNLABELED),
                None => Label::try_from(code).ok(),
            }
        };
        let mut labels = Vec::with_capacity(rect.area());
        // Neighbours mostly agree, so the last answer saves most searches of the legend.
        let mut last = (f32::from(UNLABELED), UNLABELED);
        for (index, (&value, &is_valid)) in pixels.values.iter().zip(&pixels.valid).enumerate() {
            if is_valid && value != last.0 {
                last = (value, label_of(value).ok_or_else(|| self.unknown(value, rect, index))?);
            }
            labels.push(if is_valid { last.1 } else { UNLABELED });
        }
        Ok(LabelWindow { rect, labels })
    }

    fn unknown(&self, value: f32, rect: Rect, index: usize) -> InputError {
        let (row, column) = (rect.top + (index / rect.width) as u64, rect.left + (index % rect.width) as u64);
        let fix = match self.legend {
            Some(_) => "give it to a class or a group of the legend, or make it 255",
            None => "give codes from 0 to 254, and 255 or no data where there is no class",
        };
        InputError::Invalid(format!("{} has the code {value} at row {row}, column {column}; {fix}", self.image.name()))
    }
}
