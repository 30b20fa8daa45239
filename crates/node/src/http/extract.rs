//! The parts of a request that several handlers take, with errors in our own form.

use axum::extract::{FromRequest, FromRequestParts, Path, Request};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::api::{Error, JobId};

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
        let note = crate::release::note_on_client(request.headers());
        let body = Bytes::from_request(request, state).await.map_err(IntoResponse::into_response)?;
        let invalid =
            |error| Error::Invalid(format!("the request's body makes no sense: {error}{note}")).into_response();
        serde_json::from_slice(&body).map(JsonBody).map_err(invalid)
    }
}
