//! Nodes that have nothing but their part in the store, with real sockets, disks and etcd.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use seamline_protocol::{MemoryStore, StoreOp, StoreReply};
use tokio::runtime::Runtime;

use crate::etcd::{Charter, Etcd, EtcdConfig, Members, find_program};
use crate::machine::random;
use crate::trust::Credentials;
use crate::{NodeConfig, net};

/// Only catches a hang.
const PATIENCE: Duration = Duration::from_secs(180);

struct Cluster {
    /// Each node has a runtime of its own, so that dropping it ends all of its tasks and connections.
    nodes: Vec<Option<(Arc<Etcd>, Runtime)>>,
    folder: tempfile::TempDir,
    ip: Ipv4Addr,
    credentials: Credentials,
}

impl Cluster {
    fn new(size: usize) -> Cluster {
        let [a, b, c, ..] = random().to_le_bytes();
        let ip = Ipv4Addr::new(127, a | 1, b, c % 250 + 1);
        let mut cluster = Cluster {
            nodes: (0..size).map(|_| None).collect(),
            folder: tempfile::tempdir().unwrap(),
            ip,
            credentials: Credentials::generate(),
        };
        (0..size).for_each(|i| cluster.start(i));
        cluster.settle();
        cluster
    }

    fn data(&self, i: usize) -> PathBuf {
        self.folder.path().join(i.to_string())
    }

    fn start(&mut self, i: usize) {
        let address = |i: usize| SocketAddr::from((self.ip, 9400 + 3 * i as u16));
        let node = NodeConfig {
            replicas: 3,
            cluster: "test".into(),
            name: i.to_string(),
            machine: i.to_string(),
            listen: address(i),
            address: address(i).to_string(),
            data: self.data(i),
            threads: 1,
            niceness: 0,
            memory_bytes: 0,
            disk_bytes: None,
        };
        let program = find_program(Path::new("etcd")).expect("these tests need etcd on PATH: Debian's etcd-server");
        let config =
            EtcdConfig::Ours { seeds: (0..3).map(|i| address(i).to_string()).collect(), program: Some(program) };
        let identity = self.credentials.identity(&[&self.ip.to_string()]).unwrap();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let is_blank = !node.data.exists();
        let etcd = Arc::new(runtime.block_on(async { Etcd::start(&node, config, &identity) }).unwrap());
        runtime.spawn(keep_up(etcd.clone(), is_blank));
        let listener = runtime.block_on(tokio::net::TcpListener::bind(node.listen)).unwrap();
        runtime.spawn(net::serve(listener, identity.server, etcd.routes(), Default::default()));
        self.nodes[i] = Some((etcd, runtime));
    }

    fn kill(&mut self, i: usize) {
        self.nodes[i] = None;
        until(|| self.member_pid(i).is_none().then_some(()));
    }

