//! The receiving side. A stream that breaks a rule is ended with the reason, and nothing else is touched.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::response::IntoResponse;
use axum::routing::post;
use bytes::Bytes;
use seamline_protocol::Packet;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::{Status, Streaming};
use tonic_prost::ProstCodec;

use super::{CLUSTER_HEADER, DELIVER_PATH, Frame, LANE_HEADER, LANES, lane_name};

/// The most bytes of one lane that have arrived and wait to be handled. Beyond it the streams are not read, and the
/// senders' queues fill.
const BACKLOG_BYTES_MAX: usize = 8 << 20;

/// What a packet weighs in the backlog besides its bytes.
const PACKET_OVERHEAD_BYTES: usize = 256;

/// A packet, with its tag and its length.
const FRAME_BYTES_MAX: usize = Packet::BYTES_MAX + 8;

type Deliver = dyn Fn(Bytes, OwnedSemaphorePermit) -> Result<(), String> + Send + Sync;

struct Inbound {
    cluster: String,
    backlogs: [Arc<Semaphore>; 2],
    deliver: Box<Deliver>,
}

/// The gRPC service. It gives each packet from this cluster to `deliver`, which either says what is wrong with it or
/// keeps its share of the backlog until it has been handled.
pub(crate) fn routes(
    cluster: &str,
    deliver: impl Fn(Bytes, OwnedSemaphorePermit) -> Result<(), String> + Send + Sync + 'static,
) -> Router {
    let backlogs = LANES.map(|_| Arc::new(Semaphore::new(BACKLOG_BYTES_MAX)));
    let inbound = Inbound { cluster: cluster.to_owned(), backlogs, deliver: Box::new(deliver) };
    Router::new().route(DELIVER_PATH, post(call)).with_state(Arc::new(inbound))
}

async fn call(State(inbound): State<Arc<Inbound>>, request: Request) -> impl IntoResponse {
    let service = tower::service_fn(move |request| {
        let inbound = inbound.clone();
        async move { inbound.receive(request).await.map(tonic::Response::new) }
    });
    let grpc = tonic::server::Grpc::new(ProstCodec::<(), Frame>::default());
    grpc.max_decoding_message_size(FRAME_BYTES_MAX).client_streaming(service, request).await
}

impl Inbound {
    async fn receive(&self, request: tonic::Request<Streaming<Frame>>) -> Result<(), Status> {
        let header = |name| request.metadata().get(name).and_then(|value| value.to_str().ok());
        if header(CLUSTER_HEADER) != Some(&self.cluster) {
            return Err(Status::permission_denied("this node belongs to another cluster"));
        }
        let lane = LANES.into_iter().find(|&lane| header(LANE_HEADER) == Some(lane_name(lane)));
        let backlog = &self.backlogs[lane.ok_or_else(|| Status::invalid_argument("the lane is unknown"))? as usize];

        let mut frames = request.into_inner();
        while let Some(Frame { packet }) = frames.message().await? {
            let weight = (packet.len() + PACKET_OVERHEAD_BYTES) as u32;
            let share = backlog.clone().acquire_many_owned(weight).await.expect("the backlog is never closed");
            // A slice would keep the stream's whole buffer alive for as long as the node keeps one border of it.
            (self.deliver)(Bytes::copy_from_slice(&packet), share).map_err(Status::invalid_argument)?;
        }
        Ok(())
    }
}
