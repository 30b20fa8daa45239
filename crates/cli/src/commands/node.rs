//! `seamline node`: one member of a cluster, as a plain process that any launcher can start and kill.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::{Path, PathBuf};

use seamline_io::Size;
use seamline_node::etcd::{EtcdConfig, SEEDS_MAX, find_program};
use seamline_node::{Node, NodeConfig};
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};

use crate::failure::Failure;

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder for all that this node keeps
    #[arg(long, value_name = "FOLDER")]
    data: PathBuf,

    /// Where to listen for peers and clients. etcd takes the next two ports
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7400")]
    listen: SocketAddr,

    /// Where the others reach this node [default: --listen, with this host's name for 0.0.0.0]
    #[arg(long, value_name = "HOST[:PORT]")]
    advertise: Option<String>,

    /// Seeds: three or five of the nodes, the same list on every node [default: only this one]
    #[arg(long, value_name = "HOST[:PORT],...", value_delimiter = ',', conflicts_with = "etcd")]
    join: Vec<String>,

    /// What fails together. Nodes of one machine never hold two copies of anything [default: this host's name]
    #[arg(long, value_name = "NAME")]
    machine: Option<String>,

    /// What to call this node [default: its address]
    #[arg(long)]
    name: Option<String>,

    /// Nodes with another id are refused
    #[arg(long, value_name = "ID", default_value = "seamline", value_parser = plain_word)]
    cluster_id: String,

    #[command(flatten)]
    settings: Settings,
}

/// The options that `cluster up` hands on to every node.
#[derive(Clone, Default, clap::Args, Serialize, Deserialize)]
pub struct Settings {
    /// Threads for the solver [default: all cores]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZero<usize>>,

    /// Memory to use, such as 4GiB [default: three quarters of the machine's]
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<Size>,

    /// Disk space for jobs [default: what is free]
    #[arg(long, value_name = "SIZE")]
    pub disk: Option<Size>,

    /// How many machines hold each shard; the same on every node [default: 3]
    #[arg(long, value_name = "N")]
    pub replicas: Option<NonZero<u32>>,

    /// Use your own etcd, at these client URLs, and start none
    #[arg(long, value_name = "URL,...", value_delimiter = ',', value_parser = etcd_url)]
    pub etcd: Vec<String>,

    /// The etcd program to start, 3.4.22 or later [default: etcd on PATH]
    #[arg(long, value_name = "FILE", env = "SEAMLINE_ETCD_PROGRAM")]
    pub etcd_program: Option<PathBuf>,
}

impl Settings {
    /// These settings, with `other`'s where none was given.
    pub fn or(self, other: Settings) -> Settings {
        Settings {
            threads: self.threads.or(other.threads),
            memory: self.memory.or(other.memory),
            disk: self.disk.or(other.disk),
            replicas: self.replicas.or(other.replicas),
            etcd: if self.etcd.is_empty() { other.etcd } else { self.etcd },
            etcd_program: self.etcd_program.or(other.etcd_program),
        }
    }

    /// The options that give these settings.
    pub fn as_arguments(&self) -> Vec<OsString> {
        let numbers = [
            self.threads.map(|threads| format!("--threads={threads}")),
            self.memory.map(|size| format!("--memory={}", size.0)),
            self.disk.map(|size| format!("--disk={}", size.0)),
            self.replicas.map(|replicas| format!("--replicas={replicas}")),
        ];
        let texts = numbers.into_iter().flatten().chain(self.etcd.iter().map(|url| format!("--etcd={url}")));
        let program = self.etcd_program.iter().flat_map(|path| ["--etcd-program".into(), path.into()]);
        texts.map(OsString::from).chain(program).collect()
    }

    pub fn find_etcd(&self) -> Result<PathBuf, Failure> {
        let name = self.etcd_program.as_deref().unwrap_or(Path::new("etcd"));
        find_program(name).ok_or_else(|| {
            let fix = "install Debian's etcd-server (`make` does), or give --etcd-program FILE or --etcd URL";
            Failure::BadInput(format!("a cluster needs etcd, and {} was not found; {fix}", name.display()))
        })
    }
}

