//! What we rely on in etcd itself, checked against the real program: `SEAMLINE_ETCD_PROGRAM`, or else `etcd`.
//!
//! Whole clusters are tested from outside, in `tests/cluster`.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use bytes::Bytes;
use seamline_protocol::voters::{Log, Voters};
use seamline_protocol::{EtcdOp, EtcdReply, MemoryEtcd};
use tokio::process::{Child, Command};

use super::gateway::Gateway;
use super::wal::Wal;
use crate::machine::random;
use crate::trust::foreign_config;

/// Only catches a hang.
const PATIENCE: Duration = Duration::from_secs(180);

/// Members that speak plain HTTP, at a loopback address of their own, and make a snapshot every few entries.
struct Members {
    folder: tempfile::TempDir,
    ip: String,
    http: reqwest::Client,
}

impl Members {
    fn new() -> Members {
        let [a, b, c, ..] = random().to_le_bytes();
        let http = reqwest::Client::builder().no_proxy().tls_backend_preconfigured(foreign_config(None, None).unwrap());
        let ip = format!("127.{}.{b}.{}", a | 1, c % 250 + 1);
        Members { folder: tempfile::tempdir().unwrap(), ip, http: http.build().unwrap() }
    }

    fn peer_url(&self, member: u16) -> String {
        format!("http://{}:{}", self.ip, 9410 + member)
    }

    fn client_url(&self, member: u16) -> String {
        format!("http://{}:{}", self.ip, 9400 + member)
    }

    fn gateway(&self, member: u16) -> Gateway {
        Gateway::new(&self.http, &self.client_url(member))
    }

    fn data(&self, member: u16) -> PathBuf {
        self.folder.path().join(member.to_string())
    }

    /// Starts one of the first `count` members.
    fn start(&self, member: u16, count: u16, flag: &str) -> Child {
        let all: Vec<String> = (0..count).map(|other| format!("{other}={}", self.peer_url(other))).collect();
        let (client, peer) = (self.client_url(member), self.peer_url(member));
        let mut command = Command::new(std::env::var_os("SEAMLINE_ETCD_PROGRAM").unwrap_or("etcd".into()));
        command.args(["--name", &member.to_string(), "--initial-cluster", &all.join(","), flag]);
        command.args(["--listen-client-urls", &client, "--advertise-client-urls", &client]);
        command.args(["--listen-peer-urls", &peer, "--initial-advertise-peer-urls", &peer]);
        command.args(["--snapshot-count=8", "--strict-reconfig-check=false", "--election-timeout=3000"]);
        command.arg("--data-dir").arg(self.data(member)).stderr(Stdio::null()).kill_on_drop(true);
        command.spawn().expect("these tests need etcd on PATH: Debian's etcd-server")
    }

    async fn write(&self, member: u16, key: &str) {
        let write = swap("unset", None, &[(key, "x")], &[]);
        until(async || self.gateway(member).apply("", &write).await.ok()).await;
    }

    fn log(&self, member: u16) -> Log {
        Wal::read(&self.data(member)).unwrap().log().unwrap()
    }
}

const NEW: &str = "--initial-cluster-state=new";

