//! What `seamline cluster recover` asks and is told.

use serde::{Deserialize, Serialize};

use super::JobView;

/// The operator's word that the missing voters are gone for good.
#[derive(Clone, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct RecoverRequest {
    /// Addresses at which to look for survivors, besides those that the nodes remember.
    pub nodes: Vec<String>,
    /// Go on without what a survivor has and cannot read for now. That is imported once it can be read.
    pub skip_unreadable: bool,
}

/// What came of it.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct RecoverView {
    /// False if a quorum answered, so that nothing was changed.
    pub recovered: bool,
    /// The addresses of the nodes from whose disks the cluster goes on.
    pub survivors: Vec<String>,
    /// Whether it goes on from its store, which has all that was confirmed.
    #[serde(default)]
    pub from_store: bool,
    /// The cluster's new identity. With it as the header `Seamline-Recovery`, only a node that knows this recovery tells
    /// of its outcome.
    #[serde(default)]
    pub identity: Option<String>,
    /// Whether tokens from before it wait for `seamline user confirm`.
    #[serde(default)]
    pub suspends_tokens: bool,
}

/// What a cluster holds once its recovery is over.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct RecoveryView {
    /// Every job that a survivor knew. Those with a `recovered_at` may have been further on.
    pub jobs: Vec<JobView>,
    /// How many changes of the users the survivors knew of.
    pub users_version: u64,
    /// The old data that a survivor has, and could not read. It may hold more than the cluster has kept.
    pub unread: Vec<String>,
    /// The users whose tokens wait for `seamline user confirm`, since only the missing machines may know of a revocation.
    #[serde(default)]
    pub suspended_users: Vec<String>,
}
