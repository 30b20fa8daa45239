//! This node's own member of etcd: the process, and what can be said about it. Others decide when it starts.

use std::io;
use std::process::ExitStatus;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, Once};
use std::time::{Duration, Instant};

use seamline_protocol::voters::{Log, MemberId};
use seamline_protocol::{ClusterIdentity, EtcdOp};
use serde::{Deserialize, Serialize};
use tokio::process::Child;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::directory::{PEER_PORT_OFFSET, client_url};
use super::folder::Folder;
use super::gateway::{Gateway, Status};
use super::process::{Place, Program, Start};
use super::streams;
use super::wal::Wal;
use crate::NodeConfig;
use crate::trust::Identity;

/// How often the member is asked how it is: while it has a leader, and otherwise.
const LOOK_CALMLY_EVERY: Duration = Duration::from_millis(300);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// How often a log that gives errors is read.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// How long a member may take to give its status.
const STATUS_LIMIT: Duration = Duration::from_secs(1);

/// A member that has given no status for so long hangs, and is killed, unless it is a learner that is still receiving data.
const HANG: Duration = Duration::from_secs(30);

/// More than the heartbeats of that time come to.
const INTAKE_BYTES_MIN: u64 = 256 << 10;

/// After its member has failed, a node runs no other for so long. A healthier machine may then take its place.
const REST: Duration = Duration::from_secs(3);

/// The disk that a new member takes at once. Most of it is the first file of its write-ahead log.
const MEMBER_BYTES: u64 = 70_000_000;

/// What a node says of its member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberState {
    /// The node has no member's data, or none that etcd can start on.
    Absent,
    /// Its disk gives errors, so what it has is unknown. It looks again and again.
    Unreadable,
    /// It has this log, and does not run it.
    Stopped(Log),
    /// The process runs and does not answer. That is so until it has found a quorum.
    Starting,
    /// It answers.
    Running { id: MemberId, role: Role },
}

/// What a member that answers takes itself for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Leader,
    Follower,
    /// It has found a leader once. A learner never notices that its leader is gone.
    Learner,
    Leaderless,
}

impl MemberState {
    /// That of a member with this folder, which does not run.
    fn on_disk(data: &std::path::Path) -> MemberState {
        match Wal::read(data).and_then(|wal| wal.log()) {
            Ok(log) => MemberState::Stopped(log),
            Err(error) if error.raw_os_error().is_none() || error.kind() == io::ErrorKind::NotFound => {
                MemberState::Absent
            }
            Err(error) => {
                tracing::warn!(%error, data = %data.display(), "etcd: the log of this node's member cannot be read");
                MemberState::Unreadable
            }
        }
    }

    /// Whether it is a sign of a living quorum.
    pub fn has_leader(&self) -> bool {
        matches!(self, MemberState::Running { role: Role::Leader | Role::Follower, .. })
    }

    pub fn is_running(&self) -> bool {
        matches!(self, MemberState::Starting | MemberState::Running { .. })
    }
}

pub struct Supervisor {
    /// The member, at the address that the node listens on, so that trouble in the network cannot pass for a hang.
    pub gateway: Gateway,
    /// Wakes whoever waits for the member to become etcd's leader.
    pub elected: Notify,
    program: Option<Program>,
    folder: Folder,
    listen: String,
    peer_port: u16,
    address: String,
    memory_bytes: u64,
    certificates: Identity,
    state: Mutex<MemberState>,
    is_damaged: AtomicBool,
    is_steady: AtomicBool,
    restarts: AtomicU64,
    rest_until: Mutex<Instant>,
    process: tokio::sync::Mutex<Process>,
}

/// Whoever holds this may start and stop the member.
#[derive(Default)]
struct Process {
    identity: Option<ClusterIdentity>,
    child: Option<Child>,
    /// For how long the child has given no status. It is added up try by try, so a pause of the machine hardly counts.
    silence: Duration,
    /// A learner answers only once it has caught up. Until then, the bytes that it had read when its silence began.
    intake: Option<u64>,
}

