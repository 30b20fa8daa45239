//! An operator's request that this node hand over its work and stop.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::Json;
use axum::extract::{Query, State};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

use super::Hosted;
use super::caller::Operator;
use crate::api::Error;
use crate::config::VOTERS_LEFT_MIN;

/// How long a node that has left goes on, so that its last answers reach their sockets.
const LINGER: Duration = Duration::from_secs(1);

/// Carries the request to whoever runs the node, and the outcome back.
#[derive(Default)]
pub(crate) struct Drain {
    asked: Notify,
    outcome: watch::Sender<Option<Result<(), String>>>,
}

impl Drain {
    pub async fn asked(&self) {
        self.asked.notified().await;
    }

    /// Answers the requests that wait.
    pub async fn tell(&self, outcome: Result<(), String>) {
        let is_awaited = !self.outcome.is_closed();
        self.outcome.send_replace(Some(outcome));
        if is_awaited {
            self.outcome.closed().await;
            tokio::time::sleep(LINGER).await;
        }
    }
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct Wanted {
    /// Answer only once the node has left, and with an error unless it has handed everything over.
    // Off by default, since this request has always answered at once. Turn it on before you retire a disk: it gains the only
    // proof of a handover that another machine can have. No time was measured. See journal/bugs/K61-drain-took-silence-for-a-handover.md.
    #[serde(default)]
    wait: bool,
}

#[derive(Serialize, utoipa::ToSchema)]
pub(super) struct Drained {
    /// Whether the node has left, and nothing on its disk is needed. It is never so unless the request has waited.
    handed_over: bool,
}

/// For operators: has this node hand over its work and stop.
///
/// Answers at once, unless told to wait. A node with nobody to hand over to would wait for ever, so it refuses.
#[utoipa::path(post, path = "/v1/node/drain", params(Wanted), responses((status = OK, body = Drained)))]
pub(super) async fn drain(
    State(host): Hosted,
    Operator(operator): Operator,
    Query(Wanted { wait }): Query<Wanted>,
) -> Result<Json<Drained>, Error> {
    let (config, membership) = (&host.config, host.driver.membership().await);
    let staying =
        membership.members.iter().filter(|member| member.up && !member.is_leaving && member.profile.role.is_core());
    let others = staying.filter(|member| *member.profile.address != config.address);
    let machines: BTreeSet<&str> = others.map(|member| member.profile.machine.as_str()).collect();
    let needed = VOTERS_LEFT_MIN.max(config.replicas as usize);
    if config.role.is_core() && machines.len() < needed {
        return Err(Error::Stopped(format!(
            "{} cannot be drained: without it {} machines would be up, workers aside, and {needed} are needed; add one first",
            config.name,
            machines.len()
        )));
    }
    tracing::info!(user = operator.name, "asked to drain");
    let mut outcome = host.drain.outcome.subscribe();
    host.drain.asked.notify_one();
    if wait {
        let told = outcome.wait_for(Option::is_some).await.ok().and_then(|told| told.clone());
        told.unwrap_or_else(|| Err("the node is stopping".into())).map_err(Error::Stopped)?;
    }
    Ok(Json(Drained { handed_over: wait }))
}
