//! One node of a cluster: the driver, with sockets to its peers and clients and a way to etcd.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use seamline_protocol::{
    Address, Attestation, ClusterIdentity, Config, EtcdOp, Input, JobId, Lane, Membership, Mode, Profile,
};
use tokio::net::TcpSocket;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, oneshot};
use tokio::task::JoinSet;

use crate::activity::Observer;
use crate::anchor::Anchor;
use crate::disk::{Disk, Neighbours, capacity_bytes, forget_handing_over, note_handed_over};
use crate::driver::{Driver, Surroundings};
use crate::etcd::{Etcd, EtcdConfig, VOTERS_MAX};
use crate::http::Drain;
use crate::net::{self, Links, Traffic};
use crate::peers::Peers;
use crate::quarantine::Subject;
use crate::quota::Quotas;
use crate::trust::{Credentials, Registry, User};
use crate::{NodeConfig, expiry, http, machine, output};

/// What the process needs besides its jobs: code, stacks, connections and the network's queues at their usual length.
const OWN_MEMORY_BYTES: u64 = 32 << 20;

/// What its child needs besides the tiles' workspaces: its own heaps, and the turns that cross the pipe. A small node
/// has small tiles, and sets a tenth of its memory aside.
const CHILD_MEMORY_BYTES_MAX: u64 = 16 << 20;

/// When a leader changes, every node connects to the new one at once.
const LISTEN_BACKLOG: u32 = 4096;

/// How often a leaving node says that it still waits for its vote to move.
const REMIND_EVERY: Duration = Duration::from_secs(20);

const LOOK_FOR_IDLENESS_EVERY: Duration = Duration::from_secs(1);

const MEASURE_DISK_EVERY: Duration = Duration::from_secs(4);

/// A running node. To drop it is to crash it, which is always safe.
pub struct Node {
    data: PathBuf,
    driver: Driver,
    etcd: Arc<Etcd>,
    drain: Arc<Drain>,
    anchor: Anchor,
    displaced: Mutex<oneshot::Receiver<std::io::Error>>,
    _tasks: JoinSet<()>,
    _etcd_thread: EtcdThread,
}

impl Node {
    /// Starts a node on the current runtime, for which one thread is enough.
    pub fn start(config: NodeConfig, etcd: EtcdConfig, credentials: Credentials) -> Result<Node, String> {
        seamline_io::allow_many_files();
        let unusable = |error| format!("{} cannot hold a node's data: {error}", config.data.display());
        let seal = |purpose: &str, text: &[u8]| credentials.sealer().seal(purpose, text);
        let disk = Disk::durable(&config.data, Some(&seal)).map_err(unusable)?;
        forget_handing_over(&config.data).map_err(unusable)?;
        let data = config.data.clone();
        let anchor = Anchor::new(&data).map_err(unusable)?;
        let displaced = Mutex::new(Anchor::new(&data).and_then(Anchor::watch).map_err(unusable)?);
        let nodes = config.nodes_on_disk.get();
        let voters = if matches!(etcd, EtcdConfig::Ours { .. }) { nodes.min(VOTERS_MAX as u64) } else { 0 };
        let neighbours = Neighbours { nodes, voters };
        let disk_bytes = config.disk_bytes.map_or_else(|| disk.capacity_bytes(neighbours), Ok).map_err(unusable)?;
        let listener = listen(&config).map_err(|error| format!("cannot listen on {}: {error}", config.listen))?;
        let host = config.address.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']));
        let identity = credentials.identity(&[host, &config.listen.ip().to_string()])?;
        let no_thread = |error| format!("cannot start a thread: {error}");
        let etcd_thread = EtcdThread::start().map_err(no_thread)?;
        let etcd = Arc::new(
            Etcd::open(&config, etcd, &identity, credentials.sealer(), etcd_thread.runtime.clone())
                .map_err(unusable)?,
        );
        let operator_token = credentials.operator_token();

        let to_peers = identity.http().build().map_err(|error| format!("cannot call other nodes: {error}"))?;
        let traffic = Arc::new(Traffic::default());
        let links = Links::new(&config.cluster, config.role, identity.client.clone(), traffic.clone());
        let surroundings = Cluster {
            links: links.clone(),
            etcd: etcd.clone(),
            runtime: etcd_thread.runtime.clone(),
            open_jobs: HashMap::new(),
        };
        let files = disk.folder();
        let driver = Driver::start(protocol_config(&config, disk_bytes), disk, surroundings, config.niceness)
            .map_err(no_thread)?;

        let informed = driver.clone();
        links.on_refusal(move |peer| informed.input(Input::Refused(peer)));
        let inbound = driver.clone();
        let packets = net::routes(&config.cluster, move |packet, backlog| inbound.deliver(packet, backlog));
        let peers = Arc::new(Peers::new(&config, to_peers.clone()));
        let observer = Observer::new(&config, driver.clone(), to_peers);
        let for_peers = packets.merge(etcd.routes()).merge(observer.routes());
        let mut tasks = JoinSet::new();
        etcd.start(&driver, &mut tasks);
        if config.disk_bytes.is_none() {
            tasks.spawn(notice_freed_disk(files, neighbours, disk_bytes, driver.clone()));
        }
        let memory_bytes = config.memory_bytes;
        let quotas = Arc::new(Quotas::new(memory_bytes, config.threads));
        let drain = Arc::new(Drain::default());
        let host = http::Host {
            driver: driver.clone(),
            quotas,
            painters: Arc::default(),
            peers: peers.clone(),
            config,
            traffic: traffic.clone(),
            links,
            etcd: etcd.clone(),
            registry: Registry::new(credentials, driver.clone(), etcd.identities()),
            observer,
            drain: drain.clone(),
        };
        tasks.spawn(output::hold_leases(host.acting_for(User::first_operator()), operator_token, memory_bytes));
        tasks.spawn(host.registry.clone().keep_suspension_recorded());
        tasks.spawn(expiry::forget_expired_jobs(host.acting_for(User::first_operator())));
        let service = host.acting_for(User::first_operator());
        let for_peers = for_peers.merge(output::routes(&peers, service.clone())).merge(service.second_opinions(&peers));
        let routes = http::routes(host).merge(net::for_peers(for_peers));
        tasks.spawn(net::serve(listener, identity, routes, traffic, memory_bytes));
        Ok(Node { data, driver, etcd, drain, anchor, displaced, _tasks: tasks, _etcd_thread: etcd_thread })
    }

