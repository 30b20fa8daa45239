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

    /// Lends the token to one call.
    pub(super) fn try_token(&self) -> Trial<'_> {
        Trial { login: self, token: self.token.lock().unwrap().clone() }
    }
}

/// Forgets a token unless it is told to keep it, so also if its call is given up. An etcd that was restored from a
/// snapshot does not refuse an earlier token, but waits until its new log is as long as the old one was.
pub(super) struct Trial<'a> {
    login: &'a Login,
    token: Option<String>,
}

impl Trial<'_> {
    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    pub fn keep_token(mut self) {
        self.token = None;
    }
}

impl Drop for Trial<'_> {
    fn drop(&mut self) {
        self.login.token.lock().unwrap().take_if(|token| Some(&*token) == self.token.as_ref());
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
