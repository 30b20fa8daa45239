//! What a node does beside its running member: it looks for a quorum, and takes the [keeper's steps](super::seats).

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use seamline_protocol::{Generation, StoreOp, StoreReply};
use tokio::time::{sleep, timeout};

use super::charter::{Charter, Host};
use super::client::Client;
use super::gateway::{CallError, Gateway};
use super::seats::{Step, next_step};
use super::steward::Steward;

/// Beside the protocol's keys, which all have a prefix.
const CHARTER_KEY: &str = "charter";

const LOOK_EVERY: Duration = Duration::from_millis(400);
const RETRY_AFTER: Duration = Duration::from_millis(30);
const CALL_LIMIT: Duration = Duration::from_secs(1);

/// A member that has given no status for so long hangs.
const HANG: Duration = Duration::from_secs(30);

/// Keeps the store `generation` through this node's member. Returns if that member hangs.
pub async fn keep(steward: Arc<Steward>, generation: Generation) {
    // Not at the advertised address: trouble in the network must not pass for a hang. Linux takes 0.0.0.0 for this host.
    let host = Host::unmet(&steward.listen.to_string());
    let (url, client) = (host.client_url(), Client::new(steward.http.clone(), String::new(), 0));
    let keeper = Keeper { member: Gateway::new(&steward.http, &url), client, url: [url], steward, generation };
    // Added up a try at a time, so that a pause of the whole machine hardly counts.
    let mut silence = Duration::ZERO;
    while silence < HANG {
        let asked = Instant::now();
        let status = timeout(CALL_LIMIT, keeper.member.status()).await.ok().and_then(Result::ok);
        silence =
            if status.is_some() { Duration::ZERO } else { silence + asked.elapsed().min(CALL_LIMIT) + RETRY_AFTER };
        if status.is_some_and(|status| status.leader != 0) {
            keeper.turn().await;
        }
        sleep(RETRY_AFTER).await;
    }
}

struct Keeper {
    steward: Arc<Steward>,
    member: Gateway,
    /// The same member, for calls that are given up as soon as its leader changes, but not for being slow.
    client: Client,
    url: [String; 1],
    generation: Generation,
}

impl Keeper {
    /// Looks for a quorum and takes the next step if one comes up soon.
    async fn turn(&self) {
        let mut charter = self.steward.view().charter().cloned();
        let read = StoreOp::Read(CHARTER_KEY.into());
        let Ok(StoreReply::Values(mut values)) = self.client.apply(&self.url, &read).await else { return };
        let stored = values.pop().map(|(_, value)| value);
        let read: Option<Charter> = stored.as_ref().and_then(|value| serde_json::from_slice(value).ok());
        self.steward.learn(read.as_ref()).await;
        // After a restart in place, the store may have an older charter than this node.
        charter = charter.into_iter().chain(read).max_by_key(Charter::stamp);
        self.steward.saw_quorum(self.generation, Instant::now());
        let Ok(Ok(members)) = timeout(CALL_LIMIT, self.member.members()).await else { return };
        let Some(charter) = charter.filter(|charter| charter.generation == self.generation) else { return };
        // The list of members is no older than this charter, and says nothing about a later one.
        let step = self.steward.wait_for(LOOK_EVERY, |view| {
            next_step(view, &members, Instant::now()).filter(|_| view.charter() == Some(&charter))
        });
        let Some(step) = step.await else { return };
        match self.client.attend(&self.member, self.take(&step, charter, stored)).await {
            Ok(()) => tracing::info!("etcd: {step}"),
            Err(error) => tracing::debug!(%error, "etcd: not yet: {step}"),
        }
    }

    async fn take(&self, step: &Step, mut charter: Charter, stored: Option<Bytes>) -> Result<(), CallError> {
        match step {
            Step::Remove(member) => self.member.remove(member.id).await,
            Step::Add(seat) => {
                self.member.add_learner(&seat.host.peer_url()).await?;
                charter.seats.push(seat.clone());
                self.amend(charter, stored).await
            }
            Step::Promote(id, host) => {
                // etcd 3.4.23 would promote a learner that has never started.
                let learner = Gateway::new(&self.steward.http, &host.client_url());
                match timeout(CALL_LIMIT, learner.status()).await {
                    Ok(Ok(status)) if status.leader != 0 => self.member.promote(*id).await,
                    _ => Err(learner.unknown("the learner does not serve")),
                }
            }
            Step::Amend(amended) => self.amend(amended.clone(), stored).await,
        }
    }

    /// Makes `charter` the next version, unless another keeper has amended the `stored` one first.
    async fn amend(&self, mut charter: Charter, stored: Option<Bytes>) -> Result<(), CallError> {
        charter.version += 1;
        let put = vec![(CHARTER_KEY.into(), serde_json::to_vec(&charter).expect("a charter is plain data").into())];
        let swap = StoreOp::Swap { key: CHARTER_KEY.into(), expect: stored, put, delete: Vec::new() };
        if self.member.apply("", &swap).await?.0 != StoreReply::Swapped(true) {
            return Err(self.member.unknown("another keeper came first"));
        }
        // In a task of its own, since this call may be given up between the disk and the view.
        let steward = self.steward.clone();
        tokio::spawn(async move { steward.learn(Some(&charter)).await }).await.map_err(|why| self.member.unknown(why))
    }
}
