//! Recovering a cluster whose quorum is gone for good.

use axum::Json;
use axum::extract::State;
use seamline_protocol::{Reply, Request};

use super::Hosted;
use super::caller::Operator;
use super::extract::JsonBody;
use crate::api::{Error, JobView, RecoverRequest, RecoverView, RecoveryView};

pub(super) async fn recover(
    State(host): Hosted,
    Operator(operator): Operator,
    JsonBody(request): JsonBody<RecoverRequest>,
) -> Result<Json<RecoverView>, Error> {
    tracing::info!(by = operator.name, "asked to recover the cluster");
    let identity = host.etcd.recover(request.nodes).await.map_err(Error::Unavailable)?;
    let survivors = identity.iter().flat_map(|identity| &identity.survivors).map(ToString::to_string).collect();
    Ok(Json(RecoverView { recovered: identity.is_some(), survivors }))
}

pub(super) async fn outcome(State(host): Hosted, _: Operator) -> Result<Json<RecoveryView>, Error> {
    match host.driver.ask(Request::Recovery).await {
        Reply::Recovery(recovery) => {
            let jobs = recovery.jobs.into_iter().map(JobView::from).collect();
            let unread = host.etcd.unsalvaged().await.map_err(Error::Unavailable)?;
            Ok(Json(RecoveryView { jobs, users_version: recovery.users_version, unread }))
        }
        Reply::Refused(refusal) => Err(refusal.into()),
        other => Err(Error::Unavailable(format!("a reply of the wrong kind: {other:?}"))),
    }
}
