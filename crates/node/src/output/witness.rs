//! A machine whose share is not mounted sees an empty folder, into which it can write. Only other machines can tell.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use seamline_job::{Claims, Destination, Standing};
use seamline_protocol::Address;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::api::Error;
use crate::machine;
use crate::quarantine::{OutputChild, SILENCE_MAX};
use crate::service::Service;
use crate::storage::{Call, Fault};

pub(super) const QUESTION: &str = "output/look";

/// Each look takes a process, and most often the first node's answer is enough.
const HEAD_START: Duration = Duration::from_millis(300);
const LOOKS_AT_ONCE: usize = 4;

/// What the other machines have said.
pub(super) enum Testimony<T> {
    /// This node sees what was hoped for.
    Confirmed(Address),
    /// None does. These are the answers of those that could look.
    Unconfirmed(Vec<T>),
    /// No other machine is up.
    NoOtherMachine,
}

/// Answers another node.
pub(super) async fn look(call: Call) -> Result<Value, Fault> {
    static TURNS: Semaphore = Semaphore::const_new(LOOKS_AT_ONCE);
    // Storage that hangs must not keep a look at another waiting for long.
    let _turn = tokio::time::timeout(Duration::from_secs(2), TURNS.acquire()).await;
    OutputChild::default().call(call).await
}

impl Service {
    pub(super) async fn other_machines(&self) -> Result<Vec<Address>, Fault> {
        let Some(peers) = &self.peers else { return Ok(Vec::new()) };
        let membership = self.driver.membership().await;
        if !membership.ready {
            return Err(Fault::Failed(self.unconfirmed().await));
        }
        Ok(peers.on_other_machines(membership))
    }

    /// Has another node make a call, for as long as that node is up.
    pub(super) async fn ask_peer<T: DeserializeOwned>(
        &self,
        node: &Address,
        question: &str,
        body: &impl serde::Serialize,
    ) -> Result<T, Fault> {
        let peers = self.peers.as_ref().expect("only a cluster has other nodes");
        let answer = async { peers.ask(node, question, 20 * SILENCE_MAX).json(body).send().await?.json().await };
        let is_up =
            async || self.driver.membership().await.members.iter().any(|it| it.up && it.profile.address == *node);
        let is_gone = async {
            while is_up().await {
                sleep(Duration::from_secs(1)).await;
            }
        };
        let unavailable = |why| Err(Fault::Failed(Error::Unavailable(why)));
        tokio::select! {
            answer = answer => answer.unwrap_or_else(|error: reqwest::Error| unavailable(error.to_string())),
            () = is_gone => unavailable(format!("{node} has stopped answering")),
        }
    }

    async fn testimony<T: DeserializeOwned>(
        &self,
        call: Call,
        is_hoped_for: fn(&T) -> bool,
    ) -> Result<Testimony<T>, Fault> {
        let mut answers = FuturesUnordered::new();
        for (rank, node) in (0..).zip(self.other_machines().await?) {
            let call = &call;
            answers.push(async move {
                sleep(HEAD_START * rank).await;
                (self.ask_peer(&node, QUESTION, call).await, node)
            });
        }
        if answers.is_empty() {
            return Ok(Testimony::NoOtherMachine);
        }
        let mut others = Vec::new();
        while let Some((answer, node)) = answers.next().await {
            match answer {
                Ok(answer) if is_hoped_for(&answer) => return Ok(Testimony::Confirmed(node)),
                answer => others.extend(answer.ok()),
            }
        }
        Ok(Testimony::Unconfirmed(others))
    }

    /// Asks what has become of a job's claims.
    pub(super) async fn testimony_on(
        &self,
        to: &Destination,
        claims: &Claims,
        is_hoped_for: fn(&Standing) -> bool,
    ) -> Result<Testimony<Standing>, Fault> {
        self.testimony(Call::Standing(to.clone(), claims.clone()), is_hoped_for).await
    }

    /// Puts a probe into each of an output's folders for a moment, and fails unless another machine sees those. Says
    /// whether there was any to ask. All machines see the same object store.
    pub(super) async fn check_shared(&self, child: &OutputChild, to: &Destination) -> Result<bool, Fault> {
        if to.paths().all(seamline_job::is_url) {
            return Ok(true);
        }
        if self.other_machines().await?.is_empty() {
            return Ok(false);
        }
        let (service, child, to, nonce) = (self.clone(), child.clone(), to.clone(), machine::random());
        // In a task of its own, so that the probe is removed even if nobody waits for the answer any longer.
        let probing = tokio::spawn(async move {
            let testimony = match child.call(Call::MakeProbe(to.clone(), nonce)).await {
                Ok(()) => service.testimony(Call::SeeProbe(to.clone(), nonce), |&is_seen: &bool| is_seen).await,
                Err(Fault::Silent) => return Err(Fault::Silent),
                Err(fault) => Err(fault),
            };
            let removal = child.call::<()>(Call::RemoveProbe(to, nonce)).await;
            match testimony.and_then(|testimony| removal.map(|()| testimony))? {
                Testimony::Confirmed(_) => Ok(true),
                Testimony::NoOtherMachine => Ok(false),
                Testimony::Unconfirmed(denials) if denials.is_empty() => Err(Fault::Silent),
                Testimony::Unconfirmed(_) => Err(Fault::Unseen),
            }
        });
        probing.await.expect("probing does not panic")
    }
}
