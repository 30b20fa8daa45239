//! Questions to other nodes, by which a node tells a fault of its own machine from one of a job's input or output.

use std::time::Duration;

use reqwest::RequestBuilder;
use seamline_protocol::{Address, Membership};

use crate::{NodeConfig, machine};

/// So many nodes are asked at most.
const ASKED_MAX: usize = 8;

pub(crate) struct Peers {
    own_machine: String,
    own_address: String,
    /// The start of the paths by which nodes ask each other.
    pub path: String,
    http: reqwest::Client,
}

impl Peers {
    pub fn new(config: &NodeConfig, http: reqwest::Client) -> Peers {
        Peers {
            own_machine: config.machine.clone(),
            own_address: config.address.clone(),
            path: format!("/v1/peer/{}", config.cluster),
            http,
        }
    }

    /// A few other nodes that are up and staying, drawn at random. Those of this machine come last.
    pub fn some(&self, membership: Membership) -> Vec<Address> {
        let mut others = membership.members;
        others.retain(|it| it.up && !it.is_leaving && *it.profile.address != self.own_address);
        others.sort_by_cached_key(|it| (it.profile.machine == self.own_machine, machine::random()));
        others.into_iter().take(ASKED_MAX).map(|it| it.profile.address).collect()
    }

    /// The same without those of this machine.
    pub fn on_other_machines(&self, mut membership: Membership) -> Vec<Address> {
        membership.members.retain(|it| it.profile.machine != self.own_machine);
        self.some(membership)
    }

    pub fn ask(&self, node: &Address, question: &str, limit: Duration) -> RequestBuilder {
        self.http.post(format!("https://{node}{}/{question}", self.path)).timeout(limit)
    }
}
