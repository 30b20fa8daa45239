//! Adding, listing and revoking users.

use axum::Json;
use axum::extract::{Path, State};
use serde_json::{Value, json};

use super::Hosted;
use super::caller::Operator;
use super::extract::JsonBody;
use crate::api::{Error, UserRequest};
use crate::trust::User;

pub(super) async fn list(State(host): Hosted, _: Operator) -> Result<Json<Vec<User>>, Error> {
    host.registry.list().await.map(Json)
}

pub(super) async fn add(
    State(host): Hosted,
    Operator(operator): Operator,
    JsonBody(UserRequest { key, name, role, priority }): JsonBody<UserRequest>,
) -> Result<Json<Value>, Error> {
    let user = User { name, role, priority, revoked: false };
    let token = host.registry.add(&user, &key).await?;
    tracing::info!(user = user.name, %role, %priority, by = operator.name, "added a user");
    Ok(Json(json!({"token": token.reveal()})))
}

pub(super) async fn revoke(
    State(host): Hosted,
    Operator(operator): Operator,
    Path(name): Path<String>,
) -> Result<Json<Value>, Error> {
    host.registry.revoke(&name).await?;
    tracing::info!(user = name, by = operator.name, "revoked a user");
    Ok(Json(json!({})))
}
