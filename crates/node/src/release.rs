//! Clients and nodes name their release in a header, so that a misunderstanding between two releases says so.

use axum::http::{HeaderMap, HeaderValue};
use axum::response::Response;

pub const HEADER: &str = "seamline-release";
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// The releases that sent no header.
const UNNAMED: &str = "0.3.0 or earlier";

/// Marks a node's answer.
pub async fn name_in(mut response: Response) -> Response {
    response.headers_mut().insert(HEADER, HeaderValue::from_static(RELEASE));
    response
}

/// What a client adds to its complaint about an answer with these headers. It is empty if the releases are the same.
pub fn note_on_node(headers: &HeaderMap) -> String {
    other_in(headers).map_or(String::new(), |theirs| {
        format!(" (the node runs Seamline {theirs}, and this is {RELEASE}; use one release for both)")
    })
}

/// The same for a node, whose client may be any program.
pub fn note_on_client(headers: &HeaderMap) -> String {
    other_in(headers).map_or(String::new(), |theirs| {
        format!(" (this node runs Seamline {RELEASE}; if the client is Seamline {theirs}, use one release for both)")
    })
}

fn other_in(headers: &HeaderMap) -> Option<&str> {
    Some(headers.get(HEADER).and_then(|it| it.to_str().ok()).unwrap_or(UNNAMED)).filter(|&theirs| theirs != RELEASE)
}

/// Says which age all jobs of a list have. A node up to 0.4.0 ignores the filter, lists every job, and lacks this header.
pub(crate) const AGE_HEADER: &str = "seamline-older-than";

/// On a request for the outcome of a recovery: the identity that this recovery has made.
pub(crate) const RECOVERY_HEADER: &str = "seamline-recovery";

/// On a request for an estimate: the job is about to be uploaded, so the request waits with submissions and not with dry runs.
pub(crate) const SUBMITTING_HEADER: &str = "seamline-submitting";
