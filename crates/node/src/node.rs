//! One node of a cluster: the driver, with sockets to its peers and clients and a way to the store.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use seamline_protocol::{Address, Config, Epoch, Input, Lane, Membership, Mode, Profile, StoreOp};
use tokio::net::TcpSocket;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::disk::{Disk, capacity_bytes};
use crate::driver::{Driver, Surroundings};
use crate::etcd::{Etcd, EtcdConfig};
use crate::net::{self, Links, Traffic};
use crate::quota::Quotas;
use crate::trust::{Credentials, Registry};
use crate::{NodeConfig, http, machine};

/// What the process needs besides its jobs: code, stacks, connections and the network's queues at their usual length.
const OWN_MEMORY_BYTES: u64 = 32 << 20;

/// When a leader changes, every node connects to the new one at once.
const LISTEN_BACKLOG: u32 = 4096;

/// How long a leaving node waits for its seat to move. After that it moves as a dead node's does.
const HANDOVER_LIMIT: Duration = Duration::from_secs(20);

const MEASURE_DISK_EVERY: Duration = Duration::from_secs(4);

/// A running node. To drop it is to crash it, which is always safe.
pub struct Node {
    driver: Driver,
    store: Arc<Etcd>,
    _tasks: JoinSet<()>,
    _store_thread: StoreThread,
}

impl Node {
    /// Starts a node on the current runtime, for which one thread is enough.
    pub fn start(config: NodeConfig, etcd: EtcdConfig, credentials: Credentials) -> Result<Node, String> {
        seamline_io::allow_many_files();
        let unusable = |error| format!("{} cannot hold a node's data: {error}", config.data.display());
        let disk = Disk::durable(&config.data).map_err(unusable)?;
        let disk_bytes = config.disk_bytes.map_or_else(|| disk.capacity_bytes(), Ok).map_err(unusable)?;
        let listener = listen(&config).map_err(|error| format!("cannot listen on {}: {error}", config.listen))?;
        let host = config.address.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']));
        let identity = credentials.identity(&[host, &config.listen.ip().to_string()])?;
        let no_thread = |error| format!("cannot start a thread: {error}");
        let store_thread = StoreThread::start().map_err(no_thread)?;
        let store = Arc::new(store_thread.enter(|| Etcd::start(&config, etcd, &identity)).map_err(unusable)?);
        let http = identity.http().pool_max_idle_per_host(0).build().map_err(|error| error.to_string())?;
        let registry = Registry::new(credentials, store.clone(), http, config.data.clone());

        let traffic = Arc::new(Traffic::default());
        let links = Links::new(&config.cluster, identity.client, traffic.clone());
        let surroundings =
            Cluster { links: links.clone(), store: store.clone(), runtime: store_thread.runtime.clone() };
        let files = disk.folder();
        let driver = Driver::start(protocol_config(&config, disk_bytes), disk, surroundings, config.niceness)
            .map_err(no_thread)?;

        let inbound = driver.clone();
        let peers = net::routes(&config.cluster, move |packet, backlog| inbound.deliver(packet, backlog));
        let peers = net::for_peers(peers.merge(store.routes()).merge(registry.clone().routes()));
        let mut tasks = JoinSet::new();
        tasks.spawn(registry.clone().tend(driver.clone()));
        if config.disk_bytes.is_none() {
            tasks.spawn(notice_freed_disk(files, disk_bytes, driver.clone()));
        }
        let informed = driver.clone();
        tasks.spawn(store.clone().inform(move |input| informed.input(input)));
        let quotas = Arc::new(Quotas::new(config.memory_bytes, config.threads));
        let host = http::Host {
            driver: driver.clone(),
            quotas,
            painters: Arc::default(),
            config,
            traffic: traffic.clone(),
            links,
            store: store.clone(),
            registry,
        };
        tasks.spawn(net::serve(listener, identity.server, http::routes(host).merge(peers), traffic));
        Ok(Node { driver, store, _tasks: tasks, _store_thread: store_thread })
    }

    /// Hands over all that this node does for the cluster. When this returns, to stop it costs nothing.
    pub async fn leave(&self) {
        self.driver.leave().await;
        self.store.leave(HANDOVER_LIMIT).await;
    }

    /// The cluster, as this node last heard of it.
    pub async fn membership(&self) -> Membership {
        self.driver.membership().await
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.driver.stop();
    }
}

/// A node that started on a full disk must not count on so little for life. To tell the leader takes a new session, so
/// only a clear gain is passed on.
async fn notice_freed_disk(files: PathBuf, mut bytes: u64, driver: Driver) {
    loop {
        tokio::time::sleep(MEASURE_DISK_EVERY).await;
        let files = files.clone();
        if let Ok(Ok(now)) = tokio::task::spawn_blocking(move || capacity_bytes(&files)).await
            && now > bytes + bytes / 4
        {
            bytes = now;
            driver.input(Input::DiskBytes(bytes));
        }
    }
}

fn listen(config: &NodeConfig) -> std::io::Result<tokio::net::TcpListener> {
    let socket = if config.listen.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(config.listen)?;
    socket.listen(LISTEN_BACKLOG)
}

fn protocol_config(config: &NodeConfig, disk_bytes: u64) -> Config {
    let profile = Profile {
        name: config.name.clone(),
        machine: config.machine.clone(),
        address: config.address.as_str().into(),
        engine: seamline_job::engine().into(),
        threads: config.threads.max(1) as u32,
        memory: machine::memory_for_jobs(config.memory_bytes, OWN_MEMORY_BYTES),
        disk: disk_bytes,
    };
    let defaults = Config::new(profile, Mode::Cluster { replicas: config.replicas }, machine::random());
    Config { cluster: config.cluster.clone(), ..defaults }
}

/// A runtime for the store's work alone, until this is dropped. A new leader's sockets are busy for seconds with a
/// thousand handshakes, and behind those it would lose its lease, and its member the proof of a quorum.
struct StoreThread {
    runtime: Handle,
    _running: oneshot::Sender<()>,
}

impl StoreThread {
    fn start() -> std::io::Result<StoreThread> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (handle, (_running, dropped)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new().name("store".into()).spawn(move || runtime.block_on(dropped))?;
        Ok(StoreThread { runtime: handle, _running })
    }

    fn enter<T>(&self, start: impl FnOnce() -> T) -> T {
        let _entered = self.runtime.enter();
        start()
    }
}

struct Cluster {
    links: Arc<Links>,
    store: Arc<Etcd>,
    runtime: Handle,
}

impl Surroundings for Cluster {
    fn send(&mut self, to: Address, lane: Lane, packet: Bytes) {
        self.links.send(to, lane, packet);
    }

    fn store(&mut self, number: u64, op: StoreOp, driver: Driver) {
        let store = self.store.clone();
        self.runtime.spawn(async move {
            let outcome = store.apply(&op).await;
            // The protocol must never take one store's answer while it goes by an earlier one's roster.
            store.roster().into_iter().for_each(|roster| driver.input(Input::Roster(roster)));
            driver.input(Input::Store(number, outcome));
        });
    }

    fn catch_up(&mut self, epoch: Option<Epoch>) {
        self.store.catch_up(epoch);
    }
}
