//! Takes a node out of service from any machine.

use std::time::Duration;

use reqwest::Method;
use serde_json::Value;

use super::Client;
use super::nodes::json;
use crate::api::{Error, MemberView};

const ASK_EVERY: Duration = Duration::from_millis(500);

impl Client {
    /// Has a node hand over its work, its copies and its vote, and waits until it has stopped.
    pub fn drain(&self, node: &MemberView) -> Result<(), Error> {
        let nodes = &self.cluster()?.nodes;
        let request = json::<Value>(nodes.request(&node.address, Method::POST, "node/drain"));
        self.wait(nodes.while_alive(&node.address, request))?;
        loop {
            let answers = self.wait(async {
                tokio::time::sleep(ASK_EVERY).await;
                Ok::<_, Error>(nodes.ping(&node.address).await.is_some())
            })?;
            if !answers && !self.nodes()?.iter().any(|other| other.up && other.address == node.address) {
                return Ok(());
            }
        }
    }
}
