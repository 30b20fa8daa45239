//! Users' storage: files and folders at a path, on a web server or in an object store, behind one type, [`Place`].

#![forbid(unsafe_code)]

mod aws;
mod azure;
mod congestion;
mod environment;
mod google;
mod markers;
mod pages;
#[allow(missing_docs, reason = "many of its methods are those of a path")]
mod place;
mod regions;
mod stray_keys;
mod threads;
mod transport;
mod wire;

pub use place::*;
pub use threads::{side_by_side, together};
pub use wire::hedge_requests;
