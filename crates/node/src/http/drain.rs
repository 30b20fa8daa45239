//! An operator's request that this node hand over its work and stop.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;

use super::Hosted;
use super::caller::Operator;
use super::openapi::Nothing;
use crate::api::Error;
use crate::config::VOTERS_LEFT_MIN;

/// For operators: has this node hand over its work and stop.
///
/// Answers at once. A node with nobody to hand over to would wait for ever, so it refuses.
#[utoipa::path(post, path = "/v1/node/drain", responses((status = OK, body = Nothing)))]
pub(super) async fn drain(State(host): Hosted, Operator(operator): Operator) -> Result<Json<Nothing>, Error> {
    let (config, membership) = (&host.config, host.driver.membership().await);
    let staying = membership.members.iter().filter(|member| member.up && !member.is_leaving);
    let others = staying.filter(|member| *member.profile.address != config.address);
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
    Ok(Json(Nothing {}))
}
