//! Reading what a job has saved.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::{IntoResponse, Response};
use seamline_io::OutputError;
use seamline_job::{Destination, Task};
use seamline_model::{Round, TileId, Tiling};
use serde::Deserialize;
use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use super::Hosted;
use super::caller::Acting;
use super::jobs::{Job, JsonBody};
use crate::api::{BestView, Error, Window};
use crate::tiles;

/// The most pixels that a node decodes for one request. A client that wants more takes tiles and decodes them itself.
const WINDOW_PIXELS_MAX: usize = 2048 * 2048;

pub(super) async fn best(State(host): Hosted, Job(job): Job) -> Result<Json<BestView>, Error> {
    host.service.best(job).await.map(Json)
}

pub(super) async fn tiles(
    State(host): Hosted,
    Job(job): Job,
    Path((_, round)): Path<(String, Round)>,
    JsonBody(wanted): JsonBody<Vec<TileId>>,
) -> Result<Vec<u8>, Error> {
    Ok(tiles::pack(&host.service.outputs(job, round, wanted).await?))
}

/// Writes one piece of a result that the caller will publish.
pub(super) async fn piece(
    State(host): Hosted,
    _: Acting,
    Job(job): Job,
    Path((_, round)): Path<(String, Round)>,
    JsonBody(to): JsonBody<Destination>,
) -> Result<Json<()>, Error> {
    // One at a time, since a node has set no memory aside for this.
    static WRITER: Mutex<()> = Mutex::const_new(());
    let best = host.service.best(job).await?;
    to.window.map(|window| Window(window).within(&best.model)).transpose()?;
    if to.piece.is_none() || !to.is_raster() {
        return Err(Error::Invalid("a node writes only pieces of a .vrt or a .zarr".into()));
    }
    let (turn, runtime) = (WRITER.lock().await, Handle::current());
    let write = move || {
        let (_turn, failed) = (turn, |why: OutputError| Error::Unreadable(why.to_string()));
        let mut sink = to.claim(&best.task, &best.model).map_err(failed)?;
        let (wanted, bytes) = (sink.tiles(), sink.output_bytes());
        if wanted.is_empty() {
            return Err(Error::Invalid("the result has no such piece; is the client this version?".into()));
        }
        let outputs = |wanted| host.service.outputs(job, round, wanted);
        runtime.block_on(tiles::read(&wanted, bytes, outputs, |tile, output| sink.write(tile, output)))?.map_err(failed)
    };
    spawn_blocking(write).await.map_err(|why| Error::Unavailable(why.to_string()))?.map(Json)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Wanted {
    window: Option<String>,
}

/// A window of the best labeling, one byte a pixel, row by row.
pub(super) async fn labels(
    State(host): Hosted,
    Job(job): Job,
    Query(wanted): Query<Wanted>,
) -> Result<Response, Error> {
    let window = wanted.window.as_deref().map(str::parse).transpose()?;
    let best = host.service.best(job).await?;
    let (Task::LabelGrid(config), Some(shape)) = (&best.task, best.model.shape()) else {
        return Err(Error::Invalid(format!("job {job} does not label a grid; use seamline fetch")));
    };
    let tiling = Tiling::new(shape, config.tile).expect("an admitted job has tiles");
    let window = window.unwrap_or(Window(shape.rect())).within(&best.model)?;
    if window.area() > WINDOW_PIXELS_MAX {
        return Err(Error::Invalid(format!(
            "ask for a window of at most {WINDOW_PIXELS_MAX} pixels, or use seamline fetch"
        )));
    }
    let mut labels = vec![0; window.area()];
    let outputs = |wanted| host.service.outputs(job, best.round, wanted);
    let wanted: Vec<_> = tiling.covering(window).collect();
    tiles::read(&wanted, tiling.rect(TileId(0)).area(), outputs, |tile, output| {
        let tile = tiling.rect(tile);
        let from = best.model.map.decode_labels(output, tile).ok_or(Error::Unavailable("labels are garbled".into()))?;
        let both = tile.intersection(window).expect("the tile meets the window");
        for y in both.top..both.bottom() {
            let start =
                |rect: seamline_model::Rect| (y - rect.top) as usize * rect.width + (both.left - rect.left) as usize;
            labels[start(window)..][..both.width].copy_from_slice(&from[start(tile)..][..both.width]);
        }
        Ok::<_, Error>(())
    })
    .await??;
    let headers =
        [("seamline-round", best.round.to_string()), ("seamline-shape", format!("{}x{}", window.height, window.width))];
    Ok((headers, labels).into_response())
}
