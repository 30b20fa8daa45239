//! Reading what a job has saved.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Extension, Path, Query};
use axum::response::IntoResponse;
use futures_util::StreamExt;
use seamline_job::rects;
use seamline_job::{About, Piece, Task};
use seamline_model::{Round, TileId, Tiling};
use serde::Deserialize;
use tokio::runtime::Handle;

use super::caller::Looking;
use super::extract::{Job, JsonBody};
use super::gate::Paid;
use super::openapi::Binary;
use crate::api::{BestView, Error, JobId, Window};
use crate::quota::Share;
use crate::service::Service;
use crate::tiles;
use crate::trust::Role;

/// The most pixels that a node decodes for one request. A client that wants more takes tiles and decodes them itself.
const WINDOW_PIXELS_MAX: usize = 2048 * 2048;

/// A job's best saved round, which is then kept while it is being read.
#[utoipa::path(get, path = "/v1/jobs/{job}/best", responses((status = OK, body = BestView)))]
pub(super) async fn best(Looking(service): Looking, Job(job): Job) -> Result<Json<BestView>, Error> {
    service.best(job).await.map(Json)
}

/// The encoded outputs of some tiles. This is for the program's own use.
#[utoipa::path(
    post, path = "/v1/jobs/{job}/rounds/{round}/tiles", request_body = Vec<u32>,
    responses((status = OK, body = Binary, content_type = "application/octet-stream"))
)]
pub(super) async fn tiles(
    Looking(service): Looking,
    Job(job): Job,
    Path((_, round)): Path<(String, Round)>,
    JsonBody(wanted): JsonBody<Vec<TileId>>,
) -> Result<impl IntoResponse, Error> {
    let (outputs, share) = service.outputs(job, round, wanted).await?;
    Ok((Extension(Paid::with(share)), tiles::pack(&outputs)))
}

/// A turn at decoding one round's outputs.
#[derive(Clone)]
pub(super) struct Decoder {
    service: Service,
    job: JobId,
    round: Round,
    output_bytes: u64,
    _turn: Arc<Share>,
}

impl Decoder {
    /// A turn for some round, or else for the best. The job is looked up only then, since many requests may wait.
    pub async fn wait(service: &Service, job: JobId, round: Option<Round>) -> Result<(Decoder, BestView), Error> {
        let _turn = Arc::new(service.quotas.decoders.take(service.taker(), 1).await);
        let best = service.best(job).await?;
        let round = round.unwrap_or(best.round);
        Ok((Decoder { service: service.clone(), job, round, output_bytes: best.output_bytes, _turn }, best))
    }

    /// Does some work on a thread of its own, where it may call [`Decoder::read`].
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Decoder) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let decoder = self.clone();
        tokio::task::spawn_blocking(move || work(&decoder)).await.map_err(|why| Error::Unavailable(why.to_string()))?
    }

    pub fn read(&self, wanted: &[TileId], sink: impl FnMut(TileId, &[u8]) -> Result<(), Error>) -> Result<(), Error> {
        let outputs = async |wanted| Ok(self.service.outputs(self.job, self.round, wanted).await?.0);
        Handle::current().block_on(tiles::read(wanted, self.output_bytes, outputs, sink))?
    }

    /// The turn is held until there is memory for the answer, so that few answers are ever without any.
    pub async fn answer(self, bytes: Vec<u8>) -> Result<impl IntoResponse, Error> {
        let share = self.service.quotas.memory.take_soon(self.service.taker(), bytes.len()).await?;
        Ok((Extension(Paid::with(share)), bytes))
    }
}

/// Why a job has no window of labels to give.
pub(super) fn no_labels(job: JobId, task: &Task) -> Error {
    Error::Invalid(match task {
        Task::UpdateGrid(_) => format!("job {job} is an update, so its labels are only in the map that it updates"),
        Task::LabelSeries(_) | Task::UpdateSeries(_) => {
            format!("job {job} labels a series; use seamline fetch, which writes a map for each date")
        }
        _ => format!("job {job} does not label a grid; use seamline fetch"),
    })
}

/// The place in a series of the date with this name, if a name is given.
pub(super) fn place_of_date(model: &About, name: Option<&str>) -> Result<Option<usize>, Error> {
    let Some(name) = name else { return Ok(None) };
    let dates = model.map.dates.as_ref().ok_or_else(|| Error::Invalid("only a series has dates".into()))?;
    let unknown = || Error::Invalid(format!("the series has no date {name}; it has {}", dates.names.join(", ")));
    dates.names.iter().position(|known| known == name).map(Some).ok_or_else(unknown)
}

