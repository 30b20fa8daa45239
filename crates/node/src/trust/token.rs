//! A token is all that a client needs: 16 bytes each of the cluster's fingerprint, of a secret, and of a seal on both.
//!
//! By the fingerprint the client knows a node before it sends anything. By the seal a node tells a forgery from a token
//! that it has merely not heard of yet.

use std::fmt;
use std::path::Path;
use std::str::FromStr;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use seamline_io::access::TOKEN_PREFIX;

use super::tls::{self, Fingerprint};

/// A user's secret. Nothing prints it but [`Token::reveal`].
#[derive(Clone)]
pub struct Token {
    pub(super) cluster: Fingerprint,
    pub(super) secret: [u8; 16],
    pub(super) seal: [u8; 16],
}

impl Token {
    /// The variable of the environment in which a client looks for one.
    pub const VARIABLE: &str = "SEAMLINE_TOKEN";

    /// The one in a file.
    pub fn read(path: &Path) -> Result<Token, String> {
        let text = std::fs::read_to_string(path).map_err(|why| why.to_string());
        // A token that was given in place of a file's name must not come back in a message.
        let is_token = path.to_string_lossy().parse::<Token>().is_ok();
        let name = if is_token { "the token's file".into() } else { path.display().to_string() };
        text.and_then(|text| text.parse()).map_err(|why| format!("{name}: {why}"))
    }

    /// The one in the file that the environment names, or else in the [environment](Token::VARIABLE) itself, if any.
    pub fn from_environment() -> Result<Option<Token>, String> {
        if let Some(file) = std::env::var_os("SEAMLINE_TOKEN_FILE").filter(|file| !file.is_empty()) {
            return Token::read(file.as_ref()).map(Some);
        }
        let text = std::env::var(Token::VARIABLE).ok().filter(|text| !text.is_empty());
        text.map(|text| text.parse().map_err(|why| format!("{}: {why}", Token::VARIABLE))).transpose()
    }

    /// Its text.
    pub fn reveal(&self) -> String {
        TOKEN_PREFIX.to_owned() + &BASE64_URL_SAFE_NO_PAD.encode([self.cluster, self.secret, self.seal].as_flattened())
    }

    /// Whether one cluster gave out both.
    pub fn has_cluster_of(&self, other: &Token) -> bool {
        self.cluster == other.cluster
    }

    /// The start of an HTTP client that talks only to this token's cluster, and shows the token with each request.
    pub fn http(&self) -> reqwest::ClientBuilder {
        let mut bearer =
            reqwest::header::HeaderValue::try_from(format!("Bearer {}", self.reveal())).expect("it is ASCII");
        bearer.set_sensitive(true);
        let headers = [(reqwest::header::AUTHORIZATION, bearer)].into_iter().collect();
        tls::http(tls::pinned(self.cluster).with_no_client_auth()).default_headers(headers)
    }
}

impl FromStr for Token {
    type Err = String;

    fn from_str(text: &str) -> Result<Token, String> {
        let bytes = text.trim().strip_prefix(TOKEN_PREFIX).and_then(|rest| BASE64_URL_SAFE_NO_PAD.decode(rest).ok());
        match bytes.unwrap_or_default().as_chunks() {
            (&[cluster, secret, seal], []) => Ok(Token { cluster, secret, seal }),
            _ => {
                Err(format!("that is no token; one is {TOKEN_PREFIX} and 64 more characters, from `seamline user add`"))
            }
        }
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("Token(..)")
    }
}
