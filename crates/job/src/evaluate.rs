//! Scores maps against their annotations, in strips, so that their size does not matter.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;

use seamline_io::{CodeTable, Element};
use seamline_learn::{Counts, LabelWindow, PatchCounter, Scores};
use seamline_model::{Image, InputError, Label, Pixels, Rect, UNLABELED};
use seamline_raster::{ImageFile, Legend};

/// One strip of a map's rows is held at a time, and its windows are counted side by side.
const STRIP_ROWS: usize = 512;
const WINDOW_COLUMNS: usize = 512;

/// After so many pixels the files are opened anew, which frees their decoded blocks.
const PIXELS_KEPT: usize = 1 << 24;

/// A raster or an array of class codes.
struct ClassMap<'a> {
    file: &'a ImageFile,
    image: Arc<dyn Image>,
    classes: &'a Classes,
    /// Whether 255 is a code like any other, though no legend says so.
    is_wide: bool,
    /// Whether it has a 255 that is neither a class nor declared to mean no data.
    has_bare_255: AtomicBool,
}

/// Numbers the classes, whose codes may be too large for a label.
struct Classes {
    legend: Option<Legend>,
    /// The code of each label: the legend's, or else those that have been met so far.
    codes: Mutex<Vec<u16>>,
}

/// Scores each map against the annotations beside it, and pools the counts. Unless they are trusted, annotations are
/// refused if they look like masks of 0 and 255.
pub fn evaluate(
    pairs: &[[String; 2]],
    legend: Option<&str>,
    grid: &crate::GridChoice,
    threads: usize,
    is_trusted: bool,
) -> Result<Scores, InputError> {
    let classes = Classes::new(legend.map(|name| Legend::read(name, None)).transpose()?);
    let mut tally = count_pairs(pairs, &classes, grid, threads, false)?;
    if tally.has_doubtful_255 && classes.codes.lock().unwrap().contains(&UNLABELED.into()) {
        tally = count_pairs(pairs, &classes, grid, threads, true)?;
    }
    let Tally { counts, with_bare_255, .. } = tally;
    let scores = counts.scores(classes.listed());
    if scores.annotated_pixels == 0 {
        return Err(InputError::Invalid(
            "no pixel is annotated with a class; give the map first, then its truth".into(),
        ));
    }
    let annotated: Vec<u16> = scores.classes.iter().filter(|class| class.pixels > 0).map(|class| class.value).collect();
    match with_bare_255.filter(|_| annotated == [0] && !is_trusted) {
        None => Ok(scores),
        Some(name) => Err(InputError::Invalid(format!(
            "{name} holds only 0 and 255, and 255 means unlabeled, so even an empty map would be all right; if that is \
             meant, give --trust-input, or else write the second class with its code in the map, such as 1"
        ))),
    }
}

/// What all pairs of a map and its truth add up to.
#[derive(Default)]
struct Tally {
    counts: Counts,
    /// The first truth whose 255 was taken for unlabeled.
    with_bare_255: Option<String>,
    /// Whether the 255 of a map of bytes was taken for holes, though its truth has room for a class of that code.
    has_doubtful_255: bool,
}

fn count_pairs(
    pairs: &[[String; 2]],
    classes: &Classes,
    grid: &crate::GridChoice,
    threads: usize,
    is_255_annotated: bool,
) -> Result<Tally, InputError> {
    let mut tally = Tally::default();
    let mut names = classes.legend.as_ref().map(Legend::class_names).unwrap_or_default();
    let placing = grid.placing()?;
    for [map, truth] in pairs {
        crate::model::refuse_vectors(truth)?;
        let map = ImageFile::named(map)?.placed(|map| placing.place_codes(map, None))?;
        map.check_can_be_placed(&placing)?;
        let truth = ImageFile::named(truth)?.placed(|truth| placing.place_codes(truth, map.raster()))?;
        [&map, &truth].into_iter().filter_map(ImageFile::raster).try_for_each(|it| it.check_codes(&mut names))?;
        let truth = truth.laid_on(&map)?;
        let mut map = ClassMap::open(&map, classes)?;
        let mut truth = ClassMap::open(&truth, classes)?;
        // A map that has data everywhere declares no nodata value.
        let has_no_other_mark = truth.is_wide && !map.is_wide && holds_bytes(map.file)?;
        map.is_wide |= truth.is_wide && (is_255_annotated || !has_no_other_mark);
        // A truth's own name for 255 is often such as "void", so only the map's counts.
        if names_255(map.file)? {
            (map.is_wide, truth.is_wide) = (true, true);
        }
        count_map(&mut map, &mut truth, threads, &mut tally.counts)?;
        tally.has_doubtful_255 |= has_no_other_mark && map.has_bare_255.into_inner();
        if truth.has_bare_255.into_inner() {
            tally.with_bare_255.get_or_insert_with(|| truth.image.name().to_owned());
        }
    }
    Ok(tally)
}

fn holds_bytes(file: &ImageFile) -> Result<bool, InputError> {
    Ok(match file {
        ImageFile::Array(array) => array.open_as_stored()?.element() == Element::U8,
        ImageFile::Raster(raster) => raster.header.is_byte,
    })
}

