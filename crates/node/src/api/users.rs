//! Users, as an operator asks for them.

use seamline_protocol::Priority;
use serde::{Deserialize, Serialize};

use crate::trust::Role;

/// A user to add.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct UserRequest {
    /// Requests with the same key and name give one token, so a request is safe to repeat.
    pub key: String,
    /// What to call the user.
    pub name: String,
    /// What the user may do.
    #[serde(default)]
    pub role: Role,
    /// That of the user's jobs.
    #[serde(default)]
    #[schema(value_type = String)]
    pub priority: Priority,
}
