//! Every TCP connection of a node, made or accepted, passes through here. This is where TLS belongs.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::Router;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

/// How many bytes a peer may have in flight towards this node on one connection. It is enough for 200 MB/s within a
/// data centre, and so little that a slow link's queue, which heartbeats must cross too, stays short.
const WINDOW_BYTES: u32 = 256 << 10;

/// A connection whose bytes go unacknowledged for this long is given up. Left alone, TCP would back off to minutes
/// between tries, and a partition would outlast its cause by as long.
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(8);

/// After this much silence the kernel checks that the other end still exists.
const PROBE_AFTER: Duration = Duration::from_secs(30);

/// How long a client may take to send a request's headers.
const HEADERS_TIMEOUT: Duration = Duration::from_secs(30);

/// Two lanes from each of 1,000 nodes to their leader, and room for clients.
const CONNECTIONS_MAX: usize = 8192;

/// The bytes that have crossed a node's sockets, with the framing of HTTP and gRPC but not that of TCP.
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
    pub async fn connect(address: &str, traffic: Arc<Traffic>) -> io::Result<TokioIo<Socket>> {
        let stream = TcpStream::connect(address).await?;
        #[cfg(target_os = "linux")]
        sockopt::set_tcp_user_timeout(&stream, UNACKNOWLEDGED_MAX.as_millis() as u32)?;
        Socket::wrap(stream, traffic)
    }

    fn wrap(stream: TcpStream, traffic: Arc<Traffic>) -> io::Result<TokioIo<Socket>> {
        stream.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, PROBE_AFTER)?;
        Ok(TokioIo::new(Socket { stream, traffic }))
    }

    fn count_sent(&self, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if let Poll::Ready(Ok(bytes)) = written {
            self.traffic.sent_bytes.fetch_add(bytes as u64, Relaxed);
        }
        written
    }
}

/// Serves `routes` over HTTP/1 and HTTP/2. Dropping the future closes every connection.
pub(crate) async fn serve(listener: TcpListener, routes: Router, traffic: Arc<Traffic>) {
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1().timer(TokioTimer::new()).header_read_timeout(HEADERS_TIMEOUT);
    http.http2().initial_stream_window_size(WINDOW_BYTES).initial_connection_window_size(WINDOW_BYTES);
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < CONNECTIONS_MAX => {
                match accepted.and_then(|(stream, _)| Socket::wrap(stream, traffic.clone())) {
                    Ok(socket) => {
                        let service = TowerToHyperService::new(routes.clone());
                        connections.spawn(http.serve_connection(socket, service).into_owned());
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
