//! What an operator does when a quorum is gone for good.

use reqwest::Method;

use super::Client;
use crate::api::{Error, RecoverRequest, RecoverView, RecoveryView};

impl Client {
    /// Gives the survivors a new identity and a new etcd, unless a quorum answers.
    pub fn recover(&self) -> Result<RecoverView, Error> {
        let cluster = self.cluster()?;
        self.wait(cluster.post("recovery", &RecoverRequest { nodes: cluster.nodes.addresses() }))
    }

    /// Waits until a recovery has rebuilt its jobs, and gives what the cluster then holds.
    pub fn recovery(&self) -> Result<RecoveryView, Error> {
        self.wait(self.cluster()?.call(Method::GET, "recovery"))
    }
}
