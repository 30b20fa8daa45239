//! The parts of a request that several handlers take, with errors in our own form.

use axum::extract::{FromRequest, FromRequestParts, Path, Request};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use seamline_io::memory::Reservation;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::api::{Error, JobId, JobRequest};
use crate::service::Service;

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
        Ok(JsonBody(Unparsed::from_request(request, state).await?.parse()?))
    }
}

/// The same as it came.
pub(super) struct Unparsed {
    text: Bytes,
    /// What an error says of the client's release.
    note: String,
}

impl<S: Send + Sync> FromRequest<S> for Unparsed {
    type Rejection = Response;

    async fn from_request(request: Request, state: &S) -> Result<Unparsed, Response> {
        let note = crate::release::note_on_client(request.headers());
        let text = Bytes::from_request(request, state).await.map_err(IntoResponse::into_response)?;
        Ok(Unparsed { text, note })
    }
}

impl Unparsed {
    fn parse<T: DeserializeOwned>(&self) -> Result<T, Error> {
        let invalid = |error| Error::Invalid(format!("the request's body makes no sense: {error}{}", self.note));
        serde_json::from_slice(&self.text).map_err(invalid)
    }

    /// Reads a job's request, which may have been sent ahead as blobs. Its memory is then held along with it.
    pub async fn job_request(self, service: &Service) -> Result<(JobRequest, Reservation), Error> {
        let (text, room) = service.whole_text(self.text).await?;
        Ok((Unparsed { text, note: self.note }.parse()?, room))
    }
}
