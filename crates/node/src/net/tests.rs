//! The transport over real sockets.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use seamline_protocol::{Address, Packet};
use tokio::net::TcpListener;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tonic::Code;
use tonic::transport::Endpoint;

use super::outbound::LINK_BYTES_MAX;
use super::socket::Socket;
use super::*;
use crate::trust::{Credentials, Identity};

static OURS: LazyLock<Identity> = LazyLock::new(|| Credentials::generate().identity(&[]).unwrap());

struct Peer {
    address: Address,
    arrivals: mpsc::UnboundedReceiver<(Bytes, OwnedSemaphorePermit)>,
    server: tokio::task::JoinHandle<()>,
}

/// Any free port. Connections never come from this address, so none takes the port while its peer is away.
const ANYWHERE: &str = "127.0.0.2:0";

/// A child that another test has forked keeps a closed listener's port until it has started its program.
async fn listen(address: &str) -> TcpListener {
    for _ in 0..100 {
        match TcpListener::bind(address).await {
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {
                tokio::time::sleep(Duration::from_millis(50)).await
            }
            bound => return bound.unwrap(),
        }
    }
    panic!("{address} stays in use");
}

impl Peer {
    async fn start(address: &str) -> Peer {
        let listener = listen(address).await;
        let address = listener.local_addr().unwrap().to_string().into();
        let (deliver, arrivals) = mpsc::unbounded_channel();
        let routes = routes("ours", move |packet, backlog| match packet.first() {
            Some(255) => Err("nonsense".to_owned()),
            _ => deliver.send((packet, backlog)).map_err(|error| error.to_string()),
        });
        Peer {
            address,
            arrivals,
            server: tokio::spawn(serve(listener, OURS.clone(), for_peers(routes), Arc::default(), u64::MAX)),
        }
    }

    async fn next(&mut self) -> Bytes {
        tokio::time::timeout(Duration::from_secs(60), self.arrivals.recv()).await.unwrap().unwrap().0
    }

    async fn is_reached_by(&mut self, links: &Arc<Links>) {
        for _ in 0..6000 {
            links.send(self.address.clone(), Lane::Control, copy(b"after"));
            if let Ok(packet) = tokio::time::timeout(Duration::from_millis(10), self.next()).await {
                return assert_eq!(packet, b"after"[..]);
            }
        }
        panic!("the peer was never reached");
    }

    /// The answer to a stream of these frames.
    async fn answer(&self, cluster: &str, frames: Vec<Frame>) -> Code {
        let connector = tower::service_fn(async |to: tonic::transport::Uri| {
            let socket = Socket::connect(to.authority().unwrap().as_str(), OURS.client.clone(), Arc::default()).await;
            socket.map(hyper_util::rt::TokioIo::new)
        });
        let endpoint = Endpoint::from_shared(format!("http://{}", self.address)).unwrap();
        let channel = endpoint.connect_with_connector(connector).await.unwrap();
        let mut request = tonic::Request::new(futures_util::stream::iter(frames));
        request.metadata_mut().insert(CLUSTER_HEADER, cluster.parse().unwrap());
        request.metadata_mut().insert(LANE_HEADER, "bulk".parse().unwrap());
        let (mut grpc, codec) = (tonic::client::Grpc::new(channel), tonic_prost::ProstCodec::<Frame, ()>::default());
        grpc.ready().await.unwrap();
        let answer = grpc.client_streaming(request, DELIVER_PATH.parse().unwrap(), codec).await;
        answer.map_or_else(|status| status.code(), |_| Code::Ok)
    }
}

fn copy(packet: &[u8]) -> Bytes {
    Bytes::copy_from_slice(packet)
}

#[tokio::test]
async fn packets_of_any_size_arrive_whole_and_are_counted() {
    let (mut peer, traffic) = (Peer::start(ANYWHERE).await, Arc::new(Traffic::default()));
    let links = Links::new("ours", Default::default(), OURS.client.clone(), traffic.clone());
    let sizes = [0, 1, 70_000, Packet::BYTES_MAX];
    for size in sizes {
        let packet: Vec<u8> = (0..size).map(|i| (i % 251) as u8).collect();
        links.send(peer.address.clone(), Lane::Bulk, copy(&packet));
        assert!(peer.next().await == packet);
    }
    let (payload, sent) = (sizes.iter().sum::<usize>() as u64, traffic.sent_bytes.load(Relaxed));
    assert!(payload < sent && sent < payload + payload / 100, "{sent} bytes carried {payload}");
}

