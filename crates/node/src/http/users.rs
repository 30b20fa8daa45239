//! Adding, listing and revoking users.

use axum::Json;
use axum::extract::{Extension, Path, Query, State};
use serde::{Deserialize, Serialize};

use super::Hosted;
use super::caller::{Caller, Operator};
use super::extract::JsonBody;
use super::openapi::Nothing;
use crate::api::{Error, UserRequest};
use crate::trust::User;

#[derive(Serialize, utoipa::ToSchema)]
pub(super) struct NewUser {
    /// It is not stored, and cannot be shown again.
    token: String,
}

/// For operators: all users.
#[utoipa::path(get, path = "/v1/users", responses((status = OK, body = Vec<User>)))]
pub(super) async fn list_users(State(host): Hosted, _: Operator) -> Result<Json<Vec<User>>, Error> {
    host.registry.list().await.map(Json)
}

/// For operators: adds a user, and gives their token.
#[utoipa::path(post, path = "/v1/users", request_body = UserRequest, responses((status = OK, body = NewUser)))]
pub(super) async fn add_user(
    State(host): Hosted,
    Operator(operator): Operator,
    Extension(caller): Extension<Caller>,
    JsonBody(UserRequest { key, name, role, priority }): JsonBody<UserRequest>,
) -> Result<Json<NewUser>, Error> {
    let user = User { name, role, priority, revoked: false };
    let token = host.registry.add(&caller.hash, &user, &key).await?;
    tracing::info!(user = user.name, %role, %priority, by = operator.name, "added a user");
    Ok(Json(NewUser { token: token.reveal() }))
}

#[derive(Serialize, utoipa::ToSchema)]
pub(super) struct Tokens {
    /// How many the name has been given, revoked or not.
    tokens: usize,
}

/// For operators: counts a user's tokens, for a revocation that must not take a later one.
#[utoipa::path(get, path = "/v1/users/{name}", responses((status = OK, body = Tokens)))]
pub(super) async fn count_tokens(
    State(host): Hosted,
    _: Operator,
    Path(name): Path<String>,
) -> Result<Json<Tokens>, Error> {
    Ok(Json(Tokens { tokens: host.registry.tokens_of(&name).await? }))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct Known {
    /// Refuse if the user has been given more tokens than so many.
    // Absent by default, since it takes a request of its own to learn. Give it if a new token may follow the revocation.
    // There is no gain in time to measure. See journal/bugs/S55-a-late-revocation.md.
    tokens: Option<usize>,
}

/// For operators: revokes a user's token.
#[utoipa::path(delete, path = "/v1/users/{name}", params(Known), responses((status = OK, body = Nothing)))]
pub(super) async fn revoke_user(
    State(host): Hosted,
    Operator(operator): Operator,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    Query(Known { tokens }): Query<Known>,
) -> Result<Json<Nothing>, Error> {
    host.registry.revoke(&caller.hash, &name, tokens).await?;
    tracing::info!(user = name, by = operator.name, "revoked a user");
    Ok(Json(Nothing {}))
}

/// For operators: lets the tokens work again that a recovery has suspended, since it may have lost a revocation.
#[utoipa::path(post, path = "/v1/recovery/users", responses((status = OK, body = Nothing)))]
pub(super) async fn confirm_users(
    State(host): Hosted,
    Operator(operator): Operator,
    Extension(caller): Extension<Caller>,
) -> Result<Json<Nothing>, Error> {
    host.registry.confirm_users(&caller.hash).await?;
    tracing::info!(by = operator.name, "confirmed the users");
    Ok(Json(Nothing {}))
}