async fn until<T>(look: impl AsyncFn() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = look().await {
            return found;
        }
        assert!(start.elapsed() < PATIENCE, "it never happened");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

fn swap(key: &str, expect: Option<&str>, put: &[(&str, &str)], delete: &[&str]) -> EtcdOp {
    let bytes = |text: &str| Bytes::from(text.to_string());
    let put = put.iter().map(|(key, value)| (key.to_string(), bytes(value))).collect();
    let delete = delete.iter().map(|prefix| prefix.to_string()).collect();
    EtcdOp::Swap { key: key.into(), expect: expect.map(bytes), put, delete }
}

#[tokio::test]
async fn etcd_does_what_the_plain_map_does() {
    let members = Members::new();
    let _child = members.start(0, 1, NEW);
    members.write(0, "outside the prefix").await;

    let large = "x".repeat(1 << 20);
    let read = |prefix: &str| EtcdOp::Read(prefix.into());
    let read_if = |expect: &'static str, after: Option<&str>, limit| EtcdOp::ReadIf {
        key: "lead".into(),
        expect: expect.into(),
        prefix: "".into(),
        after: after.map(String::from),
        limit,
    };
    let mut ops = vec![
        read(""),
        read_if("", None, 9),
        swap("lead", Some(""), &[("lead", "no")], &[]),
        swap("lead", None, &[("lead", ""), ("job/1/a", "é"), ("job/10/a", &large), ("job0", "z")], &[]),
        swap("lead", None, &[("lead", "no")], &["job"]),
        swap("lead", Some("other"), &[("lead", "no")], &[]),
        read("job/"),
        swap("lead", Some(""), &[("lead", "2")], &["job/1/", "nothing"]),
        swap("lead", Some("2"), &[], &[]),
    ];
    // More keys than fit in one page.
    let keys: Vec<String> = (0..2500).map(|number| format!("many/{number}")).collect();
    for some in keys.chunks(100) {
        ops.push(swap("lead", Some("2"), &some.iter().map(|key| (key.as_str(), "")).collect::<Vec<_>>(), &[]));
    }
    ops.extend([read("many/"), read_if("2", None, 3000), read_if("2", Some("many/7"), 5), read_if("3", None, 9)]);

    let mut map = MemoryEtcd::default();
    for op in ops {
        assert_eq!(members.gateway(0).apply("ours/", &op).await.unwrap().0, map.apply(op));
    }
}

#[tokio::test]
async fn the_wal_tells_the_voters_through_changes_and_snapshots() {
    let members = Members::new();
    let mut children = vec![members.start(0, 2, NEW), members.start(1, 2, NEW)];
    members.write(0, "first").await;
    let gateway = members.gateway(0);
    let ids = async || gateway.members().await.unwrap().iter().map(|member| member.id).collect::<Voters>();
    let two = ids().await;
    let first = members.log(0);
    assert_eq!((first.member, &first.voters), (gateway.status().await.unwrap().header.member_id, &two));

    gateway.add_learner(&members.peer_url(2)).await.unwrap();
    members.write(1, "after the learner").await;
    children.push(members.start(2, 3, "--initial-cluster-state=existing"));
    let three = ids().await;
    let learner = until(async || members.gateway(2).status().await.ok()).await;
    assert!(learner.is_learner && members.log(0).voters == two);
    until(async || gateway.promote(learner.header.member_id).await.ok()).await;
    for number in 0..30 {
        members.write(0, &number.to_string()).await;
    }
    let later = members.log(0);
    assert_eq!((&later.voters, &later.former, later.pending.len()), (&three, &None, 0));
    assert_eq!(later.position.last_index, gateway.status().await.unwrap().raft_applied_index);
    assert!(later.position > first.position && later.horizon > (1, 0));
}

/// Starts two members, and leaves one of them with an entry that it cannot know to be committed. Gives that member.
async fn leave_uncommitted(members: &Members, propose: impl AsyncFn(&Gateway, u64)) -> u16 {
    let mut children = [members.start(0, 2, NEW), members.start(1, 2, NEW)];
    members.write(0, "ours/committed").await;
    let status = members.gateway(0).status().await.unwrap();
    let leader = u16::from(status.leader != status.header.member_id);
    let other = members.log(1 - leader).member;
    let before = members.log(leader).position;
    children[usize::from(1 - leader)].kill().await.unwrap();
    let gateway = members.gateway(leader);
    tokio::select! {
        () = propose(&gateway, other) => panic!("etcd did not take the proposal, or committed it alone"),
        () = until(async || (members.log(leader).position.last_index > before.last_index).then_some(())) => {}
    }
    children[usize::from(leader)].kill().await.unwrap();
    leader
}

#[tokio::test]
async fn the_wal_tells_of_a_change_that_is_not_committed() {
    let members = Members::new();
    let leader = leave_uncommitted(&members, async |gateway, other| drop(gateway.remove(other).await)).await;
    let log = members.log(leader);
    assert_eq!((log.voters.len(), log.pending), (2, vec![Voters::from([log.member])]));
}

