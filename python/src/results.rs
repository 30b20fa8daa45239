//! Results in memory. Python holds the values, and the [`Answer`] that came with them as plain data that can be pickled.

use std::path::PathBuf;

use pyo3::prelude::*;
use seamline_cli::Answer;
use seamline_job::Destination;

use crate::jobs::read;
use crate::raise;

/// The result's CRS, and its transform in GDAL's order.
#[pyfunction]
pub fn georeference(answer: &Bound<'_, PyAny>) -> PyResult<(Option<String>, Option<[f64; 6]>)> {
    let Answer { best, window, .. } = read(answer, "the answer")?;
    let (top, left) = window.map_or((0, 0), |window| (window.top, window.left));
    let georef = best.model.map.georef.window(top, left);
    Ok((georef.to_text(), georef.transform))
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

/// Writes the raster that the job itself would have. `values` are its classes, and not their codes, or its probabilities as (y, x, classes).
#[pyfunction]
pub fn save_raster(
    python: Python<'_>,
    answer: &Bound<'_, PyAny>,
    report: &Bound<'_, PyAny>,
    values: &[u8],
    path: PathBuf,
) -> PyResult<()> {
    let Answer { best, window, .. } = read(answer, "the answer")?;
    let report = read(report, "the report")?;
    let save = || {
        let mut draft = Destination { path, confidence: None, window }.claim(&best.task, &best.model)?;
        draft.begin()?;
        draft.paint_whole(values)?;
        draft.prepare(&report)?.commit()
    };
    python.detach(save).map(drop).map_err(raise)
}