    fn member_pid(&self, i: usize) -> Option<String> {
        let data = format!("{}/", self.data(i).display());
        let runs_here =
            |pid: &String| std::fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.contains(&data));
        std::fs::read_dir("/proc").unwrap().flatten().filter_map(|it| it.file_name().into_string().ok()).find(runs_here)
    }

    fn signal_member(&self, i: usize, signal: rustix::process::Signal) {
        let pid = rustix::process::Pid::from_raw(self.member_pid(i).unwrap().parse().unwrap()).unwrap();
        rustix::process::kill_process(pid, signal).unwrap();
    }

    fn apply(&self, i: usize, op: &StoreOp) -> Result<StoreReply, String> {
        let (etcd, runtime) = self.nodes[i].as_ref().unwrap();
        runtime.block_on(etcd.apply(op))
    }

    /// Waits until all running nodes know the same three voters and all of those run.
    fn settle(&self) -> Charter {
        until(|| {
            let greet = |(etcd, _): &(Arc<Etcd>, Runtime)| match &etcd.members {
                Members::Ours(steward) => steward.leased().ok().map(|_| steward.view().greeting(Instant::now())),
                Members::Theirs(_) => None,
            };
            let greetings = self.nodes.iter().flatten().map(greet).collect::<Option<Vec<_>>>()?;
            let charter = greetings[0].charter.clone()?;
            let sitting =
                charter.voters().filter(|seat| greetings.iter().any(|it| it.standing.sitting == Some(seat.ticket)));
            let is_known = greetings.iter().all(|greeting| greeting.charter.as_ref() == Some(&charter));
            let has_roster = charter.roster.len() == greetings.len() && charter.former_roster.is_empty();
            (sitting.count() == 3 && is_known && has_roster).then_some(charter)
        })
    }

    /// Sets a key that has no value, and returns once that is acknowledged.
    fn write(&self, i: usize, key: &str) {
        until(|| self.apply(i, &swap(key, None, &[(key, "x")], &[])).ok());
    }

    fn keys(&self, i: usize) -> Vec<String> {
        match until(|| self.apply(i, &StoreOp::Read(String::new())).ok()) {
            StoreReply::Values(values) => values.into_iter().map(|(key, _)| key).collect(),
            other => panic!("a read gave {other:?}"),
        }
    }
}

