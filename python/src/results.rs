//! Results in memory. Python holds the values, and the [`Answer`] that came with them as plain data that can be pickled.

use std::io::Write;
use std::path::PathBuf;
use std::sync::Mutex;

use pyo3::prelude::*;
use seamline_cli::Answer;
use seamline_io::{OutputError, Staged};
use seamline_job::{Beginning, Destination, Draft, EarlierLogs, Inputs, PlainFile};

use crate::jobs::read;
use crate::raster::Reader;
use crate::{Failed, raise};

/// The result's CRS, and its transform in GDAL's order.
#[pyfunction]
pub fn georeference(answer: &Bound<'_, PyAny>) -> PyResult<(Option<String>, Option<[f64; 6]>)> {
    let Answer { best, window, .. } = read(answer, "the answer")?;
    let (top, left) = window.map_or((0, 0), |window| (window.top, window.left));
    let georef = best.model.map.georef.window(top, left);
    Ok((georef.to_text(), georef.transform))
}

/// Whether no later version has been published where the result was.
#[pyfunction]
pub fn is_current(python: Python<'_>, answer: &Bound<'_, PyAny>) -> PyResult<bool> {
    let Answer { written, .. } = read(answer, "the answer")?;
    Ok(python.detach(|| written.is_current()))
}

/// The classes in each square of a map that is as it was published, as JSON. For any other map it is null.
#[pyfunction]
pub fn class_counts(python: Python<'_>, map: PathBuf, side_max: u64) -> PyResult<String> {
    seamline_raster::reread_store_settings();
    let squares = python.detach(|| seamline_job::class_counts(&map, side_max)).map_err(raise)?;
    Ok(serde_json::to_string(&squares).expect("it is JSON"))
}