    /// Waits until an operator asks this node to [leave](Node::leave).
    pub async fn asked_to_drain(&self) {
        self.drain.asked().await;
    }

    /// Waits until this node has had nothing to do for so long.
    pub async fn idle_for(&self, time: Duration) {
        loop {
            let idle = self.driver.look(|node| node.idle_time()).await.unwrap_or_default();
            let Some(rest) = time.checked_sub(idle) else { return };
            tokio::time::sleep(rest.clamp(LOOK_FOR_IDLENESS_EVERY, 60 * LOOK_FOR_IDLENESS_EVERY)).await;
        }
    }

    /// Waits until another node's folder has taken the place of this one's, and says so. The node and its etcd must then stop.
    pub async fn displaced(&self) -> String {
        match (&mut *self.displaced.lock().await).await {
            Ok(why) => format!("the node stops, since {why}"),
            Err(_) => std::future::pending().await,
        }
    }

    /// Hands over all that this node does for the cluster. When this returns, to stop it costs nothing, and unless
    /// there is an error, its folder says that [it may go too](crate::has_handed_over).
    pub async fn leave(&self) -> Result<(), String> {
        let outcome = self.hand_over().await;
        self.drain.tell(outcome.clone()).await;
        outcome
    }

    /// Finishes or gives up a worker's tasks, and tells the leader that it goes. Without a leader it returns at once.
    pub async fn hand_back(&self) {
        if self.membership().await.leader.is_some() {
            self.driver.leave().await;
            tracing::info!("this node has handed back its work");
        }
    }

