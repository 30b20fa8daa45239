//! The sending side: a bounded queue for each peer and lane, and a task that empties it into a stream.
//!
//! A dead peer refuses the connection, which is reported, and its queue is thrown away. A frozen one stops reading, and
//! its queue fills until an unanswered ping ends the stream. Neither delays a packet to anybody else.

use std::collections::{HashMap, VecDeque};
use std::io::ErrorKind;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use hyper_util::rt::TokioIo;
use rustls::ClientConfig;
use seamline_protocol::{Address, Lane, Role};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tonic::codegen::http::uri::PathAndQuery;
use tonic::metadata::MetadataValue;
use tonic::transport::Endpoint;
use tonic_prost::ProstCodec;

use super::socket::Socket;
use super::{CLUSTER_HEADER, DELIVER_PATH, Frame, LANE_HEADER, Traffic, lane_name};

/// The most bytes that wait for one peer in one lane.
pub(super) const LINK_BYTES_MAX: usize = 8 << 20;

/// The most bytes that wait for all peers in one lane. An empty queue still takes a packet, so
/// that frozen peers cannot shut out the others.
const LANE_BYTES_MAX: usize = 48 << 20;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// TCP knows only that the peer's kernel took the bytes. Whether the peer still reads the stream is asked this often.
const PING_EVERY: Duration = Duration::from_secs(2);

/// So many streams of a core node are watched that closely. In a fleet the pings of the rest would be most of all packets, and
/// TCP notices by itself if their bytes are not taken.
const WATCHED_MAX: usize = 32;
const RARE_PING_EVERY: Duration = Duration::from_secs(25);

/// How long the answer may take. In the bulk lane a ping waits behind a window of records.
const PING_TIMEOUT: Duration = Duration::from_secs(4);
const BULK_PING_TIMEOUT: Duration = Duration::from_secs(15);

/// The wait after a failure, so that a dead peer is not called once for each packet.
const RECONNECT_AFTER: Duration = Duration::from_millis(100);

/// A process that ends closes its sockets one by one, and has closed them all after this long.
const EXIT_TIME: Duration = Duration::from_millis(5);

/// A stream that has carried nothing for this long is closed.
const IDLE_MAX: Duration = Duration::from_secs(20);

/// A node's ways to its peers.
pub(crate) struct Links {
    cluster: String,
    role: Role,
    tls: Arc<ClientConfig>,
    traffic: Arc<Traffic>,
    runtime: Handle,
    open: Mutex<HashMap<(Address, Lane), Arc<Link>>>,
    lane_bytes: [AtomicUsize; 2],
    on_refusal: OnceLock<Box<dyn Fn(Address) + Send + Sync>>,
}

struct Link {
    address: Address,
    lane: Lane,
    queue: Mutex<Queue>,
    filled: Notify,
}

#[derive(Default)]
struct Queue {
    packets: VecDeque<Bytes>,
    bytes: usize,
}

impl Links {
    /// Must be called on the runtime that is to do the sending.
    pub fn new(cluster: &str, role: Role, tls: Arc<ClientConfig>, traffic: Arc<Traffic>) -> Arc<Links> {
        Arc::new(Links {
            cluster: cluster.to_owned(),
            role,
            tls,
            traffic,
            runtime: Handle::current(),
            open: Mutex::default(),
            lane_bytes: Default::default(),
            on_refusal: OnceLock::new(),
        })
    }

    /// Has `report` called with each peer that is found not to listen on the control lane.
    pub fn on_refusal(&self, report: impl Fn(Address) + Send + Sync + 'static) {
        self.on_refusal.get_or_init(|| Box::new(report));
    }

