//! The receiving side. A stream that breaks a rule is ended with the reason, and nothing else is touched.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::response::IntoResponse;
use axum::routing::post;
use serde::de::DeserializeOwned;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tonic::{Status, Streaming};
use tonic_prost::ProstCodec;

use super::frame::{Assembly, FRAME_BYTES_MAX, Frame};
use super::{CLUSTER_HEADER, DELIVER_PATH, LANE_HEADER, Lane};

/// The most bytes of one lane that have arrived and wait to be handled. Beyond it the streams are not read, and the
/// senders' queues fill.
const BACKLOG_BYTES_MAX: usize = 8 << 20;

/// What a message weighs in the backlog besides its bytes.
const MESSAGE_OVERHEAD_BYTES: usize = 256;

/// A message beyond this size is large, and only [`LARGE_MESSAGES_MAX`] of those are put together at once.
const LARGE_BYTES: usize = 2 << 20;
const LARGE_MESSAGES_MAX: usize = 2;

/// How long a sender may fall silent in the middle of a large message, while others wait for its turn to end.
const STALL_MAX: Duration = Duration::from_secs(10);

/// A message, and its share of the backlog, which is given back when this is dropped.
pub(crate) struct Arrival<M> {
    pub message: M,
    pub _backlog: OwnedSemaphorePermit,
}

struct Inbound<M> {
    cluster: String,
    backlogs: [Arc<Semaphore>; 2],
    large: Semaphore,
    deliver: Box<dyn Fn(Arrival<M>) + Send + Sync>,
}

/// The gRPC service, which hands each well-formed message from this cluster to `deliver`.
pub(crate) fn routes<M: DeserializeOwned + Send + 'static>(
    cluster: &str,
    deliver: impl Fn(Arrival<M>) + Send + Sync + 'static,
) -> Router {
    let inbound = Inbound {
        cluster: cluster.to_owned(),
        backlogs: Lane::ALL.map(|_| Arc::new(Semaphore::new(BACKLOG_BYTES_MAX))),
        large: Semaphore::new(LARGE_MESSAGES_MAX),
        deliver: Box::new(deliver),
    };
    Router::new().route(DELIVER_PATH, post(call::<M>)).with_state(Arc::new(inbound))
}

async fn call<M: DeserializeOwned + Send + 'static>(
    State(inbound): State<Arc<Inbound<M>>>,
    request: Request,
) -> impl IntoResponse {
    let service = tower::service_fn(move |request| {
        let inbound = inbound.clone();
        async move { inbound.receive(request).await.map(tonic::Response::new) }
    });
    let grpc = tonic::server::Grpc::new(ProstCodec::<(), Frame>::default());
    grpc.max_decoding_message_size(FRAME_BYTES_MAX).client_streaming(service, request).await
}

impl<M: DeserializeOwned> Inbound<M> {
    async fn receive(&self, request: tonic::Request<Streaming<Frame>>) -> Result<(), Status> {
        let header = |name| request.metadata().get(name).and_then(|value| value.to_str().ok());
        if header(CLUSTER_HEADER) != Some(&self.cluster) {
            return Err(Status::permission_denied("this node belongs to another cluster"));
        }
        let lane = Lane::ALL.into_iter().find(|lane| header(LANE_HEADER) == Some(lane.name()));
        let backlog = &self.backlogs[lane.ok_or_else(|| Status::invalid_argument("the lane is unknown"))? as usize];

        let mut frames = request.into_inner();
        while let Some(bytes) = self.next_message(&mut frames).await? {
            let weight = (bytes.len() + MESSAGE_OVERHEAD_BYTES).min(BACKLOG_BYTES_MAX) as u32;
            let _backlog = backlog.clone().acquire_many_owned(weight).await.expect("the backlog is never closed");
            match postcard::take_from_bytes(&bytes) {
                Ok((message, [])) => (self.deliver)(Arrival { message, _backlog }),
                _ => return Err(Status::invalid_argument("a message is malformed; do all nodes run one version?")),
            }
        }
        Ok(())
    }

    async fn next_message(&self, frames: &mut Streaming<Frame>) -> Result<Option<bytes::Bytes>, Status> {
        let (mut assembly, mut turn) = (Assembly::default(), None);
        loop {
            if assembly.bytes() > LARGE_BYTES && turn.is_none() {
                turn = Some(self.large.acquire().await);
            }
            let frame = match turn {
                None => frames.message().await?,
                Some(_) => {
                    timeout(STALL_MAX, frames.message()).await.map_err(|_| Status::aborted("a message stalled"))??
                }
            };
            match frame {
                None if assembly.bytes() == 0 => return Ok(None),
                None => return Err(Status::invalid_argument("the stream ended inside a message")),
                Some(frame) => {
                    if let Some(message) = assembly.push(frame)? {
                        return Ok(Some(message));
                    }
                }
            }
        }
    }
}
