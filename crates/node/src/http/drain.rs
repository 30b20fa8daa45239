//! An operator's request that this node hand over its work and stop.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use serde_json::{Value, json};

use super::Hosted;
use super::caller::Operator;
use crate::api::Error;

/// etcd lets a voter go only while three are left.
const VOTERS_LEFT_MIN: usize = 3;

/// Answers at once. A node with nobody to hand over to would wait for ever, so it refuses.
pub(super) async fn drain(State(host): Hosted, Operator(operator): Operator) -> Result<Json<Value>, Error> {
    let (config, membership) = (&host.config, host.driver.membership().await);
    let others = membership.members.iter().filter(|member| member.up && *member.profile.address != config.address);
    let machines: BTreeSet<&str> = others.map(|member| member.profile.machine.as_str()).collect();
    let needed = VOTERS_LEFT_MIN.max(config.replicas as usize);
    if machines.len() < needed {
        return Err(Error::Stopped(format!(
            "{} cannot be drained: without it {} machines would be up, and {needed} are needed; add one first",
            config.name,
            machines.len()
        )));
    }
    tracing::info!(user = operator.name, "asked to drain");
    host.asked_to_drain.notify_one();
    Ok(Json(json!({})))
}
