//! The sending side: a bounded queue for each peer and lane, and a task that empties it into a stream.
//!
//! A dead peer refuses the connection, and its queue is thrown away. A frozen one stops reading, and its queue fills.
//! Neither delays a message to anybody else.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tonic::codegen::http::uri::PathAndQuery;
use tonic::metadata::MetadataValue;
use tonic::transport::Endpoint;
use tonic_prost::ProstCodec;

use super::frame::{self, Frame, MESSAGE_BYTES_MAX};
use super::socket::Socket;
use super::{CLUSTER_HEADER, DELIVER_PATH, LANE_HEADER, Lane, Traffic};

/// The most bytes that wait for one peer in one lane. An empty queue takes a message of any size.
pub(super) const LINK_BYTES_MAX: usize = 8 << 20;

/// The most bytes that wait for all peers in one lane, likewise.
const LANE_BYTES_MAX: usize = 48 << 20;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// The wait after a failure, so that a dead peer is not called once for each message.
const RECONNECT_AFTER: Duration = Duration::from_millis(100);

/// A stream that has carried nothing for this long is closed.
const IDLE_MAX: Duration = Duration::from_secs(20);

/// A node's ways to its peers.
pub(crate) struct Links {
    cluster: String,
    traffic: Arc<Traffic>,
    runtime: Handle,
    open: Mutex<HashMap<(String, Lane), Arc<Link>>>,
    lane_bytes: [AtomicUsize; 2],
}

struct Link {
    address: String,
    lane: Lane,
    queue: Mutex<Queue>,
    filled: Notify,
}

#[derive(Default)]
struct Queue {
    messages: VecDeque<(Bytes, u64)>,
    /// The checksums of `messages`. On a slow link the protocol repeats what is still waiting here, and the copies
    /// would crowd out everything new.
    checksums: HashSet<u64>,
    bytes: usize,
}

impl Links {
    /// Must be called on the runtime that is to do the sending.
    pub fn new(cluster: &str, traffic: Arc<Traffic>) -> Arc<Links> {
        let (cluster, runtime) = (cluster.to_owned(), Handle::current());
        Arc::new(Links { cluster, traffic, runtime, open: Mutex::default(), lane_bytes: Default::default() })
    }

    /// Queues a message, or drops it if there is no room. Never waits, and may be called from any thread.
    pub fn send(self: &Arc<Self>, address: &str, lane: Lane, message: Bytes) {
        if message.len() > MESSAGE_BYTES_MAX {
            return tracing::error!(bytes = message.len(), "a message is too large to send; use smaller tiles");
        }
        let checksum = frame::checksum(&message);
        let mut open = self.open.lock().unwrap();
        let link = open.entry((address.to_owned(), lane)).or_insert_with(|| {
            let (queue, filled) = Default::default();
            let link = Arc::new(Link { address: address.to_owned(), lane, queue, filled });
            self.runtime.spawn(self.clone().run(link.clone()));
            link
        });
        let (mut queue, lane_bytes) = (link.queue.lock().unwrap(), &self.lane_bytes[lane as usize]);
        let room =
            (LINK_BYTES_MAX.saturating_sub(queue.bytes)).min(LANE_BYTES_MAX.saturating_sub(lane_bytes.load(Relaxed)));
        if message.len() > room && !queue.messages.is_empty() {
            self.traffic.dropped_messages.fetch_add(1, Relaxed);
        } else if queue.checksums.insert(checksum) {
            queue.bytes += message.len();
            lane_bytes.fetch_add(message.len(), Relaxed);
            queue.messages.push_back((message, checksum));
            link.filled.notify_waiters();
        }
    }

    /// The bytes that wait in all queues.
    pub fn queued_bytes(&self) -> usize {
        self.lane_bytes.iter().map(|bytes| bytes.load(Relaxed)).sum()
    }

    /// Keeps a stream open for as long as there is something to send.
    async fn run(self: Arc<Self>, link: Arc<Link>) {
        loop {
            if let Err(error) = self.deliver(&link).await {
                tracing::debug!(peer = link.address, lane = link.lane.name(), %error, "a stream failed");
                let dropped = std::iter::from_fn(|| self.pop(&link)).count();
                self.traffic.dropped_messages.fetch_add(dropped as u64, Relaxed);
                sleep(RECONNECT_AFTER).await;
            }
            let mut open = self.open.lock().unwrap();
            if link.queue.lock().unwrap().messages.is_empty() {
                open.remove(&(link.address.clone(), link.lane));
                return;
            }
        }
    }

    async fn deliver(self: &Arc<Self>, link: &Arc<Link>) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        let (address, traffic) = (link.address.clone(), self.traffic.clone());
        let connector = tower::service_fn(move |_| {
            let (address, traffic) = (address.clone(), traffic.clone());
            async move { timeout(CONNECT_TIMEOUT, Socket::connect(&address, traffic)).await? }
        });
        let endpoint = Endpoint::from_shared(format!("http://{}", link.address))?.buffer_size(1);
        let mut peer = tonic::client::Grpc::new(endpoint.connect_with_connector(connector).await?);

        // The stream of frames belongs to the connection, which may outlive the call. It must then take no more.
        let (_calling, ended) = tokio::sync::oneshot::channel::<()>();
        let mut request = tonic::Request::new(self.clone().frames(link.clone()).take_until(ended));
        request.metadata_mut().insert(CLUSTER_HEADER, self.cluster.parse()?);
        request.metadata_mut().insert(LANE_HEADER, MetadataValue::from_static(link.lane.name()));
        peer.ready().await?;
        let path = PathAndQuery::from_static(DELIVER_PATH);
        peer.client_streaming(request, path, ProstCodec::<Frame, ()>::default()).await?;
        Ok(())
    }

    /// The frames of a link's messages, until it falls idle.
    fn frames(self: Arc<Self>, link: Arc<Link>) -> impl Stream<Item = Frame> + Send + 'static {
        let messages = stream::unfold((self, link), |(links, link)| async move {
            let message = timeout(IDLE_MAX, links.next(&link)).await.ok()?;
            Some((message, (links, link)))
        });
        messages.flat_map(|(message, checksum)| stream::iter(frame::split(message, checksum)))
    }

    async fn next(&self, link: &Link) -> (Bytes, u64) {
        loop {
            let filled = link.filled.notified();
            match self.pop(link) {
                Some(message) => return message,
                None => filled.await,
            }
        }
    }

    fn pop(&self, link: &Link) -> Option<(Bytes, u64)> {
        let mut queue = link.queue.lock().unwrap();
        let (message, checksum) = queue.messages.pop_front()?;
        queue.checksums.remove(&checksum);
        queue.bytes -= message.len();
        self.lane_bytes[link.lane as usize].fetch_sub(message.len(), Relaxed);
        Some((message, checksum))
    }
}