    async fn hand_over(&self) -> Result<(), String> {
        // The vote goes first, so that a node which cannot be rid of it works on. A recovery may give it a new one meanwhile.
        self.etcd.leave(REMIND_EVERY).await;
        self.driver.leave().await;
        self.etcd.leave(REMIND_EVERY).await;
        let data = self.data.display();
        if self.driver.look(|node| node.has_handed_over()).await != Some(true) {
            return Err(format!(
                "the node has left, but could not read some files in {data}, and did not hand those over"
            ));
        }
        self.anchor
            .check()
            .and_then(|()| note_handed_over(&self.data))
            .map_err(|error| format!("the node has left, but cannot note that in {data}: {error}"))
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
async fn notice_freed_disk(files: PathBuf, neighbours: Neighbours, mut bytes: u64, driver: Driver) {
    loop {
        tokio::time::sleep(MEASURE_DISK_EVERY).await;
        let files = files.clone();
        if let Ok(Ok(now)) = tokio::task::spawn_blocking(move || capacity_bytes(&files, neighbours)).await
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
    let child_bytes = (config.memory_bytes / 10).min(CHILD_MEMORY_BYTES_MAX);
    let profile = Profile {
        name: config.name.clone(),
        machine: config.machine.clone(),
        address: config.address.as_str().into(),
        engine: seamline_job::engine().into(),
        threads: config.threads.max(1) as u32,
        memory: machine::memory_for_jobs(config.memory_bytes, OWN_MEMORY_BYTES + child_bytes),
        disk: disk_bytes,
        role: config.role,
    };
    let usual = Config::new(profile, Mode::Cluster { replicas: config.replicas }, machine::random());
    Config {
        store: config.store.clone(),
        replicas_when_grown: config.replicas_when_grown,
        staying_machines_min: crate::config::VOTERS_LEFT_MIN,
        ..usual
    }
}

/// A runtime for etcd's work alone, until this is dropped. A new leader's sockets are busy for seconds with a
/// thousand handshakes, and behind those it would lose its lease, and its member the proof of a quorum.
struct EtcdThread {
    runtime: Handle,
    _running: oneshot::Sender<()>,
}

impl EtcdThread {
    fn start() -> std::io::Result<EtcdThread> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .on_thread_park(crate::pool::before_waiting)
            .enable_all()
            .build()?;
        let (handle, (_running, dropped)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new().name("etcd".into()).spawn(move || runtime.block_on(dropped))?;
        Ok(EtcdThread { runtime: handle, _running })
    }
}

struct Cluster {
    links: Arc<Links>,
    etcd: Arc<Etcd>,
    runtime: Handle,
    open_jobs: HashMap<JobId, Arc<Subject>>,
}

impl Surroundings for Cluster {
    fn send(&mut self, to: Address, lane: Lane, packet: Bytes) {
        self.links.send(to, lane, packet);
    }

    fn etcd(&mut self, number: u64, op: EtcdOp, driver: Driver) {
        let etcd = self.etcd.clone();
        self.runtime.spawn(async move { driver.input(Input::Etcd(number, etcd.apply(&op).await)) });
    }

    fn attest(&mut self, number: u64, attestation: Attestation, driver: Driver) {
        let Some(arbiter) = self.etcd.arbiter.clone() else { return };
        self.runtime.spawn_blocking(move || {
            let (backup_bytes, outcome) =
                (attestation.backup_bytes, driver.noting_refusals(|| arbiter.attest(attestation)));
            let leads = matches!(outcome, Ok(seamline_protocol::Ruling::Accepted(_)));
            driver.input(Input::Ruling(number, outcome));
            if leads {
                arbiter.reserve.refill(backup_bytes);
            }
        });
    }

    fn opening(&mut self, job: JobId, spec: Bytes, driver: Driver) -> Box<dyn FnOnce() + Send> {
        let subject = self.open_jobs.entry(job).or_insert_with(|| Subject::new(spec, Arc::new(driver.clone()))).clone();
        Box::new(move || {
            let program = subject.program();
            if !subject.is_closed() {
                driver.input(Input::Opened(job, program));
            }
        })
    }

    fn close(&mut self, job: JobId) {
        if let Some(subject) = self.open_jobs.remove(&job) {
            subject.close();
        }
    }

    fn stalled_bytes(&self) -> u64 {
        crate::quarantine::stalled_bytes()
    }

    fn take_consumption(&mut self) -> Vec<(JobId, seamline_protocol::Consumption)> {
        self.open_jobs.iter().filter_map(|(&job, subject)| Some((job, subject.take_consumption()?))).collect()
    }

    fn blocked_tasks(&self) -> Vec<JobId> {
        let blocked = self.open_jobs.iter().map(|(&job, subject)| std::iter::repeat_n(job, subject.blocked_tasks()));
        let blocked: Vec<JobId> = blocked.flatten().collect();
        // A task may hold more than its plan says, so others take its place only while there is plenty of room.
        let memory = || seamline_io::access::memory_bytes().zip(crate::quarantine::node_memory_bytes());
        if blocked.is_empty() || memory().is_some_and(|(limit, held)| held > limit / 2) {
            return Vec::new();
        }
        blocked
    }

    fn met(&mut self, identity: ClusterIdentity) {
        let etcd = self.etcd.clone();
        self.runtime.spawn(async move { etcd.meet(&identity).await });
    }
}
