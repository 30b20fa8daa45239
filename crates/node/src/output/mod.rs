//! Writes the outputs of jobs whose clients have left, by the [log](seamline_publish) beside each.
//!
//! ```text
//! client: read the log's number --> any node: claim, submit --> the lease's holder: write, commit --> another: look
//! ```
//!
//! A node never touches an output's storage in its own process, since that may hang.
//!
//! | Module | What it is |
//! |---|---|
//! | `claiming` | Reading, checking and claiming an output for a request, on a node that has its storage |
//! | `publisher` | What a node does with the leases that it holds |
//! | `witness` | Asking other machines whether they see what this one does |

mod claiming;
mod publisher;
mod witness;

use axum::extract::DefaultBodyLimit;
use axum::routing::post;
use axum::{Json, Router};

pub(crate) use publisher::hold_leases;

use crate::peers::Peers;
use crate::service::Service;

/// What other nodes ask of this one's storage.
pub(crate) fn routes(peers: &Peers, service: Service) -> Router {
    let look = async |Json(call)| Json(witness::look(call).await);
    let take_over = async move |Json((to, call))| Json(service.call_if_shared(to, call).await);
    Router::new()
        .route(&format!("{}/{}", peers.path, witness::QUESTION), post(look))
        .route(&format!("{}/{}", peers.path, claiming::QUESTION), post(take_over))
        .layer(DefaultBodyLimit::disable())
}
