//! What an operator does about users.

use reqwest::Method;
use seamline_protocol::Priority;
use serde_json::Value;

use super::remote::Remote;
use super::{Client, Place};
use crate::api::{Error, UserRequest};
use crate::machine::random_key;
use crate::trust::{Role, Token, User};

impl Client {
    /// Adds a user, whose token is not to be had again.
    pub fn add_user(&self, name: &str, role: Role, priority: Priority) -> Result<Token, Error> {
        let request = UserRequest { key: random_key(), name: name.into(), role, priority };
        let reply: Value = self.wait(self.cluster()?.post("users", &request))?;
        reply["token"].as_str().unwrap_or_default().parse().map_err(Error::Unavailable)
    }

    /// The user whose token this client has.
    pub fn me(&self) -> Result<User, Error> {
        self.wait(self.cluster()?.call(Method::GET, "session"))
    }

    /// All users there have been, by name.
    pub fn users(&self) -> Result<Vec<User>, Error> {
        self.wait(self.cluster()?.call(Method::GET, "users"))
    }

    /// Takes back a user's token. The user's jobs go on.
    pub fn revoke_user(&self, name: &str) -> Result<(), Error> {
        let escaped: String = name.bytes().map(|byte| format!("%{byte:02x}")).collect();
        let (cluster, path) = (self.cluster()?, format!("users/{escaped}"));
        // A try that was given up may still arrive, after the name has been given its next token.
        let known: Value = self.wait(cluster.call(Method::GET, &path))?;
        self.wait(cluster.call::<Value>(Method::DELETE, &format!("{path}?tokens={}", known["tokens"]))).map(drop)
    }

    /// Lets the tokens work again that a recovery has suspended.
    pub fn confirm_users(&self) -> Result<(), Error> {
        self.wait(self.cluster()?.call::<Value>(Method::POST, "recovery/users")).map(drop)
    }

    pub(super) fn cluster(&self) -> Result<&Remote, Error> {
        match &self.place {
            Place::Cluster(remote) => Ok(remote),
            Place::Alone(..) => Err(Error::Invalid("only a cluster can be asked that".into())),
        }
    }
}