#[tokio::test]
async fn what_is_salvaged_includes_entries_that_the_member_did_not_know_to_be_committed() {
    let members = Members::new();
    let write = swap("unset", None, &[("ours/uncommitted", "x")], &[]);
    let leader = leave_uncommitted(&members, async |gateway, _| drop(gateway.apply("", &write).await)).await;
    Wal::read(&members.data(leader)).unwrap().prepare_to_run_alone().unwrap();
    let _child = members.start(leader, 2, "--force-new-cluster");
    let (values, _) = until(async || members.gateway(leader).apply("ours/", &EtcdOp::Read("".into())).await.ok()).await;
    assert_eq!(values, EtcdReply::Values(vec![("committed".into(), "x".into()), ("uncommitted".into(), "x".into())]));
}

/// A21. So many keys are written that the member has made snapshots.
#[tokio::test]
async fn the_data_of_a_member_without_a_vote_can_be_salvaged() {
    for (keys, is_learner) in [(1, true), (1, false), (30, true), (30, false)] {
        let members = Members::new();
        let mut children = vec![members.start(0, 1, NEW)];
        members.write(0, "first").await;
        let leader = members.gateway(0);
        leader.add_learner(&members.peer_url(1)).await.unwrap();
        children.push(members.start(1, 2, "--initial-cluster-state=existing"));
        let id = until(async || members.gateway(1).status().await.ok()).await.header.member_id;
        if !is_learner {
            until(async || leader.promote(id).await.ok()).await;
        }
        for key in 0..keys {
            members.write(0, &format!("ours/{key}")).await;
        }
        let written = members.log(0).position.last_index;
        until(async || (members.log(1).position.last_index >= written).then_some(())).await;
        if !is_learner {
            // It takes both voters to commit this, and the answer may be lost to a change of leader.
            let is_removed = || members.log(1).memberships().last().is_some_and(|voters| !voters.contains(&id));
            until(async || (leader.remove(id).await.is_ok() || is_removed()).then_some(())).await;
        }
        for child in &mut children {
            child.kill().await.unwrap();
        }

        Wal::read(&members.data(1)).unwrap().prepare_to_run_alone().unwrap();
        let mut alone = members.start(1, 2, "--force-new-cluster");
        let read = until(async || members.gateway(1).read_sound("ours/", "").await.ok());
        tokio::select! {
            read = read => assert!(matches!(read, EtcdReply::Values(values) if values.len() == keys)),
            exit = alone.wait() => panic!("etcd ended with {exit:?} on {keys} keys; a learner's: {is_learner}"),
        }
    }
}

#[tokio::test]
async fn a_damaged_wal_is_read_as_far_as_it_is_sound() {
    let members = Members::new();
    let mut child = members.start(0, 1, NEW);
    members.write(0, "first").await;
    let before = members.log(0);
    members.write(0, "the damaged key").await;
    child.kill().await.unwrap();
    flip_byte_of(&members.data(0).join("member/wal/0000000000000000-0000000000000000.wal"), b"the damaged key");
    assert_eq!(members.log(0).position, before.position);
}

fn flip_byte_of(path: &Path, text: &[u8]) {
    let mut bytes = std::fs::read(path).unwrap();
    let at = bytes.windows(text.len()).position(|window| window == text).unwrap();
    bytes[at] ^= 1;
    std::fs::write(path, bytes).unwrap();
}

/// A41. The etcd that reads the old data is killed after a long while.
#[tokio::test]
async fn a_salvage_that_is_cut_off_late_is_repeated() {
    let patience = Duration::from_millis(20);
    let attempts = std::cell::Cell::new(0);
    let attempt = || async {
        tokio::time::sleep(2 * patience).await;
        attempts.set(attempts.get() + 1);
        if attempts.get() == 1 { Err(std::io::Error::other("etcd has ended")) } else { Ok(()) }
    };
    assert!(super::salvage::retry(patience, attempt).await.is_ok());
    assert!(
        super::salvage::retry(patience, || async { Err::<(), _>(std::io::Error::other("damaged")) }).await.is_err()
    );
}
