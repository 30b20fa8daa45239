//! Starting, following and stopping jobs.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request, State};
use axum::http::{header, request::Parts};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::Hosted;
use super::caller::Acting;
use crate::api::{Error, EstimateView, JobId, JobRequest, JobView, Position};

/// A stream begins after so long even if the leader has not said where the job stands. It may have a pause to tell of.
const LEADER_WAIT: Duration = Duration::from_secs(1);

/// The job that a path names.
pub(super) struct Job(pub JobId);

impl<S: Send + Sync> FromRequestParts<S> for Job {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Job, Error> {
        #[derive(Deserialize)]
        struct Named {
            job: String,
        }
        let named = Path::<Named>::from_request_parts(parts, state).await;
        named.map_err(|error| error.body_text()).and_then(|named| named.job.parse()).map(Job).map_err(Error::Invalid)
    }
}

/// A body of JSON, whatever type the client gave it: `curl -d` gives the wrong one.
pub(super) struct JsonBody<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = Response;

    async fn from_request(request: Request, state: &S) -> Result<JsonBody<T>, Response> {
        let body = Bytes::from_request(request, state).await.map_err(IntoResponse::into_response)?;
        let invalid = |error| Error::Invalid(format!("the request's body makes no sense: {error}")).into_response();
        serde_json::from_slice(&body).map(JsonBody).map_err(invalid)
    }
}

pub(super) async fn submit(
    Acting(service): Acting,
    JsonBody(request): JsonBody<JobRequest>,
) -> Result<Json<JobView>, Error> {
    service.submit(request).await.map(Json)
}

pub(super) async fn estimate(
    Acting(service): Acting,
    JsonBody(request): JsonBody<JobRequest>,
) -> Result<Json<EstimateView>, Error> {
    service.estimate(request).await.map(Json)
}

pub(super) async fn check(
    Acting(service): Acting,
    JsonBody(request): JsonBody<JobRequest>,
) -> Result<Json<Value>, Error> {
    service.prepare(request).await.map(|_| Json(json!({})))
}

pub(super) async fn put_blob(Acting(service): Acting, content: Bytes) -> Result<Json<String>, Error> {
    service.put_blob(content).await.map(|blob| Json(blob.to_string()))
}

pub(super) async fn list(State(host): Hosted) -> Result<Json<Vec<JobView>>, Error> {
    host.service.jobs().await.map(Json)
}

pub(super) async fn status(State(host): Hosted, Job(job): Job) -> Result<Json<JobView>, Error> {
    host.service.status(job).await.map(Json)
}

pub(super) async fn cancel(Acting(service): Acting, Job(job): Job) -> Result<Json<JobView>, Error> {
    service.cancel(job).await.map(Json)
}

pub(super) async fn forget(Acting(service): Acting, Job(job): Job) -> Result<Json<Value>, Error> {
    service.forget(job).await.map(|()| Json(json!({})))
}

/// An error before the first event has its own status. A later one only ends the stream, and the reader resumes it.
pub(super) async fn events(
    State(host): Hosted,
    Job(job): Job,
    Query(position): Query<Position>,
) -> Result<Response, Error> {
    // This node may be behind one that the reader has heard. Until it has caught up, its progress is not worth telling.
    let status = timeout(LEADER_WAIT, host.service.status(job)).await.ok().and_then(Result::ok);
    let saved = status.map_or(0, |status| u64::from(status.saved_round));
    let is_stale = move |event: &Value| event["event"] == "progress" && event["saved_round"].as_u64() < Some(saved);
    let mut batches = Box::pin(host.service.events(job, position));
    let first = batches.try_next().await?.map(Ok);
    let batches = stream::iter(first).chain(batches).take_while(|batch| std::future::ready(batch.is_ok()));
    let lines = batches.map_ok(move |events| {
        events.iter().filter(|event| !is_stale(event)).map(|event| format!("{event}\n")).collect::<String>()
    });
    Ok(([(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response())
}
