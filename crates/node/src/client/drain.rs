//! Takes a node out of service from any machine.

use std::time::Duration;

use reqwest::Method;
use serde_json::Value;
use tokio::time::{sleep, timeout};

use super::Client;
use super::nodes::{Nodes, json};
use crate::api::{Error, MemberView};

const ASK_EVERY: Duration = Duration::from_millis(500);

impl Client {
    /// Has a node hand over its work, its copies and its vote, and waits until it has stopped.
    ///
    /// Only the node's own word is proof. One that dies or freezes meanwhile falls silent too, and has handed nothing over.
    pub fn drain(&self, node: &MemberView) -> Result<(), Error> {
        let (nodes, address) = (&self.cluster()?.nodes, &node.address);
        let ask_after = |pause| {
            Box::pin(async move {
                sleep(pause).await;
                json::<Value>(nodes.request(address, Method::POST, "node/drain?wait=true")).await
            })
        };
        let unconfirmed = || {
            Error::Stopped(format!(
                "{} has stopped answering, and has not said that it has handed everything over. Keep its disk, start it \
                 again if it has stopped, and drain it once more",
                node.name
            ))
        };
        let mut answer = ask_after(Duration::ZERO);
        let mut is_gone = false;
        loop {
            match self.wait(async { Ok::<_, Error>(timeout(ASK_EVERY, &mut answer).await) })? {
                Ok(Ok(said)) if said["handed_over"] == true => break,
                Ok(Ok(_)) => return Err(unconfirmed()),
                Ok(Err(Error::Unavailable(_))) => answer = ask_after(ASK_EVERY / 2),
                Ok(Err(refusal)) => return Err(refusal),
                Err(_) => {}
            }
            // One more look for its answer follows the news that it is gone, since the answer may have come meanwhile.
            if is_gone {
                return Err(unconfirmed());
            }
            is_gone = self.is_gone(nodes, address)?;
        }
        while !self.is_gone(nodes, address)? {
            self.wait(async {
                sleep(ASK_EVERY).await;
                Ok::<_, Error>(())
            })?;
        }
        Ok(())
    }

    fn is_gone(&self, nodes: &Nodes, address: &str) -> Result<bool, Error> {
        let answers = self.wait(async { Ok::<_, Error>(nodes.ping(address).await.is_some()) })?;
        Ok(!answers && !self.nodes()?.iter().any(|other| other.up && other.address == address))
    }
}