/// Whether a file says that 255 is one of its classes.
fn names_255(file: &ImageFile) -> Result<bool, InputError> {
    let Some(raster) = file.raster() else { return Ok(false) };
    let is_named = raster.class_names()?.iter().any(|(code, _)| *code == u16::from(UNLABELED));
    Ok(is_named && !raster.has_nodata_value(UNLABELED.into())?)
}

fn count_map(map: &mut ClassMap, truth: &mut ClassMap, threads: usize, counts: &mut Counts) -> Result<(), InputError> {
    let extent = map.image.extent();
    // A strip with its margins, and the runs of two rows.
    let column_bytes = 2 * STRIP_ROWS as u64 + 64;
    let _room = seamline_io::memory::reserve((extent.width as u64).saturating_mul(column_bytes), map.image.name())?;
    let mut patches = PatchCounter::default();
    for top in (0..extent.height).step_by(STRIP_ROWS) {
        if top > 0 && (top / STRIP_ROWS).is_multiple_of(PIXELS_KEPT.div_ceil(STRIP_ROWS * extent.width).max(2)) {
            (map.image, truth.image) = (map.file.open()?, truth.file.open()?);
        }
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

impl Classes {
    fn new(legend: Option<Legend>) -> Classes {
        let codes = legend.as_ref().map_or(Vec::new(), |legend| legend.codes().0[..legend.names().len()].to_vec());
        Classes { legend, codes: Mutex::new(codes) }
    }

    /// A pixel that is annotated only with a group of classes cannot be right or wrong, and is left unlabeled.
    fn label(&self, value: f32, is_wide: bool) -> Option<Label> {
        let code = Some(value as u16).filter(|&code| f32::from(code) == value)?;
        if code == u16::from(UNLABELED) && self.legend.is_none() && !is_wide {
            return Some(UNLABELED);
        }
        let mut codes = self.codes.lock().unwrap();
        if let Some(label) = codes.iter().position(|&known| known == code) {
            return Some(label as Label);
        }
        let is_no_class = |legend: &Legend| code == u16::from(UNLABELED) || legend.codes().0.contains(&code);
        if self.legend.as_ref().is_some_and(is_no_class) || code == CodeTable::WIDE_NODATA {
            return Some(UNLABELED);
        }
        if self.legend.is_some() || codes.len() == usize::from(UNLABELED) {
            return None;
        }
        codes.push(code);
        Some((codes.len() - 1) as Label)
    }

    /// Each label with its code and its name, in the order of the codes. No data counts as one more.
    fn listed(self) -> Vec<(Label, u16, Option<String>)> {
        let codes = self.codes.into_inner().unwrap();
        let table = CodeTable::new(&codes);
        let name = |label: Label| Some(self.legend.as_ref()?.names().nth(label.into())?.to_owned());
        let labels = (0..UNLABELED).take(codes.len()).chain([UNLABELED]);
        let mut listed: Vec<_> = labels.map(|label| (label, table.code(label), name(label))).collect();
        listed.sort_by_key(|&(_, code, _)| code);
        listed
    }
}

impl<'a> ClassMap<'a> {
    fn open(file: &'a ImageFile, classes: &'a Classes) -> Result<ClassMap<'a>, InputError> {
        let image = file.open()?;
        if image.bands() != 1 {
            let (name, bands) = (file.name(), image.bands());
            return Err(InputError::Invalid(format!("{name} has {bands} bands; give one band of class codes")));
        }
        let is_wide = file.raster().map(|raster| raster.has_nodata_value(CodeTable::WIDE_NODATA.into())).transpose()?;
        Ok(ClassMap { file, image, classes, is_wide: is_wide.unwrap_or(false), has_bare_255: false.into() })
    }

    fn read(&self, rect: Rect) -> Result<LabelWindow, InputError> {
        let mut pixels = Pixels::default();
        self.image.read(rect, &mut pixels)?;
        let mut labels = Vec::with_capacity(rect.area());
        // Neighbours mostly agree, so the last answer saves most searches.
        let mut last = (f32::NAN, UNLABELED);
        for (index, (&value, &is_valid)) in pixels.values.iter().zip(&pixels.valid).enumerate() {
            if is_valid && value != last.0 {
                last =
                    (value, self.classes.label(value, self.is_wide).ok_or_else(|| self.unknown(value, rect, index))?);
                if last == (UNLABELED.into(), UNLABELED) {
                    self.has_bare_255.store(true, Relaxed);
                }
            }
            labels.push(if is_valid { last.1 } else { UNLABELED });
        }
        Ok(LabelWindow { rect, labels })
    }

    fn unknown(&self, value: f32, rect: Rect, index: usize) -> InputError {
        let (row, column) = (rect.top + (index / rect.width) as u64, rect.left + (index % rect.width) as u64);
        let fix = match self.classes.legend {
            Some(_) => "give it to a class or a group of the legend, or make it 255",
            None => {
                "give at most 255 different whole numbers from 0 to 65534, and 255 or no data where there is no class"
            }
        };
        InputError::Invalid(format!("{} has the code {value} at row {row}, column {column}; {fix}", self.image.name()))
    }
}