#[tokio::test]
async fn control_passes_while_bulk_is_stuck_and_the_queue_stays_bounded() {
    let (mut peer, traffic) = (Peer::start(ANYWHERE).await, Arc::new(Traffic::default()));
    let links = Links::new("ours", Default::default(), OURS.client.clone(), traffic.clone());
    for i in 0..200 {
        links.send(peer.address.clone(), Lane::Bulk, copy(&vec![i; 1 << 19]));
        tokio::time::sleep(Duration::from_millis(1)).await;
        assert!(links.queued_bytes() <= LINK_BYTES_MAX);
    }
    assert!(traffic.dropped_packets.load(Relaxed) > 100);

    links.send(peer.address.clone(), Lane::Control, copy(b"alive"));
    let mut unhandled = Vec::new();
    while unhandled.last().is_none_or(|last: &(Bytes, OwnedSemaphorePermit)| last.0 != b"alive"[..]) {
        unhandled.push(peer.arrivals.recv().await.unwrap());
    }
    assert!(unhandled.len() <= 17, "the backlog holds {} packets of 512 KiB", unhandled.len());
}

#[tokio::test]
async fn a_peer_that_comes_back_is_reached_again() {
    let (mut peer, links) =
        (Peer::start(ANYWHERE).await, Links::new("ours", Default::default(), OURS.client.clone(), Arc::default()));
    links.send(peer.address.clone(), Lane::Control, copy(b"before"));
    assert_eq!(peer.next().await, b"before"[..]);
    peer.server.abort();
    let _ = (&mut peer.server).await;

    Peer::start(&peer.address).await.is_reached_by(&links).await;
}

/// As when the peer froze and then lost its power: its kernel took our bytes, so TCP sees nothing wrong.
#[tokio::test]
async fn a_connection_that_nobody_reads_is_given_up() {
    let (listener, links) = (
        TcpListener::bind(ANYWHERE).await.unwrap(),
        Links::new("ours", Default::default(), OURS.client.clone(), Arc::default()),
    );
    let address = listener.local_addr().unwrap().to_string();
    links.send(address.as_str().into(), Lane::Control, copy(b"lost"));
    let acceptor = tokio_rustls::TlsAcceptor::from(OURS.server.clone());
    let _unread = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
    drop(listener);
    Peer::start(&address).await.is_reached_by(&links).await;
}

#[tokio::test]
async fn a_bad_stream_gets_an_error_and_delivers_nothing() {
    let mut peer = Peer::start(ANYWHERE).await;
    let frames = |packet: &[u8]| vec![Frame { packet: copy(packet) }];
    assert_eq!(peer.answer("theirs", frames(b"good")).await, Code::PermissionDenied);
    assert_eq!(peer.answer("ours", frames(&[255, 1])).await, Code::InvalidArgument);
    assert_eq!(peer.answer("ours", frames(&vec![0; Packet::BYTES_MAX + 100])).await, Code::OutOfRange);
    assert_eq!(peer.answer("ours", frames(b"good")).await, Code::Ok);
    assert_eq!(peer.next().await, b"good"[..]);
    assert!(peer.arrivals.is_empty());
}

#[tokio::test]
async fn a_node_of_another_cluster_is_no_peer_in_either_direction() {
    let (peer, theirs) = (Peer::start(ANYWHERE).await, Credentials::generate().identity(&[]).unwrap());
    assert!(Socket::connect(&peer.address, theirs.client.clone(), Arc::default()).await.is_err());

    // It trusts us, and shows its own certificate.
    let mut gullible = rustls::ClientConfig::clone(&OURS.client);
    gullible.client_auth_cert_resolver = theirs.client.client_auth_cert_resolver.clone();
    let traffic = Arc::new(Traffic::default());
    let links = Links::new("ours", Default::default(), gullible.into(), traffic.clone());
    while traffic.dropped_packets.load(Relaxed) == 0 && peer.arrivals.is_empty() {
        links.send(peer.address.clone(), Lane::Control, copy(b"forged"));
        tokio::task::yield_now().await;
    }
    assert!(peer.arrivals.is_empty());
}

#[test]
fn two_nodes_agree_on_the_cheapest_key_exchange_at_the_first_try() {
    let mut client = rustls::ClientConnection::new(OURS.client.clone(), "node".try_into().unwrap()).unwrap();
    let (mut server, mut hello) = (rustls::ServerConnection::new(OURS.server.clone()).unwrap(), Vec::new());
    client.write_tls(&mut hello).unwrap();
    server.read_tls(&mut &hello[..]).unwrap();
    server.process_new_packets().unwrap();
    assert_eq!(server.negotiated_key_exchange_group().map(|group| group.name()), Some(rustls::NamedGroup::X25519));
}
