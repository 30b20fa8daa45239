//! The flags that `seamline node` and `seamline cluster up` share.

use std::ffi::OsString;
use std::num::NonZero;
use std::path::{Path, PathBuf};

use seamline_io::Size;
use seamline_io::access::Root;
use seamline_node::etcd::{EtcdConfig, Program};
use seamline_node::trust::foreign_config;
use serde::{Deserialize, Serialize};

use crate::commands::Age;
use crate::failure::Failure;

/// The options that `cluster up` hands on to every node.
#[derive(Clone, Default, clap::Args, Serialize, Deserialize)]
pub struct Options {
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

    // Off by default, since it needs a bucket and its keys. With it, saved work needs no room on the core nodes, and no
    // old disk or recovery can take a confirmed change back unnoticed. Turn it on for huge jobs and for many workers. See
    // journal/an-arbiter-in-the-store.md.
    /// Keep what is saved in this object store, such as s3://bucket/folder; the same on every node [default: on the core nodes]
    #[arg(long, value_name = "URL", value_parser = store_url)]
    pub store: Option<String>,

    // Off by default, since it deletes results whose owners did not ask for that. It frees their disk and memory: 2,000
    // ended jobs took 78 MiB on the leader. Turn it on where jobs recur, since a cluster that keeps 10,000 refuses new
    // ones. See journal/what-ended-jobs-cost.md.
    /// The lifetime of a new job whose owner gives it none, such as 30d; the same on every node [default: for ever]
    #[arg(long, value_name = "AGE")]
    pub forget_after: Option<Age>,

    // Off by default, since every user's jobs can then read there with the node's rights. It saves the upload, by a
    // time that was not measured. Turn it on for the folders and buckets of large inputs. See
    // journal/the-locked-door.md.
    /// Let jobs read under this folder or URL. What they may not read, their client uploads [default: nowhere]
    #[arg(long, value_name = "ROOT")]
    #[serde(default)]
    pub allow_read: Vec<Root>,

    // Off by default, since every user's jobs can then write there with the node's rights. The nodes then write results
    // without a client; the time that this saves was not measured. Turn it on for `--detach` and for huge maps. See
    // journal/the-locked-door.md and journal/publishing-without-a-client.md.
    /// Let jobs write, and read, under this folder or URL [default: nowhere]
    #[arg(long, value_name = "ROOT")]
    #[serde(default)]
    pub allow_write: Vec<Root>,

    // Off by default, since somebody must then run and compact that etcd. It saves the nodes their own members, which
    // was not measured. Turn it on if you run a reliable etcd already. No journal entry covers the choice;
    // journal/bugs/A9-a-restored-snapshot.md and journal/bugs/K18-etcds-own-log.md cover what differs with it.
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

    // Off by default, since anybody on the network could then read the jobs and add an operator. It gains only that etcd
    // needs no certificate. Turn it on if nobody else can reach that network. See journal/what-outside-services-do.md.
    /// Let your own etcd be reached over plain http:// on another machine
    #[arg(long)]
    #[serde(default)]
    pub etcd_unprotected: bool,

    /// The etcd program to start, 3.4.22 or later [default: etcd on PATH]
    #[arg(long, value_name = "FILE", env = "SEAMLINE_ETCD_PROGRAM")]
    pub etcd_program: Option<PathBuf>,
}

impl Options {
    pub fn memory_bytes(&self) -> u64 {
        self.memory.map_or_else(seamline_node::default_memory_bytes, |size| size.0)
    }

    /// These options, with `other`'s where none was given.
    pub fn or(self, other: Options) -> Options {
        fn either<T>(own: Vec<T>, other: Vec<T>) -> Vec<T> {
            if own.is_empty() { other } else { own }
        }
        Options {
            threads: self.threads.or(other.threads),
            memory: self.memory.or(other.memory),
            disk: self.disk.or(other.disk),
            replicas: self.replicas.or(other.replicas),
            store: self.store.or(other.store),
            forget_after: self.forget_after.or(other.forget_after),
            allow_read: either(self.allow_read, other.allow_read),
            allow_write: either(self.allow_write, other.allow_write),
            etcd: either(self.etcd, other.etcd),
            etcd_ca: self.etcd_ca.or(other.etcd_ca),
            etcd_cert: self.etcd_cert.or(other.etcd_cert),
            etcd_key: self.etcd_key.or(other.etcd_key),
            etcd_unprotected: self.etcd_unprotected || other.etcd_unprotected,
            etcd_program: self.etcd_program.or(other.etcd_program),
        }
    }

    /// The flags that give these options.
    pub fn as_arguments(&self) -> Vec<OsString> {
        let numbers = [
            self.threads.map(|threads| format!("--threads={threads}")),
            self.memory.map(|size| format!("--memory={}", size.0)),
            self.disk.map(|size| format!("--disk={}", size.0)),
            self.replicas.map(|replicas| format!("--replicas={replicas}")),
            self.store.as_ref().map(|url| format!("--store={url}")),
            self.forget_after.map(|age| format!("--forget-after={}s", age.seconds)),
            self.etcd_unprotected.then(|| "--etcd-unprotected".into()),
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

    pub fn their_etcd(&self) -> Result<EtcdConfig, Failure> {
        if self.etcd_ca.is_none() && self.etcd.iter().any(|url| url.starts_with("https")) {
            return Err(Failure::BadInput("an https URL in --etcd needs --etcd-ca".into()));
        }
        if let Some(url) = self.etcd.iter().find(|url| is_unprotected(url) && !self.etcd_unprotected) {
            let fix = "use https with --etcd-ca, or give --etcd-unprotected if nobody else can reach that network";
            return Err(Failure::BadInput(format!(
                "over {url} anybody could read the jobs and add an operator; {fix}"
            )));
        }
        let login =
            std::env::var("SEAMLINE_ETCD_USER").ok().map(|text| text.parse().map(std::sync::Arc::new)).transpose();
        let login = login.map_err(|why| Failure::BadInput(format!("SEAMLINE_ETCD_USER: {why}")))?;
        let own = self.etcd_cert.as_deref().zip(self.etcd_key.as_deref());
        let tls = foreign_config(self.etcd_ca.as_deref(), own).map_err(Failure::BadInput)?;
        Ok(EtcdConfig::Theirs { urls: self.etcd.clone(), tls: tls.into(), login })
    }

    pub fn find_etcd(&self) -> Result<Program, Failure> {
        let name = self.etcd_program.as_deref().unwrap_or(Path::new("etcd"));
        Program::find(name).map_err(|why| {
            let fix = "install Debian's etcd-server (`make` does), or give --etcd-program FILE or --etcd URL";
            Failure::BadInput(format!("a cluster needs etcd, and {why}; {fix}"))
        })
    }
}

fn is_unprotected(url: &str) -> bool {
    let is_loopback = |host: &str| {
        host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: std::net::IpAddr| ip.is_loopback())
    };
    reqwest::Url::parse(url).is_ok_and(|url| url.scheme() == "http" && !url.host_str().is_some_and(is_loopback))
}

fn store_url(text: &str) -> Result<String, &'static str> {
    match text.parse() {
        Ok(Root::Bucket(url)) if ["s3://", "gs://", "az://"].iter().any(|scheme| url.starts_with(scheme)) => Ok(url),
        _ => Err("write s3://BUCKET[/FOLDER], or the same with gs:// or az://"),
    }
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
