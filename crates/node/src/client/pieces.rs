//! Has the nodes write a large result, a piece each at a time.
//!
//! A piece comes out the same whoever writes it, and is put in place in one step, so it does no harm to ask twice. A
//! node that fails at one is not asked again: it has died, is not allowed to write there, or does not see that storage.

use std::cell::RefCell;
use std::collections::VecDeque;

use futures_util::future::join_all;
use reqwest::Method;
use seamline_job::Destination;
use seamline_model::Round;
use serde_json::Value;

use super::nodes::json;
use super::remote::Remote;
use crate::api::{Error, JobId};

impl Remote {
    /// Calls `written` for each piece that a node has written. The others are left to the caller.
    pub(super) async fn deal(
        &self,
        job: JobId,
        round: Round,
        pieces: Vec<Destination>,
        written: impl FnMut(&Destination),
    ) -> Result<(), Error> {
        let members = self.persist(async |node| self.nodes.members(node).await).await?;
        let mut nodes: Vec<_> = members.into_iter().filter(|member| member.up).map(|member| member.address).collect();
        let (waiting, written) = (RefCell::new(VecDeque::from(pieces)), RefCell::new(written));
        let path = format!("jobs/{job}/rounds/{round}/pieces");
        let next = || waiting.borrow_mut().pop_front();
        let employ = async |node: String| {
            while let Some(piece) = next() {
                let request = json::<Value>(self.nodes.request(&node, Method::POST, &path).json(&piece));
                if self.nodes.while_alive(&node, request).await.is_err() {
                    waiting.borrow_mut().push_back(piece);
                    return None;
                }
                written.borrow_mut()(&piece);
            }
            Some(node)
        };
        // A piece may come back after the other nodes have run out of work.
        while !nodes.is_empty() && !waiting.borrow().is_empty() {
            nodes = join_all(nodes.into_iter().map(&employ)).await.into_iter().flatten().collect();
        }
        Ok(())
    }
}