impl Supervisor {
    pub fn new(
        node: &NodeConfig,
        program: Option<Program>,
        folder: Folder,
        identity: Option<ClusterIdentity>,
        certificates: Identity,
        http: &reqwest::Client,
    ) -> Supervisor {
        let state = identity.as_ref().map_or(MemberState::Absent, |it| MemberState::on_disk(&folder.member_data(it)));
        Supervisor {
            gateway: Gateway::new(http, &client_url(&node.listen.to_string())),
            elected: Notify::new(),
            program,
            folder,
            listen: node.listen.to_string(),
            peer_port: node.listen.port().saturating_add(PEER_PORT_OFFSET),
            address: node.address.clone(),
            memory_bytes: node.memory_bytes,
            certificates,
            state: Mutex::new(state),
            is_damaged: AtomicBool::new(false),
            is_steady: AtomicBool::new(false),
            restarts: AtomicU64::new(0),
            rest_until: Mutex::new(Instant::now()),
            process: tokio::sync::Mutex::new(Process { identity, ..Process::default() }),
        }
    }

    pub fn state(&self) -> MemberState {
        self.state.lock().unwrap().clone()
    }

    fn set_state(&self, state: MemberState) {
        *self.state.lock().unwrap() = state;
    }

    /// Whether the member that runs is [steady](seamline_protocol::voters::Report::Steady).
    pub fn is_steady(&self) -> bool {
        self.is_steady.load(Relaxed)
    }

    /// How often a member has been started on its own data.
    pub fn restarts(&self) -> u64 {
        self.restarts.load(Relaxed)
    }