    /// Queues a packet, or drops it if there is no room. Never waits, and may be called from any thread.
    pub fn send(self: &Arc<Self>, address: Address, lane: Lane, packet: Bytes) {
        let mut open = self.open.lock().unwrap();
        let link = open.entry((address.clone(), lane)).or_insert_with(|| {
            let (queue, filled) = Default::default();
            let link = Arc::new(Link { address, lane, queue, filled });
            self.runtime.spawn(self.clone().run(link.clone()));
            link
        });
        let (mut queue, lane_bytes) = (link.queue.lock().unwrap(), &self.lane_bytes[lane as usize]);
        let room =
            (LINK_BYTES_MAX.saturating_sub(queue.bytes)).min(LANE_BYTES_MAX.saturating_sub(lane_bytes.load(Relaxed)));
        if packet.len() > room && !queue.packets.is_empty() {
            self.traffic.dropped_packets.fetch_add(1, Relaxed);
        } else {
            queue.bytes += packet.len();
            lane_bytes.fetch_add(packet.len(), Relaxed);
            queue.packets.push_back(packet);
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
                tracing::debug!(peer = %link.address, lane = lane_name(link.lane), %error, "a stream failed");
                let dropped = std::iter::from_fn(|| self.pop(&link)).count();
                self.traffic.dropped_packets.fetch_add(dropped as u64, Relaxed);
                tokio::join!(self.report_if_refused(&link), sleep(RECONNECT_AFTER));
            }
            let mut open = self.open.lock().unwrap();
            if link.queue.lock().unwrap().packets.is_empty() {
                open.remove(&(link.address.clone(), link.lane));
                return;
            }
        }
    }

    /// A stream can fail for many reasons. Only a refusal of a new connection says that the process is gone.
    async fn report_if_refused(&self, link: &Link) {
        let Some(report) = self.on_refusal.get().filter(|_| link.lane == Lane::Control) else { return };
        sleep(EXIT_TIME).await;
        let outcome = timeout(RECONNECT_AFTER, TcpStream::connect(&*link.address)).await;
        if matches!(outcome, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused) {
            report(link.address.clone());
        }
    }

    async fn deliver(self: &Arc<Self>, link: &Arc<Link>) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        let (address, links) = (link.address.clone(), self.clone());
        let connector = tower::service_fn(move |_| {
            let (address, tls, traffic) = (address.clone(), links.tls.clone(), links.traffic.clone());
            async move { timeout(CONNECT_TIMEOUT, Socket::connect(&address, tls, traffic)).await?.map(TokioIo::new) }
        });
        let is_watched = self.role.is_core() && self.open.lock().unwrap().len() <= WATCHED_MAX;
        // To gRPC the connection is plain: TLS lies beneath, in the socket.
        let endpoint = Endpoint::from_shared(format!("http://{}", link.address))?
            .buffer_size(1)
            .http2_keep_alive_interval(if is_watched { PING_EVERY } else { RARE_PING_EVERY })
            .keep_alive_timeout(if link.lane == Lane::Bulk { BULK_PING_TIMEOUT } else { PING_TIMEOUT })
            .keep_alive_while_idle(true);
        let mut peer = tonic::client::Grpc::new(endpoint.connect_with_connector(connector).await?);

        // The stream of frames belongs to the connection, which may outlive the call. It must then take no more.
        let (_calling, ended) = tokio::sync::oneshot::channel::<()>();
        let mut request = tonic::Request::new(self.clone().frames(link.clone()).take_until(ended));
        request.metadata_mut().insert(CLUSTER_HEADER, self.cluster.parse()?);
        request.metadata_mut().insert(LANE_HEADER, MetadataValue::from_static(lane_name(link.lane)));
        peer.ready().await?;
        let path = PathAndQuery::from_static(DELIVER_PATH);
        peer.client_streaming(request, path, ProstCodec::<Frame, ()>::default()).await?;
        Ok(())
    }

    /// The frames of a link's packets, until it falls idle.
    fn frames(self: Arc<Self>, link: Arc<Link>) -> impl Stream<Item = Frame> + Send + 'static {
        stream::unfold((self, link), |(links, link)| async move {
            let packet = timeout(IDLE_MAX, links.next(&link)).await.ok()?;
            Some((Frame { packet }, (links, link)))
        })
    }

    async fn next(&self, link: &Link) -> Bytes {
        loop {
            let filled = link.filled.notified();
            match self.pop(link) {
                Some(packet) => return packet,
                None => filled.await,
            }
        }
    }

    fn pop(&self, link: &Link) -> Option<Bytes> {
        let mut queue = link.queue.lock().unwrap();
        let packet = queue.packets.pop_front()?;
        queue.bytes -= packet.len();
        self.lane_bytes[link.lane as usize].fetch_sub(packet.len(), Relaxed);
        Some(packet)
    }
}
