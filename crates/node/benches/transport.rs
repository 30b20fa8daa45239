//! What gRPC over TLS costs beside plain TCP, and how long a heartbeat takes beside bulk data and beside the solver.
//!
//! Both ends share one thread, so a time is the sum of their CPU times. For a slow link on one core:
//!
//! ```text
//! unshare -Urn sh -c 'ip link set lo up mtu 1500 && tc qdisc add dev lo root tbf rate 10mbit burst 32k latency 1s &&
//!     taskset -c 0 cargo bench --offline -p seamline-node --bench transport'
//! ```
#![allow(dead_code, unused_imports, reason = "two modules of the crate are measured without the rest")]

#[path = "../src/net/mod.rs"]
mod net;
#[path = "../src/pool.rs"]
mod pool;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use seamline_node::trust;
use seamline_protocol::{Address, Lane};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use pool::Pool;

const DURATION: Duration = Duration::from_secs(3);

/// A heartbeat, a tile's record, and a full packet.
const SIZES: [usize; 3] = [100, 14_000, 1 << 20];

async fn pair() -> (Arc<net::Links>, Address, UnboundedReceiver<Bytes>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, (deliver, arrivals)) = (listener.local_addr().unwrap().to_string().into(), unbounded_channel());
    let routes = net::routes("bench", move |packet, _| deliver.send(packet).map_err(|error| error.to_string()));
    let identity = trust::Credentials::generate().identity(&[]).unwrap();
    tokio::spawn(net::serve(listener, identity.clone(), routes, Arc::default(), u64::MAX));
    (net::Links::new("bench", Default::default(), identity.client, Arc::default()), address, arrivals)
}

/// Microseconds a packet, one at a time, so that no two share a system call.
async fn micros_each(mut carry: impl AsyncFnMut()) -> f64 {
    carry().await;
    let (start, mut packets) = (Instant::now(), 0.0);
    while start.elapsed() < DURATION {
        carry().await;
        packets += 1.0;
    }
    start.elapsed().as_secs_f64() * 1e6 / packets
}

async fn over_grpc(packet: &Bytes) -> f64 {
    let (links, address, mut arrivals) = pair().await;
    micros_each(async || {
        links.send(address.clone(), Lane::Bulk, packet.clone());
        assert_eq!(arrivals.recv().await.unwrap().len(), packet.len());
    })
    .await
}

async fn over_tcp(packet: &Bytes) -> f64 {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    sender.set_nodelay(true).unwrap();
    let (mut receiver, mut arrived) = (listener.accept().await.unwrap().0, vec![0; packet.len()]);
    micros_each(async || {
        tokio::try_join!(sender.write_all(packet), receiver.read_exact(&mut arrived)).unwrap();
    })
    .await
}

/// The median and the longest delay of a heartbeat, in milliseconds, with 2 MiB of records always under way.
async fn heartbeats_beside_bulk(lane: Lane) -> [f64; 2] {
    let ((links, address, mut arrivals), record) = (pair().await, Bytes::from(vec![1; 64 << 10]));
    (0..32).for_each(|_| links.send(address.clone(), Lane::Bulk, record.clone()));
    delays(async || {
        links.send(address.clone(), lane, Bytes::from_static(b"alive"));
        while arrivals.recv().await.unwrap().len() == record.len() {
            links.send(address.clone(), Lane::Bulk, record.clone());
        }
    })
    .await
}

/// The same of a 5 ms sleep and about 3 ms of work, while a solver thread never rests.
async fn work_beside_solver(niceness: u8) -> [f64; 2] {
    let (solvers, stop, data) = (Pool::new("solver", 1, niceness), Arc::new(AtomicBool::new(false)), vec![1; 16 << 20]);
    let stopped = stop.clone();
    solvers.spawn(move || while !stopped.load(Relaxed) {});
    let found = delays(async || {
        tokio::time::sleep(Duration::from_millis(5)).await;
        std::hint::black_box(blake3::hash(&data));
    });
    (found.await, stop.store(true, Relaxed)).0
}

async fn delays(mut wait: impl AsyncFnMut()) -> [f64; 2] {
    let (start, mut delays) = (Instant::now(), Vec::new());
    while start.elapsed() < 3 * DURATION {
        let sent = Instant::now();
        wait().await;
        delays.push(sent.elapsed());
    }
    delays.sort();
    [delays.len() / 2, delays.len() - 1].map(|place| delays[place].as_secs_f64() * 1e3)
}

fn on_its_own<T>(measurement: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(measurement)
}

fn main() {
    for packet in SIZES.map(|size| Bytes::from(vec![1; size])) {
        let (grpc, tcp) = (on_its_own(over_grpc(&packet)), on_its_own(over_tcp(&packet)));
        println!("{:>8} bytes: {grpc:.1} us over gRPC, {tcp:.1} us over TCP", packet.len());
    }
    for lane in [Lane::Bulk, Lane::Control] {
        println!(
            "heartbeats in the {lane:?} lane, median and longest: {:.2?} ms",
            on_its_own(heartbeats_beside_bulk(lane))
        );
    }
    for niceness in [0, 10] {
        println!(
            "work beside a solver of niceness {niceness}, median and longest: {:.2?} ms",
            on_its_own(work_beside_solver(niceness))
        );
    }
}