    /// Whether the member's database has shown a damaged value, or [differs](super::comparison) from the others'.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    pub fn note_damage(&self) {
        if !self.is_damaged.swap(true, Relaxed) {
            tracing::warn!("etcd: the database of this node's member is damaged, so it asks to be replaced");
        }
    }

    /// Whether this node could start a member now.
    pub fn is_able(&self) -> bool {
        let has_room = !matches!(self.state(), MemberState::Absent | MemberState::Unreadable)
            || self.folder.free_bytes() >= MEMBER_BYTES;
        self.program.is_some() && has_room && Instant::now() >= *self.rest_until.lock().unwrap()
    }

    /// Reads the log of this node's member, which may be running.
    pub async fn read_log(&self, identity: &ClusterIdentity) -> Option<Log> {
        if let MemberState::Stopped(log) = self.look_at_disk(identity).await { Some(log) } else { None }
    }

    async fn look_at_disk(&self, identity: &ClusterIdentity) -> MemberState {
        let data = self.folder.member_data(identity);
        spawn_blocking(move || MemberState::on_disk(&data)).await.unwrap_or(MemberState::Unreadable)
    }

    async fn look_again_if_unreadable(&self) {
        let process = self.process.lock().await;
        if let (MemberState::Unreadable, Some(identity)) = (self.state(), &process.identity) {
            self.set_state(self.look_at_disk(identity).await);
        }
    }

    /// Stops the member, and runs only members of this identity's etcd from now on.
    pub async fn switch_to(&self, identity: &ClusterIdentity) {
        let mut process = self.process.lock().await;
        process.stop().await;
        process.identity = Some(identity.clone());
        // There is a log already if only the identity's own file was damaged.
        self.set_state(self.look_at_disk(identity).await);
    }

    /// Stops the member, which keeps its data.
    pub async fn stop(&self, identity: &ClusterIdentity) {
        if let Ok(mut process) = self.process_of(identity).await {
            process.stop().await;
            self.set_state(self.look_at_disk(identity).await);
        }
    }

    /// Starts the member on its data, if that still has the `log` for which a cold start was allowed.
    pub async fn restart(&self, identity: &ClusterIdentity, log: Log) -> io::Result<()> {
        let mut process = self.process_of(identity).await?;
        if self.state() != MemberState::Stopped(log) {
            return Err(io::Error::other("the member has changed meanwhile"));
        }
        self.restarts.fetch_add(1, Relaxed);
        self.spawn(&mut process, identity, Start::Restart)
    }

    /// Starts a member with no data, in place of any that the node had.
    pub async fn start_afresh(&self, identity: &ClusterIdentity, start: Start<'_>) -> io::Result<()> {
        let mut process = self.process_of(identity).await?;
        process.stop().await;
        self.set_state(MemberState::Absent);
        self.is_damaged.store(false, Relaxed);
        let (folder, wiped) = (self.folder.clone(), identity.clone());
        spawn_blocking(move || folder.wipe_member(&wiped)).await??;
        self.spawn(&mut process, identity, start)
    }

    /// Starts an etcd that is none of the cluster's, on a copy of old data, at an `address` that nobody else knows.
    pub fn spawn_alone(&self, data: &std::path::Path, address: &str) -> io::Result<Child> {
        let certificates = self.folder.save_certificates(&self.certificates)?;
        let log = &data.with_extension("log");
        let place = Place { listen: address, address, data, certificates, log, memory_bytes: self.memory_bytes };
        self.program()?.spawn(&place, Start::Alone)
    }

    fn program(&self) -> io::Result<&Program> {
        self.program.as_ref().ok_or_else(|| io::Error::other("this node has no etcd program"))
    }

    async fn process_of(&self, identity: &ClusterIdentity) -> io::Result<tokio::sync::MutexGuard<'_, Process>> {
        let process = self.process.lock().await;
        if process.identity.as_ref() != Some(identity) {
            return Err(io::Error::other("the cluster has been recovered meanwhile"));
        }
        Ok(process)
    }

    fn spawn(&self, process: &mut Process, identity: &ClusterIdentity, start: Start) -> io::Result<()> {
        process.intake = matches!(start, Start::Join(_)).then_some(0);
        self.is_steady.store(!matches!(start, Start::Restart), Relaxed);
        let spawned = self.folder.save_certificates(&self.certificates).and_then(|certificates| {
            let (data, log) = (&self.folder.member_data(identity), &self.folder.member_log());
            let Supervisor { listen, address, memory_bytes, .. } = self;
            self.program()?
                .spawn(&Place { listen, address, data, certificates, log, memory_bytes: *memory_bytes }, start)
        });
        process.child = Some(spawned.inspect_err(|_| self.rest())?);
        process.silence = Duration::ZERO;
        self.set_state(MemberState::Starting);
        Ok(())
    }

    fn rest(&self) {
        *self.rest_until.lock().unwrap() = Instant::now() + REST;
    }

    /// Keeps [`Supervisor::state`] up to date, for ever.
    pub async fn watch(&self) {
        loop {
            let Some(pid) = self.process.lock().await.pid() else {
                sleep(if self.state() == MemberState::Unreadable { READ_AGAIN_AFTER } else { LOOK_EVERY }).await;
                self.look_again_if_unreadable().await;
                continue;
            };
            let asked = Instant::now();
            let status = timeout(STATUS_LIMIT, self.gateway.status()).await.ok().and_then(Result::ok);
            let has_caught_up = !self.is_steady() && status.is_some_and(|it| it.leader != 0) && self.can_read().await;
            let mut process = self.process.lock().await;
            if process.pid() == Some(pid) {
                self.is_steady.fetch_or(has_caught_up, Relaxed);
                process.silence += asked.elapsed().min(STATUS_LIMIT) + LOOK_EVERY;
                self.examine(&mut process, status).await;
            }
            drop(process);
            sleep(if self.state().has_leader() { LOOK_CALMLY_EVERY } else { LOOK_EVERY }).await;
        }
    }

    /// etcd answers a read only once the member has all that was committed before it.
    async fn can_read(&self) -> bool {
        matches!(timeout(LOOK_CALMLY_EVERY, self.gateway.apply("", &EtcdOp::Read("never set".into()))).await, Ok(Ok(_)))
    }

    async fn examine(&self, process: &mut Process, status: Option<Status>) {
        let exit = process.child.as_mut().and_then(|child| child.try_wait().ok()?);
        process.note_intake();
        if exit.is_some() || (status.is_none() && process.silence > HANG) {
            self.clean_up(process, exit).await;
        } else if let Some(Status { header, leader, is_learner, .. }) = status {
            (process.silence, process.intake) = (Duration::ZERO, None);
            let id = header.member_id;
            let role = match leader {
                0 => Role::Leaderless,
                _ if leader == id => Role::Leader,
                _ if is_learner => Role::Learner,
                _ => Role::Follower,
            };
            if self.state() != (MemberState::Running { id, role }) {
                self.limit_waits(process);
            }
            self.set_state(MemberState::Running { id, role });
            if role == Role::Leader {
                self.elected.notify_waiters();
            }
        } else {
            self.set_state(MemberState::Starting);
        }
    }

    fn limit_waits(&self, process: &Process) {
        static WARNING: Once = Once::new();
        if let Some(Err(error)) = process.pid().map(|pid| streams::limit_waits(pid, self.peer_port)) {
            WARNING.call_once(|| {
                tracing::warn!(%error, "etcd: without pidfd_getfd, removing a silent voter can stall this member for seconds")
            });
        }
    }

    /// Deals with a member that has exited, or hangs.
    async fn clean_up(&self, process: &mut Process, exit: Option<ExitStatus>) {
        process.stop().await;
        let log_file = self.folder.member_log();
        match exit {
            Some(exit) if exit.success() => tracing::info!("etcd: this node's member was removed, and has stopped"),
            Some(exit) => tracing::warn!(log = %log_file.display(), "etcd: this node's member has ended with {exit}"),
            None => tracing::warn!(log = %log_file.display(), "etcd: this node's member hung, and was killed"),
        }
        // etcd exits with an error on data that it cannot use. The others must not wait for that data.
        if exit.is_some_and(|exit| exit.code().is_some_and(|code| code != 0)) {
            self.rest();
            self.set_state(MemberState::Absent);
            sleep(REST).await;
        }
        let identity = process.identity.as_ref().expect("a member runs under an identity");
        self.set_state(self.look_at_disk(identity).await);
    }
}

