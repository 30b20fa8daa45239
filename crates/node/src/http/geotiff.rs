//! A labeling as a GeoTIFF that a GIS opens by its address. Only the blocks in the ranges that it asks for are made.

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::Query;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use flate2::Compression;
use flate2::write::GzEncoder;
use seamline_job::{About, Layer, ServedTiff, Sketch, Span, Task};
use seamline_model::{Rect, Round};
use serde::Deserialize;

use super::caller::Looking;
use super::extract::Job;
use super::openapi::Binary;
use super::results::{Decoder, garbled, no_labels, place_of_date};
use crate::api::{Error, JobId, Window};
use crate::service::Service;

/// About so many bytes are made in one turn at decoding.
const PIECE_BYTES: u64 = 1 << 19;

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct Wanted {
    /// TOP,LEFT,HxW. By default the whole grid.
    window: Option<String>,
    /// The name of a date, which a series needs.
    date: Option<String>,
    // Off by default, since the answer then has no length, and few clients notice a gzip stream that ends early. It
    // sends a fraction of the bytes, so set it over a slow link. See journal/a-page-for-a-country.md.
    /// Compress a whole file on its way. Compare what arrives with the header `Seamline-Bytes`.
    #[serde(default)]
    gzip: bool,
}

struct File {
    service: Service,
    job: JobId,
    round: Round,
    task: Task,
    model: About,
    window: Rect,
    date: Option<usize>,
    tiff: ServedTiff,
}

/// The part of an answer that is still to be sent.
struct Rest {
    range: Range<u64>,
    gzip: Option<GzEncoder<Vec<u8>>>,
}

/// The best labeling as a GeoTIFF with overviews. Once the job is done, it can be read in ranges.
#[utoipa::path(
    get, path = "/v1/jobs/{job}/map.tif", params(Wanted),
    responses((status = OK, body = Binary, content_type = "image/tiff"))
)]
pub(super) async fn geotiff(
    Looking(service): Looking,
    Job(job): Job,
    Query(wanted): Query<Wanted>,
    headers: HeaderMap,
) -> Result<Response, Error> {
    let (window, best) = (wanted.window.as_deref().map(str::parse).transpose()?, service.best(job).await?);
    let date = place_of_date(&best.model, wanted.date.as_deref())?;
    let is_one_map =
        matches!((&best.task, date), (Task::LabelGrid(_), _) | (Task::LabelSeries(_) | Task::UpdateSeries(_), Some(_)));
    let Some(shape) = best.model.shape().filter(|_| is_one_map) else {
        return Err(no_labels(job, &best.task));
    };
    let window = window.unwrap_or(Window(shape.rect())).within(&best.model)?;
    let tiff = Sketch::geotiff(&best.model, window, best.report_for_files())?;
    let (size, round) = (tiff.size(), best.round);
    let range = headers.get(header::RANGE).and_then(|value| range_in(value.to_str().ok()?, size));
    if range.is_some() && best.status.done.is_none() {
        return Err(Error::Invalid(format!("job {job} is not done, so two ranges could be of different rounds")));
    }
    let (status, extent) = match &range {
        Some(range) if range.is_empty() => {
            return Ok((StatusCode::RANGE_NOT_SATISFIABLE, format!("the file has {size} bytes")).into_response());
        }
        Some(Range { start, end }) => {
            (StatusCode::PARTIAL_CONTENT, Some([(header::CONTENT_RANGE, format!("bytes {start}-{}/{size}", end - 1))]))
        }
        None => (StatusCode::OK, None),
    };
    let gzip = (range.is_none() && wanted.gzip).then(|| GzEncoder::new(Vec::new(), Compression::new(2)));
    let range = range.unwrap_or(0..size);
    let headers = [
        ("content-type", "image/tiff".to_owned()),
        match gzip {
            Some(_) => ("content-encoding", "gzip".to_owned()),
            None => ("content-length", (range.end - range.start).to_string()),
        },
        ("seamline-bytes", size.to_string()),
        ("accept-ranges", "bytes".to_owned()),
        ("seamline-round", round.to_string()),
    ];
    let file = Arc::new(File { service, job, round, task: best.task, model: best.model, window, date, tiff });
    let pieces = futures_util::stream::try_unfold(Rest { range, gzip }, move |rest| file.clone().next_piece(rest));
    Ok((status, extent, headers, Body::from_stream(pieces)).into_response())
}

/// The bytes that a `Range` header asks of a file. HTTP lets a server pass over any that it does not understand.
fn range_in(text: &str, size: u64) -> Option<Range<u64>> {
    Some(match text.strip_prefix("bytes=")?.trim().split_once('-')? {
        ("", count) => size.saturating_sub(count.parse().ok()?)..size,
        (first, "") => first.parse().ok()?..size,
        (first, last) => first.parse().ok()?..last.parse::<u64>().ok()?.saturating_add(1).min(size),
    })
}

impl File {
    /// The next bytes of an answer, and what is then left of it.
    async fn next_piece(self: Arc<Self>, rest: Rest) -> Result<Option<(Vec<u8>, Rest)>, Error> {
        let Rest { range: mut rest, mut gzip } = rest;
        if rest.is_empty() {
            return Ok(None);
        }
        let (decoder, _) = Decoder::wait(&self.service, self.job, Some(self.round)).await?;
        let make = move |decoder: &Decoder| {
            let mut piece = Vec::new();
            while !rest.is_empty() && (piece.len() as u64) < PIECE_BYTES {
                let (start, span) = self.tiff.span_at(rest.start);
                let bytes = self.bytes_of(span, decoder)?;
                let wanted = &bytes[(rest.start - start) as usize..(rest.end - start).min(bytes.len() as u64) as usize];
                piece.extend_from_slice(wanted);
                rest.start += wanted.len() as u64;
            }
            if let Some(gzip) = &mut gzip {
                let written = gzip.write_all(&piece);
                let sent = written.and_then(|()| if rest.is_empty() { gzip.try_finish() } else { gzip.flush() });
                sent.expect("writing to memory cannot fail");
                piece = std::mem::take(gzip.get_mut());
            }
            Ok(Some((piece, Rest { range: rest, gzip })))
        };
        decoder.run(make).await
    }

    fn bytes_of(&self, span: Span, decoder: &Decoder) -> Result<Vec<u8>, Error> {
        let (corner, step) = match span {
            Span::Known(bytes) => return Ok(bytes),
            Span::Block { corner: [top, left], step } => ([self.window.top + top, self.window.left + left], step),
        };
        let sketch = Sketch::new(&self.task, self.model.clone(), Layer::Labels, corner, step);
        let mut sketch = sketch.ok_or_else(garbled)?.on_date(self.date);
        decoder.read(&sketch.tiles(), |tile, output| sketch.paint(tile, output).ok_or_else(garbled))?;
        Ok(self.model.map.legend.code_table().encode(&sketch.finish()))
    }
}