pub(super) fn garbled() -> Error {
    Error::Unavailable("an output is garbled".into())
}

/// Which nodes have a job's outputs. This is for the program's own use.
#[utoipa::path(get, path = "/v1/jobs/{job}/whereabouts", responses((status = OK, body = Object)))]
pub(super) async fn whereabouts(Looking(service): Looking, Job(job): Job) -> Result<impl IntoResponse, Error> {
    service.whereabouts(job).await.map(Json)
}

/// Paints one piece of a raster that the caller will publish.
#[utoipa::path(
    post, path = "/v1/jobs/{job}/rounds/{round}/pieces", request_body = Object,
    responses((status = OK, body = Binary, content_type = "application/octet-stream"))
)]
pub(super) async fn piece(
    Looking(service): Looking,
    Job(job): Job,
    Path((_, round)): Path<(String, Round)>,
    JsonBody(mut piece): JsonBody<Piece>,
) -> Result<impl IntoResponse, Error> {
    // A viewer may fetch any result, but may not have a node write a file or open a model.
    if service.user.role < Role::User {
        if piece.is_confidence() {
            return Err(Error::Forbidden(format!("a map of confidence takes the role {}", Role::User)));
        }
        piece.store_if_possible = false;
    }
    if piece.is_confidence() {
        service.check_may_open_model(job).await?;
    }
    let (words, turn) = service.paint(job, round, piece).await?;
    let frames = words.map(|word| Ok::<_, Infallible>(word.to_frame()));
    Ok((Extension(Paid::with(turn)), Body::from_stream(frames)))
}

/// How sure a job's model is of some labels. This is for the program's own use.
#[utoipa::path(post, path = "/v1/jobs/{job}/measures", request_body = Object, responses((status = OK, body = String)))]
pub(super) async fn measure(
    super::caller::Acting(service): super::caller::Acting,
    Job(job): Job,
    JsonBody(request): JsonBody<seamline_job::MeasureRequest>,
) -> Result<impl IntoResponse, Error> {
    service.check_may_open_model(job).await?;
    let (values, turn) = service.measure(job, request).await?;
    Ok((Extension(Paid::with(turn)), Json(values)))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct Wanted {
    /// TOP,LEFT,HxW. By default the whole grid, which may have up to 2048 x 2048 pixels.
    window: Option<String>,
}

/// A window of the best labeling, row by row, with a byte a pixel or two for wide codes.
#[utoipa::path(
    get, path = "/v1/jobs/{job}/labels", params(Wanted),
    responses((status = OK, body = Binary, content_type = "application/octet-stream"))
)]
pub(super) async fn labels(
    Looking(service): Looking,
    Job(job): Job,
    Query(wanted): Query<Wanted>,
) -> Result<impl IntoResponse, Error> {
    let window = wanted.window.as_deref().map(str::parse).transpose()?;
    let (decoder, best) = Decoder::wait(&service, job, None).await?;
    let (Task::LabelGrid(config), Some(shape)) = (&best.task, best.model.shape()) else {
        return Err(no_labels(job, &best.task));
    };
    let tiling = Tiling::new(shape, config.tile).expect("an admitted job has tiles");
    let window = window.unwrap_or(Window(shape.rect())).within(&best.model)?;
    if window.area() > WINDOW_PIXELS_MAX {
        let advice = format!("ask for a window of at most {WINDOW_PIXELS_MAX} pixels, or use seamline fetch");
        return Err(Error::Invalid(advice));
    }
    let codes = best.model.map.legend.code_table();
    let headers = [
        ("seamline-round", best.round.to_string()),
        ("seamline-shape", format!("{}x{}", window.height, window.width)),
        ("seamline-dtype", if codes.is_wide() { "uint16" } else { "uint8" }.to_owned()),
    ];
    let decode = move |decoder: &Decoder| {
        let mut labels = vec![0; window.area()];
        decoder.read(&tiling.covering(window).collect::<Vec<_>>(), |tile, output| {
            let tile = tiling.rect(tile);
            let of_tile = best.model.map.decode_labels(output, tile).ok_or_else(garbled)?;
            rects::copy((&of_tile, tile), (&mut labels, window), 1);
            Ok(())
        })?;
        Ok(codes.encode(&labels))
    };
    let labels = decoder.run(decode).await?;
    Ok((headers, decoder.answer(labels).await?))
}