impl Process {
    /// A learner that is being sent the log does not hang. Its files would not show that, since on a slow link the leader
    /// repeats itself for long.
    fn note_intake(&mut self) {
        if let Some(before) = self.intake.filter(|_| self.silence > HANG)
            && let Some(now) = self.pid().and_then(bytes_read_by).filter(|&now| now > before + INTAKE_BYTES_MIN)
        {
            (self.silence, self.intake) = (Duration::ZERO, Some(now));
        }
    }

    fn pid(&self) -> Option<u32> {
        self.child.as_ref()?.id()
    }

    async fn stop(&mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = child.kill().await;
        }
    }
}

/// From files and sockets together.
fn bytes_read_by(pid: u32) -> Option<u64> {
    let counts = std::fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    counts.lines().find_map(|line| line.strip_prefix("rchar: "))?.parse().ok()
}

#[cfg(test)]
mod tests {
    use std::process::Stdio;

    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn a_silent_learner_hangs_only_once_it_receives_nothing() {
        let mut child =
            tokio::process::Command::new("cksum").stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
        let mut link = child.stdin.take().unwrap();
        let mut learner = Process { child: Some(child), intake: Some(0), ..Process::default() };
        for (bytes, hangs) in [(4 << 20, false), (4 << 20, false), (0, true)] {
            link.write_all(&vec![0; bytes]).await.unwrap();
            learner.silence = 2 * HANG;
            learner.note_intake();
            assert_eq!(learner.silence > HANG, hangs);
        }
    }
}
