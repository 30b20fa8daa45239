//! Every TCP connection of a node, made or accepted, passes through here. All that it makes are TLS.
//!
//! One port takes both TLS and plain HTTP, which the first byte tells apart. Each request is marked with its [`Channel`].

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::{self, Next};
use axum::response::IntoResponse;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use rustix::net::sockopt;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::client::TlsStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tower::ServiceExt;

/// How many bytes a peer may have in flight towards this node on one connection. It is enough for 200 MB/s within a
/// data centre, and so little that a slow link's queue, which heartbeats must cross too, stays short.
const WINDOW_BYTES: u32 = 256 << 10;

/// A connection whose bytes go unacknowledged for this long is given up. Left alone, TCP would back off to minutes
/// between tries, and a partition would outlast its cause by as long.
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(8);

/// After this much silence the kernel checks that the other end still exists.
const PROBE_AFTER: Duration = Duration::from_secs(30);

/// How long a client may take over each step before its request: the first byte, the handshake, the headers.
const HEADERS_TIMEOUT: Duration = Duration::from_secs(30);

/// Two lanes from each of 1,000 nodes to their leader, and room for clients.
const CONNECTIONS_MAX: usize = 8192;

/// The first byte of a TLS connection.
const HANDSHAKE: u8 = 0x16;

/// How a request came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Channel {
    /// Over TLS, from a node of this cluster.
    Peer,
    /// Over TLS, from anybody else.
    Encrypted,
    /// In the clear, within this machine.
    Loopback,
    /// In the clear, over a network.
    Exposed,
}

/// The bytes that have crossed a node's sockets, with the framing of TLS, HTTP and gRPC but not that of TCP.
#[derive(Debug, Default)]
pub(crate) struct Traffic {
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
    /// Packets that found their queue full or their peer unreachable.
    pub dropped_packets: AtomicU64,
}

/// A connection that counts its bytes.
pub(super) struct Socket {
    stream: TcpStream,
    traffic: Arc<Traffic>,
}

impl Socket {
    pub async fn connect(
        address: &str,
        tls: Arc<ClientConfig>,
        traffic: Arc<Traffic>,
    ) -> io::Result<TlsStream<Socket>> {
        let stream = TcpStream::connect(address).await?;
        #[cfg(target_os = "linux")]
        sockopt::set_tcp_user_timeout(&stream, UNACKNOWLEDGED_MAX.as_millis() as u32)?;
        let name = ServerName::from(stream.peer_addr()?.ip());
        TlsConnector::from(tls).connect(name, Socket::wrap(stream, traffic)?).await
    }

    fn wrap(stream: TcpStream, traffic: Arc<Traffic>) -> io::Result<Socket> {
        stream.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, PROBE_AFTER)?;
        Ok(Socket { stream, traffic })
    }

    fn count_sent(&self, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if let Poll::Ready(Ok(bytes)) = written {
            self.traffic.sent_bytes.fetch_add(bytes as u64, Relaxed);
        }
        written
    }
}

/// Serves `routes` over HTTP/1 and HTTP/2. Dropping the future closes every connection.
pub(crate) async fn serve(listener: TcpListener, tls: Arc<ServerConfig>, routes: Router, traffic: Arc<Traffic>) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < CONNECTIONS_MAX => {
                match accepted.and_then(|(stream, _)| Socket::wrap(stream, traffic.clone())) {
                    Ok(socket) => {
                        connections.spawn(attend(socket, tls.clone(), routes.clone()));
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        // Out of file descriptors, most likely: trying again at once would only spin.
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                }
            }
        }
    }
}

async fn attend(socket: Socket, tls: Arc<ServerConfig>, routes: Router) -> io::Result<()> {
    let mut first = [0];
    timeout(HEADERS_TIMEOUT, socket.stream.peek(&mut first)).await??;
    if first == [HANDSHAKE] {
        let stream = timeout(HEADERS_TIMEOUT, TlsAcceptor::from(tls).accept(socket)).await??;
        // A certificate that is not the cluster's has ended the handshake.
        let channel = if stream.get_ref().1.peer_certificates().is_some() { Channel::Peer } else { Channel::Encrypted };
        return converse(stream, channel, routes).await;
    }
    let is_near = socket.stream.peer_addr()?.ip().to_canonical().is_loopback();
    converse(socket, if is_near { Channel::Loopback } else { Channel::Exposed }, routes).await
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    channel: Channel,
    routes: Router,
) -> io::Result<()> {
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1().timer(TokioTimer::new()).header_read_timeout(HEADERS_TIMEOUT);
    http.http2().initial_stream_window_size(WINDOW_BYTES).initial_connection_window_size(WINDOW_BYTES);
    let marked = routes.map_request(move |mut request: Request<_>| {
        request.extensions_mut().insert(channel);
        request
    });
    http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(marked)).await.map_err(io::Error::other)
}

/// Keeps all but the cluster's nodes from these routes.
pub(crate) fn for_peers(routes: Router) -> Router {
    routes.route_layer(middleware::from_fn(async |request: Request, next: Next| match request.extensions().get() {
        Some(Channel::Peer) => next.run(request).await,
        _ => (StatusCode::FORBIDDEN, "only a node of this cluster may call that").into_response(),
    }))
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let read = Pin::new(&mut self.stream).poll_read(cx, buffer);
        self.traffic.received_bytes.fetch_add((buffer.filled().len() - before) as u64, Relaxed);
        read
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(cx, bytes);
        self.count_sent(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(cx, slices);
        self.count_sent(written)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
