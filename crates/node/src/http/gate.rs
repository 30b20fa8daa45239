//! What every client's request passes on its way in, and every error on its way out.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use seamline_protocol::BlobId;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::{Host, caller};
use crate::api::Error;
use crate::net::CLUSTER_HEADER;

/// The most bytes that requests in progress may hold. Beyond that a node says that it is busy.
const HELD_BYTES_MAX: usize = 48 << 20;

/// What a request weighs besides its body.
const REQUEST_OVERHEAD_BYTES: usize = 16 << 10;

/// How long a client may fall silent in the middle of a body, which holds its share meanwhile.
const STALL_MAX: Duration = Duration::from_secs(10);

pub(super) struct Gate {
    host: Arc<Host>,
    held: Semaphore,
}

impl Gate {
    pub fn new(host: Arc<Host>) -> Gate {
        Gate { host, held: Semaphore::new(HELD_BYTES_MAX) }
    }
}

pub(super) async fn pass(State(gate): State<Arc<Gate>>, request: Request, next: Next) -> Response {
    if request.headers().get(CLUSTER_HEADER).is_some_and(|cluster| *cluster != gate.host.config.cluster) {
        return Error::Unavailable("this node belongs to another cluster".into()).into_response();
    }
    // Before anything is held, so that a stranger cannot use up the room.
    let (mut head, body) = request.into_parts();
    match caller::identify(&gate.host, &head).await {
        Ok(caller) => head.extensions.insert(caller),
        Err(error) => return error.into_response(),
    };
    let request = Request::from_parts(head, body);
    let body_bytes = request.body().size_hint().upper().unwrap_or(u64::MAX).min(BlobId::BYTES_MAX as u64) as usize;
    // Bodies may not use up the last of it, or uploads would keep a client from learning that the node is alive.
    let has_room = body_bytes == 0 || gate.held.available_permits() >= body_bytes + HELD_BYTES_MAX / 8;
    let share = gate.held.try_acquire_many((body_bytes + REQUEST_OVERHEAD_BYTES) as u32);
    if !has_room || share.is_err() {
        return Error::Unavailable("this node is busy; try again, or try another".into()).into_response();
    }
    as_json(next.run(request.map(without_stalls)).await).await
}

fn without_stalls(body: Body) -> Body {
    Body::from_stream(stream::try_unfold(body.into_data_stream(), async |mut pieces| {
        let piece = timeout(STALL_MAX, pieces.next()).await.map_err(axum::Error::new)?.transpose()?;
        Ok::<_, axum::Error>(piece.map(|piece| (piece, pieces)))
    }))
}

/// Gives the framework's own complaints, such as about a body that is too long, the form of ours.
async fn as_json(response: Response) -> Response {
    let is_json = response.headers().get(header::CONTENT_TYPE).is_some_and(|kind| kind == "application/json");
    if is_json || !response.status().is_client_error() {
        return response;
    }
    let status = response.status();
    let text = axum::body::to_bytes(response.into_body(), 4096).await.unwrap_or_default();
    let message = if text.is_empty() { status.to_string() } else { String::from_utf8_lossy(&text).into_owned() };
    (status, Json(Error::Invalid(message))).into_response()
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let challenge = matches!(self, Error::Unauthorized(_)).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (StatusCode::from_u16(self.status()).expect("the status is valid"), challenge, Json(self)).into_response()
    }
}
