//! The name and password for an etcd that has authentication.

use std::sync::Mutex;
use std::{fmt, str::FromStr};

use serde_json::{Value, json};

/// A user of somebody else's etcd, given as `NAME:PASSWORD`.
pub struct Login {
    request: Value,
    /// What etcd last gave for them.
    pub(super) token: Mutex<Option<String>>,
}

impl Login {
    /// The body of the call that gives a token.
    pub(super) fn request(&self) -> &Value {
        &self.request
    }
}

impl FromStr for Login {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Login, Self::Err> {
        let (name, password) = text.split_once(':').ok_or("give NAME:PASSWORD")?;
        Ok(Login { request: json!({"name": name, "password": password}), token: Mutex::default() })
    }
}

impl fmt::Debug for Login {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.debug_struct("Login").finish_non_exhaustive()
    }
}
