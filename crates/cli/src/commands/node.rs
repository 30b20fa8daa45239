//! `seamline node`: one member of a cluster, as a plain process that any launcher can start and kill.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::{Path, PathBuf};

use seamline_io::Size;
use seamline_io::access::{self, Fence, Root};
use seamline_node::etcd::{EtcdConfig, SEEDS_MAX, find_program};
use seamline_node::trust::{Credentials, foreign_config};
use seamline_node::{Node, NodeConfig};
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};

use crate::failure::Failure;

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder for all that this node keeps
    #[arg(long, value_name = "FOLDER")]
    data: PathBuf,

    /// The folder of `seamline credentials`, or its cluster.key; the same on every node. Required
    #[arg(long, value_name = "PATH", env = "SEAMLINE_CREDENTIALS")]
    credentials: Option<PathBuf>,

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

    /// Keep jobs out of this folder, though it lie under an allowed root. They never get at --data or --credentials
    #[arg(long = "deny", value_name = "FOLDER")]
    private: Vec<PathBuf>,

    /// Log one JSON object a line
    #[arg(long, env = "SEAMLINE_LOG_JSON", value_parser = clap::builder::FalseyValueParser::new())]
    log_json: bool,

    /// Stop when standard input closes, so that a launcher which is killed leaves no node behind
    #[arg(long)]
    until_stdin_closes: bool,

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

    /// Let jobs read under this folder or URL. What they may not read, their client uploads [default: nowhere]
    #[arg(long, value_name = "ROOT")]
    #[serde(default)]
    pub allow_read: Vec<Root>,

    /// Let jobs write, and read, under this folder or URL [default: nowhere]
    #[arg(long, value_name = "ROOT")]
    #[serde(default)]
    pub allow_write: Vec<Root>,

    /// Use your own etcd, at these client URLs, and start none
    #[arg(long, value_name = "URL,...", value_delimiter = ',', value_parser = etcd_url)]
    pub etcd: Vec<String>,

    /// The certificate of the authority that vouches for your own etcd, if its URLs are https
    #[arg(long, value_name = "FILE", value_parser = absolute)]
    pub etcd_ca: Option<PathBuf>,

    /// A certificate to show your own etcd
    #[arg(long, value_name = "FILE", value_parser = absolute, requires = "etcd_key")]
    pub etcd_cert: Option<PathBuf>,

    /// That certificate's key
    #[arg(long, value_name = "FILE", value_parser = absolute, requires = "etcd_cert")]
    pub etcd_key: Option<PathBuf>,

    /// The etcd program to start, 3.4.22 or later [default: etcd on PATH]
    #[arg(long, value_name = "FILE", env = "SEAMLINE_ETCD_PROGRAM")]
    pub etcd_program: Option<PathBuf>,
}

impl Settings {
    fn memory_bytes(&self) -> u64 {
        self.memory.map_or_else(seamline_node::default_memory_bytes, |size| size.0)
    }