/// The protocol's part. With no ledgers, a node has caught up as soon as it can use the store.
async fn keep_up(etcd: Arc<Etcd>, is_blank: bool) {
    if !is_blank {
        etcd.catch_up(Some(0));
    }
    loop {
        if let (Members::Ours(steward), Some(roster)) = (&etcd.members, etcd.roster())
            && steward.leased().is_ok()
        {
            let is_outdated = steward.view().is_outdated;
            etcd.catch_up((!is_outdated).then_some(roster.epoch));
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

fn until<T>(mut look: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(start.elapsed() < PATIENCE, "it never happened");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn swap(key: &str, expect: Option<&str>, put: &[(&str, &str)], delete: &[&str]) -> StoreOp {
    let bytes = |text: &str| Bytes::from(text.to_string());
    let put = put.iter().map(|(key, value)| (key.to_string(), bytes(value))).collect();
    StoreOp::Swap {
        key: key.into(),
        expect: expect.map(bytes),
        put,
        delete: delete.iter().map(|it| it.to_string()).collect(),
    }
}

fn voters(charter: &Charter) -> Vec<usize> {
    charter.voters().map(|seat| seat.host.machine.parse().unwrap()).collect()
}

#[test]
fn etcd_does_what_the_plain_map_does() {
    let cluster = Cluster::new(3);
    let large = "x".repeat(1 << 20);
    let read = |prefix: &str| StoreOp::Read(prefix.into());
    let mut map = MemoryStore::default();
    for op in [
        read(""),
        swap("lead", Some(""), &[("lead", "no")], &[]),
        swap("lead", None, &[("lead", ""), ("job/1/a", "é"), ("job/10/a", &large), ("job0", "z")], &[]),
        swap("lead", None, &[("lead", "no")], &["job"]),
        swap("lead", Some("other"), &[("lead", "no")], &[]),
        read("job/"),
        swap("lead", Some(""), &[("lead", "2")], &["job/1/", "nothing"]),
        swap("lead", Some("2"), &[], &[]),
        read(""),
    ] {
        // On a busy machine a swap may go unanswered. What the store then holds tells whether it happened.
        let (before, expected) = (map.apply(read("")), map.apply(op.clone()));
        let after = map.apply(read(""));
        let has_happened = || before != after && cluster.apply(1, &read("")).is_ok_and(|now| now == after);
        assert_eq!(until(|| cluster.apply(1, &op).ok().or_else(|| has_happened().then(|| expected.clone()))), expected);
    }
}

/// The first trap of etcd: a member that has acknowledged a write comes back without it. It must not get its vote back.
#[test]
fn a_member_that_returns_on_an_old_or_empty_disk_costs_no_write() {
    let mut cluster = Cluster::new(3);
    let (disk, old) = (cluster.data(1), cluster.folder.path().join("old"));
    let mut written = Vec::new();
    for keep_old in [true, false] {
        let before = cluster.settle();
        cluster.signal_member(1, rustix::process::Signal::STOP);
        Command::new("cp").arg("-aT").args([&disk, &old]).status().unwrap();
        cluster.signal_member(1, rustix::process::Signal::CONT);
        cluster.signal_member(2, rustix::process::Signal::STOP);
        written.push(format!("key {}", written.len()));
        cluster.write(0, written.last().unwrap());
        cluster.kill(1);
        cluster.signal_member(2, rustix::process::Signal::CONT);
        std::fs::remove_dir_all(&disk).unwrap();
        if keep_old {
            std::fs::rename(&old, &disk).unwrap();
        }
        assert_eq!(cluster.keys(0), written, "the other two are a quorum");
        cluster.start(1);
        let after = cluster.settle();
        assert!(after.seats.iter().all(|seat| seat.host.machine != "1" || !before.seats.contains(seat)));
        cluster.kill(0);
        assert_eq!((cluster.keys(1), after.generation), (written.clone(), before.generation));
        cluster.start(0);
    }
}

#[test]
fn writes_outlive_the_first_three_members_and_a_power_cut() {
    let mut cluster = Cluster::new(6);
    let first = cluster.settle();
    for i in voters(&first) {
        cluster.write(i, &format!("key {i}"));
        cluster.kill(i);
        cluster.settle();
    }
    let last = voters(&cluster.settle());
    last.iter().for_each(|&i| cluster.kill(i));
    last.iter().for_each(|&i| cluster.start(i));
    assert_eq!((cluster.keys(last[0]).len(), cluster.settle().generation), (3, first.generation));
}

#[test]
fn the_client_gets_past_each_frozen_member() {
    let cluster = Cluster::new(3);
    for i in 0..3 {
        cluster.signal_member(i, rustix::process::Signal::STOP);
        (0..3).for_each(|from| cluster.write(from, &format!("{i} {from}")));
        cluster.signal_member(i, rustix::process::Signal::CONT);
    }
    assert_eq!(cluster.keys(0).len(), 9);
}

#[test]
fn a_quorum_without_most_of_the_machines_is_silent_and_a_majority_without_a_quorum_starts_afresh() {
    let mut cluster = Cluster::new(7);
    let first = cluster.settle();
    let (seated, others): (Vec<usize>, Vec<usize>) = (0..7).partition(|i| voters(&first).contains(i));
    cluster.write(0, "old");
    others.iter().for_each(|&i| cluster.kill(i));
    let is_fenced = |why: &String| why.starts_with("3 of the 7 machines");
    until(|| cluster.apply(seated[0], &StoreOp::Read(String::new())).err().filter(is_fenced));

    seated.iter().for_each(|&i| cluster.kill(i));
    others.iter().for_each(|&i| cluster.start(i));
    cluster.write(others[0], "new");
    seated.iter().for_each(|&i| cluster.start(i));
    assert!(cluster.settle().generation > first.generation);
    assert_eq!(cluster.keys(seated[0]), ["new"]);
}

#[test]
fn history_is_compacted() {
    let cluster = Cluster::new(3);
    cluster.write(0, "key");
    let url = format!("{}/v3/kv/range", cluster.settle().seats[0].host.client_url());
    let request = cluster.credentials.identity(&[]).unwrap().http().build().unwrap().post(url);
    let request = request.json(&serde_json::json!({"key": "AA==", "revision": "1"}));
    let read_the_past = || async { request.try_clone()?.send().await.ok()?.text().await.ok() };
    let runtime = &cluster.nodes[0].as_ref().unwrap().1;
    until(|| runtime.block_on(read_the_past()).filter(|reply| reply.contains("has been compacted")));
    assert_eq!(cluster.keys(0), ["key"]);
}