/// The same for its smallest squares, which may be many. For each class in each it has six uint32: the square's first row and
/// column, its height and its width, the code, and the pixels.
#[pyfunction]
pub fn class_pixels(python: Python<'_>, map: PathBuf) -> PyResult<Option<Bound<'_, pyo3::types::PyBytes>>> {
    let squares = python.detach(|| seamline_job::class_counts(&map, 1)).map_err(raise)?;
    Ok(squares.map(|squares| {
        let mut rows = Vec::new();
        for square in squares {
            let seamline_model::Rect { top, left, height, width } = square.rect;
            let row =
                |code: u16, pixels| [top, left, height as u64, width as u64, code.into(), pixels].map(|it| it as u32);
            rows.extend(square.classes.iter().map(|class| row(class.code, class.pixels)));
        }
        pyo3::types::PyBytes::new(python, bytemuck::cast_slice(&rows))
    }))
}

/// The scores of `seamline evaluate`, as JSON.
#[pyfunction]
pub fn evaluate(
    python: Python<'_>,
    pairs: Vec<[String; 2]>,
    legend: Option<&str>,
    threads: usize,
    is_trusted: bool,
    grid: crate::raster::GridKeywords,
) -> PyResult<String> {
    seamline_raster::reread_store_settings();
    let grid = crate::raster::grid_of(grid);
    let scores =
        python.detach(|| seamline_job::evaluate(&pairs, legend, &grid, threads.max(1), is_trusted)).map_err(raise)?;
    Ok(serde_json::json!(scores).to_string())
}

/// The code and the colour of each of a grid's classes.
#[pyfunction]
pub fn classes(answer: &Bound<'_, PyAny>) -> PyResult<Vec<(u16, [u8; 3])>> {
    let model = read::<Answer>(answer, "the answer")?.best.model;
    let legend = &model.map.legend;
    let codes = legend.code_table();
    let classes = (0..=u8::MAX).take(model.shape().map_or(0, |shape| shape.labels));
    Ok(classes.map(|class| (codes.code(class), legend.colour(class))).collect())
}

/// The draft that the job itself would have had there. A copy of an update is a map of its own.
fn draft_of(Answer { best, window, .. }: &Answer, path: PathBuf, overwrite: bool) -> Result<Draft, OutputError> {
    let to = Destination { path, window: *window, overwrite, ..Destination::default() }.for_model(&best.model);
    to.make_folders();
    to.draft(Beginning::now(&to), &best.task.afresh(), &best.model)
}

/// Writes the raster that the job itself would have. `values` are its classes, and not their codes, or its probabilities as (y, x, classes).
#[pyfunction]
pub fn save_raster(
    python: Python<'_>,
    answer: &Bound<'_, PyAny>,
    values: &[u8],
    path: PathBuf,
    overwrite: bool,
) -> PyResult<()> {
    let answer: Answer = read(answer, "the answer")?;
    seamline_raster::reread_store_settings();
    let save = || {
        let mut draft = draft_of(&answer, path, overwrite)?;
        draft.begin()?;
        draft.paint_whole(values)?;
        draft.prepare(answer.best.report_for_files())?.commit()
    };
    python.detach(save).map(drop).map_err(raise)
}

/// See [`EarlierLogs`].
#[pyclass(frozen)]
pub struct Logs(Mutex<EarlierLogs>);

#[pymethods]
impl Logs {
    #[new]
    #[pyo3(signature = (name, placeholder = None))]
    fn now(python: Python<'_>, name: PathBuf, placeholder: Option<&str>) -> PyResult<Logs> {
        python.detach(|| EarlierLogs::now(&name, placeholder)).map(|logs| Logs(logs.into())).map_err(raise)
    }
}

/// A plain file that is being written. Like the program's outputs, it appears whole or not at all.
#[pyclass]
pub struct NewFile(Option<(Target, Staged)>);

enum Target {
    /// With the report that it belongs to.
    Result(Box<Mutex<Draft>>, serde_json::Value),
    Other(Box<PlainFile>),
}

#[pymethods]
impl NewFile {
    /// Claims a path that is none of the `inputs`, and none of the files that `answer` or the raster `like` was made of.
    /// A caller that has had slow work to do gives the logs that it read when it `began`.
    #[new]
    #[pyo3(signature = (path, answer = None, like = None, inputs = Vec::new(), overwrite = false, began = None))]
    fn claim(
        path: PathBuf,
        answer: Option<&Bound<'_, PyAny>>,
        like: Option<&Reader>,
        inputs: Vec<PathBuf>,
        overwrite: bool,
        began: Option<&Logs>,
    ) -> PyResult<NewFile> {
        let answer: Option<Answer> = answer.map(|answer| read(answer, "the answer")).transpose()?;
        let all = answer.iter().map(|answer| answer.best.model.inputs.clone()).chain(like.map(Reader::inputs));
        Inputs::from_iter(all).and(Inputs::named(inputs)).check_apart([&*path].into_iter()).map_err(raise)?;
        let file = seamline_job::claim_plain_file(&path, 0).map_err(raise)?;
        let claim = || match answer {
            Some(answer) => {
                let mut draft = draft_of(&answer, path, overwrite)?;
                draft.announce()?;
                Ok(Target::Result(Mutex::new(draft).into(), answer.best.report_for_files().clone()))
            }
            None => {
                let mut place = match began {
                    Some(logs) => PlainFile::begun_with(&path, &mut logs.0.lock().unwrap())?,
                    None => PlainFile::begin(&path)?,
                };
                place.claim(overwrite).map(|()| Target::Other(place.into()))
            }
        };
        Ok(NewFile(Some((claim().map_err(raise)?, file))))
    }

    fn write(&self, python: Python<'_>, content: &[u8]) -> PyResult<()> {
        let (_, file) = self.0.as_ref().ok_or_else(published)?;
        python.detach(|| file.write(|mut file| file.write_all(content))).map_err(raise)
    }

    /// `sidecar` is the content of its `.aux.xml`.
    #[pyo3(signature = (sidecar = None))]
    fn publish(&mut self, python: Python<'_>, sidecar: Option<&[u8]>) -> PyResult<()> {
        let (target, file) = self.0.take().ok_or_else(published)?;
        let publish = || match target {
            Target::Result(draft, report) => {
                let mut draft = draft.into_inner().expect("it is never locked");
                draft.fill_with(file.finish()?);
                draft.prepare(&report)?.commit().map(drop)
            }
            Target::Other(place) => place.publish(&file.finish()?, sidecar),
        };
        python.detach(publish).map_err(raise)
    }
}

fn published() -> PyErr {
    Failed::new_err("the file has been published already")
}
