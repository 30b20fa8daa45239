//! The live page: its files, which hold nothing of the cluster's and so need no token, and the map that it shows.

use std::num::NonZero;
use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use seamline_job::{BACKDROP_STEP_MAX, Layer, Sketch, Spec};
use seamline_model::Round;
use serde::{Deserialize, Serialize};

use super::Hosted;
use super::caller::{ActingOnPage, Looking};
use super::extract::Job;
use super::openapi::Binary;
use super::results::{Decoder, garbled, place_of_date};
use crate::activity::{ProgressView, ResourcesView};
use crate::api::Error;
use crate::quarantine::Subject;

/// The page shows names that users chose, so nothing may run but its own files.
const POLICY: &str = "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'; form-action 'none'";

macro_rules! files {
    ($($name:literal),*) => { [$(($name, include_str!(concat!("../../../../web/", $name)))),*] };
}

const FILES: [(&str, &str); 17] = files![
    "index.html",
    "page.css",
    "page.js",
    "actions.js",
    "api.js",
    "charts.js",
    "forecast.js",
    "machines.js",
    "map.js",
    "progress.js",
    "rent.js",
    "session.js",
    "tables.js",
    "vendor/leaflet.css",
    "vendor/leaflet.js",
    "vendor/uPlot.min.css",
    "vendor/uPlot.iife.min.js"
];

pub(super) fn files() -> Router {
    FILES.into_iter().fold(Router::new(), |router, (name, content)| {
        let kind = match name.rsplit('.').next() {
            Some("html") => "text/html; charset=utf-8",
            Some("css") => "text/css",
            _ => "text/javascript",
        };
        let headers = [(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, POLICY)];
        router.route(&format!("/{}", name.trim_end_matches("index.html")), get((headers, content)))
    })
}

/// The processor time and the memory of each node's process.
#[utoipa::path(get, path = "/v1/resources", responses((status = OK, body = Vec<ResourcesView>)))]
pub(super) async fn resources(State(host): Hosted) -> Json<Vec<ResourcesView>> {
    Json(host.observer.resources().await)
}

/// Which tiles have done the next round. This is progress and not output: no label is shown before it is saved.
#[utoipa::path(get, path = "/v1/jobs/{job}/progress", responses((status = OK, body = Option<ProgressView>)))]
pub(super) async fn progress(
    State(host): Hosted,
    Looking(service): Looking,
    Job(job): Job,
) -> Result<Json<Option<ProgressView>>, Error> {
    let grid = service.status(job).await?.description.grid;
    Ok(Json(host.observer.progress(job, grid).await))
}

#[derive(Serialize, utoipa::ToSchema)]
pub(super) struct MapView {
    round: u32,
    goal: String,
    height: u64,
    width: u64,
    classes: Vec<ClassView>,
    /// The greatest step at which its guide image can be had, if it has one.
    guide_step_max: Option<u32>,
    /// From a column and a row to coordinates, in GDAL's order, if it has a georeference.
    transform: Option<[f64; 6]>,
    /// The system of those coordinates, as `EPSG:n` or as WKT.
    crs: Option<String>,
    /// The names of a series' dates, oldest first.
    dates: Vec<String>,
}

#[derive(Serialize, utoipa::ToSchema)]
struct ClassView {
    name: String,
    /// Red, green and blue.
    colour: [u8; 3],
}

/// The size and the classes of the best result so far, and the round that it belongs to.
#[utoipa::path(get, path = "/v1/jobs/{job}/map", responses((status = OK, body = MapView)))]
pub(super) async fn map(Looking(service): Looking, Job(job): Job) -> Result<Json<MapView>, Error> {
    let (best, source) = service.best_with_source(job).await?;
    let shape = best.model.shape().ok_or_else(|| Error::Invalid(format!("the result of job {job} is not a grid")))?;
    let legend = &best.model.map.legend;
    let names = legend.names().map(str::to_owned).chain((legend.names().len()..).map(|class| format!("class {class}")));
    let classes = (0..=u8::MAX).zip(names).take(shape.labels);
    Ok(Json(MapView {
        round: best.round,
        goal: best.task.goal().to_string(),
        height: shape.height,
        width: shape.width,
        classes: classes.map(|(class, name)| ClassView { name, colour: legend.colour(class) }).collect(),
        transform: best.model.map.georef.transform,
        crs: best.model.map.georef.to_text(),
        dates: best.model.map.dates.iter().flat_map(|dates| dates.names.clone()).collect(),
        guide_step_max: source.backdrop().map(|_| BACKDROP_STEP_MAX),
    }))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct WantedOfGuide {
    top: u64,
    left: u64,
    step: u32,
    /// The name of a date of a series. By default its last.
    date: Option<String>,
}

/// 256 x 256 dots of a job's guide image, as red, green, blue and opacity.
///
/// This opens one of the job's inputs, which a viewer may not have a node do.
#[utoipa::path(
    get, path = "/v1/jobs/{job}/guide", params(WantedOfGuide),
    responses((status = OK, body = Binary, content_type = "application/octet-stream"))
)]
pub(super) async fn guide(
    ActingOnPage(service): ActingOnPage,
    Job(job): Job,
    Query(WantedOfGuide { top, left, step, date }): Query<WantedOfGuide>,
) -> Result<impl IntoResponse, Error> {
    let (decoder, best) = Decoder::wait(&service, job, None).await?;
    let date = place_of_date(&best.model, date.as_deref())?;
    let spec = service.best_as_saved(job).await?.spec;
    if Spec::decode(&spec)?.source.backdrop_on(date).is_none() {
        return Err(Error::NotFound(format!("job {job} has no guide that the nodes read")));
    }
    service.check_may_open_model(job).await?;
    let subject = Subject::new(spec, Arc::new(service.driver.clone()));
    let turn = decoder.clone();
    let paint = move |subject: &Arc<Subject>| {
        let _turn = turn;
        Ok(subject.backdrop([top, left], step, date)?)
    };
    let picture = subject.attend(paint).await?;
    decoder.answer(picture).await
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct Wanted {
    /// `labels` or `gap`.
    #[param(value_type = String)]
    layer: Layer,
    top: u64,
    left: u64,
    #[param(value_type = u32)]
    step: NonZero<u32>,
    /// The name of a date of a series. By default its last.
    date: Option<String>,
}

/// 256 x 256 bytes: the label of every `step`-th pixel, or its tile's gap.
#[utoipa::path(
    get, path = "/v1/jobs/{job}/rounds/{round}/sketch", params(Wanted),
    responses((status = OK, body = Binary, content_type = "application/octet-stream"))
)]
pub(super) async fn sketch(
    Looking(service): Looking,
    Job(job): Job,
    Path((_, round)): Path<(String, Round)>,
    Query(Wanted { layer, top, left, step, date }): Query<Wanted>,
) -> Result<impl IntoResponse, Error> {
    let (decoder, best) = Decoder::wait(&service, job, Some(round)).await?;
    let date = place_of_date(&best.model, date.as_deref())?;
    let sketch = Sketch::new(&best.task, best.model, layer, [top, left], step.get()).map(|sketch| sketch.on_date(date));
    let mut sketch = sketch.ok_or_else(|| Error::Invalid(format!("the result of job {job} has no such layer")))?;
    let paint = move |decoder: &Decoder| {
        decoder.read(&sketch.tiles(), |tile, output| sketch.paint(tile, output).ok_or_else(garbled))?;
        Ok(sketch.finish())
    };
    let picture = decoder.run(paint).await?;
    decoder.answer(picture).await
}
