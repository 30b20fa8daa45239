//! What an operator does when a quorum is gone for good.

use std::time::{Duration, Instant};

use reqwest::Method;

use super::Client;
use super::nodes::json;
use super::remote::RETRY_AFTER_MAX;
use crate::api::{Error, RecoverRequest, RecoverView, RecoveryView};
use crate::release::RECOVERY_HEADER;

/// By then a survivor has tried again, in case its disk has just been mended.
const UNREADABLE_MAX: Duration = Duration::from_secs(8);

impl Client {
    /// Gives the survivors a new identity and a new etcd, unless a quorum answers.
    pub fn recover(&self, skip_unreadable: bool) -> Result<RecoverView, Error> {
        let cluster = self.cluster()?;
        self.wait(cluster.post("recovery", &RecoverRequest { nodes: cluster.nodes.addresses(), skip_unreadable }))
    }

    /// Waits until a recovery has rebuilt its jobs, and gives what the cluster then holds. Nodes that the recovery
    /// has missed may be in reach too, and would tell of an earlier one.
    pub fn recovery(&self, begun: &RecoverView) -> Result<RecoveryView, Error> {
        let (cluster, mut held_up) = (self.cluster()?, None);
        let ask = async |node: &str| {
            let request = cluster.nodes.request(node, Method::GET, "recovery");
            json(begun.identity.iter().fold(request, |request, identity| request.header(RECOVERY_HEADER, identity)))
                .await
        };
        self.wait(async {
            loop {
                match cluster.persist(&ask).await {
                    Err(Error::Stopped(_)) if held_up.get_or_insert_with(Instant::now).elapsed() < UNREADABLE_MAX => {}
                    outcome => return outcome,
                }
                tokio::time::sleep(RETRY_AFTER_MAX).await;
            }
        })
    }
}
