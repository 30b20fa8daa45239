//! The transport over real sockets.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tonic::Code;
use tonic::transport::Endpoint;

use super::frame::{self, Frame, MESSAGE_BYTES_MAX, PART_BYTES_MAX};
use super::outbound::LINK_BYTES_MAX;
use super::*;

struct Peer {
    address: String,
    arrivals: mpsc::UnboundedReceiver<Arrival<Bytes>>,
    server: tokio::task::JoinHandle<()>,
}

impl Peer {
    async fn start(address: &str) -> Peer {
        let listener = TcpListener::bind(address).await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (deliver, arrivals) = mpsc::unbounded_channel();
        let routes = routes("ours", move |arrival| drop(deliver.send(arrival)));
        Peer { address, arrivals, server: tokio::spawn(serve(listener, routes, Arc::default())) }
    }

    async fn next(&mut self) -> Bytes {
        tokio::time::timeout(Duration::from_secs(60), self.arrivals.recv()).await.unwrap().unwrap().message
    }

    /// The answer to a stream of these frames.
    async fn answer(&self, cluster: &str, frames: Vec<Frame>) -> Code {
        let channel = Endpoint::from_shared(format!("http://{}", self.address)).unwrap().connect().await.unwrap();
        let mut request = tonic::Request::new(futures_util::stream::iter(frames));
        request.metadata_mut().insert(CLUSTER_HEADER, cluster.parse().unwrap());
        request.metadata_mut().insert(LANE_HEADER, "bulk".parse().unwrap());
        let (mut grpc, codec) = (tonic::client::Grpc::new(channel), tonic_prost::ProstCodec::<Frame, ()>::default());
        grpc.ready().await.unwrap();
        let answer = grpc.client_streaming(request, DELIVER_PATH.parse().unwrap(), codec).await;
        answer.map_or_else(|status| status.code(), |_| Code::Ok)
    }
}

fn encoded(message: &[u8]) -> Bytes {
    postcard::to_stdvec(message).unwrap().into()
}

fn frames(bytes: Bytes) -> Vec<Frame> {
    frame::split(bytes.clone(), frame::checksum(&bytes)).collect()
}

#[tokio::test]
async fn messages_of_any_size_arrive_whole_and_are_counted() {
    let (mut peer, traffic) = (Peer::start("127.0.0.1:0").await, Arc::new(Traffic::default()));
    let links = Links::new("ours", traffic.clone());
    let sizes = [0, 1, PART_BYTES_MAX - 3, PART_BYTES_MAX, 3 * LINK_BYTES_MAX];
    for size in sizes {
        let message: Vec<u8> = (0..size).map(|i| (i % 251) as u8).collect();
        links.send(&peer.address, Lane::Bulk, encoded(&message));
        assert!(peer.next().await == message);
    }
    let (payload, sent) = (sizes.iter().sum::<usize>() as u64, traffic.sent_bytes.load(Relaxed));
    assert!(payload < sent && sent < payload + payload / 100, "{sent} bytes carried {payload}");
}

#[tokio::test]
async fn control_passes_while_bulk_is_stuck_and_the_queue_stays_bounded() {
    let (mut peer, traffic) = (Peer::start("127.0.0.1:0").await, Arc::new(Traffic::default()));
    let links = Links::new("ours", traffic.clone());
    for i in 0..200 {
        links.send(&peer.address, Lane::Bulk, encoded(&vec![i; 1 << 19]));
        tokio::time::sleep(Duration::from_millis(1)).await;
        assert!(links.queued_bytes() <= LINK_BYTES_MAX);
    }
    assert!(traffic.dropped_messages.load(Relaxed) > 100);

    links.send(&peer.address, Lane::Control, encoded(b"alive"));
    let mut unhandled = Vec::new();
    while unhandled.last().is_none_or(|last: &Arrival<Bytes>| last.message != b"alive"[..]) {
        unhandled.push(peer.arrivals.recv().await.unwrap());
    }
    assert!(unhandled.len() <= 17, "the backlog holds {} messages of 512 KiB", unhandled.len());
}

#[tokio::test]
async fn a_message_that_is_still_waiting_is_not_queued_again() {
    let links = Links::new("ours", Arc::default());
    for _ in 0..3 {
        links.send("127.0.0.1:1", Lane::Bulk, Bytes::from_static(b"again"));
    }
    assert_eq!(links.queued_bytes(), 5);
}

#[tokio::test]
async fn a_peer_that_comes_back_is_reached_again() {
    let (mut peer, links) = (Peer::start("127.0.0.1:0").await, Links::new("ours", Arc::default()));
    links.send(&peer.address, Lane::Control, encoded(b"before"));
    assert_eq!(peer.next().await, b"before"[..]);
    peer.server.abort();
    let _ = (&mut peer.server).await;

    let mut peer = Peer::start(&peer.address).await;
    for _ in 0..6000 {
        links.send(&peer.address, Lane::Control, encoded(b"after"));
        if let Ok(message) = tokio::time::timeout(Duration::from_millis(10), peer.next()).await {
            return assert_eq!(message, b"after"[..]);
        }
    }
    panic!("the peer was never reached");
}

#[tokio::test]
async fn a_bad_stream_gets_an_error_and_delivers_nothing() {
    let mut peer = Peer::start("127.0.0.1:0").await;
    let (good, long) = (frames(encoded(b"good")), frames(encoded(&vec![7; 3 * PART_BYTES_MAX])));
    let cases = [
        ("theirs", good.clone(), Code::PermissionDenied),
        ("ours", vec![Frame { checksum: 1, ..good[0].clone() }], Code::DataLoss),
        ("ours", frames(Bytes::from_static(b"\xff\xff\xff\xff\x0f")), Code::InvalidArgument),
        ("ours", frames(Bytes::from_static(b"\x01ab")), Code::InvalidArgument),
        ("ours", long[..2].to_vec(), Code::InvalidArgument),
        ("ours", vec![long[0].clone(), long[2].clone()], Code::InvalidArgument),
        ("ours", vec![Frame { remaining: MESSAGE_BYTES_MAX as u64, ..good[0].clone() }], Code::OutOfRange),
        ("ours", vec![Frame { remaining: u64::MAX, ..good[0].clone() }], Code::OutOfRange),
        ("ours", vec![Frame { part: vec![0; PART_BYTES_MAX + 100].into(), ..Frame::default() }], Code::OutOfRange),
    ];
    for (case, (cluster, frames, code)) in cases.into_iter().enumerate() {
        assert_eq!(peer.answer(cluster, frames).await, code, "case {case}");
    }
    assert_eq!(peer.answer("ours", good).await, Code::Ok);
    assert_eq!(peer.next().await, b"good"[..]);
    assert!(peer.arrivals.is_empty());
}