    /// These settings, with `other`'s where none was given.
    pub fn or(self, other: Settings) -> Settings {
        fn either<T>(own: Vec<T>, other: Vec<T>) -> Vec<T> {
            if own.is_empty() { other } else { own }
        }
        Settings {
            threads: self.threads.or(other.threads),
            memory: self.memory.or(other.memory),
            disk: self.disk.or(other.disk),
            replicas: self.replicas.or(other.replicas),
            allow_read: either(self.allow_read, other.allow_read),
            allow_write: either(self.allow_write, other.allow_write),
            etcd: either(self.etcd, other.etcd),
            etcd_ca: self.etcd_ca.or(other.etcd_ca),
            etcd_cert: self.etcd_cert.or(other.etcd_cert),
            etcd_key: self.etcd_key.or(other.etcd_key),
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
        let texts = texts.chain(self.allow_read.iter().map(|root| format!("--allow-read={root}")));
        let texts = texts.chain(self.allow_write.iter().map(|root| format!("--allow-write={root}")));
        let files = [
            ("program", &self.etcd_program),
            ("ca", &self.etcd_ca),
            ("cert", &self.etcd_cert),
            ("key", &self.etcd_key),
        ];
        let files =
            files.into_iter().filter_map(|(name, path)| Some([format!("--etcd-{name}").into(), path.clone()?.into()]));
        texts.map(OsString::from).chain(files.flatten()).collect()
    }

    fn their_etcd(&self) -> Result<EtcdConfig, Failure> {
        if self.etcd_ca.is_none() && self.etcd.iter().any(|url| url.starts_with("https")) {
            return Err(Failure::BadInput("an https URL in --etcd needs --etcd-ca".into()));
        }
        let own = self.etcd_cert.as_deref().zip(self.etcd_key.as_deref());
        let tls = foreign_config(self.etcd_ca.as_deref(), own).map_err(Failure::BadInput)?;
        Ok(EtcdConfig::Theirs { urls: self.etcd.clone(), tls: tls.into() })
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
    start_logging(arguments.log_json);
    let node = node_config(&arguments)?;
    let etcd = etcd_config(&arguments, &node)?;
    let credentials = confine(&arguments)?;
    crate::allocator::keep_within(node.memory_bytes);
    if arguments.until_stdin_closes {
        std::thread::spawn(|| {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(0)
        });
    }
    let failed = |why: std::io::Error| Failure::Failed(format!("the node cannot start: {why}"));
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(node.threads.div_ceil(8)).enable_all().build().map_err(failed)?;
    runtime.block_on(async {
        let mut asked_to_leave = signal(SignalKind::user_defined1()).map_err(failed)?;
        // The first process of a container is sent no signal that it does not handle.
        let mut terminated = signal(SignalKind::terminate()).map_err(failed)?;
        let mut interrupted = signal(SignalKind::interrupt()).map_err(failed)?;
        tracing::info!("starting as {} on {}, at {}", node.name, node.machine, node.address);
        let node = Node::start(node, etcd, credentials).await.map_err(Failure::Failed)?;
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

fn start_logging(as_json: bool) {
    let level = std::env::var("SEAMLINE_LOG").ok().and_then(|level| level.parse().ok());
    let log = tracing_subscriber::fmt()
        .with_max_level(level.unwrap_or(tracing::Level::INFO))
        .with_target(false)
        .with_writer(std::io::stderr)
        .log_internal_errors(false);
    if as_json { log.json().flatten_event(true).init() } else { log.init() }
}

/// Reads the credentials, and keeps jobs from them and from all else that was not allowed.
fn confine(arguments: &Arguments) -> Result<Credentials, Failure> {
    let fix =
        "a node needs --credentials; make them once with `seamline credentials FOLDER`, and give every node a copy";
    let (path, settings) = (arguments.credentials.clone().ok_or(Failure::BadInput(fix.into()))?, &arguments.settings);
    let credentials = Credentials::read(&path).map_err(Failure::BadInput)?;
    let private =
        [path, arguments.data.clone()].into_iter().chain(settings.etcd_key.clone()).chain(arguments.private.clone());
    // The keys to the stores are in the environment, which /proc shows, or in AWS's own files.
    let named = ["AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE"].into_iter().filter_map(std::env::var_os);
    let aws = named.map(PathBuf::from).chain(std::env::home_dir().map(|home| home.join(".aws")));
    access::confine(Fence {
        read: settings.allow_read.clone(),
        write: settings.allow_write.clone(),
        private: private.chain(aws).chain(["/proc".into()]).collect(),
        memory_bytes: settings.memory_bytes(),
    });
    Ok(credentials)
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
        memory_bytes: settings.memory_bytes(),
        disk_bytes: settings.disk.map(|size| size.0),
    })
}

fn etcd_config(arguments: &Arguments, node: &NodeConfig) -> Result<EtcdConfig, Failure> {
    let Arguments { settings, join, .. } = arguments;
    if !settings.etcd.is_empty() {
        return settings.their_etcd();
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
    let is_usable = reqwest::Url::parse(&url)
        .is_ok_and(|url| ["http", "https"].contains(&url.scheme()) && !url.authority().contains('@'));
    is_usable.then_some(url).ok_or("write https://HOST:PORT or http://HOST:PORT")
}

fn absolute(text: &str) -> std::io::Result<PathBuf> {
    std::path::absolute(text)
}

fn plain_word(text: &str) -> Result<String, &'static str> {
    let is_plain = !text.is_empty() && text.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c));
    is_plain.then(|| text.into()).ok_or("use only letters, digits, - and _")
}
