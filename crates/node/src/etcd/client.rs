//! Transactions on an etcd of several members, any of which may be dead, frozen or merely slow.
//!
//! A time limit cannot tell a frozen member from a slow disk, and a proposal sent on to a leader that then dies is
//! dropped without a word. So while a call is out, the member is asked for its status, which needs no disk. The call is
//! given up once the member is silent, has no leader, or has a new one.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use seamline_protocol::{EtcdOp, EtcdReply};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::gateway::{CallError, Cause, Gateway};
use super::login::Login;

const CHECK_EVERY: Duration = Duration::from_millis(250);
const CHECK_LIMIT: Duration = Duration::from_millis(750);

/// The longest wait for a member that keeps saying that all is well.
pub const CALL_LIMIT: Duration = Duration::from_secs(8);

/// The same for a page of a new leader's, which on a thin link takes its time.
const PAGE_LIMIT: Duration = Duration::from_secs(64);

/// A client that stays with one member until it fails.
#[derive(Debug)]
pub struct Client {
    http: reqwest::Client,
    login: Option<Arc<Login>>,
    pub prefix: String,
    current_member: AtomicUsize,
    term: AtomicU64,
    /// Calls that have failed since the last success.
    failures: AtomicU32,
    damaged: Mutex<BTreeSet<String>>,
    /// A write has been refused because etcd is full.
    pub found_full: Notify,
}

impl Client {
    /// A client for the keys under `prefix`. Clients with different values of `first` start at different members.
    pub fn new(http: reqwest::Client, prefix: String, first: u16) -> Client {
        let current_member = AtomicUsize::new(first.into());
        Client {
            http,
            prefix,
            current_member,
            term: 0.into(),
            failures: 0.into(),
            damaged: Mutex::default(),
            login: None,
            found_full: Notify::new(),
        }
    }

    pub fn with_login(self, login: Option<Arc<Login>>) -> Client {
        Client { login, ..self }
    }

    fn member(&self, url: &str) -> Gateway {
        Gateway::new(&self.http, url).with_login(self.login.clone())
    }

    /// The URLs of the members that have shown a damaged value since this was last asked.
    pub fn take_damaged(&self) -> BTreeSet<String> {
        std::mem::take(&mut self.damaged.lock().unwrap())
    }

    /// The members at `urls`, beginning with the one that is in use.
    pub fn members(&self, urls: &[String]) -> Vec<Gateway> {
        let first = self.current_member.load(Relaxed);
        (first..first + urls.len()).map(|turn| self.member(&urls[turn % urls.len()])).collect()
    }

    /// Does an operation at one of `urls`. A swap is never repeated once it may have been received.
    pub async fn apply(&self, urls: &[String], op: &EtcdOp) -> Result<EtcdReply, CallError> {
        let mut failure = CallError::NotSent("any address".into());
        let limit = if matches!(op, EtcdOp::ReadIf { .. }) { PAGE_LIMIT } else { CALL_LIMIT + op.transfer_time() };
        let first = self.current_member.load(Relaxed);
        for turn in first..first + urls.len() {
            let member = self.member(&urls[turn % urls.len()]);
            match self.wait_for(&member, limit, member.apply(&self.prefix, op)).await {
                Ok((reply, term)) => {
                    self.term.store(term, Relaxed);
                    self.failures.store(0, Relaxed);
                    return Ok(reply);
                }
                Err(error) => failure = error,
            }
            match &failure {
                CallError::Damaged(url, _) => _ = self.damaged.lock().unwrap().insert(url.clone()),
                CallError::Unknown(_, Cause::NoSpace) => self.found_full.notify_one(),
                _ => {}
            }
            self.failures.fetch_add(1, Relaxed);
            self.current_member.store(turn + 1, Relaxed);
            if matches!((&failure, op), (CallError::Unknown(..), EtcdOp::Swap { .. })) {
                break;
            }
        }
        Err(failure)
    }

    /// Waits for a call to a member, for as long as that is worth it.
    pub async fn wait_for<T>(
        &self,
        member: &Gateway,
        limit: Duration,
        call: impl Future<Output = Result<T, CallError>>,
    ) -> Result<T, CallError> {
        tokio::select! {
            result = call => result,
            trouble = self.watch(member) => Err(member.unknown(trouble)),
            () = sleep(limit) => Err(member.unknown("no answer in time")),
        }
    }

    /// Returns when a call to this member is no longer worth waiting for.
    async fn watch(&self, member: &Gateway) -> &'static str {
        let mut term = self.term.load(Relaxed);
        // After a failure it may be the network or the host that is slow, and then to give up only adds a handshake.
        let limit = CHECK_LIMIT * (1 + self.failures.load(Relaxed)).min(4);
        loop {
            sleep(CHECK_EVERY).await;
            let Ok(Ok(status)) = timeout(limit, member.status()).await else { return "it does not answer" };
            self.term.store(status.raft_term, Relaxed);
            if status.leader == 0 {
                return "it has no leader";
            }
            if term != 0 && term != status.raft_term {
                return "its leader has changed";
            }
            term = status.raft_term;
        }
    }
}