pub fn run(arguments: Arguments) -> Result<(), Failure> {
    let filter = std::env::var("SEAMLINE_LOG").ok().and_then(|level| level.parse().ok());
    tracing_subscriber::fmt()
        .with_max_level(filter.unwrap_or(tracing::Level::INFO))
        .with_target(false)
        .with_writer(std::io::stderr)
        .log_internal_errors(false)
        .init();
    let node = node_config(&arguments)?;
    let etcd = etcd_config(&arguments, &node)?;
    crate::allocator::keep_within(node.memory_bytes);
    let failed = |why: std::io::Error| Failure::Failed(format!("the node cannot start: {why}"));
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(node.threads.div_ceil(8)).enable_all().build().map_err(failed)?;
    runtime.block_on(async {
        let mut asked_to_leave = signal(SignalKind::user_defined1()).map_err(failed)?;
        // The first process of a container is sent no signal that it does not handle.
        let mut terminated = signal(SignalKind::terminate()).map_err(failed)?;
        let mut interrupted = signal(SignalKind::interrupt()).map_err(failed)?;
        tracing::info!("starting as {} on {}, at {}", node.name, node.machine, node.address);
        let node = Node::start(node, etcd).await.map_err(Failure::Failed)?;
        let leave = async {
            asked_to_leave.recv().await;
            tracing::info!("leaving");
            node.leave().await;
        };
        tokio::select! {
            () = leave => tracing::info!("left"),
            _ = terminated.recv() => {}
            _ = interrupted.recv() => {}
        }
        Ok(())
    })
}

fn node_config(arguments: &Arguments) -> Result<NodeConfig, Failure> {
    let Arguments { listen, settings, .. } = arguments;
    let host_name = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let own = if listen.ip().is_unspecified() { host_name.clone() } else { listen.to_string() };
    if !(1..=u16::MAX - 2).contains(&listen.port()) {
        return Err(Failure::BadInput(format!("--listen needs a port from 1 to {}", u16::MAX - 2)));
    }
    let address = with_port(arguments.advertise.as_ref().unwrap_or(&own), listen.port())?;
    Ok(NodeConfig {
        cluster: arguments.cluster_id.clone(),
        name: arguments.name.clone().unwrap_or_else(|| address.clone()),
        machine: arguments.machine.clone().unwrap_or(host_name),
        listen: *listen,
        address,
        data: arguments.data.clone(),
        replicas: settings.replicas.map_or(3, NonZero::get),
        threads: settings.threads.map_or_else(seamline_node::default_threads, NonZero::get),
        memory_bytes: settings.memory.map_or_else(seamline_node::default_memory_bytes, |size| size.0),
        disk_bytes: settings.disk.map(|size| size.0),
    })
}

fn etcd_config(arguments: &Arguments, node: &NodeConfig) -> Result<EtcdConfig, Failure> {
    let Arguments { settings, join, .. } = arguments;
    if !settings.etcd.is_empty() {
        return Ok(EtcdConfig::Theirs(settings.etcd.clone()));
    }
    let mut seeds: Vec<String> = Vec::new();
    for seed in if join.is_empty() { std::slice::from_ref(&node.address) } else { join } {
        seeds.extend(Some(with_port(seed, node.listen.port())?).filter(|seed| !seeds.contains(seed)));
    }
    seeds.truncate(SEEDS_MAX);
    let program = match settings.find_etcd() {
        Err(failure) if settings.etcd_program.is_some() || seeds.contains(&node.address) => return Err(failure),
        found => found.inspect_err(|_| tracing::warn!("etcd is not on PATH, so this node will never take a seat")).ok(),
    };
    Ok(EtcdConfig::Ours { seeds, program })
}

/// `HOST:PORT` from `HOST[:PORT]`.
fn with_port(address: &str, port: u16) -> Result<String, Failure> {
    let has_port = address.rsplit_once(':').is_some_and(|(_, last)| !last.ends_with(']'));
    let full = if has_port { address.into() } else { format!("{address}:{port}") };
    let is_plain = !full.contains(['/', '@', '?', '#']) && !full.ends_with(':');
    if !is_plain || reqwest::Url::parse(&format!("http://{full}")).is_err() {
        return Err(Failure::BadInput(format!("{address:?} is no address; write HOST or HOST:PORT")));
    }
    Ok(full)
}

fn etcd_url(text: &str) -> Result<String, &'static str> {
    let url = if text.contains("://") { text.into() } else { format!("http://{text}") };
    let is_usable = reqwest::Url::parse(&url).is_ok_and(|url| url.scheme() == "http");
    is_usable.then_some(url).ok_or("write http://HOST:PORT; TLS is not supported yet")
}

fn plain_word(text: &str) -> Result<String, &'static str> {
    let is_plain = !text.is_empty() && text.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c));
    is_plain.then(|| text.into()).ok_or("use only letters, digits, - and _")
}
