//! A cluster keeps its store for good, and gets its first only if its operator means that.

use std::collections::BTreeSet;

use seamline_protocol::stored::{Leadership, tagged};

use super::Etcd;
use super::peers::Greeting;

/// If one of these nodes knows that the cluster has a store, only a node with that store may recover it or lead it.
pub fn check_known_store(etcd: &Etcd, nodes: &[Greeting]) -> Result<(), String> {
    let known: Vec<&String> = nodes.iter().flat_map(|node| &node.store).collect();
    match known.first() {
        Some(store) if etcd.peers.given_store.as_ref().is_none_or(|own| !known.contains(&own)) => {
            Err(format!("the cluster keeps its work in a store; start this node with --store {store}"))
        }
        _ => Ok(()),
    }
}

/// Fails if one of these core nodes was not given this node's store.
pub fn check_agreement(etcd: &Etcd, nodes: &[Greeting]) -> Result<(), String> {
    match nodes.iter().find(|node| node.role.is_core() && node.given_store != etcd.peers.given_store) {
        Some(other) => Err(refusal_of_first_store(&format!("{} was not given it", other.address))),
        None => Ok(()),
    }
}

fn refusal_of_first_store(reason: &str) -> String {
    format!("this node has a --store, and the cluster has none; to add one, start all nodes again with it ({reason})")
}

/// Whether this node may claim the lead, in place of this value of the leader's key. A claim binds the cluster to its store.
pub async fn check_claim(etcd: &Etcd, last: &[u8]) -> Result<(), String> {
    let (peers, last) = (&etcd.peers, tagged::decode::<Leadership>(last).unwrap_or_default());
    let is_new_cluster = last.term == 0 && last.cluster.recoveries == 0;
    let mut nodes = vec![peers.greeting()];
    let is_unbound = |nodes: &[Greeting]| {
        last.store.is_none() && !last.cluster.needs_backup && nodes.iter().all(|node| node.store.is_none())
    };
    if is_unbound(&nodes) && peers.given_store.is_some() && !is_new_cluster {
        let predecessor = (last.term != 0).then(|| last.address.to_string());
        nodes = peers.greet(peers.addresses().into_iter().chain(predecessor)).await;
        if is_unbound(&nodes) {
            check_agreement(etcd, &nodes)?;
            check_company(&last, &nodes)?;
        }
    }
    // Until a recovered cluster has had a leader, etcd does not say which store it has.
    check_known_store(etcd, &nodes)
}

/// After an outage, a node with a stray flag may be the first that is back.
fn check_company(last: &Leadership, nodes: &[Greeting]) -> Result<(), String> {
    let machines: BTreeSet<_> = nodes.iter().filter(|node| node.role.is_core()).map(|node| &node.machine).collect();
    let needed = last.replicas.unwrap_or(1) as usize / 2 + 1;
    let is_alone = nodes.len() == 1 && last.nodes.saturating_sub(last.workers) > 1;
    if machines.len() < needed || is_alone { Err(refusal_of_first_store("too few of them answer")) } else { Ok(()) }
}
